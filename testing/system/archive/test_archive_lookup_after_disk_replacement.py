"""After a disk replacement and the restore of its catalog, a ready node must answer for archived heights."""

import shutil

import pytest

from cluster import Cluster
from cluster_clients import open_account, settle_transactions
from cluster_operations import build_archive_settings, restore_widest_catalog
from polling import poll_until
from regression import check_regression


@pytest.mark.bug(323)
def test_replaced_disk_searches_its_archive():
    with Cluster(interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.configure_nodes(build_archive_settings(store, local_seconds=5), 3)
        cluster.start_network()
        sender = open_account(cluster)
        transaction = sender.sign_transaction()
        height = settle_transactions(cluster, 0, [transaction])
        cluster.wait_for_pruning(height + 200, *cluster.indexes)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        restore_widest_catalog(cluster, 3, store)
        cluster.configure_nodes({"storage.checkpoint_interval": None}, 3)
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)
        checks = {
            f"/v1/blocks/{height}": lambda body: "header" in body,
            f"/v1/transactions/{transaction.id.hex()}": lambda body: body.get("status") == "settled",
            f"/v1/accounts/{sender.id}/payments/{transaction.payment_id[1].hex()}": lambda body: body.get("receipt"),
            f"/v1/accounts/{sender.id}/statement": lambda body: len(body.get("entries", ())) == 2,
            f"/v1/accounts/{sender.id}/balance?height={height}": lambda body: "balance" in body,
        }

        def list_failed_paths():
            return [path for path, is_correct in checks.items() if not is_correct(cluster.get_json(3, path))]

        poll_until(lambda: not list_failed_paths(), 10)
        with check_regression():
            assert list_failed_paths() == []
