"""A joiner or validator whose clock would slow or halt the chain is not ready, so no change may depend on it."""

import time

import pytest

from cluster import Cluster
from polling import poll_until, wait_for_value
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


@pytest.mark.parametrize("clock_offset", ["+0s", "-6s", "-3s", "+6s"])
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
        assert (result.returncode == 0) == (clock_offset == "+0s")
        assert ("would halt the chain" in result.stderr) == (clock_offset != "+0s")
        assert cluster.poll_for_blocks(0, 5, 30)


def test_bug_889_joiner_with_a_wrong_clock_is_not_ready_after_its_start():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        prepare_joiner(cluster)
        joiner_key = cluster.run_command(f"key show nodes/{JOINER}/validator.key")
        cluster.start_nodes(JOINER, environment=build_fixed_clock_environment("+60s"))
        last_height = wait_for_value(lambda: cluster.get_height(JOINER)) + 6
        while (view := cluster.wait_for_json(JOINER, "/v1/membership/readiness?min_height=0"))["height"] < last_height:
            assert joiner_key not in [node["key"] for node in view["ready_nodes"]]
            time.sleep(0.1)


def test_bug_889_validator_whose_clock_delays_each_prevote_is_not_ready():
    with Cluster(interval_ms=300) as cluster:
        cluster.start_nodes(0, 1, 2)
        cluster.start_nodes(3, environment=build_fixed_clock_environment("-1.5s"))
        cluster.wait_for_height(3, *cluster.indexes)
        cluster.stop_processes(2)
        cluster.wait_for_blocks(0, 12)
        assert poll_until(lambda: "its clock is wrong" in str(cluster.get_status(3, "problem")), 60)
        assert not cluster.is_ready(3)
        assert cluster.is_ready(1)


def test_bug_889_validator_with_a_wrong_clock_is_not_ready_after_its_restart():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        cluster.stop_processes(3)
        key, last_height = cluster.run_command("key show nodes/3/validator.key"), cluster.get_height() + 6
        cluster.start_nodes(3, environment=build_fixed_clock_environment("+60s"))
        while (view := cluster.wait_for_json(0, "/v1/membership/readiness?min_height=0"))["height"] < last_height:
            assert key not in [node["key"] for node in view["ready_nodes"]]
            time.sleep(0.1)


def test_bug_889_own_blocks_do_not_confirm_the_slow_clock_of_a_frequent_proposer():
    with Cluster(interval_ms=200) as cluster:
        for validator, stake in zip(cluster.genesis["validators"], [240_000, 220_000, 220_000, 320_000], strict=True):
            validator["stake"] = stake
        cluster.write_genesis()
        cluster.start_nodes(0, 1, 2)
        cluster.start_nodes(3, environment=build_fixed_clock_environment("-60s"))
        key = cluster.run_command("key show nodes/3/validator.key")
        while (view := cluster.wait_for_json(0, "/v1/membership/readiness?min_height=0"))["height"] < 70:
            assert key not in [node["key"] for node in view["ready_nodes"]], view["height"]
            time.sleep(0.05)
