"""Lets concurrent calls share requests.

A call is a generator of steps. It yields an item to a Coalescer, whose worker thread processes a batch of items and
resumes each generator. The calling thread only waits, because the same code takes about twice as long if it moves
to another core for every call. No caller blocks on a shared lock (journal/python-sdk.md).

A signal handler can raise between any two calls of a calling thread. So whatever that thread reserves either expires,
or is restored by a waiting caller.
"""

import math
import queue
import threading
import time
from collections import deque
from collections.abc import Callable, Generator
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Any, Generic, TypeVar, cast

from .deadlines import CALL_DEADLINE, compute_step_end, run_with_deadline
from .errors import UnavailableError
from .workers import WorkerPool

MAX_BATCH_SIZE = 4096
# Every thread that waits for the interpreter lock polls it, and delays the threads that send requests.
MAX_WAKING_THREADS = 2
# Above this many running batches the interval grows in proportion, so that a delay causes fewer requests, not more.
BASE_BATCH_COUNT = 4
# How soon a waiting call redoes a step of scheduling that an interrupted call has left incomplete.
RECOVERY_INTERVAL_S = 1.0
# Further calls without a thread are refused.
MAX_PENDING_FUTURES = 65_536
# Lets a batch that times out together with its call report the nodes' errors.
BATCH_ERROR_MARGIN_S = 0.25

T = TypeVar("T")


Signal = queue.SimpleQueue[None]
# A coalescer, an item and its size. A generator shares its thread, so it yields OWN_THREAD before it blocks.
Request = tuple["Coalescer[Any]", Any, int] | None
Steps = Generator[Request, None, T]
OWN_THREAD = None


class WakeupQueue:
    """Wakes at most MAX_WAKING_THREADS threads at once. Each thread that has started to run wakes the next."""

    def __init__(self) -> None:
        self._pending: deque[Signal] = deque()
        self._permits = deque([None] * MAX_WAKING_THREADS, MAX_WAKING_THREADS)

    def schedule_wakeup(self, signal: Signal) -> None:
        self._pending.append(signal)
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
                self._pending.popleft().put(None)
            except IndexError:
                self._permits.append(None)


class Task(Generic[T]):
    """One call, from its first step until its caller has the result."""

    __slots__ = ("_steps", "_workers", "_coalescer", "_waiter", "deadline")

    def __init__(self, steps: Steps[T], workers: WorkerPool) -> None:
        self._steps, self._workers = steps, workers
        self.deadline = CALL_DEADLINE.get()
        self._coalescer: Coalescer[Any] | None = None
        self._waiter: Waiter[Any] | None = None

    def has_ended(self) -> bool:
        raise NotImplementedError

    def _deliver_result(self, result: T | Exception) -> None:
        raise NotImplementedError

    def run_step(self, error: Exception | None = None) -> None:
        if self.has_ended():
            return
        try:
            self._waiter, advance = None, partial(self._steps.throw, error) if error else self._steps.__next__
            return self._start_request(run_with_deadline(self.deadline, advance))
        except StopIteration as stop:
            result = stop.value
        except Exception as failure:
            result = failure
        self._deliver_result(result)

    def _start_request(self, request: Request) -> None:
        if request is None:
            return self._workers.start_task(self.run_step)
        self._coalescer, item, size = request
        waiter = self._waiter = Waiter(item, size, self)
        request[0].add_waiter(waiter)

    def check_progress(self) -> None:
        """Must run every RECOVERY_INTERVAL_S until the call has ended."""
        if self._coalescer:
            self._coalescer.schedule_batch()
        if (waiter := self._waiter) and time.monotonic() >= waiter.expiry_time:
            error = UnavailableError("no verified result before the timeout")
            self._workers.start_task(partial(waiter.resume_call, error))


class BlockingTask(Task[T]):
    __slots__ = ("_wakeups", "_signal", "_ended", "_result")

    def __init__(self, steps: Steps[T], workers: WorkerPool, wakeups: WakeupQueue) -> None:
        super().__init__(steps, workers)
        self._wakeups = wakeups
        self._signal: Signal = queue.SimpleQueue()
        # Acquired once: by the last step, or by a caller that was interrupted.
        self._ended = threading.Lock()
        self._result: T | Exception

    def has_ended(self) -> bool:
        return self._ended.locked()

    def _deliver_result(self, result: T | Exception) -> None:
        self._result = result
        if self._ended.acquire(blocking=False):
            self._wakeups.schedule_wakeup(self._signal)

    def _wait_for_signal(self) -> None:
        while True:
            try:
                return self._signal.get(timeout=RECOVERY_INTERVAL_S)
            except queue.Empty:
                if self.has_ended():
                    # The wakeup lacks a permit, which an interrupted call may have lost.
                    return self._wakeups.release_permit()
                self.check_progress()

    def wait_for_result(self, first_request: Request) -> T:
        try:
            self._start_request(first_request)
            self._wait_for_signal()
        finally:
            if not self._ended.acquire(blocking=False):
                self._wakeups.release_permit()
        if isinstance(self._result, Exception):
            raise self._result
        return self._result


