"""Checks the release executors against "Resources" in spec/executor-protocol.md, through the protocol and /proc.

The tests compare CPU time, which a loaded machine changes far less than elapsed time.
"""

import ctypes
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

import pytest

from devnet_process import find_program
from qledger_model import protocol
from qledger_model.checkpoint import encode_checkpoint
from qledger_model.differential.replay import Connection
from qledger_model.records import (
    MAX_LIFETIME,
    TRANSACTION_HASH_SIZE,
    TRANSFER,
    Account,
    Body,
    encode_transfer_target,
    split_records,
)
from qledger_model.state import State

EXECUTOR_NAMES = ("flat", "sharded", "paged", "tree")
THREAD_COUNT = 2
TIMEOUT_SECONDS = 60
MAX_SPIN_SECONDS = 1
ACCOUNT = Account(bytes(32), 10**9, 0)
# Both states have the same buckets, which no block of a test touches or removes.
EXPIRIES = range(MAX_LIFETIME - 7, MAX_LIFETIME + 1)
SMALL_RECORD_COUNT = 1000
LARGE_RECORD_COUNT = 1_000_000

IDLE_SECONDS = 0.5
# A thread pool may spin for a moment after its last task, so the quietest of several intervals counts.
IDLE_INTERVAL_COUNT = 6
MAX_IDLE_CPU_NS = 100_000
MAX_IDLE_ANONYMOUS_BYTES = 8 << 20

BLOCKS_PER_SAMPLE = 50
SAMPLE_COUNT = 15
# The large state is 1,000 times the small one, so any cost per account or hash far exceeds this.
MAX_EMPTY_BLOCK_COST_RATIO = 3


