"""A validator that reaches no quorum on a live chain must not make `swap` or `quorum analyze` assume a halt."""

import json
import signal

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import wait_for_value
from proxies import TcpProxy
from regression import check_regression

VALIDATORS = [("flat", 55), ("sharded", 20), ("paged", 11), ("tree", 7), ("flat", 7)]
UNREACHABLE_NODE, STOPPED_NODE, ENTRY_NODE = 1, 3, 4
SWAP_COMMAND = "swap --validators=2 --to=sharded --operator-key=operators/2.key"


def list_unavailable_validators(cluster, index):
    operators = cluster.get_json(index, "/v1/halt")["unavailable_operators"]
    return sorted(validator for operator in operators for validator in operator["validators"])


def get_live_margin(cluster, nodes):
    return json.loads(cluster.run_command("quorum analyze --json", nodes=nodes))["live_margin"]


def start_with_failed_link(cluster):
    for validator, (implementation, percentage) in zip(cluster.genesis["validators"], VALIDATORS, strict=True):
        if not isinstance(validator["implementation"], str):
            implementation = cluster.genesis["implementations"].index(implementation)
        validator |= {"implementation": implementation, "stake": percentage * 10_000}
    cluster.write_genesis()
    proxies = []
    for source, target in ((UNREACHABLE_NODE, ENTRY_NODE), (ENTRY_NODE, UNREACHABLE_NODE)):
        proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
        override_address(cluster, source, target, proxies[-1].address)
    cluster.start_network()
    cluster.stop_processes(STOPPED_NODE)
    for proxy in proxies:
        proxy.set_refusing(True)
    wait_for_value(lambda: list_unavailable_validators(cluster, ENTRY_NODE) == [UNREACHABLE_NODE, STOPPED_NODE], 30)
    cluster.wait_for_blocks(ENTRY_NODE, 3)


@pytest.mark.bug(1104)
def test_partial_view_is_no_halt():
    with Cluster(validator_count=len(VALIDATORS), interval_ms=1000) as cluster:
        start_with_failed_link(cluster)
        all_nodes = [ENTRY_NODE, 0, 1, 2]
        socket_command = "swap --config=nodes/4/node.toml --to=sharded --operator-key=operators/4.key --dry-run"
        with check_regression():
            for nodes, expected_text in ((all_nodes, "would halt finality"), ([ENTRY_NODE], "might halt finality")):
                result = cluster.try_command(SWAP_COMMAND, nodes=nodes)
                assert result.returncode == 1 and expected_text in result.stderr, result
            result = cluster.try_command(socket_command)
            assert result.returncode == 1 and "might halt finality" in result.stderr, result
            assert get_live_margin(cluster, all_nodes) > 0
            assert get_live_margin(cluster, [ENTRY_NODE]) is None
        cluster.wait_for_blocks(0, 2)


@pytest.mark.bug(1104)
def test_swap_proceeds_at_the_start_of_a_halt_with_an_unresponsive_node():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        cluster.signal_processes(signal.SIGSTOP, 3)
        cluster.kill_processes(1, 2)
        wait_for_value(lambda: {1, 2} <= set(list_unavailable_validators(cluster, 0)))
        cluster.run_command(SWAP_COMMAND, "--dry-run", nodes=[0, 3])
