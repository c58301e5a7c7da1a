"""A repeated command pays nothing again if its `--created-at` or `--from` differs."""

import secrets

import pytest

from cluster import Cluster
from cluster_clients import format_current_time, wait_for_expiry
from polling import SETUP_TIMEOUT_S, wait_for_value
from regression import check_regression, mark_known_bug

RECIPIENT = 3


def read_recipient_balance(cluster: Cluster) -> int:
    cluster.wait_for_blocks(0, 1)
    return cluster.get_balance(RECIPIENT)


@pytest.mark.bug(3330)
@mark_known_bug(3330)
def test_retry_with_another_creation_time_pays_once() -> None:
    with Cluster("--max-lifetime-ms=5000", account_count=16) as cluster:

        def send_transfer(reference: str) -> bool:
            order_options = f"--reference={reference} --created-at={format_current_time()}"
            command_line = f"transfer --from=2 --to={RECIPIENT} --amount=9 {order_options} --timeout={SETUP_TIMEOUT_S}"
            return cluster.try_command(command_line).returncode == 0

        cluster.start_network()
        # On a loaded machine, an order can expire within the short lifetime.
        settled_reference = wait_for_value(lambda: send_transfer(reference := secrets.token_hex(16)) and reference)
        wait_for_expiry(cluster)
        expected_balance = read_recipient_balance(cluster)
        send_transfer(str(settled_reference))
        balance = read_recipient_balance(cluster)
        with check_regression():
            assert balance == expected_balance


@pytest.mark.bug(3331)
@mark_known_bug(3331)
def test_file_with_another_default_sender_is_paid_once() -> None:
    with Cluster(account_count=16) as cluster:
        cluster.start_network()
        (cluster.directory / "payroll.csv").write_text(f"id,to,amount\nrow-1,{RECIPIENT},10\n")
        batch_options = f"--batch-id=payroll-01 --created-at={format_current_time()} --total=10"
        command_line = f"pay payroll.csv {batch_options} --timeout={SETUP_TIMEOUT_S}"
        cluster.run_command(f"{command_line} --from=2")
        expected_balance = read_recipient_balance(cluster)
        cluster.try_command(f"{command_line} --from=4")
        balance = read_recipient_balance(cluster)
        with check_regression():
            assert balance == expected_balance
