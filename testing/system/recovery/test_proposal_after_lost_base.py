"""A second manifest can be proposed if the only holder of the first one's base has lost its disk (F8)."""

import pytest

from cluster import Cluster
from cluster_operations import build_fork
from cluster_restart import apply_manifest, approve_manifest, get_head, propose_manifest
from cluster_restore import erase_disks
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

BASE_HOLDER, OTHER_NODES = 3, (0, 1, 2)


@pytest.mark.bug(3343)
@mark_known_bug(3343)
def test_manifest_with_a_lost_base_can_be_superseded() -> None:
    with Cluster(interval_ms=100, account_count=16) as cluster:
        build_fork(cluster, first_length=30, second_length=10)
        path = propose_manifest(cluster, f"--base={get_head(cluster, BASE_HOLDER)}", discards_heads=True)
        approve_manifest(cluster, path)
        erase_disks(cluster, BASE_HOLDER)
        cluster.stop_processes(*OTHER_NODES)
        for index in OTHER_NODES:
            assert apply_manifest(cluster, path, index).returncode == 0
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: all(cluster.get_json(index, "/v1/restart") for index in cluster.indexes))
        poll_until(lambda: all(cluster.get_json(index, "/v1/restart").get("head") for index in OTHER_NODES), 5)
        result = cluster.try_command("restart propose --output=second.json", nodes=cluster.indexes)
        with check_regression():
            assert "KEPT as the base" in result.stdout, result.stderr
