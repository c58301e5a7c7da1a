"""Checks that each refusal names a rule that the transaction breaks."""

from enum import IntEnum
from functools import cached_property

import numpy as np

from qledger_model.records import Status
from qledger_model.version2.records import Kind
from qledger_model.version4.records import MAX_CLOCK_SKEW_MS, RULE_VERSION, Body, Settings

from .chain import Chain
from .derived_state import KeyChanges, get_genesis_accounts
from .encoding import verify_transaction
from .heights import Answer, get_min_height
from .history import Array, History
from .orders import OrderIndex
from .report import Report

# A node checks a submission at one height and may name a later one in its answer. Without `min_height`, the
# checker assumes that it advanced by at most the blocks of this duration in between.
MAX_ADVANCE_PER_REQUEST_MS = 64_000
# With default settings, no smaller backlog causes a refusal, and no smaller request is admitted in parts.
MIN_FULL_BACKLOG_COUNT, MIN_SPLIT_REQUEST_COUNT = 65_536, 129
# A node has no capacity while it stops, and until its replica has started.
RESTART_WINDOW_US = 30_000_000


class Refusal(IntEnum):
    MALFORMED = 1
    INVALID_SIGNATURE = 2
    UNKNOWN_SENDER = 4
    WRONG_KEY = 5
    BACKLOG_FULL = 6
    OPENING_BUDGET = 8
    UPGRADE_REQUIRED = 9
    USED_REFERENCE = 10
    OLD_VERSION = 12
    TOO_EARLY = 13
    TOO_OLD = 14
    BEFORE_UPGRADE = 15


RETRYABLE_REFUSALS = [Refusal.BACKLOG_FULL, Refusal.OPENING_BUDGET, Refusal.TOO_EARLY, Refusal.TOO_OLD]


