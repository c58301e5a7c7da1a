"""Vectors for the transaction rules (E4 to E13)."""

from collections.abc import Iterator

from ..records import MAX_HEIGHT, MAX_LIFETIME, MAX_U64, NO_ACCOUNT, Account, Body, Status
from ..state import State
from .recorder import SKIPPED, TIME_MS, Case, Vector, build_accounts, derive_key, expect_settled, expect_status

OTHER_KEY = derive_key(-1)


def flip_bit(body: Body, offset: int) -> Body:
    encoded = bytearray(body.encode())
    encoded[offset] ^= 1
    return Body.decode(bytes(encoded))


def record_basic() -> Vector:
    vector = Vector("basic", "E1, E2, E5, E6, E10-E16, X4, X5, X7: each kind settles", State(0, build_accounts(3)))
    vector.record_block("empty block", [])
    vector.record_block("transfer", expect_settled(vector.build_transfer(2, 0, 10)))
    vector.record_block("open account", expect_settled(vector.build_open(1, 20, derive_key(3))))
    vector.record_block("rotate key", expect_settled(vector.build_rotation(0, OTHER_KEY)))
    vector.record_block("with_outputs 0", expect_settled(vector.build_transfer(3, 1, 20)), with_outputs=0)
    vector.record_block("empty block, with_outputs 0", [], with_outputs=0)
    return vector


def record_statuses() -> Vector:
    accounts = [*build_accounts(2), Account(derive_key(2), MAX_U64, 0), Account(derive_key(3), 0, 0)]
    vector = Vector("statuses", "E9, E12: statuses 1 to 8 and their precedence", State(0, accounts))
    transfer = vector.build_transfer
    # Every combination of the independent conditions; the expected status is the lowest that holds.
    transfer_conditions = [
        (1, 1, Status.SETTLED),
        (4, 1, Status.UNKNOWN_RECIPIENT),
        (4, 0, Status.UNKNOWN_RECIPIENT),
        (NO_ACCOUNT, 5000, Status.UNKNOWN_RECIPIENT),
        (0, 1, Status.SELF_TRANSFER),
        (0, 0, Status.SELF_TRANSFER),
        (0, MAX_U64, Status.SELF_TRANSFER),
        (2, 0, Status.ZERO_AMOUNT),
        (1, 5000, Status.INSUFFICIENT_FUNDS),
        (2, 5000, Status.INSUFFICIENT_FUNDS),
        (2, 1, Status.BALANCE_OVERFLOW),
    ]
    cases: list[Case] = [(transfer(0, recipient, amount), status) for recipient, amount, status in transfer_conditions]
    cases += [
        (vector.build_open(0, 0, OTHER_KEY), Status.ZERO_AMOUNT),
        (vector.build_open(0, 5000, OTHER_KEY), Status.INSUFFICIENT_FUNDS),
        (vector.build_rotation(0, derive_key(0)), Status.SETTLED),
        (vector.build_open(0, 1, OTHER_KEY), Status.SETTLED),
    ]
    vector.record_block("statuses 4 to 8", cases, discard=True)
    timely = [body for body, _ in cases]
    late = [body._replace(deadline_ms=TIME_MS - 1) for body in timely]
    vector.record_block("deadline_passed precedes 4 to 8", expect_status(Status.DEADLINE_PASSED, *late))
    wrong_key = [body._replace(key=OTHER_KEY) for body in timely + late[:1] + late[-2:]]
    vector.record_block("wrong_key precedes 3 to 8", expect_status(Status.WRONG_KEY, *wrong_key))
    unknown = [body._replace(sender=4) for body in wrong_key] + [transfer(NO_ACCOUNT, NO_ACCOUNT)]
    unknown.append(transfer(4, 0)._replace(key=bytes(32)))
    vector.record_block("unknown_sender precedes 2 to 8", expect_status(Status.UNKNOWN_SENDER, *unknown))
    one_bit_keys = [flip_bit(transfer(0, 1), offset) for offset in (48, 56, 64, 79)]
    vector.record_block("keys that differ in one bit", expect_status(Status.WRONG_KEY, *one_bit_keys))
    vector.record_block(
        "checks that do not apply",
        [
            (transfer(2, 2, 1), Status.SELF_TRANSFER),
            *expect_settled(
                vector.build_rotation(3, b"\x03" + bytes(31)),
                vector.build_open(0, 1, bytes(32)),
                vector.build_open(0, 1, b"\x02" + bytes(31)),
                vector.build_open(0, 1, b"\xff" * 32),
                transfer(4, 0)._replace(key=bytes(32)),
            ),
        ],
    )
    for time_ms, passed_deadlines in ((0, ()), (5, (1, 4)), (MAX_U64, (1, 4, 5, 6, 2**63))):
        cases = [
            (
                transfer(0, 1)._replace(deadline_ms=deadline_ms),
                Status.DEADLINE_PASSED if deadline_ms in passed_deadlines else Status.SETTLED,
            )
            for deadline_ms in (0, 1, 4, 5, 6, 2**63, MAX_U64)
        ]
        vector.record_block(f"deadline boundaries at time_ms {time_ms}", cases, time_ms=time_ms)
    return vector


