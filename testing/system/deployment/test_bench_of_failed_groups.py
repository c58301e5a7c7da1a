"""`bench` needs a block's bodies to check a leg that lacks funds directly after a failed leg."""

import re

import pytest

from cluster import Cluster
from polling import SETUP_TIMEOUT_S, wait_for_value
from proxies import start_http_proxy
from qledger import generate_reference


@pytest.mark.bug(711)
def test_bench_reads_the_legs_of_a_failed_group_and_accepts_their_rejection():
    with Cluster() as cluster:
        cluster.start_network()
        paths = []

        def record_path(path, body, forward):
            paths.append(path)
            return forward(0)

        def send_group_during_load():
            if "bench" in cluster.processes:
                cluster.stop_processes("bench")
            paths.clear()
            cluster.start_load("--rate=20 --seconds=5 --unique --threads=1", [url])
            wait_for_value(lambda: any("/receipts" in path for path in paths))
            cluster.run_command(
                f"group send legs.csv --total=1200000000 --reference={generate_reference()}", expected_status=1
            )
            assert cluster.processes["bench"].wait(SETUP_TIMEOUT_S) == 0
            # On a loaded machine, the run can end before the group's block.
            return any(re.match(r"/v1/blocks/\d+/transactions", path) for path in paths)

        url = start_http_proxy(cluster, record_path)
        (cluster.directory / "legs.csv").write_text("from,to,amount\n5,2,600000000\n5,3,600000000\n")
        wait_for_value(send_group_during_load, 60)
