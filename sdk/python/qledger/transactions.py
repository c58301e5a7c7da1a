"""Transaction bodies, ids and signatures (E4, E5 and V7 in spec/)."""

import os
import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from .actions import CANCEL_KIND, LEG_KIND, Action, EncodedAction, encode_action
from .arguments import Reference, check_bytes, check_integer, parse_reference
from .commitments import compute_hash
from .keys import SecretKey, build_message, verify_signature

MAX_LIFETIME = 1024
BODY = struct.Struct("<BBHIQQQ16s32s32s")
TRANSACTION_SIZE = BODY.size + 64
SIGNATURE_LABEL = b"qledger-tx"
# The signature of every row of a bulk but the last.
CONTINUED = b"\xff" * 64

# A sender and a reference.
PaymentId = tuple[int, bytes]


class Order(NamedTuple):
    """The checked fields of a unique body. `lifetime` is 0 until the order is ready for signing."""

    id: PaymentId
    action: EncodedAction
    deadline_ms: int = 0
    unused_through: int | None = None
    lifetime: int = 0

    def encode_body(self, public_key: bytes) -> bytes:
        (sender, reference), (kind, value, target), deadline_ms, unused_through, lifetime = self
        expiry_height = (unused_through or 0) + lifetime
        return BODY.pack(2, kind, lifetime, sender, value, expiry_height, deadline_ms, reference, public_key, target)


def get_expiry_height(transaction_id: bytes) -> int:
    return int.from_bytes(transaction_id[:8], "big")


@dataclass(frozen=True, slots=True)
class Transaction:
    """A signed transaction. Store `data` before sending it; `Transaction(chain_id, data)` restores it."""

    chain_id: bytes
    data: bytes

    def __post_init__(self) -> None:
        check_bytes("chain_id", self.chain_id, 32)
        check_bytes("data", self.data, TRANSACTION_SIZE)

    @property
    def id(self) -> bytes:
        expiry_big_endian = self.data[16:24][::-1]
        return expiry_big_endian + compute_hash(0x08, self.chain_id + self.data[: BODY.size])[:24]

    @property
    def public_key(self) -> bytes:
        return self.data[48:80]

    def decode_action(self) -> EncodedAction:
        return EncodedAction(self.data[1], int.from_bytes(self.data[8:16], "little"), self.data[80 : BODY.size])

    def decode_order(self) -> Order | None:
        """Return None unless the body is unique."""
        version, kind, lifetime, sender, _, expiry_height, deadline_ms, reference, _, _ = BODY.unpack_from(self.data)
        order = Order((sender, reference), self.decode_action(), deadline_ms, expiry_height - lifetime, lifetime)
        return order if version == 2 and 1 <= kind <= LEG_KIND else None

    def is_linked(self) -> bool:
        """Whether the next transaction belongs to the same bulk or group."""
        leg_index, leg_count = struct.unpack_from("<HH", self.data, 84)
        return self.data.endswith(CONTINUED) or (self.data[1] == LEG_KIND and leg_index + 1 < leg_count)

    def list_heights(self) -> range:
        """Return the heights that can execute it. A body of version 2 has its own lifetime (V7)."""
        expiry_height = int.from_bytes(self.data[16:24], "little")
        lifetime = int.from_bytes(self.data[2:4], "little") if self.data[0] == 2 else MAX_LIFETIME
        return range(max(0, expiry_height - lifetime) + 1, expiry_height + 1)

    def has_valid_signature(self) -> bool:
        message = build_message(SIGNATURE_LABEL, self.chain_id, self.data[: BODY.size])
        return verify_signature(self.public_key, message, self.data[BODY.size :])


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


def pack_units(transactions: Sequence[Transaction], limit: int) -> list[list[Transaction]]:
    """Split whole units into lists of at most `limit` transactions, or of one longer unit."""
    chunks: list[list[Transaction]] = []
    for unit in split_units(transactions):
        if chunks and len(chunks[-1]) + len(unit) <= limit:
            chunks[-1] += unit
        else:
            chunks.append(unit)
    return chunks


def sign_bulk(chain_id: bytes, key: SecretKey, bodies: Sequence[bytes]) -> list[Transaction]:
    """Cover distinct bodies with one signature."""
    if len(bodies) == 1:
        message = build_message(SIGNATURE_LABEL, chain_id, bodies[0])
    else:
        message = build_message(b"qledger-bulk", chain_id, compute_hash(0x21, b"".join(bodies)))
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
) -> Transaction:
    """Sign a body of version 1 offline. It is not unique: each signing of one `reference` can settle."""
    kind, amount, target = encode_action(action)
    if kind >= CANCEL_KIND:
        raise ValueError(f"action is {action!r:.80}, expected Transfer, OpenAccount or RotateKey in version 1")
    body = BODY.pack(
        1,
        kind,
        0,
        check_integer("sender", sender, 32),
        amount,
        check_integer("expiry_height", expiry_height, 64),
        check_integer("deadline_ms", deadline_ms, 64),
        os.urandom(16) if reference is None else parse_reference(reference),
        key.public_key,
        target,
    )
    return sign_bulk(chain_id, key, [body])[0]
