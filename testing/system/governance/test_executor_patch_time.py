"""Finality must resume within `RECOVERY_LIMIT_S` of the patch, also if the wrong result lacked only Q3."""

import time

import pytest

from cluster import Cluster, finish_command
from cluster_operations import has_dispute, wait_for_round
from devnet_process import find_program
from polling import wait_for_value

RECOVERY_LIMIT_S = 10
# The C15 extension reaches its maximum within this time.
HALT_DURATION_S = 90
CORRECT_INDEX = 1


@pytest.mark.extended("takes two minutes")
@pytest.mark.parametrize(
    "faulty_implementations",
    [
        pytest.param({0: "flat"}, id="no_collusion"),
        pytest.param({0: "flat", 2: "paged", 3: "tree"}, id="collusion"),
    ],
)
def test_finality_resumes_within_the_limit_after_a_patch(faulty_implementations):
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        for index, name in faulty_implementations.items():
            cluster.configure_nodes({f"executors.{name}.path": find_program(f"qledger-bug-{name}-shared-mint")}, index)
        cluster.start_network()
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777", nodes=[CORRECT_INDEX])
        wait_for_value(lambda: has_dispute(cluster, CORRECT_INDEX))
        halted_height = cluster.get_height(CORRECT_INDEX)
        time.sleep(HALT_DURATION_S)

        # The worst case is a patch just after the prevotes of a round.
        wait_for_round(cluster, CORRECT_INDEX, cluster.get_status(CORRECT_INDEX, "round") + 1)
        time.sleep(0.5)
        assert cluster.get_height(CORRECT_INDEX) == halted_height
        for index, name in faulty_implementations.items():
            cluster.configure_program(index, name, find_program(f"qledger-executor-{name}"))
        reloads = [
            cluster.start_command(f"node reload --config=nodes/{index}/node.toml") for index in faulty_implementations
        ]
        assert all(finish_command(reload).returncode == 0 for reload in reloads)
        patch_time = time.monotonic()
        cluster.wait_for_height(halted_height + 1, CORRECT_INDEX)
        recovery_s = time.monotonic() - patch_time
        print(f"recovery_s={recovery_s:.2f}")
        assert recovery_s <= RECOVERY_LIMIT_S
