"""Runs `qledger devnet` for the tests of the SDK and the status page."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import unittest
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Any, NoReturn

from qledger.devnet import Devnet

REPOSITORY = Path(__file__).resolve().parents[2]
MEMORY_DIRECTORY = Path("/dev/shm")
MIN_FREE_MEMORY_BYTES = 4 << 30


def require_program(*names: str) -> str:
    """Return the path of the first of `names` that is installed, or else skip the test."""
    if path := next(filter(None, map(shutil.which, names)), None):
        return path
    skip_test(f"{names[0]} is not installed")


def skip_test(message: str) -> NoReturn:
    assert not os.environ.get("QLEDGER_TEST_NO_SKIPS"), message
    raise unittest.SkipTest(message)


def find_program(name: str) -> Path:
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"))
    path = Path(os.environ.get("QLEDGER_BIN_DIR", target_directory / "release")) / name
    assert path.exists(), f"{path} does not exist; run `cargo build --release --workspace` or set QLEDGER_BIN_DIR"
    return path


def find_memory_directory() -> Path | None:
    """For tests without a disk fault that depend on timely blocks: beside other tests, one fsync can take seconds."""
    if sys.platform != "linux" or not os.access(MEMORY_DIRECTORY, os.W_OK):
        return None
    status = os.statvfs(MEMORY_DIRECTORY)
    is_usable = status.f_bavail * status.f_frsize >= MIN_FREE_MEMORY_BYTES and not status.f_flag & os.ST_NOEXEC
    return MEMORY_DIRECTORY if is_usable else None


def wait_until(condition: Callable[[], bool], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.05)


def run_command(devnet: Devnet, *arguments: str) -> None:
    subprocess.run([find_program("qledger"), *arguments, "--devnet", devnet.directory], check=True, timeout=60)


def read_node_entry(devnet: Devnet, node_index: int) -> Any:
    return json.loads((devnet.directory / "devnet.json").read_bytes())["nodes"][node_index]


def signal_nodes(devnet: Devnet, signal_number: int, *node_indexes: int) -> None:
    for node_index in node_indexes:
        os.kill(read_node_entry(devnet, node_index)["pid"], signal_number)


@contextmanager
def pause_nodes(devnet: Devnet, *node_indexes: int) -> Iterator[None]:
    signal_nodes(devnet, signal.SIGSTOP, *node_indexes)
    try:
        yield
    finally:
        signal_nodes(devnet, signal.SIGCONT, *node_indexes)


@contextmanager
def run_process(*command: str, process_group: int | None = None) -> Iterator[int]:
    """Yields the process id."""
    with subprocess.Popen(command, process_group=process_group) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def delay_disk_syncs(
    devnet: Devnet, node_index: int, delay: str, thread_name: str | None = None
) -> AbstractContextManager[int]:
    """Delay each sync of a node's threads, or only of those named `thread_name`."""
    threads = Path(f"/proc/{read_node_entry(devnet, node_index)['pid']}/task").iterdir()
    thread_ids = []
    for path in threads:
        # An idle thread of a pool can exit during the scan.
        with suppress(FileNotFoundError, ProcessLookupError):
            if not thread_name or (path / "comm").read_text().strip() == thread_name:
                thread_ids.append(path.name)
    injection = ["--trace=fsync,fdatasync", f"--inject=fsync,fdatasync:delay_enter={delay}"]
    return run_process(require_program("strace"), "--quiet=all", f"--attach={','.join(thread_ids)}", *injection)


@contextmanager
def run_devnet(directory: Path, *arguments: str, account_count: int = 1000, timeout_s: float = 60) -> Iterator[Devnet]:
    command = [str(find_program("qledger")), "devnet", f"--dir={directory}", f"--accounts={account_count}", *arguments]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: (directory / "devnet.json").exists() or process.poll() is not None, timeout_s)
            yield Devnet(directory)
        finally:
            process.send_signal(signal.SIGINT)
            try:
                process.wait(30)
            except subprocess.TimeoutExpired:
                process.kill()
