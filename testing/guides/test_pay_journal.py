"""Checks from its system calls that `qledger pay` syncs each transaction to the journal before sending it.

Killing the process cannot show a missing sync, because the page cache survives.
"""

import re
import subprocess
from pathlib import Path

from devnet_process import find_program, require_program, run_devnet

CALL_PATTERN = re.compile(r"^\d+ +(\w+)\(\d+<([^>]*)>(.*)", re.MULTILINE)


def classify_call(name: str, path: str, arguments: str, journal_path: Path) -> str | None:
    if path == str(journal_path) and name in ("fsync", "fdatasync"):
        return "sync"
    if path == str(journal_path):
        return "write header" if "QLEDGERP" in arguments else "write frame"
    if path == str(journal_path.parent) and name == "fsync":
        return "sync directory"
    return "send" if "POST /v1/transactions" in arguments else None


def test_journal_is_synced_before_sending(tmp_path: Path) -> None:
    require_program("strace")
    payment_path, trace_path = tmp_path.resolve() / "batch.csv", tmp_path / "calls.txt"
    payment_path.write_text("from,to,amount\n1,2,10\n3,4,20\n")
    calls = "trace=pwrite64,write,writev,sendto,sendmsg,fsync,fdatasync"
    devnet_options = ["--block-interval-ms=200"]
    with run_devnet(tmp_path / "devnet", *devnet_options, account_count=10) as devnet:
        pay_options = ["--batch-id=b", "--total=30", f"--devnet={devnet.directory}"]
        pay_command = [str(find_program("qledger")), "pay", str(payment_path), *pay_options]
        subprocess.run(["strace", "-f", "-y", "-e", calls, "-o", trace_path, *pay_command], check=True, timeout=120)

    journal_path = payment_path.with_name("batch.csv.pay-journal")
    traced_calls = CALL_PATTERN.findall(trace_path.read_text())
    events = [classify_call(name, path, arguments, journal_path) for name, path, arguments in traced_calls]
    creation_events = ["write header", "sync", "sync directory"]
    append_events = ["write frame", "sync", "write header", "sync"]
    assert [event for event in events[: events.index("send")] if event] == creation_events + append_events * 3
