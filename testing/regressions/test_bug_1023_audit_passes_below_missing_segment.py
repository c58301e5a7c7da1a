"""`audit` must fail if a store with two branches lacks a segment of the audited heights (O65)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value
from regression import check_regression, mark_known_bug


@pytest.mark.extended("takes about a minute")
@mark_known_bug(1023)
def test_bug_1023_audit_fails_for_a_missing_segment_of_a_store_with_two_branches():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        archive_settings = build_archive_settings(cluster.directory / "store", None)
        cluster.configure_nodes(archive_settings | {"archive_store.checkpoint_interval_seconds": 1}, 0)
        cluster.start_network()
        cluster.wait_for_height(70, 0)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 512)
        cluster.configure_nodes({"replica.resolved_fork_height": cluster.get_height(0) + 20})
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 448)
        cluster.stop_processes(0)
        shutil.copytree(cluster.directory / "store", cluster.directory / "audited")
        cluster.start_nodes(0)
        cluster.wait_for_blocks(2, 3)
        assert "heights 1 to 448" in cluster.run_command("audit audited --wait=0", nodes=(2, 3))

        # The binary search over 8 segments probes height 512, and then height 256.
        segment_paths = [path for path in cluster.directory.glob("audited/*/v1/blocks/*/*") if int(path.name) == 193]
        assert segment_paths
        for path in segment_paths:
            shutil.rmtree(path)
        result = cluster.try_command("audit audited --wait=0", nodes=(2, 3))
        with check_regression():
            assert result.returncode == 1 and "the audit FAILED" in result.stderr, result
