"""Shares a verified chain with other processes, in the format of the Rust client (K1 and K2 of spec/client.md)."""

import os
import random
import re
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from .chain import VerifiedChain
from .deadlines import compute_step_deadline
from .errors import ConflictError, StateError, VerificationError
from .files import create_directory, replace_file, replace_files_if, sync_directory, try_shared_lock
from .schema import U63, CertifiedHeader, Hex32, Transition, Value, decode_json

STATE_VERSION = 1
MAX_SUMMARY_SIZE = 1024
# How soon a running client notices a conflict that another process has saved.
CONFLICT_SCAN_INTERVAL_S = 1.0
MAX_WRITE_RETRY_DELAY_S = 0.01
MAX_WRITE_BACKOFF_S = 10.0
# Bounds the requests of a survey. The highest records are kept.
MAX_UNCOMPARED_RECORDS = 16


class Versioned(msgspec.Struct):
    version: int


class HeadSummary(Versioned):
    """The first line of the head file. It shows whether the file has changed, without parsing a certificate."""

    height: U63
    block_hash: Hex32
    transition_count: U63


class SavedConflict(Versioned):
    certified_headers: tuple[CertifiedHeader, CertifiedHeader]


class TrustedRecord(Versioned):
    """Shows that a trusted header was verified in the history whose last transition up to it has this value (K6)."""

    transition: Value | None


