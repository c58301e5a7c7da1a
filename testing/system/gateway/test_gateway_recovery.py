"""An id is paid at most once while gateways, journals and validators fail."""

import itertools
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import pytest

from devnet_process import pause_nodes, run_devnet
from gateway_fixtures import provide_banks, provide_devnet, provide_postgres  # noqa: F401
from gateway_messages import (
    build_pacs008,
    build_pacs028,
    build_transfer,
    read_amount,
    reconcile_statement,
    send_message,
)
from gateway_process import OPENING_BALANCE, create_banks, format_time, start_gateways
from polling import wait_for_value
from ports import find_free_port


def test_payment_stays_pending_in_a_halt_and_settles_after_a_restart(banks, devnet):
    payer, payee = banks
    start_gateways(*banks)
    with pause_nodes(devnet, 0, 1, 2, 3):
        message = build_pacs008(build_transfer(payer, payee, "pay-1"))
        assert send_message(payer.gateway, message, wait_ms=500) == [("pay-1", "PDNG", None)]
        payer.gateway.kill_process()
        payer.gateway.start_process()

        def inquire_status():
            with suppress(httpx.TransportError):
                return payer.gateway.http.get("/v1/payments/pay-1", params={"wait_ms": 0}).json()

        assert wait_for_value(inquire_status)["status"] == "pending"
        # This process cannot know yet whether its journal is complete.
        response = payer.gateway.post_payment(payer.build_payment(payee, "pay-2"))
        assert response.status_code == 503 and "cannot yet exclude" in response.text
    assert payee.gateway.wait_for_incoming(payer.bic, "pay-1")["status"]["status"] == "settled"
    assert send_message(payer.gateway, build_pacs028("pay-1")) == [("pay-1", "ACSC", None)]
    assert payee.get_balance() == OPENING_BALANCE + 1250


def list_entries_through(gateway, payment_id):
    entries = gateway.http.get("/v1/accounts/EUR/entries").raise_for_status().json()["entries"]
    return entries[-1].get("instruction", {}).get("id") == payment_id and entries


def test_lost_or_restored_journal_pays_nothing_twice_after_the_ledger_forgets(tmp_path):
    options = ["--block-interval-ms=100", "--max-lifetime-ms=15000"]
    with run_devnet(tmp_path / "devnet", *options, account_count=10) as devnet, create_banks(devnet, tmp_path) as banks:
        payer, payee = banks
        gateway = payer.gateway
        gateway.config["accounts"][0]["approval_threshold"] = "100"
        start_gateways(*banks)
        assert not gateway.is_fencing()
        held, unreviewed = (payer.build_payment(payee, payment_id, "200") for payment_id in ["held", "unreviewed"])
        assert gateway.post_payment(held).status_code == gateway.post_payment(unreviewed).status_code == 202
        gateway.kill_process()
        shutil.copytree(gateway.data_directory, tmp_path / "backup")
        gateway.restart_process()
        paid = payer.build_payment(payee, "paid")
        assert gateway.review_payment("held", True).is_success
        answers = [gateway.send_payment(payment) for payment in [paid, held]]
        assert [answer["status"] for answer in answers] == ["settled"] * 2
        payee.gateway.send_payment(payee.build_payment(payer, "drain", "1"))
        unfunded = payee.build_payment(payer, "unfunded", "5000")
        rejection = payee.gateway.send_payment(unfunded)
        payee.add_funds(500_000)

        # The ledger has forgotten the earlier orders once an order of a later second expires.
        probe_time, probe_numbers = format_time(1), itertools.count()

        def is_probe_expired():
            probe = payee.build_payment(payer, f"probe-{next(probe_numbers)}", "0.01", created_at=probe_time)
            return payee.gateway.send_payment(probe)["status"] == "rejected"

        wait_for_value(is_probe_expired)
        balance = payer.get_balance()

        def replace_journals(backup):
            for bank in banks:
                bank.gateway.kill_process()
                shutil.rmtree(bank.gateway.data_directory)
            if backup:
                shutil.copytree(backup, gateway.data_directory)
            start_gateways(*banks)

        replace_journals(tmp_path / "backup")
        assert gateway.review_payment("held", True).json() == answers[1]
        assert gateway.send_payment(paid) == answers[0]

        replace_journals(None)
        assert gateway.wait_for_decision("paid") == answers[0]
        response = gateway.post_payment(paid | {"amount": "1", "created_at": format_time()})
        assert response.json()["code"] == "id_reused"
        assert [gateway.send_payment(payment | {"created_at": format_time()}) for payment in [paid, held]] == answers
        assert gateway.post_payment(unreviewed).json()["code"] == "cannot_exclude"

        assert payee.gateway.send_payment(unfunded) == rejection

        # Bug 1601: any id may be that of an open order, until the ledger proves that those have expired.
        assert gateway.send_payment(payer.build_payment(payee, "fenced", "1"))["status"] == "settled"
        wait_for_value(lambda: not gateway.is_fencing())
        assert gateway.send_payment(payer.build_payment(payee, "unfenced", "1"))["status"] == "settled"
        entries = wait_for_value(lambda: list_entries_through(gateway, "unfenced"))
        assert [entry["operation"] for entry in entries[-3:]] == ["cancel", "transfer", "transfer"]
        balance -= 200

        gateway.config["accounts"][0]["start_after_entry"] = next(
            entry["number"] for entry in entries if entry["receipt"] == answers[0]["receipt"]
        )
        replace_journals(None)
        assert gateway.post_payment(paid).json()["code"] == "cannot_exclude"
        assert payer.get_balance() == balance


