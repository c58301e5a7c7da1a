"""Batch ids that are displayed alike must not each pay a file."""

import struct

import pytest

from cluster import Cluster, finish_command
from cluster_clients import create_client, create_genesis_sender
from qledger import Cancel, Payment, Rejected, Settled, Transfer
from qledger.commitments import compute_hash
from regression import check_regression, mark_known_bug

BATCH_ID, AMOUNT = "L\u00f6hne 2027-01", 1250
DECOMPOSED_ID = "Lo\u0308hne 2027-01"


def pay_batch(cluster, machine, batch_id):
    (cluster.directory / f"{machine}.csv").write_text(f"from,to,amount\n1,7,{AMOUNT}\n")
    result = cluster.try_command(f"pay {machine}.csv --total={AMOUNT} --batch-id", batch_id, machine=machine)
    return result.returncode, "is ambiguous" in result.stderr


def pay_as_earlier_release(cluster, batch_id):
    """Send the row with the reference of K22, after a marker in the older form of K23."""
    encoded_id = struct.pack("<I", len(batch_id.encode())) + batch_id.encode()
    row_id = struct.pack("<IIQI", 1, 7, AMOUNT, 0)
    digest = int.from_bytes(compute_hash(0x33, struct.pack("<I", 1) + row_id + b"\0")[:8], "little")
    marker = Payment(1, compute_hash(0x32, encoded_id)[:16], Transfer(1, digest))
    row = Payment(1, compute_hash(0x31, encoded_id + row_id + bytes(4))[:16], Transfer(7, AMOUNT))
    client, key = create_client(cluster), create_genesis_sender(cluster, 1).key
    assert [type(client.send_payment(key, payment)) for payment in (marker, row)] == [Rejected, Settled]


def test_bug_1063_equivalent_batch_id_is_refused():
    with Cluster() as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(7)
        assert pay_batch(cluster, "a", BATCH_ID) == (0, False)
        equivalent_ids = [DECOMPOSED_ID, f"\ufeff{BATCH_ID}", f"{BATCH_ID}\u200b"]
        equivalent_ids += [BATCH_ID.replace(" ", "\u00a0"), BATCH_ID.replace("-", "\u2011")]
        results = {pay_batch(cluster, machine, batch_id) for batch_id in equivalent_ids for machine in "ab"}
        assert pay_batch(cluster, "b", BATCH_ID) == (0, False)
        assert (results, cluster.get_balance(7) - initial_balance) == ({(3, True)}, AMOUNT)


def test_bug_1063_batch_of_an_earlier_release_keeps_its_exact_id():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(7)
        typed_ids = {DECOMPOSED_ID: BATCH_ID, "\ufeffpayroll-01": "payroll-01", "payroll\u00a002": "payroll 02"}
        for used_id in typed_ids:
            pay_as_earlier_release(cluster, used_id)
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        for index, (used_id, typed_id) in enumerate(typed_ids.items()):
            results = [pay_batch(cluster, f"copy-{index}", batch_id) for batch_id in (typed_id, used_id, typed_id)]
            assert results == [(3, True), (0, False), (3, True)]
        assert cluster.get_balance(7) - initial_balance == len(typed_ids) * AMOUNT


@mark_known_bug(1063)
def test_bug_1063_earlier_batch_with_a_zero_width_space_is_not_paid_again():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(7)
        pay_as_earlier_release(cluster, "payroll\u200b-01")
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        pay_batch(cluster, "a", "payroll-01")
        with check_regression():
            assert cluster.get_balance(7) - initial_balance == AMOUNT


@pytest.mark.parametrize("similar_id", ["p\u0430yroll-01", "Payroll-01"], ids=["cyrillic", "upper_case"])
def test_bug_1063_id_with_a_similar_letter_is_not_paid_again(similar_id):
    with Cluster() as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(7)
        assert pay_batch(cluster, "a", "payroll-01") == (0, False)
        assert pay_batch(cluster, "b", similar_id) == (3, True)
        assert cluster.get_balance(7) - initial_balance == AMOUNT


@pytest.mark.parametrize("rule_version", [2, 3])
def test_bug_1063_first_of_several_similar_ids_owns_the_batch(rule_version):
    with Cluster(f"--rule-version={rule_version}") as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(7)
        id_groups = [("Bill-01", "bill-01", "BILL-01", "\u0412ill-01"), ("no\u03bd-01", "nov-01", "NO\u039d-01")]
        for index, (used_id, *similar_ids) in enumerate(id_groups):
            assert pay_batch(cluster, f"first-{index}", used_id) == (0, False)
            results = {pay_batch(cluster, f"copy-{index}", batch_id) for batch_id in similar_ids}
            assert (results, pay_batch(cluster, f"copy-{index}", used_id)) == ({(3, True)}, (0, False))
        assert cluster.get_balance(7) - initial_balance == len(id_groups) * AMOUNT


def test_bug_1063_concurrent_runs_with_similar_ids_pay_once():
    with Cluster() as cluster:
        cluster.start_network()
        initial_balance, processes = cluster.get_balance(7), []
        for machine, batch_id in zip("abc", ("payroll-01", "Payroll-01", "PAYROLL-01"), strict=True):
            (cluster.directory / f"{machine}.csv").write_text(f"from,to,amount\n1,7,{AMOUNT}\n")
            command_line = f"pay {machine}.csv --total={AMOUNT} --batch-id={batch_id}"
            processes.append(cluster.start_command(command_line, machine=machine))
        assert sorted(finish_command(process).returncode for process in processes) == [0, 3, 3]
        assert cluster.get_balance(7) - initial_balance == AMOUNT


def test_bug_1063_run_continues_after_its_own_id_marker():
    """The marker of K22 is on the ledger, as after a crash before the batch's own marker."""
    used_id, folded_id = (struct.pack("<I", 10) + text for text in (b"Payroll-01", b"payroll-01"))
    deadline_ms = 0xFFFFFE << 40 | int.from_bytes(compute_hash(0x33, used_id)[:5], "little")
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        marker = Payment(1, compute_hash(0x32, folded_id)[:16], Cancel(), deadline_ms=deadline_ms)
        create_client(cluster).send_payment(create_genesis_sender(cluster, 1).key, marker)
        results = [pay_batch(cluster, "a", batch_id) for batch_id in ("payroll-01", "PAYROLL-01", "Payroll-01")]
        assert results == [(3, True), (3, True), (0, False)]


def test_bug_1063_batch_of_an_earlier_release_is_found_in_common_cases():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(7)
        typed_ids = {"Payroll-01": "payroll-01", "PAYROLL-02": "Payroll-02", "payroll-03": "p\u0430yroll-03"}
        for index, (used_id, typed_id) in enumerate(typed_ids.items()):
            pay_as_earlier_release(cluster, used_id)
            results = [pay_batch(cluster, f"copy-{index}", batch_id) for batch_id in (typed_id, used_id)]
            assert results == [(3, True), (0, False)]
        assert cluster.get_balance(7) - initial_balance == len(typed_ids) * AMOUNT
