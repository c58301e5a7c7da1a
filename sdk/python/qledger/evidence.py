"""Verifies one node's answer about orders (O5, O6 and O8 of spec/payments.md)."""

import math
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

from .chain import VerifiedHeader
from .deadlines import CALL_DEADLINE
from .errors import ApiError, UnavailableError, VerificationError
from .outcomes import Evidence
from .proofs import EXPIRED, OTHER_BODY, REJECTED, SETTLED, UNKNOWN, AbsenceProof, Claim, decode_results
from .read_certificates import ABSENCE
from .reader import Reader
from .records import Receipt
from .schema import CertifiedHeader
from .session import Session
from .transactions import MAX_CLOCK_SKEW_MS, Order, compute_order_key
from .transport import LIST_HEADER, Node, encode_records

MAX_LOOKUPS = 4096
ORDER_RECORD = struct.Struct("<I16sQ")
RECEIPT_STATES = (SETTLED, REJECTED, OTHER_BODY)
PROVABLE_STATES = (*RECEIPT_STATES, EXPIRED)

# A node's claim about one order, with what its answer proves.
Answer = tuple[Claim, Evidence]
T = TypeVar("T")


class ProofProgress:
    """The final answers that one call's lookups have proved. They outlive an attempt, and are shared by its copies."""

    def __init__(self) -> None:
        self.answers: dict[Order, Answer] = {}

    def run_step(self, step: Callable[[], T]) -> T:
        """Repeat `step` after a timeout in which it proved an answer, unless the call has a deadline (K17)."""
        while True:
            previous_count = len(self.answers)
            try:
                return step()
            except UnavailableError:
                if len(self.answers) == previous_count or CALL_DEADLINE.get() < math.inf:
                    raise


def compute_last_second(end_ms: int) -> int:
    """Return the latest second of an order that a block with time `end_ms` can execute."""
    return (end_ms + MAX_CLOCK_SKEW_MS) // 1000


def is_own_receipt(receipt: Receipt, order: Order) -> bool:
    if receipt.created_ms is None or receipt.created_ms // 1000 != order.created_ms // 1000:
        return False
    payment_id = receipt.sender, receipt.reference
    return payment_id == order.id or compute_order_key(payment_id, receipt.created_ms) == order.compute_key()


