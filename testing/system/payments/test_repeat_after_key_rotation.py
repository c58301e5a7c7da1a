"""A repeated sending command must show its first receipt, also after a key rotation."""

import pytest

from cluster import Cluster
from cluster_clients import open_account
from qledger import generate_reference
from regression import check_regression


@pytest.mark.bug(219)
def test_repeated_command_shows_its_receipt_after_a_rotation():
    with Cluster() as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        cluster.run_command("key generate new.key")
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},7,10\n{sender.id},8,20\n")
        command_lines = [
            f"{order} --key={sender.key_path.name} --reference={generate_reference()}"
            for order in [
                f"transfer --from={sender.id} --to=7 --amount=500",
                f"hold create --from={sender.id} --to=7 --amount=300",
                "group send legs.csv --total=30",
                f"account rotate-key {sender.id} --new-key=new.key",
            ]
        ]
        for command_line in command_lines:
            cluster.run_command(command_line)
        statuses = [cluster.try_command(command_line).returncode for command_line in command_lines]
        with check_regression():
            assert statuses == [0] * 4
