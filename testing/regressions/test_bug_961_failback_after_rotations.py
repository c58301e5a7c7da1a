"""A former primary that waits as a standby must be able to take the signer back after key rotations."""

import json

from cluster import Cluster
from cluster_operations import configure_remote_signer, rotate_validator_key
from polling import poll_until
from regression import check_regression

PRIMARY, STANDBY = 0, 4


def test_bug_961_former_primary_takes_over_after_rotations_and_pruning():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        cluster.wait_for_blocks(PRIMARY, 10)
        cluster.stop_processes(PRIMARY)
        cluster.wait_until_voting(STANDBY)
        cluster.start_nodes(PRIMARY)
        for index in (1, 2, 3):
            rotate_validator_key(cluster, index)
        cluster.wait_for_pruning(cluster.get_height(1), 1, 2, 3)
        cluster.kill_processes(STANDBY)
        process = cluster.processes[PRIMARY]
        poll_until(lambda: process.poll() is not None or cluster.get_status(PRIMARY, "is_voting"), 60)
        with check_regression():
            assert cluster.get_status(PRIMARY, "is_voting")
        (saved_path,) = cluster.get_data_directory(PRIMARY).glob("unconfirmed-*")
        assert list(saved_path.glob("blocks/*"))
        cluster.restart_node(PRIMARY)
        cluster.wait_for_blocks(1, 5)


def test_bug_961_validator_keeps_a_false_history_for_audits_but_does_not_serve_it():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "data_dir": "false-data"})
        cluster.start_network()
        receipt = json.loads(cluster.run_command("transfer --from=1 --to=2 --amount=777 --json", machine="false"))
        path = f"/v1/transactions/{receipt['id']}"
        header = cluster.run_command("header", machine="false").split()[0]
        header_height = int(header.split(":")[0])
        cluster.wait_for_height(header_height, 3)
        assert cluster.wait_for_json(3, path)["status"] == "settled"
        cluster.stop_processes(3)
        false_height = cluster.get_height(0) + 1
        cluster.stop_processes(0, 1, 2)

        # The same keys begin the true history, and are then replaced.
        cluster.configure_nodes({"data_dir": "data", "storage.retain_heights": 64})
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.wait_for_height(false_height, 0)
        rotate_validator_key(cluster, 0)
        cluster.wait_for_pruning(false_height, 0, 1, 2)

        cluster.configure_nodes({"data_dir": "false-data", "storage.retain_heights": None}, 3)
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)
        # The transfer is still valid, so the true history may include it later.
        assert (cluster.get_json(3, path).get("receipt") or {}).get("height") != receipt["height"]
        assert cluster.send_request(3, f"/v1/blocks/{receipt['height']}").status != 200
        (saved_path,) = cluster.get_node_directory(3).glob("false-data/unconfirmed-*")
        cluster.run_command(
            f"audit --executor=tree --trusted-header={header} --to-height={header_height}",
            saved_path,
            nodes=(),
            machine="auditor",
        )
