"""Random blocks of every kind, biased towards collisions and the boundaries in the specification."""

from abc import ABC, abstractmethod
from functools import cache
from random import Random
from typing import Generic

from ...records import BODY_LAYOUT, MAX_LIFETIME, MAX_U64, NO_ACCOUNT, encode_transfer_target
from ...version2.builders import build_group, derive_key, encode_hold_target, set_group_hash
from ...version2.edge_keys import list_unusable_keys, list_usable_keys
from ...version2.execution import AnyLedgerState, BlockExecution, LedgerExecution
from ...version2.records import FREE_SLOT, LIFETIME_LIMIT, Body, Kind, Settings, Slot, encode_u32
from ...version2.state import State
from ..workload import MAX_REPLAY_CANDIDATES, choose_size, flip_random_bit
from .states import COMMON_MEMBER_IDS, TIMES_MS, PaymentId, choose_expires_ms, choose_reference

KINDS = tuple(Kind)
KINDS_WITH_NEW_KEY = (Kind.OPEN_ACCOUNT, Kind.ROTATE_KEY, Kind.OPEN_MEMBER_ACCOUNT, Kind.REPLACE_KEY)
# Each block has one set of frequent kinds. The others are rare or absent.
FREQUENT_KIND_SETS = (
    KINDS,
    KINDS,
    KINDS,
    (Kind.TRANSFER,),
    (Kind.TRANSFER,),
    (Kind.TRANSFER, Kind.LEG),
    (Kind.HOLD,),
    (Kind.HOLD, Kind.POST, Kind.VOID),
    (Kind.HOLD, Kind.POST, Kind.FREEZE),
    (Kind.TRANSFER, Kind.FREEZE, Kind.FUND, Kind.DEFUND),
    (*KINDS_WITH_NEW_KEY, Kind.JOIN_MEMBER),
)


@cache
def list_ordinary_keys() -> list[bytes]:
    return [derive_key(label) for label in range(64)]


@cache
def list_edge_keys() -> list[bytes]:
    return [key for keys in (list_unusable_keys() | list_usable_keys()).values() for key in keys]


def choose_adjacent(random: Random, *values: int) -> int:
    return (random.choice(values) + random.choice((-1, 0, 1))) % 2**64


