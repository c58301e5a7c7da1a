"""An archive node with an empty disk must obtain the transactions of a block with 40,000 batches."""

import shutil

import pytest

from cluster import Cluster
from mock_validators import FAULTY_INDEX, finalize_small_batches
from polling import poll_until


@pytest.mark.bug(412)
@pytest.mark.extended("takes over two minutes")
def test_block_with_many_batches_is_served():
    with Cluster() as cluster:
        cluster.start_network()
        path = f"/v1/blocks/{finalize_small_batches(cluster, 40_000)}/transactions"
        expected = cluster.wait_for_answer(0, path)
        assert expected.status == 200
        shutil.rmtree(cluster.get_data_directory(FAULTY_INDEX))
        cluster.configure_nodes({"archive": True}, FAULTY_INDEX)
        cluster.start_nodes(FAULTY_INDEX)
        cluster.wait_for_blocks(FAULTY_INDEX, 1)
        assert poll_until(lambda: cluster.send_request(FAULTY_INDEX, path) == expected, 90)
