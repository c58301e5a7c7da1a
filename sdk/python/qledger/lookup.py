"""Lookups of orders, references, ids and holds. One node's proof decides each, and no denial proves anything (K17)."""

import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from .actions import EncodedAction
from .commitments import open_proof
from .errors import NODE_ERRORS, ApiError, UnavailableError, VerificationError
from .evidence import Answer, EvidenceReader, ProofProgress
from .hedging import DOWNLOAD, MAX_FANOUT, READ
from .outcomes import Evidence
from .proofs import FORBIDDEN, PENDING, REFUSED, UNKNOWN, USED_REFERENCE, Claim
from .read_certificates import SLOT
from .reader import BlockReceipts, OwnReceipts, Reader, decode_proof
from .records import EXPIRY_CAUSE, HOLD, KINDS, Receipt
from .schema import U32, U63, MerkleProof, ReceiptPosition, TransactionStatus, decode_json
from .session import Session
from .state_pages import HOLDS_TAG, RECORD_SIZE, SupplyView
from .transactions import Order, PaymentId, Transaction
from .transport import Node, encode_records

# A longer lookup is a download.
MAX_READ_LOOKUPS = 16

K = TypeVar("K")
T = TypeVar("T")


class PaymentStatus(msgspec.Struct, rename={"sender": "from"}):
    sender: int
    reference: str
    receipt: ReceiptPosition | None
    release: ReceiptPosition | None = None
    later_release: ReceiptPosition | None = None


class PaymentList(msgspec.Struct):
    payments: list[PaymentStatus]


class SlotView(msgspec.Struct):
    slot_index: U32 = 0
    proof: MerkleProof | None = None


class SlotList(msgspec.Struct):
    state: SupplyView | None
    slots: tuple[SlotView | None]
    height: U63 = 0
    certificates: list[str] = []


class HoldView(msgspec.Struct):
    released_height: U63 | None = None


class HoldStatus(msgspec.Struct):
    view: HoldView | None = None


def list_release_receipts(block: BlockReceipts | OwnReceipts, release: Receipt) -> list[Receipt]:
    """Return `release`, and then the post or void that caused it."""
    return [release] if release.detail == EXPIRY_CAUSE else [release, block.get_receipt(release.index + 1)]


def post_payment_ids(
    node: Node, path: str, ids: Sequence[PaymentId], schema: type[T], created_ms: int | None = None
) -> T:
    time_field = {} if created_ms is None else {"created_ms": created_ms}
    body = msgspec.json.encode(
        [{"from": sender, "reference": reference.hex(), **time_field} for sender, reference in ids]
    )
    return decode_json(node.post_lookup(path, {}, body, "application/json"), schema)


def fetch_statuses(node: Node, ids: Sequence[PaymentId], created_ms: int | None = None) -> list[PaymentStatus]:
    statuses = post_payment_ids(node, "payments/lookup", ids, PaymentList, created_ms).payments
    if [(status.sender, bytes.fromhex(status.reference)) for status in statuses] != list(ids):
        raise VerificationError("the senders and references of the response differ from the request's")
    return statuses


