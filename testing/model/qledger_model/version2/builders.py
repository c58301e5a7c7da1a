"""Builders of the parts of bodies (V7, V9), for the vectors and for random workloads."""

import itertools
import struct
from collections.abc import Sequence
from hashlib import sha256

from .keys import is_usable_key
from .records import Body, Kind, compute_group_hash


def encode_hold_target(recipient: int, expires_ms: int) -> bytes:
    return struct.pack("<IQ20x", recipient, expires_ms)


def encode_leg_target(recipient: int, leg_index: int, leg_count: int) -> bytes:
    """The `group_hash` is zero until `set_group_hash`."""
    return struct.pack("<IHH24x", recipient, leg_index, leg_count)


def set_group_hash(legs: Sequence[Body]) -> list[Body]:
    group_hash = compute_group_hash(legs)
    return [leg._replace(target=leg.target[:8] + group_hash) for leg in legs]


def build_group(transfers: Sequence[Body]) -> list[Body]:
    """Convert unique `transfers` into the legs of one group."""
    legs = [
        body._replace(kind=Kind.LEG, target=encode_leg_target(body.recipient, index, len(transfers)))
        for index, body in enumerate(transfers)
    ]
    return set_group_hash(legs)


def derive_key(label: int, is_usable: bool = True) -> bytes:
    """Return a pseudorandom key that is usable (V18), or else one that is no point."""
    candidates = (sha256(f"key {label} {attempt}".encode()).digest() for attempt in itertools.count())
    return next(key for key in candidates if is_usable_key(key) == is_usable)
