"""The API's JSON types, and the Borsh encoding of those that are hashed or signed (spec/formats.md).

Decoding checks types and ranges only. No value here is verified.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from .commitments import compute_hash
from .errors import VerificationError

# Set in the encoded epoch of a membership that has rules.
RULES_FLAG = 1 << 63
# The same for a membership with a restart, and for the epoch of a header with an incarnation.
RESTART_FLAG = 1 << 62
ANCESTORS_FLAG = 1 << 62
INCARNATION_FLAG = 1 << 63

U8 = Annotated[int, Meta(ge=0, lt=1 << 8)]
U16 = Annotated[int, Meta(ge=0, lt=1 << 16)]
U32 = Annotated[int, Meta(ge=0, lt=1 << 32)]
U63 = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
# msgspec cannot express a bound above 2^63 - 1, so encode_integer checks it.
U64 = Annotated[int, Meta(ge=0)]
Hex16 = Annotated[str, Meta(pattern=r"\A[0-9a-fA-F]{32}\Z")]
Hex32 = Annotated[str, Meta(pattern=r"\A[0-9a-fA-F]{64}\Z")]
Hex41 = Annotated[str, Meta(pattern=r"\A[0-9a-fA-F]{82}\Z")]
Hex64 = Annotated[str, Meta(pattern=r"\A[0-9a-fA-F]{128}\Z")]
Hex = Annotated[str, Meta(pattern=r"\A(?:[0-9a-fA-F]{2})*\Z", max_length=4096)]
Decimal = Annotated[str, Meta(pattern=r"\A[0-9]{1,20}\Z")]

T = TypeVar("T")


def decode_json(data: bytes, schema: type[T]) -> T:
    try:
        return msgspec.json.decode(data, type=schema)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise VerificationError(f"invalid {schema.__name__}: {error}") from error


def encode_integer(value: int, byte_count: int) -> bytes:
    if value >> (8 * byte_count):
        raise VerificationError(f"integer {value} does not fit {byte_count} bytes")
    return value.to_bytes(byte_count, "little")


def encode_list(items: Iterable[bytes]) -> bytes:
    encoded = list(items)
    return encode_integer(len(encoded), 4) + b"".join(encoded)


def encode_string(text: str) -> bytes:
    return encode_integer(len(text.encode()), 4) + text.encode()


def encode_optional_account(account: int | None) -> bytes:
    return b"\x00" if account is None else b"\x01" + encode_integer(account, 4)


class Fraction(Struct):
    numerator: U32 = 2
    denominator: U32 = 3


class Parameters(Struct):
    block_interval_ms: U32 = 1000
    min_implementations: U8 = 3
    implementation_quorum: Fraction = msgspec.field(default_factory=Fraction)

    def encode_borsh(self) -> bytes:
        return b"".join(
            [
                encode_integer(self.block_interval_ms, 4),
                encode_integer(self.min_implementations, 1),
                encode_integer(self.implementation_quorum.numerator, 4),
                encode_integer(self.implementation_quorum.denominator, 4),
            ]
        )


class ValidatorEntry(Struct):
    name: str
    operator: str
    operator_key: Hex32
    key: Hex32
    address: str
    stake: U64
    implementation: U8

    def encode_borsh(self) -> bytes:
        return b"".join(
            [
                encode_string(self.name),
                encode_string(self.operator),
                bytes.fromhex(self.operator_key + self.key),
                encode_string(self.address),
                encode_integer(self.stake, 8),
                encode_integer(self.implementation, 1),
            ]
        )


class Validator(Struct):
    entry: ValidatorEntry
    declaration_sequence: U64 = 0
    former_keys: list[Hex32] = []
    rotation_count: U64 = 0
    has_double_proposal: bool = False
    has_double_vote: bool = False
    pardoned_height: U64 = 0

    def encode_borsh(self) -> bytes:
        return b"".join(
            [
                self.entry.encode_borsh(),
                encode_integer(self.declaration_sequence, 8),
                encode_list(map(bytes.fromhex, self.former_keys)),
                encode_integer(self.rotation_count, 8),
                bytes([self.has_double_proposal, self.has_double_vote]),
                encode_integer(self.pardoned_height, 8),
            ]
        )


class Member(Struct):
    name: str
    account_quota: U32
    account: U32 | None = None

    def encode_borsh(self) -> bytes:
        return encode_string(self.name) + encode_optional_account(self.account) + encode_integer(self.account_quota, 4)


class Asset(Struct):
    """With `scale` 2, the amount 150 is 1.50."""

    code: str
    scale: U8
    issuer: U32 | None = None

    def encode_borsh(self) -> bytes:
        return encode_string(self.code) + encode_integer(self.scale, 1) + encode_optional_account(self.issuer)


class Rules(Struct):
    """The chain's settings from rule version 2 on."""

    version: U16 = 2
    max_lifetime_ms: U32 = 1_024_000
    window_limit: U64 = 1 << 27
    hold_quota: U32 = 250_000
    issuer: U32 | None = None
    members: list[Member] = []
    assets: list[Asset] = []
    is_perimeter_closed: bool = False

    def encode_borsh(self) -> bytes:
        members = bytearray(encode_list(member.encode_borsh() for member in self.members))
        if self.assets or self.is_perimeter_closed:
            members[3] |= 0x80
            members += encode_list(asset.encode_borsh() for asset in self.assets) + bytes([self.is_perimeter_closed])
        return b"".join(
            [
                encode_integer(self.version, 2),
                encode_integer(self.max_lifetime_ms, 4),
                encode_integer(self.window_limit, 8),
                encode_integer(self.hold_quota, 4),
                encode_optional_account(self.issuer),
                members,
            ]
        )


