"""A pending replacement of the operator key must not silently revert the swap that ended a halt."""

import pytest

from cluster import Cluster
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression

TRIGGER = "transfer --from=1 --to=2 --amount=7777777"


@pytest.mark.bug(818)
def test_operator_key_change_reverts_no_swap():
    with Cluster(interval_ms=500) as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")}, 0)
        cluster.start_network()
        cluster.run_command("key generate next-operator.key")
        cluster.run_command("membership propose operator-key 0 next-operator.key --output=change.json")
        for index in cluster.indexes:
            cluster.run_command(f"membership approve change.json --operator-key=operators/{index}.key")
        cluster.start_command(TRIGGER)
        wait_for_value(lambda: has_dispute(cluster, 1))
        cluster.try_command("membership submit change.json --config=nodes/1/node.toml --timeout=2")
        result = cluster.try_command("swap --config=nodes/0/node.toml --operator-key=operators/0.key")
        if result.returncode == 0:
            cluster.poll_for_blocks(1, 8, 25)
            cluster.try_command(f"{TRIGGER} --timeout=5")
            with check_regression():
                assert cluster.poll_for_blocks(1, 3, 15), cluster.get_status(0, "implementation")
