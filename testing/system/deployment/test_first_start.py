"""A new network says which validator it still waits for."""

from cluster import Cluster
from polling import wait_for_value


def test_halt_report_names_the_absent_validator():
    with Cluster() as cluster:
        cluster.start_nodes(0, 1, 2)
        operator = cluster.genesis["validators"][3]["operator"]
        expected = f"Start or reconnect the validators of these operators: {operator}."
        wait_for_value(lambda: expected in cluster.try_command("status", nodes=[0]).stdout)
        cluster.start_nodes(3)
        cluster.wait_until_voting(*cluster.indexes)
