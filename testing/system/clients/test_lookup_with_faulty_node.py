"""One faulty node among four must neither hold `pay` far beyond its timeout, nor fail a new batch."""

import json
import time

import pytest

from cluster import Cluster
from cluster_clients import OUTCOMES
from cluster_payments import pay_rows
from proxies import TcpProxy, start_http_proxy
from qledger.proofs import RESULT
from qledger.transport import LIST_HEADER

ROWS = [(1, recipient, 5) for recipient in range(10, 18)]


def list_nodes(cluster, handle_request):
    """The faulty node is the nearest."""
    proxies = [TcpProxy(cluster, cluster.api_addresses[index], delay_s=0.03) for index in (1, 2, 3)]
    return [start_http_proxy(cluster, handle_request), *(f"http://{proxy.address}" for proxy in proxies)]


@pytest.mark.bug(516)
def test_slow_proofs_do_not_extend_the_timeout():
    def delay_proofs(path, body, forward):
        if body:
            time.sleep(4)
        return forward(0)

    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "a", ROWS) == 0
        start_time = time.monotonic()
        pay_rows(cluster, "b", ROWS, "--timeout=3", nodes=list_nodes(cluster, delay_proofs))
        duration_s = time.monotonic() - start_time
        assert duration_s < 15


@pytest.mark.bug(516)
@pytest.mark.timed
def test_claimed_receipt_in_a_pruned_block_fails_no_batch():
    def claim_receipt(path, body, forward):
        if not body.startswith((b"QLTX", b"QLOR")):
            return forward(0)
        result = RESULT.pack(OUTCOMES.index("settled"), 0, receipt["index"], receipt["height"])
        return 200, b"QLRS" + body[4 : LIST_HEADER.size] + result * LIST_HEADER.unpack_from(body)[2]

    with Cluster(interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 32})
        cluster.start_network()
        receipt = json.loads(cluster.run_command("transfer --from=2 --to=3 --amount=1 --json"))
        cluster.wait_for_pruning(receipt["height"], *cluster.indexes)
        nodes = list_nodes(cluster, claim_receipt)
        assert [pay_rows(cluster, "b", ROWS, "--timeout=3", nodes=nodes) for _ in range(2)][-1] == 0
