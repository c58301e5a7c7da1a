"""Checks JSON receipts, statements, Merkle proofs and error responses against the chain."""

from hashlib import sha256

from qledger_model.commitments import compute_leaf
from qledger_model.records import NO_ACCOUNT, Status, encode_u64
from qledger_model.version2.records import ADMITTED, DEBITS_FROZEN, RELEASE_KIND, Account, Kind, Receipt, encode_u32
from qledger_model.version4.banking import get_asset, get_entry_count
from qledger_model.version4.records import RECORD_BATCH, RULE_VERSION, SET_CREDIT

from .chain import Chain
from .derived_state import KeyChanges
from .heights import Answer, HeightTimeline, get_min_height, is_linearizable_read
from .history import RESULT_LIST_PATHS, Exchange, History, Json, decode_receipt
from .payments import PaymentIndex
from .report import Report

GROUP_SIZE = 8
ACCOUNT_BYTES = 48
KIND_NAMES = {
    **{kind.value: kind.name.lower() for kind in Kind},
    RELEASE_KIND: "release",
    RECORD_BATCH: "record_batch",
    SET_CREDIT: "set_credit",
}
CAUSE_NAMES = {1: "post", 2: "void", 3: "expiry"}
# V15 and V16, by kind: the sign with which `amount` changes the balances of `from` and `to`.
BALANCE_SIGNS: dict[int, tuple[int, int]] = {
    **dict.fromkeys([Kind.TRANSFER, Kind.OPEN_ACCOUNT, Kind.POST, Kind.LEG], (-1, 1)),
    Kind.FUND: (0, 1),
    Kind.DEFUND: (0, -1),
    SET_CREDIT: (0, 1),
    Kind.HOLD: (-1, 0),
    RELEASE_KIND: (1, 0),
}
# The errors of docs/reference/api.md that the recorder's well-formed requests may get.
ERROR_CODES = {
    404: {"not_found"},
    408: {"request_timeout"},
    410: {"history_unavailable"},
    429: {"rate_limited"},
    503: {"syncing", "height_not_reached", "partitioned", "backlog_full", "overloaded", "unhealthy"},
}


def has_fields(view: Json, expected: Json) -> bool:
    """An absent field equals null."""
    return all(view.get(name) == value for name, value in expected.items())


def compute_proof_root(tag: int, proof: Json, index: int, record: bytes) -> bytes | None:
    """E14, E15, V22 and V64, with no side concealed. Return None unless the proof's group holds `record` at `index`."""
    group, group_size = bytes.fromhex(proof["group"]), GROUP_SIZE
    digest, siblings = compute_leaf([group]), [bytes.fromhex(sibling) for sibling in reversed(proof["siblings"])]
    if salt := proof.get("salt"):
        balances_digest = sha256(b"\x0d" + bytes.fromhex(salt) + encode_u32(index) + group[72:]).digest()
        tag, group_size, digest = 0x0E, 1, compute_leaf([group[:72], balances_digest])
    elif opening := bytes.fromhex(proof.get("opening", "")):
        sides = opening[1:17] + group[72:88], opening[21:37] + group[88:]
        digests = [sha256(b"\x44" + side).digest()[:20] for side in sides]
        tag, group_size, digest = 0x0E, 1, compute_leaf([group[:72], *digests])
    if not group.startswith(record, index % group_size * len(record)):
        return None
    position, width = index // group_size, -(-proof["record_count"] // group_size)
    while width > 1:
        if position ^ 1 < width:
            if not siblings:
                return None
            digest = sha256(b"\x01" + (siblings.pop() + digest if position % 2 else digest + siblings.pop())).digest()
        position, width = position // 2, (width + 1) // 2
    return None if siblings else sha256(bytes([tag]) + encode_u64(proof["record_count"]) + digest).digest()


def find_receipt(chain: Chain, view: Json) -> Receipt | None:
    if view["height"] > chain.get_height() or view["index"] >= len(chain.blocks[view["height"]].receipts):
        return None
    return decode_receipt(chain.blocks[view["height"]].receipts[view["index"]])


def build_frozen_view(flags: int) -> Json:
    """Omit a direction that the mask in `flags` keeps (V29)."""
    return {name: bool(flags & bit) for name, bit in (("debits", 1), ("credits", 2)) if not flags >> 2 & bit}


