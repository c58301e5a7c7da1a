"""A freeze of one direction is the retry of the body with both flags that an earlier release signed for it."""

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender
from qledger import Freeze, Mismatch, Payment, Settled, generate_reference

MEMBER, CUSTOMER = 10, 20


@pytest.mark.bug(863)
def test_masked_freeze_repeats_a_freeze_with_both_flags():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.record_change(f"membership propose member bank --account={MEMBER}")
        cluster.run_command(f"account join {CUSTOMER} --member=1")
        reference, key = generate_reference(), create_genesis_sender(cluster, MEMBER).key

        def send_freeze(**flags):
            payment = Payment(MEMBER, reference, Freeze(CUSTOMER, **flags))
            return create_client(cluster).send_payment(key, payment)

        assert isinstance(send_freeze(debits=True, credits=False), Settled)
        command_line = f"account freeze {CUSTOMER} --from={MEMBER} --only=debits --reference"
        for order_reference in reference, generate_reference():
            cluster.run_command(command_line, order_reference)
        assert isinstance(send_freeze(debits=True, credits=None), Settled)
        assert isinstance(send_freeze(debits=None, credits=True), Mismatch)
