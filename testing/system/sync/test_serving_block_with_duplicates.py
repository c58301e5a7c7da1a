"""A joiner must obtain a block in which every third transaction is repeated in the next batch."""

import shutil

import pytest

from cluster import Cluster
from mock_validators import FAULTY_INDEX, finalize_mock_batches, start_mock
from polling import poll_until

TRANSACTIONS_PER_BATCH, BATCH_COUNT, RECEIPT_COUNT = 4095, 60, 163_800


@pytest.mark.bug(413)
@pytest.mark.extended("takes over two minutes")
def test_block_with_duplicates_is_served():
    with Cluster() as cluster:
        # The small cache stands for later traffic.
        cluster.configure_nodes({"storage.block_cache_bytes": 1_000_000})
        cluster.start_network()
        start_mock(cluster, "faulty-duplicator", "next-batch")
        heights = finalize_mock_batches(cluster, TRANSACTIONS_PER_BATCH * (BATCH_COUNT - 1))
        receipt_counts = [cluster.wait_for_json(0, f"/v1/blocks/{height}")["receipt_count"] for height in heights]
        height = heights[receipt_counts.index(RECEIPT_COUNT)]
        # An earlier request for the block may run for 13 s, and its result is then cached for 10 s.
        cluster.wait_for_height(height + 201, 0)
        shutil.rmtree(cluster.get_data_directory(FAULTY_INDEX))
        cluster.configure_nodes({"genesis_checkpoint_path": None}, FAULTY_INDEX)
        cluster.start_nodes(FAULTY_INDEX)

        def has_all_blocks():
            return (
                cluster.get_json(FAULTY_INDEX, f"/v1/blocks/{height}")
                and cluster.get_metric(FAULTY_INDEX, "missing_blocks") == 0
            )

        assert poll_until(has_all_blocks, 90)
