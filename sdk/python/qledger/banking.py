"""Message hashes, the links of returns (O15 and O16 of spec/payments.md), and verified reads of both."""

import struct
from dataclasses import dataclass
from functools import partial

from .actions import MESSAGE_HASH_SIZE, NO_MESSAGE, RETURN_INDEX_BITS, Transfer
from .arguments import check_bytes, check_integer
from .commitments import compute_hash
from .errors import VerificationError
from .hedging import DOWNLOAD, READ
from .reader import Reader
from .records import Receipt
from .schema import ProvedReceipt, SignedPayment
from .session import Session
from .transactions import BODY, BODY_VERSION, Transaction
from .transport import Node

KIND_CODES = {"transfer": 1, "hold": 11}


def compute_message_hash(salt: bytes, message: bytes) -> bytes:
    """`salt` is 32 random bytes. Keep it with the message, and give the same hash in every retry."""
    return compute_hash(0x37, check_bytes("salt", salt, 32) + message)[:MESSAGE_HASH_SIZE]


def compute_leg_reference(message_hash: bytes, created_ms: int) -> bytes:
    """Return the reference by which a leg of this creation time commits to a message."""
    time = struct.pack("<Q", check_integer("created_ms", created_ms, 64))
    return compute_hash(0x38, check_bytes("message_hash", message_hash, MESSAGE_HASH_SIZE) + time)[:16]


def build_return(payment: Receipt, amount: int, message_hash: bytes = NO_MESSAGE) -> Transfer:
    """Return the action for `payment.recipient` to send. The caller bounds the sum of a payment's returns."""
    if payment.kind not in ("transfer", "post", "leg") or payment.reason:
        raise ValueError(f"receipt {payment.id.hex()} is no settled transfer, post or leg, so it paid nothing")
    if amount > payment.amount:
        raise ValueError(f"amount is {amount}, but {payment.id.hex()} paid only {payment.amount}")
    return Transfer(payment.sender, amount, message_hash, (payment.height, payment.index))


@dataclass(frozen=True, slots=True)
class Annotations:
    """The fields of a transfer's or a hold's body that its receipt omits."""

    message_hash: bytes | None = None
    # The height and index of the payment that it returns.
    returns: tuple[int, int] | None = None


def rebuild_body(receipt: Receipt, fields: SignedPayment) -> bytes:
    word = fields.returns.height << RETURN_INDEX_BITS | fields.returns.index if fields.returns else fields.expires_ms
    target = struct.pack("<IQ", receipt.recipient or 0, word % 2**64) + bytes.fromhex(fields.message_hash)
    head = BODY_VERSION, KIND_CODES[receipt.kind], 0, receipt.sender, receipt.amount, receipt.created_ms
    return BODY.pack(*head, fields.deadline_ms, receipt.reference, bytes.fromhex(fields.key), target)


@dataclass(frozen=True)
class BankingReader:
    session: Session
    reader: Reader

    def get_receipt(self, height: int, index: int) -> Receipt:
        def fetch_receipt(node: Node) -> Receipt:
            answer = node.fetch_json(f"blocks/{height}/receipts/{index}", {"min_height": height}, ProvedReceipt)
            return self.reader.open_receipt(node, height, index, answer.proof)

        self.reader.get_header(check_integer("height", height, 63))
        check_integer("index", index, 32)
        return self.session.run_call(READ, fetch_receipt)

    def get_annotations(self, receipt: Receipt) -> Annotations:
        if receipt.kind not in KIND_CODES or receipt.created_ms is None:
            return Annotations()
        return self.session.run_call(DOWNLOAD, partial(self._fetch_annotations, receipt))

    def _fetch_annotations(self, receipt: Receipt, node: Node) -> Annotations:
        """The receipt's id is the hash of its body, so the fields need no other proof."""
        query: dict[str, int | str] = {"min_height": receipt.height, "transaction": "true"}
        path = f"blocks/{receipt.height}/receipts/{receipt.index}"
        fields = node.fetch_json(path, query, ProvedReceipt).transaction
        body = rebuild_body(receipt, fields) if fields else bytes(BODY.size)
        if Transaction(self.session.chain.chain_id, body + bytes(64)).id != receipt.id:
            raise VerificationError(f"the transaction of receipt {receipt.id.hex()} does not have that id")
        word, message_hash = int.from_bytes(body[84:92], "little"), body[92:]
        returns = divmod(word, 1 << RETURN_INDEX_BITS) if receipt.kind == "transfer" and word else None
        return Annotations(message_hash if message_hash != NO_MESSAGE else None, returns)

    def get_returned_payment(self, receipt: Receipt) -> Receipt:
        if (position := self.get_annotations(receipt).returns) is None or receipt.reason:
            raise ValueError(f"receipt {receipt.id.hex()} is no settled return")
        payment = self.get_receipt(*position)
        build_return(payment, receipt.amount)
        if (payment.sender, payment.recipient) != (receipt.recipient, receipt.sender):
            raise ValueError(f"{payment.id.hex()} was not paid by the return's recipient to its sender")
        return payment
