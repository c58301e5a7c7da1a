"""The base of a manifest is lost, and the discarded branch has replaced every checkpoint of the other nodes (F8)."""

from subprocess import CompletedProcess

import pytest

from cluster import Cluster
from cluster_operations import build_fork
from cluster_restart import apply_manifest, approve_manifest, get_head, propose_manifest
from cluster_restore import erase_disks
from polling import wait_for_value
from regression import check_regression, mark_known_bug

BASE_HOLDER, OTHER_NODES = 3, (0, 1, 2)
WAITING_MESSAGE = "no connected peer holds the trusted header"

pytestmark = pytest.mark.extended("takes over a minute")


def propose_second_manifest() -> CompletedProcess[str]:
    with Cluster(interval_ms=100, account_count=16) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 1, "storage.retain_heights": 128})
        cluster.start_network()
        cluster.wait_for_height(270, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        build_fork(cluster, first_length=3, second_length=70)
        base = get_head(cluster, BASE_HOLDER)
        path = propose_manifest(cluster, f"--base={base}", discards_heads=True)
        approve_manifest(cluster, path)
        erase_disks(cluster, BASE_HOLDER)
        cluster.stop_processes(*OTHER_NODES)
        for index in OTHER_NODES:
            assert apply_manifest(cluster, path, index).returncode == 0
        cluster.start_nodes(*cluster.indexes)
        # A node publishes its ledger together with the first message.
        wait_for_value(lambda: all(cluster.read_log(index).count(WAITING_MESSAGE) >= 2 for index in OTHER_NODES))
        options = [f"--omit={cluster.wait_for_json(index, '/v1/restart')['key']}" for index in cluster.indexes]
        command_line = "restart propose --output=second.json"
        result = cluster.try_command(command_line, *options, nodes=cluster.indexes)
        if f"--discard {base}" in result.stderr:
            result = cluster.try_command(command_line, *options, f"--discard={base}", nodes=cluster.indexes)
        return result


@pytest.mark.bug(3651)
def test_second_manifest_does_not_continue_the_genesis() -> None:
    result = propose_second_manifest()
    assert "no listed node gave a head" in result.stderr or result.returncode == 0, result
    assert "continues block 0" not in result.stdout, result


@mark_known_bug(3651)
def test_second_manifest_can_be_proposed() -> None:
    result = propose_second_manifest()
    with check_regression():
        assert result.returncode == 0, result
