"""A row that one machine has added and paid must not be paid again as an edit, if either runs an earlier release."""

import json

import pytest

from cluster import Cluster, send_request
from cluster_operations import get_earlier_program
from cluster_payments import add_row_as_earlier_release, derive_row_reference, pay_rows
from regression import check_regression, mark_known_bug

FIRST_ROWS = [(1, 5, 10)]
KNOWN_BUG = mark_known_bug(107)


def upgrade_rules(cluster):
    cluster.record_change("upgrade")
    cluster.wait_for_blocks(0, 3)


@pytest.mark.extended("needs d329190 and 04284e4")
@pytest.mark.parametrize("variable", ["QLEDGER_PREVIOUS_PROGRAM", "QLEDGER_RELEASED_PROGRAM"])
@pytest.mark.parametrize("rule_version", [pytest.param(2, marks=KNOWN_BUG), 3])
def test_bug_107_earlier_release_does_not_pay_the_edit_of_an_added_row(variable, rule_version):
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        cluster.start_network()
        upgrade_rules(cluster)
        program, cluster.program = get_earlier_program(variable), Cluster().program
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        balance, flags = cluster.get_balance(7), f"--timeout=5 --unused-through={cluster.get_height()}"
        assert pay_rows(cluster, "a", FIRST_ROWS, flags, program=program) == 0
        if rule_version == 3:
            upgrade_rules(cluster)
        assert pay_rows(cluster, "b", FIRST_ROWS, flags) == 0
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (1, 7, 700)], flags) == 0
        status = pay_rows(cluster, "a", [*FIRST_ROWS, (1, 7, 750)], flags, program=program)
        with check_regression():
            assert (status, cluster.get_balance(7) - balance) == (3, 700)


def test_bug_107_upgraded_chain_refuses_the_lookups_of_an_earlier_release():
    with Cluster("--rule-version=2") as cluster:

        def send_lookup(headers):
            body = json.dumps([{"from": 1, "reference": "1" * 32}]).encode()
            return send_request(cluster.get_url(0), "/v1/payments/lookup", body, headers).status

        cluster.start_network()
        assert send_lookup({"Accept": "*/*"}) == 200
        upgrade_rules(cluster)
        assert send_lookup({"Accept": "*/*"}) == 403
        assert send_lookup({"Accept": "*/*", "User-Agent": "curl"}) == send_lookup({}) == 200
        assert pay_rows(cluster, "a", FIRST_ROWS) == 0


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_bug_107_edit_of_the_sender_of_an_unrecorded_row_is_refused(is_upgraded):
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        balance = cluster.get_balance(6)
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        add_row_as_earlier_release(cluster, 2, 6, 700)
        # Another sender's own batch has the same id.
        assert pay_rows(cluster, "c", [(4, 7, 700)]) == 0
        if is_upgraded:
            upgrade_rules(cluster)
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (3, 6, 750)]) == 3
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (2, 6, 700), (3, 7, 700)]) == 0
        assert cluster.get_balance(6) - balance == 700


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("generation", [0, 2])
def test_bug_107_edit_of_both_accounts_of_an_unrecorded_row_is_refused(is_upgraded, generation):
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        for earlier_generation in range(generation):
            reference = derive_row_reference(2, 6, 700, earlier_generation)
            line = f"transfer --from=2 --to=6 --amount=700 --reference={reference} --deadline=2020-01-01T00:00:00Z"
            cluster.run_command(line, expected_status=1)
        add_row_as_earlier_release(cluster, 2, 6, 700, generation)
        if is_upgraded:
            upgrade_rules(cluster)
        balance = cluster.get_balance(7)
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (3, 7, 700)]) == 3
        assert cluster.get_balance(7) == balance
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (2, 6, 700), (3, 7, 700)]) == 0


@pytest.mark.parametrize("recipient", [6, 7])
def test_bug_107_edit_of_the_sender_is_refused_in_a_batch_of_rule_version_3(recipient):
    """An earlier release can add the row through a proxy that adds `User-Agent`."""
    with Cluster("--rule-version=2", interval_ms=100) as cluster:
        cluster.start_network()
        cluster.record_change("upgrade --max-lifetime-ms=10000")
        cluster.wait_for_blocks(0, 110)
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        add_row_as_earlier_release(cluster, 2, 6, 700)
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (3, recipient, 750)]) == 3
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (2, 6, 700), (3, recipient, 750)]) == 0


@pytest.mark.parametrize("search", ["sender", "blocks", "recipient"])
def test_bug_107_unrecorded_row_is_found_if_only_a_later_equal_row_has_settled(search):
    sender = 1 if search == "sender" else 2
    with Cluster("--rule-version=2", interval_ms=100) as cluster:
        cluster.start_network()
        if search == "recipient":
            cluster.record_change("upgrade --max-lifetime-ms=10000")
            cluster.wait_for_blocks(0, 110)
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        for occurrence, flags, status in (0, "--deadline=2020-01-01T00:00:00Z", 1), (1, "", 0):
            reference = derive_row_reference(sender, 6, 700, 0, occurrence)
            line = f"transfer --from={sender} --to=6 --amount=700 --reference={reference} {flags}"
            cluster.run_command(line, expected_status=status)
        balance = cluster.get_balance(6)
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (1, 6, 750)]) == 3
        assert cluster.get_balance(6) == balance


def test_bug_107_later_reduction_of_the_lifetime_does_not_shorten_the_scan():
    with Cluster("--rule-version=2", interval_ms=100) as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        upgrade_rules(cluster)
        cluster.wait_for_blocks(0, 110)
        add_row_as_earlier_release(cluster, 2, 6, 700)
        cluster.record_change("membership propose rules --max-lifetime-ms=10000")
        cluster.wait_for_blocks(0, 3)
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (3, 7, 700)]) == 3
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (2, 6, 700), (3, 7, 700)]) == 0


def test_bug_107_block_scan_finds_a_later_equal_row_while_the_first_has_no_result():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        reference = derive_row_reference(2, 6, 700, 0, occurrence=3)
        cluster.run_command(f"transfer --from=2 --to=6 --amount=700 --reference={reference}")
        balance = cluster.get_balance(6)
        assert pay_rows(cluster, "b", [*FIRST_ROWS, (1, 6, 750)]) == 3
        assert cluster.get_balance(6) == balance
