"""Measured latencies, from which the hedging delays and the order of the nodes follow (K8 to K10 of spec/client.md)."""

import math
import statistics
import time
from collections import deque
from dataclasses import dataclass

PERIOD_DURATION_S = 0.25
PERIOD_COUNT = 16
INITIAL_LATENCY_S = 0.28
LATE_FACTOR, HEDGE_MARGIN_S = 1.25, 0.05
ROUND_TRIP_RISE_DIVISOR = 256
SLOW_PROBE_MARGIN_S = 0.1
SLOW_PROBE_PENALTY_S = 1.0
MIN_BYPASS_PENALTY_S, MAX_BYPASS_PENALTY_S = 2.0, 60.0
# After this time, a node that sent a short or slow page is asked for a page again.
PAGE_RATE_DURATION_S = 10.0


class LatencyEstimator:
    """The median of the highest latencies of the latest periods. It has no lock, because a lost sample is harmless."""

    def __init__(self) -> None:
        self._highest_latencies_s: deque[float] = deque(maxlen=PERIOD_COUNT)
        self._period_end = -math.inf

    def record_latency(self, latency_s: float) -> None:
        if time.monotonic() < self._period_end:
            self._highest_latencies_s[-1] = max(self._highest_latencies_s[-1], latency_s)
        else:
            self._highest_latencies_s.append(latency_s)
            self._period_end = time.monotonic() + PERIOD_DURATION_S

    def compute_late_threshold(self) -> float:
        """Return the seconds after which a request is late."""
        usual_s = statistics.median_high(self._highest_latencies_s.copy() or [INITIAL_LATENCY_S])
        return LATE_FACTOR * usual_s + HEDGE_MARGIN_S


@dataclass(slots=True)
class NodeTiming:
    """All times are monotonic."""

    # Infinite until the node has answered once.
    round_trip_s: float = math.inf
    # When the running probe becomes slow.
    probe_overdue_time: float = math.inf
    slow_probe_until: float = -math.inf
    bypass_until: float = -math.inf
    bypass_penalty_s: float = 0.0
    # The expiry and the entries per second of its latest page. The rate is infinite unless that was short or slow.
    page_rate: tuple[float, float] = (-math.inf, math.inf)

    def get_page_rate(self) -> float:
        expiry, rate = self.page_rate
        return rate if time.monotonic() < expiry else math.inf

    def record_page_rate(self, rate: float) -> None:
        self.page_rate = time.monotonic() + PAGE_RATE_DURATION_S, rate

    def is_slow(self) -> bool:
        return not max(self.slow_probe_until, self.bypass_until) <= time.monotonic() < self.probe_overdue_time

    def record_round_trip(self, sample_s: float) -> None:
        previous_s = min(self.round_trip_s, sample_s)
        self.round_trip_s = previous_s + (sample_s - previous_s) / ROUND_TRIP_RISE_DIVISOR

    def record_probe_start(self) -> None:
        self.probe_overdue_time = time.monotonic() + 2 * self.round_trip_s + SLOW_PROBE_MARGIN_S

    def record_probe_end(self) -> None:
        if time.monotonic() >= self.probe_overdue_time:
            self.slow_probe_until = self.probe_overdue_time + SLOW_PROBE_PENALTY_S
        self.probe_overdue_time = math.inf

    def record_bypass(self) -> None:
        """Another node answered a request that this one got first. The penalty doubles if that recurs."""
        if (since_end_s := time.monotonic() - self.bypass_until) >= 0:
            doubled_s = 2 * self.bypass_penalty_s
            is_repeat = since_end_s < doubled_s
            self.bypass_penalty_s = min(doubled_s, MAX_BYPASS_PENALTY_S) if is_repeat else MIN_BYPASS_PENALTY_S
            self.bypass_until = time.monotonic() + self.bypass_penalty_s
