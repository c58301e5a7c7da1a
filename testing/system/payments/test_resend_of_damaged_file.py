"""A paid order must not be reported as unpaid because one bit of its stored bytes has changed."""

import json
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account, store_signed_transfer, wait_for_expiry
from polling import wait_for_value
from proxies import start_http_proxy
from qledger import Expired, QledgerError, Settled, Transaction, Transfer
from regression import check_regression


@pytest.mark.bug(213)
def test_resend_of_a_damaged_file_is_not_final():
    def lose_response(path, body, forward):
        response = forward(0)
        return None if body else response

    with Cluster("--max-lifetime-ms=8000", interval_ms=100) as cluster:
        cluster.start_network()
        sender, balance = open_account(cluster), cluster.get_balance(2)
        key = f"--key={sender.key_path.name}"
        order = f"transfer --from={sender.id} --to=2 --amount=500 {key} --timeout=2"
        path = store_signed_transfer(cluster, order, start_http_proxy(cluster, lose_response))
        wait_for_value(lambda: cluster.get_balance(2) == balance + 500)
        stored = json.loads(path.read_text())
        path.write_text(json.dumps(stored | {"reference": f"{int(stored['reference'], 16) ^ 1:032x}"}))
        wait_for_expiry(cluster)
        for options in ("", key):
            result = cluster.try_command(f"transfer {options} --resend", path)
            with check_regression():
                assert result.returncode != 1, result.stdout + result.stderr


@pytest.mark.bug(213)
def test_sdk_does_not_report_damaged_bytes_as_expired():
    with Cluster("--max-lifetime-ms=8000", interval_ms=100) as cluster:
        cluster.start_network()
        sender, client = open_account(cluster), create_client(cluster)
        transaction = client.sign_transaction(sender.key, sender.id, Transfer(1, 500))
        assert isinstance(client.submit_transaction(transaction), Settled)
        wait_for_expiry(cluster)
        for field, offset in {"sender": 4, "created_ms": 18, "reference": 32}.items():
            data = bytearray(transaction.data)
            data[offset] ^= 8
            with suppress(ValueError, QledgerError), check_regression():
                assert not isinstance(client.submit_transaction(Transaction(client.chain_id, bytes(data))), Expired), (
                    field
                )
