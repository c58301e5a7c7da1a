"""Payment files, version 1 bodies and hidden results on a `Cluster`."""

import csv
import json
import struct
import subprocess
from collections.abc import Callable, Sequence
from typing import Any

from cluster import Cluster, Response, finish_command
from cluster_clients import Sender
from polling import wait_for_value
from proxies import LOOKUP_PATH, is_submission, start_http_proxy
from qledger import Transaction
from qledger.transactions import sign_bulk

# With 50 ms blocks.
SHORT_WINDOW_OPTION, SHORT_WINDOW_BLOCKS = "--max-lifetime-ms=8000", 160

Rows = Sequence[tuple[int, int, int]]


def start_pay(cluster: Cluster, machine: str, rows: Rows, flags: str = "", **options: Any) -> subprocess.Popen[str]:
    """Write the machine's file of one batch, and start `pay`. Each row has a sender, a recipient and an amount."""
    path = cluster.directory / f"{machine}.csv"
    text = "from,to,amount\n" + "".join(f"{sender},{recipient},{amount}\n" for sender, recipient, amount in rows)
    if not path.exists() or path.read_text() != text:
        path.write_text(text)
    command_line = f"pay {path.name} --batch-id=payroll-01 --total={sum(row[2] for row in rows)} {flags}"
    return cluster.start_command(command_line, machine=machine, **options)


def pay_rows(cluster: Cluster, machine: str, rows: Rows, flags: str = "", **options: Any) -> int:
    """Return the exit status."""
    return finish_command(start_pay(cluster, machine, rows, flags, **options)).returncode


def read_row_statuses(cluster: Cluster, machine: str) -> list[str]:
    path = cluster.directory / f"{machine}.csv.result.csv"
    return [row["status"] for row in csv.DictReader(path.read_text().splitlines())] if path.exists() else []


def sign_version_1_transfer(sender: Sender, recipient: int, amount: int, height: int, reference: bytes) -> Transaction:
    body = struct.pack("<BBHIQQQ", 1, 1, 0, sender.id, amount, height + 1000, 0)
    body += reference + sender.key.public_key + recipient.to_bytes(32, "little")
    return sign_bulk(sender.chain_id, sender.key, [body])[0]


def start_with_pruning_node(cluster: Cluster) -> None:
    cluster.configure_nodes({"storage.checkpoint_interval": 4})
    cluster.configure_nodes({"storage.retain_heights": 32}, 3)
    cluster.start_network()


def wait_until_results_are_dropped(cluster: Cluster) -> None:
    """Wait until neither the short payment window nor the pruning node 3 has a result of the current height."""
    height = cluster.get_height()
    cluster.wait_for_blocks(3, SHORT_WINDOW_BLOCKS + 2)
    wait_for_value(lambda: cluster.wait_for_json(3, f"/v1/accounts/0/payments/{'1' * 32}")["known_from"] > height)


def start_hiding_nodes(cluster: Cluster) -> list[str]:
    """Return the URLs of a node that denies every receipt in a lookup, and of one that is down."""

    def hide_receipts(path: str, body: bytes, forward: Callable[[int], Response]) -> Response:
        # The pruning node 3 takes the submissions, because a lying node would skip its own entry lookup.
        status, content = forward(3 if is_submission(path, body) else 0)
        if status == 200 and path.startswith(LOOKUP_PATH):
            payments = [item | {"receipt": None} for item in json.loads(content)["payments"]]
            content = json.dumps({"payments": payments}).encode()
        return Response(status, content)

    return [start_http_proxy(cluster, hide_receipts), f"http://{cluster.reserve_address()}"]
