"""A node adds the transitions that an earlier release did not upload with its checkpoints (AR19)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value


@pytest.mark.bug(3540)
def test_transitions_are_uploaded_before_the_next_checkpoint_is_due() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=5")
        cluster.wait_for_blocks(2, 1)
        cluster.restart_node(2, build_archive_settings(store, local_seconds=None))
        wait_for_value(lambda: cluster.get_metric(2, "archive_checkpoint_height") > 0)
        cluster.stop_processes(2)
        [directory] = store.glob("*/v1/transitions")
        expected_paths = set(directory.iterdir())
        shutil.rmtree(directory)

        cluster.start_nodes(2)
        wait_for_value(lambda: expected_paths <= set(directory.glob("*")))
