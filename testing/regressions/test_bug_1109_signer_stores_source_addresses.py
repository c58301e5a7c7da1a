"""A standby must find moved validators whose source IP addresses differ from their registered ones."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import poll_until
from regression import check_regression

PRIMARY, STANDBY = 0, 4
# 3 s of blocks, in which a primary sends its peers' addresses to its signer.
REPORT_BLOCK_COUNT = 15


def is_source_address_stored(cluster: Cluster, registered_address: str) -> bool:
    port = int(registered_address.split(":")[1])
    # Before the fix, the file held binary socket addresses.
    encodings = (f"127.0.0.1:{port}".encode(), bytes([127, 0, 0, 1]) + port.to_bytes(2, "little"))
    content = (cluster.directory / "signer-data/peer-addresses").read_bytes()
    return any(encoding in content for encoding in encodings)


@pytest.mark.extended("takes over a minute")
def test_bug_1109_standby_dials_the_registered_addresses_of_inbound_peers() -> None:
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        for index in (1, 2, 3):
            # The kernel selects the source address 127.0.0.1 for outbound connections.
            address = cluster.reserve_address().replace("127.0.0.1", f"127.0.0.{10 + index}")
            command_line = f"membership rotate {index} --address={address} --output=move-{index}.json"
            cluster.run_command(command_line, "--operator-key", cluster.get_operator_key_path(index))
            cluster.run_command(f"membership submit move-{index}.json --config=nodes/{PRIMARY}/node.toml")
            cluster.mesh_addresses[index] = address
            # Either side can dial first, and the trigger is a session that the moved validator dialed.
            for _ in range(12):
                cluster.restart_node(index)
                cluster.wait_until_voting(index)
                cluster.wait_for_blocks(PRIMARY, REPORT_BLOCK_COUNT)
                if is_source_address_stored(cluster, address):
                    break
        for index in (1, 2, 3):
            assert is_source_address_stored(cluster, cluster.mesh_addresses[index]), f"no inbound session of {index=}"
        cluster.kill_processes(PRIMARY)
        with check_regression():
            assert poll_until(lambda: cluster.is_voting(STANDBY), 45)
