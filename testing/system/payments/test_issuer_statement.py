"""The SDK's statement of the issuer must reconcile with its balances, as that of `qledger statement` does."""

import pytest

from cluster import Cluster
from cluster_clients import create_client
from regression import check_regression


@pytest.mark.bug(820)
def test_issuer_statement_reconciles():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=10")
        cluster.record_change("membership propose issuer 11")
        cluster.run_command("account join 12 --member=1")
        balance = cluster.get_balance(11)
        cluster.run_command("fund 12 --from=11 --amount=900")
        (entry,) = create_client(cluster).iterate_statement(11)
        # Unless the entry has an amount, a caller has only that of its receipt.
        amount = getattr(entry, "amount", entry.receipt.amount)
        with check_regression():
            assert entry.balance == balance + (amount if entry.direction == "credit" else -amount)
