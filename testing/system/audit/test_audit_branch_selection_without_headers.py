"""`audit` must not select one of two branches by its length if the listed nodes answer, but do not serve a header."""

import re
import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value
from proxies import start_http_proxy
from regression import check_regression

pytestmark = pytest.mark.extended("takes about two minutes")
FULL_INDEX, PRUNING_INDEX = 2, 3
EXPECTED_ERROR = "the listed nodes select neither"


@pytest.fixture(scope="module", name="cluster")
def start_restored_cluster():
    """The store `audited` has the abandoned branch up to height 320, and the kept one up to 192."""
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        store, audited = cluster.directory / "store", cluster.directory / "audited"

        def copy_segments(last_height):
            wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= last_height)
            for height in range(1, last_height, 64):
                (directory,) = store.glob(f"*/v1/blocks/*/{height:012}")
                # An unfinished upload has `#` in its name.
                ignore = shutil.ignore_patterns("*#*")
                shutil.copytree(directory, audited / directory.relative_to(store), ignore=ignore, dirs_exist_ok=True)

        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes(build_archive_settings(store, None), 0)
        cluster.configure_nodes({"archive_store.checkpoint_interval_seconds": 1}, 0)
        cluster.configure_nodes({"storage.retain_heights": 192}, PRUNING_INDEX)
        cluster.start_network()
        cluster.wait_for_height(10, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        copy_segments(320)
        shutil.copytree(audited, cluster.directory / "abandoned")
        shutil.copytree(store, cluster.directory / "checkpointed", ignore=shutil.ignore_patterns("*#*", "blocks"))
        abandon_blocks_after_backups(cluster)
        copy_segments(192)
        cluster.wait_for_pruning(320, PRUNING_INDEX)
        assert "heights 1 to 192," in cluster.run_command("audit audited --wait=0", nodes=(FULL_INDEX,))
        yield cluster


@pytest.mark.bug(1038)
@pytest.mark.parametrize("height", [320, 256, 192])
def test_header_timeout_records_no_conflict(cluster, height):
    url = start_http_proxy(
        cluster, lambda path, _, forward: None if re.search(rf"/{height}\b", path) else forward(FULL_INDEX)
    )
    result = cluster.try_command("audit audited --wait=0", nodes=(url,), machine=f"timeout-{height}")
    assert result.returncode == 1 and EXPECTED_ERROR in result.stderr, result
    cluster.run_command("transfer --from=1 --to=2 --amount=1", machine=f"timeout-{height}")


@pytest.mark.bug(1039)
def test_pruned_nodes_require_a_trusted_header_in_one_branch(cluster):
    def run_audit(options):
        return cluster.try_command(f"audit audited --wait=0 {options}", nodes=(PRUNING_INDEX,), machine="pruned")

    def format_trusted_option(height):
        return f"--trusted-header={height}:{cluster.wait_for_json(FULL_INDEX, f'/v1/blocks/{height}')['hash']}"

    for options in ("", format_trusted_option(5), format_trusted_option(cluster.get_height(PRUNING_INDEX))):
        result = run_audit(options)
        assert result.returncode == 1 and EXPECTED_ERROR in result.stderr, result
    assert "The audit passed: heights 1 to 192," in run_audit(format_trusted_option(192)).stdout
    # Both branches have block 5, which the nodes prove.
    assert "The audit passed: heights 1 to 5," in run_audit("--to-height=5").stdout
    assert "The audit passed: heights 1 to 5," in run_audit(f"--to-height=5 {format_trusted_option(5)}").stdout


@pytest.mark.bug(1039)
def test_pruned_nodes_prove_old_heights_through_later_blocks_of_the_source(cluster):
    expected_hash = cluster.wait_for_json(FULL_INDEX, "/v1/blocks/100")["hash"]
    for source in ("store", f"nodes/{FULL_INDEX}/data"):
        output = cluster.run_command(f"audit {source} --to-height=100", nodes=(PRUNING_INDEX,), machine="linked")
        assert "heights 1 to 100," in output and expected_hash in output


@pytest.mark.bug(1039)
def test_heights_with_only_the_abandoned_branch_do_not_pass(cluster):
    result = cluster.try_command("audit audited --wait=0 --from-height=200", nodes=(PRUNING_INDEX,), machine="range")
    assert result.returncode == 1, result


@pytest.mark.bug(1039)
def test_kept_branch_below_the_first_checkpoint_fails_the_audit(cluster):
    shutil.copytree(cluster.directory / "audited", cluster.directory / "checkpointed", dirs_exist_ok=True)
    result = cluster.try_command("audit checkpointed --from-height=320", nodes=(PRUNING_INDEX,), machine="checkpoint")
    assert result.returncode == 1 and "has discarded block 320" in result.stderr, result


@pytest.mark.bug(1039)
def test_store_with_only_the_abandoned_branch_does_not_pass(cluster):
    result = cluster.try_command("audit abandoned --wait=0", nodes=(PRUNING_INDEX,), machine="abandoned")
    assert "has discarded block 320" in result.stderr, result
    with check_regression():
        assert result.returncode == 1, result


@pytest.mark.bug(1045)
@pytest.mark.parametrize("index", [FULL_INDEX, PRUNING_INDEX])
def test_initial_outage_does_not_select_the_abandoned_branch(cluster, index):
    # The first request for the latest header has a timeout of 10 s.
    recovery_time = time.monotonic() + 12
    url = start_http_proxy(cluster, lambda _, __, forward: forward(index) if time.monotonic() > recovery_time else None)
    result = cluster.try_command("audit audited --wait=0", nodes=(url,), machine=f"outage-{index}")
    assert "CONFLICT" not in result.stderr
    assert "The audit passed: heights 1 to 320," not in result.stdout
