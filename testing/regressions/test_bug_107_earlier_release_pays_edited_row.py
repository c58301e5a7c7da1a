"""`pay` of an earlier release must not pay the edit of a row that the current release has added and paid."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from regression import check_regression, mark_known_bug


@pytest.mark.extended("needs d329190")
@mark_known_bug(107)
def test_bug_107_earlier_release_does_not_pay_the_edit_of_an_added_row():
    with Cluster("--rule-version=1") as cluster:

        def write_rows(machine, amounts):
            rows = "".join(f"1,7,{amount}\n" for amount in amounts)
            (cluster.directory / f"{machine}.csv").write_text(f"from,to,amount\n{rows}")
            return f"pay {machine}.csv --batch-id=payroll-01 --total={sum(amounts)}"

        cluster.start_network()
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        balance = cluster.get_balance(7)
        cluster.run_command(write_rows("a", [10]), program=get_earlier_program())
        cluster.run_command(write_rows("b", [10]), machine="b")
        cluster.run_command(write_rows("b", [10, 700]), machine="b")
        cluster.try_command(write_rows("a", [10, 750]), program=get_earlier_program())
        with check_regression():
            assert cluster.get_balance(7) - balance == 710
