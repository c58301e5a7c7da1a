"""A set-group-ID store must be readable by its group, although the node's user is not a member."""

import os
import stat

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value
from regression import check_regression

NODE_USER_ID, AUDITOR_GROUP_ID = 61001, 61003


@pytest.mark.bug(1066)
@pytest.mark.extended("needs root")
def test_objects_belong_to_the_group_of_the_store():
    with Cluster(interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None), 3)
        for path in [cluster.directory, *cluster.directory.rglob("*")]:
            os.lchown(path, NODE_USER_ID, NODE_USER_ID)
        os.chown(store, NODE_USER_ID, AUDITOR_GROUP_ID)
        store.chmod(0o2750)
        prefix = ["setpriv", f"--reuid={NODE_USER_ID}", f"--regid={NODE_USER_ID}", "--clear-groups"]
        cluster.start_process(3, *prefix, cluster.program, "node", "run", "--config=nodes/3/node.toml")
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(*cluster.indexes)
        wait_for_value(lambda: (cluster.get_metric(3, "archive_uploaded_height") or 0) >= 64)
        (pack_path, *_) = store.glob("*/v1/blocks/*/000000000001/*")
        statuses = [path.stat() for path in [pack_path, *pack_path.parents[:5]]]
        with check_regression():
            assert {status.st_gid for status in statuses} == {AUDITOR_GROUP_ID}
            assert {stat.S_IMODE(status.st_mode) for status in statuses} == {0o640, 0o2750}
