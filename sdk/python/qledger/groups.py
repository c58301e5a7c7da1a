"""Transfers that settle together or not at all (V9 of spec/execution-2.md, K21 of spec/client.md)."""

import struct
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from .actions import LEG_KIND, EncodedAction, Transfer
from .arguments import Reference, Timestamp, parse_reference
from .commitments import compute_hash
from .keys import SecretKey
from .payments import Payment
from .transactions import BODY, Order, Transaction, sign_bulk

MAX_GROUP_LEGS = 4096
LIFETIME_LIMIT = 0xFFFF
# Every byte of a leg's body before its group hash.
HASHED_SIZE = 88


class Leg(NamedTuple):
    sender: int
    recipient: int
    amount: int


def compute_group_hash(bodies: Sequence[bytes]) -> bytes:
    return compute_hash(0x20, b"".join(body[:HASHED_SIZE] for body in bodies))[:24]


def build_group_bodies(orders: Sequence[Order], public_keys: Mapping[int, bytes]) -> list[bytes]:
    return insert_group_hash([order.encode_body(public_keys[order.id[0]]) for order in orders])


def insert_group_hash(bodies: Sequence[bytes]) -> list[bytes]:
    group_hash = compute_group_hash(bodies)
    return [body[:HASHED_SIZE] + group_hash for body in bodies]


def iterate_extensions(legs: Sequence[Transaction]) -> Iterator[list[bytes]]:
    """Yield the bodies with the lifetime doubled again and again, which a shorter block interval makes executable.

    Their payment ids and `unused_through` stay, so at most one of these groups settles.
    """
    orders = [leg.decode_order() for leg in legs]
    while any(order.lifetime < LIFETIME_LIMIT for order in orders):
        orders = [order._replace(lifetime=min(2 * order.lifetime, LIFETIME_LIMIT)) for order in orders]
        yield insert_group_hash([order.encode_body(leg.public_key) for order, leg in zip(orders, legs, strict=True)])


def find_signed_extension(legs: Sequence[Transaction], height: int) -> list[Transaction] | None:
    """Return the shortest extension that expires after `height`, if every leg has its signature."""
    signature_count = min(len(leg.extension_signatures) for leg in legs) // 64
    for index, bodies in zip(range(signature_count), iterate_extensions(legs), strict=False):
        extension = [
            Transaction(leg.chain_id, body + leg.extension_signatures[64 * index :][:64])
            for leg, body in zip(legs, bodies, strict=True)
        ]
        if all(leg.list_heights()[-1] > height for leg in extension):
            return extension
    return None


@dataclass(frozen=True, slots=True)
class Group:
    """`legs` execute in order. Each sender's first leg has `reference`, so any sender can find or cancel the group."""

    reference: Reference
    legs: Sequence[Leg]
    deadline_ms: int = field(default=0, kw_only=True)
    created_at: Timestamp | None = field(default=None, kw_only=True)
    unused_through: int | None = field(default=None, kw_only=True)

    def list_orders(self) -> list[Order]:
        if not 1 <= len(self.legs) <= MAX_GROUP_LEGS:
            raise ValueError(f"the group has {len(self.legs)} legs, expected 1 to {MAX_GROUP_LEGS}")
        orders, first_reference, counts = [], parse_reference(self.reference), Counter[int]()
        for index, (sender, recipient, amount) in enumerate(self.legs):
            derived = compute_hash(0x30, first_reference + struct.pack("<I", counts[sender]))[:16]
            reference, action = derived if counts[sender] else first_reference, Transfer(recipient, amount)
            counts[sender] += 1
            order = Payment(
                sender,
                reference,
                action,
                deadline_ms=self.deadline_ms,
                created_at=self.created_at,
                unused_through=self.unused_through,
            ).encode_order()
            target = order.action.target + struct.pack("<HH", index, len(self.legs))
            orders.append(order._replace(action=EncodedAction(LEG_KIND, amount, target)))
        return orders

    def check_legs(self, chain_id: bytes, prepared: Sequence[Transaction]) -> list[Order]:
        """Check that `prepared` is exactly this group, and return the order of each prepared leg."""
        orders = self.list_orders()
        if len(prepared) != len(orders):
            raise ValueError(f"prepared has {len(prepared)} legs, expected {len(orders)}")
        group_hash = compute_group_hash([leg.data for leg in prepared])
        actual_orders = [leg.decode_order() for leg in prepared]
        for index, (order, actual) in enumerate(zip(orders, actual_orders, strict=True)):
            action = order.action._replace(target=order.action.target + group_hash)
            leg, expected = prepared[index], (order.id, action, order.deadline_ms)
            if leg.chain_id != chain_id or not leg.is_unique() or not actual.lifetime or actual[:3] != expected:
                raise ValueError(f"prepared[{index}] is not {self.legs[index]} of this group and chain")
        return actual_orders

    def sign_legs(self, chain_id: bytes, key: SecretKey, prepared: Sequence[Transaction]) -> list[Transaction]:
        """Like `Client.sign_group`, offline.

        `unused_through` must be the signer's own knowledge, for every sender that `key` owns: a later height from the
        preparer could pay twice.
        """
        if self.created_at is not None:
            raise ValueError("created_at needs a node; use Client.sign_group, or omit it")
        orders = self.check_legs(chain_id, prepared)
        signed, extensions = list(prepared), list(iterate_extensions(prepared))
        for index in list_leg_indexes(key, prepared):
            if self.unused_through is None or (orders[index].unused_through or 0) > self.unused_through:
                raise ValueError(
                    f"prepared[{index}] has unused_through {orders[index].unused_through}, expected at most the "
                    f"group's unused_through, which is {self.unused_through}; Client.sign_group looks it up"
                )
            bodies = [prepared[index].data[: BODY.size], *(extension[index] for extension in extensions)]
            leg, *extended = (sign_bulk(chain_id, key, [body])[0].data for body in bodies)
            signed[index] = Transaction(chain_id, leg, b"".join(data[BODY.size :] for data in extended))
        return signed


def list_leg_indexes(key: SecretKey, prepared: Sequence[Transaction]) -> list[int]:
    """Return the indexes of the legs that `key` signs."""
    if not (indexes := [index for index, leg in enumerate(prepared) if leg.public_key == key.public_key]):
        raise ValueError(f"no leg has public key {key.public_key.hex()}")
    return indexes
