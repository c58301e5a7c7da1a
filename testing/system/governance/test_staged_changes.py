"""A change or rotation takes effect only once a quorum of the new membership is ready, so it halts no chain (C34)."""

import subprocess

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import add_observer, get_earlier_program, has_dispute, prepare_rotation
from devnet_process import find_program
from polling import poll_until, wait_for_value
from process_faults import build_fixed_clock_environment
from qledger import SecretKey

JOINER, STAGED_STATUS = 4, 3
IMPLEMENTATIONS = ["flat", "sharded", "paged", "tree"]
SUBMIT_ROTATION = "membership submit rotation.json --config=nodes/1/node.toml"


def list_staged(cluster: Cluster) -> list[list[str]]:
    """The names of the validators that are not ready, for each staged action."""
    return [status["unready_names"] for status in cluster.wait_for_json(0, "/v1/membership/readiness")["staged"]]


def stage_change(cluster: Cluster, proposal: str) -> subprocess.CompletedProcess[str]:
    return cluster.submit_change(proposal, timeout_s=1)


def assert_stays_staged(cluster: Cluster, unready_names: list[str]) -> None:
    wait_for_value(lambda: list_staged(cluster) == [unready_names])
    assert cluster.poll_for_blocks(0, 15, 30)
    assert len(list_staged(cluster)) == 1


def prepare_joiner(cluster: Cluster) -> None:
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
    (cluster.get_node_directory(0) / "observers.txt").write_text(f"joiner {joiner_key}\n")


@pytest.mark.parametrize("fault", ["none", "tree", "paged", "+60s", "-60s", "+6s", "-6s", "-3s"])
def test_needed_joiner_is_added_only_if_it_can_vote(fault: str) -> None:
    """`fault` is a program that does not start, or a clock offset."""
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        cluster.kill_processes(3)
        prepare_joiner(cluster)
        if fault in IMPLEMENTATIONS:
            cluster.configure_nodes({f"executors.{fault}.path": "/bin/false"}, JOINER)
        assert stage_change(cluster, "membership propose add entry.json").returncode == STAGED_STATUS
        cluster.start_nodes(JOINER, environment=build_fixed_clock_environment(fault) if fault[0] in "+-" else {})
        cluster.wait_for_blocks(JOINER, 1)
        if fault in ("none", "tree"):
            wait_for_value(lambda: cluster.get_status(JOINER, "validator") == JOINER)
            assert cluster.poll_for_blocks(0, 5, 30)
        else:
            assert_stays_staged(cluster, ["validator-3", "joiner"])


@pytest.mark.parametrize("clock_offset", ["+60s", "-60s", "-1.5s"])
def test_validator_with_a_wrong_clock_is_not_ready(clock_offset: str) -> None:
    with Cluster(interval_ms=300) as cluster:
        cluster.start_network()
        cluster.stop_processes(3)
        assert stage_change(cluster, "membership propose remove 2").returncode == STAGED_STATUS
        cluster.start_nodes(3, environment=build_fixed_clock_environment(clock_offset))
        assert poll_until(lambda: "its clock is wrong" in str(cluster.get_status(3, "problem")), 60)
        assert (cluster.is_ready(3), cluster.is_ready(1)) == (False, True)
        assert_stays_staged(cluster, ["validator-3"])


def test_own_blocks_do_not_confirm_the_slow_clock_of_a_frequent_proposer() -> None:
    with Cluster() as cluster:
        for validator, stake in zip(cluster.genesis["validators"], [240_000, 220_000, 220_000, 320_000], strict=True):
            validator["stake"] = stake
        cluster.write_genesis()
        cluster.start_nodes(0, 1, 2)
        cluster.start_nodes(3, environment=build_fixed_clock_environment("-60s"))
        cluster.wait_for_height(2, 0)
        cluster.submit_change("membership propose parameters --min-implementations=4", (0, 1, 2), timeout_s=1)
        cluster.wait_for_height(55, 0)
        assert_stays_staged(cluster, ["validator-3"])


def test_change_of_a_halt_waits_for_a_needed_validator_that_fails_before_the_halt_ends() -> None:
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        cluster.start_network()
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777")
        wait_for_value(lambda: has_dispute(cluster, 1))
        assert "stays pending" in stage_change(cluster, "membership propose parameters --min-implementations=4").stderr
        cluster.kill_processes(3)
        cluster.restart_node(0, {"executors.flat.path": find_program("qledger-executor-flat")})
        assert_stays_staged(cluster, ["validator-3"])
        cluster.start_nodes(3)
        wait_for_value(lambda: list_staged(cluster) == [])
        cluster.wait_for_blocks(1, 5)
        assert "4 implementations" in cluster.run_command("membership list")


def test_later_change_supersedes_a_staged_one() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        cluster.kill_processes(3)
        stage_change(cluster, "membership propose parameters --min-implementations=4")
        wait_for_value(lambda: list_staged(cluster))
        [superseded_path] = cluster.directory.glob("change-*.json")
        key = cluster.run_command("key generate new.key")
        assert cluster.submit_change(f"membership propose operator-key 3 {key}").returncode == 0
        assert list_staged(cluster) == []
        result = cluster.try_command("membership submit --config=nodes/0/node.toml", superseded_path)
        assert result.returncode == 1 and "a later one superseded it" in result.stderr


