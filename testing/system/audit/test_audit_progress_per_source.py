"""An audit of a store that lacks blocks must fail, also with the progress file of another store's audit."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(312)
def test_audit_ignores_the_progress_of_another_source():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        for index in (0, 1):
            cluster.configure_nodes(
                build_archive_settings(cluster.directory / f"store-{index}", local_seconds=None), index
            )
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=5")
        wait_for_value(lambda: all(cluster.get_metric(index, "archive_uploaded_height") >= 192 for index in (0, 1)))
        shutil.rmtree(next(cluster.directory.glob("store-1/*/v1/blocks/000000/000000000001")))
        options = "--checkpoint=genesis.checkpoint --to-height=192 --wait=0 --progress-file=progress"
        cluster.run_command(f"audit store-0 {options}")
        result = cluster.try_command(f"audit store-1 {options}")
        with check_regression():
            assert result.returncode != 0
