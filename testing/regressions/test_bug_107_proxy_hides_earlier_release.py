"""Under rule version 3, `pay` of 04284e4 must not pay an edited row again through a proxy that adds `User-Agent`."""

import pytest

from cluster import Cluster, send_request
from cluster_operations import get_earlier_program
from cluster_payments import pay_rows
from proxies import start_http_proxy
from regression import check_regression, mark_known_bug


@mark_known_bug(107)
@pytest.mark.extended("needs d329190 and 04284e4")
def test_bug_107_earlier_release_behind_a_proxy_does_not_pay_the_edit_of_an_added_row():
    program = get_earlier_program("QLEDGER_RELEASED_PROGRAM")
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        cluster.start_network()
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        cluster.program = Cluster().program
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        balance, flags, rows = cluster.get_balance(7), f"--unused-through={cluster.get_height()}", [(1, 5, 10)]
        assert pay_rows(cluster, "a", rows, flags, program=program) == 0
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        assert pay_rows(cluster, "b", rows, flags) == 0
        assert pay_rows(cluster, "b", [*rows, (1, 7, 700)], flags) == 0
        headers = {"Accept": "*/*", "Content-Type": "application/json", "User-Agent": "proxy"}
        url = start_http_proxy(cluster, lambda path, body, _: send_request(cluster.get_url(0), path, body, headers))
        pay_rows(cluster, "a", [*rows, (1, 7, 750)], f"{flags} --timeout=15", program=program, nodes=[url])
        with check_regression():
            assert cluster.get_balance(7) - balance == 700
