"""What a transaction does, and its encoding (E4, V7 and V57 in spec/)."""

import struct
from dataclasses import dataclass
from typing import NamedTuple

from .arguments import Reference, check_bytes, check_integer, check_new_key, parse_reference

MAX_MEMBERS = 4095
MAX_ASSETS = 32
TRANSFER_KIND, CANCEL_KIND, FREEZE_KIND, POST_KIND, VOID_KIND, LEG_KIND = 1, 4, 7, 12, 13, 14
MESSAGE_HASH_SIZE = 20
NO_MESSAGE = bytes(MESSAGE_HASH_SIZE)
RETURN_INDEX_BITS = 20


@dataclass(frozen=True, slots=True)
class Transfer:
    """See `compute_message_hash`, and `build_return`, which sets `returns` to a receipt's height and index."""

    recipient: int
    amount: int
    message_hash: bytes = NO_MESSAGE
    returns: tuple[int, int] | None = None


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
    """Only uses its order's key."""


@dataclass(frozen=True, slots=True)
class OpenMemberAccount:
    """Sent from the member's account. The receipt's `recipient` is the id of the new, empty account."""

    member: int
    public_key: bytes
    asset: int = 0


@dataclass(frozen=True, slots=True)
class JoinMember:
    """Permanent. The member can then freeze the sender and replace its key."""

    member: int


@dataclass(frozen=True, slots=True)
class Freeze:
    """Sent from the member's account. False unfreezes a direction. None keeps one (W10).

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
class SetCredit:
    """Sent from the issuer's account. After the block time `expires_ms` the limit counts as 0; 0 means never."""

    account: int
    limit: int
    expires_ms: int = 0


@dataclass(frozen=True, slots=True)
class Hold:
    """`expires_ms` is the latest block time at which it can be posted; 0 means never."""

    recipient: int
    amount: int
    expires_ms: int = 0
    message_hash: bytes = NO_MESSAGE


@dataclass(frozen=True, slots=True)
class Post:
    """Sent from the payer's account. It pays `amount`, and returns the rest of the hold."""

    hold_reference: Reference
    amount: int


@dataclass(frozen=True, slots=True)
class Void:
    """Sent from the payer's account."""

    hold_reference: Reference


MemberAction = OpenMemberAccount | JoinMember | ReplaceKey | Fund | Defund | SetCredit
Action = Transfer | OpenAccount | RotateKey | Cancel | Hold | Post | Void | Freeze | MemberAction


class EncodedAction(NamedTuple):
    """`target` may omit its padding."""

    kind: int
    value: int
    target: bytes
    is_net: bool = False

    def has_message(self) -> bool:
        """Of a transfer."""
        return self.kind == TRANSFER_KIND and any(self.target[12:])

    def is_masked_freeze(self) -> bool:
        return self.kind == FREEZE_KIND and self.value > 3

    def decode_leg_position(self) -> tuple[int, int]:
        """Return `leg_index` and `leg_count`."""
        return struct.unpack_from("<HH", self.target, 4)

    def is_retry_of(self, first: "EncodedAction") -> bool:
        """A leg's group hash depends on the senders' keys and on the deadline, so it is not compared.

        A transfer without a message matches one with any, so that its receipt alone decides it (O7).
        """
        is_plain_transfer = self.kind == TRANSFER_KIND and not any(self.target[4:])
        length = 8 if self.kind == LEG_KIND else 12 if is_plain_transfer else 32
        if self.is_net != first.is_net:
            return False
        # Before rule version 3, a freeze of one direction had both flags.
        kept_flags = self.value >> 2 if self.is_masked_freeze() and not first.is_masked_freeze() else 0
        if self.kind != first.kind or self.value != first.value & ~kept_flags | kept_flags << 2:
            return False
        return self.target[:length].rstrip(b"\0") == first.target[:length].rstrip(b"\0")


# It also stands for the action of an order whose fields are not known.
CANCEL = EncodedAction(CANCEL_KIND, 0, b"")


def encode_account(name: str, account: int) -> bytes:
    return check_integer(name, account, 32).to_bytes(4, "little")


def check_member(member: int) -> int:
    if not 1 <= check_integer("member", member, 16) <= MAX_MEMBERS:
        raise ValueError(f"member is {member}, expected 1 to {MAX_MEMBERS}")
    return member


def encode_returns(position: tuple[int, int] | None) -> bytes:
    if position is None:
        return bytes(8)
    height, index = position
    check_integer("the index in returns", index, RETURN_INDEX_BITS)
    if check_integer("the height in returns", height, 64 - RETURN_INDEX_BITS) == 0:
        raise ValueError("the height in returns is 0, expected at least 1")
    return struct.pack("<Q", height << RETURN_INDEX_BITS | index)


def encode_expiry(expires_ms: int) -> bytes:
    return struct.pack("<Q", check_integer("expires_ms", expires_ms, 64))


def encode_action(action: Action) -> EncodedAction:
    match action:
        case Transfer(recipient, value, message_hash, returns):
            kind, target = TRANSFER_KIND, encode_account("recipient", recipient)
            if message_hash is not NO_MESSAGE or returns is not None:
                target += encode_returns(returns) + check_bytes("message_hash", message_hash, MESSAGE_HASH_SIZE)
        case OpenAccount(public_key, value):
            kind, target = 2, check_new_key(public_key)
        case RotateKey(public_key):
            kind, value, target = 3, 0, check_new_key(public_key)
        case Cancel():
            kind, value, target = CANCEL_KIND, 0, b""
        case Hold(recipient, value, expires_ms, message_hash):
            kind, target = 11, encode_account("recipient", recipient) + encode_expiry(expires_ms)
            target += check_bytes("message_hash", message_hash, MESSAGE_HASH_SIZE)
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
        case OpenMemberAccount(member, public_key, asset):
            if check_integer("asset", asset, 8) >= MAX_ASSETS:
                raise ValueError(f"asset is {asset}, expected 0 to {MAX_ASSETS - 1}")
            return 5, check_member(member) | asset << 16, check_new_key(public_key)
        case JoinMember(member):
            return 6, check_member(member), b""
        case ReplaceKey(account, public_key):
            return 8, check_integer("account", account, 32), check_new_key(public_key)
        case Fund(account, amount):
            return 9, amount, encode_account("account", account)
        case Defund(account, amount):
            return 10, amount, encode_account("account", account)
        case SetCredit(account, limit, expires_ms):
            return 17, check_integer("limit", limit, 64), encode_account("account", account) + encode_expiry(expires_ms)
    raise ValueError(f"action is {action!r:.80}, expected a member of qledger.Action, such as Transfer")
