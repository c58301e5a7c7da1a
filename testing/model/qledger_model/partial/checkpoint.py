"""Partial checkpoints (X13). The other parts of the file go through the ordinary encoder and decoder."""

import struct
from collections import Counter
from typing import Any, TypeVar

from ..checkpoint import HEADER_LAYOUT, MAGIC, CheckpointReader
from ..records import ACCOUNT_LAYOUT, MAX_ACCOUNTS, InvalidInputError, encode_u64, split_records
from ..version2.records import MAX_HOLDS, SLOT_LAYOUT, Account, Slot, decode_integer
from ..version2.state import LedgerState, upgrade_state
from ..version4.checkpoint import decode_checkpoint, encode_checkpoint
from ..version4.state import AnyState, State
from .tree import BRANCH_SIZE, DIGEST_SIZE, PartialAccounts, compute_branch_root, count_groups

PARTIAL_MAGIC = b"QLEDGERP"
OPENED_COUNTS_LAYOUT = struct.Struct("<4096I")
VERSION, ACCOUNT_COUNT, SLOT_COUNT, SUPPLY = slice(8, 12), slice(24, 32), slice(36, 40), slice(40, 48)

Restored = TypeVar("Restored", bound=AnyState)


def encode_opened_counts(state: LedgerState) -> bytes:
    return OPENED_COUNTS_LAYOUT.pack(0, *(state.opened_counts[member] for member in range(1, 4096)))


def decode_opened_counts(encoded: bytes) -> Counter[int]:
    return Counter({member: count for member, count in enumerate(OPENED_COUNTS_LAYOUT.unpack(encoded)) if count})


def encode_partial_checkpoint(state: AnyState) -> bytes:
    full, account_count = encode_checkpoint(state), len(state.accounts)
    ledger_state = state if isinstance(state, LedgerState) else upgrade_state(state)
    header = bytearray(PARTIAL_MAGIC + full[len(MAGIC) : HEADER_LAYOUT.size])
    header[SUPPLY] = encode_u64(ledger_state.supply)
    roots = [compute_branch_root(state.accounts, branch) for branch in range(count_groups(account_count, BRANCH_SIZE))]
    remainder = full[HEADER_LAYOUT.size + ACCOUNT_LAYOUT.size * account_count :]
    return bytes(header) + encode_opened_counts(ledger_state) + b"".join(roots) + remainder


def set_supplies(state: LedgerState, supply: int) -> None:
    """V54: the supply records have those of the other assets."""
    state.supplies = Counter({0: supply})
    if isinstance(state, State):
        for asset, index in state.supply_indexes.items():
            state.supplies[asset] = decode_integer(state.slots[index].reference[:8])


class PartialCheckpoint:
    """`skeleton` is the state with one placeholder account and no slot, on which the upgrade runs unchanged."""

    def __init__(self, encoded: bytes) -> None:
        reader = CheckpointReader(encoded)
        header = bytearray(MAGIC + reader.read_bytes(HEADER_LAYOUT.size)[len(MAGIC) :])
        self._account_count, self._supply = decode_integer(encoded[ACCOUNT_COUNT]), decode_integer(encoded[SUPPLY])
        if not 1 <= self._account_count <= MAX_ACCOUNTS:
            raise InvalidInputError(f"checkpoint account_count {self._account_count} is outside 1..={MAX_ACCOUNTS}")
        self._opened_counts = decode_opened_counts(reader.read_bytes(OPENED_COUNTS_LAYOUT.size))
        roots = reader.read_bytes(DIGEST_SIZE * count_groups(self._account_count, BRANCH_SIZE))
        self._branch_roots = split_records(roots, DIGEST_SIZE)

        slot_count = 0
        if decode_integer(encoded[VERSION]) != 1:
            slot_count, header[SLOT_COUNT] = decode_integer(encoded[SLOT_COUNT]), bytes(4)
        header[ACCOUNT_COUNT], header[SUPPLY] = encode_u64(1), bytes(8)
        remainder = encoded[HEADER_LAYOUT.size + OPENED_COUNTS_LAYOUT.size + len(roots) :]
        bucket_size = len(remainder) - SLOT_LAYOUT.size * slot_count
        if slot_count > MAX_HOLDS or bucket_size < 0:
            raise InvalidInputError(f"checkpoint slot_count {slot_count} exceeds MAX_HOLDS or the file")
        self._slots = list(map(Slot.decode, split_records(remainder[bucket_size:], SLOT_LAYOUT.size)))
        self.skeleton = decode_checkpoint(bytes(header) + Account(bytes(32), 0).encode() + remainder[:bucket_size])

    def restore_state(self, skeleton: Restored) -> Restored:
        """Add the accounts' tree and the slots to a copy of `skeleton`, which may be upgraded."""
        state: Any = skeleton.copy()
        state.accounts = state._accounts = PartialAccounts(self._account_count, self._branch_roots.copy())
        if isinstance(state, LedgerState):
            for index, slot in enumerate(self._slots):
                state.write_slot(index, slot)
            set_supplies(state, self._supply)
            state.opened_counts = self._opened_counts.copy()
        restored: Restored = state
        return restored

    def compute_root(self) -> bytes:
        return self.restore_state(self.skeleton).compute_root()
