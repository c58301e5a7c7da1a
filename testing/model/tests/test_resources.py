"""Checks the release executors against "Resources" in spec/executor-protocol.md, through the protocol and /proc.

The tests compare CPU time, which a loaded machine changes far less than elapsed time.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from random import Random

import pytest
from executor_process import (
    BLOCKS_PER_SAMPLE,
    EXECUTOR_NAMES,
    MAX_EMPTY_BLOCK_COST_RATIO,
    MAX_IDLE_ANONYMOUS_BYTES,
    ExecutorProcess,
    build_model_command,
    compare_empty_blocks,
    import_checkpoint,
    is_idle,
)

from devnet_process import find_program
from qledger_model import protocol
from qledger_model.checkpoint import encode_checkpoint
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

ACCOUNT = Account(bytes(32), 10**9, 0)
# Both states have the same buckets, which no block of a test touches or removes.
EXPIRIES = range(MAX_LIFETIME - 7, MAX_LIFETIME + 1)
SMALL_RECORD_COUNT = 1000
LARGE_RECORD_COUNT = 1_000_000


@contextmanager
def start_executor(command: Sequence[str | Path], checkpoint_path: Path) -> Iterator[ExecutorProcess]:
    """Import the checkpoint, and run one block that is large enough to start the executor's threads."""
    with import_checkpoint(command, checkpoint_path) as executor:
        executor.run_blocks([[build_transfer(index) for index in range(2 * SMALL_RECORD_COUNT)]])
        yield executor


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


def measure_empty_block_ratio(
    command: Sequence[str | Path], small_path: Path, large_path: Path, blocks_per_sample: int = BLOCKS_PER_SAMPLE
) -> float:
    with start_executor(command, small_path) as small, start_executor(command, large_path) as large:
        return compare_empty_blocks(small, large, blocks_per_sample)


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
