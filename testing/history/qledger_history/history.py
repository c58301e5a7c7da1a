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

from qledger_model.version2.records import RECEIPT_LAYOUT, Receipt

HISTORY_VERSION = 3
FRAME_HEADER = struct.Struct("<II")
LIST_HEADER = struct.Struct("<4sHHQQ32s")

Json = dict[str, Any]
Array = NDArray[Any]

# E4 and E5.
TRANSACTION = np.dtype([("body", "V112"), ("signature", "V64")])
# E12 and V19. `hash_prefix` and `hash_suffix` are the transaction hash.
RECEIPT = np.dtype(
    [
        *[("expiry", ">u8"), ("hash_prefix", "<u8"), ("hash_suffix", "V16"), ("reference", "V16")],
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
    version: int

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
        """Whether the node may have lost its disk before it answered. Logged outages are too short for a state sync."""
        disk_losses = self.list_events("lose_disk")
        return not self.has_fault_log or any(
            event.value == exchange.node and event.time_us < exchange.end_us for event in disk_losses
        )


def decode_receipt(row: np.void | Array) -> Receipt:
    return Receipt._make(RECEIPT_LAYOUT.unpack(row.tobytes()))


def expand_ranges(ranges: list[list[int]]) -> Array:
    """Return the indexes of `(first index, count)` pairs."""
    return np.concatenate([np.zeros(0, np.int64), *(np.arange(first, first + count) for first, count in ranges)])


def map_file(path: Path, dtype: np.dtype[Any]) -> Array:
    """Map `path` copy-on-write."""
    return np.asarray(np.memmap(path, dtype, mode="c")) if path.stat().st_size else np.zeros(0, dtype)


def load_history(directory: Path) -> History:
    try:
        manifest = json.loads((directory / "history.json").read_text())
        if not 1 <= manifest["version"] <= HISTORY_VERSION:
            raise HistoryError(f"history version is {manifest['version']}, expected 1 to {HISTORY_VERSION}")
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
        return History(
            genesis=manifest["genesis"],
            node_count=len(manifest["nodes"]),
            has_fault_log=manifest["has_fault_log"],
            checkpoint=map_file(directory / "genesis.checkpoint", np.dtype("u1")),
            transactions=map_file(directory / "transactions.bin", TRANSACTION),
            receipts=map_file(directory / "receipts.bin", RECEIPT),
            exchanges=exchanges,
            events=events,
            commands=commands,
            records=records,
            final_height=events[-1].value,
            version=manifest["version"],
        )
    except (OSError, EOFError, ValueError, KeyError, TypeError, struct.error, zlib.error) as error:
        raise HistoryError(f"cannot read the history in {directory}: {error!r}") from error
