"""One machine journals a row's rejection, and a lying node hides it from another machine (K25 of spec/client.md)."""

import struct
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import product
from typing import Any

import httpx

from devnet_process import wait_until
from faulty_nodes import append_to_lane
from polling import wait_for_value
from qledger import Action, Cancel, OpenAccount, Payment, Rejected, Transaction, Transfer, sign_transaction
from qledger.commitments import compute_hash
from signing_paths import AMOUNT, RECIPIENT, WINDOW_BLOCKS, Order, run_pay
from signing_scenario import SHORT_TIMEOUT_S, Case, Record, Scenario

MAX_MARKERS = 16
retry_rejected = partial(run_pay, options="--retry-rejected")
pay_correction = partial(run_pay, recipient=RECIPIENT + 1)


def derive_batch_values(order: Order) -> tuple[int, bytes, bytes, bytes]:
    """The digest of the order's file, and the references of its marker, its fence and its row's generation 0."""
    batch_id = struct.pack("<I", 32) + order.reference.hex().encode()
    row_id = struct.pack("<IIQI", order.sender, RECIPIENT, AMOUNT, 0)
    digest = int.from_bytes(compute_hash(0x33, struct.pack("<I", 1) + row_id + b"\0")[:8], "little")
    marker, fence = (compute_hash(0x32, batch_id + suffix)[:16] for suffix in (b"", b"\1"))
    return digest, marker, fence, compute_hash(0x31, batch_id + row_id + bytes(4))[:16]


def send_rejected_marker_and_row(scenario: Scenario, order: Order) -> None:
    """Send what `pay` of release d329190 sent for the order's file (K22, K23)."""
    digest, marker, _, row = derive_batch_values(order)
    for reference, action in (marker, Transfer(order.sender, digest)), (row, Transfer(RECIPIENT, AMOUNT)):
        outcome = scenario.client.send_payment(order.key, Payment(order.sender, reference, action))
        assert isinstance(outcome, Rejected), outcome


@contextmanager
def withhold_row_of_04284e4(scenario: Scenario, order: Order) -> Iterator[None]:
    """Act as `pay` of release 04284e4 from which a node hides both rejections (K25).

    It settles a marker, and signs generation 0 with that bound unless a fence is at or below it. The row reaches a
    lane when the context exits.
    """
    (digest, marker_reference, fence_reference, row_reference), client = derive_batch_values(order), scenario.client

    def sign_after(height: int, action: Action, **options: Any) -> Transaction:
        return sign_transaction(
            client.chain_id, order.key, order.sender, action, height + WINDOW_BLOCKS, unused_through=height, **options
        )

    def wait_for_result(transaction: Transaction) -> Any:
        """Return the receipt, or None if `transaction` expired."""
        append_to_lane(scenario.devnet, transaction.data)
        url = f"{scenario.devnet.urls[0]}/v1/transactions/{transaction.id.hex()}"

        def get_final_answer() -> Any:
            answer = httpx.get(url, trust_env=False, timeout=60).json()
            return (answer.get("receipt") or answer.get("height", 0) > transaction.list_heights()[-1]) and answer

        return wait_for_value(get_final_answer).get("receipt")

    def send_marker() -> Any:
        height = client.get_latest_header().height
        return wait_for_result(sign_after(height, Cancel(), reference=marker_reference, deadline_ms=1 << 63 | digest))

    marker_height = wait_for_value(send_marker)["height"]
    client.get_latest_header()
    fence = client.find_payment(order.sender, fence_reference)
    yield
    if fence is None or fence.height > marker_height:
        wait_for_result(sign_after(marker_height, Transfer(RECIPIENT, AMOUNT), reference=row_reference))


@contextmanager
def withhold_row(run_attempt: Callable[..., Record], withholds_markers: bool = False) -> Iterator[None]:
    """Run an attempt until it submits a transfer or ends. The transfer reaches its node when the context exits."""
    is_waiting, is_released = threading.Event(), threading.Event()

    def delay_transfer(request_body: bytes) -> None:
        has_row = struct.pack("<I", RECIPIENT) + bytes(28) in request_body and struct.pack("<Q", AMOUNT) in request_body
        if has_row or withholds_markers:
            is_waiting.set()
            is_released.wait(120)

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(run_attempt, on_submission=delay_transfer)
        try:
            wait_until(lambda: is_waiting.is_set() or future.done(), 120)
            yield
        finally:
            is_released.set()
        future.result()


