"""One faulty signature verifier on every validator finalizes no forgery, and loses no payment (spec/verifiers.md)."""

import json
import time

import pytest

from cluster import Cluster
from cluster_clients import BODY_BYTES, create_genesis_sender, settle_transactions, submit_transactions
from devnet_process import find_program
from polling import poll_until, wait_for_value
from qledger import Transaction, Transfer
from regression import check_regression, mark_known_bug

ACCEPTED_AMOUNT, REJECTED_AMOUNT, GENESIS_BALANCE = 666, 777, 1_000_000_000
VICTIM, PAYER, BYSTANDER = 10, 11, 12
# Node 0 has 62% of the stake and is assigned the first verifier. The others are assigned the second.
OWNER_INDEXES = {"first": 0, "second": 3}


def restart_network(cluster: Cluster, faulty_verifier: str, setting: str) -> None:
    cluster.stop_processes(*cluster.processes)
    cluster.configure_nodes({"signature_verifier": setting})
    for index in cluster.indexes:
        (directory := cluster.directory / f"intake-{index}").mkdir(exist_ok=True)
        fault = {"accepted_amount": ACCEPTED_AMOUNT, "rejected_amount": REJECTED_AMOUNT}
        behavior = {**fault, "is_first": faulty_verifier == "first", "intake_directory": str(directory)}
        options = f"--config=nodes/{index}/node.toml", f"--behavior={json.dumps({'faulty_verifier': behavior})}"
        cluster.start_process(index, find_program("qledger-chaos"), "byzantine-node", *options)
    cluster.wait_until_voting(*cluster.indexes)


def force_into_lane(cluster: Cluster, owner_index: int, refuser_index: int, transaction: Transaction) -> None:
    """Return once the status of node `refuser_index` names the signature and its lane."""
    (path := cluster.directory / "transaction").write_bytes(transaction.data)
    path.rename(cluster.directory / f"intake-{owner_index}" / path.name)
    expected_parts = transaction.data[BODY_BYTES:].hex(), f"of lane {owner_index}"

    def is_reported() -> bool:
        status = json.dumps(cluster.get_json(refuser_index, "/v1/status"))
        return all(part in status for part in expected_parts)

    wait_for_value(is_reported)
    wait_for_value(lambda: all(part in cluster.read_log(refuser_index) for part in expected_parts))
    assert cluster.get_metric(refuser_index, "verifier_disagreements_total") > 0


@pytest.mark.parametrize(("faulty_verifier", "correct_verifier"), [("first", "second"), ("second", "first")])
def test_disagreement_excludes_the_batch_until_operators_choose(faulty_verifier: str, correct_verifier: str) -> None:
    faulty_index, correct_index = OWNER_INDEXES[faulty_verifier], OWNER_INDEXES[correct_verifier]
    with Cluster() as cluster:
        restart_network(cluster, faulty_verifier, "assigned")
        victim, payer, bystander = (create_genesis_sender(cluster, account) for account in (VICTIM, PAYER, BYSTANDER))
        valid = payer.sign_transaction(Transfer(1, REJECTED_AMOUNT))
        unsigned = victim.sign_transaction(Transfer(1, ACCEPTED_AMOUNT))
        forged = Transaction(unsigned.chain_id, unsigned.data[:BODY_BYTES] + bytes([1, *[0] * 63]))

        for index in (faulty_index, correct_index):
            results = submit_transactions(cluster, index, [forged, valid])
            assert [result.outcome for result in results] == ["refused"] * 2

        force_into_lane(cluster, faulty_index, correct_index, forged)
        force_into_lane(cluster, correct_index, faulty_index, valid)
        settle_transactions(cluster, 1, [bystander.sign_transaction()])
        cluster.wait_for_blocks(1, 10)
        assert [cluster.get_balance(VICTIM), cluster.get_balance(PAYER)] == [GENESIS_BALANCE] * 2
        assert [cluster.get_metric(index, "invalid_peer_inputs_total") for index in cluster.indexes] == [0] * 4

        # The runbook's step. The valid transfer is paid without a resend, and the stored forgery is checked again.
        restart_network(cluster, faulty_verifier, correct_verifier)
        wait_for_value(lambda: cluster.get_balance(PAYER) == GENESIS_BALANCE - REJECTED_AMOUNT)
        settle_transactions(cluster, faulty_index, [bystander.sign_transaction()])
        assert cluster.get_balance(VICTIM) == GENESIS_BALANCE
        assert (cluster.get_data_directory(faulty_index) / "signature-verifier").read_text() == ""

        # The control: the faulty verifier alone pays the forgery.
        restart_network(cluster, faulty_verifier, faulty_verifier)
        settle_transactions(cluster, 1, [forged])
        wait_for_value(lambda: cluster.get_balance(VICTIM) == GENESIS_BALANCE - ACCEPTED_AMOUNT)


@pytest.mark.bug(1922)
@mark_known_bug(1922)
@pytest.mark.extended("waits three minutes for the expiry of batches (C31)")
def test_rejected_batch_of_an_idle_lane_is_pruned_after_its_expiry() -> None:
    with Cluster("--max-lifetime-ms=2000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        restart_network(cluster, "second", "assigned")
        unsigned = create_genesis_sender(cluster, VICTIM).sign_transaction(Transfer(1, ACCEPTED_AMOUNT))
        force_into_lane(
            cluster, 3, 0, Transaction(unsigned.chain_id, unsigned.data[:BODY_BYTES] + bytes([1, *[0] * 63]))
        )
        restart_network(cluster, "second", "first")
        segment_path = min((cluster.get_data_directory(3) / "batches").iterdir())
        bystander = create_genesis_sender(cluster, BYSTANDER)
        settle_transactions(cluster, 0, [bystander.sign_transaction()])
        expiry_ms = time.time() * 1000 + 130_000
        wait_for_value(lambda: (cluster.get_status(3, "floor_ms") or 0) > expiry_ms, 600)
        cluster.wait_for_pruning(cluster.get_height(3), 3)
        is_pruned = poll_until(lambda: not segment_path.exists(), 30)

        # The workaround: the lane finalizes another batch of that sequence number.
        settle_transactions(cluster, 3, [bystander.sign_transaction()])
        wait_for_value(lambda: not segment_path.exists())
        with check_regression():
            assert is_pruned
