"""An order that is created after `restart apply` has succeeded is not voided by that restart (F13)."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster
from cluster_clients import format_current_time
from cluster_restart import approve_manifest, propose_manifest, wait_for_manifest_request
from polling import wait_for_value

TIMEOUT_STATUS = 3


@pytest.mark.bug(1600)
def test_order_after_apply_settles_although_the_first_block_is_late() -> None:
    with Cluster(interval_ms=100) as cluster, ThreadPoolExecutor() as executor:
        cluster.start_network()
        cluster.run_command("transfer --from=5 --to=6 --amount=1")
        cluster.kill_processes(*cluster.indexes)
        for index in cluster.indexes:
            (cluster.get_data_directory(index) / "signing").unlink()
        cluster.start_nodes(*cluster.indexes)
        wait_for_manifest_request(cluster, *cluster.indexes)
        approve_manifest(cluster, path := propose_manifest(cluster, discards_heads=True))

        def apply_and_pay() -> str:
            cluster.run_command("restart apply --config=nodes/3/node.toml", path)
            order = f"--from=5 --reference={1:032} --created-at={format_current_time()}"
            return cluster.run_command(f"transfer {order} --to=6 --amount=666 --timeout=90")

        # Node 3 has 7% of the stake, so it rarely proposes the first block before the others resume.
        cluster.signal_processes(signal.SIGSTOP, 0, 1, 2)
        payment = executor.submit(apply_and_pay)
        wait_for_value((cluster.get_data_directory(3) / "restart.json").exists)
        pending = cluster.try_command("restart apply --config=nodes/3/node.toml --timeout=1", path)
        # The first block must be of a later second than an order that is created at the adoption.
        time.sleep(2)
        cluster.signal_processes(signal.SIGCONT, 0, 1, 2)
        assert "666 paid from account 5 to account 6" in payment.result()
        assert (pending.returncode, "the restart is not final yet" in pending.stderr) == (TIMEOUT_STATUS, True)
