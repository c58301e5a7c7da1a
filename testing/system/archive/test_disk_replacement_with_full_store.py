"""Disk replacements while the archive store is full must preserve every finalized transaction (O57)."""

import os
import shutil
import subprocess

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value

ARCHIVE_INDEXES, PRUNING_INDEXES = (2, 3), (0, 1)


@pytest.mark.bug(1046)
@pytest.mark.extended("takes over two minutes, and mounts a tmpfs")
@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs requires root")
@pytest.mark.parametrize("other_metrics", [[], ["missing_blocks", "incomplete_blocks"]], ids=["gauge", "backfill"])
def test_disk_replacement_with_a_full_store_keeps_the_history(other_metrics):
    with Cluster(interval_ms=100) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 128}, *PRUNING_INDEXES)
        cluster.configure_nodes(build_archive_settings(store, 1) | {"archive": True}, *ARCHIVE_INDEXES)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=150m", "tmpfs", store], check=True)
        cluster.resources.callback(subprocess.run, ["umount", "--lazy", store])
        cluster.start_network()
        cluster.wait_for_pruning(64, *ARCHIVE_INDEXES)
        with pytest.raises(OSError, match="No space left"):
            (store / "padding").write_bytes(bytes(shutil.disk_usage(store).total))
        cluster.start_load("--rate=2000 --seconds=60 --threads=1", cluster.indexes)
        cluster.processes["bench"].wait(200)
        height = cluster.get_height(0)
        for index in ARCHIVE_INDEXES:
            cluster.stop_processes(index)
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_nodes(index)
            cluster.wait_until_voting(index)
            for name in ["payment_ids_missing", *other_metrics]:
                wait_for_value(lambda index=index, name=name: cluster.get_metric(index, name) == 0)
        (store / "padding").unlink()

        def get_uploaded_height():
            return max(cluster.get_metric(index, "archive_uploaded_height") for index in ARCHIVE_INDEXES)

        poll_until(lambda: get_uploaded_height() >= height, 45)
        result = cluster.try_command(f"audit store --to-height={height} --wait=0", nodes=ARCHIVE_INDEXES)
        assert result.returncode == 0, result.stderr
