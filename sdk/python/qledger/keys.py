"""Ed25519 keys, key files and domain-separated signatures (spec/formats.md)."""

import os
import re
from pathlib import Path
from typing import Self

from ed25519_zebra import ed_from_seed, ed_sign, ed_verify  # type: ignore[import-untyped]
from nacl.bindings import crypto_core_ed25519_add
from nacl.exceptions import CryptoError

from .files import sync_directory

KEY_FILE_PREFIX = b"qledger-secret-key-v1:"
MAX_KEY_FILE_BYTES = 1024
FIELD_ORDER = (1 << 255) - 19
IDENTITY_POINT = (1).to_bytes(32, "little")


def build_message(label: bytes, chain_id: bytes, payload: bytes) -> bytes:
    return bytes([len(label) + 32]) + label + chain_id + payload


def verify_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    """Verify under ZIP-215 rules. libsodium refuses some signatures that nodes accept."""
    return bool(ed_verify(signature, message, key))


def is_usable_key(key: bytes) -> bool:
    """Nobody can sign for a key that is no curve point, and anybody can for one of small order (V18)."""
    if int.from_bytes(key, "little") % (1 << 255) >= FIELD_ORDER:
        return False
    try:
        for _ in range(3):
            key = crypto_core_ed25519_add(key, key)
    except CryptoError:
        return False
    return key != IDENTITY_POINT


class SecretKey:
    """An Ed25519 signing key. Its repr shows only the public key."""

    def __init__(self, seed: bytes) -> None:
        if len(seed) != 32:
            raise ValueError(f"seed has {len(seed)} bytes, expected 32")
        self._seed = bytes(seed)
        self.public_key = bytes(ed_from_seed(self._seed)[1])

    def __repr__(self) -> str:
        return f"SecretKey(public_key={self.public_key.hex()})"

    @classmethod
    def generate_key(cls) -> Self:
        return cls(os.urandom(32))

    @classmethod
    def read_file(cls, path: str | Path) -> Self:
        """Read a file of `qledger key generate`. Refuse one that other users can access."""
        with open(path, "rb") as file:
            mode = os.fstat(file.fileno()).st_mode & 0o777
            if os.name == "posix" and mode & 0o077:
                raise ValueError(f"key file {path} has mode {mode:04o}, expected owner-only; run `chmod 600 {path}`")
            match = re.fullmatch(KEY_FILE_PREFIX + rb"([0-9a-fA-F]{64})", file.read(MAX_KEY_FILE_BYTES).strip())
        if match is None:
            raise ValueError(f"key file {path} must hold `{KEY_FILE_PREFIX.decode()}` and 64 hexadecimal digits")
        return cls(bytes.fromhex(match[1].decode()))

    def write_file(self, path: str | Path) -> None:
        """Create an owner-only key file. Raise FileExistsError instead of overwriting one."""
        with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            file.write(KEY_FILE_PREFIX + self._seed.hex().encode() + b"\n")
            file.flush()
            os.fsync(file.fileno())
        sync_directory(Path(path).parent)

    def sign_message(self, message: bytes) -> bytes:
        # libsodium would release the interpreter lock for each signature, which costs more than it saves.
        return bytes(ed_sign(self._seed, message))
