"""A restored journal pays no id again, a return finds its payment, and the queue counts only spendable funds."""

from contextlib import ExitStack

import pytest

from devnet_process import pause_nodes, run_command, run_devnet
from gateway_process import OPENING_BALANCE, create_banks, format_time, start_gateways, wait_for_lifetime
from polling import poll_until, wait_for_value

ISSUER = 10


@pytest.fixture(scope="module", name="devnet")
def provide_devnet(tmp_path_factory):
    options = ["--block-interval-ms=100", "--max-lifetime-ms=15000", "--members=1"]
    with run_devnet(tmp_path_factory.mktemp("devnet"), *options, account_count=ISSUER) as devnet:
        run_command(devnet, "membership", "propose", "perimeter", "open")
        yield devnet


@pytest.fixture(name="banks")
def provide_banks(devnet, tmp_path):
    with create_banks(devnet, tmp_path) as banks:
        yield banks


@pytest.mark.bug(1550)
def test_rejected_held_payments_stay_rejected_after_a_restore(banks, tmp_path):
    """The backup has the id `queued` in its queue, and lacks the id `resent`."""
    payer, payee = banks
    gateway = payer.gateway
    gateway.config["peers"]["acceptance_timeout_ms"] = 500
    start_gateways(payer)
    payments = [payer.build_payment(payee, name, "1500", deadline=format_time(3600)) for name in ["queued", "resent"]]
    assert gateway.post_payment(payments[0]).json()["stage"] == "queued"
    gateway.create_backup(tmp_path / "backup")
    payer.add_funds(300_000)
    assert [gateway.send_payment(payment)["reason"]["code"] for payment in payments] == ["AB05"] * 2

    gateway.config["peers"]["acceptance_timeout_ms"] = 120_000
    gateway.restart_process()
    start_gateways(payee)
    wait_for_lifetime(payer, payee)
    gateway.restore_backup(tmp_path / "backup")
    gateway.restart_process()
    statuses = [gateway.wait_for_decision("queued")["status"], gateway.post_payment(payments[1]).json().get("status")]
    if statuses[1] == "pending":
        statuses[1] = gateway.wait_for_decision("resent")["status"]
    assert "settled" not in statuses
    assert payee.get_balance() == OPENING_BALANCE


@pytest.mark.bug(1550)
def test_restored_journal_derives_the_order_of_a_held_payment_again(banks, tmp_path):
    """The statement has no entry for a rejection with AM04, so only the same order can give the same result."""
    payer, payee = banks
    gateway = payer.gateway
    gateway.config["accounts"][0]["approval_threshold"] = "100"
    start_gateways(*banks)
    gateway.create_backup(tmp_path / "without_payment")
    payment = payer.build_payment(payee, "pay-1", "1500")
    assert gateway.post_payment(payment).json()["stage"] == "awaiting_approval"
    gateway.create_backup(tmp_path / "with_payment")
    assert gateway.review_payment("pay-1", True).is_success
    rejection = gateway.wait_for_decision("pay-1")
    assert rejection["reason"]["code"] == "AM04"
    payer.add_funds(300_000)
    wait_for_lifetime(payer, payee)

    for backup_name in ["with_payment", "without_payment"]:
        gateway.restore_backup(tmp_path / backup_name)
        gateway.restart_process()
        assert gateway.post_payment(payment | {"created_at": format_time()}).json()["stage"] == "awaiting_approval"
        assert gateway.review_payment("pay-1", True).is_success
        assert gateway.wait_for_decision("pay-1") == rejection
    assert payee.get_balance() == OPENING_BALANCE


@pytest.mark.bug(1581)
def test_refused_held_return_stays_rejected_after_a_restore(banks, tmp_path):
    """The return is a lifetime old at its refusal, so a cancel with its `created_at` would leave no entry."""
    payer, payee = banks
    gateway = payee.gateway
    start_gateways(*banks)
    gateway.create_backup(tmp_path / "backup")
    payment = payee.build_return(payer, "return-1", "pay-1", "1") | {"deadline": format_time(3600)}
    wait_for_lifetime(payer, payee)
    assert gateway.send_payment(payment)["status"] == "rejected"

    gateway.restore_backup(tmp_path / "backup")
    gateway.restart_process()
    assert payer.gateway.send_payment(payer.build_payment(payee, "pay-1"))["status"] == "settled"
    wait_for_value(lambda: gateway.post_payment(payment).status_code != 503)
    assert gateway.wait_for_decision("return-1")["status"] == "rejected"
    assert payee.get_balance() == OPENING_BALANCE + 1250


