"""Rule version 3 excludes the second debit of bugs 102 to 105, and the lost freeze of bug 115.

Node 3 is a faulty validator that admits anything, so no check of an entry node masks a failure.
"""

import json
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Cluster, finish_command
from cluster_clients import BODY_BYTES, create_client, create_genesis_sender, open_account, submit_transactions
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value
from proxies import is_submission, start_http_proxy
from qledger import Freeze, Payment, Settled, Transfer
from qledger.transactions import sign_bulk

AMOUNT, BALANCE = 500, 10_000
TRANSFER = Transfer(1, AMOUNT)
MEMBER, CUSTOMER = 10, 20
# Passes the frames to the executor in argv[1], but has it execute blocks of version 3 under version 2.
STALE_EXECUTOR = """
import subprocess, sys
child = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
def copy_frame(source, target, types):
    if not (header := source.read(9)):
        sys.exit()
    target.write(bytes([types.get(header[0], header[0])]) + header[1:])
    target.write(source.read(int.from_bytes(header[1:], "little")))
    target.flush()
while True:
    copy_frame(sys.stdin.buffer, child.stdin, {9: 8})
    copy_frame(child.stdout, sys.stdout.buffer, {8: 9})
"""


def start_with_faulty_validator(cluster):
    (directory := cluster.directory / "intake").mkdir()
    behavior = json.dumps({"unchecked_intake": {"directory": str(directory)}})
    options = f"--config={cluster.get_node_directory(3) / 'node.toml'}", f"--behavior={behavior}"
    cluster.start_nodes(0, 1, 2)
    cluster.start_process(3, find_program("qledger-chaos"), "byzantine-node", *options)
    cluster.wait_until_voting(*cluster.indexes)


def force_admission(cluster, *transactions):
    (path := cluster.directory / uuid.uuid4().hex).write_bytes(b"".join(item.data for item in transactions))
    path.rename(cluster.directory / "intake" / path.name)


def force_into_block(cluster, transaction):
    """Return once a final block has `transaction`, which a later transaction of the same lane shows."""
    successor = create_genesis_sender(cluster, 2).sign_transaction(cluster.get_height())
    force_admission(cluster, transaction, successor)
    path = f"/v1/transactions/{successor.id.hex()}"
    wait_for_value(lambda: cluster.wait_for_json(0, path)["status"] == "settled")


def sign_version_1(cluster, sender, reference, transfer=TRANSFER):
    body = sender.sign_transaction(cluster.get_height(), transfer, reference=reference).data[:BODY_BYTES]
    return sign_bulk(sender.chain_id, sender.key, [b"\1\1\0\0" + body[4:]])[0]


def register_member(cluster):
    cluster.record_change(f"membership propose member bank --account={MEMBER}")
    cluster.run_command(f"account join {CUSTOMER} --member=1")


@pytest.mark.parametrize(("rule_version", "expected_debit_count"), [(2, 2), (3, 1)])
def test_bug_105_withheld_body_does_not_settle_after_its_retry(rule_version, expected_debit_count):
    """Version 2 is the positive control, and the limit that docs/fault-model.md states."""
    with Cluster(f"--rule-version={rule_version}") as cluster:
        start_with_faulty_validator(cluster)
        sender, reference = open_account(cluster, BALANCE), uuid.uuid4()
        withheld = sign_version_1(cluster, sender, reference)
        outcome = create_client(cluster).send_payment(sender.key, Payment(sender.id, reference, TRANSFER))
        assert isinstance(outcome, Settled)
        force_into_block(cluster, withheld)
        assert cluster.get_balance(sender.id) == BALANCE - expected_debit_count * AMOUNT


