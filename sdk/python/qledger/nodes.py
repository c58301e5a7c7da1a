"""The listed nodes, their availability and the hedge budgets (K9 to K11 of spec/client.md)."""

import math
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from pathlib import Path

import msgspec

from .chain import VerifiedChain
from .connections import HttpClient
from .errors import ApiError, QledgerError, VerificationError
from .files import replace_file
from .latency import LatencyEstimator, NodeTiming
from .schema import NodeStatus, decode_json
from .state import STATE_VERSION, Versioned
from .transport import LIST_HEADER, Node
from .workers import WorkerPool

STALL_TIMEOUT_S = 0.75
PROBE_INTERVAL_S = 0.1
UNAVAILABLE_DURATION_S = 60.0
# A smaller difference between two nodes may be noise.
ROUND_TRIP_MARGIN_S = 0.04
# How long a report of a backlog or a halt counts.
REPORT_DURATION_S = 2.0
# Two blocks of the largest size.
BACKLOG_THRESHOLD = 1 << 20
HEDGE_RATIO = 0.1
BURST_DURATION_S = 8.0
READ_HEDGES_PER_SECOND = 64
TRANSACTION_HEDGES_PER_SECOND = 4096
HALT_HEDGES_PER_SECOND = 8
# Reverse proxies accept this request size by default. HTTP status 413 lowers it for one node, down to MIN_BODY_SIZE.
MAX_BODY_SIZE = 1 << 20
MIN_BODY_SIZE = 1 << 10
# These describe the request or the load, which other nodes share.
SHARED_ERROR_CODES = ("height_not_reached", "backlog_full", "overloaded", "too_old")


class HedgeBudget:
    """A token bucket that limits hedged copies to a fraction of the traffic, so that they multiply no overload."""

    def __init__(self, tokens_per_second: float) -> None:
        self._tokens_per_second, self._capacity = tokens_per_second, tokens_per_second * BURST_DURATION_S
        self._token_count, self._update_time = self._capacity, time.monotonic()
        self._lock = threading.Lock()

    def add_credit(self, unit_count: int) -> None:
        with self._lock:
            self._token_count += unit_count * HEDGE_RATIO

    def reserve_tokens(self, unit_count: int) -> bool:
        with self._lock:
            previous_time, self._update_time = self._update_time, time.monotonic()
            earned_count = (self._update_time - previous_time) * self._tokens_per_second
            self._token_count = min(self._token_count + earned_count, self._capacity)
            if self._token_count < unit_count:
                return False
            self._token_count -= unit_count
            return True


class Rank(IntEnum):
    """In order of preference."""

    HEALTHY = 0
    SLOW = 1
    HALTED = 2
    UNAVAILABLE = 3


class Silence(msgspec.Struct, frozen=True):
    """How long a node left a read unanswered that another node answered (K4)."""

    duration_ms: int = 0
    until_ms: int = 0


class UnavailableNodes(Versioned):
    unavailable_until_ms: dict[str, int]
    silences: dict[str, Silence] = msgspec.field(default_factory=dict)


@dataclass(slots=True)
class Health:
    """`unavailable_until` is Unix time, because other processes read it. The other times are monotonic."""

    unavailable_until: float = 0.0
    silence: Silence = field(default_factory=Silence)
    # Whether its latest answer to a read at several nodes came a stall timeout after the first one.
    is_overdue: bool = False
    backlog_until: float = -math.inf
    next_probe_time: float = -math.inf
    failed_probe_time: float = -math.inf
    halted_until: float = -math.inf
    timing: NodeTiming = field(default_factory=NodeTiming)
    max_body_size: int = MAX_BODY_SIZE


