"""With a stopped listed node, `audit` must still link a pruned height to a served block below a later gap (O64)."""

import shutil
from collections.abc import Iterator

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value
from regression import check_regression

pytestmark = pytest.mark.extended("takes about two minutes")

STORE_INDEX, STOPPED_INDEX, RUNNING_INDEXES = 0, 2, (1, 3)
AUDITED_HEIGHT, SERVED_HEIGHT, GAP_HEIGHT, STORED_HEIGHT = 150, 448, 513, 640


@pytest.fixture(scope="module", name="cluster")
def start_pruned_cluster() -> Iterator[Cluster]:
    """`gap` lacks the pack at `GAP_HEIGHT`. The nodes have pruned `AUDITED_HEIGHT`, and serve `SERVED_HEIGHT`."""
    with Cluster("--max-lifetime-ms=20000", interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes(build_archive_settings(store, None), STORE_INDEX)
        cluster.configure_nodes({"storage.retain_heights": 384}, STOPPED_INDEX, *RUNNING_INDEXES)
        cluster.start_network()
        cluster.wait_for_height(STORED_HEIGHT, *cluster.indexes)
        # A long interval prevents the pruning of `SERVED_HEIGHT` during the audits' timeouts.
        cluster.record_change("membership propose parameters --block-interval-ms=1250")
        wait_for_value(lambda: cluster.get_metric(STORE_INDEX, "archive_uploaded_height") >= STORED_HEIGHT)
        cluster.wait_for_pruning(AUDITED_HEIGHT + 64, *RUNNING_INDEXES)
        cluster.stop_processes(STOPPED_INDEX)
        shutil.copytree(store, cluster.directory / "gap", ignore=shutil.ignore_patterns("*#*"))
        (path,) = cluster.directory.glob(f"gap/*/v1/blocks/*/{GAP_HEIGHT:012}/*")
        path.unlink()
        yield cluster


@pytest.mark.bug(1179)
@pytest.mark.parametrize("lists_stopped_node", [False, True], ids=["omitted", "listed"])
def test_later_gap_does_not_fail_the_audit(cluster: Cluster, lists_stopped_node: bool) -> None:
    block_hash = cluster.wait_for_json(STORE_INDEX, f"/v1/blocks/{AUDITED_HEIGHT}")["hash"]
    result = cluster.try_command(
        f"audit gap --wait=0 --to-height={AUDITED_HEIGHT} --trusted-header={AUDITED_HEIGHT}:{block_hash}",
        nodes=[*RUNNING_INDEXES, STOPPED_INDEX] if lists_stopped_node else RUNNING_INDEXES,
        machine=f"auditor-{lists_stopped_node}",
    )
    for index in RUNNING_INDEXES:
        assert cluster.wait_for_answer(index, f"/v1/blocks/{SERVED_HEIGHT}").status == 200
    with check_regression():
        assert result.returncode == 0, result.stderr
        assert f"The audit passed: heights 1 to {AUDITED_HEIGHT}," in result.stdout
