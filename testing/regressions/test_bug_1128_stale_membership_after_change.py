"""`quorum analyze` and `swap` must follow a change that is in effect, even if the listed node has not stored it."""

import json

import pytest

from cluster import Cluster
from process_faults import build_slow_sync_environment
from regression import check_regression

SLOW_NODE, SYNC_DELAY_MS = 3, 150


@pytest.mark.parametrize("command", ["analyze", "swap"])
@pytest.mark.parametrize("is_stored", [True, False])
def test_bug_1128_command_follows_a_recorded_change(command, is_stored):
    with Cluster(interval_ms=1000) as cluster:
        signal_path = cluster.directory / "slow-sync"
        cluster.start_nodes(0, 1, 2)
        cluster.start_nodes(SLOW_NODE, environment=build_slow_sync_environment(signal_path, SYNC_DELAY_MS))
        cluster.wait_until_voting(*cluster.indexes)
        cluster.wait_for_blocks(0, 4)
        signal_path.touch()
        cluster.run_command("key generate new.key")
        proposal = "parameters --block-interval-ms=1001" if command == "analyze" else "operator-key 3 new.key"
        cluster.record_change(f"membership propose {proposal}")
        if is_stored:
            cluster.wait_for_blocks(SLOW_NODE, 2)
        if command == "analyze":
            analysis = json.loads(cluster.run_command("quorum analyze --json", nodes=[SLOW_NODE]))
            with check_regression():
                assert analysis["parameters"]["block_interval_ms"] == 1001
        else:
            command_line = "swap --validators=3 --to=paged --operator-key=new.key --dry-run"
            result = cluster.try_command(command_line, nodes=[SLOW_NODE])
            with check_regression():
                assert result.returncode == 0, result.stderr
