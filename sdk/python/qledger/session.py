"""What surrounds every call: the survey of the nodes, and loading and saving the head (K2 to K6 of spec/client.md)."""

import math
import re
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import TypeVar

from .ancestry import Proofs
from .call_queue import CallQueue
from .chain import VerifiedHeader, check_same_block
from .coalescing import Scheduler
from .deadlines import CALL_DEADLINE, compute_step_deadline, compute_step_end, run_with_deadline
from .errors import NODE_ERRORS, ApiError, ConflictError, UnavailableError, WrongChainError
from .headers import HeaderReader, fetch_certified
from .hedging import DOWNLOAD, MAX_FANOUT, READ, Call, RequestKind
from .nodes import STALL_TIMEOUT_S
from .schema import CertifiedHeader
from .state import ChainState
from .transport import Node

# Bounds how long one node can hide a membership change or a conflict from a long-running client.
SURVEY_INTERVAL_S = 10.0

T = TypeVar("T")


def parse_trusted_header(text: str) -> tuple[int, bytes]:
    if (match := re.fullmatch(r"([0-9]{1,18}):([0-9a-fA-F]{64})", text.strip())) is None:
        raise ValueError(f"trusted_header is {text!r}, expected HEIGHT:BLOCK_HASH with 64 hexadecimal digits")
    return int(match[1]), bytes.fromhex(match[2])


def record_arrival(arrival_times: dict[str, float], attempt: Callable[[Node], T], node: Node) -> T:
    answer = attempt(node)
    arrival_times[node.url] = time.monotonic()
    return answer


def compute_step_timeout(call_deadline: float) -> float:
    return compute_step_end(call_deadline) - time.monotonic()


def fetch_trusted_block(node: Node, height: int) -> CertifiedHeader:
    """The result is unverified."""
    try:
        return fetch_certified(node, height)
    except ApiError as error:
        if error.code != "history_unavailable":
            raise
        message = f"{error.message}; trusted_header names that block, so give a more recent one"
        raise ApiError(error.http_status, error.code, message) from error


def check_trusted_hash(node: Node, height: int, block_hash: bytes, actual: bytes) -> None:
    if actual != block_hash:
        raise WrongChainError(f"{node.url} has block {height}:{actual.hex()}, expected {block_hash.hex()}")


