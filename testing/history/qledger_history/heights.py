"""Checks the height that each answer names against `min_height`, earlier answers and the node's restarts."""

from bisect import bisect_left
from itertools import accumulate
from typing import NamedTuple

from .chain import Chain
from .history import LIST_HEADER, RESULT_LIST_PATHS, Exchange, History
from .report import Report

# A node may finalize a block that its peers have only precommitted. If it then loses its disk, or if it is the only
# one that stays down, the tip that a starting node learns is one lower (C18).
UNSHARED_BLOCK_COUNT = 1


class Answer(NamedTuple):
    """A successful response that names the node's finalized height."""

    exchange: Exchange
    height: int


class HeightTimeline:
    """The highest height among the answers that were complete before a given time."""

    def __init__(self, answers: list[Answer]) -> None:
        answers = sorted(answers, key=lambda answer: answer.exchange.end_us)
        self._times = [answer.exchange.end_us for answer in answers]
        self._heights = [0, *accumulate((answer.height for answer in answers), max)]

    def get_height_before(self, time_us: int) -> int:
        return self._heights[bisect_left(self._times, time_us)]


def get_min_height(exchange: Exchange) -> int:
    return int(exchange.get_parameter("min_height") or 0)


def is_linearizable_read(exchange: Exchange) -> bool:
    """spec/reads.md."""
    return exchange.get_parameter("min_height") is None and not exchange.sent and exchange.split_path() != ["status"]


def check_status(history: History, chain: Chain, exchange: Exchange, report: Report) -> None:
    status = exchange.parse_json()
    has_dispute = status["state"] == "diverged" or status["diverged_validators"] or status["dispute_count"]
    if has_dispute and not any(event.time_us < exchange.end_us for event in history.list_events("trigger_bug")):
        report.add_violation("false_dispute", f"{exchange.describe()}: {status}")
    if status["height"] <= chain.get_height() and status["state"] != "syncing":
        view = chain.blocks[status["height"]].view
        if (status["block_hash"], status["state_root"]) != (view["hash"], view["state_root"]):
            report.add_violation("agreement", f"{exchange.describe()}: {status} differs from the block {view}")
    report.summary[f"status_{status['state']}"] += 1


def list_answers(history: History, chain: Chain, report: Report) -> list[Answer]:
    answers = []
    for exchange in history.exchanges:
        report.summary[f"http_{exchange.status}"] += 1
        if exchange.status != 200:
            continue
        match exchange.split_path():
            case path if path in RESULT_LIST_PATHS:
                answers.append(Answer(exchange, LIST_HEADER.unpack_from(exchange.body)[4]))
            case ["status"]:
                check_status(history, chain, exchange, report)
                if (status := exchange.parse_json())["state"] != "syncing":
                    answers.append(Answer(exchange, status["height"]))
            case ["evidence"]:
                if evidence := exchange.parse_json()["evidence"]:
                    report.add_violation("false_accusation", f"{exchange.describe()}: {evidence}")
            case ["blocks", "latest"] | ["membership"] | ["accounts" | "transactions", *_]:
                answers.append(Answer(exchange, exchange.parse_json()["height"]))
    return answers


def list_served_blocks(history: History) -> list[Answer]:
    """A block that was served by height is final, even if no answer has named that height as a node's own."""
    paths = ((exchange, exchange.split_path()) for exchange in history.exchanges if exchange.status == 200)
    return [Answer(exchange, int(path[1])) for exchange, path in paths if path[0] == "blocks" and path[1] != "latest"]


def check_heights(history: History, answers: list[Answer], network_timeline: HeightTimeline, report: Report) -> None:
    for node in range(history.node_count):
        node_answers = [answer for answer in answers if answer.exchange.node == node]
        timeline = HeightTimeline(node_answers)
        start_times = [event.time_us for event in history.list_events("start") if event.value == node]
        loss_times = [event.time_us for event in history.list_events("lose_disk") if event.value == node]
        for exchange, height in node_answers:
            if height < get_min_height(exchange):
                report.add_violation("min_height", f"{exchange.describe()}: height is {height}")

            if is_linearizable_read(exchange):
                report.summary["linearizable_reads"] += 1
                if height < (served_height := network_timeline.get_height_before(exchange.start_us)):
                    detail = f"{exchange.describe()}: height is {height}, but a node had served {served_height}"
                    report.add_violation("linearizable_read", detail)

            earlier_height = timeline.get_height_before(exchange.start_us)
            if height < earlier_height:
                is_from_lost_disk = not history.has_fault_log or any(
                    time_us < exchange.end_us and timeline.get_height_before(time_us) == earlier_height
                    for time_us in loss_times
                )
                if is_from_lost_disk and height + UNSHARED_BLOCK_COUNT >= earlier_height:
                    report.summary["answers_below_unshared_block"] += 1
                else:
                    report.add_violation("monotonic_node", f"{exchange.describe()}: {height} after {earlier_height}")

            if start_count := bisect_left(start_times, exchange.start_us):
                tip = network_timeline.get_height_before(start_times[start_count - 1])
                if height + UNSHARED_BLOCK_COUNT < tip:
                    detail = f"{exchange.describe()}: height is {height}, but {tip} was served before the node started"
                    report.add_violation("restart_freshness", detail)
