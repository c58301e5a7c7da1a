"""X18: the statement of the latest block's input, parent root and result."""

from hashlib import sha256

from . import protocol
from .partial.session import find_witness_offset
from .records import InvalidInputError

ROOT_SIZE = 32
RESULT_SIZE = 96
WITH_OUTPUTS_OFFSET = 16


class Attester:
    """Follows the successful requests of one conversation."""

    def __init__(self, name: bytes) -> None:
        self._name = name
        self._roots: list[bytes] = []  # The state's, and then each pending outcome's.
        self._reply: bytes | None = None

    def record_exchange(self, request_type: int, payload: bytes, reply: bytes) -> None:
        self._reply = None
        if request_type in (protocol.EXECUTE_4, protocol.EXECUTE_PARTIAL):
            block_input = (
                payload[:WITH_OUTPUTS_OFFSET] + payload[WITH_OUTPUTS_OFFSET + 1 : find_witness_offset(payload)]
            )
            hashes = self._roots[-1] + sha256(b"qledger-input" + block_input).digest()
            self._reply = hashes + sha256(b"qledger-attestation" + hashes + reply[:RESULT_SIZE] + self._name).digest()
        if request_type in (*protocol.EXECUTE_BY_RULE_VERSION.values(), protocol.EXECUTE_PARTIAL):
            self._roots.append(reply[:ROOT_SIZE])
        elif request_type in (protocol.COMMIT, protocol.DISCARD):
            self._roots.pop(0 if request_type == protocol.COMMIT else -1)
        elif request_type not in (protocol.HELLO, protocol.ATTEST):
            self._roots = [reply]

    def get_reply(self) -> bytes:
        if self._reply is None:
            raise InvalidInputError("attest is allowed only directly after a request of type 11 or 13")
        return self._reply
