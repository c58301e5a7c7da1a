"""The machine on which an earlier release paid a batch must refuse its edit for another sender."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from regression import check_regression, mark_known_bug
from test_bug_1156_stale_version_1_journal_pays_edit_of_added_row import upgrade_network

AMOUNT, RECIPIENT = 100, 7
CONTENT = f"to,amount\n{RECIPIENT},{AMOUNT}\n"


def write_batch(cluster, content=CONTENT):
    (cluster.directory / "outbox").mkdir(exist_ok=True)
    (cluster.directory / "outbox/payroll.csv").write_text(content)


def format_command(sender, total=AMOUNT, path="outbox/payroll.csv"):
    return f"pay {path} --batch-id=payroll-01 --from={sender} --total={total}"


def run_without_network(cluster, command_line):
    closed_url = f"http://{cluster.reserve_address()}"
    cluster.run_command(f"{command_line} --timeout=1", nodes=[closed_url], expected_status=3)


def start_upgraded_network(cluster):
    """Return the flag that bounds a new batch. The genesis of an earlier release is one that its commands can read."""
    cluster.start_network()
    upgrade_network(cluster)
    return f"--unused-through={cluster.get_height()}"


@pytest.mark.extended("needs d329190 and 04284e4")
@pytest.mark.parametrize(
    ("variable", "path"),
    [("QLEDGER_PREVIOUS_PROGRAM", "payroll-2.csv"), ("QLEDGER_RELEASED_PROGRAM", "outbox/payroll.csv")],
)
def test_bug_1155_edit_is_refused_for_another_sender_after_the_journal_is_moved(variable, path):
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, initial_balance = start_upgraded_network(cluster), cluster.get_balance(RECIPIENT)
        write_batch(cluster)
        cluster.run_command(f"{format_command(1)} {bound_flag}", program=get_earlier_program(variable))
        (cluster.directory / "outbox").rename(cluster.directory / "sent")
        (cluster.directory / "outbox").mkdir()
        (cluster.directory / path).write_text(f"{CONTENT}8,5\n")
        # The first refused run replaces the link or its target.
        for _ in range(2):
            result = cluster.try_command(f"{format_command(2, AMOUNT + 5, path)} {bound_flag}")
            assert (result.returncode, "senders are unknown" in result.stderr) == (3, True), result.stderr
        cluster.run_command(
            f"{format_command(1, AMOUNT + 5, path)} {bound_flag} --journal=sent/payroll.csv.pay-journal"
        )
        assert cluster.get_balance(RECIPIENT) - initial_balance == AMOUNT


def test_bug_1155_batch_is_paid_after_a_failed_run_whose_journal_is_deleted():
    with Cluster() as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(RECIPIENT)
        write_batch(cluster)
        run_without_network(cluster, format_command(1))
        shutil.rmtree(cluster.directory / "outbox")
        write_batch(cluster)
        cluster.run_command(format_command(1))
        assert cluster.get_balance(RECIPIENT) - initial_balance == AMOUNT


@mark_known_bug(1155)
@pytest.mark.extended("needs d329190")
def test_bug_1155_edit_is_refused_if_a_failed_run_preceded_the_earlier_release():
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, initial_balance = start_upgraded_network(cluster), cluster.get_balance(RECIPIENT)
        write_batch(cluster)
        run_without_network(cluster, format_command(1))
        (cluster.directory / "outbox/payroll.csv.pay-journal").unlink()
        cluster.run_command(f"{format_command(1)} {bound_flag}", program=get_earlier_program())
        (cluster.directory / "outbox").rename(cluster.directory / "sent")
        write_batch(cluster, f"{CONTENT}8,5\n")
        cluster.try_command(f"{format_command(2, AMOUNT + 5)} {bound_flag}")
        with check_regression():
            assert cluster.get_balance(RECIPIENT) - initial_balance == AMOUNT
