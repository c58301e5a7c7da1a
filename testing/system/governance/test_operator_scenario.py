"""Random swaps, changes and faults. An accepted step keeps finality, and following the halt report ends each halt.

`QLEDGER_OPERATOR_SEEDS` selects other seeds, as in `10,11,12`. A seed fixes the steps, but not their timing.
"""

import os
import random
import re
from typing import Any

import pytest

from cluster import Cluster
from devnet_process import find_program
from polling import SETUP_TIMEOUT_S, wait_for_value

IMPLEMENTATIONS = ["flat", "sharded", "paged", "tree"]
SEEDS = [int(seed) for seed in os.environ.get("QLEDGER_OPERATOR_SEEDS", "1,2").split(",")]
STEP_NAMES = ["swap"] * 4 + ["change"] * 3 + ["crash"] * 3 + ["restart"] * 2 + ["dispute"]
# It never stops, so that one node can always be asked.
REPORTING_NODE = 1
MAX_REMEDY_COUNT = 4
NO_ADVICE = "Enough validators are connected, but they finalize no block"


def list_stopped(cluster: Cluster) -> list[int]:
    return [index for index in cluster.indexes if index not in cluster.processes]


def fetch_report(cluster: Cluster) -> Any:
    return cluster.wait_for_json(REPORTING_NODE, "/v1/halt")


def run_swap(cluster: Cluster, index: int, option: str) -> bool:
    command_line = f"swap --validators={index} {option} --operator-key=operators/{index}.key"
    status = cluster.try_command(command_line, nodes=[REPORTING_NODE]).returncode
    assert status in (0, 1), f"the outcome of {command_line} is unknown"
    return status == 0


def install_patch(cluster: Cluster, index: int) -> None:
    cluster.replace_program(index, "flat", find_program("qledger-executor-flat"))


def is_transient(cluster: Cluster, report: Any) -> bool:
    """Whether the report describes a validator that is still starting, or a round that is still collecting votes."""
    unavailable = {index for entry in report["unavailable_operators"] for index in entry["validators"]}
    is_starting = any(
        cluster.get_status(index, "state") != "diverged" for index in unavailable if index in cluster.processes
    )
    return is_starting or report["remedies"][0].startswith(("Enough validators report no fault", NO_ADVICE))


def wait_for_block_or_halt(cluster: Cluster) -> Any:
    """Return None after 3 blocks, or else a halt report whose advice has been constant for 30 polls."""
    height, history = cluster.get_height(REPORTING_NODE) + 3, []

    def poll_report() -> Any:
        report = fetch_report(cluster)
        history.append(report["remedies"] if report["is_halted"] and not is_transient(cluster, report) else None)
        return report if report["height"] >= height or history[-30:] == [report["remedies"]] * 30 else None

    # A halt that keeps a transient report, and so names no cause, fails with a timeout.
    report = wait_for_value(poll_report)
    return report if report["height"] < height else None


def follow_report(cluster: Cluster, report: Any, has_triggered_bug: bool) -> None:
    """Check the reported cause, and do what the report says."""
    print("report:", report["cause"], report["remedies"])
    assert report["cause"] != "dispute" or has_triggered_bug
    assert list_stopped(cluster) or "Restarting or reconnecting" not in str(report["remedies"])
    text = " ".join(report["remedies"])
    named = re.findall(r"(?:is|are) enough: ([^.]*)|the validators of ([^:.]*) must also vote", text)
    for index in sorted({int(number) for number in re.findall(r"operator-(\d+)", str(named))}):
        if index not in cluster.processes:
            cluster.start_nodes(index)
        elif cluster.get_status(index, "state") == "diverged":
            install_patch(cluster, index)
    # With a step for each result, the operators replay the block, and find that flat is wrong.
    swap_steps = [step for step in report["next_steps"] if step["swap_from"] == ["flat"]]
    assert bool(swap_steps) == (report["cause"] == "dispute")
    for step in swap_steps:
        for index in map(int, re.findall(r"operator-(\d+) \(", step["text"])):
            if "node reload" in step["text"]:
                install_patch(cluster, index)
            else:
                assert run_swap(cluster, index, "")


def restore_finality(cluster: Cluster, has_triggered_bug: bool) -> None:
    for _ in range(MAX_REMEDY_COUNT):
        if not (report := wait_for_block_or_halt(cluster)):
            return
        follow_report(cluster, report, has_triggered_bug)
    assert cluster.poll_for_blocks(REPORTING_NODE, 3, SETUP_TIMEOUT_S), fetch_report(cluster)["remedies"]


def make_change(cluster: Cluster, generator: random.Random) -> bool:
    index, stake = generator.choice(cluster.indexes), generator.choice([20_000, 100_000, 300_000])
    proposal = generator.choice([f"stake {index} {stake}", f"parameters --min-implementations={3 + index % 2}"])
    approvers = [REPORTING_NODE, *(index for index in cluster.indexes if index != REPORTING_NODE)]
    return cluster.submit_change(f"membership propose {proposal}", approvers, timeout_s=10).returncode == 0


@pytest.mark.parametrize("seed", SEEDS)
def test_accepted_steps_keep_finality_and_reports_end_halts(seed: int) -> None:
    generator, has_triggered_bug = random.Random(seed), False
    with Cluster(validator_count=6) as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        cluster.start_network()
        for step_name in generator.sample(STEP_NAMES, len(STEP_NAMES)):
            running = [index for index in cluster.indexes if index in cluster.processes]
            print("step:", step_name, "running:", running)
            if step_name in ("swap", "change"):
                is_accepted = (
                    run_swap(cluster, generator.choice(running), f"--to={generator.choice(IMPLEMENTATIONS)}")
                    if step_name == "swap"
                    else make_change(cluster, generator)
                )
                assert cluster.poll_for_blocks(REPORTING_NODE, 5, SETUP_TIMEOUT_S), (is_accepted, fetch_report(cluster))
                continue
            if step_name == "crash":
                cluster.kill_processes(generator.choice([index for index in running if index != REPORTING_NODE]))
            elif step_name == "restart":
                cluster.start_nodes(*list_stopped(cluster)[:1])
            else:
                has_triggered_bug = True
                transfer = cluster.start_command("transfer --from=1 --to=2 --amount=7777777", nodes=[REPORTING_NODE])
                wait_for_value(lambda: transfer.poll() is not None or fetch_report(cluster)["is_halted"])  # noqa: B023
            restore_finality(cluster, has_triggered_bug)