class FutureTask(Task[T]):
    """A call for which no thread waits. It is in `pending` until it has ended."""

    __slots__ = ("future", "_pending")

    def __init__(self, steps: Steps[T], workers: WorkerPool, pending: set["FutureTask[Any]"]) -> None:
        super().__init__(steps, workers)
        self.future: Future[T] = Future()
        # A sent order may still settle, so the future must not report that it is cancelled.
        self.future.set_running_or_notify_cancel()
        self._pending = pending

    def has_ended(self) -> bool:
        return self not in self._pending

    def _deliver_result(self, result: T | Exception) -> None:
        self._pending.discard(self)
        if isinstance(result, Exception):
            self.future.set_exception(result)
        else:
            self.future.set_result(result)


class Waiter(Generic[T]):
    """One call's item in a batch."""

    __slots__ = ("item", "size", "expiry_time", "_task", "_resumed")

    def __init__(self, item: T, size: int, task: Task[Any]) -> None:
        self.item, self.size, self._task, self._resumed = item, size, task, threading.Lock()
        # When the call leaves this batch, which may also serve calls with later deadlines.
        self.expiry_time = compute_step_end(task.deadline) + BATCH_ERROR_MARGIN_S

    def get_deadline(self) -> float:
        return self._task.deadline

    def is_abandoned(self) -> bool:
        """Whether the caller was interrupted."""
        return self._task.has_ended()

    def resume_call(self, error: Exception | None = None) -> None:
        """Run the call's next step, unless that was done already."""
        if self._resumed.acquire(blocking=False):
            self._task.run_step(error)


class Coalescer(Generic[T]):
    """Starts the waiting items as one batch per `interval_s`. After a longer pause, an item does not wait.

    Batches run concurrently. `process_batch` may resume a call early, so that a slow item delays no other.
    """

    def __init__(
        self, workers: WorkerPool, interval_s: float, process_batch: Callable[[list[Waiter[T]]], None]
    ) -> None:
        self._workers, self._interval_s, self._process_batch = workers, interval_s, process_batch
        self._waiters: deque[Waiter[T]] = deque()
        self._next_start_time = 0.0
        self._running_thread_ids: set[int] = set()
        # Until this time a task is scheduled that will take every waiter. A second one would be harmless.
        self._schedule_expiry = -math.inf

    def add_waiter(self, waiter: Waiter[T]) -> None:
        self._waiters.append(waiter)
        self.schedule_batch()

    def schedule_batch(self) -> None:
        if self._waiters and (now := time.monotonic()) >= self._schedule_expiry:
            self._schedule_expiry = (
                now if now > self._next_start_time else self._next_start_time
            ) + RECOVERY_INTERVAL_S
            self._workers.start_task(self._run_batch)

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
        self._schedule_expiry = -math.inf
        failure = None
        try:
            self.schedule_batch()
            if batch:
                run_with_deadline(max(map(Waiter.get_deadline, batch)), self._process_batch, batch)
        except Exception as error:
            failure = error
        self._running_thread_ids.remove(threading.get_ident())
        for waiter in batch:
            waiter.resume_call(failure)


class Scheduler:
    def __init__(self, workers: WorkerPool) -> None:
        self._workers, self._wakeups = workers, WakeupQueue()
        self._future_tasks: set[FutureTask[Any]] = set()
        # Held by the one thread that checks the progress of `_future_tasks`.
        self._monitor_lock = threading.Lock()

    def run_steps(self, steps: Steps[T]) -> T:
        """Run the first step in this thread and the others in worker threads. Return or raise the result."""
        try:
            request = next(steps)
        except StopIteration as stop:
            return cast(T, stop.value)
        return BlockingTask(steps, self._workers, self._wakeups).wait_for_result(request)

    def start_steps(self, steps: Steps[T]) -> Future[T]:
        """Like `run_steps`, without waiting."""
        if len(self._future_tasks) >= MAX_PENDING_FUTURES:
            raise UnavailableError(f"{MAX_PENDING_FUTURES} started calls have no result yet, so this one was not sent")
        task = FutureTask(steps, self._workers, self._future_tasks)
        try:
            self._future_tasks.add(task)
            task.run_step()
            if not self._monitor_lock.locked():
                self._workers.start_task(self._monitor_tasks)
        except BaseException:
            self._future_tasks.discard(task)
            raise
        return task.future

    def _monitor_tasks(self) -> None:
        # A task that is added while the lock is held is seen by the check after its release.
        while self._future_tasks and self._monitor_lock.acquire(blocking=False):
            try:
                time.sleep(RECOVERY_INTERVAL_S)
                for task in self._future_tasks.copy():
                    task.check_progress()
            finally:
                self._monitor_lock.release()
