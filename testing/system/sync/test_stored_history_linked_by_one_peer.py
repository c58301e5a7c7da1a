"""One peer with the whole history must suffice for a state sync of a node whose blocks precede a key rotation."""

import pytest

from cluster import Cluster
from cluster_operations import add_observer, rotate_validator_key
from polling import poll_until

OBSERVER = 4


@pytest.mark.bug(935)
def test_one_peer_links_the_stored_history_to_a_synced_state():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        add_observer(cluster, OBSERVER)
        # Only validator 1, with 20% of the stake, serves the observer.
        for index in (0, 2, 3):
            (cluster.get_node_directory(index) / "observers.txt").write_text("")
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_blocks(OBSERVER, 20)
        cluster.stop_processes(OBSERVER)
        rotate_validator_key(cluster, 0)
        cluster.wait_for_blocks(1, 450)
        cluster.configure_nodes({"trusted_header": cluster.run_command("header")}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        height, process = cluster.get_height(1), cluster.processes[OBSERVER]
        poll_until(lambda: process.poll() is not None or cluster.get_height(OBSERVER) > height, 90)
        assert cluster.get_height(OBSERVER) > height
        assert "installed the synced state" in cluster.read_log(OBSERVER)
