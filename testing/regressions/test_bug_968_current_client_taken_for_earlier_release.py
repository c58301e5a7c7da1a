"""Nodes must not take the submissions of the current Rust client for those of an earlier release."""

from cluster import Cluster
from proxies import is_submission, start_http_proxy


def test_bug_968_transfer_that_is_signed_before_the_upgrade_settles_after_it():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        balance, submissions = cluster.get_balance(2), []

        def upgrade_before_submission(path, body, forward):
            if is_submission(path, body) and not submissions:
                submissions.append(body)
                cluster.record_change("upgrade")
                cluster.wait_for_blocks(0, 3)
            return forward(0)

        url = start_http_proxy(cluster, upgrade_before_submission)
        status = cluster.try_command("transfer --from=1 --to=2 --amount=1 --timeout=50", nodes=[url]).returncode
        assert (status, cluster.get_balance(2)) == (0, balance + 1)