class Session:
    def __init__(
        self, headers: HeaderReader, state: ChainState, timeout_s: float, min_height: int, trusted_header: str | None
    ) -> None:
        self.headers, self.chain, self.nodes, self.state = headers, headers.chain, headers.nodes, state
        self.timeout_s, self._min_height = timeout_s, min_height
        self._trusted_header = None if trusted_header is None else parse_trusted_header(trusted_header)
        self._survey_time: float | None = None
        scheduler = Scheduler(self.nodes.workers)
        self.run_steps, self.start_steps = scheduler.run_steps, scheduler.start_steps
        # Only its owner can release an RLock, so a call can try that wherever it was interrupted.
        self._survey_lock = threading.RLock()
        # A submission is coalesced instead, and a wait for a block must not delay a call that could end at once.
        self._queues_by_kind = {READ: CallQueue(), DOWNLOAD: CallQueue()}
        # In a halt these reads last until their timeout, and must not delay those that need no read barrier.
        self._barrier_queue = CallQueue()
        state.repeat_with_proofs = self._repeat_with_proofs

    def _repeat_with_proofs(self, step: Callable[[Proofs], None]) -> None:
        self._collect_answers(READ, 1, partial(self.headers.linker.run_with_proofs, step=step))

    def get_verified_height(self) -> int:
        return max(self.chain.head.height, self._min_height)

    def has_recent_survey(self) -> bool:
        return self._survey_time is not None and time.monotonic() - self._survey_time < SURVEY_INTERVAL_S

    def run_call(
        self,
        kind: RequestKind,
        attempt: Callable[[Node], T],
        max_timeout_s: float = math.inf,
        *,
        first_url: str | None = None,
        queue: CallQueue | None = None,
    ) -> T:
        """Return the first verified answer, once the header that proves it is durable."""
        collect_answers = partial(self._collect_answers, kind, 1, attempt, max_timeout_s, first_url)
        (answer,) = self._run_queued(queue or self._queues_by_kind.get(kind), collect_answers).values()
        self.state.save_head()
        return answer

    def read_highest(self, attempt: Callable[[Node], T], get_height: Callable[[T], int], *, allow_stale: bool) -> T:
        """Like `run_call`, for a read of the current state: ask two nodes and return the higher answer.

        Each waits for its read barrier, unless `allow_stale` (K33).
        """
        arrival_times: dict[str, float] = {}

        def read_node(node: Node) -> T:
            return record_arrival(arrival_times, attempt, replace(node, is_local=allow_stale))

        def collect_answers() -> dict[str, T]:
            return self._collect_answers(READ, 2 if self.nodes.count_available() > 1 else 1, read_node)

        answers = self._run_queued(self._queues_by_kind[READ] if allow_stale else self._barrier_queue, collect_answers)
        self.nodes.record_heights({url: get_height(answer) for url, answer in answers.items()}, arrival_times)
        self.state.save_head()
        return max(answers.values(), key=get_height)

    def read_head(self, *, allow_stale: bool) -> VerifiedHeader:
        # A survey needs no read barrier, so it does not show that the head is current.
        if not self.prepare_call() or not allow_stale:
            self.read_highest(self.headers.fetch_latest_header, lambda header: header.height, allow_stale=allow_stale)
        head = self.chain.head
        self.state.save_head()
        return head

    def ask_every_node(self, kind: RequestKind, attempt: Callable[[Node], None], is_done: Callable[[], bool]) -> None:
        """Wait until every node has answered, K4 ends the wait, or `is_done`."""
        collect_answers = partial(self._collect_answers, kind, MAX_FANOUT, attempt, is_done=is_done)
        self._run_queued(self._queues_by_kind.get(kind), collect_answers)
        self.state.save_head()

    def _run_queued(self, queue: CallQueue | None, step: Callable[[], T]) -> T:
        """Wait in `queue`, then run `prepare_call` and `step`. The three share the call's timeout."""
        deadline = min(CALL_DEADLINE.get(), time.monotonic() + self.timeout_s)

        def run_steps() -> T:
            self.prepare_call()
            return step()

        if queue is None:
            return run_with_deadline(deadline, run_steps)
        return run_with_deadline(deadline, queue.run_in_order, compute_step_end(deadline), run_steps)

    def _collect_answers(
        self,
        kind: RequestKind,
        fanout: int,
        attempt: Callable[[Node], T],
        max_timeout_s: float = math.inf,
        first_url: str | None = None,
        *,
        is_survey: bool = False,
        is_done: Callable[[], bool] = lambda: False,
    ) -> dict[str, T]:
        min_height, timeout_s = self.get_verified_height(), min(self.timeout_s, max_timeout_s)

        def run_attempt(node: Node) -> T:
            with self.state.guard_conflicts():
                return attempt(node.replace_min_height(min_height))

        try:
            call = Call(self.nodes, kind, fanout, timeout_s, run_attempt, first_url, awaits_overdue_nodes=is_survey)
            return call.collect_answers(is_done)
        except ApiError as error:
            # Only a proved absence may have this code.
            if error.code == "not_found":
                raise UnavailableError(f"a node answered HTTP status 404 without a proof: {error.message}") from error
            raise

    def prepare_call(self) -> bool:
        """Adopt the stored head, and survey the nodes if that is due. Return whether it did survey them."""
        self.state.load_head()
        if self.has_recent_survey():
            return False
        deadline = compute_step_deadline(self.timeout_s)
        try:
            # Every call waits for the first survey. A later survey delays only the call that runs it.
            # The margin covers a survey that waits for a silent node until the timeout (K4).
            wait_s = max(0, deadline + 2 * STALL_TIMEOUT_S - time.monotonic()) if self._survey_time is None else 0
            is_locked = self._survey_lock.acquire(timeout=wait_s)
            if not is_locked and self._survey_time is None:
                raise UnavailableError(f"no node gave a verified header within {self.timeout_s} s")
            if not is_locked or self.has_recent_survey():
                return False
            if self._trusted_header and self._survey_time is None:
                self._survey_from_trusted_header(*self._trusted_header, deadline)
            else:
                self._survey_nodes(deadline)
            self._survey_time = time.monotonic()
            return True
        finally:
            try:  # noqa: SIM105 (a signal handler could raise in `suppress`, before the release)
                self._survey_lock.release()
            except RuntimeError:
                pass

    def _survey_nodes(self, deadline: float, headers: Sequence[CertifiedHeader | None] = ()) -> None:
        """Verify the latest header of each listed node, so that one honest node reveals every membership change.

        Also compare the verified `headers`, unless a proof has linked them to the head.
        """
        (previous_head, _), arrival_times = self.chain.get_snapshot(), dict[str, float]()

        def fetch_tip(node: Node) -> tuple[VerifiedHeader, CertifiedHeader | None]:
            return record_arrival(arrival_times, self.headers.fetch_latest_block, node)

        try:
            tips = self._collect_answers(READ, MAX_FANOUT, fetch_tip, compute_step_timeout(deadline), is_survey=True)
        except UnavailableError:
            # The next process continues after the last verified transition (K3).
            head, _ = self.chain.get_snapshot()
            if head and self.chain.is_epoch_end(head.header):
                self.state.save_head()
            raise
        # A header that a later answer's transition has discarded counts as height 0.
        heights = {url: tip.height if self.chain.get_header(tip.height) == tip else 0 for url, (tip, _) in tips.items()}
        self.nodes.record_heights(heights, arrival_times)
        # A probe measures the round trip alone, without the verification of a header.
        for url in heights if len(heights) > 1 else ():
            self.nodes.start_probe(url)
        headers = [*headers, previous_head, *(certified for _, certified in tips.values())]
        if unlinked := [certified for certified in headers if certified and self._needs_comparison(certified)]:

            def compare_headers(node: Node) -> None:
                self.nodes.workers.map_concurrently(partial(self._compare_header, node.replace_min_height(0)), unlinked)

            first_url = max(heights, key=heights.__getitem__)
            self._collect_answers(READ, 1, compare_headers, compute_step_timeout(deadline), first_url)
        # The node that supplied the transition was too slow, so every answer may be of former keys.
        if (epoch := self.chain.announced_epoch) > self.chain.get_latest_epoch():
            raise UnavailableError(f"no node has linked the transition to epoch {epoch}")
        self.chain.committed_height = math.inf

    def _needs_comparison(self, certified: CertifiedHeader) -> bool:
        """Whether no proof links it to the head: a transition has discarded it, or it precedes the accumulator."""
        head, header = self.chain.head, VerifiedHeader.from_certified(certified)
        is_linked = head.commits_to(header.height) or header.height + 1 >= head.height
        return not (is_linked and self.chain.contains_header(header)) and self.chain.has_valid_certificate(certified)

    def _compare_header(self, node: Node, known: CertifiedHeader) -> None:
        height = known.header.height
        is_retired = height < self.chain.get_first_trusted_height()
        if self.chain.head.commits_to(height):
            # A header that retired keys have forged is merely invalid. So is a discarded one on which nothing relies.
            is_refutable = is_retired or (self.chain.is_doubtful(known) and height > self.chain.committed_height)
            with self.state.guard_conflicts(), suppress(*NODE_ERRORS if is_refutable else ()):
                self.headers.verify_header(node, known)
            return
        # Without a proof, only a node that still has the block can contradict it (K5).
        try:
            certified = fetch_certified(node, height)
        except ApiError as error:
            if error.code in ("history_unavailable", "overloaded"):
                return
            raise
        if (not is_retired or height <= self.chain.committed_height) and self.chain.has_valid_certificate(certified):
            with self.state.guard_conflicts():
                check_same_block(known, certified)

    def _survey_from_trusted_header(self, height: int, block_hash: bytes, deadline: float) -> None:
        """Run the first survey. The head descends from the trusted header once either is linked to the other (K6)."""
        if self.state.has_trusted_header(height, block_hash):
            return self._survey_nodes(deadline)
        previous_head, _ = self.chain.get_snapshot()
        self._survey_nodes(deadline, [previous_head, self._fetch_trusted_header(height, block_hash, deadline)])
        if height > 0:
            # The record describes the stored head.
            self.state.save_head()
            self.state.save_trusted_header(height, block_hash)

    def _fetch_trusted_header(self, height: int, block_hash: bytes, deadline: float) -> CertifiedHeader | None:
        """Learn the memberships up to the trusted header from a node that has this block. None is the genesis."""

        def fetch_block(node: Node) -> CertifiedHeader | None:
            if height == 0:
                check_trusted_hash(node, height, block_hash, self.chain.chain_id)
                return None
            self._verify_trusted_block(node, block_hash, certified := fetch_trusted_block(node, height))
            return certified

        (certified,) = self._collect_answers(READ, 1, fetch_block, compute_step_timeout(deadline)).values()
        self.chain.committed_height = max(self.chain.committed_height, height)
        return certified

    def _verify_trusted_block(self, node: Node, block_hash: bytes, certified: CertifiedHeader) -> None:
        height = certified.header.height
        check_trusted_hash(node, height, block_hash, certified.header.compute_hash())
        self.headers.verify_trusted(node, certified)
        # The hash of an epoch's last block commits neither to its voters nor to its result. Its child does.
        if self.chain.is_epoch_end(certified.header):
            self.headers.verify_trusted(node, child := fetch_certified(node, height + 1))
            if VerifiedHeader.from_certified(child).parent_value != VerifiedHeader.from_certified(certified).value:
                raise ConflictError(certified, child)
