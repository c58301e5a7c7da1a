"""Orders that were signed under rule version 1, whose bodies consume no payment id (K26 of spec/client.md)."""

import json
import os
import struct
import zlib
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import httpx

from devnet_process import wait_until
from faulty_nodes import PRUNED_INDEX, append_to_lane
from qledger import Cancel, Transaction, Transfer, sign_transaction
from qledger.transactions import MAX_LIFETIME
from qledger.transport import encode_records
from signing_paths import AMOUNT, CANCELLING_PATHS, PAYING_PATHS, RECIPIENT, Attempt, Order, SigningPath, run_pay
from signing_scenario import SHORT_TIMEOUT_S, Case, Scenario

TRANSFER = Transfer(RECIPIENT, AMOUNT)
JOURNAL_NAME = "rows.csv.pay-journal"
JOURNAL_HEADER = struct.Struct("<8sI32sQQ")


def post_to_pruned_node(scenario: Scenario, transaction: Transaction) -> None:
    """Submit it as a node that had withheld it would, and wait for its result."""
    scenario.force_admission(transaction)
    url = f"{scenario.devnet.urls[PRUNED_INDEX]}/v1/transactions/batch?wait_ms=30000&allow_incomplete_history=true"
    content = encode_records(b"QLTX", transaction.chain_id, 0, [transaction.data])
    headers = {"Content-Type": "application/octet-stream"}
    httpx.post(url, content=content, headers=headers, trust_env=False, timeout=60).raise_for_status()


def write_journal(directory: Path, order: Order, transactions: list[Transaction], is_last_pending: bool = True) -> None:
    """Write what `pay` of release d329190 journaled for these attempts of one row. The others have expired."""
    frames = b""
    for index, transaction in enumerate(transactions):
        row = struct.pack("<IIQI", order.sender, RECIPIENT, AMOUNT, 0) + transaction.data
        replaced_index = struct.pack("<BQ", 1, index - 1) if index else b"\0"
        entries = [struct.pack("<BI", 0, 1) + row + replaced_index]
        entries += [struct.pack("<BIQB", 1, 1, index, 2)] * (index + is_last_pending < len(transactions))
        frames += b"".join(struct.pack("<II", len(entry), zlib.crc32(entry)) + entry for entry in entries)
    length = JOURNAL_HEADER.size + len(frames)
    header = JOURNAL_HEADER.pack(b"QLEDGERP", 1, transactions[0].chain_id, length, length ^ (1 << 64) - 1)
    (directory / JOURNAL_NAME).write_bytes(header + frames)


def resume_unsent_journal(scenario: Scenario, variant: str) -> Case:
    """The journaled body reached no node, and another machine pays the file. Every node is honest."""
    order = scenario.create_order(f"unsent row of version 1, {variant}")
    directory, copy_directory = scenario.create_directory(), scenario.create_directory()
    sign_row = partial(scenario.sign_version_1, TRANSFER)
    expired = sign_row(replace(order, reference=os.urandom(16)), lifetime=1)
    unsent = sign_row(replace(order, reference=os.urandom(16)), lifetime=MAX_LIFETIME)
    if variant == "previous client":
        run_previous = partial(run_pay, options="--lifetime=1000", program=os.environ["QLEDGER_PREVIOUS_PROGRAM"])
        record = scenario.run_attempt(run_previous, order, "read_only", directory=directory, timeout_s=10)
        assert record.status == "OutcomeUnknown" and record.submissions, record
    else:
        write_journal(directory, order, [expired, unsent])
    if variant == "stale journal":
        write_journal(copy_directory, order, [expired])
    yield
    for machine_directory in (copy_directory, directory):
        scenario.run_attempt(partial(run_pay, options=f"--journal={JOURNAL_NAME}"), order, directory=machine_directory)
    assert (debit_count := scenario.count_debits(order)) == 1, (order.name, debit_count)


