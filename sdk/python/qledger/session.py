"""What surrounds every call: the survey of the nodes, and loading and saving the head (K2 to K6 of spec/client.md)."""

import math
import re
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from enum import Enum, auto
from functools import partial
from typing import TypeVar

from .chain import VerifiedHeader, check_same_block
from .coalescing import Scheduler
from .deadlines import CALL_DEADLINE, compute_step_deadline, compute_step_end, run_with_deadline
from .errors import ApiError, ConflictError, UnavailableError, WrongChainError
from .headers import HeaderReader, fetch_certified
from .hedging import MAX_FANOUT, READ, Call, RequestKind
from .nodes import STALL_TIMEOUT_S
from .schema import CertifiedHeader
from .state import STATE_VERSION, ChainState, UncomparedRecord
from .transport import Node

# Bounds how long one node can hide a membership change or a conflict from a long-running client.
SURVEY_INTERVAL_S = 10.0

T = TypeVar("T")


def parse_trusted_header(text: str) -> tuple[int, bytes]:
    if (match := re.fullmatch(r"([0-9]{1,18}):([0-9a-fA-F]{64})", text.strip())) is None:
        raise ValueError(f"trusted_header is {text!r}, expected HEIGHT:BLOCK_HASH with 64 hexadecimal digits")
    return int(match[1]), bytes.fromhex(match[2])


def record_arrival(arrival_times: dict[str, float], attempt: Callable[[Node], T], node: Node) -> T:
    answer = attempt(node)
    arrival_times[node.url] = time.monotonic()
    return answer


def compute_step_timeout(call_deadline: float) -> float:
    return compute_step_end(call_deadline) - time.monotonic()


def is_archive_outage(error: ApiError) -> bool:
    """Only the message distinguishes this lasting cause of `overloaded` from the transient ones."""
    return error.code == "overloaded" and "archive is unavailable" in error.message


class BlockAnswer(Enum):
    """A node's answer to the request for an old block. Only SERVED confirms anything."""

    SERVED = auto()
    PRUNED = auto()
    # Its archive is unavailable.
    UNAVAILABLE = auto()


def fetch_old_block(node: Node, height: int) -> CertifiedHeader | BlockAnswer:
    """Return the unverified block, or why the node lacks it."""
    try:
        return fetch_certified(node, height)
    except ApiError as error:
        if error.code == "history_unavailable":
            return BlockAnswer.PRUNED
        if is_archive_outage(error):
            return BlockAnswer.UNAVAILABLE
        raise


def fetch_trusted_block(node: Node, height: int) -> CertifiedHeader:
    """The result is unverified."""
    try:
        return fetch_certified(node, height)
    except ApiError as error:
        if error.code != "history_unavailable":
            raise
        message = f"{error.message}; trusted_header names that block, so give a more recent one"
        raise ApiError(error.http_status, error.code, message) from error


def check_trusted_hash(node: Node, height: int, block_hash: bytes, actual: bytes) -> None:
    if actual != block_hash:
        raise WrongChainError(f"{node.url} has block {height}:{actual.hex()}, expected {block_hash.hex()}")


