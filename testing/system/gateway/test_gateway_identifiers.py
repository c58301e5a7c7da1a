"""An answer describes the payment that the request identifies, and no other."""

import socket
import ssl
import time
from uuid import uuid4
from xml.etree import ElementTree

import httpx
import pytest

from gateway_fixtures import provide_banks, provide_devnet  # noqa: F401
from gateway_messages import build_document, build_pacs004, build_pacs008, build_transfer, send_message
from gateway_process import run_qledger, start_gateways
from regression import check_regression


def settle_payment(payer, payee, payment_id, amount="12.50", **fields):
    assert payer.gateway.send_payment(payer.build_payment(payee, payment_id, amount, **fields))["status"] == "settled"
    assert payee.gateway.wait_for_incoming(payer.bic, payment_id)["status"]["status"] == "settled"


def request_status(gateway, identifiers):
    message = build_document("pacs.028.001.03", "FIToFIPmtStsReq", [f"<TxInf>{identifiers}</TxInf>"])
    [(_, status, _)] = send_message(gateway, message)
    return status


@pytest.mark.bug(2040)
def test_status_request_does_not_confirm_a_payment_with_a_reused_id(banks):
    payer, payee = banks
    start_gateways(*banks)
    settle_payment(payer, payee, "1001", end_to_end_id="invoice-6", uetr=str(uuid4()))
    assert send_message(payer.gateway, build_pacs008(build_transfer(payer, payee, "1001", "900.00"))) == [
        ("1001", "RJCT", "AM05")
    ]
    template = "<OrgnlEndToEndId>{}</OrgnlEndToEndId><OrgnlTxId>1001</OrgnlTxId>"
    assert request_status(payer.gateway, template.format("invoice-6")) == "ACSC"

    status = request_status(payer.gateway, template.format("invoice-7"))
    with check_regression():
        assert status == "PDNG"


@pytest.mark.bug(2040)
def test_each_identifier_of_a_resend_a_status_request_and_a_return_must_match(banks):
    payer, payee = banks
    start_gateways(*banks)
    transfer = build_transfer(payer, payee, "1001").replace("<PmtId>", "<PmtId><InstrId>first</InstrId>")
    uetr, other_uetr = ElementTree.fromstring(transfer).findtext("PmtId/UETR"), str(uuid4())
    reports = send_message(payer.gateway, build_pacs008(transfer, transfer.replace(uetr, other_uetr)))
    with check_regression():
        assert reports[1] == ("1001", "RJCT", "AM05")
    assert payee.gateway.wait_for_incoming(payer.bic, "1001")["status"]["status"] == "settled"
    assert payer.gateway.wait_for_decision("1001")["status"] == "settled"
    without_uetr = transfer.replace(f"<UETR>{uetr}</UETR>", "")
    assert send_message(payer.gateway, build_pacs008(without_uetr)) == [("1001", "ACSC", None)]

    template = (
        "<OrgnlInstrId>{}</OrgnlInstrId><OrgnlEndToEndId>{}</OrgnlEndToEndId>"
        "<OrgnlTxId>1001</OrgnlTxId><OrgnlUETR>{}</OrgnlUETR>"
    )
    cases = [
        ("<OrgnlInstrId>1001</OrgnlInstrId>", "PDNG", "NOOR"),
        (template.format("second", "invoice-7", uetr), "PDNG", "NOOR"),
        (template.format("first", "NOTPROVIDED", uetr), "PDNG", "NOOR"),
        (template.format("first", "invoice-7", other_uetr), "PDNG", "NOOR"),
        (template.format("first", "invoice-7", uetr), "ACSC", "settled"),
    ]
    for index, (identifiers, expected_status, expected_return_code) in enumerate(cases):
        assert request_status(payer.gateway, identifiers) == expected_status, identifiers
        message = build_pacs004(payer, f"return-{index}", "1001", "1")
        send_message(payee.gateway, message.replace("<OrgnlTxId>1001</OrgnlTxId>", identifiers))
        status = payee.gateway.wait_for_decision(f"return-{index}")
        assert status.get("reason", {}).get("code", status["status"]) == expected_return_code, identifiers

    # A payment without a TxId has its InstrId as its id.
    send_message(payer.gateway, build_pacs008(transfer.replace("<TxId>1001</TxId>", "")))
    assert payer.gateway.wait_for_decision("first")["status"] == "settled"
    assert request_status(payer.gateway, "<OrgnlInstrId>first</OrgnlInstrId>") == "ACSC"


@pytest.mark.bug(2041)
def test_return_resent_with_a_branch_code_gets_its_first_answer(banks):
    payer, payee = banks
    start_gateways(*banks)
    settle_payment(payer, payee, "payment")
    instruction = payee.build_return(payer, "return", "payment", "12.50")
    status = payee.gateway.send_payment(instruction)
    assert status["status"] == "settled"
    assert payee.gateway.post_payment(instruction).json() == status

    response = payee.gateway.post_payment(instruction | {"creditor": {"bic": f"{payer.bic}XXX"}})
    with check_regression():
        assert response.json() == status


@pytest.mark.bug(2042)
def test_rejected_return_does_not_count_against_its_replacement(banks):
    payer, payee = banks
    start_gateways(*banks)
    settle_payment(payer, payee, "payment")
    arguments = "--key", payee.directory / "account.key", "--devnet", payee.devnet.directory
    run_qledger("transfer", f"--from={payee.account}", "--to=0", f"--amount={payee.get_balance()}", *arguments)

    # Without a node, the payer's gateway cannot learn of the rejection, which otherwise takes about 3 s.
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        nodes = [f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"]
        payer.gateway.config["network"] = payer.config["network"] | {"nodes": nodes}
        payer.gateway.kill_process()
        payer.gateway.start_process()
        first = payee.gateway.send_payment(payee.build_return(payer, "first", "payment", "12.50"))
        assert first["reason"]["code"] == "AM04"
        payee.add_funds(1250)
        second = payee.gateway.post_payment(payee.build_return(payer, "second", "payment", "12.50"), wait_ms=2000)
        with check_regression():
            assert second.json()["status"] == "pending"
    payer.gateway.config["network"] = payer.config["network"]
    payer.gateway.restart_process()
    assert payee.gateway.wait_for_decision("second")["status"] == "settled"


@pytest.mark.bug(2043)
def test_offered_return_does_not_reveal_a_held_payment(banks):
    payer, peer = banks
    payer.gateway.config["accounts"] = [payer.config["accounts"][0] | {"approval_threshold": "1.00"}]
    start_gateways(*banks)
    assert payer.gateway.post_payment(payer.build_payment(peer, "held")).json()["stage"] == "awaiting_approval"
    context = ssl.create_default_context(cafile=payer.directory / "peer.crt")
    context.load_cert_chain(peer.directory / "peer.crt", peer.directory / "peer.key")

    def offer_return(payment_id):
        offer = {
            "instruction": peer.build_return(payer, f"return-{payment_id}", payment_id, "1.00"),
            "transfer": {"from": peer.account, "to": payer.account, "amount": 100},
            "created_ms": int(time.time() * 1000),
            "salt": "00" * 32,
            "key": "11" * 32,
        }
        url = f"https://{payer.gateway.config['peers']['listen_address']}/v1/offers"
        return httpx.post(url, json=[offer], verify=context, timeout=60)

    assert offer_return("absent").json()[0]["reason"]["code"] == "NOOR"
    response = offer_return("held")
    with check_regression():
        assert response.status_code == 200 and response.json()[0]["reason"]["code"] == "NOOR"
