"""A cross-check that cannot start or import must not count as a validator's warm one (C22)."""

import tomllib

import pytest

from cluster import Cluster
from cluster_operations import FAILING_IMPORT_SOURCE, wrap_tree_executor
from devnet_process import find_program
from polling import poll_until
from regression import check_regression


def configure_standing_swap(cluster: Cluster, index: int) -> None:
    command_line = f"swap standing --validator={index} --after-ms=1000 --operator-key"
    output = cluster.run_command(command_line, cluster.get_operator_key_path(index), nodes=[])
    table = tomllib.loads(output)["replica"]["standing_swap"]
    cluster.configure_nodes({f"replica.standing_swap.{key}": value for key, value in table.items()}, index)


def count_ready_executors(cluster: Cluster, index: int) -> int:
    return sum(executor["state"] == "ready" for executor in cluster.wait_for_json(index, "/v1/status")["executors"])


@pytest.mark.bug(1065, 1112)
@pytest.mark.parametrize("failing_step", ["handshake", "import"])
def test_standing_swaps_end_a_dispute_without_the_preferred_program(failing_step: str) -> None:
    with Cluster(validator_count=8) as cluster:
        flat_id, validators = cluster.genesis["implementations"].index("flat"), cluster.genesis["validators"]
        flat_indexes = [index for index in cluster.indexes if validators[index]["implementation"] == flat_id]
        # Two of these five validators prefer `tree` as their only cross-check.
        programs = {"flat": find_program("qledger-bug-flat-shared-mint"), "tree": "/bin/false"}
        for index in flat_indexes:
            cluster.configure_nodes({f"executors.{name}.path": path for name, path in programs.items()}, index)
            configure_standing_swap(cluster, index)
        if failing_step == "import":
            wrap_tree_executor(cluster, FAILING_IMPORT_SOURCE, flat_indexes)
        cluster.start_network()
        # Q1 then needs three of the other four.
        cluster.stop_processes(flat_indexes.pop())
        has_cross_checks = poll_until(
            lambda: {count_ready_executors(cluster, index) for index in flat_indexes} == {2}, 30
        )
        result = cluster.try_command("transfer --from=1 --to=2 --amount=7777777", nodes=flat_indexes)
        with check_regression():
            assert result.returncode == 0, result
            assert has_cross_checks
