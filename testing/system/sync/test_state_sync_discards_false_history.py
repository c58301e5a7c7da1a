"""After a state sync, a node must not serve a false history that it stored earlier, also if its peers prune."""

import json
import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import add_observer, rotate_validator_key
from polling import wait_for_value
from regression import check_regression

OBSERVER = 4


def check_false_history(has_trusted_header):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.wait_for_height(300, 0)
        for index in cluster.indexes:
            rotate_validator_key(cluster, index)
        cluster.wait_for_height(480, 0)
        cluster.stop_processes(*cluster.indexes)

        # The former keys run a second network from the genesis, at the same addresses.
        cluster.configure_nodes({"key_path": "validator.key", "data_dir": "false-data"})
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        receipt = json.loads(cluster.run_command("transfer --from=1 --to=2 --amount=777 --json", machine="false"))
        cluster.wait_for_blocks(OBSERVER, 10)
        cluster.stop_processes(OBSERVER, *cluster.indexes)

        cluster.configure_nodes({"key_path": "next.key", "data_dir": "data"})
        cluster.start_network()
        cluster.wait_for_blocks(0, 40)
        seeds = [cluster.mesh_addresses[index] for index in cluster.indexes]
        header = cluster.run_command("header") if has_trusted_header else None
        cluster.configure_nodes({"trusted_header": header, "network.seeds": seeds}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.processes[OBSERVER].poll() is not None or cluster.is_ready(OBSERVER))
        time.sleep(10)
        with check_regression():
            assert cluster.get_json(OBSERVER, f"/v1/transactions/{receipt['id']}").get("status") != "settled"


@pytest.mark.bug(801)
def test_trusted_header_excludes_a_stored_false_history():
    check_false_history(has_trusted_header=True)


@pytest.mark.bug(801)
def test_state_sync_without_trusted_header_excludes_a_stored_false_history():
    check_false_history(has_trusted_header=False)


@pytest.mark.bug(801)
def test_joiner_starts_although_only_a_small_validator_has_the_blocks_of_former_keys():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 128}, 0, 1)
        cluster.start_network()
        cluster.wait_for_height(700, 0)
        rotate_validator_key(cluster, 0)
        cluster.wait_for_pruning(cluster.get_height(0), 0, 1)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        cluster.wait_for_blocks(3, 1)
        with check_regression():
            assert cluster.wait_for_json(3, "/v1/blocks/5") == cluster.wait_for_json(2, "/v1/blocks/5")
