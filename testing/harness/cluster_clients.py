"""Accounts, SDK clients and raw submissions for a `Cluster`."""

import json
import struct
import time
import uuid
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NamedTuple

from api_node import encode_batch
from cluster import Cluster
from devnet_keys import GenesisAccountKey
from lag_refusals import repeat_while_refused
from polling import wait_for_value
from qledger import (
    Action,
    Client,
    Payment,
    SecretKey,
    Transaction,
    Transfer,
    generate_reference,
    read_genesis,
    sign_transaction,
)
from qledger.transactions import sign_bulk

OUTCOMES = ["pending", "settled", "rejected", "expired", "unknown", "refused", "other_body"]
BODY_BYTES = 112
UNIT_TRANSFER = Transfer(1, 1)


class SubmissionResult(NamedTuple):
    outcome: str
    height: int


@dataclass(frozen=True)
class Sender:
    chain_id: bytes
    id: int
    key: SecretKey
    key_path: Path | None = None

    def create_payment(self, action: Action = UNIT_TRANSFER) -> Payment:
        return Payment(self.id, generate_reference(), action)

    def sign_transaction(self, action: Action = UNIT_TRANSFER, **options: Any) -> Transaction:
        """`options` are `reference`, `created_at` and `deadline_ms`. By default it is a new order."""
        return sign_transaction(self.chain_id, self.key, self.id, action, **options)

    def sign_transfers(self, row_count: int, **options: Any) -> Sequence[Transaction]:
        """One bulk of transfers with random references and one creation time."""
        body = self.sign_transaction(**options).data[:BODY_BYTES]
        return sign_bulk(self.chain_id, self.key, [randomize_reference(body) for _ in range(row_count)])


def randomize_reference(body: bytes) -> bytes:
    return body[:32] + uuid.uuid4().bytes + body[48:]


def format_current_time() -> str:
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def wait_for_expiry(cluster: Cluster, index: int = 0) -> None:
    """Wait until the floor of node `index` has passed the second of every order so far."""
    end_ms = time.time() * 1000 + 2000
    wait_for_value(lambda: (cluster.get_status(index, "floor_ms") or 0) > end_ms)


def upgrade_rules(cluster: Cluster, options: str = "") -> None:
    """Activate rule version 4, and wait until the current second is above its first floor."""
    cluster.record_change(f"upgrade {options}")
    floor_ms = wait_for_value(lambda: cluster.get_status(0, "floor_ms"))
    time.sleep(max(0, floor_ms / 1000 + 1 - time.time()))


def get_chain_id(cluster: Cluster) -> bytes:
    return bytes.fromhex(cluster.wait_for_json(0, "/v1/genesis")["chain_id"])


def create_genesis_sender(cluster: Cluster, account: int) -> Sender:
    return Sender(get_chain_id(cluster), account, GenesisAccountKey(account))


def open_account(cluster: Cluster, balance: int = 900_000_000) -> Sender:
    key_path = cluster.directory / f"{uuid.uuid4()}.key"
    cluster.run_command("key generate", key_path)
    output = cluster.run_command(f"account open --json --timeout=120 --from=0 --amount={balance} --new-key", key_path)
    return Sender(get_chain_id(cluster), int(json.loads(output)["to"]), SecretKey.read_file(key_path), key_path)


def create_client(
    cluster: Cluster, nodes: Iterable[int | str] = range(4), machine: str = "a", **options: Any
) -> Client:
    """The client shares its state with the commands of `machine`, and is closed with `cluster`."""
    genesis, urls = read_genesis(cluster.directory / "genesis.json"), list(map(cluster.get_url, nodes))
    state_directory = cluster.directory / f"state-{machine}/qledger"
    return cluster.resources.enter_context(Client(genesis, urls, state_directory=state_directory, **options))


def store_signed_transfer(cluster: Cluster, command_line: str, url: str) -> Path:
    """Run a `transfer` through `url`, which returns no result, until it leaves its signed file. Return that path."""

    def list_stored_paths() -> list[Path]:
        cluster.try_command(command_line, nodes=[url])
        return list(cluster.directory.glob("state-a/**/transfer-*.json"))

    return wait_for_value(list_stored_paths)[0]


def submit_transactions(
    cluster: Cluster, index: int, transactions: Sequence[Transaction], wait_ms: int = 0
) -> list[SubmissionResult]:
    """Send one request, and repeat it only while the index lags. After an HTTP error, each outcome names its status."""
    path = f"/v1/transactions/batch?wait_ms={wait_ms}"
    request = encode_batch(transactions[0].chain_id, [transaction.data for transaction in transactions])
    # That refusal precedes the admission, and can follow any burst of blocks.
    status, body = repeat_while_refused(
        lambda: cluster.send_request(index, path, request),
        lambda response: response.status == 503 and b"are not indexed yet" in response.body,
    )
    if status != 200:
        return [SubmissionResult(f"HTTP {status}", 0)] * len(transactions)
    rows = struct.iter_unpack("<B7xQ", body[56 : 56 + 16 * len(transactions)])
    return [SubmissionResult(OUTCOMES[outcome], height) for outcome, height in rows]


def settle_transactions(cluster: Cluster, index: int, transactions: Sequence[Transaction]) -> int:
    """Submit `transactions` until all have settled, and return the highest of their heights."""

    def submit_all() -> int:
        results = submit_transactions(cluster, index, transactions, wait_ms=30_000)
        return all(outcome == "settled" for outcome, _ in results) and max(height for _, height in results)

    return wait_for_value(submit_all)
