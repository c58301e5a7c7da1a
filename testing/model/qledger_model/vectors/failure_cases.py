"""Vectors that end in a failure (X2): invalid checkpoints, write sets, payloads and phases."""

from collections.abc import Iterator

from ..checkpoint import HEADER_LAYOUT, encode_checkpoint
from ..protocol import APPLY, COMMIT, DISCARD, EXECUTE, HELLO, IMPORT, encode_apply, encode_execute, encode_hello
from ..records import ACCOUNT_LAYOUT, BODY_LAYOUT, MAX_HEIGHT, MAX_LIFETIME, MAX_U64, NO_ACCOUNT, encode_u64
from ..state import State
from .recorder import Vector, build_accounts, build_bucket, build_changes, build_ids


def overwrite_bytes(encoded: bytes, offset: int, replacement: bytes) -> bytes:
    return encoded[:offset] + replacement + encoded[offset + len(replacement) :]


def generate_invalid_checkpoints() -> Iterator[Vector]:
    accounts = build_accounts(2)
    valid = encode_checkpoint(State(5, accounts, {7: build_bucket("first", 1), 9: build_bucket("second", 1)}))
    first_bucket = HEADER_LAYOUT.size + 2 * ACCOUNT_LAYOUT.size
    second_bucket = first_bucket + 40
    checkpoints = {
        "empty-file": b"",
        "truncated-header": valid[:32],
        "truncated-accounts": encode_checkpoint(State(5, accounts))[:-1],
        "truncated-bucket": valid[:-1],
        "trailing-byte": valid + b"\x00",
        "magic": overwrite_bytes(valid, 7, b"D"),
        "version": overwrite_bytes(valid, 8, b"\x02"),
        "first-padding-byte": overwrite_bytes(valid, 32, b"\x01"),
        "last-padding-byte": overwrite_bytes(valid, 4095, b"\x01"),
        "height": encode_checkpoint(State(MAX_HEIGHT + 1, accounts)),
        "no-accounts": encode_checkpoint(State(5, [])),
        "account-count-beyond-file": overwrite_bytes(valid, 24, encode_u64(NO_ACCOUNT)),
        # Multiplied by the record size modulo 2^64, these two counts give the true sizes.
        "account-count-overflow": overwrite_bytes(valid, 24, encode_u64(2**60 + 2)),
        "hash-count-overflow": overwrite_bytes(valid, second_bucket + 8, encode_u64(2**61 + 1)),
        "bucket-count-beyond-file": overwrite_bytes(valid, 12, b"\xff" * 4),
        "descending-buckets": overwrite_bytes(valid, second_bucket, encode_u64(6)),
        "repeated-expiry": overwrite_bytes(valid, second_bucket, encode_u64(7)),
        "expiry-at-height": overwrite_bytes(valid, first_bucket, encode_u64(5)),
        "expiry-beyond-lifetime": overwrite_bytes(valid, second_bucket, encode_u64(6 + MAX_LIFETIME)),
        "empty-bucket": encode_checkpoint(State(5, accounts, {7: []})),
    }
    for name, checkpoint in checkpoints.items():
        yield Vector(f"invalid-checkpoint-{name}", f"E18, X5: invalid checkpoint ({name})", checkpoint)


def record_failure(name: str, rules: str, request_type: int, payload: bytes, *, height: int = 5) -> Vector:
    """Record one failing request. A `name` that ends in "-pending" sends it in the pending phase."""
    vector = Vector(f"invalid-{name}", f"{rules}: failing request ({name})", State(height, build_accounts(2)))
    if name.endswith("-pending"):
        vector.record_step("enter the pending phase", EXECUTE, encode_execute(height + 1, 0, 1, []))
    vector.record_step("must fail", request_type, payload, expect_failure=True)
    return vector


def generate_invalid_requests() -> Iterator[Vector]:
    valid_apply = encode_apply(6, build_changes(0), build_ids(7, "id"))
    apply_payloads = {
        "same-height": encode_apply(5, [], []),
        "lower-height": encode_apply(4, [], []),
        "height-limit": encode_apply(MAX_HEIGHT + 1, [], []),
        "descending-ids": encode_apply(6, build_changes(1, 0), []),
        "repeated-id": encode_apply(6, build_changes(2, 2), []),
        "id-gap": encode_apply(6, build_changes(2, 4), []),
        "reserved-id": encode_apply(6, build_changes(NO_ACCOUNT), []),
        "expiry-beyond-lifetime": encode_apply(6, [], build_ids(7 + MAX_LIFETIME, "id")),
        "largest-expiry": encode_apply(6, [], build_ids(MAX_U64, "id")),
        "truncated-header": valid_apply[:15],
        "truncated-payload": valid_apply[:-1],
        "trailing-byte": valid_apply + b"\x00",
        "count-overflow": overwrite_bytes(valid_apply, 12, (2**27 + 1).to_bytes(4, "little")),
    }
    for name, payload in apply_payloads.items():
        yield record_failure(f"apply-{name}", "E17, X6", APPLY, payload)

    valid_execute = encode_execute(6, 0, 1, [bytes(BODY_LAYOUT.size)])
    execute_payloads = {
        "same-height": encode_execute(5, 0, 1, []),
        "height-gap": encode_execute(7, 0, 1, []),
        "with-outputs": encode_execute(6, 0, 2, []),
        "truncated-header": valid_execute[:20],
        "truncated-payload": valid_execute[:-1],
        "trailing-byte": valid_execute + b"\x00",
        "count-overflow": overwrite_bytes(valid_execute, 17, (2**28 + 1).to_bytes(4, "little")),
    }
    for name, payload in execute_payloads.items():
        yield record_failure(f"execute-{name}", "E6, X7", EXECUTE, payload)
    payload = encode_execute(MAX_HEIGHT + 1, 0, 1, [])
    yield record_failure("execute-height-limit", "E1, X7", EXECUTE, payload, height=MAX_HEIGHT)

    requests = {
        "type-0": (0, b""),
        "type-7": (7, b""),
        "type-255": (255, b"x"),
        "phase-hello-ready": (HELLO, encode_hello(bytes(32))),
        "phase-import-ready": (IMPORT, b"checkpoint"),
        "phase-commit-ready": (COMMIT, b""),
        "phase-discard-ready": (DISCARD, b""),
        "phase-apply-pending": (APPLY, encode_apply(7, [], [])),
        "phase-execute-next-height-pending": (EXECUTE, encode_execute(7, 0, 1, [])),
        "phase-execute-same-height-pending": (EXECUTE, encode_execute(6, 0, 1, [])),
        "commit-payload-pending": (COMMIT, b"\x00"),
        "discard-payload-pending": (DISCARD, b"\x00"),
    }
    for name, (request_type, payload) in requests.items():
        yield record_failure(name, "X1, X2", request_type, payload)


def generate_vectors() -> Iterator[Vector]:
    yield from generate_invalid_checkpoints()
    yield from generate_invalid_requests()
