"""Two processes of one machine that send the same order must both show its receipt."""

import uuid

from cluster import Cluster, finish_command
from cluster_clients import format_current_time
from regression import check_regression


def test_bug_222_concurrent_processes_show_the_same_order():
    with Cluster() as cluster:
        cluster.start_network()
        for _ in range(10):
            order = (
                f"transfer --from=1 --to=2 --amount=5 --reference={uuid.uuid4()} --created-at={format_current_time()}"
            )
            for result in map(finish_command, [cluster.start_command(order), cluster.start_command(order)]):
                with check_regression():
                    assert result.returncode == 0, result.stderr
