"""Checks "Resources" in spec/executor-protocol.md under rule version 4."""

import statistics
from contextlib import contextmanager
from random import Random

import pytest
from executor_process import (
    BLOCKS_PER_SAMPLE,
    EXECUTOR_NAMES,
    MAX_EMPTY_BLOCK_COST_RATIO,
    MAX_IDLE_ANONYMOUS_BYTES,
    compare_empty_blocks,
    import_checkpoint,
    is_idle,
)
from test_resources_version2 import (
    ACCOUNT,
    ATTEMPT_COUNT,
    FUTURE_TIME_MS,
    HEIGHT,
    LARGE_RECORD_COUNT,
    MAX_FIXED_BYTES,
    SMALL_RECORD_COUNT,
    WINDOW_BLOCK_SIZE,
    WindowCosts,
    has_stalled_block,
    write_checkpoint,
)

from devnet_process import find_program
from qledger_model.protocol import COMMIT, DISCARD, EXECUTE_4
from qledger_model.records import MAX_U64, encode_transfer_target, split_records
from qledger_model.version2.records import MAX_U32, Kind, Slot, encode_u32
from qledger_model.version4.protocol import encode_execute
from qledger_model.version4.records import (
    ID_HASH_SIZE,
    MAX_BLOCK_SEALED_KEYS,
    MAX_OPEN_BUCKETS,
    Body,
    Settings,
    compute_id_hash,
    encode_key,
)
from qledger_model.version4.state import State

# A block's second is its height. With these settings the floor stays, and with MOVING_SETTINGS it follows that second.
SETTINGS = Settings(lifetime_ms=0, max_floor_step_ms=0, window_limit=MAX_U64, hold_quota=MAX_U32)
MOVING_SETTINGS = SETTINGS._replace(max_floor_step_ms=MAX_U32)

WINDOW_SECONDS = 1024
MAX_BYTES_PER_HASH = 26
MAX_SORT_BYTES_PER_HASH = 4
LARGE_BUCKET_BLOCK_COUNT = 32  # A bucket of 8.4M hashes.
# The cost of sealing a part of the large bucket, over that of sorting and sealing a whole bucket with as many keys.
MAX_SEALING_COST_RATIO = 3
# The cost of looking up a hash that is in every bucket, over that of one that is in two.
MAX_SHARED_HASH_COST_RATIO = 3
LOOKUP_COUNT = 200_000


@pytest.fixture(params=EXECUTOR_NAMES)
def command(request):
    return [str(find_program(f"qledger-executor-{request.param}"))]


def build_bucket(random, hash_count):
    return split_records(random.randbytes(hash_count * ID_HASH_SIZE), ID_HASH_SIZE)


def build_state(window, record_count=SMALL_RECORD_COUNT, height=HEIGHT):
    """The floor is at the first bucket. Half of the `record_count` slots hold batch records."""
    random, first_second = Random(1), min(window, default=height)
    slots = [Slot(0, 1, random.randbytes(16), index % 2, FUTURE_TIME_MS + index) for index in range(record_count)]
    return State(height, [ACCOUNT] * record_count, window, 1000 * first_second, encode_key(first_second), slots=slots)


