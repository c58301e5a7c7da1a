"""Tries to get a second debit for one order through each signing path (journal/reviews/signing-paths.md).

Each test records its attempts in `attempts.jsonl` in its temporary directory. If QLEDGER_PREVIOUS_PROGRAM names a
`qledger` that signs under rule version 1, that client also pays before the upgrade.
"""

import os
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product, takewhile
from pathlib import Path

import httpx

from devnet_keys import GenesisAccountKey
from devnet_process import find_program, run_command, run_devnet, wait_until
from faulty_nodes import PRUNED_INDEX, SUBMISSION_PATH, run_pruned_node
from qledger import Client, JoinMember, Payment, RotateKey, SecretKey, Transfer
from signing_paths import (
    AMOUNT,
    CANCELLING_PATHS,
    PAYING_PATHS,
    RECIPIENT,
    WINDOW_BLOCKS,
    Attempt,
    Order,
    SigningPath,
    post_over_http,
    run_action,
    run_pay,
    run_transfer,
)
from signing_scenario import Scenario

# A case yields twice: for the upgrade, and until the window and the pruned node have dropped its results.
Case = Iterator[None]

ALL_PATHS = PAYING_PATHS | CANCELLING_PATHS
PAID_STATUSES = {"Settled", "AlreadyUsed"}
SHORT_TIMEOUT_S = 3
retry_rejected = partial(run_pay, options="--retry-rejected")


def retry_paid_order(scenario: Scenario, path: SigningPath, order: Order) -> None:
    for has_creation_time in (False, True):
        run_attempt = partial(scenario.run_attempt, path, order, has_creation_time=has_creation_time)
        for nodes in ("lying,honest", "lying,dead", "lying,slow", "lying,pruned"):
            record = run_attempt(nodes)
            assert record.status in PAID_STATUSES, record
        for nodes in ("withholding,dead", "pruned"):
            record = run_attempt(nodes, timeout_s=SHORT_TIMEOUT_S)
            assert record.status in ("OutcomeUnknown", "NotSigned") and not record.submissions, record
    assert scenario.count_debits(order) == 1, order


def retry_after_window(scenario: Scenario, name: str) -> Case:
    order = scenario.create_order(name)
    yield
    record = scenario.run_attempt(PAYING_PATHS.get(name, run_transfer), order)
    assert record.status == "Settled", record
    yield
    retry_paid_order(scenario, ALL_PATHS[name], order)


def retry_after_upgrade(scenario: Scenario, name: str) -> Case:
    order = scenario.create_order(f"{name} after the upgrade")
    scenario.settle_version_1(Transfer(RECIPIENT, AMOUNT), order)
    yield
    record = scenario.run_attempt(ALL_PATHS[name], order, "lying,dead", has_creation_time=True)
    assert record.status == "Settled", record
    yield
    retry_paid_order(scenario, ALL_PATHS[name], order)


def retry_previous_client(scenario: Scenario, program: str) -> Case:
    batch, directory = scenario.create_order("pay of the previous client"), scenario.create_directory()
    record = scenario.run_attempt(partial(run_pay, program=program), batch, directory=directory)
    assert record.status == "Settled", record
    yield
    yield
    for journal_directory in (None, directory, None):
        for has_creation_time in (False, True):
            record = scenario.run_attempt(
                run_pay, batch, "lying,dead", directory=journal_directory, has_creation_time=has_creation_time
            )
            assert record.status == ("Settled" if journal_directory else "OutcomeUnknown"), record
    assert scenario.count_debits(batch) == 1, batch


def repeat_at_one_node(scenario: Scenario, path: SigningPath, node: str, expected_debit_count: int) -> Case:
    order = scenario.create_order(f"only one {node} node")
    yield
    assert scenario.run_attempt(path, order).status == "Settled", order
    yield
    assert scenario.run_attempt(path, order, node).status == "Settled", order
    assert scenario.count_debits(order) == expected_debit_count, order


def repeat_member_commands(scenario: Scenario) -> Case:
    order = scenario.create_order("fund, defund and hold post")
    hold, account = replace(order, reference=os.urandom(16)), scenario.create_order("member's account")
    commands = f"fund {account.sender}", f"defund {account.sender}", f"hold post {hold.reference.hex()}"
    steps: list[tuple[SigningPath, Order]] = [
        (partial(run_action, command), replace(order, reference=os.urandom(16))) for command in commands
    ]
    yield
    run_command(scenario.devnet, "membership", "propose", "member", "bank", f"--account={account.sender}")
    run_command(scenario.devnet, "membership", "propose", "issuer", str(order.sender))
    scenario.client.send_payment(account.key, Payment(account.sender, account.reference, JoinMember(1)))
    for path, step in [(PAYING_PATHS["hold create"], hold), *steps]:
        assert (record := scenario.run_attempt(path, step)).status == "Settled", record.outputs
    entries = list(scenario.client.iterate_statement(order.sender))
    yield
    for (path, step), has_creation_time in product(steps, (False, True)):
        record = scenario.run_attempt(path, step, "lying,dead", has_creation_time=has_creation_time)
        assert record.status == "Settled", record
    assert list(scenario.client.iterate_statement(order.sender)) == entries, order


