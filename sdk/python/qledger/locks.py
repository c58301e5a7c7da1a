"""Locks by key."""

import threading
import time
from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from weakref import WeakValueDictionary

from .errors import TransportError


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
