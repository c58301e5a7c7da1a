"""A swap that a standby stored without its signer must not replace a confirmed one with the same sequence number."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import wait_for_value

PRIMARY, STANDBY = 0, 4
SWAP_COMMAND = "swap --operator-key=operators/0.key --config=nodes/{}/node.toml --to={}"


def start_primary_and_standby(cluster):
    cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
    cluster.start_network()
    cluster.start_nodes(STANDBY)
    wait_for_value(lambda: "standby" in (cluster.get_status(STANDBY, "problem") or ""))
    # The socket refuses every request until the replica has started.
    dry_run = SWAP_COMMAND.format(STANDBY, "paged") + " --allow-no-quorum --dry-run"
    wait_for_value(lambda: cluster.try_command(dry_run).returncode == 0)


@pytest.mark.parametrize("restarts_standby", [False, True])
def test_bug_927_confirmed_swap_survives_a_failover_to_a_standby_with_an_unconfirmed_one(restarts_standby):
    with Cluster(interval_ms=500) as cluster:
        start_primary_and_standby(cluster)
        # No block can record either swap before the failover.
        cluster.stop_processes(2, 3)
        cluster.run_command(SWAP_COMMAND.format(STANDBY, "paged"), "--allow-no-quorum", expected_status=3)
        cluster.run_command(SWAP_COMMAND.format(PRIMARY, "tree"), "--allow-no-quorum")
        if restarts_standby:
            cluster.restart_node(STANDBY)
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: cluster.get_status(STANDBY, "implementation") == "tree")
        pending = cluster.wait_for_json(STANDBY, "/v1/halt")["declarations"]
        cluster.start_nodes(2, 3)
        cluster.wait_for_blocks(STANDBY, 5)
        assert cluster.get_status(STANDBY, "implementation") == "tree"
        assert pending == [{"validator": 0, "implementation": 3, "sequence": 1}]


def test_bug_927_refusal_at_a_standby_names_the_signer_and_stores_nothing():
    with Cluster(interval_ms=500) as cluster:
        start_primary_and_standby(cluster)
        result = cluster.try_command(SWAP_COMMAND.format(STANDBY, "paged"))
        assert (result.returncode, "the node that holds the signer" in result.stderr) == (1, True)
        cluster.stop_processes(PRIMARY)
        cluster.wait_until_voting(STANDBY)
        assert cluster.get_status(STANDBY, "implementation") == "flat"


def test_bug_972_standby_exports_no_payment_ids_missing_until_the_failover():
    with Cluster(interval_ms=500) as cluster:
        start_primary_and_standby(cluster)
        metrics = cluster.send_request(STANDBY, "/metrics").body.decode()
        assert "qledger_height " in metrics
        assert "qledger_payment_ids_missing" not in metrics
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: cluster.get_metric(STANDBY, "payment_ids_missing") == 0)
