"""Random blocks of version 4: those of version 3, with creation times, batch records and the rules from V52 on."""

from random import Random

from ...records import MAX_U64, encode_u64
from ...version2.builders import build_group, encode_hold_target, set_group_hash
from ...version2.records import Body as BaseBody
from ...version2.records import Kind, encode_u32
from ...version4.banking import MAX_ASSETS, get_asset
from ...version4.execution import BlockExecution
from ...version4.records import (
    ISSUER_KINDS,
    MAX_CLOCK_SKEW_MS,
    RECORD_BATCH,
    RETURN_INDEX_BITS,
    RULE_VERSION,
    SET_CREDIT,
    Body,
    Settings,
    decode_second,
)
from ...version4.state import State
from ..version2.states import PaymentId, choose_reference
from ..version2.workload import FREQUENT_KIND_SETS, KINDS, LedgerBlockGenerator, choose_adjacent


class BlockGenerator(LedgerBlockGenerator[State]):
    kinds = (*KINDS, RECORD_BATCH, SET_CREDIT)
    frequent_kind_sets = (
        *FREQUENT_KIND_SETS[2:],
        kinds,
        kinds,
        (RECORD_BATCH,),
        (Kind.LEG,),
        (Kind.LEG, SET_CREDIT),
        (Kind.TRANSFER, SET_CREDIT),
        (Kind.TRANSFER, Kind.HOLD, Kind.POST, Kind.OPEN_ACCOUNT, *ISSUER_KINDS),
        (RECORD_BATCH, Kind.HOLD, Kind.POST, Kind.VOID),
        (RECORD_BATCH, Kind.HOLD, Kind.POST, Kind.VOID),
    )
    has_version3_cases = True

    def __init__(
        self,
        random: Random,
        state: State,
        chain_id: bytes,
        time_ms: int,
        settings: Settings,
        payment_ids: list[PaymentId],
        replay_candidates: list[list[BaseBody]],
    ) -> None:
        """The generator mutates `state`."""
        execution = BlockExecution(state, chain_id, time_ms, settings)
        super().__init__(random, execution, payment_ids, replay_candidates)
        earliest_ms = state.floor_ms
        latest_ms = max(earliest_ms, time_ms + MAX_CLOCK_SKEW_MS)
        cursor_ms, bucket_ms = decode_second(state.seal_cursor) * 1000, random.choice([0, *state.window]) * 1000
        center_ms = random.choice((earliest_ms, earliest_ms, earliest_ms + 2000, time_ms, cursor_ms, bucket_ms))
        center_ms = min(max(center_ms, earliest_ms), latest_ms)
        radius_ms = random.choice((0, 1000, 1000, 3000, 3000, 100_000, 10**7))
        self._creation_times = max(earliest_ms, center_ms - radius_ms), min(latest_ms, center_ms + radius_ms)
        self._group_created_ms: int | None = None
        self._slot_collision_probability = random.choice((0, 0.02, 0.3))
        self._issuers = settings.issuers
        self._net_probability = random.choice((0, 0.5, 1))
        self._return_probability = random.choice((0, 0.01, 0.5))
        self._credit_probability = random.choice((0, 0.01, 0.5))

    def _generate_group(self) -> list[BaseBody]:
        self._group_created_ms = self._random.randint(*self._creation_times)
        is_net = self._random.random() < self._net_probability
        legs = self._generate_cycle() if is_net and self._random.random() < 0.5 else super()._generate_group()
        self._group_created_ms = None
        if not is_net:
            return legs
        flags = [1] * len(legs)
        if legs and self._random.random() < self._edge_case_probability / 2:
            flags[self._random.randrange(len(legs))] = self._random.choice((0, 2, 257))
        return set_group_hash([leg._replace(lifetime=flag) for leg, flag in zip(legs, flags, strict=True)])

    def _generate_cycle(self) -> list[BaseBody]:
        """V60: legs that offset each other. One sender's net debit may be at the bound of its funds."""
        random, account_ids = self._random, [self._choose_account()]
        for _ in range(random.randint(1, 4)):
            account_ids.append(self._choose_recipient(account_ids[-1]))
        amounts = [random.choice((1, 10**12, 2**63, MAX_U64 - self._get_balance(account_ids[1])))] * len(account_ids)
        if random.random() < 0.5:
            index = random.randrange(len(amounts))
            amounts[index] = choose_adjacent(random, amounts[index] + self._compute_funds(account_ids[index]))
        transfers = [
            self._build_body(Kind.TRANSFER, True, sender, amount, random.randbytes(16), encode_hold_target(to, 0))
            for sender, to, amount in zip(account_ids, [*account_ids[1:], account_ids[0]], amounts, strict=True)
        ]
        return build_group(random.sample(transfers, len(transfers)))

    def _choose_account(self) -> int:
        credit_indexes = self._state.credit_indexes
        if credit_indexes and self._random.random() < self._credit_probability:
            return self._random.choice((next(iter(credit_indexes)), next(reversed(credit_indexes))))
        return super()._choose_account()

    def _choose_recipient(self, sender: int) -> int:
        """Usually return an account with the asset of `sender`."""
        for _ in range(6):
            recipient = super()._choose_recipient(sender)
            if self._get_asset(recipient) == self._get_asset(sender):
                break
        return recipient

    def _get_asset(self, account_id: int) -> int:
        return get_asset(self._state.accounts[account_id]) if account_id < len(self._state.accounts) else 0

    def _compute_funds(self, account_id: int) -> int:
        """V55."""
        locked_amount = self._state.get_credit(account_id).compute_locked_amount(self.time_ms)
        return max(0, self._get_balance(account_id) - locked_amount)

    def _list_amount_bounds(self, body: BaseBody) -> list[int]:
        headroom = MAX_U64 - self._state.supplies[self._get_asset(body.recipient)]
        granted = self._state.get_credit(body.recipient).granted
        funds = self._compute_funds(body.sender), self._compute_funds(body.recipient)
        return [*super()._list_amount_bounds(body), *funds, headroom, headroom + granted]

    def _choose_limit(self, account_id: int) -> int:
        random, granted = self._random, self._state.get_credit(account_id).granted
        used_amount = max(0, granted - self._get_balance(account_id))
        near_bound = min(choose_adjacent(random, granted, used_amount), granted + 1, MAX_U64)
        return random.choice((0, 0, near_bound, granted // 2, random.randrange(10**11), random.randrange(100)))

    def _choose_returns(self) -> int:
        """V57."""
        if self._random.random() >= self._return_probability:
            return 0
        height = self._random.choice((0, 1, self.height - 1, self.height - 1, self.height, 2**44 - 1))
        return (height << RETURN_INDEX_BITS | self._random.choice((0, 1, 2**RETURN_INDEX_BITS - 1))) % 2**64

    def _choose_expires_ms(self) -> int:
        offset_ms = self._random.choice((-1, 0, 1, 1000, self._random.randrange(10_000)))
        return self._random.choice((0, MAX_U64, *[max(0, self.time_ms + offset_ms)] * 3))

    def _choose_fields(self, kind: int, sender: int, drains: bool) -> tuple[int, int, bytes]:
        random = self._random
        if kind == RECORD_BATCH:
            record_id = choose_reference(random) if random.random() < 0.1 else random.randbytes(16)
            return sender, 0, record_id + random.choice((bytes(10), random.randbytes(10))) + bytes(6)
        sender, value, target = super()._choose_fields(kind, sender, drains)
        recipient, message_hash = self._previous_recipient, random.choice((bytes(20), random.randbytes(20)))
        if kind == Kind.TRANSFER:
            target = encode_u32(recipient) + encode_u64(self._choose_returns()) + message_hash
        elif kind == Kind.HOLD:
            target = target[:12] + message_hash
        elif kind == Kind.OPEN_MEMBER_ACCOUNT:
            value |= random.choice((0, 1, len(self._issuers) - 1, len(self._issuers), MAX_ASSETS - 1)) << 16
        elif kind == SET_CREDIT:
            value, target = self._choose_limit(recipient), encode_hold_target(recipient, self._choose_expires_ms())
        if kind in ISSUER_KINDS:
            asset = self._get_asset(recipient) if random.random() < 0.95 else 0
            sender = self._issuers[asset % len(self._issuers)]
        if drains and kind in (Kind.TRANSFER, Kind.HOLD, Kind.OPEN_ACCOUNT, Kind.DEFUND):
            value = self._compute_funds(recipient if kind == Kind.DEFUND else sender) + random.choice((0, 0, 1))
        return sender, value % 2**64, target

    def _build_body(self, kind: int, is_unique: bool, sender: int, value: int, reference: bytes, target: bytes) -> Body:
        random, slots = self._random, self._state.slots
        has_slot_reference = kind in (Kind.HOLD, Kind.POST, Kind.VOID, RECORD_BATCH)
        if has_slot_reference and slots and random.random() < self._slot_collision_probability:  # V43
            slot = random.choice((slots[-1], random.choice(slots)))
            sender = slot.sender % len(self._state.accounts)
            if kind == Kind.HOLD:
                reference = slot.reference
            else:
                target = slot.reference + target[16:]
        created_ms = random.randint(*self._creation_times) if self._group_created_ms is None else self._group_created_ms
        return Body(RULE_VERSION, kind, 0, sender, value, created_ms, 0, reference, self._get_key(sender), target)

    def _inject_window_case(self, body: BaseBody, is_upper_bound: bool) -> BaseBody:
        random, state, body = self._random, self._state, Body(*body)
        if random.random() < 0.1:  # V36: a body that an earlier version would execute.
            version, lifetime = random.choice(((1, 0), (2, 1)))
            return body._replace(version=version, lifetime=lifetime, expiry_height=self.height)
        if is_upper_bound:
            bounds = self.time_ms + MAX_CLOCK_SKEW_MS, decode_second(state.seal_cursor) * 1000, body.created_ms
        else:
            bounds = state.floor_ms, state.floor_second * 1000, 0
        return body.replace_creation_time(choose_adjacent(random, *bounds))
