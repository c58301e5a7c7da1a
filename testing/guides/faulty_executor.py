#!/usr/bin/env python3
"""The `flat` executor behind a filter that executes an amount of 666 as 667."""

import struct
import subprocess
import sys
from hashlib import sha256

FRAME_HEADER = struct.Struct("<BQ")
AMOUNT = struct.Struct("<Q")
EXECUTE_TYPES = (11, 13)
ATTEST_TYPE = 14
# The counts of bodies, issuers and members, within the fixed part of those requests.
COUNTS = struct.Struct("<17xI24xII")
AMOUNT_OFFSET = 8
BODY_BYTES = 112


def change_amounts(payload: bytearray) -> bytes:
    """Return the digest of the unchanged input (X18), which a faulty executor would attest."""
    body_count, issuer_count, member_count = COUNTS.unpack_from(payload)
    start = COUNTS.size + 4 * issuer_count + 8 * member_count
    end = start + body_count * BODY_BYTES
    input_digest = sha256(b"qledger-input" + payload[:16] + payload[17:end]).digest()
    for offset in range(start + AMOUNT_OFFSET, end, BODY_BYTES):
        if AMOUNT.unpack_from(payload, offset) == (666,):
            AMOUNT.pack_into(payload, offset, 667)
    return input_digest


def forward_requests() -> None:
    command, input_digest, reply = ["qledger", "executor", "run", "flat"], b"", b""
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as executor:
        assert executor.stdin is not None
        assert executor.stdout is not None
        while header := sys.stdin.buffer.read(FRAME_HEADER.size):
            frame_type, length = FRAME_HEADER.unpack(header)
            payload = bytearray(sys.stdin.buffer.read(length))
            if frame_type in EXECUTE_TYPES:
                input_digest = change_amounts(payload)
            executor.stdin.write(header + payload)
            executor.stdin.flush()
            header, result = executor.stdout.read(FRAME_HEADER.size), reply[:96]
            reply = executor.stdout.read(FRAME_HEADER.unpack(header)[1])
            if header[0] == ATTEST_TYPE:
                hashes = reply[:32] + input_digest
                reply = hashes + sha256(b"qledger-attestation" + hashes + result + b"flat").digest()
            sys.stdout.buffer.write(header + reply)
            sys.stdout.buffer.flush()


if __name__ == "__main__":
    forward_requests()
