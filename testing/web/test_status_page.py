"""The status page in headless Chromium, against real nodes.

Set QLEDGER_SCREENSHOT_DIR=docs/images to save the screenshot of the halt.
"""

import copy
import os
import re
import shlex
import shutil
import signal
import subprocess
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Page, Route, expect

from api_node import is_ready, is_running
from devnet_process import (
    delay_disk_syncs,
    find_program,
    pause_nodes,
    read_node_entry,
    run_command,
    run_devnet,
    run_process,
    signal_nodes,
    wait_until,
)
from lag_refusals import repeating_client
from polling import wait_for_value
from qledger import Client, OutcomeUnknown, Settled, Transfer
from qledger.devnet import Devnet

pytest_plugins = ["browser_fixtures"]

MARKUP = "<img src=x onerror=alert(1)><b>text</b>"
TOKEN = "0123456789abcdef" * 2


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("web") / "net", "--block-interval-ms=300") as devnet:
        yield devnet


def fetch_json(devnet: Devnet, path: str) -> Any:
    return repeating_client.get(f"{devnet.urls[0]}/v1/{path}").json()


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
        ("9999999999", "account 9999999999 does not exist"),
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

    page.route("**/v1/membership*", lambda route: route.fulfill(json=membership))
    page.route("**/v1/evidence*", lambda route: route.fulfill(json={"evidence": [entry]}))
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


def test_page_states_nothing_that_it_cannot_know(page: Page, devnet: Devnet) -> None:
    status = fetch_json(devnet, "status") | {"state": "syncing", "network_height": 0, "validator": None}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.goto(devnet.urls[0])
    expect(page.locator("#notice")).to_contain_text("The network has reported no height yet.")
    expect(page.locator("#disputes")).to_have_text("Unknown: an observer gets no votes.")
    expect(page).to_have_title("qledger: syncing")
    page.evaluate("() => { Object.defineProperty(document, 'hidden', {value: true}); }")
    expect(page).to_have_title("qledger")


def test_dispute_names_only_the_implementations_of_each_result(page: Page, devnet: Devnet) -> None:
    halt = fetch_json(devnet, "halt") | {"total_stake": 100}
    results = [
        {"stake": sum(stakes), "stake_by_implementation": dict(zip(halt["implementations"], stakes, strict=True))}
        for stakes in [(62, 20, 11, 0), (0, 0, 0, 7)]
    ]
    results = [result | {"evaluation": {"total_stake": 100}} for result in results]
    halt["disputes"] = [{"height": 5, "results": results}]
    page.route("**/v1/halt", lambda route: route.fulfill(json=halt))
    page.goto(devnet.urls[0])
    expect(page.locator("#disputes td").last).to_have_text("flat + sharded + paged (93%) against tree (7%)")


@pytest.mark.bug(873)
def test_cards_state_one_stake_per_implementation(page: Page, devnet: Devnet) -> None:
    halt = wait_for_value(lambda: (report := fetch_json(devnet, "halt"))["previous_votes"] and report)
    first = halt["previous_votes"]["results"][0]
    second = copy.deepcopy(first)
    tallies = second["evaluation"]["implementations"]
    tallies[1]["registered_stake"] += tallies[0]["registered_stake"]
    tallies[0]["registered_stake"] = 0
    halt["previous_votes"]["results"] = [first, second]
    page.route("**/v1/halt", lambda route: route.fulfill(json=halt))
    page.goto(devnet.urls[0])
    expect(page.locator("#results").get_by_text("counted for this result")).to_have_count(4)
    expect(page.locator("#results").get_by_text("staked")).to_have_count(4)


