"""A paid order must not be reported as unpaid because a pruned node shows a later cancel of its reference."""

import json

import pytest

from cluster import Cluster
from cluster_clients import create_client, format_current_time, open_account, settle_transactions, wait_for_expiry
from qledger import Cancel, Cancelled, Payment, Transfer, generate_reference
from regression import check_regression


@pytest.mark.bug(214)
def test_later_cancel_does_not_hide_a_settlement():
    with Cluster("--max-lifetime-ms=8000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 32}, 3)
        cluster.start_network()
        sender, reference, created_at = open_account(cluster), generate_reference(), format_current_time()
        order = f"transfer --from={sender.id} --to=2 --amount=500 --key={sender.key_path.name}"
        order += f" --reference={reference} --created-at={created_at}"
        height = json.loads(cluster.run_command(f"{order} --json"))["height"]
        wait_for_expiry(cluster, 3)
        cluster.wait_for_pruning(height, 3)
        cancel = sender.sign_transaction(Cancel(), reference=reference, created_at=format_current_time())
        settle_transactions(cluster, 3, [cancel])

        nodes = [3, f"http://{cluster.reserve_address()}"]
        result = cluster.try_command(f"{order} --timeout=5", machine="b", nodes=nodes)
        payment = Payment(sender.id, reference, Transfer(2, 500), created_at=created_at)
        outcome = create_client(cluster, nodes, machine="c", timeout_s=5).send_payment(sender.key, payment)
        with check_regression():
            assert not isinstance(outcome, Cancelled)
            assert result.returncode != 1
