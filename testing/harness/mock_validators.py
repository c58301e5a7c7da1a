"""Replaces the 7% validator of a `Cluster` by a faulty one from testing/chaos/src/bin."""

import time

from cluster import Cluster
from devnet_process import find_program
from polling import wait_for_value

CORRECT_INDEXES, FAULTY_INDEX = (0, 1, 2), 3
TRANSACTION_BYTES = 176


def start_mock(cluster: Cluster, name: str, *arguments: object) -> None:
    """The mock then sends all of its batches but the first, which follows once the file `link` exists."""
    cluster.stop_processes(FAULTY_INDEX)
    config_path = cluster.get_node_directory(FAULTY_INDEX) / "node.toml"
    cluster.start_process(FAULTY_INDEX, find_program(name), config_path, cluster.program, cluster.directory, *arguments)
    cluster.wait_until_voting(FAULTY_INDEX)
    time.sleep(2)
    (cluster.directory / "send").touch()


def has_backlog_count(cluster: Cluster, transaction_count: int) -> bool:
    return all(cluster.get_status(index, "backlog_count") == transaction_count for index in CORRECT_INDEXES)


def finalize_mock_batches(cluster: Cluster, backlog_count: int) -> range:
    """Link the mock's batches once `backlog_count` transactions have arrived, and kill it. Return the new heights."""
    wait_for_value(lambda: has_backlog_count(cluster, backlog_count))
    first_height = cluster.get_height()
    (cluster.directory / "link").touch()
    wait_for_value(lambda: has_backlog_count(cluster, 0))
    cluster.kill_processes(FAULTY_INDEX)
    cluster.wait_for_blocks(0, 2)
    return range(first_height, cluster.get_height() + 1)


def finalize_small_batches(cluster: Cluster, batch_count: int) -> int:
    """Finalize a block of `batch_count` batches with one transaction each, and return its height."""
    start_mock(cluster, "faulty-lane-owner", batch_count, "unforked")
    for height in finalize_mock_batches(cluster, batch_count - 1):
        body = cluster.send_request(0, f"/v1/blocks/{height}/transactions").body
        if len(body) >= TRANSACTION_BYTES * (batch_count - 1):
            # A batch's location stays in memory for up to 128 heights.
            cluster.wait_for_height(height + 131, 0)
            return height
    raise RuntimeError(f"no block has all {batch_count} batches")
