"""Checks every result that a client got for an order or a transaction id against the chain."""

from enum import IntEnum

import numpy as np

from qledger_model.records import Status, compute_transaction_hash
from qledger_model.version4.records import RULE_VERSION, Body, Settings, compute_order_key

from .absence import is_absence_proved
from .chain import Chain
from .derived_state import KeyChanges
from .heights import Answer, HeightTimeline
from .history import LIST_HEADER, RESULT_LIST_PATHS, TRANSACTION, Array, Exchange, History, Json, expand_ranges
from .orders import Executions, OrderIndex, hash_order, hash_orders
from .refusals import RETRYABLE_REFUSALS, Refusal, RefusalChecker
from .report import Report

# docs/reference/api.md, binary lists.
RESULT = np.dtype([("outcome", "u1"), ("reason", "u1"), ("padding", "<u2"), ("index", "<u4"), ("height", "<u8")])
ORDER_VIEW = np.dtype(
    {
        "names": ["version", "from", "id_prefix", "reference"],
        "formats": ["u1", "<u4", "<u8", "V16"],
        "offsets": [0, 4, 16, 32],
        "itemsize": TRANSACTION.itemsize,
    }
)
ANSWERS_PER_CHUNK = 4096
# The JSON refusals that a valid order of the recorder may get, by HTTP status and code.
JSON_REFUSALS = {(425, "too_early"): Refusal.TOO_EARLY, (503, "too_old"): Refusal.TOO_OLD}

Outcome = IntEnum("Outcome", ["PENDING", "SETTLED", "REJECTED", "EXPIRED", "UNKNOWN", "REFUSED", "OTHER_BODY"], start=0)
RECEIPT_OUTCOMES = [Outcome.SETTLED, Outcome.REJECTED, Outcome.OTHER_BODY]


def compute_hash_prefixes(history: History, chain_id: bytes, indexes: range) -> Array:
    bodies = history.transactions["body"][indexes.start : indexes.stop].tolist()
    return np.frombuffer(b"".join([compute_transaction_hash(chain_id, body)[:8] for body in bodies]), "<u8")


def parse_json_refusal(exchange: Exchange) -> Refusal | None:
    is_submission = exchange.split_path() == ["transactions"] and exchange.sent
    return JSON_REFUSALS.get((exchange.status, exchange.parse_error_code() or "")) if is_submission else None


def encode_result(view: Json) -> tuple[int, int, int, int, int]:
    outcome, receipt = Outcome[view["status"].upper()], view["receipt"] or {}
    reason: int = Status[(receipt.get("reason") or "settled").upper()]
    if view.get("unknown_reason") == "before_upgrade":
        outcome, reason = Outcome.REFUSED, Refusal.BEFORE_UPGRADE
    return outcome, reason, 0, receipt.get("index", 0), receipt.get("height", 0)