@pytest.mark.bug(1551)
def test_return_directly_after_the_settlement_finds_its_payment(banks):
    payer, payee = banks
    start_gateways(*banks)
    for number in range(8):
        assert payer.gateway.send_payment(payer.build_payment(payee, f"pay-{number}"))["status"] == "settled"
        payment = payee.build_return(payer, f"return-{number}", f"pay-{number}", "1")
        wait_for_value(lambda payment=payment: payee.gateway.post_payment(payment).status_code != 503)
        answer = payee.gateway.wait_for_decision(payment["id"])
        assert answer["status"] == "settled", answer


@pytest.mark.bug(1552)
def test_queued_payment_waits_while_the_credit_is_locked(banks, devnet):
    payer, payee = banks
    account = str(payer.account)
    run_command(devnet, "account", "join", account, "--member=1", f"--key={payer.directory / 'account.key'}")
    run_command(devnet, "credit", account, f"--from={ISSUER}", "--limit=500000", f"--expires={format_time(-60)}")
    start_gateways(*banks)
    payment = payer.build_payment(payee, "pay-1", "1500", deadline=format_time(3600))
    assert payer.gateway.post_payment(payment).json()["stage"] == "queued"
    poll_until(lambda: payer.gateway.post_payment(payment).status_code == 200, 3)
    payer.add_funds(100_000)
    answer = payer.gateway.wait_for_decision("pay-1")
    assert answer["status"] == "settled", answer


@pytest.mark.bug(1553)
def test_restored_gateway_pays_once_through_a_stale_node(banks, devnet, tmp_path):
    payer, payee = banks
    gateway = payer.gateway
    start_gateways(*banks)
    gateway.create_backup(tmp_path / "backup")
    payment = payer.build_payment(payee, "pay-1", deadline=format_time(3600))
    # Node 3 misses the payment, and is then the only node that answers.
    with ExitStack() as partition:
        with pause_nodes(devnet, 3):
            first_answer = gateway.send_payment(payment)
            assert first_answer["status"] == "settled"
            wait_for_lifetime(payer, payee)
            gateway.restore_backup(tmp_path / "backup")
            partition.enter_context(pause_nodes(devnet, 0, 1, 2))
        gateway.start_process()
        assert not poll_until(gateway.is_ready, 15)
        assert gateway.post_payment(payment).json()["code"] == "unavailable"
    wait_for_value(gateway.is_ready)
    second_answer = gateway.send_payment(payment)
    assert (second_answer, payee.get_balance()) == (first_answer, OPENING_BALANCE + 1250)


@pytest.mark.bug(3522)
def test_restored_journals_do_not_return_a_payment_twice(banks, tmp_path):
    payer, payee = banks
    start_gateways(*banks)
    assert payer.gateway.send_payment(payer.build_payment(payee, "pay-1", "100"))["status"] == "settled"
    payee.gateway.wait_for_incoming(payer.bic, "pay-1")
    for bank in banks:
        bank.gateway.copy_journal(tmp_path / f"backup-{bank.bic}")
    first, second = (payee.build_return(payer, name, "pay-1", "60") for name in ["return-1", "return-2"])
    assert payee.gateway.send_payment(first)["status"] == "settled"
    for bank in banks:
        bank.gateway.restore_backup(tmp_path / f"backup-{bank.bic}")
        bank.gateway.restart_process()
    assert payee.gateway.post_payment(second).json().get("code") == "cannot_exclude"
    assert payee.gateway.send_payment(first)["status"] == "settled"
    assert payee.gateway.send_payment(payee.build_return(payer, "return-2", "pay-1", "60"))["reason"]["code"] == "AM09"
    assert payee.get_balance() == OPENING_BALANCE + 4000


@pytest.mark.bug(3523)
def test_paid_head_of_a_restored_queue_needs_no_funds(banks, tmp_path):
    payer, payee = banks
    start_gateways(*banks)
    gateway = payer.gateway
    large, small = (payer.build_payment(payee, name, name, deadline=format_time(3600)) for name in ["1500", "1"])
    assert gateway.post_payment(large).json()["stage"] == "queued"
    gateway.copy_journal(tmp_path / "backup")
    payer.add_funds(100_000)
    status = gateway.wait_for_decision("1500")
    gateway.restore_backup(tmp_path / "backup")
    gateway.restart_process()
    assert gateway.send_payment(small)["status"] == "settled"
    assert gateway.wait_for_decision("1500") == status
