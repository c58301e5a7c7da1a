"""No sending command or call reports a pending or paid order as unpaid, whichever request a fault starts at (O7).

It includes the paths of the seeded test in test_order_outcomes.py. A new sending command or call needs a row in CASES.
"""

import os
import random
import shutil
import signal
import subprocess
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from itertools import count, product
from pathlib import Path

import httpx
import pytest
from mock_network import HttpResponse, Request
from proxy_node import ProxyNode
from test_order_outcomes import (
    HOLD_POST,
    ORDER_OPTIONS,
    SENDING_PATHS,
    SUBMISSION_PATH,
    TRANSFER,
    Order,
    SendingPath,
    create_order,
    post_hold,
    remove_creation_time,
)

from devnet_process import find_program, pause_nodes, run_command, run_devnet, wait_until
from polling import SETUP_TIMEOUT_S
from qledger import Client, JoinMember, Outcome, OutcomeUnknown, QledgerError, SecretKey, Settled, Transfer, Void
from qledger.devnet import Devnet
from qledger.proofs import PENDING

SEED = 33
# Bounds the seeded request indexes, and those for a pending order, which a client polls for until its timeout.
REQUEST_COUNT = 8
TIMEOUTS_S = 1, 4, 16, 60
ISSUER, MEMBER_ACCOUNT = 3, 4
# In the response to a submission (docs/reference/api.md).
FIRST_RESULT_OFFSET, REFUSED_RESULT = 56, 5
RUST_PREFIX = "library-caller "
NEW_KEY = f"--new-key={SecretKey.generate_key().public_key.hex()}"
KEYLESS_OPTIONS = ORDER_OPTIONS.removesuffix(" --key=sender.key")
CANCEL = f"cancel --from={{sender}} {ORDER_OPTIONS}"
PAY = "pay rows.csv --batch-id={reference} --total=5 --created-at={created_at} --key=sender.key"
FAULT_RESPONSES = {
    "fails": HttpResponse(502, b""),
    "refuses": HttpResponse(422, b'{"error": {"code": "wrong_key", "message": ""}}'),
}
INDEXED_FAULTS = *FAULT_RESPONSES, "signal"
FAULTS = *INDEXED_FAULTS, "omits results", "missing key", "missing input", "damaged state", "none"


def create_hold(order: Order, _: Path) -> None:
    order.create_hold()


def join_member(order: Order, _: Path) -> None:
    with order.devnet.create_client() as client:
        transaction = client.sign_transaction(order.key, order.sender, JoinMember(1))
        assert isinstance(client.submit_transaction(transaction), Settled)


def sign_group_file(order: Order, directory: Path) -> None:
    assert order.run_command(f"group prepare legs.csv --total=5 {KEYLESS_OPTIONS} --output=group.json", directory) == 0
    assert order.run_command(f"group sign group.json --legs=legs.csv {ORDER_OPTIONS}", directory) == 0


def void_hold(client: Client, order: Order) -> list[Outcome]:
    return client.submit_transactions(client.sign_transactions(order.key, order.sender, [Void(order.reference)]))


def cancel_payment(client: Client, order: Order) -> list[Outcome]:
    return [client.cancel_payment(order.key, order.sender, order.reference, created_at=order.created_at)]


def cancel_transaction(client: Client, order: Order) -> list[Outcome]:
    transaction = client.sign_transaction(
        order.key, order.sender, Transfer(1, 5), reference=order.reference, created_at=order.created_at
    )
    return [client.cancel_transaction(order.key, transaction)]


def sign_prepared_group(client: Client, order: Order) -> list[Outcome]:
    group = order.build_group()
    return client.submit_transactions(client.sign_group(order.key, group, client.prepare_group(group)))


@dataclass
class Case:
    """`path` repeats an order that `first_path` sent, by default `path` itself. The initial balance is 100."""

    path: SendingPath
    first_path: SendingPath | None = None
    prepare_order: Callable[[Order, Path], None] | None = None
    expected_balance: int = 95
    is_cancel: bool = False


CASES = [
    *(Case(path, None, create_hold if path in (HOLD_POST, post_hold) else None) for path in SENDING_PATHS),
    Case(CANCEL, TRANSFER, is_cancel=True),
    Case(remove_creation_time(CANCEL), TRANSFER, is_cancel=True),
    Case("transfer --resend=signed.json", TRANSFER),
    Case("transfer --resend=signed.json --key=sender.key", TRANSFER),
    Case(f"{PAY} --cancel", PAY, is_cancel=True),
    Case(f"{PAY} --retry-rejected", PAY),
    Case("group submit group.json", None, sign_group_file),
    Case("hold void {reference} --from={sender} --key=sender.key", None, create_hold, 100),
    Case(f"fund {{sender}} --from={ISSUER} --amount=5 {KEYLESS_OPTIONS}", None, join_member, 105),
    Case(f"defund {{sender}} --from={ISSUER} --amount=5 {KEYLESS_OPTIONS}", None, join_member),
    Case(f"account rotate-key {{sender}} {NEW_KEY} {ORDER_OPTIONS}", expected_balance=100),
    Case(f"account join {{sender}} --member=1 {ORDER_OPTIONS}", expected_balance=100),
    *(
        Case(f"account {action} {{sender}} --from={MEMBER_ACCOUNT} {KEYLESS_OPTIONS}", None, join_member, 100)
        for action in ("freeze", "unfreeze", f"replace-key {NEW_KEY}")
    ),
    Case(sign_prepared_group),
    Case(void_hold, None, create_hold, 100),
    Case(cancel_payment, TRANSFER, is_cancel=True),
    Case(cancel_transaction, TRANSFER, is_cancel=True),
    *(Case(RUST_PREFIX + call) for call in ("send_payment", "send_undated", "send_payments", "send_group")),
    *(Case(RUST_PREFIX + call) for call in ("prepare_group", "submit_transaction")),
    *(Case(RUST_PREFIX + call, TRANSFER, is_cancel=True) for call in ("cancel_payment", "cancel_payments")),
    Case(RUST_PREFIX + "post", None, create_hold),
    Case(RUST_PREFIX + "void", None, create_hold, 100),
]


