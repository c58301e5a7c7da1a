"""A faulty cross-check must not keep a validator from swapping to a correct implementation.

Each case without a fault is the control of the other one.
"""

import pytest

from executor_faults import ExecutorFaultCluster
from regression import check_regression, mark_known_bug


def list_fault_cases(fault: str) -> list[object]:
    return [pytest.param("", id="no_fault"), pytest.param(fault, marks=mark_known_bug(1164))]


def start_network_with_fault(cluster: ExecutorFaultCluster, cross_check: str, fault: str, indexes: list[int]) -> None:
    cluster.install_proxies("flat", cross_check, indexes=indexes)
    cluster.set_fault(cross_check, fault)
    cluster.start_network()
    cluster.wait_for_blocks(0, 5)


@pytest.mark.parametrize("fault", list_fault_cases("crashed_commit"))
def test_bug_1164_standing_swap_selects_a_cross_check_that_commits(fault: str) -> None:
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
        with check_regression():
            assert primary["last_failure"] is None


@pytest.mark.parametrize("fault", list_fault_cases("hung_import"))
def test_bug_1164_standing_swap_does_not_wait_for_the_import_of_a_cross_check(fault: str) -> None:
    with ExecutorFaultCluster(validator_count=8) as cluster:
        flat_id, validators = cluster.genesis["implementations"].index("flat"), cluster.genesis["validators"]
        flat_indexes = [index for index in cluster.indexes if validators[index]["implementation"] == flat_id]
        cluster.enable_standing_swaps(after_ms=500)
        # Two of these five validators keep only `tree` warm.
        start_network_with_fault(cluster, "tree", fault, flat_indexes)
        # Q1 then needs three of the other four.
        cluster.stop_processes(flat_indexes.pop())
        cluster.set_fault("flat", "wrong_root")
        with check_regression():
            assert cluster.poll_for_blocks(0, 5, 30)


@pytest.mark.parametrize("fault", list_fault_cases("hung_execution"))
def test_bug_1164_swap_keeps_a_live_chain_finalizing(fault: str) -> None:
    with ExecutorFaultCluster() as cluster:
        start_network_with_fault(cluster, "tree", fault, [0])
        result = cluster.try_command("swap --from=flat --operator-key=operators/0.key")
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 20), f"the chain halted after swap exited with {result.returncode}"
