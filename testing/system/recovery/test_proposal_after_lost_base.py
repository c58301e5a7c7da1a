"""A second manifest can be proposed if the only holder of the first one's base has lost its disk (F8)."""

import pytest

from cluster import Cluster
from cluster_operations import build_fork
from cluster_restart import apply_manifest, approve_manifest, get_head, propose_manifest
from cluster_restore import erase_disks
from polling import wait_for_value

BASE_HOLDER, OTHER_NODES = 3, (0, 1, 2)


@pytest.mark.bug(3343, 3652)
def test_manifest_with_a_lost_base_can_be_superseded() -> None:
    with Cluster(interval_ms=100, account_count=16) as cluster:
        build_fork(cluster, first_length=30, second_length=10)
        base = get_head(cluster, BASE_HOLDER)
        path = propose_manifest(cluster, f"--base={base}", discards_heads=True)
        approve_manifest(cluster, path)
        erase_disks(cluster, BASE_HOLDER)
        cluster.stop_processes(*OTHER_NODES)
        for index in OTHER_NODES:
            assert apply_manifest(cluster, path, index).returncode == 0
        cluster.start_nodes(*cluster.indexes)
        # No replica runs, so no node reports its signing record.
        options = [f"--omit={cluster.wait_for_json(index, '/v1/restart')['key']}" for index in cluster.indexes]
        for index in cluster.indexes:
            get_head(cluster, index)
        refusal = cluster.try_command("restart propose --output=refused.json", *options, nodes=cluster.indexes)
        assert refusal.returncode == 1 and f"--discard {base}" in refusal.stderr, refusal
        path = propose_manifest(cluster, *options, f"--discard={base}", nodes=cluster.indexes)
        approve_manifest(cluster, path)
        assert apply_manifest(cluster, path, 0).returncode == 0
        wait_for_value(lambda: all(cluster.get_json(index, "/v1/restart").get("record_id") for index in OTHER_NODES))
