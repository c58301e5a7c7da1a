"""Transaction bodies, ids and signatures (E4, E5, V7 and V36 in spec/)."""

import struct
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import NamedTuple, TypeVar

from .actions import LEG_KIND, EncodedAction
from .arguments import check_bytes
from .commitments import compute_hash
from .keys import SecretKey, build_message, verify_signature

BODY_VERSION = 4
MAX_CLOCK_SKEW_MS = 60_000
BODY = struct.Struct("<BBHIQQQ16s32s32s")
TRANSACTION_SIZE = BODY.size + 64
SIGNATURE_LABEL = b"qledger-tx"
# The signature of every row of a bulk but the last.
CONTINUED = b"\xff" * 64

# A sender and a reference.
PaymentId = tuple[int, bytes]
T = TypeVar("T")


def compute_order_key(payment_id: PaymentId, created_ms: int) -> bytes:
    """At most one body with this key executes (V33)."""
    id_hash = compute_hash(0x0B, payment_id[0].to_bytes(4, "little") + payment_id[1])[:16]
    return (created_ms // 1000).to_bytes(8, "big") + id_hash


def compute_transaction_id(chain_id: bytes, body: bytes) -> bytes:
    return body[23:15:-1] + sha256(b"\x08" + chain_id + body).digest()[:24]


class Order(NamedTuple):
    """The checked fields of a body."""

    id: PaymentId
    action: EncodedAction
    created_ms: int
    deadline_ms: int = 0

    def compute_key(self) -> bytes:
        return compute_order_key(self.id, self.created_ms)

    def encode_body(self, public_key: bytes) -> bytes:
        (sender, reference), (kind, value, target, is_net), created_ms, deadline_ms = self
        return BODY.pack(
            BODY_VERSION, kind, is_net, sender, value, created_ms, deadline_ms, reference, public_key, target
        )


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
        return compute_transaction_id(self.chain_id, self.data[: BODY.size])

    @property
    def public_key(self) -> bytes:
        return self.data[48:80]

    @property
    def payment_id(self) -> PaymentId:
        return int.from_bytes(self.data[4:8], "little"), self.data[32:48]

    def decode_action(self) -> EncodedAction:
        data = self.data
        is_net = data[:3] == bytes([BODY_VERSION, LEG_KIND, 1])
        return EncodedAction(data[1], int.from_bytes(data[8:16], "little"), data[80 : BODY.size], is_net)

    def is_current(self) -> bool:
        """False for bytes that an earlier release signed."""
        return self.data[0] == BODY_VERSION

    def decode_order(self) -> Order:
        """A body of an earlier version has creation time 0, which precedes the upgrade."""
        created_ms, deadline_ms = struct.unpack_from("<QQ", self.data, 16)
        return Order(self.payment_id, self.decode_action(), created_ms if self.is_current() else 0, deadline_ms)

    def is_linked(self) -> bool:
        """Whether the next transaction belongs to the same bulk or group."""
        leg_index, leg_count = self.decode_action().decode_leg_position()
        return self.data.endswith(CONTINUED) or (self.data[1] == LEG_KIND and leg_index + 1 < leg_count)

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


def list_group_slices(transactions: Sequence[Transaction]) -> list[slice]:
    legs = ((start, leg) for start, leg in enumerate(transactions) if leg.data[1] == LEG_KIND)
    positions = ((start, *leg.decode_action().decode_leg_position()) for start, leg in legs)
    return [slice(start, start + leg_count) for start, leg_index, leg_count in positions if leg_index == 0 < leg_count]


def pack_lists(lists: Iterable[list[T]], limit: int) -> list[list[T]]:
    """Concatenate whole lists into chunks of at most `limit` items, or of one longer list."""
    chunks: list[list[T]] = []
    for items in lists:
        if chunks and len(chunks[-1]) + len(items) <= limit:
            chunks[-1] += items
        else:
            chunks.append(items)
    return chunks


def sign_bodies(chain_id: bytes, key: SecretKey, bodies: Sequence[bytes]) -> list[bytes]:
    """Cover distinct bodies with one signature. Return the bytes of each transaction."""
    rows = [body + CONTINUED for body in bodies]
    rows[-1] = check_bytes(
        "data", bodies[-1] + key.sign_message(build_bulk_message(chain_id, bodies)), TRANSACTION_SIZE
    )
    return rows


def sign_bulk(chain_id: bytes, key: SecretKey, bodies: Sequence[bytes]) -> list[Transaction]:
    return [Transaction(chain_id, data) for data in sign_bodies(chain_id, key, bodies)]
