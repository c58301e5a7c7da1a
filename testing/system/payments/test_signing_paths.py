"""No command or SDK call debits an order twice, and one honest node decides it (O1 to O8 of spec/payments.md).

Each order has its own sender. A lying node also forces every submission into a block, past the nodes' admission.
"""

import json
import struct
import threading
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import count

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender
from devnet_keys import GenesisAccountKey
from polling import wait_for_value
from proxies import is_submission, start_http_proxy
from qledger import Client, Group, Hold, Leg, Payment, SecretKey, Settled, Transaction, Transfer
from qledger.proofs import EXPIRED, RESULT
from qledger.transactions import sign_bulk
from qledger.transport import LIST_HEADER
from unchecked_intake import append_to_lane, force_into_block, start_with_unchecked_intake

RECIPIENT, AMOUNT, GENESIS_BALANCE = 1, 7, 1_000_000_000
LIFETIME_MS = 20_000
SHORT_TIMEOUT_S = 3
PRUNED_INDEX = 2
SUBMISSION_PATHS = ("/v1/transactions", "/v1/transactions/batch")
NEW_SECRET_KEY = SecretKey.generate_key()
NEW_KEY = NEW_SECRET_KEY.public_key.hex()
EXIT_STATUSES = {0: "Settled", 1: "Failed", 3: "OutcomeUnknown", 5: "Mismatch"}
UNPAID_STATUSES = {"Failed", "Rejected", "Cancelled", "Expired"}

account_ids = count(10)


@dataclass(frozen=True)
class Order:
    cluster: Cluster
    sender: int = field(default_factory=account_ids.__next__)
    reference: uuid.UUID = field(default_factory=uuid.uuid4)
    created_at: datetime = field(default_factory=lambda: datetime.now(UTC))
    amount: int = AMOUNT
    # The second sender of a group, which pays 1.
    other_sender: int = field(default_factory=account_ids.__next__)

    def count_debits(self) -> int:
        return (GENESIS_BALANCE - self.cluster.get_balance(self.sender)) // self.amount


@dataclass
class Attempt:
    """One try of an order, from a new machine."""

    order: Order
    urls: list[str]
    timeout_s: int
    machine: str = field(default_factory=lambda: uuid.uuid4().hex)

    def __post_init__(self) -> None:
        self.key = GenesisAccountKey(self.order.sender)
        self.keys = {sender: GenesisAccountKey(sender) for sender in (self.order.sender, self.order.other_sender)}
        order = self.order
        self.payment = Payment(
            order.sender, order.reference, Transfer(RECIPIENT, order.amount), created_at=order.created_at
        )
        legs = [Leg(order.sender, RECIPIENT, order.amount), Leg(order.other_sender, RECIPIENT, 1)]
        self.group = Group(order.reference, legs, created_at=order.created_at)

    def run_command(self, command_line: str) -> str:
        order, cluster = self.order, self.order.cluster
        rows = "".join(f"{leg.sender},{leg.recipient},{leg.amount}\n" for leg in self.group.legs)
        (cluster.directory / f"{self.machine}.csv").write_text(f"from,to,amount\n{rows}")
        command_line = command_line.format(
            order=f"--reference={order.reference} --created-at={order.created_at.isoformat()}",
            sender=f"--from={order.sender}",
            amount=order.amount,
            total=order.amount + 1,
            file=self.machine,
        )
        result = cluster.try_command(
            f"{command_line} --timeout={self.timeout_s}", nodes=self.urls, machine=self.machine
        )
        return EXIT_STATUSES[result.returncode]

    def run_call(self, call: Callable[[Client, "Attempt"], Iterable[object]]) -> str:
        with create_client(self.order.cluster, self.urls, self.machine, timeout_s=self.timeout_s) as client:
            return ",".join(sorted({type(outcome).__name__ for outcome in call(client, self)}))


Path = Callable[[Attempt], str]


def build_command_path(command_line: str) -> Path:
    return partial(Attempt.run_command, command_line=command_line)


def build_sdk_path(call: Callable[[Client, Attempt], Iterable[object]]) -> Path:
    return partial(Attempt.run_call, call=call)


