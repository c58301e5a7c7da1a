"""A rejected row must settle at most once, with d329190 on one machine and the current release on another."""

import json
from functools import partial

import pytest

from cluster import Cluster
from cluster_clients import open_account
from cluster_operations import get_earlier_program
from polling import wait_for_value
from proxies import LOOKUP_PATH, is_submission, start_http_proxy
from regression import check_regression


def hide_receipts(submissions, path, body, forward):
    """The pruning node 3 takes the submissions, because a lying node would skip its own entry lookup."""
    if is_submission(path, body):
        submissions.append(body)
    status, content = forward(3 if is_submission(path, body) else 0)
    if status == 200 and path.startswith(LOOKUP_PATH):
        payments = [item | {"receipt": None} for item in json.loads(content)["payments"]]
        content = json.dumps({"payments": payments}).encode()
    return status, content


@pytest.mark.extended("needs d329190")
def test_bug_112_mixed_releases_settle_one_generation():
    with Cluster("--rule-version=1", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 32}, 3)
        cluster.start_network()
        # d329190 reads only a genesis of rule version 1. The period of K26 ends 1,024 blocks after the upgrade.
        cluster.record_change("upgrade --rule-version=2 --max-lifetime-ms=8000")
        cluster.wait_for_blocks(0, 870)
        sender, balance = open_account(cluster, 1), cluster.get_balance(7)
        options = f"--batch-id=payroll-01 --total=1250 --key={sender.key_path.name} --timeout=15"
        for machine in "ab":
            (cluster.directory / f"{machine}.csv").write_text(f"from,to,amount\n{sender.id},7,1250\n")
        cluster.run_command(f"pay a.csv {options}", program=get_earlier_program(), expected_status=1)
        cluster.run_command(f"transfer --from=0 --to={sender.id} --amount=5000", machine="funder")
        # The rejection leaves the payment window of 160 blocks, and the history of node 3.
        height = cluster.get_height()
        cluster.wait_for_blocks(0, 162)
        wait_for_value(lambda: cluster.wait_for_json(3, f"/v1/accounts/0/payments/{'1' * 32}")["known_from"] > height)
        submissions = []
        nodes = [start_http_proxy(cluster, partial(hide_receipts, submissions)), f"http://{cluster.reserve_address()}"]
        cluster.try_command(f"pay b.csv {options}", machine="b", nodes=nodes)
        cluster.try_command(f"pay a.csv {options} --retry-rejected", program=get_earlier_program())
        with check_regression():
            assert cluster.get_balance(7) - balance <= 1250
            # An entry node's own index would mask the client's mistake.
            assert not submissions
