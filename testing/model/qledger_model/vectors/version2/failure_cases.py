"""Vectors that end in a failure (X2): invalid checkpoints (V24), write sets (V23), settings (V10) and versions (V6)."""

from collections.abc import Iterator

from ... import protocol
from ... import state as state1
from ...checkpoint import HEADER_LAYOUT
from ...protocol import APPLY, APPLY_2, EXECUTE, EXECUTE_2
from ...records import ACCOUNT_LAYOUT, BODY_LAYOUT, MAX_HEIGHT, MAX_LIFETIME, MAX_U64, encode_u64
from ...version2.checkpoint import encode_checkpoint
from ...version2.protocol import encode_apply, encode_execute
from ...version2.records import (
    FREE_SLOT,
    LIFETIME_LIMIT,
    Account,
    Change,
    HoldChange,
    Payment,
    Settings,
    encode_u32,
)
from ...version2.state import AnyState, State
from ...version2.write_set import WriteSet
from ..failure_cases import overwrite_bytes
from ..recorder import build_bucket, build_ids
from .recorder import SETTINGS, Vector, build_accounts, build_slot
from .structure_cases import build_version1_state


def build_small_state() -> State:
    """Height 5, `payments_after` 2, two accounts, two buckets in each window, one hold and a supply of 2,010."""
    window, payments = ({key: build_bucket(f"bucket {key}", 1) for key in keys} for keys in ((7, 9), (4, 5)))
    return State(5, build_accounts(2), window, 2, payments, slots=[build_slot(0, 0, 1)])


def generate_invalid_checkpoints() -> Iterator[Vector]:
    valid = encode_checkpoint(build_small_state())
    accounts = build_accounts(2)
    bucket_offsets = [HEADER_LAYOUT.size + 2 * ACCOUNT_LAYOUT.size + 40 * index for index in range(4)]
    version1_accounts = build_version1_state().accounts[:1]
    checkpoints = {
        "truncated-header": valid[:56],
        "truncated-slot": valid[:-1],
        "trailing-slot": valid + FREE_SLOT.encode(),
        "version-3": overwrite_bytes(valid, 8, b"\x03"),
        "version-1-with-supply": overwrite_bytes(encode_checkpoint(State(5, accounts)), 8, b"\x01"),
        "version-1-expiry": encode_checkpoint(state1.State(5, version1_accounts, {6 + MAX_LIFETIME: [bytes(24)]})),
        "first-padding-byte": overwrite_bytes(valid, 56, b"\x01"),
        "last-padding-byte": overwrite_bytes(valid, 4095, b"\x01"),
        "height": encode_checkpoint(State(MAX_HEIGHT + 1, accounts)),
        "no-accounts": encode_checkpoint(State(5, [])),
        "expiry-at-height": overwrite_bytes(valid, bucket_offsets[0], encode_u64(5)),
        "expiry-beyond-limit": overwrite_bytes(valid, bucket_offsets[1], encode_u64(6 + LIFETIME_LIMIT)),
        "payments-after": encode_checkpoint(State(5, accounts, payments_after=6)),
        "payment-key-at-payments-after": overwrite_bytes(valid, bucket_offsets[2], encode_u64(2)),
        "payment-key-above-height": overwrite_bytes(valid, bucket_offsets[3], encode_u64(6)),
        "payment-key-repeated": overwrite_bytes(valid, bucket_offsets[3], encode_u64(4)),
        "payment-bucket-empty": encode_checkpoint(State(5, accounts, payments={4: []})),
        # Multiplied by the record size modulo 2^64 or 2^32, these two counts give the true sizes.
        "payment-hash-count-overflow": overwrite_bytes(valid, bucket_offsets[3] + 8, encode_u64(2**61 + 1)),
        "slot-count-overflow": overwrite_bytes(valid, 36, encode_u32(2**28 + 1)),
        "supply-without-holds": overwrite_bytes(valid, 40, encode_u64(2000)),
        # The header has the sum modulo 2^64.
        "supply-overflow-in-balances": overwrite_bytes(
            overwrite_bytes(valid, 40, encode_u64(1009)), HEADER_LAYOUT.size + 32, encode_u64(MAX_U64)
        ),
        "supply-overflow-in-holds": overwrite_bytes(
            overwrite_bytes(valid, 40, encode_u64(1999)), len(valid) - 24, encode_u64(MAX_U64)
        ),
    }
    for name, checkpoint in checkpoints.items():
        yield Vector(f"invalid-checkpoint-{name}", f"V24, X5: invalid checkpoint ({name})", checkpoint)


def start_failure(name: str, rules: str, state: AnyState) -> Vector:
    return Vector(f"invalid-{name}", f"{rules}: failing request ({name})", state)


def record_failure(vector: Vector, request_type: int, payload: bytes) -> Vector:
    vector.record_step("must fail", request_type, payload, expect_failure=True)
    return vector


def build_changes(*account_ids: int, balance: int = 1) -> list[Change]:
    return [Change(account_id, Account(bytes(32), balance)) for account_id in account_ids]


def build_payments(*heights: int) -> list[Payment]:
    return list(map(Payment, heights, build_bucket("payment", len(heights))))


def build_hold_changes(*slot_indexes: int) -> list[HoldChange]:
    return [HoldChange(index, FREE_SLOT) for index in slot_indexes]


