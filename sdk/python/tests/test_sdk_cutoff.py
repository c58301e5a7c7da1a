"""Cut-off reads through the SDK, the commands and the HTTP API, against real nodes and a lying proxy."""

import csv
import json
import struct
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import httpx
import pytest

import qledger
from cluster import send_request
from devnet_process import find_program, run_command, run_devnet, wait_until
from lag_refusals import repeating_client
from polling import SETUP_TIMEOUT_S, iterate_timeouts
from qledger import (
    Action,
    Balance,
    Client,
    MemberSnapshot,
    OpenHold,
    Payment,
    QledgerError,
    Receipt,
    Settled,
    generate_reference,
)
from qledger.cutoff import revert_receipts
from qledger.devnet import Devnet

# The member's accounts straddle the boundary between two pages.
GENESIS_ACCOUNT_COUNT = 131_069
BANK, ISSUER, JOINER, OPENED = range(GENESIS_ACCOUNT_COUNT, GENESIS_ACCOUNT_COUNT + 4)
GENESIS_BALANCE = 10**9
EARLY_JOINERS = [9, 40_001]


@dataclass(frozen=True)
class History:
    """`snapshots` and `supplies` hold the expected state after each of `receipts`."""

    devnet: Devnet
    client: Client
    receipts: list[Receipt]
    snapshots: list[MemberSnapshot]
    supplies: list[int]

    def run_cutoff(self, arguments: str, url: str | None = None) -> subprocess.CompletedProcess[str]:
        command = [str(find_program("qledger")), "cutoff", *arguments.split()]
        command += [f"--genesis={self.devnet.directory}/genesis.json", f"--node={url or self.devnet.urls[0]}"]
        return subprocess.run(command, capture_output=True, text=True, timeout=SETUP_TIMEOUT_S, check=False)

    def fetch_path(self, path: str) -> httpx.Response:
        return repeating_client.get(f"{self.devnet.urls[0]}/v1/{path}")

    def read_export(self, arguments: str, path: str, height: int) -> list[dict[str, Any]]:
        """Return the rows, on which the command and the node must agree in both formats."""
        text, table = self.fetch_path(path).text, self.fetch_path(f"{path}&format=csv").text
        assert (self.run_cutoff(f"{arguments} --json").stdout, self.run_cutoff(arguments).stdout) == (text, table)
        *rows, trailer = map(json.loads, text.split())
        assert trailer == {"end": height} and table.split()[-1].startswith(f"end,{height},")
        expected = [{name: "" if value is None else str(value) for name, value in row.items()} for row in rows]
        assert list(csv.DictReader(table.split()[:-1])) == expected
        assert self.fetch_path(f"{path}&skip=2").text.split()[:-1] == text.split()[2:-1]
        return rows


@pytest.fixture(scope="module")
def history(tmp_path_factory: pytest.TempPathFactory) -> Iterator[History]:
    directory, options = tmp_path_factory.mktemp("cutoff"), ["--block-interval-ms=500"]
    with (
        run_devnet(directory / "net", *options, account_count=GENESIS_ACCOUNT_COUNT) as devnet,
        Client(devnet.genesis, devnet.urls, state_directory=directory / "state") as client,
    ):
        keys = dict(devnet.open_funded_account(50) for _ in range(3))
        keys[OPENED] = keys[BANK]
        run_command(devnet, "membership", "propose", "member", "bank", f"--account={BANK}")
        run_command(devnet, "membership", "propose", "issuer", str(ISSUER))
        for account in EARLY_JOINERS:
            run_command(devnet, "account", "join", str(account), "--member=1")
        # Its batch record takes a slot of the hold table, and must not appear as a hold.
        (directory / "rows.csv").write_text(f"id,from,to,amount\n1,{EARLY_JOINERS[0]},1,1\n")
        batch = "--batch-id=batch", "--total=1", f"--created-at={datetime.now(UTC).isoformat()}"
        run_command(devnet, "pay", str(directory / "rows.csv"), *batch)
        history, accounts, hold = History(devnet, client, [], [], []), [*EARLY_JOINERS, OPENED], generate_reference()
        steps: list[tuple[int, Action, int]] = [
            (BANK, qledger.OpenMemberAccount(1, keys[BANK].public_key), 0),
            (ISSUER, qledger.Fund(OPENED, 900), 900),
            (OPENED, qledger.Hold(JOINER, 300), 900),
            (JOINER, qledger.JoinMember(1), 900),
            (OPENED, qledger.Post(hold, 250), 900),
            (ISSUER, qledger.Defund(JOINER, 7), 893),
            (JOINER, qledger.Hold(9, 1), 893),
        ]
        for index, (sender, action, funded) in enumerate(steps):
            reference = hold if index in (2, 6) else generate_reference()
            outcome = client.send_payment(keys[sender], Payment(sender, reference, action))
            assert isinstance(outcome, Settled)
            current = map(client.get_account, sorted([*accounts, JOINER] if index >= 3 else accounts))
            balances = {account.id: Balance(account.balance, account.entry_count) for account in current}
            holds = [OpenHold(OPENED, hold.bytes, JOINER, 300)] * (index in (2, 3))
            holds += [OpenHold(JOINER, hold.bytes, 9, 1)] * (index == 6)
            history.receipts.append(outcome.receipt)
            history.snapshots.append(MemberSnapshot(1, outcome.receipt.height, balances, holds))
            history.supplies.append(GENESIS_ACCOUNT_COUNT * GENESIS_BALANCE + funded)
        yield history


