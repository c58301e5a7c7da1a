"""`audit` must not pass a block that the listed nodes contradict, even if they are below the trusted height."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value

AUDITED_HEIGHT, TRUSTED_HEIGHT = 100, 384


@pytest.mark.extended("takes about two minutes")
def test_abandoned_trusted_header_above_the_head_fails():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:

        def get_block_hash(height):
            return cluster.wait_for_json(1, f"/v1/blocks/{height}")["hash"]

        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", None), 0)
        cluster.start_network()
        cluster.wait_for_height(10, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= TRUSTED_HEIGHT)
        abandoned_hash, trusted = get_block_hash(AUDITED_HEIGHT), f"{TRUSTED_HEIGHT}:{get_block_hash(TRUSTED_HEIGHT)}"
        abandon_blocks_after_backups(cluster)
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= AUDITED_HEIGHT)
        assert get_block_hash(AUDITED_HEIGHT) != abandoned_hash
        # The halt keeps the chain below `TRUSTED_HEIGHT`.
        cluster.stop_processes(0)
        assert cluster.get_height(1) < TRUSTED_HEIGHT

        command = f"audit store --to-height={AUDITED_HEIGHT} --wait=0 --trusted-header={trusted}"
        result = cluster.try_command(command, nodes=(1, 2))
        assert result.returncode == 1, result
