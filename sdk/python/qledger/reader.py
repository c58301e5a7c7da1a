"""Fetches accounts and receipts, and returns only what their proofs establish."""

import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, wait
from dataclasses import dataclass
from functools import partial
from itertools import groupby

from .chain import VerifiedHeader
from .commitments import ACCOUNTS_TAG, compute_receipts_root, compute_state_root, open_proof, open_receipt_proof
from .errors import ApiError, VerificationError
from .hedging import DOWNLOAD, READ, RequestKind
from .locks import KeyedLocks
from .records import ACCOUNT, KINDS, RECEIPT, RECEIPT_PARTIES, Account, Receipt
from .schema import AccountView, MerkleProof, ReceiptPosition, TransactionStatus
from .session import Session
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


def needs_whole_list(positions: Sequence[ReceiptPosition]) -> bool:
    """Whether to prove these receipts of one block from its whole list, whose length the highest index estimates."""
    is_cheaper = max(position.index for position in positions) < RECEIPTS_PER_REQUEST * (len(positions) - 1)
    # The release of a hold has expiry height 0. It is no transaction, so no lookup finds it.
    return is_cheaper or len(positions) > MAX_SINGLE_PROOFS or any(item.id.startswith("0" * 16) for item in positions)


@dataclass(frozen=True, slots=True)
class AccountAbsence:
    """Proved: at `height` every id is below `account_count`."""

    height: int
    account_count: int


class BlockReceipts:
    """The verified receipts of one block."""

    def __init__(self, header: VerifiedHeader, salt: bytes, records: bytes) -> None:
        if compute_receipts_root(salt, records) != header.receipts_root:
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
        record, accounts_root = open_proof(ACCOUNTS_TAG, ACCOUNT.size, proved_id, *decode_proof(view.proof.accounts))
        state_root = compute_state_root(view.height, accounts_root, bytes.fromhex(view.proof.window_root))
        if state_root != self._headers.fetch_header(node, view.height).state_root:
            raise VerificationError(f"account {proved_id} does not match the state_root of height {view.height}")
        if proved_id == account:
            return Account.decode_record(account, view.height, record, int(view.held) if view.held else None)
        if account < view.proof.accounts.record_count:
            raise VerificationError(f"the node denies account {account}, which exists at height {view.height}")
        return AccountAbsence(view.height, view.proof.accounts.record_count)

    def get_block_receipts(self, height: int) -> BlockReceipts:
        """Ask any node, and wait up to the timeout for `height` to be finalized."""
        nodes = self._session.nodes
        self._get_header(height)
        nodes.verified_height = max(nodes.verified_height, height)
        return self._session.run_call(DOWNLOAD, partial(self.fetch_block_receipts, height=height))

    def iterate_blocks(self, first_height: int, last_height: int | None) -> Iterator[tuple[int, BlockReceipts]]:
        """Yield each height with its receipts. No request is open while the consumer runs, except after an error."""
        session, workers = self._session, self._session.nodes.workers
        while last_height is None or first_height <= last_height:
            if first_height > self._chain.head.height:
                # The latest header also shows how many further blocks are final.
                kind = RequestKind.from_block_interval(session.nodes.block_interval_s)
                session.run_call(kind, partial(self._fetch_head_through, first_height))
            end_height = min(self._chain.head.height, self._chain.head.height if last_height is None else last_height)
            heights = range(first_height, end_height + 1)
            if heights and not self._chain.get_header(first_height):
                futures = [
                    workers.submit_task(partial(self._get_header, item)) for item in heights[:HEADER_WINDOW_SIZE]
                ]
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

    def _get_header(self, height: int) -> VerifiedHeader:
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
                block = self.fetch_block_receipts(node, height)
                receipts += (block.get_receipt(position.index) for position in group)
            else:
                receipts += (self._fetch_single_receipt(node, position) for position in group)
        for position, receipt in zip(positions, receipts, strict=True):
            if receipt.id != bytes.fromhex(position.id):
                raise VerificationError(f"receipt {position.height}-{position.index} is not that of {position.id}")
        return receipts

    def _fetch_single_receipt(self, node: Node, position: ReceiptPosition) -> Receipt:
        header = self._headers.fetch_header(node, position.height)
        query: dict[str, int | str] = {"proof": "true", "min_height": header.height}
        status = node.fetch_json(f"transactions/{position.id}", query, TransactionStatus)
        if status.proof is None:
            raise VerificationError(f"the response for transaction {position.id} has no proof")
        salt = bytes.fromhex(status.proof.salt or "")
        record, receipts_root = open_receipt_proof(salt, position.index, *decode_proof(status.proof))
        if receipts_root != header.receipts_root:
            raise VerificationError(f"the receipt does not match the receipts_root of height {header.height}")
        return Receipt.decode_record(header.height, position.index, header.time_ms, record)