def run_group_steps(attempt: Attempt) -> str:
    cluster = attempt.order.cluster
    # `group sign` needs a key file, which no test key has.
    for sender in attempt.keys:
        if cluster.wait_for_json(0, f"/v1/accounts/{sender}")["key"] != NEW_KEY:
            cluster.run_command(f"account rotate-key {sender} --new-key={NEW_KEY}")
    for command_line in (
        "group prepare {file}.csv --total={total} {order} --output={file}.json",
        "group sign {file}.json --legs={file}.csv --key=new.key {order}",
        "group submit {file}.json",
    ):
        if (status := attempt.run_command(command_line)) != "Settled":
            break
    return status


def run_cancel(attempt: Attempt) -> str:
    status = attempt.run_command("cancel {sender} {order}")
    return {"Settled": "Cancelled", "Failed": "Settled"}.get(status, status)


def send_coalesced(client: Client, attempt: Attempt) -> list[object]:
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(partial(client.send_payment, attempt.key), [attempt.payment] * 4))


def sign_order(client: Client, attempt: Attempt) -> Transaction:
    order, action = attempt.order, attempt.payment.action
    return client.sign_transaction(
        attempt.key, order.sender, action, reference=order.reference, created_at=order.created_at
    )


def sign_and_submit_group(client: Client, attempt: Attempt) -> Iterable[object]:
    legs = client.prepare_group(attempt.group)
    for key in attempt.keys.values():
        legs = client.sign_group(key, attempt.group, legs)
    return client.submit_transactions(legs)


def cancel_payment(client: Client, attempt: Attempt) -> list[object]:
    order = attempt.order
    return [client.cancel_payment(attempt.key, order.sender, order.reference, created_at=order.created_at)]


TRANSFER_PATHS = {
    "transfer": build_command_path(f"transfer --to={RECIPIENT} --amount={{amount}} {{sender}} {{order}}"),
    "send_payment": build_sdk_path(lambda client, attempt: [client.send_payment(attempt.key, attempt.payment)]),
    "send_payments": build_sdk_path(lambda client, attempt: client.send_payments(attempt.key, [attempt.payment] * 2)),
    "coalesced send_payment": build_sdk_path(send_coalesced),
    "sign_transaction": build_sdk_path(
        lambda client, attempt: [client.submit_transaction(sign_order(client, attempt))]
    ),
}
PAYING_PATHS = TRANSFER_PATHS | {
    "hold create": build_command_path(f"hold create --to={RECIPIENT} --amount={{amount}} {{sender}} {{order}}"),
    "account open": build_command_path(f"account open --new-key={NEW_KEY} --amount={{amount}} {{sender}} {{order}}"),
    "group send": build_command_path("group send {file}.csv --total={total} {order}"),
    "group sign": run_group_steps,
    "send_group": build_sdk_path(lambda client, attempt: client.send_group(attempt.keys, attempt.group)),
    "sign_group": build_sdk_path(sign_and_submit_group),
}
CANCELLING_PATHS = {
    "cancel": run_cancel,
    "cancel_payment": build_sdk_path(cancel_payment),
    "cancel_transaction": build_sdk_path(
        lambda client, attempt: [client.cancel_transaction(attempt.key, sign_order(client, attempt))]
    ),
}
ALL_PATHS = PAYING_PATHS | CANCELLING_PATHS


