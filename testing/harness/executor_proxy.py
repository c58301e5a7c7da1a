"""Usage: executor_proxy.py EXECUTOR FAULT_PATH. Forwards each frame, with the fault that FAULT_PATH names."""

import struct
import subprocess
import sys
import time
from hashlib import sha256
from pathlib import Path

FRAME_HEADER = struct.Struct("<BQ")
HELLO_TYPE, IMPORT_TYPE, COMMIT_TYPE, ATTEST_TYPE, EXECUTE_TYPES = 1, 2, 5, 14, (8, 9, 11, 13)
RESULT_BYTES = 96
EXECUTION_DELAY_S = 0.1
LONG_EXECUTION_DELAY_S = 1.5


def forward_frames(program: str, fault_path: Path) -> None:
    child = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert child.stdin
    assert child.stdout
    name = result = b""
    while header := sys.stdin.buffer.read(FRAME_HEADER.size):
        frame_type, length = FRAME_HEADER.unpack(header)
        payload, fault = sys.stdin.buffer.read(length), fault_path.read_text()
        if (frame_type, fault) == (IMPORT_TYPE, "hung_import") or (
            frame_type in EXECUTE_TYPES and fault == "hung_execution"
        ):
            sys.stdin.buffer.read()
            return
        if (frame_type, fault) == (COMMIT_TYPE, "crashed_commit"):
            sys.exit(1)
        if frame_type in EXECUTE_TYPES and fault == "slow_execution":
            time.sleep(EXECUTION_DELAY_S)
        if frame_type in EXECUTE_TYPES and fault == "long_execution":
            time.sleep(LONG_EXECUTION_DELAY_S)
        child.stdin.write(header + payload)
        child.stdin.flush()
        header = child.stdout.read(FRAME_HEADER.size)
        reply = bytearray(child.stdout.read(FRAME_HEADER.unpack(header)[1]))
        if frame_type in EXECUTE_TYPES and (
            fault == "wrong_root" or (fault == "wrong_root_with_outputs" and len(reply) > RESULT_BYTES)
        ):
            reply[0] ^= 1
        name = bytes(reply[4:]) if frame_type == HELLO_TYPE else name
        result = bytes(reply[:RESULT_BYTES]) if frame_type in EXECUTE_TYPES else result
        # A faulty executor attests its own result (X18).
        if frame_type == ATTEST_TYPE and fault != "wrong_attestation":
            reply[64:] = sha256(b"qledger-attestation" + reply[:64] + result + name).digest()
        elif frame_type == ATTEST_TYPE:
            reply[-1] ^= 1
        sys.stdout.buffer.write(header + reply)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    forward_frames(sys.argv[1], Path(sys.argv[2]))