class LedgerBlockGenerator(ABC, Generic[AnyLedgerState]):
    """Generates one block. It executes each body on a copy of the state, so that later bodies can depend on it."""

    kinds: tuple[int, ...] = KINDS
    frequent_kind_sets: tuple[tuple[int, ...], ...] = FREQUENT_KIND_SETS
    # Adds the boundaries of V28 and V29, whatever the block's rule version.
    has_version3_cases = False

    def __init__(
        self,
        random: Random,
        execution: LedgerExecution[AnyLedgerState],
        payment_ids: list[PaymentId],
        replay_candidates: list[list[Body]],
    ) -> None:
        """The generator reads and extends `payment_ids` and `replay_candidates`, which hold those of earlier blocks."""
        self.height, self.time_ms, self.settings = execution.height, execution.time_ms, execution.settings
        self._random = random
        self._state = state = execution.state
        self._execution = execution
        self._execution.release_expired_holds()
        self._payment_ids = payment_ids
        self._replay_candidates = replay_candidates
        # Low probabilities leave an optimistic parallel path valid for all bodies, or for all but a few.
        self._edge_case_probability = random.choice((0, 0.0002, 0.01, 0.1, 0.3, 0.5))
        self._collision_probability = random.choice((0, 0.001, 0.05, 0.3))
        self._version1_probability = random.choice((0, 0, 0.001, 0.3, 1))
        self._drain_probability = random.choice((0, 0, 0.001, 0.3))
        self._hot_probability = random.choice((0, 0.01, 0.5, 1))
        self._hot_ids = [random.randrange(len(state.accounts)) for _ in range(choose_size(random, 64))]
        self._expiry_offset_limit = random.choice((1, 3, 20, 20, 300, LIFETIME_LIMIT))
        frequent_kinds, rare_weight = random.choice(self.frequent_kind_sets), random.choice((0, 0.0002, 0.02))
        self._kind_weights = [1 if kind in frequent_kinds else rare_weight for kind in self.kinds]
        self._previous_recipient = 0
        self._previous_hold = FREE_SLOT

    @abstractmethod
    def _build_body(self, kind: int, is_unique: bool, sender: int, value: int, reference: bytes, target: bytes) -> Body:
        """Add the fields that decide in which blocks a body is valid."""

    @abstractmethod
    def _inject_window_case(self, body: Body, is_upper_bound: bool) -> Body:
        """Move `body` to the upper or the lower bound of its validity."""

    def _choose_expires_ms(self) -> int:
        return choose_expires_ms(self._random)

    def generate_bodies(self, body_count: int) -> list[bytes]:
        """The last group may be incomplete."""
        random, candidates = self._random, self._replay_candidates
        block: list[Body] = []
        while len(block) < body_count:
            if candidates and random.random() < self._collision_probability / 2:
                bodies = random.choice((candidates[-1], random.choice(candidates)))
            else:
                (kind,) = random.choices(self.kinds, self._kind_weights)
                if kind in (Kind.POST, Kind.VOID) and not self._state.slot_indexes and random.random() < 0.9:
                    kind = Kind.HOLD
                bodies = self._generate_group() if kind == Kind.LEG else [self._generate_single_body(kind)]
                candidates.append(bodies)
            self._execution.process_bodies(bodies)
            block += bodies
        del candidates[:-MAX_REPLAY_CANDIDATES]
        return [body.encode() for body in block[:body_count]]

    def _generate_single_body(self, kind: int) -> Body:
        is_unique = kind > Kind.ROTATE_KEY or self._random.random() >= self._version1_probability
        body = self._generate_body(kind, is_unique, self._collision_probability)
        if self.has_version3_cases and self._random.random() < 0.7:
            body = self._inject_version3_case(body)
        while self._random.random() < self._edge_case_probability:
            body = self._inject_edge_case(body)
        return body

    def _inject_version3_case(self, body: Body) -> Body:
        random = self._random
        if body.version == 1:
            return body._replace(reference=random.choice((bytes(16), flip_random_bit(random, bytes(16), 0, 16))))
        if body.kind == Kind.FREEZE:
            masked = random.choice((4, 6, 8, 9))
            values = (*[masked] * 6, random.randrange(17), masked | 1 << random.randrange(64))
            return body._replace(value=random.choice(values))
        return body

    def _generate_group(self) -> list[Body]:
        random = self._random
        leg_count = choose_size(random, 300) if random.random() < 0.03 else random.randint(1, 5)
        collision_probability = self._collision_probability / leg_count
        transfers = [self._generate_body(Kind.TRANSFER, True, collision_probability) for _ in range(leg_count)]
        while random.random() < self._edge_case_probability:
            index = random.randrange(leg_count)
            transfers[index] = self._inject_edge_case(transfers[index])._replace(kind=Kind.TRANSFER)
        legs = build_group(transfers)
        return self._corrupt_group(legs) if random.random() < self._edge_case_probability / 2 else legs

    def _corrupt_group(self, legs: list[Body]) -> list[Body]:
        random = self._random
        index = random.randrange(len(legs))
        prefix, suffix = legs[:index], legs[index + 1 :]
        match random.randrange(7):
            case 0:
                return prefix + suffix
            case 1:
                return random.sample(legs, len(legs))
            case 2:
                return prefix + legs + suffix
            case 3:
                return [*prefix, legs[index], legs[index], *suffix]
            case 4:
                return [*prefix, self._generate_single_body(Kind.TRANSFER), legs[index], *suffix]
            case 5:
                start = random.choice((0, 88))
                leg = legs[index].decode(flip_random_bit(random, legs[index].encode(), start, BODY_LAYOUT.size))
                return [*prefix, leg, *suffix]
            case _:  # The right hash, with another version, kind, leg_index or leg_count.
                leg = legs[index].decode(
                    flip_random_bit(random, legs[index].encode(), *random.choice(((0, 2), (84, 88))))
                )
                return set_group_hash([*prefix, leg, *suffix])

    def _choose_account(self) -> int:
        if self._random.random() < self._hot_probability:
            return self._random.choice((self._random.choice(self._hot_ids), len(self._state.accounts) - 1))
        return self._random.randrange(len(self._state.accounts))

    def _choose_recipient(self, sender: int) -> int:
        recipient = self._choose_account()
        return (recipient + 1) % len(self._state.accounts) if recipient == sender else recipient

    def _list_amount_bounds(self, body: Body) -> list[int]:
        balances = self._get_balance(body.sender), self._get_balance(body.recipient)
        return [0, 0, body.value, MAX_U64 - self._state.supply, *balances]

    def _get_member_account(self, member_id: int) -> int:
        return self.settings.get_member(member_id).account if self.settings.has_member(member_id) else 0

    def _get_balance(self, account_id: int) -> int:
        return self._state.accounts[account_id].balance if account_id < len(self._state.accounts) else 0

    def _get_key(self, account_id: int) -> bytes:
        return self._state.accounts[account_id].key if account_id < len(self._state.accounts) else bytes(32)

    def _choose_hold(self) -> Slot:
        """Return the newest hold, a random one, or the previous result, which may have been released."""
        random, state = self._random, self._state
        if state.slot_indexes and random.random() < 0.9:
            newest_hold, slot = state.slots[next(reversed(state.slot_indexes.values()))], random.choice(state.slots)
            self._previous_hold = newest_hold if slot == FREE_SLOT or random.random() < 0.2 else slot
        return self._previous_hold

    def _choose_used_payment_id(self) -> PaymentId:
        random, hold = self._random, self._choose_hold()
        options = [(self._choose_account(), choose_reference(random)), (hold.sender, hold.reference)]
        if self._payment_ids:
            recent_id = self._payment_ids[-choose_size(random, len(self._payment_ids))]
            options += [recent_id, random.choice(self._payment_ids)]
        return random.choice(options)

    def _generate_body(self, kind: int, is_unique: bool, collision_probability: float) -> Body:
        random = self._random
        # Spending a whole balance that was just received makes the outcome depend on the previous body.
        drains = random.random() < self._drain_probability
        sender = self._previous_recipient if drains and random.random() < 0.7 else self._choose_account()
        if self._get_balance(sender) == 0 and random.random() < 0.8:
            sender = random.randrange(len(self._state.accounts))
        reference = random.randbytes(16)
        if random.random() < collision_probability:
            sender, reference = self._choose_used_payment_id()
        sender, value, target = self._choose_fields(kind, sender, drains)
        self._payment_ids.append((sender, reference))
        return self._build_body(kind, is_unique, sender, value, reference, target)

    def _choose_fields(self, kind: int, sender: int, drains: bool) -> tuple[int, int, bytes]:
        """Return (sender, value, target) that are likely to settle. An authority or a hold may replace `sender`."""
        random, accounts = self._random, self._state.accounts
        self._previous_recipient = recipient = self._choose_recipient(sender)
        amount = self._get_balance(recipient if kind == Kind.DEFUND else sender) if drains else random.randint(1, 100)
        new_key, member_id = random.choice(list_ordinary_keys()), random.choice(COMMON_MEMBER_IDS[1:])
        match kind:
            case Kind.OPEN_ACCOUNT:
                return sender, amount, new_key
            case Kind.ROTATE_KEY:
                return sender, 0, new_key
            case Kind.CANCEL:
                return sender, 0, bytes(32)
            case Kind.OPEN_MEMBER_ACCOUNT:
                return self._get_member_account(member_id), member_id, new_key
            case Kind.JOIN_MEMBER:
                return sender, member_id, bytes(32)
            case Kind.FREEZE:
                flags = random.choice((0, 0, 0, 1, 2, 3))
                return self._get_member_account(accounts[recipient].member), flags, encode_transfer_target(recipient)
            case Kind.REPLACE_KEY:
                return self._get_member_account(accounts[recipient].member), recipient, new_key
            case Kind.FUND | Kind.DEFUND:
                return self.settings.issuer, amount, encode_transfer_target(recipient)
            case Kind.HOLD:
                return sender, amount, encode_hold_target(recipient, self._choose_expires_ms())
            case Kind.POST | Kind.VOID:
                hold = self._choose_hold()
                amount = random.choice((hold.amount, random.randint(1, hold.amount + 1))) if kind == Kind.POST else 0
                return hold.sender, amount % 2**64, hold.reference + bytes(16)
            case _:
                return sender, amount, encode_transfer_target(recipient)

    def _inject_edge_case(self, body: Body) -> Body:
        random, state, settings = self._random, self._state, self.settings
        authority = random.choice((settings.issuer, self._get_member_account(random.choice(COMMON_MEMBER_IDS))))
        boundary_id = random.choice((0, len(state.accounts) - 1, len(state.accounts), 2**31, NO_ACCOUNT))
        account_id = random.choice((authority, boundary_id, body.sender))

        match random.randrange(13):
            case 0:
                return body._replace(sender=account_id, key=self._get_key(account_id))
            case 1 if body.kind == Kind.REPLACE_KEY:
                return body._replace(value=account_id)
            case 1 | 2 | 3 if body.kind in KINDS_WITH_NEW_KEY:
                return body._replace(target=random.choice((random.randbytes(32), random.choice(list_edge_keys()))))
            case 1 | 2:
                return body._replace(target=encode_u32(account_id) + body.target[4:])
            case 3 | 4 | 5:
                return body._replace(value=choose_adjacent(random, *self._list_amount_bounds(body)))
            case 6:
                return body._replace(deadline_ms=choose_adjacent(random, 0, self.time_ms, self.time_ms))
            case 7 | 8 as case_index:
                return self._inject_window_case(body, is_upper_bound=case_index == 7)
            case 9:
                return body._replace(key=flip_random_bit(random, body.key, 0, len(body.key)))
            case _:
                start, end = random.choice(((0, 4), (8, 16), (80, BODY_LAYOUT.size), (0, BODY_LAYOUT.size)))
                return body.decode(flip_random_bit(random, body.encode(), start, end))


