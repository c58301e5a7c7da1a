"""Fetches accounts and receipts, and returns only what their proofs establish."""

import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, wait
from dataclasses import dataclass
from functools import partial
from itertools import groupby

from .chain import VerifiedHeader
from .commitments import (
    ACCOUNTS_TAG,
    SALTED,
    ReceiptScheme,
    compute_receipts_root,
    compute_state_root,
    open_proof,
    open_receipt_proof,
)
from .errors import ApiError, VerificationError
from .hedging import DOWNLOAD, READ, RequestKind
from .locks import KeyedLocks
from .proofs import ReceiptsProof, decode_own_receipts
from .read_certificates import Facts, ReadCertificate, decode_certificate
from .records import (
    ACCOUNT,
    BANKING_RECORD,
    CREDIT_RECORD_TYPE,
    KINDS,
    RECEIPT,
    RECEIPT_PARTIES,
    Account,
    Credit,
    Receipt,
    has_credit,
)
from .schema import MerkleProof, ReceiptPosition, TransactionStatus
from .session import Session
from .state_pages import HOLDS_TAG, AccountView, SlotProof, SupplyView
from .transport import Node, decode_records

# Above this many receipts of one block, the whole list is fetched instead of a proof for each.
MAX_SINGLE_PROOFS = 8
# Hashing this many receipts takes about as long as one request.
RECEIPTS_PER_REQUEST = 400
MAX_CACHED_BLOCKS = 2
# How many headers, and how many blocks' receipts, a reader that is behind requests at once (K15).
HEADER_WINDOW_SIZE = 32
BLOCK_WINDOW_SIZE = 4
RECEIPT_KIND_OFFSET = 48


def decode_proof(proof: MerkleProof) -> tuple[int, bytes, list[bytes]]:
    return proof.record_count, bytes.fromhex(proof.group), [bytes.fromhex(sibling) for sibling in proof.siblings]


def open_banking_record(state: SupplyView, slot: SlotProof, record_type: int, subject: int) -> tuple[int, int, int]:
    """Return the two amounts and the expiry time in the record of the account or asset `subject` (V54)."""
    record, holds_root = open_proof(HOLDS_TAG, BANKING_RECORD.size, slot.slot_index, *decode_proof(slot.proof))
    actual_subject, first_amount, second_amount, expires_ms, actual_type = BANKING_RECORD.unpack(record)
    if (holds_root, actual_type, actual_subject) != (bytes.fromhex(state.holds_root), record_type, subject):
        raise VerificationError(f"slot {slot.slot_index} is not the proved record of {subject}")
    return first_amount, second_amount, expires_ms


def open_credit(account: int, view: AccountView, state_root: bytes) -> Credit:
    if view.proof is None or (proof := view.proof.credit) is None or proof.state.compute_root() != state_root:
        raise VerificationError(f"the credit of account {account} has no proof at height {view.height}")
    return Credit(*open_banking_record(proof.state, proof.slot, CREDIT_RECORD_TYPE, account))


def needs_whole_list(positions: Sequence[ReceiptPosition]) -> bool:
    """Whether to prove these receipts of one block from its whole list, whose length the highest index estimates."""
    is_cheaper = max(position.index for position in positions) < RECEIPTS_PER_REQUEST * (len(positions) - 1)
    # The release of a hold has an id that starts with zeros. It is no transaction, so no lookup finds it.
    return is_cheaper or len(positions) > MAX_SINGLE_PROOFS or any(item.id.startswith("0" * 16) for item in positions)


@dataclass(frozen=True, slots=True)
class AccountAbsence:
    """Proved: at `height` every id is below `account_count`."""

    height: int
    account_count: int


class BlockReceipts:
    """The verified receipts of one block."""

    def __init__(self, header: VerifiedHeader, scheme: ReceiptScheme, records: bytes) -> None:
        if compute_receipts_root(scheme, records) != header.receipts_root:
            raise VerificationError(f"the receipts do not match the receipts_root of height {header.height}")
        self._header, self._records = header, records
        self.receipt_count = len(records) // RECEIPT.size

    def get_id(self, index: int) -> bytes:
        return self._records[index * RECEIPT.size : index * RECEIPT.size + 32]

    def get_receipt(self, index: int) -> Receipt:
        if not 0 <= index < self.receipt_count:
            raise VerificationError(f"block {self._header.height} has no receipt at index {index}")
        record = self._records[index * RECEIPT.size : (index + 1) * RECEIPT.size]
        return Receipt.decode_record(self._header.height, index, self._header.time_ms, record)

    def collect_accounts(self) -> set[int]:
        """Return every account for which `select_receipts` can return a receipt."""
        return {account for pair in RECEIPT_PARTIES.iter_unpack(self._records) for account in pair}

    def select_receipts(self, accounts: frozenset[int]) -> list[Receipt]:
        """Return the receipts that involve `accounts`, or all if it is empty. Decode no other."""
        if not accounts:
            return [self.get_receipt(index) for index in range(self.receipt_count)]
        parties = enumerate(RECEIPT_PARTIES.iter_unpack(self._records))
        receipts = (self.get_receipt(index) for index, pair in parties if not accounts.isdisjoint(pair))
        return [receipt for receipt in receipts if receipt.involves_accounts(accounts)]

    def iterate_member_receipts(self, accounts: set[int]) -> Iterator[Receipt]:
        """Yield the receipts that name one of `accounts`, which may grow meanwhile, or add an account to any member."""
        kinds = {code for code, kind in KINDS.items() if kind in ("open_member_account", "join_member")}
        for index, pair in enumerate(RECEIPT_PARTIES.iter_unpack(self._records)):
            if not accounts.isdisjoint(pair) or self._records[index * RECEIPT.size + RECEIPT_KIND_OFFSET] in kinds:
                yield self.get_receipt(index)