def record_skips() -> Vector:
    vector = Vector("skips", "E4, E7, E8, E11: malformed bodies, lifetime, replays", State(2000, build_accounts(2)))
    transfer = vector.build_transfer
    malformed = [flip_bit(transfer(0, 1), offset) for offset in range(84, 112)]
    malformed += [transfer(0, 1)._replace(kind=kind) for kind in (0, 4, 129, 255)]
    for body in (transfer(0, 1), vector.build_open(0, 1, OTHER_KEY), vector.build_rotation(0, OTHER_KEY)):
        malformed += [body._replace(version=0), body._replace(version=2), flip_bit(body, 2), flip_bit(body, 3)]
    malformed += [vector.build_rotation(0, OTHER_KEY)._replace(amount=amount) for amount in (1, 2**63)]
    vector.record_block("only malformed bodies", expect_status(SKIPPED, *malformed))

    height = vector.state.height + 1
    outside = (0, height - 1, height + MAX_LIFETIME, height + 2**32, height + 2**63, MAX_U64)
    early = [transfer(0, 1, expiry=expiry) for expiry in outside]
    current, following, last = (transfer(0, 1, expiry=height + offset) for offset in (0, 1, MAX_LIFETIME - 1))
    rejected = transfer(1, 0, 1500)
    vector.record_block(
        "lifetime boundaries and replays within a block",
        [
            *expect_status(SKIPPED, *early),
            *expect_settled(current, following, last),
            (rejected, Status.INSUFFICIENT_FUNDS),
            (transfer(0, 1, 600), Status.SETTLED),
            *expect_status(SKIPPED, current, following, last, rejected),
        ],
    )
    vector.record_block(
        "replays from the previous block; the body that was one height too early now executes",
        expect_status(SKIPPED, current, following, last, rejected)
        + expect_settled(early[2], transfer(0, 1, expiry=height + 1), last._replace(amount=2)),
    )
    vector.record_block("replay after bucket removal", expect_status(SKIPPED, following))
    vector.record_apply("advance to just before the last expiry", last.expiry_height - 1)
    vector.record_block("replay at the expiry height", expect_status(SKIPPED, last, early[2]))
    vector.record_block("an empty block removes the last bucket", [])
    return vector


def record_dependencies() -> Vector:
    vector = Vector("dependencies", "E6, E9, E13: bodies see earlier effects in a block", State(0, build_accounts(4)))
    transfer = vector.build_transfer
    vector.record_block(
        "drain, then refill",
        [
            (transfer(0, 1, 1001), Status.INSUFFICIENT_FUNDS),
            (transfer(0, 1, 1000), Status.SETTLED),
            (transfer(0, 1, 1), Status.INSUFFICIENT_FUNDS),
            *expect_settled(transfer(1, 2, 2000), transfer(2, 0, 3000), transfer(0, 1, 1000), transfer(0, 2, 1000)),
            (transfer(3, 0, 1001), Status.INSUFFICIENT_FUNDS),
        ],
    )
    vector.record_block(
        "use of accounts opened in the block",
        [
            (transfer(0, 4), Status.UNKNOWN_RECIPIENT),
            (transfer(4, 0), Status.UNKNOWN_SENDER),
            (vector.build_open(0, 1001, OTHER_KEY), Status.INSUFFICIENT_FUNDS),
            *expect_settled(vector.build_open(0, 1000, derive_key(4)), transfer(1, 4), transfer(4, 0)),
            (transfer(4, 5), Status.UNKNOWN_RECIPIENT),
            *expect_settled(vector.build_open(4, 1000, derive_key(5)), vector.build_rotation(5, OTHER_KEY)),
            (transfer(5, 4), Status.WRONG_KEY),
            (transfer(5, 4)._replace(key=OTHER_KEY), Status.SETTLED),
        ],
    )
    vector.record_block(
        "rotate to a shared key and back",
        [
            (transfer(1, 2)._replace(key=derive_key(2)), Status.WRONG_KEY),
            (vector.build_rotation(1, derive_key(2)), Status.SETTLED),
            *expect_status(Status.WRONG_KEY, transfer(1, 2), vector.build_rotation(1, OTHER_KEY)),
            (transfer(1, 2)._replace(key=derive_key(2)), Status.SETTLED),
            (vector.build_rotation(1, derive_key(1))._replace(key=derive_key(2)), Status.SETTLED),
            (transfer(1, 2), Status.SETTLED),
        ],
    )
    return vector


def record_integer_limits() -> Vector:
    accounts = [Account(derive_key(account_id), MAX_U64 - 10, MAX_U64) for account_id in range(5)]
    state = State(MAX_HEIGHT - 3, accounts)
    vector = Vector("integer-limits", "E1, E2, E9, E10: balance overflow, entry count wrap, largest height", state)
    transfer = vector.build_transfer
    vector.record_block(
        "balance boundaries; every entry count wraps",
        [
            (transfer(0, 1, 11), Status.BALANCE_OVERFLOW),
            (transfer(0, 1, 10), Status.SETTLED),
            *expect_status(Status.BALANCE_OVERFLOW, transfer(0, 1, 1), transfer(1, 0, MAX_U64)),
            *expect_settled(vector.build_open(2, MAX_U64 - 10, derive_key(5)), transfer(1, 2, MAX_U64)),
            *expect_settled(vector.build_rotation(3, OTHER_KEY), transfer(4, 1, 2**63)),
        ],
    )
    vector.record_block("expiry above 2^63", expect_settled(transfer(0, 1, expiry=MAX_HEIGHT + MAX_LIFETIME - 2)))
    vector.record_block("largest height", expect_settled(transfer(0, 1, expiry=MAX_HEIGHT)), discard=True)
    vector.record_apply("apply to the largest height", MAX_HEIGHT)
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield from (record_basic(), record_statuses(), record_skips(), record_dependencies(), record_integer_limits())
