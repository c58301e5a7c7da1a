"""`python -m qledger_model`: the model as an executor on standard input and output (X1 to X3)."""

import sys
from typing import BinaryIO

from .executor import Executor
from .protocol import FAILURE, FRAME_HEADER_LAYOUT, MAX_MESSAGE_SIZE, encode_frame
from .records import InvalidInputError


def read_request(executor: Executor, requests: BinaryIO) -> tuple[int, bytes] | None:
    """Return (type, payload), or None if the input ends between frames."""
    header = requests.read(FRAME_HEADER_LAYOUT.size)
    if not header:
        return None
    if len(header) < FRAME_HEADER_LAYOUT.size:
        raise InvalidInputError(f"input ended after {len(header)} of {FRAME_HEADER_LAYOUT.size} frame header bytes")
    request_type, length = FRAME_HEADER_LAYOUT.unpack(header)
    executor.check_header(request_type, length)
    payload = requests.read(length)
    if len(payload) < length:
        raise InvalidInputError(f"input ended after {len(payload)} of {length} payload bytes")
    return request_type, payload


def serve_requests(executor: Executor, requests: BinaryIO, replies: BinaryIO) -> int:
    """Return the process exit status."""
    try:
        while (request := read_request(executor, requests)) is not None:
            request_type, payload = request
            replies.write(encode_frame(request_type, executor.handle_request(request_type, payload)))
            replies.flush()
    except InvalidInputError as error:
        # ASCII keeps the message valid UTF-8 after truncation.
        replies.write(encode_frame(FAILURE, str(error).encode("ascii", "backslashreplace")[:MAX_MESSAGE_SIZE]))
        replies.flush()
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(serve_requests(Executor(), sys.stdin.buffer, sys.stdout.buffer))
