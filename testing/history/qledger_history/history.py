"""Loads a history directory. README.md defines the format."""

import gzip
import json
import struct
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qledger_model.version2.records import Receipt

HISTORY_VERSION = 4
MAX_HOST_CLOCK_OFFSET_MS = 100
FRAME_HEADER = struct.Struct("<II")
SEARCH_TIMEOUT_US = 2_000_000
LIST_HEADER = struct.Struct("<4sHHQQ32s")
RESULT_LIST_PATHS = (["transactions", "batch"], ["orders", "lookup"])

Json = dict[str, Any]
Array = NDArray[Any]

# E4 and E5.
TRANSACTION = np.dtype([("body", "V112"), ("signature", "V64")])
# E12 and V19. `id_prefix` is `created_ms`, or before version 4 the expiry height.
# `hash_prefix` and `hash_suffix` are the transaction hash.
RECEIPT = np.dtype(
    [
        *[("id_prefix", ">u8"), ("hash_prefix", "<u8"), ("hash_suffix", "V16"), ("reference", "V16")],
        *[("kind", "u1"), ("status", "u1"), ("is_unique", "u1"), ("padding", "V5")],
        *[("from", "<u4"), ("to", "<u4"), ("amount", "<u8")],
        *[("from_balance", "<u8"), ("from_entry_count", "<u8"), ("to_balance", "<u8"), ("to_entry_count", "<u8")],
    ]
)


class HistoryError(Exception):
    """The history cannot be read, so nothing can be said about the promises."""


class Event(NamedTuple):
    name: str
    value: int
    time_us: int


class Record(NamedTuple):
    """A scenario's own input or result."""

    name: str
    fields: Json
    body: bytes


@dataclass
class Command:
    """One run of `qledger`. `exit_status` is None after a signal."""

    arguments: str
    nodes: list[int]
    start_us: int
    end_us: int
    exit_status: int | None
    stderr: str
    stdout: bytes

    def parse_output(self) -> Json:
        """The printed account or receipt. `transfer` nests a cancel, or another order with its reference."""
        document = json.loads(self.stdout or "{}")
        cancel = document.get("cancel") if self.arguments.startswith("transfer") else None
        parsed: Json = cancel if cancel and cancel.get("kind") == "cancel" else document.get("mismatch", document)
        return parsed


@dataclass(slots=True)
class Exchange:
    """One request and its response. `status` is 0 if there was no response."""

    node: int
    target: str
    start_us: int
    end_us: int
    status: int
    body: bytes
    sent: list[list[int]] | None = None
    transactions: list[list[int]] | None = None
    receipts_offset: int | None = None
    error: str | None = None
    orders: list[list[int]] | None = None

    def split_path(self) -> list[str]:
        """The path's segments after /v1."""
        return self.target.partition("?")[0].split("/")[2:]

    def get_parameter(self, name: str) -> str | None:
        pairs = (pair.partition("=") for pair in self.target.partition("?")[2].split("&"))
        return next((value for key, _, value in pairs if key == name), None)

    def parse_json(self) -> Json:
        parsed: Json = json.loads(self.body)
        return parsed

    def parse_error_code(self) -> str | None:
        try:
            return str(self.parse_json()["error"]["code"])
        except (ValueError, KeyError, TypeError):
            return None

    def describe(self) -> str:
        return f"node {self.node}, {self.target} at {self.start_us / 1e6:.3f} to {self.end_us / 1e6:.3f} s"


@dataclass
class History:
    genesis: Json
    node_count: int
    has_fault_log: bool
    checkpoint: Array
    transactions: Array
    receipts: Array
    exchanges: list[Exchange]
    events: list[Event]
    commands: list[Command]
    records: list[Record]
    final_height: int
    # The Unix time at which `time_us` is 0.
    start_ms: int
    # How far a node's clock may be from the recorder's, in a history with a fault log.
    max_clock_offset_ms: int = 0

    def list_records(self, name: str) -> list[Record]:
        return [record for record in self.records if record.name == name]

    def list_events(self, name: str) -> list[Event]:
        return [event for event in self.events if event.name == name]

    def build_sent_mask(self) -> Array:
        """Whether a client submitted each of `transactions`. The others were only read from a block."""
        is_sent = np.zeros(len(self.transactions), bool)
        for exchange in self.exchanges:
            for first, count in exchange.sent or []:
                is_sent[first : first + count] = True
        return is_sent

    def may_lack_history(self, exchange: Exchange) -> bool:
        """Whether the node may have lost its disk or pruned. Another node's outages are too short for a state sync."""
        events = (event for event in self.events if event.name in ("lose_disk", "prune"))
        return not self.has_fault_log or any(
            event.value == exchange.node and event.time_us < exchange.end_us for event in events
        )

    def may_lack_result(self, exchange: Exchange) -> bool:
        """Whether the node may lack history, or its search may have timed out, as during a pause."""
        return exchange.end_us - exchange.start_us >= SEARCH_TIMEOUT_US or self.may_lack_history(exchange)


