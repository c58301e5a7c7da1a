"""Transfers that settle together or not at all (V9 of spec/execution-2.md, K21 of spec/client.md)."""

import struct
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import groupby
from typing import NamedTuple

from .actions import LEG_KIND, EncodedAction, encode_account
from .arguments import Reference, Timestamp, check_integer, parse_reference
from .commitments import compute_hash
from .keys import SecretKey
from .payments import require_creation_time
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
    """`legs` execute in order. Each sender's first leg has `reference`, so any sender can find or cancel the group.

    `created_at` is that of `Payment`. A group that takes long to sign names the time at which it will be submitted.
    With `is_net`, all credits precede all debits, so a sender needs funds only for its net debit (V60).
    `leg_references`, one for each leg, replace those that follow from `reference`: see `compute_leg_reference`.
    """

    reference: Reference
    legs: Sequence[Leg]
    deadline_ms: int = field(default=0, kw_only=True)
    created_at: Timestamp | None = field(default=None, kw_only=True)
    is_net: bool = field(default=False, kw_only=True)
    leg_references: Sequence[Reference] = field(default=(), kw_only=True)

    def list_orders(self) -> list[Order]:
        if not 1 <= len(self.legs) <= MAX_GROUP_LEGS:
            raise ValueError(f"the group has {len(self.legs)} legs, expected 1 to {MAX_GROUP_LEGS}")
        if len(self.leg_references) not in (0, len(self.legs)):
            raise ValueError(f"leg_references has {len(self.leg_references)} items, expected 0 or {len(self.legs)}")
        orders, first_reference, counts = [], parse_reference(self.reference), Counter[int]()
        created_ms = require_creation_time(first_reference, self.created_at)
        deadline_ms = check_integer("deadline_ms", self.deadline_ms, 64)
        for index, (sender, recipient, amount) in enumerate(self.legs):
            derived = compute_hash(0x30, first_reference + struct.pack("<I", counts[sender]))[:16]
            payment_id = check_integer("sender", sender, 32), derived if counts[sender] else first_reference
            if self.leg_references:
                payment_id = sender, parse_reference(self.leg_references[index])
            counts[sender] += 1
            target = encode_account("recipient", recipient) + struct.pack("<HH", index, len(self.legs))
            action = EncodedAction(LEG_KIND, check_integer("amount", amount, 64), target, bool(self.is_net))
            orders.append(Order(payment_id, action, created_ms, deadline_ms))
        return orders

    def sign_legs(self, chain_id: bytes, key: SecretKey, prepared: Sequence[Transaction]) -> list[Transaction]:
        """Add the signatures of `key`, offline, if `prepared` is exactly this group.

        That includes the creation time, because with a later one a settled group could settle again.
        """
        orders = self.list_orders()
        if len(prepared) != len(orders):
            raise ValueError(f"prepared has {len(prepared)} legs, expected {len(orders)}")
        group_hash, signed = compute_group_hash([leg.data for leg in prepared]), []
        for index, (order, leg) in enumerate(zip(orders, prepared, strict=True)):
            body = order.encode_body(leg.public_key)[:HASHED_SIZE] + group_hash
            if leg.chain_id != chain_id or leg.data[: BODY.size] != body:
                raise ValueError(
                    f"prepared[{index}] is not {self.legs[index]} of this group and chain, with reference "
                    f"{order.id[1].hex()}, created_ms {order.created_ms} and deadline_ms {order.deadline_ms}, and "
                    f"is_net {self.is_net}"
                )
            signed += sign_bulk(chain_id, key, [body]) if leg.public_key == key.public_key else [leg]
        if all(leg.public_key != key.public_key for leg in prepared):
            raise ValueError(f"no leg has public key {key.public_key.hex()}")
        return signed


def sign_group_orders(chain_id: bytes, keys: Mapping[int, SecretKey], orders: Sequence[Order]) -> list[Transaction]:
    """Sign each run of legs with one key as a bulk."""
    keys_by_public_key = {key.public_key: key for key in keys.values()}
    bodies = build_group_bodies(orders, {sender: key.public_key for sender, key in keys.items()})
    bulks = groupby(bodies, lambda body: keys_by_public_key[body[48:80]])
    return [leg for key, bulk in bulks for leg in sign_bulk(chain_id, key, list(bulk))]
