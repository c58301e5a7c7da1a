"""`membership submit` must not report success for a change that a competing change has voided."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from devnet_process import find_program
from regression import check_regression, mark_known_bug


@pytest.mark.extended("needs d329190")
@mark_known_bug(601)
def test_bug_601_submit_succeeds_only_for_a_recorded_upgrade():
    with Cluster(program=get_earlier_program()) as cluster:
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(3, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        cluster.program = find_program("qledger")
        cluster.start_network()
        # Both changes get sequence number 1.
        cluster.run_command("upgrade --consensus --output=consensus.json")
        for operator in (0, 1):
            cluster.run_command(f"membership approve consensus.json --operator-key=operators/{operator}.key")
        cluster.submit_change("membership propose rules --window-limit=67108864").check_returncode()
        result = cluster.try_command("membership submit consensus.json --config=nodes/0/node.toml")

        first_height = cluster.get_height() + 1
        cluster.run_command("bench --rate=20 --seconds=2 --threads=1", nodes=[0])
        blocks = [
            cluster.wait_for_json(0, f"/v1/blocks/{height}") for height in range(first_height, cluster.get_height() + 1)
        ]
        # Only a block of consensus version 2 states its transaction_count.
        is_upgraded = any(block["body"].get("transaction_count") for block in blocks)
        with check_regression():
            assert result.returncode != 0 or is_upgraded
