"""A staged change takes effect while one needed validator makes every block slow (C34)."""

import pytest

from cluster_operations import override_address
from executor_faults import ExecutorFaultCluster
from proxies import TcpProxy
from regression import check_regression, mark_known_bug

# Below an executor's timeout of 5 s, and above a readiness signature's maximum age of 3 s plus the block interval.
EXECUTION_DELAY_S = 4.3
# Without a link delay, the signatures can reach the proposer before its proposal.
LINK_DELAY_S = 0.02


@pytest.mark.extended("waits a minute for a change that stays staged")
@pytest.mark.bug(3300)
@mark_known_bug(3300)
def test_removal_of_a_slow_validator_takes_effect() -> None:
    with ExecutorFaultCluster(interval_ms=1000, account_count=16) as cluster:
        cluster.install_proxies("flat", indexes=[0])
        script_path = cluster.directory / "faults/executor_proxy.py"
        script_path.chmod(0o644)
        source = script_path.read_text()
        assert "time.sleep(LONG_EXECUTION_DELAY_S)" in source
        script_path.write_text(source.replace("time.sleep(LONG_EXECUTION_DELAY_S)", f"time.sleep({EXECUTION_DELAY_S})"))
        for index in cluster.indexes:
            for peer in set(cluster.indexes) - {index}:
                proxy = TcpProxy(cluster, cluster.mesh_addresses[peer], LINK_DELAY_S)
                override_address(cluster, index, peer, proxy.address)
        cluster.start_network()
        cluster.run_command("membership propose remove 0 --output=change.json")
        for index in (0, 1):
            cluster.run_command("membership approve change.json --operator-key", cluster.get_operator_key_path(index))
        cluster.set_fault("flat", "long_execution")
        cluster.wait_for_blocks(1, 2)
        result = cluster.try_command("membership submit change.json --config=nodes/1/node.toml --timeout=60")
        with check_regression():
            assert result.returncode == 0, result.stderr
