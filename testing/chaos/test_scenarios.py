"""A short run of every scenario in `qledger-chaos list`: its first case, or all with QLEDGER_TEST_ALL_CASES=1."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from devnet_process import find_program

SEED = 1
TIMEOUT_SECONDS = 900
# These scenarios limit wall-clock times and have no disk fault. Beside other tests, one fsync can take seconds.
TIMED_SCENARIOS = {"byzantine-collectors", "client-failover", "overload", "standing-swap", "withheld-batches"}
MEMORY_DIRECTORY = Path("/dev/shm")
MIN_FREE_MEMORY_BYTES = 4 << 30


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


def is_memory_directory_usable() -> bool:
    if sys.platform != "linux" or not os.access(MEMORY_DIRECTORY, os.W_OK):
        return False
    status = os.statvfs(MEMORY_DIRECTORY)
    return status.f_bavail * status.f_frsize >= MIN_FREE_MEMORY_BYTES and not status.f_flag & os.ST_NOEXEC


def build_environment(scenario_name: str) -> dict[str, str]:
    uses_memory = scenario_name in TIMED_SCENARIOS and is_memory_directory_usable()
    return os.environ | ({"TMPDIR": str(MEMORY_DIRECTORY)} if uses_memory else {})


def summarize_failure(output: str) -> str:
    """Returns the errors and broken promises on one line, because pytest's summary has only a message's first line."""
    causes = re.findall(r"^(?:error|BROKEN|thread ).*(?:\n(?!held|unknown|error|BROKEN).+)?", output, re.MULTILINE)
    return " ".join("; ".join(causes or output.splitlines()[-5:]).split())


def run_scenario(arguments: str, environment: dict[str, str], capfd: pytest.CaptureFixture[str]) -> None:
    command = [str(find_program("qledger-chaos")), "run", *arguments.split(), "--short", f"--seed={SEED}"]
    # pytest captures the timeline and the verdict, and prints them after a failure.
    exit_status = subprocess.call(command, env=environment, timeout=TIMEOUT_SECONDS)
    if exit_status != 0:
        output = "".join(capfd.readouterr())
        print(output)
        pytest.fail(f"exit status {exit_status}: {summarize_failure(output)}\n{shlex.join(command)}", pytrace=False)


@pytest.mark.parametrize("arguments", list_run_arguments())
def test_scenario_passes(arguments: str, capfd: pytest.CaptureFixture[str]) -> None:
    run_scenario(arguments, build_environment(arguments.split()[0]), capfd)


@pytest.mark.extended("needs a disk that no other test writes")
@pytest.mark.parametrize("name", sorted(TIMED_SCENARIOS))
def test_timed_scenario_passes_on_disk(name: str, capfd: pytest.CaptureFixture[str]) -> None:
    run_scenario(name, dict(os.environ), capfd)
