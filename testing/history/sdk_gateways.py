"""Runs two Python SDK gateways beside a recorded scenario, and checks their outcomes against its history."""

import argparse
import json
import multiprocessing
import random
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from dataclasses import asdict
from datetime import UTC, datetime, timedelta
from itertools import count
from pathlib import Path

import numpy as np

from devnet_keys import GenesisAccountKey
from qledger import Client, Cursor, Payment, Receipt, Transfer, UnavailableError, read_genesis
from qledger_history.chain import Chain, build_chain
from qledger_history.history import Json, load_history
from qledger_history.orders import OrderIndex
from qledger_history.report import Report
from qledger_history.window import WindowTimeline
from qledger_model.records import Status
from qledger_model.version4.records import compute_order_key

SENDERS = range(50, 100)
ORDERS_PER_SECOND = 40
THREAD_COUNT = 48
CLIENT_LIFETIME_S = 20
MAX_UNKNOWN_PAYMENT_SHARE = 0.1


def build_reference(order_index: int) -> bytes:
    return b"\x00python." + order_index.to_bytes(8, "big")


def get_sender(order_index: int) -> int:
    return SENDERS[order_index % len(SENDERS)]


def encode_receipt(receipt: Receipt | None) -> Json | None:
    return {**asdict(receipt), "id": receipt.id.hex(), "reference": receipt.reference.hex()} if receipt else None


class Gateway:
    """Pays each order when it is due, repeats earlier ones, and keeps replacing its client and state."""

    def __init__(self, network: Path, output_path: Path, start_time: float) -> None:
        self._genesis = read_genesis(network / "genesis.json")
        self._token: str | None = None
        self._ca_certificate: Path | None = None
        if (network / "api.urls").exists():
            self._urls = (network / "api.urls").read_text().split()
            self._token, self._ca_certificate = (network / "api.tokens").read_text().split()[1], network / "api.crt"
        else:
            self._urls = [node["api"] for node in json.loads((network / "devnet.json").read_text())["nodes"]]
        self._keys = {sender: GenesisAccountKey(sender) for sender in SENDERS}
        self._output_directory, self._output = output_path.parent, output_path.open("ab", buffering=0)
        self._start_time, self._order_indexes = start_time, count()
        self._client = self._create_client()

    def _create_client(self) -> Client:
        urls = random.sample(self._urls, len(self._urls))
        state_directory = tempfile.mkdtemp(dir=self._output_directory)
        return Client(
            self._genesis, urls, token=self._token, ca_certificate=self._ca_certificate, state_directory=state_directory
        )

    def _write_record(self, record: Json) -> None:
        self._output.write(json.dumps(record).encode() + b"\n")

    def _compute_created_ms(self, order_index: int) -> int:
        return int((self._start_time + order_index / ORDERS_PER_SECOND) * 1000)

    def _call_client(self, call: str, order_index: int) -> Json:
        client, sender, reference = self._client, get_sender(order_index), build_reference(order_index)
        created_at = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=self._compute_created_ms(order_index))
        key = self._keys[sender]
        payment = Payment(sender, reference, Transfer(order_index % 7, order_index + 1), created_at=created_at)
        if call == "account":
            min_height, account = client.verified_height, client.get_account(sender)
            return {"outcome": "Account", "min_height": min_height, **asdict(account), "public_key": None}
        if call == "find":
            outcome = client.find_outcome(payment)
        elif call == "cancel":
            outcome = client.cancel_payment(key, sender, reference, created_at=created_at)
        else:
            outcome = client.send_payment(key, payment)
        return {"outcome": type(outcome).__name__, "receipt": encode_receipt(getattr(outcome, "receipt", None))}

    def _send_calls(self, is_repeating: bool) -> None:
        while True:
            if is_repeating:
                time.sleep(0.3)
                order_index = random.randint(0, int((time.time() - self._start_time) * ORDERS_PER_SECOND))
            else:
                order_index = next(self._order_indexes)
                time.sleep(max(0, self._start_time + order_index / ORDERS_PER_SECOND - time.time()))
            call = random.choices(["pay", "cancel", "find", "account"], [7, 1, 1, 1])[0]
            try:
                result = self._call_client(call, order_index)
            except Exception as error:
                result = {"outcome": type(error).__name__, "error": str(error)}
            created_ms = self._compute_created_ms(order_index)
            self._write_record({"call": call, "order_index": order_index, "created_ms": created_ms, **result})

    def _follow_stream(self) -> None:
        """Records complete blocks only, so a new stream resumes at the next height."""
        height = 1
        while True:
            receipts = []
            try:
                for event in self._client.stream_receipts(list(SENDERS), Cursor(height)):
                    if isinstance(event, Receipt):
                        receipts.append(encode_receipt(event))
                        continue
                    self._write_record({"call": "stream", "outcome": "Block", "height": height, "receipts": receipts})
                    height, receipts = height + 1, []
            except Exception as error:
                self._write_record({"call": "stream", "outcome": type(error).__name__, "error": str(error)})
                time.sleep(1)

    def run_threads(self) -> None:
        random.seed()
        for thread_index in range(THREAD_COUNT):
            threading.Thread(target=self._send_calls, args=(thread_index % 4 == 0,), daemon=True).start()
        threading.Thread(target=self._follow_stream, daemon=True).start()
        while True:
            time.sleep(random.uniform(1, CLIENT_LIFETIME_S))
            self._client = self._create_client()


