"""A journal without attempts at the link's target must not count as proof that an earlier release sent nothing."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from test_bug_1155_moved_journal_of_earlier_release_pays_again import (
    AMOUNT,
    CONTENT,
    RECIPIENT,
    format_command,
    run_without_network,
    start_upgraded_network,
    write_batch,
)


@pytest.mark.extended("needs d329190 and 04284e4")
@pytest.mark.parametrize("variable", ["QLEDGER_RELEASED_PROGRAM", "QLEDGER_PREVIOUS_PROGRAM"])
def test_bug_1172_edit_is_refused_for_another_sender_after_a_refused_run_of_the_earlier_release(variable):
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, initial_balance = start_upgraded_network(cluster), cluster.get_balance(RECIPIENT)
        program = get_earlier_program(variable)
        write_batch(cluster)
        cluster.run_command(f"{format_command(1)} {bound_flag}", program=program)
        (cluster.directory / "outbox").rename(cluster.directory / "sent")
        write_batch(cluster, f"{CONTENT}8,5\n")
        result = cluster.try_command(f"{format_command(1, AMOUNT + 5)} {bound_flag}", program=program)
        assert "already used for other rows" in result.stderr, result.stderr
        exit_status = cluster.try_command(f"{format_command(2, AMOUNT + 5)} {bound_flag}").returncode
        credited_amount = cluster.get_balance(RECIPIENT) - initial_balance
        assert (exit_status, credited_amount) == (3, AMOUNT)


@pytest.mark.extended("needs 04284e4")
def test_bug_1172_batch_is_paid_with_a_new_journal_after_a_failed_run_of_the_earlier_release():
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, initial_balance = start_upgraded_network(cluster), cluster.get_balance(RECIPIENT)
        write_batch(cluster)
        command_line, closed_url = f"{format_command(1)} {bound_flag}", f"http://{cluster.reserve_address()}"
        program = get_earlier_program("QLEDGER_RELEASED_PROGRAM")
        assert cluster.try_command(f"{command_line} --timeout=1", nodes=[closed_url], program=program).returncode != 0
        result = cluster.try_command(command_line)
        assert (result.returncode, "name a new --journal" in result.stderr) == (3, True), result.stderr
        cluster.run_command(f"{command_line} --journal=new.pay-journal")
        cluster.run_command(command_line)
        assert cluster.get_balance(RECIPIENT) - initial_balance == AMOUNT


def test_bug_1172_batch_is_paid_after_a_failed_run_of_this_release():
    with Cluster() as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(RECIPIENT)
        write_batch(cluster)
        run_without_network(cluster, format_command(1))
        cluster.run_command(format_command(1))
        assert cluster.get_balance(RECIPIENT) - initial_balance == AMOUNT
