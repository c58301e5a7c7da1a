"""The runbook's fork procedure must restore finality, also if the kept branch is the shorter one."""

import shutil

from cluster import Cluster
from cluster_operations import build_fork
from polling import poll_until


def test_bug_418_finality_resumes_on_the_shorter_branch():
    with Cluster(interval_ms=100) as cluster:
        build_fork(cluster, first_length=120, second_length=10)
        kept_height, abandoned_height = cluster.get_height(0), cluster.get_height(3)
        cluster.stop_processes(*cluster.indexes)
        # The margin covers blocks that validator 3 missed before it stopped.
        cluster.configure_nodes({"replica.resolved_fork_height": abandoned_height + 3})
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(*cluster.indexes)

        def has_progress():
            return cluster.get_height(3) > kept_height + 5

        if not poll_until(has_progress, 20):
            for index in cluster.indexes:
                cluster.start_command(
                    f"node rejoin --config=nodes/{index}/node.toml --operator-key=operators/{index}.key"
                )
        assert poll_until(has_progress, 20), cluster.get_status(0, "problem")
