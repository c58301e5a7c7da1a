"""Verified reads at a past height: balances, holds, the supply and a member's entries."""

from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from msgspec import Struct

from .accounts import AccountReader
from .arguments import check_integer
from .block_scan import BlockScanner
from .errors import ApiError, VerificationError
from .hedging import DOWNLOAD, READ, RequestKind
from .reader import Reader, open_banking_record
from .records import (
    BANKING_RECORD,
    HOLD,
    SUPPLY_RECORD_TYPE,
    Account,
    Receipt,
    StatementEntry,
    iterate_entries,
    list_parties,
)
from .schema import U64, HeightView, decode_json
from .session import Session
from .state_pages import (
    PAGE_SEGMENTS,
    SEGMENT_RECORDS,
    AssetList,
    CertifiedAssetList,
    CertifiedSupply,
    Segment,
    SupplyView,
    Table,
    decode_page,
)
from .transport import Node


class BalanceView(Struct):
    entry_count: U64


class Balance(NamedTuple):
    """`balance` excludes the account's holds."""

    balance: int
    entry_count: int


class OpenHold(NamedTuple):
    sender: int
    reference: bytes
    recipient: int
    amount: int


@dataclass(frozen=True, slots=True)
class MemberSnapshot:
    """A member's accounts, by ascending id, and their open holds, after the block at `height`."""

    member: int
    height: int
    balances: dict[int, Balance]
    holds: list[OpenHold]


def revert_entry(account: int, receipt: Receipt) -> Balance:
    """Return the account's state just before `receipt`."""
    entry = StatementEntry.from_receipt(account, receipt)
    return Balance(entry.balance + (entry.amount if entry.direction == "debit" else -entry.amount), entry.entry - 1)


def find_added_account(member: int, receipt: Receipt) -> int | None:
    """Return the account that `receipt` adds to `member`. No transaction removes one."""
    if receipt.reason or receipt.detail != member:
        return None
    return {"open_member_account": receipt.recipient, "join_member": receipt.sender}.get(receipt.kind)


