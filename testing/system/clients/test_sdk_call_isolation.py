"""In the SDK, one payment's failure must not become the outcome of other payments."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account
from proxies import start_http_proxy
from qledger import Hold, Payment, SecretKey, Settled, Transfer, generate_reference
from regression import check_regression


class FailingKey(SecretKey):
    def sign_message(self, message):
        raise OSError("the signing device is absent")


def refuse_block_transactions(path, body, forward):
    if path.startswith("/v1/blocks/") and "/transactions" in path:
        return 410, b'{"error":{"code":"history_unavailable","message":"the node lacks a batch of this block"}}'
    return forward(0)


@pytest.mark.bug(221)
def test_failing_key_fails_no_concurrent_call():
    with Cluster(interval_ms=100) as cluster, ThreadPoolExecutor(32) as pool:
        cluster.start_network()
        sender, client = open_account(cluster), create_client(cluster)
        keys = [FailingKey(bytes(32)) if index == 50 else sender.key for index in range(200)]
        calls = [pool.submit(client.send_payment, key, sender.create_payment()) for key in keys]
        del calls[50]
        outcome_counts = Counter(type(call.exception() or call.result()) for call in calls)
        with check_regression():
            assert outcome_counts == {Settled: 199}


@pytest.mark.bug(221)
def test_unverifiable_hold_fails_no_other_row():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        payments = [Payment(sender.id, generate_reference(), action) for action in [Hold(3, 5)] + [Transfer(4, 1)] * 10]
        assert isinstance(create_client(cluster).send_payment(sender.key, payments[0]), Settled)
        client = create_client(cluster, [start_http_proxy(cluster, refuse_block_transactions)], timeout_s=3)
        for _ in range(2):
            outcome_counts = Counter(map(type, client.send_payments(sender.key, payments)[1:]))
        with check_regression():
            assert outcome_counts == {Settled: 10}
