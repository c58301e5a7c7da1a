"""Tries to get a second debit for one order through each signing path (journal/reviews/signing-paths.md).

Each test records its attempts in `attempts.jsonl` in its temporary directory. If QLEDGER_PREVIOUS_PROGRAM names a
`qledger` that signs under rule version 1, that client also pays before the upgrade.
"""

import os
import struct
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import product, takewhile
from pathlib import Path

import httpx
import pytest

from devnet_keys import GenesisAccountKey
from devnet_process import find_program, run_command, run_devnet, wait_until
from faulty_nodes import PRUNED_INDEX, SUBMISSION_PATH, append_to_lane, run_pruned_node
from qledger import Client, JoinMember, OpenAccount, Payment, RotateKey, SecretKey, Transfer
from qledger.commitments import compute_hash
from row_races import list_race_cases, retry_rejected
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
from signing_scenario import SHORT_TIMEOUT_S, Case, Scenario

ALL_PATHS = PAYING_PATHS | CANCELLING_PATHS
PAID_STATUSES = {"Settled", "AlreadyUsed"}
WINDOW_OPTION = f"--max-lifetime-ms={100 * WINDOW_BLOCKS}"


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


def retry_group_of_several_senders(scenario: Scenario, name: str) -> Case:
    order = scenario.create_order(f"{name} with three senders")
    opening = OpenAccount(order.key.public_key, 10)
    order.other_senders = [scenario.settle_version_1(opening).recipient or 0 for _ in range(2)]
    yield
    assert (record := scenario.run_attempt(PAYING_PATHS[name], order)).status == "Settled", record
    yield
    retry_paid_order(scenario, PAYING_PATHS[name], order)
    assert [scenario.client.get_account(sender).balance for sender in order.other_senders] == [9, 9], order


