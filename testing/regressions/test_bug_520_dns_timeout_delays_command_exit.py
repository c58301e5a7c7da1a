"""A pending DNS lookup of one listed node must not delay a command's exit beyond its `--timeout`."""

import time

import pytest

from cluster import Cluster
from isolation import DnsServer, call_in_subprocess

TIMEOUT_S = 5
HOSTS = ["node0.healthy.test", "node1.healthy.test", "node2.healthy.test", "node3.failed.test"]


def measure_commands():
    with Cluster() as cluster:
        DnsServer(cluster.directory, name_server_count=2).dropped_label = b"failed"
        cluster.configure_nodes({"api.allowed_hosts": HOSTS})
        cluster.start_network()
        cluster.stop_processes(3)
        nodes, results = [cluster.get_url(index).replace("127.0.0.1", host) for index, host in enumerate(HOSTS)], []
        for command_line in ["transfer --from=0 --to=1 --amount=1", "balance 0"]:
            start_time = time.monotonic()
            result = cluster.try_command(f"{command_line} --timeout={TIMEOUT_S}", nodes=nodes)
            results.append((result.returncode, time.monotonic() - start_time))
        return results


@pytest.mark.extended("needs namespaces")
def test_bug_520_dns_timeout_delays_no_command():
    results = call_in_subprocess(measure_commands, has_namespaces=True)
    assert all(status == 0 and duration_s <= TIMEOUT_S + 2 for status, duration_s in results), results