@dataclass(frozen=True)
class EvidenceReader:
    session: Session
    reader: Reader

    def _fetch_answers(self, node: Node, orders: Sequence[Order]) -> list[Answer]:
        """After HTTP status 413 the requests are halved (K13)."""
        nodes, answers = self.session.nodes, list[Answer]()
        while len(answers) < len(orders):
            limit = min(MAX_LOOKUPS, (nodes.health[node.url].max_body_size - LIST_HEADER.size) // ORDER_RECORD.size)
            part = orders[len(answers) : len(answers) + limit]
            records = [ORDER_RECORD.pack(*order.id, order.created_ms) for order in part]
            body = encode_records(b"QLOR", self.session.chain.chain_id, 0, records)
            try:
                answers += self.verify_answer(node, part, node.post_lookup("orders/lookup", {"proof": "true"}, body))
            except ApiError as error:
                if not nodes.lower_body_limit(node.url, error, len(body)):
                    raise
        return answers

    def complete_answers(
        self, node: Node, orders: Sequence[Order], answers: list[Answer], progress: ProofProgress
    ) -> list[Answer]:
        """Request the proofs that `answers` lack. An answer has those of only a few blocks (K17)."""
        previous_count = math.inf
        while True:
            if progress.answers:
                answers = [progress.answers.get(order, answer) for order, answer in zip(orders, answers, strict=True)]
            indexes = [
                index
                for index, (claim, evidence) in enumerate(answers)
                if not evidence.is_final() and (claim.state in PROVABLE_STATES or claim.state == UNKNOWN)
            ]
            if not 0 < len(indexes) < previous_count:
                break
            previous_count = len(indexes)
            for index, answer in zip(indexes, self._fetch_answers(node, [orders[i] for i in indexes]), strict=True):
                answers[index] = answer
                if answer[1].is_final():
                    progress.answers[orders[index]] = answer
        for index in indexes:
            if answers[index][0].state != UNKNOWN:
                raise VerificationError(f"the result of reference {orders[index].id[1].hex()} has no proof")
        return answers

    def verify_answer(self, node: Node, orders: Sequence[Order], data: bytes) -> list[Answer]:
        """Fail if any proof is invalid, or concerns another order than its result. The proving heads are durable."""
        results = decode_results(self.session.chain.chain_id, len(orders), data)
        receipts: dict[tuple[int, int], tuple[Receipt, float]] = {}
        absences: list[tuple[Callable[[bytes], bool], float]] = []
        for certified, proof in results.blocks:
            header, last_second = self._verify_header(node, certified)
            if proof.compute_root() != header.receipts_root:
                raise VerificationError(f"the receipts do not match the receipts_root of height {header.height}")
            for index, record, _ in proof.receipts:
                receipt = Receipt.decode_record(header.height, index, header.time_ms, record)
                receipts[header.height, index] = receipt, last_second
        for certified, absence in results.absences:
            header, last_second = self._verify_header(node, certified)
            if not isinstance(absence, AbsenceProof):
                keys = frozenset(self.reader.verify_read(node, absence, header.write_set_digest).by_type[ABSENCE])
                absences.append((keys.__contains__, last_second))
            elif absence.compute_digest() == header.write_set_digest:
                absences.append((absence.is_absent, last_second))
            else:
                raise VerificationError(f"the proof of absence does not match block {header.height}")
        answers = [(claim, Evidence()) for claim in results.claims]
        for order, (claim, evidence) in zip(orders, answers, strict=True):
            second = order.created_ms // 1000
            if claim.state in RECEIPT_STATES and (proved := receipts.get((claim.height, claim.receipt_index))):
                evidence.receipt, last_second = proved
                if second > last_second or not is_own_receipt(evidence.receipt, order):
                    position = f"{claim.height}-{claim.receipt_index}"
                    raise VerificationError(f"receipt {position} is not that of reference {order.id[1].hex()}")
            elif claim.state == EXPIRED:
                key = order.compute_key()
                evidence.is_absent = any(second <= limit and is_absent(key) for is_absent, limit in absences)
        for result_index, height, index in results.other_receipts:
            order, (claim, evidence) = orders[result_index], answers[result_index]
            # An order whose own proof is missing is looked up again.
            if evidence.is_final() or claim.state not in PROVABLE_STATES:
                proved = receipts.get((height, index))
                other = proved[0] if proved else self.reader.fetch_readable_receipts(node, height).get_receipt(index)
                if not other.is_result_of(order.id):
                    raise VerificationError(f"receipt {height}-{index} is no result of reference {order.id[1].hex()}")
                evidence.other_receipt, evidence.precedes_upgrade = other, self._precedes_upgrade(order)
                self.session.state.save_head(height)
        return answers

    def _verify_header(self, node: Node, certified: CertifiedHeader) -> tuple[VerifiedHeader, float]:
        """Also return the latest second that the block can decide (K18).

        Former keys can forge an old block with any time, but not the end of its epoch.
        """
        chain, epoch = self.session.chain, certified.header.membership_epoch
        header = self.session.headers.verify_header(node, certified)
        self.session.state.save_head(header.height)
        if epoch == chain.get_latest_epoch():
            return header, math.inf
        return header, compute_last_second(chain.get_transition(epoch).certified.header.time_ms)

    def _precedes_upgrade(self, order: Order) -> bool:
        """Whether an earlier rule version may have paid `order` (O7)."""
        if not self.session.chain.has_order_rules():
            return True
        upgrade = self.session.chain.upgrade_header
        return upgrade is not None and order.created_ms // 1000 <= compute_last_second(upgrade.time_ms)
