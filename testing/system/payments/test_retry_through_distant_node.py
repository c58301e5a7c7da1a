"""`pay --retry-rejected` of a batch older than the payment window must wait for a node that answers in 400 ms."""

import pytest

from cluster import Cluster
from cluster_clients import format_current_time
from cluster_payments import pay_rows
from proxies import TcpProxy
from regression import check_regression


@pytest.mark.bug(815)
def test_retry_waits_for_a_distant_node():
    with Cluster("--max-lifetime-ms=8000") as cluster:
        cluster.start_network()
        nodes = [0, 1, 2, f"http://{TcpProxy(cluster, cluster.api_addresses[3], delay_s=0.4).address}"]
        rows, flags = [(1, 7, 1_500_000_000)], f"--created-at={format_current_time()}"
        assert pay_rows(cluster, "a", rows, flags, nodes=nodes) == 1
        cluster.run_command("transfer --from=2 --to=1 --amount=600000000")
        cluster.wait_for_blocks(0, 50)
        statuses = [
            pay_rows(cluster, "a", rows, f"{flags} --retry-rejected --timeout=60", nodes=nodes) for _ in range(3)
        ]
        with check_regression():
            assert 0 in statuses
