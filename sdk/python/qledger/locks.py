"""Locks by key."""

import threading
from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from weakref import WeakValueDictionary

from .request_socket import POLL_INTERVAL_S
from .transport import Node


class KeyedLocks:
    """Lets one thread fetch and cache a value while the others that need it wait."""

    def __init__(self) -> None:
        self._locks: WeakValueDictionary[Hashable, threading.Lock] = WeakValueDictionary()
        self._table_lock = threading.Lock()

    @contextmanager
    def try_lock(self, key: Hashable, timeout_s: float) -> Iterator[bool]:
        """Yield whether the lock was acquired within `timeout_s`."""
        with self._table_lock:
            lock = self._locks.setdefault(key, threading.Lock())
        is_locked = lock.acquire(timeout=max(0, timeout_s))
        try:
            yield is_locked
        finally:
            if is_locked:
                lock.release()

    @contextmanager
    def hold_lock(self, node: Node, height: int) -> Iterator[None]:
        """Lock `height` at one node. The wait ends with the node's call."""
        while True:
            node.check_call_is_open()
            with self.try_lock((node.url, height), POLL_INTERVAL_S) as is_locked:
                if is_locked:
                    yield
                    return
