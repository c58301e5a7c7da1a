"""Builds one chain from the block reads of all nodes, and checks that they agree and that it is certified."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from qledger_model.records import NO_ACCOUNT
from qledger_model.version2.records import Member
from qledger_model.version2.records import Settings as Version2Settings
from qledger_model.version4.records import RULE_VERSION, Settings

from .certificates import build_genesis_membership, find_certificate_defect
from .encoding import hash_body_without_operations, hash_structure
from .history import LIST_HEADER, RECEIPT, Array, Exchange, History, Json, expand_ranges
from .report import Report

RESULT_FIELDS = ("state_root", "receipts_root", "write_set_digest")


@dataclass
class Block:
    view: Json
    receipts: Array
    transaction_ranges: list[list[int]]
    # Every distinct certificate that a node served for this height.
    certificates: list[Json] = field(default_factory=list)
    # Empty under rule version 1.
    salt: bytes = b""


def build_settings(membership: Json, elapsed_ms: int) -> Version2Settings | Settings | None:
    """V10, V38 and V56, for a block that is `elapsed_ms` after its parent. Return None under rule version 1."""
    if not (rules := membership.get("rules")):
        return None

    def get_authority(account_id: int | None) -> int:
        return NO_ACCOUNT if account_id is None else account_id

    interval_ms, lifetime_ms = membership["parameters"]["block_interval_ms"], rules["max_lifetime_ms"]
    members = tuple(Member(get_authority(member["account"]), member["account_quota"]) for member in rules["members"])
    hold_quota, issuer = rules["hold_quota"], get_authority(rules["issuer"])
    if rules["version"] < RULE_VERSION:
        return Version2Settings(-(-lifetime_ms // interval_ms), hold_quota, issuer, members, rules["version"])
    issuers = (issuer, *(get_authority(asset["issuer"]) for asset in rules.get("assets", [])[1:]))
    window = lifetime_ms, min(elapsed_ms, max(4 * interval_ms, 1000)) * 5 // 4, rules["window_limit"]
    return Settings(*window, hold_quota, issuers, members, int(rules.get("is_perimeter_closed", False)))


@dataclass
class Chain:
    chain_id: bytes
    # By height, from genesis, without a gap.
    blocks: list[Block]
    memberships: list[Json]

    def get_settings(self, height: int) -> Version2Settings | Settings | None:
        """The settings of the block at `height`, which is at least 1. Above the chain, the latest ones."""
        if height >= len(self.blocks):
            return build_settings(self.memberships[-1], 0)
        view, parent = self.blocks[height].view, self.blocks[height - 1].view
        membership = self.memberships[min(view["header"]["membership_epoch"], len(self.memberships) - 1)]
        return build_settings(membership, view["time_ms"] - parent["time_ms"])

    def get_height(self) -> int:
        return len(self.blocks) - 1


def get_result(view: Json) -> Json:
    return {name: view[name] for name in RESULT_FIELDS}


def merge_views(reads: list[tuple[Exchange, Json]], report: Report) -> tuple[Json, list[Json]]:
    """Return the most complete view of one height, and its distinct certificates."""
    merged: Json = {}
    certificates = []
    for exchange, view in reads:
        certificate = view.pop("certificate")
        if certificate is None:
            report.add_violation("certificate", f"{exchange.describe()}: the block has no certificate")
        elif certificate not in certificates:
            certificates.append(certificate)
        for name, value in view.items():
            if merged.get(name) is None:
                merged[name] = value
            elif value is not None and value != merged[name]:
                report.add_violation("agreement", f"{exchange.describe()}: {name} is {value}, was {merged[name]}")
    return merged, certificates


def get_receipts(history: History, exchange: Exchange) -> Array:
    start = (exchange.receipts_offset or 0) // RECEIPT.itemsize
    return history.receipts[start : start + LIST_HEADER.unpack_from(exchange.body)[3]]


def compare_copies(history: History, receipt_reads: list[Exchange], body_reads: list[Exchange], report: Report) -> None:
    first_receipts, first_ranges = receipt_reads[0], body_reads[0].transactions or []
    for exchange in receipt_reads:
        if (exchange.receipts_offset, exchange.body) != (first_receipts.receipts_offset, first_receipts.body):
            report.add_violation("agreement", f"{exchange.describe()}: differs from {first_receipts.describe()}")
    for exchange in body_reads:
        if exchange.transactions != first_ranges:
            transactions = history.transactions[expand_ranges(exchange.transactions or [])]
            if not np.array_equal(transactions, history.transactions[expand_ranges(first_ranges)]):
                report.add_violation("agreement", f"{exchange.describe()}: differs from {body_reads[0].describe()}")
    report.summary["block_content_reads"] += len(receipt_reads) + len(body_reads)


def changes_membership(body: Json) -> bool:
    return any("rejoin" not in operation for operation in body["operations"])


def check_link(parent: Json, block: Block, memberships: list[Json], report: Report) -> None:
    """Check a header against its own block, its parent and the memberships."""
    view, header, body = block.view, block.view["header"], block.view["body"]
    epoch = parent["header"]["membership_epoch"] + changes_membership(parent["body"]) if parent["height"] else 0
    next_epoch = min(epoch + changes_membership(body), len(memberships) - 1)
    expectations = {
        "hash": (view["hash"], hash_structure("Header", header)),
        "height": (header["height"], parent["height"] + 1),
        "parent_hash": (header["parent_hash"], parent["hash"]),
        "parent_result": (header["parent_result"], get_result(parent)),
        "time_ms": (view["time_ms"], max(header["time_ms"], parent["time_ms"] + 1)),
        "header time_ms": (header["time_ms"], view["time_ms"]),
        "receipt_count": (view["receipt_count"], len(block.receipts)),
        "membership_epoch": (header["membership_epoch"], epoch),
        "next_membership_hash": (header["next_membership_hash"], hash_structure("Membership", memberships[next_epoch])),
    }
    if not body["operations"]:
        body_hash = hash_body_without_operations(body)
        expectations["body_hash"] = (header["body_hash"], body_hash)
    for name, (actual, expected) in expectations.items():
        if actual != expected:
            report.add_violation("chain_link", f"height {view['height']}: {name} is {actual}, expected {expected}")
    for operation in body["operations"]:
        if "evidence" in operation:
            report.add_violation("false_accusation", f"height {view['height']} records {operation}")


def check_certificates(chain: Chain, height: int, report: Report) -> None:
    block = chain.blocks[height]
    membership = chain.memberships[min(block.view["header"]["membership_epoch"], len(chain.memberships) - 1)]
    value = {"block_hash": block.view["hash"], "result": get_result(block.view)}
    for certificate in block.certificates:
        defect = find_certificate_defect(chain.chain_id, membership, certificate)
        if (certificate["height"], certificate["value"]) != (height, value):
            defect = f"it certifies {certificate['value']} at height {certificate['height']}, expected {value}"
        if defect:
            report.add_violation("certificate", f"height {height}: {defect}")
    report.summary["certificates"] += len(block.certificates)


def check_availability(history: History, report: Report) -> None:
    """A node may lack a finalized block only if it could have skipped it in a state sync."""
    read_back_us = history.list_events("read_back")[0].time_us
    for exchange in history.exchanges:
        path, is_read_back = exchange.split_path(), exchange.start_us >= read_back_us
        # A node that catches up from certified outputs fetches their transactions later (Y9).
        may_await_backfill = path[0] == "blocks" and path[-1] == "transactions" and not is_read_back
        is_unavailable = exchange.status == 410 and not may_await_backfill and not history.may_lack_history(exchange)
        if is_unavailable or (exchange.status == 404 and is_read_back and path[0] == "blocks"):
            report.add_violation("durability", f"{exchange.describe()}: {exchange.body!r}")
    for event in history.list_events("unreachable"):
        report.add_violation("recovery", f"node {event.value} served no new block after the faults were healed")


def build_chain(history: History, report: Report) -> Chain:
    """The chain ends before the first height that no node served completely."""
    views: dict[int, list[tuple[Exchange, Json]]] = defaultdict(list)
    lists: dict[tuple[int, str], list[Exchange]] = defaultdict(list)
    membership_by_epoch = {0: build_genesis_membership(history.genesis)}
    for exchange in history.exchanges:
        match exchange.split_path() if exchange.status == 200 else None:
            case ["blocks", requested_height]:
                view = exchange.parse_json()
                views[view["height"] if requested_height == "latest" else int(requested_height)].append(
                    (exchange, view)
                )
            case ["blocks", requested_height, name]:
                lists[int(requested_height), name].append(exchange)
            case ["membership", "transitions"]:
                for transition in exchange.parse_json()["transitions"]:
                    membership_by_epoch.setdefault(transition["membership"]["epoch"], transition["membership"])

    chain_id = hash_structure("Genesis", history.genesis)
    genesis_view = {**dict.fromkeys(RESULT_FIELDS, bytes(32).hex()), **history.genesis, "height": 0, "hash": chain_id}
    memberships = [membership for _, membership in sorted(membership_by_epoch.items())]
    chain = Chain(bytes.fromhex(chain_id), [Block(genesis_view, history.receipts[:0], [])], memberships)
    for height in range(1, history.final_height + 1):
        view, certificates = merge_views(views[height], report)
        receipt_reads, body_reads = lists[height, "receipts"], lists[height, "transactions"]
        if not (view.get("header") and view.get("body") and receipt_reads and body_reads):
            report.add_violation("durability", f"no node serves all of block {height}, which was finalized")
            break
        compare_copies(history, receipt_reads, body_reads, report)
        block = Block(view, get_receipts(history, receipt_reads[0]), body_reads[0].transactions or [], certificates)
        block.salt = receipt_reads[0].body[LIST_HEADER.size :]
        check_link(chain.blocks[-1].view, block, memberships, report)
        chain.blocks.append(block)
        report.summary["block_reads"] += len(views[height])
    check_availability(history, report)
    report.summary["height"] = chain.get_height()
    return chain
