"""After the fork procedure, emptied validators must sync the whole kept branch before they sign (F7, F8)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import add_observer, rotate_validator_key
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

HOLDER = 4
PRUNING_SETTINGS = {"storage.checkpoint_interval": 4, "storage.retain_heights": 64}


def keep_branch(cluster: Cluster, holder: int, has_trusted_header: bool = True) -> int:
    """Run the runbook's steps 1 to 4 without the start. Only `holder` keeps its data. Return the kept height."""
    emptied_indexes = [index for index in cluster.indexes if index != holder]
    cluster.stop_processes(*(index for index in emptied_indexes if index in cluster.processes))
    status = cluster.wait_for_json(holder, "/v1/status")
    cluster.stop_processes(holder)
    settings = {"replica.resolved_fork_height": status["height"] + 10}
    if has_trusted_header:
        settings["trusted_header"] = f"{status['height']}:{status['block_hash']}"
    cluster.configure_nodes(settings, holder, *emptied_indexes)
    for index in emptied_indexes:
        shutil.rmtree(cluster.get_data_directory(index))
    return int(status["height"])


def restart_with_kept_head(cluster: Cluster, holder: int) -> None:
    wait_for_value(lambda: "set trusted_header to its head" in cluster.read_log(1))
    cluster.wait_for_height(1, holder)
    status = cluster.wait_for_json(holder, "/v1/status")
    cluster.stop_processes(*cluster.indexes)
    cluster.configure_nodes({"trusted_header": f"{status['height']}:{status['block_hash']}"})
    cluster.start_nodes(*cluster.indexes)


def add_holder_as_validator(cluster: Cluster) -> None:
    cluster.run_command("key generate joiner-operator.key")
    cluster.run_command(
        "genesis entry --name=joiner --operator=joiner --operator-key=joiner-operator.key --output=entry.json",
        f"--network-name={cluster.genesis['network_name']}",
        f"--validator-key=nodes/{HOLDER}/validator.key",
        f"--address={cluster.mesh_addresses[HOLDER]}",
        "--stake=100",
        "--implementation=paged",
    )
    cluster.record_change("membership propose add entry.json")


@pytest.mark.parametrize("has_trusted_header", [True, False])
def test_bug_1030_validators_do_not_extend_a_prefix_of_the_kept_branch(has_trusted_header):
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, HOLDER)
        cluster.start_nodes(HOLDER)
        cluster.start_network()
        cluster.wait_for_height(5, HOLDER)
        cluster.stop_processes(0)
        cluster.copy_data_directory(0, cluster.directory / "prefix")
        cluster.start_nodes(0)
        cluster.wait_until_voting(0)
        wait_for_value(lambda: cluster.get_status(HOLDER, "state") == "live")
        add_holder_as_validator(cluster)
        cluster.run_command("transfer --from=1 --to=9 --amount=100")
        expected_balance = cluster.get_balance(9)
        cluster.wait_for_height(cluster.get_height(0) + 3, HOLDER)
        kept_height = keep_branch(cluster, HOLDER, has_trusted_header)

        # The state after a crash of HOLDER during the sync: validator 0 has only blocks from before the join.
        shutil.copytree(cluster.directory / "prefix", cluster.get_data_directory(0))
        cluster.start_nodes(*cluster.indexes)
        poll_until(lambda: cluster.get_height(0) > kept_height, 15)
        cluster.start_nodes(HOLDER)
        if not has_trusted_header:
            assert cluster.get_height(0) < kept_height, "the validators extended the prefix"
            restart_with_kept_head(cluster, HOLDER)
        cluster.wait_for_height(kept_height + 15, *cluster.indexes)
        balance = cluster.get_balance(9)
        with check_regression():
            assert balance == expected_balance
        cluster.wait_for_height(kept_height + 15, HOLDER)


def test_bug_1030_no_intact_record_restart_or_rejoin_lets_validators_extend_a_prefix():
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, HOLDER)
        cluster.start_nodes(HOLDER)
        cluster.start_network()
        cluster.wait_for_height(10, HOLDER, 3)
        cluster.stop_processes(3)
        cluster.wait_for_blocks(0, 3)
        cluster.run_command("transfer --from=1 --to=9 --amount=100")
        expected_balance = cluster.get_balance(9)
        cluster.wait_for_height(cluster.get_height(0) + 3, HOLDER)
        cluster.stop_processes(0, 1, 2, HOLDER)
        cluster.start_nodes(3)
        prefix_height = wait_for_value(lambda: cluster.get_height(3))
        prefix_header = f"{prefix_height}:{cluster.get_status(3, 'block_hash')}"

        # The emptied validators sync the prefix of validator 3, which exceeds `resolved_fork_height`, one at a time.
        for index in range(3):
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.configure_nodes({"replica.resolved_fork_height": 5, "trusted_header": prefix_header}, index)
            cluster.start_nodes(index)
            cluster.wait_for_height(prefix_height, index)
            cluster.stop_processes(index)
        cluster.configure_nodes({"trusted_header": None})
        cluster.start_nodes(0, 1, 2)
        cluster.wait_for_height(prefix_height, 0, 1, 2)
        for index in range(3):
            cluster.start_command(f"node rejoin --config=nodes/{index}/node.toml --operator-key=operators/{index}.key")
        assert not poll_until(lambda: cluster.get_height(0) > prefix_height + 1, 15), "they extended the prefix"

        cluster.start_nodes(HOLDER)
        restart_with_kept_head(cluster, HOLDER)
        cluster.wait_until_voting(*cluster.indexes)
        assert cluster.get_balance(9) == expected_balance


