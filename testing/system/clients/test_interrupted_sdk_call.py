"""After `send_payment` gets a KeyboardInterrupt at any point, later calls of that client must still end."""

import random
import signal
import time
from concurrent.futures import wait
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_clients import open_account
from isolation import call_in_subprocess, start_call
from polling import wait_for_value
from qledger import Client, Settled, read_genesis


def detect_hang():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        sender, genesis = open_account(cluster), read_genesis(cluster.directory / "genesis.json")
        # It is never closed, because that could hang too.
        client = Client(genesis, list(map(cluster.get_url, cluster.indexes)), timeout_s=2)
        payment, deadline = sender.create_payment(), time.monotonic() + 60
        wait_for_value(lambda: isinstance(client.send_payment(sender.key, payment), Settled))
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        while time.monotonic() < deadline:
            for _ in range(20):
                # The interrupted code can raise another exception instead.
                with suppress(KeyboardInterrupt, Exception):
                    # The repetition ends a call that hangs after its first interrupt.
                    signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 2e-4), 15)
                    client.send_payment(sender.key, payment)
                    time.sleep(1)
                signal.setitimer(signal.ITIMER_REAL, 0)
                time.sleep(0.025)
            if wait([start_call(client.send_payment, sender.key, sender.create_payment())], 15).not_done:
                return True
        return False


@pytest.mark.bug(515)
def test_interrupt_does_not_hang_later_payments():
    is_hanging = call_in_subprocess(detect_hang)
    assert not is_hanging
