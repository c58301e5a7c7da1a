"""Random states, settings and write sets, biased towards the boundaries in the specification."""

from random import Random

from ... import records as records1
from ... import state as state1
from ...records import MAX_HEIGHT, MAX_LIFETIME, MAX_U64, NO_ACCOUNT, TRANSACTION_HASH_SIZE, encode_transaction_id
from ...version2.records import (
    ADMITTED,
    FREE_SLOT,
    LIFETIME_LIMIT,
    MAX_ENTRY_COUNT,
    MAX_MEMBERS,
    MAX_U32,
    OPENED_BY_MEMBER,
    Account,
    Change,
    HoldChange,
    Member,
    Payment,
    Settings,
    Slot,
    compute_payment_hash,
)
from ...version2.state import AnyState, LedgerState, State
from ...version2.write_set import WriteSet
from .. import workload as workload1
from ..workload import choose_size

# Block times and expiry times come from one short range, so that they are often equal or adjacent.
TIMES_MS = range(1_800_000_000_000, 1_800_000_000_040)
COMMON_MEMBER_IDS = (0, 1, 1, 2, 3, MAX_MEMBERS)

PaymentId = tuple[int, bytes]


def choose_expires_ms(random: Random) -> int:
    return random.choice((0, MAX_U64, random.randrange(2**42), *random.choices(TIMES_MS, k=3)))


def choose_reference(random: Random) -> bytes:
    """Return one of 17 references, which are zero in all bytes or in all but one."""
    return (1 << 8 * random.randrange(17)).to_bytes(17, "little")[:16]


def generate_account(random: Random, extreme_probability: float) -> Account:
    key, attributes = random.randbytes(32), random.choice(COMMON_MEMBER_IDS)
    if random.random() >= extreme_probability:
        attributes |= random.choice((0, ADMITTED, ADMITTED | OPENED_BY_MEMBER))
        return Account(key, random.randrange(10**9, 10**10), random.randrange(1000), attributes)
    entry_count = random.choice((0, 2**32 - 1, MAX_ENTRY_COUNT - 1, MAX_ENTRY_COUNT))
    return Account(key, random.choice((0, 1, 100, 2**32)), entry_count, attributes | random.randrange(16) << 12)


def choose_authority(random: Random, state: LedgerState, member_id: int) -> int:
    account_count = len(state.accounts)
    if random.random() < 0.1:
        return random.choice((account_count, NO_ACCOUNT))
    candidates = [random.randrange(random.choice((min(account_count, 3), account_count))) for _ in range(8)]
    # V14: an authority that belongs to another member cannot act.
    return max(candidates, key=lambda account_id: state.accounts[account_id].member in (0, member_id))


def generate_settings(random: Random, state: LedgerState) -> Settings:
    def choose_quota(count: int) -> int:
        return random.choice((0, count, count + 1, count + choose_size(random, 300), 2**31, MAX_U32, MAX_U32))

    member_ids = range(1, 1 + random.choice((0, 1, 2, 3, 3, 3, 3, 60, MAX_MEMBERS)))
    return Settings(
        random.choice((1, 2, 3, 5, 20, 20, MAX_LIFETIME, 10_000, LIFETIME_LIMIT, LIFETIME_LIMIT)),
        choose_quota(state.hold_counts[random.choice(COMMON_MEMBER_IDS)]),
        choose_authority(random, state, 0),
        tuple(
            Member(choose_authority(random, state, member_id), choose_quota(state.opened_counts[member_id]))
            for member_id in member_ids
        ),
    )


