"""The refusal of an earlier `trusted_header` must survive a failover to the validator's standby (F8)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import add_observer, configure_remote_signer
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug
from test_bug_1030_1031_sources_of_the_kept_branch import HOLDER, pay_and_keep_branch
from test_bug_1152_1153_blocks_above_trusted_header import REFUSAL_WARNING

PRIMARY, STANDBY = 1, 5


@pytest.mark.extended("takes about a minute")
@mark_known_bug(1174)
def test_bug_1174_validators_do_not_extend_a_refused_header_after_a_failover() -> None:
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, HOLDER)
        cluster.configure_nodes({}, STANDBY)
        shutil.copy(cluster.get_node_directory(PRIMARY) / "observers.txt", cluster.get_node_directory(STANDBY))
        for index in (0, 2, 3):
            (cluster.get_node_directory(index) / "observers.txt").write_text("")
        command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY, validator=PRIMARY)
        cluster.start_process("signer", *command)
        cluster.start_nodes(HOLDER)
        cluster.start_network()
        cluster.wait_for_height(5, 0, HOLDER)
        earlier_header = cluster.run_command("header 5")
        kept_height, expected_balance = pay_and_keep_branch(cluster)
        cluster.stop_processes("signer")
        shutil.rmtree(cluster.directory / "signer-data1")
        settings = {"trusted_header": earlier_header, "replica.resolved_fork_height": kept_height + 10}
        cluster.configure_nodes(settings, STANDBY, *cluster.indexes)
        cluster.start_process("signer", *command)
        cluster.start_nodes(HOLDER, *cluster.indexes)
        cluster.wait_for_height(5, *cluster.indexes)
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: REFUSAL_WARNING in cluster.read_log(PRIMARY))
        assert not poll_until(lambda: cluster.get_height(0) > 5, 8), "the header was extended before the failover"
        cluster.stop_processes(PRIMARY)
        has_resumed = poll_until(lambda: cluster.get_height(0) > kept_height + 5, 30)
        with check_regression():
            assert not has_resumed or cluster.get_balance(9) == expected_balance