def cancel_paid_file(scenario: Scenario) -> Case:
    """`pay --cancel` must report the row as settled, and leave no cancel that a later run takes as its result."""
    order = scenario.create_order("pay --cancel of a paid row")
    yield
    assert (record := scenario.run_attempt(run_pay, order)).status == "Settled", record
    yield
    retry_paid_order(scenario, partial(run_pay, options="--cancel"), order)
    assert (record := scenario.run_attempt(retry_rejected, order)).status == "Settled", record
    assert scenario.count_debits(order) == 1, order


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
        record = scenario.run_attempt(
            run_pay, batch, "lying,dead", directory=journal_directory, timeout_s=SHORT_TIMEOUT_S
        )
        assert record.status == "OutcomeUnknown" and not record.submissions, record
        for has_creation_time in (False, True):
            record = scenario.run_attempt(
                run_pay, batch, "lying,honest", directory=journal_directory, has_creation_time=has_creation_time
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
    senders, test_key = range(10, 28), GenesisAccountKey(order.sender)
    row_ids = b"".join(struct.pack("<IIQI", sender, RECIPIENT, AMOUNT, 0) for sender in senders)
    digest = int.from_bytes(compute_hash(0x33, struct.pack("<I", len(senders)) + row_ids + b"\0")[:8], "little")
    marker_reference = compute_hash(0x32, struct.pack("<I", 1) + b"b")[:16]
    scenario.client.send_payment(test_key, Payment(order.sender, marker_reference, Transfer(order.sender, digest)))
    scenario.settle_version_1(RotateKey(order.key.public_key), replace(order, key=test_key, reference=bytes(16)))
    # Only the highest sender's test key is checked in advance, and account 26 already has its marker (K23).
    # So its row is signed with its replaced key, and nodes refuse it.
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


def retry_order_in_flight(scenario: Scenario, name: str) -> Case:
    """A node withholds a body of version 1 until after the upgrade."""
    order, path = scenario.create_order(f"{name} in flight at the upgrade"), ALL_PATHS[name]
    yield
    dated = scenario.run_attempt(path, order, has_creation_time=True)
    assert "the order may precede the upgrade" in dated.outputs[-1], dated
    for record in (dated, scenario.run_attempt(path, order, "dead,honest", timeout_s=SHORT_TIMEOUT_S)):
        assert record.status == "OutcomeUnknown" and not record.submissions, record
    scenario.settle_version_1(Transfer(RECIPIENT, AMOUNT), order)
    # A row has another reference, and a leg another kind.
    if name not in ("pay", "group send", "send_group"):
        assert scenario.run_attempt(path, order, has_creation_time=True).status == "Settled", order
    assert scenario.count_debits(order) == 1, order


def retry_order_withheld_until_version_3(scenario: Scenario, name: str) -> Case:
    """The retry need not wait, because no later block executes the withheld body (V28)."""
    order = scenario.create_order(f"{name} withheld until rule version 3")
    withheld = scenario.sign_version_1(Transfer(RECIPIENT, AMOUNT), order, 1024)
    yield
    record = scenario.run_attempt(ALL_PATHS[name], order, has_creation_time=True)
    assert record.status != "OutcomeUnknown", record
    append_to_lane(scenario.devnet, withheld.data)
    yield
    assert scenario.count_debits(order) == (name not in CANCELLING_PATHS), record


def pay_new_order_after_upgrade(scenario: Scenario, name: str) -> Case:
    order = scenario.create_order(f"{name}, new after the upgrade")
    yield
    record = scenario.run_attempt(PAYING_PATHS[name], order)
    assert record.status == "Settled" and scenario.count_debits(order) == 1, record


def show_superseded_rejection(scenario: Scenario, name: str) -> Case:
    """The only listed node hides a rejection, so the order settles. Then it shows only the rejection."""
    order, path = scenario.create_order(f"{name} after a hidden rejection", balance=1), PAYING_PATHS[name]
    yield
    assert scenario.run_attempt(path, order).status in ("Failed", "Rejected"), order
    url = f"{scenario.devnet.urls[0]}/v1/accounts/{order.sender}/payments/{order.reference.hex()}"
    rejection = httpx.get(url, trust_env=False, timeout=60).json()["receipt"]
    scenario.settle_version_1(Transfer(order.sender, 100))
    yield
    record = scenario.run_attempt(path, order, "lying,dead", timeout_s=SHORT_TIMEOUT_S)
    assert record.status == "OutcomeUnknown" and not record.submissions, record
    assert scenario.run_attempt(path, order, "lying").status == "Settled", order
    scenario.stale_receipts[order.reference.hex()] = rejection
    record = scenario.run_attempt(path, order, "lying,dead")
    assert record.status == "Settled" and scenario.count_debits(order) == 1, record


def advance_cases(cases: list[Case], thread_count: int) -> list[str]:
    """Run each case to its next yield, and return the failures."""
    with ThreadPoolExecutor(thread_count) as pool:
        futures = [pool.submit(lambda case: next(case, None), case) for case in cases]
    return [repr(future.exception()) for future in futures if future.exception()]


@contextmanager
def run_scenario(directory: Path, *rule_options: str) -> Iterator[Scenario]:
    options = "--block-interval-ms=100", "--set=storage.checkpoint_interval=2", *rule_options
    with (
        run_devnet(directory / "devnet", *options) as devnet,
        run_pruned_node(devnet),
        Client(devnet.genesis, devnet.urls[:1], timeout_s=60) as client,
    ):
        yield Scenario(devnet, client, directory)


def upgrade_rules(scenario: Scenario, rule_version: int) -> None:
    upgrade = [str(find_program("qledger")), "upgrade", f"--devnet={scenario.devnet.directory}", WINDOW_OPTION]
    upgrade.append(f"--rule-version={rule_version}")
    # It is refused until every executor has imported the state.
    wait_until(lambda: subprocess.run(upgrade).returncode == 0)
    height = scenario.client.get_latest_header().height
    wait_until(lambda: scenario.client.get_latest_header().height > height + 2)


def wait_until_results_are_dropped(scenario: Scenario) -> None:
    height = scenario.client.get_latest_header().height
    wait_until(lambda: scenario.client.get_latest_header().height > height + WINDOW_BLOCKS, 180)
    with httpx.Client(base_url=scenario.devnet.urls[PRUNED_INDEX], trust_env=False, timeout=60) as pruned:
        wait_until(lambda: pruned.get(f"/v1/accounts/0/payments/{'1' * 32}").json().get("known_from", 0) > height, 180)


@pytest.mark.parametrize("rule_version", [2, 3])
def test_no_path_debits_an_order_twice(tmp_path: Path, rule_version: int) -> None:
    with run_scenario(tmp_path, WINDOW_OPTION, f"--rule-version={rule_version}") as scenario:
        signing_cases = [show_superseded_rejection(scenario, name) for name in ("transfer", "send_payment")]
        signing_cases.append(repeat_at_one_node(scenario, post_over_http, "honest", 1))
        # The positive control, outside the fault model: if every listed node lies, the second debit settles.
        signing_cases.append(repeat_at_one_node(scenario, run_transfer, "lying", 2))
        signing_cases.append(pay_refused_and_expired_row(scenario))
        race_cases = list_race_cases(scenario)
        lookup_cases = [retry_after_window(scenario, name) for name in ALL_PATHS]
        lookup_cases += [repeat_member_commands(scenario), resend_stored_bytes(scenario)]
        failures = advance_cases(signing_cases + race_cases + lookup_cases, 16)
        failures += advance_cases(signing_cases + race_cases + lookup_cases, 6)
        wait_until_results_are_dropped(scenario)
        # These run apart from the lookups, whose load could make their bodies expire.
        failures += advance_cases(signing_cases + race_cases, 10)
        failures += advance_cases(race_cases + lookup_cases, len(race_cases + lookup_cases))
    assert not failures, "\n".join(failures)


@pytest.mark.parametrize("rule_version", [2, 3])
def test_no_path_debits_an_order_twice_across_the_upgrade(tmp_path: Path, rule_version: int) -> None:
    with run_scenario(tmp_path, "--rule-version=1") as scenario:
        names = "transfer", "send_payment", "sign_transaction", *CANCELLING_PATHS
        retry_order = retry_order_in_flight if rule_version == 2 else retry_order_withheld_until_version_3
        cases = [retry_order(scenario, name) for name in (*names, "pay", "group send", "send_group")]
        cases += [retry_after_upgrade(scenario, name) for name in names]
        cases += [pay_new_order_after_upgrade(scenario, name) for name in ("transfer", "send_payment", "pay")]
        cases += [retry_after_window(scenario, name) for name in ALL_PATHS]
        if program := os.environ.get("QLEDGER_PREVIOUS_PROGRAM"):
            cases.append(retry_previous_client(scenario, program))
        failures = advance_cases(cases, 16)

        upgrade_rules(scenario, rule_version)
        failures += advance_cases(cases, 8)
        wait_until_results_are_dropped(scenario)
        failures += advance_cases(cases, len(cases))
    assert not failures, "\n".join(failures)


@pytest.mark.parametrize("rule_version", [2, 3])
def test_no_race_debits_an_order_twice_just_after_the_upgrade(tmp_path: Path, rule_version: int) -> None:
    with run_scenario(tmp_path, "--rule-version=1") as scenario:
        race_cases = list_race_cases(scenario)
        lookup_cases = [repeat_member_commands(scenario), cancel_paid_file(scenario)]
        lookup_cases += [retry_group_of_several_senders(scenario, name) for name in ("group send", "send_group")]
        failures = advance_cases(race_cases + lookup_cases, 16)
        upgrade_rules(scenario, rule_version)
        failures += advance_cases(race_cases + lookup_cases, 6)
        wait_until_results_are_dropped(scenario)
        failures += advance_cases(race_cases, 10)
        failures += advance_cases(race_cases + lookup_cases, len(race_cases + lookup_cases))
    assert not failures, "\n".join(failures)


def test_new_orders_need_no_lookup_with_a_creation_time_and_tolerate_a_dead_node(tmp_path: Path) -> None:
    def pay_new_orders(name: str) -> None:
        order = scenario.create_order(f"{name} with a creation time")
        record = scenario.run_attempt(PAYING_PATHS[name], order, has_creation_time=True)
        assert record.status == "Settled", record
        # K22 requires the lookups of `pay`.
        if name != "pay":
            paths = record.request_paths
            if name == "hold create":
                # After the receipt, it looks up the hold's state for its output.
                paths = list(takewhile(lambda path: not path.startswith(SUBMISSION_PATH), paths))
            assert not any("statement" in path or "payments" in path for path in paths), record
            assert len(record.submissions) in (range(1, 5) if name.startswith("coalesced") else [1]), record
        record = scenario.run_attempt(PAYING_PATHS[name], order, "lying,dead", has_creation_time=True)
        assert record.status in PAID_STATUSES and scenario.count_debits(order) == 1, record

        order = scenario.create_order(f"{name} with a dead node")
        record = scenario.run_attempt(PAYING_PATHS[name], order, "dead,honest", timeout_s=SHORT_TIMEOUT_S)
        assert record.status in ("OutcomeUnknown", "NotSigned") and not record.submissions, record
        record = scenario.run_attempt(PAYING_PATHS[name], order, "dead,honest", has_creation_time=True)
        assert record.status == "Settled" and scenario.count_debits(order) == 1, record

    def cancel_orders(path: SigningPath) -> None:
        record = scenario.run_attempt(path, scenario.create_order("cancel with a time"), has_creation_time=True)
        assert (record.status, record.lookup_count, len(record.submissions)) == ("Cancelled", 0, 1), record
        order = scenario.create_order("cancel of a paid order")
        assert scenario.run_attempt(run_transfer, order, has_creation_time=True).status == "Settled", order
        assert scenario.run_attempt(path, order, "lying,dead", has_creation_time=True).status == "Settled", order

    def hide_later_generation() -> None:
        order, directory = scenario.create_order("hidden later generation", balance=1), scenario.create_directory()
        run_with_journal = partial(scenario.run_attempt, run_pay, order, has_creation_time=True, directory=directory)
        assert run_with_journal().status == "Failed", order
        scenario.settle_version_1(Transfer(order.sender, 100))
        assert scenario.run_attempt(retry_rejected, order).status == "Settled", order
        assert (record := run_with_journal("lying,dead")).status == "Settled", record.outputs

    with (
        run_devnet(tmp_path / "devnet", "--block-interval-ms=100") as devnet,
        Client(devnet.genesis, devnet.urls[:1], timeout_s=60) as client,
        ThreadPoolExecutor(6) as pool,
    ):
        scenario = Scenario(devnet, client, tmp_path)
        list(pool.map(pay_new_orders, PAYING_PATHS))
        list(pool.map(cancel_orders, CANCELLING_PATHS.values()))
        hide_later_generation()

        order, directory = scenario.create_order("recent rejected row", balance=1), scenario.create_directory()
        assert (
            scenario.run_attempt(run_pay, order, "dead,honest", has_creation_time=True, directory=directory).status
            == "Failed"
        )
        scenario.settle_version_1(Transfer(order.sender, 100))
        record = scenario.run_attempt(retry_rejected, order, "dead,honest", has_creation_time=True, directory=directory)
        assert record.status == "Settled" and scenario.count_debits(order) == 1, record
