"""The commands and the SDK report an order as unpaid only with a proof (O7 of spec/payments.md)."""

import json
import os
import random
import signal
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from itertools import compress, count, product
from pathlib import Path
from typing import Any
from uuid import UUID, uuid4

import pytest
from mock_network import HttpResponse, Request
from proxy_node import ProxyFactory, ProxyNode

from devnet_process import find_program, pause_nodes, run_command, run_devnet, wait_until
from qledger import (
    Client,
    Group,
    Hold,
    Leg,
    Outcome,
    OutcomeUnknown,
    Payment,
    Post,
    QledgerError,
    Rejected,
    RotateKey,
    SecretKey,
    Settled,
    Transaction,
    Transfer,
    generate_reference,
)
from qledger.arguments import UNIX_EPOCH
from qledger.devnet import Devnet
from qledger.proofs import PENDING
from qledger.transactions import TRANSACTION_SIZE

SUBMISSION_PATH = "transactions/batch"
ORDER_OPTIONS = "--reference={reference} --created-at={created_at} --key=sender.key"
TRANSFER = f"transfer --from={{sender}} --to=1 --amount=5 {ORDER_OPTIONS}"
GROUP_SEND = f"group send legs.csv --total=5 {ORDER_OPTIONS}"
HOLD_POST = "hold post {reference} --from={sender} --amount=5 --key=sender.key"


@dataclass
class Order:
    """An order to pay 5 from an account of its own, as a transfer, a group, a hold or the post of a hold."""

    devnet: Devnet
    sender: int
    key: SecretKey
    reference: UUID
    created_at: str

    def build_payment(self) -> Payment:
        return Payment(self.sender, self.reference, Transfer(1, 5), created_at=self.created_at)

    def build_group(self) -> Group:
        return Group(self.reference, [Leg(self.sender, 1, 2), Leg(self.sender, 2, 3)], created_at=self.created_at)

    def create_hold(self) -> None:
        with self.devnet.create_client() as client:
            assert isinstance(client.send_payment(self.key, Payment(self.sender, self.reference, Hold(1, 5))), Settled)

    def write_files(self, directory: Path) -> Path:
        directory.mkdir(exist_ok=True)
        self.key.write_file(directory / "sender.key")
        (directory / "legs.csv").write_text(f"from,to,amount\n{self.sender},1,2\n{self.sender},2,3\n")
        (directory / "rows.csv").write_text(f"id,from,to,amount\na,{self.sender},1,2\nb,{self.sender},2,3\n")
        return directory

    def start_command(self, command_line: str, directory: Path, *proxies: ProxyNode) -> subprocess.Popen[bytes]:
        command = [str(find_program("qledger")), *command_line.format(**vars(self)).split()]
        command += [f"--devnet={self.devnet.directory}", *(f"--node={proxy.server.url}" for proxy in proxies)]
        return subprocess.Popen(command, cwd=directory, env=os.environ | {"XDG_STATE_HOME": str(directory)})

    def run_command(self, command_line: str, directory: Path, *proxies: ProxyNode) -> int:
        return self.start_command(command_line, directory, *proxies).wait(120)

    def create_client(self, *proxies: ProxyNode, timeout_s: float = 30, directory: Path | None = None) -> Client:
        urls = [proxy.server.url for proxy in proxies]
        return Client(self.devnet.genesis, urls, timeout_s=timeout_s, state_directory=directory)


def create_order(devnet: Devnet, balance: int = 100) -> Order:
    created_at = datetime.now(UTC).isoformat()
    return Order(devnet, *devnet.open_funded_account(balance), generate_reference(created_at), created_at)


def remove_creation_time(command_line: str) -> str:
    """The order then has the equal time of its UUIDv7."""
    return command_line.replace("--created-at={created_at}", "")


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("outcomes") / "net", "--block-interval-ms=100") as devnet:
        yield devnet


