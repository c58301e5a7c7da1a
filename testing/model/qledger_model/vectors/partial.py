"""The vectors in spec/vectors/version-4-partial. The replies are those of a full state."""

import tempfile
from collections.abc import Iterator, Mapping, Sequence
from random import Random
from typing import Any

from .. import protocol
from ..executor import Executor
from ..partial.checkpoint import encode_partial_checkpoint
from ..partial.conversion import Exchange, PartialConversation, convert_conversation
from ..partial.mutations import list_invalid_requests
from ..partial.session import MAX_PENDING_BLOCKS, find_witness_offset
from ..partial.tree import encode_witness
from ..records import InvalidInputError, encode_transfer_target
from ..version2.keys import is_usable_key
from ..version2.records import Account, Kind
from ..version4 import protocol as protocol4
from ..version4.checkpoint import encode_checkpoint
from ..version4.records import RULE_VERSION, Body, Settings
from ..version4.state import State
from ..version4.write_set import merge_write_sets
from .recorder import TIME_MS, derive_bytes, derive_key

Document = dict[str, Any]
CONVERTED_NAMES = ("every-kind", "credit", "sealing", "upgrade-from-2", "upgrade-genesis-1", "upgrade-by-apply-1")
CHAIN_ID = derive_bytes("chain partial")
SETTINGS = Settings(lifetime_ms=2000, max_floor_step_ms=5000, window_limit=1000)
NEW_KEY = next(filter(is_usable_key, map(derive_key, range(1000, 1100))))


def import_checkpoint(chain_id: bytes, checkpoint: bytes) -> tuple[Executor, bytes | None]:
    """Return the executor and the root, which is None after a failure."""
    executor = Executor()
    executor.handle_request(protocol.HELLO, protocol.encode_hello(chain_id, version=RULE_VERSION))
    with tempfile.NamedTemporaryFile() as file:
        file.write(checkpoint)
        file.flush()
        return executor, send_request(executor, Exchange("import", protocol.IMPORT, file.name.encode()))


def send_request(executor: Executor, exchange: Exchange) -> bytes | None:
    try:
        return executor.handle_request(exchange.request_type, exchange.payload)
    except InvalidInputError:
        return None


def build_document(
    description: str, chain_id: bytes, checkpoint: bytes, state_root: bytes | None, exchanges: Sequence[Exchange] = ()
) -> Document:
    executor, actual_root = import_checkpoint(chain_id, checkpoint)
    assert actual_root == state_root, description
    for exchange in exchanges:
        assert send_request(executor, exchange) == exchange.reply, f"{description}: {exchange.note}"
    steps = [
        {"note": note, "type": request_type, "request": payload.hex(), "reply": None if reply is None else reply.hex()}
        for note, request_type, payload, reply in exchanges
    ]
    header = {"version": RULE_VERSION, "description": description, "chain_id": chain_id.hex()}
    return header | {"checkpoint": checkpoint.hex(), "state_root": state_root and state_root.hex(), "steps": steps}


def convert_document(name: str, document: Document) -> Document:
    chain_id = bytes.fromhex(document["chain_id"])
    executor, _ = import_checkpoint(chain_id, bytes.fromhex(document["checkpoint"]))
    exchanges = [
        Exchange(step["note"], step["type"], bytes.fromhex(step["request"]), bytes.fromhex(step["reply"]))
        for step in document["steps"]
        if step["reply"] is not None
    ]
    converted = convert_conversation(executor, exchanges, Random(name))
    assert converted, name
    return build_document(f"X12 to X17: version-4/{name}.json on a partial state", chain_id, *converted)


def build_state() -> State:
    """The last of its three branches has a partly filled leaf, which fills after three new accounts."""
    return State(0, [Account(derive_key(account_id), 1000) for account_id in range(189)], {})