def test_competing_change_with_the_same_new_operator_key_is_reported() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        key = cluster.run_command("key generate new.key")
        cluster.run_command(f"membership propose operator-key 2 {key} --output=voided.json")
        for operator in (0, 1):
            cluster.run_command(f"membership approve voided.json --operator-key=operators/{operator}.key")
        cluster.record_change(f"membership propose operator-key 3 {key}")
        result = cluster.try_command("membership submit voided.json --config=nodes/0/node.toml")
        assert result.returncode == 1 and "a competing change" in result.stderr


def test_rotation_of_a_needed_validator_pauses_finality_only_on_request() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        prepare_rotation(cluster, 0)
        result = cluster.try_command(SUBMIT_ROTATION, "--timeout=5")
        assert result.returncode == STAGED_STATUS and "Keep the old key running" in result.stderr
        assert_stays_staged(cluster, ["validator-0"])
        cluster.run_command(SUBMIT_ROTATION, "--validator-key=nodes/1/validator.key", expected_status=1)
        cluster.run_command(SUBMIT_ROTATION, "--validator-key=nodes/0/next.key")
        cluster.restart_node(0, {"key_path": "next.key"})
        cluster.wait_for_blocks(1, 5)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_rotation_waits_for_the_signer_of_a_node_that_has_just_started(is_restarted: bool) -> None:
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, JOINER)
        cluster.start_network()
        if is_restarted:
            # Validators 0 and 3 are then a quorum, so the statements of 1 and 2 end no recovery of validator 0.
            cluster.record_change("membership propose parameters --min-implementations=2")
            # The signer then recovers with a complete record.
            cluster.start_nodes(JOINER)
            wait_for_value(lambda: cluster.is_ready(JOINER))
            cluster.wait_for_blocks(JOINER, 60)
            cluster.stop_processes(JOINER)
        options = f"--validator-key=nodes/{JOINER}/validator.key --address={cluster.mesh_addresses[JOINER]}"
        cluster.run_command(f"membership rotate 0 {options} --operator-key=operators/0.key --output=rotation.json")
        cluster.kill_processes(3)
        cluster.wait_for_blocks(0, 15)
        cluster.start_nodes(JOINER)
        cluster.run_command(SUBMIT_ROTATION)
        assert cluster.poll_for_blocks(1, 10, 30), cluster.get_status(JOINER, "problem")


def test_rotation_needs_the_signature_of_its_new_key() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        rotate = "membership rotate 3 --operator-key=operators/3.key --output=rotation.json --validator-key"
        cluster.run_command(rotate, SecretKey.generate_key().public_key.hex())
        result = cluster.try_command(SUBMIT_ROTATION)
        assert result.returncode == 1 and "not signed by its new key" in result.stderr
        cluster.run_command(rotate, cluster.run_command("key generate nodes/3/next.key"))
        prove = "membership prove rotation.json --validator-key"
        cluster.run_command(prove, "nodes/3/validator.key", nodes=[], expected_status=1)
        cluster.run_command(prove, "nodes/3/next.key", nodes=[])
        cluster.run_command(SUBMIT_ROTATION)
        cluster.restart_node(3, {"key_path": "next.key"})
        cluster.wait_until_voting(3)


@pytest.mark.extended("needs several cores")
def test_removed_validator_drains_its_lane_first() -> None:
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"replica.max_timeout_ms": 20_000})
        cluster.start_network()
        # Five full blocks.
        sender = open_account(cluster, 300 * 4096)
        cluster.stop_processes(1, 2)
        for transfers in (sender.sign_transfers(4096) for _ in range(300)):
            wait_for_value(lambda: submit_transactions(cluster, 3, transfers)[0].outcome == "pending")  # noqa: B023
        assert stage_change(cluster, "membership propose remove 3").returncode == STAGED_STATUS
        cluster.start_nodes(1, 2)
        wait_for_value(lambda: cluster.wait_for_json(0, "/v1/status")["membership_epoch"] == 2)
        assert cluster.get_balance(sender.id) == 0


@pytest.mark.extended("needs 63c837c")
def test_upgrade_waits_for_cross_checks_that_are_not_running() -> None:
    program = get_earlier_program("QLEDGER_FIRST_PROGRAM")
    with Cluster("--rule-version=1") as cluster:
        cluster.configure_nodes({"replica.warm_cross_checks": False})
        for primary_index, name in enumerate(IMPLEMENTATIONS):
            settings = {f"executors.{name}.path": program, f"executors.{name}.arguments": ["executor", "run", name]}
            cluster.configure_nodes(settings, *set(cluster.indexes) - {primary_index})
        cluster.start_network()
        stage_change(cluster, "upgrade")
        assert_stays_staged(cluster, [])
        cluster.stop_processes(3)
        assert cluster.poll_for_blocks(0, 10, 30)
