"""A spare is an observer: it follows the chain under the rules of trust of any node, and serves its blocks."""

import shutil

import pytest

from alert_monitor import AlertMonitor
from cluster import Cluster
from cluster_failover import NodePair, build_assign_command, start_pair
from cluster_operations import rotate_validator_key
from polling import poll_until, wait_for_value

PRUNING_SETTINGS = {"storage.checkpoint_interval": 4, "storage.retain_heights": 64}


def test_nodes_take_over_in_turn_after_rotations_moves_and_the_pruning_of_the_trusted_header() -> None:
    with Cluster(interval_ms=50) as cluster:
        pair = NodePair(cluster)
        cluster.configure_nodes(PRUNING_SETTINGS)
        cluster.start_network()
        cluster.wait_for_height(10, 1)
        cluster.configure_nodes({"trusted_header": cluster.run_command("header").split()[0]}, pair.spare)
        pair.start_spare()
        pair.assign_signer(pair.spare)
        cluster.wait_until_voting(pair.spare)
        for index in (1, 2, 3):
            rotate_validator_key(cluster, index)
            # The kernel selects the source address 127.0.0.1, so only the registry has the new address.
            address = cluster.reserve_address().replace("127.0.0.1", f"127.0.0.{10 + index}")
            command_line = f"membership rotate {index} --address={address} --output=move-{index}.json --operator-key"
            cluster.run_command(command_line, cluster.get_operator_key_path(index), nodes=[pair.spare])
            cluster.run_command(f"membership submit move-{index}.json --config=nodes/{pair.spare}/node.toml")
            cluster.mesh_addresses[index] = address
            cluster.restart_node(index)
            cluster.wait_until_voting(index)
        cluster.wait_for_pruning(cluster.get_height(1), 1, 2, 3)
        cluster.kill_processes(pair.spare)
        pair.assign_signer(pair.primary)
        cluster.wait_for_blocks(1, 5)
        pair.start_spare()
        cluster.kill_processes(pair.primary)
        pair.assign_signer(pair.spare)
        cluster.wait_for_blocks(1, 5)


@pytest.mark.parametrize(("is_pruned", "observation_duration_s"), [(False, 20), (True, 30)])
def test_spare_with_a_wrong_trusted_header_is_refused_and_never_votes(
    is_pruned: bool, observation_duration_s: int
) -> None:
    with Cluster(interval_ms=50) as cluster:
        pair = NodePair(cluster)
        cluster.configure_nodes(PRUNING_SETTINGS if is_pruned else {"storage.checkpoint_interval": 4})
        cluster.start_network()
        cluster.wait_for_pruning(8, *cluster.indexes) if is_pruned else cluster.wait_for_height(20, *cluster.indexes)
        cluster.configure_nodes({"trusted_header": f"8:{'ab' * 32}", "genesis_checkpoint_path": None}, pair.spare)
        cluster.start_nodes(pair.spare)
        wait_for_value(lambda: "no connected peer holds the trusted header" in cluster.read_log(pair.spare))
        assert cluster.get_metric(pair.spare, "spare_ready") == 0
        result = cluster.try_command(build_assign_command(pair.spare))
        assert (result.returncode, "the spare is not ready" in result.stderr, pair.count_assignments()) == (1, True, 0)
        cluster.run_command(build_assign_command(pair.spare), "--force")
        assert not poll_until(lambda: cluster.is_voting(pair.spare), observation_duration_s)
        pair.assign_signer(pair.primary)
        cluster.wait_for_blocks(1, 5)


def test_spare_that_no_validator_lists_is_refused_until_one_does() -> None:
    with Cluster(interval_ms=50) as cluster:
        pair = NodePair(cluster)
        paths = [cluster.get_node_directory(index) / "observers.txt" for index in cluster.indexes]
        observers = paths[0].read_text()
        for path in paths:
            path.write_text("")
        cluster.start_network()
        cluster.start_nodes(pair.spare)
        cluster.wait_for_height(30, 1)
        wait_for_value(lambda: "network.observers_file" in str(cluster.get_status(pair.spare, "problem")))
        assert "it is at height 0" in cluster.try_command(build_assign_command(pair.spare)).stderr
        paths[pair.primary].write_text(observers)
        pair.wait_until_spare(pair.spare)
        cluster.kill_processes(pair.primary)
        pair.assign_signer(pair.spare)
        cluster.wait_until_voting(pair.spare)
        assert "already assigned" in cluster.run_command(build_assign_command(pair.spare))


def test_chain_resumes_while_only_a_demoted_node_has_the_newest_blocks() -> None:
    with Cluster() as cluster:
        pair, lagging_validator, restored_validators = start_pair(cluster), 1, (2, 3)
        pair.assign_signer(pair.spare)
        cluster.wait_until_voting(pair.spare)
        cluster.stop_processes(*cluster.indexes)
        for index in restored_validators:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_nodes(*restored_validators)
        cluster.wait_for_blocks(pair.spare, 10)
        height = cluster.get_height(pair.spare)
        cluster.stop_processes(pair.spare, *restored_validators)
        for index in restored_validators:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: all(map(cluster.get_height, cluster.indexes)))
        cluster.run_command(build_assign_command(pair.primary), "--force")
        cluster.start_nodes(pair.spare)
        assert poll_until(lambda: cluster.get_height(lagging_validator) >= height + 5, 20)
        assert pair.count_assignments() == 2


def test_spare_alerts_only_on_a_halt_or_the_loss_of_its_signer() -> None:
    with Cluster() as cluster:
        pair = start_pair(cluster, 2)
        pair.assign_signer(pair.spare)
        cluster.wait_until_voting(pair.spare)
        wait_for_value(lambda: cluster.is_ready(pair.primary) and cluster.get_status(pair.primary, "problem") is None)
        wait_for_value(lambda: cluster.get_metric(pair.primary, "payment_ids_missing") == 0)
        cluster.indexes = range(pair.spare + 1)
        monitor = AlertMonitor(cluster)

        def list_alerts() -> set[str]:
            names = ("NotVoting", "SigningFailed", "Isolated", "Halted", "Stalled", "SpareNotReady")
            return {name for name in names if pair.primary in monitor.list_alerted_nodes(f"Qledger{name}")}

        assert poll_until(list_alerts, 3) == set()
        cluster.kill_processes(1, 3)
        wait_for_value(lambda: list_alerts() == {"Halted"})
        cluster.kill_processes(pair.signer_name)
        wait_for_value(lambda: "SpareNotReady" in list_alerts())
        wait_for_value(lambda: pair.spare in monitor.list_alerted_nodes("QledgerSigningFailed"))
        for index in (pair.primary, pair.spare):
            assert "its signer does not answer" in cluster.get_status(index, "problem")
