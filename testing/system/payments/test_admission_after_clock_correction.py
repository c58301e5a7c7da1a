"""After a corrected clock jump, a synced node must admit payments."""

import shutil
import time
from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from polling import poll_until
from process_faults import build_clock_environment
from qledger import Transfer

STEP_S = 57
JUMP_S = 30 * 86_400
STEPS_PER_HOUR = 3600 // STEP_S


@pytest.mark.bug(1005)
@pytest.mark.extended("takes four minutes")
def test_synced_node_admits_payments_after_a_corrected_clock_jump():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        offset_path = cluster.directory / "offset"
        offset_path.write_text("+0")
        environment = build_clock_environment(offset_path) | {"FAKETIME_NO_CACHE": "1"}
        del environment["FAKETIME_CACHE_DURATION"]
        cluster.configure_nodes({"storage.checkpoint_interval": 32, "storage.retain_heights": 26 * STEPS_PER_HOUR})
        cluster.start_nodes(*cluster.indexes, environment=environment)
        cluster.wait_until_voting(*cluster.indexes)
        sender = create_genesis_sender(cluster, 1)

        def add_clock_offset(offset_s: int) -> None:
            temporary_path = offset_path.with_suffix(".new")
            temporary_path.write_text(f"{int(offset_path.read_text()) + offset_s:+d}")
            temporary_path.replace(offset_path)

        def run_chain(hour_count: int) -> None:
            """Advance all wall clocks by `STEP_S` after each block."""
            for _ in range(hour_count * STEPS_PER_HOUR):
                height, deadline = cluster.get_height(0), time.monotonic() + 60
                add_clock_offset(STEP_S)
                while cluster.get_height(0) <= height:
                    assert time.monotonic() < deadline, f"no block after height {height}"
                    time.sleep(0.005)

        def submit_payment(index: int) -> bool:
            """Return whether an order of the nodes' corrected time settles through node `index`."""
            created_at = datetime.now(UTC) + timedelta(seconds=int(offset_path.read_text()))
            transaction = sender.sign_transaction(Transfer(9, 100), created_at=created_at)
            return submit_transactions(cluster, index, [transaction], wait_ms=10_000)[0].outcome == "settled"

        run_chain(25)
        add_clock_offset(JUMP_S)
        cluster.wait_for_blocks(0, 5)
        add_clock_offset(-JUMP_S)
        run_chain(10)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3, environment=environment)
        cluster.wait_until_voting(3)
        assert submit_payment(0)
        assert poll_until(lambda: submit_payment(3), 30)
