"""An observer that starts behind must not admit the retry of an order that settled with a version 1 body."""

import uuid

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import open_account
from cluster_operations import add_observer
from polling import wait_for_value
from test_bug_102_rule_version_3 import (
    AMOUNT,
    BALANCE,
    TRANSFER,
    force_into_block,
    sign_version_1,
    start_with_faulty_validator,
)

OBSERVER = 4


def test_bug_856_observer_admits_nothing_before_its_first_read_barrier():
    with Cluster("--rule-version=2") as cluster:
        add_observer(cluster, OBSERVER)
        start_with_faulty_validator(cluster)
        cluster.start_nodes(OBSERVER)
        sender, reference = open_account(cluster, BALANCE), uuid.uuid4()
        cluster.wait_for_blocks(OBSERVER, 2)
        retry = sender.sign_transaction(cluster.get_height(OBSERVER), TRANSFER, reference=reference)
        cluster.stop_processes(2, OBSERVER)
        # In a network of 04284e4, any node admits this body.
        force_into_block(cluster, sign_version_1(cluster, sender, reference))
        cluster.stop_processes(0, 1, 3)

        cluster.start_nodes(2, OBSERVER)
        wait_for_value(lambda: cluster.get_status(OBSERVER, "state") not in (None, "syncing"))
        cluster.send_request(OBSERVER, "/v1/transactions/batch", encode_batch(sender.chain_id, [retry.data]))
        cluster.start_nodes(0, 1, 3)
        cluster.wait_until_voting(*cluster.indexes)
        cluster.wait_for_blocks(OBSERVER, 30)
        assert cluster.get_balance(sender.id) == BALANCE - AMOUNT