def generate_invalid_write_sets() -> Iterator[Vector]:
    large_hold = HoldChange(0, build_slot(0, 0, 1)._replace(amount=2**64 - 2000))
    write_sets = {
        "same-height": WriteSet(5, 2),
        "height-limit": WriteSet(MAX_HEIGHT + 1, 2),
        "repeated-account-id": WriteSet(9, 2, build_changes(1, 1)),
        "account-id-gap": WriteSet(9, 2, build_changes(2, 4)),
        "expiry-beyond-limit": WriteSet(9, 2, transaction_ids=build_ids(10 + LIFETIME_LIMIT, "id")),
        "payments-after-decreases": WriteSet(9, 1),
        "payments-after-above-height": WriteSet(9, 10),
        "ignored-payment-at-state-height": WriteSet(9, 8, payments=build_payments(5)),
        "payment-above-height": WriteSet(9, 2, payments=build_payments(9, 10)),
        "payments-descending": WriteSet(9, 2, payments=build_payments(7, 8, 7)),
        "ignored-payments-descending": WriteSet(9, 8, payments=build_payments(7, 6)),
        "slot-index-repeated": WriteSet(9, 2, hold_changes=build_hold_changes(1, 1)),
        "slot-index-gap": WriteSet(9, 2, hold_changes=build_hold_changes(1, 3)),
        "supply-in-balances": WriteSet(9, 2, build_changes(2, balance=2**64 - 2010)),
        "supply-in-holds": WriteSet(9, 2, hold_changes=[large_hold]),
    }
    valid = encode_apply(
        WriteSet(9, 2, build_changes(0), build_ids(12, "id"), build_payments(9), build_hold_changes(0))
    )
    payloads = {name: encode_apply(write_set) for name, write_set in write_sets.items()} | {
        "truncated-header": valid[:31],
        "trailing-byte": valid + b"\x00",
        "payment-count-overflow": overwrite_bytes(valid, 24, encode_u32(2**27 + 1)),
        "hold-change-count-overflow": overwrite_bytes(valid, 28, encode_u32(2**30 + 1)),
    }
    for name, payload in payloads.items():
        yield record_failure(start_failure(f"apply-{name}", "V23, X9", build_small_state()), APPLY_2, payload)


def generate_invalid_blocks() -> Iterator[Vector]:
    valid = encode_execute(6, 0, 1, SETTINGS, [bytes(BODY_LAYOUT.size)])
    payloads = {
        "same-height": encode_execute(5, 0, 1, SETTINGS, []),
        "height-gap": encode_execute(7, 0, 1, SETTINGS, []),
        "with-outputs": encode_execute(6, 0, 2, SETTINGS, []),
        "max-lifetime-zero": encode_execute(6, 0, 1, Settings(0), []),
        "max-lifetime-limit": encode_execute(6, 0, 1, Settings(LIFETIME_LIMIT + 1), []),
        "truncated-header": valid[:36],
        "trailing-byte": valid + b"\x00",
        "body-count-overflow": overwrite_bytes(valid, 17, encode_u32(2**28 + 1)),
        "member-count-overflow": overwrite_bytes(valid, 33, encode_u32(2**29 + len(SETTINGS.members))),
    }
    for name, payload in payloads.items():
        yield record_failure(start_failure(f"execute-{name}", "V10, X9", build_small_state()), EXECUTE_2, payload)
    vector = start_failure("execute-height-limit", "E1, X9", State(MAX_HEIGHT, build_accounts(1)))
    yield record_failure(vector, EXECUTE_2, encode_execute(MAX_HEIGHT + 1, 0, 1, SETTINGS, []))


def generate_invalid_versions() -> Iterator[Vector]:
    vector = start_failure("upgrade-by-execute", "V6", build_version1_state(MAX_U64 + 1))
    yield record_failure(vector, EXECUTE_2, encode_execute(501, 0, 1, SETTINGS, []))
    # The upgrade comes first, so it fails although the write set would lower the supply.
    vector = start_failure("upgrade-by-apply", "V6", build_version1_state(MAX_U64 + 1))
    yield record_failure(vector, APPLY_2, encode_apply(WriteSet(501, 0, build_changes(0))))

    vector = start_failure("version-1-execute-after-import", "V6, X9", build_small_state())
    vector.record_block("a discard keeps version 2", [], discard=True)
    yield record_failure(vector, EXECUTE, protocol.encode_execute(6, 0, 1, []))
    vector = start_failure("version-1-execute-after-apply", "V6, X9", build_version1_state())
    vector.record_apply("upgrade", WriteSet(501, 0))
    yield record_failure(vector, EXECUTE, protocol.encode_execute(502, 0, 1, []))
    vector = start_failure("version-1-apply-after-commit", "V6, X9", build_version1_state())
    vector.record_block("upgrade", [])
    vector.record_block("a later discard keeps version 2", [], discard=True)
    yield record_failure(vector, APPLY, protocol.encode_apply(502, [], []))


def generate_invalid_frames() -> Iterator[Vector]:
    yield record_failure(start_failure("type-9", "X2", build_small_state()), 9, b"")
    requests = {
        "apply": (APPLY_2, encode_apply(WriteSet(7, 2))),
        "execute": (EXECUTE_2, encode_execute(7, 0, 1, SETTINGS, [])),
    }
    for name, (request_type, payload) in requests.items():
        vector = start_failure(f"phase-{name}-pending", "X2", build_small_state())
        vector.record_step("enter the pending phase", EXECUTE_2, encode_execute(6, 0, 1, SETTINGS, []))
        yield record_failure(vector, request_type, payload)


def generate_vectors() -> Iterator[Vector]:
    yield from generate_invalid_checkpoints()
    yield from generate_invalid_write_sets()
    yield from generate_invalid_blocks()
    yield from generate_invalid_versions()
    yield from generate_invalid_frames()
