"""`swap` must follow a change that is in effect, even if the listed validator reports no margin."""

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import wait_for_value
from process_faults import build_slow_sync_environment
from proxies import TcpProxy
from regression import check_regression, mark_known_bug

pytestmark = pytest.mark.extended("depends on the latency of fsync")

SLOW_NODE, SYNC_DELAY_MS = 3, 150


@mark_known_bug(1128)
def test_bug_1128_swap_follows_a_change_without_a_margin() -> None:
    with Cluster(interval_ms=1000) as cluster:
        proxies = []
        for source_index, target_index in ((0, SLOW_NODE), (SLOW_NODE, 0)):
            proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target_index]))
            override_address(cluster, source_index, target_index, proxies[-1].address)
        signal_path = cluster.directory / "slow-sync"
        cluster.start_nodes(0, 1, 2)
        cluster.start_nodes(SLOW_NODE, environment=build_slow_sync_environment(signal_path, SYNC_DELAY_MS))
        cluster.wait_until_voting(*cluster.indexes)
        cluster.wait_for_blocks(0, 4)
        for proxy in proxies:
            proxy.set_refusing(True)
        wait_for_value(lambda: cluster.wait_for_json(SLOW_NODE, "/v1/halt")["margin_stake"] is None)
        signal_path.touch()
        cluster.run_command("key generate new.key")
        cluster.record_change("membership propose operator-key 3 new.key")
        command_line = "swap --validators=3 --to=paged --operator-key=new.key --dry-run"
        result = cluster.try_command(command_line, nodes=[SLOW_NODE])
        with check_regression():
            assert "no validator of this operator matches" not in result.stderr
