"""Mixed releases must not pay both a rejected row and its correction."""

import pytest

from cluster import Cluster, send_request
from cluster_clients import open_account
from cluster_operations import get_earlier_program
from cluster_payments import pay_rows
from proxies import start_http_proxy
from regression import check_regression, mark_known_bug

KNOWN_BUG = mark_known_bug(111)


@pytest.fixture
def cluster():
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        cluster.record_change("upgrade --rule-version=2")
        cluster.wait_for_blocks(0, 3)
        yield cluster


@pytest.mark.extended("needs d329190 and 04284e4")
@pytest.mark.parametrize(
    "case", ["direct", pytest.param("proxy", marks=KNOWN_BUG), pytest.param("corrected by 04284e4", marks=KNOWN_BUG)]
)
def test_bug_111_earlier_release_does_not_pay_a_corrected_row(cluster, case):
    def add_user_agent(path, body, forward):
        content_type = "application/json" if body.startswith((b"[", b"{")) else "application/octet-stream"
        return send_request(cluster.get_url(0), path, body, {"Content-Type": content_type, "User-Agent": "proxy"})

    nodes = [start_http_proxy(cluster, add_user_agent)] if case == "proxy" else [0, 1]
    program = get_earlier_program("QLEDGER_RELEASED_PROGRAM") if case == "corrected by 04284e4" else None
    sender, balance = open_account(cluster, 1000), cluster.get_balance(7)
    rows, flags = [(sender.id, 7, 1250)], f"--key={sender.key_path.name}"
    assert pay_rows(cluster, "a", rows, flags, program=get_earlier_program(), nodes=nodes) == 1
    assert pay_rows(cluster, "b", rows, flags, program=program) == 1
    assert pay_rows(cluster, "b", [(sender.id, 7, 950)], flags, program=program) == 0
    cluster.run_command(f"transfer --from=0 --to={sender.id} --amount=5000", machine="funder")
    pay_rows(cluster, "a", rows, f"{flags} --retry-rejected", program=get_earlier_program(), nodes=nodes)
    with check_regression():
        assert cluster.get_balance(7) - balance == 950


@pytest.mark.extended("needs d329190")
def test_bug_111_row_whose_sender_d329190_corrected_is_not_retried(cluster):
    sender, other_sender = open_account(cluster, 1000), open_account(cluster, 2000)
    rows, flags = [(sender.id, 7, 1250)], f"--key={sender.key_path.name} --key={other_sender.key_path.name}"
    balance = cluster.get_balance(7)
    assert pay_rows(cluster, "a", rows, flags, program=get_earlier_program()) == 1
    assert pay_rows(cluster, "b", rows, flags) == 1
    assert pay_rows(cluster, "a", [(other_sender.id, 7, 1250)], flags, program=get_earlier_program()) == 0
    cluster.run_command(f"transfer --from=0 --to={sender.id} --amount=5000", machine="funder")
    status = pay_rows(cluster, "b", rows, f"{flags} --retry-rejected")
    assert (status, cluster.get_balance(7) - balance) == (3, 1250)
