"""A node says when its chain's limits need more memory than it has."""

from cluster import Cluster
from polling import wait_for_value


def test_node_check_and_start_name_the_missing_memory():
    with Cluster() as cluster:
        # A cache of 1 PiB exceeds every machine.
        cluster.configure_nodes({"storage.block_cache_bytes": 1 << 50}, 0)
        window_limit = cluster.genesis["rules"]["window_limit"]
        expected = ["with 3 executors", "for 1000 accounts", f"for window_limit {window_limit}"]
        output = cluster.run_command("node check --config=nodes/0/node.toml")
        assert all(text in output for text in ["warning: the chain's limits need 10485", *expected]), output
        cluster.start_nodes(0)
        wait_for_value(lambda: all(text in cluster.read_log(0) for text in expected))
