"""`verify` and `audit` of a height that the running listed nodes have pruned, while another listed node is stopped."""

import json
from collections.abc import Iterator

import pytest

from cluster import Cluster
from regression import check_regression

pytestmark = pytest.mark.extended("over a minute of timeouts")

FULL_INDEX, PRUNING_INDEXES, AUDITED_HEIGHT = 3, (0, 1, 2), 50


@pytest.fixture(scope="module", name="cluster")
def start_pruned_cluster() -> Iterator[Cluster]:
    """Node 2 is stopped, and the chain is live. Nodes 0 and 1 have pruned the receipt's height and `AUDITED_HEIGHT`."""
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes({"storage.retain_heights": 128}, *PRUNING_INDEXES)
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=77 --receipt=receipt.json")
        height = int(json.loads((cluster.directory / "receipt.json").read_text())["header"]["height"])
        cluster.wait_for_pruning(max(height, AUDITED_HEIGHT) + 64, *PRUNING_INDEXES)
        cluster.stop_processes(2)
        cluster.wait_for_blocks(0, 5)
        yield cluster


@pytest.mark.bug(1149)
@pytest.mark.parametrize("has_trusted_header", [False, True])
def test_hash_link_passes_the_audit(cluster: Cluster, has_trusted_header: bool) -> None:
    block_hash = cluster.wait_for_json(FULL_INDEX, f"/v1/blocks/{AUDITED_HEIGHT}")["hash"]
    option = f"--trusted-header={AUDITED_HEIGHT}:{block_hash}" if has_trusted_header else ""
    result = cluster.try_command(
        f"audit nodes/3/data --to-height={AUDITED_HEIGHT} {option}",
        nodes=PRUNING_INDEXES,
        machine=f"audit-{has_trusted_header}",
    )
    with check_regression():
        assert result.returncode == 0, result.stderr
        assert f"The audit passed: heights 1 to {AUDITED_HEIGHT}," in result.stdout


@pytest.mark.bug(1149)
def test_proof_passes_verify(cluster: Cluster) -> None:
    assert "from the listed nodes" in cluster.run_command(
        "verify receipt.json", nodes=PRUNING_INDEXES, machine="verify"
    )
