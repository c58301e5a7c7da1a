"""Reusable daemon threads. A ThreadPoolExecutor would delay the program's exit until a silent node times out."""

import os
import queue
import threading
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from contextvars import Context
from functools import partial
from typing import TypeVar

IDLE_TIMEOUT_S = 10.0
MAX_CONCURRENT_ITEMS = 16

T = TypeVar("T")
R = TypeVar("R")
TaskQueue = queue.SimpleQueue[Callable[[], None]]


def complete_future(future: Future[R], task: Callable[[], R]) -> None:
    try:
        future.set_result(task())
    except Exception as error:
        future.set_exception(error)


class WorkerPool:
    def __init__(self) -> None:
        # The task queue of each idle thread. Its operations are atomic, so no caller blocks on a lock.
        self._idle_queues: deque[TaskQueue] = deque()
        self._process_id = os.getpid()

    def check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise RuntimeError("this iterator or reader was created before fork; get a new one from the Client")

    def start_task(self, task: Callable[[], None]) -> None:
        """Run `task` at once, in a new thread if none is idle."""
        self.check_process()
        try:
            self._idle_queues.pop().put(task)
        except IndexError:
            tasks = TaskQueue()
            tasks.put(task)
            threading.Thread(target=self._run_tasks, args=(tasks,), daemon=True).start()

    def submit_task(self, task: Callable[[], R]) -> Future[R]:
        future = Future[R]()
        self.start_task(partial(complete_future, future, task))
        return future

    def map_concurrently(self, function: Callable[[T], R], items: Sequence[T]) -> list[R]:
        """Run up to MAX_CONCURRENT_ITEMS calls at once. After an exception, no further call starts."""
        if len(items) == 1:
            return [function(items[0])]
        futures = [Future[R]() for _ in items]
        pending = deque(zip(items, futures, strict=True))

        def run_items() -> None:
            with suppress(IndexError):
                while True:
                    item, future = pending.popleft()
                    complete_future(future, partial(function, item))

        try:
            for _ in range(min(len(items), MAX_CONCURRENT_ITEMS)):
                self.start_task(run_items)
            return [future.result() for future in futures]
        finally:
            pending.clear()

    def _run_tasks(self, tasks: TaskQueue) -> None:
        while True:
            try:
                task = tasks.get(timeout=IDLE_TIMEOUT_S)
            except queue.Empty:
                # The queue is missing if `start_task` has just taken it, and a concurrent change fails the search.
                with suppress(ValueError, IndexError):
                    return self._idle_queues.remove(tasks)
            else:
                # Some interpreters give a new thread its creator's context, and so that call's deadline.
                Context().run(task)
                self._idle_queues.append(tasks)
