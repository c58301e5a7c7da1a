"""Failures (V38, V48, V49, X2, X4, X11)."""

from collections.abc import Iterator

from ... import protocol
from ...records import MAX_HEIGHT, MAX_U64, encode_u64
from ...version2 import protocol as protocol2
from ...version2 import write_set as write_set2
from ...version2.records import MAX_HOLDS, MAX_MEMBERS, MAX_U32, Account, Change, HoldChange, Member, Slot, encode_u32
from ...version4.banking import MAX_ASSETS
from ...version4.checkpoint import encode_checkpoint
from ...version4.protocol import encode_apply, encode_execute
from ...version4.records import MAX_TIME_MS, encode_key
from ...version4.state import AnyState, State
from ...version4.write_set import WriteSet
from .. import version3
from ..recorder import TIME_MS, Recorder
from ..version2 import recorder as version2
from .recorder import FLOOR_MS, FLOOR_SECOND, SETTINGS, Vector, build_bucket, build_keys, build_record_slot
from .upgrade_cases import build_version1_state

CURSOR = encode_key(FLOOR_SECOND - 2, b"\x80" * 16)
WRITE_SET = WriteSet(6, FLOOR_MS, CURSOR, additions=build_keys(FLOOR_SECOND, "added"))
APPLY = encode_apply(WRITE_SET)
EXECUTE = encode_execute(6, TIME_MS, 1, SETTINGS, [bytes(112)])
BUCKETS_OFFSET = 4096 + 2 * 48


def build_small_state(height: int = 5) -> State:
    """The first bucket is partly sealed."""
    window = {FLOOR_SECOND - 2: build_bucket("partial"), FLOOR_SECOND: build_bucket("open")}
    return State(height, [Account(bytes(32), 5)] * 2, window, FLOOR_MS, CURSOR, slots=[build_record_slot(0, 0)])


def replace_bytes(encoded: bytes, offset: int, replacement: bytes) -> bytes:
    return encoded[:offset] + replacement + encoded[offset + len(replacement) :]


def generate_invalid_checkpoints() -> Iterator[Recorder]:
    valid = encode_checkpoint(build_small_state())
    replacements = {
        "magic": (7, b"X"),
        "version-3": (8, encode_u32(3)),
        "version-5": (8, encode_u32(5)),
        "bucket-count-overflow": (12, encode_u32(MAX_U32)),
        "height": (16, encode_u64(MAX_HEIGHT + 1)),
        "reserved-byte": (35, b"\x01"),
        "slot-count-overflow": (36, encode_u32(MAX_HOLDS + 1)),
        "supply": (40, encode_u64(11)),
        "first-padding-byte": (80, b"\x01"),
        "last-padding-byte": (4095, b"\x01"),
        "removed-bucket": (BUCKETS_OFFSET, encode_u64(FLOOR_SECOND - 3)),
        "removed-bucket-below-cursor": (56, encode_key(FLOOR_SECOND + 60)),
        "repeated-second": (BUCKETS_OFFSET, encode_u64(FLOOR_SECOND)),
        "descending-buckets": (BUCKETS_OFFSET, encode_u64(FLOOR_SECOND + 1)),
        "hash-count-overflow": (BUCKETS_OFFSET + 8, encode_u64(2**60 + 1)),
    }
    checkpoints = {name: replace_bytes(valid, *replacement) for name, replacement in replacements.items()} | {
        "empty-bucket": valid[: BUCKETS_OFFSET + 8] + bytes(8) + valid[BUCKETS_OFFSET + 32 :],
        "no-accounts": encode_checkpoint(State(5, [])),
        "truncated-header": valid[:80],
        "truncated-slot": valid[:-1],
        "trailing-byte": valid + b"\x00",
    }
    for name, checkpoint in checkpoints.items():
        yield Vector(f"invalid-checkpoint-{name}", "V49", checkpoint)
    yield version3.Vector("invalid-checkpoint-version-4", "X4", valid)


def record_failure(name: str, request_type: int, payload: bytes, state: AnyState | None = None) -> Vector:
    vector = Vector(f"invalid-{name}", "X11", state or build_small_state())
    vector.record_step("must fail", request_type, payload, expect_failure=True)
    return vector


