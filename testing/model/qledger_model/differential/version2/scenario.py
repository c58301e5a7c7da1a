"""Turns a seed into conversations that upgrade a state, or import one of version 2."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from ... import protocol
from ... import state as state1
from ...records import BODY_LAYOUT, MAX_HEIGHT, InvalidInputError, encode_transfer_target
from ...version2.builders import build_group, encode_hold_target
from ...version2.execution import execute_block
from ...version2.protocol import EXECUTE_HEADER_LAYOUT, encode_apply, encode_execute
from ...version2.records import (
    CREDITS_FROZEN,
    DEBITS_FROZEN,
    MAX_BLOCK_EXPIRIES,
    MAX_BLOCK_TRANSACTIONS,
    MAX_GROUP_LEGS,
    MAX_U32,
    Account,
    Body,
    Kind,
    Settings,
    Slot,
)
from ...version2.state import State, upgrade_state
from ...version2.write_set import WriteSet, merge_write_sets
from ...version4.state import AnyState
from ..replay import Step
from ..scenario import Scenario as Version1Scenario
from ..workload import choose_size
from .states import StateGenerator, generate_account, generate_settings
from .workload import BlockGenerator

# Each seed has at most one expensive conversation, which its remainder modulo one of these selects.
LIMIT_SEED_INTERVAL = 8
RECEIPT_LIMIT_SEED_INTERVAL = 200
LONG_CONVERSATION_BLOCK_COUNT = 120

# The conversations at the limits share these values.
LIMIT_ACCOUNT = Account(bytes(32), 10**6)
LIMIT_ACCOUNT_COUNT = 3000
LIMIT_SETTINGS = Settings(max_lifetime=10, hold_quota=MAX_U32)
LIMIT_TIME_MS = 1000


class Scenario(Version1Scenario):
    hello_version = 2
    first_unknown_type = protocol.EXECUTE_2 + 1
    request_header_size = EXECUTE_HEADER_LAYOUT.size
    checkpoint_padding_offset = 56

    def __init__(self, seed: int, checkpoint_directory: Path, max_account_count: int) -> None:
        super().__init__(seed, checkpoint_directory, max_account_count)
        self._state_generator = StateGenerator(self._random)
        self._replay_groups: list[list[Body]] = []
        self._settings: Settings | None = None

    def generate_conversations(self) -> Iterator[list[Step]]:
        yield from super().generate_conversations()
        self._mutation_probability = 0.0
        yield from self._generate_limit_conversations()

    def _generate_limit_conversations(self) -> Iterator[list[Step]]:
        match self._seed % LIMIT_SEED_INTERVAL:
            case 0:
                yield self._record_conversation(self._build_limit_state(0), self._record_group_limit)
            case 1:
                hold_count = MAX_BLOCK_EXPIRIES + self._random.choice((1, 300, 3000))
                yield self._record_conversation(self._build_limit_state(hold_count), self._record_expiry_limit)
            case 2 | 6:
                state = State(0, [generate_account(self._random, 0.05) for _ in range(self._random.randint(2, 300))])
                yield self._record_conversation(state, self._record_long_conversation)
            case 4:
                yield self._record_conversation(self._build_limit_state(0), self._record_block_limit)
            case _ if self._seed % RECEIPT_LIMIT_SEED_INTERVAL == 21:
                state = self._build_limit_state(MAX_BLOCK_EXPIRIES + MAX_BLOCK_TRANSACTIONS)
                yield self._record_conversation(state, self._record_receipt_limit)

    def _generate_state(self, account_count: int) -> AnyState:
        self._state_generator.payment_ids.clear()
        self._settings = None
        return self._state_generator.generate_state(account_count)

    def _should_use_version1(self) -> bool:
        """After the upgrade, a request of version 1 is a failure (X9), which only a mutation sends."""
        if isinstance(self._executor.state, state1.State):
            return self._random.random() < 0.5
        if self._random.random() < self._mutation_probability / 5:
            height = self._executor.state.height + 1
            execute, apply = protocol.encode_execute(height, 0, 1, []), protocol.encode_apply(height, [], [])
            request = self._random.choice(((protocol.EXECUTE, execute), (protocol.APPLY, apply)))
            self._record_request("a request of version 1 after the upgrade", *request)
        return False

    def _get_upgraded_state(self) -> State:
        """The caller must not mutate the result. If the upgrade fails (V6), end the conversation with that failure."""
        state = self._executor.get_earlier_state()
        try:
            return state if isinstance(state, State) else upgrade_state(state)
        except InvalidInputError:
            self._record_execute(0, self._build_limit_settings(), [])
            raise

    def _create_block_generator(self, state: State) -> BlockGenerator:
        if self._settings is None or self._random.random() < 0.25:
            self._settings = generate_settings(self._random, state)
        payment_ids = self._state_generator.payment_ids
        settings = self._settings._replace(rule_version=self._choose_rule_version())
        return BlockGenerator(self._random, state, self._chain_id, settings, payment_ids, self._replay_groups)

    def _choose_rule_version(self) -> int:
        return 2

    def _build_limit_settings(self) -> Settings:
        return LIMIT_SETTINGS._replace(rule_version=self.hello_version)

    def _record_execute(self, time_ms: int, settings: Settings, bodies: Sequence[bytes]) -> None:
        height = self._executor.state.height + 1
        payload = encode_execute(height, time_ms, int(self._random.random() < 0.85), settings, bodies)
        note = f"execute version {settings.rule_version}, height {height}, time_ms {time_ms}, {len(bodies)} bodies"
        note += f", max_lifetime {settings.max_lifetime}, hold_quota {settings.hold_quota}, issuer {settings.issuer}"
        request_type = protocol.EXECUTE_BY_RULE_VERSION[settings.rule_version]
        self._record_request(f"{note}, {len(settings.members)} members", request_type, payload)

    def _record_apply(self, note: str, write_set: WriteSet) -> None:
        note = f"apply version 2, {note}, new_height {write_set.new_height}, payments_after {write_set.payments_after}"
        self._record_request(note, protocol.APPLY_2, encode_apply(write_set))

    def _record_block(self, body_count: int) -> None:
        if self._should_use_version1():
            super()._record_block(body_count)
            return
        generator = self._create_block_generator(self._get_upgraded_state())
        self._record_block_attempts(
            generator.generate_bodies(body_count),
            lambda bodies: self._record_execute(generator.time_ms, generator.settings, bodies),
            lambda: self._record_apply("the discarded block", merge_write_sets([self._executor.outputs2])),
            commit_probability=0.7 if isinstance(self._executor.state, State) else 0.3,
        )

    def _record_merged_apply(self) -> None:
        if self._should_use_version1():
            super()._record_merged_apply()
            return
        version1_block_count, block_count = self._random.randrange(3), self._random.randint(1, 5)
        if self._executor.state.height + version1_block_count + block_count > MAX_HEIGHT:
            return
        state, version1_blocks = self._get_upgraded_state().copy(), []
        if isinstance(self._executor.state, state1.State):
            version1_state = self._executor.state.copy()
            version1_blocks = self._execute_random_blocks(version1_state, version1_block_count)
            state = upgrade_state(version1_state)
        blocks = []
        for _ in range(block_count):
            generator = self._create_block_generator(state)
            bodies = generator.generate_bodies(self._choose_body_count())
            height, time_ms, settings = generator.height, generator.time_ms, generator.settings
            blocks.append(execute_block(state, self._chain_id, height, time_ms, settings, bodies))
        note = f"{len(version1_blocks)} + {len(blocks)} merged write sets"
        self._record_apply(note, merge_write_sets(blocks, version1_blocks))

    def _record_synthetic_apply(self) -> None:
        if self._should_use_version1():
            super()._record_synthetic_apply()
        else:
            self._record_apply("synthetic", self._state_generator.generate_write_set(self._get_upgraded_state()))

    def _record_long_conversation(self) -> None:
        """Many small blocks, so that slots and the storage of both windows are reused many times."""
        for _ in range(LONG_CONVERSATION_BLOCK_COUNT):
            self._record_block(choose_size(self._random, 600))

    def _build_limit_state(self, hold_count: int) -> State:
        """Every hold is expired at LIMIT_TIME_MS. If there are holds, some accounts are frozen."""
        random = self._random
        attributes = (0, 0, 0, DEBITS_FROZEN, CREDITS_FROZEN) if hold_count else (0,)
        accounts = [LIMIT_ACCOUNT._replace(attributes=random.choice(attributes)) for _ in range(LIMIT_ACCOUNT_COUNT)]
        max_expires_ms = random.choice((2, LIMIT_TIME_MS - 1))
        slots = [
            Slot(*self._choose_parties(), random.randbytes(16), 5, random.randint(1, max_expires_ms))
            for _ in range(hold_count)
        ]
        return State(0, accounts, slots=slots)

    def _choose_parties(self, account_count: int = LIMIT_ACCOUNT_COUNT) -> tuple[int, int]:
        sender, recipient = self._random.sample(range(account_count), 2)
        return sender, recipient

    def _build_limit_body(self, kind: Kind, sender: int, value: int, target: bytes) -> Body:
        expiry, reference = LIMIT_SETTINGS.max_lifetime, self._random.randbytes(16)
        return Body(2, kind, expiry, sender, value, expiry, 0, reference, LIMIT_ACCOUNT.key, target.ljust(32, b"\x00"))

    def _record_limit_block(self, bodies: Sequence[Body], request_type: int) -> None:
        """`request_type` is COMMIT or DISCARD."""
        self._record_execute(LIMIT_TIME_MS, self._build_limit_settings(), [body.encode() for body in bodies])
        self._record_request("commit" if request_type == protocol.COMMIT else "discard", request_type)

    def _record_group_limit(self) -> None:
        """V7, V17: a group with one leg too many, then the largest group, first with a rejected last leg."""
        account_count = self._random.choice((2, 50, LIMIT_ACCOUNT_COUNT))
        *transfers, extra_transfer = (
            self._build_limit_body(Kind.TRANSFER, sender, 1, encode_transfer_target(recipient))
            for sender, recipient in (self._choose_parties(account_count) for _ in range(MAX_GROUP_LEGS + 1))
        )
        self._record_limit_block(build_group([*transfers, extra_transfer]), protocol.COMMIT)
        for last_transfer in (extra_transfer._replace(value=2 * LIMIT_ACCOUNT.balance), transfers[0]):
            self._record_limit_block(build_group([*transfers[:-1], last_transfer]), protocol.DISCARD)
        legs = build_group(transfers)
        self._record_limit_block(legs[:-1] + legs + legs, protocol.COMMIT)

    def _list_deferred_holds(self) -> list[Slot]:
        """Return the holds of a limit state that the next block does not release."""
        return sorted(self._get_upgraded_state().slots, key=lambda hold: hold.expires_ms)[MAX_BLOCK_EXPIRIES:]

    def _record_expiry_limit(self) -> None:
        """V11, V14: a hold beyond MAX_BLOCK_EXPIRIES stays. It can be voided, but not posted or created again."""
        bodies = []
        for index, hold in enumerate(self._list_deferred_holds()[:100]):
            new_hold = self._build_limit_body(Kind.HOLD, hold.sender, 1, encode_hold_target(hold.recipient, 0))
            bodies += [new_hold, new_hold._replace(reference=hold.reference)]
            bodies += [self._build_limit_body(Kind.POST, hold.sender, amount, hold.reference) for amount in (0, 5, 6)]
            if index % 2 == 1:
                bodies.append(self._build_limit_body(Kind.VOID, hold.sender, 0, hold.reference))
        self._record_limit_block(bodies, protocol.DISCARD)
        self._record_limit_block(bodies[: len(bodies) // 2], protocol.COMMIT)
        self._record_limit_block(bodies[len(bodies) // 2 :], protocol.COMMIT)

    def _record_receipt_limit(self) -> None:
        """The most receipts of one block: MAX_BLOCK_EXPIRIES releases, and two for each body."""
        voids = [
            self._build_limit_body(Kind.VOID, hold.sender, 0, hold.reference) for hold in self._list_deferred_holds()
        ]
        self._record_limit_block(voids, protocol.DISCARD)
        self._record_limit_block(voids[:10], protocol.COMMIT)

    def _record_block_limit(self) -> None:
        """X9: a block of the maximum size succeeds, and one more body is a failure."""
        generator = self._create_block_generator(self._get_upgraded_state())
        bodies = generator.generate_bodies(100)
        for body_count in (MAX_BLOCK_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS + 1):
            malformed = [bytes(BODY_LAYOUT.size)] * (body_count - len(bodies))
            self._record_execute(generator.time_ms, generator.settings, malformed + bodies)
            self._record_request("discard", protocol.DISCARD)


class Version3Scenario(Scenario):
    hello_version = 3
    first_unknown_type = protocol.EXECUTE_3 + 1

    def _choose_rule_version(self) -> int:
        """X10: blocks of versions 2 and 3 may follow each other in any order."""
        return self._random.choice((2, 3, 3, 3))

    def _create_block_generator(self, state: State) -> BlockGenerator:
        generator = super()._create_block_generator(state)
        generator.has_version3_cases = True
        return generator
