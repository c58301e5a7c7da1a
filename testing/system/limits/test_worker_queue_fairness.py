"""One member's large reads, within its limits, must not exclude another member from receipts, lookups and exports."""

import json
import time
from collections import Counter

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from isolation import start_call
from regression import check_regression
from tls_api import DATA, TlsNode, is_stream_end


def keep_requests_open(node, path):
    connection, received_bytes = node.open_http2_connection(2**31 - 1), 0
    # The requests are spread over the 5 s for which work queues, so that they do not all end at once.
    for _ in range(100):
        connection.send_requests(path, 20, node.tokens["a"])
        time.sleep(0.05)
    while True:
        frame_type, flags, payload = connection.read_frame()
        received_bytes += len(payload) * (frame_type == DATA)
        if received_bytes > 1 << 28:
            connection.extend_window(received_bytes)
            received_bytes = 0
        if is_stream_end(frame_type, flags):
            connection.send_requests(path, 1, node.tokens["a"])


@pytest.mark.bug(508)
@pytest.mark.extended("needs several cores")
def test_large_reads_do_not_exclude_other_members():
    with Cluster(account_count=200_000, interval_ms=1000) as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member b --account=5")
        node, sender, first_height = TlsNode(cluster, 3), open_account(cluster), cluster.get_height()
        for index, rows in enumerate([sender.sign_transfers(4096) for _ in range(24)]):
            submit_transactions(cluster, index % 3, rows)
        receipt = json.loads(cluster.run_command("transfer --from=3 --to=4 --amount=1 --json", nodes=[0]))
        heights = range(first_height, receipt["height"] + 1)
        height = max(heights, key=lambda height: cluster.wait_for_json(0, f"/v1/blocks/{height}")["receipt_count"])
        for path in [f"/v1/blocks/{height}/transactions", "/v1/accounts/1/statement?limit=50000", "/v1/state/accounts"]:
            start_call(keep_requests_open, node, path)
        time.sleep(8)

        paths = [f"/v1/transactions/{receipt['id']}", f"/v1/accounts/3/payments/{receipt['reference']}"]
        calls = []
        for path in [*paths, "/v1/accounts/3/statement"] * 10 + ["/v1/members/1/balances"] * 3:
            calls.append(start_call(node.send_request, path, "b"))
            time.sleep(0.1)
        statuses = Counter(call.result().status for call in calls)
        with check_regression():
            assert statuses == {200: len(calls)}
