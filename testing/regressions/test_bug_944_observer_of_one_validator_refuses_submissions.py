"""Before rule version 3, an observer that no supermajority lists must still relay submissions."""

import uuid

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import add_observer
from polling import poll_until
from test_bug_102_rule_version_3 import TRANSFER, sign_version_1

OBSERVER = 4


def start_with_observer_of_one_validator(cluster):
    add_observer(cluster, OBSERVER)
    for index in (1, 2, 3):
        (cluster.get_node_directory(index) / "observers.txt").write_text("")
    cluster.start_network()
    cluster.start_nodes(OBSERVER)
    cluster.wait_for_blocks(OBSERVER, 5)


@pytest.mark.parametrize("rule_version", [2, 1])
def test_bug_944_observer_that_one_validator_lists_settles_a_payment(rule_version):
    with Cluster(f"--rule-version={rule_version}") as cluster:
        start_with_observer_of_one_validator(cluster)
        sender, reference = create_genesis_sender(cluster, 14), uuid.uuid4()
        if rule_version == 1:
            payment = sign_version_1(cluster, sender, reference)
        else:
            payment = sender.sign_transaction(cluster.get_height(), TRANSFER, reference=reference)
        assert poll_until(lambda: submit_transactions(cluster, OBSERVER, [payment], 3000)[0].outcome == "settled", 20)


def test_bug_944_relaying_validator_alone_confirms_nothing():
    with Cluster("--rule-version=1") as cluster:
        start_with_observer_of_one_validator(cluster)
        payment = sign_version_1(cluster, create_genesis_sender(cluster, 14), uuid.uuid4())
        cluster.wait_for_json(OBSERVER, "/v1/accounts/2")
        cluster.stop_processes(1, 2, 3)
        assert submit_transactions(cluster, OBSERVER, [payment])[0].outcome == "HTTP 503"
        assert b"network.observers_file" in cluster.send_request(OBSERVER, "/v1/accounts/2").body
