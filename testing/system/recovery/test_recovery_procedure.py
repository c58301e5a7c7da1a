"""Follows docs/operating/recovery.md as an operator and a member.

Each case has a control that differs only in its trigger.
"""

import json
import re
import threading
from pathlib import Path

import pytest

from cluster import Cluster, finish_command
from cluster_clients import create_client, wait_for_expiry
from cluster_operations import build_archive_settings
from cluster_payments import pay_rows, start_pay
from cluster_restart import (
    apply_manifest,
    approve_manifest,
    list_running,
    propose_manifest,
    read_incarnation,
    restart_chain,
    restore_backups,
    take_backups,
    wait_for_incarnation,
)
from cluster_restore import erase_disks, pay_and_get_height, start_restored_validators, wait_for_upload
from polling import wait_for_value
from proxies import is_submission, start_http_proxy
from qledger import accept_restart, read_genesis
from regression import check_regression

GENESIS_BALANCE = 1_000_000_000
AMOUNT = 777_123


def start_with_backups(cluster: Cluster) -> None:
    cluster.start_network()
    cluster.wait_for_height(1, *cluster.indexes)
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, *cluster.indexes)
    cluster.start_network()


def start_second_branch(cluster: Cluster) -> None:
    """Roll validators 0 to 2 back. Validator 3 stays stopped, with the first branch."""
    cluster.stop_processes(*list_running(cluster))
    restore_backups(cluster, 0, 1, 2, is_rollback=True)
    cluster.start_nodes(0, 1, 2)
    cluster.wait_until_voting(0, 1, 2)


def halt_second_branch(cluster: Cluster) -> None:
    cluster.stop_processes(2)
    wait_for_value(lambda: all(cluster.get_status(index, "state") == "halted" for index in (0, 1)))


def apply_to_halted_branch(cluster: Cluster, path: Path) -> None:
    approve_manifest(cluster, path)
    assert apply_manifest(cluster, path, 0).returncode == 0
    assert apply_manifest(cluster, path, 2).returncode == 0
    cluster.start_nodes(2)
    wait_for_incarnation(cluster, path, 0, 1, 2)


@pytest.mark.parametrize("is_record_discarded", [False, True])
def test_payment_file_that_runs_during_a_total_loss_pays_its_row_once(is_record_discarded: bool) -> None:
    """The outage begins between the batch record and the row. The member runs the file again one lifetime later."""
    with Cluster("--max-lifetime-ms=20000", interval_ms=100) as cluster:
        start_with_backups(cluster)
        outage_start, outage_end = threading.Event(), threading.Event()

        def handle_request(path, body, forward):
            if is_submission(path, body) and AMOUNT.to_bytes(8, "little") in body:
                outage_start.set()
            return None if outage_start.is_set() and not outage_end.is_set() else forward(0)

        rows = [(1, 9, AMOUNT)]
        process = start_pay(cluster, "a", rows, nodes=[start_http_proxy(cluster, handle_request)])
        wait_for_value(outage_start.is_set)
        cluster.kill_processes(*cluster.indexes)
        if not is_record_discarded:
            take_backups(cluster, *cluster.indexes, name="current")
        restore_backups(cluster, *cluster.indexes, name="backup" if is_record_discarded else "current")
        cluster.start_nodes(*cluster.indexes)
        path = restart_chain(cluster, discards_heads=True)
        outage_end.set()
        finish_command(process)
        cluster.run_command(f"restart accept {read_incarnation(path)}")
        wait_for_expiry(cluster)
        # Only a row whose record is kept may settle, because no later run could find any other.
        assert cluster.get_balance(9) == GENESIS_BALANCE + (0 if is_record_discarded else AMOUNT)
        assert pay_rows(cluster, "a", rows) == 0
        with check_regression():
            assert cluster.get_balance(9) == GENESIS_BALANCE + AMOUNT


