"""Reads the Borsh values of binary responses (spec/formats.md). No value here is verified."""

import io

from .errors import VerificationError
from .schema import (
    ANCESTORS_FLAG,
    INCARNATION_FLAG,
    AncestorRoot,
    Certificate,
    CertifiedHeader,
    Declaration,
    Endorsement,
    Header,
    Result,
    SignedDeclaration,
    Value,
)

MAX_VALIDATORS = 1 << 16


class BorshReader:
    def __init__(self, data: bytes) -> None:
        self._stream = io.BytesIO(data)

    def read_bytes(self, size: int) -> bytes:
        if len(data := self._stream.read(size)) != size:
            raise VerificationError("the response is truncated")
        return data

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "little")

    def read_count(self, max_count: int) -> int:
        if (count := self.read_integer(4)) > max_count:
            raise VerificationError(f"a list has {count} items, expected at most {max_count}")
        return count

    def read_list(self, item_size: int) -> bytes:
        return self.read_bytes(self.read_integer(4) * item_size)

    def check_end(self) -> None:
        if self._stream.read(1):
            raise VerificationError("the response has trailing bytes")

    def _read_hex(self, size: int = 32) -> str:
        return self.read_bytes(size).hex()

    def _read_result(self) -> Result:
        return Result(self._read_hex(), self._read_hex(), self._read_hex())

    def _read_endorsement(self) -> Endorsement:
        read_integer, signed = self.read_integer, None
        validator, attested = read_integer(2), read_integer(1)
        if read_integer(1):
            signed = SignedDeclaration(Declaration(*map(read_integer, (2, 1, 8))), self._read_hex(64))
        return Endorsement(validator, attested, signed, self._read_hex(64))

    def read_header(self) -> CertifiedHeader:
        read_integer, read_hex = self.read_integer, self._read_hex
        version, height, round_number, time_ms = map(read_integer, (2, 8, 4, 8))
        hashes, epoch = (read_hex(), self._read_result(), read_hex()), read_integer(8)
        next_hashes, incarnation = (read_hex(), read_hex()), read_integer(8) if epoch & INCARNATION_FLAG else 0
        ancestors = AncestorRoot(read_integer(8), read_hex()) if epoch & ANCESTORS_FLAG else None
        epoch &= ANCESTORS_FLAG - 1
        header = Header(version, height, round_number, time_ms, *hashes, epoch, *next_hashes, incarnation, ancestors)
        height, round_number, is_precommit = map(read_integer, (8, 4, 1))
        value = Value(read_hex(), self._read_result())
        endorsements = [self._read_endorsement() for _ in range(self.read_count(MAX_VALIDATORS))]
        certificate = Certificate(height, round_number, "precommit" if is_precommit else "prevote", value, endorsements)
        return CertifiedHeader(header, certificate)
