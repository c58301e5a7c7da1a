"""`swap` must neither recommend nor accept a registered implementation for which the node has no program."""

import re

import pytest

from cluster import Cluster
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(808)
def test_recommended_swap_ends_the_halt():
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")}, 0)
        cluster.start_network()
        cluster.record_change("membership propose implementation fifth")
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777")
        wait_for_value(lambda: has_dispute(cluster, 1))
        swap = "swap --config=nodes/0/node.toml --operator-key=operators/0.key"
        match = re.search(r"Most diverse target: (--to [a-z0-9-]+)", cluster.run_command(f"{swap} --dry-run"))
        result = cluster.try_command(f"{swap} {match[1] if match else ''}")
        with check_regression():
            assert result.returncode == 0
            assert cluster.poll_for_blocks(1, 3, 20), match
            assert "cannot run fifth" in cluster.try_command(f"{swap} --to=fifth").stderr
            result = cluster.try_command("swap --validators=0 --to=fifth --operator-key=operators/0.key", nodes=[1])
            assert "no program for fifth" in result.stderr
