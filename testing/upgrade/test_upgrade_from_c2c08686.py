"""A stopped network of release c2c08686 opens whole, activates rule version 4, and pays no earlier order again.

record_c2c08686.py wrote the fixture, and lists its orders.
"""

import hashlib
import json

from cluster import Cluster
from cluster_clients import create_client, format_current_time, upgrade_rules, wait_for_expiry
from devnet_keys import GenesisAccountKey
from polling import wait_for_value
from proxies import LOOKUP_PATH, start_http_proxy
from qledger import Payment, Settled, Transfer
from recorded_network import ARCHIVING_INDEX, GENESIS_BALANCE, extract_fixture

RECIPIENTS = {"transfer": 11, "hold": 12, "batch": 13, "group": 14, "unsent_group": 15, "unsent": 16, "pending": 17}


def start_recorded_network(cluster):
    extract_fixture(cluster, "c2c08686")
    cluster.start_network()


def list_paid_orders(cluster):
    credits = {name: cluster.get_balance(account) - GENESIS_BALANCE for name, account in RECIPIENTS.items()}
    assert set(credits.values()) <= {0, 100}, credits
    return [name for name, amount in credits.items() if amount]


def check_history(cluster):
    """Node ARCHIVING_INDEX has these blocks only in its archive store."""
    assert "The proof is valid" in cluster.run_command("verify member/receipt.json", nodes=[ARCHIVING_INDEX])
    statements = [cluster.run_command("statement 1", nodes=[index]) for index in (0, ARCHIVING_INDEX)]
    assert statements[0] == statements[1] and len(statements[0].splitlines()) > 4


def resend_orders(cluster, orders, machine):
    options = {name: f"--reference={reference}" for name, reference in orders["references"].items()}
    created_at, transfer = f"--created-at={orders['created_at']}", "transfer --from=1 --amount=100"
    expected_statuses = {
        f"{transfer} --to=11 {options['transfer']} {created_at}": 0,
        f"{transfer} --to=11 {options['transfer']}": 2,
        f"{transfer} --to=18 {options['transfer']} {created_at}": 5,
        # An earlier version's rejection is no outcome of an order of version 4 (O7).
        f"{transfer} --to=5000 {options['rejected']} {created_at}": 3,
        f"hold create --from=1 --to=12 --amount=100 {options['hold']} {created_at}": 0,
        f"group send member/group.csv --total=100 --key=member/2.key {options['group']} {created_at}": 0,
        "group submit member/group.json": 0,
        "group submit member/unsent_group.json": 3,
        "transfer --resend=member/pending.json": 0,
        "transfer --resend=member/unsent.json": 3,
    }
    nodes = [ARCHIVING_INDEX] if machine == "b" else [0]
    statuses = {
        line: cluster.try_command(
            f"{line} --timeout={3 if status == 3 else 60}", nodes=nodes, machine=machine
        ).returncode
        for line, status in expected_statuses.items()
    }
    assert statuses == expected_statuses

    payment = Payment(1, orders["references"]["transfer"], Transfer(11, 100), created_at=orders["created_at"])
    assert isinstance(create_client(cluster, nodes, machine).send_payment(GenesisAccountKey(1), payment), Settled)

    # The first file has its journal. The copy has none, so only its date or its marker can stop it.
    for name in "member/batch.csv", "copy.csv":
        (cluster.directory / name).write_text("id,from,to,amount\na,1,13,100\n")
        for time_option in created_at, f"--created-at={format_current_time()}":
            command_line = f"pay {name} --batch-id=rent --total=100 --result=new.result.csv {time_option}"
            result = cluster.try_command(command_line, nodes=nodes, machine=machine)
            assert result.returncode == 3, result
            assert "earlier release" in result.stderr or "before the upgrade" in result.stderr, result


