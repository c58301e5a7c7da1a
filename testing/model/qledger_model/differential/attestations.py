"""Replays the vectors of rule version 4 with an `attest` (X18) after each block. A tag depends on the executor's name,
so no vector can hold one."""

import argparse
import json
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from .. import protocol
from ..attestation import Attester
from .replay import Step, replay_conversation

TIMEOUT_SECONDS = 120


def list_steps(vector: dict[str, Any], checkpoint_path: Path, name: str) -> Iterator[Step]:
    attester, hello = Attester(name.encode()), protocol.encode_hello(bytes.fromhex(vector["chain_id"]), 2, version=4)
    exchanges = [
        (protocol.HELLO, hello, hello[:4] + name.encode()),
        (protocol.IMPORT, bytes(checkpoint_path), bytes.fromhex(vector["state_root"])),
    ]
    for step in vector["steps"]:
        if step["reply"] is not None:
            exchanges.append((step["type"], bytes.fromhex(step["request"]), bytes.fromhex(step["reply"])))
    for index, (request_type, payload, reply) in enumerate(exchanges):
        attester.record_exchange(request_type, payload, reply)
        yield Step(f"type {request_type}", protocol.encode_frame(request_type, payload), reply)
        if request_type in (protocol.EXECUTE_4, protocol.EXECUTE_PARTIAL):
            yield Step("attest", protocol.encode_frame(protocol.ATTEST, b""), attester.get_reply(), index % 3 > 0)
    yield Step("attest without a block directly before it", protocol.encode_frame(protocol.ATTEST, b""), None)


def check_attestations(command: Sequence[str], name: str, vector_paths: Sequence[Path]) -> int:
    """Return the number of attestations. Raise MismatchError at the first that is wrong."""
    attestation_count = 0
    for vector in (json.loads(path.read_text()) for path in vector_paths):
        if vector["state_root"] is not None and vector["version"] == 4:
            with tempfile.NamedTemporaryFile() as checkpoint:
                checkpoint.write(bytes.fromhex(vector["checkpoint"]))
                checkpoint.flush()
                steps = list(list_steps(vector, Path(checkpoint.name), name))
                replay_conversation(command, steps, TIMEOUT_SECONDS)
                attestation_count += sum(step.note == "attest" for step in steps)
    return attestation_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("vector_directory", type=Path, help="normally spec/vectors")
    parser.add_argument("name", help="the name in the executor's hello reply")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    paths = sorted(arguments.vector_directory.glob("version-4*/*.json"))
    print(f"{check_attestations(arguments.command, arguments.name, paths)} attestations are correct")
