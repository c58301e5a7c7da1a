"""`qledger-chaos run gateway-day`: two banks pay each other in two currencies while gateways, their database and
validators are killed and the chain halts. The banks have two instances each, and members' tokens."""

import argparse
import itertools
import json
import random
import signal
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any

import httpx

from devnet_process import read_node_entry, run_process, signal_nodes
from gateway_messages import build_pacs008, build_transfer, parse_response, read_amount, read_statement_pages
from gateway_process import (
    DECIMAL_COUNTS,
    Bank,
    PostgresServer,
    create_banks,
    format_time,
    run_member_devnet,
    run_postgres,
    start_gateways,
)
from polling import wait_for_value
from ports import find_free_port

BROKEN_PROMISE_STATUS, FAILURE_STATUS = 1, 3
SENDER_COUNT = 8
FUNDED_UNITS = 10**10
UNFUNDED_AMOUNT = Decimal(10**10)
OFFSET_DEADLINE_S = 60


@dataclass(frozen=True, slots=True)
class Order:
    payer: Bank
    payee: Bank
    currency: str
    amount: Decimal


class GatewayDay:
    def __init__(self, banks: list[Bank], postgres: PostgresServer, options: argparse.Namespace) -> None:
        self.banks, self.postgres, self.options = banks, postgres, options
        self.orders: dict[str, Order] = {}
        # `settled`, or the reason code.
        self.results: dict[str, str] = {}
        self.resent_messages: set[int] = set()
        self.start_time = time.monotonic()

    def log_event(self, text: str) -> None:
        print(f"{time.monotonic() - self.start_time:7.1f} s  {len(self.results):>8} decided  {text}", file=sys.stderr)

    def record_result(self, payment_id: str, result: str) -> None:
        first = self.results.setdefault(payment_id, result)
        assert first == result, f"{payment_id} was {first}, and is now {result}"

    def send_message(self, message_index: int, is_halted: bool = False) -> None:
        """A resend goes to the other instance, with a new creation time. The first transfer exceeds the balance."""
        generator = random.Random(f"{self.options.seed}-{message_index}")
        payer, payee = generator.sample(self.banks, 2)
        instances, transfers = generator.sample(payer.instances, 2), {}
        for index in range(self.options.message_size):
            currency = generator.choice(list(DECIMAL_COUNTS))
            amount = Decimal(generator.randint(1, 9999)).scaleb(-DECIMAL_COUNTS[currency]) if index else UNFUNDED_AMOUNT
            self.orders[payment_id := f"{message_index}-{index}"] = Order(payer, payee, currency, amount)
            transfers[payment_id] = build_transfer(payer, payee, payment_id, str(amount), currency)

        def is_decided() -> bool:
            instances.reverse()
            with suppress(httpx.TransportError):
                content, query = build_pacs008(*transfers.values()), {"wait_ms": 500 if is_halted else 10_000}
                response = instances[0].http.post("/v1/iso20022", content=content, params=query)
                for report in parse_response(response).iter("TxInfAndSts") if response.status_code != 503 else []:
                    if (status := report.findtext("TxSts")) != "PDNG":
                        payment_id, code = report.findtext("OrgnlTxId", ""), report.findtext("StsRsnInf/Rsn/Cd")
                        assert status == ("RJCT" if code else "ACSC"), f"{payment_id} has {status} with reason {code}"
                        self.record_result(payment_id, code or "settled")
            if not (is_complete := transfers.keys() <= self.results.keys()):
                self.resent_messages.add(message_index)
            return is_complete

        if is_halted:
            is_decided()
            assert self.results.keys().isdisjoint(transfers), f"message {message_index} has a result in a halt"
            return
        wait_for_value(is_decided)
        for index, payment_id in enumerate(transfers):
            expected = "settled" if index else "AM04"
            assert self.results[payment_id] == expected, (
                f"{payment_id} is {self.results[payment_id]}, expected {expected}"
            )

    def send_mutual_payments(self, pair_index: int) -> None:
        """Only a net group can settle them. A fault may end it, so any result is allowed."""
        for payer, payee in itertools.permutations(self.banks):
            self.orders[payment_id := f"offset-{payer.bic}-{pair_index}"] = Order(
                payer, payee, "EUR", UNFUNDED_AMOUNT // 10
            )
            payment = payer.build_payment(
                payee, payment_id, str(UNFUNDED_AMOUNT // 10), deadline=format_time(OFFSET_DEADLINE_S)
            )
            wait_for_value(partial(try_payment, payer, payment))

    def build_faults(self, stack: ExitStack, halt_message_index: int) -> list[tuple[str, Callable[[], None]]]:
        devnet = self.banks[0].devnet

        def crash_database() -> None:
            self.postgres.crash_server()
            time.sleep(self.options.seconds)
            self.postgres.start_server()

        def crash_validator(node_index: int) -> None:
            signal_nodes(devnet, signal.SIGKILL, node_index)
            time.sleep(self.options.seconds)
            if node_index == 0:
                self.send_message(halt_message_index, is_halted=True)
            stack.enter_context(run_process(*read_node_entry(devnet, node_index)["command"]))

        kills = [
            (f"kill instance {index} of {bank.bic}", instance.restart_process)
            for bank in self.banks
            for index, instance in enumerate(bank.instances)
        ]
        faults: list[tuple[str, Callable[[], None]]] = [
            *kills * (1 if self.options.short else 4),
            *[("crash the database", crash_database)] * (1 if self.options.short else 3),
            ("kill validator 3", partial(crash_validator, 3)),
            ("kill validator 0, whose 62% of the stake halts the chain", partial(crash_validator, 0)),
        ]
        random.Random(self.options.seed).shuffle(faults)
        return faults

    def send_under_faults(self, stack: ExitStack) -> None:
        """Each fault has its share of the messages, and begins when the first of them is decided."""
        message_count = self.options.orders // self.options.message_size
        faults = self.build_faults(stack, message_count - 1)
        pool = ThreadPoolExecutor(SENDER_COUNT)
        stack.callback(pool.shutdown, wait=False, cancel_futures=True)
        for fault_index, (description, inject_fault) in enumerate(faults):
            indexes = range(fault_index, message_count - 1, len(faults))
            futures = [pool.submit(self.send_message, message_index) for message_index in indexes]
            wait(futures, return_when=FIRST_COMPLETED)
            if not self.options.short:
                self.send_mutual_payments(fault_index)
            self.log_event(description)
            inject_fault()
            for future in futures:
                future.result()
        self.send_message(message_count - 1)
        for payment_id in self.orders.keys() - self.results.keys():
            status = self.orders[payment_id].payer.gateway.wait_for_decision(payment_id)
            self.record_result(payment_id, get_result(status))

    def check_rejections(self) -> None:
        for payment_id, result in self.results.items():
            if result == "settled":
                continue
            order = self.orders[payment_id]
            path = f"/v1/incoming-payments/{order.payer.bic}/{payment_id}"
            # A payment that expires in the queue is never offered.
            if payment_id.startswith("offset-") and order.payee.gateway.http.get(path).status_code == 404:
                continue
            status = order.payee.gateway.wait_for_incoming(order.payer.bic, payment_id)["status"]
            expected = order.payer.gateway.wait_for_decision(payment_id)
            assert (status["status"], status.get("receipt")) == ("rejected", expected.get("receipt")), (
                status,
                expected,
            )
            # The reason of a cancel or an expiry is known only to the payer.
            if not payment_id.startswith("offset-"):
                assert status["reason"]["code"] == "AM04", f"the payee of {payment_id} reports {status['reason']}"

    def check_statement(self, bank: Bank, currency: str, start: str) -> None:
        """Each settled order has exactly one entry with its amount, and no other entry exists."""
        expected = {
            payment_id: -order.amount if order.payer is bank else order.amount
            for payment_id, order in self.orders.items()
            if order.currency == currency and self.results[payment_id] == "settled"
        }
        closing = Decimal(0)
        for _, entries, closing in read_statement_pages(bank.instances[1], start, format_time(), currency):  # noqa: B007
            for entry in entries:
                payment_id, amount = entry.findtext(".//TxId", ""), read_amount(entry)
                assert expected.pop(payment_id, None) == amount, (
                    f"{bank.bic} has an extra entry {payment_id!r} of {amount}"
                )
        assert not expected, f"the {currency} statement of {bank.bic} lacks {len(expected)} settled orders"
        assert closing.scaleb(DECIMAL_COUNTS[currency]) == bank.get_balance(currency), "the closing balance is wrong"


def try_payment(payer: Bank, payment: dict[str, Any]) -> bool:
    with suppress(httpx.TransportError):
        return payer.gateway.post_payment(payment, wait_ms=0).is_success
    return False


def get_result(status: Any) -> str:
    return str(status["reason"]["code"] if status["status"] == "rejected" else status["status"])


def run_scenario(options: argparse.Namespace) -> dict[str, Any]:
    with ExitStack() as stack:
        interval = f"--block-interval-ms={100 if options.short else options.block_interval_ms}"
        devnet = stack.enter_context(run_member_devnet(options.directory / "devnet", interval))
        postgres = stack.enter_context(run_postgres())
        banks = stack.enter_context(create_banks(devnet, options.directory, postgres, has_members=True))
        for bank in banks:
            bank.add_instance(find_free_port())
            for currency in DECIMAL_COUNTS:
                bank.issue_funds(currency, FUNDED_UNITS)
        start_gateways(*banks)
        day, start, broken_promises = GatewayDay(banks, postgres, options), format_time(), []
        try:
            day.send_under_faults(stack)
            day.log_event("compare both banks' rejections and statements")
            day.check_rejections()
            for bank, currency in itertools.product(banks, DECIMAL_COUNTS):
                day.check_statement(bank, currency, start)
        except AssertionError as error:
            traceback.print_exc()
            broken_promises.append(str(error))
        day.log_event("end")
        offset_results = Counter(result for key, result in day.results.items() if key.startswith("offset-"))
        return {
            "scenario": "gateway-day",
            "seed": options.seed,
            "passed": not broken_promises,
            "broken_promises": broken_promises,
            "results": Counter(day.results.values()),
            "offset_results": offset_results,
            "resent_message_count": len(day.resent_messages),
        }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    for name in ["--orders", "--message-size", "--seconds", "--seed", "--block-interval-ms"]:
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--short", action="store_true")
    options = parser.parse_args()
    try:
        report = run_scenario(options)
    except Exception as error:
        traceback.print_exc()
        print(f"error: {error!r}", file=sys.stderr)
        return FAILURE_STATUS
    (options.directory / "report.json").write_text(json.dumps(report))
    for promise in report["broken_promises"]:
        print(f"BROKEN {promise}", file=sys.stderr)
    return 0 if report["passed"] else BROKEN_PROMISE_STATUS


if __name__ == "__main__":
    sys.exit(main())