@dataclass(frozen=True)
class Lookup:
    session: Session
    reader: Reader
    evidence: EvidenceReader

    def _search_nodes(
        self,
        keys: Sequence[K],
        fetch_values: Callable[[Node, list[K]], Sequence[T | None]],
        is_final: Callable[[T], bool] = lambda _: True,
    ) -> list[T | None]:
        """Ask one node, and then every node for the keys without a final value, until K4 ends the wait."""
        values: list[T | None] = [None] * len(keys)
        open_indexes, lock = set(range(len(keys))), threading.Lock()

        def ask_node(node: Node) -> None:
            with lock:
                indexes = sorted(open_indexes)
            found = fetch_values(node, [keys[index] for index in indexes]) if indexes else []
            with lock:
                for index, value in zip(indexes, found, strict=True):
                    if value is not None and index in open_indexes:
                        values[index] = value if is_final(value) else values[index] or value
                        if is_final(value):
                            open_indexes.remove(index)

        kind = READ if len(keys) <= MAX_READ_LOOKUPS else DOWNLOAD
        if keys:
            self.session.run_call(kind, ask_node)
        if open_indexes and len(self.session.nodes.urls) > 1:
            self.session.ask_every_node(kind, ask_node, lambda: not open_indexes)
        return list(values)

    def find_evidence(self, orders: Sequence[Order]) -> list[Evidence]:
        progress = ProofProgress()

        def fetch_evidence(node: Node, part: list[Order]) -> list[Evidence]:
            answers = self.evidence.complete_answers(node, part, [(Claim(UNKNOWN), Evidence())] * len(part), progress)
            return [evidence for _, evidence in answers]

        values = progress.run_step(lambda: self._search_nodes(orders, fetch_evidence, Evidence.is_final))
        return [found or Evidence() for found in values]

    def _fetch_leg_answers(self, node: Node, orders: Sequence[Order], unit: Sequence[Transaction]) -> list[Answer]:
        """A member's token cannot look a foreign leg up, but gets its result for the signed `unit` (PR3)."""
        answers = [(Claim(UNKNOWN), Evidence())] * len(orders)
        answers = self.evidence.complete_answers(node, orders, answers, ProofProgress())
        indexes = [index for index, (claim, _) in enumerate(answers) if claim[:2] == (REFUSED, FORBIDDEN)]
        if not indexes or not all(map(Transaction.is_current, unit)):
            return answers
        body = encode_records(b"QLTX", self.session.chain.chain_id, 0, [row.data for row in unit])
        data = node.fetch_bytes("transactions/batch", {"wait_ms": 0, "proof": "true"}, body)
        unit_orders = [row.decode_order() for row in unit]
        unit_answers = dict(zip(unit_orders, self.evidence.verify_answer(node, unit_orders, data), strict=True))
        for index in indexes:
            claim, evidence = unit_answers[orders[index]]
            # Only an open order gets this refusal (V44).
            answers[index] = Claim(PENDING) if claim[:2] == (REFUSED, USED_REFERENCE) else claim, evidence
        return answers

    def poll_legs(self, orders: Sequence[Order], unit: Sequence[Transaction], min_height: int) -> list[Evidence | None]:
        """Ask every node. None stands for a leg that all of them report as pending at `min_height` or later.

        The block at `min_height` has cancelled another leg, so no node admits the group in `unit`.
        """
        answers_by_url: dict[str, list[Answer]] = {}

        def fetch_answers(node: Node) -> None:
            node = node.replace_min_height(max(node.min_height, min_height))
            answers_by_url[node.url] = self._fetch_leg_answers(node, orders, unit)

        self.session.ask_every_node(DOWNLOAD, fetch_answers, lambda: False)
        responses = list(answers_by_url.values())
        is_complete = len(responses) >= min(len(self.session.nodes.urls), MAX_FANOUT)

        def select_evidence(index: int) -> Evidence | None:
            answers = [response[index] for response in responses]
            is_pending = is_complete and all(claim.state == PENDING for claim, _ in answers)
            return next((found for _, found in answers if found.is_final()), None if is_pending else Evidence())

        return list(map(select_evidence, range(len(orders))))

    def find_reference(self, payment_id: PaymentId) -> Receipt | None:
        """Return a result of any rule version and creation time: a settlement, if a node supplies one."""

        def fetch_result(node: Node, ids: list[PaymentId]) -> list[Receipt | None]:
            if (position := fetch_statuses(node, ids)[0].receipt) is None:
                return [None]
            if not (receipt := self.reader.fetch_receipts(node, [position])[0]).is_result_of(payment_id):
                raise VerificationError(f"receipt {position.height}-{position.index} is not the payment's result")
            return [receipt]

        return self._search_nodes([payment_id], fetch_result, Receipt.is_settlement)[0]

    def find_receipt(self, transaction_id: bytes) -> Receipt | None:
        def fetch_receipt(node: Node, _: object) -> list[Receipt | None]:
            status = node.fetch_json(f"transactions/{transaction_id.hex()}", {}, TransactionStatus)
            return [self.reader.fetch_own_receipt(node, transaction_id, status.receipt) if status.receipt else None]

        return self._search_nodes([transaction_id], fetch_receipt)[0]

    def find_release(self, hold_id: PaymentId, action: EncodedAction) -> list[Receipt]:
        """Return the last release of the hold that `action` posts or voids, and then its cause (W9).

        An empty list proves nothing.
        """

        def is_equal(release: list[Receipt]) -> bool:
            return any((receipt.kind, receipt.amount) == (KINDS[action.kind], action.value) for receipt in release)

        def fetch_release(node: Node, _: object) -> list[list[Receipt] | None]:
            status = fetch_statuses(node, [hold_id])[0]
            first, later = (self._fetch_release(node, hold_id, item) for item in (status.release, status.later_release))
            # Several holds had the reference, so an unequal release may be that of another hold.
            is_ambiguous = first and later and later != first and not is_equal(later)
            return [[] if is_ambiguous else later or first]

        try:
            return self._search_nodes([hold_id], fetch_release, lambda found: not found or is_equal(found))[0] or []
        except (*NODE_ERRORS, UnavailableError):
            return []

    def find_hold_state(self, hold: Receipt) -> list[Receipt] | None:
        """Like `find_release`, but an empty list proves that `hold` is open. None if no node proves either (W1)."""

        def fetch_state(node: Node, _: object) -> list[list[Receipt] | None]:
            try:
                if self._has_open_slot(node, hold):
                    return [[]]
            except ApiError as error:
                if error.code != "forbidden":
                    raise
                return [self._fetch_payee_release(node, hold)]
            # The first request needs no block of the hold, but gives the reference's earliest release.
            hold_id = hold.sender, hold.reference
            position = fetch_statuses(node, [hold_id])[0].release
            if position and (position.height, position.index) < (hold.height, hold.index):
                position = fetch_statuses(node, [hold_id], hold.created_ms)[0].release
            release = self._fetch_release(node, hold_id, position)
            return [release if release and release[0].is_release_of(hold) else None]

        return self._search_nodes([hold], fetch_state)[0]

    def _fetch_payee_release(self, node: Node, hold: Receipt) -> list[Receipt] | None:
        """A payee's member token cannot look the sender's reference up, but reads the hold by its id (PR2)."""
        view = node.fetch_json(f"transactions/{hold.id.hex()}", {}, HoldStatus).view
        if view is None or view.released_height is None:
            return None
        block = self.reader.fetch_readable_receipts(node, view.released_height)
        for receipt in block.select_receipts(frozenset([hold.sender])):
            if receipt.is_release_of(hold):
                return list_release_receipts(block, receipt)
        raise VerificationError(f"block {view.released_height} has no release of hold {hold.id.hex()}")

    def _has_open_slot(self, node: Node, hold: Receipt) -> bool:
        answer = post_payment_ids(node, "slots/lookup", [(hold.sender, hold.reference)], SlotList)
        expected = hold.sender, hold.recipient, hold.reference, hold.amount
        if answer.certificates:
            facts = self.reader.verify_state(node, answer.certificates[0], answer.height)
            return expected in map(HOLD.unpack, facts.by_type[SLOT])
        if (state := answer.state) is None or (slot := answer.slots[0]) is None or slot.proof is None:
            return False
        node.check_min_height(state.height)
        record, holds_root = open_proof(HOLDS_TAG, RECORD_SIZE, slot.slot_index, *decode_proof(slot.proof))
        state_root = self.session.headers.fetch_header(node, state.height).state_root
        if holds_root != bytes.fromhex(state.holds_root) or state.compute_root() != state_root:
            raise VerificationError(f"the slot does not match the state_root of height {state.height}")
        return HOLD.unpack(record) == expected

    def _fetch_release(self, node: Node, hold_id: PaymentId, position: ReceiptPosition | None) -> list[Receipt] | None:
        if position is None:
            return None
        block = self.reader.fetch_readable_receipts(node, position.height)
        release = block.get_receipt(position.index)
        if (release.kind, release.sender, release.reference) != ("release", *hold_id):
            raise VerificationError(f"receipt {release.height}-{release.index} is not the release of the hold")
        return list_release_receipts(block, release)
