"""A network that release 63c837c ran moves to this build, and activates rule versions 2 to 4.

The archive holds a stopped devnet of that release, after two swaps and one transfer, and that transfer's receipt.
"""

import json
import socket
import struct
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from devnet_process import find_program, run_devnet, wait_until
from lag_refusals import repeating_client
from qledger.transport import LIST_HEADER

ARCHIVE_PATH = Path(__file__).with_name("release-63c837c.tar.xz")
PORT_BLOCK_SIZE = 64
OPENED_ACCOUNT, UPGRADE_PAUSE_MS = 100, 5000

OLDER_EXECUTOR = """#!{python}
import os, struct, subprocess, sys
# The node writes a frame's header and payload separately, so `os.read` may return only a prefix.
hello = sys.stdin.buffer.read(49)
if hello[9] > {version}:
    os.write(1, struct.pack("<BQ", 255, 15) + b"unknown version")
    raise SystemExit(1)
with subprocess.Popen(["{program}", "executor", "run", "paged"], stdin=subprocess.PIPE) as executor:
    data = hello
    while data:
        executor.stdin.write(data)
        executor.stdin.flush()
        data = sys.stdin.buffer.read1(1 << 16)
"""


def run_qledger(directory: Path, command_line: str) -> subprocess.CompletedProcess[str]:
    command = [str(find_program("qledger")), *command_line.split(), "--devnet=devnet"]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=120)


def require_success(directory: Path, command_line: str) -> str:
    result = run_qledger(directory, command_line)
    assert result.returncode == 0, result
    return result.stdout


def is_port_free(port: int) -> bool:
    with socket.socket() as listener:
        try:
            listener.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def sign_transfer(chain_id: str, key: SigningKey, version: int, expiry_or_creation: int) -> dict[str, object]:
    """Follows E4, E5, V36 and the JSON form, without any client library."""
    sender, public_key, reference = OPENED_ACCOUNT, bytes(key.verify_key), bytes([version]) * 16
    body = struct.pack("<BBxxIQQQ16s32sI28x", version, 1, sender, 5, expiry_or_creation, 0, reference, public_key, 2)
    signature = key.sign(b"\x2aqledger-tx" + bytes.fromhex(chain_id) + body).signature
    request: dict[str, object] = {"version": version, "chain_id": chain_id, "kind": "transfer", "from": sender, "to": 2}
    request["created_ms" if version == 4 else "expiry_height"] = expiry_or_creation
    request |= {"amount": "5", "deadline_ms": 0, "reference": reference.hex()}
    return request | {"key": public_key.hex(), "signature": signature.hex()}


def test_released_network_activates_the_newest_rule_version(tmp_path: Path) -> None:
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    # An upgrade keeps the signing record's file. With the archive's modification time it would count as a copy.
    for path in tmp_path.glob("devnet/nodes/*/data/signing"):
        path.touch()
    address = json.loads((tmp_path / "devnet/genesis.json").read_text())["validators"][0]["address"]
    # The genesis fixes the ports, whose block another test's devnet may hold.
    lock_port = int(address.split(":")[1]) // PORT_BLOCK_SIZE * PORT_BLOCK_SIZE
    wait_until(lambda: is_port_free(lock_port), timeout_s=600)

    with run_devnet(tmp_path / "devnet", account_count=100):
        url = json.loads((tmp_path / "devnet/devnet.json").read_text())["nodes"][0]["api"]
        assert "balance 1000000500" in require_success(tmp_path, "balance 2")
        key = SigningKey.generate()
        open_command = f"account open --from 0 --amount 50 --new-key {bytes(key.verify_key).hex()}"
        assert "qledger upgrade" in run_qledger(tmp_path, open_command).stderr
        assert "runs rule version 1" in require_success(tmp_path, "membership list")

        require_success(tmp_path, "upgrade --consensus")
        wait_until(lambda: run_qledger(tmp_path, "upgrade").returncode == 0)
        assert "runs rule version 4" in require_success(tmp_path, "membership list")
        require_success(tmp_path, open_command)

        chain_id = repeating_client.get(f"{url}/v1/genesis").json()["chain_id"]
        # The upgrade's floor may still be ahead of the clock (V35).
        created_ms = int(time.time() * 1000) + UPGRADE_PAUSE_MS
        submission_url = f"{url}/v1/transactions?wait_ms=30000&proof=true"
        answer = repeating_client.post(submission_url, json=sign_transfer(chain_id, key, 4, created_ms)).json()
        assert answer["status"] == "settled" and "opening" in answer["proof"]
        bodies = [
            repeating_client.get(f"{url}/v1/blocks/{block_height}").json()["body"]
            for block_height in (1, answer["height"])
        ]
        # A late forward or a hedged request can add a copy of a transaction to the block.
        transactions = repeating_client.get(f"{url}/v1/blocks/{answer['height']}/transactions").content
        transaction_count = LIST_HEADER.unpack_from(transactions)[2]
        assert [body.get("transaction_count") for body in bodies] == [None, transaction_count] and transaction_count > 0
        request = sign_transfer(chain_id, key, 1, answer["height"] + 600)
        assert repeating_client.post(submission_url, json=request).json()["error"]["code"] == "old_version"
        assert "balance 1000000505" in require_success(tmp_path, "balance 2")
        assert "The proof is valid" in require_success(tmp_path, "verify receipt.json")
        for executor in ["flat", "sharded", "paged", "tree"]:
            report = require_success(
                tmp_path, f"audit devnet/nodes/0/data --genesis devnet/genesis.json --executor {executor}"
            )
            assert "3 settled, 0 rejected" in report


@pytest.mark.parametrize("version", [1, 2, 3])
def test_activation_waits_for_an_older_executor(tmp_path: Path, version: int) -> None:
    program = tmp_path / "bin/old-paged"
    program.parent.mkdir()
    program.write_text(OLDER_EXECUTOR.format(python=sys.executable, program=find_program("qledger"), version=version))
    program.chmod(0o755)
    with run_devnet(tmp_path / "devnet", "--block-interval-ms=200", f"--executor=paged={program}"):
        wait_until(lambda: '"validator-2"]' in run_qledger(tmp_path, "upgrade").stderr)
        assert f"runs rule version {version}" in require_success(tmp_path, "membership list")
        config_path = tmp_path / "devnet/nodes/2/node.toml"
        config_path.write_text(
            config_path.read_text().replace(str(program), str(find_program("qledger-executor-paged")))
        )
        subprocess.run([find_program("qledger"), "node", "reload", "--config", config_path], check=True)
        wait_until(lambda: run_qledger(tmp_path, "upgrade").returncode == 0)
        # `upgrade` returns once one node has finalized it, and only a read waits for the others.
        require_success(tmp_path, "balance 1")
        assert "settled" in require_success(tmp_path, "transfer --from 1 --to 2 --amount 3")
