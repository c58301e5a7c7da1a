"""`membership submit` must not report success for a change that a competing change has voided."""

import pytest

from cluster import Cluster


@pytest.mark.bug(601)
def test_submit_succeeds_only_for_a_recorded_upgrade():
    with Cluster("--rule-version=2") as cluster:
        # A genesis of version 2 starts under consensus version 1.
        cluster.genesis["version"] = 2
        cluster.write_genesis()
        cluster.start_network()
        # Both changes get sequence number 1.
        cluster.run_command("upgrade --consensus --output=consensus.json")
        for operator in (0, 1):
            cluster.run_command(f"membership approve consensus.json --operator-key=operators/{operator}.key")
        cluster.record_change("membership propose rules --window-limit=33554432")
        result = cluster.try_command("membership submit consensus.json --config=nodes/0/node.toml")
        assert result.returncode == 1 and "a competing change" in result.stderr
        cluster.record_change("upgrade --consensus")
