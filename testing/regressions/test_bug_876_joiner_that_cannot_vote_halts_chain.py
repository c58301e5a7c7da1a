"""The addition of a validator that cannot vote must be refused if a quorum would need its votes."""

import pytest

from cluster import Cluster
from polling import wait_for_value
from process_faults import build_fixed_clock_environment

JOINER = 4


def prepare_joiner(cluster):
    """Write `entry.json`. The joiner doubles the stake of paged, so every quorum without validator 3 needs it."""
    cluster.configure_nodes({}, JOINER)
    joiner_key = cluster.run_command(f"key generate nodes/{JOINER}/validator.key")
    cluster.run_command("key generate joiner-operator.key")
    cluster.run_command(
        "genesis entry --name=joiner --operator=joiner --operator-key=joiner-operator.key --output=entry.json",
        f"--network-name={cluster.genesis['network_name']}",
        f"--validator-key=nodes/{JOINER}/validator.key",
        f"--address={cluster.mesh_addresses[JOINER]}",
        f"--stake={cluster.genesis['validators'][2]['stake']}",
        "--implementation=paged",
    )
    for index in cluster.indexes:
        (cluster.get_node_directory(index) / "observers.txt").write_text(f"joiner {joiner_key}\n")


@pytest.mark.parametrize("fault", ["fast_clock", "slow_clock", "executor", "other_executor"])
def test_bug_876_addition_of_a_joiner_that_cannot_vote_halts_no_chain(fault):
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        prepare_joiner(cluster)
        if implementation := {"executor": "paged", "other_executor": "tree"}.get(fault):
            cluster.configure_nodes({f"executors.{implementation}.path": "/bin/false"}, JOINER)
        offset = {"fast_clock": "+60s", "slow_clock": "-60s"}.get(fault)
        cluster.start_nodes(JOINER, environment=build_fixed_clock_environment(offset) if offset else {})
        wait_for_value(lambda: cluster.get_status(JOINER, "state") == "live")
        cluster.wait_for_blocks(JOINER, 14)
        cluster.stop_processes(3)
        cluster.wait_for_blocks(JOINER, 4)
        result = cluster.submit_change("membership propose add entry.json")
        assert (result.returncode == 0) == (fault == "other_executor")
        assert ("would halt the chain" in result.stderr) == (fault != "other_executor")
        assert cluster.poll_for_blocks(0, 5, 30)
