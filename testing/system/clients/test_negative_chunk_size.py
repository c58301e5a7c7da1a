"""The SDK must fail over from a node that answers with a negative chunk size."""

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account
from isolation import start_call
from polling import SETUP_TIMEOUT_S
from proxies import start_http_proxy
from qledger import Account, Payment, Receipt, Settled, generate_reference

RESPONSE = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-ffffffffffffffffff\r\n"


@pytest.mark.bug(513)
def test_negative_chunk_size_fails_no_call():
    with Cluster() as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        client = create_client(cluster, [0, 1, 2, start_http_proxy(cluster, lambda *_: iter([RESPONSE]))], timeout_s=10)
        payment = sender.create_payment()
        for expected_type, call in [
            (Account, lambda: client.get_account(sender.id)),
            (Settled, lambda: client.send_payment(sender.key, payment)),
            (Receipt, lambda: client.find_payment(sender.id, payment.reference)),
            (Settled, lambda: client.send_payment(sender.key, Payment(sender.id, payment.reference, payment.action))),
        ] * 3:
            assert isinstance(start_call(call).result(SETUP_TIMEOUT_S), expected_type)
        lookup = start_call(client.find_payment, sender.id, generate_reference())
        assert lookup.result(SETUP_TIMEOUT_S) is None
