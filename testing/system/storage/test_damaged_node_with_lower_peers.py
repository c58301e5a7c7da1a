"""A damaged node must also recover from peers that are below its trusted or newest header (Y11)."""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import override_address, rotate_validator_key
from polling import poll_until
from proxies import TcpProxy
from regression import check_regression


def restart_with_header(cluster, has_trigger):
    header = cluster.run_command("header").split()[0]
    cluster.stop_processes(*cluster.indexes)
    cluster.configure_nodes({"trusted_header": header if has_trigger else None})
    cluster.start_network()


def delete_segments(cluster, first_heights):
    final_height = cluster.get_height()
    cluster.kill_processes(0, 1, 2)
    for index, first_height in enumerate(first_heights):
        (cluster.get_data_directory(index) / f"blocks/{first_height:012}.log").unlink()
    return final_height


def prepare_header_case(cluster, has_trigger):
    cluster.start_network()
    cluster.wait_for_height(140, *cluster.indexes)
    restart_with_header(cluster, has_trigger)
    cluster.wait_for_height(200, *cluster.indexes)
    cluster.stop_processes(3)
    cluster.wait_for_blocks(0, 5)
    return delete_segments(cluster, [1, 1, 1, 65])


def prepare_rotation_case(cluster, has_trigger):
    cluster.start_network()
    cluster.wait_for_height(140, *cluster.indexes)
    cluster.stop_processes(3)
    if has_trigger:
        rotate_validator_key(cluster, 0)
    cluster.wait_for_blocks(0, 5)
    return delete_segments(cluster, [1, 1, 1])


def prepare_single_case(cluster, has_trigger, has_rotation=False):
    cluster.configure_nodes({"storage.checkpoint_interval": 8, "storage.retain_heights": 64})
    cluster.start_network()
    cluster.wait_for_height(10, *cluster.indexes)
    restart_with_header(cluster, has_trigger)
    if has_rotation:
        rotate_validator_key(cluster, 0)
    cluster.wait_for_pruning(1, 0)
    cluster.stop_processes(*cluster.indexes)
    # The messages of validator 0 take 0.1 s, so it finalizes each block first.
    for peer in (1, 2, 3):
        override_address(cluster, 0, peer, TcpProxy(cluster, cluster.mesh_addresses[peer], 0.1).address)
        proxy = TcpProxy(cluster, cluster.mesh_addresses[0])
        proxy.set_refusing(True)
        override_address(cluster, peer, 0, proxy.address)
    cluster.start_network()
    cluster.wait_for_blocks(0, 5)
    height = max(cluster.get_height(0), 267)
    deadline = time.monotonic() + 300
    while cluster.get_height(0) <= height:
        assert time.monotonic() < deadline, f"node 0 did not pass {height=}"
        time.sleep(0.002)
    time.sleep(0.02)
    cluster.kill_processes(1, 2, 3, 0)
    for peer in (1, 2, 3):
        override_address(cluster, 0, peer, None)
        override_address(cluster, peer, 0, None)
    shutil.rmtree(cluster.get_data_directory(0) / "checkpoints")
    return height + 1


def prepare_aged_case(cluster, has_trigger):
    cluster.genesis["time_ms"] -= 15 * 86_400_000
    cluster.write_genesis()
    return prepare_single_case(cluster, False, has_rotation=has_trigger)


@pytest.mark.bug(1000)
@pytest.mark.extended("takes two minutes")
@pytest.mark.parametrize(
    "prepare_case", [prepare_single_case, prepare_aged_case, prepare_header_case, prepare_rotation_case]
)
def test_finality_resumes_after_damage(prepare_case):
    with Cluster(interval_ms=50) as cluster:
        final_height = prepare_case(cluster, has_trigger=True)
        cluster.start_nodes(*cluster.indexes)
        with check_regression():
            assert poll_until(lambda: min(map(cluster.get_height, cluster.indexes)) > final_height + 5, 70)