class NodeSet:
    def __init__(
        self, chain: VerifiedChain, urls: Sequence[str], http: HttpClient, request_timeout_s: float, directory: Path
    ) -> None:
        self.urls, self.http, self.request_timeout_s = list(urls), http, request_timeout_s
        self.workers = WorkerPool()
        # Lag is measured against a proved height, so that no node can make the others appear to lag.
        self.verified_height = 0
        self.read_latencies, self.submission_latencies = LatencyEstimator(), LatencyEstimator()
        self.block_latencies = LatencyEstimator()
        self.halt_budget = HedgeBudget(HALT_HEDGES_PER_SECOND)
        self.read_budget = HedgeBudget(READ_HEDGES_PER_SECOND)
        self.transaction_budget = HedgeBudget(TRANSACTION_HEDGES_PER_SECOND)
        self._chain, self._path = chain, directory / "nodes.json"
        document = self._read_document()
        expiries_ms, silences = document.unavailable_until_ms, document.silences
        self.health = {url: Health(expiries_ms.get(url, 0) / 1000, silences.get(url, Silence())) for url in self.urls}
        self._probe_lock = threading.Lock()

    @property
    def block_interval_s(self) -> float:
        return self._chain.get_block_interval_ms() / 1000

    def _read_document(self) -> UnavailableNodes:
        """A lost entry only costs time, so errors are ignored."""
        with suppress(OSError, VerificationError):
            document, now = decode_json(self._path.read_bytes(), UnavailableNodes), time.time()
            if document.version == STATE_VERSION:
                # The upper bound discards an entry from before the clock was set back.
                valid_ms = range(int(1000 * now), math.ceil(1000 * (now + UNAVAILABLE_DURATION_S)))
                expiries = {url: value for url, value in document.unavailable_until_ms.items() if value in valid_ms}
                silences = {url: value for url, value in document.silences.items() if value.until_ms in valid_ms}
                return UnavailableNodes(STATE_VERSION, expiries, silences)
        return UnavailableNodes(STATE_VERSION, {})

    def _update_document(self, expiries_ms: Mapping[str, int], silences: Mapping[str, Silence]) -> None:
        document = self._read_document()
        document.unavailable_until_ms.update(expiries_ms)
        document.silences.update(silences)
        with suppress(OSError):
            replace_file(self._path, msgspec.json.encode(document), is_durable=False)

    def get_rank(self, url: str) -> Rank:
        if not self.is_available(url):
            return Rank.UNAVAILABLE
        if time.monotonic() < self.health[url].halted_until:
            return Rank.HALTED
        return Rank.SLOW if self.health[url].timing.is_slow() else Rank.HEALTHY

    def select_url(self, urls: Sequence[str]) -> str | None:
        """Return the first of the healthiest `urls` whose round trip is near the shortest among them."""
        ranks = {url: (self.get_rank(url), self.health[url].timing.round_trip_s) for url in urls}
        best_rank, shortest_s = min(ranks.values(), default=(Rank.HEALTHY, 0.0))
        return next((url for url in urls if ranks[url] <= (best_rank, shortest_s + ROUND_TRIP_MARGIN_S)), None)

    def select_page_url(self) -> str | None:
        """Return the node for the next page of a statement, by the rates of their latest pages (K29).

        `Rank` only breaks ties: a halted node serves history as fast, and a faulty one can report that it is healthy.
        """
        rates = {url: (self.is_available(url), self.health[url].timing.get_page_rate()) for url in self.urls}
        highest = max(rates.values())
        return self.select_url([url for url, rate in rates.items() if rate == highest])

    def is_available(self, url: str) -> bool:
        return self.health[url].unavailable_until <= time.time()

    def count_available(self) -> int:
        return sum(map(self.is_available, self.urls))

    def set_available(self, url: str, is_available: bool) -> None:
        # After `close`, every request fails without reaching its node.
        if self.is_available(url) != is_available and not self.http.is_closed:
            self.health[url].unavailable_until = expiry = 0 if is_available else time.time() + UNAVAILABLE_DURATION_S
            self._update_document({url: int(1000 * expiry)}, {})

    def get_silence_s(self, url: str) -> float:
        """Return 0 unless the node was recently silent."""
        silence = self.health[url].silence
        return silence.duration_ms / 1000 if 1000 * time.time() < silence.until_ms else 0

    def set_silence(self, url: str, duration_s: float) -> None:
        if self.get_silence_s(url) != duration_s and not self.http.is_closed:
            until_ms = int(1000 * (time.time() + UNAVAILABLE_DURATION_S))
            self.health[url].silence = silence = Silence(int(1000 * duration_s), until_ms)
            self._update_document({}, {url: silence})

    def record_error(self, url: str, error: QledgerError) -> None:
        if not isinstance(error, ApiError) or (error.http_status >= 500 and error.code not in SHARED_ERROR_CODES):
            self.set_available(url, False)

    def lower_body_limit(self, url: str, error: ApiError, body_size: int) -> bool:
        """Halve the size of the node's requests after HTTP status 413. Return whether a smaller one may succeed."""
        if error.http_status != 413 or body_size <= MIN_BODY_SIZE:
            return False
        health = self.health[url]
        health.max_body_size = min(health.max_body_size, max(body_size // 2 + LIST_HEADER.size, MIN_BODY_SIZE))
        return True

    def record_heights(self, heights: Mapping[str, int], arrival_times: Mapping[str, float]) -> None:
        """Take the proved height and the monotonic arrival time of each node's answer to one request."""
        highest_url = max(heights, key=heights.__getitem__)
        self.verified_height = max(self.verified_height, heights[highest_url])
        for url, height in heights.items():
            # The chain may have grown between the two answers.
            new_block_count = int(max(0, arrival_times[highest_url] - arrival_times[url]) / self.block_interval_s)
            self.set_available(url, not self._is_lagging(height + new_block_count, heights[highest_url]))

    def _is_lagging(self, height: int, verified_height: int) -> bool:
        return verified_height - height > math.ceil(STALL_TIMEOUT_S / self.block_interval_s)

    def has_backlog(self) -> bool:
        """Require two reports, so that one node cannot keep a transaction from the others."""
        return sum(health.backlog_until > time.monotonic() for health in self.health.values()) >= 2

    def start_probe(self, url: str) -> None:
        """Ask for the node's status in the background, unless a probe is running or has just ended."""
        with self._probe_lock:
            if time.monotonic() < self.health[url].next_probe_time:
                return
            # Finite, because an interrupt can keep the probe from starting.
            self.health[url].next_probe_time = time.monotonic() + 4 * STALL_TIMEOUT_S
        self.workers.start_task(partial(self._probe_node, url))

    def probe_alternatives(self, url: str, max_count: int) -> None:
        """Probe the nodes after `url`, which may share its fault."""
        index = self.urls.index(url)
        for other_url in (self.urls[index + 1 :] + self.urls[:index])[:max_count]:
            self.start_probe(other_url)

    def _probe_node(self, url: str) -> None:
        health, verified_height, is_available = self.health[url], self.verified_height, False
        health.timing.record_probe_start()
        with suppress(Exception):
            node = Node(self.http, url, STALL_TIMEOUT_S, time.monotonic() + STALL_TIMEOUT_S)
            start_time = time.monotonic()
            status = node.fetch_json("status", {}, NodeStatus)
            health.timing.record_round_trip(time.monotonic() - start_time)
            is_halted = status.finality_age_ms / 1000 > max(STALL_TIMEOUT_S, 2 * self.block_interval_s)
            health.halted_until = time.monotonic() + REPORT_DURATION_S if is_halted else -math.inf
            is_serving = bytes.fromhex(status.chain_id) == self._chain.chain_id and status.state != "syncing"
            is_available = is_serving and not self._is_lagging(status.height, verified_height)
            if is_available and status.backlog_count > BACKLOG_THRESHOLD:
                health.backlog_until = time.monotonic() + REPORT_DURATION_S
        self.set_available(url, is_available)
        health.timing.record_probe_end()
        health.failed_probe_time = -math.inf if is_available else time.monotonic()
        health.next_probe_time = time.monotonic() + PROBE_INTERVAL_S