def build_window(hash_count, bucket_count):
    random = Random(0)
    return {HEIGHT - offset: build_bucket(random, hash_count // bucket_count) for offset in range(bucket_count)}


@pytest.fixture(scope="module")
def small_checkpoint(tmp_path_factory):
    yield from write_checkpoint(tmp_path_factory, build_state(build_window(SMALL_RECORD_COUNT, 8)))


@pytest.fixture(scope="module")
def large_checkpoint(tmp_path_factory):
    yield from write_checkpoint(tmp_path_factory, build_state(build_window(LARGE_RECORD_COUNT, 8), LARGE_RECORD_COUNT))


@pytest.fixture(scope="module")
def full_block_checkpoint(tmp_path_factory):
    yield from write_checkpoint(tmp_path_factory, build_state(build_window(MAX_BLOCK_SEALED_KEYS, 1)))


@pytest.fixture(scope="module")
def large_bucket_checkpoint(tmp_path_factory):
    hash_count = LARGE_BUCKET_BLOCK_COUNT * MAX_BLOCK_SEALED_KEYS
    yield from write_checkpoint(tmp_path_factory, build_state(build_window(hash_count, 1)))


@pytest.fixture(scope="module")
def shared_hash_checkpoint(tmp_path_factory):
    """Every bucket has the id of reference 0. Only the first and the middle one have that of reference 1."""
    window = {second: [compute_id_hash(0, bytes(16))] for second in range(MAX_OPEN_BUCKETS - 1)}
    for second in (0, MAX_OPEN_BUCKETS // 2):
        window[second].append(compute_id_hash(0, (1).to_bytes(16, "big")))
    yield from write_checkpoint(tmp_path_factory, build_state(window, height=MAX_OPEN_BUCKETS))


@contextmanager
def start_executor(command, checkpoint_path, settings=SETTINGS, height=HEIGHT):
    with import_checkpoint(command, checkpoint_path, version=4, height=height) as executor:
        executor.settings = settings
        yield executor


def build_transfer(second, reference):
    target = encode_transfer_target(1)
    return Body(
        4, Kind.TRANSFER, 0, 0, 1, 1000 * second, 0, reference.to_bytes(16, "big"), ACCOUNT.key, target
    ).encode()


def build_transfers(height, second, body_count=WINDOW_BLOCK_SIZE):
    """Each body's index replaces the first 4 bytes of the reference, whose last bytes are `height`."""
    body = build_transfer(second, height)
    prefix, suffix = body[:32], body[36:]
    return [prefix + encode_u32(index) + suffix for index in range(body_count)]


def test_idle_executor_uses_no_cpu_and_little_memory(command, small_checkpoint):
    with start_executor(command, small_checkpoint, MOVING_SETTINGS) as executor:
        executor.run_blocks([build_transfers(HEIGHT + 1, HEIGHT + 1, 2 * SMALL_RECORD_COUNT)])
        assert is_idle(executor), "it uses CPU in the ready phase"
        assert executor.read_anonymous_bytes() <= MAX_IDLE_ANONYMOUS_BYTES
        executor.send_requests([(EXECUTE_4, encode_execute(HEIGHT + 2, 1000 * (HEIGHT + 2), 1, MOVING_SETTINGS, []))])
        assert is_idle(executor), "it uses CPU in the pending phase"


def test_empty_block_cost_is_independent_of_state_size(command, small_checkpoint, large_checkpoint):
    with start_executor(command, small_checkpoint) as small, start_executor(command, large_checkpoint) as large:
        assert compare_empty_blocks(small, large, BLOCKS_PER_SAMPLE) <= MAX_EMPTY_BLOCK_COST_RATIO


def measure_window(command, checkpoint_path, is_one_bucket):
    """Fill the window. With a bucket for each second, then also replace each bucket once."""
    settings = SETTINGS if is_one_bucket else MOVING_SETTINGS._replace(lifetime_ms=1000 * WINDOW_SECONDS)
    with start_executor(command, checkpoint_path, settings) as executor:

        def measure_blocks(block_count):
            heights = range(executor.height + 1, executor.height + 1 + block_count)
            blocks = (build_transfers(height, HEIGHT if is_one_bucket else height) for height in heights)
            return [executor.measure_blocks([block], [COMMIT]) for block in blocks]

        measure_blocks(2)
        initial_bytes = executor.read_peak_resident_bytes()
        block_times_ns = measure_blocks(WINDOW_SECONDS if is_one_bucket else 2 * WINDOW_SECONDS)
        added_peak_bytes = executor.read_peak_resident_bytes() - initial_bytes
    print(f"each hash adds {added_peak_bytes / WINDOW_SECONDS / WINDOW_BLOCK_SIZE:.1f} bytes")
    return WindowCosts(added_peak_bytes, block_times_ns, removal_times_ns=block_times_ns[-3:])


@pytest.mark.parametrize("is_one_bucket", [False, True], ids=["many-buckets", "one-bucket"])
def test_window_is_compact_and_stalls_no_block(command, small_checkpoint, is_one_bucket):
    attempts = [measure_window(command, small_checkpoint, is_one_bucket)]
    assert attempts[0].added_peak_bytes <= MAX_BYTES_PER_HASH * WINDOW_SECONDS * WINDOW_BLOCK_SIZE + MAX_FIXED_BYTES
    while has_stalled_block(attempts):
        assert len(attempts) < ATTEMPT_COUNT, "the same block exceeds its CPU time limit in every attempt"
        attempts.append(measure_window(command, small_checkpoint, is_one_bucket))


def test_large_bucket_is_sorted_once(command, full_block_checkpoint, large_bucket_checkpoint):
    """Every block after the first, also the one that removes the bucket, costs about as much as a small bucket's."""

    def measure_blocks(checkpoint_path, block_count):
        with start_executor(command, checkpoint_path, MOVING_SETTINGS) as executor:
            times_ns = [executor.measure_blocks([[]], [COMMIT]) for _ in range(block_count)]
            return times_ns, executor.read_peak_resident_bytes()

    small_times_ns, large_attempts = [], []
    for _ in range(ATTEMPT_COUNT):
        (small_ns,), small_bytes = measure_blocks(full_block_checkpoint, 1)
        times_ns, large_bytes = measure_blocks(large_bucket_checkpoint, LARGE_BUCKET_BLOCK_COUNT + 2)
        small_times_ns.append(small_ns)
        large_attempts.append(times_ns)
    first_ns, *later_ns = map(min, zip(*large_attempts, strict=True))
    added_count = (LARGE_BUCKET_BLOCK_COUNT - 1) * MAX_BLOCK_SEALED_KEYS
    print(f"a small bucket takes {min(small_times_ns)} ns, and the large one {first_ns} ns at first")
    print(f"later blocks take {statistics.median_low(later_ns)} ns, and at most {max(later_ns)} ns")
    print(f"each hash adds {(large_bytes - small_bytes) / added_count:.1f} bytes")
    assert max(later_ns) <= MAX_SEALING_COST_RATIO * min(small_times_ns)
    assert large_bytes - small_bytes <= (MAX_BYTES_PER_HASH + MAX_SORT_BYTES_PER_HASH) * added_count + MAX_FIXED_BYTES


def test_hash_in_every_bucket_does_not_slow_a_lookup(command, shared_hash_checkpoint):
    """Each body is skipped, because its own bucket holds its id hash. A chain of equal hashes takes quadratic time."""
    blocks = [
        [build_transfer(second, reference) for second in (0, MAX_OPEN_BUCKETS // 2)] * (LOOKUP_COUNT // 2)
        for reference in (0, 1)
    ]
    with start_executor(command, shared_hash_checkpoint, height=MAX_OPEN_BUCKETS) as executor:
        samples = [[executor.measure_blocks([block], [DISCARD]) for block in blocks] for _ in range(ATTEMPT_COUNT)]
    shared_ns, rare_ns = map(min, zip(*samples, strict=True))
    print(f"the lookups take {shared_ns} ns for the shared hash, and {rare_ns} ns for the other")
    assert shared_ns <= MAX_SHARED_HASH_COST_RATIO * rare_ns