@pytest.mark.parametrize("balance", [100, 1], ids=["bug 113: settled", "bug 114: rejected"])
def test_hidden_result_is_unknown_and_is_not_paid_again(
    devnet: Devnet, create_proxy: ProxyFactory, tmp_path: Path, balance: int
) -> None:
    order = create_order(devnet, balance)
    with devnet.create_client() as client:
        outcome = client.send_payment(order.key, order.build_payment())
        assert isinstance(outcome, Settled if balance == 100 else Rejected)
        run_command(devnet, "transfer", "--from=3", f"--to={order.sender}", "--amount=100")
        expected_balance = client.get_account(order.sender).balance
        proxies = create_proxy(devnet.urls[0], false_state=PENDING), create_proxy(devnet.urls[1], failing_path="")
        assert order.run_command(f"{TRANSFER} --timeout=3", order.write_files(tmp_path), *proxies) == 3
        with order.create_client(*proxies, timeout_s=3) as misled_client:
            assert isinstance(misled_client.send_payment(order.key, order.build_payment()), OutcomeUnknown)
        assert client.send_payment(order.key, order.build_payment()) == outcome
        assert client.get_account(order.sender).balance == expected_balance


@pytest.mark.bug(113)
def test_answer_for_another_reference_is_not_accepted(devnet: Devnet, create_proxy: ProxyFactory) -> None:
    proxy = create_proxy(devnet.urls[0], edit_status=lambda status: status | {"reference": "1" * 32})
    with create_order(devnet).create_client(proxy, timeout_s=3) as client:
        with pytest.raises(QledgerError, match="differ from the request's"):
            client.find_payment(0, uuid4())


@pytest.mark.bug(201)
@pytest.mark.parametrize(
    "command_line", [GROUP_SEND, "group prepare legs.csv --total=5 --reference={reference} --output=g"]
)
def test_missing_input_file_leaves_the_outcome_unknown(devnet: Devnet, tmp_path: Path, command_line: str) -> None:
    assert create_order(devnet).run_command(command_line, tmp_path) == 3


@pytest.mark.bug(202)
def test_wrong_key_decides_no_order(devnet: Devnet, create_proxy: ProxyFactory, tmp_path: Path) -> None:
    order, new_key, transactions = create_order(devnet), SecretKey.generate_key(), list[Transaction]()
    with devnet.create_client() as client:

        def rotate_key_in_the_same_block(request: Request) -> None:
            if request.path == SUBMISSION_PATH and not transactions:
                transactions.append(Transaction(client.chain_id, request.body[-TRANSACTION_SIZE:]))
                rotation = client.sign_transaction(order.key, order.sender, RotateKey(new_key.public_key))
                client.submit_transactions([rotation, *transactions])

        proxy = create_proxy(devnet.urls[0], on_request=rotate_key_in_the_same_block)
        assert order.run_command(TRANSFER, order.write_files(tmp_path), proxy) == 3
        [signing] = transactions
        assert isinstance(client.submit_transaction(signing), OutcomeUnknown)
        assert order.run_command(f"receipt {signing.id.hex()}", tmp_path) == 3

        assert isinstance(settled := client.send_payment(new_key, order.build_payment()), Settled)
        assert client.submit_transaction(signing) == settled
        assert order.run_command(TRANSFER, tmp_path) == 0


@pytest.mark.bug(203)
def test_answer_that_misses_one_leg_returns_the_whole_group(
    devnet: Devnet, create_proxy: ProxyFactory, tmp_path: Path
) -> None:
    order = create_order(devnet)
    with devnet.create_client() as client:
        outcomes = client.send_group(order.key, order.build_group())
    assert [type(outcome) for outcome in outcomes] == [Settled] * 2
    proxies = create_proxy(devnet.urls[0], hidden_indexes=[0]), create_proxy(devnet.urls[1])
    assert order.run_command(remove_creation_time(GROUP_SEND), order.write_files(tmp_path), *proxies) == 0
    with order.create_client(*proxies) as client:
        assert client.send_group(order.key, Group(order.reference, order.build_group().legs)) == outcomes