def resend_stored_bytes(scenario: Scenario) -> Case:
    """The first signing reaches no node, and another machine pays the order."""
    order, directory = scenario.create_order("transfer --resend"), scenario.create_directory()
    yield
    sign_transfer = partial(scenario.run_attempt, run_transfer, order, "read_only", directory=directory)
    wait_until(lambda: bool(sign_transfer(timeout_s=SHORT_TIMEOUT_S).submissions))
    assert scenario.run_attempt(run_transfer, order).status == "Settled", order
    yield
    for options in ("", "{key}"):
        command_line = f"transfer --resend={next(directory.rglob('transfer-*.json'))} {options}"
        record = scenario.run_attempt(partial(Attempt.run_command, command_line=command_line), order, "lying,dead")
        assert record.status == "Settled", record.outputs
    assert scenario.count_debits(order) == 1, order


def pay_refused_and_expired_row(scenario: Scenario) -> Case:
    order, directory = Order("refused and expired row", 26, SecretKey.generate_key()), scenario.create_directory()
    scenario.settle_version_1(RotateKey(order.key.public_key), replace(order, key=GenesisAccountKey(order.sender)))
    # Only the highest sender's test key is checked in advance, and only the 16 lowest send a marker.
    # So account 26's row is signed with its replaced key, and nodes refuse it.
    senders = range(10, 28)
    rows = "".join(f"{sender},{RECIPIENT},{AMOUNT}\n" for sender in senders)
    (directory / "rows.csv").write_text(f"from,to,amount\n{rows}")
    command_line = f"pay rows.csv --batch-id=b --total={len(senders) * AMOUNT} --devnet={scenario.devnet.directory}"
    run_attempt = partial(scenario.run_attempt, order=order, directory=directory)
    yield
    record = run_attempt(partial(Attempt.run_command, command_line=command_line))
    assert record.status == "OutcomeUnknown" and "17 settled, 1 unknown;" in record.outputs[0], record.outputs
    yield
    record = run_attempt(partial(Attempt.run_command, command_line=f"{command_line} {{key}}"))
    assert "18 settled;" in record.outputs[0], record.outputs
    assert {scenario.count_debits(replace(order, sender=sender)) for sender in senders} == {1}, order


def race_rejected_row(scenario: Scenario, variant: str) -> Case:
    """One machine journals a row's rejection, and a lying node hides it from another machine."""
    order = scenario.create_order(f"rejected row, {variant}", balance=1)
    run_with_journal = partial(scenario.run_attempt, directory=scenario.create_directory())
    pay_correction = partial(run_pay, recipient=RECIPIENT + 1)
    yield
    record = run_with_journal(run_pay, order)
    assert "1 rejected" in record.outputs[0], record
    scenario.settle_version_1(Transfer(order.sender, 100))
    yield
    if variant == "stale journal":
        assert scenario.run_attempt(retry_rejected, order).status == "Settled", order
        assert run_with_journal(pay_correction, order, "lying,dead").status == "OutcomeUnknown", order
        record = run_with_journal(retry_rejected, order, "lying,dead")
    elif variant == "journaled retry":
        wait_until(
            lambda: bool(run_with_journal(retry_rejected, order, "read_only", timeout_s=SHORT_TIMEOUT_S).submissions)
        )
        scenario.run_attempt(run_pay, order, "lying,dead")
        scenario.run_attempt(run_pay, order, "lying,pruned", has_creation_time=True)
        record = run_with_journal(retry_rejected, order)
    else:
        is_waiting, is_released = threading.Event(), threading.Event()

        def delay_submission() -> None:
            is_waiting.set()
            is_released.wait(60)

        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(scenario.run_attempt, run_pay, order, "lying,dead", on_submission=delay_submission)
            wait_until(lambda: is_waiting.is_set() or future.done())
            record = run_with_journal(pay_correction if variant == "concurrent correction" else retry_rejected, order)
            is_released.set()
            future.result()
    assert record.status == "Settled", record
    assert scenario.count_debits(order) == 1, order


def advance_cases(cases: list[Case], thread_count: int) -> list[str]:
    """Run each case to its next yield, and return the failures."""
    with ThreadPoolExecutor(thread_count) as pool:
        futures = [pool.submit(lambda case: next(case, None), case) for case in cases]
    return [repr(future.exception()) for future in futures if future.exception()]


