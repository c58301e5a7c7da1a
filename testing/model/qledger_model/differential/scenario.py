"""Turns a seed into conversations, with the model's replies as the expected ones."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from random import Random

from .. import protocol
from ..checkpoint import HEADER_LAYOUT
from ..execution import BlockOutputs, execute_block, merge_write_sets
from ..executor import PHASE_TRANSITIONS, Executor
from ..records import (
    BODY_LAYOUT,
    MAX_BLOCK_TRANSACTIONS,
    MAX_HEIGHT,
    MAX_LIFETIME,
    MAX_U64,
    TRANSACTION_HASH_SIZE,
    Change,
    InvalidInputError,
    encode_transaction_id,
)
from ..state import State
from ..version2.state import UnspecifiedInputError
from ..version4.checkpoint import encode_checkpoint
from ..version4.state import AnyState
from .replay import Step
from .workload import BlockGenerator, choose_size, flip_random_bit, generate_account, generate_state

THREAD_COUNTS = (1, 1, 2, 2, 3, 4, 4, 5, 7, 8, 8, 16, 33, protocol.MAX_THREAD_COUNT)
# Seeds at these intervals force the expensive cases, so that every short run includes them.
LARGE_BLOCK_SEED_INTERVAL = 4
LARGE_STATE_SEED_INTERVAL = 8
BLOCK_LIMIT_SEED_INTERVAL = 50


class ConversationEndedError(Exception):
    """The last recorded request is a failure, which ends the executor process."""


class Scenario:
    """Conversations under rule version 1."""

    hello_version = 1
    first_unknown_type = protocol.APPLY_2
    # Half of the bit flips hit these leading bytes of a request, and a third those of a checkpoint.
    request_header_size = protocol.EXECUTE_HEADER_LAYOUT.size
    checkpoint_padding_offset = 32

    def __init__(self, seed: int, checkpoint_directory: Path, max_account_count: int) -> None:
        self._seed = seed
        self._random = Random(seed)
        self._checkpoint_path = checkpoint_directory / "checkpoint"
        self._max_account_count = max_account_count
        self._chain_id = self._random.randbytes(32)
        self._replay_candidates: list[bytes] = []
        self._executor = Executor()
        self._steps: list[Step] = []
        self._mutation_probability = 0.0

    def generate_conversations(self) -> Iterator[list[Step]]:
        """Yield one conversation per executor process. Each overwrites the previous one's checkpoint file."""
        random, max_account_count = self._random, self._max_account_count
        if self._seed % LARGE_STATE_SEED_INTERVAL == LARGE_STATE_SEED_INTERVAL - 1:
            account_count = random.randint(max_account_count // 4 + 1, max_account_count)
        else:
            account_count = choose_size(random, random.choice((min(70, max_account_count), max_account_count)))
        yield self._record_conversation(self._generate_state(account_count), self._record_first_requests)
        yield self._record_conversation(self._executor.state, self._record_random_requests)
        # Invalid input ends a process early, so these conversations use small states.
        self._mutation_probability = 0.1
        for _ in range(3):
            yield self._record_conversation(self._generate_state(choose_size(random, 70)), self._record_random_requests)

    def _generate_state(self, account_count: int) -> AnyState:
        return generate_state(self._random, account_count)

    def _record_conversation(self, initial_state: AnyState, record_requests: Callable[[], None]) -> list[Step]:
        self._executor, self._steps = Executor(), []
        with suppress(ConversationEndedError):
            thread_count = self._random.choice(THREAD_COUNTS)
            hello = protocol.encode_hello(self._chain_id, thread_count, self.hello_version)
            self._record_request(f"hello, thread_count {thread_count}", protocol.HELLO, hello)
            self._record_import(initial_state)
            record_requests()
        return self._steps

    def _record_first_requests(self) -> None:
        if self._seed % LARGE_BLOCK_SEED_INTERVAL == LARGE_BLOCK_SEED_INTERVAL - 1:
            self._record_block(choose_size(self._random, 300))
            self._record_block(self._random.randint(10_000, 50_000))
            self._record_block(self._random.randint(4_000, 20_000))
        self._record_random_requests()
        if self._seed % BLOCK_LIMIT_SEED_INTERVAL == BLOCK_LIMIT_SEED_INTERVAL - 1:
            self._record_block_limit()

    def _record_random_requests(self) -> None:
        for _ in range(self._random.randint(3, 16)):
            action = self._random.random()
            if action < 0.8:
                self._record_block(self._choose_body_count())
            elif action < 0.9:
                self._record_merged_apply()
            else:
                self._record_synthetic_apply()

    def _choose_body_count(self) -> int:
        maximum = 30 if self._mutation_probability else self._random.choice((30, 300, 300, 4100))
        return 0 if self._random.random() < 0.1 else choose_size(self._random, maximum)

    def _record_request(self, note: str, request_type: int, payload: bytes = b"") -> None:
        if self._random.random() < self._mutation_probability:
            note = f"mutated {note}"
            request_type, payload = self._mutate_request(note, request_type, payload)
        step = Step(note, protocol.encode_frame(request_type, payload), None, pipelined=self._random.random() < 0.3)
        self._steps.append(step)
        try:
            step.expected_reply = self._executor.handle_request(request_type, payload)
        except (
            UnspecifiedInputError
        ) as error:  # V25 and V50 allow any reply, so the conversation ends without this request.
            assert self._mutation_probability, f"{note}: only a mutation may cause this: {error}"
            self._steps.pop()
            raise ConversationEndedError from error
        except InvalidInputError as error:
            step.note += f"; the model fails with: {error}"
            raise ConversationEndedError from error

    def _mutate_request(self, note: str, request_type: int, payload: bytes) -> tuple[int, bytes]:
        """Return a mutated request, which may still be valid, or end the conversation with an incomplete frame."""
        random = self._random
        match random.randrange(8):
            case 0:
                frame = protocol.encode_frame(request_type, payload)
                truncated = frame[: random.randrange(1, len(frame))]
                self._steps.append(Step(f"{note}: input ends inside the frame", truncated, None, closes_input=True))
                raise ConversationEndedError
            case 1:
                disallowed = [other for other, (phase, _) in PHASE_TRANSITIONS.items() if phase != self._executor.phase]
                oversized = (request_type, random.choice((protocol.MAX_PAYLOAD_SIZE + 1, 2**32, MAX_U64)))
                fields = random.choice(
                    (oversized, (random.choice(disallowed), 40), (random.choice((0, self.first_unknown_type, 255)), 40))
                )
                header = protocol.FRAME_HEADER_LAYOUT.pack(*fields)
                self._steps.append(Step(f"{note}: header {fields} without its payload", header, None))
                raise ConversationEndedError
            case 2:
                return random.choice(
                    [other for other in range(self.first_unknown_type + 1) if other != protocol.IMPORT]
                ), payload
            case _ if request_type == protocol.IMPORT:  # Only suffixes, so that no path names an unrelated file.
                suffixes = (b".missing", b"\x00", b"\xff", b"x" * 3000, "é".encode() * protocol.MAX_PATH_SIZE)
                return request_type, random.choice((b"", *(payload + suffix for suffix in suffixes)))
            case 3 if payload:
                return request_type, payload[: random.choice((len(payload) - 1, random.randrange(len(payload))))]
            case 5 if request_type == protocol.HELLO:
                return request_type, protocol.encode_hello(self._chain_id, random.choice((0, 1025, 2**32 - 1)))
            case 5 | 6 | 7 if payload:
                end = random.choice((min(len(payload), self.request_header_size), len(payload)))
                return request_type, flip_random_bit(random, payload, 0, end)
            case _:
                return request_type, payload + bytes(random.choice((1, 32, 52, 112)))

    def _record_import(self, state: AnyState) -> None:
        random = self._random
        checkpoint = encode_checkpoint(state)
        note = f"import, {len(state.accounts)} accounts, {len(state.window)} buckets"
        if random.random() < 2 * self._mutation_probability:
            note += ", mutated checkpoint"
            padding_offset = self.checkpoint_padding_offset
            checkpoint = random.choice(
                (
                    flip_random_bit(random, checkpoint, 0, padding_offset),
                    flip_random_bit(random, checkpoint, padding_offset, HEADER_LAYOUT.size),
                    flip_random_bit(random, checkpoint, HEADER_LAYOUT.size, len(checkpoint)),
                    checkpoint[: random.randrange(len(checkpoint))],
                    checkpoint + bytes(random.choice((1, 16, 24, 48))),
                )
            )
        self._checkpoint_path.write_bytes(checkpoint)
        self._record_request(note, protocol.IMPORT, bytes(self._checkpoint_path))

    def _record_block(self, body_count: int) -> None:
        generator = BlockGenerator(self._random, self._executor.get_version1_state(), self._replay_candidates)

        def record_execute(bodies: list[bytes]) -> None:
            with_outputs = int(self._random.random() < 0.75)
            payload = protocol.encode_execute(generator.height, generator.time_ms, with_outputs, bodies)
            self._record_request(f"execute, height {generator.height}, {len(bodies)} bodies", protocol.EXECUTE, payload)

        def record_apply() -> None:
            payload = protocol.encode_apply(generator.height, *merge_write_sets([self._executor.outputs]))
            self._record_request("apply the discarded block", protocol.APPLY, payload)

        self._record_block_attempts(generator.generate_bodies(body_count), record_execute, record_apply)

    def _record_block_attempts(
        self,
        bodies: list[bytes],
        record_execute: Callable[[list[bytes]], None],
        record_apply: Callable[[], None],
        commit_probability: float = 0.7,
    ) -> None:
        """Execute a block and commit it, or discard it and then drop, repeat, reorder or apply it."""
        random = self._random
        while True:
            record_execute(bodies)
            if random.random() < commit_probability:
                self._record_request("commit", protocol.COMMIT)
                return
            self._record_request("discard", protocol.DISCARD)
            action = random.choice(("drop", "drop", "repeat", "reorder", "apply"))
            if action == "apply":
                record_apply()
            if action in ("drop", "apply"):
                return
            if action == "reorder":
                bodies = random.sample(bodies, random.randint(len(bodies) // 2, len(bodies)))

    def _record_block_limit(self) -> None:
        """X7: a block of the maximum size succeeds, and one more body is a failure."""
        generator = BlockGenerator(self._random, self._executor.get_version1_state(), self._replay_candidates)
        bodies = generator.generate_bodies(100)
        for body_count in (MAX_BLOCK_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS + 1):
            malformed = [bytes(BODY_LAYOUT.size)] * (body_count - len(bodies))
            payload = protocol.encode_execute(generator.height, generator.time_ms, 1, malformed + bodies)
            self._record_request(f"execute, {body_count} bodies", protocol.EXECUTE, payload)
            self._record_request("discard", protocol.DISCARD)

    def _execute_random_blocks(self, state: State, block_count: int) -> list[BlockOutputs]:
        blocks = []
        for _ in range(block_count):
            generator = BlockGenerator(self._random, state, self._replay_candidates)
            bodies = generator.generate_bodies(self._choose_body_count())
            blocks.append(execute_block(state, self._chain_id, generator.height, generator.time_ms, bodies))
        return blocks

    def _record_merged_apply(self) -> None:
        state = self._executor.get_version1_state().copy()
        blocks = self._execute_random_blocks(state, min(self._random.randint(1, 5), MAX_HEIGHT - state.height))
        payload = protocol.encode_apply(state.height, *merge_write_sets(blocks))
        self._record_request(f"apply, {len(blocks)} merged write sets", protocol.APPLY, payload)

    def _record_synthetic_apply(self) -> None:
        """Apply a valid write set that no block produced: height jumps, arbitrary accounts and repeated ids."""
        random, state = self._random, self._executor.get_version1_state()
        distance = random.choice((1, 2, 10, 500, MAX_LIFETIME - 1, MAX_LIFETIME, MAX_LIFETIME + 1, 2**33))
        new_height = min(state.height + distance, MAX_HEIGHT)
        account_count = len(state.accounts)
        max_count = random.choice((10, 300, 300, 20_000))
        account_ids = sorted(
            random.sample(range(account_count), min(account_count, choose_size(random, max_count) - 1))
        )
        account_ids += range(account_count, account_count + choose_size(random, max_count) - 1)
        changes = [Change(account_id, generate_account(random, 0.1)) for account_id in account_ids]
        offsets = (-1, 0, 1, 2, random.randrange(MAX_LIFETIME), MAX_LIFETIME - 1, MAX_LIFETIME)
        ids = [
            encode_transaction_id(new_height + random.choice(offsets), random.randbytes(TRANSACTION_HASH_SIZE))
            for _ in range(choose_size(random, max_count) - 1)
        ]
        if random.random() < 0.3:
            ids += ids[:3] + [encode_transaction_id(expiry, bucket[0]) for expiry, bucket in state.window.items()]
        note = f"apply, new_height {new_height}, {len(changes)} changes, {len(ids)} ids"
        self._record_request(note, protocol.APPLY, protocol.encode_apply(new_height, changes, ids))
