"""A paid order must not be reported as unpaid because one bit of its stored bytes has changed."""

import json
from contextlib import suppress

from cluster import Cluster
from cluster_clients import create_client, open_account, store_signed_transfer
from polling import wait_for_value
from proxies import LOOKUP_PATH, is_submission, start_http_proxy
from qledger import Expired, QledgerError, Settled, Transaction, Transfer
from regression import check_regression


def test_bug_213_resend_of_a_damaged_file_is_not_final():
    def lose_response(path, body, forward):
        response = forward(0)
        return None if is_submission(path, body) or path.startswith(LOOKUP_PATH) else response

    with Cluster("--max-lifetime-ms=8000", interval_ms=100) as cluster:
        cluster.start_network()
        sender, balance = open_account(cluster), cluster.get_balance(2)
        key = f"--key={sender.key_path.name}"
        order = f"transfer --from={sender.id} --to=2 --amount=500 {key} --timeout=2"
        path = store_signed_transfer(cluster, order, start_http_proxy(cluster, lose_response))
        wait_for_value(lambda: cluster.get_balance(2) == balance + 500)
        stored = json.loads(path.read_text())
        path.write_text(json.dumps(stored | {"reference": f"{int(stored['reference'], 16) ^ 1:032x}"}))
        cluster.wait_for_height(stored["expiry_height"] + 3, 0)
        for options in ("", key):
            result = cluster.try_command(f"transfer {options} --resend", path)
            with check_regression():
                assert result.returncode != 1, result.stdout + result.stderr


def test_bug_213_sdk_does_not_report_damaged_bytes_as_expired():
    with Cluster("--max-lifetime-ms=8000", interval_ms=100) as cluster:
        cluster.start_network()
        sender, client = open_account(cluster), create_client(cluster)
        transaction = client.sign_transaction(sender.key, sender.id, Transfer(1, 500))
        assert isinstance(client.submit_transaction(transaction), Settled)
        cluster.wait_for_height(transaction.list_heights().stop + 11, *cluster.indexes)
        for field, offset in {"sender": 4, "reference": 32}.items():
            data = bytearray(transaction.data)
            data[offset] ^= 8
            with suppress(ValueError, QledgerError), check_regression():
                assert not isinstance(client.submit_transaction(Transaction(client.chain_id, bytes(data))), Expired), (
                    field
                )
