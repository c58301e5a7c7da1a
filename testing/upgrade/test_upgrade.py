"""A network that release 63c837c ran moves to this build, and activates rule versions 2 and 3.

The archive holds a stopped devnet of that release, after two swaps and one transfer, and that transfer's receipt.
"""

import json
import socket
import struct
import subprocess
import sys
import tarfile
from pathlib import Path

import httpx
import pytest
from nacl.signing import SigningKey

from devnet_process import find_program, run_devnet, wait_until

ARCHIVE_PATH = Path(__file__).with_name("release-63c837c.tar.xz")
PORT_BLOCK_SIZE = 64

OLDER_EXECUTOR = """#!{python}
import os, struct, subprocess
hello = os.read(0, 49)
if hello[9] > {version}:
    os.write(1, struct.pack("<BQ", 255, 15) + b"unknown version")
    raise SystemExit(1)
with subprocess.Popen(["{program}", "executor", "run", "paged"], stdin=subprocess.PIPE) as executor:
    data = hello
    while data:
        executor.stdin.write(data)
        executor.stdin.flush()
        data = os.read(0, 1 << 16)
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


def sign_version_1_transfer(chain_id: str, key: SigningKey, sender: int, expiry_height: int) -> dict[str, object]:
    """Follows E4, E5 and the JSON form of the release, without any client library."""
    public_key, reference = bytes(key.verify_key), bytes(16)
    body = struct.pack("<BBxxIQQQ16s32sI28x", 1, 1, sender, 5, expiry_height, 0, reference, public_key, 2)
    signature = key.sign(b"\x2aqledger-tx" + bytes.fromhex(chain_id) + body).signature
    request: dict[str, object] = {"version": 1, "chain_id": chain_id, "kind": "transfer", "from": sender, "to": 2}
    request |= {"amount": "5", "expiry_height": expiry_height, "deadline_ms": 0, "reference": reference.hex()}
    return request | {"key": public_key.hex(), "signature": signature.hex()}


def test_released_network_activates_version_2(tmp_path: Path) -> None:
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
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

        # It is refused until every executor has imported the state.
        wait_until(lambda: run_qledger(tmp_path, "upgrade --rule-version 2").returncode == 0)
        assert "runs rule version 2" in require_success(tmp_path, "membership list")
        require_success(tmp_path, open_command)
        require_success(tmp_path, "upgrade --consensus")

        chain_id, height = (
            httpx.get(f"{url}/v1/genesis").json()["chain_id"],
            httpx.get(f"{url}/v1/membership").json()["height"],
        )
        request = sign_version_1_transfer(chain_id, key, 100, height + 600)
        answer = httpx.post(f"{url}/v1/transactions?wait_ms=30000&proof=true", json=request, timeout=40).json()
        assert answer["status"] == "settled" and "salt" in answer["proof"]
        bodies = [httpx.get(f"{url}/v1/blocks/{block_height}").json()["body"] for block_height in (1, answer["height"])]
        assert [body.get("transaction_count") for body in bodies] == [None, 1]
        assert "balance 1000000505" in require_success(tmp_path, "balance 2")

        wait_until(lambda: run_qledger(tmp_path, "upgrade").returncode == 0)
        assert "runs rule version 3" in require_success(tmp_path, "membership list")
        request = sign_version_1_transfer(chain_id, key, 100, height + 601)
        assert (
            httpx.post(f"{url}/v1/transactions?wait_ms=30000", json=request, timeout=40).json()["status"] == "settled"
        )
        assert "The proof is valid" in require_success(tmp_path, "verify receipt.json")
        for executor in ["flat", "sharded", "paged", "tree"]:
            report = require_success(
                tmp_path, f"audit devnet/nodes/0/data --genesis devnet/genesis.json --executor {executor}"
            )
            assert "4 settled, 0 rejected" in report


@pytest.mark.parametrize("version", [1, 2])
def test_activation_waits_for_an_older_executor(tmp_path: Path, version: int) -> None:
    program = tmp_path / "bin/old-paged"
    program.parent.mkdir()
    program.write_text(OLDER_EXECUTOR.format(python=sys.executable, program=find_program("qledger"), version=version))
    program.chmod(0o755)
    with run_devnet(tmp_path / "devnet", "--block-interval-ms=200", f"--executor=paged={program}"):
        wait_until(lambda: '"validator-2"]' in run_qledger(tmp_path, "upgrade").stderr)
        assert f"runs rule version {version}" in require_success(tmp_path, "membership list")
        require_success(tmp_path, f"swap --validators 2 --program {find_program('qledger-executor-paged')}")
        wait_until(lambda: run_qledger(tmp_path, "upgrade").returncode == 0)
        assert "settled" in require_success(tmp_path, "transfer --from 1 --to 2 --amount 3")
