"""Verified accounts and their gap-free statements."""

import math
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from .arguments import check_integer
from .deadlines import CALL_DEADLINE, run_with_deadline
from .errors import ApiError, TransportError, VerificationError
from .hedging import DOWNLOAD
from .nodes import STALL_TIMEOUT_S
from .reader import AccountAbsence, Reader
from .records import Account, Receipt, StatementEntry
from .schema import StatementPage
from .session import Session
from .transport import Node

STATEMENT_PAGE_SIZE = 10_000
# Bounds the proof requests that must complete within one timeout.
MAX_STATEMENT_PAGE_BLOCKS = 16


@dataclass(frozen=True)
class AccountReader:
    session: Session
    reader: Reader

    def find_account(self, account: int, *, allow_stale: bool) -> Account | AccountAbsence:
        check_integer("account", account, 32)
        held_by_url: dict[str, int | None] = {}

        def fetch_account(node: Node) -> Account | AccountAbsence:
            if isinstance(answer := self.reader.fetch_account(node, account), Account):
                held_by_url[node.url] = answer.held
            return answer

        answer = self.session.read_highest(fetch_account, lambda answer: answer.height, allow_stale=allow_stale)
        required_count = min(2, len(self.session.nodes.urls))
        if isinstance(answer, Account) and list(held_by_url.values()).count(answer.held) < required_count:
            return replace(answer, held=None)
        return answer

    def get_account(self, account: int, *, allow_stale: bool) -> Account:
        if isinstance(answer := self.find_account(account, allow_stale=allow_stale), Account):
            return answer
        evidence = f"the ledger has {answer.account_count} accounts, verified at height {answer.height}"
        raise ApiError(404, "not_found", f"account {account} does not exist: {evidence}")

    def get_recent_account(self, account: int) -> Account:
        """Only an absence needs the read barrier, because the node may lack the block that opened the account."""
        answer = self.find_account(account, allow_stale=True)
        return answer if isinstance(answer, Account) else self.get_account(account, allow_stale=False)

    def read_public_keys(self, accounts: Sequence[int]) -> dict[int, bytes]:
        """The reads run concurrently, within the current call's deadline if it has one."""
        deadline = CALL_DEADLINE.get()

        def read_key(account: int) -> tuple[int, bytes]:
            return account, run_with_deadline(deadline, self.get_recent_account, account).public_key

        return dict(self.session.nodes.workers.map_concurrently(read_key, accounts))

    def iterate_entries(self, account: Account, after_entry: int) -> Iterator[StatementEntry]:
        page_size = STATEMENT_PAGE_SIZE
        while after_entry < account.entry_count:
            limit = min(page_size, account.entry_count - after_entry)
            entries = self._read_page(account, after_entry, limit)
            yield from entries
            after_entry += len(entries)
            page_size = min(2 * len(entries), STATEMENT_PAGE_SIZE)

    def _read_page(self, account: Account, after_entry: int, limit: int) -> list[StatementEntry]:
        nodes = self.session.nodes
        first_url = nodes.select_page_url()

        def fetch_page(node: Node) -> tuple[str, float, list[StatementEntry]]:
            start_time = time.monotonic()
            entries = self.fetch_entries(account, after_entry, limit, node)
            duration_s, block_count = time.monotonic() - start_time, len({entry.receipt.height for entry in entries})
            is_short = len(entries) < limit and block_count < MAX_STATEMENT_PAGE_BLOCKS
            return (
                node.url,
                len(entries) / duration_s if is_short or duration_s > STALL_TIMEOUT_S else math.inf,
                entries,
            )

        url, rate, entries = self.session.run_call(DOWNLOAD, fetch_page, first_url=first_url)
        nodes.health[url].timing.record_page_rate(rate)
        if first_url and url != first_url:
            nodes.health[first_url].timing.record_page_rate(0)
        return entries

    def fetch_entries(self, account: Account, after_entry: int, limit: int, node: Node) -> list[StatementEntry]:
        query = {"after_entry": after_entry, "limit": limit, "min_height": account.height}
        positions = node.fetch_json(f"accounts/{account.id}/statement", query, StatementPage).entries[:limit]
        if not positions:
            raise VerificationError(f"the statement ends at entry {after_entry}, expected {account.entry_count}")
        heights = sorted({position.height for position in positions})[:MAX_STATEMENT_PAGE_BLOCKS]
        receipts: list[Receipt] = []
        # On a slow link the page ends with the blocks that are proved by then. Only its first may take the whole time.
        page_deadline = (time.monotonic() + node.deadline) / 2
        for height in heights:
            try:
                receipts += self.reader.fetch_receipts(node, [item for item in positions if item.height == height])
            except (ApiError, TransportError):
                # A page that started again after each refusal would never pass a proxy's rate limit.
                if not receipts:
                    raise
                break
            node = replace(node, deadline=page_deadline)
        entries = [StatementEntry.from_receipt(account.id, receipt) for receipt in receipts]
        accounts = frozenset([account.id])
        for number, entry in enumerate(entries, after_entry + 1):
            if entry.entry == 0 and entry.receipt.reason is None and entry.receipt.involves_accounts(accounts):
                raise VerificationError(
                    f"the proof of entry {number} conceals its balance; "
                    "before rule version 4 only an auditor's token proves one"
                )
            # A rejected receipt has entry count 0, so it fails this check too.
            if entry.entry != number or not entry.receipt.involves_accounts(accounts):
                raise VerificationError(
                    f"receipt {entry.receipt.id.hex()} is not entry {number} of account {account.id}"
                )
        return entries