def run_path(
    order: Order,
    path: SendingPath,
    directory: Path,
    proxy: ProxyNode,
    timeout_s: int,
    on_start: Callable[[subprocess.Popen[bytes]], None] = lambda _: None,
) -> str:
    """Return "settled", "unknown", or a description of any other outcome."""
    if not isinstance(path, str):
        try:
            with order.create_client(proxy, timeout_s=timeout_s, directory=directory / "qledger") as client:
                unsettled = [outcome for outcome in path(client, order) if not isinstance(outcome, Settled)]
        except QledgerError:
            return "unknown"
        if not unsettled:
            return "settled"
        return "unknown" if all(isinstance(outcome, OutcomeUnknown) for outcome in unsettled) else repr(unsettled)
    if path.startswith(RUST_PREFIX):
        (program, call), chain_id = path.split(), order.devnet.genesis.compute_chain_id().hex()
        created_at_ms = int(datetime.fromisoformat(order.created_at).timestamp() * 1000)
        arguments = call, chain_id, order.sender, order.reference.hex, created_at_ms, timeout_s, proxy.server.url
        environment = os.environ | {"XDG_STATE_HOME": str(directory)}
        process = subprocess.Popen([find_program(program), *map(str, arguments)], cwd=directory, env=environment)
    else:
        process = order.start_command(f"{path} --timeout={timeout_s}", directory, proxy)
    on_start(process)
    status = process.wait(timeout_s + 120)
    if any("rejected" in result_file.read_text() for result_file in directory.glob("*.csv")):
        return "rejected row"
    if status in (3, -signal.SIGINT, -signal.SIGTERM):
        return "unknown"
    return "settled" if status == (1 if path.startswith("cancel") else 0) else f"exit status {status}"


