"""After a quorum loses its disks or a locked block, only a restart manifest resumes finality, from the highest copy."""

import re
import shutil

import pytest

from cluster import Cluster
from cluster_operations import (
    add_observer,
    configure_remote_signer,
    list_evidence,
    rotate_validator_key,
    wait_for_round,
)
from cluster_restart import (
    apply_manifest,
    approve_manifest,
    get_head,
    get_incarnation,
    propose_manifest,
    restart_chain,
    restore_backups,
    take_backups,
    wait_for_incarnation,
    wait_for_manifest_request,
)
from polling import poll_until, wait_for_value

OBSERVER = SPARE = 4
PRUNING_SETTINGS = {"storage.checkpoint_interval": 4, "storage.retain_heights": 64}


def back_up_validators(cluster: Cluster) -> None:
    cluster.wait_for_blocks(3, 5)
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, *cluster.indexes)
    cluster.start_network()


def pay_account(cluster: Cluster) -> int:
    """Return the new balance of account 9."""
    cluster.run_command("transfer --from=1 --to=9 --amount=777")
    return cluster.get_balance(9)


@pytest.mark.parametrize("is_pruned", [False, True])
def test_restored_validators_continue_the_blocks_of_an_observer(is_pruned: bool) -> None:
    """One backup is missing, and one key is rotated. With `is_pruned`, nothing links the backups to that head."""
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes(PRUNING_SETTINGS if is_pruned else {}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        back_up_validators(cluster)
        backup_height = cluster.get_height()
        rotate_validator_key(cluster, 3)
        expected_balance = pay_account(cluster)
        cluster.wait_for_blocks(OBSERVER, 3)
        if is_pruned:
            cluster.wait_for_pruning(backup_height, OBSERVER)
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, 0, 1, 3)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_nodes(*cluster.indexes)
        restart_chain(cluster, discards_heads=is_pruned)
        cluster.wait_until_voting(*cluster.indexes)
        assert cluster.get_balance(9) == expected_balance
        cluster.run_command("balance 9")


@pytest.mark.parametrize("is_pruned", [False, True])
def test_no_manifest_ignores_an_observer_that_only_one_validator_lists(is_pruned: bool) -> None:
    """Only the observer has the payment, and only the smallest validator admits it."""
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        for index in range(3):
            (cluster.get_node_directory(index) / "observers.txt").write_text("")
        cluster.configure_nodes(PRUNING_SETTINGS if is_pruned else {}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        back_up_validators(cluster)
        backup_height = cluster.get_height()
        expected_balance = pay_account(cluster)
        cluster.wait_for_height(cluster.get_height(), OBSERVER)
        if is_pruned:
            cluster.wait_for_pruning(backup_height, OBSERVER)
        observer_key = cluster.wait_for_json(OBSERVER, "/v1/restart")["key"]
        cluster.kill_processes(OBSERVER, *cluster.indexes)
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        wait_for_manifest_request(cluster, *cluster.indexes)
        result = cluster.try_command("restart propose --output=stopped.json", nodes=cluster.indexes)
        assert f"NOT COLLECTED: the observer with key {observer_key}" in result.stdout

        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: observer_key in cluster.get_json(3, "/v1/restart").get("peers", []))
        result = cluster.try_command("restart propose --output=manifest.json", nodes=cluster.indexes)
        assert f"NOT COLLECTED: the connected node with key {observer_key}" in result.stdout
        assert (result.returncode, re.findall(r"--omit (\w+)", result.stderr)) == (1, [observer_key])
        assert not (cluster.directory / "manifest.json").exists()
        propose_manifest(cluster, f"--omit={observer_key}", nodes=cluster.indexes, discards_heads=True)

        restart_chain(cluster, discards_heads=is_pruned)
        assert cluster.get_balance(9) == expected_balance


def test_restored_validators_wait_for_a_manifest_which_keeps_every_listed_copy() -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        back_up_validators(cluster)
        expected_balance = pay_account(cluster)
        cluster.wait_for_blocks(3, 3)
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, 0, 1, 2)
        cluster.start_nodes(0, 1, 2)
        wait_for_manifest_request(cluster, 0, 1, 2)
        assert "Restart the chain with a manifest" in cluster.permit_rejoin(0).stderr
        assert not cluster.poll_for_blocks(0, 1, 3)

        result = cluster.try_command("restart propose --output=manifest.json --source=nodes/3/data", nodes=[0, 1, 2])
        assert (result.returncode, len(re.findall(r"--discard \d+:", result.stderr))) == (1, 1)
        assert "with 1 receipts" in result.stdout
        assert 'NOT COLLECTED: validator "' in result.stdout
        cluster.start_nodes(3)
        path = restart_chain(cluster)
        assert cluster.get_balance(9) == expected_balance

        # The restore and the last step are repeated. The old manifest must not open its slots a second time.
        cluster.wait_for_blocks(3, 5)
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, 0, 1, 2)
        cluster.start_nodes(0, 1, 2)
        wait_for_manifest_request(cluster, 0, 1, 2)
        assert apply_manifest(cluster, path, 0).returncode == 0
        assert not poll_until(lambda: get_incarnation(cluster, 0), 3)
        cluster.start_nodes(3)
        wait_for_value(lambda: all(get_head(cluster, index) == get_head(cluster, 3) for index in range(3)))
        restart_chain(cluster)
        assert cluster.get_balance(9) == expected_balance
        assert list_evidence(cluster, 0) == []