def resume_interrupted_copy(scenario: Scenario) -> Case:
    """A stale copy journals its retry and sends nothing. The first machine pays the row, and the copy runs again."""
    order = scenario.create_order("interrupted copy of a journal of version 1")
    directory, copy_directory = scenario.create_directory(), scenario.create_directory()
    expired, unsent = (
        scenario.sign_version_1(TRANSFER, replace(order, reference=os.urandom(16)), lifetime)
        for lifetime in (1, MAX_LIFETIME)
    )
    write_journal(directory, order, [expired, unsent])
    write_journal(copy_directory, order, [expired], is_last_pending=False)
    run_attempt = partial(scenario.run_attempt, partial(run_pay, options=f"--journal={JOURNAL_NAME}"), order)
    yield
    wait_until(lambda: bool(run_attempt("read_only", directory=copy_directory, timeout_s=SHORT_TIMEOUT_S).submissions))
    assert (record := run_attempt("unchecked", directory=directory)).status == "Settled", record.outputs
    record = run_attempt(directory=copy_directory)
    assert scenario.count_debits(order) == 1, (order.name, record.outputs)


def refuse_stale_journal(scenario: Scenario) -> Case:
    """A transfer of version 1 follows the row's expiry. It may be a correction, so the copy signs nothing (K23)."""
    order = scenario.create_order("stale journal of version 1 with a later transfer")
    directory, copy_directory = scenario.create_directory(), scenario.create_directory()
    expired, unsent = (
        scenario.sign_version_1(TRANSFER, replace(order, reference=os.urandom(16)), lifetime)
        for lifetime in (1, MAX_LIFETIME)
    )
    write_journal(directory, order, [expired, unsent])
    write_journal(copy_directory, order, [expired], is_last_pending=False)
    wait_until(lambda: scenario.client.get_latest_header().height > expired.list_heights()[-1])
    scenario.settle_version_1(Transfer(RECIPIENT, 1))
    run_attempt = partial(scenario.run_attempt, partial(run_pay, options=f"--journal={JOURNAL_NAME}"), order)
    yield
    record = run_attempt(directory=copy_directory)
    assert record.status == "OutcomeUnknown" and not record.submissions, record
    assert "the journal lacks the transfer" in record.outputs[0], record.outputs
    assert scenario.count_debits(order) == 0, order
    assert (record := run_attempt("unchecked", directory=directory)).status == "Settled", record.outputs
    record = run_attempt(directory=copy_directory)
    assert record.status == "OutcomeUnknown" and not record.submissions, record
    assert scenario.count_debits(order) == 1, (order.name, record.outputs)


def resend_with_command(transaction: Transaction, attempt: Attempt) -> str:
    order = attempt.order
    request = {"version": 1, "chain_id": transaction.chain_id.hex(), "kind": "transfer", "from": order.sender}
    request |= {"to": RECIPIENT, "amount": str(AMOUNT), "expiry_height": transaction.list_heights()[-1]}
    request |= {"deadline_ms": 0, "reference": order.reference.hex(), "key": transaction.public_key.hex()}
    if transaction.is_unique():
        request |= {"version": 2, "lifetime": len(transaction.list_heights())}
    (attempt.directory / "stored.json").write_text(json.dumps(request | {"signature": transaction.data[-64:].hex()}))
    return attempt.run_command("transfer --resend=stored.json")


def resend_with_library(transaction: Transaction, attempt: Attempt) -> str:
    with attempt.create_client() as client:
        return attempt.record_outcomes([client.submit_transaction(transaction)])


RESENDING_PATHS = {"transfer --resend": resend_with_command, "submit_transaction": resend_with_library}


def resend_unsent_body(scenario: Scenario, name: str, retry: SigningPath, lifetime: int) -> Case:
    """The stored body reached no node. The order is paid by a retry, and then the body is sent again."""
    order = scenario.create_order(f"{name} of an unsent body of version 1 with lifetime {lifetime}")
    resend = partial(RESENDING_PATHS[name], scenario.sign_version_1(TRANSFER, order, lifetime))
    yield
    assert scenario.run_attempt(retry, order).status == "Settled", order
    yield
    record = scenario.run_attempt(resend, order, "honest" if lifetime == 1 else "lying,dead")
    assert (record.status, count := scenario.count_debits(order)) == ("Settled", 1), (order.name, count, record.outputs)


def submit_offline_retry(scenario: Scenario, name: str) -> Case:
    """The order has settled under version 1. Its retry is signed offline, with a correct `unused_through`."""
    order = scenario.create_order(f"{name} of an offline retry")
    height = scenario.settle_version_1(TRANSFER, order).height - 1
    yield
    yield
    chain_id, expiry_height = scenario.client.chain_id, scenario.client.compute_expiry_height(60)
    retry = sign_transaction(
        chain_id, order.key, order.sender, TRANSFER, expiry_height, reference=order.reference, unused_through=height
    )
    record = scenario.run_attempt(partial(RESENDING_PATHS[name], retry), order, "lying,dead")
    assert (record.status, count := scenario.count_debits(order)) == ("Settled", 1), (order.name, count, record.outputs)


