"""On a chain that ran rule version 2, a new batch must not read its senders' statements one at a time."""

import time

import pytest

from cluster import Cluster
from cluster_payments import start_pay
from proxies import TcpProxy


@pytest.mark.extended("needs idle cores")
def test_bug_887_batch_of_500_senders_starts_within_20_s():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        bound = cluster.get_height()
        cluster.wait_for_blocks(0, 2)
        nodes = [f"http://{TcpProxy(cluster, cluster.api_addresses[index], delay_s=0.04).address}" for index in (0, 1)]
        rows, start_time = [(sender, 900, 1) for sender in range(1, 501)], time.monotonic()
        process = start_pay(cluster, "a", rows, f"--unused-through={bound}", nodes=nodes)
        process.communicate(timeout=20)
        print(f"pay took {time.monotonic() - start_time:.1f} s")
        assert process.returncode == 0
