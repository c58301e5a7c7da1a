"""The fork procedure must keep a branch that only an observer stores (F5, F7)."""

import shutil

from cluster import Cluster
from cluster_operations import add_observer
from polling import poll_until, wait_for_value

OBSERVER = 4


def test_bug_1019_validators_follow_the_kept_branch():
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=9 --amount=100")
        expected_balance = cluster.get_balance(9)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_blocks(OBSERVER, 10)
        cluster.stop_processes(OBSERVER)
        kept_height = cluster.get_height(0)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.start_network()
        cluster.wait_for_height(kept_height + 5, 0)
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in range(5)))

        # Steps 1 to 4 of the runbook, at first without trusted_header.
        kept_header = ":".join(str(cluster.get_status(OBSERVER, field)) for field in ("height", "block_hash"))
        fork_height = max(map(cluster.get_height, cluster.indexes))
        cluster.stop_processes(*range(5))
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height}, *range(5))
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_nodes(OBSERVER, *cluster.indexes)
        wait_for_value(lambda: cluster.get_status(OBSERVER, "connected_validator_count") == 4)
        assert not poll_until(lambda: cluster.get_height(0) > 0, 10), "the validators restarted from the genesis"
        wait_for_value(lambda: "set trusted_header to its head" in cluster.read_log(0))

        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"trusted_header": kept_header})
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_until_voting(*cluster.indexes)
        assert cluster.get_balance(9) == expected_balance
        cluster.wait_for_height(fork_height + 10, OBSERVER)
