"""The fork procedure must keep a branch that only an observer stores (F5, F7)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import add_observer
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

OBSERVER = 4


@pytest.mark.extended("its fork depends on timing")
@pytest.mark.parametrize("omits_trusted_header", [False, pytest.param(True, marks=mark_known_bug(1019))])
def test_bug_1019_validators_follow_the_kept_branch(omits_trusted_header):
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=9 --amount=100")
        expected_balance = cluster.get_balance(9)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_blocks(OBSERVER, 10)
        kept_header = cluster.run_command(f"header {cluster.get_height(OBSERVER)}", nodes=[OBSERVER])
        cluster.stop_processes(OBSERVER)
        kept_height = cluster.get_height(0)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.start_network()
        cluster.wait_for_height(kept_height + 5, 0)
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in range(5)))

        # Steps 1 to 4 of the fork procedure in docs/halt-runbook.md.
        fork_height = max(map(cluster.get_height, cluster.indexes))
        cluster.stop_processes(*range(5))
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height}, *range(5))
        cluster.configure_nodes({"trusted_header": None if omits_trusted_header else kept_header})
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_nodes(OBSERVER, 1, 2, 3)
        poll_until(lambda: cluster.get_height(1), 5)
        cluster.start_nodes(0)
        cluster.wait_until_voting(*cluster.indexes)
        balance = cluster.get_balance(9)
        with check_regression():
            assert balance == expected_balance, f"{balance=}, expected {expected_balance}"
