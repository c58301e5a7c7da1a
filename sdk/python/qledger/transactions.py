"""Transaction bodies, ids and signatures (E4 and E5 of spec/execution.md)."""

import os
import struct
from dataclasses import dataclass

from .commitments import compute_hash
from .keys import SecretKey, build_message, is_usable_key, verify_signature

MAX_LIFETIME = 1024
BODY = struct.Struct("<BB2xIQQQ16s32s32s")
TRANSACTION_SIZE = BODY.size + 64
SIGNATURE_LABEL = b"qledger-tx"


@dataclass(frozen=True, slots=True)
class Transfer:
    recipient: int
    amount: int


@dataclass(frozen=True, slots=True)
class OpenAccount:
    """The receipt's `recipient` is the new account's id."""

    public_key: bytes
    amount: int


@dataclass(frozen=True, slots=True)
class RotateKey:
    public_key: bytes


Action = Transfer | OpenAccount | RotateKey


def check_integer(name: str, value: int, bit_count: int) -> int:
    if type(value) is not int or not 0 <= value < 1 << bit_count:
        raise ValueError(f"{name} is {value!r}, expected an int from 0 to {(1 << bit_count) - 1}")
    return value


def check_bytes(name: str, value: bytes, length: int) -> bytes:
    if not isinstance(value, bytes) or len(value) != length:
        raise ValueError(f"{name} is {value!r:.80}, expected a bytes object of length {length}")
    return value


def check_new_key(public_key: bytes) -> bytes:
    if not is_usable_key(check_bytes("public_key", public_key, 32)):
        raise ValueError(f"public_key {public_key.hex()} is no canonical curve point, or has small order")
    return public_key


def get_expiry_height(transaction_id: bytes) -> int:
    return int.from_bytes(transaction_id[:8], "big")


@dataclass(frozen=True, slots=True)
class Transaction:
    """A signed transaction. Store `data` before sending it; `Transaction(chain_id, data)` restores it."""

    chain_id: bytes
    data: bytes

    def __post_init__(self) -> None:
        check_bytes("chain_id", self.chain_id, 32)
        check_bytes("data", self.data, TRANSACTION_SIZE)

    @property
    def id(self) -> bytes:
        expiry_big_endian = self.data[16:24][::-1]
        return expiry_big_endian + compute_hash(0x08, self.chain_id + self.data[: BODY.size])[:24]

    def list_heights(self) -> range:
        """Return the heights that can execute it. A body of version 2 has its own lifetime (V7)."""
        expiry_height = int.from_bytes(self.data[16:24], "little")
        lifetime = int.from_bytes(self.data[2:4], "little") if self.data[0] == 2 else MAX_LIFETIME
        return range(max(0, expiry_height - lifetime) + 1, expiry_height + 1)

    def has_valid_signature(self) -> bool:
        message = build_message(SIGNATURE_LABEL, self.chain_id, self.data[: BODY.size])
        return verify_signature(self.data[48:80], message, self.data[BODY.size :])


def sign_transaction(
    chain_id: bytes,
    key: SecretKey,
    sender: int,
    action: Action,
    expiry_height: int,
    *,
    reference: bytes | None = None,
    deadline_ms: int = 0,
) -> Transaction:
    """Sign offline. `reference` is 16 bytes, random by default so that equal payments get distinct ids."""
    match action:
        case Transfer(recipient, amount):
            kind, target = 1, check_integer("recipient", recipient, 32).to_bytes(32, "little")
        case OpenAccount(public_key, amount):
            kind, target = 2, check_new_key(public_key)
        case RotateKey(public_key):
            kind, amount, target = 3, 0, check_new_key(public_key)
        case _:
            raise ValueError(f"action is {action!r:.80}, expected Transfer, OpenAccount or RotateKey")
    body = BODY.pack(
        1,
        kind,
        check_integer("sender", sender, 32),
        check_integer("amount", amount, 64),
        check_integer("expiry_height", expiry_height, 64),
        check_integer("deadline_ms", deadline_ms, 64),
        os.urandom(16) if reference is None else check_bytes("reference", reference, 16),
        key.public_key,
        target,
    )
    return Transaction(chain_id, body + key.sign_message(build_message(SIGNATURE_LABEL, chain_id, body)))
