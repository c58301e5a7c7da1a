"""Exit status 1 must mean that no copy of the order can settle, also if a retry was sent during a halt."""

import signal
import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, store_signed_transfer, wait_for_expiry
from polling import SETUP_TIMEOUT_S
from proxies import is_submission, start_http_proxy
from qledger import generate_reference
from regression import check_regression


@pytest.mark.bug(211)
@pytest.mark.parametrize("has_expired", [True, False])
def test_expiry_is_reported_only_if_no_retry_can_settle(has_expired):
    """Without `has_expired`, the lifetime ends during the halt, in which the floor does not move."""
    # Without `has_expired`, the set-up must end within the lifetime, also on a loaded machine.
    lifetime_s = 8 if has_expired else 20
    with Cluster(f"--max-lifetime-ms={1000 * lifetime_s}", interval_ms=100) as cluster:
        cluster.start_network()
        sender, balances = open_account(cluster), {account: cluster.get_balance(account) for account in (2, 3)}
        key, group_reference = f"--key={sender.key_path.name}", f"--reference={generate_reference()}"
        order = f"transfer --from={sender.id} --to=2 --amount=500 {key} --reference={generate_reference()}"
        dropping_url = start_http_proxy(
            cluster, lambda path, body, forward: None if is_submission(path, body) else forward(0)
        )
        stored_path = store_signed_transfer(cluster, f"{order} --timeout=2", dropping_url)
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},3,500\n")

        def prepare_group(name):
            cluster.run_command(f"group prepare legs.csv {group_reference} --total=500 --output={name}")
            cluster.run_command(f"group sign {name} --legs=legs.csv {group_reference} {key}")

        prepare_group("first.json")
        if has_expired:
            wait_for_expiry(cluster)
        prepare_group("second.json")
        cluster.signal_processes(signal.SIGSTOP, 2, 3)
        time.sleep(1)
        # A retry has the creation time of its order, so it is pending only if that order has not expired.
        for command_line in (order, "group submit second.json"):
            timeout_s, status = (SETUP_TIMEOUT_S, 1) if has_expired else (2, 3)
            cluster.run_command(f"{command_line} --timeout={timeout_s}", expected_status=status)
        time.sleep(0 if has_expired else lifetime_s)
        results = {
            2: cluster.try_command("transfer --timeout=5 --resend", stored_path),
            3: cluster.try_command("group submit first.json --timeout=5"),
        }
        cluster.signal_processes(signal.SIGCONT, 2, 3)
        cluster.wait_for_blocks(0, 10)
        for account, result in results.items():
            with check_regression():
                assert result.returncode != 1 or cluster.get_balance(account) == balances[account]
                assert cluster.get_balance(account) - balances[account] <= (0 if has_expired else 500)
