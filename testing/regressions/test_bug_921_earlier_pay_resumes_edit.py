"""Under rule version 3, `pay` of an earlier release must not resume a journaled row whose edit has settled."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from cluster_payments import pay_rows
from proxies import is_submission, start_http_proxy


@pytest.mark.extended("needs an earlier release")
@pytest.mark.parametrize("variable", ["QLEDGER_RELEASED_PROGRAM", "QLEDGER_PREVIOUS_PROGRAM"])
def test_bug_921_earlier_pay_does_not_resume_an_edited_row(variable):
    program = get_earlier_program(variable)
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        cluster.start_network()
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        cluster.program = Cluster().program
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        flags, rows = f"--unused-through={cluster.get_height()}", [(1, 5, 10)]
        balance, added = cluster.get_balance(7), [*rows, (1, 7, 700)]
        url = start_http_proxy(cluster, lambda path, body, forward: None if is_submission(path, body) else forward(0))
        assert pay_rows(cluster, "a", rows, flags, program=program) == 0
        assert pay_rows(cluster, "a", added, f"{flags} --timeout=5", program=program, nodes=[url]) == 3
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        assert pay_rows(cluster, "b", rows, flags) == 0
        assert pay_rows(cluster, "b", [*rows, (1, 7, 750)], flags) == 0
        assert pay_rows(cluster, "a", added, f"{flags} --timeout=5", program=program) == 3
        cluster.wait_for_blocks(0, 3)
        assert cluster.get_balance(7) - balance == 750
        cluster.run_command("transfer --from=1 --to=2 --amount=1", program=program, machine="c")
