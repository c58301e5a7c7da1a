"""`qledger pay` pays each row once, from any machine, and reports only what the ledger proves (O9 to O13)."""

import json
import signal
import threading
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from itertools import count
from pathlib import Path

import pytest

from cluster import Cluster, finish_command
from cluster_payments import pay_rows, read_result_rows, read_row_statuses, start_pay
from polling import wait_for_value
from proxies import is_submission, start_http_proxy

GENESIS_BALANCE = 1_000_000_000
UNKNOWN_ACCOUNT = 5000
LIFETIME_MS = 6000
# Five chunks.
LARGE_ROW_COUNT = 20_000

account_ids = count(1)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster(f"--max-lifetime-ms={LIFETIME_MS}", interval_ms=100) as cluster:
        cluster.start_network()
        yield cluster


@pytest.fixture
def accounts(cluster: Cluster) -> list[int]:
    """A sender and three recipients that no other test uses."""
    # Several tests pay an equal file under one batch id, which one machine refuses for another sender (O18).
    for path in [*cluster.directory.glob("*.result.csv"), *cluster.directory.glob("state-*/qledger/*/batch-*/*")]:
        path.unlink()
    return [next(account_ids) for _ in range(4)]


def list_credits(cluster: Cluster, accounts: list[int]) -> list[int]:
    return [cluster.get_balance(account) - GENESIS_BALANCE for account in accounts[1:]]


def wait_for_window(cluster: Cluster) -> None:
    """Wait until the floor has passed every order so far."""
    end_ms = datetime.now(UTC).timestamp() * 1000 + 2000
    wait_for_value(lambda: cluster.get_status(0, "floor_ms") > end_ms)


def start_dropping_proxy(cluster: Cluster, amount: int) -> str:
    """Drop every submission that holds `amount`."""

    def handle_request(path, body, forward):
        return None if is_submission(path, body) and amount.to_bytes(8, "little") in body else forward(0)

    return start_http_proxy(cluster, handle_request)


@pytest.mark.parametrize("has_window_passed", [False, True])
def test_correction_is_paid_once_and_any_machine_confirms_it(cluster, accounts, has_window_passed):
    sender, first, second, _ = accounts
    original = [(sender, first, 10), (sender, first, 10), (sender, UNKNOWN_ACCOUNT, 20)]
    corrected = [*original[:2], (sender, second, 20)]
    assert pay_rows(cluster, "a", original) == 1
    assert [row["reason"] for row in read_result_rows(cluster, "a")] == ["", "", "unknown_recipient"]
    if has_window_passed:
        wait_for_window(cluster)
    assert [pay_rows(cluster, machine, corrected) for machine in "bca"] == [0, 0, 0]
    assert read_result_rows(cluster, "a") == read_result_rows(cluster, "b")

    assert pay_rows(cluster, "c", original, "--retry-rejected") == 5
    assert read_row_statuses(cluster, "c") == ["settled", "settled", "mismatch"]
    assert read_result_rows(cluster, "c")[2]["reason"] == f"settled with to {second} and amount 20"
    assert list_credits(cluster, accounts) == [20, 20, 0]


def test_killed_runs_of_a_large_file_pay_each_row_once(cluster, accounts):
    sender, first, second, _ = accounts
    rows = [(sender, UNKNOWN_ACCOUNT, 7), *((sender, first, 1 + index % 10) for index in range(LARGE_ROW_COUNT))]
    for machine in "ab":
        entry_count = cluster.wait_for_json(0, f"/v1/accounts/{sender}")["entry_count"]
        process = start_pay(cluster, machine, rows)
        wait_for_value(
            lambda process=process, entry_count=entry_count: (
                process.poll() is not None
                or cluster.wait_for_json(0, f"/v1/accounts/{sender}")["entry_count"] > entry_count
            )
        )
        process.kill()
        wait_for_window(cluster)
    rows[0] = (sender, second, 7)
    processes = [start_pay(cluster, machine, rows) for machine in "cd"]
    assert [finish_command(process).returncode for process in processes] == [0, 0]
    wait_for_window(cluster)
    assert pay_rows(cluster, "a", rows) == 0
    assert list_credits(cluster, accounts) == [sum(row[2] for row in rows[1:]), 7, 0]


