"""A listed node below the fork must not make `audit` pass a branch that another, slower listed node contradicts."""

import time

import pytest

from cluster import Cluster
from cluster_operations import override_address
from cluster_restart import restore_backups, take_backups
from proxies import TcpProxy, start_http_proxy

pytestmark = pytest.mark.extended("takes over a minute")

LAGGING_INDEX, CURRENT_INDEX, RESTORED_INDEXES = 3, 1, (0, 1, 2)


@pytest.mark.parametrize("delay_s", [1.5, 3], ids=["fast", "slow"])
def test_lagging_node_does_not_hide_a_contradiction(delay_s: float) -> None:
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[index]) for index in cluster.indexes]
        for index in RESTORED_INDEXES:
            override_address(cluster, index, LAGGING_INDEX, proxies[LAGGING_INDEX].address)
            override_address(cluster, LAGGING_INDEX, index, proxies[index].address)
        cluster.start_network()
        cluster.wait_for_height(10, *cluster.indexes)
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.wait_for_blocks(0, 15)
        cluster.stop_processes(*RESTORED_INDEXES)
        take_backups(cluster, *RESTORED_INDEXES)

        cluster.start_nodes(*RESTORED_INDEXES)
        trusted_height = cluster.get_height(LAGGING_INDEX) + 100
        cluster.wait_for_height(trusted_height + 10, *RESTORED_INDEXES)
        abandoned_hash = cluster.wait_for_json(0, f"/v1/blocks/{trusted_height}")["hash"]
        cluster.stop_processes(*RESTORED_INDEXES)
        cluster.copy_data_directory(0, cluster.directory / "abandoned")
        restore_backups(cluster, *RESTORED_INDEXES, is_rollback=True)
        cluster.start_nodes(*RESTORED_INDEXES)
        cluster.wait_until_voting(*RESTORED_INDEXES)
        cluster.wait_for_height(trusted_height + 30, *RESTORED_INDEXES)
        assert cluster.wait_for_json(CURRENT_INDEX, f"/v1/blocks/{trusted_height}")["hash"] != abandoned_hash
        cluster.stop_processes(0, 2)
        time.sleep(3)

        def delay_request(_path, _body, forward):
            time.sleep(delay_s)
            return forward(CURRENT_INDEX)

        result = cluster.try_command(
            f"audit abandoned --trusted-header={trusted_height}:{abandoned_hash}",
            nodes=[LAGGING_INDEX, start_http_proxy(cluster, delay_request)],
            machine="auditor",
        )
        assert result.returncode == 1, result.stdout + result.stderr
