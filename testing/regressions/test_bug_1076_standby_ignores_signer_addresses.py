"""A standby without seeds must find the validators that its primary reached."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY = 2, 4
FAILOVER_TIMEOUT_S = 40
# 4 s of blocks, in which a primary sends its peers' addresses to its signer several times.
REPORT_BLOCK_COUNT = 20


def move_validator(cluster: Cluster, index: int, rotates_key: bool) -> None:
    address = cluster.reserve_address()
    command_line = f"membership rotate {index} --address={address} --output=move-{index}.json"
    if rotates_key:
        cluster.run_command(f"key generate nodes/{index}/next.key")
        command_line += f" --validator-key=nodes/{index}/next.key"
    cluster.run_command(command_line, "--operator-key", cluster.get_operator_key_path(index))
    cluster.run_command(f"membership submit move-{index}.json --config=nodes/{PRIMARY}/node.toml")
    cluster.mesh_addresses[index] = address
    cluster.restart_node(index, {"key_path": "next.key"} if rotates_key else {})
    cluster.wait_until_voting(index)
    cluster.wait_for_blocks(PRIMARY, 3)


def start_validator_pairs(cluster: Cluster) -> dict[int, int]:
    """Return the index of each primary's standby."""
    standbys = {primary: primary + len(cluster.indexes) for primary in cluster.indexes}
    for primary, standby in standbys.items():
        command = configure_remote_signer(cluster, cluster.reserve_address(), primary, standby, validator=primary)
        cluster.start_process(f"signer{primary}", *command)
    cluster.start_network()
    cluster.start_nodes(*standbys.values())
    return standbys


@pytest.mark.parametrize(("rotates_keys", "restarts_signer"), [(False, False), (True, True)])
def test_bug_1076_standby_votes_after_all_other_validators_have_moved(
    rotates_keys: bool, restarts_signer: bool
) -> None:
    with Cluster() as cluster:
        command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY, validator=PRIMARY)
        cluster.start_process("signer", *command)
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        for index in (0, 1, 3):
            move_validator(cluster, index, rotates_keys)
        cluster.wait_for_blocks(PRIMARY, REPORT_BLOCK_COUNT)
        if restarts_signer:
            cluster.kill_processes("signer", PRIMARY)
            cluster.start_process("signer", *command)
        else:
            cluster.kill_processes(PRIMARY)
        with check_regression():
            assert poll_until(lambda: cluster.is_voting(STANDBY), FAILOVER_TIMEOUT_S)


def test_bug_1076_last_standby_votes_while_no_validator_is_at_its_registered_address():
    with Cluster() as cluster:
        standbys = start_validator_pairs(cluster)
        for primary in (1, 2, 3):
            cluster.kill_processes(primary)
            cluster.wait_until_voting(standbys[primary])
        wait_for_value(lambda: cluster.get_status(0, "connected_validator_count") == 3)
        cluster.wait_for_blocks(0, REPORT_BLOCK_COUNT)
        cluster.kill_processes(0)
        with check_regression():
            assert poll_until(lambda: cluster.is_voting(standbys[0]), FAILOVER_TIMEOUT_S)
        cluster.wait_for_blocks(standbys[0], 3)


@mark_known_bug(1076)
def test_bug_1076_standbys_vote_after_a_simultaneous_failover():
    with Cluster() as cluster:
        standbys = start_validator_pairs(cluster)
        cluster.wait_for_blocks(0, REPORT_BLOCK_COUNT)
        cluster.kill_processes(*standbys)
        with check_regression():
            assert poll_until(lambda: all(map(cluster.is_voting, standbys.values())), FAILOVER_TIMEOUT_S)
