"""A node that applies blocks during an admission must not refuse a valid body as `expiry_too_far`."""

import signal
import struct
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import BODY_BYTES, OUTCOMES, create_genesis_sender, randomize_reference
from qledger.transactions import sign_bulk
from regression import check_regression

MAX_LIFETIME = 16
EXPIRY_TOO_FAR = (OUTCOMES.index("refused"), 3)
TIMEOUT_S = 30


def test_bug_1042_node_that_catches_up_refuses_no_valid_expiry():
    with Cluster(f"--max-lifetime-ms={200 * MAX_LIFETIME}", interval_ms=200) as cluster:
        cluster.start_network()
        cluster.wait_for_height(MAX_LIFETIME + 4, *cluster.indexes)
        sender = create_genesis_sender(cluster, 5)
        # These rows lengthen the interval between the outcome lookup and the read of `payments_after`.
        expired_body = sender.sign_transaction(1, lifetime=1).data[:BODY_BYTES]
        expired_bulks = ([randomize_reference(expired_body) for _ in range(64)] for _ in range(250))
        expired_rows = [row.data for bulk in expired_bulks for row in sign_bulk(sender.chain_id, sender.key, bulk)]
        false_refusals = []
        deadline = time.monotonic() + TIMEOUT_S

        def is_running():
            return not false_refusals and time.monotonic() < deadline

        def submit_transfers(index):
            height = MAX_LIFETIME
            while is_running():
                # The node has reached each of these heights, so no expiry exceeds its limit.
                signing_heights = range(height - MAX_LIFETIME + 1, height + 1)
                rows = [
                    sender.sign_transaction(signing_height, lifetime=MAX_LIFETIME, reference=uuid.uuid4()).data
                    for signing_height in signing_heights
                ]
                request = encode_batch(sender.chain_id, rows + expired_rows)
                status, body = cluster.send_request(index, "/v1/transactions/batch", request)
                if status != 200:
                    continue
                (height,) = struct.unpack_from("<Q", body, 16)
                results = struct.iter_unpack("<BB14x", body[56 : 56 + 16 * len(rows)])
                for signing_height, result in zip(signing_heights, results, strict=True):
                    if result == EXPIRY_TOO_FAR:
                        false_refusals.append({"height": height, "expiry_height": signing_height + MAX_LIFETIME})

        with ThreadPoolExecutor(6) as pool:
            futures = [pool.submit(submit_transfers, index) for index in [2, 3] * 3]
            while is_running():
                for index in (2, 3):
                    cluster.signal_processes(signal.SIGSTOP, index)
                    time.sleep(1.5)
                    cluster.signal_processes(signal.SIGCONT, index)
            for future in futures:
                future.result()
        with check_regression():
            assert not false_refusals
