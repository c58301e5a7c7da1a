"""An observer that no supermajority lists must still relay submissions."""

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import add_observer
from polling import poll_until

OBSERVER = 4


def start_with_observer_of_one_validator(cluster):
    add_observer(cluster, OBSERVER)
    for index in (1, 2, 3):
        (cluster.get_node_directory(index) / "observers.txt").write_text("")
    cluster.start_network()
    cluster.start_nodes(OBSERVER)
    cluster.wait_for_blocks(OBSERVER, 5)


@pytest.mark.bug(944)
def test_observer_that_one_validator_lists_settles_a_payment():
    with Cluster() as cluster:
        start_with_observer_of_one_validator(cluster)
        payment = create_genesis_sender(cluster, 14).sign_transaction()
        assert poll_until(lambda: submit_transactions(cluster, OBSERVER, [payment], 3000)[0].outcome == "settled", 20)


@pytest.mark.bug(944)
def test_relaying_validator_alone_confirms_nothing():
    with Cluster() as cluster:
        start_with_observer_of_one_validator(cluster)
        payment = create_genesis_sender(cluster, 14).sign_transaction()
        cluster.wait_for_json(OBSERVER, "/v1/accounts/2")
        cluster.stop_processes(1, 2, 3)
        assert submit_transactions(cluster, OBSERVER, [payment], 3000)[0].outcome in ("pending", "HTTP 503")
        assert b"network.observers_file" in cluster.send_request(OBSERVER, "/v1/accounts/2").body
