"""Fetches headers, accounts and receipts from one node, and returns only what their proofs establish."""

import threading
from collections.abc import Sequence
from itertools import groupby

from .chain import VerifiedChain, VerifiedHeader
from .commitments import ACCOUNTS_TAG, RECEIPTS_TAG, compute_commitment, compute_state_root, open_proof
from .errors import QledgerError, VerificationError, WrongChainError
from .records import ACCOUNT, RECEIPT, Account, Receipt
from .schema import AccountView, BlockView, MerkleProof, NodeStatus, ReceiptPosition, TransactionStatus, TransitionPage
from .transport import Node, decode_records

# Above this many receipts of one block, the whole list is fetched instead of a proof for each.
MAX_SINGLE_PROOFS = 8
MAX_CACHED_BLOCKS = 2


def open_json_proof(tag: int, record_size: int, index: int, proof: MerkleProof) -> tuple[bytes, bytes]:
    siblings = [bytes.fromhex(sibling) for sibling in proof.siblings]
    return open_proof(tag, record_size, index, proof.record_count, bytes.fromhex(proof.group), siblings)


def check_min_height(height: int, min_height: int) -> None:
    if height < min_height:
        raise VerificationError(f"the response is from height {height}, below min_height {min_height}")


class BlockReceipts:
    """The verified receipts of one block."""

    def __init__(self, header: VerifiedHeader, records: bytes) -> None:
        if compute_commitment(RECEIPTS_TAG, records, RECEIPT.size) != header.receipts_root:
            raise VerificationError(f"the receipts do not match the receipts_root of height {header.height}")
        self._header, self._records = header, records
        self.receipt_count = len(records) // RECEIPT.size

    def get_id(self, index: int) -> bytes:
        return self._records[index * RECEIPT.size : index * RECEIPT.size + 32]

    def get_receipt(self, index: int) -> Receipt:
        if index >= self.receipt_count:
            raise VerificationError(f"block {self._header.height} has no receipt at index {index}")
        record = self._records[index * RECEIPT.size : (index + 1) * RECEIPT.size]
        return Receipt.decode_record(self._header.height, index, self._header.time_ms, record)


class Reader:
    def __init__(self, chain: VerifiedChain) -> None:
        self.chain = chain
        # Keyed by header, so that a list is never returned for another header of its height.
        self._blocks: dict[VerifiedHeader, BlockReceipts] = {}
        self._lock = threading.Lock()

    def fetch_latest_header(self, node: Node) -> VerifiedHeader:
        min_height = self.chain.height
        header = self._fetch_block(node, "latest", min_height)
        check_min_height(header.height, min_height)
        return header

    def fetch_header(self, node: Node, height: int) -> VerifiedHeader:
        header = self.chain.get_header(height) or self._fetch_block(node, str(height), height)
        if header.height != height:
            raise VerificationError(f"the response is block {header.height}, expected {height}")
        return header

    def _fetch_block(self, node: Node, name: str, min_height: int) -> VerifiedHeader:
        block = node.fetch_json(f"blocks/{name}", {"min_height": min_height}, BlockView)
        try:
            return self._verify_block(node, block)
        except VerificationError:
            self._check_chain_id(node)
            raise

    def _check_chain_id(self, node: Node) -> None:
        """Explain a failed verification. A node that gives no status keeps the original error."""
        try:
            actual, expected = node.fetch_json("status", {}, NodeStatus).chain_id.lower(), self.chain.chain_id.hex()
        except QledgerError:
            return
        if actual != expected:
            raise WrongChainError(f"{node.url} serves chain {actual}, expected {expected}")

    def _verify_block(self, node: Node, block: BlockView) -> VerifiedHeader:
        if block.header is None or block.certificate is None:
            return self.chain.genesis_header
        epoch = block.header.membership_epoch
        self._fetch_transitions(node, epoch)
        header = self.chain.verify_header(block.header, block.certificate)
        # The transition records the end of the epoch, so that its membership certifies no later height.
        if self.chain.is_epoch_end(block.header):
            self._fetch_transitions(node, epoch + 1)
        self.chain.insert_header(header, epoch)
        return header

    def _fetch_transitions(self, node: Node, target_epoch: int) -> None:
        while (epoch := self.chain.get_latest_epoch()) < target_epoch:
            page = node.fetch_json("membership/transitions", {"after_epoch": epoch}, TransitionPage)
            for transition in page.transitions:
                self.chain.append_transition(transition)
            if self.chain.get_latest_epoch() == epoch:
                raise VerificationError(f"no transition follows membership epoch {epoch}")

    def fetch_account(self, node: Node, account: int) -> Account:
        min_height = self.chain.height
        view = node.fetch_json(f"accounts/{account}", {"proof": "true", "min_height": min_height}, AccountView)
        check_min_height(view.height, min_height)
        record, accounts_root = open_json_proof(ACCOUNTS_TAG, ACCOUNT.size, account, view.proof.accounts)
        state_root = compute_state_root(view.height, accounts_root, bytes.fromhex(view.proof.window_root))
        if state_root != self.fetch_header(node, view.height).state_root:
            raise VerificationError(f"account {account} does not match the state_root of height {view.height}")
        return Account(account, view.height, *ACCOUNT.unpack(record))

    def fetch_block_receipts(self, node: Node, height: int) -> BlockReceipts:
        header = self.fetch_header(node, height)
        if (block := self._blocks.get(header)) is None:
            data = node.fetch_bytes(f"blocks/{height}/receipts", {"min_height": height})
            block = BlockReceipts(header, decode_records(b"QLRC", self.chain.chain_id, RECEIPT.size, data)[1])
            with self._lock:
                self._blocks[header] = block
                if len(self._blocks) > MAX_CACHED_BLOCKS:
                    del self._blocks[next(iter(self._blocks))]
        return block

    def fetch_receipts(self, node: Node, positions: Sequence[ReceiptPosition]) -> list[Receipt]:
        """Prove the receipt at each position. Positions of one height should be adjacent."""
        receipts: list[Receipt] = []
        for height, iterator in groupby(positions, lambda position: position.height):
            group = list(iterator)
            if len(group) > MAX_SINGLE_PROOFS or self.chain.get_header(height) in self._blocks:
                block = self.fetch_block_receipts(node, height)
                receipts += (block.get_receipt(position.index) for position in group)
            else:
                receipts += (self._fetch_single_receipt(node, position) for position in group)
        for position, receipt in zip(positions, receipts, strict=True):
            if receipt.id != bytes.fromhex(position.id):
                raise VerificationError(f"receipt {position.height}-{position.index} is not that of {position.id}")
        return receipts

    def _fetch_single_receipt(self, node: Node, position: ReceiptPosition) -> Receipt:
        header = self.fetch_header(node, position.height)
        query: dict[str, int | str] = {"proof": "true", "min_height": header.height}
        status = node.fetch_json(f"transactions/{position.id}", query, TransactionStatus)
        if status.proof is None:
            raise VerificationError(f"the response for transaction {position.id} has no proof")
        record, receipts_root = open_json_proof(RECEIPTS_TAG, RECEIPT.size, position.index, status.proof)
        if receipts_root != header.receipts_root:
            raise VerificationError(f"the receipt does not match the receipts_root of height {header.height}")
        return Receipt.decode_record(header.height, position.index, header.time_ms, record)
