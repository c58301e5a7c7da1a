"""What a bank's systems see of two running gateways."""

import json
import re
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from decimal import Decimal
from http.client import HTTPSConnection

import httpx
import pytest
from openapi_spec_validator import validate

from devnet_process import find_program, require_program, skip_test
from gateway_fixtures import provide_banks, provide_devnet, provide_postgres  # noqa: F401
from gateway_messages import (
    build_pacs004,
    build_pacs008,
    build_pacs028,
    build_transfer,
    find_schema,
    parse_document,
    parse_response,
    reconcile_statement,
    send_message,
)
from gateway_process import (
    OPENING_BALANCE,
    build_headers,
    build_iban,
    format_time,
    generate_certificate,
    run_qledger,
    run_webhook,
    start_gateways,
    write_toml,
)
from polling import wait_for_value

both_journals = pytest.mark.parametrize("banks", ["sqlite", "postgres"], indirect=True)


def get_code(status):
    return status["reason"]["code"] if status["status"] == "rejected" else status["status"]


@both_journals
def test_resent_id_returns_its_first_answer(banks, devnet):
    payer, payee = banks
    start_gateways(*banks)
    payment = payer.build_payment(payee, "pay-1", remittance="Invoice 7")
    first = payer.gateway.send_payment(payment)
    assert first["status"] == "settled"
    output = run_qledger("receipt", first["receipt"]["transaction_id"], "--devnet", devnet.directory)
    assert f"settled in block {first['receipt']['height']}" in output
    incoming = payee.gateway.wait_for_incoming(payer.bic, "pay-1")
    assert (incoming["status"], incoming["instruction"]) == (first, payment)

    assert payer.gateway.send_payment(payment | {"created_at": format_time(), "amount": "12.5"}) == first
    for change in [{"amount": "12.51"}, {"currency": "USD"}, {"remittance": "Invoice 8"}]:
        response = payer.gateway.post_payment(payment | change)
        assert (response.status_code, response.json()["code"]) == (409, "id_reused")

    unfunded = payer.build_payment(payee, "pay-2", "5000")
    rejection = payer.gateway.send_payment(unfunded)
    assert get_code(rejection) == "AM04" and rejection["receipt"]
    assert payee.gateway.wait_for_incoming(payer.bic, "pay-2")["status"] == rejection
    payer.add_funds(500_000)
    payer.gateway.restart_process()
    assert [payer.gateway.send_payment(resend) for resend in [payment, unfunded]] == [first, rejection]
    assert payee.get_balance() == OPENING_BALANCE + 1250


def test_invalid_payment_is_refused_with_its_cause(banks):
    payer, payee = banks
    start_gateways(*banks)
    rejections = [
        ({"creditor": {"iban": payee.iban[:-1] + "2"}}, "AC03", "wrong check digits"),
        ({"debtor": {"iban": payer.iban[:-1] + "2"}}, "AC02", "wrong check digits"),
        ({"debtor": {"iban": payee.iban}}, "RC03", "expected BNKADEFF"),
        ({"creditor": {"iban": build_iban("300000000000000001")}}, "CNOR", "no bank in the directory"),
        ({"creditor": {"iban": payee.iban, "bic": payer.bic}}, "RC04", "the IBAN belongs to BNKBDEFF"),
        ({"creditor": {"iban": payer.iban}}, "AG03", "both at BNKADEFF"),
        ({"currency": "USD"}, "AM03", 'currency "USD"'),
        ({"amount": "1.005"}, "CH20", "3 decimals, but EUR has 2"),
        ({"amount": "1,50"}, "AM12", "only digits"),
        ({"amount": "0"}, "AM01", "is zero"),
        ({"created_at": format_time(-7200)}, "AB03", "expired"),
        ({"deadline": format_time(-1)}, "TM01", "had passed"),
    ]
    for index, (change, code, cause) in enumerate(rejections):
        status = payer.gateway.send_payment(payer.build_payment(payee, f"pay-{index}") | change)
        assert get_code(status) == code and cause in status["reason"]["message"], status
    for change, cause in [
        ({"id": "x" * 36}, "36 characters"),
        ({"amount": 12.5}, "expected a string"),
        ({"created_at": "2027-01-01T10:00:00"}, "UTC offset"),
        ({"created_at": format_time(3600)}, "ahead of the gateway's clock"),
        ({"remittance": "a\0b"}, "control character"),
        ({"ammount": "1"}, "unknown field"),
    ]:
        response = payer.gateway.post_payment(payer.build_payment(payee, "malformed") | change)
        assert response.status_code == 400 and cause in response.json()["message"], response.text
    assert payer.gateway.http.get("/v1/payments/malformed").status_code == 404
    assert payer.get_balance() == OPENING_BALANCE


