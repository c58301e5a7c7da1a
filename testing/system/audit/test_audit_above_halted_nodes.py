"""Listed nodes that have halted below the trusted header may be on another branch."""

import pytest

from cluster import Cluster
from cluster_restart import restore_backups, take_backups
from regression import check_regression

TRUSTED_HEIGHT = 300


@pytest.mark.bug(1121)
@pytest.mark.extended("builds two branches and waits for several timeouts")
@pytest.mark.parametrize("is_restarted", [False, True])
def test_audit_refuses_an_abandoned_branch_above_halted_nodes(is_restarted: bool) -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(0, 1, 2, 3)
        take_backups(cluster, 0, 1, 2)

        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=77")
        cluster.wait_for_height(TRUSTED_HEIGHT, 3)
        header = cluster.run_command("header")
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(3, 0, 1, 2)

        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(0, 1, 2)
        cluster.wait_for_blocks(1, 10)
        cluster.stop_processes(0)
        kept_height = cluster.get_height(1)
        assert kept_height < TRUSTED_HEIGHT
        if is_restarted:
            cluster.stop_processes(1, 2)
            cluster.start_nodes(1)
            cluster.wait_for_height(kept_height, 1)

        result = cluster.try_command(f"audit nodes/3/data --trusted-header={header}", nodes=[1, 2], machine="b")
        with check_regression():
            assert result.returncode == 1, result.stdout
            assert "is not confirmed as the network's" in result.stderr, result.stderr