def decode_receipt(row: np.void | Array) -> Receipt:
    return Receipt.decode(row.tobytes())


def expand_ranges(ranges: list[list[int]]) -> Array:
    """Return the indexes of `(first index, count)` pairs."""
    return np.concatenate([np.zeros(0, np.int64), *(np.arange(first, first + count) for first, count in ranges)])


def map_file(path: Path, dtype: np.dtype[Any]) -> Array:
    """Map `path` copy-on-write."""
    return np.asarray(np.memmap(path, dtype, mode="c")) if path.stat().st_size else np.zeros(0, dtype)


def read_json_lines(directory: Path, pattern: str) -> list[Json]:
    return [json.loads(line) for path in sorted(directory.glob(pattern)) for line in path.read_text().splitlines()]


def load_host_events(directory: Path, node_count: int, start_ms: int) -> list[Event]:
    """The fault log of separate machines. A disk that was empty before the recording began has lost nothing."""
    lines = read_json_lines(directory, "hosts/**/events-*.jsonl")
    if lines and (missing_nodes := set(range(node_count)) - {line["node"] for line in lines}):
        raise HistoryError(f"{directory / 'hosts'} has no events of the nodes {sorted(missing_nodes)}")
    events = {Event(line["event"], line["node"], (line["time_ms"] - start_ms) * 1000) for line in lines}
    return sorted((each for each in events if each.time_us >= 0 or each.name == "prune"), key=lambda each: each.time_us)


def load_history(directory: Path) -> History:
    try:
        manifest = json.loads((directory / "history.json").read_text())
        if manifest["version"] != HISTORY_VERSION:
            raise HistoryError(f"history version is {manifest['version']}, expected {HISTORY_VERSION}")
        exchanges, events, commands, records = [], [], [], []
        with gzip.open(directory / "log.gz") as log:
            while header := log.read(FRAME_HEADER.size):
                metadata_size, body_size = FRAME_HEADER.unpack(header)
                metadata = json.loads(log.read(metadata_size))
                body = log.read(body_size)
                if "event" in metadata:
                    events.append(Event(metadata["event"], metadata["value"], metadata["time_us"]))
                elif "arguments" in metadata:
                    commands.append(Command(stdout=body, **metadata))
                elif "record" in metadata:
                    records.append(Record(metadata["record"], metadata["fields"], body))
                else:
                    exchanges.append(Exchange(body=body, **metadata))
        if not events or events[-1].name != "end":
            raise HistoryError(f"{directory} has no end event: the recorder did not finish")
        host_events = load_host_events(directory, len(manifest["nodes"]), manifest["start_ms"])
        records += [Record(line["record"], line["fields"], b"") for line in read_json_lines(directory, "records.jsonl")]
        return History(
            genesis=manifest["genesis"],
            node_count=len(manifest["nodes"]),
            has_fault_log=manifest["has_fault_log"] or bool(host_events),
            checkpoint=map_file(directory / "genesis.checkpoint", np.dtype("u1")),
            transactions=map_file(directory / "transactions.bin", TRANSACTION),
            receipts=map_file(directory / "receipts.bin", RECEIPT),
            exchanges=exchanges,
            events=host_events + events,
            commands=commands,
            records=records,
            final_height=events[-1].value,
            start_ms=manifest["start_ms"],
            max_clock_offset_ms=MAX_HOST_CLOCK_OFFSET_MS if host_events else 0,
        )
    except (OSError, EOFError, ValueError, KeyError, TypeError, struct.error, zlib.error) as error:
        raise HistoryError(f"cannot read the history in {directory}: {error!r}") from error
