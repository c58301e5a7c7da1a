"""The node's side: converts requests on a full state to those on a partial one, which must have the same replies."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from .. import protocol
from ..executor import Executor
from ..version2.records import MAX_BLOCK_EXPIRIES, Kind, decode_integer, encode_u32, is_expired
from ..version2.state import LedgerState
from ..version4 import protocol as protocol4
from ..version4.records import RULE_VERSION, SET_CREDIT
from ..version4.state import AnyState, State
from .checkpoint import encode_opened_counts, encode_partial_checkpoint
from .session import APPLY_HEADER_LAYOUT, MAX_PENDING_BLOCKS
from .tree import BRANCH_SIZE, compute_branch_root, encode_witness

KINDS_WITH_TO = (Kind.TRANSFER, Kind.FREEZE, Kind.FUND, Kind.DEFUND, Kind.HOLD, Kind.LEG, SET_CREDIT)
VERSION4_TYPES = (protocol.APPLY_4, protocol.EXECUTE_4, protocol.COMMIT, protocol.DISCARD)


class Exchange(NamedTuple):
    note: str
    request_type: int
    payload: bytes = b""
    reply: bytes | None = b""  # None: the request must fail.


class PartialConversation(NamedTuple):
    checkpoint: bytes
    state_root: bytes
    exchanges: list[Exchange]


def list_named_accounts(state: AnyState, time_ms: int, bodies: Sequence[bytes]) -> set[int]:
    """X14."""
    slots = state.list_referenced_slots() if isinstance(state, LedgerState) else []
    expired = sorted((slot.expires_ms, index, slot) for index, slot in slots if is_expired(slot.expires_ms, time_ms))
    account_ids = {slot.sender for _, _, slot in expired[:MAX_BLOCK_EXPIRIES] if slot.amount}
    recipients = {(slot.sender, slot.reference): slot.recipient for _, slot in slots if slot.amount}
    for body in (body for body in bodies if body[0] == RULE_VERSION):
        account_ids.add(sender := decode_integer(body[4:8]))
        if body[1] in KINDS_WITH_TO:
            account_ids.add(decode_integer(body[80:84]))
        elif body[1] == Kind.REPLACE_KEY:
            account_ids.add(decode_integer(body[8:12]))
        elif body[1] == Kind.POST:
            account_ids.add(recipients.get((sender, body[80:96]), sender))
    return {account_id for account_id in account_ids if account_id < len(state.accounts)} | {len(state.accounts) - 1}


def convert_apply(payload: bytes, state: State) -> bytes:
    """X17. `state` is the result of the write set in `payload`."""
    new_height, floor_ms, seal_cursor, carry_second, changes, additions, hold_changes = protocol4.decode_apply(payload)
    branches = sorted({change.account_id // BRANCH_SIZE for change in changes})
    scalars = new_height, floor_ms, carry_second, len(state.accounts), state.supply, seal_cursor
    counts = len(branches), len(additions), len(hold_changes)
    return (
        APPLY_HEADER_LAYOUT.pack(*scalars, *counts, encode_opened_counts(state))
        + b"".join(encode_u32(branch) + compute_branch_root(state.accounts, branch) for branch in branches)
        + b"".join(additions)
        + b"".join(change.encode() for change in hold_changes)
    )


class Converter:
    """Delays commits, so that blocks execute on pending ones (X16)."""

    def __init__(self, executor: Executor, random: Random) -> None:
        self._executor, self._random = executor, random
        self.exchanges: list[Exchange] = []
        self._delayed_blocks: list[Exchange] = []
        self._newest_block = Exchange("", protocol.EXECUTE_PARTIAL)
        self._max_delayed_count = random.choice((0, 2, MAX_PENDING_BLOCKS - 1, MAX_PENDING_BLOCKS - 1))

    def _commit_blocks(self, kept_count: int) -> None:
        while len(self._delayed_blocks) > kept_count:
            self._delayed_blocks.pop(0)
            self.exchanges.append(Exchange("X16: commit the oldest", protocol.COMMIT))

    def _repeat_blocks(self) -> None:
        repeated = self._delayed_blocks[self._random.randrange(len(self._delayed_blocks)) :]
        self.exchanges += [Exchange("X16: discard the newest", protocol.DISCARD)] * len(repeated) + repeated

    def convert_request(self, exchange: Exchange) -> None:
        parent, (note, request_type, payload, _) = self._executor.state, exchange
        reply = self._executor.handle_request(request_type, payload)
        if request_type == protocol.EXECUTE_4:
            request = protocol4.decode_execute(payload)
            account_ids = list_named_accounts(parent, request.time_ms, request.bodies)
            account_ids |= {self._random.randrange(len(parent.accounts)) for _ in range(self._random.randrange(3))}
            witness = encode_witness(parent.accounts, account_ids)
            self._newest_block = Exchange(note, protocol.EXECUTE_PARTIAL, payload + witness, reply)
            self.exchanges.append(self._newest_block)
        elif request_type == protocol.APPLY_4:
            assert isinstance(self._executor.state, State)
            self._commit_blocks(0)
            converted = convert_apply(payload, self._executor.state)
            self.exchanges.append(Exchange(note, protocol.APPLY_PARTIAL, converted, reply))
        elif request_type == protocol.COMMIT:
            self._delayed_blocks.append(self._newest_block)
            if self._random.random() < 0.3:
                self._repeat_blocks()
            self._commit_blocks(self._max_delayed_count if isinstance(parent, State) else 0)
        else:
            self.exchanges.append(exchange)


def convert_conversation(
    executor: Executor, exchanges: Sequence[Exchange], random: Random
) -> PartialConversation | None:
    """`executor` has imported its state. Converts the requests from the upgrade on, up to the first failure."""
    exchanges = [exchange for exchange in exchanges if exchange.reply is not None]
    earlier_indexes = [index for index, exchange in enumerate(exchanges) if exchange.request_type not in VERSION4_TYPES]
    first_index = max(earlier_indexes, default=-1) + 1
    first_index += any(
        request_type in (protocol.COMMIT, protocol.DISCARD) for _, request_type, _, _ in exchanges[first_index:][:1]
    )
    if first_index >= len(exchanges):
        return None
    for exchange in exchanges[:first_index]:
        executor.handle_request(exchange.request_type, exchange.payload)
    checkpoint, state_root = encode_partial_checkpoint(executor.state), executor.state.compute_root()
    converter = Converter(executor, random)
    for exchange in exchanges[first_index:]:
        converter.convert_request(exchange)
    return PartialConversation(checkpoint, state_root, converter.exchanges)
