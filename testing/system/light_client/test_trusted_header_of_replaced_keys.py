"""A trusted header of replaced keys needs no second node. client_former_keys.rs covers the Rust library."""

import pytest

from cluster import Cluster
from cluster_clients import create_client
from cluster_operations import rotate_validator_key
from proxies import start_http_proxy


@pytest.mark.bug(904)
def test_sdk_accepts_trusted_header_of_replaced_keys_from_one_node():
    with Cluster("--max-lifetime-ms=3000", interval_ms=100) as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=10")
        [transition] = cluster.wait_for_json(0, "/v1/membership/transitions?after_epoch=0")["transitions"]
        epoch_end = transition["certified"]["header"]["height"]
        cluster.wait_for_height(epoch_end + 40, 0)
        rotate_validator_key(cluster, 0)
        nodes = [0, start_http_proxy(cluster, lambda *_: None)]
        for height in (epoch_end, epoch_end + 2):
            header = f"{height}:{cluster.wait_for_json(0, f'/v1/blocks/{height}')['hash']}"
            # The second client has the record of the first.
            for _ in range(2):
                assert create_client(cluster, nodes, machine=str(height), trusted_header=header).get_account(1).id == 1