def test_client_is_told_of_a_lost_payment_and_the_absent_holder_sets_its_blocks_aside() -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        back_up_validators(cluster)
        paid_balance = pay_account(cluster)
        cluster.wait_for_blocks(3, 40)
        cluster.run_command("balance 9")
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, 0, 1, 2)
        cluster.start_nodes(0, 1, 2)
        path = restart_chain(cluster)
        assert cluster.get_balance(9) == paid_balance - 777
        assert "DISCARDED" in cluster.try_command("balance 9").stderr

        # Validator 3 has the first proposals and votes of the heights that the others now sign again.
        cluster.start_nodes(3)
        wait_for_incarnation(cluster, path, 3)
        cluster.wait_for_blocks(3, 70)
        assert list_evidence(cluster, 3) == []
        result = cluster.try_command(
            "restart propose --output=later.json --source=nodes/3/data/discarded/1", nodes=cluster.indexes
        )
        assert result.returncode == 0


def test_blocks_that_only_the_signers_have_seen_are_discarded_only_by_name() -> None:
    """Every node loses its latest blocks. The signing records keep their locks, and validator 0 has a remote signer."""
    with Cluster(interval_ms=100) as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), 0))
        cluster.start_network()
        back_up_validators(cluster)
        cluster.wait_for_blocks(3, 10)
        cluster.stop_processes(2, 3)
        wait_for_round(cluster, 0, 3)
        cluster.kill_processes(0, 1)
        for index in (1, 2, 3):
            (cluster.get_data_directory(index) / "signing").replace(cluster.directory / f"backup-{index}/signing")
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(0, 1, 2)
        wait_for_value(lambda: all(cluster.get_json(index, "/v1/restart").get("signer_head") for index in range(3)))
        result = cluster.try_command("restart propose --output=manifest.json", nodes=[0, 1, 2])
        assert (result.returncode, "the signer of" in result.stdout) == (1, True)
        path = restart_chain(cluster, discards_heads=True)
        cluster.start_nodes(3)
        wait_for_incarnation(cluster, path, 3)
        cluster.wait_until_voting(*cluster.indexes)
        cluster.wait_for_blocks(3, 80)
        assert list_evidence(cluster, 3) == []


def test_later_manifest_supersedes_one_that_only_a_minority_has_adopted() -> None:
    """It also starts a new network whose smallest validator is absent."""
    with Cluster(interval_ms=100) as cluster:
        cluster.start_nodes(0, 1, 2)
        wait_for_manifest_request(cluster, 0, 1, 2)
        first, second = propose_manifest(cluster), propose_manifest(cluster)
        approve_manifest(cluster, first)
        approve_manifest(cluster, second)
        cluster.stop_processes(1, 2)
        assert apply_manifest(cluster, first, 0).returncode == 0
        assert apply_manifest(cluster, second, 1).returncode == 0
        assert "superseded" in apply_manifest(cluster, first, 1).stderr
        cluster.start_nodes(1, 2)
        wait_for_incarnation(cluster, second, 0, 1, 2)
        cluster.run_command("transfer --from=1 --to=9 --amount=777")
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)


def test_disk_losses_after_a_restart_need_no_second_manifest() -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_nodes(0, 1, 2)
        restart_chain(cluster)
        cluster.start_nodes(3)
        cluster.wait_until_voting(*cluster.indexes)
        rotate_validator_key(cluster, 2)
        expected_balance = pay_account(cluster)
        for lost_indexes, absent_indexes in (([0, 1], []), ([0], [3])):
            cluster.wait_until_voting(*cluster.indexes)
            cluster.kill_processes(*lost_indexes, *absent_indexes)
            for index in lost_indexes:
                shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_nodes(*lost_indexes)
            if absent_indexes:
                assert cluster.permit_rejoin(0).returncode == 0
            cluster.wait_for_blocks(0, 5)
            assert cluster.get_balance(9) == expected_balance


def test_spare_that_missed_the_restart_takes_over_and_a_swap_still_works() -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), 0, SPARE))
        cluster.start_network()
        back_up_validators(cluster)
        cluster.wait_for_blocks(0, 20)
        height = cluster.get_height(0)
        cluster.stop_processes(*cluster.indexes)
        cluster.copy_data_directory(0, cluster.get_data_directory(SPARE))
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        path = restart_chain(cluster, discards_heads=True)

        cluster.start_nodes(SPARE)
        cluster.kill_processes(0)
        wait_for_incarnation(cluster, path, SPARE)
        cluster.run_command(f"signer assign --config=nodes/{SPARE}/node.toml")
        cluster.wait_until_voting(SPARE)
        blocks = [cluster.wait_for_json(index, f"/v1/blocks/{height}") for index in (1, SPARE)]
        assert blocks[0]["hash"] == blocks[1]["hash"]
        cluster.run_command("swap --validators=3 --to=paged --operator-key=operators/3.key", nodes=(1, 3))
        cluster.wait_for_blocks(1, 5)
        assert list_evidence(cluster, 1) == []