@dataclass
class RepeatedOrder:
    """`directory` has the input files. Each repeat gets a copy without state, like a standby machine."""

    case: Case
    order: Order
    directory: Path

    def capture_submission(self) -> bytes:
        """Sign the order through a proxy that forwards no submission."""
        with closing(ProxyNode(self.order.devnet.urls[0], failing_path=SUBMISSION_PATH)) as proxy:
            for timeout_s in *TIMEOUTS_S, SETUP_TIMEOUT_S:
                directory = self.copy_inputs(f"first-{timeout_s}")
                outcome = run_path(self.order, self.case.first_path or self.case.path, directory, proxy, timeout_s)
                assert outcome == "unknown", self.case
                if bodies := [request.body for request in proxy.server.requests if request.path == SUBMISSION_PATH]:
                    for stored_path in directory.rglob("transfer-*.json"):
                        shutil.copy(stored_path, self.directory / "signed.json")
                    return bodies[0]
        raise AssertionError(f"{self.case} submitted nothing, after the requests {Counter(proxy.list_paths())}")

    def settle_order(self) -> None:
        if "--resend" in str(self.case.path):
            self.capture_submission()
        path, directory = self.case.first_path or self.case.path, self.copy_inputs("paid")
        with closing(ProxyNode(self.order.devnet.urls[0])) as proxy:
            outcome = run_path(self.order, path, directory, proxy, SETUP_TIMEOUT_S)
        assert outcome == "settled", self.case

    def copy_inputs(self, name: str) -> Path:
        (directory := self.directory / name).mkdir()
        for input_path in filter(Path.is_file, self.directory.iterdir()):
            shutil.copy(input_path, directory)
        return directory

    def repeat_with_fault(self, fault: str, first_faulty_index: int, timeout_s: int) -> tuple[str, int]:
        """Return the outcome and the request count."""
        name = f"{fault}-{first_faulty_index}"
        generator, request_indexes = random.Random(f"{SEED}-{self.directory.name}-{name}"), count()
        directory, process = self.copy_inputs(f"{name}-{timeout_s}"), Future[subprocess.Popen[bytes]]()

        def inject_fault(_: Request) -> HttpResponse | None:
            if next(request_indexes) < first_faulty_index:
                return None
            if fault == "signal":
                process.result(60).send_signal(generator.choice([signal.SIGINT, signal.SIGTERM]))
            return FAULT_RESPONSES.get(fault)

        missing_names = {
            "missing key": ["sender.key"],
            "missing input": ["legs.csv", "rows.csv", "group.json", "signed.json"],
        }
        for missing_name in missing_names.get(fault, []):
            (directory / missing_name).unlink(missing_ok=True)
        if fault == "damaged state":
            chain_directory = directory / "qledger" / self.order.devnet.genesis.compute_chain_id().hex()
            chain_directory.mkdir(parents=True)
            (chain_directory / "head.jsonl").touch()
        with closing(
            ProxyNode(
                self.order.devnet.urls[0],
                on_request=inject_fault,
                false_state=PENDING if fault == "omits results" else None,
            )
        ) as proxy:
            outcome = run_path(self.order, self.case.path, directory, proxy, timeout_s, process.set_result)
            return outcome, len(proxy.server.requests)

    def find_wrong_outcome(self, fault: str, is_paid: bool, is_exhaustive: bool) -> str | None:
        """Start `fault` at a seeded request, or at each one until a repeat ends before that request."""
        indexes: Iterable[int] = count() if is_paid else range(REQUEST_COUNT)
        if fault not in INDEXED_FAULTS:
            indexes = [0]
        elif not is_exhaustive:
            indexes = [random.Random(f"{SEED}-{self.directory.name}-{fault}").randrange(REQUEST_COUNT)]
        for index in indexes:
            description = f"{self.case.path}, {fault} from request {index}"
            # On a loaded machine, a short timeout can precede the fault.
            for timeout_s in TIMEOUTS_S:
                outcome, request_count = self.repeat_with_fault(fault, index, timeout_s)
                if outcome != "unknown" and not (is_paid and outcome == "settled"):
                    return f"{description}: {outcome}"
                if request_count > index:
                    break
                if outcome == "settled" or not is_paid or fault not in INDEXED_FAULTS:
                    return None
            else:
                return f"{description}: unknown before the fault, with timeout_s={timeout_s}"
        return None

    def assert_outcome_matches_balance(self, may_be_cancelled: bool) -> None:
        order = self.order
        with closing(ProxyNode(order.devnet.urls[0])) as proxy, order.create_client(proxy) as client:
            outcome = run_path(order, self.case.path, self.copy_inputs("last"), proxy, SETUP_TIMEOUT_S)
            assert outcome == "settled" or (may_be_cancelled and outcome != "unknown"), (self.case, outcome)
            height = client.get_latest_header().height
            wait_until(lambda: client.get_latest_header().height > height + 2)
            expected_balance = self.case.expected_balance if outcome == "settled" else 100
            assert client.get_account(order.sender).balance == expected_balance, (self.case, outcome)


def prepare_case(devnet: Devnet, case: Case, directory: Path) -> RepeatedOrder:
    (order := create_order(devnet)).write_files(directory)
    if case.prepare_order:
        case.prepare_order(order, directory)
    return RepeatedOrder(case, order, directory)


@pytest.mark.parametrize(
    "is_exhaustive", [False, pytest.param(True, marks=pytest.mark.extended("can take over two minutes"))]
)
@pytest.mark.parametrize("state", ["paid", "pending"])
def test_no_sending_path_has_a_negative_outcome_after_a_fault(tmp_path: Path, state: str, is_exhaustive: bool) -> None:
    def assert_no_wrong_outcome() -> None:
        futures = [
            pool.submit(order.find_wrong_outcome, fault, is_paid, is_exhaustive)
            for fault, order in product(FAULTS, orders)
        ]
        failures = [failure for future in futures if (failure := future.result())]
        assert not failures, "\n".join(failures)

    is_paid = state == "paid"
    with run_devnet(tmp_path / "net", "--block-interval-ms=100") as devnet, ThreadPoolExecutor(len(CASES)) as pool:
        run_command(devnet, "membership", "propose", "member", "bank", f"--account={MEMBER_ACCOUNT}")
        run_command(devnet, "membership", "propose", "issuer", str(ISSUER))
        orders = list(pool.map(partial(prepare_case, devnet), CASES, (tmp_path / str(index) for index in count())))
        if is_paid:
            list(pool.map(RepeatedOrder.settle_order, orders))
            assert_no_wrong_outcome()
        else:
            submissions = list(pool.map(RepeatedOrder.capture_submission, orders))
            with pause_nodes(devnet, 1, 2), httpx.Client(trust_env=False, timeout=60) as http:
                for submission in submissions:
                    response = http.post(f"{devnet.urls[0]}/v1/{SUBMISSION_PATH}", content=submission)
                    assert response.raise_for_status().content[FIRST_RESULT_OFFSET] != REFUSED_RESULT, response.content
                assert_no_wrong_outcome()

        def check_final_outcome(order: RepeatedOrder) -> None:
            # After the halt, a pending order and its cancels can execute in any order.
            order.assert_outcome_matches_balance(order.case.is_cancel and not is_paid)

        # These calls must not time out, and all of their proxies share one interpreter lock.
        with ThreadPoolExecutor(4) as small_pool:
            list(small_pool.map(check_final_outcome, orders))
