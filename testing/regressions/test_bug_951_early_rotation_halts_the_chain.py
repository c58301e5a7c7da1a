"""A needed validator's key moves to a node that has just started, while another validator is down."""

import pytest

from cluster import Cluster
from cluster_operations import add_observer
from polling import wait_for_value

SUCCESSOR = 4


@pytest.mark.parametrize("is_restarted", [False, True])
def test_bug_951_submit_waits_for_the_signer_of_the_new_node(is_restarted):
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, SUCCESSOR)
        cluster.start_network()
        if is_restarted:
            # Validators 0 and 3 are then a quorum, so the statements of 1 and 2 end no recovery of validator 0.
            cluster.record_change("membership propose parameters --min-implementations=2")
        options = f"--validator-key=nodes/{SUCCESSOR}/validator.key --address={cluster.mesh_addresses[SUCCESSOR]}"
        cluster.run_command(f"membership rotate 0 {options} --operator-key=operators/0.key --output=rotation.json")
        if is_restarted:
            # The signer then recovers with a complete record.
            cluster.start_nodes(SUCCESSOR)
            wait_for_value(lambda: len(cluster.wait_for_json(1, "/v1/membership/readiness")["ready_nodes"]) == 5)
            cluster.stop_processes(SUCCESSOR)
        cluster.kill_processes(3)
        cluster.wait_for_blocks(0, 15)
        cluster.start_nodes(SUCCESSOR)
        # Its recovery waits one second for the statement of validator 3.
        wait_for_value(lambda: cluster.get_status(SUCCESSOR, "connected_validator_count") == 3)
        cluster.wait_for_blocks(SUCCESSOR, 4)
        cluster.run_command("membership submit rotation.json --config=nodes/1/node.toml")
        assert cluster.poll_for_blocks(1, 10, 30), cluster.get_status(SUCCESSOR, "problem")
