"""A dead listed node must not keep a group from being signed and settled."""

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account
from qledger import Group, Leg, Settled, generate_reference


@pytest.mark.bug(1024)
def test_recent_group_is_signed_with_a_dead_node():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        group, reference = Group(generate_reference(), [Leg(sender.id, 1, 5)]), f"--reference={generate_reference()}"
        prepared = create_client(cluster).prepare_group(group)
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},1,5\n")
        cluster.run_command(f"group prepare legs.csv --total=5 --output=group.json {reference}")
        # The quorum needs three implementations, so the chain continues.
        cluster.kill_processes(3)

        options = {"nodes": range(4), "machine": "command"}
        cluster.run_command(f"group sign group.json --legs=legs.csv {reference} --key", sender.key_path, **options)
        cluster.run_command("group submit group.json --timeout=8", **options)
        signer = create_client(cluster, machine="sdk", timeout_s=8)
        [outcome] = signer.submit_transactions(signer.sign_group(sender.key, group, prepared))
        assert isinstance(outcome, Settled)
