"""Each path that signs a caller's reference, as a function that attempts one order and returns its reported status."""

import os
import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import httpx

from devnet_process import find_program
from qledger import Client, Group, Leg, Outcome, Payment, SecretKey, Transfer, sign_transaction
from qledger.devnet import Devnet

RECIPIENT, AMOUNT, WINDOW_BLOCKS = 1, 7, 80
EXIT_STATUSES = {0: "Settled", 1: "Failed", 3: "OutcomeUnknown"}


@dataclass
class Order:
    """Each order has its own sender, so every debit of AMOUNT in that account's statement belongs to it."""

    name: str
    sender: int
    key: SecretKey
    reference: bytes = field(default_factory=lambda: os.urandom(16))
    created_at: str = field(default_factory=lambda: datetime.now(UTC).isoformat())
    # Further accounts of `key`. Each has a row of amount 1 in the order's file.
    other_senders: Sequence[int] = ()


@dataclass
class Attempt:
    """`directory` holds the client's state, files and journal."""

    devnet: Devnet
    order: Order
    urls: list[str]
    directory: Path
    created_at: str | None
    timeout_s: int
    outputs: list[str] = field(default_factory=list)

    def run_command(self, command_line: str, *, program: str | None = None) -> str:
        order = self.order
        command_line = command_line.format(
            order=f"--from={order.sender} --reference={order.reference.hex()}",
            reference=order.reference.hex(),
            key="--key=sender.key",
            time=f"--created-at={self.created_at}" if self.created_at else "",
        )
        if not (self.directory / "sender.key").exists():
            order.key.write_file(self.directory / "sender.key")
        command = [program or str(find_program("qledger")), *command_line.split(), f"--timeout={self.timeout_s}"]
        command += [f"--genesis={self.devnet.directory}/genesis.json", f"--node={','.join(self.urls)}"]
        environment = os.environ | {"XDG_STATE_HOME": str(self.directory)}
        result = subprocess.run(
            command, cwd=self.directory, env=environment, capture_output=True, text=True, timeout=300
        )
        self.outputs.append(f"qledger {command_line}\n{result.stdout}{result.stderr}")
        assert result.returncode in EXIT_STATUSES, result
        return EXIT_STATUSES[result.returncode]

    def write_rows(self, recipient: int = RECIPIENT) -> None:
        other_rows = "".join(f"{sender},{RECIPIENT},1\n" for sender in self.order.other_senders)
        rows = f"from,to,amount\n{self.order.sender},{recipient},{AMOUNT}\n{other_rows}"
        (self.directory / "rows.csv").write_text(rows)

    def create_client(self) -> Client:
        return Client(self.devnet.genesis, self.urls, timeout_s=self.timeout_s, state_directory=self.directory)

    def build_payment(self) -> Payment:
        return Payment(self.order.sender, self.order.reference, Transfer(RECIPIENT, AMOUNT), created_at=self.created_at)

    def build_group(self) -> Group:
        legs = [Leg(self.order.sender, RECIPIENT, AMOUNT)]
        legs += [Leg(sender, RECIPIENT, 1) for sender in self.order.other_senders]
        return Group(self.order.reference, legs, created_at=self.created_at)

    def record_outcomes(self, outcomes: Sequence[Outcome]) -> str:
        self.outputs += map(repr, outcomes)
        return ",".join(sorted({type(outcome).__name__ for outcome in outcomes}))


SigningPath = Callable[[Attempt], str]


def run_action(command: str, attempt: Attempt) -> str:
    return attempt.run_command(f"{command} --amount={AMOUNT} {{order}} {{key}} {{time}}")


def run_cancel(attempt: Attempt) -> str:
    status = attempt.run_command("cancel {order} {key} {time}")
    if status == "Failed" and "settled" in attempt.outputs[-1]:
        return "Settled"
    return "Cancelled" if status == "Settled" else status


def run_pay(attempt: Attempt, options: str = "", recipient: int = RECIPIENT, program: str | None = None) -> str:
    attempt.write_rows(recipient)
    total = AMOUNT + len(attempt.order.other_senders)
    command = f"pay rows.csv --batch-id={{reference}} --total={total} {{key}} {{time}} {options}"
    return attempt.run_command(command, program=program)


def run_group_send(attempt: Attempt) -> str:
    attempt.write_rows()
    total = AMOUNT + len(attempt.order.other_senders)
    return attempt.run_command(f"group send rows.csv --reference={{reference}} --total={total} {{key}} {{time}}")


