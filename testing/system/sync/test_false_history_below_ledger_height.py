"""A state sync must not keep a false history that lacks the block at the height of the ledger or of the state."""

import json
import shutil

import pytest

from cluster import Cluster
from cluster_operations import add_observer, rotate_validator_key
from polling import poll_until, wait_for_value
from regression import check_regression

OBSERVER = 4


def store_false_history(cluster):
    """The former keys run a second network, and the observer loses its newest segment. Return a false receipt."""
    cluster.configure_nodes({"key_path": "validator.key", "data_dir": "false-data", "storage.retain_heights": None})
    cluster.start_nodes(OBSERVER)
    cluster.start_network()
    receipt = json.loads(cluster.run_command("transfer --from=1 --to=2 --amount=777 --json", machine="false"))
    cluster.wait_for_height((receipt["height"] + 63) // 64 * 64 + 36, OBSERVER)
    cluster.stop_processes(OBSERVER, *cluster.indexes)
    max(cluster.get_data_directory(OBSERVER).glob("blocks/*.open")).unlink()
    return receipt


def store_longer_false_history(cluster):
    """The observer keeps no checkpoint, and only blocks on both sides of the true height. Return a false receipt."""
    cluster.configure_nodes({"key_path": "validator.key", "data_dir": "false-data", "storage.retain_heights": None})
    cluster.configure_nodes({"storage.retain_heights": None}, OBSERVER)
    cluster.start_nodes(OBSERVER)
    cluster.start_network()
    cluster.wait_for_height(70, OBSERVER)
    receipt = json.loads(cluster.run_command("transfer --from=1 --to=2 --amount=777 --json", machine="false"))
    cluster.wait_for_height(1100, OBSERVER)
    cluster.stop_processes(OBSERVER, *cluster.indexes)
    for path in cluster.get_data_directory(OBSERVER).glob("blocks/*.log"):
        if int(path.stem) not in (65, 129) and int(path.stem) < 1000:
            path.unlink()
    shutil.rmtree(cluster.get_data_directory(OBSERVER) / "checkpoints")
    return receipt


@pytest.mark.bug(877)
@pytest.mark.extended("needs idle cores, so that the observer stops within one segment")
def test_state_sync_excludes_a_false_history_below_the_ledger_height():
    check_false_history(store_false_history)


@pytest.mark.bug(888)
@pytest.mark.extended("takes two minutes")
def test_state_sync_excludes_a_false_history_that_ends_above_its_state():
    check_false_history(store_longer_false_history)


def check_false_history(store_history):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"storage.checkpoint_interval": 1}, OBSERVER)
        cluster.start_network()
        # A false height above the first rotation would be detected as a conflict (Y12).
        cluster.wait_for_height(200, 0)
        for index in cluster.indexes:
            rotate_validator_key(cluster, index)
        cluster.wait_for_height(480, 0)
        cluster.stop_processes(*cluster.indexes)
        path = f"/v1/transactions/{store_history(cluster)['id']}"

        cluster.configure_nodes({"key_path": "next.key", "data_dir": "data", "storage.retain_heights": 128})
        cluster.start_network()
        cluster.wait_for_blocks(0, 40)
        seeds = [cluster.mesh_addresses[index] for index in cluster.indexes]
        cluster.configure_nodes({"trusted_header": cluster.run_command("header"), "network.seeds": seeds}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.processes[OBSERVER].poll() is not None or cluster.is_ready(OBSERVER))
        with check_regression():
            assert not poll_until(lambda: cluster.get_json(OBSERVER, path).get("status") == "settled", 5)
