"""Loopback ports for programs that a test starts later.

A port from `bind(0)` is ephemeral, so any outgoing connection may take it first. These are below the ephemeral
range and the devnets' range. A listener on a block's first port locks the block against other test processes.
"""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, suppress

BLOCK_SIZE = 32
LOCK_PORTS = range(2048, 7168, BLOCK_SIZE)
# Chromium loads no page from these (https://fetch.spec.whatwg.org/#port-blocking).
BROWSER_BLOCKED_PORTS = {2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, *range(6665, 6670), 6679, 6697}

# Held until the process ends.
_locks = ExitStack()


def iterate_free_ports(locks: ExitStack) -> Iterator[int]:
    """The ports are reserved until `locks` is closed."""
    for lock_port in random.SystemRandom().sample(LOCK_PORTS, len(LOCK_PORTS)):
        with suppress(OSError):
            locks.enter_context(socket.create_server(("127.0.0.1", lock_port)))
            for port in sorted(set(range(lock_port + 1, lock_port + BLOCK_SIZE)) - BROWSER_BLOCKED_PORTS):
                socket.create_server(("127.0.0.1", port)).close()
                yield port


_free_ports = iterate_free_ports(_locks)


def find_free_port() -> int:
    """Never returns a port twice."""
    return next(_free_ports)
