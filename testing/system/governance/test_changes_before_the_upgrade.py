"""Rule versions 1 to 3 stage nothing, so a node refuses a change or rotation that could leave no quorum (C34)."""

import subprocess

import pytest

from cluster import Cluster
from cluster_operations import prepare_rotation, rotate_validator_key
from polling import wait_for_value

SUBMIT_ROTATION = "membership submit rotation.json --config=nodes/1/node.toml"
RAISE_MIN_IMPLEMENTATIONS = "membership propose parameters --min-implementations=4"


def assert_refused(result: subprocess.CompletedProcess[str]) -> None:
    assert result.returncode == 1 and "`qledger upgrade` to rule version 4 first" in result.stderr, result.stderr


def stop_validator(cluster: Cluster, index: int) -> None:
    cluster.kill_processes(index)
    cluster.wait_for_blocks(1, 5)


@pytest.mark.parametrize("rule_version", [1, 2, 3])
def test_change_that_would_halt_the_chain_is_refused_until_the_upgrade(rule_version: int) -> None:
    with Cluster(f"--rule-version={rule_version}") as cluster:
        cluster.start_network()
        stop_validator(cluster, 3)
        for proposal in (RAISE_MIN_IMPLEMENTATIONS, "membership propose stake 3 900000", "membership propose remove 2"):
            assert_refused(cluster.submit_change(proposal))
        prepare_rotation(cluster, 2)
        assert_refused(cluster.try_command(SUBMIT_ROTATION, "--validator-key=nodes/2/next.key"))
        # These alter no quorum.
        cluster.record_change("membership propose parameters --block-interval-ms=150")
        cluster.record_change(f"membership propose operator-key 3 {cluster.run_command('key generate operator.key')}")
        cluster.start_nodes(3)
        cluster.record_change("upgrade")
        assert cluster.submit_change(RAISE_MIN_IMPLEMENTATIONS).returncode == 0
        cluster.wait_for_blocks(1, 3)


@pytest.mark.parametrize("repair", ["removal", "rotation"])
def test_validator_with_a_lost_key_is_replaced_so_that_the_upgrade_activates(repair: str) -> None:
    with Cluster("--rule-version=3") as cluster:
        cluster.start_network()
        stop_validator(cluster, 3)
        # The upgrade needs validator 3, because the chain must still survive the loss of an implementation.
        assert cluster.submit_change("upgrade", timeout_s=2).returncode == 3
        wait_for_value(lambda: "validator-3" in str(cluster.get_json(0, "/v1/membership/readiness").get("staged")))
        if repair == "removal":
            assert cluster.submit_change("membership propose remove 3").returncode == 0
            # The removal has superseded it.
            assert cluster.submit_change("upgrade").returncode == 0
        else:
            prepare_rotation(cluster, 3)
            cluster.run_command(SUBMIT_ROTATION)
            cluster.configure_nodes({"key_path": "next.key"}, 3)
            cluster.start_nodes(3)
        wait_for_value(lambda: "runs rule version 4" in cluster.run_command("membership list"))
        cluster.wait_for_blocks(1, 3)


def test_stolen_key_is_rotated_only_if_the_quorum_does_not_need_it() -> None:
    with Cluster("--rule-version=3") as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(1, 5)
        prepare_rotation(cluster, 0)
        assert_refused(cluster.try_command(SUBMIT_ROTATION, "--validator-key=nodes/0/next.key"))
        (cluster.directory / "rotation.json").unlink()
        rotate_validator_key(cluster, 3)
