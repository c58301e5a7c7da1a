"""Checks every result that a client got for a transaction against the chain."""

import re
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

import numpy as np

from qledger_model.records import MAX_LIFETIME, Status, compute_transaction_hash
from qledger_model.version2.records import Body, Kind

from .chain import Chain
from .derived_state import KeyChanges, get_genesis_accounts
from .encoding import verify_transaction
from .heights import Answer, HeightTimeline, get_min_height
from .history import LIST_HEADER, TRANSACTION, Array, Exchange, History, expand_ranges
from .report import Report

# docs/api.md, binary lists.
RESULT = np.dtype([("outcome", "u1"), ("reason", "u1"), ("padding", "<u2"), ("index", "<u4"), ("height", "<u8")])
EXPIRY_VIEW = np.dtype({"names": ["expiry"], "formats": ["<u8"], "offsets": [16], "itemsize": TRANSACTION.itemsize})
ANSWERS_PER_CHUNK = 4096
# A node checks a submission at one height and may name a later one in its answer. Without `min_height`, the
# checker assumes that it advanced by at most the blocks of this duration in between.
MAX_ADVANCE_PER_REQUEST_MS = 64_000
# With default settings, no smaller backlog causes a refusal, and no smaller request is admitted in parts.
MIN_FULL_BACKLOG_COUNT, MIN_SPLIT_REQUEST_COUNT = 65_536, 129
# A node has no capacity while it stops, and until its replica has started.
RESTART_WINDOW_US = 30_000_000

Outcome = IntEnum("Outcome", ["PENDING", "SETTLED", "REJECTED", "EXPIRED", "UNKNOWN", "REFUSED"], start=0)


class Refusal(IntEnum):
    MALFORMED = 1
    INVALID_SIGNATURE = 2
    EXPIRY_TOO_FAR = 3
    UNKNOWN_SENDER = 4
    WRONG_KEY = 5
    BACKLOG_FULL = 6
    OPENING_BUDGET = 8
    RULE_VERSION = 9
    HISTORY_INCOMPLETE = 11


RETRYABLE_REFUSALS = [Refusal.BACKLOG_FULL, Refusal.OPENING_BUDGET, Refusal.HISTORY_INCOMPLETE]


class Executions(NamedTuple):
    """Parallel arrays. `height` is 0 for a transaction that never executed."""

    height: Array
    receipt_index: Array
    status: Array

    def select_rows(self, rows: Array) -> "Executions":
        return Executions(*(column[rows] for column in self))


class ReceiptIndex:
    """Finds receipts by the first 8 bytes of the transaction hash. 30M receipts collide with probability 2e-5."""

    def __init__(self, chain: Chain, report: Report) -> None:
        counts = [len(block.receipts) for block in chain.blocks]
        prefixes = np.concatenate([block.receipts["hash_prefix"] for block in chain.blocks])
        statuses = np.concatenate([block.receipts["status"] for block in chain.blocks])
        order = np.argsort(prefixes)
        heights = np.repeat(np.arange(len(counts), dtype="u4"), counts)
        indexes = np.concatenate([np.arange(count, dtype="u4") for count in counts])
        self._prefixes = prefixes[order]
        # The extra last row stands for a missing receipt.
        columns = (heights, indexes, statuses)
        self._rows = Executions(*(np.append(column[order], np.zeros(1, column.dtype)) for column in columns))
        for row in np.flatnonzero(self._prefixes[1:] == self._prefixes[:-1]):
            repeated = self._rows.select_rows(np.array([row, row + 1]))
            report.add_violation("exactly_once", f"one transaction has two receipts: {repeated}")
        for status, count in enumerate(np.bincount(statuses, minlength=len(Status))[: len(Status)].tolist()):
            report.summary[f"receipts_{Status(status).name.lower()}"] += count

    def find_executions(self, prefixes: Array) -> Executions:
        order = np.argsort(prefixes)
        first, end = (np.searchsorted(self._prefixes, prefixes[order], side) for side in ("left", "right"))
        rows = np.empty(len(prefixes), np.int64)
        rows[order] = np.where(first < end, first, len(self._prefixes))
        return self._rows.select_rows(rows)


def compute_hash_prefixes(history: History, chain_id: bytes, indexes: range) -> Array:
    bodies = history.transactions["body"][indexes.start : indexes.stop].tolist()
    return np.frombuffer(b"".join([compute_transaction_hash(chain_id, body)[:8] for body in bodies]), "<u8")