def test_bug_102_retry_finds_a_version_1_settlement_from_before_the_upgrade():
    with Cluster("--rule-version=2") as cluster:
        start_with_faulty_validator(cluster)
        sender, reference = open_account(cluster, BALANCE), uuid.uuid4()
        bound = cluster.get_height()
        force_into_block(cluster, sign_version_1(cluster, sender, reference))
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 2)
        submission_paths = []

        def record_submissions(path, body, forward):
            submission_paths.extend([path] * is_submission(path, body))
            return forward(0)

        nodes = [start_http_proxy(cluster, record_submissions)]
        command = f"transfer --from={sender.id} --to=1 --amount={AMOUNT} --reference={reference}"
        cluster.run_command(f"{command} --unused-through={bound} --key", sender.key_path, nodes=nodes, machine="b")
        assert not submission_paths
        client = create_client(cluster, nodes, machine="c")
        payment = Payment(sender.id, reference, TRANSFER, unused_through=bound)
        assert isinstance(client.send_payment(sender.key, payment), Settled)
        assert isinstance(
            client.submit_transaction(sender.sign_transaction(bound, TRANSFER, reference=reference)), Settled
        )
        assert not submission_paths
        assert cluster.get_balance(sender.id) == BALANCE - AMOUNT


def test_bug_115_freeze_of_one_direction_keeps_the_other_after_the_upgrade():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        register_member(cluster)
        member, client = create_genesis_sender(cluster, MEMBER), create_client(cluster)

        def get_flags():
            account = client.get_account(CUSTOMER)
            return account.are_debits_frozen, account.are_credits_frozen

        delayed = member.sign_transaction(cluster.get_height(), Freeze(CUSTOMER, debits=None), lifetime=5000)
        assert submit_transactions(cluster, 0, [delayed])[0].outcome == "refused"
        cluster.record_change("membership propose rules --hold-quota=1000")
        assert "runs rule version 2" in cluster.run_command("membership list")
        cluster.record_change("upgrade")
        assert "runs rule version 3" in (listing := cluster.run_command("membership list"))
        assert "hold_quota 1000." in listing

        target = f"{CUSTOMER} --from={MEMBER}"
        command = f"account freeze {target} --only=debits --reference={uuid.uuid4()}"
        assert "frozen, credits unchanged" in cluster.run_command(command)
        assert get_flags() == (True, False)
        assert client.submit_transaction(delayed).receipt.operation == "freeze_credits"
        cluster.run_command(command)
        assert get_flags() == (True, True)

        directions = "credits", "debits", "debits"
        processes = [cluster.start_command(f"account unfreeze {target} --only={name}") for name in directions]
        assert [finish_command(process).returncode for process in processes] == [0, 0, 0]
        assert get_flags() == (False, False)

        payments = [member.create_payment(Freeze(CUSTOMER, **{name: None})) for name in directions]
        with ThreadPoolExecutor(len(payments)) as pool:
            outcomes = list(pool.map(lambda payment: client.send_payment(member.key, payment), payments))
        assert all(isinstance(outcome, Settled) for outcome in outcomes)
        assert get_flags() == (True, True)

        for executor in ("flat", "sharded", "paged", "tree"):
            cluster.run_command(f"audit nodes/0/data --executor={executor}")


@pytest.mark.parametrize("rule", ["V28", "V29"])
def test_majority_executor_without_a_new_rule_halts_finality(rule):
    with Cluster() as cluster:
        (path := cluster.directory / "wrapper/executor.py").parent.mkdir()
        path.write_text(STALE_EXECUTOR)
        arguments = ["-I", "-S", path, find_program("qledger-executor-flat")]
        cluster.configure_nodes(
            {"executors.flat.path": Path(sys.executable).resolve(), "executors.flat.arguments": arguments}
        )
        start_with_faulty_validator(cluster)
        register_member(cluster)
        member = create_genesis_sender(cluster, MEMBER)
        if rule == "V28":
            trigger = sign_version_1(cluster, member, uuid.uuid4())
        else:
            trigger = member.sign_transaction(cluster.get_height(), Freeze(CUSTOMER, debits=None))
        force_admission(cluster, trigger)
        wait_for_value(lambda: all(has_dispute(cluster, index) for index in cluster.indexes))
        assert not cluster.poll_for_blocks(0, 1, 3)
        for index in cluster.indexes:
            answer = cluster.get_json(index, f"/v1/transactions/{trigger.id.hex()}?min_height=0")
            assert not answer.get("receipt")