class BlockGenerator(LedgerBlockGenerator[State]):
    """A block of version 2 or 3."""

    def __init__(
        self,
        random: Random,
        state: State,
        chain_id: bytes,
        settings: Settings,
        payment_ids: list[PaymentId],
        replay_candidates: list[list[Body]],
    ) -> None:
        time_ms = random.choice((0, 1, MAX_U64, *[min(random.choices(TIMES_MS, k=2))] * 17))
        execution = BlockExecution(state.copy(), chain_id, time_ms, settings)
        super().__init__(random, execution, payment_ids, replay_candidates)

    def _build_body(self, kind: int, is_unique: bool, sender: int, value: int, reference: bytes, target: bytes) -> Body:
        random = self._random
        max_lifetime = self.settings.max_lifetime if is_unique else MAX_LIFETIME
        expiry = self.height + random.randrange(min(max_lifetime, self._expiry_offset_limit))
        oldest_height = max(self._state.payments_after, expiry - LIFETIME_LIMIT)
        version, lifetime = (2, expiry - random.choice((oldest_height, self.height - 1))) if is_unique else (1, 0)
        return Body(version, kind, lifetime, sender, value, expiry, 0, reference, self._get_key(sender), target)

    def _inject_window_case(self, body: Body, is_upper_bound: bool) -> Body:
        random, payments_after = self._random, self._state.payments_after
        if is_upper_bound:
            offset = random.choice((0, self.settings.max_lifetime - 1, MAX_LIFETIME - 1))
            expiry = choose_adjacent(random, self.height + offset)
            lifetime = (expiry - body.unused_through) % 2**16 if body.is_unique else 0
            return body._replace(lifetime=lifetime, expiry_height=expiry)
        unused_through = choose_adjacent(random, 0, self.height, payments_after, payments_after)
        return body._replace(lifetime=(body.expiry_height - unused_through) % 2**16)