class ExecutorProcess:
    def __init__(self, process: "subprocess.Popen[bytes]") -> None:
        self._process_id = process.pid
        self._connection = Connection(process, TIMEOUT_SECONDS)
        self._height = 0
        clock_id = ctypes.c_int()
        assert ctypes.CDLL(None).clock_getcpuclockid(process.pid, ctypes.byref(clock_id)) == 0
        self._clock_id = clock_id.value

    def send_requests(self, requests: Sequence[tuple[int, bytes]]) -> None:
        """Pipeline the requests, so that context switches are a small part of their cost."""
        self._connection.queue_request(b"".join(protocol.encode_frame(*request) for request in requests))
        for request_type, _ in requests:
            reply = self._connection.read_frame()
            assert reply is not None and reply[0] == request_type, f"request type {request_type} got {reply}"

    def run_blocks(self, blocks: Sequence[Sequence[bytes]]) -> None:
        """Execute and discard each block, then execute and commit it."""
        requests = []
        for bodies in blocks:
            self._height += 1
            execute = (protocol.EXECUTE, protocol.encode_execute(self._height, self._height, 1, bodies))
            requests += [execute, (protocol.DISCARD, b""), execute, (protocol.COMMIT, b"")]
        self.send_requests(requests)

    def measure_cpu_ns(self, action: Callable[[], None]) -> int:
        """Return the CPU time that all of the executor's threads use during `action`."""
        start_ns = self._read_cpu_ns()
        action()
        return self._read_cpu_ns() - start_ns

    def _read_cpu_ns(self) -> int:
        """The clock omits a running thread's time since the last scheduler tick, so wait until no thread runs."""
        deadline = time.monotonic() + MAX_SPIN_SECONDS
        while self._has_running_thread() and time.monotonic() < deadline:
            time.sleep(0.001)
        return time.clock_gettime_ns(self._clock_id)

    def _has_running_thread(self) -> bool:
        for path in Path(f"/proc/{self._process_id}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
                if "State:\tR" in (path / "status").read_text():
                    return True
        return False

    def read_anonymous_bytes(self) -> int:
        status = Path(f"/proc/{self._process_id}/status").read_text()
        return int(status.partition("RssAnon:")[2].split()[0]) * 1024


@contextmanager
def start_executor(command: Sequence[str | Path], checkpoint_path: Path) -> Iterator[ExecutorProcess]:
    """Import the checkpoint, and run one block that is large enough to start the executor's threads."""
    with subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            executor = ExecutorProcess(process)
            hello = protocol.encode_hello(bytes(32), THREAD_COUNT)
            executor.send_requests([(protocol.HELLO, hello), (protocol.IMPORT, bytes(checkpoint_path))])
            executor.run_blocks([[build_transfer(index) for index in range(2 * SMALL_RECORD_COUNT)]])
            yield executor
        finally:
            process.kill()


def build_transfer(index: int) -> bytes:
    sender, target = index % SMALL_RECORD_COUNT, encode_transfer_target((index + 1) % SMALL_RECORD_COUNT)
    return Body(1, TRANSFER, 0, sender, 1, 1, 0, index.to_bytes(16, "little"), ACCOUNT.key, target).encode()


def write_checkpoint(path: Path, record_count: int) -> Path:
    """Write a state with `record_count` accounts, and as many hashes in its window."""
    random, bucket_bytes = Random(0), record_count // len(EXPIRIES) * TRANSACTION_HASH_SIZE
    window = {expiry: split_records(random.randbytes(bucket_bytes), TRANSACTION_HASH_SIZE) for expiry in EXPIRIES}
    path.write_bytes(encode_checkpoint(State(0, [ACCOUNT] * record_count, window)))
    return path


@pytest.fixture(scope="module")
def small_checkpoint(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return write_checkpoint(tmp_path_factory.mktemp("small") / "checkpoint", SMALL_RECORD_COUNT)


@pytest.fixture(scope="module")
def large_checkpoint(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    path = write_checkpoint(tmp_path_factory.mktemp("large") / "checkpoint", LARGE_RECORD_COUNT)
    yield path
    path.unlink()


def is_idle(executor: ExecutorProcess) -> bool:
    samples = (executor.measure_cpu_ns(lambda: time.sleep(IDLE_SECONDS)) for _ in range(IDLE_INTERVAL_COUNT))
    return any(cpu_ns <= MAX_IDLE_CPU_NS for cpu_ns in samples)


def measure_empty_block_ratio(
    command: Sequence[str | Path], small_path: Path, large_path: Path, blocks_per_sample: int = BLOCKS_PER_SAMPLE
) -> float:
    """Return the CPU time of empty blocks on the large state over that on the small one."""
    with start_executor(command, small_path) as small, start_executor(command, large_path) as large:

        def measure_sample(executor: ExecutorProcess) -> int:
            return executor.measure_cpu_ns(lambda: executor.run_blocks([[]] * blocks_per_sample))

        # Interference only adds time, so the minimum is the best estimate. Alternation exposes both to the same load.
        samples = [(measure_sample(small), measure_sample(large)) for _ in range(SAMPLE_COUNT)]
    small_ns, large_ns = map(min, zip(*samples, strict=True))
    print(f"an empty block takes {small_ns // blocks_per_sample} and {large_ns // blocks_per_sample} ns")
    return float(large_ns / small_ns)


@pytest.mark.parametrize("name", EXECUTOR_NAMES)
def test_idle_executor_uses_no_cpu_and_little_memory(name: str, small_checkpoint: Path) -> None:
    with start_executor([find_program(f"qledger-executor-{name}")], small_checkpoint) as executor:
        assert is_idle(executor), "it uses CPU in the ready phase"
        assert executor.read_anonymous_bytes() <= MAX_IDLE_ANONYMOUS_BYTES
        executor.send_requests([(protocol.EXECUTE, protocol.encode_execute(2, 2, 1, []))])
        assert is_idle(executor), "it uses CPU in the pending phase"


@pytest.mark.parametrize("name", EXECUTOR_NAMES)
def test_empty_block_cost_is_independent_of_state_size(
    name: str, small_checkpoint: Path, large_checkpoint: Path
) -> None:
    command = [find_program(f"qledger-executor-{name}")]
    assert measure_empty_block_ratio(command, small_checkpoint, large_checkpoint) <= MAX_EMPTY_BLOCK_COST_RATIO


def build_model_command(statement: str) -> list[str]:
    """The model as an executor, after `statement`."""
    setup = f"import runpy, sys; sys.path.insert(0, {str(Path(__file__).parents[1])!r})"
    return [sys.executable, "-c", f"{setup}\n{statement}\nrunpy.run_module('qledger_model', run_name='__main__')"]


def test_polling_thread_is_detected(small_checkpoint: Path) -> None:
    statement = (
        "import threading, time\ndef poll():\n while True: time.sleep(0.002)\nthreading.Thread(target=poll).start()"
    )
    with start_executor(build_model_command(statement), small_checkpoint) as executor:
        assert not is_idle(executor)


def test_linear_empty_block_cost_is_detected(small_checkpoint: Path, tmp_path: Path) -> None:
    """The model copies its state for each block."""
    larger_path = write_checkpoint(tmp_path / "checkpoint", 30 * SMALL_RECORD_COUNT)
    ratio = measure_empty_block_ratio(build_model_command(""), small_checkpoint, larger_path, blocks_per_sample=1)
    assert ratio > MAX_EMPTY_BLOCK_COST_RATIO
