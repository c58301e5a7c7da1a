"""A node with a new disk must not report a complete history while only another node's disk has some (O57, O59)."""

import shutil
import time
from collections.abc import Sequence
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_operations import add_observer, build_archive_settings
from polling import SETUP_TIMEOUT_S, poll_until, wait_for_value
from process_faults import build_clock_environment
from regression import check_regression

PRUNING_INDEXES, REPLACED_INDEX, OBSERVER_INDEX = (0, 1, 3), 2, 4


def write_clock_offset(offset_path: Path, offset_s: int) -> None:
    offset_path.with_suffix(".new").write_text(f"+{offset_s}")
    offset_path.with_suffix(".new").rename(offset_path)


def advance_clock_until_pruned(cluster: Cluster, offset_path: Path, indexes: Sequence[int], pruned_height: int) -> None:
    offset_s = 0
    # One large clock step would count as a halt, and not toward the day of payment ids.
    while min(map(cluster.get_first_local_height, indexes)) <= pruned_height:
        write_clock_offset(offset_path, offset_s := offset_s + 61)
        height, deadline = cluster.get_height(0), time.monotonic() + SETUP_TIMEOUT_S
        # `wait_for_blocks` would return in the next round, which the clock step then fails.
        while cluster.get_height(0) == height:
            assert time.monotonic() < deadline, f"no block above height {height} in {SETUP_TIMEOUT_S} s"
            time.sleep(0.003)


@pytest.mark.bug(1096)
@pytest.mark.extended("takes about two minutes")
@pytest.mark.parametrize("has_uploads", [False, True], ids=["empty_store", "abandoned_backfill"])
def test_gap_is_reported_while_a_stopped_node_has_the_only_copy(has_uploads):
    with Cluster(interval_ms=50) as cluster:

        def has_block(index):
            return cluster.send_request(index, f"/v1/blocks/{backlog_height}?min_height=1").status == 200

        store, offset_path = cluster.directory / "store", cluster.directory / "offset"
        environment = build_clock_environment(offset_path) | {"FAKETIME_NO_CACHE": "1"}
        store_indexes = (REPLACED_INDEX, OBSERVER_INDEX)
        write_clock_offset(offset_path, 0)
        add_observer(cluster, OBSERVER_INDEX)
        cluster.configure_nodes({"storage.checkpoint_interval": 8}, *cluster.indexes, OBSERVER_INDEX)
        cluster.configure_nodes({"replica.base_timeout_ms": 100})
        cluster.configure_nodes({"storage.retain_heights": 1600}, *PRUNING_INDEXES)
        cluster.configure_nodes(build_archive_settings(store, 1), *store_indexes)
        cluster.start_nodes(*store_indexes, environment=environment)
        wait_for_value(lambda: all("store has no later block" in cluster.read_log(index) for index in store_indexes))
        if not has_uploads:
            store.rename(cluster.directory / "unmounted")
        cluster.start_nodes(*PRUNING_INDEXES, environment=environment)
        cluster.wait_until_voting(*cluster.indexes)
        if has_uploads:
            cluster.wait_for_pruning(64, *store_indexes)
            store.rename(cluster.directory / "unmounted")
        backlog_height = cluster.get_height(0) + 1
        advance_clock_until_pruned(cluster, offset_path, PRUNING_INDEXES, backlog_height)
        assert all(map(has_block, store_indexes))

        cluster.stop_processes(*store_indexes)
        shutil.rmtree(cluster.get_data_directory(REPLACED_INDEX))
        (cluster.directory / "unmounted").rename(store)
        replacement_height = cluster.get_height(0)
        cluster.start_nodes(REPLACED_INDEX, environment=environment)
        cluster.wait_until_voting(REPLACED_INDEX)
        wait_for_value(lambda: cluster.get_metric(REPLACED_INDEX, "archive_uploaded_height") >= replacement_height)
        if poll_until(lambda: cluster.get_metric(REPLACED_INDEX, "payment_ids_missing") == 0, 45):
            shutil.rmtree(cluster.get_data_directory(OBSERVER_INDEX))
        cluster.start_nodes(OBSERVER_INDEX, environment=environment)
        cluster.wait_for_height(replacement_height, OBSERVER_INDEX)
        with check_regression():
            assert poll_until(lambda: any(map(has_block, cluster.processes)), 15), f"block {backlog_height} is lost"


@pytest.mark.bug(1096)
@pytest.mark.extended("takes about two minutes")
def test_late_joiner_reports_a_gap_only_from_its_first_required_height():
    with Cluster(interval_ms=50) as cluster:

        def get_gauge():
            return cluster.get_metric(OBSERVER_INDEX, "payment_ids_missing")

        offset_path = cluster.directory / "offset"
        environment = build_clock_environment(offset_path) | {"FAKETIME_NO_CACHE": "1"}
        write_clock_offset(offset_path, 0)
        add_observer(cluster, OBSERVER_INDEX)
        cluster.configure_nodes({"storage.checkpoint_interval": 8}, *cluster.indexes, OBSERVER_INDEX)
        cluster.configure_nodes({"replica.base_timeout_ms": 100, "storage.retain_heights": 1600})
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", 1), OBSERVER_INDEX)
        cluster.start_nodes(*cluster.indexes, environment=environment)
        cluster.wait_until_voting(*cluster.indexes)
        advance_clock_until_pruned(cluster, offset_path, cluster.indexes, 1)
        # Further pruning would race with the joiner's backfill of the last day's payment ids.
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"storage.retain_heights": None})
        cluster.start_nodes(*cluster.indexes, environment=environment)
        cluster.wait_until_voting(*cluster.indexes)
        join_height = cluster.get_height(0)
        cluster.start_nodes(OBSERVER_INDEX, environment=environment)
        wait_for_value(lambda: cluster.get_metric(OBSERVER_INDEX, "archive_uploaded_height") >= join_height)
        assert not poll_until(lambda: get_gauge() == 0, 10)

        cluster.stop_processes(OBSERVER_INDEX)
        cluster.configure_nodes({"archive_store.first_required_height": join_height}, OBSERVER_INDEX)
        cluster.start_nodes(OBSERVER_INDEX, environment=environment)
        wait_for_value(lambda: get_gauge() == 0)
