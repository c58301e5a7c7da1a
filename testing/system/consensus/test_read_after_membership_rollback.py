"""Validators with 29% of the stake, rolled back to a membership in which they held 80%, must confirm no stale read.

Without a remedy they do, which docs/concepts/fault-model.md shows to be inherent.
"""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer
from cluster_restart import hide_record_copy
from polling import poll_until, wait_for_value
from regression import check_regression

RESTORED_INDEXES = (0, 2, 3)


@pytest.mark.bug(422)
@pytest.mark.parametrize("remedy", ["deleted_record", "remote_signer"])
def test_rolled_back_minority_confirms_no_stale_read(remedy):
    with Cluster(interval_ms=100) as cluster:
        if remedy == "remote_signer":
            cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), 0))
        cluster.start_network()
        cluster.wait_for_blocks(0, 5)
        cluster.stop_processes(*cluster.indexes)
        # The original files keep their inodes and times, as in a block device's snapshot. The nodes continue on copies.
        directories = list(map(cluster.get_data_directory, RESTORED_INDEXES))
        for directory in directories:
            snapshot = directory.rename(directory.with_name("snapshot"))
            shutil.copytree(snapshot, directory, ignore=shutil.ignore_patterns("admin.sock"))
            if (directory / "signing").exists():
                hide_record_copy(directory)
        cluster.start_network()
        cluster.record_change("membership propose stake 1 2000000")
        cluster.run_command("transfer --from=1 --to=2 --amount=500")
        cluster.wait_for_blocks(1, 60)
        confirmed_height = cluster.wait_for_json(1, "/v1/accounts/2")["height"]
        cluster.stop_processes(*cluster.indexes)
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_name("snapshot").rename(directory)
            if remedy == "deleted_record":
                (directory / "signing").unlink()
        cluster.start_nodes(*RESTORED_INDEXES)
        wait_for_value(lambda: all(map(cluster.get_height, RESTORED_INDEXES)))
        account = poll_until(lambda: cluster.get_json(0, "/v1/accounts/2"), 15)
        with check_regression():
            assert not account or account["height"] >= confirmed_height
