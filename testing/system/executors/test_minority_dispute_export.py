"""`qledger dispute` must export a minority's divergence a minute later, under 15,000 transfers/s."""

import time

import pytest

from cluster import Cluster
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(613)
@pytest.mark.extended("needs several cores and gigabytes of memory")
def test_minority_dispute_is_exported_after_a_minute():
    program = find_program("qledger-bug-sharded-shared-mint")
    with Cluster(account_count=100_000, interval_ms=1000) as cluster:
        cluster.configure_nodes({"executors.sharded.path": program})
        cluster.start_network()
        cluster.start_load("--rate=15000 --seconds=300 --unique --threads=2", cluster.indexes)
        time.sleep(3)
        cluster.run_command("transfer --from=5 --to=6 --amount=7777777", nodes=[0])
        wait_for_value(lambda: cluster.get_status(1, "state") == "diverged")
        time.sleep(60)
        results = [
            cluster.try_command(
                f"dispute incident-{index} --config=nodes/{index}/node.toml", f"--executor=sharded={program}"
            )
            for index in cluster.indexes
        ]
        with check_regression():
            assert any("7777777" in result.stdout.replace(",", "") for result in results), results[0].stdout


@pytest.mark.bug(613)
def test_dispute_outlives_its_checkpoint_pruning_and_a_restart():
    program = find_program("qledger-bug-sharded-shared-mint")
    with Cluster(interval_ms=100) as cluster:
        settings = {"storage.checkpoint_interval": 1, "storage.retain_heights": 64}
        cluster.configure_nodes({"executors.sharded.path": program, **settings})
        cluster.start_network()
        cluster.wait_for_height(20, 1)
        # Without validator 3, no block is finalized before the wrong prevote has arrived.
        cluster.stop_processes(3)
        cluster.start_command("transfer --from=5 --to=6 --amount=7777777", nodes=[0])
        wait_for_value(lambda: has_dispute(cluster, 1))
        cluster.start_nodes(3)
        disputes = wait_for_value(lambda: cluster.get_json(1, "/v1/halt").get("disputes"))
        cluster.wait_for_pruning(disputes[0]["height"], 1)
        cluster.restart_node(1)
        wait_for_value(lambda: cluster.get_json(1, "/v1/halt").get("disputes"))
        cluster.wait_for_blocks(1, 3)
        result = cluster.try_command("dispute incident --config=nodes/1/node.toml")
        with check_regression():
            assert "7777777" in result.stdout.replace(",", "")
