"""Lets concurrent calls share requests.

A caller blocks on no shared lock. A thread that acquires a contended lock holds it while it waits for the interpreter
lock, so with hundreds of callers the contention would never end (journal/python-sdk.md).
"""

import queue
import threading
import time
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager, suppress
from typing import Generic, TypeVar
from weakref import WeakValueDictionary

from .errors import TransportError
from .workers import WorkerPool

MAX_BATCH_SIZE = 4096
# Every thread that waits for the interpreter lock polls it, and delays the threads that send requests.
MAX_WAKING_THREADS = 8
# Above this many running batches the interval grows in proportion, so that a delay causes fewer requests, not more.
BASE_BATCH_COUNT = 4

T = TypeVar("T")


Signal = queue.SimpleQueue[Exception | None]


class WakeupQueue:
    """Wakes at most MAX_WAKING_THREADS threads at once. Each thread that has started to run wakes the next."""

    def __init__(self) -> None:
        self._pending: deque[tuple[Signal, Exception | None]] = deque()
        self._permits = [None] * MAX_WAKING_THREADS

    def schedule_wakeup(self, signal: Signal, error: Exception | None) -> None:
        self._pending.append((signal, error))
        self._wake_next()

    def release_permit(self) -> None:
        self._permits.append(None)
        self._wake_next()

    def _wake_next(self) -> None:
        while self._pending and self._permits:
            try:
                self._permits.pop()
            except IndexError:
                return
            try:
                signal, error = self._pending.popleft()
                signal.put(error)
            except IndexError:
                self._permits.append(None)


class Waiter(Generic[T]):
    """One call's item in a batch."""

    __slots__ = ("item", "size", "_signal", "_wakeups", "_resumed")

    def __init__(self, item: T, size: int, wakeups: WakeupQueue) -> None:
        self.item, self.size = item, size
        self._signal: Signal = queue.SimpleQueue()
        self._wakeups, self._resumed = wakeups, threading.Lock()

    def resume_caller(self, error: Exception | None = None) -> None:
        """Only the first call has an effect."""
        if self._resumed.acquire(blocking=False):
            self._wakeups.schedule_wakeup(self._signal, error)

    def wait_until_resumed(self) -> None:
        if (error := self._signal.get()) is not None:
            raise error

    def end_wait(self) -> None:
        """Pass the wakeup on. After an interrupt, prevent a wakeup that no thread would pass on."""
        if not self._resumed.acquire(blocking=False):
            self._wakeups.release_permit()


class Coalescer(Generic[T]):
    """Starts the waiting items as one batch per `interval_s`. After a longer pause, an item does not wait.

    Batches run concurrently. `process_batch` may resume a caller early, so that a slow item delays no other.
    """

    def __init__(
        self, workers: WorkerPool, interval_s: float, process_batch: Callable[[list[Waiter[T]]], None]
    ) -> None:
        self._workers, self._interval_s, self._process_batch = workers, interval_s, process_batch
        self._waiters: deque[Waiter[T]] = deque()
        self._wakeups, self._next_start_time = WakeupQueue(), 0.0
        self._running_thread_ids: set[int] = set()
        # Held while a task is scheduled that will take every waiter.
        self._scheduled = threading.Lock()

    def process_item(self, item: T, size: int) -> None:
        waiter = Waiter(item, size, self._wakeups)
        try:
            self._waiters.append(waiter)
            self._schedule_batch()
            waiter.wait_until_resumed()
        finally:
            waiter.end_wait()

    def _schedule_batch(self) -> None:
        if self._waiters and self._scheduled.acquire(blocking=False):
            try:
                self._workers.start_task(self._run_batch)
            except BaseException:
                # The next call schedules the batch, if this one is interrupted or cannot start a thread.
                self._clear_schedule()
                raise

    def _clear_schedule(self) -> None:
        with suppress(RuntimeError):
            self._scheduled.release()

    def _run_batch(self) -> None:
        if (delay_s := self._next_start_time - time.monotonic()) > 0:
            time.sleep(delay_s)
        self._next_start_time = time.monotonic() + self._interval_s * max(
            1, len(self._running_thread_ids) / BASE_BATCH_COUNT
        )
        self._running_thread_ids.add(threading.get_ident())
        batch: list[Waiter[T]] = []
        size = 0
        with suppress(IndexError):
            while not batch or size + self._waiters[0].size <= MAX_BATCH_SIZE:
                batch.append(self._waiters.popleft())
                size += batch[-1].size
        self._clear_schedule()
        failure = None
        try:
            self._schedule_batch()
            if batch:
                self._process_batch(batch)
        except Exception as error:
            failure = error
        self._running_thread_ids.remove(threading.get_ident())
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
