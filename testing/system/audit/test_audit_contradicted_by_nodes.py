"""`audit` must not pass an abandoned branch that the listed nodes contradict."""

import re
import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value
from proxies import start_http_proxy
from regression import check_regression

pytestmark = pytest.mark.extended("takes about two minutes")
FULL_INDEX, PRUNING_INDEX = 2, 3


@pytest.fixture(scope="module", name="cluster")
def start_restored_cluster():
    """`store` has both branches, `abandoned` has only that branch, and `trusted-header` names its block 200."""
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes(build_archive_settings(store, None), 0)
        cluster.configure_nodes({"storage.retain_heights": 192}, PRUNING_INDEX)
        cluster.start_network()
        cluster.wait_for_height(10, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 320)
        shutil.copytree(store, cluster.directory / "abandoned", ignore=shutil.ignore_patterns("*#*"))
        (cluster.directory / "trusted-header").write_text(f"200:{cluster.wait_for_json(0, '/v1/blocks/200')['hash']}")
        abandon_blocks_after_backups(cluster)
        cluster.wait_for_pruning(256, PRUNING_INDEX)
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 448)
        yield cluster


def start_pruned_proxy(cluster):
    """Answer as a node that has pruned exactly the heights up to 256."""

    def route_request(path, _, forward):
        match = re.match(r"/v1/blocks/(\d+)", path)
        return forward(PRUNING_INDEX if match and int(match[1]) <= 256 else FULL_INDEX)

    return start_http_proxy(cluster, route_request)


@pytest.mark.bug(1098)
@pytest.mark.parametrize(
    ("source", "height", "is_pruned"),
    [("store", 150, False), ("store", 200, False), ("abandoned", 150, False), ("store", 150, True)],
)
def test_trusted_header_of_the_abandoned_branch_fails(cluster, source, height, is_pruned):
    trusted = (cluster.directory / "trusted-header").read_text()
    result = cluster.try_command(
        f"audit {source} --to-height={height} --wait=0 --trusted-header={trusted}",
        nodes=(start_pruned_proxy(cluster) if is_pruned else FULL_INDEX,),
        machine=f"{source}-{height}-{is_pruned}",
    )
    expected = f"has discarded block {height}" if is_pruned else "the listed nodes' history has block hash"
    assert result.returncode == 1 and expected in result.stderr, result


@pytest.mark.bug(1098)
@pytest.mark.parametrize("is_pruned", [False, True])
def test_trusted_header_of_the_kept_branch_passes(cluster, is_pruned):
    hashes = {height: cluster.wait_for_json(FULL_INDEX, f"/v1/blocks/{height}")["hash"] for height in (150, 200)}
    output = cluster.run_command(
        f"audit store --to-height=150 --wait=0 --trusted-header=200:{hashes[200]}",
        nodes=(start_pruned_proxy(cluster) if is_pruned else FULL_INDEX,),
        machine=f"kept-{is_pruned}",
    )
    assert hashes[150] in output


@pytest.mark.bug(1039)
def test_pruned_range_below_a_contradicted_block_fails(cluster):
    nodes = (start_pruned_proxy(cluster),)
    result = cluster.try_command("audit abandoned --to-height=250 --wait=0", nodes=nodes, machine="contradicted")
    assert result.returncode == 1 and "has discarded block 250" in result.stderr, result


@pytest.mark.bug(1122)
def test_contradicted_block_above_a_pruned_trusted_header_is_reported(cluster):
    trusted = (cluster.directory / "trusted-header").read_text()
    command = f"audit abandoned --to-height=150 --wait=0 --trusted-header={trusted}"
    result = cluster.try_command(command, nodes=(start_pruned_proxy(cluster),), machine="pruned-trusted-header")
    with check_regression():
        assert result.returncode == 1 and "has discarded block 150" in result.stderr, result
