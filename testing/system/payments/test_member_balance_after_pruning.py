"""A member's token must prove the past balance of an account whose last entry is pruned."""

import secrets

import pytest

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression, mark_known_bug


@pytest.mark.extended("waits until two nodes have pruned, which can take a minute")
@pytest.mark.bug(1803)
@mark_known_bug(1803)
def test_member_proves_the_past_balance_of_an_idle_account() -> None:
    with Cluster("--members=1", account_count=30, interval_ms=50) as cluster:
        token, tokens_path = secrets.token_hex(16), cluster.directory / "tokens"
        tokens_path.write_text(f"bank {token} member=1\n")
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.configure_nodes({"api.tokens_file": tokens_path}, 1)
        cluster.start_nodes(*cluster.indexes)
        cluster.run_command(f"transfer --from=3 --to=4 --amount=1 --timeout=120 --token={token}", nodes=[1])
        cluster.wait_for_pruning(wait_for_value(cluster.get_height) + 1, 0, 1)
        height = cluster.get_height()
        cluster.wait_for_height(height + 5, 0)
        command_line = f"cutoff balance 3 --at={height} --timeout=120"
        cluster.run_command(command_line, nodes=[0])
        result = cluster.try_command(command_line, f"--token={token}", nodes=[1])
        with check_regression():
            assert result.returncode == 0, result.stderr
