"""A short run of the first case of every scenario in `qledger-chaos list`."""

import subprocess

import pytest

from devnet_process import find_program

SEED = 1
TIMEOUT_SECONDS = 900


def list_scenarios() -> list[str]:
    output = subprocess.check_output([find_program("qledger-chaos"), "list"], text=True)
    names = [line.split()[0] for line in output.splitlines()]
    assert names, "`qledger-chaos list` printed no scenario"
    return names


@pytest.mark.parametrize("name", list_scenarios())
def test_scenario_passes(name: str) -> None:
    command = [str(find_program("qledger-chaos")), "run", name, "--short", f"--seed={SEED}"]
    # pytest captures the timeline and the verdict, and prints them after a failure.
    exit_status = subprocess.call(command, timeout=TIMEOUT_SECONDS)
    assert exit_status == 0, f"{command} exited with status {exit_status}"
