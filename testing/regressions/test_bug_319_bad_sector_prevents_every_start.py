"""A bad sector in a finalized batch of the last segment must not prevent a start, because the peers hold the batch."""

from cluster import Cluster
from cluster_clients import open_account, settle_transactions
from polling import wait_for_value
from process_faults import SECTOR_BYTES, build_bad_sector_environment
from regression import check_regression


def test_bug_319_node_starts_with_a_bad_sector_in_its_last_segment():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        sender, height = open_account(cluster), cluster.get_height()
        settle_transactions(cluster, 3, [sender.sign_transaction(height) for _ in range(1000)])
        cluster.wait_for_blocks(3, 20)
        cluster.stop_processes(3)
        path = max(cluster.get_data_directory(3).glob("batches/*"))
        offset = path.stat().st_size // 2 // SECTOR_BYTES * SECTOR_BYTES
        cluster.start_nodes(3, environment=build_bad_sector_environment(cluster.directory, path, offset))
        wait_for_value(lambda: cluster.processes[3].poll() is not None or cluster.is_ready(3))
        with check_regression():
            assert cluster.processes[3].poll() is None, cluster.read_log(3)[-200:]
