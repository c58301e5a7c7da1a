"""A restart manifest resolves a fork. No node needs a setting or an emptied disk, and no discarded block returns."""

import json
import re
import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender
from cluster_operations import add_observer, build_fork, has_dispute, list_evidence, rotate_validator_key
from cluster_restart import (
    apply_manifest,
    approve_manifest,
    build_store_options,
    get_head,
    get_incarnation,
    keep_branch,
    propose_manifest,
    read_incarnation,
    restart_chain,
    restore_backups,
    take_backups,
    wait_for_incarnation,
)
from devnet_process import find_program
from polling import poll_until, wait_for_value
from qledger import DiscardedError, Settled, accept_restart, read_genesis

OBSERVER = 4
PRUNING_SETTINGS = {"storage.checkpoint_interval": 4, "storage.retain_heights": 64}


def read_balance(cluster: Cluster, index: int, account: int) -> int:
    return int(cluster.wait_for_json(index, f"/v1/accounts/{account}")["balance"])


def assert_one_chain(cluster: Cluster, *indexes: int) -> None:
    """Every node follows new blocks, serves the same block at each height that it has, and convicts nobody."""
    cluster.wait_for_height(height := max(map(cluster.get_height, indexes)) + 10, *indexes)
    for checked_height in range(height, 0, -7):
        hashes = {cluster.get_json(index, f"/v1/blocks/{checked_height}").get("hash") for index in indexes}
        assert len(hashes - {None}) <= 1, f"block {checked_height} has the hashes {hashes}"
    assert [cluster.get_status(index, "state") for index in indexes].count("forked") == 0


def pay_and_save_proof(cluster: Cluster, machine: str, recipient: int, *options: str) -> Path:
    receipt = json.loads(
        cluster.run_command(f"transfer --from=1 --to={recipient} --amount=777 --json", *options, machine=machine)
    )
    path = cluster.directory / f"proof-{machine}.json"
    cluster.run_command(f"receipt {receipt['id']} --output", path, machine=machine)
    return path


def test_fork_is_resolved_and_each_client_learns_whether_its_receipt_is_kept() -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        balance = cluster.get_balance(8)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, 0, 1, 2)
        cluster.start_network()
        deadline = datetime.now(UTC) + timedelta(seconds=20)
        first_proof = pay_and_save_proof(cluster, "first", 8, f"--deadline={deadline:%Y-%m-%dT%H:%M:%SZ}")
        create_client(cluster, machine="python").get_account(8)
        cluster.wait_for_blocks(3, 3)
        cluster.stop_processes(3, 0, 1, 2)
        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(0, 1, 2)
        second_proof = pay_and_save_proof(cluster, "second", 9)
        cluster.wait_for_blocks(0, 60)
        cluster.start_nodes(3)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in cluster.indexes))

        refused = cluster.try_command("restart propose --output=manifest.json", nodes=cluster.indexes)
        assert refused.returncode == 1
        assert re.findall(r"--discard (\S+)", refused.stderr) == [get_head(cluster, 3)]
        assert not (cluster.directory / "manifest.json").exists()
        lines = map(json.loads, (cluster.directory / "manifest.json.payments.jsonl").read_text().splitlines())
        assert sorted((line["to"], line["is_discarded"]) for line in lines) == [(8, True), (9, False)]

        path = propose_manifest(cluster, f"--discard={get_head(cluster, 3)}")
        # The 62% implementation with a minority of 31% must not revert a block.
        approve_manifest(cluster, path, [0, 1, 2])
        assert "fails Q3" in apply_manifest(cluster, path, 0).stderr
        approve_manifest(cluster, path, [3])
        # Validator 3 may still store the batch of the discarded payment, which can settle again until `deadline`.
        wait_for_value(lambda: datetime.now(UTC) > deadline + timedelta(seconds=1))
        assert "has adopted" in apply_manifest(cluster, path, 3).stdout
        wait_for_incarnation(cluster, path, *cluster.indexes)
        assert "had already adopted" in apply_manifest(cluster, path, 0).stdout
        assert_one_chain(cluster, *cluster.indexes)
        assert [read_balance(cluster, 3, account) for account in (8, 9)] == [balance, balance + 777]
        assert list((cluster.get_data_directory(3) / "discarded/1/blocks").iterdir())

        cluster.run_command("balance 9", machine="second")
        cluster.run_command("verify", second_proof, machine="second")
        assert "DISCARDED" in cluster.try_command("verify", first_proof, machine="auditor").stderr
        cluster.run_command("balance 9", machine="auditor")
        incarnation = read_incarnation(path)
        for command in ("balance 8", "transfer --from=1 --to=8 --amount=777"):
            result = cluster.try_command(command, machine="first")
            assert result.returncode != 0
            assert f"qledger restart accept {incarnation}" in result.stderr
        for _ in range(2):
            cluster.run_command(f"restart accept {incarnation}", machine="first")
            cluster.run_command("balance 8", machine="first")

        for _ in range(2):
            with pytest.raises(DiscardedError, match=str(incarnation)):
                create_client(cluster, machine="python").get_account(8)
        genesis, directory = (
            read_genesis(cluster.directory / "genesis.json"),
            cluster.directory / "state-python/qledger",
        )
        accept_restart(genesis, [cluster.get_url(0)], incarnation, state_directory=directory)
        client = create_client(cluster, machine="python")
        assert client.get_account(9).balance == balance + 777
        sender = create_genesis_sender(cluster, 5)
        assert isinstance(client.send_payment(sender.key, sender.create_payment()), Settled)
        assert "passed" in cluster.run_command("audit nodes/0/data --to-height", cluster.get_height())


