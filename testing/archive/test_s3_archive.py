"""A devnet whose four validators share one bucket of a real S3 server."""

import re
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx
import pytest

from api_node import restart_node
from cluster_clients import format_current_time
from devnet_process import find_program, run_devnet, wait_until
from lag_refusals import repeating_client
from qledger.devnet import Devnet
from s3_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, S3Server, run_s3_server

REFERENCE = "ab" * 16
TIMEOUT_S = 240


@dataclass
class Network:
    devnet: Devnet
    server: S3Server

    def send_request(self, path: str) -> httpx.Response:
        return repeating_client.get(self.devnet.urls[0] + path, timeout=30)

    def read_json(self, path: str) -> Any:
        return self.send_request(path).raise_for_status().json()

    def read_metric(self, name: str) -> int:
        return int(float(re.findall(rf"^qledger_{name} (\S+)", self.send_request("/metrics").text, re.MULTILINE)[0]))

    def run_command(self, *arguments: str, expected_status: int = 0) -> str:
        directory = self.devnet.directory
        command = [str(find_program("qledger")), *arguments, f"--devnet={directory}"]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stdout + result.stderr

    def get_first_stored_height(self) -> int:
        return min(int(path.stem) for path in (self.devnet.directory / "nodes/0/data/blocks").iterdir())


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    credentials_path = tmp_path / "credentials"
    credentials_path.write_text(f"{ACCESS_KEY_ID} {SECRET_ACCESS_KEY}\n")
    with run_s3_server(tmp_path / "s3") as server:
        s3 = f"endpoint='{server.endpoint}',region='us-east-1',bucket='{BUCKET}',credentials_file='{credentials_path}'"
        store = f"s3={{{s3}}},local_seconds=1,volume_heights=64,checkpoint_interval_seconds=1"
        arguments = [f"--set=archive_store={{{store}}}", "--set=storage.checkpoint_interval=2"]
        with run_devnet(tmp_path / "net", "--block-interval-ms=100", *arguments) as devnet:
            yield Network(devnet, server)


def check_first_payment(network: Network, receipt: Any) -> None:
    payment = network.read_json(f"/v1/accounts/1/payments/{REFERENCE}")
    assert (payment["receipt"], payment["known_from"]) == (receipt, 1)
    assert network.read_json(f"/v1/transactions/{receipt['id']}")["receipt"] == receipt
    assert network.read_json("/v1/accounts/2/balance?height=0")["balance"] == "1000000000"
    # Both commands verify what the node returns.
    assert f"settled in block {receipt['height']}" in network.run_command("receipt", receipt["id"])
    assert ",credit,700,1000000700," in network.run_command("statement", "2")


def check_outage(network: Network, receipt: Any) -> None:
    network.server.process.send_signal(signal.SIGSTOP)
    assert network.send_request(f"/v1/blocks/{receipt['height']}").status_code == httpx.codes.SERVICE_UNAVAILABLE
    payment = network.read_json(f"/v1/accounts/1/payments/{REFERENCE}")
    assert payment["status"] == "unknown"
    assert payment["known_from"] > receipt["height"]
    released_height, height = network.read_metric("archive_released_height"), network.read_metric("height")
    assert "settled" in network.run_command("transfer", "--from=3", "--to=4", "--amount=5")
    wait_until(lambda: network.read_metric("height") > height + 140, TIMEOUT_S)
    assert network.read_metric("archive_released_height") == released_height
    assert network.get_first_stored_height() <= released_height + 1
    assert network.read_metric("archive_errors_total") > 0
    network.server.process.send_signal(signal.SIGCONT)
    wait_until(lambda: network.get_first_stored_height() > height, TIMEOUT_S)
    wait_until(lambda: network.send_request(f"/v1/blocks/{receipt['height']}").is_success)


def check_audit(network: Network) -> None:
    last_height = network.read_metric("archive_uploaded_height")
    output = network.run_command("audit", "nodes/0/node.toml", f"--to-height={last_height}", "--jobs=4")
    assert f"The audit passed: heights 1 to {last_height}," in output
    assert "2 settled, 0 rejected" in output
    arguments = ["audit", "nodes/0/node.toml", "--from-height=100", "--to-height=200", "--progress-file=progress"]
    # Every range passes before the trusted header fails the audit, so the progress file remains.
    output = network.run_command(*arguments, f"--trusted-header=201:{'1' * 64}", expected_status=1)
    assert "expected the trusted header" in output and "passed in an earlier run" not in output
    output = network.run_command(*arguments)
    assert "to 200 passed in an earlier run" in output
    assert 1 < int(re.findall(r"The audit passed: heights (\d+) to 200,", output)[0]) <= 100
    assert "passed in an earlier run" not in network.run_command(*arguments)


def test_pruned_history_is_served_and_audited_across_a_restart_and_an_outage(network: Network) -> None:
    order_options = f"--reference={REFERENCE}", f"--created-at={format_current_time()}"
    network.run_command("transfer", "--from=1", "--to=2", "--amount=700", *order_options)
    receipt = network.read_json(f"/v1/accounts/1/payments/{REFERENCE}")["receipt"]
    wait_until(lambda: network.get_first_stored_height() > receipt["height"], TIMEOUT_S)
    check_first_payment(network, receipt)
    # The restart empties the node's caches.
    with restart_node(network.devnet, 0, {}):
        check_outage(network, receipt)
        check_first_payment(network, receipt)
        check_audit(network)
    logs = "".join(path.read_text() for path in network.devnet.directory.glob("nodes/*/*.log"))
    assert "verified an archived volume" in logs
    assert ACCESS_KEY_ID not in logs
    assert SECRET_ACCESS_KEY not in logs