def test_reordered_copy_from_a_spreadsheet_pays_nothing_again(cluster, accounts):
    sender, first, second, _ = accounts
    options = f"--from={sender} --total=30 --created-at={datetime.now(UTC).isoformat()}"
    (cluster.directory / "a.csv").write_text(f"id,to,amount\ninv-1,{first},10\ninv-2,{second},20\n")
    text = f'\ufeffAmount;To;ID;Reference\r\n"20";{second};INV-2;=A1\r\n10;{first};Inv-1;\r\n;;;\r\n'
    (cluster.directory / "b.csv").write_text(text, newline="")
    cluster.run_command(f"pay a.csv --batch-id=rent {options}")
    assert "2 settled" in cluster.run_command(f"pay b.csv --batch-id=RENT {options}", machine="b")
    assert [(row["id"], row["reference"]) for row in read_result_rows(cluster, "b")] == [
        ("INV-2", "'=A1"),
        ("Inv-1", ""),
    ]
    assert list_credits(cluster, accounts) == [10, 20, 0]


def test_other_rows_senders_or_date_are_refused(cluster, accounts):
    sender, first, second, third = accounts
    rows = [(second, first, 10), (third, first, 20)]
    assert pay_rows(cluster, "a", rows) == 0
    yesterday = (datetime.now(UTC) - timedelta(days=2)).isoformat()
    for other_rows, flags, expected in [
        ([*rows, (second, first, 5)], "", "other row ids or senders"),
        (rows[:1], "", "other row ids or senders"),
        ([(sender, first, 10), rows[1]], "", "other row ids or senders"),
        (rows, f"--created-at={yesterday}", "for a batch that was created on"),
    ]:
        result = finish_command(start_pay(cluster, "b", other_rows, flags))
        assert result.returncode == 3 and expected in result.stderr, result
    assert list_credits(cluster, accounts)[0] == 30


def test_batch_that_the_ledger_may_have_forgotten_is_refused(cluster, accounts):
    created_at = (datetime.now(UTC) - timedelta(days=366)).isoformat()
    result = finish_command(start_pay(cluster, "a", [(accounts[0], accounts[1], 10)], f"--created-at={created_at}"))
    assert result.returncode == 3 and "over 365 days old" in result.stderr, result
    assert list_credits(cluster, accounts) == [0, 0, 0]


def test_shifted_ids_stop_the_run_before_it_sends(cluster, accounts):
    sender, first, _, _ = accounts
    rows = [(sender, first, 10), (sender, UNKNOWN_ACCOUNT, 20)]
    assert pay_rows(cluster, "a", rows) == 1
    assert pay_rows(cluster, "a", rows[::-1]) == 5
    assert list_credits(cluster, accounts) == [10, 0, 0]


def test_only_a_correction_or_a_retry_pays_a_rejected_row(cluster, accounts):
    sender, first, second, third = accounts
    amount = GENESIS_BALANCE + 1
    rows = [(sender, first, amount), (sender, UNKNOWN_ACCOUNT, 1)]
    assert pay_rows(cluster, "a", rows) == 1
    cluster.run_command(f"transfer --from={third} --to={sender} --amount=2")
    rows[1] = (sender, second, 1)
    assert pay_rows(cluster, "a", rows) == 1
    assert [row["reason"] for row in read_result_rows(cluster, "a")] == ["insufficient_funds", ""]
    assert pay_rows(cluster, "b", rows, "--retry-rejected") == 0
    assert list_credits(cluster, accounts) == [amount, 1, -2]


