"""Checks JSON receipts, statements, Merkle proofs and error responses against the chain."""

from hashlib import sha256

from qledger_model.commitments import compute_leaf
from qledger_model.records import NO_ACCOUNT, RECEIPT_LAYOUT, Account, Receipt, Status, encode_u64

from .chain import Chain
from .heights import Answer, get_min_height
from .history import Exchange, History, Json
from .replay import KeyChanges
from .report import Report

GROUP_SIZE = 8
KIND_NAMES = {1: "transfer", 2: "open_account", 3: "rotate_key"}
# The errors of docs/api.md that the recorder's well-formed requests may get.
ERROR_CODES = {
    404: {"not_found"},
    408: {"request_timeout"},
    410: {"history_unavailable"},
    429: {"rate_limited"},
    503: {"syncing", "height_not_reached", "partitioned", "backlog_full", "overloaded", "unhealthy"},
}


def compute_proof_root(tag: int, proof: Json, index: int, record: bytes) -> bytes | None:
    """E14 and E15. Return None unless the proof's group holds `record` at `index`."""
    group, offset = bytes.fromhex(proof["group"]), index % GROUP_SIZE * len(record)
    if group[offset : offset + len(record)] != record:
        return None
    digest, siblings = compute_leaf([group]), [bytes.fromhex(sibling) for sibling in reversed(proof["siblings"])]
    position, width = index // GROUP_SIZE, -(-proof["record_count"] // GROUP_SIZE)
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
    return Receipt._make(RECEIPT_LAYOUT.unpack(chain.blocks[view["height"]].receipts[view["index"]].tobytes()))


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
    }


def check_receipt(chain: Chain, exchange: Exchange, answer: Json, report: Report) -> None:
    view = answer["receipt"]
    receipt = find_receipt(chain, view)
    if receipt is None or not build_receipt_view(receipt).items() <= view.items():
        report.add_violation("receipt", f"{exchange.describe()}: {view}, the chain has {receipt}")
    elif exchange.get_parameter("proof") == "true":
        root = answer.get("proof") and compute_proof_root(0x06, answer["proof"], view["index"], receipt.encode())
        if not root or root.hex() != chain.blocks[view["height"]].view["receipts_root"]:
            report.add_violation("proof", f"{exchange.describe()}: the proof does not lead to receipts_root")
        report.summary["proofs"] += 1


def check_account_proof(chain: Chain, exchange: Exchange, view: Json, report: Report) -> None:
    account, proof = Account(bytes.fromhex(view["key"]), int(view["balance"]), view["entry_count"]), view.get("proof")
    root = proof and compute_proof_root(0x02, proof["accounts"], view["id"], account.encode())
    if proof and root:
        root = sha256(b"\x05" + encode_u64(view["height"]) + root + bytes.fromhex(proof["window_root"])).hexdigest()
    if root != chain.blocks[view["height"]].view["state_root"]:
        report.add_violation("proof", f"{exchange.describe()}: the proof does not lead to state_root")
    report.summary["proofs"] += 1


def check_statement(history: History, chain: Chain, exchange: Exchange, page: Json, report: Report) -> None:
    account_id, after_entry = int(exchange.split_path()[1]), int(exchange.get_parameter("after_entry") or 0)
    for entry_number, entry in enumerate(page["entries"], after_entry + 1):
        receipt = find_receipt(chain, entry)
        is_correct = False
        if receipt and receipt.status == Status.SETTLED and account_id in (receipt.sender, receipt.recipient):
            view = build_receipt_view(receipt)
            own, other, direction = (
                ("from", "to", "debit") if receipt.sender == account_id else ("to", "from", "credit")
            )
            expected = {name: view[name] for name in ("id", "reference", "kind", "amount")}
            expected |= {"entry": view[f"{own}_entry_count"], "balance": view[f"{own}_balance"]}
            expected |= {"direction": direction, "counterparty": view[other]}
            is_correct = expected.items() <= entry.items() and entry["height"] <= page["height"]
        if not is_correct or entry["entry"] != entry_number:
            report.add_violation("statement", f"{exchange.describe()}: entry {entry_number} is {entry}, not {receipt}")
    remaining_count = max(page["entry_count"] - after_entry, 0)
    is_short = len(page["entries"]) < min(remaining_count, int(exchange.get_parameter("limit") or 100))
    is_last_page = len(page["entries"]) == remaining_count
    if (is_short and not history.may_lack_history(exchange)) or is_last_page != (page["next_after_entry"] is None):
        report.add_violation("statement", f"{exchange.describe()}: the page ends at the wrong entry: {page}")
    report.summary["statement_entries"] += len(page["entries"])


def check_error(history: History, key_changes: KeyChanges, exchange: Exchange, report: Report) -> None:
    try:
        code = exchange.parse_json()["error"]["code"]
    except (ValueError, KeyError, TypeError):
        code = None
    if code not in ERROR_CODES.get(exchange.status, ()):
        report.add_violation("response_format", f"{exchange.describe()}: {exchange.status} {exchange.body!r}")
    match exchange.split_path() if exchange.status == 404 else None:
        case ["accounts", account_id, *_]:
            opened_height = key_changes.get(int(account_id), [(history.final_height + 1, b"")])[0][0]
            exists = int(account_id) < history.genesis["account_count"] or opened_height <= get_min_height(exchange)
        case ["blocks", height, *_]:
            exists = height == "latest" or int(height) <= get_min_height(exchange)
        case _:
            exists = exchange.status == 404
    if exists:
        report.add_violation("min_height", f"{exchange.describe()}: not_found, although it exists at min_height")


def check_documents(
    history: History, chain: Chain, key_changes: KeyChanges, answers: list[Answer], report: Report
) -> None:
    for exchange, height in answers:
        match exchange.split_path():
            case ["blocks", "latest"]:
                pass
            case _ if height > chain.get_height():
                report.add_violation("durability", f"{exchange.describe()}: height {height} is not in the final chain")
            case ["transactions", "batch"]:
                pass
            case ["transactions", *_] if (answer := exchange.parse_json())["receipt"]:
                check_receipt(chain, exchange, answer, report)
            case ["accounts", _] if exchange.get_parameter("proof") == "true":
                check_account_proof(chain, exchange, exchange.parse_json(), report)
            case ["accounts", _, "statement"]:
                check_statement(history, chain, exchange, exchange.parse_json(), report)
    for exchange in history.exchanges:
        if exchange.status not in (0, 200):
            check_error(history, key_changes, exchange, report)
