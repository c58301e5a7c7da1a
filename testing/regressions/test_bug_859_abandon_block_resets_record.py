"""`node abandon-block` with the height of a stored block must not make a key sign a slot again."""

from cluster import Cluster
from cluster_operations import list_evidence, wait_for_round


def test_bug_859_stored_block_is_not_abandoned():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(0, 2)
        cluster.stop_processes(2, 3)
        wait_for_round(cluster, 0, 3)
        height = cluster.get_height()
        cluster.stop_processes(0, 1)
        directory = cluster.get_data_directory(0)
        record = (directory / "signing").read_bytes()
        command = f"node abandon-block --genesis=genesis.json --data-dir={directory} --height={height}"
        result = cluster.try_command(command)
        assert result.returncode == 1 and f"holds finalized block {height}" in result.stderr
        assert (directory / "signing").read_bytes() == record
        cluster.start_network()
        cluster.wait_for_blocks(0, 3)
        assert list_evidence(cluster, 0) == []
