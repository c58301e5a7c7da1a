"""Random states, settings, block times and write sets of version 4, biased towards the boundaries."""

from random import Random

from ...records import MAX_HEIGHT, MAX_U64, NO_ACCOUNT
from ...version2.records import FREE_SLOT, MAX_U32, Change, HoldChange, Slot
from ...version2.state import LedgerState
from ...version4.banking import MAX_ASSETS
from ...version4.records import (
    MAX_CLOCK_SKEW_MS,
    MAX_TIME_MS,
    RECORD_RETENTION_MS,
    Settings,
    compute_id_hash,
    decode_second,
    encode_key,
)
from ...version4.state import AnyState, State, upgrade_state
from ...version4.write_set import WriteSet
from ..version2 import states as version2
from ..version2.states import TIMES_MS
from ..workload import choose_size
from .banking import ASSET_SETS, add_banking_data

# The seconds near these times cross 0, a byte boundary, 2^32, or the last block time.
START_TIMES_MS = (0, *[TIMES_MS[0] - 3000] * 4, (2**24 - 2) * 1000, (2**32 - 2) * 1000, MAX_TIME_MS - 30_000)


def generate_settings(random: Random, state: LedgerState) -> Settings:
    ledger_settings = version2.generate_settings(random, state)
    hold_quota = ledger_settings.hold_quota
    if isinstance(state, State) and random.random() < 0.2:
        hold_quota = state.record_counts[random.randrange(2)] + random.choice((0, 1, 20))
    hash_count = sum(map(len, state.window.values()))
    tight_limit = random.choice((0, hash_count // 2, hash_count, hash_count + choose_size(random, 300)))
    issuer_count = random.choice((1, 2, 2, MAX_ASSETS - 1, MAX_ASSETS, MAX_ASSETS))
    members = ledger_settings.members
    if members and random.random() < 0.2:  # V56: suspend member 1, or the last one.
        index = random.choice((0, len(members) - 1))
        members = (*members[:index], members[index]._replace(account=NO_ACCOUNT), *members[index + 1 :])
    return Settings(
        random.choice((0, 1, 999, 3000, 3000, 3000, 20_000, 100_000, MAX_U32)),
        random.choice((0, 1, 1250, 5000, 5000, 5000, 10**6, MAX_U32)),
        random.choice((tight_limit, tight_limit, 2**26, 2**26, 2**32 + 1, MAX_U64)),
        hold_quota,
        (ledger_settings.issuer, *(version2.choose_authority(random, state, 0) for _ in range(1, issuer_count))),
        members,
        int(random.random() < 0.25),
    )


def choose_block_time(random: Random, state: AnyState, settings: Settings) -> int:
    """Return a time that usually moves the floor by a few seconds, and sometimes jumps in either direction."""
    if not isinstance(state, State):
        return random.choice(START_TIMES_MS) + random.choice((0, 999, 3020, random.randrange(30_000)))
    if random.random() < 0.15:
        expiry_ms = random.choice([FREE_SLOT, *state.slots]).expires_ms + random.choice((0, 1))
        offset_ms = random.choice((-MAX_CLOCK_SKEW_MS, 1_800_000, RECORD_RETENTION_MS, 2 * RECORD_RETENTION_MS))
        time_ms = random.choice((0, MAX_TIME_MS, expiry_ms, *[state.floor_ms + offset_ms] * 4))
    else:
        floor_ms = random.choice((state.floor_ms, state.floor_second * 1000))
        time_ms = floor_ms + settings.lifetime_ms + random.choice((-2000, 0, 1, 300, 999, 1000, 1000, 2500, 70_000))
    return min(max(time_ms, 0), MAX_TIME_MS)


class StateGenerator(version2.StateGenerator):
    def __init__(self, random: Random, payment_ids: list[version2.PaymentId]) -> None:
        super().__init__(random)
        self.payment_ids = payment_ids

    def convert_state(self, earlier: LedgerState, assets: tuple[int, ...] = ()) -> State:
        """Return a state with the accounts and holds of `earlier`, batch records, and an arbitrary window."""
        random = self._random
        first_second = random.choice(START_TIMES_MS) // 1000
        new_slots = self._generate_slots(earlier, choose_size(random, 300) - 1)
        accounts, slots = (
            earlier.accounts.copy(),
            earlier.slots + [FREE_SLOT if slot.amount else slot for slot in new_slots],
        )
        add_banking_data(random, [], accounts, slots, assets or random.choice(ASSET_SETS))
        state = State(earlier.height, accounts, {}, first_second * 1000, encode_key(first_second), slots=slots)
        keys = self._generate_keys(state)
        for key in keys:
            state.append_key(key)
        state.floor_ms, state.seal_cursor = self._choose_bounds(state, keys)
        state.remove_sealed_buckets()
        return state

    def generate_version4_write_set(self, earlier: AnyState) -> WriteSet:
        """Return a valid write set that no block produced. It upgrades `earlier` if necessary."""
        random = self._random
        if isinstance(earlier, State):
            state, carry_second = earlier, random.choice((0, MAX_U64))
        else:
            first_second = random.choice(START_TIMES_MS) // 1000
            carry_second = first_second + random.choice((0, 55))
            state = upgrade_state(earlier, carry_second)
            state.floor_ms, state.seal_cursor = first_second * 1000, encode_key(carry_second + 1)
        new_height = min(state.height + random.choice((1, 1, 2, 2**33)), MAX_HEIGHT)
        keys = self._generate_keys(state)
        changes, hold_changes = self._generate_ledger_changes(state)
        return WriteSet(new_height, *self._choose_bounds(state, keys), carry_second, changes, keys, hold_changes)

    def _generate_ledger_changes(self, state: LedgerState) -> tuple[list[Change], list[HoldChange]]:
        """Complete the changes of version 2, so that they obey V62."""
        accounts, slots = state.accounts.copy(), state.slots.copy()
        changes, hold_changes = super()._generate_ledger_changes(state)
        for account_id, account in changes:
            accounts[account_id : account_id + 1] = [account]
        for index, slot in hold_changes:
            slots[index : index + 1] = [slot]
        if not add_banking_data(self._random, state.accounts, accounts, slots, self._random.choice(ASSET_SETS)):
            return [], []
        return (
            [Change(index, new) for index, new in enumerate(accounts) if state.accounts[index : index + 1] != [new]],
            [HoldChange(index, new) for index, new in enumerate(slots) if state.slots[index : index + 1] != [new]],
        )

    def _generate_slots(self, state: LedgerState, slot_count: int) -> list[Slot]:
        random = self._random
        return [
            Slot(
                slot.sender,
                random.getrandbits(32),
                slot.reference,
                0,
                slot.expires_ms or 1,
                slot.member,
                random.randbytes(6),
            )
            if slot != FREE_SLOT and random.random() < 0.6
            else slot
            for slot in super()._generate_slots(state, slot_count)
        ]

    def _generate_keys(self, state: State) -> list[bytes]:
        """Return distinct keys of open seconds that `state` lacks. Some id hashes are in several buckets."""
        random = self._random
        key_count = choose_size(random, random.choice((10, 3000, 3000, 60_000))) - 1
        id_count = max(1, key_count // random.choice((1, 1, 2, 100)))
        payment_ids = [(random.randrange(len(state.accounts)), random.randbytes(16)) for _ in range(id_count)]
        self.payment_ids += payment_ids
        id_hashes = [compute_id_hash(*payment_id) for payment_id in payment_ids + self.payment_ids[:5]]
        if random.random() < 0.3:  # Only a comparison of all 16 bytes tells these apart.
            prefix = id_hashes[0][: random.choice((4, 8, 15))]
            id_hashes += [prefix + random.randbytes(16 - len(prefix)) for _ in range(min(id_count, 50))]
        second_count = random.choice((1, 3, 10, 100, 3000))
        keys = (
            encode_key(state.floor_second + random.randrange(second_count), random.choice(id_hashes))
            for _ in range(key_count)
        )
        return [key for key in dict.fromkeys(keys) if not state.contains_key(key)]

    def _choose_bounds(self, state: State, keys: list[bytes]) -> tuple[int, bytes]:
        """Return a floor and a cursor that are not below the state's. The cursor may lag, or lead as after V35."""
        random = self._random
        floor_ms = min(state.floor_ms + random.choice((0, 1, 1000, 2500, 9000)), max(state.floor_ms, MAX_TIME_MS))
        closed_keys = [key for key in keys if decode_second(key) < floor_ms // 1000]
        cursors = [encode_key(floor_ms // 1000 + offset) for offset in (0, 0, 3)]
        cursors += [state.seal_cursor, *random.sample(closed_keys, min(3, len(closed_keys)))]
        return floor_ms, max(state.seal_cursor, random.choice(cursors))
