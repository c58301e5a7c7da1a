"""Vectors for payment ids (V8, V13), lifetimes and the payment window (V3, V11, V12)."""

from collections.abc import Iterator

from ...records import MAX_HEIGHT, MAX_LIFETIME, MAX_U64, Status
from ...version2.builders import derive_key
from ...version2.records import LIFETIME_LIMIT, Kind
from ..recorder import SKIPPED
from .recorder import (
    ACCOUNT_COUNT,
    NEW_KEY,
    PAYEE,
    PAYER,
    SETTINGS,
    Vector,
    build_retry,
    build_state,
    convert_to_version1,
    expect_settled,
    set_heights,
)


def record_duplicates() -> Vector:
    vector = Vector("duplicates", "V8, V13: a payment id has one result", build_state())
    settled, rejected, cancelled = (vector.build_transfer(amount=amount) for amount in (1, 5000, 2))
    legacy, unopened = vector.build_transfer(), vector.build_transfer(ACCOUNT_COUNT)
    cases = [
        (settled, Status.SETTLED),
        (settled, SKIPPED),
        (build_retry(settled), Status.DUPLICATE),
        (build_retry(settled), SKIPPED),
        (settled._replace(value=0), Status.DUPLICATE),
        (settled._replace(key=NEW_KEY), Status.WRONG_KEY),
        (vector.build_transfer(PAYEE, PAYER)._replace(reference=settled.reference), Status.SETTLED),
        (convert_to_version1(settled), Status.SETTLED),
        (convert_to_version1(legacy), Status.SETTLED),
        (legacy, Status.SETTLED),
        (rejected, Status.INSUFFICIENT_FUNDS),
        (vector.build_body(Kind.CANCEL, PAYER)._replace(reference=cancelled.reference), Status.SETTLED),
        (unopened, Status.UNKNOWN_SENDER),
    ]
    vector.record_block("repeats within one block", cases, discard=True)
    vector.record_block("the discard restored the payment ids", cases, with_outputs=0)
    vector.record_block("a discarded duplicate", [(build_retry(settled, 2), Status.DUPLICATE)], discard=True)
    cases = [
        (build_retry(settled, 2), Status.DUPLICATE),
        (set_heights(settled, vector.height, vector.height + 1), Status.DUPLICATE),
        (rejected._replace(value=1), Status.DUPLICATE),
        (cancelled, Status.DUPLICATE),
        (vector.build_body(Kind.CANCEL, PAYER)._replace(reference=settled.reference), Status.DUPLICATE),
    ]
    vector.record_block("a block of duplicates creates no payment bucket", cases)
    rotated = vector.build_transfer()._replace(reference=bytes(16))
    cases = [
        (vector.build_body(Kind.OPEN_ACCOUNT, PAYER, 5, derive_key(ACCOUNT_COUNT)), Status.SETTLED),
        (unopened, SKIPPED),
        (build_retry(unopened), Status.SETTLED),
        (vector.build_body(Kind.ROTATE_KEY, PAYER, 0, NEW_KEY), Status.SETTLED),
        (rotated, Status.WRONG_KEY),
        (rotated._replace(key=NEW_KEY), Status.SETTLED),
        (cancelled._replace(key=NEW_KEY), Status.DUPLICATE),
    ]
    vector.record_block("only the current key consumes an id, which stays consumed under a new key", cases)
    return vector


def record_lifetimes(name: str, initial_height: int) -> Vector:
    vector = Vector(name, "V1, V12: the heights at which a body executes", build_state(initial_height))
    for max_lifetime in (LIFETIME_LIMIT, 5, 1):
        vector.settings = SETTINGS._replace(max_lifetime=max_lifetime)
        height = vector.height + 1
        last_expiry = height + max_lifetime - 1
        rows = [
            (height - 1, height, Status.SETTLED),
            (height - 1, last_expiry, Status.SETTLED),
            (max(height - 1, last_expiry + 1 - LIFETIME_LIMIT), last_expiry + 1, SKIPPED),
            (height, height + 1, SKIPPED),
            (height - 2, height - 1, SKIPPED),
            (MAX_U64 - LIFETIME_LIMIT, MAX_U64, SKIPPED),
        ]
        cases = [(set_heights(vector.build_transfer(), unused, expiry), status) for unused, expiry, status in rows]
        for offset in (-1, 0, MAX_LIFETIME - 1, MAX_LIFETIME):
            body = convert_to_version1(vector.build_transfer())._replace(expiry_height=height + offset)
            cases.append((body, Status.SETTLED if 0 <= offset < MAX_LIFETIME else SKIPPED))
        vector.record_block(f"max_lifetime {max_lifetime}; a body of version 1 keeps its 1,024 heights", cases)
    return vector


def record_window_coverage() -> Vector:
    vector = Vector("window-coverage", "V3, V11, V12: the payment window under changing settings", build_state(0))
    vector.settings = SETTINGS._replace(max_lifetime=4)
    payments = {}
    for height in range(1, 7):
        payments[height] = vector.build_transfer()
        vector.record_block(f"consume an id at height {height}", expect_settled(payments[height]))

    def record_boundary(max_lifetime: int, payments_after: int, discard: bool = False) -> None:
        """`payments_after` is the state's before the block."""
        vector.settings = SETTINGS._replace(max_lifetime=max_lifetime)
        height = vector.height + 1
        removed, oldest = payments[payments_after], payments[payments_after + 1]
        cases = [
            (set_heights(removed, payments_after - 1, height), SKIPPED),
            (set_heights(oldest, payments_after - 1, height), SKIPPED),
            (set_heights(oldest, payments_after, height), Status.DUPLICATE),
            (set_heights(removed, payments_after, height), Status.SETTLED),
        ]
        vector.record_block(f"max_lifetime {max_lifetime}, payments_after {payments_after}", cases, discard=discard)
        payments[height] = removed

    record_boundary(1, 2, discard=True)  # Removes four buckets, which the discard restores.
    record_boundary(4, 2)
    record_boundary(2, 3)  # Coverage depends on the state, and not on this block's max_lifetime.
    record_boundary(LIFETIME_LIMIT, 6, discard=True)  # payments_after never decreases.
    record_boundary(2, 6)
    record_boundary(1, 7)
    vector.record_block("an empty block removes the last bucket", [])
    vector.settings = SETTINGS
    vector.record_block("a larger max_lifetime restores no coverage", [])
    cases = [(set_heights(payments[10], 9, 20), SKIPPED), (set_heights(payments[10], 10, 20), Status.SETTLED)]
    vector.record_block("payments_after is still 10", cases)
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield record_duplicates()
    yield record_lifetimes("lifetimes", 0)
    yield record_lifetimes("lifetimes-at-height-limit", MAX_HEIGHT - 3)
    yield record_window_coverage()