class StateGenerator:
    def __init__(self, random: Random) -> None:
        self._random = random
        # Every payment id that was generated, so that a later body can retry it.
        self.payment_ids: list[PaymentId] = []

    def generate_state(self, account_count: int) -> AnyState:
        """Return a state of either version. In rare cases, one of version 1 cannot be upgraded."""
        random = self._random
        if random.random() < 0.04:
            return workload1.generate_state(random, account_count)
        template = workload1.generate_state(random, 1)
        extreme_probability = random.choice((0, 0.02, 0.2, 0.5))
        accounts = [generate_account(random, extreme_probability) for _ in range(account_count)]
        state = State(template.height, accounts, template.window)
        is_upgraded = random.random() < 0.6
        if is_upgraded:
            self._fill_windows(state)
            slot_count = choose_size(random, random.choice((20, 5000))) - 1
            for index, slot in enumerate(self._generate_slots(state, slot_count)):
                state.write_slot(index, slot)
        if random.random() < 0.3:
            account_id = random.randrange(account_count)
            balance = accounts[account_id].balance + MAX_U64 - state.supply - random.choice((0, 1, 500))
            state.write_account(account_id, accounts[account_id]._replace(balance=balance))
        if is_upgraded:
            return state
        fields = records1.ACCOUNT_LAYOUT.iter_unpack(b"".join(account.encode() for account in accounts))
        return state1.State(state.height, list(map(records1.Account._make, fields)), state.window)

    def _fill_windows(self, state: State) -> None:
        random = self._random
        for _ in range(choose_size(random, random.choice((10, 12_000)))):
            offset = random.choice((LIFETIME_LIMIT, random.randint(1, LIFETIME_LIMIT)))
            state.append_hash(state.height + offset, random.randbytes(TRANSACTION_HASH_SIZE))
        state.set_payments_after(max(0, state.height - random.choice((0, 1, 5, 20, 10_000, LIFETIME_LIMIT, 2**40))))
        for payment in self._generate_payments(state, range(state.payments_after + 1, state.height + 1)):
            state.append_payment(*payment)

    def _generate_payments(self, state: State, heights: range) -> list[Payment]:
        random = self._random
        payment_count = choose_size(random, random.choice((10, 3000, 100_000))) - 1 if heights else 0
        payment_ids = [(random.randrange(len(state.accounts)), random.randbytes(16)) for _ in range(payment_count)]
        self.payment_ids += payment_ids
        payment_heights = sorted(random.choice(heights) for _ in payment_ids)
        return list(map(Payment, payment_heights, (compute_payment_hash(*payment_id) for payment_id in payment_ids)))

    def _generate_slots(self, state: LedgerState, slot_count: int) -> list[Slot]:
        """Return free slots and holds that `state` does not have (V25)."""
        random = self._random
        slots = [FREE_SLOT] * slot_count
        hold_ids = {(slot.sender, slot.reference) for _, slot in state.list_occupied_slots()}
        hold_probability = random.choice((0.1, 0.7, 1)) if len(state.accounts) > 1 else 0
        for index in range(slot_count):
            if random.random() < hold_probability:
                sender, recipient = random.sample(range(len(state.accounts)), 2)
                reference = random.choice((choose_reference(random), random.randbytes(16)))
                if (sender, reference) not in hold_ids:
                    hold_ids.add((sender, reference))
                    fields = random.randint(1, 100), choose_expires_ms(random), random.choice(COMMON_MEMBER_IDS)
                    slots[index] = Slot(sender, recipient, reference, *fields)
        return slots

    def generate_write_set(self, state: State) -> WriteSet:
        """Return a valid write set that no block produced: a height jump, arbitrary accounts and permuted holds."""
        random = self._random
        distance = random.choice((1, 1, 2, 10, MAX_LIFETIME, LIFETIME_LIMIT, LIFETIME_LIMIT + 1, 2**33))
        new_height = min(state.height + distance, MAX_HEIGHT)
        intermediate = (random.randint(state.payments_after, height) for height in (state.height, new_height))
        payments_after = random.choice((state.payments_after, *intermediate, new_height))

        payments = self._generate_payments(state, range(state.height + 1, new_height + 1))
        # A hash that leaves the payment window may enter it again.
        removed = [bucket[0] for height, bucket in state.payments.items() if height <= payments_after]
        removed += [payment.payment_hash for payment in payments[:5] if payment.height <= payments_after]
        payments += [Payment(new_height, payment_hash) for payment_hash in removed]

        offsets = (-new_height, 0, 1, 2, random.randrange(LIFETIME_LIMIT), LIFETIME_LIMIT)
        transaction_ids = [
            encode_transaction_id(new_height + random.choice(offsets), random.randbytes(TRANSACTION_HASH_SIZE))
            for _ in range(choose_size(random, 3000) - 1)
        ]

        changes, hold_changes = self._generate_ledger_changes(state)
        return WriteSet(new_height, payments_after, changes, transaction_ids, payments, hold_changes)

    def _generate_ledger_changes(self, state: LedgerState) -> tuple[list[Change], list[HoldChange]]:
        random = self._random
        indexes = self._choose_indexes(len(state.slots))
        slots = [state.slots[index] for index in indexes if index < len(state.slots) and random.random() < 0.8]
        slots += self._generate_slots(state, len(indexes) - len(slots))
        random.shuffle(slots)
        supply = state.supply + sum(slot.amount for slot in slots)
        supply -= sum(state.slots[index].amount for index in indexes if index < len(state.slots))
        if supply > MAX_U64:
            supply, slots = state.supply, []
        changes = self._generate_changes(state, MAX_U64 - supply)
        hold_changes = list(map(HoldChange, indexes, slots))
        return changes, hold_changes

    def _choose_indexes(self, record_count: int) -> list[int]:
        """Return ascending indexes of records to replace, then of records to append."""
        random = self._random
        max_count = random.choice((10, 300, 300, 20_000))
        replaced = random.sample(range(record_count), min(record_count, choose_size(random, max_count) - 1))
        return [*sorted(replaced), *range(record_count, record_count + choose_size(random, max_count) - 1)]

    def _generate_changes(self, state: LedgerState, max_supply_increase: int) -> list[Change]:
        account_ids = self._choose_indexes(len(state.accounts))
        available_amount = max_supply_increase + sum(
            state.accounts[account_id].balance for account_id in account_ids if account_id < len(state.accounts)
        )
        changes = []
        for account_id in account_ids:
            account = generate_account(self._random, 0.2)
            balance = min(account.balance, available_amount)
            available_amount -= balance
            changes.append(Change(account_id, account._replace(balance=balance)))
        return changes
