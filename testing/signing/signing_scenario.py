"""Runs attempts through faulty nodes, and records what each one sent and got."""

import json
import random
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

from devnet_keys import GenesisAccountKey
from faulty_nodes import LOOKUP_PATH, SUBMISSION_PATH, FaultyNode, force_admission
from qledger import Client, OpenAccount, Receipt, SecretKey, Settled, Transaction, UnavailableError
from qledger.actions import Action, encode_action
from qledger.client import DEFAULT_LIFETIME
from qledger.devnet import Devnet
from qledger.transactions import BODY, sign_bulk
from qledger.transport import encode_records
from signing_paths import AMOUNT, Attempt, Order, SigningPath

# A case yields after its setup, where any upgrade happens, and then until the window and the pruned node have dropped
# its results.
Case = Iterator[None]
SHORT_TIMEOUT_S = 3


@dataclass
class Record:
    order: str
    nodes: str
    created_at: str | None
    status: str
    lookup_count: int
    # Request bodies, in hexadecimal.
    submissions: list[str]
    request_paths: list[str]
    outputs: list[str]


class Scenario:
    def __init__(self, devnet: Devnet, client: Client, output_directory: Path) -> None:
        self.devnet, self.client, self.output_directory = devnet, client, output_directory
        self.stale_receipts: dict[str, Any] = {}
        self._lock = threading.Lock()

    def create_directory(self) -> Path:
        return Path(tempfile.mkdtemp(dir=self.output_directory))

    def sign_version_1(self, action: Action, order: Order, lifetime: int = DEFAULT_LIFETIME) -> Transaction:
        (kind, value, target), expiry_height = encode_action(action), self.client.compute_expiry_height(lifetime)
        # Without a reference, only a distant deadline makes equal actions distinct.
        deadline_ms = 0 if any(order.reference) else random.randrange(1 << 44, 1 << 45)
        body = BODY.pack(
            1, kind, 0, order.sender, value, expiry_height, deadline_ms, order.reference, order.key.public_key, target
        )
        return sign_bulk(self.client.chain_id, order.key, [body])[0]

    def force_admission(self, transaction: Transaction) -> None:
        """No entry lookup refuses it, as if a node had withheld it."""
        force_admission(self.devnet, encode_records(b"QLTX", transaction.chain_id, 0, [transaction.data]))

    def settle_version_1(self, action: Action, order: Order | None = None) -> Receipt:
        """Settle a body of version 1. Without `order`, account 0 sends it, with a zero reference."""
        order = order or replace(Order("setup", 0, GenesisAccountKey(0)), reference=bytes(16))
        transaction = self.sign_version_1(action, order)
        if any(order.reference):
            self.force_admission(transaction)
        outcome = self.client.submit_transaction(transaction)
        assert isinstance(outcome, Settled), outcome
        return outcome.receipt

    def create_order(self, name: str, balance: int = 1000) -> Order:
        key = SecretKey.generate_key()
        sender = self.settle_version_1(OpenAccount(key.public_key, balance)).recipient
        assert sender is not None
        return Order(name, sender, key)

    def count_debits(self, order: Order) -> int:
        self.client.get_latest_header()
        entries = self.client.iterate_statement(order.sender)
        return sum(entry.direction == "debit" and entry.receipt.amount == AMOUNT for entry in entries)

    def run_attempt(
        self,
        path: SigningPath,
        order: Order,
        nodes: str = "honest",
        *,
        has_creation_time: bool = False,
        directory: Path | None = None,
        timeout_s: int = 60,
        on_submission: Callable[[bytes], object] = lambda _: None,
    ) -> Record:
        """`nodes` lists behaviors of FaultyNode. Without `directory`, the client has no state and no journal."""
        with ExitStack() as stack:
            proxies = [
                stack.enter_context(closing(FaultyNode(self.devnet, behavior, on_submission, self.stale_receipts)))
                for behavior in nodes.split(",")
            ]
            urls, created_at = [proxy.url for proxy in proxies], order.created_at if has_creation_time else None
            attempt = Attempt(self.devnet, order, urls, directory or self.create_directory(), created_at, timeout_s)
            try:
                status = path(attempt)
            except UnavailableError as error:
                status = "OutcomeUnknown"
                attempt.outputs.append(str(error))
        requests = [request for proxy in proxies for request in proxy.requests]
        submissions = [body.hex() for target, body in requests if body and target.startswith(SUBMISSION_PATH)]
        paths = [target for target, _ in requests]
        lookup_count = sum(target.startswith(LOOKUP_PATH) for target in paths)
        record = Record(order.name, nodes, created_at, status, lookup_count, submissions, paths, attempt.outputs)
        with self._lock, (self.output_directory / "attempts.jsonl").open("a") as file:
            print(json.dumps(asdict(record)), file=file)
        return record