class RefusalChecker:
    def __init__(
        self, history: History, chain: Chain, orders: OrderIndex, key_changes: KeyChanges, executed_heights: Array
    ) -> None:
        """`executed_heights` has the height of the own receipt of each of `history.transactions`, or 0."""
        self._history, self._chain, self._window, self._key_changes = history, chain, orders.window, key_changes
        self._payments, self._executed_heights = orders.by_reference, executed_heights
        self._backlog_bounds: dict[tuple[int, int], int] = {}

    def _list_keys(self, account_id: int, first_height: int, last_height: int) -> list[bytes | None]:
        """The account's keys in that range of heights. None means that it did not exist."""
        accounts = get_genesis_accounts(self._history)
        keys = [accounts["key"][account_id].tobytes() if account_id < len(accounts) else None]
        for height, key in self._key_changes.get(account_id, []):
            if height <= last_height:
                keys = [key] if height <= first_height else [*keys, key]
        return keys

    @cached_property
    def _send_times_us(self) -> Array:
        times_us = np.full(len(self._executed_heights), np.inf)
        for exchange in self._history.exchanges:
            for first, count in exchange.sent or []:
                times_us[first : first + count] = np.minimum(times_us[first : first + count], exchange.start_us)
        return times_us

    def _count_possible_backlog(self, height: int, time_us: int) -> int:
        """The transactions that were sent by the end of that second, and not executed up to `height`."""
        key = height, time_us // 1_000_000 + 1
        if key not in self._backlog_bounds:
            is_open = (self._executed_heights == 0) | (self._executed_heights > height)
            self._backlog_bounds[key] = int((is_open & (self._send_times_us <= key[1] * 1_000_000)).sum())
        return self._backlog_bounds[key]

    def _may_lack_capacity(self, answer: Answer, first_height: int) -> bool:
        """Without a fault log, the node's settings and its other clients are unknown."""
        exchange = answer.exchange
        restarts = (event for name in ("kill", "start") for event in self._history.list_events(name))
        return (
            not self._history.has_fault_log
            or sum(count for _, count in exchange.sent or []) >= MIN_SPLIT_REQUEST_COUNT
            or any(
                event.value == exchange.node
                and exchange.start_us - RESTART_WINDOW_US <= event.time_us <= exchange.end_us + RESTART_WINDOW_US
                for event in restarts
            )
            or self._count_possible_backlog(first_height, exchange.end_us) >= MIN_FULL_BACKLOG_COUNT
        )

    def _may_be_early(self, answer: Answer, created_ms: int) -> bool:
        """The limit follows the node's clock. That is near the recorder's, unless it may have been stepped."""
        exchange, history = answer.exchange, self._history
        steps = (event for event in history.list_events("step_clock") if event.time_us < exchange.end_us)
        is_clock_known = history.has_fault_log and not any(event.value == exchange.node for event in steps)
        earliest_clock_ms = history.start_ms + exchange.start_us // 1000 - history.max_clock_offset_ms
        return not is_clock_known or created_ms > earliest_clock_ms + MAX_CLOCK_SKEW_MS

    def _repeats_settlement(self, body: Body, height: int) -> bool:
        """O17: the body's reference has been paid up to `height`, in an earlier second or rule version."""
        first = self._payments.find_consumption(body.sender, body.reference, height)
        if not first or first.receipt.status != Status.SETTLED or Kind.CANCEL in (body.kind, first.receipt.kind):
            return False
        first_second = int.from_bytes(first.receipt.transaction_id[:8], "big") // 1000
        return first.receipt.is_unique != RULE_VERSION or first_second < body.created_ms // 1000

    def check_refusal(self, answer: Answer, index: int, reason: int, report: Report) -> None:
        signed, executed_height = self._history.transactions[index].tobytes(), self._executed_heights[index]
        body, height = Body.decode(signed[:112]), min(answer.height, self._chain.get_height())
        max_advance = MAX_ADVANCE_PER_REQUEST_MS // self._history.genesis["parameters"]["block_interval_ms"]
        first_height = max(get_min_height(answer.exchange), height - max_advance)
        keys = self._list_keys(body.sender, first_height, height)
        # Before the first block of version 4, the node anticipates that block's floor.
        floor_height = height + (self._window.floors_ms[height] == 0)
        is_below_floor = bool(body.created_ms < self._window.get_floors_ms(np.array(floor_height)))
        precedes_upgrade = body.created_ms // 1000 <= self._window.carry_second
        conditions = {
            Refusal.MALFORMED: body.is_malformed(),
            Refusal.INVALID_SIGNATURE: reason == Refusal.INVALID_SIGNATURE
            and not verify_transaction(self._chain.chain_id, signed),
            Refusal.OLD_VERSION: body.version < RULE_VERSION,
        }
        # These apply only to an order without a receipt.
        open_conditions = {
            Refusal.UNKNOWN_SENDER: None in keys,
            Refusal.WRONG_KEY: any(key not in (None, body.key) for key in keys),
            Refusal.BACKLOG_FULL: reason == Refusal.BACKLOG_FULL and self._may_lack_capacity(answer, first_height),
            Refusal.OPENING_BUDGET: body.kind in (Kind.OPEN_ACCOUNT, Kind.OPEN_MEMBER_ACCOUNT),
            Refusal.UPGRADE_REQUIRED: not isinstance(self._chain.get_settings(first_height + 1), Settings),
            Refusal.USED_REFERENCE: reason == Refusal.USED_REFERENCE and self._repeats_settlement(body, height),
            Refusal.TOO_EARLY: reason == Refusal.TOO_EARLY and self._may_be_early(answer, body.created_ms),
            Refusal.TOO_OLD: is_below_floor and not precedes_upgrade and not executed_height,
            Refusal.BEFORE_UPGRADE: is_below_floor and precedes_upgrade and not executed_height,
        }
        if not 0 < executed_height <= first_height:
            conditions |= open_conditions
        if not any(holds for refusal, holds in conditions.items() if refusal == reason):
            detail = f"refusal {reason} at height {answer.height} of {body}, executed at height {executed_height}"
            report.add_violation("refusal", f"{answer.exchange.describe()}: {detail}")
        report.summary[f"refusals_{reason}"] += 1
