"""What a transaction does, and its encoding (E4 and V7 in spec/)."""

import struct
from dataclasses import dataclass
from typing import NamedTuple

from .arguments import Reference, check_integer, check_new_key, parse_reference

MAX_MEMBERS = 4095
CANCEL_KIND, FREEZE_KIND, POST_KIND, VOID_KIND, LEG_KIND = 4, 7, 12, 13, 14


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


@dataclass(frozen=True, slots=True)
class Cancel:
    """Only consumes its reference."""


@dataclass(frozen=True, slots=True)
class OpenMemberAccount:
    """Sent from the member's account. The receipt's `recipient` is the id of the new, empty account."""

    member: int
    public_key: bytes


@dataclass(frozen=True, slots=True)
class JoinMember:
    """Permanent. The member can then freeze the sender and replace its key."""

    member: int


@dataclass(frozen=True, slots=True)
class Freeze:
    """Sent from the member's account. False unfreezes a direction. None keeps one, and needs rule version 3 (W10).

    It also admits `account`.
    """

    account: int
    debits: bool | None = True
    credits: bool | None = True


@dataclass(frozen=True, slots=True)
class ReplaceKey:
    """Sent from the member's account."""

    account: int
    public_key: bytes


@dataclass(frozen=True, slots=True)
class Fund:
    """Sent from the issuer's account."""

    account: int
    amount: int


@dataclass(frozen=True, slots=True)
class Defund:
    """Sent from the issuer's account."""

    account: int
    amount: int


@dataclass(frozen=True, slots=True)
class Hold:
    """`expires_ms` is the latest block time at which it can be posted; 0 means never."""

    recipient: int
    amount: int
    expires_ms: int = 0


@dataclass(frozen=True, slots=True)
class Post:
    """Sent from the payer's account. It pays `amount`, and returns the rest of the hold."""

    hold_reference: Reference
    amount: int


@dataclass(frozen=True, slots=True)
class Void:
    """Sent from the payer's account."""

    hold_reference: Reference


MemberAction = OpenMemberAccount | JoinMember | ReplaceKey | Fund | Defund
Action = Transfer | OpenAccount | RotateKey | Cancel | Hold | Post | Void | Freeze | MemberAction


class EncodedAction(NamedTuple):
    """`target` may omit its padding."""

    kind: int
    value: int
    target: bytes

    def is_masked_freeze(self) -> bool:
        return self.kind == FREEZE_KIND and self.value > 3

    def is_retry_of(self, first: "EncodedAction") -> bool:
        """A leg's group hash depends on the height of signing, so it is not compared."""
        length = 8 if self.kind == LEG_KIND else 32
        # Before rule version 3, a freeze of one direction had both flags.
        kept_flags = self.value >> 2 if self.is_masked_freeze() and not first.is_masked_freeze() else 0
        if self.kind != first.kind or self.value != first.value & ~kept_flags | kept_flags << 2:
            return False
        return self.target[:length].rstrip(b"\0") == first.target[:length].rstrip(b"\0")


def encode_account(name: str, account: int) -> bytes:
    return check_integer(name, account, 32).to_bytes(4, "little")


def check_member(member: int) -> int:
    if not 1 <= check_integer("member", member, 16) <= MAX_MEMBERS:
        raise ValueError(f"member is {member}, expected 1 to {MAX_MEMBERS}")
    return member


def encode_action(action: Action) -> EncodedAction:
    match action:
        case Transfer(recipient, value):
            kind, target = 1, encode_account("recipient", recipient)
        case OpenAccount(public_key, value):
            kind, target = 2, check_new_key(public_key)
        case RotateKey(public_key):
            kind, value, target = 3, 0, check_new_key(public_key)
        case Cancel():
            kind, value, target = CANCEL_KIND, 0, b""
        case Hold(recipient, value, expires_ms):
            expiry = struct.pack("<Q", check_integer("expires_ms", expires_ms, 64))
            kind, target = 11, encode_account("recipient", recipient) + expiry
        case Post(hold_reference, value):
            kind, target = POST_KIND, parse_reference(hold_reference)
        case Void(hold_reference):
            kind, value, target = VOID_KIND, 0, parse_reference(hold_reference)
        case Freeze(account, debits, credits):
            if debits is None and credits is None:
                raise ValueError("Freeze has debits and credits None, expected True or False for at least one")
            flags, kept_flags = bool(debits) | bool(credits) << 1, (debits is None) | (credits is None) << 1
            kind, value, target = FREEZE_KIND, flags | kept_flags << 2, encode_account("account", account)
        case _:
            kind, value, target = encode_member_action(action)
    return EncodedAction(kind, check_integer("amount", value, 64), target)


def encode_member_action(action: MemberAction) -> tuple[int, int, bytes]:
    match action:
        case OpenMemberAccount(member, public_key):
            return 5, check_member(member), check_new_key(public_key)
        case JoinMember(member):
            return 6, check_member(member), b""
        case ReplaceKey(account, public_key):
            return 8, check_integer("account", account, 32), check_new_key(public_key)
        case Fund(account, amount):
            return 9, amount, encode_account("account", account)
        case Defund(account, amount):
            return 10, amount, encode_account("account", account)
    raise ValueError(f"action is {action!r:.80}, expected a member of qledger.Action, such as Transfer")