@pytest.mark.parametrize("index", [0, 2, 3, 4, 6])
def test_past_state_equals_what_was_current_then(history: History, index: int) -> None:
    expected, cutoff = history.snapshots[index], history.client.cutoff
    height, account_count = expected.height, len(expected.balances)
    assert cutoff.get_member_snapshot(1, height) == expected
    assert cutoff.get_member_snapshot(1, height, account_count=account_count) == expected
    arguments = f"balances 1 --at {height} --account-count {account_count}"
    rows = history.read_export(arguments, f"members/1/balances?height={height}", height)
    assert {row["account"]: (int(row["balance"]), row["entry_count"]) for row in rows} == expected.balances
    assert sum(int(row["held"]) for row in rows) == sum(hold.amount for hold in expected.holds)
    rows = history.read_export(f"holds 1 --at {height}", f"members/1/holds?height={height}", height)
    holds = [OpenHold(row["from"], bytes.fromhex(row["reference"]), row["to"], int(row["amount"])) for row in rows]
    assert holds == expected.holds
    supply = json.loads(history.run_cutoff(f"supply --at {height} --json").stdout)["supply"]
    assert cutoff.get_supply(height) == int(supply) == history.supplies[index]
    issuer = Balance(50, 1 + (index >= 1) + (index >= 5))
    for account, balance in {**expected.balances, ISSUER: issuer, 5: Balance(GENESIS_BALANCE, 0)}.items():
        view = history.fetch_path(f"accounts/{account}/balance?height={height}").json()
        assert json.loads(history.run_cutoff(f"balance {account} --at {height} --json").stdout) == view
        assert cutoff.get_balance(account, height) == (int(view["balance"]), view["entry_count"]) == balance


def format_time(time_ms: int) -> str:
    return (datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=time_ms)).isoformat()


def test_height_for_a_time_includes_a_block_of_exactly_that_time(history: History) -> None:
    receipt = history.receipts[2]
    for offset in (0, -1):
        assert history.client.cutoff.find_height(receipt.time_ms + offset) == receipt.height + offset
        output = history.run_cutoff(f"height --at {format_time(receipt.time_ms + offset)}").stdout
        assert int(output) == receipt.height + offset


def test_opening_balances_plus_statement_equal_closing_balances(history: History) -> None:
    opening, closing = history.snapshots[0], history.snapshots[-1]
    arguments = f"statement 1 --after {opening.height} --at {closing.height}"
    path = f"members/1/statement?after_height={opening.height}&height={closing.height}"
    rows, balances = history.read_export(arguments, path, closing.height), {**opening.balances, JOINER: Balance(50, 1)}
    for row in rows:
        balance, entry_count = balances[row["account"]]
        change = int(row["amount"]) * (1 if row["direction"] == "credit" else -1)
        balances[row["account"]] = Balance(balance + change, entry_count + 1)
    assert balances == closing.balances
    entries = history.client.cutoff.iterate_member_entries(opening, closing.height)
    assert [(account, entry.entry) for account, entry in entries] == [(row["account"], row["entry"]) for row in rows]
    url = f"{history.devnet.urls[0]}/v1/members/1/stream?after_height={opening.height}&skip=1"
    with repeating_client.stream("GET", url, timeout=60) as response:
        stream = map(json.loads, filter(None, response.iter_lines()))
        assert [next(stream) for _ in rows[1:]] == rows[1:]
        run_command(history.devnet, "account", "join", "77", "--member=1")
        assert next(stream)["account"] == 77


@pytest.mark.parametrize(
    ("path", "message"),
    [
        ("members/2/balances", "member 2 does not exist"),
        ("members/1/balances?skip=1", "skip requires height"),
        ("members/1/statement", "after_height is required"),
        ("members/1/statement?after_height=2&height=1", "after_height exceeds height"),
        ("height?time_ms=99999999999999", "is finalized yet"),
        ("height?time_ms=5", "before the genesis"),
    ],
)
def test_invalid_request_names_its_cause(history: History, path: str, message: str) -> None:
    # One of these errors is `height_not_reached`, which `fetch_path` would not return.
    wait_until(
        lambda: message in json.loads(send_request(history.devnet.urls[0], f"/v1/{path}").body)["error"]["message"]
    )