def test_network_of_c2c08686_pays_no_order_again_after_the_upgrade():
    with Cluster() as cluster:
        start_recorded_network(cluster)
        orders = json.loads((cluster.directory / "member/orders.json").read_text())
        wait_for_value(lambda: "pending" in list_paid_orders(cluster))
        assert list_paid_orders(cluster) == ["transfer", "batch", "group", "pending"]
        check_history(cluster)
        assert "qledger upgrade" in cluster.try_command("transfer --from=1 --to=18 --amount=1").stderr

        upgrade_rules(cluster, "--max-lifetime-ms=10000")
        # A wrong creation time meets the payment id that the upgrade has carried (V35).
        options = f"--reference={orders['references']['transfer']} --created-at={format_current_time()}"
        assert cluster.try_command(f"transfer --from=1 --to=11 --amount=100 {options}").returncode in (0, 5)
        resend_orders(cluster, orders, "a")
        for _ in range(2):
            cluster.run_command(f"hold post {orders['references']['hold']} --from=1 --amount=100")

        wait_for_expiry(cluster)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        resend_orders(cluster, orders, "b")
        cluster.run_command("transfer --from=1 --to=18 --amount=1")
        assert list_paid_orders(cluster) == ["transfer", "hold", "batch", "group", "pending"]
        assert cluster.get_balance(18) == GENESIS_BALANCE + 1
        check_history(cluster)
        for executor in "flat", "sharded", "paged", "tree":
            assert "The audit passed: heights 1 to" in cluster.run_command(f"audit nodes/0/data --executor={executor}")
        assert "The audit passed: heights 1 to" in cluster.run_command("audit store")


def start_hiding_proxy(cluster, is_hidden):
    """The proxy denies the references for which `is_hidden` is true, like a node that has pruned their blocks."""

    def handle_request(path, body, forward):
        status, answer = forward(0)
        if status != 200 or not path.startswith(LOOKUP_PATH):
            return status, answer
        document = json.loads(answer)
        for payment in document["payments"]:
            if is_hidden(payment["reference"]):
                payment.update(status="unknown", receipt=None)
        return status, json.dumps(document).encode()

    return start_http_proxy(cluster, handle_request)


def test_batch_of_c2c08686_with_a_false_date_is_refused_unless_every_trace_is_gone():
    with Cluster() as cluster:
        start_recorded_network(cluster)
        upgrade_rules(cluster)
        created_at, directory = format_current_time(), cluster.directory

        def pay_copy(name, machine, nodes, batch_id="rent"):
            (directory / name).write_text("id,from,to,amount\na,1,13,100\n")
            options = f"--batch-id={batch_id} --total=100 --created-at={created_at} --result=new.result.csv"
            return cluster.try_command(f"pay {name} {options}", nodes=nodes, machine=machine)

        def check_refusal(expected_cause, *arguments):
            result = pay_copy(*arguments)
            assert result.returncode == 3 and expected_cause in result.stderr, result

        marker_reference = hashlib.sha256(b"\x32\x04\0\0\0rent").hexdigest()[:32]
        assert (next(directory.glob("state-a/qledger/*/")) / f"{marker_reference}.pay-journal").is_symlink()
        without_marker = start_hiding_proxy(cluster, lambda reference: reference == marker_reference)
        without_history = start_hiding_proxy(cluster, lambda _: True)
        check_refusal("has used batch id", "copy.csv", "b", [without_marker])
        check_refusal("has used batch id", "copy.csv", "b", [without_history, 1], "RENT")
        check_refusal("batch.csv.pay-journal shows", "member/renamed.csv", "b", [without_history])
        (directory / "member/batch.csv.pay-journal").rename(directory / "member/batch.csv.0123.pay-journal")
        check_refusal("0123.pay-journal shows", "member/batch.csv", "b", [without_history])
        (directory / "member/batch.csv.0123.pay-journal").unlink()
        check_refusal(f"{marker_reference}.pay-journal shows", "copy.csv", "a", [without_history])
        assert cluster.get_balance(13) == GENESIS_BALANCE + 100

        # The limit of docs/concepts/fault-model.md: these inputs are also those of a new batch on a pruned network.
        assert pay_copy("copy.csv", "b", [without_history]).returncode == 0
        assert cluster.get_balance(13) == GENESIS_BALANCE + 200
