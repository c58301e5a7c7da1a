"""Reusable daemon threads. A ThreadPoolExecutor would delay the program's exit until a silent node times out."""

import queue
import threading
from collections.abc import Callable

IDLE_TIMEOUT_S = 10.0


class WorkerPool:
    def __init__(self) -> None:
        self._tasks: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._idle_workers = threading.Semaphore(0)

    def start_task(self, task: Callable[[], None]) -> None:
        """Run `task` at once, in a new thread if none is idle."""
        self._tasks.put(task)
        if not self._idle_workers.acquire(blocking=False):
            threading.Thread(target=self._run_tasks, daemon=True).start()

    def _run_tasks(self) -> None:
        while True:
            try:
                task = self._tasks.get(timeout=IDLE_TIMEOUT_S)
            except queue.Empty:
                # A failed acquisition means that `start_task` has just reserved this thread.
                if self._idle_workers.acquire(blocking=False):
                    return
            else:
                task()
                self._idle_workers.release()
