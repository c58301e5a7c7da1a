"""Builds the ISO 20022 messages that a bank sends to its gateway, and reads the answers."""

import itertools
import os
import subprocess
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from xml.etree import ElementTree

import httpx

from devnet_process import require_program
from gateway_process import Bank, Gateway, format_time

NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:"


def build_document(name: str, body_name: str, transactions: list[str], created_at: str | None = None) -> str:
    settlement = f"<NbOfTxs>{len(transactions)}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
    header = f"<MsgId>message-1</MsgId><CreDtTm>{created_at or format_time()}</CreDtTm>"
    header += "" if name.startswith("pacs.028") else settlement
    body = f"<{body_name}><GrpHdr>{header}</GrpHdr>{''.join(transactions)}</{body_name}>"
    return f'<Document xmlns="{NAMESPACE_PREFIX}{name}">{body}</Document>'


def build_transfer(payer: Bank, payee: Bank, payment_id: str, amount: str = "12.50", currency: str = "EUR") -> str:
    return f"""<CdtTrfTxInf><PmtId><EndToEndId>invoice-7</EndToEndId><TxId>{payment_id}</TxId>
        <UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>
        <IntrBkSttlmAmt Ccy="{currency}">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
        <Dbtr><Nm>Müller &amp; Söhne</Nm><PstlAdr><TwnNm>Köln</TwnNm></PstlAdr></Dbtr>
        <DbtrAcct><Id><IBAN>{payer.iban}</IBAN></Id></DbtrAcct>
        <DbtrAgt><FinInstnId><BICFI>{payer.bic}XXX</BICFI></FinInstnId></DbtrAgt>
        <CdtrAgt><FinInstnId><BICFI>{payee.bic}</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Nm>Payee</Nm></Cdtr><CdtrAcct><Id><IBAN>{payee.iban}</IBAN></Id></CdtrAcct>
        <RmtInf><Ustrd>Rent &lt;May&gt;</Ustrd></RmtInf></CdtTrfTxInf>"""


def build_pacs008(*transfers: str) -> str:
    return build_document("pacs.008.001.08", "FIToFICstmrCdtTrf", list(transfers))


def build_pacs004(payer: Bank, return_id: str, payment_id: str, amount: str) -> str:
    transaction = f"""<TxInf><RtrId>{return_id}</RtrId><OrgnlTxId>{payment_id}</OrgnlTxId>
        <RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt>
        <InstdAgt><FinInstnId><BICFI>{payer.bic}</BICFI></FinInstnId></InstdAgt>
        <RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>"""
    return build_document("pacs.004.001.10", "PmtRtr", [transaction])


def build_pacs028(*payment_ids: str) -> str:
    transactions = [f"<TxInf><OrgnlTxId>{payment_id}</OrgnlTxId></TxInf>" for payment_id in payment_ids]
    return build_document("pacs.028.001.03", "FIToFIPmtStsReq", transactions)


def find_schema(name: str) -> Path | None:
    directory = os.environ.get("QLEDGER_ISO20022_SCHEMAS")
    path = Path(directory, f"{name}.xsd") if directory else None
    return path if path and path.exists() else None


def parse_document(content: bytes) -> ElementTree.Element:
    """Removes the namespace. libxml2 validates `content` if the directory QLEDGER_ISO20022_SCHEMAS has its schema."""
    root = ElementTree.fromstring(content)
    name = root.tag.removeprefix("{" + NAMESPACE_PREFIX).removesuffix("}Document")
    if schema_path := find_schema(name):
        command = [require_program("xmllint"), "--noout", "--nonet", "--schema", str(schema_path), "-"]
        result = subprocess.run(command, input=content, capture_output=True)
        assert result.returncode == 0, result.stderr.decode()
    for element in root.iter():
        element.tag = element.tag.partition("}")[2]
    return root


def parse_response(response: httpx.Response) -> ElementTree.Element:
    assert response.status_code == 200, response.text
    return parse_document(response.content)


def send_message(gateway: Gateway, message: str | bytes, wait_ms: int = 30_000) -> list[tuple[str | None, ...]]:
    """Returns the id, status and reason code of each transaction."""
    report = parse_response(gateway.http.post("/v1/iso20022", content=message, params={"wait_ms": wait_ms}))
    paths = ["OrgnlTxId", "TxSts", "StsRsnInf/Rsn/Cd"]
    return [tuple(map(status.findtext, paths)) for status in report.iter("TxInfAndSts")]


def read_amount(element: ElementTree.Element) -> Decimal:
    return Decimal(element.findtext("Amt", "")) * (1 if element.findtext("CdtDbtInd") == "CRDT" else -1)


def read_statement_pages(
    gateway: Gateway, start: str, end: str, currency: str = "EUR"
) -> Iterator[tuple[Decimal, list[ElementTree.Element], Decimal]]:
    """Checks that each page adds up and continues the last. Yields its balances around its entries."""
    previous_closing = None
    for page_number in itertools.count(1):
        query = {"from": start, "to": end, "page": str(page_number)}
        page = parse_response(gateway.http.get(f"/v1/accounts/{currency}/statement", params=query))
        is_last = page.findtext(".//LastPgInd") == "true"
        codes = [balance.findtext("Tp/CdOrPrtry/Cd") for balance in page.iter("Bal")]
        assert codes == ["OPBD" if page_number == 1 else "ITBD", "CLBD" if is_last else "ITBD"]
        opening, closing = map(read_amount, page.iter("Bal"))
        assert opening + sum(map(read_amount, page.iter("Ntry"))) == closing, f"page {page_number} does not add up"
        assert previous_closing in (None, opening), f"page {page_number} does not continue the previous one"
        assert {amount.get("Ccy") for amount in page.iter("Amt")} == {currency}
        yield opening, list(page.iter("Ntry")), (previous_closing := closing)
        if is_last:
            return


def reconcile_statement(
    gateway: Gateway, start: str, end: str, currency: str = "EUR"
) -> tuple[Decimal, list[ElementTree.Element], Decimal]:
    """Returns the period's balances around its entries."""
    pages = list(read_statement_pages(gateway, start, end, currency))
    return pages[0][0], [entry for _, entries, _ in pages for entry in entries], pages[-1][2]
