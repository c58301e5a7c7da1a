"""A file of 1M rows is killed, corrected and rerun from two machines, and only one listed node is honest and alive."""

import json
import struct
import time
from collections import Counter

import pytest

from cluster import Cluster, finish_command
from cluster_clients import wait_for_expiry
from cluster_payments import Rows, read_row_statuses, start_pay
from polling import wait_for_value
from proxies import start_http_proxy

ROW_COUNT = 1_000_000
GENESIS_BALANCE = 1_000_000_000
SENDER, RECIPIENTS, CORRECTED_RECIPIENT, UNKNOWN_ACCOUNT = 1, range(100, 997), 2, 5000
LIST_HEADER_BYTES, RESULT_BYTES = 56, 16
EXPIRED, UNKNOWN = 3, 4


def build_rows(corrected_recipient: int) -> Rows:
    """Every 1,000th row pays `corrected_recipient`."""
    return [
        (SENDER, RECIPIENTS[index % len(RECIPIENTS)] if index % 1000 else corrected_recipient, 1 + index % 13)
        for index in range(ROW_COUNT)
    ]


def start_lying_proxy(cluster: Cluster, outcome: int) -> str:
    """The proxy forwards every request, but reports `outcome` for each order, and hides every batch record."""

    def handle_request(path, body, forward):
        status, answer = forward(1)
        if answer.startswith(b"QLRS"):
            result_count = struct.unpack_from("<Q", answer, 8)[0]
            return status, answer[:LIST_HEADER_BYTES] + bytes([outcome]).ljust(RESULT_BYTES, b"\0") * result_count
        if status == 200 and b'"slots"' in answer:
            document = json.loads(answer)
            return status, json.dumps(document | {"slots": [None] * len(document["slots"])}).encode()
        return status, answer

    return start_http_proxy(cluster, handle_request)


def count_entries(cluster: Cluster) -> int:
    return int(cluster.wait_for_json(0, f"/v1/accounts/{SENDER}")["entry_count"])


def kill_run(cluster: Cluster, machine: str, rows: Rows, nodes: list[int | str]) -> None:
    """Kill the run once it has paid a tenth of the rows."""
    end_count = count_entries(cluster) + ROW_COUNT // 10
    process = start_pay(cluster, machine, rows, nodes=nodes)
    wait_for_value(lambda: process.poll() is not None or count_entries(cluster) >= end_count)
    process.kill()
    assert finish_command(process).returncode < 0, "expected the run to be unfinished"


def finish_runs(cluster: Cluster, machines: str, rows: Rows, nodes: list[int | str]) -> None:
    start_time = time.monotonic()
    processes = [start_pay(cluster, machine, rows, nodes=nodes) for machine in machines]
    assert [finish_command(process).returncode for process in processes] == [0] * len(machines)
    print(f"machines {machines} took {time.monotonic() - start_time:.1f} s")
    for machine in machines:
        assert Counter(read_row_statuses(cluster, machine)) == {"settled": ROW_COUNT}


@pytest.mark.extended("takes minutes, and gigabytes of memory")
@pytest.mark.parametrize("has_window_passed", [False, True])
def test_killed_and_corrected_file_pays_each_row_once(has_window_passed: bool) -> None:
    with Cluster(*(["--max-lifetime-ms=40000"] if has_window_passed else []), interval_ms=500) as cluster:
        cluster.start_network()
        dead_node = f"http://{cluster.reserve_address()}"
        nodes: list[int | str] = [
            start_lying_proxy(cluster, EXPIRED),
            dead_node,
            start_lying_proxy(cluster, UNKNOWN),
            0,
        ]
        original, corrected = build_rows(UNKNOWN_ACCOUNT), build_rows(CORRECTED_RECIPIENT)
        for machine, rows in ("a", original), ("b", corrected):
            kill_run(cluster, machine, rows, nodes)
            if has_window_passed:
                wait_for_expiry(cluster)
        assert count_entries(cluster) < ROW_COUNT
        finish_runs(cluster, "cd", corrected, nodes)
        if has_window_passed:
            wait_for_expiry(cluster)
        finish_runs(cluster, "e", corrected, nodes)

        expected_credits = Counter[int]()
        for _, recipient, amount in corrected:
            expected_credits[recipient] += amount
            expected_credits[SENDER] -= amount
        credits = {account: cluster.get_balance(account) - GENESIS_BALANCE for account in expected_credits}
        assert credits == dict(expected_credits)
