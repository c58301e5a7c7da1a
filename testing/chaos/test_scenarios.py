"""A short run of every scenario in `qledger-chaos list`: its first case, or all with QLEDGER_TEST_ALL_CASES=1."""

import os
import subprocess

import pytest

from devnet_process import find_program

SEED = 1
TIMEOUT_SECONDS = 900


def list_run_arguments() -> list[str]:
    """Returns `NAME` for each first case, and `NAME --case CASE` for the others."""
    options = ["--cases"] if os.environ.get("QLEDGER_TEST_ALL_CASES") == "1" else []
    output = subprocess.check_output([find_program("qledger-chaos"), "list", *options], text=True)
    cases_by_name: dict[str, list[str]] = {}
    for line in output.splitlines():
        if line.startswith(" "):
            cases_by_name[next(reversed(cases_by_name))].append(line.strip())
        else:
            cases_by_name[line.split()[0]] = []
    assert cases_by_name, "`qledger-chaos list` printed no scenario"
    return [*cases_by_name, *(f"{name} {case}" for name, cases in cases_by_name.items() for case in cases[1:])]


@pytest.mark.parametrize("arguments", list_run_arguments())
def test_scenario_passes(arguments: str) -> None:
    command = [str(find_program("qledger-chaos")), "run", *arguments.split(), "--short", f"--seed={SEED}"]
    # pytest captures the timeline and the verdict, and prints them after a failure.
    exit_status = subprocess.call(command, timeout=TIMEOUT_SECONDS)
    assert exit_status == 0, f"{command} exited with status {exit_status}"