def test_shorter_branch_of_the_smallest_validator_is_kept_and_nobody_is_convicted() -> None:
    with Cluster(interval_ms=100) as cluster:
        build_fork(cluster, first_length=10, second_length=70)
        recorded = set(list_stored_offenders(cluster, 3))
        kept_head = get_head(cluster, 3)
        keep_branch(cluster, 3)
        assert_one_chain(cluster, *cluster.indexes)
        assert cluster.run_command("header", kept_head.split(":")[0]) == kept_head
        # The kept branch passes every height of the discarded one, whose slots all validators sign again.
        cluster.wait_for_blocks(0, 70)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        assert {offender for offender, _, _ in list_evidence(cluster, 0)} == recorded


def test_forked_node_whose_store_has_the_other_branch_stays_up_and_can_be_the_base() -> None:
    with Cluster(interval_ms=50) as cluster:
        (store := cluster.directory / "store").mkdir()
        cluster.configure_nodes({"archive_store.directory": store})
        build_fork(cluster, first_length=10, second_length=130, store=store)
        # The node exited 3 s after it had read the store.
        assert not poll_until(lambda: cluster.processes[3].poll() is not None, 5)
        kept_head = get_head(cluster, 3)
        keep_branch(cluster, 3, *build_store_options(cluster, store))
        assert cluster.run_command("header", kept_head.split(":")[0]) == kept_head


def list_stored_offenders(cluster: Cluster, index: int) -> list[int]:
    validators = cluster.wait_for_json(index, "/v1/restart")["head"]["membership"]["validators"]
    return [id for id, entry in enumerate(validators) if entry["has_double_proposal"] or entry["has_double_vote"]]


@pytest.mark.parametrize("is_pruned", [False, True])
def test_nodes_that_miss_the_manifest_follow_it_and_pass_on_no_discarded_block(is_pruned: bool) -> None:
    """The longer discarded branch has a rotated key, and returns in a backup and on an unlisted observer."""
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes(PRUNING_SETTINGS if is_pruned else {}, OBSERVER, *cluster.indexes)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_blocks(OBSERVER, 5)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, 0, 1, 2)
        cluster.start_network()
        rotate_validator_key(cluster, 3)
        cluster.wait_for_blocks(OBSERVER, 300)
        cluster.stop_processes(OBSERVER, *cluster.indexes)
        take_backups(cluster, 1, name="discarded")
        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(0, 1, 2)
        cluster.wait_for_blocks(0, 10)
        cluster.stop_processes(2)
        wait_for_value(lambda: cluster.get_status(0, "state") == "halted")
        path = propose_manifest(cluster)
        approve_manifest(cluster, path)
        assert apply_manifest(cluster, path, 2).returncode == 0
        cluster.start_nodes(2)
        wait_for_incarnation(cluster, path, 0, 1, 2)

        cluster.configure_nodes({"key_path": "validator.key"}, 3)
        cluster.start_nodes(OBSERVER, 3)
        wait_for_incarnation(cluster, path, OBSERVER, 3)
        cluster.wait_until_voting(3)
        cluster.stop_processes(1)
        restore_backups(cluster, 1, name="discarded")
        cluster.start_nodes(1)
        wait_for_incarnation(cluster, path, 1)
        cluster.wait_until_voting(1)
        assert_one_chain(cluster, OBSERVER, *cluster.indexes)
        assert list_evidence(cluster, 0) == []


def test_swap_ends_a_dispute_after_a_restart_that_discarded_a_longer_branch() -> None:
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        build_fork(cluster, 150, 5)
        keep_branch(cluster, 0)
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777 --timeout=150", nodes=cluster.indexes)
        wait_for_value(lambda: has_dispute(cluster, 1), 60)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: all(has_dispute(cluster, index) for index in cluster.indexes), 60)
        cluster.run_command("swap --from=flat --operator-key=operators/0.key", nodes=cluster.indexes)
        cluster.wait_for_blocks(1, 3)


def test_manifest_that_was_not_needed_reverts_no_later_block() -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        path = propose_manifest(cluster)
        approve_manifest(cluster, path)
        cluster.wait_for_blocks(0, 3)
        cluster.wait_for_blocks(3, 3)
        result = apply_manifest(cluster, path, 0)
        assert (result.returncode, "which it does not name" in result.stderr) == (1, True)
        cluster.stop_processes(3)
        assert "which it does not name" in apply_manifest(cluster, path, 3).stderr
        cluster.wait_for_blocks(0, 3)
        assert get_incarnation(cluster, 0) == 0


def test_fork_that_an_earlier_release_resolved_needs_one_manifest() -> None:
    """That release emptied the nodes of one branch, and ignored `fork.json` up to `resolved_fork_height`."""
    with Cluster(interval_ms=100) as cluster:
        build_fork(cluster, first_length=30, second_length=10)
        cluster.configure_nodes({"replica.resolved_fork_height": cluster.get_height(3) + 10})
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, 3, name="discarded")
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: "sign one restart manifest" in cluster.read_log(1))
        path = restart_chain(cluster)

        cluster.stop_processes(3)
        restore_backups(cluster, 3, name="discarded")
        cluster.start_nodes(3)
        wait_for_incarnation(cluster, path, 3)
        assert_one_chain(cluster, *cluster.indexes)