def test_cancel_stops_the_pending_correction_of_another_machine(cluster, accounts):
    sender, first, _, _ = accounts
    original, corrected = [(sender, UNKNOWN_ACCOUNT, 10)], [(sender, first, 777_001)]
    assert pay_rows(cluster, "a", original) == 1
    assert pay_rows(cluster, "b", corrected, "--timeout=3", nodes=[start_dropping_proxy(cluster, 777_001)]) == 3
    assert read_row_statuses(cluster, "b") == ["unknown"]
    assert pay_rows(cluster, "a", original, "--cancel") == 1
    assert pay_rows(cluster, "b", corrected) == 1
    assert read_result_rows(cluster, "b")[0]["reason"] == "cancelled"
    assert list_credits(cluster, accounts) == [0, 0, 0]
    assert pay_rows(cluster, "b", corrected, "--retry-rejected") == 0
    assert list_credits(cluster, accounts) == [777_001, 0, 0]


@pytest.mark.bug(1340)
@pytest.mark.parametrize("delayed_request", ["record", "row", "expired row"])
def test_cancel_stops_the_running_retry_of_a_cancelled_row(cluster, accounts, delayed_request):
    sender, first, _, _ = accounts
    rows, is_delayed, is_released = [(sender, first, 777_003)], threading.Event(), threading.Event()

    def delay_submission(path, body, forward):
        if is_submission(path, body) and (delayed_request == "record" or (777_003).to_bytes(8, "little") in body):
            is_delayed.set()
            is_released.wait()
        return forward(0)

    assert pay_rows(cluster, "a", rows, "--cancel") == 1
    retry = start_pay(cluster, "b", rows, "--retry-rejected", nodes=[start_http_proxy(cluster, delay_submission)])
    try:
        wait_for_value(is_delayed.is_set)
        if delayed_request == "expired row":
            wait_for_window(cluster)
        assert pay_rows(cluster, "a", rows, "--cancel") == 1
    finally:
        is_released.set()
    # The delayed record may have expired, which gives status 3.
    assert finish_command(retry).returncode in (1, 3)
    assert list_credits(cluster, accounts) == [0, 0, 0]
    assert pay_rows(cluster, "b", rows, "--retry-rejected") == 0
    assert list_credits(cluster, accounts) == [777_003, 0, 0]


@pytest.mark.bug(1341)
def test_row_with_the_highest_account_id_can_be_corrected(cluster, accounts):
    sender, first, second, _ = accounts
    assert pay_rows(cluster, "a", [(sender, first, 10), (sender, 2**32 - 1, 20)]) == 1
    assert [row["reason"] for row in read_result_rows(cluster, "a")] == ["", "unknown_recipient"]
    assert pay_rows(cluster, "b", [(sender, first, 10), (sender, second, 20)]) == 0
    assert list_credits(cluster, accounts) == [10, 20, 0]


@pytest.mark.bug(1342)
def test_row_reference_that_resembles_a_uuid_of_version_7_is_found(cluster, accounts):
    sender, first, _, _ = accounts
    assert pay_rows(cluster, "a", [(sender, first, 1)] * 300) == 0
    references = [row["payment_reference"] for row in read_result_rows(cluster, "a")]
    uuid_like = max(reference for reference in references if reference[12] == "7" and reference[16] in "89ab")
    for reference in references[0], uuid_like:
        assert "settled in block" in cluster.run_command(f"payment --from={sender} --reference={reference}")


def test_node_that_hides_records_causes_no_false_status_or_second_payment(cluster, accounts):
    sender, first, second, _ = accounts

    def hide_records(path, body, forward):
        status, answer = forward(0)
        if status == 200 and b'"slots"' in answer:
            document = json.loads(answer)
            return status, json.dumps(document | {"slots": [None] * len(document["slots"])}).encode()
        return status, answer

    original, corrected = [(sender, UNKNOWN_ACCOUNT, 10)], [(sender, first, 10)]
    assert [pay_rows(cluster, "a", rows) for rows in (original, corrected)] == [1, 0]
    liar, dead_node = start_http_proxy(cluster, hide_records), f"http://{cluster.reserve_address()}"
    assert pay_rows(cluster, "b", [(sender, second, 10)], "--retry-rejected", nodes=[liar]) == 3
    assert read_row_statuses(cluster, "b") == ["unknown"]
    assert pay_rows(cluster, "c", corrected, nodes=[liar, dead_node, 1]) == 0
    assert list_credits(cluster, accounts) == [10, 0, 0]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_leaves_no_rejected_status_for_a_pending_retry(cluster, accounts, signal_number):
    sender, first, _, _ = accounts
    assert pay_rows(cluster, "a", [(sender, first, 5), (sender, UNKNOWN_ACCOUNT, 10)]) == 1
    rows = [(sender, first, 5), (sender, first, 777_002)]
    process = start_pay(cluster, "a", rows, nodes=[start_dropping_proxy(cluster, 777_002)])
    wait_for_value(lambda: read_row_statuses(cluster, "a") == ["settled", "unknown"])
    process.send_signal(signal_number)
    assert finish_command(process).returncode == (3 if signal_number == signal.SIGINT else -signal.SIGKILL)
    assert read_row_statuses(cluster, "a") == ["settled", "unknown"]


