"""A paused primary that resumes as the standby must not keep `QledgerHalted` firing on a healthy chain (O84)."""

import json
import subprocess
from pathlib import Path

import pytest

from devnet_process import REPOSITORY, require_program
from regression import check_regression, mark_known_bug


@pytest.mark.parametrize("last_halt_seconds", [0, pytest.param(20, marks=mark_known_bug(1036))])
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
