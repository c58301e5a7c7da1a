"""In a halt, a node that is unreachable for 1 s, contradicts the trusted header and stops must fail the command."""

import json
import shutil
import subprocess
import threading
import time

import pytest

from cluster import Cluster, finish_command
from polling import wait_for_value
from proxies import start_http_proxy

pytestmark = pytest.mark.extended("over a minute of timeouts")

LISTED_INDEX, STOPPED_INDEX, OUTAGE_S, STOP_DELAY_S = 3, 0, 1, 2


@pytest.mark.parametrize(
    ("is_initially_unreachable", "other_indexes"), [(False, []), (False, [STOPPED_INDEX]), (True, [STOPPED_INDEX])]
)
def test_contradiction_prevents_the_offline_confirmation(
    is_initially_unreachable: bool, other_indexes: list[int]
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
        node_reachable = threading.Event()
        if not is_initially_unreachable:
            node_reachable.set()

        def start_command(command_line: str) -> tuple[subprocess.Popen[str], threading.Event]:
            block_served = threading.Event()

            def record_request(path, _body, forward):
                if not node_reachable.is_set():
                    return None
                response = forward(LISTED_INDEX)
                if path.partition("?")[0] == f"/v1/blocks/{height}" and response.status == 200:
                    block_served.set()
                return response

            nodes: list[int | str] = [start_http_proxy(cluster, record_request), *other_indexes]
            option = f"--trusted-header={height}:{abandoned_hash}"
            return cluster.start_command(command_line, option, nodes=nodes, machine=command_line[:5]), block_served

        commands = [start_command(line) for line in ("verify receipt.json", f"audit abandoned --to-height={height}")]
        if is_initially_unreachable:
            time.sleep(OUTAGE_S)
            node_reachable.set()
        assert all(block_served.wait(8) for _, block_served in commands), f"a command did not get block {height}"
        time.sleep(STOP_DELAY_S)
        cluster.stop_processes(LISTED_INDEX)
        exit_statuses = [finish_command(process).returncode for process, _ in commands]
        assert exit_statuses == [1, 1], exit_statuses
