"""`audit` and `verify` after a restart of the network from its genesis, which abandons every earlier block."""

import json
import re
import shutil
from collections.abc import Iterator

import pytest

from cluster import Cluster
from proxies import start_http_proxy

PRUNED_RESPONSE = 410, b'{"error": {"code": "history_unavailable", "message": "the block is pruned"}}'
SYNCING_RESPONSE = 503, b'{"error": {"code": "syncing", "message": "the node has not caught up yet"}}'


def get_receipt_height(cluster: Cluster) -> int:
    return int(json.loads((cluster.directory / "receipt.json").read_text())["header"]["height"])


@pytest.fixture(scope="module", name="cluster")
def start_restarted_cluster() -> Iterator[Cluster]:
    """`abandoned`, `receipt.json`, `trusted-header` and the client state of machine `a` are of the abandoned branch."""
    with Cluster() as cluster:
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=77 --receipt=receipt.json")
        height = get_receipt_height(cluster)
        (cluster.directory / "trusted-header").write_text(cluster.run_command(f"header {height}").split()[0])
        cluster.wait_for_height(height + 5, *cluster.indexes)
        cluster.run_command("header")
        cluster.stop_processes(*cluster.indexes)
        cluster.copy_data_directory(3, cluster.directory / "abandoned")
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_network()
        cluster.wait_for_height(height + 5, *cluster.indexes)
        cluster.stop_processes(3)
        cluster.copy_data_directory(3, cluster.directory / "kept")
        yield cluster


@pytest.mark.parametrize("has_trusted_header", [False, True])
@pytest.mark.parametrize("command_line", ["verify receipt.json", "audit abandoned --to-height=1"])
def test_answering_node_prevents_the_offline_confirmation(
    cluster: Cluster, command_line: str, has_trusted_header: bool
) -> None:
    if has_trusted_header:
        command_line += f" --trusted-header={(cluster.directory / 'trusted-header').read_text()}"
    cluster.run_command(command_line, nodes=[])
    result = cluster.try_command(command_line, nodes=[start_http_proxy(cluster, lambda *_: SYNCING_RESPONSE)])
    assert result.returncode == 1 and "the listed nodes do not confirm it" in result.stderr, result


def test_progress_of_another_branch_is_not_resumed(cluster: Cluster) -> None:
    source = shutil.copytree(cluster.directory / "kept", cluster.directory / "source")
    command_line = "audit source --to-height=4 --progress-file=progress"
    # The range passes before the confirmation fails, so the progress file remains.
    cluster.run_command(command_line, nodes=[], machine="progress", expected_status=1)
    shutil.rmtree(source)
    shutil.copytree(cluster.directory / "abandoned", source)
    result = cluster.try_command(command_line, machine="progress")
    assert result.returncode == 1 and "passed in an earlier run" not in result.stderr, result


@pytest.mark.extended("takes about a minute")
def test_stopped_node_does_not_pass_a_pruned_abandoned_branch(cluster: Cluster) -> None:
    height, trusted_header = get_receipt_height(cluster), (cluster.directory / "trusted-header").read_text()
    pattern = re.compile(rf"/v1/blocks/{height}\b")
    url = start_http_proxy(cluster, lambda path, _, forward: PRUNED_RESPONSE if pattern.match(path) else forward(0))
    command_line = f"audit abandoned --to-height={height} --trusted-header={trusted_header}"
    result = cluster.try_command(command_line, nodes=[url, 3], machine="stopped")
    assert result.returncode == 1 and "the listed nodes do not confirm it" in result.stderr, result


def test_verify_refuses_a_pruned_receipt_of_the_abandoned_branch(cluster: Cluster) -> None:
    pattern = re.compile(rf"/v1/blocks/{get_receipt_height(cluster)}\b")
    url = start_http_proxy(cluster, lambda path, _, forward: PRUNED_RESPONSE if pattern.match(path) else forward(0))
    cluster.run_command("verify receipt.json", machine="full", expected_status=1)
    result = cluster.try_command("verify receipt.json", nodes=[url], machine="pruned")
    assert result.returncode == 1, result
