"""A peer that was listed below the trusted header must not supply the state of another history (Y11)."""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import add_observer, override_address
from cluster_restart import restore_backups
from polling import poll_until
from proxies import TcpProxy
from regression import check_regression

OBSERVER = 4


@pytest.mark.bug(1022)
@pytest.mark.extended("takes about a minute")
def test_node_refuses_the_other_history():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[index], 0.4) for index in cluster.indexes]
        cluster.configure_nodes({"storage.checkpoint_interval": 8, "storage.retain_heights": 128}, *range(5))
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_pruning(1, *range(5))
        cluster.stop_processes(0)
        time.sleep(0.5)
        backup_height = cluster.get_height(1)
        cluster.stop_processes(1, 2, 3)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        cluster.wait_for_height(backup_height + 12, *range(5))
        cluster.run_command("transfer --from=1 --to=9 --amount=100")
        cluster.wait_for_blocks(OBSERVER, 1)
        cluster.configure_nodes({"trusted_header": cluster.run_command(f"header {backup_height + 12}")}, OBSERVER)
        cluster.stop_processes(OBSERVER)
        final_height = cluster.get_height(0)
        cluster.stop_processes(*cluster.indexes)
        shutil.rmtree(cluster.get_data_directory(OBSERVER) / "checkpoints")
        restore_backups(cluster, *cluster.indexes, is_rollback=True)
        for index in cluster.indexes:
            override_address(cluster, OBSERVER, index, proxies[index].address)

        cluster.start_nodes(1, 2, 3)
        cluster.wait_for_height(1, 1, 2, 3)
        # A partition interrupts the state sync from the peers whose tip is an ancestor of the trusted header.
        cluster.start_nodes(OBSERVER)
        # An observer that refuses these peers starts no state sync, so the timeout is no failure.
        poll_until(lambda: cluster.get_status(OBSERVER, "sync"), 15)
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.start_nodes(0)
        cluster.wait_for_pruning(final_height, *cluster.indexes)
        for proxy in proxies:
            proxy.set_refusing(False)
        has_synced = poll_until(lambda: cluster.get_height(OBSERVER) > final_height, 30)
        with check_regression():
            assert not has_synced, "the observer follows a history that lacks its trusted_header"
        assert cluster.get_status(OBSERVER, "height") is not None, "the observer does not answer"
