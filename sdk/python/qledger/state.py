"""Shares a verified chain with other processes, in the format of the Rust client (K1 and K2 of spec/client.md)."""

import math
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec

from .ancestry import Proofs
from .chain import VerifiedChain
from .deadlines import compute_step_deadline
from .errors import ConflictError, DiscardedError, StateError, UnprovedError, VerificationError
from .files import create_directory, replace_file, replace_files_if, sync_directory
from .schema import U63, CertifiedHeader, Hex32, Transition, Value, decode_json

STATE_VERSION = 1
MAX_SUMMARY_SIZE = 1024
# How soon a running client notices a conflict that another process has saved.
CONFLICT_SCAN_INTERVAL_S = 1.0
MAX_WRITE_RETRY_DELAY_S = 0.01
MAX_WRITE_BACKOFF_S = 10.0


class Versioned(msgspec.Struct):
    version: int


class HeadSummary(Versioned, omit_defaults=True):
    """The first line of the head file. It shows whether the file has changed, without parsing a certificate."""

    height: U63
    block_hash: Hex32
    transition_count: U63
    # Random, and kept for as long as the file exists. Absent if an earlier release created it.
    lineage: Hex32 | None = None


class SavedConflict(Versioned):
    certified_headers: tuple[CertifiedHeader, CertifiedHeader]


class TrustedRecord(Versioned, omit_defaults=True):
    """Shows that a trusted header was verified in the history whose last transition up to it has this value (K6)."""

    transition: Value | None
    # That of the head file, whose later heads all descend from the trusted header.
    lineage: Hex32 | None = None


NO_HEAD = HeadSummary(STATE_VERSION, 0, "", 0)


class WriteBackoff(msgspec.Struct):
    """Follows a write that another writer interrupted. Without it, they can keep deleting each other's files (K2)."""

    # It applies only while this head is stored.
    stored: HeadSummary
    max_delay_s: float = 0.0
    end_time: float = 0.0


def get_default_directory() -> Path:
    # The XDG specification requires that a relative path be ignored.
    state_home = Path(os.environ.get("XDG_STATE_HOME", ""))
    return (state_home if state_home.is_absolute() else Path.home() / ".local/state") / "qledger"


