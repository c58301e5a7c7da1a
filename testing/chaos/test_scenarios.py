"""A short run of every scenario in `qledger-chaos list`: its first case, or all with QLEDGER_TEST_ALL_CASES=1."""

import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from devnet_process import find_program

SEED = 1
TIMEOUT_SECONDS = 900
# These scenarios limit wall-clock times and have no disk fault.
TIMED_SCENARIOS = {
    "byzantine-collectors",
    "client-failover",
    "maintenance",
    "overload",
    "standing-swap",
    "withheld-batches",
}
DISK_SCENARIOS = {"copied-disks", "crash-all", "full-disk", "random-faults", "stale-disk"}
FULL_WINDOW_ARGUMENTS = "version-4-bugs --case ignored-window-limit"
PATCHED_SCENARIO = "faulty-node"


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


def summarize_failure(output: str) -> str:
    """Returns the errors and broken promises on one line, because pytest's summary has only a message's first line."""
    causes = re.findall(r"^(?:error|BROKEN|thread ).*(?:\n(?!held|unknown|error|BROKEN).+)?", output, re.MULTILINE)
    return " ".join("; ".join(causes or output.splitlines()[-5:]).split())


def run_scenario(arguments: str, capfd: pytest.CaptureFixture[str]) -> None:
    command = [str(find_program("qledger-chaos")), "run", *arguments.split(), "--short", f"--seed={SEED}"]
    # pytest captures the timeline and the verdict, and prints them after a failure.
    exit_status = subprocess.call(command, timeout=TIMEOUT_SECONDS)
    if exit_status != 0:
        output = "".join(capfd.readouterr())
        print(output)
        pytest.fail(f"exit status {exit_status}: {summarize_failure(output)}\n{shlex.join(command)}", pytrace=False)


def list_marks(scenario_name: str) -> list[pytest.MarkDecorator]:
    # The backlog of long-halt must drain at a given rate.
    marks = ((pytest.mark.timed, {*TIMED_SCENARIOS, "long-halt"}), (pytest.mark.disk, DISK_SCENARIOS))
    return [mark for mark, names in marks if scenario_name in names]


def list_cases() -> list[object]:
    return [
        pytest.param(arguments, marks=list_marks(arguments.split()[0]))
        for arguments in list_run_arguments()
        if arguments != FULL_WINDOW_ARGUMENTS and arguments.split()[0] != PATCHED_SCENARIO
    ]


@pytest.mark.parametrize("arguments", list_cases())
def test_scenario_passes(arguments: str, capfd: pytest.CaptureFixture[str]) -> None:
    name = arguments.split()[0]
    options = " --ignore-speed-goals" if name in TIMED_SCENARIOS else ""
    run_scenario(arguments + options, capfd)


@pytest.mark.extended("executes 4.2 million orders, the least window_limit")
def test_full_window_scenario_passes(capfd: pytest.CaptureFixture[str]) -> None:
    run_scenario(FULL_WINDOW_ARGUMENTS, capfd)


@pytest.mark.extended("starts a guard process for each start of a simulated signer")
def test_guard_agrees_with_each_simulated_signer() -> None:
    subprocess.run([find_program("qledger-guard-tests"), "simulate", "--seed-count=100"], check=True)


@pytest.mark.extended("builds a patched node")
def test_guards_stop_each_seeded_node_bug() -> None:
    subprocess.run([Path(__file__).parents[1] / "guard/run-faulty-node"], check=True)


@pytest.mark.disk
@pytest.mark.timed
@pytest.mark.extended("needs an idle machine")
@pytest.mark.parametrize("name", sorted(TIMED_SCENARIOS))
def test_timed_scenario_meets_its_speed_goal_on_disk(name: str, capfd: pytest.CaptureFixture[str]) -> None:
    run_scenario(name, capfd)


@pytest.mark.disk
@pytest.mark.extended("sends 1,000,000 payments, and needs 11 GB of disk")
def test_full_gateway_day_passes() -> None:
    subprocess.run([find_program("qledger-chaos"), "run", "gateway-day", f"--seed={SEED}"], check=True)
