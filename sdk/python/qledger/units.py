"""Tracks submitted transactions, and signs those of one or several calls in bulks (K16 and K24 of spec/client.md)."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self, TypeVar

from .errors import ApiError
from .keys import SecretKey
from .outcomes import Evidence, Outcome, build_unknown
from .transactions import BODY, Order, PaymentId, compute_transaction_id, sign_bodies

# A node paces requests with 64 transactions per signature (D1, D3), which must not delay single calls.
MAX_SHARED_BULK_SIZE = 63
# Which rows may share a signature: those of several calls, of one call, or of one call's sender, kind and second.
SHARED_SCOPE, CALL_SCOPE, DIVISION_SCOPE = range(3)
GROUP_CONFLICT_MESSAGE = "another order has the key of a leg"
GROUP_CONFLICT = build_unknown(GROUP_CONFLICT_MESSAGE)

T = TypeVar("T")


class Tracker:
    """What is known so far about one transaction. The concurrent requests of one call share it."""

    __slots__ = ("order", "data", "id", "is_closed", "evidence", "refusal", "failure", "scope", "call_index")

    def __init__(self, chain_id: bytes, order: Order, data: bytes) -> None:
        """`data` is a transaction, or a body that its unit will sign."""
        self.order, self.data, self.id = order, data, compute_transaction_id(chain_id, data[: BODY.size])
        # No further request can change the transaction's result.
        self.is_closed = False
        # Proved by a durable head. It is final, unless the order repeats a settled reference (O17).
        self.evidence: Evidence | None = None
        # The latest answer that has no proof.
        self.refusal: ApiError | None = None
        # The outcome without `evidence`, once the submission has ended.
        self.failure: Outcome = GROUP_CONFLICT
        # Each refusal of its bulk narrows the scope, so that no other row's fault keeps it from settling.
        self.scope = CALL_SCOPE
        # The index of its call among those of its bulk.
        self.call_index = 0

    def compute_part_key(self) -> tuple[int, ...]:
        """Rows of one unit with equal values share a signature."""
        (sender, _), action, created_ms, _ = self.order
        return ((), (self.call_index,), (self.call_index, sender, action.kind, created_ms // 1000))[self.scope]


# Trackers, each with the signed bytes that one request sends for it.
Rows = list[tuple[Tracker, bytes]]


@dataclass(slots=True)
class Unit:
    """What a node admits whole. With `key` it is an unsigned bulk, whose rows can be signed in any subset."""

    trackers: list[Tracker]
    key: SecretKey | None = None

    def add_call(self, call_index: int, trackers: list[Tracker]) -> Self:
        for tracker in trackers:
            tracker.call_index, tracker.scope = call_index, SHARED_SCOPE
        self.trackers += trackers
        return self

    def sign_transactions(self, chain_id: bytes) -> None:
        if self.key:
            for tracker, data in sign_rows(chain_id, self.key, self.trackers):
                tracker.data = data

    def list_open_rows(self, chain_id: bytes, max_row_count: int) -> list[Rows]:
        """Return the lists that must each be sent whole. Only with `key` are they at most `max_row_count` long.

        If `key` fails, close the open trackers with an unknown outcome.
        """
        trackers = [tracker for tracker in self.trackers if not tracker.is_closed]
        if not trackers:
            return []
        parts: dict[tuple[int, ...], list[Tracker]] = {}
        for tracker in trackers:
            parts.setdefault(tracker.compute_part_key() if tracker.refusal else (), []).append(tracker)
        if self.key is None or (len(parts) == 1 and len(trackers) == len(self.trackers) <= max_row_count):
            return [[(tracker, tracker.data) for tracker in self.trackers]]
        try:
            return [
                sign_rows(chain_id, self.key, part[start : start + max_row_count])
                for part in parts.values()
                for start in range(0, len(part), max_row_count)
            ]
        except Exception as error:
            # Raising would stop the requests of every call in the batch. The first signing may still settle.
            for tracker in trackers:
                tracker.failure, tracker.is_closed = build_unknown(f"the key failed to sign again: {error!r}"), True
            return []


def sign_rows(chain_id: bytes, key: SecretKey, trackers: Sequence[Tracker]) -> Rows:
    bodies = [tracker.data[: BODY.size] for tracker in trackers]
    return list(zip(trackers, sign_bodies(chain_id, key, bodies), strict=True))


def merge_calls(calls: Iterable[tuple[T, Sequence[Unit]]]) -> list[tuple[list[T], Sequence[Unit]]]:
    """Combine calls that have one unsigned unit and the same key. Return the resulting units, with their calls."""
    merged: list[tuple[list[T], Sequence[Unit]]] = []
    # For each key, the index in `merged` of its latest bulk.
    bulk_indexes: dict[bytes | int, int] = {}
    payment_ids: set[PaymentId] = set()
    for call, units in calls:
        if len(units) == 1 and (key := units[0].key):
            trackers, id_count = units[0].trackers, len(payment_ids)
            for tracker in trackers:
                payment_ids.add(tracker.order.id)
            # One instance of a subclass may fail to sign while another works.
            key_id = key.public_key if type(key) is SecretKey else id(key)
            # The bodies of a bulk must be distinct, and two calls can have the same order.
            if (index := bulk_indexes.get(key_id)) is not None and len(payment_ids) == id_count + len(trackers):
                bulk_calls, (bulk,) = merged[index]
                if len(bulk.trackers) + len(trackers) <= MAX_SHARED_BULK_SIZE:
                    if len(bulk_calls) == 1:
                        # The first call waits only for its own unit.
                        bulk = Unit([], key).add_call(0, bulk.trackers)
                        merged[index] = bulk_calls, [bulk]
                    bulk.add_call(len(bulk_calls), trackers)
                    bulk_calls.append(call)
                    continue
            bulk_indexes[key_id] = len(merged)
        merged.append(([call], units))
    return merged