def test_halt_gives_unknown_rows_that_settle_once_afterwards():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "a", [(1, 2, 10), (1, UNKNOWN_ACCOUNT, 20)]) == 1
        cluster.kill_processes(2, 3)
        height = cluster.get_height()
        wait_for_value(lambda: cluster.get_status(0, "state") == "halted")
        # Without a block, no run can exclude a later attempt.
        assert pay_rows(cluster, "a", [(1, 2, 10), (1, UNKNOWN_ACCOUNT, 20)], "--timeout=3") == 3
        assert "rejected" not in read_row_statuses(cluster, "a")
        assert pay_rows(cluster, "a", [(1, 2, 10), (1, 3, 20)], "--timeout=3") == 3
        cluster.start_nodes(2, 3)
        cluster.wait_for_height(height + 3, 0, 1)
        assert pay_rows(cluster, "b", [(1, 2, 10), (1, 3, 20)]) == 0
        assert list_credits(cluster, [1, 2, 3]) == [10, 20]


def test_batch_of_an_earlier_release_is_refused_after_the_upgrade():
    fixtures = Path(__file__).parents[3] / "crates/cli/tests/fixtures"
    with Cluster("--rule-version=3", interval_ms=100) as cluster:
        cluster.start_network()
        rows = [(1, 2, 10)]
        assert "qledger upgrade" in finish_command(start_pay(cluster, "a", rows)).stderr
        cluster.record_change("upgrade")
        assert "before the upgrade" in finish_command(start_pay(cluster, "a", rows)).stderr

        flags = f"--created-at={datetime.now(UTC).isoformat()}"
        journal = bytearray((fixtures / "pay-version-3/batch.csv.pay-journal").read_bytes())
        journal[12:44] = bytes.fromhex(cluster.get_json(0, "/v1/genesis")["chain_id"])
        (cluster.directory / "a.csv.pay-journal").write_bytes(journal)
        result = finish_command(start_pay(cluster, "a", rows, f"{flags} --batch-id=rent-01"))
        assert result.returncode == 3 and "an earlier release has sent this file" in result.stderr, result
        assert pay_rows(cluster, "a", rows, flags) == 0
        assert list_credits(cluster, [1, 2]) == [10]


@pytest.mark.bug(1343)
@pytest.mark.parametrize("interval_ms", [500, 4000])
def test_first_attempt_after_the_upgrade_is_above_the_carry_second(interval_ms):
    with Cluster("--rule-version=3", interval_ms=interval_ms) as cluster:
        cluster.start_network()
        cluster.record_change("upgrade")
        # The first floor is 5 s after the first block of version 4, and the carry second 60 s after it (V35).
        carry_second = (wait_for_value(lambda: cluster.get_status(0, "floor_ms")) + 55_000) // 1000
        assert pay_rows(cluster, "a", [(1, 2, 10)], f"--created-at={datetime.now(UTC).isoformat()}") == 0
        created_at = datetime.fromisoformat(read_result_rows(cluster, "a")[0]["created_at"])
        assert int(created_at.timestamp()) > carry_second
        # O14: the attempt's time is a minute ahead, and the row waits for it.
        block = cluster.wait_for_json(0, f"/v1/blocks/{read_result_rows(cluster, 'a')[0]['height']}")
        assert block["time_ms"] > created_at.timestamp() * 1000