def retry_with_later_creation_time(scenario: Scenario, name: str, retry: SigningPath) -> Case:
    """The creation time follows the upgrade, within the 60 s that K16 allows its clock. A node withholds the body."""
    order = scenario.create_order(f"{name} with a creation time just after the upgrade")
    withheld = scenario.sign_version_1(TRANSFER, order, MAX_LIFETIME)
    yield
    scenario.client.get_latest_header()
    upgrade_time_ms = scenario.client._components.chain.get_transition(0).certified.header.time_ms
    order.created_at = datetime.fromtimestamp((upgrade_time_ms + 2) / 1000, UTC).isoformat()
    scenario.run_attempt(retry, order, has_creation_time=True)
    yield
    post_to_pruned_node(scenario, withheld)
    assert (debit_count := scenario.count_debits(order)) <= 1, (order.name, debit_count)


def sign_and_cancel(attempt: Attempt) -> str:
    order = attempt.order
    with attempt.create_client() as client:
        transaction = client.sign_transaction(order.key, order.sender, TRANSFER, reference=order.reference)
        return attempt.record_outcomes([client.cancel_transaction(order.key, transaction)])


def cancel_signed_retry(scenario: Scenario) -> Case:
    """The body settles just after the upgrade, so the window covers the height before its receipt."""
    order = scenario.create_order("cancel_transaction of a paid order")
    yield
    scenario.settle_version_1(TRANSFER, order)
    yield
    record = scenario.run_attempt(sign_and_cancel, order, "lying,dead")
    assert record.status == "Settled", (order.name, record.outputs)


def show_superseded_cancel(scenario: Scenario, name: str, path: SigningPath) -> Case:
    """Release d329190 could cancel an order that was paid under version 1. A node shows only that cancel."""
    order = scenario.create_order(f"{name} after a cancel of a paid order")
    scenario.settle_version_1(TRANSFER, order)
    yield
    yield
    chain_id, height = scenario.client.chain_id, scenario.client.get_latest_header().height
    cancel = sign_transaction(
        chain_id, order.key, order.sender, Cancel(), height + 80, reference=order.reference, unused_through=height
    )
    post_to_pruned_node(scenario, cancel)
    response = httpx.get(f"{scenario.devnet.urls[0]}/v1/transactions/{cancel.id.hex()}", trust_env=False, timeout=60)
    scenario.stale_receipts[order.reference.hex()] = response.json()["receipt"]
    record = scenario.run_attempt(path, order, "lying,dead")
    assert record.status == "Settled", (order.name, record.outputs)


def settle_after_cancel(scenario: Scenario) -> Case:
    """A cancel cannot stop a withheld body of version 1, so that later settlement becomes the order's result."""
    order = scenario.create_order("body of version 1 after a cancel")
    yield
    yield
    assert scenario.run_attempt(CANCELLING_PATHS["cancel"], order).status == "Cancelled", order
    append_to_lane(scenario.devnet, scenario.sign_version_1(TRANSFER, order).data)
    wait_until(lambda: scenario.count_debits(order) == 1)
    record = scenario.run_attempt(partial(Attempt.run_command, command_line="payment {order}"), order)
    assert record.status == "Settled", (order.name, record.outputs)


def list_version_1_cases(scenario: Scenario) -> list[Case]:
    variants = ["lost journal"] + ["previous client"] * ("QLEDGER_PREVIOUS_PROGRAM" in os.environ)
    cases = [resume_unsent_journal(scenario, variant) for variant in variants]
    for name in RESENDING_PATHS:
        cases += [
            resend_unsent_body(scenario, name, PAYING_PATHS["transfer"], lifetime) for lifetime in (1, MAX_LIFETIME)
        ]
        cases.append(submit_offline_retry(scenario, name))
    cases += [
        retry_with_later_creation_time(scenario, name, PAYING_PATHS[name]) for name in ("transfer", "send_payment")
    ]
    cases += [show_superseded_cancel(scenario, name, path) for name, path in CANCELLING_PATHS.items()]
    return [*cases, refuse_stale_journal(scenario), cancel_signed_retry(scenario), settle_after_cancel(scenario)]
