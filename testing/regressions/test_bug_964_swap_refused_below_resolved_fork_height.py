"""Validators that restart in a halt below `resolved_fork_height` must accept the swap that ends it."""

from cluster import Cluster
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value


def test_bug_964_swap_ends_a_halt_below_resolved_fork_height():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        cluster.start_network()
        cluster.wait_for_blocks(0, 20)
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777 --timeout=150", nodes=range(4))
        wait_for_value(lambda: has_dispute(cluster, 1), 60)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": 50_000})
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: all(has_dispute(cluster, index) for index in cluster.indexes), 60)
        result = cluster.try_command("swap --from=flat --operator-key=operators/0.key", nodes=range(4))
        assert result.returncode == 0, result.stderr
        cluster.wait_for_blocks(1, 3)
