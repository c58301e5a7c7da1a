"""A correct implementation must not count as contradicted because the certificate after a patch omits it."""

import signal

import pytest

from devnet_process import find_program
from executor_faults import ExecutorFaultCluster
from polling import wait_for_value
from regression import check_regression, mark_known_bug

FLAT_ID = 0
TREE_ID = 3


def wait_for_rounds(cluster: ExecutorFaultCluster, round_count: int) -> None:
    expected_round = cluster.wait_for_json(0, "/v1/status")["round"] + round_count
    wait_for_value(lambda: (cluster.get_status(0, "round") or 0) >= expected_round)


def wait_for_disputed_round(cluster: ExecutorFaultCluster, expected_voters: list[list[int]]) -> None:
    def list_voters() -> list[list[int]]:
        results = cluster.wait_for_json(0, "/v1/halt")["votes"]["results"]
        return [sorted(result["validators"]) for result in results if result["result"]]

    wait_for_value(lambda: list_voters() == expected_voters)
    wait_for_rounds(cluster, 2)


@mark_known_bug(1026)
@pytest.mark.parametrize("has_q2_round", [True, False])
def test_bug_1026_correct_implementation_is_not_contradicted(has_q2_round: bool) -> None:
    with ExecutorFaultCluster() as cluster:
        cluster.install_proxies("flat")
        cluster.start_network()
        if has_q2_round:
            cluster.set_fault("flat", "wrong_root")
            wait_for_disputed_round(cluster, [[0], [1, 2, 3]])
        cluster.stop_processes(1, 2)
        cluster.set_fault("flat", "wrong_root")
        wait_for_disputed_round(cluster, [[0], [3]])
        swap = "swap --config=nodes/0/node.toml --operator-key=operators/0.key"
        cluster.run_command(f"{swap} --program", find_program("qledger-executor-flat"))
        wait_for_rounds(cluster, 1)
        # The certificate must omit tree.
        cluster.signal_processes(signal.SIGSTOP, 3)
        cluster.start_nodes(1, 2)
        cluster.wait_for_height(cluster.get_height(0) + 3, 0)
        cluster.signal_processes(signal.SIGCONT, 3)
        cluster.wait_for_blocks(3, 10)
        with check_regression():
            assert TREE_ID not in cluster.wait_for_json(0, "/v1/halt")["contradicted_implementations"]


@mark_known_bug(1026)
def test_bug_1026_patched_build_is_not_contradicted_after_another_validator_swaps() -> None:
    # Validators 0, 1, 5 and 6 run flat, with 15.5% of the stake each. A quorum needs two of them.
    patched_index, swapped_index = 0, 1
    with ExecutorFaultCluster(validator_count=7) as cluster:

        def try_swap(index: int, *arguments: object) -> bool:
            command_line = f"swap --config=nodes/{index}/node.toml --operator-key"
            return cluster.try_command(command_line, cluster.get_operator_key_path(index), *arguments).returncode == 0

        cluster.install_proxies("flat")
        # A later fault could hit a block that two flat validators finalize. The other two would then stop voting.
        cluster.set_fault("flat", "wrong_root")
        cluster.start_nodes(*cluster.indexes)
        wait_for_disputed_round(cluster, [[0, 1, 5, 6], [2, 3, 4]])
        halted_height = cluster.wait_for_json(patched_index, "/v1/status")["height"]
        wait_for_value(lambda: try_swap(patched_index, "--program", find_program("qledger-executor-flat")))
        wait_for_value(
            lambda: try_swap(swapped_index, "--to=tree") or cluster.get_height(patched_index) > halted_height
        )
        # Each of these blocks needs the vote of the patched build.
        cluster.wait_for_height(halted_height + 5, patched_index)
        with check_regression():
            assert FLAT_ID not in cluster.wait_for_json(patched_index, "/v1/halt")["contradicted_implementations"]
