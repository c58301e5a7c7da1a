"""A journal keeps its batch id, and an existing batch continues under its exact id."""

import uuid

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender
from test_bug_102_rule_version_3 import AMOUNT as VERSION_1_AMOUNT
from test_bug_102_rule_version_3 import sign_version_1
from test_bug_1061_stale_version_1_journal import RECIPIENT, SENDER, encode_rejected_journal
from test_bug_1063_equivalent_batch_id import AMOUNT, BATCH_ID, DECOMPOSED_ID, pay_as_earlier_release
from test_bug_1102_1103_journaled_batch_ids import TYPED_ID, USED_ID, run_pay


@pytest.fixture
def paid_cluster():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        pay_as_earlier_release(cluster, USED_ID)
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        yield cluster


@pytest.mark.parametrize("machine", ["a", "b"], ids=["same_machine", "other_machine"])
def test_bug_1118_equivalent_id_is_refused_after_a_timeout(paid_cluster, machine):
    cluster, initial_balance = paid_cluster, paid_cluster.get_balance(7)
    assert run_pay(cluster, USED_ID, input_name="first/a.csv").returncode == 0
    cluster.stop_processes(3)
    (cluster.directory / "a.csv").write_text(f"from,to,amount\n1,7,{AMOUNT}\n")
    command_line = f"pay a.csv --total={AMOUNT} --journal=named --timeout=2 --batch-id"
    cluster.run_command(command_line, USED_ID, machine=machine, nodes=[3], expected_status=3)
    result = run_pay(cluster, TYPED_ID, "--journal=named", machine=machine)
    assert (result.returncode, "it is for batch id" in result.stderr) == (3, True), result.stderr
    # Only a link in the state directory leads to the journal with attempts.
    result = run_pay(cluster, TYPED_ID, "--journal=new")
    assert (result.returncode, "is ambiguous" in result.stderr) == (3, True), result.stderr
    assert cluster.get_balance(7) == initial_balance


def test_bug_1119_exact_id_is_accepted_beside_another_senders_journal(paid_cluster):
    cluster, initial_balance = paid_cluster, paid_cluster.get_balance(7)
    (cluster.directory / "other.csv").write_text(f"from,to,amount\n2,8,{AMOUNT}\n")
    for machine, flags in zip("abc", ("", "--cancel", "--journal=c/named"), strict=True):
        cluster.run_command(f"pay other.csv --total={AMOUNT} --batch-id", TYPED_ID, machine=machine)
        result = run_pay(cluster, USED_ID, flags, f"{machine}/a.csv", machine)
        assert result.returncode == 0, result.stderr
    result = run_pay(cluster, TYPED_ID)
    assert (result.returncode, "use exactly that id" in result.stderr) == (3, True), result.stderr
    assert cluster.get_balance(7) == initial_balance


def test_bug_1120_version_1_journal_accepts_the_id_that_a_refusal_prints():
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        rejected = sign_version_1(cluster, create_genesis_sender(cluster, SENDER), uuid.uuid4())
        for machine in "ab":
            (cluster.directory / f"journal-{machine}").write_bytes(encode_rejected_journal(rejected))
        (cluster.directory / "a.csv").write_text(f"from,to,amount\n{SENDER},{RECIPIENT},{VERSION_1_AMOUNT}\n")
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)

        def retry_batch(machine, batch_id):
            flags = f"--total={VERSION_1_AMOUNT} --retry-rejected --journal=journal-{machine}"
            return cluster.try_command(f"pay a.csv {flags} --batch-id", batch_id, machine=machine).returncode

        assert [retry_batch("a", DECOMPOSED_ID), retry_batch("b", BATCH_ID)] == [0, 3]
        assert retry_batch("b", DECOMPOSED_ID) == 0