def build_account_view(account_id: int, account: Account) -> Json:
    frozen_flags = account.attributes // DEBITS_FROZEN & 3
    return {
        "id": account_id,
        "key": account.key.hex(),
        "balance": str(account.balance),
        "entry_count": get_entry_count(account),
        "asset": get_asset(account) or None,
        "is_admitted": bool(account.attributes & ADMITTED) if account.member else None,
        "member": account.member or None,
        "frozen": build_frozen_view(frozen_flags) if frozen_flags else None,
    }


def build_receipt_view(receipt: Receipt) -> Json:
    return {
        "id": receipt.transaction_id.hex(),
        "status": "rejected" if receipt.status else "settled",
        "reason": Status(receipt.status).name.lower() if receipt.status else None,
        "kind": KIND_NAMES.get(receipt.kind),
        "reference": receipt.reference.hex(),
        "from": receipt.sender,
        "to": None if receipt.recipient == NO_ACCOUNT else receipt.recipient,
        "amount": str(receipt.amount),
        "from_balance": str(receipt.sender_balance),
        "from_entry_count": receipt.sender_entry_count,
        "to_balance": str(receipt.recipient_balance),
        "to_entry_count": receipt.recipient_entry_count,
        "unique": bool(receipt.is_unique) or None,
        "created_ms": int.from_bytes(receipt.transaction_id[:8], "big") if receipt.is_unique == RULE_VERSION else None,
        "member": receipt.detail if receipt.kind in (Kind.OPEN_MEMBER_ACCOUNT, Kind.JOIN_MEMBER) else None,
        "frozen": build_frozen_view(receipt.detail) if receipt.kind == Kind.FREEZE else None,
        "cause": CAUSE_NAMES.get(receipt.detail) if receipt.kind == RELEASE_KIND else None,
        "asset": receipt.asset or None,
        **{
            name: (receipt.kind, receipt.detail) == (kind, 1) or None
            for name, kind in (("is_return", Kind.TRANSFER), ("is_net", Kind.LEG), ("is_repayment", SET_CREDIT))
        },
    }


def check_receipt(chain: Chain, exchange: Exchange, answer: Json, report: Report) -> None:
    view = answer["receipt"]
    receipt = find_receipt(chain, view)
    if receipt is None or not has_fields(view, build_receipt_view(receipt)):
        report.add_violation("receipt", f"{exchange.describe()}: {view}, the chain has {receipt}")
    elif exchange.get_parameter("proof") == "true":
        root = answer.get("proof") and compute_proof_root(0x06, answer["proof"], view["index"], receipt.encode())
        if not root or root.hex() != chain.blocks[view["height"]].view["receipts_root"]:
            report.add_violation("proof", f"{exchange.describe()}: the proof does not lead to receipts_root")
        report.summary["proofs"] += 1


def check_payment(history: History, chain: Chain, payments: PaymentIndex, exchange: Exchange, report: Report) -> None:
    view, (_, sender, _, reference) = exchange.parse_json(), exchange.split_path()
    consumption = payments.find_consumption(int(sender), bytes.fromhex(reference), view["height"])
    if receipt := view["receipt"]:
        check_receipt(chain, exchange, view, report)
        is_correct = consumption is not None and consumption[:2] == (receipt["height"], receipt["index"])
        is_correct &= view["status"] == receipt["status"] and receipt["height"] <= view["height"]
    else:
        is_omitted = consumption is not None and view["known_from"] <= consumption.height <= view["height"]
        is_correct = view["status"] == "unknown" and not is_omitted
    if not is_correct or (view["known_from"] > 1 and not history.may_lack_result(exchange)):
        report.add_violation("payment_lookup", f"{exchange.describe()}: {view}, the chain has {consumption}")
    report.summary[f"payment_lookups_{view['status']}"] += 1


def check_account_proof(chain: Chain, exchange: Exchange, view: Json, report: Report) -> None:
    root: bytes | str | None = None
    if proof := view.get("proof"):
        # The view omits some bits, so the record comes from the proof.
        record = bytes.fromhex(proof["accounts"]["group"])[view["id"] % GROUP_SIZE * ACCOUNT_BYTES :][:ACCOUNT_BYTES]
        if has_fields(view, build_account_view(view["id"], Account.decode(record))):
            root = compute_proof_root(0x02, proof["accounts"], view["id"], record)
    if isinstance(root, bytes):
        root = sha256(
            b"\x05" + encode_u64(view["height"]) + root + bytes.fromhex(view["proof"]["window_root"])
        ).hexdigest()
    if root != chain.blocks[view["height"]].view["state_root"]:
        report.add_violation("proof", f"{exchange.describe()}: the proof does not lead to state_root")
    report.summary["proofs"] += 1


