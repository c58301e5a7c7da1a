"""An answer of a validator's former key must not count for a read barrier after the block that rotates that key."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster
from cluster_operations import add_observer, override_address
from proxies import TcpProxy

# The lagging node is the last validator.
FORMER_INDEX, CURRENT_INDEX, SUCCESSOR_INDEX = 0, 1, 5
CLIENT_COUNT, REQUEST_DURATION_S, LINK_DELAY_S = 4, 6, 0.02
TRIGGER_VALUES = [pytest.param(True, id="trigger"), pytest.param(False, id="control")]


def start_and_isolate_lagging_node(cluster):
    """Return the refusing proxies of the lagging node, each with the index of its peer."""
    add_observer(cluster, SUCCESSOR_INDEX)
    *peers, lagging_index = cluster.indexes
    links = [(lagging_index, peer) for peer in peers] + [(peer, lagging_index) for peer in (*peers, SUCCESSOR_INDEX)]
    proxies = []
    for source, target in links:
        proxy = TcpProxy(cluster, cluster.mesh_addresses[target], LINK_DELAY_S)
        override_address(cluster, source, target, proxy.address)
        proxies.append((target if source == lagging_index else source, proxy))
    cluster.start_network()
    cluster.start_nodes(SUCCESSOR_INDEX)
    cluster.wait_for_blocks(SUCCESSOR_INDEX, 5)
    for _, proxy in proxies:
        proxy.set_refusing(True)
    cluster.wait_for_blocks(CURRENT_INDEX, 10)
    return proxies


def rotate_to_successor(cluster):
    """The process of the former key keeps running at the rotation's height."""
    options = f"--validator-key=nodes/{SUCCESSOR_INDEX}/validator.key --operator-key=operators/0.key"
    cluster.run_command(f"membership rotate {FORMER_INDEX} {options} --output=rotation.json")
    cluster.run_command(f"membership submit rotation.json --config=nodes/{CURRENT_INDEX}/node.toml")
    cluster.wait_for_blocks(CURRENT_INDEX, 10)


def reconnect_peers(proxies, peer_indexes):
    for peer_index, proxy in proxies:
        if peer_index in peer_indexes:
            proxy.set_refusing(False)


def repeat_during_reconnection(cluster, proxies, send_request, has_trigger, peer_indexes=(FORMER_INDEX,)):
    """Return the results of `send_request`. Without `has_trigger`, the node has the rotation before the first call."""
    if not has_trigger:
        reconnect_peers(proxies, peer_indexes)
        cluster.wait_for_height(cluster.get_height(FORMER_INDEX), cluster.indexes[-1])
    deadline, results = time.monotonic() + REQUEST_DURATION_S, []

    def send_requests():
        while time.monotonic() < deadline:
            results.append(send_request())
            time.sleep(0.01)

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        futures = [pool.submit(send_requests) for _ in range(CLIENT_COUNT)]
        reconnect_peers(proxies, peer_indexes)
        for future in futures:
            future.result()
    cluster.wait_for_height(cluster.get_height(FORMER_INDEX), cluster.indexes[-1])
    return results


def list_stale_heights(cluster, has_trigger, peer_indexes=(FORMER_INDEX,)):
    proxies = start_and_isolate_lagging_node(cluster)
    rotate_to_successor(cluster)
    cluster.run_command("transfer --from=1 --to=2 --amount=500", nodes=[CURRENT_INDEX])
    final_height = cluster.get_height(CURRENT_INDEX)
    responses = repeat_during_reconnection(
        cluster, proxies, lambda: cluster.send_request(cluster.indexes[-1], "/v1/accounts/2"), has_trigger, peer_indexes
    )
    heights = [json.loads(body)["height"] for status, body in responses if status == 200]
    return [height for height in heights if height < final_height]


@pytest.mark.bug(976)
@pytest.mark.parametrize("has_trigger", TRIGGER_VALUES)
def test_former_key_confirms_no_stale_read(has_trigger):
    with Cluster() as cluster:
        stale_heights = list_stale_heights(cluster, has_trigger)
        assert stale_heights == []
