"""The memory of a member's export must not grow with the holds that were created and voided after its height."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster
from cluster_clients import BODY_BYTES, open_account, randomize_reference, settle_transactions
from process_faults import limit_memory_growth
from qledger import Hold, Void
from qledger.transactions import sign_bulk
from regression import check_regression

HOLDS_PER_BULK, BULK_COUNT, EXPORT_COUNT = 2048, 600, 12


@pytest.mark.bug(504)
@pytest.mark.extended("needs gigabytes of memory")
def test_export_memory_is_independent_of_later_holds():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        cluster.record_change("membership propose member a --account=1")
        cluster.run_command(f"account join {sender.id} --member=1 --key", sender.key_path, nodes=[0])
        path = f"/v1/members/1/balances?height={cluster.get_height()}"

        def create_and_void_holds(bulk_index):
            bodies = []
            hold = sender.sign_transaction(Hold(2, 1)).data[:BODY_BYTES]
            void = sender.sign_transaction(Void(hold[32:48])).data[:BODY_BYTES]
            for _ in range(HOLDS_PER_BULK):
                body = randomize_reference(hold)
                bodies += [body, randomize_reference(void).replace(hold[32:48], body[32:48])]
            settle_transactions(cluster, bulk_index % 3, sign_bulk(sender.chain_id, sender.key, bodies))

        with ThreadPoolExecutor(EXPORT_COUNT) as pool:
            list(pool.map(create_and_void_holds, range(BULK_COUNT)))
            cluster.wait_for_blocks(3, 30)
            limit_memory_growth(cluster.processes[3], 1024)
            list(pool.map(lambda _: cluster.send_request(3, path), range(EXPORT_COUNT)))
        time.sleep(1)
        with check_regression():
            assert cluster.processes[3].poll() is None, re.findall("memory allocation.*", cluster.read_log(3))
