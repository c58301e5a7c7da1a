"""A swap needs a healthy target, and only a build's own result contradicts it (SW4, SW8)."""

import shutil
import signal
import time

import pytest

from cluster import Cluster
from cluster_operations import FAILING_IMPORT_SOURCE, has_dispute, send_trace_transfer, wrap_tree_executor
from devnet_process import find_program
from executor_faults import ExecutorFaultCluster
from polling import wait_for_value

FLAT_ID, SHARDED_ID, PAGED_ID, TREE_ID = range(4)
SWAP_COMMAND = "swap --from=flat --operator-key=operators/0.key"
# It exceeds the round deadline, so a validator has sent both votes of the round.
ROUND_DURATION_S = 5


def list_contradicted(cluster: Cluster, index: int) -> list[int]:
    return list(cluster.wait_for_json(index, "/v1/halt")["contradicted_implementations"])


def wait_for_rounds(cluster: Cluster, round_count: int) -> None:
    expected_round = cluster.wait_for_json(0, "/v1/status")["round"] + round_count
    wait_for_value(lambda: (cluster.get_status(0, "round") or 0) >= expected_round)


def wait_for_disputed_round(cluster: Cluster, expected_voters: list[list[int]]) -> None:
    def list_voters() -> list[list[int]]:
        results = cluster.wait_for_json(0, "/v1/halt")["votes"]["results"]
        return sorted(sorted(result["validators"]) for result in results if result["result"])

    wait_for_value(lambda: list_voters() == expected_voters)
    wait_for_rounds(cluster, 2)


def try_swap(cluster: Cluster, index: int, target: str) -> bool:
    command_line = f"swap --config=nodes/{index}/node.toml --to={target} --operator-key"
    return cluster.try_command(command_line, cluster.get_operator_key_path(index)).returncode == 0


def start_network_with_fault(cluster: ExecutorFaultCluster, cross_check: str, fault: str, indexes: list[int]) -> None:
    cluster.install_proxies("flat", cross_check, indexes=indexes)
    cluster.set_fault(cross_check, fault)
    cluster.start_network()
    cluster.wait_for_blocks(0, 5)


def start_network_with_failing_cross_check(cluster: Cluster) -> None:
    wrap_tree_executor(cluster, FAILING_IMPORT_SOURCE, [0])
    cluster.start_network()
    wait_for_value(lambda: cluster.get_metric(0, "executor_failures_total") >= 4)
    cluster.wait_for_blocks(0, 5)


def test_contradiction_belongs_to_one_build() -> None:
    with Cluster() as cluster:
        faulty_path = find_program("qledger-bug-paged-zero-amount")
        cluster.configure_program(2, "paged", faulty_path)
        cluster.start_network()
        send_trace_transfer(cluster, 0, sender=1, recipient=2, amount=0)
        wait_for_value(lambda: cluster.get_status(2, "state") == "diverged")
        cluster.wait_for_blocks(0, 5)
        assert try_swap(cluster, 2, "sharded")
        cluster.wait_until_voting(2)
        cluster.wait_for_blocks(2, 10)
        for selection in ("--config=nodes/2/node.toml", "--validators=2"):
            result = cluster.try_command(f"swap {selection} --to=paged --operator-key=operators/2.key", nodes=[0])
            assert (result.returncode, "contradicted paged" in result.stderr) == (1, True), result
        cluster.replace_program(2, "paged", None)
        assert list_contradicted(cluster, 2) == []
        cluster.restart_node(2)
        cluster.wait_until_voting(2)
        cluster.replace_program(2, "paged", shutil.copy(faulty_path, cluster.directory / "renamed"))
        wait_for_value(lambda: list_contradicted(cluster, 2) == [PAGED_ID])


def test_wrong_result_with_q2_contradicts_the_replaced_primary() -> None:
    with ExecutorFaultCluster("--min-implementations=2") as cluster:
        cluster.install_proxies("flat", "sharded")
        for name in ("flat", "sharded"):
            cluster.set_fault(name, "wrong_root")
        cluster.start_nodes(*cluster.indexes)
        wait_for_disputed_round(cluster, [[0, 1], [2, 3]])
        wait_for_value(lambda: try_swap(cluster, 0, "tree"))
        cluster.wait_for_blocks(0, 10)
        assert FLAT_ID in list_contradicted(cluster, 0)
        assert SHARDED_ID in list_contradicted(cluster, 1)
        refusal = cluster.try_command("swap --config=nodes/0/node.toml --operator-key=operators/0.key --to=flat")
        assert (refusal.returncode, "a certificate has contradicted flat" in refusal.stderr) == (1, True), refusal


