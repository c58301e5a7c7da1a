"""In a halt, a node that has served another block at the trusted height must fail the command, even if it stops."""

import json
import shutil
import threading
import time

import pytest

from cluster import Cluster, finish_command
from polling import wait_for_value
from proxies import start_http_proxy
from regression import check_regression

pytestmark = pytest.mark.extended("over a minute of timeouts")

LISTED_INDEX, STOP_DELAY_S = 3, 5


@pytest.mark.parametrize(
    ("is_stopped", "other_indexes"), [(False, []), (True, []), (True, [0])], ids=["running", "stopped", "both-stopped"]
)
@pytest.mark.parametrize("command", ["verify", "audit"])
def test_bug_1181_contradiction_prevents_the_offline_confirmation(
    command: str, is_stopped: bool, other_indexes: list[int]
) -> None:
    with Cluster() as cluster:
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=77 --receipt=receipt.json")
        height = int(json.loads((cluster.directory / "receipt.json").read_text())["header"]["height"])
        abandoned_hash = cluster.wait_for_json(0, f"/v1/blocks/{height}")["hash"]
        cluster.wait_for_height(height + 5, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        cluster.copy_data_directory(0, cluster.directory / "abandoned")
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_network()
        cluster.wait_for_height(height + 10, *cluster.indexes)
        assert cluster.wait_for_json(LISTED_INDEX, f"/v1/blocks/{height}")["hash"] != abandoned_hash
        cluster.stop_processes(0, 1)
        wait_for_value(lambda: cluster.send_request(LISTED_INDEX, "/v1/accounts/1").status == 503)
        block_served = threading.Event()

        def record_request(path, _body, forward):
            response = forward(LISTED_INDEX)
            if path.partition("?")[0] == f"/v1/blocks/{height}" and response.status == 200:
                block_served.set()
            return response

        source = "receipt.json" if command == "verify" else f"abandoned --to-height={height}"
        process = cluster.start_command(
            f"{command} {source} --trusted-header={height}:{abandoned_hash}",
            nodes=[start_http_proxy(cluster, record_request), *other_indexes],
            machine="auditor",
        )
        assert block_served.wait(30), f"the command did not request block {height} in 30 s"
        if is_stopped:
            time.sleep(STOP_DELAY_S)
            cluster.stop_processes(LISTED_INDEX)
        result = finish_command(process)
        with check_regression():
            assert result.returncode == 1, result.stdout + result.stderr
