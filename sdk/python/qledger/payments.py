"""Orders, their references and their creation times (O1 and O2 of spec/payments.md)."""

import os
import time
from dataclasses import dataclass, field
from datetime import timedelta
from uuid import UUID

from .actions import Action, Post, Void, encode_action
from .arguments import UNIX_EPOCH, Reference, Timestamp, check_integer, parse_creation_time, parse_reference
from .keys import SecretKey
from .records import HOLD_ORDER_PREFIX
from .transactions import MAX_CLOCK_SKEW_MS, Order, Transaction, sign_bulk


def get_clock_ms() -> int:
    return time.time_ns() // 1_000_000


def build_uuid(created_ms: int) -> UUID:
    """Return a random UUIDv7 (RFC 9562)."""
    data = bytearray(created_ms.to_bytes(6, "big") + os.urandom(10))
    data[6], data[8] = data[6] & 0x0F | 0x70, data[8] & 0x3F | 0x80
    return UUID(bytes=bytes(data))


def generate_reference(created_at: Timestamp | None = None) -> UUID:
    """Return a UUIDv7 of `created_at`, by default of this machine's clock."""
    return build_uuid(get_clock_ms() if created_at is None else parse_creation_time(created_at))


def find_creation_time(reference: bytes, created_at: Timestamp | None) -> int | None:
    """Return `created_at`, or else the time of a UUIDv7, in Unix milliseconds."""
    if created_at is not None:
        return parse_creation_time(created_at)
    return int.from_bytes(reference[:6], "big") if reference[6] >> 4 == 7 and reference[8] >> 6 == 0b10 else None


def require_creation_time(reference: bytes, created_at: Timestamp | None) -> int:
    if (created_ms := find_creation_time(reference, created_at)) is None:
        raise ValueError(f"reference {reference.hex()} is no UUIDv7, so the order needs created_at")
    return created_ms


def check_not_future(created_ms: int) -> None:
    """For an order that is sent at once. No block executes it yet, and its signed bytes could settle hours later."""
    if (excess_ms := created_ms - get_clock_ms()) > MAX_CLOCK_SKEW_MS:
        raise ValueError(f"the creation time is {excess_ms} ms ahead of this machine's clock; check its UTC offset")


@dataclass(frozen=True, slots=True)
class Payment:
    """An order. It has one result, however often and from however many machines it is sent.

    Every retry must have the same `created_at`. None stands for the time in `reference`, which must then be a UUIDv7.
    """

    sender: int
    reference: Reference
    action: Action
    deadline_ms: int = field(default=0, kw_only=True)
    created_at: Timestamp | None = field(default=None, kw_only=True)

    def encode_order(self) -> Order:
        sender, reference = check_integer("sender", self.sender, 32), parse_reference(self.reference)
        action, deadline_ms = encode_action(self.action), check_integer("deadline_ms", self.deadline_ms, 64)
        return Order((sender, reference), action, require_creation_time(reference, self.created_at), deadline_ms)


def generate_payment(sender: int, action: Action, created_ms: int, deadline_ms: int = 0) -> Payment:
    """The reference is a UUIDv7, or for a post or void one that its hold names (W9)."""
    reference = HOLD_ORDER_PREFIX + os.urandom(10) if isinstance(action, Post | Void) else build_uuid(created_ms)
    created_at = UNIX_EPOCH + timedelta(milliseconds=created_ms)
    return Payment(sender, reference, action, deadline_ms=deadline_ms, created_at=created_at)


def sign_transaction(
    chain_id: bytes,
    key: SecretKey,
    sender: int,
    action: Action,
    *,
    reference: Reference | None = None,
    created_at: Timestamp | None = None,
    deadline_ms: int = 0,
) -> Transaction:
    """Sign offline. Without `reference` it is a new order. If it is sent much later, give that time as `created_at`."""
    if reference is None:
        created_ms = get_clock_ms() if created_at is None else parse_creation_time(created_at)
        payment = generate_payment(sender, action, created_ms, deadline_ms)
    else:
        payment = Payment(sender, reference, action, deadline_ms=deadline_ms, created_at=created_at)
    return sign_bulk(chain_id, key, [payment.encode_order().encode_body(key.public_key)])[0]
