"""A journal from rule version 1 holds a row as rejected, and lacks the retry that paid it."""

import struct
import uuid
import zlib

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions
from cluster_payments import pay_rows, read_row_statuses
from qledger import Transfer
from test_bug_102_rule_version_3 import AMOUNT, sign_version_1

SENDER, RECIPIENT = 5, 1
ORIGINAL_ROWS, CORRECTED_ROWS = [(SENDER, RECIPIENT, AMOUNT)], [(SENDER, RECIPIENT, AMOUNT - 1)]


def encode_rejected_journal(transaction):
    """Return the journal of 63c837c after the rejection of `transaction`."""
    signed_entry = struct.pack("<BIIIQI176sB", 0, 1, *ORIGINAL_ROWS[0], 0, transaction.data, 0)
    resolved_entry = struct.pack("<BIQBQII18s", 1, 1, 0, 1, 1, 0, 18, b"insufficient_funds")
    entries = signed_entry, resolved_entry
    frames = b"".join(struct.pack("<II", len(entry), zlib.crc32(entry)) + entry for entry in entries)
    length = 60 + len(frames)
    return struct.pack("<8sI32sQq", b"QLEDGERP", 1, transaction.chain_id, length, ~length) + frames


@pytest.mark.parametrize("is_retried", [True, False])
def test_bug_1061_row_that_version_1_retried_is_neither_rejected_nor_corrected(is_retried):
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        sender, initial_balance = create_genesis_sender(cluster, SENDER), cluster.get_balance(RECIPIENT)
        rejected, retry = (sign_version_1(cluster, sender, uuid.uuid4()) for _ in range(2))
        (cluster.directory / "journal").write_bytes(encode_rejected_journal(rejected))
        if is_retried:
            settle_transactions(cluster, 0, [retry])
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)

        def run_pay(rows, flags=""):
            return pay_rows(cluster, "a", rows, f"--journal=journal {flags}"), *read_row_statuses(cluster, "a")

        results = [run_pay(ORIGINAL_ROWS), run_pay(CORRECTED_ROWS)]
        if is_retried:
            # The cancel closes the original row with a marker, which must not end the check of that row.
            results += [run_pay(CORRECTED_ROWS, flags) for flags in ("--cancel", "--retry-rejected")]
        expected = ([(3, "unknown")] * 4, AMOUNT) if is_retried else ([(1, "rejected"), (0, "settled")], AMOUNT - 1)
        assert (results, cluster.get_balance(RECIPIENT) - initial_balance) == expected


@pytest.mark.parametrize("rows", [ORIGINAL_ROWS, [(SENDER, RECIPIENT, AMOUNT - 2)]], ids=["retry", "other_correction"])
@pytest.mark.parametrize("correction_sender", [SENDER, SENDER + 1])
def test_bug_1061_row_that_version_1_corrected_is_not_paid_again(correction_sender, rows):
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        sender, initial_balance = create_genesis_sender(cluster, SENDER), cluster.get_balance(RECIPIENT)
        rejected = sign_version_1(cluster, sender, uuid.uuid4())
        (cluster.directory / "journal").write_bytes(encode_rejected_journal(rejected))
        # The journal has the rejection at height 1.
        cluster.wait_for_blocks(0, 1)
        sender = create_genesis_sender(cluster, correction_sender)
        correction = sign_version_1(cluster, sender, uuid.uuid4(), Transfer(RECIPIENT, AMOUNT - 1))
        settle_transactions(cluster, 0, [correction])
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        assert cluster.get_balance(RECIPIENT) - initial_balance == AMOUNT - 1
        assert pay_rows(cluster, "a", rows, "--journal=journal --retry-rejected") == 3
        # A user would pay a `rejected` row in a new batch.
        for flags in ("", "--cancel"):
            exit_status = pay_rows(cluster, "a", ORIGINAL_ROWS, f"--journal=journal {flags}")
            assert (exit_status, read_row_statuses(cluster, "a")) == (3, ["unknown"])
        assert pay_rows(cluster, "a", rows, "--journal=journal --retry-rejected") == 3
        assert cluster.get_balance(RECIPIENT) - initial_balance == AMOUNT - 1


def test_bug_1061_equal_transfer_of_version_1_gives_no_advice_to_repeat():
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        sender = create_genesis_sender(cluster, SENDER)
        rejected, retry = (sign_version_1(cluster, sender, uuid.uuid4()) for _ in range(2))
        (cluster.directory / "journal").write_bytes(encode_rejected_journal(rejected))
        settle_transactions(cluster, 0, [retry])
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        (cluster.directory / "a.csv").write_text(f"from,to,amount\n{SENDER},{RECIPIENT},{AMOUNT}\n")
        result = cluster.try_command(f"pay a.csv --total={AMOUNT} --journal=journal --batch-id=batch")
        assert (result.returncode, "latest --journal" in result.stderr) == (3, True), result.stderr
        assert "Run the same command again" not in result.stderr