def generate_invalid_write_sets() -> Iterator[Vector]:
    account, record = Account(bytes(32), 5), build_record_slot(1, 0)
    write_sets = {
        "same-height": WRITE_SET._replace(new_height=5),
        "height-limit": WRITE_SET._replace(new_height=MAX_HEIGHT + 1),
        "floor-decreases": WRITE_SET._replace(floor_ms=FLOOR_MS - 1),
        "cursor-decreases": WRITE_SET._replace(seal_cursor=CURSOR[:-1] + b"\x7f"),
        "account-id-gap": WRITE_SET._replace(changes=[Change(3, account)]),
        "repeated-account-id": WRITE_SET._replace(changes=[Change(1, account)] * 2),
        "slot-index-gap": WRITE_SET._replace(hold_changes=[HoldChange(2, record)]),
        "slot-index-repeated": WRITE_SET._replace(hold_changes=[HoldChange(0, record)] * 2),
        "supply-in-balances": WRITE_SET._replace(changes=[Change(0, account._replace(balance=MAX_U64 - 4))]),
        "supply-in-holds": WRITE_SET._replace(hold_changes=[HoldChange(0, Slot(0, 1, bytes(16), MAX_U64 - 9))]),
    }
    payloads = {name: encode_apply(write_set) for name, write_set in write_sets.items()} | {
        "addition-count-overflow": replace_bytes(APPLY, 52, encode_u32(2**29 + 1)),
        "trailing-byte": APPLY + b"\x00",
        "truncated-header": APPLY[:59],
    }
    for name, payload in payloads.items():
        yield record_failure(f"apply-{name}", protocol.APPLY_4, payload)


def generate_invalid_blocks() -> Iterator[Vector]:
    too_many_members = SETTINGS._replace(members=(Member(0, 0),) * (MAX_MEMBERS + 1))
    payloads = {
        "same-height": encode_execute(5, TIME_MS, 1, SETTINGS, []),
        "height-gap": encode_execute(7, TIME_MS, 1, SETTINGS, []),
        "time-limit": encode_execute(6, MAX_TIME_MS + 1, 1, SETTINGS, []),
        "with-outputs": encode_execute(6, TIME_MS, 2, SETTINGS, []),
        "member-limit": encode_execute(6, TIME_MS, 1, too_many_members, []),
        "body-count-overflow": replace_bytes(EXECUTE, 17, encode_u32(2**28 + 1)),
        "trailing-byte": EXECUTE + b"\x00",
        "truncated-header": EXECUTE[:52],
        "no-issuers": encode_execute(6, TIME_MS, 1, SETTINGS._replace(issuers=()), []),
        "issuer-limit": encode_execute(6, TIME_MS, 1, SETTINGS._replace(issuers=(0,) * (MAX_ASSETS + 1)), []),
        "perimeter": encode_execute(6, TIME_MS, 1, SETTINGS._replace(is_perimeter_closed=2), []),
    }
    for name, payload in payloads.items():
        yield record_failure(f"execute-{name}", protocol.EXECUTE_4, payload)
    payload = encode_execute(MAX_HEIGHT + 1, TIME_MS, 1, SETTINGS, [])
    yield record_failure("execute-height-limit", protocol.EXECUTE_4, payload, build_small_state(MAX_HEIGHT))
    payload = encode_execute(6, MAX_U64, 1, SETTINGS, [])
    yield record_failure("upgrade-time-limit", protocol.EXECUTE_4, payload, build_version1_state(5))


def generate_invalid_sequences() -> Iterator[Recorder]:
    yield record_failure("type-12", protocol.EXECUTE_4 + 1, EXECUTE)
    for name, request_type, payload in (("apply", protocol.APPLY_4, APPLY), ("execute", protocol.EXECUTE_4, EXECUTE)):
        yield record_failure(f"upgrade-by-{name}", request_type, payload, build_version1_state(5, balance=2**63))
        vector = Vector(f"invalid-phase-{name}-pending", "X2", build_small_state())
        vector.record_step("a pending block", protocol.EXECUTE_4, EXECUTE)
        vector.record_step("must fail", request_type, payload, expect_failure=True)
        yield vector
        earlier = version3.Vector(f"invalid-{name}-version-4", "X4", version2.build_state())
        earlier.record_step("must fail", request_type, payload, expect_failure=True)
        yield earlier

    execute2 = protocol2.encode_execute(7, TIME_MS, 1, version2.SETTINGS, [])
    earlier_requests = {
        protocol.APPLY: protocol.encode_apply(7, [], []),
        protocol.EXECUTE: protocol.encode_execute(7, TIME_MS, 1, []),
        protocol.APPLY_2: protocol2.encode_apply(write_set2.WriteSet(7, 0)),
        protocol.EXECUTE_2: execute2,
        protocol.EXECUTE_3: execute2,
    }
    for request_type, payload in earlier_requests.items():
        yield record_failure(f"type-{request_type}-after-import", request_type, payload, build_small_state(6))
        vector = Vector(f"invalid-type-{request_type}-after-upgrade", "V35, X11", build_version1_state(5))
        if request_type % 2 == 0:
            vector.record_orders("the upgrade", [])
        else:
            vector.record_write_set("the upgrade", WRITE_SET)
        vector.record_step("must fail", request_type, payload, expect_failure=True)
        yield vector


def generate_vectors() -> Iterator[Recorder]:
    yield from generate_invalid_checkpoints()
    yield from generate_invalid_write_sets()
    yield from generate_invalid_blocks()
    yield from generate_invalid_sequences()
