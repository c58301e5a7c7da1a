"""After the fork procedure, a node that is a validator only on the abandoned branch must not supply that branch."""

import shutil

from cluster import Cluster
from cluster_operations import add_observer
from polling import poll_until, wait_for_value
from regression import check_regression

JOINER = 4


def test_bug_1009_emptied_validator_takes_no_blocks_from_a_joiner_of_the_abandoned_branch():
    with Cluster(interval_ms=200) as cluster:
        add_observer(cluster, JOINER)
        cluster.start_nodes(JOINER)
        cluster.start_network()
        cluster.wait_for_height(12, JOINER)
        cluster.run_command("key generate joiner-operator.key")
        cluster.run_command(
            "genesis entry --name=joiner --operator=joiner --operator-key=joiner-operator.key --output=entry.json",
            f"--network-name={cluster.genesis['network_name']}",
            f"--validator-key=nodes/{JOINER}/validator.key",
            f"--address={cluster.mesh_addresses[JOINER]}",
            "--stake=100",
            "--implementation=paged",
        )
        cluster.record_change("membership propose add entry.json")
        cluster.wait_for_blocks(JOINER, 20)
        cluster.stop_processes(JOINER)
        fork_height = cluster.get_height(0) + 10
        cluster.stop_processes(*range(4))

        # The kept branch starts at the genesis, and lists the joiner only as an observer.
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height}, JOINER)
        for index in range(4):
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_network()
        # With resolved_fork_height, validators do not sign at the genesis (F8).
        cluster.wait_for_height(2, *range(4))
        cluster.stop_processes(*range(4))
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height}, *range(4))
        cluster.start_network()
        cluster.wait_for_height(fork_height + 5, 1, timeout_s=120)
        cluster.start_nodes(JOINER)
        wait_for_value(lambda: cluster.get_height(JOINER))

        # Only the joiner runs, so every block that validator 3 commits is of the abandoned branch.
        cluster.stop_processes(*range(4))
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        with check_regression():
            assert not poll_until(lambda: cluster.get_height(3), 20)