class Result(Struct):
    state_root: Hex32
    receipts_root: Hex32
    write_set_digest: Hex32

    def encode_borsh(self) -> bytes:
        return bytes.fromhex(self.state_root + self.receipts_root + self.write_set_digest)


class Value(Struct):
    block_hash: Hex32
    result: Result


class BlockId(Struct):
    height: U63
    value: Value

    def encode_borsh(self) -> bytes:
        return encode_integer(self.height, 8) + bytes.fromhex(self.value.block_hash) + self.value.result.encode_borsh()


class KnownBlock(Struct):
    leaf: Hex32
    kept_height: U63

    def encode_borsh(self) -> bytes:
        return bytes.fromhex(self.leaf) + encode_integer(self.kept_height, 8)


class RestartManifest(Struct):
    incarnation: U63
    base: BlockId
    membership_epoch: U63
    membership_hash: Hex32
    discarded_heads: list[BlockId]
    common_ancestors: list[BlockId]
    known_blocks: list[KnownBlock]
    record_ids: list[Hex32]

    def encode_borsh(self) -> bytes:
        return b"".join(
            [
                encode_integer(self.incarnation, 8),
                self.base.encode_borsh(),
                encode_integer(self.membership_epoch, 8),
                bytes.fromhex(self.membership_hash),
                encode_list(head.encode_borsh() for head in self.discarded_heads),
                encode_list(ancestor.encode_borsh() for ancestor in self.common_ancestors),
                encode_list(known.encode_borsh() for known in self.known_blocks),
                encode_list(map(bytes.fromhex, self.record_ids)),
            ]
        )


class Approval(Struct):
    operator_key: Hex32
    signature: Hex64


class ApprovedRestart(Struct):
    manifest: RestartManifest
    approvals: list[Approval]

    def encode_borsh(self) -> bytes:
        approvals = (bytes.fromhex(approval.operator_key + approval.signature) for approval in self.approvals)
        return self.manifest.encode_borsh() + encode_list(approvals)


