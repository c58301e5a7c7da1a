"""Checks "Resources" in spec/executor-protocol.md under rule version 2, for each executor that accepts it in hello."""

import statistics
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from random import Random
from typing import NamedTuple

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
from qledger_model.protocol import COMMIT, DISCARD, EXECUTE_2
from qledger_model.records import MAX_LIFETIME, TRANSACTION_HASH_SIZE, encode_transfer_target, split_records
from qledger_model.version2.builders import encode_hold_target
from qledger_model.version2.protocol import encode_execute
from qledger_model.version2.records import LIFETIME_LIMIT, MAX_U32, Account, Body, Kind, Settings, Slot, encode_u32
from qledger_model.version2.state import State
from qledger_model.version4.checkpoint import encode_checkpoint
from qledger_model.version4.state import AnyState

Command = Sequence[str]

ACCOUNT = Account(bytes(32), 10**9)
HEIGHT = 20_000
SETTINGS = Settings(LIFETIME_LIMIT, hold_quota=MAX_U32)
FUTURE_TIME_MS = 2**40
SMALL_RECORD_COUNT = 1000
LARGE_RECORD_COUNT = 500_000
# Interference only adds time, so a measurement over its limit is repeated, and the minimum counts.
ATTEMPT_COUNT = 4

BUCKET_COUNT = 8
# No block of a test reaches the buckets of the imported replay window.
WINDOW_HEIGHTS = 10_000

# A window fills for MAX_LIFETIME blocks of this size, to 4.2M hashes.
WINDOW_BLOCK_SIZE = 4096
MAX_BYTES_PER_HASH = 44
# Memory that does not grow with the hash count: allocator arenas, huge pages and preallocated tables.
MAX_FIXED_BYTES = 32 << 20
# A block's CPU time over the median. One pass over the window visits 1,024 times the hashes of a block.
MAX_BLOCK_COST_RATIO = 10
MAX_WINDOW_REMOVAL_COST_RATIO = 30

SIMILAR_REFERENCE_COUNT = 50_000
MAX_SIMILAR_REFERENCE_COST_RATIO = 3


@pytest.fixture(params=EXECUTOR_NAMES)
def command(request: pytest.FixtureRequest) -> Command:
    return [str(find_program(f"qledger-executor-{request.param}"))]


def build_state(record_count: int) -> State:
    """Build a state with `record_count` accounts, holds, and hashes in each window."""
    random, bucket_bytes = Random(0), record_count // BUCKET_COUNT * TRANSACTION_HASH_SIZE
    window, payments = (
        {
            last_key - offset: split_records(random.randbytes(bucket_bytes), TRANSACTION_HASH_SIZE)
            for offset in range(BUCKET_COUNT)
        }
        for last_key in (HEIGHT + WINDOW_HEIGHTS, HEIGHT)
    )
    slots = [Slot(0, 1, random.randbytes(16), 1, FUTURE_TIME_MS + index) for index in range(record_count)]
    return State(HEIGHT, [ACCOUNT] * record_count, window, HEIGHT - WINDOW_HEIGHTS, payments, slots=slots)


def write_checkpoint(tmp_path_factory: pytest.TempPathFactory, state: AnyState) -> Iterator[Path]:
    path = tmp_path_factory.mktemp("state") / "checkpoint"
    path.write_bytes(encode_checkpoint(state))
    del state
    yield path
    path.unlink()


