"""Times a member's balances at one height through each interface, and another client's p99 meanwhile.

Run from the repository root: PYTHONPATH=sdk/python:testing/harness python benchmarks/cutoff.py
The network is created under $TMPDIR.
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from hashlib import sha512
from pathlib import Path

import httpx
from api_load import run_bench
from nacl import bindings

from devnet_process import find_program, run_command, run_devnet
from qledger import JoinMember, Payment, SecretKey, generate_reference
from qledger.devnet import Devnet
from qledger.transactions import sign_bulk
from qledger.transport import encode_records

BULK_SIZE = 4096


def hash_to_scalar(data: bytes) -> bytes:
    return bindings.crypto_core_ed25519_scalar_reduce(sha512(data).digest())


class CustodyKey(SecretKey):
    """Test key 0 of crates/tools/load/src/keys.rs, which has no Ed25519 seed."""

    def __init__(self) -> None:
        self._scalar = hash_to_scalar(b"qledger insecure test account keys v1")
        self.public_key = bindings.crypto_scalarmult_ed25519_base_noclamp(self._scalar)

    def sign_message(self, message: bytes) -> bytes:
        point = bindings.crypto_scalarmult_ed25519_base_noclamp(nonce := hash_to_scalar(os.urandom(32)))
        challenge = hash_to_scalar(point + self.public_key + message)
        product = bindings.crypto_core_ed25519_scalar_mul(challenge, self._scalar)
        return point + bindings.crypto_core_ed25519_scalar_add(nonce, product)


def get_height(devnet: Devnet) -> int:
    return int(httpx.get(f"{devnet.urls[0]}/v1/status", trust_env=False).json()["height"])


def join_member(devnet: Devnet, chain_id: bytes, accounts: range) -> None:
    key, order = CustodyKey(), Payment(0, generate_reference(), JoinMember(1)).encode_order()
    orders = (order._replace(id=(account, order.id[1])) for account in accounts)
    bulk = sign_bulk(chain_id, key, [order.encode_body(key.public_key) for order in orders])
    body = encode_records(b"QLTX", chain_id, 0, [transaction.data for transaction in bulk])
    url, headers = f"{devnet.urls[0]}/v1/transactions/batch?wait_ms=30000", {"Content-Type": "application/octet-stream"}
    httpx.post(url, content=body, headers=headers, timeout=60, trust_env=False).raise_for_status()


def read_with_command(devnet: Devnet, account_count: int | None, height: int) -> int:
    command = [
        str(find_program("qledger")),
        "cutoff",
        "balances",
        "1",
        f"--at={height}",
        f"--devnet={devnet.directory}",
    ]
    command += [f"--account-count={account_count}"] if account_count else []
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.count(b"\n") - 2


def read_with_sdk(devnet: Devnet, account_count: int | None, height: int) -> int:
    with devnet.create_client() as client:
        return len(client.cutoff.get_member_snapshot(1, height, account_count=account_count).balances)


def read_with_http(devnet: Devnet, height: int) -> int:
    url = f"{devnet.urls[0]}/v1/members/1/balances?height={height}&format=csv"
    return len(httpx.get(url, timeout=60, trust_env=False).content.split()) - 2


def measure_reads(devnet: Devnet, account_count: int, seconds: int, *, includes_sdk: bool) -> None:
    def time_read(name: str, height: int) -> str:
        start = time.monotonic()
        assert readers[name](height) == account_count
        return f"{time.monotonic() - start:.1f} s"

    readers: dict[str, Callable[[int], int]] = {
        "command": partial(read_with_command, devnet, None),
        "command with a count": partial(read_with_command, devnet, account_count),
        "HTTP, unverified": partial(read_with_http, devnet),
        "SDK with a count": partial(read_with_sdk, devnet, account_count),
        "SDK": partial(read_with_sdk, devnet, None),
    }
    for name in list(readers)[: None if includes_sdk else 3]:
        print(f"idle, {name}: {time_read(name, get_height(devnet))}", flush=True)
    first_height = get_height(devnet)
    with ThreadPoolExecutor() as pool:
        for name in ("", "command with a count", "command") * 3:
            bench, durations = pool.submit(run_bench, devnet, "--rate=15000", f"--seconds={seconds}"), []
            while name and not bench.done():
                durations.append(time_read(name, get_height(devnet)))
            p99_ms, load_average = bench.result()["p99_ms"], os.getloadavg()[0]
            print(f"15,000/s, load average {load_average:.0f}: p99 {p99_ms:.0f} ms; {name} {durations}", flush=True)
    for name in list(readers)[:3]:
        print(f"{get_height(devnet) - first_height} blocks old, {name}: {time_read(name, first_height)}", flush=True)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=40_000_000)
    parser.add_argument("--member-accounts", type=int, default=600_000)
    parser.add_argument("--seconds", type=int, default=15, help="the duration of each of the nine loaded runs")
    parser.add_argument("--sdk", action="store_true", help="also time the Python SDK")
    arguments = parser.parse_args()
    # Evenly spread accounts share the fewest Merkle nodes.
    accounts = range(0, arguments.accounts, arguments.accounts // arguments.member_accounts)[
        : arguments.member_accounts
    ]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_devnet(
            Path(directory) / "net", "--custody-keys=1", account_count=arguments.accounts, timeout_s=600
        ) as devnet,
    ):
        run_command(devnet, "membership", "propose", "member", "bank", "--account=1")
        with devnet.create_client() as client, ThreadPoolExecutor(16) as pool:
            bulks = (accounts[start : start + BULK_SIZE] for start in range(0, len(accounts), BULK_SIZE))
            list(pool.map(partial(join_member, devnet, client.chain_id), bulks))
        measure_reads(devnet, len(accounts), arguments.seconds, includes_sdk=arguments.sdk)


if __name__ == "__main__":
    run_benchmark()
