"""A creation time permits signing without a lookup if, and only if, it is 60 s after the legs' `unused_through`."""

import time
import uuid
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account
from qledger import Group, Leg, Settled, UnavailableError

CLOCK_MARGIN_MS = 60_000
UNKNOWN_STATUS = 3


def test_bug_1024_recent_group_is_signed_with_a_dead_node():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        # Both signers cache a header below the preparer's bound.
        signer = create_client(cluster, machine="sdk", timeout_s=8)
        assert isinstance(signer.send_payment(sender.key, sender.create_payment()), Settled)
        cluster.run_command("balance 1", machine="command")
        cluster.wait_for_blocks(0, 3)
        bound = cluster.get_height()
        for index in cluster.indexes:
            cluster.wait_for_json(index, f"/v1/blocks/{bound}")
        bound_time_ms = int(cluster.wait_for_json(0, f"/v1/blocks/{bound}")["time_ms"])
        created_at = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=bound_time_ms + CLOCK_MARGIN_MS)
        group = Group(uuid.uuid4(), [Leg(sender.id, 1, 5)], created_at=created_at)
        prepared = create_client(cluster).prepare_group(replace(group, created_at=None, unused_through=bound))
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},1,5\n")
        reference = f"--reference={uuid.uuid4()}"
        for name in "valid", "early":
            cluster.run_command(
                f"group prepare legs.csv --total=5 --output={name} {reference} --unused-through={bound}"
            )
        cluster.kill_processes(3)
        time.sleep(max(0, created_at.timestamp() + 0.1 - time.time()))

        def sign_file(name, creation_time):
            options = f"{reference} --created-at={creation_time.isoformat()} --key={sender.key_path.name}"
            command_line = f"group sign {name} --legs=legs.csv --timeout=8 {options}"
            return cluster.try_command(command_line, nodes=range(4), machine="command").returncode

        exit_status = sign_file("valid", created_at)
        print("exit status of `group sign`:", exit_status)
        [outcome] = signer.submit_transactions(signer.sign_group(sender.key, group, prepared))
        assert exit_status == 0 and isinstance(outcome, Settled)

        earlier_time = created_at - timedelta(milliseconds=1)
        assert sign_file("early", earlier_time) == UNKNOWN_STATUS
        group = replace(group, reference=uuid.uuid4())
        prepared = signer.prepare_group(replace(group, created_at=None, unused_through=bound))
        for lower_group in replace(group, created_at=earlier_time), replace(group, unused_through=bound - 1):
            with pytest.raises(UnavailableError):
                signer.sign_group(sender.key, lower_group, prepared)
