"""In a store with one branch, `audit` must read a pack no more often with pruned nodes than with a full one."""

import ctypes
import os
import shutil
import struct

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value

pytestmark = pytest.mark.extended("waits for 450 blocks")
FULL_INDEX, PRUNING_INDEX = 2, 3
LAST_HEIGHT = 192
IN_CLOSE_NOWRITE, IN_OPEN = 0x10, 0x20
EVENT_HEADER = struct.Struct("iIII")


def count_pack_opens(cluster, index):
    """Audit through node `index`, and count the opens of the second segment's pack."""
    (directory,) = cluster.directory.glob(f"audited/*/v1/blocks/*/{65:012}")
    libc = ctypes.CDLL(None, use_errno=True)
    if (descriptor := libc.inotify_init1(os.O_NONBLOCK)) < 0:
        pytest.skip(f"inotify_init1 failed with errno {ctypes.get_errno()}")
    with os.fdopen(descriptor, "rb", buffering=0) as file:
        # inotify merges consecutive equal events, so the mask includes the closes.
        if libc.inotify_add_watch(descriptor, bytes(directory), IN_OPEN | IN_CLOSE_NOWRITE) < 0:
            pytest.skip(f"inotify_add_watch failed with errno {ctypes.get_errno()}")
        command_line = f"audit audited --wait=0 --jobs=1 --to-height={LAST_HEIGHT}"
        cluster.try_command(command_line, nodes=(index,), machine=str(index))
        events, open_count = file.read(1 << 20), 0
    while events:
        _, mask, _, name_length = EVENT_HEADER.unpack_from(events)
        open_count += mask == IN_OPEN
        events = events[EVENT_HEADER.size + name_length :]
    return open_count


@pytest.mark.bug(1044)
def test_pruned_nodes_cause_no_scan_of_all_packs():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes(build_archive_settings(store, None), 0)
        cluster.configure_nodes({"storage.retain_heights": 192}, PRUNING_INDEX)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= LAST_HEIGHT)
        # No node opens the files of this copy.
        for height in range(1, LAST_HEIGHT, 64):
            (directory,) = store.glob(f"*/v1/blocks/*/{height:012}")
            target = cluster.directory / "audited" / directory.relative_to(store)
            shutil.copytree(directory, target, ignore=shutil.ignore_patterns("*#*"))
        cluster.wait_for_pruning(LAST_HEIGHT + 1, PRUNING_INDEX)
        full_count, pruned_count = (count_pack_opens(cluster, index) for index in (FULL_INDEX, PRUNING_INDEX))
        assert full_count > 0
        assert 0 < pruned_count <= full_count
