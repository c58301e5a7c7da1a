"""A stale journal of rule version 1 must not pay the edit of a row that another copy added under that version."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from cluster_payments import pay_rows

FIRST_ROW, ADDED_ROW = (1, 5, 10), (1, 7, 700)


def pay_with_first_release(cluster, machine, rows):
    lines = "".join(f"{sender},{recipient},{amount}\n" for sender, recipient, amount in rows)
    (cluster.directory / f"{machine}.csv").write_text(f"from,to,amount\n{lines}")
    program = get_earlier_program("QLEDGER_FIRST_PROGRAM")
    cluster.run_command(f"pay {machine}.csv --journal=journal-{machine}", machine=machine, program=program)


def upgrade_network(cluster):
    cluster.record_change("upgrade")
    cluster.wait_for_blocks(0, 3)
    cluster.stop_processes(*cluster.indexes)
    cluster.program = Cluster().program
    cluster.start_network()


@pytest.mark.extended("needs 63c837c and d329190")
@pytest.mark.parametrize("edited_row", [(1, 7, 750), (2, 7, 700)], ids=["amount", "sender"])
def test_bug_1156_edit_of_a_row_that_version_1_added_is_refused(edited_row):
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(7)
        pay_with_first_release(cluster, "a", [FIRST_ROW])
        shutil.copy(cluster.directory / "journal-a", cluster.directory / "journal-b")
        pay_with_first_release(cluster, "b", [FIRST_ROW, ADDED_ROW])
        upgrade_network(cluster)
        assert cluster.get_balance(7) - initial_balance == 700

        # The cancel journals the row, which must not end its check.
        for flags in ("", "--cancel", "--retry-rejected"):
            exit_status = pay_rows(cluster, "a", [FIRST_ROW, edited_row], f"--journal=journal-a {flags}")
            assert (exit_status, cluster.get_balance(7) - initial_balance) == (3, 700), flags


@pytest.mark.extended("needs 63c837c and d329190")
def test_bug_1156_row_is_added_if_the_journal_has_every_transfer_of_version_1():
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        cluster.start_network()
        pay_with_first_release(cluster, "a", [FIRST_ROW])
        upgrade_network(cluster)
        assert pay_rows(cluster, "a", [FIRST_ROW, ADDED_ROW], "--journal=journal-a") == 0
