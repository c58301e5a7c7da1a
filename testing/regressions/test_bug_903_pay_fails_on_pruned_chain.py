"""A new batch must be paid while a listed node is down, although its sender's last entry is pruned."""

import pytest

from cluster import Cluster
from cluster_payments import pay_rows
from regression import check_regression, mark_known_bug


@pytest.mark.parametrize("is_upgraded", [pytest.param(False, marks=mark_known_bug(903)), True])
def test_bug_903_new_batch_needs_no_pruned_entry(is_upgraded):
    with Cluster("--rule-version=2", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        cluster.start_network()
        if is_upgraded:
            cluster.record_change("upgrade")
        cluster.run_command("transfer --from=1 --to=7 --amount=1")
        cluster.wait_for_pruning(cluster.get_height() + 3, 0, 1)
        flags, nodes = (
            f"--unused-through={cluster.get_height()} --timeout=15",
            [0, 1, f"http://{cluster.reserve_address()}"],
        )
        status = pay_rows(cluster, "a", [(1, 7, 10)], flags, nodes=nodes)
        with check_regression():
            assert status == 0
