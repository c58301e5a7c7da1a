"""Measures an executor's CPU time and memory, through the protocol and /proc."""

import ctypes
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from qledger_model import protocol
from qledger_model.differential.replay import Connection
from qledger_model.version2 import protocol as protocol2
from qledger_model.version2.records import Settings
from qledger_model.version4 import protocol as protocol4
from qledger_model.version4.records import Settings as Version4Settings

EXECUTOR_NAMES = ("flat", "sharded", "paged", "tree")
THREAD_COUNT = 2
TIMEOUT_SECONDS = 60
MAX_SPIN_SECONDS = 1
DISCARD_THEN_COMMIT = (protocol.DISCARD, protocol.COMMIT)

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
    def __init__(self, process: "subprocess.Popen[bytes]", height: int, timeout_seconds: float) -> None:
        self.process_id = process.pid
        self._connection = Connection(process, timeout_seconds)
        self.height = height
        # Their type selects rule version 1, 2 or 4 for the next blocks. A block's time_ms is 1,000 times its height.
        self.settings: Settings | Version4Settings | None = None
        clock_id = ctypes.c_int()
        assert ctypes.CDLL(None).clock_getcpuclockid(process.pid, ctypes.byref(clock_id)) == 0
        self._clock_id = clock_id.value

    def send_requests(self, requests: Sequence[tuple[int, bytes]]) -> None:
        """Pipeline the requests, so that context switches are a small part of their cost."""
        self._connection.queue_request(b"".join(protocol.encode_frame(*request) for request in requests))
        for request_type, _ in requests:
            reply = self._connection.read_frame()
            assert reply is not None and reply[0] == request_type, f"request type {request_type} got {reply}"

    def run_blocks(self, blocks: Sequence[Sequence[bytes]], outcomes: Sequence[int] = DISCARD_THEN_COMMIT) -> None:
        self.send_requests(self._build_requests(blocks, outcomes))

    def measure_blocks(self, blocks: Sequence[Sequence[bytes]], outcomes: Sequence[int] = DISCARD_THEN_COMMIT) -> int:
        """Return the CPU time of `run_blocks` in nanoseconds."""
        return self.measure_cpu_ns(lambda: self.run_blocks(blocks, outcomes))

    def _build_requests(self, blocks: Sequence[Sequence[bytes]], outcomes: Sequence[int]) -> list[tuple[int, bytes]]:
        """Each block is executed once for each of `outcomes`, the request types that end an execution."""
        requests = []
        for bodies in blocks:
            height, time_ms = self.height + 1, 1000 * (self.height + 1)
            if self.settings is None:
                execute = (protocol.EXECUTE, protocol.encode_execute(height, time_ms, 1, bodies))
            elif isinstance(self.settings, Version4Settings):
                execute = (protocol.EXECUTE_4, protocol4.encode_execute(height, time_ms, 1, self.settings, bodies))
            else:
                execute = (protocol.EXECUTE_2, protocol2.encode_execute(height, time_ms, 1, self.settings, bodies))
            for outcome in outcomes:
                requests += [execute, (outcome, b"")]
            self.height += outcomes.count(protocol.COMMIT)
        return requests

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
        for path in Path(f"/proc/{self.process_id}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
                if "State:\tR" in (path / "status").read_text():
                    return True
        return False

    def read_anonymous_bytes(self) -> int:
        return self._read_status_bytes("RssAnon")

    def read_peak_resident_bytes(self) -> int:
        return self._read_status_bytes("VmHWM")

    def _read_status_bytes(self, field_name: str) -> int:
        status = Path(f"/proc/{self.process_id}/status").read_text()
        return int(status.partition(f"{field_name}:")[2].split()[0]) * 1024


@contextmanager
def import_checkpoint(
    command: Sequence[str | Path],
    checkpoint_path: Path,
    version: int = 1,
    height: int = 0,
    thread_count: int = THREAD_COUNT,
    timeout_seconds: float = TIMEOUT_SECONDS,
) -> Iterator[ExecutorProcess]:
    """Start an executor with a hello of `version`, and import a checkpoint of `height`."""
    with subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            executor = ExecutorProcess(process, height, timeout_seconds)
            hello = protocol.encode_hello(bytes(32), thread_count, version)
            executor.send_requests([(protocol.HELLO, hello), (protocol.IMPORT, bytes(checkpoint_path))])
            yield executor
        finally:
            process.kill()


def is_idle(executor: ExecutorProcess) -> bool:
    samples = (executor.measure_cpu_ns(lambda: time.sleep(IDLE_SECONDS)) for _ in range(IDLE_INTERVAL_COUNT))
    return any(cpu_ns <= MAX_IDLE_CPU_NS for cpu_ns in samples)


def compare_empty_blocks(small: ExecutorProcess, large: ExecutorProcess, blocks_per_sample: int) -> float:
    """Return the CPU time of empty blocks on the large state over that on the small one."""
    # Interference only adds time, so the minimum is the best estimate. Alternation exposes both to the same load.
    samples = [
        [executor.measure_blocks([[]] * blocks_per_sample) for executor in (small, large)] for _ in range(SAMPLE_COUNT)
    ]
    small_ns, large_ns = map(min, zip(*samples, strict=True))
    print(f"an empty block takes {small_ns // blocks_per_sample} and {large_ns // blocks_per_sample} ns")
    return float(large_ns / small_ns)


def build_model_command(statement: str) -> list[str]:
    """The model as an executor, after `statement`."""
    setup = f"import runpy, sys; sys.path.insert(0, {str(Path(__file__).parents[1])!r})"
    return [sys.executable, "-c", f"{setup}\n{statement}\nrunpy.run_module('qledger_model', run_name='__main__')"]
