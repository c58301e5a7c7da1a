"""Under the newest rules, a freeze of one direction keeps the other, also when it is repeated or races."""

from dataclasses import replace

import pytest

from cluster import Cluster, finish_command
from cluster_clients import create_client, create_genesis_sender
from qledger import Freeze, Mismatch, Settled, generate_reference

MEMBER, CUSTOMER = 10, 20
TARGET = f"{CUSTOMER} --from={MEMBER}"
STEPS = [
    ("freeze", (True, True)),
    ("freeze --only credits", (True, True)),
    ("unfreeze --only debits", (False, True)),
    ("freeze --only debits", (True, True)),
    ("unfreeze --only credits", (True, False)),
    ("unfreeze", (False, False)),
    ("unfreeze --only debits", (False, False)),
]


@pytest.mark.bug(115)
def test_each_change_of_one_direction_keeps_the_other():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.record_change(f"membership propose member bank --account={MEMBER}")
        cluster.run_command(f"account join {CUSTOMER} --member=1")
        member, client = create_genesis_sender(cluster, MEMBER), create_client(cluster)

        def get_flags():
            account = client.get_account(CUSTOMER)
            return account.are_debits_frozen, account.are_credits_frozen

        for command, expected in STEPS:
            cluster.run_command(f"account {command} {TARGET}")
            assert get_flags() == expected, command

        for _ in range(3):
            processes = [
                cluster.start_command(f"account freeze {TARGET} --only={name}") for name in ("debits", "credits")
            ]
            assert [finish_command(process).returncode for process in processes] == [0, 0]
            assert get_flags() == (True, True)
            cluster.run_command(f"account unfreeze {TARGET}")

        # A retry returns the first result after the state has changed, and the other direction is another order.
        command = f"account freeze {TARGET} --json --reference={generate_reference()}"
        payment = member.create_payment(Freeze(CUSTOMER, debits=None))
        output, outcome = cluster.run_command(f"{command} --only=credits"), client.send_payment(member.key, payment)
        assert isinstance(outcome, Settled)
        cluster.run_command(f"account unfreeze {TARGET}")
        assert cluster.run_command(f"{command} --only=credits") == output
        assert client.send_payment(member.key, payment) == outcome
        cluster.run_command(f"{command} --only=debits", expected_status=5)
        other_payment = replace(payment, action=Freeze(CUSTOMER, None, False))
        assert client.send_payment(member.key, other_payment) == Mismatch(outcome.receipt)
        assert get_flags() == (False, False)

        # A body that was signed before another freeze does not lift it.
        delayed = member.sign_transaction(Freeze(CUSTOMER, debits=None))
        assert "frozen, credits unchanged" in cluster.run_command(f"account freeze {TARGET} --only=debits")
        assert client.submit_transaction(delayed).receipt.operation == "freeze_credits"
        assert get_flags() == (True, True)
        for executor in ("flat", "sharded", "paged", "tree"):
            cluster.run_command(f"audit nodes/0/data --executor={executor}")
