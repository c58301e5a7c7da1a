"""`quorum analyze` must not treat the partial view of an observer as the set of live validators."""

import json

import pytest

from cluster import Cluster
from cluster_operations import add_observer
from polling import wait_for_value
from regression import check_regression

OBSERVER = 4


@pytest.mark.bug(1068)
def test_live_margin_comes_from_a_validator_or_is_unknown():
    with Cluster() as cluster:
        add_observer(cluster, OBSERVER)
        for index in (0, 2, 3):
            (cluster.get_node_directory(index) / "observers.txt").write_text("")
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_blocks(OBSERVER, 20)

        def get_live_margin(nodes):
            return json.loads(cluster.run_command("quorum analyze --json", nodes=nodes))["live_margin"]

        wait_for_value(lambda: get_live_margin([0]))
        with check_regression():
            assert get_live_margin([OBSERVER, 0]) > 0
            assert get_live_margin([OBSERVER]) is None
            assert "live margin  unknown" in cluster.run_command("quorum analyze", nodes=[OBSERVER])
