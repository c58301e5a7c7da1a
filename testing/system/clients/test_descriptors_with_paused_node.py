"""With one of four listed nodes paused, no call of a gateway that has 1,024 file descriptors may fail."""

import resource
import signal
import time
from collections import Counter
from concurrent.futures import wait

import pytest

from api_node import raise_descriptor_limit
from cluster import Cluster
from cluster_clients import create_client, open_account
from isolation import call_in_subprocess, start_call
from polling import SETUP_TIMEOUT_S
from qledger import Hold


def count_results():
    with Cluster() as cluster:
        cluster.start_network()
        # With the default timeout of 10 s, the abandoned requests exceed the limit only above 100 calls/s.
        sender, client = open_account(cluster), create_client(cluster, request_timeout_s=60)
        hold = client.send_payment(sender.key, sender.create_payment(Hold(1, 5))).receipt
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
        results, deadline = [], time.monotonic() + 40

        def repeat_call(call):
            while time.monotonic() < deadline:
                try:
                    results.append(type(call()).__name__)
                except Exception as error:
                    results.append(type(error).__name__)
                    time.sleep(0.1)

        calls = [lambda: client.get_payment_view(hold)] * 32
        calls += [lambda: client.send_payment(sender.key, sender.create_payment())] * 4
        cluster.signal_processes(signal.SIGSTOP, 3)
        wait([start_call(repeat_call, call) for call in calls], SETUP_TIMEOUT_S)
        raise_descriptor_limit()
        return Counter(results)


@pytest.mark.bug(512)
def test_paused_node_fails_no_call():
    result_counts = call_in_subprocess(count_results)
    assert set(result_counts) == {"PaymentView", "Settled"}, result_counts
