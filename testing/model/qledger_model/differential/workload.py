"""Random states and blocks, biased towards the boundaries in the specification."""

from random import Random

from ..execution import check_transaction, settle_transaction
from ..records import (
    BODY_LAYOUT,
    MAX_HEIGHT,
    MAX_LIFETIME,
    MAX_U64,
    NO_ACCOUNT,
    OPEN_ACCOUNT,
    ROTATE_KEY,
    TRANSACTION_HASH_SIZE,
    TRANSFER,
    Account,
    Body,
    Status,
    encode_transfer_target,
)
from ..state import State

MAX_REPLAY_CANDIDATES = 4000


def choose_size(random: Random, maximum: int) -> int:
    """Return 1 to `maximum`, log-uniformly; half of the results are at or just below a power of two."""
    size = round(maximum ** random.random())
    if random.random() < 0.5:
        size = (1 << (size.bit_length() - 1)) + random.choice((-2, -1, 0, 0, 1))
    return max(1, min(size, maximum))


def flip_random_bit(random: Random, encoded: bytes, start: int, end: int) -> bytes:
    mutated = bytearray(encoded)
    mutated[random.randrange(start, end)] ^= 1 << random.randrange(8)
    return bytes(mutated)


def generate_account(random: Random, extreme_probability: float) -> Account:
    if random.random() >= extreme_probability:
        return Account(random.randbytes(32), random.randrange(10**9, 10**10), random.randrange(1000))
    return Account(
        random.choice((bytes(32), b"\xff" * 32, random.randbytes(32))),
        random.choice((0, 1, 100, 2**32, 2**63, MAX_U64 - 100, MAX_U64 - 1, MAX_U64)),
        random.choice((0, 2**32 - 1, MAX_U64 - 1, MAX_U64)),
    )


def generate_state(random: Random, account_count: int) -> State:
    boundary = random.choice((256, MAX_LIFETIME, 2**32, MAX_HEIGHT - 2 * MAX_LIFETIME, MAX_HEIGHT - 20))
    height = random.choice((0, random.randrange(10**6), boundary - random.randrange(8)))
    extreme_probability = random.choice((0, 0, 0.02, 0.5))
    state = State(height, [generate_account(random, extreme_probability) for _ in range(account_count)])
    bucket_count = random.choice((0, 1, 8, choose_size(random, MAX_LIFETIME), MAX_LIFETIME))
    max_offset = random.choice((min(2 * bucket_count, MAX_LIFETIME), MAX_LIFETIME))
    for offset in random.sample(range(1, max_offset + 1), bucket_count):
        for _ in range(choose_size(random, 2100 if bucket_count < 20 else 4)):
            state.append_hash(height + offset, random.randbytes(TRANSACTION_HASH_SIZE))
    return state


