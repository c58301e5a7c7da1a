"""After a partition makes a remote signer fail over to the standby node, the primary must confirm no stale read."""

import json
import time

from cluster import Cluster, finish_command
from cluster_operations import configure_remote_signer, override_address
from proxies import TcpProxy
from regression import check_regression

PRIMARY, STANDBY, RECIPIENT = 0, 4, 7
# The signer is at site 2.
SITE_BY_NODE = {PRIMARY: 1, 3: 1, 1: 2, 2: 2, STANDBY: 2}


def test_bug_401_replaced_primary_confirms_no_stale_read():
    with Cluster(interval_ms=1000) as cluster:
        signer_address = cluster.reserve_address()
        cluster.start_process("signer", *configure_remote_signer(cluster, signer_address, PRIMARY, STANDBY))
        proxies = [TcpProxy(cluster, signer_address)]
        cluster.configure_nodes({"signer.address": proxies[0].address}, PRIMARY)
        for index, site in SITE_BY_NODE.items():
            for peer in cluster.indexes:
                if SITE_BY_NODE[peer] != site:
                    proxies.append(TcpProxy(cluster, cluster.mesh_addresses[peer]))
                    override_address(cluster, index, peer, proxies[-1].address)
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        transfer = f"transfer --from=1 --to={RECIPIENT} --amount=500 --json"
        cluster.run_command(transfer, nodes=[1])
        cluster.wait_for_height(cluster.get_height(1) + 2, *cluster.indexes)

        # The transfer is signed before the partition, and no block is due for another 0.5 s.
        command = cluster.start_command(f"{transfer} --timeout=20", nodes=[1])
        time.sleep(0.3)
        for proxy in proxies:
            proxy.is_discarding = True
        result = finish_command(command)
        confirmed_height = json.loads(result.stdout)["height"] if result.returncode == 0 else 0
        for index in (3, PRIMARY, 1):
            if account := cluster.get_json(index, f"/v1/accounts/{RECIPIENT}"):
                with check_regression():
                    assert account["height"] >= confirmed_height
