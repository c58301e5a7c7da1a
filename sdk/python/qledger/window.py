"""Which heights the ledger's payment window covers, and the height of a creation time (K16 of spec/client.md)."""

import time
from bisect import bisect_right, insort
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from .chain import VerifiedHeader
from .coalescing import OWN_THREAD, Coalescer, Steps, Waiter
from .errors import ApiError, UnavailableError, VerificationError
from .hedging import DOWNLOAD, READ
from .schema import HeightView
from .session import Session
from .transport import Node

# Bounds the difference between the validators' clocks and the one that gave `created_at`.
CLOCK_MARGIN_MS = 60_000
# A known header replaces a later one if that costs at most this fraction of the window.
MAX_HEADER_AGE_FRACTION = 1 / 16
HEAD_READ_INTERVAL_S = 0.01
SAMPLE_INTERVAL_MS = 1000
MAX_SAMPLES = 4096


@dataclass(slots=True)
class SampleRead:
    """Asks for the last header at `time_ms`, unless a known one is at most `max_age_ms` older."""

    time_ms: int
    max_age_ms: float
    creation_times_ms: list[int]
    has_failed: bool = False


class PaymentWindow:
    def __init__(self, session: Session) -> None:
        self._session, self._chain = session, session.chain
        # The time and height of verified headers, ascending.
        self._samples: list[tuple[int, int]] = []
        self._sample_reads = Coalescer(session.nodes.workers, HEAD_READ_INTERVAL_S, self._fetch_samples)
        self._head_reads = Coalescer(session.nodes.workers, HEAD_READ_INTERVAL_S, self._read_head)

    def refresh_head(self, *, is_forced: bool) -> Steps[None]:
        """Read the latest header unless the head is recent. No read takes the barrier, which a halt can block."""
        age_ms = abs(1000 * time.time() - self._chain.head.time_ms)
        is_recent = age_ms < self._chain.get_max_lifetime_ms() * MAX_HEADER_AGE_FRACTION
        if is_forced or not (is_recent and self._session.has_recent_survey()):
            yield self._head_reads, None, 0
        head = self._chain.head
        if not self._samples or head.time_ms - self._samples[-1][0] >= SAMPLE_INTERVAL_MS:
            self._insert_sample(head)

    def _read_head(self, _: list[Waiter[None]]) -> None:
        if not self._session.prepare_call(is_local=True):
            self._session.read_highest(self._session.headers.fetch_latest_header, lambda header: header.height)
        self._session.state.save_head()

    def get_max_lifetime(self) -> int:
        if (max_lifetime := self._chain.get_max_lifetime()) is None:
            raise ValueError("the chain runs rule version 1, under which clients do not send; see `qledger upgrade`")
        return max_lifetime

    def select_lifetime(self, unused_through: int | None) -> int | None:
        """Return None unless the window covers `unused_through` for another quarter of the longest lifetime."""
        longest = self.get_max_lifetime()
        lowest_bound = max(self._chain.min_unused_through, self._chain.last_unprotected_height)
        if unused_through is None or unused_through < lowest_bound:
            return None
        age, shorter = self._chain.head.height - unused_through, longest - longest // 8 * 3
        return shorter if age <= shorter * 3 // 4 else longest if age <= longest * 3 // 4 else None

    def find_creation_heights(self, creation_times_ms: Iterable[int]) -> Steps[dict[int, int]]:
        """Return for each time the height of a verified header at least CLOCK_MARGIN_MS before it, or else 0."""
        heights: dict[int, int] = {}
        head, window_ms = self._chain.head, self._chain.get_max_lifetime_ms()
        max_age_ms = self._get_max_sample_age_ms()
        # Orders within `max_age_ms` share one read. An older height would need history that a node may have pruned.
        reads: list[SampleRead] = []
        for created_at_ms in sorted(creation_times_ms):
            if head.time_ms <= (time_ms := created_at_ms - CLOCK_MARGIN_MS):
                heights[created_at_ms] = head.height
            elif reads and time_ms - reads[-1].time_ms < max_age_ms:
                reads[-1].creation_times_ms.append(created_at_ms)
                reads[-1].max_age_ms = max_age_ms - (time_ms - reads[-1].time_ms)
            else:
                reads.append(SampleRead(time_ms, max_age_ms, [created_at_ms]))
        has_history = True
        for read in reversed(reads):
            times_ms = (created_at_ms - CLOCK_MARGIN_MS for created_at_ms in read.creation_times_ms)
            if has_history and any(time_ms - self._find_sample(time_ms)[0] > max_age_ms for time_ms in times_ms):
                yield self._sample_reads, read, 1
                # Each earlier time would fail too, and wait for a node that is down.
                has_history = not read.has_failed or read.time_ms > head.time_ms - window_ms
            for created_at_ms in read.creation_times_ms:
                heights[created_at_ms] = self._find_sample(created_at_ms - CLOCK_MARGIN_MS)[1]
        return heights

    def cache_bound_header(self, height: int, created_at_ms: int) -> Steps[None]:
        """Sample the header at `height` if it may give `created_at_ms` a higher bound. A failure keeps the lower one.

        The bound depends on the samples, so another client can derive a higher one from the same time.
        """
        sampled_height = self._find_sample(created_at_ms - CLOCK_MARGIN_MS)[1]
        if sampled_height < height <= self._chain.head.height and self.select_lifetime(height):
            yield OWN_THREAD
            attempt = partial(self._session.headers.fetch_header, height=height)
            with suppress(ApiError, UnavailableError):
                self._insert_sample(self._session.run_call(READ, attempt, max_timeout_s=self._session.timeout_s / 4))

    def _get_max_sample_age_ms(self) -> float:
        return min(CLOCK_MARGIN_MS, self._chain.get_max_lifetime_ms() * MAX_HEADER_AGE_FRACTION)

    def _find_sample(self, time_ms: int) -> tuple[int, int]:
        index = bisect_right(samples := self._samples, (time_ms, 1 << 64))
        return samples[index - 1] if index else (self._chain.genesis_header.time_ms, 0)

    def _insert_sample(self, header: VerifiedHeader) -> None:
        """Replace the list, so that no reader needs a lock. A lost update costs one more request."""
        samples = self._samples[-MAX_SAMPLES:]
        insort(samples, (header.time_ms, header.height))
        self._samples = samples

    def _fetch_samples(self, batch: list[Waiter[SampleRead]]) -> None:
        """A failure leaves an earlier sample in use, which is safe."""
        # A header of retired keys may need a long hash chain.
        has_retired_keys, next_fetch_ms = self._chain.get_first_trusted_height() > 1, 0.0
        timeout_s = max(DOWNLOAD.hedge_delay_s, self._session.timeout_s if has_retired_keys else 0)
        for waiter in sorted(batch, key=lambda waiter: waiter.item.time_ms):
            time_ms, max_age_ms = waiter.item.time_ms, waiter.item.max_age_ms
            if time_ms >= next_fetch_ms and time_ms - self._find_sample(time_ms)[0] > max_age_ms:
                next_fetch_ms, attempt = time_ms + max_age_ms, partial(self._fetch_header, time_ms)
                try:
                    self._insert_sample(self._session.run_call(READ, attempt, max_timeout_s=timeout_s))
                except (ApiError, UnavailableError):
                    waiter.item.has_failed = True
            waiter.resume_call()

    def _fetch_header(self, time_ms: int, node: Node) -> VerifiedHeader:
        height = node.fetch_json("height", {"time_ms": time_ms}, HeightView).height
        if (header := self._session.headers.fetch_header(node, height)).time_ms > time_ms:
            raise VerificationError(f"block {height} has time_ms {header.time_ms}, expected at most {time_ms}")
        # A low bound can need pruned history. A header as recent as an accepted sample saves this round trip.
        is_old = time_ms - header.time_ms > self._get_max_sample_age_ms()
        if is_old and self._session.headers.fetch_header(node, height + 1).time_ms <= time_ms:
            raise VerificationError(f"block {height} is not the last one at time_ms {time_ms}")
        return header