def encode_incarnation(incarnation: int) -> bytes:
    """Encode what follows a header or a vote. Incarnation 0 adds nothing."""
    return encode_integer(incarnation, 8) if incarnation else b""


class Membership(Struct):
    epoch: Annotated[int, Meta(ge=0, lt=RESTART_FLAG)]
    change_count: U64
    parameters: Parameters
    implementations: list[str]
    validators: list[Validator]
    rules: Rules | None = None
    restart: ApprovedRestart | None = None

    def get_incarnation(self) -> int:
        return self.restart.manifest.incarnation if self.restart else 0

    def compute_max_lifetime(self) -> int | None:
        """Return the longest lifetime of a unique body, or None under rule version 1."""
        if self.rules is None:
            return None
        return min(0xFFFF, max(1, -(-self.rules.max_lifetime_ms // self.parameters.block_interval_ms)))

    def compute_hash(self) -> bytes:
        return compute_hash(
            0x13,
            b"".join(
                [
                    encode_integer(
                        self.epoch | (RULES_FLAG if self.rules else 0) | (RESTART_FLAG if self.restart else 0), 8
                    ),
                    encode_integer(self.change_count, 8),
                    self.parameters.encode_borsh(),
                    encode_list(map(encode_string, self.implementations)),
                    encode_list(validator.encode_borsh() for validator in self.validators),
                    self.rules.encode_borsh() if self.rules else b"",
                    self.restart.encode_borsh() if self.restart else b"",
                ]
            ),
        )


class Genesis(Struct):
    version: U16
    network_name: str
    time_ms: U64
    state_root: Hex32
    account_count: U64
    parameters: Parameters
    implementations: list[str]
    validators: list[ValidatorEntry]
    rules: Rules | None = None

    def compute_chain_id(self) -> bytes:
        return compute_hash(
            0x10,
            b"".join(
                [
                    encode_integer(self.version, 2),
                    encode_string(self.network_name),
                    encode_integer(self.time_ms, 8),
                    bytes.fromhex(self.state_root),
                    encode_integer(self.account_count, 8),
                    self.parameters.encode_borsh(),
                    encode_list(map(encode_string, self.implementations)),
                    encode_list(entry.encode_borsh() for entry in self.validators),
                    self.rules.encode_borsh() if self.rules else b"",
                ]
            ),
        )

    def build_membership(self) -> Membership:
        validators = [Validator(entry) for entry in self.validators]
        return Membership(0, 0, self.parameters, self.implementations, validators, self.rules)


def read_genesis(path: str | Path) -> Genesis:
    """Read a genesis.json. Every verification depends on it, so get it from a trusted source."""
    try:
        return decode_json(Path(path).read_bytes(), Genesis)
    except VerificationError as error:
        raise ValueError(f"{path}: {error}") from error


class AncestorRoot(Struct):
    """Commits to the blocks from `first_height` up to the header's parent (H2)."""

    first_height: U63
    root: Hex32

    def encode_borsh(self) -> bytes:
        return encode_integer(self.first_height, 8) + bytes.fromhex(self.root)


class SubtreeRoot(Struct):
    level: U8
    root: Hex32


class AncestryProof(Struct):
    subtrees: list[SubtreeRoot]


class Header(Struct, omit_defaults=True):
    version: U16
    height: U63
    round: U32
    time_ms: U64
    parent_hash: Hex32
    parent_result: Result
    body_hash: Hex32
    membership_epoch: U63
    next_membership_hash: Hex32
    next_progress_hash: Hex32
    incarnation: U63 = 0
    ancestors: AncestorRoot | None = None

    def encode_borsh(self) -> bytes:
        flags = (INCARNATION_FLAG if self.incarnation else 0) | (ANCESTORS_FLAG if self.ancestors else 0)
        return b"".join(
            [
                encode_integer(self.version, 2),
                encode_integer(self.height, 8),
                encode_integer(self.round, 4),
                encode_integer(self.time_ms, 8),
                bytes.fromhex(self.parent_hash),
                self.parent_result.encode_borsh(),
                bytes.fromhex(self.body_hash),
                encode_integer(min(self.membership_epoch, ANCESTORS_FLAG - 1) | flags, 8),
                bytes.fromhex(self.next_membership_hash + self.next_progress_hash),
                encode_incarnation(self.incarnation),
                self.ancestors.encode_borsh() if self.ancestors else b"",
            ]
        )

    def compute_hash(self) -> bytes:
        return compute_hash(0x11, self.encode_borsh())


class Declaration(Struct):
    validator: U16
    implementation: U8
    sequence: U64

    def encode_borsh(self) -> bytes:
        return encode_integer(self.validator, 2) + bytes([self.implementation]) + encode_integer(self.sequence, 8)


class SignedDeclaration(Struct):
    content: Declaration
    signature: Hex64


class Endorsement(Struct):
    validator: U16
    attested: U8
    declaration: SignedDeclaration | None
    signature: Hex64


class Certificate(Struct):
    height: U63
    round: U32
    phase: Literal["prevote", "precommit"]
    value: Value
    endorsements: list[Endorsement]

    def encode_vote(self, endorsement: Endorsement) -> bytes:
        """Encode the Vote that `endorsement` signs. Variant 2 of Choice is a value."""
        signed = endorsement.declaration
        return b"".join(
            [
                encode_integer(self.height, 8),
                encode_integer(self.round, 4),
                bytes([self.phase == "precommit", 2]),
                bytes.fromhex(self.value.block_hash),
                self.value.result.encode_borsh(),
                encode_integer(endorsement.validator, 2),
                bytes([endorsement.attested, signed is not None]),
                signed.content.encode_borsh() + bytes.fromhex(signed.signature) if signed else b"",
            ]
        )


class CertifiedHeader(Struct):
    header: Header
    certificate: Certificate


class Transition(Struct):
    certified: CertifiedHeader
    membership: Membership


class TransitionPage(Struct):
    transitions: list[Transition]


class RestartProof(Struct):
    membership: Membership
    certified: CertifiedHeader


class RestartNotice(Struct):
    approved: ApprovedRestart
    proof: RestartProof | None


class RestartView(Struct):
    notice: RestartNotice | None


class BlockView(Struct):
    header: Header | None
    certificate: Certificate | None


class MerkleProof(Struct):
    record_count: U63
    group: Hex
    siblings: list[Hex32]
    salt: Hex16 | None = None
    opening: Hex41 | None = None


class ReturnLink(Struct):
    height: U63
    index: U32


class SignedPayment(Struct):
    """The fields of a transfer or a hold that its receipt omits."""

    key: Hex32
    deadline_ms: U64 = 0
    expires_ms: U64 = 0
    message_hash: Hex = ""
    returns: ReturnLink | None = None


class ProvedReceipt(Struct):
    proof: MerkleProof
    transaction: SignedPayment | None = None


class ReceiptTransaction(Struct):
    encoded_transaction: Annotated[str, Meta(pattern=r"\A[0-9a-fA-F]{352}\Z")]


class ReceiptPosition(Struct):
    """The part of a receipt or statement entry that is needed to fetch its proved bytes."""

    id: Hex32
    height: U63
    index: U32


class HeightView(Struct):
    height: U63


class NodeStatus(Struct):
    chain_id: Hex32
    state: str = "live"
    height: U63 = 0
    backlog_count: U63 = 0
    finality_age_ms: U63 = 0


class TransactionStatus(Struct):
    status: str
    height: U63
    receipt: ReceiptPosition | None
    proof: MerkleProof | None = None
    unknown_reason: str | None = None
    message: str | None = None


class StatementPage(Struct):
    entries: list[ReceiptPosition]


class ErrorDetail(Struct):
    code: str
    message: str
    retry_after_ms: U63 = 0


class ErrorResponse(Struct):
    error: ErrorDetail