def is_rule_version_refusal(history: History, chain: Chain, exchange: Exchange) -> bool:
    """Whether it refuses the JSON submission of a version 1 body that has a reference and outlives rule version 1."""
    if exchange.status != 400 or exchange.split_path() != ["transactions"] or not exchange.sent:
        return False
    body = Body.decode(history.transactions[exchange.sent[0][0]].tobytes()[:112])
    is_excluded = not body.is_unique and any(body.reference) and chain.get_settings(body.expiry_height) is not None
    return is_excluded and b"rule version" in exchange.body


def is_history_refusal(exchange: Exchange) -> bool:
    """Whether it is the JSON form of refusal 11, which `ResultChecker` must find justified."""
    is_submission = exchange.split_path() == ["transactions"] and bool(exchange.sent)
    return is_submission and exchange.status == 503 and exchange.parse_error_code() == "history_incomplete"


def parse_expiry_refusal(exchange: Exchange) -> Answer | None:
    """Return the JSON form of refusal 3 with the height that its message names, or None for any other response."""
    if exchange.status != 422 or exchange.split_path() != ["transactions"] or not exchange.sent:
        return None
    match = re.search(rb", height (\d+)\)", exchange.body)
    return Answer(exchange, int(match[1])) if match and exchange.parse_error_code() == "expiry_too_far" else None


