"""The SDK must fail over from a node that answers with a negative chunk size."""

import uuid

from cluster import Cluster
from cluster_clients import create_client, open_account
from isolation import start_call
from polling import SETUP_TIMEOUT_S
from proxies import start_http_proxy
from qledger import Payment, Transfer
from regression import check_regression, mark_known_bug

RESPONSE = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-ffffffffffffffffff\r\n"


@mark_known_bug(513)
def test_bug_513_negative_chunk_size_fails_no_call():
    with Cluster() as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        client = create_client(cluster, [0, 1, 2, start_http_proxy(cluster, lambda *_: iter([RESPONSE]))], timeout_s=10)
        calls = [
            lambda: client.get_account(sender.id),
            lambda: client.send_payment(sender.key, sender.create_payment()),
            lambda: client.send_payment(sender.key, Payment(sender.id, uuid.uuid4(), Transfer(1, 5))),
            lambda: client.find_payment(sender.id, uuid.uuid4()),
        ]
        errors = [start_call(call).exception(SETUP_TIMEOUT_S) for call in calls * 3]
        with check_regression():
            assert not any(errors), errors
