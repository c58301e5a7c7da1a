"""A store that starts after the genesis restores a node whose `trusted_header` is below its checkpoints (AR19)."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restore import erase_disks, list_packs, wait_for_upload
from polling import wait_for_value


@pytest.mark.bug(3547)
def test_restore_links_a_checkpoint_to_the_trusted_header() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        # Checkpoints are then above the header, which is in the second segment.
        cluster.wait_for_height(100, 0)
        block_hash = cluster.wait_for_json(0, "/v1/blocks/70")["hash"]
        settings = build_archive_settings(store, local_seconds=None) | {"archive_store.checkpoint_interval_seconds": 0}
        cluster.restart_node(0, settings)
        wait_for_value(lambda: cluster.get_metric(0, "archive_checkpoint_height") > 70)
        height = cluster.get_metric(0, "archive_checkpoint_height")
        wait_for_upload(cluster, height)
        erase_disks(cluster, *cluster.indexes)
        for path in list_packs(store):
            first_height = int(path.name.split("-")[0])
            if first_height <= 64:
                path.unlink()
        for path in store.glob("*/v1/checkpoints/*"):
            if int(path.name.split("-")[0]) <= 70:
                path.unlink()

        cluster.configure_nodes({"trusted_header": f"70:{'ab' * 32}"}, 0)
        result = cluster.try_command("node restore --config=nodes/0/node.toml")
        assert result.returncode == 1 and "conflicts with trusted_header" in result.stderr, result
        cluster.configure_nodes({"trusted_header": f"70:{block_hash}"}, 0)
        cluster.run_command("node restore --config=nodes/0/node.toml")
        # No peer has the header.
        cluster.start_nodes(0)
        wait_for_value(lambda: cluster.get_json(0, "/v1/restart").get("record_id"))
        cluster.wait_for_height(height, 0)
