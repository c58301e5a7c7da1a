"""The commands, the API and the page state the same about each payment (spec/payment-view.md), on real nodes."""

import csv
import json
import struct
import subprocess
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import httpx
import pytest
from playwright.sync_api import Page, expect

from devnet_process import find_program, run_devnet, wait_until
from lag_refusals import repeating_client
from qledger import SecretKey
from qledger.devnet import Devnet

pytest_plugins = ["browser_fixtures"]

MEMBER, ISSUER = 10, 11


@dataclass(frozen=True)
class Network:
    devnet: Devnet

    def run_command(self, command_line: str, expected_status: int = 0) -> str:
        command = [str(find_program("qledger")), *command_line.split(), f"--devnet={self.devnet.directory}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=120)
        assert result.returncode == expected_status, result
        return result.stdout

    def run_for_json(self, command_line: str, expected_status: int = 0) -> Any:
        return json.loads(self.run_command(f"{command_line} --json", expected_status))

    def send_request(self, path: str, body: Any = None) -> httpx.Response:
        method, url = "GET" if body is None else "POST", f"{self.devnet.urls[0]}/v1/{path}"
        return repeating_client.request(method, url, json=body).raise_for_status()

    def create_hold(self, payer: int, options: str = "") -> Any:
        return self.run_for_json(f"hold create --from {payer} --to 7 --amount 300 {options}")

    def get_frozen_directions(self, account: int) -> set[str]:
        flags = self.run_for_json(f"balance {account}").get("frozen", {})
        return {direction for direction, is_frozen in flags.items() if is_frozen}


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_devnet(tmp_path_factory.mktemp("view") / "net", "--block-interval-ms=200") as devnet:
        network = Network(devnet)
        network.run_command(f"membership propose member bank --account {MEMBER}")
        network.run_command(f"membership propose issuer {ISSUER}")
        yield network


def build_order_options() -> str:
    return f"--reference {uuid.uuid4()} --created-at {datetime.now(UTC).isoformat()}"


def sign_three_times(network: Network) -> list[Any]:
    """The receipts of an order of 100, and of later orders of 100 and 101 with the same reference."""
    account, key = network.devnet.open_funded_account()
    chain_id = network.send_request("genesis").json()["chain_id"]
    time_ms, reference = network.send_request("status").json()["block_time_ms"], uuid.uuid4()
    receipts = []
    for created_ms, amount in [(time_ms, 100), (time_ms + 1000, 100), (time_ms + 2000, 101)]:
        body = struct.pack("<BBHIQQQ", 4, 1, 0, account, amount, created_ms, 0)
        body += reference.bytes + key.public_key + (7).to_bytes(32, "little")
        request = {"version": 4, "chain_id": chain_id, "kind": "transfer", "from": account, "to": 7}
        request |= {"amount": str(amount), "created_ms": created_ms}
        request |= {"reference": reference.hex, "key": key.public_key.hex()}
        request["signature"] = key.sign_message(b"\x2aqledger-tx" + bytes.fromhex(chain_id) + body).hex()
        receipts.append(network.send_request("transactions?wait_ms=50000", request).json()["receipt"])
    assert [receipt["reason"] for receipt in receipts] == [None, "duplicate", "duplicate"]
    return receipts


@pytest.fixture(scope="module")
def receipts(network: Network, tmp_path_factory: pytest.TempPathFactory) -> dict[str, Any]:
    expiry = (datetime.now(UTC) + timedelta(seconds=10)).isoformat()
    receipts = {"expired hold": network.create_hold(20, f"--expires {expiry}")}
    receipts |= {name: network.create_hold(21) for name in ("open hold", "voided hold", "posted hold")}
    receipts["void"] = network.run_for_json(f"hold void {receipts['voided hold']['reference']} --from 21")
    receipts["post"] = network.run_for_json(f"hold post {receipts['posted hold']['reference']} --from 21 --amount 250")
    network.run_command("account join 21 --member 1")
    receipts["defund"] = network.run_for_json(f"defund 21 --from {ISSUER} --amount 90")
    receipts["fund"] = network.run_for_json(f"fund 21 --from {ISSUER} --amount 90")
    for name in ("freeze", "unfreeze"):
        receipts[name] = network.run_for_json(f"account {name} 21 --from {MEMBER}")
    network.run_command(f"account freeze 21 --from {MEMBER} --only debits")
    receipts["rejection"] = network.run_for_json("transfer --from 21 --to 7 --amount 1", 1)
    receipts["cancel"] = network.run_for_json(f"cancel --from 22 {build_order_options()}")
    legs_path = tmp_path_factory.mktemp("group") / "legs.csv"
    legs_path.write_text("from,to,amount\n22,7,10\n23,9,555\n22,8,20\n")
    group = network.run_for_json(f"group send {legs_path} --total 585 {build_order_options()}")
    receipts["first leg"], _, receipts["last leg"] = group
    receipts["first signing"], receipts["second signing"], receipts["other order"] = sign_three_times(network)
    wait_until(lambda: network.run_for_json("balance 20")["entry_count"] == 2)
    return receipts


VOIDED = "Hold voided: nothing was paid, 300 returned to account 21."
POSTED = "250 paid from account 21 to account 7, 50 returned."
GROUP = "30 paid from account 22 to several accounts in 2 legs of a group."
# The exit status, the state, the summary, and consecutive fields of the page.
CASES = {
    "open hold": (3, "held", "300 held from account 21 for account 7: nothing was paid yet.", "Paid0Held300"),
    "voided hold": (1, "voided", VOIDED, "Paid0Held0Returned300"),
    "void": (0, "voided", VOIDED, "Paid0Held0Returned300"),
    "expired hold": (1, "expired", "Hold expired: nothing was paid, 300 returned to account 20.", "Paid0Held0"),
    "posted hold": (0, "posted", POSTED, "Paid250Held0Returned50"),
    "post": (0, "posted", POSTED, "Paid250Held0Returned50"),
    "defund": (0, "settled", "90 withdrawn from account 21.", "KinddefundFrom21Amount90"),
    "fund": (0, "settled", "90 issued to account 21.", "KindfundTo21Amount90"),
    "unfreeze": (0, "settled", "Debits and credits of account 21 unfrozen.", "KindunfreezeAccount21Height"),
    "rejection": (1, "rejected", "Rejected (debits_frozen): nothing was paid.", "Amount1Paid0"),
    "cancel": (1, "cancelled", "The reference is cancelled: nothing was paid.", "KindcancelHeight"),
    "first leg": (0, "settled", GROUP, "ToAmountReason710820"),
    "last leg": (0, "settled", GROUP, "ToAmountReason710820"),
}


def assert_page_shows(page: Page, network: Network, query: str, *expected_texts: str) -> None:
    page.goto(network.devnet.urls[0])
    page.fill("#lookup", query)
    page.press("#lookup", "Enter")
    expect(page.locator("#lookup-result dl").first).to_be_visible()
    text = page.text_content("#lookup-result") or ""
    assert all(expected in text for expected in expected_texts), text


@pytest.mark.parametrize("name", CASES)
def test_commands_and_api_state_what_was_paid(network: Network, receipts: dict[str, Any], name: str) -> None:
    receipt, (status, state, summary, _) = receipts[name], CASES[name]
    sender, reference = receipt["from"], receipt["reference"]
    for command, path in [
        (f"payment --from {sender} --reference {reference}", f"accounts/{sender}/payments/{reference}"),
        (f"receipt {receipt['id']}", f"transactions/{receipt['id']}"),
    ]:
        text, view = network.run_command(command, status), network.run_for_json(command, status)["view"]
        assert state in text.splitlines()[0] and summary in text and ("settled" in text) == (state == "settled")
        assert (view["state"], view["summary"]) == (state, summary)
        assert network.send_request(path).json()["view"] == view
        assert all(f"{leg['amount']} to account {leg['to']}" in text for leg in view["legs"])


@pytest.mark.parametrize("name", CASES)
def test_page_states_what_was_paid(page: Page, network: Network, receipts: dict[str, Any], name: str) -> None:
    receipt, (_, state, summary, fields) = receipts[name], CASES[name]
    for query in (f"{receipt['from']} {receipt['reference']}", receipt["id"]):
        assert_page_shows(page, network, query, f"Status{state}", summary, fields)


SIGNINGS = [
    ("second signing", 5, "not executed", "different order"),
    ("other order", 5, "not executed", "different order"),
]


@pytest.mark.parametrize("case", SIGNINGS)
def test_receipt_of_a_duplicate_names_the_payment(network: Network, receipts: dict[str, Any], case: Any) -> None:
    (name, status, _, relation), first = case, receipts["first signing"]
    text = network.run_command(f"receipt {receipts[name]['id']}", status)
    assert f"{relation} in block {first['height']}. 100 paid" in text and first["id"] in text


@pytest.mark.parametrize("case", SIGNINGS)
def test_page_of_a_duplicate_names_the_payment(
    page: Page, network: Network, receipts: dict[str, Any], case: Any
) -> None:
    (name, _, state, relation), first = case, receipts["first signing"]
    summary = f"{relation} in block {first['height']}. 100 paid"
    assert_page_shows(page, network, receipts[name]["id"], f"Status{state}", summary, first["id"])


@pytest.mark.parametrize(
    ("name", "expected", "unexpected"),
    [
        ("voided hold", "This receipt alone shows no payment.", "settled"),
        ("cancel", "nothing was paid", "settled"),
        ("defund", "from    account 21", "to      account"),
        ("unfreeze", "unfreeze settled", "amount"),
        ("first leg", "one leg of a group, which may have others", "balance"),
    ],
)
def test_saved_proof_states_only_what_it_proves(
    network: Network, receipts: dict[str, Any], tmp_path: Path, name: str, expected: str, unexpected: str
) -> None:
    network.run_command(f"receipt {receipts[name]['id']} --output {tmp_path}/proof.json", CASES[name][0])
    text = network.run_command(f"verify {tmp_path}/proof.json")
    assert expected in text and unexpected not in text


@pytest.mark.usefixtures("receipts")
def test_balance_shows_the_held_amount_and_the_freeze(network: Network) -> None:
    text = network.run_command("balance 21")
    assert "balance 999999450" in text and "held 300" in text and "frozen: debits\n" in text
    assert [network.run_for_json(f"balance {account}")["held"] for account in (20, 21)] == ["0", "300"]


@pytest.mark.usefixtures("receipts")
def test_page_shows_the_held_amount_and_the_freeze(page: Page, network: Network) -> None:
    assert_page_shows(page, network, "21", "Balance999,999,450Held300", "FrozendebitsKey", f"unfreeze{MEMBER}0")


@pytest.mark.usefixtures("receipts")
def test_statements_name_each_operation(network: Network) -> None:
    joined = ["join_member", "defund", "fund", "freeze", "unfreeze", "freeze_debits"]
    whole = ["hold"] * 3 + ["release_on_void", "void", "release_on_post", "post", *joined]
    for text, expected in [
        (network.run_command("statement 21"), whole),
        (network.send_request("accounts/21/statement?format=csv").text, whole),
        (network.run_command("cutoff statement 1 --after 0"), joined),
        (network.send_request("members/1/statement?after_height=0&format=csv").text, joined),
    ]:
        rows = csv.DictReader(text.splitlines())
        assert [row["operation"] for row in rows if row.get("account", "21") == "21"] == expected


@pytest.mark.parametrize(("release", "other"), [("post --amount 250", "void"), ("void", "post --amount 250")])
def test_repeated_release_returns_the_first_receipt(network: Network, release: str, other: str) -> None:
    payer = 30 if release == "void" else 31
    target = f"{network.create_hold(payer)['reference']} --from {payer}"
    assert network.run_for_json(f"hold post --amount 301 {target}", 1)["reason"] == "exceeds_hold"
    with ThreadPoolExecutor() as pool:
        first, concurrent = pool.map(network.run_for_json, [f"hold {release} {target}"] * 2)
    assert first == concurrent == network.run_for_json(f"hold {release} {target}")
    for different in (other, "post --amount 249"):
        assert network.run_for_json(f"hold {different} {target}", 1)["reason"] == "unknown_hold"
    new_key = SecretKey.generate_key().public_key.hex()
    network.run_command(f"account rotate-key {payer} --new-key {new_key}")
    assert network.run_for_json(f"hold {release} {target} --deadline 2001-01-01T00:00:00Z") == first


@pytest.mark.parametrize(
    ("name", "status"), [("open hold", 3), ("voided hold", 0), ("expired hold", 0), ("posted hold", 1)]
)
def test_cancel_of_a_hold_exits_by_what_was_paid(
    network: Network, receipts: dict[str, Any], name: str, status: int
) -> None:
    command = f"cancel --from {receipts[name]['from']} --reference {receipts[name]['reference']}"
    assert CASES[name][2] in network.run_command(command, status)


@pytest.mark.bug(115)
def test_change_of_one_direction_keeps_the_other(network: Network) -> None:
    network.run_command("account join 40 --member 1")
    for command, direction, expected in [
        ("freeze", "debits", {"debits"}),
        ("freeze", "credits", {"debits", "credits"}),
        ("unfreeze", "debits", {"credits"}),
    ]:
        network.run_command(f"account {command} 40 --from {MEMBER} --only {direction}")
        assert network.get_frozen_directions(40) == expected


def test_page_states_the_outcome_of_an_order(page: Page, network: Network, receipts: dict[str, Any]) -> None:
    first, floor_ms = receipts["first signing"], network.send_request("status").json()["floor_ms"]
    query = f"{first['from']} {first['reference']}"
    assert_page_shows(page, network, f"{query} {first['created_ms']}", "Statussettled", "100 paid")
    assert_page_shows(page, network, f"{query} {floor_ms - 2000}", "Statusexpired", "never executed", first["id"])


def test_retry_returns_the_first_result_after_the_state_changed(network: Network) -> None:
    network.run_command("account join 42 --member 1")
    reference = build_order_options()
    hold, freeze = network.create_hold(42, reference), f"account freeze 42 --from {MEMBER} {reference}"
    first = network.run_for_json(freeze)
    network.run_command(f"hold void {hold['reference']} --from 42")
    network.run_command(f"account unfreeze 42 --from {MEMBER}")
    assert network.run_for_json(freeze) == first
    network.run_command(freeze.replace("freeze", "unfreeze"), 5)
    assert network.get_frozen_directions(42) == set()
    assert network.create_hold(42, reference) == hold
    assert "Hold voided" in network.run_command(f"hold create --from 42 --to 7 --amount 300 {reference}")


@contextmanager
def run_lookup_proxy(upstream_url: str, replaced_fields: dict[str, Any]) -> Iterator[str]:
    """Forwards every request, and replaces fields in the answers to payment lookups."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = upstream.request(self.command, self.path, content=body)
            content = response.content
            if "payments/lookup" in self.path and response.is_success:
                content = json.dumps({"payments": [response.json()["payments"][0] | replaced_fields]}).encode()
            self.send_response(response.status_code)
            self.end_headers()
            self.wfile.write(content)

        def do_GET(self) -> None:
            self.do_POST()

    with (
        httpx.Client(base_url=upstream_url, trust_env=False, timeout=60) as upstream,
        ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_hidden_or_forged_release_is_not_believed(network: Network, receipts: dict[str, Any]) -> None:
    honest_url, lookup = network.devnet.urls[0], f"receipt {receipts['posted hold']['id']}"
    voided = network.send_request(f"accounts/21/payments/{receipts['voided hold']['reference']}").json()["release"]
    for release in (None, voided | {"reference": receipts["posted hold"]["reference"]}, voided | {"index": 2**32 - 1}):
        with run_lookup_proxy(honest_url, {"release": release}) as url:
            assert POSTED in network.run_command(f"{lookup} --node {url},{honest_url}")
    with run_lookup_proxy(honest_url, {"release": None, "known_from": receipts["post"]["height"] + 1}) as url:
        assert network.run_command(f"{lookup} --node {url}", 3) == ""
