"""One faulty node among four must neither hold `pay` far beyond its timeout, nor fail a new batch."""

import json
import time

from cluster import Cluster
from proxies import LOOKUP_PATH, SUBMISSION_PATH, TcpProxy, start_http_proxy


def list_nodes(cluster, handle_request):
    """The faulty node is the nearest."""
    proxies = [TcpProxy(cluster, cluster.api_addresses[index], delay_s=0.03) for index in (1, 2, 3)]
    return [start_http_proxy(cluster, handle_request), *(f"http://{proxy.address}" for proxy in proxies)]


def pay_batch(cluster, machine, options="", nodes=(0, 1)):
    (cluster.directory / f"{machine}.csv").write_text(
        "from,to,amount\n" + "".join(f"1,{to},5\n" for to in range(10, 18))
    )
    return cluster.try_command(f"pay {machine}.csv --batch-id=first --total=40 {options}", machine=machine, nodes=nodes)


def test_bug_516_slow_proofs_do_not_extend_the_timeout():
    def delay_proofs(path, body, forward):
        if path.startswith(f"{SUBMISSION_PATH}/") and not body:
            time.sleep(4)
        return forward(0)

    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        pay_batch(cluster, "a").check_returncode()
        start_time = time.monotonic()
        pay_batch(cluster, "b", "--timeout=3", list_nodes(cluster, delay_proofs))
        duration_s = time.monotonic() - start_time
        assert duration_s < 15


def test_bug_516_claimed_receipt_in_a_pruned_block_fails_no_batch():
    def claim_receipt(path, body, forward):
        status, content = forward(0)
        if status == 200 and path.startswith(LOOKUP_PATH):
            payments = [item | {"receipt": receipt} for item in json.loads(content)["payments"]]
            content = json.dumps({"payments": payments}).encode()
        return status, content

    with Cluster(interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 32})
        cluster.start_network()
        receipt = json.loads(cluster.run_command("transfer --from=2 --to=3 --amount=1 --json"))
        receipt.pop("view", None)
        cluster.wait_for_pruning(receipt["height"], *cluster.indexes)
        options, nodes = f"--timeout=3 --unused-through={cluster.get_height()}", list_nodes(cluster, claim_receipt)
        results = [pay_batch(cluster, "b", options, nodes) for _ in range(2)]
        assert results[-1].returncode == 0, results[-1].stderr
