"""`pay --cancel` stops a running retry, although a node hides the earlier cancel from its first lookups (O11)."""

import json
import threading

import pytest

from cluster import Cluster, finish_command
from cluster_payments import pay_rows, read_row_statuses, start_pay
from polling import wait_for_value
from proxies import SLOT_LOOKUP_PATH, is_submission, start_http_proxy

GENESIS_BALANCE, RECIPIENT = 1_000_000_000, 2
ROWS = [(1, RECIPIENT, 777)]


def start_faulty_nodes(cluster: Cluster) -> list[str]:
    """Until the first submission, one node denies every batch record, and the other drops each lookup of one."""
    has_submission = threading.Event()

    def is_faulty(path: str, body: bytes) -> bool:
        if is_submission(path, body):
            has_submission.set()
        return path.startswith(SLOT_LOOKUP_PATH) and not has_submission.is_set()

    def deny_records(path, body, forward):
        response = forward(0)
        if not is_faulty(path, body) or response.status != 200:
            return response
        answer = json.loads(response.body)
        return 200, json.dumps(answer | {"slots": [None] * len(answer["slots"])}).encode()

    def drop_lookups(path, body, forward):
        return None if is_faulty(path, body) else forward(1)

    return [start_http_proxy(cluster, deny_records), start_http_proxy(cluster, drop_lookups)]


@pytest.mark.bug(1980)
def test_cancel_stops_a_running_retry_although_a_node_hides_the_batch_record() -> None:
    is_delayed, is_released = threading.Event(), threading.Event()

    def delay_submission(path, body, forward):
        if is_submission(path, body):
            is_delayed.set()
            is_released.wait()
        return forward(0)

    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "a", ROWS, "--cancel --timeout=240") == 1
        retry_nodes = [start_http_proxy(cluster, delay_submission)]
        retry = start_pay(cluster, "b", ROWS, "--retry-rejected --timeout=600", nodes=retry_nodes)
        try:
            wait_for_value(is_delayed.is_set)
            assert pay_rows(cluster, "c", ROWS, "--cancel --timeout=240", nodes=start_faulty_nodes(cluster)) == 1
            assert read_row_statuses(cluster, "c") == ["rejected"]
        finally:
            is_released.set()
        retry_status = finish_command(retry).returncode
        assert (retry_status, cluster.get_balance(RECIPIENT)) == (1, GENESIS_BALANCE)
