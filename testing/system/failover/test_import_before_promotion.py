"""An observer imports the state before it becomes a validator, so that finality does not wait for the import (G16)."""

from cluster import Cluster
from cluster_failover import start_pair
from cluster_operations import add_observer

IMPORT_MESSAGE = 'executor reproduced the certified root implementation="flat"'
OBSERVER = 4


def test_spare_votes_with_the_executor_that_followed_the_chain() -> None:
    with Cluster() as cluster:
        pair = start_pair(cluster)
        assert cluster.read_log(pair.spare).count(IMPORT_MESSAGE) == 1
        cluster.run_command("transfer --from=1 --to=2 --amount=5")
        pair.assign_signer(pair.spare)
        cluster.wait_until_voting(pair.spare)
        cluster.run_command("transfer --from=1 --to=2 --amount=6", nodes=[pair.spare])
        assert cluster.read_log(pair.spare).count(IMPORT_MESSAGE) == 1


def test_needed_rotation_activates_after_the_import_of_the_new_node() -> None:
    with Cluster() as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        options = f"--validator-key=nodes/{OBSERVER}/validator.key --address={cluster.mesh_addresses[OBSERVER]}"
        cluster.run_command(f"membership rotate 0 {options} --operator-key=operators/0.key --output=rotation.json")
        cluster.run_command("membership submit rotation.json --config=nodes/1/node.toml")
        assert cluster.read_log(OBSERVER).count(IMPORT_MESSAGE) == 1
        cluster.wait_for_blocks(1, 5)
        assert cluster.read_log(OBSERVER).count(IMPORT_MESSAGE) == 1
