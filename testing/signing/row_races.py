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

from devnet_process import wait_until
from qledger import OpenAccount, Payment, Rejected, Transfer
from qledger.commitments import compute_hash
from signing_paths import AMOUNT, RECIPIENT, WINDOW_BLOCKS, Order, run_pay
from signing_scenario import SHORT_TIMEOUT_S, Case, Record, Scenario

MAX_MARKERS = 16
retry_rejected = partial(run_pay, options="--retry-rejected")
pay_correction = partial(run_pay, recipient=RECIPIENT + 1)


def send_rejected_marker_and_row(scenario: Scenario, order: Order) -> None:
    """Send what `pay` of release d329190 sent for the order's file (K22, K23)."""
    batch_id = struct.pack("<I", 32) + order.reference.hex().encode()
    row_id = struct.pack("<IIQI", order.sender, RECIPIENT, AMOUNT, 0)
    digest = int.from_bytes(compute_hash(0x33, struct.pack("<I", 1) + row_id + b"\0")[:8], "little")
    for reference, action in (
        (compute_hash(0x32, batch_id), Transfer(order.sender, digest)),
        (compute_hash(0x31, batch_id + row_id + bytes(4)), Transfer(RECIPIENT, AMOUNT)),
    ):
        outcome = scenario.client.send_payment(order.key, Payment(order.sender, reference[:16], action))
        assert isinstance(outcome, Rejected), outcome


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
    path = pay_correction if variant.startswith("concurrent correction") else retry_rejected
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
    return [race_rejected_row(scenario, *pair) for pair in pairs]
