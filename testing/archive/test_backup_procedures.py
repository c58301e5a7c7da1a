"""The backup, restore and replaced-disk procedures of docs/operating/storage.md, with and without an archive store."""

import os
import shutil
import signal
from functools import partial

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from history_answers import check_answers, list_paths
from polling import poll_until, wait_for_value

INDEX = 3


@pytest.mark.parametrize("has_store", [False, True])
def test_node_votes_and_serves_its_history_after_each_procedure(has_store):
    with Cluster(interval_ms=50, account_count=16) as cluster:
        data = cluster.get_data_directory(INDEX)
        backup, snapshot = cluster.directory / "backup", cluster.directory / "snapshot"
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        if has_store:
            cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=1), INDEX)
        cluster.start_network()
        cluster.start_load("--rate=50 --seconds=900 --threads=1")
        cluster.wait_for_height(70, INDEX)

        # A copy of a paused node's files equals an atomic snapshot.
        cluster.signal_processes(signal.SIGSTOP, INDEX)
        os.waitpid(cluster.processes[INDEX].pid, os.WUNTRACED)
        cluster.copy_data_directory(INDEX, snapshot)
        cluster.signal_processes(signal.SIGCONT, INDEX)
        (snapshot / "signing").unlink()
        cluster.stop_processes(INDEX)
        shutil.copytree(data, backup, ignore=shutil.ignore_patterns("index", "download"))
        cluster.start_nodes(INDEX)
        if has_store:
            cluster.wait_for_pruning(128, INDEX)

        for source in (backup, snapshot, None):
            height = cluster.get_height(0)
            paths = list_paths(cluster, range(1, height, 17), height)
            cluster.stop_processes(INDEX)
            shutil.rmtree(data)
            if source:
                shutil.copytree(source, data)
            cluster.start_nodes(INDEX)
            cluster.wait_until_voting(INDEX)
            assert poll_until(partial(check_answers, cluster, paths, INDEX), 60), (source, paths[:3])
            wait_for_value(lambda: cluster.get_metric(INDEX, "payment_ids_missing") == 0)
        assert cluster.processes["bench"].poll() is None
        assert not cluster.wait_for_json(0, "/v1/evidence")["evidence"]
        if not has_store:
            cluster.run_command("audit --to-height=64", backup)
