"""During a standing swap, `swap` must refuse a swap that halts the chain."""

import pytest

from cluster import Cluster
from cluster_operations import send_trace_transfer
from devnet_process import find_program
from polling import SETUP_TIMEOUT_S, wait_for_value
from regression import check_regression


@pytest.mark.bug(605)
def test_swap_considers_standing_swaps():
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-self-transfer-mint")}, 0)
        table = cluster.run_command(
            "swap standing --validator=0 --after-ms=500 --operator-key=operators/0.key", nodes=[]
        )
        with (cluster.get_node_directory(0) / "node.toml").open("a") as config_file:
            config_file.write(table)
        cluster.start_network()
        send_trace_transfer(cluster, 1, sender=1, recipient=1, amount=5)
        cluster.processes["bench"].wait(SETUP_TIMEOUT_S)
        cluster.wait_for_blocks(1, 15)
        report = cluster.wait_for_json(1, "/v1/halt")
        result = cluster.try_command("swap --from=tree --to=paged --operator-key=operators/3.key", nodes=[1])
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 25)
            assert "standing swap" in result.stderr
            assert report["margin_stake"] < 0.024 * report["total_stake"]
        cluster.kill_processes(2)
        wait_for_value(lambda: "standing swaps from flat" in str(cluster.get_json(1, "/v1/halt").get("remedies")))
        cluster.run_command("swap --from=flat --to=paged --operator-key=operators/0.key", nodes=[1])
        cluster.wait_for_blocks(1, 3)
