"""No order from before a restart executes after it, whatever the discarded blocks held (F13)."""

from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster
from cluster_clients import (
    create_client,
    create_genesis_sender,
    format_current_time,
    settle_transactions,
    submit_transactions,
    wait_for_expiry,
)
from cluster_restart import keep_branch, read_incarnation, restart_chain, restore_backups, take_backups
from polling import wait_for_value
from process_faults import build_fixed_clock_environment
from qledger import Cancel, Expired, Transfer

GENESIS_BALANCE = 1_000_000_000


def test_order_from_before_a_restart_has_its_kept_receipt_or_expires() -> None:
    """The default lifetime is 5 minutes, so only the restart can expire these orders."""
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        sender = create_genesis_sender(cluster, 1)
        # One is kept, one is discarded, one has a discarded cancel, and one is not sent before the restart.
        payments = [sender.create_payment(Transfer(9, amount)) for amount in (1, 10, 100, 1000)]
        kept, discarded, *_ = transactions = [
            sender.sign_transaction(payment.action, reference=payment.reference) for payment in payments
        ]
        kept_height = settle_transactions(cluster, 0, [kept])
        cluster.wait_for_height(kept_height + 1, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        settle_transactions(cluster, 0, [discarded, sender.sign_transaction(Cancel(), reference=payments[2].reference)])
        cluster.wait_for_blocks(0, 10)
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        restart_chain(cluster, discards_heads=True)

        results = submit_transactions(cluster, 0, transactions, wait_ms=30_000)
        assert [result.outcome for result in results] == ["settled", "expired", "expired", "expired"]
        client = create_client(cluster)
        assert all(isinstance(client.find_outcome(payment), Expired) for payment in payments[1:])
        settle_transactions(cluster, 0, [sender.sign_transaction(Transfer(9, 10))])
        assert cluster.get_balance(9) == GENESIS_BALANCE + 11


@pytest.mark.bug(1910)
@pytest.mark.parametrize(
    ("restart_delay_ms", "lead_s"),
    [(5000, 5), pytest.param(None, 59, marks=pytest.mark.extended("waits for the default restart_delay_ms"))],
)
def test_restart_voids_an_order_that_was_ahead_of_its_discarded_cancel(
    restart_delay_ms: int | None, lead_s: int
) -> None:
    """The member's clock is `lead_s` ahead. Its cancelled order and the replacement must not both settle."""
    with Cluster(interval_ms=100) as cluster:
        cluster.configure_nodes({"replica.restart_delay_ms": restart_delay_ms})
        cluster.start_network()
        sender = create_genesis_sender(cluster, 1)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        cluster.wait_for_blocks(0, 2)
        created_at = datetime.now(UTC) + timedelta(seconds=lead_s)
        references = [sender.create_payment().reference for _ in range(2)]
        order, replacement = (
            sender.sign_transaction(Transfer(9, 777), reference=reference, created_at=created_at)
            for reference in references
        )
        cancel = sender.sign_transaction(Cancel(), reference=references[0], created_at=created_at)
        settle_transactions(cluster, 0, [cancel, replacement])
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        restart_chain(cluster, discards_heads=True)

        results = submit_transactions(cluster, 0, [order, replacement], wait_ms=30_000)
        assert [result.outcome for result in results] == ["expired", "expired"]
        assert cluster.get_balance(9) == GENESIS_BALANCE


@pytest.mark.parametrize("backup_age_days", [49, 50])
def test_restart_from_an_old_backup_voids_a_recent_order(backup_age_days: int) -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_height(2, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        environment = build_fixed_clock_environment(f"+{backup_age_days}d")
        cluster.start_nodes(*cluster.indexes, environment=environment)
        cluster.wait_until_voting(*cluster.indexes)
        cluster.wait_for_blocks(0, 2)
        created_at = datetime.now(UTC) + timedelta(days=backup_age_days)
        order = create_genesis_sender(cluster, 2).sign_transaction(created_at=created_at)
        assert submit_transactions(cluster, 0, [order], wait_ms=30_000)[0].outcome == "settled"
        cluster.wait_for_blocks(0, 10)
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes, environment=environment)
        restart_chain(cluster, discards_heads=True)
        result = submit_transactions(cluster, 0, [order], wait_ms=30_000)[0]
        assert result.outcome == "expired"


@pytest.mark.bug(1512)
def test_order_that_expired_on_the_discarded_branch_is_found_settled() -> None:
    """The member has replaced that order, and follows step 5 of docs/operating/recovery.md."""
    with Cluster("--max-lifetime-ms=10000", interval_ms=100) as cluster:
        cluster.start_network()
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, 0, 1, 2)
        cluster.start_network()
        first_order = f"--from=1 --reference={1:032} --created-at={format_current_time()}"
        cluster.run_command(f"transfer {first_order} --to=9 --amount=777", machine="lost")
        cluster.wait_for_blocks(3, 2)
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.start_nodes(0, 1, 2)
        wait_for_expiry(cluster)
        cluster.run_command(f"payment {first_order}", expected_status=1)
        second_order = f"--from=1 --reference={2:032} --created-at={format_current_time()}"
        cluster.run_command(f"transfer {second_order} --to=9 --amount=777")
        cluster.start_nodes(3)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in cluster.indexes))

        incarnation = read_incarnation(keep_branch(cluster, 3))
        assert "those that you had replaced" in cluster.run_command(f"restart accept {incarnation}")
        cluster.run_command(f"payment {first_order}")
        cluster.run_command(f"transfer {second_order} --to=9 --amount=777", expected_status=1)
        assert cluster.get_balance(9) == GENESIS_BALANCE + 777
