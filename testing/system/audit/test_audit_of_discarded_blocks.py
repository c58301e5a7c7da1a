"""`audit` reads the directory to which a restart has moved a node's discarded blocks (F9)."""

import pytest

from cluster import Cluster
from cluster_operations import build_fork
from cluster_restart import get_head, keep_branch


@pytest.mark.bug(3347)
def test_audit_passes_the_discarded_blocks() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.start_network()
        # The segment of the fork is copied whole, so a fork in the first 64 heights leaves a complete history.
        cluster.wait_for_height(70, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        build_fork(cluster, first_length=10, second_length=30)
        head = get_head(cluster, 3)
        keep_branch(cluster, 0)
        options = f"--wait=0 --trusted-header={head} --from-height={int(head.split(':')[0]) - 3}"
        result = cluster.try_command(f"audit nodes/3/data/discarded/1 {options}", nodes=(), machine="auditor")
        assert result.returncode == 0, result.stderr
