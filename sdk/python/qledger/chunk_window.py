"""Limits the chunks of a batch that are in flight to what the link transfers in time (K31 of spec/client.md)."""

import time
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import partial
from typing import TypeVar

from .nodes import NodeSet
from .outcomes import Outcome, OutcomeUnknown

MAX_CONCURRENT_CHUNKS = 16
# Far below a request's timeout, because hedged copies share the link.
TARGET_TRANSFER_DURATION_S = 4.0

T = TypeVar("T")


def run_chunks(nodes: NodeSet, decide_chunk: Callable[[T], list[Outcome]], chunks: Sequence[T]) -> list[Outcome]:
    """Return the outcomes of all `chunks`, in order. After an exception, no further chunk starts."""
    if len(chunks) == 1:
        return decide_chunk(chunks[0])
    start_time, window_size = time.monotonic(), 1
    target_duration_s = TARGET_TRANSFER_DURATION_S + 2 * nodes.block_interval_s
    pending, running = deque(chunks), deque[Future[list[Outcome]]]()
    outcomes: list[Outcome] = []
    for completed_count in range(1, len(chunks) + 1):
        while pending and len(running) < min(window_size, MAX_CONCURRENT_CHUNKS):
            running.append(nodes.workers.submit_task(partial(decide_chunk, pending.popleft())))
        chunk_outcomes = running.popleft().result()
        # It never shrinks, so that a failover or a halt does not slow the rest of the batch.
        window_size = max(window_size, int(target_duration_s * completed_count / (time.monotonic() - start_time)))
        # Otherwise an outage would cost one timeout for each chunk.
        if all(isinstance(outcome, OutcomeUnknown) for outcome in chunk_outcomes):
            window_size = MAX_CONCURRENT_CHUNKS
        outcomes += chunk_outcomes
    return outcomes
