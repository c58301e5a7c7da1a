#!/usr/bin/env python3
"""The `flat` executor behind a filter that executes an amount of 666 as 667."""

import struct
import subprocess
import sys

FRAME_HEADER = struct.Struct("<BQ")
AMOUNT = struct.Struct("<Q")
COUNT = struct.Struct("<I")
EXECUTE_TYPES = (4, 8, 9)
BODY_COUNT_OFFSET = 17
AMOUNT_OFFSET = 8
BODY_BYTES = 112


def forward_requests() -> None:
    with subprocess.Popen(["qledger", "executor", "run", "flat"], stdin=subprocess.PIPE) as executor:
        assert executor.stdin is not None
        while header := sys.stdin.buffer.read(FRAME_HEADER.size):
            frame_type, length = FRAME_HEADER.unpack(header)
            payload = bytearray(sys.stdin.buffer.read(length))
            if frame_type in EXECUTE_TYPES:
                (body_count,) = COUNT.unpack_from(payload, BODY_COUNT_OFFSET)
                for offset in range(length - body_count * BODY_BYTES + AMOUNT_OFFSET, length, BODY_BYTES):
                    if AMOUNT.unpack_from(payload, offset) == (666,):
                        AMOUNT.pack_into(payload, offset, 667)
            executor.stdin.write(header + payload)
            executor.stdin.flush()


if __name__ == "__main__":
    forward_requests()