class OwnReceipts:
    """The verified receipts of one block that a member's token may read. The node may have omitted some."""

    def __init__(self, header: VerifiedHeader, proof: ReceiptsProof) -> None:
        if proof.receipts and proof.compute_root() != header.receipts_root:
            raise VerificationError(f"the receipts do not match the receipts_root of height {header.height}")
        self._header, self._records = header, {index: record for index, record, _ in proof.receipts}

    def get_receipt(self, index: int) -> Receipt:
        if (record := self._records.get(index)) is None:
            raise VerificationError(f"the node omits receipt {index} of block {self._header.height}")
        return Receipt.decode_record(self._header.height, index, self._header.time_ms, record)

    def select_receipts(self, accounts: frozenset[int]) -> list[Receipt]:
        return [receipt for receipt in map(self.get_receipt, self._records) if receipt.involves_accounts(accounts)]


class Reader:
    def __init__(self, session: Session) -> None:
        self._session, self._headers, self._chain = session, session.headers, session.chain
        # Keyed by header, so that a list is never returned for another header of its height.
        self._blocks: dict[VerifiedHeader, BlockReceipts] = {}
        self._lock, self._fetch_locks = threading.Lock(), KeyedLocks()

    def fetch_account(self, node: Node, account: int) -> Account | AccountAbsence:
        # Ids are consecutive, and the proof of account 0 commits to their count.
        for proved_id in dict.fromkeys([account, 0]):
            try:
                view = node.fetch_json(f"accounts/{proved_id}", {"proof": "true"}, AccountView)
                break
            except ApiError as error:
                if error.code != "not_found":
                    raise
        else:
            raise VerificationError(f"the node denies account {account} without a proof")
        node.check_min_height(view.height)
        # Only the account needs the read barrier, not its header.
        node = node.replace_min_height(node.min_height)
        if view.proof is None:
            return self._open_certified_account(node, account, view)
        record, accounts_root = open_proof(ACCOUNTS_TAG, ACCOUNT.size, proved_id, *decode_proof(view.proof.accounts))
        state_root = compute_state_root(view.height, accounts_root, bytes.fromhex(view.proof.window_root))
        if state_root != self._headers.fetch_header(node, view.height).state_root:
            raise VerificationError(f"account {proved_id} does not match the state_root of height {view.height}")
        if proved_id == account:
            credit = open_credit(account, view, state_root) if has_credit(record) else None
            return Account.decode_record(account, view.height, record, int(view.held) if view.held else None, credit)
        if account < view.proof.accounts.record_count:
            raise VerificationError(f"the node denies account {account}, which exists at height {view.height}")
        return AccountAbsence(view.height, view.proof.accounts.record_count)

    def _open_certified_account(self, node: Node, account: int, view: AccountView) -> Account:
        if view.certificate is None:
            raise VerificationError(f"account {account} has neither a proof nor a read certificate")
        facts = self.verify_state(node, view.certificate, view.height)
        record, credit = facts.find_account(account), facts.find_banking_record(CREDIT_RECORD_TYPE, account)
        if record is None or has_credit(record) != (credit is not None):
            raise VerificationError(f"the read certificate does not cover account {account} and its credit")
        held = int(view.held) if view.held else None
        return Account.decode_record(account, view.height, record, held, Credit(*credit) if credit else None)

    def verify_state(self, node: Node, certificate: str, height: int) -> Facts:
        """Return what a read certificate in hexadecimal shows about the state at `height`."""
        node.check_min_height(height)
        state_root = self._headers.fetch_header(node, height).state_root
        return self.verify_read(node, decode_certificate(certificate), state_root)

    def verify_read(self, node: Node, certificate: ReadCertificate, root: bytes) -> Facts:
        if certificate.epoch > self._chain.get_latest_epoch():
            self._headers.fetch_latest_header(node)
        return certificate.verify_facts(self._chain.chain_id, root, self._chain.get_latest_membership())

    def get_receipt_range(self, height: int, indexes: range) -> list[Receipt]:
        """Ask any node, and wait up to the timeout for `height` to be finalized."""

        def fetch_range(node: Node) -> list[Receipt]:
            return list(map(self.fetch_readable_receipts(node, height).get_receipt, indexes))

        self.get_header(height)
        return self._session.run_call(DOWNLOAD, fetch_range)

    def fetch_readable_receipts(self, node: Node, height: int) -> BlockReceipts | OwnReceipts:
        try:
            return self.fetch_block_receipts(node, height)
        except ApiError as error:
            if error.code != "forbidden":
                raise
        data = node.fetch_bytes(f"blocks/{height}/receipts", {"min_height": height, "own": "true"})
        return OwnReceipts(self._headers.fetch_header(node, height), decode_own_receipts(data))

    def wait_for_block(self, height: int) -> int:
        """Return the height of the head, once that is at least `height`."""
        if height > self._chain.head.height:
            # The latest header also shows how many further blocks are final.
            kind = RequestKind.from_block_interval(self._session.nodes.block_interval_s)
            self._session.run_call(kind, partial(self._fetch_head_through, height))
        return self._chain.head.height

    def get_block_receipts(self, height: int) -> BlockReceipts:
        """Ask any node, and wait up to the timeout for `height` to be finalized."""
        nodes = self._session.nodes
        self.get_header(height)
        nodes.verified_height = max(nodes.verified_height, height)
        return self._session.run_call(DOWNLOAD, partial(self.fetch_block_receipts, height=height))

    def iterate_blocks(self, first_height: int, last_height: int | None) -> Iterator[tuple[int, BlockReceipts]]:
        """Yield each height with its receipts. No request is open while the consumer runs, except after an error."""
        workers = self._session.nodes.workers
        while last_height is None or first_height <= last_height:
            self.wait_for_block(first_height)
            end_height = min(self._chain.head.height, self._chain.head.height if last_height is None else last_height)
            heights = range(first_height, end_height + 1)
            if heights and not self._chain.get_header(first_height):
                futures = [workers.submit_task(partial(self.get_header, item)) for item in heights[:HEADER_WINDOW_SIZE]]
                wait(futures)
                futures[0].result()
            window = heights[:BLOCK_WINDOW_SIZE]
            downloads = [workers.submit_task(partial(self.get_block_receipts, height)) for height in window]
            wait(downloads, return_when=FIRST_EXCEPTION)
            for height, download in zip(window, downloads, strict=True):
                workers.check_process()
                yield height, download.result()
            first_height += len(window)

    def _fetch_head_through(self, height: int, node: Node) -> None:
        with self._fetch_locks.hold_lock(node, height):
            if self._chain.head.height < height:
                self._headers.fetch_latest_header(node.replace_min_height(max(height, node.min_height)))

    def get_header(self, height: int) -> VerifiedHeader:
        interval_s = self._session.nodes.block_interval_s
        kind = RequestKind.from_block_interval(interval_s) if height > self._chain.head.height else READ
        return self._session.run_call(kind, partial(self._headers.fetch_header, height=height))

    def fetch_block_receipts(self, node: Node, height: int) -> BlockReceipts:
        header = self._headers.fetch_header(node, height)
        if (block := self._blocks.get(header)) is not None:
            return block
        with self._fetch_locks.hold_lock(node, height):
            if (block := self._blocks.get(header)) is not None:
                return block
            data = node.fetch_bytes(f"blocks/{height}/receipts", {"min_height": height})
            block = BlockReceipts(header, *decode_records(b"QLRC", self._chain.chain_id, RECEIPT.size, data))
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
            if needs_whole_list(group) or self._chain.get_header(height) in self._blocks:
                block = self.fetch_readable_receipts(node, height)
                receipts += (block.get_receipt(position.index) for position in group)
            else:
                receipts += (self._fetch_single_receipt(node, position) for position in group)
        for position, receipt in zip(positions, receipts, strict=True):
            if receipt.id != bytes.fromhex(position.id):
                raise VerificationError(f"receipt {position.height}-{position.index} is not that of {position.id}")
        return receipts

    def fetch_own_receipt(self, node: Node, transaction_id: bytes, claim: ReceiptPosition) -> Receipt:
        return self.fetch_receipts(node, [ReceiptPosition(transaction_id.hex(), claim.height, claim.index)])[0]

    def _fetch_single_receipt(self, node: Node, position: ReceiptPosition) -> Receipt:
        header = self._headers.fetch_header(node, position.height)
        query: dict[str, int | str] = {"proof": "true", "min_height": header.height}
        status = node.fetch_json(f"transactions/{position.id}", query, TransactionStatus)
        if status.proof is None:
            raise VerificationError(f"the response for transaction {position.id} has no proof")
        return self.open_receipt(node, header.height, position.index, status.proof)

    def open_receipt(self, node: Node, height: int, index: int, proof: MerkleProof) -> Receipt:
        header = self._headers.fetch_header(node, height)
        opening = bytes.fromhex(proof.opening or "")
        if proof.salt:
            opening = ReceiptScheme(SALTED, bytes.fromhex(proof.salt)).build_opening(index)
        record, receipts_root = open_receipt_proof(opening, index, *decode_proof(proof))
        if receipts_root != header.receipts_root:
            raise VerificationError(f"the receipt does not match the receipts_root of height {height}")
        return Receipt.decode_record(height, index, header.time_ms, record)