def race_rejected_row(scenario: Scenario, origin: str, variant: str) -> Case:
    """Unless `origin` is "settled marker", the copy may find no marker of the batch."""
    order = scenario.create_order(f"rejected row, {origin}, {variant}", balance=1)
    if origin == "other senders":
        senders = [order.sender] + [
            scenario.settle_version_1(OpenAccount(order.key.public_key, 1)).recipient or 0 for _ in range(MAX_MARKERS)
        ]
        order = replace(order, sender=senders.pop(), other_senders=senders)
    run_with_journal = partial(scenario.run_attempt, order=order, directory=scenario.create_directory())
    run_copy = partial(scenario.run_attempt, run_pay, replace(order, other_senders=()))

    def run_copy_beside_dead_node(**options: Any) -> Record:
        record = run_copy("lying,dead", timeout_s=SHORT_TIMEOUT_S, **options)
        assert record.status == "OutcomeUnknown" and not record.submissions, record
        return record

    yield
    if origin == "rejected marker":
        send_rejected_marker_and_row(scenario, order)
    record = run_with_journal(run_pay)
    assert "1 rejected" in record.outputs[0], record
    scenario.settle_version_1(Transfer(order.sender, 100))
    yield
    path = pay_correction if "correction" in variant else retry_rejected
    if variant == "stale journal":
        assert scenario.run_attempt(retry_rejected, order).status == "Settled", order
        assert run_with_journal(pay_correction, nodes="lying,dead").status == "OutcomeUnknown", order
        record = run_with_journal(path, nodes="lying,dead")
    elif variant == "journaled retry":
        wait_until(lambda: bool(run_with_journal(path, nodes="read_only", timeout_s=SHORT_TIMEOUT_S).submissions))
        run_copy_beside_dead_node()
        run_copy("lying,pruned", has_creation_time=True)
        record = run_with_journal(path)
    elif variant == "retry in flight":
        with withhold_row(partial(run_with_journal, path)):
            run_copy_beside_dead_node()
        record = run_with_journal(path)
    elif variant.endswith("during a copy of 04284e4"):
        with withhold_row_of_04284e4(scenario, order):
            record = run_with_journal(path)
    elif variant.endswith("before a copy of 04284e4"):
        record = run_with_journal(path)
        with withhold_row_of_04284e4(scenario, order):
            pass
    elif variant == "only a lying node":
        # Outside the fault model, but the rejected generation has settled before the retry starts.
        assert run_copy("lying").status == "Settled", order
        record = run_with_journal(path)
    else:
        with withhold_row(run_copy_beside_dead_node, variant.endswith("late marker")):
            record = run_with_journal(path)
    if origin != "settled marker" and record.status != "Settled":
        # The copy's marker delays the next generation by one window.
        height = scenario.client.get_latest_header().height
        yield
        wait_until(lambda: scenario.client.get_latest_header().height > height + WINDOW_BLOCKS, 180)
        record = run_with_journal(path)
    is_original_paid = "the file no longer has 1 of this batch's payments that settled" in record.outputs[0]
    assert record.status == "Settled" or (origin != "settled marker" and is_original_paid), record
    assert scenario.count_debits(order) == 1, order


def list_race_cases(scenario: Scenario) -> list[Case]:
    variants = "journaled retry", "concurrent retry", "concurrent correction", "retry in flight"
    pairs = [*product(("settled marker", "rejected marker"), variants), ("other senders", "concurrent retry")]
    pairs += [("settled marker", "stale journal"), ("settled marker", "only a lying node")]
    pairs += [("settled marker", f"concurrent {action}, late marker") for action in ("retry", "correction")]
    for action, timing in product(("retry", "correction"), ("during", "before")):
        pairs.append(("rejected marker", f"{action} {timing} a copy of 04284e4"))
    return [race_rejected_row(scenario, *pair) for pair in pairs]
