"""A listed node that answers each request within the timeout of 10 s must prevent the offline confirmation."""

import json
import shutil
import time
from collections.abc import Iterator

import pytest

from cluster import Cluster
from polling import wait_for_value
from proxies import start_http_proxy
from regression import check_regression

pytestmark = pytest.mark.extended("over a minute of timeouts")


@pytest.fixture(scope="module", name="cluster")
def start_halted_cluster() -> Iterator[Cluster]:
    """`abandoned`, `receipt.json` and `trusted-header` are of the abandoned branch. The kept branch has halted."""
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=77 --receipt=receipt.json")
        height = int(json.loads((cluster.directory / "receipt.json").read_text())["header"]["height"])
        block_hash = cluster.wait_for_json(0, f"/v1/blocks/{height}")["hash"]
        (cluster.directory / "trusted-header").write_text(f"{height}:{block_hash}")
        cluster.wait_for_height(height + 5, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        cluster.copy_data_directory(3, cluster.directory / "abandoned")
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=78 --receipt=kept.json", machine="kept")
        cluster.wait_for_height(height + 50, *cluster.indexes)
        cluster.stop_processes(0, 1)
        wait_for_value(lambda: cluster.send_request(3, "/v1/accounts/1").status == 503)
        yield cluster


def start_slow_proxy(cluster: Cluster, delay_s: float) -> str:
    def delay_request(_path, _body, forward):
        time.sleep(delay_s)
        return forward(3)

    return start_http_proxy(cluster, delay_request)


@pytest.mark.bug(1150)
@pytest.mark.parametrize("delay_s", [1, 2.5], ids=["fast", "slow"])
@pytest.mark.parametrize("command_line", ["verify receipt.json", "audit abandoned"], ids=["verify", "audit"])
def test_slow_node_prevents_the_offline_confirmation(cluster: Cluster, command_line: str, delay_s: float) -> None:
    result = cluster.try_command(
        f"{command_line} --trusted-header={(cluster.directory / 'trusted-header').read_text()}",
        nodes=[start_slow_proxy(cluster, delay_s)],
        machine=f"{command_line.split()[0]}-{delay_s}",
    )
    with check_regression():
        assert result.returncode == 1, result


@pytest.mark.bug(1150)
def test_slow_node_confirms_a_receipt_of_the_kept_branch(cluster: Cluster) -> None:
    result = cluster.try_command("verify kept.json", nodes=[start_slow_proxy(cluster, 2.5)], machine="kept-verify")
    with check_regression():
        assert result.returncode == 0, result.stderr
        assert "from the listed nodes" in result.stdout