class ChainState:
    def __init__(
        self,
        chain: VerifiedChain,
        root_directory: str | Path | None,
        timeout_s: float,
        *,
        ignores_conflicts: bool = False,
    ) -> None:
        self._timeout_s = timeout_s
        self.directory = Path(root_directory or get_default_directory()).absolute() / chain.chain_id.hex()
        self._chain, self._head_path = chain, self.directory / "head.jsonl"
        # The head file as this process last loaded or wrote it.
        self._stored = NO_HEAD
        self._exported: HeadSummary | None = None
        self._backoff = WriteBackoff(NO_HEAD)
        self._lock = threading.Lock()
        self._conflict: ConflictError | None = None
        # Held while `_conflict` is saved. If another thread raised it earlier, the process could exit during the write.
        self._conflict_lock = threading.RLock()
        self._next_scan_time = math.inf if ignores_conflicts else time.monotonic()
        # Repeats a step with proofs from any node. The session sets it, and a new chain needs none.
        self.repeat_with_proofs: Callable[[Callable[[Proofs], None]], object] = lambda step: step(())
        with self._convert_errors():
            create_directory(self.directory)
        self.load_head()

    @contextmanager
    def guard_conflicts(self) -> Iterator[None]:
        """Save the certificates of the first conflict, and raise it in every later call."""
        if self._conflict is not None:
            with self._conflict_lock:
                raise self._conflict.with_traceback(None)
        try:
            yield
        except ConflictError as error:
            with self._conflict_lock:
                if self._conflict is None:
                    self._conflict = error
                    first, second = (item.header.compute_hash().hex()[:16] for item in error.certified_headers)
                    path = self.directory / f"conflict-{first}-{second}.json"
                    document = {"version": STATE_VERSION, "certified_headers": error.certified_headers}
                    # The error carries both certificates too.
                    with suppress(OSError):
                        replace_file(path, msgspec.json.encode(document))
                        error.path = path
            raise

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            with self.guard_conflicts():
                yield
        except OSError as error:
            raise StateError(
                f"cannot use the client state in {self.directory}: {error}; check XDG_STATE_HOME"
            ) from error
        except UnprovedError:
            raise
        except VerificationError as error:
            raise StateError(f"the client state in {self.directory} is damaged: {error}") from error

    def load_head(self) -> None:
        """Adopt what other processes have verified. Without a change it costs one short read."""
        self._run_step(self._load_head)

    def _run_step(self, step: Callable[[Proofs], None]) -> None:
        with suppress(UnprovedError):
            return step(())
        self.repeat_with_proofs(step)

    def _load_head(self, proofs: Proofs) -> None:
        with self._convert_errors():
            if (now := time.monotonic()) >= self._next_scan_time:
                self._load_conflict()
                self._next_scan_time = now + CONFLICT_SCAN_INTERVAL_S
            # This process's own head needs no import, and so no wait for the sync that may be in progress.
            if self._read_summary() not in (self._stored, self._exported):
                with self._lock:
                    self._import_files(proofs)

    def save_head(self, height: int | None = None) -> None:
        """Make the head durable, unless the stored one has reached `height`, by default that of the head.

        It writes once for each new head, however many calls rely on it.
        """
        height = self._chain.head.height if height is None else height
        if height > self._stored.height or self._conflict is not None:
            self._run_step(partial(self._save_head, height))

    def _save_head(self, height: int, proofs: Proofs) -> None:
        deadline = compute_step_deadline(self._timeout_s)
        while True:
            with self._convert_errors(), self._lock:
                if height <= self._stored.height:
                    return
                self._import_files(proofs)
                if height <= self._stored.height or self._export_files():
                    return
            if time.monotonic() >= deadline:
                raise StateError(f"cannot save the head within {self._timeout_s} s: other writers keep intervening")
            time.sleep(random.uniform(0, MAX_WRITE_RETRY_DELAY_S))

    def has_trusted_header(self, height: int, block_hash: bytes) -> bool:
        """Whether a client has verified that the history of the stored head contains this header."""
        with suppress(OSError, VerificationError):
            record = decode_json(self._get_trusted_path(height, block_hash).read_bytes(), TrustedRecord)
            return height <= self._stored.height and record == self._build_trusted_record(height)
        return False

    def save_trusted_header(self, height: int, block_hash: bytes) -> None:
        if not self.has_trusted_header(height, block_hash):
            data = msgspec.json.encode(self._build_trusted_record(height))
            with self._convert_errors():
                replace_file(self._get_trusted_path(height, block_hash), data)

    def _get_trusted_path(self, height: int, block_hash: bytes) -> Path:
        return self.directory / f"trusted-{height}-{block_hash.hex()}.json"

    def _build_trusted_record(self, height: int) -> TrustedRecord:
        ends = (transition.certified for transition in reversed(self._chain.get_snapshot()[1]))
        return TrustedRecord(
            STATE_VERSION,
            next((end.certificate.value for end in ends if end.header.height <= height), None),
            self._stored.lineage,
        )

    def _load_conflict(self) -> None:
        for path in self.directory.glob("conflict-*.json"):
            first, second = decode_json(path.read_bytes(), SavedConflict).certified_headers
            error = (DiscardedError if first.header.incarnation < second.header.incarnation else ConflictError)(
                first, second
            )
            error.path, self._conflict = path, error
            raise error

    def _read_summary(self) -> HeadSummary:
        # Three system calls. A file object makes about twice as many, and each releases the interpreter lock.
        try:
            descriptor = os.open(self._head_path, os.O_RDONLY)
        except FileNotFoundError:
            return NO_HEAD
        try:
            return self._decode_summary(os.read(descriptor, MAX_SUMMARY_SIZE).partition(b"\n")[0])
        finally:
            os.close(descriptor)

    def _decode_summary(self, line: bytes) -> HeadSummary:
        if (version := decode_json(line, Versioned).version) != STATE_VERSION:
            raise StateError(f"{self._head_path} has version {version}, expected {STATE_VERSION}")
        return decode_json(line, HeadSummary)

    def _import_files(self, proofs: Proofs) -> None:
        summary = self._read_summary()
        if summary not in (self._stored, NO_HEAD):
            # Another process may have replaced the file since, so both lines come from one read.
            line, _, head_data = self._head_path.read_bytes().partition(b"\n")
            summary = self._decode_summary(line)
            # The writer may have been killed between its rename and its directory sync.
            sync_directory(self.directory)
            epochs = range(self._stored.transition_count + 1, summary.transition_count + 1)
            paths = (self.directory / f"transition-{epoch}.json" for epoch in epochs)
            transitions = [decode_json(path.read_bytes(), Transition) for path in paths]
            head = decode_json(head_data, CertifiedHeader)
            if (head.header.height, head.header.compute_hash()) != (summary.height, bytes.fromhex(summary.block_hash)):
                raise VerificationError("the summary line does not describe the header")
            # Every writer of a lineage has proved that its head descends from the stored one.
            is_descendant = summary.lineage == self._stored.lineage and summary.height >= self._stored.height
            self._chain.import_head(transitions, head, self._stored.height if is_descendant else 0, proofs)
        self._stored = summary

    def _export_files(self) -> bool:
        """Return False if another process wrote concurrently."""
        head, transitions = self._chain.export_head()
        if head is None or head.header.height <= self._stored.height:
            return True
        backoff = self._backoff if self._backoff.stored == self._stored else WriteBackoff(self._stored)
        if (start_time := time.monotonic()) < backoff.end_time:
            return False
        files = {
            f"transition-{transition.membership.epoch}.json": msgspec.json.encode(transition)
            for transition in transitions[self._stored.transition_count :]
        }
        lineage = os.urandom(32).hex() if self._stored == NO_HEAD else self._stored.lineage
        summary = HeadSummary(
            STATE_VERSION, head.header.height, head.header.compute_hash().hex(), len(transitions), lineage
        )
        self._exported = summary
        # The head file is the commit record, so the transitions that it counts are written first.
        files[self._head_path.name] = msgspec.json.Encoder().encode_lines([summary, head])
        if not replace_files_if(self.directory, files, lambda: self._read_summary() == self._stored):
            max_delay_s = min(max(2 * backoff.max_delay_s, 4 * (time.monotonic() - start_time)), MAX_WRITE_BACKOFF_S)
            self._backoff = WriteBackoff(self._stored, max_delay_s, time.monotonic() + random.uniform(0, max_delay_s))
            return False
        self._stored = summary
        return True
