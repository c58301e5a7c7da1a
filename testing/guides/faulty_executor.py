#!/usr/bin/env python3
"""The `flat` executor behind a filter that executes an amount of 666 as 667."""

import struct
import subprocess
import sys

FRAME_HEADER = struct.Struct("<BQ")
AMOUNT = struct.Struct("<Q")
EXECUTE_TYPE = 4
FIRST_AMOUNT_OFFSET = 21 + 8
BODY_BYTES = 112


def forward_requests() -> None:
    with subprocess.Popen(["qledger", "executor", "run", "flat"], stdin=subprocess.PIPE) as executor:
        assert executor.stdin is not None
        while header := sys.stdin.buffer.read(FRAME_HEADER.size):
            frame_type, length = FRAME_HEADER.unpack(header)
            payload = bytearray(sys.stdin.buffer.read(length))
            if frame_type == EXECUTE_TYPE:
                for offset in range(FIRST_AMOUNT_OFFSET, length, BODY_BYTES):
                    if AMOUNT.unpack_from(payload, offset) == (666,):
                        AMOUNT.pack_into(payload, offset, 667)
            executor.stdin.write(header + payload)
            executor.stdin.flush()


if __name__ == "__main__":
    forward_requests()