@pytest.mark.parametrize("has_backup", [False, True], ids=["lost", "restored"])
def test_lost_or_restored_journal_returns_the_first_rejection(banks, tmp_path, has_backup):
    payer, payee = banks
    start_gateways(*banks)
    if has_backup:
        for bank in banks:
            bank.gateway.create_backup(tmp_path / f"backup-{bank.bic}")
    payment = payer.build_payment(payee, "pay-1", "5000")
    rejection = payer.gateway.send_payment(payment)
    payer.add_funds(500_000)
    for resend in [payment, payment | {"created_at": format_time(1)}]:
        for bank in banks:
            bank.gateway.kill_process()
            shutil.rmtree(bank.gateway.data_directory)
            if has_backup:
                shutil.copytree(tmp_path / f"backup-{bank.bic}", bank.gateway.data_directory)
        start_gateways(*banks)
        assert payer.gateway.send_payment(resend) == rejection
    assert payee.get_balance() == OPENING_BALANCE


@pytest.mark.bug(1601)
@pytest.mark.parametrize("banks", ["postgres"], indirect=True)
def test_running_gateway_sends_fences_after_its_database_was_restarted(banks, postgres):
    """The server may have been replaced by a replica that lacks the last commits."""
    start_gateways(banks[0])
    postgres.crash_server()
    postgres.start_server()
    wait_for_value(banks[0].gateway.is_ready)
    assert banks[0].gateway.is_fencing()


@pytest.mark.parametrize("banks", ["postgres"], indirect=True)
def test_both_banks_reconcile_after_crashes_under_load(banks, devnet, postgres):
    """Each payment goes to both instances of its bank at once, with different creation times."""
    for bank in banks:
        bank.add_instance(find_free_port())
    start_gateways(*banks)
    start, is_finished, answers = format_time(), threading.Event(), {}

    def send_until_decided(instance, payment):
        def get_decision():
            with suppress(httpx.TransportError):
                response = instance.post_payment(payment | {"created_at": format_time()}, wait_ms=2000)
                assert response.status_code in (200, 202, 503), response.text
                return response.status_code == 200 and response.json()

        return wait_for_value(get_decision)

    def send_payments(worker_index):
        generator, (payer, payee) = random.Random(worker_index), banks[:: 1 if worker_index % 2 else -1]
        with ThreadPoolExecutor(2) as pool:
            for number in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
                amount = "9999" if number % 5 == 4 else f"0.{generator.randint(10, 99)}"
                payment = payer.build_payment(payee, f"pay-{worker_index}-{number}", amount)
                first, second = pool.map(send_until_decided, payer.instances, [payment] * 2)
                assert first == second
                answers[payment["id"]] = (payer, payee, first)

    def wait_for_progress():
        answer_count = len(answers)
        wait_for_value(lambda: len(answers) >= answer_count + 16 or any(worker.done() for worker in workers))

    with ThreadPoolExecutor(12) as pool:
        workers = [pool.submit(send_payments, worker_index) for worker_index in range(12)]
        try:
            for instance in [instance for bank in banks for instance in bank.instances]:
                wait_for_progress()
                instance.restart_process()
            wait_for_progress()
            postgres.crash_server()
            postgres.start_server()
            wait_for_progress()
            with pause_nodes(devnet, 0):
                banks[0].gateway.kill_process()
                banks[0].gateway.start_process()
                postgres.crash_server()
                postgres.start_server()
            banks[0].gateway.restart_process()
            wait_for_progress()
        finally:
            is_finished.set()
        for worker in workers:
            worker.result()

    for payment_id, (payer, payee, status) in answers.items():
        assert status["status"] == "settled" or status["reason"]["code"] == "AM04"
        assert payee.gateway.wait_for_incoming(payer.bic, payment_id)["status"] == status
    settled_ids = sorted(payment_id for payment_id, (*_, status) in answers.items() if status["status"] == "settled")
    for bank in banks:
        opening, entries, closing = reconcile_statement(bank.instances[1], start, format_time())
        assert sorted(entry.findtext(".//TxId") for entry in entries) == settled_ids
        assert (opening * 100, closing * 100) == (OPENING_BALANCE, bank.get_balance())
        assert all((read_amount(entry) < 0) == (answers[entry.findtext(".//TxId")][0] is bank) for entry in entries)
