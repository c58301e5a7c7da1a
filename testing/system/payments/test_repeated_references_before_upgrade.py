"""Bodies of version 1 that repeat a reference, which only blocks from before an upgrade can still hold.

They must neither hide a payment with the same index key (bug 101) nor make a lookup quadratic (bug 502).
"""

import json

import pytest

from cluster import Cluster, send_request, wait_for_answer
from cluster_clients import create_genesis_sender, format_current_time, upgrade_rules, wait_for_expiry
from process_faults import limit_memory_growth
from qledger import Transfer
from unchecked_intake import force_into_block, sign_earlier_bulk, start_with_unchecked_intake

# The index key of account 1's payment equals that of account 7's bodies of version 1.
INVOICE_REFERENCE, COLLIDING_REFERENCE = b"invoice-06067454", b"transfer00419154"
LIFETIME_MS, BULK_SIZE = 10_000, 4096


def settle_repeats_and_upgrade(cluster, repeat_count):
    start_with_unchecked_intake(cluster)
    # The amounts make the bodies distinct.
    transfers = (Transfer(8, 1 + index) for index in range(repeat_count))
    bulk = sign_earlier_bulk(cluster, create_genesis_sender(cluster, 7), transfers, COLLIDING_REFERENCE)
    balance = cluster.get_balance(8)
    force_into_block(cluster, b"".join(transaction.data for transaction in bulk))
    assert cluster.get_balance(8) - balance == sum(range(repeat_count + 1))
    upgrade_rules(cluster, f"--max-lifetime-ms={LIFETIME_MS}")


@pytest.mark.bug(101)
def test_colliding_transfers_hide_no_payment():
    with Cluster("--rule-version=1", interval_ms=100) as cluster:
        settle_repeats_and_upgrade(cluster, 32)
        balance = cluster.get_balance(2)
        command = f"transfer --json --from=1 --to=2 --amount=500 --reference={INVOICE_REFERENCE.hex()}"
        command += f" --created-at={format_current_time()}"
        first = json.loads(cluster.run_command(command))
        wait_for_expiry(cluster)
        for index in cluster.indexes:
            payment = cluster.wait_for_json(index, f"/v1/accounts/1/payments/{INVOICE_REFERENCE.hex()}")
            assert (payment["receipt"] or {}).get("id") == first["id"], payment
        assert json.loads(cluster.run_command(command, machine="b")) == first
        assert cluster.get_balance(2) == balance + 500


@pytest.mark.bug(502)
def test_lookup_of_a_repeated_reference_takes_little_memory():
    with Cluster("--rule-version=1", interval_ms=100) as cluster:
        settle_repeats_and_upgrade(cluster, BULK_SIZE)
        # 04284e4 took 385 MiB.
        limit_memory_growth(cluster.processes[0], 256)
        body = json.dumps([{"from": 7, "reference": COLLIDING_REFERENCE.hex()}] * BULK_SIZE).encode()
        headers = {"Content-Type": "application/json"}
        response = wait_for_answer(lambda: send_request(cluster.get_url(0), "/v1/payments/lookup", body, headers))
        assert response.status == 200, cluster.read_log(0)[-500:]
        payments = json.loads(response.body)["payments"]
        assert len(payments) == BULK_SIZE and all(payment["receipt"]["index"] == 0 for payment in payments)
