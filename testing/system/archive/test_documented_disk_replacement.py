"""The documented condition for replacing the next disk must preserve every finalized transaction (O57)."""

import re
import shutil

import pytest

from cluster import Cluster
from devnet_process import REPOSITORY
from polling import wait_for_value

ARCHIVE_INDEXES, PRUNING_INDEXES = (2, 3), (0, 1)


def is_documented_condition_met(cluster, index):
    paragraphs = (REPOSITORY / "docs/operating/storage.md").read_text().split("\n\n")
    (paragraph,) = (text for text in paragraphs if "Replace the next node's disk" in text)
    metric_names = re.findall(r"`(qledger_\w+)`", paragraph)
    assert metric_names
    metrics = cluster.send_request(index, "/metrics").body.decode()
    return all(re.search(rf"^{name} 0(\.0)?$", metrics, re.MULTILINE) for name in metric_names)


@pytest.mark.bug(1033)
@pytest.mark.extended("takes over a minute")
def test_documented_disk_replacement_keeps_the_history():
    with Cluster(interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 128}, *PRUNING_INDEXES)
        cluster.configure_nodes({"archive": True}, *ARCHIVE_INDEXES)
        cluster.start_network()
        cluster.start_load("--rate=2000 --seconds=60 --threads=1", cluster.indexes)
        cluster.processes["bench"].wait(200)
        cluster.wait_for_pruning(64, *PRUNING_INDEXES)
        height = min(cluster.get_height(index) for index in cluster.indexes)
        for index in ARCHIVE_INDEXES:
            cluster.stop_processes(index)
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_nodes(index)
            cluster.wait_until_voting(index)
            wait_for_value(lambda index=index: is_documented_condition_met(cluster, index))
        for index in ARCHIVE_INDEXES:
            cluster.run_command(f"audit nodes/{index}/data --to-height={height}")
