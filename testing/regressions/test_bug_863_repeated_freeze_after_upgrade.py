"""A freeze of one direction is the retry of the body with both flags that an earlier release signed for it."""

import uuid

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender
from qledger import Freeze, Mismatch, Payment, Settled
from test_bug_102_rule_version_3 import CUSTOMER, MEMBER, register_member


def test_bug_863_masked_freeze_repeats_a_freeze_with_both_flags():
    with Cluster() as cluster:
        cluster.start_network()
        register_member(cluster)
        reference, key = uuid.uuid4(), create_genesis_sender(cluster, MEMBER).key

        def send_freeze(**flags):
            return create_client(cluster).send_payment(key, Payment(MEMBER, reference, Freeze(CUSTOMER, **flags)))

        assert isinstance(send_freeze(debits=True, credits=False), Settled)
        cluster.run_command(f"account freeze {CUSTOMER} --from={MEMBER} --reference={reference} --only=debits")
        assert isinstance(send_freeze(debits=True, credits=None), Settled)
        assert isinstance(send_freeze(debits=None, credits=True), Mismatch)
