"""Runs one request: starts it at further nodes when it fails or is late (K4 and K8 to K12 of spec/client.md)."""

import math
import queue
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Generic, Self, TypeVar

from .answer_wait import FULL_WAIT_S, AnswerWait
from .deadlines import GRACE_PERIOD_S, compute_step_deadline
from .errors import (
    ApiError,
    ConflictError,
    QledgerError,
    StateError,
    TransportError,
    UnavailableError,
    WrongChainError,
    convert_error,
)
from .latency import LatencyEstimator
from .nodes import PROBE_INTERVAL_S, STALL_TIMEOUT_S, NodeSet, Rank
from .transport import Node

MAX_FANOUT = 16
MAX_BACKOFF_FACTOR = 8
RETRY_DELAY_S = 0.25
# The most copies of one request that are sent before its hedging delay, because its node is slow.
MAX_EARLY_HEDGES = 2
# A node may delay a larger submission on purpose, so it keeps the fixed hedging delay.
MAX_INTERACTIVE_TRANSACTIONS = 500
# The cap on a node's retry hint, and the delay after an error that is not retryable.
MAX_RETRY_DELAY_S = 1.0
# The longest wait of a rate-limited submission. A fixed short one would multiply an overload's uploads by over 100.
MAX_BACKOFF_S = 4.0
# After this time a submission may be lost, so its copies are not marked. An overload's queue is shorter.
COPY_MARK_DURATION_S = 5.0
# A download from a node that sends this fast is limited by the link, which a further copy would share.
DOWNLOAD_BYTES_PER_SECOND = 128 << 10
# How often a call checks the probes of its open nodes. An answer ends the wait at once.
TIMER_INTERVAL_S = 0.05

T = TypeVar("T")


@dataclass(frozen=True, slots=True)
class RequestKind:
    """A request is late after `hedge_delay_s` at most. Only a submission has a `transaction_count`."""

    hedge_delay_s: float
    transaction_count: int = 0
    # Whether a further copy would share a link that is known to be slow (K31).
    is_limited_upload: bool = False

    @classmethod
    def from_block_interval(cls, block_interval_s: float, transaction_count: int = 0) -> Self:
        """For a request that waits for the next block."""
        return cls(1.5 * max(STALL_TIMEOUT_S, block_interval_s), transaction_count)


READ = RequestKind(STALL_TIMEOUT_S / 2)
DOWNLOAD = RequestKind(4 * STALL_TIMEOUT_S)


def is_permanent_error(error: QledgerError) -> bool:
    if isinstance(error, ApiError):
        return not error.is_retryable or error.code == "history_unavailable"
    return isinstance(error, WrongChainError)


def compute_retry_delay(error: QledgerError) -> float:
    """Return the seconds before the same node is asked again."""
    delay_s = math.inf if is_permanent_error(error) else error.retry_after_s if isinstance(error, ApiError) else 0
    return min(max(delay_s, RETRY_DELAY_S), MAX_RETRY_DELAY_S)


def require_recoverable(error: Exception) -> QledgerError:
    """Raise `error` unless another node may still succeed."""
    if isinstance(error, ConflictError | StateError):
        raise error
    return convert_error(error)