@pytest.mark.parametrize("has_q2_round", [True, False])
def test_implementation_that_the_certificate_omits_is_not_contradicted(has_q2_round: bool) -> None:
    with ExecutorFaultCluster() as cluster:
        cluster.install_proxies("flat")
        cluster.start_network()
        running_indexes = [1, 2] if has_q2_round else [2]
        if not has_q2_round:
            # Only paged and tree then vote against flat, and Q2 needs three implementations.
            cluster.stop_processes(1)
            cluster.wait_for_blocks(0, 2)
        # The fault must cause the halt. A halt by stopped nodes can leave a valid block, which flat executed before
        # the fault and which every later round proposes unchanged (C7).
        cluster.set_fault("flat", "wrong_root")
        wait_for_disputed_round(cluster, [[0], [*running_indexes, 3]])
        cluster.stop_processes(*running_indexes)
        wait_for_disputed_round(cluster, [[0], [3]])
        cluster.replace_program(0, "flat", find_program("qledger-executor-flat"))
        wait_for_rounds(cluster, 1)
        # The certificate must omit tree.
        cluster.signal_processes(signal.SIGSTOP, 3)
        cluster.start_nodes(1, 2)
        cluster.wait_for_height(cluster.get_height(0) + 3, 0)
        cluster.signal_processes(signal.SIGCONT, 3)
        cluster.wait_for_blocks(3, 10)
        assert list_contradicted(cluster, 0) == []


def test_patched_build_is_not_contradicted_after_another_validator_swaps() -> None:
    # Validators 0, 1, 5 and 6 run flat, with 15.5% of the stake each. A quorum needs two of them.
    with ExecutorFaultCluster(validator_count=7) as cluster:
        cluster.install_proxies("flat")
        # A later fault could hit a block that two flat validators finalize. The other two would then stop voting.
        cluster.set_fault("flat", "wrong_root")
        cluster.start_nodes(*cluster.indexes)
        wait_for_disputed_round(cluster, [[0, 1, 5, 6], [2, 3, 4]])
        halted_height = cluster.wait_for_json(0, "/v1/status")["height"]
        cluster.replace_program(0, "flat", find_program("qledger-executor-flat"))
        wait_for_value(lambda: try_swap(cluster, 1, "tree") or cluster.get_height(0) > halted_height)
        # Each of these blocks needs the vote of the patched build.
        cluster.wait_for_height(halted_height + 5, 0)
        assert FLAT_ID not in list_contradicted(cluster, 0)


@pytest.mark.parametrize("fault", ["", "crashed_commit"])
def test_standing_swap_selects_a_cross_check_that_commits(fault: str) -> None:
    with ExecutorFaultCluster() as cluster:
        # `paged` restarts within this time, because the dispute prevents the next commit.
        cluster.enable_standing_swaps(after_ms=3000)
        # Validator 0 keeps `paged` and `tree` warm, and a standing swap prefers `paged`.
        start_network_with_fault(cluster, "paged", fault, [0])
        cluster.set_fault("flat", "wrong_root")
        cluster.wait_for_blocks(1, 10)
        executors = cluster.wait_for_json(0, "/v1/status")["executors"]
        (primary,) = (executor for executor in executors if executor["is_primary"])
        assert primary["implementation"] != "flat"
        assert primary["last_failure"] is None


@pytest.mark.parametrize("fault", ["", "hung_import"])
def test_standing_swap_does_not_wait_for_the_import_of_a_cross_check(fault: str) -> None:
    with ExecutorFaultCluster(validator_count=8) as cluster:
        validators = cluster.genesis["validators"]
        flat_indexes = [index for index in cluster.indexes if validators[index]["implementation"] == FLAT_ID]
        cluster.enable_standing_swaps(after_ms=500)
        # Two of these five validators keep only `tree` warm.
        start_network_with_fault(cluster, "tree", fault, flat_indexes)
        # Q1 then needs three of the other four.
        cluster.stop_processes(flat_indexes.pop())
        cluster.set_fault("flat", "wrong_root")
        assert cluster.poll_for_blocks(0, 5, 30)


