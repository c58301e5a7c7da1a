"""A node that applies blocks during an admission must not refuse a valid body for its creation time."""

import functools
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import OUTCOMES, create_genesis_sender
from regression import check_regression

TOO_EARLY, TOO_OLD, BEFORE_UPGRADE = ((OUTCOMES.index("refused"), code) for code in (13, 14, 15))
EXPIRED = (OUTCOMES.index("expired"), 0)
INTERVAL_MS, LIFETIME_MS, MAX_CLOCK_SKEW_MS = 200, 8000, 60_000
# One order for each of the 16 blocks on either side of the floor, and one at the upper limit.
OFFSETS_MS = [*(INTERVAL_MS * index - LIFETIME_MS for index in range(-16, 17)), MAX_CLOCK_SKEW_MS]
TIMEOUT_S = 30


@pytest.mark.bug(1042)
def test_node_that_catches_up_refuses_no_valid_creation_time():
    with Cluster(f"--max-lifetime-ms={LIFETIME_MS}", interval_ms=INTERVAL_MS) as cluster:
        cluster.start_network()
        cluster.wait_for_height(20, *cluster.indexes)
        sender = create_genesis_sender(cluster, 5)
        # These rows lengthen the interval between the outcome lookup and the read of the floor.
        created_at = datetime.now(UTC) - timedelta(hours=1)
        expired_rows = [row.data for _ in range(250) for row in sender.sign_transfers(64, created_at=created_at)]
        false_refusals, floor_results = [], set()
        deadline = time.monotonic() + TIMEOUT_S

        def is_running():
            return not false_refusals and time.monotonic() < deadline

        @functools.cache
        def get_max_floor_ms(height):
            return cluster.wait_for_json(0, f"/v1/blocks/{height}")["time_ms"] - LIFETIME_MS

        def submit_transfers(index):
            while is_running():
                now_ms = time.time_ns() // 1_000_000
                times_ms = [now_ms + offset_ms for offset_ms in OFFSETS_MS]
                times = (datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=time_ms) for time_ms in times_ms)
                rows = [sender.sign_transaction(created_at=created_at).data for created_at in times]
                request = encode_batch(sender.chain_id, rows + expired_rows)
                status, body = cluster.send_request(index, "/v1/transactions/batch", request)
                if status != 200:
                    continue
                (height,) = struct.unpack_from("<Q", body, 16)
                results = struct.iter_unpack("<BB14x", body[56 : 56 + 16 * len(rows)])
                for time_ms, result in zip(times_ms, results, strict=True):
                    # Every result must hold at the height that the answer names.
                    is_valid = time_ms >= get_max_floor_ms(height)
                    floor_results.add((is_valid, result in (TOO_OLD, EXPIRED)))
                    if result in (TOO_EARLY, BEFORE_UPGRADE) or (is_valid and result in (TOO_OLD, EXPIRED)):
                        false_refusals.append({"height": height, "created_ms": time_ms, "result": result})

        with ThreadPoolExecutor(6) as pool:
            futures = [pool.submit(submit_transfers, index) for index in [2, 3] * 3]
            while is_running():
                for index in (2, 3):
                    cluster.signal_processes(signal.SIGSTOP, index)
                    time.sleep(1.5)
                    cluster.signal_processes(signal.SIGCONT, index)
            for future in futures:
                future.result()
        with check_regression():
            assert not false_refusals
        assert {(True, False), (False, True)} <= floor_results, "the orders were not on both sides of the floor"
