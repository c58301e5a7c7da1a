"""Transaction bodies, ids and signatures (E4, E5 and V7 in spec/)."""

import os
import struct
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

from .actions import LEG_KIND, Action, EncodedAction, Post, Void, encode_action
from .arguments import Reference, check_bytes, check_integer, parse_reference
from .commitments import compute_hash
from .keys import SecretKey, build_message, verify_signature
from .records import HOLD_ORDER_PREFIX

MAX_LIFETIME = 1024
BODY = struct.Struct("<BBHIQQQ16s32s32s")
TRANSACTION_SIZE = BODY.size + 64
SIGNATURE_LABEL = b"qledger-tx"
# The signature of every row of a bulk but the last.
CONTINUED = b"\xff" * 64

# A sender and a reference.
PaymentId = tuple[int, bytes]
T = TypeVar("T")


class Order(NamedTuple):
    """The checked fields of a unique body. `lifetime` is 0 until the order is ready for signing."""

    id: PaymentId
    action: EncodedAction
    deadline_ms: int = 0
    unused_through: int | None = None
    lifetime: int = 0
    created_at_ms: int | None = None

    def encode_body(self, public_key: bytes) -> bytes:
        (sender, reference), (kind, value, target), deadline_ms, unused_through, lifetime, _ = self
        expiry_height = (unused_through or 0) + lifetime
        return BODY.pack(2, kind, lifetime, sender, value, expiry_height, deadline_ms, reference, public_key, target)


def draw_reference(action: Action) -> bytes:
    prefix = HOLD_ORDER_PREFIX if isinstance(action, Post | Void) else b""
    return prefix + os.urandom(16 - len(prefix))


def get_expiry_height(transaction_id: bytes) -> int:
    return int.from_bytes(transaction_id[:8], "big")


@dataclass(frozen=True, slots=True)
class Transaction:
    """A signed transaction. Store `data` before sending it; `Transaction(chain_id, data)` restores it."""

    chain_id: bytes
    data: bytes
    # Of a leg: 64 bytes for each extension of its group (K21 of spec/client.md).
    extension_signatures: bytes = field(default=b"", repr=False, compare=False)

    def __post_init__(self) -> None:
        check_bytes("chain_id", self.chain_id, 32)
        check_bytes("data", self.data, TRANSACTION_SIZE)
        if len(self.extension_signatures) % 64:
            raise ValueError(f"extension_signatures has {len(self.extension_signatures)} bytes, expected 64 for each")

    @property
    def id(self) -> bytes:
        expiry_big_endian = self.data[16:24][::-1]
        return expiry_big_endian + compute_hash(0x08, self.chain_id + self.data[: BODY.size])[:24]

    @property
    def public_key(self) -> bytes:
        return self.data[48:80]

    @property
    def payment_id(self) -> PaymentId:
        return int.from_bytes(self.data[4:8], "little"), self.data[32:48]

    def decode_action(self) -> EncodedAction:
        return EncodedAction(self.data[1], int.from_bytes(self.data[8:16], "little"), self.data[80 : BODY.size])

    def is_unique(self) -> bool:
        """False for stored bytes of version 1."""
        return self.data[0] == 2

    def decode_order(self) -> Order:
        heights, deadline_ms = self.list_heights(), int.from_bytes(self.data[24:32], "little")
        return Order(self.payment_id, self.decode_action(), deadline_ms, heights.start - 1, len(heights))

    def decode_leg_position(self) -> tuple[int, int]:
        """Return `leg_index` and `leg_count`."""
        return struct.unpack_from("<HH", self.data, 84)

    def is_linked(self) -> bool:
        """Whether the next transaction belongs to the same bulk or group."""
        leg_index, leg_count = self.decode_leg_position()
        return self.data.endswith(CONTINUED) or (self.data[1] == LEG_KIND and leg_index + 1 < leg_count)

    def list_heights(self) -> range:
        """Return the heights that can execute it."""
        expiry_height = int.from_bytes(self.data[16:24], "little")
        lifetime = int.from_bytes(self.data[2:4], "little") if self.is_unique() else MAX_LIFETIME
        return range(max(0, expiry_height - lifetime) + 1, expiry_height + 1)

    def has_valid_signature(self) -> bool:
        return has_valid_signatures([self])


def build_bulk_message(chain_id: bytes, bodies: Sequence[bytes]) -> bytes:
    if len(bodies) == 1:
        return build_message(SIGNATURE_LABEL, chain_id, bodies[0])
    return build_message(b"qledger-bulk", chain_id, compute_hash(0x21, b"".join(bodies)))


def has_valid_signatures(transactions: Sequence[Transaction]) -> bool:
    """Whether valid signatures cover every transaction, alone or in a bulk."""
    bodies = []
    for transaction in transactions:
        bodies.append(transaction.data[: BODY.size])
        if (signature := transaction.data[BODY.size :]) != CONTINUED:
            if not verify_signature(
                transaction.public_key, build_bulk_message(transaction.chain_id, bodies), signature
            ):
                return False
            bodies = []
    return not bodies


def split_units(transactions: Sequence[Transaction]) -> Iterator[list[Transaction]]:
    """Yield each bulk, group and single transaction."""
    unit = []
    for transaction in transactions:
        unit.append(transaction)
        if not transaction.is_linked():
            yield unit
            unit = []
    if unit:
        raise ValueError("transactions ends inside a bulk or a group; send all of its transactions together, in order")


def pack_lists(lists: Iterable[list[T]], limit: int) -> list[list[T]]:
    """Concatenate whole lists into chunks of at most `limit` items, or of one longer list."""
    chunks: list[list[T]] = []
    for items in lists:
        if chunks and len(chunks[-1]) + len(items) <= limit:
            chunks[-1] += items
        else:
            chunks.append(items)
    return chunks


def sign_bulk(chain_id: bytes, key: SecretKey, bodies: Sequence[bytes]) -> list[Transaction]:
    """Cover distinct bodies with one signature."""
    message = build_bulk_message(chain_id, bodies)
    rows = [Transaction(chain_id, body + CONTINUED) for body in bodies[:-1]]
    return [*rows, Transaction(chain_id, bodies[-1] + key.sign_message(message))]


def sign_transaction(
    chain_id: bytes,
    key: SecretKey,
    sender: int,
    action: Action,
    expiry_height: int,
    *,
    reference: Reference | None = None,
    deadline_ms: int = 0,
    unused_through: int | None = None,
) -> Transaction:
    """Sign a unique body offline. Nothing is looked up, so a `reference` needs the signer's own `unused_through`."""
    check_integer("expiry_height", expiry_height, 63)
    if unused_through is None:
        if reference is not None:
            raise ValueError("reference needs unused_through when signing offline; or use Client.sign_transaction")
        unused_through = max(0, expiry_height - MAX_LIFETIME)
    if not 1 <= (lifetime := expiry_height - check_integer("unused_through", unused_through, 63)) <= 0xFFFF:
        raise ValueError(f"expiry_height is {expiry_height}, expected 1 to 65535 above unused_through {unused_through}")
    payment_id = (
        check_integer("sender", sender, 32),
        draw_reference(action) if reference is None else parse_reference(reference),
    )
    deadline_ms = check_integer("deadline_ms", deadline_ms, 64)
    order = Order(payment_id, encode_action(action), deadline_ms, unused_through, lifetime)
    return sign_bulk(chain_id, key, [order.encode_body(key.public_key)])[0]
