"""Measured latencies, from which the hedging delays follow (K10 of spec/client.md)."""

import math
from collections import deque

SAMPLE_COUNT = 128
MIN_SAMPLE_COUNT = 8
LATE_QUANTILE, LATE_FACTOR = 0.9, 1.5


class LatencySamples:
    def __init__(self) -> None:
        self._latencies_s: deque[float] = deque(maxlen=SAMPLE_COUNT)

    def record_latency(self, latency_s: float) -> None:
        self._latencies_s.append(latency_s)

    def compute_late_threshold(self) -> float:
        """Return the seconds after which a request is late, or infinity with too few samples."""
        if len(latencies_s := sorted(self._latencies_s.copy())) < MIN_SAMPLE_COUNT:
            return math.inf
        return LATE_FACTOR * latencies_s[int(LATE_QUANTILE * len(latencies_s))]
