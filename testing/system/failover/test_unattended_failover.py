"""`signer assign --if-primary-silent`, run by a timer, moves a signer only to a node that can use it."""

import time

import pytest

from cluster import Cluster
from cluster_failover import NodePair, start_pair
from cluster_operations import override_address
from polling import wait_for_value
from proxies import TcpProxy

# Above the timers' 5 s and their interval.
OBSERVATION_DURATION_S = 8


@pytest.mark.parametrize("unreachable_peers", [(1, 2, 3), (1, 2), (2,)])
def test_node_that_reaches_no_quorum_loses_the_signer_once(unreachable_peers: tuple[int, ...]) -> None:
    with Cluster() as cluster:
        pair = NodePair(cluster)
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[peer]) for peer in unreachable_peers]
        for peer, proxy in zip(unreachable_peers, proxies, strict=True):
            override_address(cluster, pair.spare, peer, proxy.address)
        cluster.start_network()
        pair.start_spare()
        if unreachable_peers == (2,):
            # Validators 0, 1 and 3 then have two implementations.
            cluster.run_command("swap --config=nodes/1/node.toml --to=tree --operator-key=operators/1.key")
        pair.assign_signer(pair.spare)
        cluster.wait_for_blocks(pair.primary, 3)
        for proxy in proxies:
            proxy.set_refusing(True)
        if unreachable_peers == (1, 2, 3):
            wait_for_value(lambda: "reaches" in str(cluster.get_status(pair.spare, "problem")))
        pair.start_timers()
        wait_for_value(lambda: pair.count_assignments() == 2)
        cluster.wait_for_blocks(1, 5)
        time.sleep(OBSERVATION_DURATION_S)
        assert pair.count_assignments() == 2


def test_outage_of_the_other_validators_moves_no_signer() -> None:
    with Cluster() as cluster:
        pair = start_pair(cluster)
        pair.start_timers()
        cluster.kill_processes(1, 2)
        time.sleep(OBSERVATION_DURATION_S)
        cluster.kill_processes(3)
        time.sleep(OBSERVATION_DURATION_S)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_for_blocks(3, 5)
        assert pair.count_assignments() == 0


def test_partitioned_node_does_not_reclaim_the_signer_during_an_outage_of_its_peers() -> None:
    with Cluster() as cluster:
        pair, proxies = NodePair(cluster), []
        for index, peer in [(pair.primary, 1), (1, pair.primary), (pair.primary, 2), (2, pair.primary)]:
            proxies.append(TcpProxy(cluster, cluster.mesh_addresses[peer]))
            override_address(cluster, index, peer, proxies[-1].address)
        cluster.start_network()
        pair.start_spare()
        cluster.wait_for_blocks(pair.primary, 5)
        cluster.stop_processes(1, 2)
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.stop_processes(pair.primary)
        pair.assign_signer(pair.spare)
        cluster.start_nodes(pair.primary)
        pair.start_timers()
        time.sleep(13)
        cluster.start_nodes(1, 2)
        assert cluster.poll_for_blocks(3, 10, 60)
        assert pair.count_assignments() == 1


def test_spares_of_all_validators_meet_once_their_addresses_have_moved() -> None:
    with Cluster() as cluster:
        pairs = [NodePair(cluster, validator) for validator in cluster.indexes]
        cluster.start_network()
        for pair in pairs:
            pair.start_spare()
            pair.start_timers()
        cluster.kill_processes(*cluster.indexes)
        wait_for_value(lambda: all(pair.count_assignments() == 1 for pair in pairs))
        # A forwarder at the registered address stands for a floating address. No block records the move.
        for pair in pairs:
            registered_port = int(cluster.mesh_addresses[pair.primary].partition(":")[2])
            TcpProxy(cluster, cluster.mesh_addresses[pair.spare], listen_port=registered_port)
        cluster.wait_for_blocks(pairs[0].spare, 5)
        assert [pair.count_assignments() for pair in pairs] == [1] * len(pairs)