@pytest.mark.bug(204)
def test_second_signing_of_a_post_has_the_outcome_of_its_hold(
    devnet: Devnet, create_proxy: ProxyFactory, tmp_path: Path
) -> None:
    (order := create_order(devnet)).create_hold()
    read_only = create_proxy(devnet.urls[0], failing_path=SUBMISSION_PATH)
    command = order.start_command(HOLD_POST, order.write_files(tmp_path), read_only)
    wait_until(lambda: SUBMISSION_PATH in read_only.list_paths())
    command.terminate()
    assert command.wait(60) == 3
    [stored_path] = tmp_path.rglob("transfer-*.json")
    with devnet.create_client() as client:
        first, second = client.sign_transactions(order.key, order.sender, [Post(order.reference, 5)] * 2)
        assert isinstance(settled := client.submit_transaction(first), Settled)
        assert client.submit_transaction(second) == client.wait_for_outcome(second.id) == settled
        assert client.cancel_transaction(order.key, second) == settled
        assert client.get_transaction_view(second.id).paid == 5
    assert order.run_command(f"transfer --resend={stored_path}", tmp_path) == 0
    stored = json.loads(stored_path.read_bytes())
    created_at = (UNIX_EPOCH + timedelta(milliseconds=stored["created_ms"])).isoformat()
    signing = f"--from={order.sender} --reference={stored['reference']} --created-at={created_at}"
    assert order.run_command(f"payment {signing}", tmp_path) == 0
    assert order.run_command(f"cancel {signing} --key=sender.key", tmp_path) == 1

    lying, dead, honest = (
        create_proxy(devnet.urls[0], edit_status=lambda status: status | {"release": None}),
        create_proxy(devnet.urls[1], failing_path=""),
        create_proxy(devnet.urls[2]),
    )
    assert order.run_command(HOLD_POST, tmp_path, lying, dead, honest) == 0
    assert order.run_command(HOLD_POST, tmp_path, lying, dead) == 3
    with order.create_client(lying, dead, honest) as client:
        assert client.submit_transaction(second) == settled
    with order.create_client(lying, dead) as client:
        assert isinstance(client.submit_transaction(second), OutcomeUnknown)


@pytest.mark.bug(824)
def test_group_sign_does_not_ignore_the_creation_time(devnet: Devnet, tmp_path: Path) -> None:
    order = create_order(devnet)
    assert order.run_command(GROUP_SEND, order.write_files(tmp_path)) == 0
    created_at = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
    with devnet.create_client() as client:
        legs = client.prepare_group(replace(order.build_group(), created_at=created_at))
    prepare = (
        f"group prepare legs.csv --total=5 --reference={{reference}} --created-at={created_at} --output=group.json"
    )
    assert order.run_command(prepare, tmp_path) == 0
    unsigned = (tmp_path / "group.json").read_bytes()
    assert order.run_command(f"group sign group.json --legs=legs.csv {ORDER_OPTIONS}", tmp_path) == 3
    assert (tmp_path / "group.json").read_bytes() == unsigned
    with pytest.raises(ValueError, match="created_ms"):
        order.build_group().sign_legs(client.chain_id, order.key, legs)


@pytest.mark.bug(826)
def test_group_sign_accepts_a_file_without_a_from_column(devnet: Devnet, tmp_path: Path) -> None:
    order = create_order(devnet)
    (order.write_files(tmp_path) / "legs.csv").write_text("to,amount\n1,5\n")
    for command_line in (
        "group prepare legs.csv --from={sender} --total=5 --reference={reference} --output=group.json",
        f"group sign group.json --legs=legs.csv --from={{sender}} {ORDER_OPTIONS}",
        "group submit group.json",
    ):
        assert order.run_command(command_line, tmp_path) == 0


def sign_and_submit(client: Client, order: Order) -> list[Outcome]:
    transaction = client.sign_transaction(
        order.key, order.sender, Transfer(1, 5), reference=order.reference, created_at=order.created_at
    )
    return [client.submit_transaction(transaction)]


def post_hold(client: Client, order: Order) -> list[Outcome]:
    return [client.submit_transaction(client.sign_transaction(order.key, order.sender, Post(order.reference, 5)))]


SendingPath = str | Callable[[Client, Order], list[Outcome]]
SENDING_PATHS: list[SendingPath] = [
    TRANSFER,
    remove_creation_time(TRANSFER),
    TRANSFER.replace("transfer", "hold create"),
    f"account open --from={{sender}} --amount=5 --new-key={SecretKey.generate_key().public_key.hex()} {ORDER_OPTIONS}",
    GROUP_SEND,
    remove_creation_time(GROUP_SEND),
    "pay rows.csv --batch-id={reference} --total=5 --created-at={created_at} --key=sender.key",
    HOLD_POST,
    lambda client, order: [client.send_payment(order.key, order.build_payment())],
    lambda client, order: client.send_payments(order.key, [order.build_payment()]),
    lambda client, order: client.send_group(order.key, order.build_group()),
    sign_and_submit,
    post_hold,
]
LOCAL_FAULTS = "missing key", "missing input", "damaged state"
NODE_FAULTS = "fails", "refuses", "omits results"


