"""`account_openings_per_hour` must limit an account's openings through all nodes together."""

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from polling import wait_for_value
from qledger import OpenAccount
from regression import check_regression, mark_known_bug


@pytest.mark.bug(883)
@mark_known_bug(883)
def test_simultaneous_openings_share_one_budget():
    with Cluster() as cluster:
        cluster.configure_nodes({"api.limits.account_openings_per_hour": 1})
        cluster.start_network()
        sender = create_genesis_sender(cluster, 5)
        openings = [sender.sign_transaction(OpenAccount(sender.key.public_key, amount)) for amount in (1, 2)]

        def submit_openings():
            return [submit_transactions(cluster, index, [openings[index]])[0].outcome for index in (0, 1)]

        # During a halt, neither node can see the receipt of the other's opening.
        cluster.stop_processes(2, 3)
        submit_openings()
        cluster.start_nodes(2, 3)
        outcomes = wait_for_value(lambda: "pending" not in (outcomes := submit_openings()) and outcomes)
        assert "settled" in outcomes
        with check_regression():
            assert outcomes.count("settled") == 1
