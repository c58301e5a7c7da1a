"""A faulty validator's repeated requests for 65,536 batches must not keep a restarted validator from catching up."""

import pytest

from cluster import Cluster
from devnet_process import find_program
from mock_validators import FAULTY_INDEX, finalize_small_batches
from polling import poll_until

BATCH_COUNT = 65_536


@pytest.mark.bug(414)
@pytest.mark.extended("takes over two minutes")
def test_sync_requests_do_not_starve_a_restarted_validator():
    # With two implementations, the chain advances without the faulty and the stopped validator.
    with Cluster("--min-implementations=2") as cluster:
        cluster.start_network()
        height = finalize_small_batches(cluster, BATCH_COUNT)
        tip_hash = cluster.wait_for_json(0, f"/v1/blocks/{height}")["body"]["cut"][0]["tip"]["hash"]
        cluster.stop_processes(2)
        config_path = cluster.get_node_directory(FAULTY_INDEX) / "node.toml"
        cluster.start_process("requester", find_program("faulty-requester"), config_path, height, tip_hash, BATCH_COUNT)
        cluster.wait_for_blocks(0, 20)
        assert cluster.processes["requester"].poll() is None
        cluster.start_nodes(2)
        assert poll_until(
            lambda: cluster.get_status(2, "state") == "live" and cluster.get_height(2) >= cluster.get_height(0) - 2,
            60,
        )
