"""A paused primary that resumes as the standby must not keep `QledgerHalted` firing on a healthy chain (O84)."""

import json
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster import Cluster
from devnet_process import REPOSITORY, require_program
from polling import wait_for_value
from regression import check_regression


@pytest.mark.parametrize("last_halt_seconds", [0, 20])
def test_bug_1036_last_sample_of_a_former_primary_fires_no_halt_alert(tmp_path: Path, last_halt_seconds: int) -> None:
    """A real node reports the pause as `last_halt_seconds` only in a race, so the test supplies the samples."""
    values_by_series = {
        'qledger_halt_seconds{instance="former"}': f"0 {last_halt_seconds} stale",
        'qledger_standby{instance="former"}': "0 0 1x10",
        'qledger_halt_seconds{instance="active"}': "_ 0x11",
        'qledger_standby{instance="active"}': "1 0x11",
    }
    rule_test = {
        "interval": "30s",
        "input_series": [{"series": series, "values": values} for series, values in values_by_series.items()],
        "alert_rule_test": [{"eval_time": "3m", "alertname": "QledgerHalted", "exp_alerts": []}],
    }
    test_path = tmp_path / "rule-test.yml"
    test_path.write_text(json.dumps({"rule_files": [str(REPOSITORY / "deploy/alerts.yml")], "tests": [rule_test]}))
    result = subprocess.run([require_program("promtool"), "test", "rules", test_path], capture_output=True, text=True)
    output = result.stdout + result.stderr
    with check_regression():
        assert 'instance="former"' not in output.replace("\\", ""), output
    assert result.returncode == 0, output


def test_bug_1036_resumed_node_does_not_report_its_pause_as_a_halt() -> None:
    with Cluster() as cluster:
        paused_node, peers, pause_s = 2, (0, 1, 3), 10
        cluster.configure_nodes({"network.limits.silence_timeout_ms": 60_000}, paused_node)
        cluster.start_network()
        cluster.signal_processes(signal.SIGSTOP, *peers)
        # The node must have processed its peers' last messages, and gets no later one when it resumes.
        time.sleep(0.3)
        cluster.signal_processes(signal.SIGSTOP, paused_node)
        time.sleep(pause_s)
        cluster.signal_processes(signal.SIGCONT, paused_node)
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            with check_regression():
                assert cluster.get_metric(paused_node, "halt_seconds") < pause_s or time.monotonic() >= deadline
        # A halt that lasts is still reported.
        wait_for_value(lambda: cluster.get_metric(paused_node, "halt_seconds") >= pause_s)
