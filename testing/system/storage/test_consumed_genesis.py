"""A node consumes a genesis checkpoint in its download directory, and later does without it."""

import shutil

import pytest

from cluster import Cluster


@pytest.mark.bug(1921)
def test_state_sync_after_a_consumed_genesis_reports_no_wrong_state_root() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        (directory := cluster.get_data_directory(3) / "download").mkdir(parents=True)
        shutil.copy(cluster.directory / "genesis.checkpoint", directory)
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"genesis_checkpoint_path": directory / "genesis.checkpoint"}, 3)
        cluster.start_network()
        assert not (directory / "genesis.checkpoint").exists()
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3) / "checkpoints")
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)
        assert "does not hold the genesis state root" not in cluster.read_log(3)
