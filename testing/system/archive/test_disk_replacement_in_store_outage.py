"""A node with a new disk must not report a complete history while it cannot read its store (O57, O59)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from process_faults import build_clock_environment

STORE_INDEXES, PRUNING_INDEXES = (2, 3), (0, 1)


@pytest.mark.bug(1096)
@pytest.mark.extended("takes about five minutes")
def test_disk_replacements_after_a_day_of_store_outage_keep_the_history():
    with Cluster(interval_ms=50) as cluster:

        def set_clock_offset(offset_s):
            offset_path.with_suffix(".new").write_text(f"+{offset_s}")
            offset_path.with_suffix(".new").rename(offset_path)

        def replace_disk(index):
            cluster.stop_processes(index)
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_nodes(index, environment=environment)
            cluster.wait_for_blocks(index, 10)

        def is_history_complete(index):
            return cluster.get_metric(index, "payment_ids_missing") == 0

        store, offset_path = cluster.directory / "store", cluster.directory / "offset"
        environment = build_clock_environment(offset_path) | {"FAKETIME_NO_CACHE": "1"}
        set_clock_offset(0)
        cluster.configure_nodes({"storage.checkpoint_interval": 8})
        cluster.configure_nodes({"storage.retain_heights": 1792}, *PRUNING_INDEXES)
        cluster.configure_nodes(build_archive_settings(store, 1), *STORE_INDEXES)
        cluster.start_nodes(*cluster.indexes, environment=environment)
        cluster.wait_for_pruning(128, *STORE_INDEXES)
        unmounted_store = store.rename(cluster.directory / "unmounted")
        cluster.run_command("transfer --from=1 --to=2 --amount=1")
        cluster.wait_for_blocks(0, 700)
        height = cluster.get_height(0)
        # One large clock step would count as a halt, and not toward the day of payment ids.
        for step in range(1, 1701):
            set_clock_offset(step * 61)
            cluster.wait_for_blocks(0, 1)

        replace_disk(2)
        assert not poll_until(lambda: is_history_complete(2), 45)
        assert not cluster.is_voting(2)
        unmounted_store.rename(store)
        cluster.wait_until_voting(2)
        wait_for_value(lambda: is_history_complete(2))
        replace_disk(3)
        cluster.wait_until_voting(3)
        wait_for_value(lambda: is_history_complete(3))
        cluster.run_command(f"audit store --to-height={height}")
