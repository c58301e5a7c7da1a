"""An unreadable block that no index run covers must not stop the lookups of other accounts."""

import shutil

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions
from polling import poll_until, wait_for_value
from process_faults import build_bad_sector_environment, flip_bit
from qledger import Transfer


@pytest.mark.bug(3370)
def test_lookups_continue_with_an_unindexed_unreadable_block() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.start_network()
        cluster.wait_for_height(128, 3)
        cluster.wait_for_pruning(64, 0, 1, 2)
        cluster.stop_processes(3)
        data_directory = cluster.get_data_directory(3)
        shutil.rmtree(data_directory / "index")
        block_path = data_directory / "blocks/000000000001.log"
        cluster.start_nodes(3, environment=build_bad_sector_environment(cluster.directory, block_path, 8192))
        cluster.wait_until_voting(3)
        block_paths = [f"/v1/blocks/{height}/receipts?min_height=1" for height in range(1, 65)]
        wait_for_value(lambda: any(cluster.send_request(3, path).status == 503 for path in block_paths))

        transaction = create_genesis_sender(cluster, 7).sign_transaction(Transfer(8, 1))
        settle_transactions(cluster, 0, [transaction])
        paths = [f"/v1/transactions/{transaction.id.hex()}", "/v1/accounts/7/statement"]
        paths.append(f"/v1/accounts/7/payments/{transaction.data[32:48].hex()}")

        def list_statuses() -> list[int]:
            return [cluster.send_request(3, path).status for path in paths]

        wait_for_value(lambda: list_statuses() == [200] * len(paths))
        # The search cannot exclude a payment in the unreadable block.
        assert cluster.send_request(3, f"/v1/accounts/7/payments/{'ab' * 16}").status == 503


@pytest.mark.bug(3370)
@pytest.mark.extended("has a real-time limit of 10 s")
def test_lookups_continue_with_a_damaged_run_and_an_unreadable_batch() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2, "storage.scrub_interval_ms": 500})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.start_network()
        old_height = settle_transactions(cluster, 0, create_genesis_sender(cluster, 5).sign_transfers(1000))
        cluster.wait_for_pruning(old_height, 0, 1, 2)
        cluster.stop_processes(3)
        data_directory = cluster.get_data_directory(3)
        runs = sorted(data_directory.glob("index/*.run"), key=lambda path: int(path.name.split("-")[0]))
        run_path = [path for path in runs if int(path.name.split("-")[0]) <= old_height][-1]
        flip_bit(run_path, 100)
        batch_path = data_directory / "batches/000000000000.log"
        cluster.start_nodes(3, environment=build_bad_sector_environment(cluster.directory, batch_path, 8192))
        cluster.wait_until_voting(3)
        wait_for_value(lambda: not run_path.exists())
        wait_for_value(lambda: cluster.send_request(3, f"/v1/blocks/{old_height}/receipts").status in (410, 503))

        transaction = create_genesis_sender(cluster, 7).sign_transaction(Transfer(8, 1))
        settle_transactions(cluster, 0, [transaction])
        paths = [f"/v1/transactions/{transaction.id.hex()}", "/v1/accounts/7/statement"]
        paths.append(f"/v1/accounts/7/payments/{transaction.data[32:48].hex()}")

        def list_statuses() -> list[int]:
            return [cluster.send_request(3, path).status for path in paths]

        assert poll_until(lambda: list_statuses() == [200] * len(paths), 10), list_statuses()