def test_every_route_needs_a_token_and_only_a_payer_pays(banks):
    payer, payee = banks
    start_gateways(payer)
    document = httpx.get(payer.gateway.http.base_url.join("/openapi.json")).json()
    validate(document)
    for path, operations in document["paths"].items():
        for method in operations:
            response = payer.gateway.http.request(method, path, headers={"Authorization": "Bearer wrong"})
            assert response.status_code == 401, path
    for role in ["approver", "reader"]:
        for path, content in [
            ("/v1/payments", json.dumps(payer.build_payment(payee, "pay-1"))),
            ("/v1/iso20022", build_pacs008(build_transfer(payer, payee, "pay-1"))),
        ]:
            assert payer.gateway.http.post(path, content=content, headers=build_headers(role)).status_code == 403


def test_gateway_serves_tls_and_signs_in_a_pkcs11_token(banks, devnet, monkeypatch):
    payer, payee = banks
    (payer.directory / "softhsm.conf").write_text(f"directories.tokendir = {payer.directory / 'hsm'}\n")
    (payer.directory / "hsm").mkdir()
    (pin_path := payer.directory / "pin").touch(mode=0o600)
    pin_path.write_text("1234")
    monkeypatch.setenv("SOFTHSM2_CONF", str(payer.directory / "softhsm.conf"))
    options = "--init-token --free --label bank --pin 1234 --so-pin 5678"
    subprocess.run([require_program("softhsm2-util"), *options.split()], check=True)
    uri = f"pkcs11:token=bank;object=account?module-path=/usr/lib/softhsm/libsofthsm2.so&pin-source={pin_path}"
    run_qledger("key", "generate", uri)
    keys = ["--key", payer.directory / "account.key", "--new-key", uri]
    run_qledger("account", "rotate-key", payer.account, *keys, "--devnet", devnet.directory)
    generate_certificate(payer.directory, "api")
    gateway = payer.gateway
    gateway.config["accounts"][0]["key"] = uri
    gateway.config["api"] |= {"tls_certificate": "api.crt", "tls_key": "api.key"}
    context = ssl.create_default_context(cafile=payer.directory / "api.crt")
    url = gateway.http.base_url.copy_with(scheme="https")
    gateway.http = httpx.Client(base_url=url, headers=gateway.http.headers, verify=context, timeout=60)
    start_gateways(*banks)
    assert gateway.send_payment(payer.build_payment(payee, "pay-1"))["status"] == "settled"


