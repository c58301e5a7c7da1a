"""The status page in headless Chromium, against real nodes.

Set QLEDGER_SCREENSHOT_DIR=docs/images to save the screenshot of the halt.
"""

import os
import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import httpx
import pytest
from playwright.sync_api import Browser, Page, Route, expect, sync_playwright

from devnet_process import find_program, run_command, run_devnet
from qledger import Client, OutcomeUnknown, Settled, Transfer
from qledger.devnet import Devnet

CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]
MARKUP = "<img src=x onerror=alert(1)><b>text</b>"
TOKEN = "0123456789abcdef" * 2


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    path = os.environ.get("QLEDGER_CHROMIUM") or shutil.which("chromium") or shutil.which("google-chrome")
    assert path, "chromium is not on PATH; install it or set QLEDGER_CHROMIUM"
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test on any script error, policy violation or request to a second origin."""
    errors: list[str] = []
    origins: set[str] = set()
    with browser.new_context(viewport={"width": 1240, "height": 800}) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("console", lambda message: errors.append(message.text) if "Policy" in message.text else None)
        page.on("request", lambda request: origins.add(request.url.split("/")[2]))
        yield page
    assert errors == [] and len(origins) == 1


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("web") / "net", "--block-interval-ms=300") as devnet:
        yield devnet


def fetch_json(devnet: Devnet, path: str) -> Any:
    return httpx.get(f"{devnet.urls[0]}/v1/{path}", trust_env=False).json()


def submit_lookup(page: Page, text: str) -> None:
    page.fill("#lookup", text)
    page.press("#lookup", "Enter")


def test_live_figures_and_lookup(page: Page, devnet: Devnet) -> None:
    response = page.goto(devnet.urls[0])
    assert response and "default-src 'none'" in response.headers["content-security-policy"]
    expect(page.locator("#state")).to_have_text("live")
    expect(page.locator("#height")).not_to_have_text(page.inner_text("#height"))
    expect(page.locator("#latency")).to_have_text(re.compile(r"\d m?s"))
    expect(page.locator(".clauses .badge")).to_have_text(["holds"] * 3)
    account, key = devnet.open_funded_account(5000)
    with Client(devnet.genesis, devnet.urls[:1]) as client:
        transactions = client.sign_transactions(key, account, [Transfer(1, 10)] * 100)
        assert all(isinstance(outcome, Settled) for outcome in client.submit_transactions(transactions))
    expect(page.locator("#rate")).to_have_text(re.compile("^[1-9]"))
    for text, expected in [
        (f" {account} ", "Balance4,000"),
        (transactions[0].id.hex(), "settled"),
        ("99999", "account 99999 does not exist"),
        (MARKUP, f'"{MARKUP}" is neither'),
    ]:
        submit_lookup(page, text)
        expect(page.locator("#lookup-result")).to_contain_text(expected)
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("() => document.documentElement.scrollWidth") <= 390


def test_evidence_is_text_and_request_failure_is_shown(page: Page, devnet: Devnet) -> None:
    membership = fetch_json(devnet, "membership")
    membership["membership"]["validators"][1]["entry"]["operator"] = MARKUP
    proposal = {"content": {"height": 7, "round": 2}}
    entry = {"offender": 1, "recorded_height": 9, "evidence": {"double_proposal": {"first": proposal}}}

    def abort_request(route: Route) -> None:
        route.abort()

    page.route("**/v1/membership", lambda route: route.fulfill(json=membership))
    page.route("**/v1/evidence", lambda route: route.fulfill(json={"evidence": [entry]}))
    page.goto(devnet.urls[0])
    expect(page.locator("#evidence")).to_contain_text(f"({MARKUP})double proposal at height 7, round 2block 9")
    expect(page.locator("#evidence img")).to_have_count(0)
    page.route("**/v1/status", abort_request)
    expect(page.locator("#state")).to_have_text("no answer")
    page.unroute("**/v1/status")
    expect(page.locator("#state")).to_have_text("live")


def test_state_sync_progress_is_shown_without_a_halt_report(page: Page, devnet: Devnet) -> None:
    sync = {"phase": "fetching chunks", "completed_chunk_count": 3, "total_chunk_count": 8, "rejected_peers": [MARKUP]}
    status = fetch_json(devnet, "status") | {"state": "syncing", "sync": sync, "network_name": MARKUP}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.route("**/v1/halt", lambda route: route.fulfill(status=503, json={"error": {"code": "syncing"}}))
    page.goto(devnet.urls[0])
    expect(page.locator("#state")).to_have_text("syncing")
    expect(page.locator("#notice")).to_contain_text("fetching chunks, 3 of 8 chunks")
    expect(page.locator("#notice-items li")).to_have_text(MARKUP)
    expect(page.locator("#identity")).to_contain_text(MARKUP)


def test_dispute_names_only_the_implementations_of_each_result(page: Page, devnet: Devnet) -> None:
    halt = fetch_json(devnet, "halt") | {"total_stake": 100}
    results = [
        {"stake": sum(stakes), "stake_by_implementation": dict(zip(halt["implementations"], stakes, strict=True))}
        for stakes in [(62, 20, 11, 0), (0, 0, 0, 7)]
    ]
    halt["disputes"] = [{"height": 5, "results": results}]
    page.route("**/v1/halt", lambda route: route.fulfill(json=halt))
    page.goto(devnet.urls[0])
    expect(page.locator("#disputes td").last).to_have_text("flat + sharded + paged (93%) against tree (7%)")


def test_token_is_requested_and_not_stored(page: Page, tmp_path: Path) -> None:
    tokens_path, directory = tmp_path / "tokens", tmp_path / "net"
    tokens_path.write_text(f"member {TOKEN}\n")
    # `qledger devnet` reads the token for its own requests from api.tokens.
    directory.mkdir()
    shutil.copy(tokens_path, directory / "api.tokens")
    with run_devnet(directory, f"--set=api.tokens_file='{tokens_path}'") as devnet:
        page.goto(devnet.urls[0])
        for token, message in [("wrong", "requires a token"), (TOKEN, "not accepted")]:
            expect(page.locator("#token-form")).to_be_visible()
            expect(page.locator("#token-message")).to_contain_text(message)
            expect(page.locator("#content")).to_be_hidden()
            page.fill("#token", token)
            page.press("#token", "Enter")
        expect(page.locator("#state")).to_have_text("live")
        assert page.evaluate("() => localStorage.length + sessionStorage.length") == 0 and TOKEN not in page.url
        assert httpx.get(f"{devnet.urls[0]}/web/missing.js", trust_env=False).status_code == 401
        with Client(devnet.genesis, devnet.urls, token=TOKEN) as client:
            assert client.get_account(1).balance == 1_000_000_000


def test_halt_shows_competing_roots_until_swap(page: Page, tmp_path: Path) -> None:
    executor = f"--executor=flat={find_program('qledger-bug-self-transfer-mint')}"
    with (
        run_devnet(tmp_path / "net", executor) as devnet,
        Client(devnet.genesis, devnet.urls[1:2], timeout_s=3) as client,
    ):
        page.goto(devnet.urls[1])
        account, key = devnet.open_funded_account()
        for transfer_count in (300, 700, 500):
            client.submit_transactions(client.sign_transactions(key, account, [Transfer(1, 25)] * transfer_count))
        trigger = client.sign_transaction(key, account, Transfer(account, 1000))
        assert isinstance(client.submit_transaction(trigger), OutcomeUnknown)
        client.submit_transactions(client.sign_transactions(key, account, [Transfer(2, 1)] * 1200))
        expect(page.locator("#state")).to_have_text("halted")
        expect(page.locator("#notice")).to_contain_text("executors disagree")
        cards = page.locator("#results article")
        expect(cards).to_have_count(2)
        assert len(set(page.locator("#results h3 code").all_inner_texts())) == 2
        expect(cards.nth(0).locator(".clauses .badge")).to_have_text(["fails", "fails", "fails"])
        expect(cards.nth(1).locator(".clauses .badge").nth(1)).to_have_text("holds")
        submit_lookup(page, trigger.id.hex())
        expect(page.locator("#lookup-result")).to_contain_text("pending")
        if output_directory := os.environ.get("QLEDGER_SCREENSHOT_DIR"):
            page.screenshot(path=Path(output_directory) / "halt.png", full_page=True)
        page.click("#notice-summary")
        expect(page.locator("#notice-items li", has_text="qledger swap").first).to_be_visible()
        run_command(devnet, "swap", "--from=flat", "--to=sharded")
        expect(page.locator("#state")).to_have_text("live")
        expect(page.locator("#notice")).to_be_hidden()
        submit_lookup(page, trigger.id.hex())
        expect(page.locator("#lookup-result")).to_contain_text("self_transfer")
