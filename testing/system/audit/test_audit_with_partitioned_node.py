"""A listed node that is partitioned below the trusted header knows nothing about the blocks above it."""

import pytest

from cluster import Cluster
from cluster_operations import override_address
from isolation import start_call
from polling import SETUP_TIMEOUT_S, wait_for_value
from proxies import TcpProxy
from regression import check_regression


@pytest.mark.bug(1101)
def test_audit_ignores_a_partitioned_node_below_the_trusted_header():
    with Cluster(interval_ms=100) as cluster:
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[index]) for index in cluster.indexes]
        for index in range(3):
            override_address(cluster, index, 3, proxies[3].address)
            override_address(cluster, 3, index, proxies[index].address)
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        for proxy in proxies:
            proxy.set_refusing(True)
        wait_for_value(lambda: cluster.send_request(3, "/v1/accounts/1").status == 503)
        cluster.wait_for_blocks(0, 10)
        header = cluster.run_command("header")
        cluster.wait_for_height(int(header.split(":")[0]) + 5, 2)
        cluster.stop_processes(2)
        cluster.copy_data_directory(2, cluster.directory / "copy")

        call = start_call(lambda: cluster.try_command("audit copy", nodes=[3], machine="c"))
        result = cluster.try_command(f"audit nodes/2/data --trusted-header={header}", nodes=[3], machine="b")
        refusal = call.result(SETUP_TIMEOUT_S)
        assert (refusal.returncode, "cut off from a supermajority" in refusal.stderr) == (1, True), refusal.stderr
        with check_regression():
            assert result.returncode == 0, result.stderr
            assert f"The audit passed: heights 1 to {header.split(':')[0]}," in result.stdout, result.stdout
