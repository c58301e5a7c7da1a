"""Currencies, message hashes, linked returns and offsets, inside a closed perimeter and with members' tokens."""

import json
import shutil
import ssl
import threading
from datetime import datetime

import httpx
import pytest

from gateway_messages import build_pacs008, build_transfer, read_amount, reconcile_statement, send_message
from gateway_process import (
    OPENING_BALANCE,
    create_banks,
    format_time,
    run_member_devnet,
    run_qledger,
    run_webhook,
    start_gateways,
)
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug


@pytest.fixture(scope="module", name="devnet")
def provide_devnet(tmp_path_factory):
    with run_member_devnet(tmp_path_factory.mktemp("devnet"), "--block-interval-ms=100") as devnet:
        yield devnet


@pytest.fixture(name="banks")
def provide_banks(devnet, tmp_path):
    with create_banks(devnet, tmp_path, has_members=True) as banks:
        yield banks


def queue_payment(payer, payee, payment_id, amount, **fields):
    payment = payer.build_payment(payee, payment_id, amount, deadline=format_time(3600), **fields)
    assert payer.gateway.post_payment(payment).json()["stage"] == "queued"
    return payment


def test_each_currency_has_its_account_and_decimals(banks):
    payer, payee = banks
    start_gateways(*banks)
    start = format_time()
    transfers = [("euro", "1.25", "EUR"), ("dinar", "1.005", "KWD"), ("cent", "1.005", "EUR"), ("yen", "1", "JPY")]
    message = build_pacs008(*(build_transfer(payer, payee, *transfer) for transfer in transfers))
    wait_for_value(lambda: all(status != "PDNG" for _, status, _ in send_message(payer.gateway, message)))
    assert [code or status for _, status, code in send_message(payer.gateway, message)] == [
        "ACSC",
        "ACSC",
        "CH20",
        "AM03",
    ]
    assert [payee.get_balance(currency) - OPENING_BALANCE for currency in ["EUR", "KWD"]] == [125, 1005]
    _, entries, closing = reconcile_statement(payee.gateway, start, format_time(), "KWD")
    assert ([entry.findtext(".//TxId") for entry in entries], str(closing)) == (["dinar"], "101.005")
    wrong_return = payee.build_return(payer, "return-1", "dinar", "1")
    assert payee.gateway.send_payment(wrong_return)["reason"]["code"] == "NOOR"

    # The other currency has another sender, so only the statement excludes a second payment.
    payer.gateway.kill_process()
    shutil.rmtree(payer.gateway.data_directory)
    start_gateways(payer)
    response = payer.gateway.post_payment(payer.build_payment(payee, "dinar", "1"))
    assert response.json()["code"] == "id_reused"


def get_status_text(gateway):
    try:
        return gateway.http.get("/v1/status").text
    except httpx.TransportError:
        return ""


@pytest.mark.parametrize(("old", "new"), [("KWD = 3", "KWD = 2"), ("KWD", "BHD")])
def test_directory_that_contradicts_the_ledger_takes_no_payment(banks, old, new):
    payer, payee = banks
    path = payer.directory.parent / "directory.toml"
    path.write_text(path.read_text().replace(old, new))
    payer.gateway.config["accounts"][1]["currency"] = new[:3]
    payer.gateway.start_process()
    wait_for_value(lambda: "holds KWD with scale 3" in get_status_text(payer.gateway))
    assert payer.gateway.post_payment(payer.build_payment(payee, "pay-1", currency=new[:3])).status_code == 503


def test_payment_commits_to_its_message_and_a_return_names_its_payment(banks, devnet, tmp_path):
    payer, payee = banks
    start_gateways(*banks)
    status = payer.gateway.send_payment(payer.build_payment(payee, "pay-1", remittance="Invoice 7"))
    transaction_id = status["receipt"]["transaction_id"]
    commitment = payee.gateway.wait_for_incoming(payer.bic, "pay-1")["commitment"]
    assert commitment["is_verified"] is True
    parties = [["Müller & Söhne", payer.iban], [None, payee.iban]]
    expected = [payer.bic, "pay-1", payee.bic, "EUR", "1250", *parties, None, "Invoice 7", None]
    assert json.loads(commitment["message"]) == expected
    (message_path := tmp_path / "message").write_text(commitment["message"], encoding="utf-8")
    arguments = transaction_id, message_path, "--salt", commitment["salt"], "--devnet", devnet.directory
    assert "It commits to the message" in run_qledger("message", "verify", *arguments)

    status = payee.gateway.send_payment(payee.build_return(payer, "return-1", "pay-1", "2"))
    output = run_qledger("receipt", status["receipt"]["transaction_id"], "--devnet", devnet.directory)
    assert f"It returns 200 of the 1250 that {transaction_id} paid" in output
    assert payer.gateway.wait_for_incoming(payee.bic, "return-1")["commitment"]["is_verified"] is True


