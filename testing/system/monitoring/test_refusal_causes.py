"""The operators' commands and statuses name the cause of a refusal or a failure, and name it once."""

import pytest

from cluster import Cluster
from cluster_operations import send_trace_transfer, wrap_tree_executor
from devnet_process import find_program
from polling import SETUP_TIMEOUT_S, wait_for_value


@pytest.mark.bug(873)
def test_membership_commands_show_the_consensus_version_and_one_reason():
    with Cluster() as cluster:
        cluster.start_network()
        assert "Consensus version 2" in cluster.run_command("membership list")
        result = cluster.try_command("membership propose parameters --min-implementations=5 --output=change.json")
        reason = result.stderr.strip().partition("the resulting membership is refused: ")[2]
        assert reason
        assert reason.count(reason[:20]) == 1


@pytest.mark.bug(873)
def test_status_names_an_executor_that_never_starts():
    with Cluster() as cluster:
        wrap_tree_executor(cluster, "raise SystemExit(1)")
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: "its executor has failed" in str(cluster.get_status(3, "problem")))


@pytest.mark.bug(873)
def test_bench_follows_a_lowered_lifetime():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.start_load("--rate=200 --seconds=10 --unique --threads=1 --drain-timeout=5")
        wait_for_value(lambda: cluster.get_metric(0, "finalized_transactions_total") > 0)
        cluster.record_change("membership propose rules --max-lifetime-ms=10000")
        assert cluster.processes["bench"].wait(SETUP_TIMEOUT_S) == 0


@pytest.mark.bug(873)
def test_swap_to_the_registered_implementation_names_the_standing_swap():
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-self-transfer-mint")}, 0)
        table = cluster.run_command("swap standing --validator=0 --after-ms=500 --operator-key=operators/0.key")
        with (cluster.get_node_directory(0) / "node.toml").open("a") as config_file:
            config_file.write(table)
        cluster.start_network()
        send_trace_transfer(cluster, 1, sender=1, recipient=1, amount=5)
        wait_for_value(lambda: cluster.get_status(0, "implementation") not in (None, "flat"))
        result = cluster.try_command("swap --config=nodes/0/node.toml --to=flat --operator-key=operators/0.key")
        assert result.returncode == 1
        assert "by a standing swap" in result.stderr
