"""Bodies of version 1 that repeat a reference, which only blocks from before an upgrade can still hold.

They must neither hide a payment with the same index key (bug 101) nor make a lookup quadratic (bug 502).
"""

import json
import struct

from cluster import Cluster, send_request
from cluster_clients import BODY_BYTES, create_genesis_sender, settle_transactions
from process_faults import limit_memory_growth
from qledger import Transfer
from qledger.transactions import sign_bulk

# The index key of account 1's payment equals that of account 7's bodies of version 1.
INVOICE_REFERENCE, COLLIDING_REFERENCE = b"invoice-06067454", b"transfer00419154"
WINDOW_BLOCKS, BULK_SIZE = 100, 4096


def settle_repeats_and_upgrade(cluster, repeat_count):
    cluster.start_network()
    sender = create_genesis_sender(cluster, 7)
    body = sender.sign_transaction(cluster.get_height(), Transfer(8, 1), reference=COLLIDING_REFERENCE).data[
        :BODY_BYTES
    ]
    # The amounts make the bodies distinct.
    bodies = [b"\1\1\0\0" + body[4:8] + struct.pack("<Q", 1 + index) + body[16:] for index in range(repeat_count)]
    settle_transactions(cluster, 0, sign_bulk(sender.chain_id, sender.key, bodies))
    cluster.record_change(f"upgrade --max-lifetime-ms={100 * WINDOW_BLOCKS}")
    cluster.wait_for_blocks(0, 2)


def test_bug_101_colliding_transfers_hide_no_payment():
    with Cluster("--rule-version=1", interval_ms=100) as cluster:
        settle_repeats_and_upgrade(cluster, 32)
        balance = cluster.get_balance(2)
        command = f"transfer --json --from=1 --to=2 --amount=500 --reference={INVOICE_REFERENCE.hex()}"
        first = json.loads(cluster.run_command(command))
        cluster.wait_for_blocks(0, WINDOW_BLOCKS + 2)
        for index in cluster.indexes:
            payment = cluster.wait_for_json(index, f"/v1/accounts/1/payments/{INVOICE_REFERENCE.hex()}")
            assert (payment["receipt"] or {}).get("id") == first["id"], payment
        assert json.loads(cluster.run_command(command, machine="b")) == first
        assert cluster.get_balance(2) == balance + 500


def test_bug_502_lookup_of_a_repeated_reference_takes_little_memory():
    with Cluster("--rule-version=1", interval_ms=100) as cluster:
        settle_repeats_and_upgrade(cluster, BULK_SIZE)
        # 04284e4 took 385 MiB.
        limit_memory_growth(cluster.processes[0], 256)
        body = json.dumps([{"from": 7, "reference": COLLIDING_REFERENCE.hex()}] * BULK_SIZE).encode()
        response = send_request(cluster.get_url(0), "/v1/payments/lookup", body, {"Content-Type": "application/json"})
        assert response.status == 200, cluster.read_log(0)[-500:]
        payments = json.loads(response.body)["payments"]
        assert len(payments) == BULK_SIZE and all(payment["receipt"]["index"] == 0 for payment in payments)