def send_offer(payer, payee, payment, offset_ms=0):
    """Offer `payment` with a salt that the payer's gateway does not derive, and return the verdict."""
    context = ssl.create_default_context(cafile=payee.directory / "peer.crt")
    context.load_cert_chain(payer.directory / "peer.crt", payer.directory / "peer.key")
    account = json.loads(run_qledger("balance", payer.account, "--json", "--devnet", payer.devnet.directory))
    offer = {
        "instruction": payment,
        "transfer": {"from": payer.account, "to": payee.account, "amount": 1250},
        "created_ms": round(datetime.fromisoformat(payment["created_at"]).timestamp() * 1000) + offset_ms,
        "salt": "11" * 32,
        "key": account["key"],
    }
    url = f"https://{payee.gateway.config['peers']['listen_address']}/v1/offers"
    return httpx.post(url, json=[offer], verify=context, timeout=60).json()[0]


@pytest.mark.bug(3612, 3613)
def test_repeated_offer_replaces_the_salt_unless_its_time_is_invalid(banks):
    payer, payee = banks
    start_gateways(*banks)
    payment = payer.build_payment(payee, "pay-1")
    assert send_offer(payer, payee, payment, offset_ms=-2000)["accepted"]
    verdict = send_offer(payer, payee, payment, offset_ms=365 * 86_400_000)
    assert not verdict["accepted"] and "ahead of the payee's clock" in verdict["reason"]["message"], verdict
    assert payer.gateway.send_payment(payment)["status"] == "settled"
    commitment = payee.gateway.wait_for_incoming(payer.bic, "pay-1")["commitment"]
    assert commitment["is_verified"] and commitment["salt"] != "11" * 32, commitment


@pytest.mark.bug(3521)
def test_restored_payee_settles_an_offer_that_comes_after_its_credit(banks, tmp_path):
    payer, payee = banks
    start_gateways(*banks)
    payee.gateway.copy_journal(tmp_path / "backup")
    status = payer.gateway.send_payment(payment := payer.build_payment(payee, "pay-1"))
    payee.gateway.restore_backup(tmp_path / "backup")
    payee.gateway.restart_process()
    wait_for_value(lambda: '"12.50"' in payee.gateway.http.get("/v1/accounts/EUR/entries").text)
    assert send_offer(payer, payee, payment)["accepted"]
    incoming = payee.gateway.wait_for_incoming(payer.bic, "pay-1")["status"]
    assert (incoming["status"], incoming["receipt"]) == ("settled", status["receipt"])


@pytest.mark.bug(3622)
@mark_known_bug(3622, is_strict=True)
@pytest.mark.extended("waits for a result that never comes")
def test_restored_payee_settles_an_offer_after_a_rotation_of_the_payers_key(banks, tmp_path):
    payer, payee = banks
    start_gateways(*banks)
    payee.gateway.copy_journal(tmp_path / "backup")
    payer.gateway.send_payment(payment := payer.build_payment(payee, "pay-1"))
    run_qledger("key", "generate", payer.directory / "next.key")
    keys = "--key", payer.directory / "account.key", "--new-key", payer.directory / "next.key"
    run_qledger("account", "rotate-key", payer.account, *keys, "--devnet", payer.devnet.directory)
    payer.gateway.config["accounts"][0]["key"] = "next.key"
    payer.gateway.restart_process()
    payee.gateway.restore_backup(tmp_path / "backup")
    payee.gateway.restart_process()
    wait_for_value(lambda: '"12.50"' in payee.gateway.http.get("/v1/accounts/EUR/entries").text)
    assert send_offer(payer, payee, payment)["accepted"]
    path = f"/v1/incoming-payments/{payer.bic}/pay-1"
    with check_regression():
        assert poll_until(lambda: payee.gateway.http.get(path).json()["status"]["status"] == "settled", 30)


def test_payee_detects_a_transfer_that_commits_to_another_salt(banks):
    payer, payee = banks
    start_gateways(*banks)
    payment = payer.build_payment(payee, "pay-1")
    assert send_offer(payer, payee, payment)["accepted"]
    assert payer.gateway.send_payment(payment)["status"] == "settled"
    incoming = payee.gateway.wait_for_incoming(payer.bic, "pay-1")
    assert (incoming["status"]["status"], incoming["commitment"]["is_verified"]) == ("settled", False)


