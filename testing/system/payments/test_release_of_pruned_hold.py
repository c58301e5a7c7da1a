"""A repeated post or void returns the first receipt, also when the nodes have pruned the hold's creation."""

import json

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account
from qledger import Post, Rejected, Settled, Void, generate_reference


@pytest.mark.bug(909)
def test_release_is_proved_without_its_hold():
    with Cluster("--max-lifetime-ms=8000", interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 16, "storage.retain_heights": 200})
        cluster.start_network()
        sender, reference = open_account(cluster), generate_reference()
        options = f"--from={sender.id} --key={sender.key_path} --json"
        cluster.run_command(f"hold create --to=2 --amount=300 --reference={reference} {options}")
        cluster.wait_for_pruning(cluster.get_height() + 1, 0, 1)
        client = create_client(cluster, [0, 1])
        late_post = client.sign_transaction(sender.key, sender.id, Post(reference, 250))

        post = f"hold post {reference} --amount=250 {options}"
        first_id = json.loads(cluster.run_command(post))["id"]
        repeat = cluster.try_command(post)
        outcomes = [
            client.submit_transaction(late_post),
            client.submit_transaction(client.sign_transaction(sender.key, sender.id, Post(reference, 250))),
            client.submit_transaction(client.sign_transaction(sender.key, sender.id, Void(reference))),
        ]
        assert (repeat.returncode, list(map(type, outcomes))) == (0, [Settled, Settled, Rejected]), repeat.stderr
        assert {json.loads(repeat.stdout)["id"], *(outcome.receipt.id.hex() for outcome in outcomes[:2])} == {first_id}
        cluster.run_command(f"hold void {reference} {options}", expected_status=1)