class Call(Generic[T]):
    """Runs `attempt` at `fanout` nodes at once, each in its own thread."""

    def __init__(
        self,
        nodes: NodeSet,
        kind: RequestKind,
        fanout: int,
        timeout_s: float,
        attempt: Callable[[Node], T],
        first_url: str | None = None,
        *,
        awaits_overdue_nodes: bool = False,
    ) -> None:
        self._awaits_overdue_nodes = awaits_overdue_nodes
        self._nodes, self._kind, self._attempt, self._first_url = nodes, kind, attempt, first_url
        self._deadline = compute_step_deadline(timeout_s)
        self._start_time = time.monotonic()
        self._timeout_s = self._deadline - self._start_time
        # From then on a download is hedged at any rate, because a faulty node can send useless bytes.
        self._max_download_time = (time.monotonic() + self._deadline) / 2
        # The bytes that each node had sent when its copy started.
        self._start_byte_counts: dict[str, int] = {}
        self._untried_urls = list(nodes.urls)
        # `_target_count` attempts should be open or answered. Each hedge adds one.
        self._expected_count = self._target_count = min(fanout, len(nodes.urls))
        self._latencies = self._select_estimator()
        self._hedge_delay_s = self._compute_hedge_delay()
        self._hedge_count, self._hedge_time = 0, math.inf
        self._budget = nodes.transaction_budget if kind.transaction_count else nodes.read_budget
        self._start_times: dict[str, float] = {}
        self._retry_times: dict[str, float] = {}
        # Finite once a node has rate-limited the request. No copy starts earlier.
        self._backoff_end = -math.inf
        self._probed_urls: set[str] = set()
        self._errors: dict[str, QledgerError] = {}
        self._answers: dict[str, T] = {}
        self._results: queue.SimpleQueue[tuple[str, tuple[T] | Exception]] = queue.SimpleQueue()
        self._ended = threading.Event()
        self._wait = AnswerWait(self._timeout_s)
        self._start_running_times: dict[str, float] = {}
        # The running time of each node's latest request to repeat a lookup later.
        self._rate_limit_times: dict[str, float] = {}
        # Only such a request records and clears silences, because the duration of a download depends on its size.
        self._is_read_at_several_nodes = kind == READ and self._expected_count > 1

    def collect_answers(self, is_done: Callable[[], bool] = lambda: False) -> dict[str, T]:
        """Return at least one answer, by URL. Raise an error that is not retryable only if every node gives one.

        After an answer, `is_done` can end the wait for the others.
        """
        self._budget.add_credit(self._kind.transaction_count or 1)
        try:
            while not (is_complete := self._is_complete(is_done)) and self._has_time_left():
                self._start_attempts()
                try:
                    self._record_result(*self._results.get(timeout=self._compute_wait()))
                except queue.Empty:
                    pass
                self._probe_open_nodes()
                self._hedge_if_late()
        finally:
            self._ended.set()
        self._mark_silent_nodes(is_complete)
        if not is_complete:
            reasons = dict.fromkeys(self._start_times, "no result") | self._errors
            details = "; ".join(f"{url}: {reason}" for url, reason in reasons.items())
            raise UnavailableError(f"no verified result before the timeout; {details}")
        return self._answers

    def _has_time_left(self) -> bool:
        return self._wait.advance_clock() < self._deadline or (bool(self._answers) and self._wait.allows_extension())

    def _is_complete(self, is_done: Callable[[], bool]) -> bool:
        if self._answers and (is_done() or self._wait.has_run_for_timeout()):
            return True
        return len(self._answers) >= self._expected_count or self._get_remaining_wait() <= 0

    def _mark_silent_nodes(self, is_success: bool) -> None:
        for url in self._start_times:
            silence_s = self._get_running_duration(url)
            # A short process ends before a probe can time out, so a late read counts as a failed probe.
            if self._kind == READ and silence_s >= READ.hedge_delay_s:
                self._nodes.set_available(url, False)
            if is_success and silence_s >= self._wait.required_silence_s:
                self._record_silence(url, silence_s)

    def _record_silence(self, url: str, duration_s: float) -> None:
        """A record is not renewed, so that a node that has become slow instead of silent is awaited again."""
        if self._is_read_at_several_nodes and not self._is_known_silent(url):
            self._nodes.set_silence(url, duration_s)

    def _was_awaited(self, url: str) -> bool:
        return self._is_known_silent(url) or (self._nodes.health[url].is_overdue and not self._awaits_overdue_nodes)

    def _is_known_silent(self, url: str) -> bool:
        return self._nodes.get_silence_s(url) >= self._wait.required_silence_s

    def _get_running_duration(self, url: str) -> float:
        """Return the seconds since the node's latest attempt started, without the client's pauses."""
        return self._wait.running_time - self._start_running_times[url]

    def _select_estimator(self) -> LatencyEstimator | None:
        """Return None for bulk work, whose duration says nothing about a node's speed."""
        if self._kind is DOWNLOAD or self._kind.transaction_count > MAX_INTERACTIVE_TRANSACTIONS:
            return None
        if self._kind.transaction_count:
            return self._nodes.submission_latencies
        return self._nodes.read_latencies if self._kind is READ else self._nodes.block_latencies

    def _compute_hedge_delay(self) -> float:
        measured_s = self._latencies.compute_late_threshold() if self._latencies else math.inf
        min_delay_s = 0 if self._kind is READ else 1.5 * self._nodes.block_interval_s
        return min(self._kind.hedge_delay_s, max(measured_s, min_delay_s))

    def _record_answer(self, url: str, start_time: float) -> None:
        self._wait.record_answer()
        if self._is_read_at_several_nodes:
            self._nodes.set_silence(url, 0)
            self._nodes.health[url].is_overdue = self._wait.get_waited_s() >= STALL_TIMEOUT_S
        if not self._latencies:
            return
        self._latencies.record_latency(latency_s := time.monotonic() - start_time)
        if self._expected_count > 1:
            return self._nodes.health[url].timing.record_round_trip(latency_s)
        for open_url, open_start_time in self._start_times.items():
            if open_start_time < start_time:
                self._nodes.health[open_url].timing.record_bypass()

    def _compute_wait(self) -> float:
        """Return the seconds until the next timer."""
        now = time.monotonic()
        probe_time = min(self._start_times.values(), default=now) + PROBE_INTERVAL_S
        timers = [now + self._get_remaining_wait(), max(probe_time, now + TIMER_INTERVAL_S)]
        event_times = (self._deadline, self._hedge_time, self._backoff_end, *self._retry_times.values())
        timers += [value for value in event_times if value > now]
        return max(0, min(timers) - now)

    def _select_node(self) -> str | None:
        """Prefer the best-ranked node that was not asked, then the earliest retry."""
        url = self._first_url if self._first_url in self._untried_urls else self._nodes.select_url(self._untried_urls)
        if self._answers:
            return url if url and self._nodes.is_available(url) else None
        return url or min(self._retry_times, key=self._retry_times.__getitem__, default=None)

    def _count_active(self) -> int:
        return len(self._start_times) + len(self._answers)

    def _start_attempts(self) -> None:
        while self._count_active() < self._target_count and (url := self._select_node()):
            if max(self._retry_times.get(url, -math.inf), self._backoff_end) > time.monotonic():
                return
            if self._retry_times.pop(url, None) is None:
                self._untried_urls.remove(url)
            self._start_attempt(url)

    def _is_copy(self) -> bool:
        """Return whether a further attempt would duplicate a submission that is probably only queued (K10)."""
        return (
            self._kind.transaction_count > 0
            and any(map(self._nodes.is_available, self._start_times))
            and time.monotonic() - min(self._start_times.values()) < COPY_MARK_DURATION_S
        )

    def _start_attempt(self, url: str) -> None:
        is_copy = self._is_copy()
        self._start_times[url], self._start_running_times[url] = time.monotonic(), self._wait.running_time
        self._start_byte_counts[url] = self._nodes.http.received_byte_counts[url]
        hedge_delay_s = self._hedge_delay_s * min(2**self._hedge_count, MAX_BACKOFF_FACTOR)
        if self._kind is DOWNLOAD and self._hedge_count == 0:
            # A second node must get the request in time to answer it.
            hedge_delay_s = min(hedge_delay_s, self._timeout_s / 3)
        self._hedge_time = time.monotonic() + hedge_delay_s
        # With one node the request can go nowhere else, and probes that time out would keep a slow node overloaded.
        if len(self._nodes.health) > 1:
            self._probed_urls.add(url)
        self._nodes.workers.start_task(partial(self._run_attempt, url, is_copy))

    def _run_attempt(self, url: str, is_copy: bool) -> None:
        # A pause can extend a request to several nodes.
        deadline = self._deadline + (GRACE_PERIOD_S if self._expected_count > 1 else 0)

        def record_rate_limit() -> None:
            self._rate_limit_times[url] = self._wait.running_time

        node = Node(
            self._nodes.http,
            url,
            self._nodes.request_timeout_s,
            deadline,
            self._ended,
            on_rate_limit=record_rate_limit,
            is_copy=is_copy,
        )
        try:
            self._results.put((url, (self._attempt(node),)))
        except Exception as error:
            self._results.put((url, error))

    def _record_result(self, url: str, result: tuple[T] | Exception) -> None:
        start_time, now = self._start_times[url], self._wait.advance_clock()
        self._probed_urls.discard(url)
        if isinstance(result, tuple):
            del self._start_times[url]
            (self._answers[url],) = result
            self._errors.pop(url, None)
            self._record_answer(url, start_time)
            return
        result = require_recoverable(result)
        # A request that the call's own deadline interrupted stays open, and says less than the node's earlier error.
        if now >= self._deadline + GRACE_PERIOD_S or not self._has_time_left():
            self._errors.setdefault(url, result)
            return
        # The timeouts of a connection include the client's pauses, so their expiry can say nothing about the node.
        is_mostly_paused = now - start_time > 2 * self._get_running_duration(url)
        if self._expected_count > 1 and is_mostly_paused and isinstance(result, TransportError | UnavailableError):
            self._wait.record_restart()
            self._start_attempt(url)
            return
        del self._start_times[url]
        self._errors[url] = result
        self._nodes.record_error(url, result)
        # Otherwise every request would wait for the connection timeout of an unreachable node.
        if not is_permanent_error(result) and self._wait.get_waited_s() >= FULL_WAIT_S / 2:
            self._record_silence(url, FULL_WAIT_S)
        self._retry_times[url] = start_time + compute_retry_delay(result)
        if isinstance(result, ApiError) and result.code == "rate_limited":
            # One node's limit must not delay the call, and a limit that all apply must not multiply its requests.
            age_s = time.monotonic() - self._start_time if self._kind.transaction_count else 0
            backoff_s = max(compute_retry_delay(result), min(age_s / 2, MAX_BACKOFF_S))
            self._backoff_end = time.monotonic() + (backoff_s if self._backoff_end > 0 else 0)
        if len(self._retry_times) == len(self._nodes.urls) and all(map(is_permanent_error, self._errors.values())):
            raise result

    def _probe_open_nodes(self) -> None:
        for url in list(self._probed_urls):
            if time.monotonic() - self._start_times[url] >= PROBE_INTERVAL_S:
                self._nodes.start_probe(url)
                if self._nodes.get_rank(url) != Rank.HEALTHY:
                    self._nodes.probe_alternatives(url, MAX_FANOUT)
            # If no node is available, they are all overloaded or the client is, and another copy helps nothing.
            has_failed_probe = self._nodes.health[url].failed_probe_time > self._start_times[url]
            # A download or upload that fills the link delays the probes.
            is_link_busy = self._kind.is_limited_upload or self._is_downloading(url)
            if has_failed_probe and self._nodes.count_available() and not is_link_busy:
                self._probed_urls.remove(url)
                self._target_count += 1

    def _hedge_if_late(self) -> None:
        is_useful = len(self._answers) < min(2, self._expected_count) and self._count_active() >= self._target_count
        if not (is_useful and self._start_times) or any(map(self._is_downloading, self._start_times)):
            return
        is_late = time.monotonic() >= self._hedge_time
        is_unhealthy = self._nodes.get_rank(next(reversed(self._start_times))) != Rank.HEALTHY
        allows_early_hedge = is_unhealthy and self._latencies and self._hedge_count < MAX_EARLY_HEDGES
        if not (is_late or allows_early_hedge) or not (next_url := self._select_node()):
            return
        next_rank = self._nodes.get_rank(next_url)
        if (is_late or next_rank == Rank.HEALTHY) and self._reserve_hedge(next_rank):
            self._target_count += 1
            self._hedge_count += 1

    def _is_downloading(self, url: str) -> bool:
        if self._kind is not DOWNLOAD or self._expected_count > 1 or time.monotonic() >= self._max_download_time:
            return False
        byte_count = self._nodes.http.received_byte_counts[url] - self._start_byte_counts[url]
        return byte_count > DOWNLOAD_BYTES_PER_SECOND * (time.monotonic() - self._start_times[url])

    def _reserve_hedge(self, next_rank: Rank) -> bool:
        if not (transaction_count := self._kind.transaction_count):
            return self._budget.reserve_tokens(1)
        # Behind a backlog or a halt, a late transaction is queued, not lost, and a copy only lengthens the queue.
        if self._nodes.has_backlog():
            return False
        if next_rank == Rank.HALTED:
            return self._hedge_count == 0 and self._nodes.halt_budget.reserve_tokens(transaction_count)
        return self._budget.reserve_tokens(transaction_count)

    def _get_remaining_wait(self) -> float:
        """Return how many more seconds of running time the call waits for further answers (K4)."""
        if not self._answers or (len(self._answers) == 1 and self._select_node()):
            return math.inf
        available_urls = set(filter(self._nodes.is_available, self._start_times))
        # A survey also awaits the unavailable half of the nodes, which may be the honest half.
        tied_urls = self._start_times if self._awaits_overdue_nodes else available_urls
        is_minority = len(self._answers) < len(self._start_times) or len(self._answers) <= len(tied_urls)
        if is_minority or not all(map(self._was_awaited, self._start_times)):
            return max(FULL_WAIT_S - self._wait.get_waited_s(), self._get_rate_limit_wait())
        waits_s = (self._kind.hedge_delay_s / (1 if url in available_urls else 4) for url in self._start_times)
        return max(waits_s, default=0) - self._wait.get_waited_s()

    def _get_rate_limit_wait(self) -> float:
        """Each rate limit restarts its node's wait. Half of the timeout bounds the delay from a faulty node (K17)."""
        end_times = (self._rate_limit_times.get(url, -math.inf) + FULL_WAIT_S for url in self._start_times)
        return min(max(end_times, default=-math.inf), self._timeout_s / 2) - self._wait.running_time
