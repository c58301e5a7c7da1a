"""A command follows a change that is in effect, even if the listed node has not stored its block yet."""

import json

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import wait_for_value
from process_faults import build_slow_sync_environment
from proxies import TcpProxy

SLOW_NODE, SYNC_DELAY_MS, CHANGE_COUNT = 3, 150, 4


def start_with_slow_node(cluster: Cluster) -> None:
    signal_path = cluster.directory / "slow-sync"
    cluster.start_nodes(0, 1, 2)
    cluster.start_nodes(SLOW_NODE, environment=build_slow_sync_environment(signal_path, SYNC_DELAY_MS))
    cluster.wait_until_voting(*cluster.indexes)
    cluster.wait_for_blocks(0, 4)
    signal_path.touch()


@pytest.mark.parametrize("submitting_node", [0, SLOW_NODE])
def test_proposal_has_the_next_sequence(submitting_node: int) -> None:
    with Cluster(interval_ms=1000) as cluster:
        start_with_slow_node(cluster)
        for sequence in range(1, CHANGE_COUNT + 1):
            path = cluster.directory / f"change-{sequence}.json"
            proposal = f"membership propose parameters --block-interval-ms={1000 + sequence} --output={path.name}"
            cluster.run_command(proposal, nodes=[SLOW_NODE])
            assert json.loads(path.read_text())["operation"]["change"]["change"]["sequence"] == sequence
            for index in (0, 1):
                cluster.run_command(f"membership approve {path.name} --operator-key=operators/{index}.key")
            cluster.run_command(f"membership submit {path.name} --config=nodes/{submitting_node}/node.toml")


def test_analysis_has_the_new_parameters() -> None:
    with Cluster(interval_ms=1000) as cluster:
        start_with_slow_node(cluster)
        cluster.record_change("membership propose parameters --block-interval-ms=1001")
        analysis = json.loads(cluster.run_command("quorum analyze --json", nodes=[SLOW_NODE]))
        assert analysis["parameters"]["block_interval_ms"] == 1001


@pytest.mark.parametrize("has_margin", [True, False])
def test_swap_accepts_the_new_operator_key(has_margin: bool) -> None:
    with Cluster(interval_ms=1000) as cluster:
        proxies = []
        for source_index, target_index in ((0, SLOW_NODE), (SLOW_NODE, 0)):
            proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target_index]))
            override_address(cluster, source_index, target_index, proxies[-1].address)
        start_with_slow_node(cluster)
        if not has_margin:
            for proxy in proxies:
                proxy.set_refusing(True)
            wait_for_value(lambda: cluster.wait_for_json(SLOW_NODE, "/v1/halt")["margin_stake"] is None)
        cluster.run_command("key generate new.key")
        cluster.record_change("membership propose operator-key 3 new.key")
        command_line = "swap --validators=3 --to=paged --operator-key=new.key --dry-run"
        result = cluster.try_command(command_line, nodes=[SLOW_NODE])
        assert "no validator of this operator matches" not in result.stderr
        assert result.returncode == 0 or not has_margin, result.stderr
