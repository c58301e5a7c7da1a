"""A freeze of one direction is the retry of the body with both flags that an earlier release signed for it."""

import uuid
from datetime import UTC, datetime

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender, format_current_time
from qledger import Freeze, Mismatch, Payment, Settled
from test_bug_102_rule_version_3 import CUSTOMER, MEMBER, register_member


@pytest.mark.parametrize("rule_version", [2, 3])
def test_bug_863_masked_freeze_repeats_a_freeze_with_both_flags(rule_version):
    with Cluster(f"--rule-version={rule_version}") as cluster:
        cluster.start_network()
        register_member(cluster)
        reference, key = uuid.uuid4(), create_genesis_sender(cluster, MEMBER).key
        created_at, option = datetime.now(UTC), f"--created-at={format_current_time()}"

        def send_freeze(**flags):
            payment = Payment(MEMBER, reference, Freeze(CUSTOMER, **flags), created_at=created_at)
            return create_client(cluster).send_payment(key, payment)

        assert isinstance(send_freeze(debits=True, credits=False), Settled)
        command_line = f"account freeze {CUSTOMER} --from={MEMBER} --only=debits --reference"
        for options in ([], [option]):
            cluster.run_command(command_line, reference, *options)
        cluster.run_command(command_line, uuid.uuid4(), option, expected_status=3 if rule_version == 2 else 0)
        assert isinstance(send_freeze(debits=True, credits=None), Settled)
        assert isinstance(send_freeze(debits=None, credits=True), Mismatch)
