"""Equal rows take their occurrences by line, or an earlier release with an identical copy exchanges their statuses."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from cluster_payments import derive_row_reference, read_row_statuses

# The label markers need two bulks.
SENDER, AMOUNT, FUNDED_ROW_COUNT, ROW_COUNT = 10, 10, 256, 513


def start_with_insufficient_balance(cluster):
    cluster.start_network()
    surplus = cluster.get_balance(SENDER) - AMOUNT * FUNDED_ROW_COUNT
    cluster.run_command(f"transfer --from={SENDER} --to=0 --amount={surplus}")


def pay_equal_rows(cluster, machine, program=None):
    """Pay a file whose labels descend, and return its statuses by line."""
    lines = (f"{SENDER},5,{AMOUNT},invoice-{index:03}\n" for index in reversed(range(ROW_COUNT)))
    (cluster.directory / f"{machine}.csv").write_text("from,to,amount,reference\n" + "".join(lines))
    command_line = f"pay {machine}.csv --batch-id=payroll-01 --total={AMOUNT * ROW_COUNT}"
    cluster.run_command(command_line, machine=machine, program=program, expected_status=1)
    statuses = read_row_statuses(cluster, machine)
    assert statuses.count("settled") == FUNDED_ROW_COUNT
    return statuses


def test_bug_970_rows_of_a_large_group_have_the_references_of_their_lines():
    with Cluster() as cluster:
        start_with_insufficient_balance(cluster)
        statuses = pay_equal_rows(cluster, "a")
        for index in range(0, ROW_COUNT, 64):
            reference = derive_row_reference(SENDER, 5, AMOUNT, 0, occurrence=index)
            command_line = f"transfer --from={SENDER} --to=5 --amount={AMOUNT} --reference={reference}"
            cluster.run_command(command_line, expected_status=0 if statuses[index] == "settled" else 1)


@pytest.mark.extended("needs 04284e4")
def test_bug_970_identical_copy_of_an_earlier_release_reports_the_same_statuses():
    earlier_program = get_earlier_program("QLEDGER_RELEASED_PROGRAM")
    with Cluster("--rule-version=2", program=earlier_program) as cluster:
        cluster.program = Cluster().program
        start_with_insufficient_balance(cluster)
        assert pay_equal_rows(cluster, "a") == pay_equal_rows(cluster, "b", earlier_program)
