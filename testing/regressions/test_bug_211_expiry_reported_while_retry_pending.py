"""Sending expired bytes must not give exit status 1 while a retry of their order is pending."""

import signal
import time
import uuid

from cluster import Cluster
from cluster_clients import open_account, store_signed_transfer
from proxies import is_submission, start_http_proxy
from regression import check_regression


def test_bug_211_expired_bytes_are_not_final_beside_a_pending_retry():
    with Cluster("--max-lifetime-ms=8000", interval_ms=100) as cluster:
        cluster.start_network()
        sender, balances = open_account(cluster), {account: cluster.get_balance(account) for account in (2, 3)}
        key, group_reference = f"--key={sender.key_path.name}", f"--reference={uuid.uuid4()}"
        order = f"transfer --from={sender.id} --to=2 --amount=500 {key} --reference={uuid.uuid4()} --timeout=2"
        dropping_url = start_http_proxy(
            cluster, lambda path, body, forward: None if is_submission(path, body) else forward(0)
        )
        stored_path = store_signed_transfer(cluster, order, dropping_url)
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},3,500\n")

        def prepare_group(name):
            cluster.run_command(f"group prepare legs.csv {group_reference} --total=500 --output={name}")
            cluster.run_command(f"group sign {name} --legs=legs.csv {group_reference} {key}")

        prepare_group("first.json")
        cluster.wait_for_blocks(0, 90)
        prepare_group("second.json")
        cluster.signal_processes(signal.SIGSTOP, 2, 3)
        time.sleep(1)
        cluster.run_command(order, expected_status=3)
        cluster.run_command("group submit second.json --timeout=2", expected_status=3)
        results = {
            2: cluster.try_command("transfer --timeout=5 --resend", stored_path),
            3: cluster.try_command("group submit first.json --timeout=5"),
        }
        cluster.signal_processes(signal.SIGCONT, 2, 3)
        cluster.wait_for_blocks(0, 10)
        for account, result in results.items():
            with check_regression():
                assert result.returncode != 1 or cluster.get_balance(account) == balances[account]