class ResultChecker:
    def __init__(
        self, history: History, chain: Chain, key_changes: KeyChanges, prefixes: Array, report: Report
    ) -> None:
        """`prefixes` has the hash prefix of each of `history.transactions`."""
        self._history, self._chain, self._key_changes, self._report = history, chain, key_changes, report
        self._index = ReceiptIndex(chain, report)
        self._executions = self._index.find_executions(prefixes)
        self._expiries = history.transactions.view(EXPIRY_VIEW)["expiry"].copy()
        self._prefixes = prefixes
        self._is_resolved = np.zeros(len(prefixes), bool)
        self._backlog_bounds: dict[tuple[int, int], int] = {}
        self._answers: list[Answer] = []
        self._applied_heights: dict[tuple[int, int], range] = {}

    def check_answers(self, answers: list[Answer]) -> None:
        self._answers = answers
        batches = [answer for answer in answers if answer.exchange.split_path() == ["transactions", "batch"]]
        for start in range(0, len(batches), ANSWERS_PER_CHUNK):
            self._check_batches(batches[start : start + ANSWERS_PER_CHUNK])
        paths = ((answer, answer.exchange.split_path()) for answer in answers)
        self._check_lookups([answer for answer, path in paths if path[0] == "transactions" and path[-1] != "batch"])
        self._check_history_refusals(answers)
        for answer in filter(None, map(parse_expiry_refusal, self._history.exchanges)):
            for index, _ in answer.exchange.sent or []:
                self._check_refusal(answer, index, Refusal.EXPIRY_TOO_FAR, is_height_exact=True)

        is_sent = self._history.build_sent_mask()
        # The recorder may store one transaction at several indexes.
        unresolved = np.flatnonzero(is_sent & ~self._is_resolved)
        for index in unresolved[~np.isin(self._prefixes[unresolved], self._prefixes[self._is_resolved])]:
            self._report.add_violation("unresolved", f"transaction {index} got no terminal result")
        self._report.summary["transactions_sent"] = int(is_sent.sum())

    def _check_batches(self, answers: list[Answer]) -> None:
        parsed = []
        for answer in answers:
            indexes, body = expand_ranges(answer.exchange.sent or []), answer.exchange.body
            expected_header = LIST_HEADER.pack(b"QLRS", 1, 0, len(indexes), answer.height, self._chain.chain_id)
            if body.startswith(expected_header) and len(body) == LIST_HEADER.size + len(indexes) * RESULT.itemsize:
                parsed.append((answer, indexes, np.frombuffer(body, RESULT, offset=LIST_HEADER.size)))
            else:
                self._report.add_violation("response_format", f"{answer.exchange.describe()}: invalid result list")
        if not parsed:
            return
        valid_answers, index_lists, result_lists = zip(*parsed, strict=True)
        indexes, results = np.concatenate(index_lists), np.concatenate(result_lists)
        answer_rows = np.repeat(np.arange(len(parsed)), [len(each) for each in index_lists])
        executions = self._executions.select_rows(indexes)
        self._check_results(list(valid_answers), answer_rows, results, executions, self._expiries[indexes])

        is_refused = results["outcome"] == Outcome.REFUSED
        for row in np.flatnonzero(is_refused):
            self._check_refusal(valid_answers[answer_rows[row]], int(indexes[row]), int(results["reason"][row]))
        is_terminal = np.isin(results["outcome"], [Outcome.SETTLED, Outcome.REJECTED, Outcome.EXPIRED])
        self._is_resolved[indexes[is_terminal | is_refused & ~np.isin(results["reason"], RETRYABLE_REFUSALS)]] = True

    def _check_lookups(self, answers: list[Answer]) -> None:
        """JSON submissions and status queries."""
        results, ids = np.zeros(len(answers), RESULT), []
        for row, (exchange, _) in enumerate(answers):
            view = exchange.parse_json()
            outcome, receipt = Outcome[view["status"].upper()], view["receipt"] or {}
            if outcome == Outcome.UNKNOWN and not exchange.sent:
                # These reasons claim the same facts about the chain as the two statuses.
                claims = {"not_received": Outcome.PENDING, "not_in_history": Outcome.EXPIRED}
                outcome = claims.get(view.get("unknown_reason", ""), outcome)
            reason = Status[(receipt.get("reason") or "settled").upper()]
            results[row] = (outcome, reason, 0, receipt.get("index", 0), receipt.get("height", 0))
            expected_id = exchange.split_path()[-1]
            for index, _ in exchange.sent or []:
                transaction_hash = compute_transaction_hash(self._chain.chain_id, self._get_transaction(index)[:112])
                expected_id = f"{self._expiries[index]:016x}{transaction_hash.hex()}"
                self._is_resolved[index] |= outcome not in (Outcome.PENDING, Outcome.UNKNOWN)
            if view["id"] != expected_id:
                self._report.add_violation("receipt", f"{exchange.describe()}: id {view['id']}, expected {expected_id}")
            ids.append(bytes.fromhex(expected_id)[:16])
        parts = np.frombuffer(b"".join(ids), [("expiry", ">u8"), ("prefix", "<u8")])
        executions = self._index.find_executions(parts["prefix"])
        self._check_results(answers, np.arange(len(answers)), results, executions, parts["expiry"])

    def _check_history_refusals(self, answers: list[Answer]) -> None:
        """An error has no height field, so the height of the node's earlier answers is used."""
        timelines = [
            HeightTimeline([answer for answer in answers if answer.exchange.node == node])
            for node in range(self._history.node_count)
        ]
        for exchange in filter(is_history_refusal, self._history.exchanges):
            answer = Answer(exchange, timelines[exchange.node].get_height_before(exchange.start_us))
            for index, _ in exchange.sent or []:
                self._check_refusal(answer, index, Refusal.HISTORY_INCOMPLETE)

    def _check_results(
        self, answers: list[Answer], answer_rows: Array, results: Array, executions: Executions, expiries: Array
    ) -> None:
        node_heights = np.array([answer.height for answer in answers], "u8")[answer_rows]
        outcomes, is_executed = results["outcome"], executions.height != 0
        has_receipt = (outcomes == Outcome.SETTLED) | (outcomes == Outcome.REJECTED)
        matches_chain = is_executed & (results["height"] == executions.height)
        matches_chain &= (results["index"] == executions.receipt_index) & (results["reason"] == executions.status)
        matches_chain &= (outcomes == Outcome.SETTLED) == (executions.status == Status.SETTLED)
        is_decided = (is_executed & (executions.height <= node_heights)) | (expiries <= node_heights)
        is_unknown = outcomes == Outcome.UNKNOWN
        for row in np.flatnonzero(is_unknown):
            is_unknown[row] = not self._history.may_lack_history(answers[answer_rows[row]].exchange)
        violations = {
            "receipt": has_receipt & ~matches_chain,
            "finalized_read": has_receipt & (results["height"] > node_heights),
            "expired": (outcomes == Outcome.EXPIRED) & (is_executed | (expiries > node_heights)),
            "stale_result": (outcomes == Outcome.PENDING) & is_decided,
            "unknown": is_unknown,
            "response_format": outcomes > Outcome.REFUSED,
        }
        for check, is_violation in violations.items():
            for row in np.flatnonzero(is_violation):
                exchange, height = answers[answer_rows[row]]
                self._report.add_violation(
                    check,
                    f"{exchange.describe()}: at node height {height}, (outcome, reason, 0, index, height) is "
                    f"{results[row]}; expiry is {expiries[row]}, and the chain has (height, index, status) "
                    f"{[int(column[row]) for column in executions]}",
                )
        for outcome in Outcome:
            self._report.summary[f"results_{outcome.name.lower()}"] += int((outcomes == outcome).sum())

    def _get_transaction(self, index: int) -> bytes:
        return bytes(self._history.transactions[index].tobytes())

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
        times_us = np.full(len(self._prefixes), np.inf)
        for exchange in self._history.exchanges:
            for first, count in exchange.sent or []:
                times_us[first : first + count] = np.minimum(times_us[first : first + count], exchange.start_us)
        return times_us

    def _count_possible_backlog(self, height: int, time_us: int) -> int:
        """The transactions that were sent by the end of that second, and not executed up to `height`."""
        key = height, time_us // 1_000_000 + 1
        if key not in self._backlog_bounds:
            is_open = (self._executions.height == 0) | (self._executions.height > height)
            self._backlog_bounds[key] = int((is_open & (self._send_times_us <= key[1] * 1_000_000)).sum())
        return self._backlog_bounds[key]

    def _may_lack_capacity(self, answer: Answer, first_height: int, body: Body) -> bool:
        """Without a fault log, the node's settings and its other clients are unknown."""
        exchange = answer.exchange
        restarts = (event for name in ("kill", "start") for event in self._history.list_events(name))
        return (
            not self._history.has_fault_log
            or body.expiry_height <= answer.height + 1
            or sum(count for _, count in exchange.sent or []) >= MIN_SPLIT_REQUEST_COUNT
            or any(
                event.value == exchange.node
                and exchange.start_us - RESTART_WINDOW_US <= event.time_us <= exchange.end_us + RESTART_WINDOW_US
                for event in restarts
            )
            or self._count_possible_backlog(first_height, exchange.end_us) >= MIN_FULL_BACKLOG_COUNT
        )

    def _list_applied_heights(self, exchange: Exchange) -> range:
        """The heights that the node advanced through before `exchange`, since it last lost its disk."""
        key = (exchange.node, exchange.start_us)
        if key not in self._applied_heights:
            losses = (event for event in self._history.list_events("lose_disk") if event.value == exchange.node)
            loss_us = max((event.time_us for event in losses if event.time_us < exchange.end_us), default=0)
            heights = [
                height
                for earlier, height in self._answers
                if earlier.node == exchange.node and loss_us < earlier.start_us and earlier.end_us < exchange.start_us
            ]
            is_known = heights and self._history.has_fault_log
            self._applied_heights[key] = range(min(heights) + 1, max(heights) + 1) if is_known else range(0)
        return self._applied_heights[key]

    def _check_refusal(self, answer: Answer, index: int, reason: int, *, is_height_exact: bool = False) -> None:
        signed, executed_height = self._get_transaction(index), self._executions.height[index]
        body = Body.decode(signed[:112])
        max_advance = MAX_ADVANCE_PER_REQUEST_MS // self._history.genesis["parameters"]["block_interval_ms"]
        lowest_height = max(get_min_height(answer.exchange), answer.height - max_advance)
        first_height = answer.height if is_height_exact else lowest_height
        settings = self._chain.get_settings(first_height + 1)
        max_lifetime = settings.max_lifetime if settings and body.is_unique else MAX_LIFETIME
        is_upgraded = self._chain.get_settings(answer.height + 1) is not None
        keys = self._list_keys(body.sender, first_height, answer.height)
        if reason == Refusal.INVALID_SIGNATURE:
            is_justified = not verify_transaction(self._chain.chain_id, signed)
        else:
            conditions: dict[int, bool] = {
                Refusal.MALFORMED: body.is_malformed(),
                Refusal.EXPIRY_TOO_FAR: body.expiry_height > first_height + max_lifetime,
                Refusal.UNKNOWN_SENDER: None in keys,
                Refusal.WRONG_KEY: any(key not in (None, body.key) for key in keys),
                Refusal.BACKLOG_FULL: reason == Refusal.BACKLOG_FULL
                and self._may_lack_capacity(answer, first_height, body),
                Refusal.OPENING_BUDGET: body.kind in (Kind.OPEN_ACCOUNT, Kind.OPEN_MEMBER_ACCOUNT),
                Refusal.RULE_VERSION: settings is None if body.is_unique else is_upgraded and any(body.reference),
                Refusal.HISTORY_INCOMPLETE: reason == Refusal.HISTORY_INCOMPLETE
                and body.is_unique
                and self._history.may_lack_history(answer.exchange)
                and int(executed_height) not in self._list_applied_heights(answer.exchange),
            }
            is_justified = conditions.get(reason, False) and not 0 < executed_height <= first_height
        if not is_justified:
            detail = f"refusal {reason} at height {answer.height} of {body}, executed at height {executed_height}"
            self._report.add_violation("refusal", f"{answer.exchange.describe()}: {detail}")
