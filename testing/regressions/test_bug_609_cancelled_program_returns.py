"""A program of `swap --program` that an edit of `[executors.flat]` has ended must not return without that table."""

import shutil

from cluster import Cluster
from devnet_process import find_program
from regression import check_regression


def test_bug_609_ended_program_does_not_return():
    with Cluster() as cluster:
        cluster.start_network()
        released_path, hotfix_path = find_program("qledger-executor-flat"), cluster.directory / "bin/flat-hotfix"
        hotfix_path.parent.mkdir()
        shutil.copy(released_path, hotfix_path)
        cluster.run_command("swap --config=nodes/0/node.toml --program", hotfix_path)
        cluster.restart_node(0, {"executors.flat.path": released_path})
        hotfix_path.unlink()
        cluster.wait_until_voting(0)
        cluster.wait_for_blocks(1, 3)
        cluster.restart_node(0, {"executors.flat.path": None})
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 20)
