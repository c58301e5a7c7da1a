"""Transfers that settle together or not at all (V9 of spec/execution-2.md, K21 of spec/client.md)."""

import struct
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from .actions import LEG_KIND, EncodedAction, Transfer
from .arguments import Reference, Timestamp, parse_reference
from .commitments import compute_hash
from .keys import SecretKey
from .payments import Payment
from .transactions import BODY, Order, Transaction, sign_bulk

MAX_GROUP_LEGS = 4096
# Every byte of a leg's body before its group hash.
HASHED_SIZE = 88


class Leg(NamedTuple):
    sender: int
    recipient: int
    amount: int


def compute_group_hash(bodies: Sequence[bytes]) -> bytes:
    return compute_hash(0x20, b"".join(body[:HASHED_SIZE] for body in bodies))[:24]


def build_group_bodies(orders: Sequence[Order], public_keys: Mapping[int, bytes]) -> list[bytes]:
    bodies = [order.encode_body(public_keys[order.id[0]]) for order in orders]
    group_hash = compute_group_hash(bodies)
    return [body[:HASHED_SIZE] + group_hash for body in bodies]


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
            if leg.chain_id != chain_id or not leg.is_unique() or actual[:3] != expected:
                raise ValueError(f"prepared[{index}] is not {self.legs[index]} of this group and chain")
        return actual_orders

    def sign_legs(self, chain_id: bytes, key: SecretKey, prepared: Sequence[Transaction]) -> list[Transaction]:
        """Like `Client.sign_group`, offline.

        `unused_through` must be the signer's own knowledge, for every sender that `key` owns: a later height from the
        preparer could pay twice.
        """
        orders = self.check_legs(chain_id, prepared)
        signed = list(prepared)
        for index in list_leg_indexes(key, prepared):
            if self.unused_through is None or (orders[index].unused_through or 0) > self.unused_through:
                raise ValueError(
                    f"prepared[{index}] has unused_through {orders[index].unused_through}, expected at most the "
                    f"group's unused_through, which is {self.unused_through}; Client.sign_group looks it up"
                )
            [signed[index]] = sign_bulk(chain_id, key, [prepared[index].data[: BODY.size]])
        return signed


def list_leg_indexes(key: SecretKey, prepared: Sequence[Transaction]) -> list[int]:
    """Return the indexes of the legs that `key` signs."""
    if not (indexes := [index for index, leg in enumerate(prepared) if leg.public_key == key.public_key]):
        raise ValueError(f"no leg has public key {key.public_key.hex()}")
    return indexes
