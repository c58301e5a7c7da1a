"""Which journals make `pay` refuse an equivalent batch id, and which must not."""

import pytest

from cluster import Cluster
from test_bug_1063_equivalent_batch_id import AMOUNT, BATCH_ID, DECOMPOSED_ID, pay_as_earlier_release

# No lookup covers this form of `TYPED_ID`.
USED_ID, TYPED_ID = "Payroll 2027\u201301", "Payroll 2027-01"


def run_pay(cluster, batch_id, flags="", input_name="a.csv", machine="a"):
    (input_path := cluster.directory / input_name).parent.mkdir(exist_ok=True)
    input_path.write_text(f"from,to,amount\n1,7,{AMOUNT}\n")
    return cluster.try_command(f"pay {input_name} --total={AMOUNT} {flags} --batch-id", batch_id, machine=machine)


@pytest.mark.parametrize(
    "arguments",
    [{"machine": "b"}, {"input_name": "copy/b.csv"}, {"flags": "--journal=new", "machine": "b"}],
    ids=["same_directory", "linked_journal", "named_journal"],
)
def test_bug_1102_later_journal_of_a_file_reveals_an_equivalent_id(arguments):
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        pay_as_earlier_release(cluster, USED_ID)
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        assert [run_pay(cluster, batch_id).returncode for batch_id in ("Payroll 2026-12", USED_ID)] == [0, 0]
        (cluster.directory / "unrelated.pay-journal").write_text("damaged")
        initial_balance = cluster.get_balance(7)
        result = run_pay(cluster, TYPED_ID, **arguments)
        assert (result.returncode, "is ambiguous" in result.stderr) == (3, True), result.stderr
        assert [run_pay(cluster, batch_id, "--dry-run").returncode for batch_id in (TYPED_ID, USED_ID)] == [1, 0]
        assert (run_pay(cluster, USED_ID, **arguments).returncode, cluster.get_balance(7)) == (0, initial_balance)


def test_bug_1103_named_journal_accepts_the_id_that_a_refusal_prints():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        pay_as_earlier_release(cluster, DECOMPOSED_ID)
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        initial_balance = cluster.get_balance(7)
        for index, (refused_id, printed_id) in enumerate([(USED_ID, TYPED_ID), (BATCH_ID, DECOMPOSED_ID)]):
            batch_ids = [refused_id, printed_id, refused_id, "another batch", printed_id]
            results = [run_pay(cluster, batch_id, f"--journal=journal-{index}") for batch_id in batch_ids]
            assert [result.returncode for result in results] == [3, 0, 3, 3, 0], results[1].stderr
        assert cluster.get_balance(7) - initial_balance == AMOUNT


def test_bug_1103_dry_run_refuses_a_new_id_that_is_not_canonical():
    with Cluster() as cluster:
        for batch_id, message in [(USED_ID, f'displayed like "{TYPED_ID}"'), ("\u200b", "has no visible character")]:
            result = run_pay(cluster, batch_id, "--dry-run")
            assert (result.returncode, message in result.stderr) == (1, True), result.stderr
        assert run_pay(cluster, TYPED_ID, "--dry-run").returncode == 0


def test_bug_1103_dry_run_reads_the_linked_and_the_named_journal():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        pay_as_earlier_release(cluster, USED_ID)
        assert run_pay(cluster, USED_ID, input_name="first/a.csv").returncode == 0
        for batch_id, flags, expected_statuses in [
            (TYPED_ID, "", [1, 3]),
            (USED_ID, "", [0, 0]),
            ("another batch", "--journal=first/a.csv.pay-journal", [1, 3]),
        ]:
            results = [run_pay(cluster, batch_id, f"{flags} {mode}", "copy/b.csv") for mode in ("--dry-run", "")]
            assert [result.returncode for result in results] == expected_statuses, batch_id
