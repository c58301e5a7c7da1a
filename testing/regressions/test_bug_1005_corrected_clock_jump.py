"""After a corrected clock jump, a synced node with over a day of payment ids must admit payments."""

import shutil
import time
import uuid

import pytest

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import OUTCOMES, create_genesis_sender
from polling import poll_until
from process_faults import build_clock_environment
from qledger import Transfer
from regression import check_regression, mark_known_bug

STEP_S = 57
JUMP_S = 30 * 86_400
STEPS_PER_HOUR = 3600 // STEP_S


@pytest.mark.extended("takes four minutes")
@mark_known_bug(1005)
def test_bug_1005_synced_node_admits_payments_after_a_corrected_clock_jump():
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
            """Return whether a new payment without `allow_incomplete_history` settles through node `index`."""
            height = cluster.get_height(index)
            transaction = sender.sign_transaction(height, Transfer(9, 100), 150, reference=uuid.uuid4().bytes)
            batch = encode_batch(sender.chain_id, [transaction.data])
            status, body = cluster.send_request(index, "/v1/transactions/batch?wait_ms=10000", batch)
            return bool(status == 200 and OUTCOMES[body[56]] == "settled")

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
        is_settled = poll_until(lambda: submit_payment(3), 30)
        with check_regression():
            assert is_settled, f"payment_ids_missing is {cluster.get_metric(3, 'payment_ids_missing')}"