def test_mutual_queues_settle_in_one_net_group(banks):
    """Each bank has 1,000.00. `excess` would leave bank A short, and `smaller` must not pass it."""
    first, second = banks
    start_gateways(*banks)
    start = format_time()
    amounts = {"a-1": "5000", "a-2": "4500", "excess": "3000", "smaller": "1"}
    for index, (payment_id, amount) in enumerate(amounts.items()):
        queue_payment(first, second, payment_id, amount, priority=-index)
    queue_payment(second, first, "b-1", "9000")
    heights = set()
    for payer, payee, payment_id in [(first, second, "a-1"), (first, second, "a-2"), (second, first, "b-1")]:
        status = payer.gateway.wait_for_decision(payment_id)
        assert status["status"] == "settled", status
        assert payee.gateway.wait_for_incoming(payer.bic, payment_id)["status"] == status
        heights.add(status["receipt"]["height"])
    assert len(heights) == 1
    held = first.gateway.http.get("/v1/held-payments").json()
    assert [view["instruction"]["id"] for view in held] == ["excess", "smaller"]
    _, entries, closing = reconcile_statement(first.gateway, start, format_time())
    booked = [(entry.findtext(".//TxId"), read_amount(entry)) for entry in entries]
    assert (booked, closing) == ([("b-1", 9000), ("a-1", -5000), ("a-2", -4500)], 500)
    assert second.gateway.send_payment(second.build_return(first, "return-1", "a-1", "1"))["status"] == "settled"


def replace_journal(gateway, source_directory, target_directory):
    gateway.kill_process()
    shutil.rmtree(target_directory, ignore_errors=True)
    shutil.copytree(source_directory, target_directory)


def test_restored_journal_finds_the_result_of_an_offset(banks, tmp_path):
    """A leg that the ledger rejects has no entry, so only the offset marker gives its order again."""
    first, second = banks
    start_gateways(*banks)
    gateway, backup_directory = first.gateway, tmp_path / "backup"
    replace_journal(gateway, gateway.data_directory, backup_directory)
    gateway.restart_process()
    payments = [queue_payment(first, second, "settled", "5000")]
    queue_payment(second, first, "b-1", "5000")
    statuses = [gateway.wait_for_decision("settled")]
    second.gateway.wait_for_decision("b-1")
    freeze_options = second.account, "--from=1", "--devnet", first.devnet.directory
    run_qledger("account", "freeze", *freeze_options)
    payments.append(queue_payment(first, second, "rejected", "5000"))
    queue_payment(second, first, "b-2", "5000")
    statuses.append(gateway.wait_for_decision("rejected"))
    assert [status["status"] for status in statuses] == ["settled", "rejected"]
    assert second.gateway.wait_for_decision("b-2")["status"] == "rejected"
    run_qledger("account", "unfreeze", *freeze_options)

    first.issue_funds("EUR", 2_000_000)
    replace_journal(gateway, backup_directory, gateway.data_directory)
    gateway.restart_process()
    assert [gateway.send_payment(payment | {"created_at": format_time()}) for payment in payments] == statuses
    assert second.get_balance() == OPENING_BALANCE
    # The order had the time of the offset marker, so no release marker followed it.
    entries = gateway.http.get("/v1/accounts/EUR/entries").json()["entries"]
    assert entries[-1]["operation"] == "fund"


def test_offset_continues_after_a_crash_of_the_responding_gateway(banks):
    first, second = banks
    is_offered = threading.Event()

    def accept_and_crash(views):
        """Bank B offers its leg after both banks have released theirs."""
        if not is_offered.is_set():
            second.gateway.kill_process()
            is_offered.set()
        return 200, [{"id": view["instruction"]["id"], "accepted": True} for view in views]

    with run_webhook(accept_and_crash) as url:
        first.gateway.config["webhooks"] = {"acceptance_url": url, "token_file": "webhook.token"}
        start_gateways(*banks)
        queue_payment(second, first, "b-1", "5000")
        queue_payment(first, second, "a-1", "5001")
        wait_for_value(is_offered.is_set)
        second.gateway.restart_process()
        assert first.gateway.wait_for_decision("a-1")["status"] == "settled"
        assert second.gateway.wait_for_decision("b-1")["status"] == "settled"
    assert second.get_balance() == OPENING_BALANCE + 100


@pytest.mark.extended("waits for the timeout of an offset")
def test_offset_that_the_initiator_abandons_ends_with_transfers(banks):
    first, second = banks
    is_offered = threading.Event()

    def accept_and_crash(views):
        """Bank B offers its leg after both banks have released theirs."""
        if not is_offered.is_set():
            first.gateway.kill_process()
            is_offered.set()
        return 200, [{"id": view["instruction"]["id"], "accepted": True} for view in views]

    with run_webhook(accept_and_crash) as url:
        first.gateway.config["webhooks"] = {"acceptance_url": url, "token_file": "webhook.token"}
        for bank in banks:
            bank.gateway.config["peers"]["acceptance_timeout_ms"] = 20_000
        start_gateways(*banks)
        queue_payment(first, second, "a-1", "5000")
        queue_payment(second, first, "b-1", "5000")
        wait_for_value(is_offered.is_set)
        first.gateway.restart_process()
        for payer, payee, payment_id in [(first, second, "a-1"), (second, first, "b-1")]:
            status = payer.gateway.wait_for_decision(payment_id)
            assert status["reason"]["code"] == "AM04"
            assert payee.gateway.wait_for_incoming(payer.bic, payment_id)["status"] == status
    assert first.get_balance() == OPENING_BALANCE