class Session:
    def __init__(
        self, headers: HeaderReader, state: ChainState, timeout_s: float, min_height: int, trusted_header: str | None
    ) -> None:
        self.headers, self.chain, self.nodes, self.state = headers, headers.chain, headers.nodes, state
        self.timeout_s, self._min_height = timeout_s, min_height
        self._trusted_header = None if trusted_header is None else parse_trusted_header(trusted_header)
        self._survey_time: float | None = None
        scheduler = Scheduler(self.nodes.workers)
        self.run_steps, self.run_from_caller = scheduler.run_steps, scheduler.run_from_caller
        # Only its owner can release an RLock, so a call can try that wherever it was interrupted.
        self._survey_lock = threading.RLock()

    def get_verified_height(self) -> int:
        return max(self.chain.head.height, self._min_height)

    def has_recent_survey(self) -> bool:
        return self._survey_time is not None and time.monotonic() - self._survey_time < SURVEY_INTERVAL_S

    def run_call(
        self,
        kind: RequestKind,
        attempt: Callable[[Node], T],
        max_timeout_s: float = math.inf,
        *,
        is_local: bool = False,
        first_url: str | None = None,
    ) -> T:
        """Return the first verified answer, once the header that proves it is durable."""
        deadline = self._start_call(is_local=is_local)
        answers = run_with_deadline(deadline, self._collect_answers, kind, 1, attempt, max_timeout_s, first_url)
        (answer,) = answers.values()
        self.state.save_head()
        return answer

    def read_highest(self, attempt: Callable[[Node], T], get_height: Callable[[T], int]) -> T:
        """Like `run_call`, for a read of the current state: ask two nodes and return the higher answer."""
        deadline, fanout = self._start_call(), 2 if self.nodes.count_available() > 1 else 1
        arrival_times: dict[str, float] = {}
        attempt = partial(record_arrival, arrival_times, attempt)
        answers = run_with_deadline(deadline, self._collect_answers, READ, fanout, attempt)
        self.nodes.record_heights({url: get_height(answer) for url, answer in answers.items()}, arrival_times)
        self.state.save_head()
        return max(answers.values(), key=get_height)

    def ask_every_node(self, attempt: Callable[[Node], T]) -> dict[str, T]:
        answers = run_with_deadline(self._start_call(), self._collect_answers, READ, MAX_FANOUT, attempt)
        self.state.save_head()
        return answers

    def _start_call(self, *, is_local: bool = False) -> float:
        """Run `prepare_call`, and return the deadline of the call that it belongs to."""
        deadline = min(CALL_DEADLINE.get(), time.monotonic() + self.timeout_s)
        self.prepare_call(is_local=is_local)
        return deadline

    def _collect_answers(
        self,
        kind: RequestKind,
        fanout: int,
        attempt: Callable[[Node], T],
        max_timeout_s: float = math.inf,
        first_url: str | None = None,
        *,
        is_survey: bool = False,
    ) -> dict[str, T]:
        min_height, timeout_s = self.get_verified_height(), min(self.timeout_s, max_timeout_s)

        def run_attempt(node: Node) -> T:
            with self.state.guard_conflicts():
                return attempt(node.replace_min_height(min_height))

        try:
            call = Call(self.nodes, kind, fanout, timeout_s, run_attempt, first_url, awaits_overdue_nodes=is_survey)
            return call.collect_answers()
        except ApiError as error:
            # Only a proved absence may have this code.
            if error.code == "not_found":
                raise UnavailableError(f"a node answered HTTP status 404 without a proof: {error.message}") from error
            raise

    def prepare_call(self, *, is_local: bool = False) -> bool:
        """Adopt the stored head, and survey the nodes if that is due. Return whether it did survey them."""
        self.state.load_head()
        if self.has_recent_survey():
            return False
        deadline = compute_step_deadline(self.timeout_s)
        try:
            # Every call waits for the first survey. A later survey delays only the call that runs it.
            # The margin covers a survey that waits for a silent node until the timeout (K4).
            wait_s = max(0, deadline + 2 * STALL_TIMEOUT_S - time.monotonic()) if self._survey_time is None else 0
            is_locked = self._survey_lock.acquire(timeout=wait_s)
            if not is_locked and self._survey_time is None:
                raise UnavailableError(f"no node gave a verified header within {self.timeout_s} s")
            if not is_locked or self.has_recent_survey():
                return False
            if self._trusted_header and self._survey_time is None:
                self._survey_from_trusted_header(*self._trusted_header, is_local, deadline)
            else:
                self._survey_nodes(is_local, deadline)
            self._survey_time = time.monotonic()
            return True
        finally:
            try:  # noqa: SIM105 (a signal handler could raise in `suppress`, before the release)
                self._survey_lock.release()
            except RuntimeError:
                pass

    def _survey_nodes(self, is_local: bool, deadline: float) -> None:
        """Verify the latest header of each listed node, so that one honest node reveals every membership change."""
        (previous_head, _), arrival_times = self.chain.get_snapshot(), dict[str, float]()
        self.chain.uncompared_head = self.chain.uncompared_head or previous_head
        records = {
            height: record
            for height, record in self.state.load_uncompared_records().items()
            if not record.pruned_urls.issuperset(self.nodes.urls)
        }
        for former in filter(None, (previous_head, self.chain.uncompared_head, self.chain.surveyed_head)):
            records.setdefault(former.header.height, UncomparedRecord(STATE_VERSION, former, set()))

        def fetch_tip(node: Node) -> VerifiedHeader:
            return record_arrival(arrival_times, self.headers.fetch_latest_header, replace(node, is_local=is_local))

        try:
            tips = self._collect_answers(READ, MAX_FANOUT, fetch_tip, compute_step_timeout(deadline), is_survey=True)
        except UnavailableError:
            # The next process continues after the last verified transition (K3).
            head, _ = self.chain.get_snapshot()
            if head and self.chain.is_epoch_end(head.header):
                self.state.save_head()
            raise
        # A header that a later answer's transition has discarded counts as height 0.
        heights = {url: tip.height if self.chain.get_header(tip.height) == tip else 0 for url, tip in tips.items()}
        self.nodes.record_heights(heights, arrival_times)
        # A probe measures the round trip alone, without the verification of a header.
        for url in heights if len(heights) > 1 else ():
            self.nodes.start_probe(url)
        surveyed_head = self.chain.find_certified_from(max(heights.values()))
        self._compare_ancestors(heights, records, deadline)
        self.chain.surveyed_head = surveyed_head
        self.chain.committed_height, self.chain.uncompared_head = math.inf, None

    def _collect_block_answers(self, attempt: Callable[[Node], T], timeout_s: float) -> dict[str, T]:
        """Return the answers of all listed nodes, by URL."""
        return self._collect_answers(READ, MAX_FANOUT, attempt, timeout_s, is_survey=True)

    def _compare_ancestors(
        self, tip_heights: dict[str, int], records: dict[int, UncomparedRecord], deadline: float
    ) -> None:
        """Detect a fork whose tips have different heights.

        A node with the highest tip or its parent must serve the blocks at the lower heights. Those of `records` that no
        such node serves are saved for later surveys.
        """
        first_url = max(tip_heights, key=tip_heights.__getitem__)
        # The header at `parent_height` was already compared with its child.
        first_height, parent_height = max(1, self.chain.get_first_trusted_height()), tip_heights[first_url] - 1
        candidates = {*records, *(height for height in tip_heights.values() if height >= first_height)}
        heights = sorted(height for height in candidates if height < parent_height)
        if not heights:
            return

        def compare_headers(node: Node) -> dict[int, BlockAnswer]:
            node_heights = heights if tip_heights.get(node.url, 0) >= parent_height else [*heights, parent_height]
            compare_header = partial(self._compare_header, node.replace_min_height(0), records)
            results = self.nodes.workers.map_concurrently(compare_header, node_heights)
            answers = dict(zip(node_heights, results, strict=True))
            has_parent = answers.pop(parent_height, BlockAnswer.SERVED) == BlockAnswer.SERVED
            return {height: answer for height, answer in answers.items() if has_parent or answer != BlockAnswer.SERVED}

        def is_sufficient(answers: dict[int, BlockAnswer]) -> bool:
            return all(answers.get(height) == BlockAnswer.SERVED for height in heights)

        answers_by_url = self._collect_answers(READ, 1, compare_headers, compute_step_timeout(deadline), first_url)
        if len(self.nodes.urls) > 1 and not any(map(is_sufficient, answers_by_url.values())):
            # A slow node must leave time for the call. The record keeps its comparison due.
            answers_by_url |= self._collect_block_answers(compare_headers, compute_step_timeout(deadline) / 2)
        for height in records.keys() & heights:
            answers = {url: node_answers.get(height) for url, node_answers in answers_by_url.items()}
            if BlockAnswer.SERVED in answers.values():
                self.state.remove_uncompared_record(height)
            else:
                records[height].pruned_urls.update(url for url in answers if answers[url] == BlockAnswer.PRUNED)
                self.state.save_uncompared_record(records[height])

    def _compare_header(self, node: Node, records: dict[int, UncomparedRecord], height: int) -> BlockAnswer:
        """Compare the node's block with the cached headers, and with the former head of that height in `records`."""
        if isinstance(certified := fetch_old_block(node, height), BlockAnswer):
            return certified
        # A block of retired keys is not cached, because that needs a hash chain (K5).
        if height >= self.chain.get_first_trusted_height():
            with self.state.guard_conflicts():
                self.headers.verify_header(node, certified)
        known = records[height].certified if height in records else certified
        # A transition may have ended the epoch of a head on which no answer has relied.
        if known.certificate.value != certified.certificate.value and self.chain.has_valid_certificate(known):
            self.chain.verify_header(certified.header, certified.certificate)
            with self.state.guard_conflicts():
                check_same_block(known, certified)
        return BlockAnswer.SERVED

    def _survey_from_trusted_header(self, height: int, block_hash: bytes, is_local: bool, deadline: float) -> None:
        """Run the first survey, and check that the resulting head descends from the trusted header (K6)."""
        # The trusted block can replace the head, which the survey must still compare.
        self.chain.uncompared_head = self.chain.uncompared_head or self.chain.get_snapshot()[0]
        if height == 0 or not self.state.has_trusted_header(height, block_hash):
            self._fetch_trusted_header(height, block_hash, deadline)
            self._survey_nodes(is_local, deadline)
        else:
            answer = self._survey_with_trusted_record(height, block_hash, is_local, deadline)
            if answer != BlockAnswer.UNAVAILABLE or not self._has_uncompared_head(height):
                return
        if height > 0:
            self._confirm_trusted_ancestor(height, block_hash, deadline)

    def _has_uncompared_head(self, height: int) -> bool:
        """A trusted record describes the nodes' branch only if every head from `height` on was compared."""
        return max(self.state.load_uncompared_records(), default=0) >= height

    def _confirm_trusted_ancestor(self, height: int, block_hash: bytes, deadline: float) -> None:
        """Require that one node serves both the trusted header and the head's parent, and record that."""
        (head, _), parent_height = self.chain.get_snapshot(), max(self.chain.head.height - 1, height)

        def compare_blocks(node: Node) -> None:
            parent = self.nodes.workers.submit_task(partial(fetch_certified, node, parent_height))
            check_trusted_hash(node, height, block_hash, fetch_trusted_block(node, height).header.compute_hash())
            self.headers.verify_header(node, parent.result())

        self._collect_answers(READ, 1, compare_blocks, compute_step_timeout(deadline))
        # The record describes the stored head.
        self.state.save_head()
        # A concurrent process has stored a higher head, which may be of another branch.
        if head and head.header.height + 1 < self.chain.head.height:
            self.state.save_uncompared_record(UncomparedRecord(STATE_VERSION, head, set()))
        self.state.save_trusted_header(height, block_hash)

    def _survey_with_trusted_record(
        self, height: int, block_hash: bytes, is_local: bool, deadline: float
    ) -> BlockAnswer:
        """Run the survey, and verify the trusted header again or else return why no node serves its block."""
        contradictions: list[WrongChainError] = []

        def fetch_block(node: Node) -> BlockAnswer:
            if isinstance(certified := fetch_old_block(node, height), BlockAnswer):
                return certified
            try:
                self._verify_trusted_block(node, block_hash, certified)
            except WrongChainError as error:
                if self.chain.has_valid_certificate(certified):
                    contradictions.append(error)
                raise
            return BlockAnswer.SERVED

        def fetch_with_parent(parent_height: int, node: Node) -> BlockAnswer:
            parent = self.nodes.workers.submit_task(partial(fetch_certified, node, parent_height))
            answer = fetch_block(node)
            self.headers.verify_header(node, parent.result())
            return answer

        answers_by_url = self._collect_answers(READ, 1, fetch_block, compute_step_timeout(deadline))
        if len(self.nodes.urls) == 1 or BlockAnswer.SERVED in answers_by_url.values():
            self._survey_nodes(is_local, deadline)
        else:
            # Concurrently, so that a slow node is awaited once. The stored head has the memberships up to `height`.
            collect_answers = partial(self._collect_block_answers, fetch_block, compute_step_timeout(deadline))
            later_answers = self.nodes.workers.submit_task(collect_answers)
            self._survey_nodes(is_local, deadline)
            answers_by_url |= later_answers.result()
        # A node without the head's parent may lag or be on another branch, so its block confirms nothing.
        if BlockAnswer.SERVED in answers_by_url.values() and self._has_uncompared_head(height):
            attempt = partial(fetch_with_parent, max(self.chain.head.height - 1, height))
            answers_by_url = self._collect_answers(READ, 1, attempt, compute_step_timeout(deadline))
            if BlockAnswer.SERVED not in answers_by_url.values():
                answers_by_url = self._collect_block_answers(attempt, compute_step_timeout(deadline) / 2)
        if BlockAnswer.SERVED in (answers := list(answers_by_url.values())):
            return BlockAnswer.SERVED
        if contradictions:
            raise contradictions[0]
        # By majority, so that one node's answer neither waives the condition of an outage nor imposes it.
        return max(BlockAnswer.PRUNED, BlockAnswer.UNAVAILABLE, key=answers.count)

    def _fetch_trusted_header(self, height: int, block_hash: bytes, deadline: float) -> None:
        """Learn the memberships up to the trusted header from a node that has this block."""

        def fetch_block(node: Node) -> None:
            if height == 0:
                return check_trusted_hash(node, height, block_hash, self.chain.chain_id)
            self._verify_trusted_block(node, block_hash, fetch_trusted_block(node, height))

        self._collect_answers(READ, 1, fetch_block, compute_step_timeout(deadline))
        self.chain.committed_height = max(self.chain.committed_height, height)

    def _verify_trusted_block(self, node: Node, block_hash: bytes, certified: CertifiedHeader) -> None:
        height = certified.header.height
        check_trusted_hash(node, height, block_hash, certified.header.compute_hash())
        if height < self.chain.get_first_trusted_height() and self.state.has_trusted_header(height, block_hash):
            return
        self.headers.verify_trusted(node, certified)
        # The hash of an epoch's last block commits neither to its voters nor to its result. Its child does.
        if self.chain.is_epoch_end(certified.header):
            self.headers.verify_trusted(node, child := fetch_certified(node, height + 1))
            if VerifiedHeader.from_certified(child).parent_value != VerifiedHeader.from_certified(certified).value:
                raise ConflictError(certified, child)
