"""Runs every check, with the replay and the hashing in worker processes."""

import multiprocessing
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise, product
from typing import Any, TypeVar

import numpy as np

from .ancestry import check_ancestry
from .chain import Chain, build_chain
from .clearing import check_clearing_day
from .commands import check_commands, list_command_answers
from .derived_state import list_key_changes
from .documents import check_documents, check_error
from .gateways import check_gateways
from .heights import Answer, HeightTimeline, check_heights, list_answers, list_served_blocks
from .history import History
from .orders import OrderIndex
from .payment_files import check_payment_files
from .replay import replay_heights
from .report import Report
from .results import ResultChecker, compute_hash_prefixes, parse_json_refusal
from .window import WindowTimeline

TRANSACTIONS_PER_TASK = 1 << 18

T = TypeVar("T")
# Workers inherit this through fork, so the history is never pickled.
_current_task: Callable[[range], Any]


def run_current_task(argument: range) -> Any:
    return _current_task(argument)


def map_in_parallel(task: Callable[[range], T], arguments: Sequence[range], job_count: int) -> list[T]:
    global _current_task
    _current_task = task
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("fork")) as pool:
        return list(pool.map(run_current_task, arguments))


def split_heights(chain: Chain, range_count: int) -> list[range]:
    """Split the heights from 1 into ranges with about equally many receipts."""
    totals = np.cumsum([len(block.receipts) for block in chain.blocks])
    boundaries = np.searchsorted(totals, totals[-1] * np.arange(1, range_count) // range_count) + 1
    return [range(start, end) for start, end in pairwise(sorted({1, *boundaries.tolist(), len(chain.blocks)}))]


def check_coverage(history: History, answers: list[Answer], report: Report) -> None:
    """A node that refuses every request of one kind would otherwise pass the checks of their answers."""
    answered = {(exchange.node, exchange.split_path()[0]) for exchange, _ in answers}
    for node, resource in product(range(history.node_count), ("accounts", "transactions")):
        if (node, resource) not in answered:
            report.add_violation("recovery", f"node {node} answered no request for /v1/{resource}")
    command_counters = ["command_balance_exit_0", "command_cancel_exit_0"] if history.commands else []
    absence_counters = ["results_expired", "absence_proofs"] if report.summary["sealed_keys"] else []
    for name in ("results_settled", "proofs", "linearizable_reads", *command_counters, *absence_counters):
        if report.summary[name] == 0:
            report.add_violation("recovery", f"the count of {name} is 0")


def check_history(history: History, job_count: int) -> Report:
    report = Report()
    chain = build_chain(history, report)
    answers = list_answers(history, chain, report)
    command_answers = list_command_answers(history)
    timeline = HeightTimeline(answers + command_answers + list_served_blocks(history))
    check_heights(history, answers, timeline, report)
    key_changes, window = list_key_changes(history, chain), WindowTimeline(chain)
    orders = OrderIndex(chain, window, report)
    check_documents(history, chain, orders.by_reference, answers + command_answers, report)
    for exchange in history.exchanges:
        if exchange.status not in (0, 200) and not parse_json_refusal(exchange):
            check_error(history, key_changes, timeline, exchange, report)
    check_commands(history, orders, command_answers, report)
    check_gateways(history, chain, report)
    check_payment_files(history, chain, report)
    check_ancestry(history, chain, report)
    check_clearing_day(history, chain, window, key_changes, report)

    account_reads = defaultdict(list)
    for exchange, height in answers + command_answers:
        if exchange.split_path()[0] == "accounts" and "payments" not in exchange.split_path():
            account_reads[height].append(exchange)
    replay = partial(replay_heights, history, chain, window, key_changes, account_reads)
    for replay_report in map_in_parallel(replay, split_heights(chain, job_count), job_count):
        report.merge_report(replay_report)

    starts = range(0, len(history.transactions) + 1, TRANSACTIONS_PER_TASK)
    index_ranges = [range(start, start + TRANSACTIONS_PER_TASK) for start in starts]
    prefixes = map_in_parallel(partial(compute_hash_prefixes, history, chain.chain_id), index_ranges, job_count)
    ResultChecker(history, chain, orders, key_changes, np.concatenate(prefixes), report).check_answers(answers)
    check_coverage(history, answers, report)
    return report