class ResultChecker:
    def __init__(
        self,
        history: History,
        chain: Chain,
        orders: OrderIndex,
        key_changes: KeyChanges,
        prefixes: Array,
        report: Report,
    ) -> None:
        """`prefixes` has the hash prefix of each of `history.transactions`."""
        self._history, self._chain, self._orders, self._report = history, chain, orders, report
        self._prefixes, self._bodies = prefixes, history.transactions.view(ORDER_VIEW)
        self._digests = hash_orders(self._bodies)
        self._executions = orders.by_order.find_executions(self._digests)
        self._refusals = RefusalChecker(history, chain, orders, key_changes, self._executions.height)
        self._is_resolved = np.zeros(len(prefixes), bool)
        # Each terminal answer's order, and the position of its receipt, or 0 for an expiry.
        self._terminal_answers: list[Array] = [np.zeros((0, 2), "u8")]

    def check_answers(self, answers: list[Answer]) -> None:
        lists = [answer for answer in answers if answer.exchange.split_path() in RESULT_LIST_PATHS]
        for start in range(0, len(lists), ANSWERS_PER_CHUNK):
            self._check_lists(lists[start : start + ANSWERS_PER_CHUNK])
        paths = [(answer, answer.exchange.split_path()) for answer in answers]
        self._check_ids([each for each, path in paths if path[0] == "transactions" and path[1:] not in ([], ["batch"])])
        self._check_documents(
            [each for each, path in paths if path == ["transactions"] or each.exchange.get_parameter("created_ms")]
        )
        self._check_json_refusals(answers)
        self._check_single_outcomes()

        self._is_resolved |= self._build_stalled_mask()
        is_sent = self._history.build_sent_mask()
        # The recorder may store one transaction at several indexes.
        unresolved = np.flatnonzero(is_sent & ~self._is_resolved)
        for index in unresolved[~np.isin(self._prefixes[unresolved], self._prefixes[self._is_resolved])]:
            self._report.add_violation("unresolved", f"transaction {index} got no terminal result")
        self._report.summary["transactions_sent"] = int(is_sent.sum())

    def _build_stalled_mask(self) -> Array:
        """The orders that a stalled floor has passed, in its own second. They can neither execute nor be sealed.

        The floor stalls while the chain's time is ahead of the clocks (docs/concepts/fault-model.md).
        """
        end_ms = self._history.start_ms + self._history.events[-1].time_us // 1000
        is_ahead = self._chain.blocks[-1].view["time_ms"] > end_ms and bool(self._history.list_events("step_clock"))
        floor_ms, times_ms = int(self._orders.window.floors_ms[-1]), self._bodies["id_prefix"]
        is_stalled = (times_ms // 1000 == floor_ms // 1000) & (times_ms < floor_ms) & (self._executions.height == 0)
        self._report.summary["orders_behind_stalled_floor"] = int(is_stalled.sum()) if is_ahead else 0
        return np.asarray(is_stalled & is_ahead)

    def _check_single_outcomes(self) -> None:
        """This compares the answers only with each other."""
        rows = np.concatenate(self._terminal_answers)
        digests, positions = rows[np.argsort(rows[:, 0])].T
        for row in np.flatnonzero((digests[1:] == digests[:-1]) & (positions[1:] != positions[:-1])):
            found = [divmod(int(position), 1 << 32) if position else "expired" for position in positions[row : row + 2]]
            self._report.add_violation("single_outcome", f"one order has two outcomes, as (height, index): {found}")

    def _check_lists(self, answers: list[Answer]) -> None:
        parsed = []
        for answer in answers:
            indexes, body = expand_ranges(answer.exchange.sent or answer.exchange.orders or []), answer.exchange.body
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
        is_submission = np.array([bool(answer.exchange.sent) for answer in valid_answers])[answer_rows]
        executions, outcomes = self._executions.select_rows(indexes), results["outcome"]
        is_other_body = is_submission & (executions.hash_prefix != self._prefixes[indexes])
        violations = self._compare_orders(
            list(valid_answers), answer_rows, results, self._digests[indexes], self._bodies["id_prefix"][indexes]
        )
        is_refused, has_receipt = outcomes == Outcome.REFUSED, np.isin(outcomes, RECEIPT_OUTCOMES)
        violations["receipt"] |= has_receipt & ((outcomes == Outcome.OTHER_BODY) != is_other_body)
        violations["refusal"] = ~is_refused & (self._bodies["version"][indexes] != RULE_VERSION)
        self._report_violations(violations, list(valid_answers), answer_rows, results, executions)

        for row in np.flatnonzero(is_refused):
            answer, reason = valid_answers[answer_rows[row]], int(results["reason"][row])
            self._refusals.check_refusal(answer, int(indexes[row]), reason, self._report)
        is_final_refusal = is_refused & ~np.isin(results["reason"], RETRYABLE_REFUSALS)
        self._is_resolved[indexes[has_receipt | (outcomes == Outcome.EXPIRED) | is_final_refusal]] = True

    def _check_documents(self, answers: list[Answer]) -> None:
        """JSON submissions, and lookups by order."""
        results, orders = np.zeros(len(answers), RESULT), []
        for row, answer in enumerate(answers):
            exchange, view = answer.exchange, answer.exchange.parse_json()
            results[row] = encode_result(view)
            if exchange.sent:
                index = exchange.sent[0][0]
                body = Body.decode(self._history.transactions["body"][index].tobytes())
                order = body.sender, body.reference, body.created_ms
                transaction_hash = compute_transaction_hash(self._chain.chain_id, body.encode())
                self._check_id(exchange, view, f"{body.created_ms:016x}{transaction_hash.hex()}")
                self._is_resolved[index] |= view["status"] not in ("pending", "unknown")
            else:
                _, sender, _, reference = exchange.split_path()
                order = int(sender), bytes.fromhex(reference), int(exchange.get_parameter("created_ms") or 0)
            orders.append(order)
            if view["status"] == "expired":
                self._check_absence_proof(answer, view, compute_order_key(*order))
            elif view.get("unknown_reason") == "before_upgrade":
                self._check_before_upgrade(answer, *order)
        digests = np.concatenate([np.zeros(0, "u8"), *(hash_order(*order) for order in orders)])
        rows, times_ms = np.arange(len(answers)), np.array([order[2] for order in orders], "u8")
        violations = self._compare_orders(answers, rows, results, digests, times_ms)
        self._report_violations(violations, answers, rows, results, self._orders.by_order.find_executions(digests))

    def _check_before_upgrade(self, answer: Answer, sender: int, reference: bytes, created_ms: int) -> None:
        window, own = self._orders.window, self._orders.find_own_receipt(sender, reference, created_ms)
        is_upgraded = answer.height > 0 and isinstance(self._chain.get_settings(answer.height), Settings)
        is_excluded = created_ms // 1000 <= window.carry_second and created_ms < window.get_floors_ms(
            np.array(answer.height)
        )
        if is_upgraded and (own or not is_excluded):
            self._report.add_violation("unknown", f"{answer.exchange.describe()}: before_upgrade, the chain has {own}")

    def _check_absence_proof(self, answer: Answer, view: Json, key: bytes) -> None:
        proof, height = view.get("absence_proof"), view.get("sealed_height", 0)
        is_in_range = 0 < height <= min(answer.height, self._chain.get_height())
        if not (
            proof and is_in_range and is_absence_proved(proof, self._chain.blocks[height].view["write_set_digest"], key)
        ):
            self._report.add_violation("proof", f"{answer.exchange.describe()}: no valid proof of absence in {view}")
        self._report.summary["absence_proofs"] += 1

    def _check_id(self, exchange: Exchange, view: Json, expected_id: str) -> None:
        if view["id"] != expected_id:
            self._report.add_violation("receipt", f"{exchange.describe()}: id {view['id']}, expected {expected_id}")

    def _check_ids(self, answers: list[Answer]) -> None:
        """An id names one body, so its status is never `expired`."""
        results, ids, reasons = np.zeros(len(answers), RESULT), [], []
        for row, (exchange, _) in enumerate(answers):
            view, expected_id = exchange.parse_json(), exchange.split_path()[-1]
            self._check_id(exchange, view, expected_id)
            results[row] = encode_result(view)
            ids.append(bytes.fromhex(expected_id)[:16])
            reasons.append(view.get("unknown_reason", ""))
        parts = np.frombuffer(b"".join(ids), [("created_ms", ">u8"), ("prefix", "<u8")])
        executions, rows = self._orders.by_hash_prefix.find_executions(parts["prefix"]), np.arange(len(answers))
        violations = self._compare_receipts(answers, rows, results, executions)
        heights, outcomes = np.array([answer.height for answer in answers], "u8"), results["outcome"]
        floors_ms = self._orders.window.get_floors_ms(heights)
        known = np.flatnonzero(np.isin(self._prefixes, parts["prefix"]))
        order_heights = dict(zip(self._prefixes[known].tolist(), self._executions.height[known].tolist(), strict=True))
        superseding_heights = np.array([order_heights.get(prefix, 0) for prefix in parts["prefix"].tolist()], "u8")
        is_superseded = (superseding_heights != 0) & (superseding_heights <= heights)
        is_open = (parts["created_ms"] >= floors_ms) & (floors_ms > 0) & ~is_superseded
        is_not_received, is_closed = (np.array(reasons, str) == name for name in ("not_received", "not_in_history"))
        # The id of a release has the time 0, and any later block can have it.
        is_reported_open = (outcomes == Outcome.PENDING) | (is_not_received & (parts["created_ms"] != 0))
        violations["unknown"] &= ~is_not_received & ~is_closed
        violations["expired"] = (outcomes == Outcome.EXPIRED) | (is_closed & ((executions.height != 0) | is_open))
        violations["stale_result"] |= is_not_received & (executions.height != 0) & (executions.height <= heights)
        violations["stale_result"] |= is_reported_open & (parts["created_ms"] < floors_ms)
        self._report_violations(violations, answers, rows, results, executions)

    def _check_json_refusals(self, answers: list[Answer]) -> None:
        """An error has no height, so the node's is at most one above the highest that any node had served by then."""
        timeline = HeightTimeline(answers)
        for exchange in self._history.exchanges:
            if exchange.sent and (reason := parse_json_refusal(exchange)):
                answer = Answer(exchange, timeline.get_height_before(exchange.end_us) + 1)
                self._refusals.check_refusal(answer, exchange.sent[0][0], reason, self._report)

    def _compare_receipts(
        self, answers: list[Answer], answer_rows: Array, results: Array, executions: Executions
    ) -> dict[str, Array]:
        """For each check, the rows that violate it."""
        node_heights = np.array([answer.height for answer in answers], "u8")[answer_rows]
        outcomes, is_executed = results["outcome"], executions.height != 0
        has_receipt = np.isin(outcomes, RECEIPT_OUTCOMES)
        matches_chain = is_executed & (results["height"] == executions.height)
        matches_chain &= (results["index"] == executions.receipt_index) & (results["reason"] == executions.status)
        is_settled = executions.status == Status.SETTLED
        matches_chain &= (outcomes == Outcome.OTHER_BODY) | ((outcomes == Outcome.SETTLED) == is_settled)
        is_unknown = outcomes == Outcome.UNKNOWN
        for row in np.flatnonzero(is_unknown):
            is_unknown[row] = not self._history.may_lack_result(answers[answer_rows[row]].exchange)
        return {
            "receipt": has_receipt & ~matches_chain,
            "finalized_read": has_receipt & (results["height"] > node_heights),
            "stale_result": (outcomes == Outcome.PENDING) & is_executed & (executions.height <= node_heights),
            "unknown": is_unknown,
            "response_format": outcomes > max(Outcome),
        }

    def _compare_orders(
        self, answers: list[Answer], answer_rows: Array, results: Array, digests: Array, times_ms: Array
    ) -> dict[str, Array]:
        """Like `_compare_receipts`, for answers that can state an expiry."""
        executions, outcomes = self._orders.by_order.find_executions(digests), results["outcome"]
        violations = self._compare_receipts(answers, answer_rows, results, executions)
        node_heights = np.array([answer.height for answer in answers], "u8")[answer_rows]
        is_sealed, may_be_sealed = self._orders.window.build_sealed_masks(times_ms // 1000, node_heights)
        is_expired = outcomes == Outcome.EXPIRED
        violations["expired"] = is_expired & ((executions.height != 0) | ~may_be_sealed)
        violations["stale_result"] |= (outcomes == Outcome.PENDING) & is_sealed
        positions = np.where(is_expired, np.uint64(0), results["height"] << np.uint64(32) | results["index"])
        is_terminal = is_expired | np.isin(outcomes, RECEIPT_OUTCOMES)
        self._terminal_answers.append(np.column_stack([digests, positions])[is_terminal])
        return violations

    def _report_violations(
        self,
        violations: dict[str, Array],
        answers: list[Answer],
        answer_rows: Array,
        results: Array,
        executions: Executions,
    ) -> None:
        for check, is_violation in violations.items():
            for row in np.flatnonzero(is_violation):
                exchange, height = answers[answer_rows[row]]
                self._report.add_violation(
                    check,
                    f"{exchange.describe()}: at node height {height}, (outcome, reason, 0, index, height) is "
                    f"{results[row]}; the chain has (height, index, status) "
                    f"{[int(column[row]) for column in executions[:3]]}",
                )
        for outcome in Outcome:
            self._report.summary[f"results_{outcome.name.lower()}"] += int((results["outcome"] == outcome).sum())