def build_entry_view(receipt: Receipt, account_id: int) -> Json:
    """The statement entry of a settled receipt, for one of its accounts."""
    view, is_recipient = build_receipt_view(receipt), receipt.sender != account_id
    own, other = ("to", "from") if is_recipient else ("from", "to")
    change = BALANCE_SIGNS.get(receipt.kind, (0, 0))[is_recipient] * receipt.amount
    change = -change if view["is_repayment"] else change
    entry = {name: view[name] for name in ("id", "reference", "kind")}
    entry |= {"entry": view[f"{own}_entry_count"], "balance": view[f"{own}_balance"]}
    entry |= {"amount": str(abs(change)), "counterparty": view[other]}
    return entry | ({"direction": "credit" if change > 0 else "debit"} if change else {})


def is_entry_correct(chain: Chain, account_id: int, entry: Json) -> bool:
    receipt = find_receipt(chain, entry)
    if not receipt or receipt.status != Status.SETTLED or account_id not in (receipt.sender, receipt.recipient):
        return False
    return has_fields(entry, build_entry_view(receipt, account_id))


def check_statement(history: History, chain: Chain, exchange: Exchange, page: Json, report: Report) -> None:
    account_id, after_entry = int(exchange.split_path()[1]), int(exchange.get_parameter("after_entry") or 0)
    for number, entry in enumerate(page["entries"], after_entry + 1):
        if (
            not is_entry_correct(chain, account_id, entry)
            or entry["entry"] != number
            or entry["height"] > page["height"]
        ):
            detail = f"entry {number} is {entry}, the chain has {find_receipt(chain, entry)}"
            report.add_violation("statement", f"{exchange.describe()}: {detail}")
    remaining_count = max(page["entry_count"] - after_entry, 0)
    is_short = len(page["entries"]) < min(remaining_count, int(exchange.get_parameter("limit") or 100))
    is_last_page = len(page["entries"]) == remaining_count
    if (is_short and not history.may_lack_history(exchange)) or is_last_page != (page["next_after_entry"] is None):
        report.add_violation("statement", f"{exchange.describe()}: the page ends at the wrong entry: {page}")
    report.summary["statement_entries"] += len(page["entries"])


def check_error(
    history: History, key_changes: KeyChanges, timeline: HeightTimeline, exchange: Exchange, report: Report
) -> None:
    if exchange.parse_error_code() not in ERROR_CODES.get(exchange.status, ()):
        report.add_violation("response_format", f"{exchange.describe()}: {exchange.status} {exchange.body!r}")
    check, required_height = "min_height", get_min_height(exchange)
    if is_linearizable_read(exchange):
        check, required_height = "linearizable_read", timeline.get_height_before(exchange.start_us)
    match exchange.split_path() if exchange.status == 404 else None:
        case ["accounts", account_id] | ["accounts", account_id, "statement"]:
            opened_height = key_changes.get(int(account_id), [(required_height + 1, b"")])[0][0]
            exists = int(account_id) < history.genesis["account_count"] or opened_height <= required_height
        case ["blocks", height, *_]:
            exists = height == "latest" or int(height) <= required_height
        case _:
            exists = exchange.status == 404
    if exists:
        report.add_violation(check, f"{exchange.describe()}: not_found, although it exists at height {required_height}")


def check_documents(
    history: History, chain: Chain, payments: PaymentIndex, answers: list[Answer], report: Report
) -> None:
    for exchange, height in answers:
        match exchange.split_path():
            case ["blocks", "latest"]:
                pass
            case _ if height > chain.get_height():
                report.add_violation("durability", f"{exchange.describe()}: height {height} is not in the final chain")
            case path if path in RESULT_LIST_PATHS:
                pass
            case ["transactions", *_] if (answer := exchange.parse_json())["receipt"]:
                check_receipt(chain, exchange, answer, report)
            case ["accounts", _] if exchange.get_parameter("proof") == "true":
                check_account_proof(chain, exchange, exchange.parse_json(), report)
            case ["accounts", _, "statement"]:
                check_statement(history, chain, exchange, exchange.parse_json(), report)
            case ["accounts", _, "payments", _] if exchange.get_parameter("created_ms"):
                if (answer := exchange.parse_json())["receipt"]:
                    check_receipt(chain, exchange, answer, report)
            case ["accounts", _, "payments", _]:
                check_payment(history, chain, payments, exchange, report)