def build_block(height: int) -> bytes:
    """Transfers between branches, one new account, and references that repeat before and after their sealing."""
    time_ms, sender = TIME_MS + 1000 * height, 9 * height
    fields = [
        (Kind.TRANSFER, sender, encode_transfer_target(130 + height), height),
        (Kind.OPEN_ACCOUNT, 0, NEW_KEY, height),
    ]
    fields.append((Kind.TRANSFER, 1, encode_transfer_target(188 + height), 1 + height // 5 + height % 2 * 100 * height))
    bodies = [
        Body(
            RULE_VERSION, kind, 0, sender, 5, time_ms, 0, derive_bytes(f"{label}", 16), derive_key(sender), target
        ).encode()
        for kind, sender, target, label in fields
    ]
    return protocol4.encode_execute(
        height, time_ms, 1, SETTINGS._replace(max_floor_step_ms=2**32 - 1, window_limit=6), bodies
    )


def record_blocks(block_count: int, is_applied: bool = False) -> PartialConversation:
    """Executes the blocks and commits none, or applies their merged write set."""
    executor, _ = import_checkpoint(CHAIN_ID, encode_checkpoint(build_state()))
    exchanges, blocks = [], []
    for height in range(1, block_count + 1):
        exchanges += [
            Exchange(f"block {height}", protocol.EXECUTE_4, build_block(height)),
            Exchange("", protocol.COMMIT),
        ]
        for exchange in exchanges[-2:]:
            send_request(executor, exchange)
        blocks.append(executor.outputs4)
    if is_applied:
        exchanges = [Exchange("X17: merged blocks", protocol.APPLY_4, protocol4.encode_apply(merge_write_sets(blocks)))]
    executor, _ = import_checkpoint(CHAIN_ID, encode_checkpoint(build_state()))
    converted = convert_conversation(executor, exchanges, Random(0))
    assert converted
    return converted._replace(exchanges=list({e.note: e for e in converted.exchanges if e.payload}.values()))


def generate_vectors(documents: Mapping[str, Document]) -> Iterator[tuple[str, Document]]:
    """`documents` are the other vectors, by path."""
    for name in CONVERTED_NAMES:
        yield name, convert_document(name, documents[f"version-4/{name}.json"])

    checkpoint, root, blocks = record_blocks(MAX_PENDING_BLOCKS + 2)
    commit, discard = Exchange("commit the oldest", protocol.COMMIT), Exchange("discard the newest", protocol.DISCARD)
    stack = [*blocks[:8], *[discard] * 6, *blocks[2:8], commit, blocks[8], blocks[9]._replace(reply=None)]
    yield (
        "stack",
        build_document("X16: new branches and sealed buckets in a full stack", CHAIN_ID, checkpoint, root, stack),
    )

    block, (write_set,) = blocks[0], record_blocks(5, is_applied=True).exchanges
    yield "apply", build_document("X17: new branches, then a block", CHAIN_ID, checkpoint, root, [write_set, blocks[5]])
    incomplete = block.payload[: find_witness_offset(block.payload)] + encode_witness(build_state().accounts, [0, 188])
    invalid_blocks = [*list_invalid_requests(block), Exchange("missing-leaf", block.request_type, incomplete, None)]
    for prefix, exchanges in (("execute", invalid_blocks[2:]), ("apply", list_invalid_requests(write_set)[5:-2])):
        for exchange in exchanges:
            document = build_document(f"X15 to X17: {exchange.note}", CHAIN_ID, checkpoint, root, [exchange])
            yield f"invalid-{prefix}-{exchange.note}", document
    full_checkpoint = encode_checkpoint(build_state())
    yield (
        "invalid-full-state",
        build_document("type 13 on a full state", CHAIN_ID, full_checkpoint, root, [block._replace(reply=None)]),
    )
    truncated = encode_partial_checkpoint(build_state())[:-1]
    yield "invalid-checkpoint-truncated", build_document("X13: a short branch root", CHAIN_ID, truncated, None)
