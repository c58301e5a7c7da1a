"""A staged change takes effect while the quorum is connected only through other validators (C34, R12)."""

import pytest

from cluster import Cluster
from cluster_operations import override_address
from proxies import TcpProxy
from regression import check_regression, mark_known_bug

# The remaining links form the line 0, 1, 2, 3, and the quorum needs all four validators.
FAILED_LINKS = [(0, 2), (0, 3), (1, 3)]


@pytest.mark.bug(3301)
@mark_known_bug(3301)
def test_staged_change_takes_effect_with_failed_links() -> None:
    with Cluster("--min-implementations=4", interval_ms=500, account_count=16) as cluster:
        proxies = []
        for link in FAILED_LINKS:
            for source, target in (link, link[::-1]):
                proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
                override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        stake = cluster.genesis["validators"][3]["stake"] + 1
        cluster.run_command(f"membership propose stake 3 {stake} --output=change.json")
        for index in (0, 1):
            cluster.run_command("membership approve change.json --operator-key", cluster.get_operator_key_path(index))
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.wait_for_blocks(0, 3)
        result = cluster.try_command("membership submit change.json --config=nodes/1/node.toml --timeout=10")
        with check_regression():
            assert result.returncode == 0, result.stderr
