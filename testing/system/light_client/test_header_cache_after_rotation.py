"""A client whose cache holds 4,096 later headers must read blocks from before a validator key rotation."""

import time

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account
from cluster_operations import rotate_validator_key
from isolation import start_call
from polling import SETUP_TIMEOUT_S
from qledger import BlockEnd, Cursor


@pytest.mark.bug(517)
@pytest.mark.extended("takes about five minutes")
def test_full_header_cache_does_not_prevent_old_reads():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        sender, client = open_account(cluster), create_client(cluster)
        payment = sender.create_payment()
        height = client.send_payment(sender.key, payment).receipt.height
        cluster.wait_for_blocks(0, 600)
        rotate_validator_key(cluster, 0)
        rotation_height = client.get_latest_header().height
        for event in client.stream_receipts([sender.id], Cursor(rotation_height + 1)):
            if isinstance(event, BlockEnd) and event.height > rotation_height + 4200:
                break

        def follow_head():
            while cluster.processes:
                client.get_latest_header()
                time.sleep(0.2)

        start_call(follow_head)
        calls = [
            lambda: client.find_payment(sender.id, payment.reference),
            lambda: list(client.iterate_statement(sender.id)),
            lambda: next(client.stream_receipts([sender.id], Cursor(height))),
        ]
        errors = [start_call(call).exception(SETUP_TIMEOUT_S) for call in calls]
        assert not any(errors), errors
