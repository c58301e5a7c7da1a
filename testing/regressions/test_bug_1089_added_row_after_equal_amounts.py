"""The search before an added row must not test every transfer of another batch with the same sender and amount."""

from uuid import uuid4

import pytest

from cluster import Cluster, finish_command
from cluster_clients import create_client
from devnet_keys import GenesisAccountKey
from qledger import Payment, Settled, Transfer
from regression import check_regression, mark_known_bug

# The search prints a line after each 512 groups.
RECIPIENTS = range(50, 650)


def pay_batch(cluster, batch_id, recipients):
    (cluster.directory / f"{batch_id}.csv").write_text(
        "from,to,amount\n" + "".join(f"1,{to},10\n" for to in recipients)
    )
    line = f"pay {batch_id}.csv --batch-id={batch_id} --total={10 * len(recipients)}"
    result = finish_command(cluster.start_command(line))
    assert result.returncode == 0, result
    return result.stdout + result.stderr


@pytest.mark.parametrize("has_journal", [True, pytest.param(False, marks=mark_known_bug(1089))])
def test_bug_1089_search_skips_unrelated_transfers(has_journal):
    with Cluster("--rule-version=2", account_count=RECIPIENTS.stop) as cluster:
        cluster.start_network()
        pay_batch(cluster, "first", [5])
        if has_journal:
            pay_batch(cluster, "other", RECIPIENTS)
        else:
            payments = [Payment(1, uuid4(), Transfer(to, 10)) for to in RECIPIENTS]
            assert set(map(type, create_client(cluster).send_payments(GenesisAccountKey(1), payments))) == {Settled}
        output = pay_batch(cluster, "first", [5, 6])
        with check_regression():
            assert "similar transfers compared" not in output
