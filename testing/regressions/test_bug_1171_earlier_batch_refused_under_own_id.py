"""The unchanged file of an earlier release's batch must keep running under its exact id."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from regression import check_regression, mark_known_bug
from test_bug_1155_moved_journal_of_earlier_release_pays_again import start_upgraded_network

FIRST_ID, SECOND_ID = "Feb", "feb"
RELEASE_VARIABLES = ["QLEDGER_RELEASED_PROGRAM", "QLEDGER_PREVIOUS_PROGRAM"]


def run_pay(cluster, name, batch_id, senders, recipient, flags, **options):
    lines = "".join(f"{sender},{recipient},10\n" for sender in senders)
    (cluster.directory / f"{name}.csv").parent.mkdir(exist_ok=True)
    (cluster.directory / f"{name}.csv").write_text(f"from,to,amount\n{lines}")
    command_line = f"pay {name}.csv --batch-id={batch_id} --total={10 * len(senders)} {flags}"
    return cluster.try_command(command_line, machine=name.replace("/", "-"), **options).returncode


@pytest.mark.extended("needs d329190 and 04284e4")
@pytest.mark.parametrize("variable", RELEASE_VARIABLES)
def test_bug_1171_settled_batches_with_over_16_senders_are_reported_as_settled(variable):
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, senders = start_upgraded_network(cluster), range(1, 18)
        batches = [("a", FIRST_ID, senders, 100, bound_flag), ("b", SECOND_ID, senders, 101, bound_flag)]
        assert [run_pay(cluster, *batch, program=get_earlier_program(variable)) for batch in batches] == [0, 0]
        exit_statuses = [run_pay(cluster, *batch) for batch in batches]
        assert exit_statuses == [0, 0]


@pytest.mark.extended("needs d329190 and 04284e4")
@pytest.mark.parametrize("variable", RELEASE_VARIABLES)
def test_bug_1171_rejected_batch_with_over_16_senders_is_reported_and_cancelled(variable):
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, program = start_upgraded_network(cluster), get_earlier_program(variable)
        batch = ("a", FIRST_ID, range(1, 18), 100)
        assert run_pay(cluster, *batch, f"{bound_flag} --deadline=2020-01-01T00:00:00Z", program=program) == 1
        assert run_pay(cluster, "b", SECOND_ID, [17], 101, bound_flag, program=program) == 0
        exit_statuses = [
            run_pay(cluster, *batch, f"{bound_flag} {flag}") for flag in ("", "--cancel", "--retry-rejected")
        ]
        assert exit_statuses == [1, 1, 0]


@pytest.mark.extended("needs d329190 and 04284e4")
@pytest.mark.parametrize("variable", RELEASE_VARIABLES)
def test_bug_1171_settled_batch_with_an_added_sender_is_reported_as_settled(variable):
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, program = start_upgraded_network(cluster), get_earlier_program(variable)
        for senders in ([1], [1, 2]):
            assert run_pay(cluster, "a", FIRST_ID, senders, 100, bound_flag, program=program) == 0
        assert run_pay(cluster, "b", SECOND_ID, [2], 101, bound_flag, program=program) == 0
        exit_status = run_pay(cluster, "a", FIRST_ID, [1, 2], 100, bound_flag)
        assert exit_status == 0


@pytest.mark.extended("needs 04284e4")
def test_bug_1171_settled_batches_with_over_16_senders_are_reported_without_their_journals():
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, program = start_upgraded_network(cluster), get_earlier_program("QLEDGER_RELEASED_PROGRAM")
        batches = [(FIRST_ID, range(1, 18), 100, bound_flag), (SECOND_ID, range(1, 18), 101, bound_flag)]
        assert [run_pay(cluster, name, *batch, program=program) for name, batch in zip("ab", batches, strict=True)] == [
            0,
            0,
        ]
        balances = [cluster.get_balance(recipient) for recipient in (100, 101)]
        assert [run_pay(cluster, name, *batch) for name, batch in zip(["c/a", "d/b"], batches, strict=True)] == [0, 0]
        assert [cluster.get_balance(recipient) for recipient in (100, 101)] == balances


@mark_known_bug(1171)
@pytest.mark.extended("needs 04284e4")
def test_bug_1171_settled_batch_is_reported_after_a_new_batch_of_its_unmarked_sender():
    with Cluster("--rule-version=1", program=get_earlier_program()) as cluster:
        bound_flag, program = start_upgraded_network(cluster), get_earlier_program("QLEDGER_RELEASED_PROGRAM")
        batch = ("a", SECOND_ID, range(1, 18), 100, bound_flag)
        assert run_pay(cluster, *batch, program=program) == 0
        # In another directory, so that the first batch's journal does not refuse the id.
        run_pay(cluster, "b/b", FIRST_ID, [17], 101, bound_flag)
        exit_status = run_pay(cluster, *batch)
        with check_regression():
            assert exit_status == 0