@pytest.mark.parametrize("is_discarded_branch_longer", [False, True])
def test_manifest_reverts_no_payment_that_was_confirmed_after_its_proposal(is_discarded_branch_longer: bool) -> None:
    with Cluster(interval_ms=100) as cluster:
        start_with_backups(cluster)
        cluster.wait_for_blocks(3, 100 if is_discarded_branch_longer else 3)
        start_second_branch(cluster)
        cluster.wait_for_blocks(0, 15)
        path = propose_manifest_in_halt(cluster, "--source=nodes/3/data")
        approve_manifest(cluster, path)
        cluster.start_nodes(2)
        cluster.run_command(f"transfer --from=1 --to=9 --amount={AMOUNT}")
        result = apply_manifest(cluster, path, 0)
        with check_regression():
            assert "which it does not name" in result.stderr, describe_outcome(cluster, path)


def test_node_that_has_pruned_the_named_heads_reverts_no_later_payment() -> None:
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64}, 0)
        start_with_backups(cluster)
        cluster.wait_for_blocks(3, 300)
        start_second_branch(cluster)
        path = propose_manifest_in_halt(cluster, "--source=nodes/3/data")
        approve_manifest(cluster, path)
        base_height = json.loads(path.read_text())["restart"]["manifest"]["base"]["height"]
        cluster.start_nodes(2)
        cluster.run_command(f"transfer --from=1 --to=9 --amount={AMOUNT}")
        cluster.wait_for_pruning(base_height + 1, 0)
        assert_manifest_is_refused(cluster, path)


def test_node_on_a_branch_without_a_named_head_reverts_no_later_payment() -> None:
    with Cluster(interval_ms=50) as cluster:
        start_with_backups(cluster)
        cluster.wait_for_blocks(3, 100)
        cluster.stop_processes(0, 1, 2)
        path = propose_manifest(cluster)
        approve_manifest(cluster, path)
        start_second_branch(cluster)
        cluster.run_command(f"transfer --from=1 --to=9 --amount={AMOUNT}")
        assert_manifest_is_refused(cluster, path)


def assert_manifest_is_refused(cluster: Cluster, path: Path) -> None:
    """Validator 0 refuses it while it runs and while it is stopped, and keeps the payment."""
    assert "which it does not name" in apply_manifest(cluster, path, 0).stderr
    cluster.stop_processes(0)
    assert "which it does not name" in apply_manifest(cluster, path, 0).stderr
    cluster.start_nodes(0)
    cluster.wait_until_voting(0)
    assert cluster.get_balance(9) == GENESIS_BALANCE + AMOUNT


def describe_outcome(cluster: Cluster, path: Path) -> str:
    wait_for_incarnation(cluster, path, 0, 1, 2)
    cluster.wait_for_blocks(0, 30)
    return f"account 9 has gained {cluster.get_balance(9) - GENESIS_BALANCE} of the confirmed {AMOUNT}"


def propose_manifest_in_halt(cluster: Cluster, *options: str) -> Path:
    halt_second_branch(cluster)
    return propose_manifest(cluster, *options, discards_heads=True)


@pytest.mark.parametrize("is_holder_unlisted", [False, True])
def test_accept_names_a_height_below_the_discarded_receipt(is_holder_unlisted: bool) -> None:
    with Cluster(interval_ms=100) as cluster:
        start_with_backups(cluster)
        receipt = json.loads(cluster.run_command(f"transfer --from=1 --to=9 --amount={AMOUNT} --json"))
        cluster.wait_for_blocks(3, 2)
        create_client(cluster, machine="python").get_account(9)
        height = cluster.get_height(3)
        start_second_branch(cluster)
        cluster.wait_for_height(height + 10, 0)
        path = propose_manifest_in_halt(cluster, *([] if is_holder_unlisted else ["--source=nodes/3/data"]))
        apply_to_halted_branch(cluster, path)
        assert cluster.get_balance(9) == GENESIS_BALANCE
        assert cluster.try_command("balance 9").returncode != 0
        output = cluster.run_command(f"restart accept {read_incarnation(path)}")
        kept_height = int(re.findall(r"Receipts above height (\d+)", output)[0])
        with check_regression():
            assert kept_height < receipt["height"]
        assert (kept_height == 0) == is_holder_unlisted
        genesis, directory = (
            read_genesis(cluster.directory / "genesis.json"),
            cluster.directory / "state-python/qledger",
        )
        assert (
            accept_restart(genesis, [cluster.get_url(0)], read_incarnation(path), state_directory=directory)
            == kept_height
        )


