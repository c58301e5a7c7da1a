"""The first command with a trusted header must pass at a latency of 2.2 s, as before the fix of bug 1159."""

import json

import pytest

from cluster import Cluster
from proxies import TcpProxy
from regression import check_regression, mark_known_bug

pytestmark = pytest.mark.extended("depends on latency")


@pytest.mark.parametrize("delay_s", [1, pytest.param(2.2, marks=mark_known_bug(1180))], ids=["fast", "slow"])
def test_bug_1180_first_verify_with_a_trusted_header_passes(delay_s: float) -> None:
    with Cluster() as cluster:
        cluster.start_network()
        cluster.wait_for_height(3, *cluster.indexes)
        trusted_header = cluster.run_command("header 2")
        cluster.run_command("transfer --from=1 --to=2 --amount=77 --receipt=receipt.json")
        height = int(json.loads((cluster.directory / "receipt.json").read_text())["header"]["height"])
        cluster.wait_for_height(height + 2, *cluster.indexes)
        proxy = TcpProxy(cluster, cluster.api_addresses[0], delay_s)
        command_line = f"verify receipt.json --trusted-header={trusted_header}"
        result = cluster.try_command(command_line, nodes=[f"http://{proxy.address}"], machine="auditor")
        with check_regression():
            assert result.returncode == 0, result.stderr