def run_group_steps(attempt: Attempt) -> str:
    attempt.write_rows()
    for command in (
        f"group prepare rows.csv --reference={{reference}} --total={AMOUNT} --output=group.json {{time}}",
        "group sign group.json --legs=rows.csv --reference={reference} {key} {time}",
        "group submit group.json",
    ):
        if (status := attempt.run_command(command)) != "Settled":
            if "cannot verify that the reference is unused" in attempt.outputs[-1]:
                return "NotSigned"
            return "AlreadyUsed" if "already" in attempt.outputs[-1] else status
    return status


def send_payment(attempt: Attempt) -> str:
    with attempt.create_client() as client:
        return attempt.record_outcomes([client.send_payment(attempt.order.key, attempt.build_payment())])


def send_payments(attempt: Attempt) -> str:
    with attempt.create_client() as client:
        return attempt.record_outcomes(client.send_payments(attempt.order.key, [attempt.build_payment()] * 2))


def send_coalesced(attempt: Attempt) -> str:
    with attempt.create_client() as client, ThreadPoolExecutor(4) as pool:
        outcomes = pool.map(partial(client.send_payment, attempt.order.key), [attempt.build_payment()] * 4)
        return attempt.record_outcomes(list(outcomes))


def cancel_payment(attempt: Attempt) -> str:
    order = attempt.order
    with attempt.create_client() as client:
        outcome = client.cancel_payment(order.key, order.sender, order.reference, created_at=attempt.created_at)
        return attempt.record_outcomes([outcome])


def sign_and_submit(attempt: Attempt) -> str:
    order = attempt.order
    with attempt.create_client() as client:
        transaction = client.sign_transaction(
            order.key,
            order.sender,
            Transfer(RECIPIENT, AMOUNT),
            reference=order.reference,
            created_at=attempt.created_at,
        )
        return attempt.record_outcomes([client.submit_transaction(transaction)])


def send_group(attempt: Attempt) -> str:
    with attempt.create_client() as client:
        return attempt.record_outcomes(client.send_group(attempt.order.key, attempt.build_group()))


def sign_and_submit_group(attempt: Attempt) -> str:
    group = attempt.build_group()
    with attempt.create_client() as client:
        try:
            legs = client.sign_group(attempt.order.key, group, client.prepare_group(group))
        except ValueError as error:
            attempt.outputs.append(str(error))
            return "AlreadyUsed" if "already used" in str(error) else "Failed"
        return attempt.record_outcomes(client.submit_transactions(legs))


def post_over_http(attempt: Attempt) -> str:
    """Sign with the current height as `unused_through`, so that only the entry node's lookup prevents a repeat."""
    order, chain_id = attempt.order, attempt.devnet.genesis.compute_chain_id()
    with httpx.Client(base_url=attempt.urls[0], trust_env=False, timeout=60) as client:
        height = client.get("/v1/status").json()["height"]
        expiry_height, action = height + WINDOW_BLOCKS, Transfer(RECIPIENT, AMOUNT)
        transaction = sign_transaction(
            chain_id, order.key, order.sender, action, expiry_height, reference=order.reference, unused_through=height
        )
        request = {"version": 2, "chain_id": chain_id.hex(), "kind": "transfer", "from": order.sender, "to": RECIPIENT}
        request |= {"amount": str(AMOUNT), "expiry_height": expiry_height, "lifetime": WINDOW_BLOCKS, "deadline_ms": 0}
        request |= {"reference": order.reference.hex(), "key": order.key.public_key.hex()}
        request |= {"signature": transaction.data[-64:].hex()}
        response = client.post("/v1/transactions?wait_ms=30000", json=request)
    attempt.outputs.append(response.text)
    return "Settled" if response.json().get("status") == "settled" else "OutcomeUnknown"


run_transfer = partial(run_action, f"transfer --to={RECIPIENT}")
PAYING_PATHS: dict[str, SigningPath] = {
    "transfer": run_transfer,
    "hold create": partial(run_action, f"hold create --to={RECIPIENT}"),
    "account open": partial(run_action, "account open --new-key=sender.key"),
    "pay": run_pay,
    "group send": run_group_send,
    "group sign": run_group_steps,
    "send_payment": send_payment,
    "send_payments": send_payments,
    "coalesced send_payment": send_coalesced,
    "sign_transaction": sign_and_submit,
    "send_group": send_group,
    "sign_group": sign_and_submit_group,
}
CANCELLING_PATHS: dict[str, SigningPath] = {"cancel": run_cancel, "cancel_payment": cancel_payment}