def get_receipt(chain: Chain, height: int, index: int) -> Json | None:
    block = chain.blocks[height]
    return encode_receipt(Receipt.decode_record(height, index, block.view["time_ms"], block.receipts[index].tobytes()))


def list_sender_receipts(chain: Chain, height: int) -> list[Json]:
    receipts = chain.blocks[height].receipts
    is_credit = np.isin(receipts["to"], SENDERS) & (receipts["status"] == Status.SETTLED)
    indexes = np.flatnonzero(np.isin(receipts["from"], SENDERS) | is_credit)
    return [get_receipt(chain, height, index) or {} for index in indexes.tolist()]


class RecordChecker:
    def __init__(self, history_directory: Path) -> None:
        history = load_history(history_directory)
        # The scenario reports violations within the chain, a second result of one payment id included.
        self.chain = build_chain(history, Report())
        self._orders = OrderIndex(self.chain, WindowTimeline(self.chain), Report())
        self._receipts = [list_sender_receipts(self.chain, height) for height in range(len(self.chain.blocks))]
        self._states: dict[int, list[tuple[int, int, int]]] = defaultdict(lambda: [(0, 1_000_000_000, 0)])
        for receipt in (each for receipts in self._receipts for each in receipts if each["reason"] is None):
            for party in ("sender", "recipient"):
                state = receipt["height"], receipt[f"{party}_balance"], receipt[f"{party}_entry_count"]
                self._states[receipt[party]].append(state)

    def is_correct(self, record: Json) -> bool:
        outcome = record["outcome"]
        if outcome == "Block":
            return bool(record["receipts"] == self._receipts[record["height"]])
        if outcome == "Account":
            state = next(state for state in reversed(self._states[record["id"]]) if state[0] <= record["height"])
            return record["height"] >= record["min_height"] and state[1:] == (record["balance"], record["entry_count"])
        if outcome not in ("Expired", "Settled", "Cancelled"):
            # A lookup returns None if no node proves an outcome.
            return outcome in ("OutcomeUnknown", "NoneType", UnavailableError.__name__)
        order_index = record["order_index"]
        order = get_sender(order_index), build_reference(order_index), record["created_ms"]
        first = self._orders.find_own_receipt(*order)
        if outcome == "Expired":
            return first is None and self._orders.window.is_key_sealed(
                compute_order_key(*order), self.chain.get_height()
            )
        receipt = record["receipt"]
        if first is None or receipt != get_receipt(self.chain, first.height, first.receipt_index):
            return False
        if receipt["kind"] == "cancel":
            return bool(outcome == "Cancelled")
        fields = receipt["reason"], receipt["recipient"], receipt["amount"]
        return outcome != "Cancelled" and fields == (None, order_index % 7, order_index + 1)


def check_records(history_directory: Path, output_paths: list[Path]) -> int:
    checker = RecordChecker(history_directory)
    counts: Counter[str] = Counter()
    for record in (json.loads(line) for path in output_paths for line in path.read_bytes().split(b"\n")[:-1]):
        if (record.get("receipt") or record).get("height", 0) > checker.chain.get_height():
            counts["after the history"] += 1
        elif checker.is_correct(record):
            counts[f"{record['call']} {record['outcome']}"] += 1
        else:
            counts["violations"] += 1
            print("BROKEN", record)
    print(dict(sorted(counts.items())))
    payment_count = sum(count for name, count in counts.items() if name.startswith("pay "))
    unknown_count = payment_count - counts["pay Settled"] - counts["pay Cancelled"] - counts["pay Expired"]
    if unknown_count > MAX_UNKNOWN_PAYMENT_SHARE * payment_count:
        print(f"BROKEN {unknown_count} of {payment_count} payments have no known outcome")
        return 1
    return 1 if counts["violations"] or not (counts["pay Settled"] and counts["stream Block"]) else 0


def run_command() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Pipe the scenario's timeline into standard input.")
    parser.add_argument("directory", type=Path, help="the scenario's --dir, which holds no earlier run")
    parser.add_argument("history", type=Path, help="the scenario's --history")
    parser.add_argument("--check-only", action="store_true", help="only check the records that the directory holds")
    arguments = parser.parse_args()
    if arguments.check_only:
        return check_records(arguments.history, sorted(arguments.directory.glob("gateway-*.jsonl")))

    def wait_for_line(text: str) -> None:
        if not any(text in line for line in sys.stdin):
            sys.exit(f"error: the timeline ended without {text!r}")

    wait_for_line("all nodes live")
    (network,) = arguments.directory.glob("*/network")
    output_paths, start_time = [arguments.directory / f"gateway-{index}.jsonl" for index in range(2)], time.time()

    def run_gateway(output_path: Path) -> None:
        Gateway(network, output_path, start_time).run_threads()

    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=run_gateway, args=(path,), daemon=True) for path in output_paths]
    for process in processes:
        process.start()
    wait_for_line("load stopped")
    for process in processes:
        process.kill()
    wait_for_line("checked:")
    return check_records(arguments.history, output_paths)


if __name__ == "__main__":
    sys.exit(run_command())