class BlockGenerator:
    """Generates one block. A scratch state lets each body use the balances and keys that earlier bodies produce."""

    def __init__(self, random: Random, state: State, replay_candidates: list[bytes]) -> None:
        self.height = state.height + 1
        self.time_ms = random.choice((0, 1, MAX_U64, *[random.randrange(2**41)] * 5))
        self._random = random
        self._state = State(state.height, state.accounts.copy())
        self._replay_candidates = replay_candidates
        # Low probabilities leave an optimistic parallel path valid for all bodies, or for all but a few.
        self._edge_case_probability = random.choice((0, 0.0002, 0.01, 0.1, 0.3))
        self._kind_weights = random.choice(((1, 0, 0), (1, 0, 0), (3000, 1, 1), (16, 2, 1), (1, 3, 1)))
        self._hot_probability = random.choice((0, 0, 0.01, 0.5, 1))
        self._hot_ids = [random.randrange(len(state.accounts)) for _ in range(choose_size(random, 64))]
        self._drain_probability = random.choice((0, 0, 0.001, 0.3))
        self._previous_recipient = 0
        self._expiry_offsets = random.choice((range(1), range(3), range(5, 6), range(20), range(MAX_LIFETIME)))

    def generate_bodies(self, body_count: int) -> list[bytes]:
        random = self._random
        bodies: list[bytes] = []
        for _ in range(body_count):
            if random.random() < self._edge_case_probability / 3 and (bodies or self._replay_candidates):
                sources = [source for source in (bodies, bodies[-1:], self._replay_candidates) if source]
                bodies.append(random.choice(random.choice(sources)))
                continue
            body = self._generate_body()
            while random.random() < self._edge_case_probability:
                body = self._inject_edge_case(body)
            is_live = self.height <= body.expiry_height < self.height + MAX_LIFETIME and not body.is_malformed()
            if is_live and check_transaction(self._state, body, self.time_ms) == Status.SETTLED:
                recipient = settle_transaction(self._state, body)
                self._previous_recipient = body.sender if recipient == NO_ACCOUNT else recipient
            bodies.append(body.encode())
        self._replay_candidates.extend(random.sample(bodies, min(len(bodies), MAX_REPLAY_CANDIDATES // 10)))
        del self._replay_candidates[:-MAX_REPLAY_CANDIDATES]
        return bodies

    def _choose_account(self) -> int:
        if self._random.random() < self._hot_probability:
            return self._random.choice((self._random.choice(self._hot_ids), len(self._state.accounts) - 1))
        return self._random.randrange(len(self._state.accounts))

    def _generate_body(self) -> Body:
        random = self._random
        (kind,) = random.choices((TRANSFER, OPEN_ACCOUNT, ROTATE_KEY), self._kind_weights)
        # Spending a whole balance that was just received makes the outcome depend on the previous body.
        drains = random.random() < self._drain_probability
        sender_id = self._previous_recipient if drains and random.random() < 0.7 else self._choose_account()
        sender = self._state.accounts[sender_id]
        amount = 0 if kind == ROTATE_KEY else sender.balance if drains else random.randint(1, 100)
        if kind == TRANSFER:
            recipient = self._choose_account()
            if recipient == sender_id:
                recipient = (recipient + 1) % len(self._state.accounts)
            target = encode_transfer_target(recipient)
        else:
            target = random.choice((random.randbytes(32), random.randbytes(32), sender.key, bytes(32)))
        expiry = self.height + random.choice(self._expiry_offsets)
        return Body(1, kind, 0, sender_id, amount, expiry, 0, random.randbytes(16), sender.key, target)

    def _inject_edge_case(self, body: Body) -> Body:
        random, accounts = self._random, self._state.accounts
        boundary_id = random.choice((0, len(accounts) - 1, len(accounts), len(accounts) + 1, 2**31, NO_ACCOUNT))
        sender_balance = accounts[body.sender].balance if body.sender < len(accounts) else 0
        recipient_balance = accounts[body.recipient].balance if body.recipient < len(accounts) else 0

        def choose_adjacent(*values: int) -> int:
            return (random.choice(values) + random.choice((-1, 0, 1))) % 2**64

        match random.randrange(9):
            case 0:
                return body._replace(sender=boundary_id)
            case 1:
                return body._replace(target=encode_transfer_target(random.choice((boundary_id, body.sender))))
            case 2 | 3:
                return body._replace(amount=choose_adjacent(0, sender_balance, MAX_U64 - recipient_balance))
            case 4:
                return body._replace(deadline_ms=choose_adjacent(0, self.time_ms, self.time_ms))
            case 5:
                return body._replace(expiry_height=choose_adjacent(0, self.height, self.height + MAX_LIFETIME - 1))
            case 6:
                return body._replace(key=flip_random_bit(random, body.key, 0, len(body.key)))
            case 7:
                return Body.decode(flip_random_bit(random, body.encode(), 0, 4))
            case _:
                return Body.decode(flip_random_bit(random, body.encode(), 0, BODY_LAYOUT.size))
