"""A validator that was stopped during a rotation must not resubmit the cleared lane after it has executed."""

import signal

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import prepare_rotation
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

OWNER, HOLDER, BULK_SIZE = 3, 4, 4096
# The rotation is in one of the next two blocks, which hold at most 64 bulks each.
BULK_COUNT = 150


def submit_until_pending(cluster, transfers):
    """The node can answer a request with 429."""
    wait_for_value(lambda: all(row.outcome == "pending" for row in submit_transactions(cluster, OWNER, transfers)))


@pytest.mark.extended("needs several cores")
@mark_known_bug(1015)
@pytest.mark.parametrize("is_paused", [False, True], ids=["stopped", "paused"])
def test_bug_1015_returning_holder_resubmits_no_executed_transaction(is_paused):
    with Cluster(validator_count=5) as cluster:
        cluster.configure_nodes({"replica.max_timeout_ms": 20_000})
        # The quorum must need neither OWNER nor HOLDER.
        assignments = [(0, 40), (1, 25), (2, 25), (3, 5), (3, 5)]
        for validator, (implementation, stake) in zip(cluster.genesis["validators"], assignments, strict=True):
            validator.update(implementation=implementation, stake=stake)
        cluster.write_genesis()
        cluster.start_network()
        sender, balance, pending_count = open_account(cluster), cluster.get_balance(1), BULK_COUNT * BULK_SIZE
        prepare_rotation(cluster, OWNER)
        cluster.stop_processes(1, 2)
        for _ in range(BULK_COUNT):
            submit_until_pending(cluster, sender.sign_transfers(cluster.get_height(), BULK_SIZE))
        # A forward that times out is resubmitted, and then counts twice.
        wait_for_value(lambda: cluster.get_metric(HOLDER, "backlog_transactions") >= pending_count)
        if is_paused:
            cluster.signal_processes(signal.SIGSTOP, HOLDER)
        else:
            cluster.stop_processes(HOLDER)
        cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml --timeout=1", expected_status=3)
        cluster.start_nodes(1, 2)
        wait_for_value(lambda: cluster.get_balance(1) == balance + pending_count)
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") == 0)
        cluster.wait_for_blocks(0, 5)
        if is_paused:
            cluster.signal_processes(signal.SIGCONT, HOLDER)
        else:
            cluster.start_nodes(HOLDER)
        has_duplicates = poll_until(lambda: cluster.get_metric(0, "backlog_transactions") > 0, 15)
        cluster.wait_until_voting(HOLDER)
        with check_regression():
            assert not has_duplicates