def test_no_path_debits_an_order_twice(tmp_path: Path) -> None:
    options = "--block-interval-ms=100", "--rule-version=1", "--set=storage.checkpoint_interval=2"
    with (
        run_devnet(tmp_path / "devnet", *options) as devnet,
        run_pruned_node(devnet),
        Client(devnet.genesis, devnet.urls[:1], timeout_s=60) as client,
    ):
        scenario = Scenario(devnet, client, tmp_path)
        variants = "stale journal", "journaled retry", "concurrent retry", "concurrent correction"
        signing_cases = [race_rejected_row(scenario, variant) for variant in variants]
        signing_cases.append(repeat_at_one_node(scenario, post_over_http, "honest", 1))
        # The positive control, outside the fault model: if every listed node lies, the second debit settles.
        signing_cases.append(repeat_at_one_node(scenario, run_transfer, "lying", 2))
        lookup_cases = [retry_after_window(scenario, name) for name in ALL_PATHS]
        names = "transfer", "send_payment", "sign_transaction", *CANCELLING_PATHS
        lookup_cases += [retry_after_upgrade(scenario, name) for name in names]
        lookup_cases += [repeat_member_commands(scenario), resend_stored_bytes(scenario)]
        signing_cases.append(pay_refused_and_expired_row(scenario))
        if program := os.environ.get("QLEDGER_PREVIOUS_PROGRAM"):
            lookup_cases.append(retry_previous_client(scenario, program))
        failures = advance_cases(signing_cases + lookup_cases, 16)

        upgrade = [str(find_program("qledger")), "upgrade", f"--devnet={devnet.directory}"]
        # It is refused until every executor has imported the state.
        wait_until(lambda: subprocess.run([*upgrade, f"--max-lifetime-ms={100 * WINDOW_BLOCKS}"]).returncode == 0)
        height = client.get_latest_header().height
        wait_until(lambda: client.get_latest_header().height > height + 2)
        failures += advance_cases(signing_cases + lookup_cases, 6)

        height = client.get_latest_header().height
        wait_until(lambda: client.get_latest_header().height > height + WINDOW_BLOCKS, 180)
        with httpx.Client(base_url=devnet.urls[PRUNED_INDEX], trust_env=False, timeout=60) as pruned:
            wait_until(
                lambda: pruned.get(f"/v1/accounts/0/payments/{'1' * 32}").json().get("known_from", 0) > height, 180
            )
        # These run apart from the lookups, whose load could make their bodies expire.
        failures += advance_cases(signing_cases, len(signing_cases))
        failures += advance_cases(lookup_cases, len(lookup_cases))
    assert not failures, "\n".join(failures)


def test_new_orders_need_no_lookup_with_a_creation_time_and_tolerate_a_dead_node(tmp_path: Path) -> None:
    def pay_new_orders(name: str) -> None:
        order = scenario.create_order(f"{name} with a creation time")
        record = scenario.run_attempt(PAYING_PATHS[name], order, has_creation_time=True)
        assert record.status == "Settled", record
        # K21 and K22 require the lookups of `group sign` and `pay`.
        if name not in ("pay", "group sign"):
            paths = record.request_paths
            if name == "hold create":
                # After the receipt, it looks up the hold's state for its output.
                paths = list(takewhile(lambda path: not path.startswith(SUBMISSION_PATH), paths))
            assert not any("statement" in path or "payments" in path for path in paths), record
            assert len(record.submissions) in (range(1, 5) if name.startswith("coalesced") else [1]), record
        record = scenario.run_attempt(PAYING_PATHS[name], order, "lying,dead", has_creation_time=True)
        assert record.status in PAID_STATUSES and scenario.count_debits(order) == 1, record

        order = scenario.create_order(f"{name} with a dead node")
        record = scenario.run_attempt(PAYING_PATHS[name], order, "dead,honest")
        assert record.status == "Settled" and scenario.count_debits(order) == 1, record

    with (
        run_devnet(tmp_path / "devnet", "--block-interval-ms=100") as devnet,
        Client(devnet.genesis, devnet.urls[:1], timeout_s=60) as client,
        ThreadPoolExecutor(6) as pool,
    ):
        scenario = Scenario(devnet, client, tmp_path)
        list(pool.map(pay_new_orders, PAYING_PATHS))

        order, directory = scenario.create_order("recent rejected row", balance=1), scenario.create_directory()
        assert scenario.run_attempt(run_pay, order, "dead,honest", directory=directory).status == "Failed"
        scenario.settle_version_1(Transfer(order.sender, 100))
        record = scenario.run_attempt(retry_rejected, order, "dead,honest", directory=directory)
        assert record.status == "Settled" and scenario.count_debits(order) == 1, record