Lie = Callable[[str, Callable[[str], bytes]], bytes]


@contextmanager
def run_lying_proxy(history: History, path_part: str, lie: Lie) -> Iterator[tuple[str, list[str]]]:
    """Yield the proxy's URL and the requested paths."""
    paths: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            paths.append(path := self.path.removeprefix("/v1/"))
            response = history.fetch_path(path)
            body = lie(path, lambda other: history.fetch_path(other).content) if path_part in path else response.content
            self.send_response(response.status_code)
            with suppress(ConnectionError):
                self.end_headers()
                self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", paths
        finally:
            server.shutdown()


def omit_leaves(path: str, fetch: Callable[[str], bytes]) -> bytes:
    """Every proof is valid, but the leaves are those of another member."""
    return fetch(path.replace("&member=1", "") + "&member=2")


def omit_segments(path: str, fetch: Callable[[str], bytes]) -> bytes:
    data, end = fetch(path), 170
    for item_size in (4, 1, 32):
        end += 4 + item_size * struct.unpack_from("<I", data, end)[0]
    return data[:6] + struct.pack("<I", 1) + data[10:end]


def alter_record(path: str, fetch: Callable[[str], bytes]) -> bytes:
    data = bytearray(fetch(path))
    data[178 + 4 * struct.unpack_from("<I", data, 170)[0] + 32] ^= 1
    return bytes(data)


def shift_field(name: str, offset: int) -> Lie:
    def alter_field(path: str, fetch: Callable[[str], bytes]) -> bytes:
        view = json.loads(fetch(path))
        return json.dumps(view | {name: type(view[name])(int(view[name]) + offset)}).encode()

    return alter_field


@pytest.mark.parametrize(
    ("command", "path_part", "lie", "messages"),
    [
        ("balances 1", "state/accounts", omit_leaves, ("incomplete", "incomplete")),
        ("balances 1 --account-count 3", "state/accounts", omit_leaves, ("account_count is 3",) * 2),
        ("balances 1", "state/accounts", omit_segments, ("incomplete", "truncated")),
        ("balances 1", "state/accounts", alter_record, ("not proved", "does not match")),
        ("holds 1", "state/holds", alter_record, ("not proved", "does not match")),
        ("supply", "supply", shift_field("supply", 1), ("does not match",) * 2),
        ("height", "height?", shift_field("height", 1), ("not the last",) * 2),
        ("height", "height?", shift_field("height", -1), ("not the last",) * 2),
        (f"balance {OPENED}", "/balance?", shift_field("entry_count", 1), ("not the last",) * 2),
        (f"balance {OPENED}", "/balance?", shift_field("entry_count", -1), ("not the last",) * 2),
    ],
)
def test_lying_node_is_detected(
    history: History, tmp_path: Path, command: str, path_part: str, lie: Lie, messages: tuple[str, str]
) -> None:
    height, time_ms = history.receipts[2].height, history.receipts[2].time_ms

    def read_with_command(url: str, timeout_s: int) -> str:
        result = history.run_cutoff(f"{command} --at {format_time(time_ms)} --timeout {timeout_s}", url)
        assert result.returncode != 0 and not result.stdout
        return result.stderr

    def read_with_sdk(url: str, timeout_s: int) -> str:
        with (
            Client(history.devnet.genesis, [url], timeout_s=timeout_s, state_directory=tmp_path) as client,
            pytest.raises(QledgerError) as error,
        ):
            match command.split()[0]:
                case "supply":
                    client.cutoff.get_supply(height)
                case "height":
                    client.cutoff.find_height(time_ms)
                case "balance":
                    client.cutoff.get_balance(OPENED, height)
                case _:
                    client.cutoff.get_member_snapshot(1, height, account_count=3 if "count" in command else None)
        return str(error.value)

    # In sequence, because the SDK's hashing holds the interpreter lock that the command's proxy needs.
    for read_error, message in zip((read_with_command, read_with_sdk), messages, strict=True):
        for timeout_s in iterate_timeouts(3):
            with run_lying_proxy(history, path_part, lie) as (url, paths):
                error = read_error(url, timeout_s)
            if message in error:
                break
            # A client repeats a request once it has refused the answer.
            lie_paths = [path for path in paths if path_part in path]
            assert len(set(lie_paths)) == len(lie_paths), error
            assert "no result" in error or "timed out" in error, error


def test_later_hold_that_has_ended_is_kept_only_to_hide_its_record() -> None:
    key = 1, bytes(16)
    hold = Receipt(5, 0, 0, bytes(32), key[1], "hold", None, 1, 2, 300, 0, 1, 0, 0)
    receipts = [hold, replace(hold, height=6, kind="release")]
    assert revert_receipts(1, {}, [], receipts) == {}
    assert revert_receipts(1, {}, [key], receipts) == {key: None}
