"""One unreadable object of a directory store must affect only what needs it."""

import time

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from regression import check_regression


def start_archiving(cluster):
    cluster.configure_nodes({"storage.checkpoint_interval": 4})
    cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=6), 3)
    cluster.start_network()


def make_pack_unreadable(cluster, first_height):
    """Like a bad sector, a symbolic link to itself fails each read with an error other than ENOENT."""
    # The directory has several packs if an upload was repeated, and only the catalog names the valid one.
    paths = list(cluster.directory.glob(f"store/*/v1/blocks/000000/{first_height:012}/*"))
    assert paths, f"the store has no pack with first_height={first_height}"
    for path in paths:
        path.unlink()
        path.symlink_to(path.name)


@pytest.mark.bug(317)
def test_unreadable_object_does_not_suspend_other_reads():
    with Cluster(interval_ms=50) as cluster:
        start_archiving(cluster)
        cluster.wait_for_pruning(192, 3)
        make_pack_unreadable(cluster, 1)
        # A restart discards any cached copy or open segment that could still serve the block.
        cluster.restart_node(3)
        cluster.wait_until_voting(3)
        for height in (70, 135, 140):
            assert [cluster.wait_for_answer(3, "/v1/blocks/5").status for _ in range(2)] == [503, 503]
            with check_regression():
                assert cluster.wait_for_answer(3, f"/v1/blocks/{height}").status == 200
            time.sleep(1)


@pytest.mark.bug(317)
def test_unreadable_object_is_uploaded_again_before_pruning():
    with Cluster(interval_ms=50) as cluster:
        start_archiving(cluster)
        wait_for_value(lambda: cluster.get_metric(3, "archive_uploaded_height") >= 128)
        height = cluster.get_metric(3, "archive_uploaded_height")
        make_pack_unreadable(cluster, height - 63)
        with check_regression():
            assert poll_until(lambda: cluster.get_metric(3, "archive_released_height") >= height, 40)
