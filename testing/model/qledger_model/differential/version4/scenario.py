"""Turns a seed into conversations that upgrade a state to version 4, or import one of that version."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from ... import protocol
from ...records import (
    BODY_LAYOUT,
    CHANGE_LAYOUT,
    MAX_HEIGHT,
    MAX_U64,
    Account,
    Change,
    InvalidInputError,
    encode_transfer_target,
    split_records,
)
from ...version2 import protocol as protocol2
from ...version2 import state as state2
from ...version2.builders import build_group
from ...version2.records import MAX_BLOCK_EXPIRIES, MAX_BLOCK_TRANSACTIONS, MAX_GROUP_LEGS, MAX_U32, Kind
from ...version2.records import Body as BaseBody
from ...version2.records import Settings as Version2Settings
from ...version2.write_set import WriteSet as WriteSet2
from ...version4.banking import MAX_CREDIT_RECORDS
from ...version4.execution import execute_block, prepare_state
from ...version4.protocol import APPLY_HEADER_LAYOUT, decode_execute, encode_apply, encode_execute
from ...version4.records import (
    ID_HASH_SIZE,
    MAX_BLOCK_SEALED_KEYS,
    MAX_OPEN_BUCKETS,
    RECORD_BATCH,
    RULE_VERSION,
    SET_CREDIT,
    Body,
    Settings,
    compute_id_hash,
)
from ...version4.state import AnyState, State
from ...version4.write_set import WriteSet, merge_write_sets
from ..replay import Step
from ..version2.scenario import LIMIT_ACCOUNT, LIMIT_ACCOUNT_COUNT, LIMIT_SEED_INTERVAL, LIMIT_TIME_MS, Version3Scenario
from ..version2.states import PaymentId, generate_account
from .banking import list_upgrade_repairs
from .invariants import InvariantError, KeyHistory
from .states import StateGenerator, choose_block_time, generate_settings
from .workload import BlockGenerator

# With these settings, only the count limits move the floor.
LIMIT_SETTINGS = Settings(0, 0, MAX_U64, MAX_U32, issuers=(0,))


class Scenario(Version3Scenario):
    hello_version = RULE_VERSION
    first_unknown_type = protocol.EXECUTE_4 + 1
    request_header_size = APPLY_HEADER_LAYOUT.size
    checkpoint_padding_offset = 80

    def __init__(self, seed: int, checkpoint_directory: Path, max_account_count: int) -> None:
        super().__init__(seed, checkpoint_directory, max_account_count)
        self._version4_generator = StateGenerator(self._random, self._state_generator.payment_ids)
        self._replay_orders: list[list[BaseBody]] = []
        self._version4_settings: Settings | None = None
        self._key_history = KeyHistory()
        self._known_ids: list[PaymentId] = []  # Ids in the window of the sealing state, each to be retried once.

    def _generate_limit_conversations(self) -> Iterator[list[Step]]:
        random, accounts = self._random, [LIMIT_ACCOUNT] * LIMIT_ACCOUNT_COUNT
        match self._seed % LIMIT_SEED_INTERVAL:
            case 0:
                yield self._record_conversation(State(0, accounts), self._record_order_limits)
            case 1:
                slots = self._build_limit_state(MAX_BLOCK_EXPIRIES + random.choice((1, 300, 3000))).slots
                slots = [slot._replace(amount=random.choice((0, slot.amount))) for slot in slots]
                yield self._record_conversation(State(0, accounts, slots=slots), self._record_expiry_limit)
            case 2 | 6:
                state = state2.State(0, [generate_account(random, 0.05) for _ in range(random.randint(2, 300))])
                has_assets = self._seed % LIMIT_SEED_INTERVAL == 2
                first_state = self._version4_generator.convert_state(state, (0, 1)) if has_assets else state
                yield self._record_conversation(first_state, self._record_long_conversation)
            case 3 | 4:
                yield self._record_conversation(self._build_sealing_state(), self._record_first_sealing_block)
                yield self._record_conversation(self._executor.state, self._record_sealing_blocks)
            case 5:
                yield self._record_conversation(State(0, accounts), self._record_bucket_limit)
            case 7:
                customers = [LIMIT_ACCOUNT._replace(attributes=1)] * (MAX_CREDIT_RECORDS + 2)
                yield self._record_conversation(State(0, [LIMIT_ACCOUNT, *customers]), self._record_credit_limit)

    def _generate_state(self, account_count: int) -> AnyState:
        state, self._version4_settings = super()._generate_state(account_count), None
        if isinstance(state, state2.State) and self._random.random() < 0.6:
            return self._version4_generator.convert_state(state)
        return state

    def _record_request(self, note: str, request_type: int, payload: bytes = b"") -> None:
        """Also check the model's invariants, for the request as it was sent after any mutation."""
        super()._record_request(note, request_type, payload)
        request, executor = self._steps[-1].request, self._executor
        if request[0] == protocol.HELLO:
            self._key_history = KeyHistory()
        elif request[0] == protocol.EXECUTE_4:
            assert isinstance(executor.pending_state, State)
            settings = decode_execute(request[protocol.FRAME_HEADER_LAYOUT.size :]).settings
            self._key_history.check_block(executor.pending_state, executor.outputs4, settings.window_limit)
        elif isinstance(executor.state, State) and request[0] == protocol.COMMIT:
            self._key_history.record_block(executor.outputs4)
        elif isinstance(executor.state, State) and request[0] in (protocol.IMPORT, protocol.APPLY_4):
            self._key_history.record_state(executor.state)

    def _should_use_earlier_version(self) -> bool:
        """After the upgrade, a request of an earlier version is a failure (X11), which only a mutation sends."""
        if not isinstance(self._executor.state, State):
            if self._random.random() < 0.5:
                return True
            self._record_upgrade_repairs()
            return False
        if self._random.random() < self._mutation_probability / 5:
            payload = protocol2.encode_execute(self._executor.state.height + 1, 0, 1, self._build_limit_settings(), [])
            request_type = self._random.choice((protocol.EXECUTE_2, protocol.EXECUTE_3))
            self._record_request("a request of version 2 or 3 after the upgrade", request_type, payload)
        return False

    def _record_upgrade_repairs(self) -> None:
        """V62: no chain reaches the entry counts of the earlier versions' generators, so a write set lowers them."""
        state = self._executor.state
        if not (changes := list_upgrade_repairs(self._get_ledger_state())):
            return
        if isinstance(state, state2.State):
            self._record_apply("before the upgrade", WriteSet2(state.height + 1, state.payments_after, changes))
        else:
            fields = (CHANGE_LAYOUT.unpack(change.encode()) for change in changes)
            version1_changes = [Change(account_id, Account(*values)) for account_id, *values in fields]
            payload = protocol.encode_apply(state.height + 1, version1_changes, [])
            self._record_request("apply, before the upgrade", protocol.APPLY, payload)

    def _build_limit_settings(self) -> Version2Settings:
        return super()._build_limit_settings()._replace(rule_version=3)

    def _get_ledger_state(self) -> state2.LedgerState:
        """The caller must not mutate the result. If the upgrade fails (V6), end the conversation with that failure."""
        state = self._executor.state
        try:
            return state if isinstance(state, State) else state2.upgrade_state(state)
        except InvalidInputError:
            self._record_orders(0, LIMIT_SETTINGS, [])
            raise

    def _generate_block(self, state: AnyState, body_count: int) -> tuple[int, Settings, list[bytes]]:
        """Return (time_ms, settings, bodies)."""
        random, ledger_state = self._random, state if isinstance(state, State) else self._get_ledger_state()
        if self._version4_settings is None or random.random() < 0.25:
            self._version4_settings = generate_settings(random, ledger_state)
        settings, payment_ids = self._version4_settings, self._state_generator.payment_ids
        time_ms = choose_block_time(random, state, settings)
        scratch_state = prepare_state(state, time_ms, settings)
        generator = BlockGenerator(
            random, scratch_state, self._chain_id, time_ms, settings, payment_ids, self._replay_orders
        )
        return time_ms, settings, generator.generate_bodies(body_count)

    def _record_orders(self, time_ms: int, settings: Settings, bodies: Sequence[bytes]) -> None:
        height = self._executor.state.height + 1
        payload = encode_execute(height, time_ms, int(self._random.random() < 0.85), settings, bodies)
        note = f"execute version 4, height {height}, time_ms {time_ms}, {len(bodies)} bodies"
        self._record_request(f"{note}, {settings._replace(members=())}", protocol.EXECUTE_4, payload)

    def _record_write_set(self, note: str, write_set: WriteSet) -> None:
        note = f"apply version 4, {note}, floor_ms {write_set.floor_ms}, seal_cursor {write_set.seal_cursor.hex()}"
        self._record_request(note, protocol.APPLY_4, encode_apply(write_set))

    def _record_order_attempts(self, time_ms: int, settings: Settings, bodies: list[bytes]) -> None:
        self._record_block_attempts(
            bodies,
            lambda attempt: self._record_orders(time_ms, settings, attempt),
            lambda: self._record_write_set("the discarded block", merge_write_sets([self._executor.outputs4])),
            commit_probability=0.7 if isinstance(self._executor.state, State) else 0.3,
        )

    def _record_block(self, body_count: int) -> None:
        if self._should_use_earlier_version():
            super()._record_block(body_count)
        else:
            self._record_order_attempts(*self._generate_block(self._executor.state, body_count))

    def _record_merged_apply(self) -> None:
        if self._should_use_earlier_version():
            super()._record_merged_apply()
            return
        state, blocks = self._executor.state, []
        for _ in range(min(self._random.randint(1, 5), MAX_HEIGHT - state.height)):
            time_ms, settings, bodies = self._generate_block(state, self._choose_body_count())
            state = prepare_state(state, time_ms, settings)
            blocks.append(execute_block(state, self._chain_id, state.height + 1, time_ms, settings, bodies))
        if blocks:
            self._record_write_set(f"{len(blocks)} merged write sets", merge_write_sets(blocks))
            if not self._mutation_probability and self._executor.state != state:
                raise InvariantError(f"V48: the write set of height {state.height} differs from its blocks")

    def _record_synthetic_apply(self) -> None:
        if self._should_use_earlier_version():
            super()._record_synthetic_apply()
            return
        self._get_ledger_state()
        self._record_write_set("synthetic", self._version4_generator.generate_version4_write_set(self._executor.state))

    def _record_block_limit(self) -> None:
        """X11: a block of the maximum size succeeds, and one more body is a failure."""
        time_ms, settings, bodies = self._generate_block(self._executor.state, 100)
        for body_count in (MAX_BLOCK_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS + 1):
            self._record_orders(time_ms, settings, [bytes(BODY_LAYOUT.size)] * (body_count - len(bodies)) + bodies)
            self._record_request("discard", protocol.DISCARD)

    def _build_limit_body(self, kind: int, sender: int, value: int, target: bytes) -> Body:
        reference, target = self._random.randbytes(16), target.ljust(32, b"\x00")
        return Body(RULE_VERSION, kind, 0, sender, value, LIMIT_TIME_MS, 0, reference, LIMIT_ACCOUNT.key, target)

    def _record_limit_block(self, bodies: Sequence[BaseBody], request_type: int, time_ms: int = LIMIT_TIME_MS) -> None:
        self._record_orders(time_ms, LIMIT_SETTINGS, [body.encode() for body in bodies])
        self._record_request("commit" if request_type == protocol.COMMIT else "discard", request_type)

    def _record_order_limits(self) -> None:
        """V44: the largest group, then its duplicate in another second. Then the largest net group and block."""
        self._record_group_limit()
        transfers = [
            self._build_limit_body(Kind.TRANSFER, 0, 1, encode_transfer_target(1)) for _ in range(MAX_GROUP_LEGS)
        ]
        duplicates = [transfer.replace_creation_time(0) for transfer in transfers]
        self._record_limit_block([*build_group(transfers), *build_group(duplicates)], protocol.COMMIT)
        net_transfers = [
            self._build_limit_body(Kind.TRANSFER, index % 2, 10**9, encode_transfer_target(1 - index % 2))
            for index in range(MAX_GROUP_LEGS)
        ]
        for leg_count, request_type in ((MAX_GROUP_LEGS - 1, protocol.DISCARD), (MAX_GROUP_LEGS, protocol.COMMIT)):
            legs = build_group([body._replace(lifetime=1) for body in net_transfers[:leg_count]])
            self._record_limit_block(legs, request_type)
        self._record_block_limit()

    def _record_credit_limit(self) -> None:
        """V58: one credit record too many. Then a rewritten one, and a freed one that allows another."""
        last_id = MAX_CREDIT_RECORDS + 1
        limits = [(account_id, 5) for account_id in range(1, last_id + 1)]
        limits += [(last_id, 0), (1, 6), (2, 0), (last_id, 1), (last_id + 1, 1)]
        bodies = [self._build_limit_body(SET_CREDIT, 0, limit, encode_transfer_target(to)) for to, limit in limits]
        self._record_limit_block(bodies[:-5], protocol.COMMIT)
        self._record_limit_block(bodies[-5:], protocol.DISCARD)
        self._record_limit_block(bodies[-2:], protocol.COMMIT)

    def _record_expiry_limit(self) -> None:
        """V39, V43: holds and records share MAX_BLOCK_EXPIRIES, and a deferred record still exists."""
        deferred = sorted(self._get_ledger_state().slots, key=lambda slot: slot.expires_ms)[MAX_BLOCK_EXPIRIES:]
        bodies = [
            self._build_limit_body(kind, slot.sender, int(kind == Kind.POST), slot.reference)
            for slot in deferred[:100]
            for kind in (RECORD_BATCH, Kind.POST, Kind.VOID, RECORD_BATCH)
        ]
        self._record_limit_block(bodies, protocol.DISCARD)
        self._record_limit_block(bodies[: len(bodies) // 2], protocol.COMMIT)
        self._record_limit_block(bodies[len(bodies) // 2 :], protocol.COMMIT)

    def _build_sealing_state(self) -> State:
        """Seconds 0 to 2 are open. Their keys end just below, at or above a multiple of MAX_BLOCK_SEALED_KEYS."""
        random, limit = self._random, MAX_BLOCK_SEALED_KEYS
        sizes = random.choice(
            ((2 * limit + 5,), (limit + 1, 7), (5, limit, limit - 5), (limit, 1), (limit - 1, 1), (9, limit + 300))
        )
        window = {
            second: split_records(random.randbytes(size * ID_HASH_SIZE), ID_HASH_SIZE)
            for second, size in enumerate(sizes)
        }
        for sender, bucket in enumerate(window.values()):
            for index in random.sample(range(len(bucket)), min(len(bucket), 50)):
                self._known_ids.append((sender, random.randbytes(16)))
                bucket[index] = compute_id_hash(*self._known_ids[-1])
        return State(0, [LIMIT_ACCOUNT] * LIMIT_ACCOUNT_COUNT, window)

    def _record_sealing_block(self, request_type: int) -> None:
        """Close seconds 0 to 2, and retry some of their ids in second 3. A remaining bucket makes a duplicate."""
        retries = [self._known_ids.pop(self._random.randrange(len(self._known_ids))) for _ in range(5)]
        bodies = [
            self._build_limit_body(Kind.CANCEL, sender, 0, b"")
            ._replace(reference=reference)
            .replace_creation_time(3000)
            for sender, reference in retries
        ]
        self._record_orders(3000, LIMIT_SETTINGS._replace(max_floor_step_ms=3000), [body.encode() for body in bodies])
        self._record_request("commit" if request_type == protocol.COMMIT else "discard", request_type)

    def _record_first_sealing_block(self) -> None:
        """V42. The discarded block may have sorted a bucket, to which the next one still appends."""
        self._record_sealing_block(protocol.DISCARD)
        if self._random.random() < 0.5:
            cancel = self._build_limit_body(Kind.CANCEL, 0, 0, b"").replace_creation_time(0)
            self._record_limit_block([cancel], protocol.COMMIT)
        self._record_sealing_block(protocol.COMMIT)
        self._record_sealing_block(protocol.DISCARD)

    def _record_sealing_blocks(self) -> None:
        """V42, V48, V49: continue from a checkpoint, by a write set or by blocks."""
        self._record_sealing_block(protocol.DISCARD)
        if self._random.random() < 0.5:
            self._record_write_set("the discarded block", merge_write_sets([self._executor.outputs4]))
        for _ in range(3):
            self._record_sealing_block(protocol.COMMIT)

    def _record_bucket_limit(self) -> None:
        """V41: one reference in MAX_OPEN_BUCKETS seconds, then in one more, then many orders in further seconds."""
        time_ms, cancel = 4000 * MAX_OPEN_BUCKETS, self._build_limit_body(Kind.CANCEL, 0, 0, b"")
        seconds = self._random.sample(range(4 * MAX_OPEN_BUCKETS), MAX_OPEN_BUCKETS + 3000)
        bodies = [cancel.replace_creation_time(1000 * second) for second in seconds]
        self._record_limit_block(bodies[:MAX_OPEN_BUCKETS], protocol.COMMIT, time_ms)
        self._record_limit_block(bodies[: MAX_OPEN_BUCKETS + 1][-2:], protocol.DISCARD, time_ms)
        others = [body._replace(reference=self._random.randbytes(16)) for body in bodies[-3500:]]
        self._record_order_attempts(time_ms, LIMIT_SETTINGS, [body.encode() for body in others])
        for window_limit in (1, 0):
            self._record_orders(time_ms, LIMIT_SETTINGS._replace(window_limit=window_limit), [])
            self._record_request("commit", protocol.COMMIT)
        self._record_limit_block([cancel.replace_creation_time(time_ms)], protocol.COMMIT, time_ms)
