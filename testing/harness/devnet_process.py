"""Runs `qledger devnet` for the tests of the SDK and the status page."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from qledger.devnet import Devnet

REPOSITORY = Path(__file__).resolve().parents[2]


def find_program(name: str) -> Path:
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"))
    path = Path(os.environ.get("QLEDGER_BIN_DIR", target_directory / "release")) / name
    assert path.exists(), f"{path} does not exist; run `cargo build --release --workspace` or set QLEDGER_BIN_DIR"
    return path


def wait_until(condition: Callable[[], bool], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.05)


def run_command(devnet: Devnet, *arguments: str) -> None:
    subprocess.run([find_program("qledger"), *arguments, "--devnet", devnet.directory], check=True, timeout=60)


@contextmanager
def run_devnet(directory: Path, *arguments: str, account_count: int = 1000) -> Iterator[Devnet]:
    command = [str(find_program("qledger")), "devnet", f"--dir={directory}", f"--accounts={account_count}", *arguments]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: (directory / "devnet.json").exists() or process.poll() is not None)
            yield Devnet(directory)
        finally:
            process.send_signal(signal.SIGINT)
            try:
                process.wait(30)
            except subprocess.TimeoutExpired:
                process.kill()
