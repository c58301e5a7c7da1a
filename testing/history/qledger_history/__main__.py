"""The command line."""

import argparse
import gc
import json
import os
import sys
import time
from pathlib import Path

from .checker import check_history
from .history import HistoryError, load_history

REPORT_VERSION = 1
MAX_DEFAULT_JOBS = 8
UNREADABLE_HISTORY_STATUS = 3


def run_command() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m qledger_history",
        description="Check a history against docs/internals/promises.md. "
        "Exit status: 0 passed, 1 violation, 3 unreadable.",
    )
    parser.add_argument("directory", type=Path, help="written by `qledger-chaos record` or `run random-faults`")
    parser.add_argument("--json", action="store_true", help="print the report as one JSON object")
    default_jobs = min(len(os.sched_getaffinity(0)), MAX_DEFAULT_JOBS)
    parser.add_argument("--jobs", type=int, default=default_jobs, help="worker processes; each holds the whole state")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}, expected at least 1")

    # The model creates no reference cycles, and the collector would rescan millions of live tuples.
    gc.disable()
    started_at = time.monotonic()
    try:
        report = check_history(load_history(arguments.directory), arguments.jobs)
    except HistoryError as error:
        print(f"error: {error}", file=sys.stderr)
        return UNREADABLE_HISTORY_STATUS
    summary = {**dict(sorted((+report.summary).items())), "check_seconds": round(time.monotonic() - started_at, 1)}
    violations = report.list_violations()
    if arguments.json:
        print(json.dumps({"version": REPORT_VERSION, "violations": violations, "summary": summary}))
    else:
        for name, count in summary.items():
            print(f"{name:<32}{count:>14,}")
        for violation in violations:
            print(f"BROKEN {violation['promise']} {violation['check']}, {violation['count']} times:")
            print("\n".join(f"    {example}" for example in violation["examples"]))
        print("FAILED" if violations else "PASSED")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(run_command())