@pytest.mark.parametrize("fault", ["", "hung_execution", "hung_import"])
@pytest.mark.parametrize("nodes", [(0, 1), (1, 2)], ids=["own_node", "other_nodes"])
def test_default_swap_avoids_a_hung_cross_check(fault: str, nodes: tuple[int, int]) -> None:
    with ExecutorFaultCluster() as cluster:
        start_network_with_fault(cluster, "tree", fault, [0])
        cluster.run_command(SWAP_COMMAND, nodes=nodes)
        assert cluster.poll_for_blocks(1, 5, 20)
        assert not fault or cluster.get_status(0, "implementation") == "paged"


@pytest.mark.extended("waits for an import timeout of 30 s")
@pytest.mark.parametrize("nodes", [(1, 0), (1, 2)], ids=["own_node", "other_nodes"])
def test_default_swap_avoids_a_cross_check_that_restarted_after_an_import_timeout(nodes: tuple[int, int]) -> None:
    with ExecutorFaultCluster() as cluster:
        start_network_with_fault(cluster, "tree", "hung_import", [0])
        wait_for_value(lambda: cluster.get_metric(0, "executor_failures_total") >= 1)
        cluster.wait_for_blocks(0, 25)
        cluster.run_command(SWAP_COMMAND, nodes=nodes)
        assert cluster.poll_for_blocks(1, 5, 25)
        assert cluster.get_status(0, "implementation") == "paged"


@pytest.mark.parametrize(("target", "fault"), [("tree", "hung_import"), ("sharded", "hung_execution")])
def test_node_keeps_its_primary_while_the_named_target_hangs(target: str, fault: str) -> None:
    # Validator 0 keeps `tree` warm, and starts `sharded` only for the swap.
    with ExecutorFaultCluster() as cluster:
        # A round that fails for a slow cross-check is a dispute, in which the node applies a swap at once (SW8).
        cluster.configure_nodes({"replica.base_timeout_ms": 4000})
        start_network_with_fault(cluster, target, fault, [0])
        cluster.run_command(f"{SWAP_COMMAND} --to={target} --config=nodes/0/node.toml", expected_status=3)
        assert cluster.poll_for_blocks(1, 5, 20)
        assert cluster.get_status(0, "implementation") == "flat"


@pytest.mark.parametrize("options", ["", "--to=tree", "--to=tree --config=nodes/0/node.toml"])
def test_swap_refuses_a_cross_check_that_fails_each_import(options: str) -> None:
    with Cluster() as cluster:
        start_network_with_failing_cross_check(cluster)
        result = cluster.try_command(f"{SWAP_COMMAND} {options}")
        assert cluster.poll_for_blocks(1, 5, 20), f"the chain halted after swap exited with {result.returncode}"
        assert result.returncode == (1 if options else 0), result


def test_default_swap_ends_a_dispute_beside_a_failing_cross_check() -> None:
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        start_network_with_failing_cross_check(cluster)
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777")
        wait_for_value(lambda: has_dispute(cluster, 1))
        cluster.run_command(SWAP_COMMAND)
        assert cluster.poll_for_blocks(1, 5, 20)


def test_reload_makes_a_failing_cross_check_a_target_again() -> None:
    with Cluster() as cluster:
        start_network_with_failing_cross_check(cluster)
        cluster.replace_program(0, "tree", find_program("qledger-executor-tree"))
        cluster.run_command(f"{SWAP_COMMAND} --to=tree --config=nodes/0/node.toml")
        cluster.wait_for_blocks(1, 5)


@pytest.mark.parametrize("restarted_peers", [(), (2, 3)])
def test_announced_swap_survives_a_disk_loss(restarted_peers: tuple[int, ...]) -> None:
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(1, 3)
        # Without validator 0 no round ends, so no vote carries the declaration.
        cluster.stop_processes(0)
        time.sleep(ROUND_DURATION_S)
        command_line = "swap --validators=1 --to=tree --allow-no-quorum --operator-key"
        cluster.run_command(command_line, cluster.get_operator_key_path(1), nodes=[2])
        wait_for_value(lambda: all(cluster.wait_for_json(peer, "/v1/halt")["declarations"] for peer in (2, 3)))
        cluster.kill_processes(1)
        shutil.rmtree(cluster.get_data_directory(1))
        for peer in restarted_peers:
            cluster.restart_node(peer)
        cluster.start_nodes(1, 0)
        cluster.wait_until_voting(0, 1)
        cluster.wait_for_blocks(1, 10)
        assert cluster.get_status(1, "implementation") == "tree"
