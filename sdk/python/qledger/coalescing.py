"""Lets concurrent calls share requests."""

import queue
import threading
import time
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Generic, TypeVar
from weakref import WeakValueDictionary

from .errors import TransportError
from .workers import WorkerPool

MAX_BATCH_SIZE = 4096

T = TypeVar("T")


class Waiter(Generic[T]):
    """One call's item in a batch."""

    __slots__ = ("item", "_signals")

    def __init__(self, item: T) -> None:
        self.item = item
        self._signals: queue.SimpleQueue[Exception | None] = queue.SimpleQueue()

    def resume_caller(self, error: Exception | None = None) -> None:
        """Only the first call has an effect."""
        self._signals.put(error)

    def wait_until_resumed(self) -> None:
        if (error := self._signals.get()) is not None:
            raise error


class Coalescer(Generic[T]):
    """Starts at most one batch per `interval_s`, unless it is full. After a longer pause, an item does not wait.

    Batches run concurrently. `process_batch` may resume a caller early, so that a slow item delays no other.
    """

    def __init__(
        self, workers: WorkerPool, interval_s: float, process_batch: Callable[[list[Waiter[T]]], None]
    ) -> None:
        self._workers, self._interval_s, self._process_batch = workers, interval_s, process_batch
        self._open_batch: list[Waiter[T]] = []
        self._open_size, self._next_start_time = 0, 0.0
        self._lock = threading.Lock()

    def process_item(self, item: T, size: int) -> None:
        waiter = Waiter(item)
        with self._lock:
            if self._open_size + size > MAX_BATCH_SIZE:
                self._open_batch, self._open_size = [], 0
            batch, is_first = self._open_batch, not self._open_batch
            batch.append(waiter)
            self._open_size += size
        if is_first:
            self._workers.start_task(partial(self._run_batch, batch))
        waiter.wait_until_resumed()

    def _run_batch(self, batch: list[Waiter[T]]) -> None:
        if (delay_s := self._next_start_time - time.monotonic()) > 0:
            time.sleep(delay_s)
        with self._lock:
            self._next_start_time = time.monotonic() + self._interval_s
            if batch is self._open_batch:
                self._open_batch, self._open_size = [], 0
        failure = None
        try:
            self._process_batch(batch)
        except Exception as error:
            failure = error
        for waiter in batch:
            waiter.resume_caller(failure)


class KeyedLocks:
    """Lets one thread fetch and cache a value while the others that need it wait."""

    def __init__(self) -> None:
        self._locks: WeakValueDictionary[Hashable, threading.Lock] = WeakValueDictionary()
        self._table_lock = threading.Lock()

    @contextmanager
    def hold_lock(self, key: Hashable, deadline: float) -> Iterator[None]:
        with self._table_lock:
            lock = self._locks.setdefault(key, threading.Lock())
        if not lock.acquire(timeout=max(0, deadline - time.monotonic())):
            raise TransportError("the timeout passed during another call's request for the same block")
        try:
            yield
        finally:
            lock.release()
