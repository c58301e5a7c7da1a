"""A pending DNS lookup of one listed node must not delay the exit of a command, or of a library's caller."""

import subprocess
import time

import pytest

from cluster import Cluster
from cluster_clients import open_account
from devnet_process import find_program
from isolation import DnsServer, call_in_subprocess
from qledger import generate_reference

TIMEOUT_S = 5
HOSTS = ["node0.healthy.test", "node1.healthy.test", "node2.healthy.test", "node3.failed.test"]


def start_network(cluster):
    """Return the nodes' URLs. The lookup of the last one's host times out after 20 s."""
    DnsServer(cluster.directory, name_server_count=2).dropped_label = b"failed"
    cluster.configure_nodes({"api.allowed_hosts": HOSTS})
    cluster.start_network()
    cluster.stop_processes(3)
    return [cluster.get_url(index).replace("127.0.0.1", host) for index, host in enumerate(HOSTS)]


def measure_commands():
    with Cluster() as cluster:
        nodes, results = start_network(cluster), []
        for command_line in ["transfer --from=0 --to=1 --amount=1", "balance 0"]:
            start_time = time.monotonic()
            result = cluster.try_command(f"{command_line} --timeout={TIMEOUT_S}", nodes=nodes)
            results.append((result.returncode, time.monotonic() - start_time))
        return results


def measure_library_caller():
    """Unlike the commands, this program drops its runtime, which waits for every blocking task."""
    with Cluster() as cluster:
        nodes = start_network(cluster)
        sender = open_account(cluster)
        sender.key_path.rename(cluster.directory / "sender.key")
        arguments = [
            sender.chain_id.hex(),
            sender.id,
            generate_reference().hex,
            time.time_ns() // 10**6,
            TIMEOUT_S,
            *nodes,
        ]
        command = [find_program("library-caller"), "send_payment", *map(str, arguments)]
        start_time = time.monotonic()
        result = subprocess.run(command, cwd=cluster.directory, env=cluster.build_environment(machine="b"))
        return [(result.returncode, time.monotonic() - start_time)]


@pytest.mark.bug(520)
@pytest.mark.extended("needs namespaces")
@pytest.mark.parametrize("measure_programs", [measure_commands, measure_library_caller])
def test_dns_timeout_delays_no_program(measure_programs):
    results = call_in_subprocess(measure_programs, has_namespaces=True)
    assert all(status == 0 and duration_s <= TIMEOUT_S + 2 for status, duration_s in results), results