def check_start_failure(gateway, change, cause):
    write_toml(gateway.config_path, gateway.config | change)
    command = [find_program("qledger"), "gateway", "--config", gateway.config_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and cause in result.stderr, result.stderr


def test_unsafe_configuration_is_refused(banks):
    gateway = banks[0].gateway
    for change, cause in [
        ({"api": gateway.config["api"] | {"listen_address": "0.0.0.0:0"}}, "api.tls_certificate"),
        ({"webhooks": {"credit_url": "http://bank.invalid/"}}, "must use https"),
        ({"peers": gateway.config["peers"] | {"tls_certificate": "../BNKBDEFF/peer.crt"}}, "does not list"),
        ({"accounts": []}, "0 [[accounts]] tables"),
        ({"listen": 1}, "unknown field `listen`"),
    ]:
        check_start_failure(gateway, change, cause)


@pytest.mark.parametrize("banks", ["postgres"], indirect=True)
def test_postgres_journal_needs_its_certificate_and_its_bank(banks, postgres):
    payer, payee = banks
    url_path = payer.directory / "postgres.url"
    url_path.write_text(url_path.read_text() + "?sslmode=require")
    payer.gateway.config["postgres"] |= {"ca_certificate": str(postgres.directory / "server.crt")}
    start_gateways(payer)
    payer.gateway.kill_process()
    check_start_failure(
        payer.gateway, {"postgres": {"url_file": "postgres.url", "ca_certificate": "peer.crt"}}, "certificate"
    )
    other_journal = payer.gateway.config["postgres"] | {"url_file": str(url_path)}
    check_start_failure(payee.gateway, {"postgres": other_journal}, 'bic: "BNKADEFF" }, expected')


def test_pacs008_gets_a_status_for_each_transaction(banks):
    payer, payee = banks
    start_gateways(*banks)
    transfers = [("pay-1", "12.50"), ("pay-2", "1.005"), ("pay-3", "5000"), ("pay-1", "12.50"), ("pay-1", "13")]
    message = build_pacs008(*(build_transfer(payer, payee, *transfer) for transfer in transfers))
    parse_document(message.encode())
    expected = [("pay-1", "ACSC", None), ("pay-2", "RJCT", "CH20"), ("pay-3", "RJCT", "AM04")]
    assert send_message(payer.gateway, message) == [*expected, expected[0], ("pay-1", "RJCT", "AM05")]
    inquiry = build_pacs028("pay-1", "pay-2", "pay-3", "pay-4")
    parse_document(inquiry.encode())
    assert send_message(payer.gateway, inquiry) == [*expected, ("pay-4", "PDNG", "NOOR")]
    assert (
        "<TwnNm>Köln</TwnNm>" in payee.gateway.wait_for_incoming(payer.bic, "pay-1")["instruction"]["transaction_xml"]
    )

    clean = build_pacs008(build_transfer(payer, payee, "pay-1"))
    prefixed = re.sub(r"<(/?)(?=\w)", r"<\1ns2:", clean).replace("xmlns=", "xmlns:ns2=")
    for saved in [clean.encode("utf-8-sig"), clean.encode("utf-16"), f"<Envelope>{prefixed}</Envelope>"]:
        assert send_message(payer.gateway, saved) == expected[:1]
    response = payer.gateway.http.post("/v1/iso20022", content="<!DOCTYPE a []>" + clean)
    assert response.status_code == 400 and "DTD" in response.text
    assert payee.get_balance() == OPENING_BALANCE + 1250


@pytest.mark.parametrize("name", ["camt.053.001.08", "camt.054.001.08", "pacs.008.001.08"])
def test_schema_validator_is_active(name):
    if not find_schema(name):
        skip_test(f"QLEDGER_ISO20022_SCHEMAS has no {name}.xsd; scripts/test installs it")
    with pytest.raises(AssertionError, match="Missing child element"):
        parse_document(f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{name}"/>'.encode())


def test_payee_decides_before_settlement(banks):
    payer, payee = banks
    balances = []

    def decide_payments(views):
        balances.append(payee.get_balance())
        refusal = {"accepted": False, "reason": {"code": "AC04", "message": "closed account"}}
        ids = [view["instruction"]["id"] for view in views]
        return 200, [{"id": id_} | (refusal if id_ == "refused" else {"accepted": True}) for id_ in ids]

    with run_webhook(decide_payments) as url:
        payee.gateway.config["webhooks"] = {"acceptance_url": url, "token_file": "webhook.token"}
        start_gateways(*banks)
        refusal = payer.gateway.send_payment(payer.build_payment(payee, "refused"))
        assert refusal["reason"] == {"code": "AC04", "message": "closed account"} and refusal["receipt"]
        assert payee.gateway.wait_for_incoming(payer.bic, "refused")["status"]["reason"] == refusal["reason"]
        assert get_code(payer.gateway.send_payment(payer.build_payment(payee, "accepted"))) == "settled"
    assert set(balances) == {OPENING_BALANCE}

    payer.gateway.config["peers"]["acceptance_timeout_ms"] = 500
    payer.gateway.restart_process()
    assert get_code(payer.gateway.send_payment(payer.build_payment(payee, "no-webhook"))) == "AB05"
    payee.gateway.kill_process()
    assert get_code(payer.gateway.send_payment(payer.build_payment(payee, "no-gateway"))) == "AB05"
    assert payee.get_balance() == OPENING_BALANCE + 1250


def test_peer_cannot_hold_unbounded_requests_open(banks):
    payer, payee = banks
    start_gateways(payee)
    context = ssl.create_default_context(cafile=payee.directory / "peer.crt")
    context.load_cert_chain(payer.directory / "peer.crt", payer.directory / "peer.key")
    address = payee.gateway.config["peers"]["listen_address"]

    def post_offers():
        return httpx.post(f"https://{address}/v1/offers", json=[], verify=context).status_code

    with ExitStack() as stack:
        for _ in range(4):
            connection = stack.enter_context(closing(HTTPSConnection(address, context=context)))
            connection.request(
                "POST", "/v1/offers", headers={"Content-Length": str(24 << 20), "Expect": "100-continue"}
            )
            assert b" 100 " in connection.sock.recv(100)
        assert post_offers() == 503
    wait_for_value(lambda: post_offers() == 200)


def test_peers_need_the_certificates_of_the_directory(banks):
    payer, payee = banks
    start_gateways(payee)
    other_fingerprint = generate_certificate(payer.directory, "other")

    def post_offers(certificate_name):
        context = ssl.create_default_context(cafile=payee.directory / "peer.crt")
        if certificate_name:
            context.load_cert_chain(*(payer.directory / f"{certificate_name}.{suffix}" for suffix in ["crt", "key"]))
        return httpx.post(
            f"https://{payee.gateway.config['peers']['listen_address']}/v1/offers", json=[], verify=context
        )

    assert post_offers("peer").json() == []
    for certificate_name in [None, "other"]:
        with pytest.raises((httpx.TransportError, ssl.SSLError)):
            post_offers(certificate_name)

    directory_path = payer.directory.parent / "directory.toml"
    payee_fingerprint = re.findall(r"[0-9a-f]{64}", directory_path.read_text())[1]
    directory_path.write_text(directory_path.read_text().replace(payee_fingerprint, other_fingerprint))
    payer.gateway.config["peers"]["acceptance_timeout_ms"] = 1000
    start_gateways(payer)
    assert get_code(payer.gateway.send_payment(payer.build_payment(payee, "pay-1"))) == "AB05"
    assert payee.gateway.http.get(f"/v1/incoming-payments/{payer.bic}/pay-1").status_code == 404


@both_journals
def test_returns_never_exceed_their_payment(banks):
    payer, payee = banks
    start_gateways(*banks)
    payer.gateway.send_payment(payer.build_payment(payee, "pay-1", "100"))
    payee.gateway.wait_for_incoming(payer.bic, "pay-1")
    message = build_pacs004(payer, "return-1", "pay-1", "10")
    parse_document(message.encode())
    for _ in range(2):
        assert send_message(payee.gateway, message) == [("return-1", "ACSC", None)]
    returns = [payee.build_return(payer, f"concurrent-{index}", "pay-1", "20") for index in range(12)]
    with ThreadPoolExecutor(len(returns)) as pool:
        assert sorted(map(get_code, pool.map(payee.gateway.send_payment, returns))) == ["AM09"] * 8 + ["settled"] * 4
    for return_id, payment_id, amount, code in [
        ("unknown", "pay-2", "1", "NOOR"),
        ("excess", "pay-1", "10.01", "AM09"),
        ("rest", "pay-1", "10", "settled"),
    ]:
        assert get_code(payee.gateway.send_payment(payee.build_return(payer, return_id, payment_id, amount))) == code
    assert payer.get_balance() == OPENING_BALANCE
    assert (
        parse_response(payee.gateway.http.get("/v1/accounts/EUR/notification")).findtext(".//RtrInf/Rsn/Cd") == "AC04"
    )


@both_journals
def test_credit_webhook_resumes_after_failures(banks):
    payer, payee = banks
    acknowledged, failures, response_status = [], [], 200

    def receive_credits(page):
        status = response_status
        (acknowledged if status == 200 else failures).extend(page["entries"])
        return status, {}

    def list_ids(entries):
        return [entry.get("instruction", {}).get("id") for entry in entries]

    with run_webhook(receive_credits) as url:
        payee.gateway.config["webhooks"] = {"credit_url": url, "token_file": "webhook.token"}
        start_gateways(*banks)
        payer.gateway.send_payment(payer.build_payment(payee, "pay-1"))
        wait_for_value(lambda: "pay-1" in list_ids(acknowledged))
        response_status = 500
        payer.gateway.send_payment(payer.build_payment(payee, "pay-2"))
        payee.gateway.send_payment(payee.build_payment(payer, "debit"))
        wait_for_value(lambda: failures)
        payee.gateway.kill_process()
        payee.add_funds(7)
        payee.gateway.restart_process()
        failure_count = len(failures)
        wait_for_value(lambda: "0.07" in [entry["amount"] for entry in failures[failure_count:]])
        response_status = 200
        wait_for_value(lambda: len(acknowledged) >= 4)
    assert list_ids(acknowledged) == [None, "pay-1", "pay-2", None]
    assert [entry["amount"] for entry in acknowledged] == ["1000.00", "12.50", "12.50", "0.07"]


def test_statement_pages_reconcile_with_the_ledger(banks):
    payer, payee = banks
    start_gateways(*banks)
    start = format_time()
    for first_index in [0, 600]:
        transfers = [build_transfer(payer, payee, f"pay-{first_index + index}", "0.10") for index in range(600)]
        assert {status for _, status, _ in send_message(payer.gateway, build_pacs008(*transfers))} == {"ACSC"}
    end = format_time()
    payee.add_funds(1)
    for bank, closing_balance in [(payer, 880), (payee, 1120)]:
        opening, entries, closing = reconcile_statement(bank.gateway, start, end)
        assert (opening, closing) == (1000, closing_balance)
        assert sorted(entry.findtext(".//TxId") for entry in entries) == sorted(f"pay-{index}" for index in range(1200))
        assert entries[0].findtext(".//Ustrd") == "Rent <May>"
    assert reconcile_statement(payer.gateway, end, format_time()) == (880, [], 880)
    opening, _, closing = reconcile_statement(payee.gateway, "2001-01-01T00:00:00Z", format_time())
    assert (opening, closing) == (0, Decimal("1120.01"))
    first_page = payee.gateway.http.get("/v1/accounts/EUR/notification")
    second_page = payee.gateway.http.get(first_page.url, params={"after_entry": first_page.headers["Last-Entry"]})
    numbers = [element.text for page in [first_page, second_page] for element in parse_response(page).iter("NtryRef")]
    # Entry 2 is the journal marker, which moves no money.
    assert numbers == [str(number) for number in [1, *range(3, 1204)]]


@both_journals
def test_payment_above_the_threshold_needs_an_approver(banks):
    payer, payee = banks
    gateway = payer.gateway
    gateway.config["accounts"][0]["approval_threshold"] = "100"
    start_gateways(*banks)
    assert get_code(gateway.send_payment(payer.build_payment(payee, "small", "100"))) == "settled"
    for payment_id, fields in [("approved", {}), ("declined", {}), ("late", {"deadline": format_time(0.5)})]:
        payment = payer.build_payment(payee, payment_id, "100.01", **fields)
        assert gateway.post_payment(payment).json()["stage"] == "awaiting_approval"
    assert get_code(gateway.wait_for_decision("late")) == "TM01"
    gateway.restart_process()
    held_ids = [view["instruction"]["id"] for view in gateway.http.get("/v1/held-payments").json()]
    assert sorted(held_ids) == ["approved", "declined"]
    assert gateway.review_payment("approved", True, role="payer").status_code == 403
    assert payee.get_balance() == OPENING_BALANCE + 10_000
    for payment_id, approved, code in [("approved", True, "settled"), ("declined", False, "DS02")] * 2:
        assert gateway.review_payment(payment_id, approved).is_success
        assert get_code(gateway.wait_for_decision(payment_id)) == code
        assert gateway.review_payment(payment_id, not approved).status_code == 409
    assert gateway.review_payment("late", True).status_code == 409
    assert payee.get_balance() == OPENING_BALANCE + 20_001


@both_journals
def test_queue_releases_by_priority_and_alerts_on_a_low_balance(banks):
    payer, payee = banks
    gateway, alerts = payer.gateway, []
    with run_webhook(lambda alert: (200, alerts.append(alert))) as url:
        gateway.config["accounts"][0]["low_balance"] = "50"
        gateway.config["webhooks"] = {"alert_url": url, "token_file": "webhook.token"}
        start_gateways(*banks)
        gateway.send_payment(payer.build_payment(payee, "drain", "990"))
        assert wait_for_value(lambda: alerts)[0]["balance"] == "10.00"
        for payment_id, priority, deadline_s in [("normal", 0, 600), ("urgent", 2, 600), ("late", 0, 2)]:
            payment = payer.build_payment(payee, payment_id, "100", priority=priority, deadline=format_time(deadline_s))
            assert gateway.post_payment(payment).json()["stage"] == "queued"
        assert get_code(gateway.wait_for_decision("late")) == "AM04"
        payer.add_funds(10_000)
        assert get_code(gateway.wait_for_decision("urgent")) == "settled"
        assert gateway.http.get("/v1/payments/normal").json()["stage"] == "queued"
        payer.add_funds(20_000)
        assert get_code(gateway.wait_for_decision("normal")) == "settled"
        wait_for_value(lambda: not alerts[-1]["is_balance_low"])
    assert payer.get_balance() == 11_000