def pay_and_keep_branch(cluster: Cluster) -> tuple[int, int]:
    """Return the kept height and the balance of account 9, after a payment to it."""
    cluster.run_command("transfer --from=1 --to=9 --amount=100")
    expected_balance = cluster.get_balance(9)
    cluster.wait_for_height(cluster.get_height(0) + 3, HOLDER)
    return keep_branch(cluster, HOLDER), expected_balance


def test_bug_1030_validators_do_not_extend_an_earlier_trusted_header():
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, HOLDER)
        cluster.start_nodes(HOLDER)
        cluster.start_network()
        cluster.wait_for_height(5, 0, HOLDER)
        earlier_header = cluster.run_command("header 5")
        kept_height, expected_balance = pay_and_keep_branch(cluster)
        cluster.configure_nodes({"trusted_header": earlier_header})
        cluster.start_nodes(HOLDER, *cluster.indexes)
        has_resumed = poll_until(lambda: cluster.get_height(0) > kept_height + 15, 30)
        with check_regression():
            assert not has_resumed or cluster.get_balance(9) == expected_balance

        cluster.stop_processes(HOLDER, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        assert not poll_until(lambda: cluster.get_height(0) > 5, 8), "a restart without HOLDER extended the header"
        cluster.start_nodes(HOLDER)
        restart_with_kept_head(cluster, HOLDER)
        cluster.wait_for_height(kept_height + 15, *cluster.indexes)
        assert cluster.get_balance(9) == expected_balance


@mark_known_bug(1030)
def test_bug_1030_validators_do_not_extend_an_earlier_trusted_header_while_the_holder_is_down():
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, HOLDER)
        cluster.start_nodes(HOLDER)
        cluster.start_network()
        cluster.wait_for_height(5, 0, HOLDER)
        cluster.stop_processes(0, 1, 2, 3)
        cluster.start_nodes(0)
        prefix_height = wait_for_value(lambda: cluster.get_height(0))
        earlier_header = f"{prefix_height}:{cluster.get_status(0, 'block_hash')}"
        cluster.stop_processes(0)
        cluster.copy_data_directory(0, cluster.directory / "prefix")
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_until_voting(*cluster.indexes)
        kept_height, expected_balance = pay_and_keep_branch(cluster)
        cluster.configure_nodes({"trusted_header": earlier_header})
        shutil.copytree(cluster.directory / "prefix", cluster.get_data_directory(0))
        cluster.start_nodes(*cluster.indexes)
        has_resumed = poll_until(lambda: cluster.get_height(0) > kept_height + 15, 30)
        with check_regression():
            assert not has_resumed or cluster.get_balance(9) == expected_balance


@pytest.mark.parametrize("is_pruned", [False, True])
def test_bug_1030_rotated_validator_supplies_the_branch_of_the_trusted_header(is_pruned):
    with Cluster(interval_ms=50) as cluster:
        if is_pruned:
            cluster.configure_nodes(PRUNING_SETTINGS)
        cluster.start_network()
        rotate_validator_key(cluster, 3)
        if is_pruned:
            cluster.wait_for_pruning(1, 3)
        kept_height = keep_branch(cluster, 3)
        cluster.start_nodes(*cluster.indexes)
        assert poll_until(lambda: min(map(cluster.get_height, cluster.indexes)) > kept_height + 15, 60)


def test_bug_1031_pruned_observer_supplies_the_branch_of_the_trusted_header():
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, HOLDER)
        cluster.configure_nodes(PRUNING_SETTINGS, HOLDER)
        cluster.start_nodes(HOLDER)
        cluster.start_network()
        cluster.wait_for_height(5, HOLDER)
        cluster.wait_for_pruning(1, HOLDER)
        kept_height = keep_branch(cluster, HOLDER)
        cluster.start_nodes(HOLDER, *cluster.indexes)
        assert poll_until(lambda: min(map(cluster.get_height, cluster.indexes)) >= kept_height, 20)
        cluster.wait_for_height(kept_height + 15, HOLDER, *cluster.indexes)


@pytest.mark.extended("takes about a minute")
@mark_known_bug(1048)
def test_bug_1048_finality_resumes_with_a_pruned_observer_and_a_lagging_validator():
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, HOLDER)
        cluster.configure_nodes(PRUNING_SETTINGS, HOLDER, *cluster.indexes)
        cluster.start_nodes(HOLDER)
        cluster.start_network()
        cluster.wait_for_height(5, HOLDER)
        cluster.wait_for_pruning(1, HOLDER, 3)
        cluster.stop_processes(3)
        cluster.copy_data_directory(3, cluster.directory / "prefix")
        # The lag exceeds `retain_heights`, so HOLDER prunes the head of validator 3.
        cluster.wait_for_blocks(HOLDER, 250)
        kept_height = keep_branch(cluster, HOLDER)

        # Validator 3 is on the kept branch, so the runbook's step 4 does not empty its data directory.
        shutil.copytree(cluster.directory / "prefix", cluster.get_data_directory(3))
        cluster.start_nodes(HOLDER, *cluster.indexes)
        cluster.wait_for_height(kept_height, HOLDER)
        poll_until(lambda: min(map(cluster.get_height, cluster.indexes)) > kept_height + 15, 30)
        heights = [cluster.get_height(index) for index in cluster.indexes]
        with check_regression():
            assert min(heights) > kept_height + 15, f"heights={heights}, kept_height={kept_height}"