@pytest.mark.bug(1126)
def test_missing_validators_are_shown_without_a_margin(page: Page, devnet: Devnet) -> None:
    halt = fetch_json(devnet, "halt")
    operator = {"operator": "operator-1", "stake": halt["total_stake"] // 2, "validator_names": ["validator-1"]}
    halt |= {"is_halted": False, "margin_stake": None, "unavailable_operators": [operator | {"validators": [1]}]}
    page.route("**/v1/halt", lambda route: route.fulfill(json=halt))
    page.goto(devnet.urls[0])
    expect(page.locator("#missing-operators")).to_contain_text("No vote seen from operator-1")
    expect(page.locator("#missing-operators")).to_be_visible()


def test_token_is_requested_and_not_stored(page: Page, tmp_path: Path) -> None:
    tokens_path, directory = tmp_path / "tokens", tmp_path / "net"
    tokens_path.write_text(f"member {TOKEN} operator\n")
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
        assert repeating_client.get(f"{devnet.urls[0]}/web/missing.js").status_code == 401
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
        expect(page.locator("#notice-items li", has_text="qledger swap").first).to_be_visible()
        run_command(devnet, "swap", "--from=flat", "--to=sharded")
        expect(page.locator("#state")).to_have_text("live")
        expect(page.locator("#notice")).to_be_hidden()
        expect(page.locator("#disputes")).to_contain_text("flat (62%) against")
        expect(page.locator("#lookup-result")).to_contain_text("self_transfer")


def test_isolated_node_declares_no_halt_and_blames_nobody(page: Page, tmp_path: Path) -> None:
    with run_devnet(tmp_path / "net", "--block-interval-ms=300") as devnet:
        page.goto(devnet.urls[0])
        expect(page.locator("#state")).to_have_text("live")
        signal_nodes(devnet, signal.SIGKILL, 1, 2, 3)
        expect(page.locator("#state")).to_have_text("isolated")
        expect(page.locator("#notice-title")).to_have_text("This node is isolated")
        assert "operator-" not in page.inner_text("body")
        report = fetch_json(devnet, "halt")
        assert (report["is_halted"], report["remedies"], report["votes"]["missing_operators"]) == (False, [], [])


def test_page_and_status_show_the_margin_and_missing_validators(page: Page, tmp_path: Path) -> None:
    with run_devnet(tmp_path / "net", "--block-interval-ms=300") as devnet:
        page.goto(devnet.urls[0])
        expect(page.locator("#margin")).to_have_text(re.compile(r"^6(\.\d)?%"))
        signal_nodes(devnet, signal.SIGKILL, 3)
        expect(page.locator("#missing-operators")).to_have_text("No vote seen from operator-3 (7%: validator-3).")
        expect(page.locator("#margin")).to_have_text("3.7%")
        output = subprocess.check_output([find_program("qledger"), "status", "--devnet", devnet.directory], text=True)
        assert "the loss of 3.7% more stake" in output and "operator-3 (validator-3)" in output


def test_slow_validator_is_not_reported_as_missing(tmp_path: Path) -> None:
    with run_devnet(tmp_path / "net", "--block-interval-ms=300") as devnet:
        missed_heights: set[int] = set()

        def has_missed_many_heights() -> bool:
            votes = fetch_json(devnet, "halt")["previous_votes"]
            assert votes["missing_operators"] == []
            if all(3 not in result["validators"] for result in votes["results"]):
                missed_heights.add(votes["height"])
            return len(missed_heights) >= 25

        wait_until(lambda: fetch_json(devnet, "status")["height"] > 3)
        with delay_disk_syncs(devnet, 3, "1500ms", thread_name="signer"):
            wait_until(has_missed_many_heights)


def test_paused_validator_is_reported_as_missing(tmp_path: Path) -> None:
    with run_devnet(tmp_path / "net", "--block-interval-ms=300") as devnet:
        wait_until(lambda: fetch_json(devnet, "status")["height"] > 3)
        with pause_nodes(devnet, 3):
            wait_until(lambda: "operator-3" in str(fetch_json(devnet, "halt")["previous_votes"]["missing_operators"]))


def test_hung_node_is_not_shown_as_live(page: Page, devnet: Devnet) -> None:
    page.goto(devnet.urls[3])
    expect(page.locator("#state")).to_have_text("live")
    with pause_nodes(devnet, 3):
        expect(page.locator("#state")).to_have_text("no answer")
    expect(page.locator("#state")).to_have_text("live")


def test_block_lookup(page: Page, devnet: Devnet) -> None:
    page.goto(devnet.urls[0])
    submit_lookup(page, "Block 1")
    expect(page.locator("#lookup-result")).to_contain_text("State root")
    expect(page.locator("#lookup-result")).to_contain_text(fetch_json(devnet, "blocks/1")["hash"])


def test_lookup_follows_the_ledger(page: Page, devnet: Devnet) -> None:
    page.goto(devnet.urls[0])
    submit_lookup(page, "20")
    expect(page.locator("#lookup-result")).to_contain_text("Balance1,000,000,000")
    run_command(devnet, "transfer", "--from=20", "--to=21", "--amount=1")
    expect(page.locator("#lookup-result")).to_contain_text("Balance999,999,999")


def test_amounts_stay_on_one_line_at_390_pixels(page: Page, devnet: Devnet) -> None:
    run_command(devnet, "transfer", "--from=30", "--to=31", "--amount=987654321")
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(devnet.urls[0])
    submit_lookup(page, "31")
    # The page replaces the result every second, so one call must both find and measure the cells.
    count_lines = """amount => [...document.querySelectorAll("#lookup-result td")]
        .filter(cell => cell.textContent.includes(amount))
        .map(cell => {
            const range = document.createRange();
            range.selectNodeContents(cell);
            return range.getClientRects().length;
        })"""
    for amount in ("+987,654,321", "1,987,654,321"):
        expect(page.locator("#lookup-result td", has_text=amount)).to_be_visible()
        assert page.evaluate(count_lines, amount) == [1]
    assert page.evaluate("() => document.documentElement.scrollWidth") <= 390


def test_payment_lookup_rule_version_and_supply(page: Page, devnet: Devnet) -> None:
    reference = "123e4567-e89b-42d3-a456-426614174000"
    page.goto(devnet.urls[0])
    expect(page.locator("#rules")).to_have_text("Rule version 4 · supply 1,000,000,000,000")
    submit_lookup(page, f"40 {reference}")
    expect(page.locator("#lookup-result .badge")).to_have_text("unknown")
    order = [f"--reference={reference}", f"--created-at={datetime.now(UTC).isoformat()}"]
    run_command(devnet, "transfer", "--from=40", "--to=41", "--amount=1234", *order)
    expect(page.locator("#lookup-result")).to_contain_text("StatussettledKindtransferFrom40To41Amount1,234")


def test_account_shows_its_member_and_freezes(page: Page, devnet: Devnet) -> None:
    account = fetch_json(devnet, "accounts/50") | {"member": 7, "frozen": {"debits": True, "credits": False}}
    page.route("**/v1/accounts/50", lambda route: route.fulfill(json=account))
    page.goto(devnet.urls[0])
    submit_lookup(page, "50")
    expect(page.locator("#lookup-result")).to_contain_text("Member7FrozendebitsKey")


def test_each_copy_of_a_resent_transfer_counts_as_pending(page: Page, tmp_path: Path) -> None:
    with run_devnet(tmp_path / "net", "--block-interval-ms=300") as devnet, devnet.create_client() as client:
        account, key = devnet.open_funded_account()
        transaction = client.sign_transaction(key, account, Transfer(1, 5))
        page.goto(devnet.urls[0])
        with pause_nodes(devnet, 2, 3):
            expect(page.locator("#state")).to_have_text("halted")
            for url in devnet.urls[:2]:
                with Client(devnet.genesis, [url], timeout_s=3) as node_client:
                    assert isinstance(node_client.submit_transaction(transaction), OutcomeUnknown)
            wait_until(lambda: fetch_json(devnet, "status")["backlog_count"] >= 2)
            page.reload()
            expect(page.locator("#backlog")).to_have_text(str(fetch_json(devnet, "status")["backlog_count"]))
        expect(page.locator("#backlog")).to_have_text("0")


def start_dispute(devnet: Devnet) -> None:
    """The faulty executor mints on a transfer to the sender."""
    account, key = devnet.open_funded_account()
    with Client(devnet.genesis, devnet.urls, token=TOKEN, timeout_s=3) as client:
        trigger = client.sign_transaction(key, account, Transfer(account, 1234))
        assert isinstance(client.submit_transaction(trigger), OutcomeUnknown)


@pytest.fixture(scope="module")
def disputed_devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    tokens_path, directory = tmp_path_factory.mktemp("tokens") / "tokens", tmp_path_factory.mktemp("dispute")
    tokens_path.write_text(f"member {TOKEN} operator\nprometheus m{TOKEN} monitoring\n")
    (directory / "api.tokens").write_text(f"member {TOKEN} operator\n")
    executor = f"--executor=flat={find_program('qledger-bug-self-transfer-mint')}"
    with run_devnet(directory, executor, "--block-interval-ms=300", f"--set=api.tokens_file='{tokens_path}'") as devnet:
        start_dispute(devnet)
        yield devnet


def open_with_token(page: Page, url: str, token: str) -> None:
    page.goto(url)
    page.fill("#token", token)
    page.press("#token", "Enter")
    expect(page.locator("#state")).to_have_text("halted")


@pytest.mark.parametrize("node_index", range(4))
def test_every_node_explains_the_dispute(page: Page, disputed_devnet: Devnet, node_index: int) -> None:
    url, transaction = disputed_devnet.urls[node_index], "transfer of 1234 from account 1000 to account 1000"
    open_with_token(page, url, TOKEN)
    expect(page.get_by_text(transaction)).to_be_visible()
    expect(page.locator(".command")).to_have_text([re.compile("^qledger swap --from flat ")])
    expect(page.get_by_text("28.7% of the stake must swap from flat. Operators: operator-0 (62.0%).")).to_be_visible()
    output = subprocess.check_output([find_program("qledger"), "status", "--node", url, "--token", TOKEN], text=True)
    failed_check = (
        "balances and holds change by 1234" if node_index == 0 else "62.0% of the stake report that their own"
    )
    for text in (output, page.inner_text("#notice")):
        assert transaction in text and failed_check in text and "If the result of flat" not in text
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("() => document.documentElement.scrollWidth") <= 390


@pytest.mark.parametrize("node_index", range(4))
def test_monitoring_token_gets_no_blank_section_and_no_ledger_data(
    page: Page, disputed_devnet: Devnet, node_index: int
) -> None:
    open_with_token(page, disputed_devnet.urls[node_index], f"m{TOKEN}")
    expect(page.locator("#results article")).to_have_count(2)
    expect(page.locator("#disputes")).to_have_text("None at a finalized height.")
    expect(page.get_by_text(re.compile("needs? a member token", re.IGNORECASE)).filter(visible=True)).to_have_count(3)
    expect(page.locator("#findings")).to_contain_text("failed the node's check")
    assert not re.search(r"\b1234\b|account:? 1000", page.inner_text("body"))


def test_shown_command_ends_the_halt(page: Page, tmp_path: Path) -> None:
    program, executor_path = find_program("qledger"), find_program("qledger-bug-self-transfer-mint")
    with run_devnet(tmp_path / "a net", f"--executor=flat={executor_path}", "--block-interval-ms=300") as devnet:
        start_dispute(devnet)
        page.goto(devnet.urls[2])
        expect(page.locator(".command")).to_have_count(1)
        page.fill("#operator-key", str(devnet.directory / "operators/0.key"))
        page.fill("#genesis-path", str(devnet.directory / "genesis.json"))
        subprocess.run(
            shlex.split(page.inner_text(".command")), executable=program, env={"HOME": str(tmp_path)}, check=True
        )
        expect(page.locator("#state")).to_have_text("live")


def test_restart_keeps_disputes_and_contradicted_programs(page: Page, tmp_path: Path) -> None:
    executor_path = tmp_path / "executor"
    shutil.copy(find_program("qledger-bug-self-transfer-mint"), executor_path)
    with run_devnet(tmp_path / "net", f"--executor=flat={executor_path}", "--block-interval-ms=300") as devnet:
        start_dispute(devnet)
        wait_until(lambda: fetch_json(devnet, "halt")["cause"] == "dispute")
        later_height = fetch_json(devnet, "status")["height"] + 6
        run_command(devnet, "swap", "--from=flat", "--to=sharded")
        wait_until(lambda: fetch_json(devnet, "status")["height"] > later_height)
        signal_nodes(devnet, signal.SIGKILL, 0)
        wait_until(lambda: not is_running(read_node_entry(devnet, 0)["pid"]))
        for expected_ids in ([0], []):
            with run_process(*read_node_entry(devnet, 0)["command"]):
                wait_until(lambda: is_ready(devnet.urls[0]))
                assert fetch_json(devnet, "halt")["contradicted_implementations"] == expected_ids
                page.goto(devnet.urls[0])
                expect(page.locator("#disputes")).to_contain_text("flat (62%) against")
            executor_path.unlink()
            shutil.copy(find_program("qledger-executor-flat"), executor_path)


def test_thin_margins_have_their_own_color_and_label(page: Page, devnet: Devnet) -> None:
    halt, colors = fetch_json(devnet, "halt") | {"total_stake": 1000, "is_halted": False}, set()
    page.route("**/v1/halt", lambda route: route.fulfill(json=halt))
    page.goto(devnet.urls[0])
    for margin_stake, expected_text in [(60, "margin ?6%"), (37, "thin3.7%"), (9, "critical0.9%")]:
        halt["margin_stake"] = margin_stake
        expect(page.locator(".card:has(#margin)")).to_contain_text(re.compile(expected_text))
        colors.add(page.locator("#margin").evaluate("element => getComputedStyle(element).color"))
    assert len(colors) == 3
