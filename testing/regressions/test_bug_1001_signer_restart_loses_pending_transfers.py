"""Accepted transfers must settle although a standby reconnects first to a restarted signer."""

import threading
import time

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import configure_remote_signer
from polling import wait_for_value
from qledger import Transfer

PRIMARY, STANDBY, RECIPIENT, RESTART_COUNT = 2, 4, 500, 10


def count_lost_transfers(cluster):
    signer_command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY, validator=PRIMARY)
    cluster.start_process("signer", *signer_command)
    cluster.start_network()
    nodes = [PRIMARY, STANDBY]
    cluster.start_nodes(STANDBY)
    sender, lost_count = create_genesis_sender(cluster, 14), 0

    def wait_for_voting_node():
        return wait_for_value(lambda: [node for node in nodes if cluster.is_voting(node)], 60)[0]

    for _ in range(RESTART_COUNT):
        entry_node = wait_for_voting_node()
        cluster.wait_for_blocks(entry_node, 10)
        height, initial_balance = cluster.get_height(), cluster.get_balance(RECIPIENT)
        outcomes, deadline = [], time.monotonic() + 2

        def submit_transfers(entry_node, height, outcomes, deadline):
            while time.monotonic() < deadline:
                transaction = sender.sign_transaction(height, Transfer(RECIPIENT, 1))
                outcomes.append(submit_transactions(cluster, entry_node, [transaction])[0].outcome)
                time.sleep(0.002)

        thread = threading.Thread(target=submit_transfers, args=(entry_node, height, outcomes, deadline))
        thread.start()
        time.sleep(1)
        cluster.stop_processes("signer")
        cluster.start_process("signer", *signer_command)
        thread.join()
        wait_for_voting_node()
        cluster.wait_for_blocks(0, 15)
        accepted_count = outcomes.count("pending") + outcomes.count("settled")
        if cluster.get_balance(RECIPIENT) - initial_balance < accepted_count:
            cluster.restart_node(entry_node)
            cluster.wait_for_blocks(0, 25)
        settled_count = cluster.get_balance(RECIPIENT) - initial_balance
        lost_count += accepted_count - settled_count
    return lost_count


@pytest.mark.extended("takes two minutes")
def test_bug_1001_signer_restart_loses_no_pending_transfer():
    with Cluster() as cluster:
        lost_count = count_lost_transfers(cluster)
        assert lost_count == 0
