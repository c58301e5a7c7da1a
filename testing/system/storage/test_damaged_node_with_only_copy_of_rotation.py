"""A validator without checkpoints must recover if only it stores the block that rotates its key (Y11)."""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import override_address, prepare_rotation
from polling import poll_until
from proxies import TcpProxy
from regression import check_regression

PEERS = (1, 2, 3)
MAX_SETUP_ATTEMPTS = 12


def crash_at_rotation(cluster: Cluster) -> int | None:
    """Return the height of the rotation, or None if a peer also stores that block."""
    cluster.configure_nodes({"storage.checkpoint_interval": 8, "storage.retain_heights": 128})
    cluster.start_network()
    cluster.wait_for_pruning(1, *cluster.indexes)
    prepare_rotation(cluster, 0)
    cluster.stop_processes(*cluster.indexes)
    # The messages of validator 0 take 0.4 s, so it is the first to finalize its own proposals.
    for peer in PEERS:
        override_address(cluster, 0, peer, TcpProxy(cluster, cluster.mesh_addresses[peer], 0.4).address)
        proxy = TcpProxy(cluster, cluster.mesh_addresses[0])
        proxy.set_refusing(True)
        override_address(cluster, peer, 0, proxy.address)
    cluster.start_network()
    log_path = cluster.get_data_directory(0) / "membership.log"
    size, deadline = log_path.stat().st_size, time.monotonic() + 60
    cluster.start_command("membership submit rotation.json --config=nodes/0/node.toml --validator-key=nodes/0/next.key")
    # The first transition stages the rotation, and the second activates it.
    for _ in range(2):
        while log_path.stat().st_size == size:
            assert time.monotonic() < deadline, "node 0 stored no two transitions within 60 s"
            time.sleep(0.002)
        size = log_path.stat().st_size
    time.sleep(0.1)
    rotation_height = cluster.get_height(0)
    cluster.kill_processes(*PEERS, 0)
    for peer in PEERS:
        override_address(cluster, 0, peer, None)
        override_address(cluster, peer, 0, None)
    cluster.start_nodes(*PEERS)
    cluster.wait_for_height(1, *PEERS)
    return rotation_height if max(map(cluster.get_height, PEERS)) == rotation_height - 1 else None


@pytest.mark.bug(1020)
@pytest.mark.extended("needs a crash within 0.4 s of a block")
@pytest.mark.parametrize("loses_checkpoints", [False, True])
def test_finality_resumes(loses_checkpoints):
    for _ in range(MAX_SETUP_ATTEMPTS):
        with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
            if (rotation_height := crash_at_rotation(cluster)) is not None:
                check_recovery(cluster, rotation_height, loses_checkpoints)
                return
    pytest.fail(f"a peer stored the rotation in all {MAX_SETUP_ATTEMPTS} attempts")


def check_recovery(cluster: Cluster, rotation_height: int, loses_checkpoints: bool) -> None:
    if loses_checkpoints:
        shutil.rmtree(cluster.get_data_directory(0) / "checkpoints")
    cluster.start_nodes(0)
    poll_until(lambda: min(map(cluster.get_height, PEERS)) >= rotation_height, 12)
    cluster.restart_node(0, {"key_path": "next.key"})
    with check_regression():
        assert poll_until(lambda: cluster.get_height(1) > rotation_height, 12)