class Network:
    """Proxies that present node 0 as honest, lying, dead or slow, and one for a node with the shortest retention."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.request_paths, ended = cluster, list[str](), threading.Event()
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 32}, PRUNED_INDEX)
        start_with_unchecked_intake(cluster)
        NEW_SECRET_KEY.write_file(cluster.directory / "new.key")

        def forward_request(path, body, forward):
            self.request_paths.append(path)
            return forward(0)

        def claim_expiry(path, body, forward):
            if not body.startswith((b"QLTX", b"QLOR")):
                return None if body else forward(0)
            if is_submission(path, body):
                append_to_lane(cluster, body[LIST_HEADER.size :])
            results = RESULT.pack(EXPIRED, 0, 0, 0) * LIST_HEADER.unpack_from(body)[2]
            return 200, b"QLRS" + body[4 : LIST_HEADER.size] + results

        def stall_request(path, body, forward):
            if not body:
                return forward(0)
            ended.wait()
            return None

        handlers = {"honest": forward_request, "lying": claim_expiry, "dead": lambda *_: None, "slow": stall_request}
        handlers["pruned"] = lambda path, body, forward: forward(PRUNED_INDEX)
        self._urls = {name: start_http_proxy(cluster, handler) for name, handler in handlers.items()}
        cluster.resources.callback(ended.set)

    def run_attempt(self, path: Path, order: Order, nodes: str = "honest") -> str:
        urls = [self._urls[name] for name in nodes.split(",")]
        return path(Attempt(order, urls, 60 if "honest" in nodes else SHORT_TIMEOUT_S))

    def flush_lane(self) -> None:
        force_into_block(self.cluster, create_genesis_sender(self.cluster, 2).sign_transaction().data)

    def wait_until_sealed(self) -> None:
        end_ms = datetime.now(UTC).timestamp() * 1000 + 2000
        wait_for_value(lambda: self.cluster.get_status(0, "floor_ms") > end_ms)


@pytest.fixture(scope="module")
def network():
    with Cluster(f"--max-lifetime-ms={LIFETIME_MS}", interval_ms=100) as cluster:
        yield Network(cluster)


def run_for_each(function, items):
    with ThreadPoolExecutor(6) as pool:
        return dict(zip(items, pool.map(function, items), strict=True))


def test_paid_order_is_debited_once_before_and_after_its_second_is_sealed(network):
    def pay_order(name):
        order = Order(network.cluster)
        assert network.run_attempt(PAYING_PATHS.get(name, PAYING_PATHS["transfer"]), order) == "Settled", name
        return order

    def retry_order(name):
        for nodes in ("lying,dead,honest", "slow,honest"):
            assert network.run_attempt(ALL_PATHS[name], orders[name], nodes) == "Settled", (name, nodes)
        assert network.run_attempt(ALL_PATHS[name], orders[name], "lying,dead") == "OutcomeUnknown", name

    def retry_at_pruned_node(name):
        assert network.run_attempt(ALL_PATHS[name], orders[name], "lying,pruned,honest") == "Settled", name
        assert network.run_attempt(ALL_PATHS[name], orders[name], "lying,pruned") == "OutcomeUnknown", name

    orders, cluster = run_for_each(pay_order, ALL_PATHS), network.cluster
    height = cluster.get_height()
    run_for_each(retry_order, ALL_PATHS)
    network.wait_until_sealed()
    run_for_each(retry_order, ALL_PATHS)
    cluster.wait_for_pruning(height, PRUNED_INDEX)
    run_for_each(retry_at_pruned_node, ALL_PATHS)
    network.flush_lane()
    assert {name: order.count_debits() for name, order in orders.items()} == dict.fromkeys(ALL_PATHS, 1)
    other_debits = {name: GENESIS_BALANCE - cluster.get_balance(order.other_sender) for name, order in orders.items()}
    assert other_debits == {name: int("group" in name) for name in ALL_PATHS}

    # The positive control: a new creation time after the lifetime is a new order, which the lying node gets executed.
    new_order = replace(orders["transfer"], created_at=datetime.now(UTC))
    assert network.run_attempt(PAYING_PATHS["transfer"], new_order, "lying") == "OutcomeUnknown"
    wait_for_value(lambda: new_order.count_debits() == 2, 60)


def test_new_order_needs_no_lookup_and_tolerates_a_dead_node(network):
    def send_order(name):
        order = Order(network.cluster)
        return network.run_attempt(ALL_PATHS[name], order, "dead,honest"), order.count_debits()

    network.request_paths.clear()
    # After its receipt, `hold create` looks the hold up for its output.
    outcomes = run_for_each(send_order, [name for name in ALL_PATHS if name != "hold create"])
    assert not [path for path in network.request_paths if "lookup" in path or "statement" in path]
    # Each path sends one request, except that the four coalesced calls may send one each.
    submission_count = sum(path.partition("?")[0] in SUBMISSION_PATHS for path in network.request_paths)
    assert len(outcomes) <= submission_count <= len(outcomes) + 3
    outcomes["hold create"] = send_order("hold create")
    assert outcomes == dict.fromkeys(PAYING_PATHS, ("Settled", 1)) | dict.fromkeys(CANCELLING_PATHS, ("Cancelled", 0))


@pytest.mark.bug(1202)
def test_unsent_order_of_20_minutes_is_proved_unpaid(network):
    def send_order(name):
        order = Order(network.cluster, created_at=datetime.now(UTC) - timedelta(minutes=20))
        assert network.run_attempt(ALL_PATHS[name], order, "lying,dead,honest") in UNPAID_STATUSES, name
        return order

    orders = run_for_each(send_order, ALL_PATHS)
    network.flush_lane()
    assert not any(order.count_debits() for order in orders.values())


def test_hidden_rejection_is_not_paid_after_funding(network):
    def reject_order(name):
        order = Order(network.cluster, amount=GENESIS_BALANCE + 1)
        assert network.run_attempt(PAYING_PATHS[name], order) in UNPAID_STATUSES, name
        network.cluster.run_command(f"transfer --from=3 --to={order.sender} --amount=100")
        assert network.run_attempt(PAYING_PATHS[name], order, "lying,dead") == "OutcomeUnknown", name
        return order

    def retry_order(name):
        assert network.run_attempt(PAYING_PATHS[name], orders[name], "lying,honest") in UNPAID_STATUSES, name

    orders = run_for_each(reject_order, ["transfer", "send_payment", "send_group"])
    network.wait_until_sealed()
    run_for_each(retry_order, orders)
    network.flush_lane()
    assert {network.cluster.get_balance(order.sender) for order in orders.values()} == {GENESIS_BALANCE + 100}


@pytest.mark.bug(1204)
def test_reference_with_other_fields_or_another_time_is_not_paid_again(network):
    def reuse_reference(name):
        order = Order(network.cluster)
        assert network.run_attempt(PAYING_PATHS[name], order) == "Settled", name
        for changed in replace(order, amount=8), replace(order, created_at=order.created_at + timedelta(seconds=30)):
            assert network.run_attempt(PAYING_PATHS[name], changed, "lying,honest") == "Mismatch", (name, changed)
        return order

    orders = run_for_each(reuse_reference, ["transfer", "group send", "send_payment", "send_group"])
    network.flush_lane()
    assert {order.count_debits() for order in orders.values()} == {1}


def test_repeated_member_commands_and_stored_bytes_take_effect_once(network):
    cluster = network.cluster
    issuer, account = Order(cluster), next(account_ids)
    cluster.record_change(f"membership propose member bank --account={account}")
    cluster.record_change(f"membership propose issuer {issuer.sender}")
    cluster.run_command(f"account join {account} --member=1")
    steps = []
    for command in (
        f"hold create --to={RECIPIENT}",
        f"fund {account}",
        f"defund {account}",
        f"hold post {issuer.reference}",
    ):
        order = Order(cluster, issuer.sender, uuid.uuid4() if steps else issuer.reference)
        steps.append((build_command_path(f"{command} --amount={{amount}} {{sender}} {{order}}"), order))
        assert network.run_attempt(*steps[-1]) == "Settled", command
    order = Order(cluster, issuer.sender)
    assert network.run_attempt(PAYING_PATHS["transfer"], order, "slow") == "OutcomeUnknown"
    [stored_path] = [
        path for path in cluster.directory.rglob("transfer-*.json") if order.reference.hex in path.read_text()
    ]
    assert network.run_attempt(PAYING_PATHS["send_payment"], order) == "Settled"
    steps.append((build_command_path(f"transfer --resend={stored_path}"), order))
    client = create_client(cluster)
    entries = list(client.iterate_statement(issuer.sender))
    network.wait_until_sealed()
    assert {network.run_attempt(*step, "lying,dead,honest") for step in steps} == {"Settled"}
    network.flush_lane()
    assert list(client.iterate_statement(issuer.sender)) == entries


def sign_earlier_body(order: Order, rule_version: int) -> Transaction:
    """Sign what a release before rule version 4 did."""
    key, chain_id = GenesisAccountKey(order.sender), create_genesis_sender(order.cluster, 0).chain_id
    version, lifetime = (1, 0) if rule_version == 1 else (2, 1000)
    fields = order.sender, order.amount, order.cluster.get_height() + 1000, 0, order.reference.bytes, key.public_key
    body = struct.pack("<BBHIQQQ16s32sI28x", version, 1, lifetime, *fields, RECIPIENT)
    return sign_bulk(chain_id, key, [body])[0]


def build_resending_paths(order: Order, transaction: Transaction) -> list[Path]:
    version, lifetime, expiry_height = struct.unpack_from("<BxH12xQ", transaction.data)
    request = {"version": version, "chain_id": transaction.chain_id.hex(), "kind": "transfer", "from": order.sender}
    request |= {"to": RECIPIENT, "amount": str(order.amount), "expiry_height": expiry_height, "deadline_ms": 0}
    request |= {"reference": order.reference.hex, "key": transaction.public_key.hex()}
    request |= {"signature": transaction.data[-64:].hex()} | ({"lifetime": lifetime} if lifetime else {})
    (path := order.cluster.directory / f"{uuid.uuid4()}.json").write_text(json.dumps(request))
    return [
        build_command_path(f"transfer --resend={path}"),
        build_sdk_path(lambda client, _: [client.submit_transaction(transaction)]),
        build_sdk_path(lambda client, attempt: [client.cancel_transaction(attempt.key, transaction)]),
    ]


@pytest.mark.parametrize("rule_version", [1, 2, 3])
def test_no_order_is_debited_twice_across_the_upgrade(rule_version):
    def retry_paid_order(path):
        assert network.run_attempt(path, paid, "lying,dead,honest") == "Settled"

    def retry_withheld_order(path):
        assert network.run_attempt(path, withheld, "honest") == "OutcomeUnknown"

    with Cluster(f"--rule-version={rule_version}", interval_ms=100) as cluster:
        network, client = Network(cluster), create_client(cluster)
        paid, withheld = Order(cluster), Order(cluster)
        unsent_copy = sign_earlier_body(paid, rule_version)
        cluster.wait_for_blocks(0, 1)
        paid_body, withheld_body = (sign_earlier_body(order, rule_version) for order in (paid, withheld))
        force_into_block(cluster, paid_body.data)
        assert isinstance(settled := client.submit_transaction(paid_body), Settled)
        with pytest.raises(ValueError, match="qledger upgrade"):
            client.send_payment(GenesisAccountKey(2), Payment(2, uuid.uuid4(), Hold(1, 1), created_at=paid.created_at))

        cluster.record_change("upgrade")
        # Its creation time must be above the floor of the upgrade (O2).
        assert isinstance(client.send_payment(GenesisAccountKey(2), client.create_payment(2, Transfer(1, 1))), Settled)
        assert client.find_payment(paid.sender, paid.reference) == settled.receipt
        paths = [*TRANSFER_PATHS.values(), *CANCELLING_PATHS.values()]
        resending_paths = build_resending_paths(paid, paid_body) + build_resending_paths(paid, unsent_copy)
        run_for_each(retry_paid_order, paths + resending_paths)
        run_for_each(retry_withheld_order, paths + build_resending_paths(withheld, withheld_body))
        if rule_version == 3:
            # The caller's clock was ahead. The carried payment id makes this a duplicate (V35).
            early = replace(paid, created_at=paid.created_at + timedelta(seconds=55))
            assert network.run_attempt(PAYING_PATHS["send_payment"], early, "lying,honest") in ("Settled", "Mismatch")
        force_into_block(cluster, withheld_body.data + unsent_copy.data)
        assert (paid.count_debits(), withheld.count_debits()) == (1, 0)
