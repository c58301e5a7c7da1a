"""A proposal must follow a change that is in effect, even if the listed node has not stored its block yet."""

import re

import pytest

from cluster import Cluster
from process_faults import build_slow_sync_environment
from regression import check_regression

SLOW_NODE, SYNC_DELAY_MS, CHANGE_COUNT = 3, 150, 4


@pytest.mark.parametrize("submitting_node", [0, SLOW_NODE])
def test_bug_1105_proposal_after_a_recorded_change_has_the_next_sequence(submitting_node):
    with Cluster(interval_ms=1000) as cluster:
        signal_path = cluster.directory / "slow-sync"
        cluster.start_nodes(0, 1, 2)
        cluster.start_nodes(SLOW_NODE, environment=build_slow_sync_environment(signal_path, SYNC_DELAY_MS))
        cluster.wait_until_voting(*cluster.indexes)
        cluster.wait_for_blocks(0, 4)
        signal_path.touch()
        for sequence in range(1, CHANGE_COUNT + 1):
            name = f"change-{sequence}.json"
            proposal = f"membership propose parameters --block-interval-ms={1000 + sequence} --output={name}"
            cluster.run_command(proposal, nodes=[SLOW_NODE])
            with check_regression():
                assert int(re.search(r'"sequence": *"?(\d+)', (cluster.directory / name).read_text())[1]) == sequence
            for index in (0, 1):
                cluster.run_command(f"membership approve {name} --operator-key", cluster.get_operator_key_path(index))
            cluster.run_command(f"membership submit {name} --config=nodes/{submitting_node}/node.toml")