@pytest.fixture(scope="module")
def small_checkpoint(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    yield from write_checkpoint(tmp_path_factory, build_state(SMALL_RECORD_COUNT))


@pytest.fixture(scope="module")
def large_checkpoint(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    yield from write_checkpoint(tmp_path_factory, build_state(LARGE_RECORD_COUNT))


@contextmanager
def start_executor(
    command: Command, checkpoint_path: Path, max_lifetime: int = LIFETIME_LIMIT
) -> Iterator[ExecutorProcess]:
    with import_checkpoint(command, checkpoint_path, version=2, height=HEIGHT) as executor:
        executor.settings = SETTINGS._replace(max_lifetime=max_lifetime)
        yield executor


def build_transfers(height: int, is_unique: bool = True, body_count: int = WINDOW_BLOCK_SIZE) -> list[bytes]:
    """A unique transfer stays in the payment window only. The others stay in the replay window for MAX_LIFETIME."""
    version, lifetime, expiry = (2, 1, height) if is_unique else (1, 0, height + MAX_LIFETIME - 1)
    reference, target = height.to_bytes(16, "big"), encode_transfer_target(1)
    body = Body(version, Kind.TRANSFER, lifetime, 0, 1, expiry, 0, reference, ACCOUNT.key, target).encode()
    # Each body's index replaces the first 4 bytes of the reference.
    prefix, suffix = body[:32], body[36:]
    return [prefix + encode_u32(index) + suffix for index in range(body_count)]


def test_idle_executor_uses_no_cpu_and_little_memory(command: Command, small_checkpoint: Path) -> None:
    with start_executor(command, small_checkpoint) as executor:
        executor.run_blocks([build_transfers(HEIGHT + 1, body_count=2 * SMALL_RECORD_COUNT)])
        assert is_idle(executor), "it uses CPU in the ready phase"
        assert executor.read_anonymous_bytes() <= MAX_IDLE_ANONYMOUS_BYTES
        executor.send_requests([(EXECUTE_2, encode_execute(HEIGHT + 2, 0, 1, SETTINGS, []))])
        assert is_idle(executor), "it uses CPU in the pending phase"


def test_empty_block_cost_is_independent_of_state_size(
    command: Command, small_checkpoint: Path, large_checkpoint: Path
) -> None:
    with start_executor(command, small_checkpoint) as small, start_executor(command, large_checkpoint) as large:
        assert compare_empty_blocks(small, large, BLOCKS_PER_SAMPLE) <= MAX_EMPTY_BLOCK_COST_RATIO


def test_similar_references_do_not_collide(command: Command, small_checkpoint: Path) -> None:
    """A table that hashes only a part of a hold's `from` and `reference` takes quadratic time on one of the blocks."""
    random, indexes = Random(1), range(SIMILAR_REFERENCE_COUNT)
    reference_lists = [[random.randbytes(16) for _ in indexes]]
    reference_lists += [[(index << shift).to_bytes(16, "little") for index in indexes] for shift in (0, 56, 112)]
    hold = Body(2, Kind.HOLD, 1, 0, 1, HEIGHT + 1, 0, b"", ACCOUNT.key, encode_hold_target(1, FUTURE_TIME_MS))
    blocks = [
        [hold._replace(reference=reference).encode() for reference in references] for references in reference_lists
    ]
    with start_executor(command, small_checkpoint) as executor:
        samples = [[executor.measure_blocks([block], [DISCARD]) for block in blocks] for _ in range(ATTEMPT_COUNT)]
    random_ns, *similar_ns = map(min, zip(*samples, strict=True))
    assert max(similar_ns) <= MAX_SIMILAR_REFERENCE_COST_RATIO * random_ns


class WindowCosts(NamedTuple):
    added_peak_bytes: int
    block_times_ns: list[int]
    removal_times_ns: list[int]  # From the block that removes the whole payment window.


def measure_window(
    command: Command, checkpoint_path: Path, is_unique: bool, bucket_count: int = MAX_LIFETIME
) -> WindowCosts:
    """Fill a window, replace each of its buckets once, and then lower `max_lifetime` to 1."""
    with start_executor(command, checkpoint_path, bucket_count) as executor:

        def measure_blocks(block_count: int) -> list[int]:
            heights = range(executor.height + 1, executor.height + 1 + block_count)
            return [executor.measure_blocks([build_transfers(height, is_unique)], [COMMIT]) for height in heights]

        measure_blocks(2)
        initial_bytes = executor.read_peak_resident_bytes()
        block_times_ns = measure_blocks(2 * bucket_count)
        added_peak_bytes = executor.read_peak_resident_bytes() - initial_bytes
        print(f"each hash adds {added_peak_bytes / bucket_count / WINDOW_BLOCK_SIZE:.1f} bytes")
        executor.settings = SETTINGS._replace(max_lifetime=1)
        return WindowCosts(added_peak_bytes, block_times_ns, measure_blocks(3))


def check_window_memory(costs: WindowCosts) -> None:
    assert costs.added_peak_bytes <= MAX_BYTES_PER_HASH * MAX_LIFETIME * WINDOW_BLOCK_SIZE + MAX_FIXED_BYTES


def has_stalled_block(attempts: Sequence[WindowCosts]) -> bool:
    """A block counts as stalled only if it was slow in every attempt."""
    block_times_ns: list[int] = [
        min(times) for times in zip(*(costs.block_times_ns for costs in attempts), strict=True)
    ]
    removal_ns = min(max(costs.removal_times_ns) for costs in attempts)
    median_ns, max_ns = statistics.median_low(block_times_ns), max(block_times_ns)
    print(f"median {median_ns} ns, block {block_times_ns.index(max_ns)} {max_ns} ns, whole removal {removal_ns} ns")
    return max_ns > MAX_BLOCK_COST_RATIO * median_ns or removal_ns > MAX_WINDOW_REMOVAL_COST_RATIO * median_ns


def test_replay_window_is_compact(command: Command, small_checkpoint: Path) -> None:
    check_window_memory(measure_window(command, small_checkpoint, is_unique=False))


def test_payment_window_is_compact_and_stalls_no_block(command: Command, small_checkpoint: Path) -> None:
    attempts = [measure_window(command, small_checkpoint, is_unique=True)]
    check_window_memory(attempts[0])
    while has_stalled_block(attempts):
        assert len(attempts) < ATTEMPT_COUNT, "the same block exceeds its CPU time limit in every attempt"
        attempts.append(measure_window(command, small_checkpoint, is_unique=True))


def test_stalled_block_is_detected(small_checkpoint: Path) -> None:
    """The model ignores the bodies, and hashes 400 MB at one height."""
    statement = (
        "import hashlib; from qledger_model.version2 import execution\n"
        "execute_block = execution.execute_block\n"
        "def execute_with_stall(state, *arguments):\n"
        f" for _ in range(400 * (state.height == {HEIGHT + 6})): hashlib.sha3_512(bytes(10**6))\n"
        " return execute_block(state, *arguments[:-1], [])\n"
        "execution.execute_block = execute_with_stall"
    )
    costs = measure_window(build_model_command(statement), small_checkpoint, is_unique=True, bucket_count=5)
    assert costs.block_times_ns.index(max(costs.block_times_ns)) == 4
    assert has_stalled_block([costs])