def repeat_order(
    order: Order, path: SendingPath, fault: str, seed: int, directory: Path, create_proxy: ProxyFactory
) -> bool:
    """Return whether the outcome is negative. A signal or a node's fault starts at a request that `seed` selects."""
    generator, request_indexes = random.Random(seed), count()
    first_faulty_index, processes = generator.randrange(8), list[subprocess.Popen[bytes]]()

    def inject_fault(_: Request) -> HttpResponse | None:
        if next(request_indexes) < first_faulty_index:
            return None
        if fault == "signal" and processes:
            processes[0].send_signal(generator.choice([signal.SIGINT, signal.SIGTERM]))
        refusal = HttpResponse(422, b'{"error": {"code": "wrong_key", "message": ""}}')
        return {"fails": HttpResponse(502, b""), "refuses": refusal}.get(fault)

    def omit_result(status: Any) -> Any:
        return status | {generator.choice(["receipt", "release"]): None} if fault == "omits results" else status

    hidden_indexes = [generator.randrange(2)] if fault == "omits results" else []
    proxy = create_proxy(
        order.devnet.urls[0], on_request=inject_fault, edit_status=omit_result, hidden_indexes=hidden_indexes
    )
    order.write_files(directory)
    for name in {"missing key": ["sender.key"], "missing input": ["legs.csv", "rows.csv"]}.get(fault, []):
        (directory / name).unlink()
    if fault == "damaged state":
        (chain_directory := directory / "qledger" / order.devnet.genesis.compute_chain_id().hex()).mkdir(parents=True)
        (chain_directory / "head.jsonl").touch()
    if isinstance(path, str):
        processes.append(order.start_command(f"{path} --timeout=2", directory, proxy))
        return processes[0].wait(120) not in (0, 3, -signal.SIGINT, -signal.SIGTERM)
    with suppress(QledgerError), order.create_client(proxy, timeout_s=2, directory=directory / "qledger") as client:
        return not all(isinstance(outcome, Settled | OutcomeUnknown) for outcome in path(client, order))
    return False


@pytest.mark.parametrize("state", ["paid", "pending"])
def test_no_faulty_repeat_of_an_order_has_a_negative_outcome(
    devnet: Devnet, create_proxy: ProxyFactory, tmp_path: Path, state: str
) -> None:
    def pay_order(order: Order, path: SendingPath) -> None:
        with devnet.create_client() as client:
            if isinstance(path, str):
                assert order.run_command(path, order.write_files(tmp_path / uuid4().hex)) == 0, path
            else:
                assert all(isinstance(outcome, Settled) for outcome in path(client, order)), path
            client.get_latest_header()
            wait_until(lambda: client.get_account(order.sender).balance < 100)
            assert client.get_account(order.sender).balance == 95, path

    def run_case(seed: int, case: tuple[int, str]) -> bool:
        return repeat_order(
            orders[case[0]], SENDING_PATHS[case[0]], case[1], seed, tmp_path / uuid4().hex, create_proxy
        )

    orders = [create_order(devnet) for _ in SENDING_PATHS]
    for path in (HOLD_POST, post_hold):
        orders[SENDING_PATHS.index(path)].create_hold()
    with ThreadPoolExecutor(len(orders)) as pool:
        if state == "paid":
            list(pool.map(pay_order, orders, SENDING_PATHS))
        with pause_nodes(devnet, 1, 2) if state == "pending" else nullcontext():
            for faults in ("none",), (*LOCAL_FAULTS, *NODE_FAULTS, "signal", "omits results"):
                cases = list(product(range(len(orders)), faults))
                negative_flags = list(pool.map(run_case, count(len(state)), cases))
                assert not [(SENDING_PATHS[index], fault) for index, fault in compress(cases, negative_flags)]
        list(pool.map(pay_order, orders, SENDING_PATHS))
