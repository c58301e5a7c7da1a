"""A cleared lane's transfers must settle although the new key reuses the sequence numbers of their batches."""

from cluster import Cluster
from cluster_clients import open_account, settle_transactions, submit_transactions
from cluster_operations import prepare_rotation
from polling import poll_until
from qledger import Transfer
from regression import check_regression

OWNER, BULK_SIZE = 3, 4096


def rotate_only_holder(cluster):
    """Rotate the key of OWNER while only it holds two bulks. Return the sender and account 1's expected balance."""
    cluster.start_network()
    sender, balance = open_account(cluster), cluster.get_balance(1)
    prepare_rotation(cluster, OWNER)
    cluster.stop_processes(0, 1, 2)
    for _ in range(2):
        results = submit_transactions(cluster, OWNER, sender.sign_transfers(cluster.get_height(OWNER), BULK_SIZE))
        assert {result.outcome for result in results} == {"pending"}
    cluster.stop_processes(OWNER)
    cluster.start_nodes(0, 1, 2)
    cluster.wait_until_voting(0, 1, 2)
    cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml")
    cluster.configure_nodes({"key_path": "next.key"}, OWNER)
    cluster.start_nodes(OWNER)
    cluster.wait_until_voting(OWNER)
    return sender, balance + 2 * BULK_SIZE


def test_bug_1012_deferred_copies_settle_although_the_new_key_seals_batches():
    # The batch log then forgets a retired batch within 7 s (128 heights).
    with Cluster(interval_ms=50) as cluster:
        sender, expected_balance = rotate_only_holder(cluster)
        end_height = cluster.get_height() + 100
        while (height := cluster.get_height()) < end_height:
            settle_transactions(cluster, OWNER, [sender.sign_transaction(height, Transfer(2, 1))])
        with check_regression():
            assert poll_until(lambda: cluster.get_balance(1) == expected_balance, 20)
