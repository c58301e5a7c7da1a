"""One payment whose sender has rotated its key must not keep the other payments of `send_payments` unpaid."""

from collections import Counter

import pytest

from cluster import Cluster
from cluster_clients import Sender, create_client, open_account
from qledger import OpenAccount, RotateKey, SecretKey, Settled
from regression import check_regression


@pytest.mark.bug(220)
def test_one_bad_sender_blocks_no_other_payment():
    with Cluster() as cluster:
        cluster.start_network()
        sender, client = open_account(cluster), create_client(cluster)
        opening = client.send_payment(sender.key, sender.create_payment(OpenAccount(sender.key.public_key, 1000)))
        other = Sender(sender.chain_id, opening.receipt.recipient, sender.key)
        rotation = other.create_payment(RotateKey(SecretKey.generate_key().public_key))
        assert isinstance(client.send_payment(sender.key, rotation), Settled)
        payments = [sender.create_payment() for _ in range(100)] + [other.create_payment()]
        for _ in range(3):
            outcome_counts = Counter(map(type, client.send_payments(sender.key, payments)[:100]))
        with check_regression():
            assert outcome_counts == {Settled: 100}
