"""The empty blocks whose cost "Resources" in spec/executor-protocol.md limits per account, hash or bucket.

test_block_costs.py counts their instructions, and benchmarks/executor_costs.py measures their CPU time.
"""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from qledger_model import records as records1
from qledger_model import state as state1
from qledger_model.records import MAX_U64, TRANSACTION_HASH_SIZE, split_records
from qledger_model.version2 import records as records2
from qledger_model.version2 import state as state2
from qledger_model.version4 import records as records4
from qledger_model.version4 import state as state4

HEIGHT = 20_000
BUCKET_COUNT = 10_000
HASHES_PER_BUCKET = 10
CARRIED_BUCKET_COUNT = 1000
ACCOUNTS = [records2.Account(bytes(32), 10**9)] * 1000
# With BUCKET_COUNT buckets, each block under these settings removes the first bucket of every window.
VERSION2_SETTINGS = records2.Settings(BUCKET_COUNT, hold_quota=records2.MAX_U32)
VERSION4_SETTINGS = records4.Settings(0, max_floor_step_ms=1000, window_limit=MAX_U64, hold_quota=records2.MAX_U32)
UPGRADE_SETTINGS = VERSION4_SETTINGS._replace(max_floor_step_ms=0)


@dataclass(frozen=True)
class Workload:
    """After a block under `earlier_settings`, the block under `settings` is measured. None is rule version 1."""

    # Takes the number of items: accounts, hashes or buckets.
    build_state: Callable[[int], state4.AnyState]
    earlier_settings: records2.Settings | records4.Settings | None
    settings: records2.Settings | records4.Settings

    def get_version(self) -> int:
        return 4 if isinstance(self.settings, records4.Settings) else 2


def build_window(last_key: int, bucket_count: int, hashes_per_bucket: int, hash_size: int) -> dict[int, list[bytes]]:
    random, keys = Random(last_key), range(last_key - bucket_count + 1, last_key + 1)
    return {key: split_records(random.randbytes(hashes_per_bucket * hash_size), hash_size) for key in keys}


def build_version1_accounts(account_count: int) -> state1.State:
    return state1.State(HEIGHT, [records1.Account(bytes(32), 10**9, 0)] * account_count)


def build_payment_window(hash_count: int) -> state2.State:
    payments = build_window(HEIGHT, CARRIED_BUCKET_COUNT, hash_count // CARRIED_BUCKET_COUNT, TRANSACTION_HASH_SIZE)
    return state2.State(HEIGHT, ACCOUNTS, {}, HEIGHT - CARRIED_BUCKET_COUNT, payments)


def build_version2_buckets(bucket_count: int) -> state2.State:
    window, payments = (
        build_window(last_key, bucket_count, HASHES_PER_BUCKET, TRANSACTION_HASH_SIZE)
        for last_key in (HEIGHT + bucket_count, HEIGHT)
    )
    return state2.State(HEIGHT, ACCOUNTS, window, HEIGHT - bucket_count, payments)


def build_version4_buckets(bucket_count: int) -> state4.State:
    window = build_window(HEIGHT, bucket_count, HASHES_PER_BUCKET, records4.ID_HASH_SIZE)
    return state4.State(HEIGHT, ACCOUNTS, window, 1000 * min(window), records4.encode_key(min(window)))


WORKLOADS = {
    "version-2-buckets": Workload(build_version2_buckets, VERSION2_SETTINGS, VERSION2_SETTINGS),
    "version-4-buckets": Workload(build_version4_buckets, VERSION4_SETTINGS, VERSION4_SETTINGS),
    "version-2-upgrade-accounts": Workload(build_version1_accounts, None, VERSION2_SETTINGS),
    "version-4-upgrade-accounts": Workload(build_version1_accounts, None, UPGRADE_SETTINGS),
    "version-4-upgrade-hashes": Workload(build_payment_window, VERSION2_SETTINGS, UPGRADE_SETTINGS),
}