@pytest.mark.parametrize("is_output_reused", [False, True])
def test_repeated_proposal_keeps_the_list_of_discarded_receipts(is_output_reused: bool) -> None:
    with Cluster(interval_ms=100) as cluster:
        start_with_backups(cluster)
        cluster.run_command(f"transfer --from=1 --to=9 --amount={AMOUNT}")
        cluster.wait_for_blocks(3, 2)
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, 0, 1, 2)
        cluster.start_nodes(0, 1, 2)
        path = restart_chain(cluster, "--source=nodes/3/data", discards_heads=True)
        payments_path = Path(f"{path}.payments.jsonl")
        assert str(AMOUNT) in payments_path.read_text()
        cluster.try_command("restart propose --source=nodes/3/data --output", path if is_output_reused else "new.json")
        with check_regression():
            assert str(AMOUNT) in payments_path.read_text()


@pytest.mark.parametrize("is_discarded_backup_higher", [False, True])
def test_restore_selects_the_backup_of_the_kept_branch(is_discarded_backup_higher: bool) -> None:
    with Cluster(interval_ms=100) as cluster:
        start_with_backups(cluster)
        cluster.wait_for_blocks(0, 100 if is_discarded_backup_higher else 1)
        cluster.run_command("node backup --config=nodes/0/node.toml --output=backups")
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes)
        start_restored_validators(cluster)
        cluster.wait_for_blocks(0, 15)
        payment_height = pay_and_get_height(cluster, AMOUNT)
        block_hash = cluster.wait_for_json(0, f"/v1/blocks/{payment_height}")["hash"]
        cluster.wait_for_blocks(0, 2)
        cluster.run_command("node backup --config=nodes/0/node.toml --output=backups")
        erase_disks(cluster, *cluster.indexes)
        cluster.run_command("node restore --config=nodes/0/node.toml --backup=backups")
        cluster.start_nodes(0)
        assert cluster.wait_for_json(0, f"/v1/restart/blocks/{payment_height}")["hash"] == block_hash


@pytest.mark.parametrize("has_forked", [False, True])
def test_store_restores_the_kept_branch_after_a_restart(has_forked: bool) -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None), 0)
        cluster.start_network()
        # The next checkpoint follows after checkpoint_interval_seconds, so a restore must replay the later blocks.
        wait_for_value(lambda: [path for path in store.glob("*/v1/checkpoints/**/*") if path.is_file()])
        cluster.stop_processes(*cluster.indexes)
        start_with_backups(cluster)
        if has_forked:
            cluster.wait_for_blocks(3, 3)
            start_second_branch(cluster)
        else:
            cluster.stop_processes(3)
        cluster.wait_for_blocks(0, 30)
        apply_to_halted_branch(cluster, propose_manifest_in_halt(cluster, "--source=nodes/3/data"))
        payment_height = pay_and_get_height(cluster, AMOUNT)
        wait_for_upload(cluster, payment_height)
        erase_disks(cluster, 0, 1, 2)
        result = cluster.try_command("node restore --config=nodes/0/node.toml")
        with check_regression():
            assert result.returncode == 0, result.stderr
            assert int(re.findall(r"(\d+):[0-9a-f]{64}", result.stdout)[-1]) >= payment_height
