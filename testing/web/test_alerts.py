"""The alert rules in a real Prometheus that scrapes real nodes.

A pending alert counts as raised here. deploy/alerts-test.yml checks the durations.
"""

import json
import os
import re
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx
import pytest

from devnet_process import (
    REPOSITORY,
    delay_disk_syncs,
    find_program,
    read_node_entry,
    require_program,
    run_command,
    run_devnet,
    run_process,
    signal_nodes,
    wait_until,
)
from lag_refusals import repeating_client
from ports import find_free_port
from qledger.devnet import Devnet

RULES_PATH = REPOSITORY / "deploy/alerts.yml"


@dataclass
class Prometheus:
    client: httpx.Client

    def run_query(self, expression: str) -> Any:
        """Return no series while the server starts."""
        try:
            response = self.client.get("/api/v1/query", params={"query": expression})
        except httpx.TransportError:
            return []
        return [] if response.status_code == 503 else response.json()["data"]["result"]

    def wait_for_series(self, expression: str) -> None:
        wait_until(lambda: bool(self.run_query(expression)))

    def wait_for_alert(self, name: str, node_index: int) -> None:
        self.wait_for_series(f'ALERTS{{alertname="{name}",instance="{node_index}"}}')


@pytest.fixture
def devnet(tmp_path: Path) -> Iterator[Devnet]:
    with run_devnet(tmp_path / "net", "--block-interval-ms=300") as devnet:
        yield devnet


@pytest.fixture
def prometheus(devnet: Devnet, tmp_path: Path) -> Iterator[Prometheus]:
    targets = [
        {"targets": [url.removeprefix("http://")], "labels": {"instance": str(index)}}
        for index, url in enumerate(devnet.urls)
    ]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "500ms"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "qledger", "static_configs": targets}],
    }
    config_path = tmp_path / "prometheus.yml"
    config_path.write_text(json.dumps(config))
    address = f"127.0.0.1:{find_free_port()}"
    arguments = [f"--config.file={config_path}", f"--storage.tsdb.path={tmp_path / 'tsdb'}", "--log.level=warn"]
    with (
        run_process(require_program("prometheus"), f"--web.listen-address={address}", *arguments),
        httpx.Client(base_url=f"http://{address}", trust_env=False, timeout=60) as client,
    ):
        prometheus = Prometheus(client)
        prometheus.wait_for_series("count(qledger_height > 1) == 4")
        yield prometheus


def test_healthy_nodes_export_every_series_and_raise_no_alert(prometheus: Prometheus) -> None:
    # Only a spare has the last series, and testing/system/failover reads it.
    for name in sorted(set(re.findall(r"qledger_\w+", RULES_PATH.read_text())) - {"qledger_spare_ready"}):
        prometheus.wait_for_series(f"count(count by (instance) ({name})) == 4")

    def list_rule_health() -> set[str]:
        return {rule["health"] for rule in prometheus.client.get("/api/v1/rules").json()["data"]["groups"][0]["rules"]}

    wait_until(lambda: list_rule_health() == {"ok"})
    # The test machine's disk may really be almost full.
    wait_until(lambda: not prometheus.run_query('ALERTS{alertname!="QledgerDiskAlmostFull"}'))
    prometheus.wait_for_series("0 < qledger_disk_available_bytes < qledger_disk_size_bytes")


def test_every_query_of_the_dashboard_has_a_result(prometheus: Prometheus) -> None:
    panels = json.loads((REPOSITORY / "deploy/grafana-dashboard.json").read_text())["panels"]
    for panel in panels:
        # These nodes have no certificate, which the panel's filter hides.
        prometheus.wait_for_series(panel["targets"][0]["expr"].replace("$instance", ".*").removesuffix(" > -1e9"))
    prometheus.wait_for_series('count(qledger_build_info{commit=~"[0-9a-f]{12,}|unknown"}) == 4')
    prometheus.wait_for_series("count(qledger_connected_validators == 3) == 4")


def test_restart_does_not_clear_the_halt_alert(devnet: Devnet, prometheus: Prometheus) -> None:
    alert = 'ALERTS{alertname="QledgerHalted",instance="1"}'
    signal_nodes(devnet, signal.SIGKILL, 2, 3)
    prometheus.wait_for_series(alert)
    signal_nodes(devnet, signal.SIGKILL, 1)
    prometheus.wait_for_alert("QledgerNodeDown", 1)
    assert prometheus.run_query(alert)
    prometheus.wait_for_alert("QledgerIsolated", 0)

    def has_reported_halt() -> bool:
        assert prometheus.run_query(alert)
        return bool(prometheus.run_query('qledger_halt_seconds{instance="1"} > 15'))

    with run_process(*read_node_entry(devnet, 1)["command"]):
        wait_until(has_reported_halt)
        with run_process(*read_node_entry(devnet, 2)["command"]):
            wait_until(lambda: not prometheus.run_query(alert))


def test_killed_executor_raises_an_alert(devnet: Devnet, prometheus: Prometheus) -> None:
    child_ids = subprocess.check_output(
        [require_program("pgrep"), "--full", "--parent", str(read_node_entry(devnet, 3)["pid"]), "executor run"]
    ).split()
    os.kill(int(child_ids[0]), signal.SIGKILL)
    prometheus.wait_for_alert("QledgerExecutorFailed", 3)


def test_validator_with_a_retired_key_raises_an_alert(devnet: Devnet, prometheus: Prometheus, tmp_path: Path) -> None:
    program, key_path, rotation_path = find_program("qledger"), tmp_path / "new.key", tmp_path / "rotation.json"
    subprocess.run([program, "key", "generate", key_path], check=True)
    keys = [f"--validator-key={key_path}", f"--operator-key={devnet.directory / 'operators/3.key'}"]
    run_command(devnet, "membership", "rotate", "3", *keys, f"--output={rotation_path}")
    config_path = devnet.directory / "nodes/1/node.toml"
    subprocess.run([program, "membership", "submit", "--config", config_path, rotation_path], check=True)
    prometheus.wait_for_series(
        'ALERTS{alertname="QledgerNotVoting",instance="3"} and on (instance) qledger_state{state="syncing"} == 0'
    )
    prometheus.wait_for_series('qledger_unavailable_validator{instance="0",validator="validator-3"}')


def test_stalled_disk_raises_an_alert(devnet: Devnet, prometheus: Prometheus) -> None:
    # Without an earlier request, the status depends on which sync stalls first (bug 1185).
    wait_until(lambda: repeating_client.get(f"{devnet.urls[0]}/v1/status").json()["state"] == "live")
    with delay_disk_syncs(devnet, 0, "100s"):
        prometheus.wait_for_alert("QledgerStalled", 0)
        assert prometheus.run_query('qledger_state{instance="0",state="live"} == 0')
        assert repeating_client.get(f"{devnet.urls[0]}/v1/status").json()["state"] == "stalled"
    prometheus.wait_for_series('qledger_state{instance="0",state="live"} == 1')


@pytest.mark.bug(1185)
def test_first_status_request_reports_a_stalled_commit(devnet: Devnet, prometheus: Prometheus) -> None:
    with delay_disk_syncs(devnet, 0, "100s", "ledger-commit"):
        prometheus.wait_for_alert("QledgerStalled", 0)
        assert repeating_client.get(f"{devnet.urls[0]}/v1/status").json()["state"] == "stalled"
