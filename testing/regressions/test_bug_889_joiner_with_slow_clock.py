"""The addition of a needed validator whose clock is 6 s behind, within `clock_tolerance_ms`, must not stop finality."""

import pytest

from cluster import Cluster
from polling import wait_for_value
from process_faults import build_fixed_clock_environment
from regression import check_regression, mark_known_bug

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


@pytest.mark.parametrize("clock_offset", ["+0s", pytest.param("-6s", marks=mark_known_bug(889))])
def test_bug_889_addition_of_a_joiner_with_a_slow_clock_halts_no_chain(clock_offset):
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        prepare_joiner(cluster)
        cluster.start_nodes(JOINER, environment=build_fixed_clock_environment(clock_offset))
        wait_for_value(lambda: cluster.get_status(JOINER, "state") == "live")
        cluster.wait_for_blocks(JOINER, 14)
        cluster.stop_processes(3)
        cluster.wait_for_blocks(JOINER, 4)
        result = cluster.submit_change("membership propose add entry.json")
        assert result.returncode == 0 or (clock_offset != "+0s" and "would halt the chain" in result.stderr)
        with check_regression():
            assert cluster.poll_for_blocks(0, 5, 30)