class UncomparedRecord(Versioned):
    """A former head that no node has shown to be an ancestor of the later ones (K3)."""

    certified: CertifiedHeader
    # The nodes that have answered `history_unavailable` for its height.
    pruned_urls: set[str]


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
    def __init__(self, chain: VerifiedChain, root_directory: str | Path | None, timeout_s: float) -> None:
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
        self._next_scan_time = time.monotonic()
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
                        # Any record may be of the branch that the operators abandon (K7).
                        self._remove_records(self._list_record_names())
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
        except VerificationError as error:
            raise StateError(f"the client state in {self.directory} is damaged: {error}") from error

    def load_head(self) -> None:
        """Adopt what other processes have verified. Without a change it costs one short read."""
        with self._convert_errors():
            if (now := time.monotonic()) >= self._next_scan_time:
                self._load_conflict()
                self._next_scan_time = now + CONFLICT_SCAN_INTERVAL_S
            # This process's own head needs no import, and so no wait for the sync that may be in progress.
            if self._read_summary() not in (self._stored, self._exported):
                with self._lock:
                    self._import_files()

    def save_head(self, height: int | None = None) -> None:
        """Make the head durable, unless the stored one has reached `height`, by default that of the head.

        It writes once for each new head, however many calls rely on it.
        """
        height = self._chain.head.height if height is None else height
        if height <= self._stored.height and self._conflict is None:
            return
        deadline, lock_path = compute_step_deadline(self._timeout_s), self.directory / "lock"
        while True:
            with self._convert_errors(), self._lock:
                if height <= self._stored.height:
                    return
                # Only earlier releases take the exclusive lock, and they write without `replace_files_if`.
                with try_shared_lock(lock_path) as is_locked:
                    self._import_files()
                    if height <= self._stored.height or (is_locked and self._export_files()):
                        return
            if time.monotonic() >= deadline:
                raise StateError(f"cannot save the head within {self._timeout_s} s: another process holds {lock_path}")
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

    def load_uncompared_records(self) -> dict[int, UncomparedRecord]:
        """Return the former heads whose comparison is still due, by height (K3)."""
        records: dict[int, UncomparedRecord] = {}
        with self._convert_errors():
            names = self._list_record_names()
            # Removing the head file abandons its history (K7).
            if self._read_summary() == NO_HEAD:
                self._remove_records(names)
            matches = (re.fullmatch(r"uncompared-([0-9]+)\.json", name) for name in names)
            for height in sorted((int(match[1]) for match in matches if match), reverse=True):
                if len(records) == MAX_UNCOMPARED_RECORDS:
                    self.remove_uncompared_record(height)
                elif record := self._read_uncompared_record(height):
                    records[height] = record
        return records

    def save_uncompared_record(self, record: UncomparedRecord) -> None:
        with self._convert_errors():
            replace_file(self._get_uncompared_path(record.certified.header.height), msgspec.json.encode(record))

    def remove_uncompared_record(self, height: int) -> None:
        """Ignore errors, because a remaining record only repeats its comparison."""
        with suppress(OSError):
            self._get_uncompared_path(height).unlink()

    def _list_record_names(self) -> list[str]:
        return [name for name in os.listdir(self.directory) if name.startswith(("trusted-", "uncompared-"))]

    def _remove_records(self, names: list[str]) -> None:
        for name in names:
            (self.directory / name).unlink(missing_ok=True)

    def _read_uncompared_record(self, height: int) -> UncomparedRecord | None:
        """Return None if the record is missing or malformed."""
        with suppress(FileNotFoundError, VerificationError):
            return decode_json(self._get_uncompared_path(height).read_bytes(), UncomparedRecord)
        return None

    def _get_uncompared_path(self, height: int) -> Path:
        return self.directory / f"uncompared-{height}.json"

    def _get_trusted_path(self, height: int, block_hash: bytes) -> Path:
        return self.directory / f"trusted-{height}-{block_hash.hex()}.json"

    def _build_trusted_record(self, height: int) -> TrustedRecord:
        ends = (transition.certified for transition in reversed(self._chain.get_snapshot()[1]))
        return TrustedRecord(
            STATE_VERSION, next((end.certificate.value for end in ends if end.header.height <= height), None)
        )

    def _load_conflict(self) -> None:
        for path in self.directory.glob("conflict-*.json"):
            error = ConflictError(*decode_json(path.read_bytes(), SavedConflict).certified_headers)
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

    def _import_files(self) -> None:
        summary = self._read_summary()
        if summary not in (self._stored, NO_HEAD):
            # Another process may have replaced the file since, so both lines come from one read.
            line, _, head_data = self._head_path.read_bytes().partition(b"\n")
            summary = self._decode_summary(line)
            # The writer may have been killed between its rename and its directory sync.
            sync_directory(self.directory)
            for epoch in range(self._stored.transition_count + 1, summary.transition_count + 1):
                data = (self.directory / f"transition-{epoch}.json").read_bytes()
                self._chain.append_verified_transition(decode_json(data, Transition))
            head = decode_json(head_data, CertifiedHeader)
            header = self._chain.verify_header(head.header, head.certificate)
            if (header.height, header.block_hash) != (summary.height, bytes.fromhex(summary.block_hash)):
                raise VerificationError("the summary line does not describe the header")
            if header.height >= self._chain.get_first_trusted_height():
                self._chain.insert_certified(head)
            self._chain.committed_height = max(self._chain.committed_height, header.height)
        self._stored = summary

    def _export_files(self) -> bool:
        """Return False if another process wrote concurrently."""
        head, transitions = self._chain.get_snapshot()
        if head is None or head.header.height <= self._stored.height:
            return True
        backoff = self._backoff if self._backoff.stored == self._stored else WriteBackoff(self._stored)
        if (start_time := time.monotonic()) < backoff.end_time:
            return False
        # The survey that compares it is still running or has failed, and this process may exit before the next one.
        former = self._chain.uncompared_head
        is_skipped = former and former.header.height + 1 < head.header.height
        if former and is_skipped and not self._read_uncompared_record(former.header.height):
            self.save_uncompared_record(UncomparedRecord(STATE_VERSION, former, set()))
        files = {
            f"transition-{transition.membership.epoch}.json": msgspec.json.encode(transition)
            for transition in transitions[self._stored.transition_count :]
        }
        summary = HeadSummary(STATE_VERSION, head.header.height, head.header.compute_hash().hex(), len(transitions))
        self._exported = summary
        # The head file is the commit record, so the transitions that it counts are written first.
        files[self._head_path.name] = msgspec.json.Encoder().encode_lines([summary, head])
        if not replace_files_if(self.directory, files, lambda: self._read_summary() == self._stored):
            max_delay_s = min(max(2 * backoff.max_delay_s, 4 * (time.monotonic() - start_time)), MAX_WRITE_BACKOFF_S)
            self._backoff = WriteBackoff(self._stored, max_delay_s, time.monotonic() + random.uniform(0, max_delay_s))
            return False
        self._stored = summary
        return True