@dataclass(frozen=True)
class CutoffReader:
    """The timeout applies to each page and block."""

    _session: Session
    _reader: Reader
    _accounts: AccountReader
    _scanner: BlockScanner

    def find_height(self, time_ms: int) -> int:
        """Return the last block whose time is at most `time_ms`. Wait for a later block, which proves that."""
        check_integer("time_ms", time_ms, 64)

        def fetch_height(node: Node) -> int:
            height = node.fetch_json("height", {"time_ms": time_ms}, HeightView).height
            later, earlier = (self._session.headers.fetch_header(node, height + offset) for offset in (1, 0))
            if not earlier.time_ms <= time_ms < later.time_ms:
                raise VerificationError(f"block {height} is not the last one at time_ms {time_ms}")
            return height

        return self._session.run_call(self._build_waiting_kind(), fetch_height)

    def get_balance(self, account: int, height: int) -> Balance:
        """Return the account's state after the block at `height`. Both values are 0 before its opening."""
        self._wait_for_height(height)
        current = self._accounts.get_account(account, allow_stale=True)
        nodes, refusing_urls = self._session.nodes, set[str]()

        def fetch_balance(node: Node) -> Balance | None:
            try:
                return self._fetch_balance(current, height, node)
            except ApiError as error:
                if error.code != "history_unavailable":
                    raise
                refusing_urls.add(node.url)
                if any(nodes.is_available(url) and url not in refusing_urls for url in nodes.urls):
                    raise
                return None

        if (balance := self._session.run_call(DOWNLOAD, fetch_balance)) is not None:
            return balance
        # The last entry before a retained height may be pruned. The later blocks prove the balance too (K30).
        after_height = self._scanner.skip_blocks(account, height, current.height)
        for party, entry in iterate_entries(self._iterate_receipts(after_height, current.height, frozenset([account]))):
            if party == account:
                return revert_entry(account, entry.receipt)
        return Balance(current.balance, current.entry_count)

    def _fetch_balance(self, current: Account, height: int, node: Node) -> Balance:
        """Prove the two consecutive entries around `height`. The node's answer only says which they are."""
        node.replace_min_height(height).check_min_height(current.height)
        claim = node.fetch_json(f"accounts/{current.id}/balance", {"height": height}, BalanceView)
        entry_count = min(claim.entry_count, current.entry_count)
        for number in range(max(1, entry_count), min(current.entry_count, entry_count + 1) + 1):
            receipt = self._accounts.fetch_entries(current, number - 1, 1, node)[0].receipt
            if (receipt.height <= height) != (number == entry_count):
                raise VerificationError(f"entry {entry_count} is not the last one at height {height}")
            if number > entry_count:
                return revert_entry(current.id, receipt)
        return Balance(current.balance, current.entry_count)

    def get_supply(self, height: int, asset: int = 0) -> int:
        """Return the sum of an asset's balances and holds at `height`. Download the receipts of every later block."""
        self._wait_for_height(height)
        proved_height, supply = self._read_supply(asset, height)
        receipts = self._iterate_receipts(height, proved_height, frozenset())
        return supply - sum(receipt.supply_change for receipt in receipts if receipt.asset == asset)

    def get_latest_supply(self, asset: int = 0, *, allow_stale: bool = False) -> tuple[int, int]:
        """Return a height from the latest on, and the asset's supply at it. A member's token can read it."""
        header = self._session.read_head(allow_stale=allow_stale)
        return self._read_supply(asset, header.height)

    def _read_supply(self, asset: int, height: int) -> tuple[int, int]:
        if check_integer("asset", asset, 8) != 0:
            self._session.read_head(allow_stale=True)
            if asset >= len(self._session.chain.get_rules().assets):
                raise ValueError(f"asset {asset} does not exist")
        proved = self._session.run_call(READ, partial(self._fetch_supply, asset, height))
        return proved or self._scan_supply_record(asset, height)

    def _fetch_supply(self, asset: int, min_height: int, node: Node) -> tuple[int, int] | None:
        """Return a height and the supply at it, or None if the node shows no supply record, which has no proof."""
        data = node.fetch_bytes("assets" if asset else "supply", {"min_height": min_height})
        certified = decode_json(data, CertifiedAssetList).state if asset else decode_json(data, CertifiedSupply)
        if certified.certificate is not None:
            facts = self._reader.verify_state(
                node.replace_min_height(min_height), certified.certificate, certified.height
            )
            supply = facts.find_supply(asset)
            return None if supply is None else (certified.height, supply)
        if asset == 0:
            state, slots = decode_json(data, SupplyView), []
        else:
            answer = decode_json(data, AssetList)
            state, slots = answer.state, [view.record for view in answer.assets[asset : asset + 1] if view.record]
        node.replace_min_height(min_height).check_min_height(state.height)
        if state.compute_root() != self._session.headers.fetch_header(node, state.height).state_root:
            raise VerificationError(f"the supply does not match the state_root of height {state.height}")
        if asset == 0:
            return state.height, int(state.supply)
        return (state.height, open_banking_record(state, slots[0], SUPPLY_RECORD_TYPE, asset)[0]) if slots else None

    def _scan_supply_record(self, asset: int, height: int) -> tuple[int, int]:
        """A supply record keeps its slot forever, so without one the supply at `height` is 0."""
        for segment in self._iterate_segments("holds", height, None):
            for subject, supply, _, _, record_type in BANKING_RECORD.iter_unpack(segment.records):
                if (subject, record_type) == (asset, SUPPLY_RECORD_TYPE):
                    return segment.height, supply
        return height, 0

    def get_member_snapshot(self, member: int, height: int, *, account_count: int | None = None) -> MemberSnapshot:
        """Return all of a member's balances and open holds after the block at `height`.

        Without `account_count`, download every account of the ledger, which proves that none is omitted. With it,
        download only the member's, and raise VerificationError unless exactly that many are proved.
        """
        self._wait_for_height(height)
        self._session.read_head(allow_stale=True)
        if not 1 <= check_integer("member", member, 16) <= (member_count := self._session.chain.count_members()):
            raise ValueError(f"member {member} does not exist: the chain has {member_count} members")
        balances: dict[int, Balance] = {}
        holds: dict[tuple[int, bytes], OpenHold | None] = {}
        last_height = height
        for segment in self._iterate_segments("accounts", height, None if account_count is None else member):
            last_height = max(last_height, segment.height)
            for account, balance, entry_count in segment.iterate_member_accounts(member):
                balances[account] = Balance(balance, entry_count)
        for segment in self._iterate_segments("holds", height, None):
            last_height = max(last_height, segment.height)
            for sender, recipient, reference, amount in HOLD.iter_unpack(segment.records):
                # A free slot and every record have amount 0 (V34, V54).
                if amount and sender in balances:
                    holds[sender, reference] = OpenHold(sender, reference, recipient, amount)
        holds |= revert_receipts(
            member, balances, holds, self._iterate_receipts(height, last_height, frozenset(balances))
        )
        if account_count not in (None, len(balances)):
            raise VerificationError(
                f"{len(balances)} accounts of member {member} are proved at height {height}, but account_count is "
                f"{account_count}; read without account_count to prove the whole list"
            )
        open_holds = sorted(hold for hold in holds.values() if hold and hold.sender in balances)
        return MemberSnapshot(member, height, dict(sorted(balances.items())), open_holds)

    def iterate_member_entries(
        self, opening: MemberSnapshot, last_height: int | None = None
    ) -> Iterator[tuple[int, StatementEntry]]:
        """Yield each account and entry after `opening`, through `last_height` or without end. None is omitted."""
        accounts = set(opening.balances)
        for _, block in self._reader.iterate_blocks(opening.height + 1, last_height):
            for account, entry in iterate_entries(block.iterate_member_receipts(accounts)):
                if (added := find_added_account(opening.member, entry.receipt)) is not None:
                    accounts.add(added)
                if account in accounts:
                    yield account, entry

    def _build_waiting_kind(self) -> RequestKind:
        return RequestKind.from_block_interval(self._session.nodes.block_interval_s)

    def _wait_for_height(self, height: int) -> None:
        self._session.prepare_call()
        if check_integer("height", height, 63) > self._session.get_verified_height():
            self._session.run_call(
                self._build_waiting_kind(), partial(self._session.headers.fetch_header, height=height)
            )

    def _iterate_receipts(self, after_height: int, last_height: int, accounts: frozenset[int]) -> Iterator[Receipt]:
        """Yield the settled receipts of `accounts`, or of all if it is empty."""
        for _, block in self._reader.iterate_blocks(after_height + 1, last_height):
            yield from (receipt for receipt in block.select_receipts(accounts) if receipt.reason is None)

    def _iterate_segments(self, table: Table, min_height: int, member: int | None) -> Iterator[Segment]:
        def fetch_page(page: int, node: Node) -> list[Segment]:
            node, query = node.replace_min_height(min_height), {"page": page} | ({"member": member} if member else {})
            segments = decode_page(node.fetch_bytes(f"state/{table}", query), table, page, is_filtered=bool(member))
            for segment in segments:
                node.check_min_height(segment.height)
                if segment.state_root != self._session.headers.fetch_header(node, segment.height).state_root:
                    raise VerificationError(f"the {table} do not match the state_root of height {segment.height}")
            return segments

        # Tables never shrink, so the first page's count covers every record that existed at `min_height`.
        yield from (first_page := self._session.run_call(DOWNLOAD, partial(fetch_page, 0)))
        for page in range(1, -(-first_page[0].record_count // (PAGE_SEGMENTS * SEGMENT_RECORDS))):
            yield from self._session.run_call(DOWNLOAD, partial(fetch_page, page))


def revert_receipts(
    member: int, balances: dict[int, Balance], table_keys: Container[tuple[int, bytes]], receipts: Iterable[Receipt]
) -> dict[tuple[int, bytes], OpenHold | None]:
    """Set `balances` to their values before `receipts`. Return the earlier value of each hold that they change."""
    reverted_accounts: set[int] = set()
    holds: dict[tuple[int, bytes], OpenHold | None] = {}
    for receipt in receipts:
        for account in list_parties(receipt):
            # In a net group, an account's first entry need not be in its first receipt (V60).
            if account in balances and (account not in reverted_accounts or receipt.is_net_leg()):
                earlier = revert_entry(account, receipt)
                if account not in reverted_accounts or earlier.entry_count < balances[account].entry_count:
                    balances[account] = earlier
                reverted_accounts.add(account)
        if (added := find_added_account(member, receipt)) is not None:
            balances.pop(added, None)
        if receipt.kind in ("hold", "release") and receipt.recipient is not None:
            hold = OpenHold(receipt.sender, receipt.reference, receipt.recipient, receipt.amount)
            key, is_release = (hold.sender, hold.reference), receipt.kind == "release"
            # A later hold that has ended needs its None only to hide a record of the table that was read.
            if holds.setdefault(key, hold if is_release else None) is None and is_release and key not in table_keys:
                del holds[key]
    return holds
