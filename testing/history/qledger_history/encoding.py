"""The Borsh encodings, hashes and signatures of spec/formats.md, computed from the API's JSON."""

from hashlib import sha256
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

# `[T]` is a list, `T?` an option, and `hex` a hash, key or signature.
STRUCTURES = {
    "Genesis": "version:u16 network_name:string time_ms:u64 state_root:hex account_count:u64 parameters:Parameters"
    " implementations:[string] validators:[ValidatorEntry]",
    "Parameters": "block_interval_ms:u32 min_implementations:u8 implementation_quorum:Fraction",
    "Fraction": "numerator:u32 denominator:u32",
    "ValidatorEntry": "name:string operator:string operator_key:hex key:hex address:string stake:u64 implementation:u8",
    "Validator": "entry:ValidatorEntry declaration_sequence:u64 former_keys:[hex] rotation_count:u64"
    " has_double_proposal:u8 has_double_vote:u8 pardoned_height:u64",
    "Membership": "epoch:u64 change_count:u64 parameters:Parameters implementations:[string] validators:[Validator]",
    "Rules": "version:u16 max_lifetime_ms:u32 window_limit:u64 hold_quota:u32 issuer:u32?",
    "RulesExtension": "assets:[Asset] is_perimeter_closed:u8",
    "Asset": "code:string scale:u8 issuer:u32?",
    "Member": "name:string account:u32? account_quota:u32",
    "Header": "version:u16 height:u64 round:u32 time_ms:u64 parent_hash:hex parent_result:Result body_hash:hex"
    " membership_epoch:u64 next_membership_hash:hex next_progress_hash:hex",
    "AncestorRoot": "first_height:u64 root:hex",
    "Result": "state_root:hex receipts_root:hex write_set_digest:hex",
    "LaneCut": "lane:u16 tip:LaneTip",
    "LaneTip": "sequence:u64 hash:hex",
    "Value": "block_hash:hex result:Result",
    "ValueVote": "height:u64 round:u32 phase:u8 choice:u8 value:Value validator:u16 attested:u8"
    " declaration:SignedDeclaration?",
    "SignedDeclaration": "content:Declaration signature:hex",
    "Declaration": "validator:u16 implementation:u8 sequence:u64",
}
FIELDS = {name: [field.split(":") for field in fields.split()] for name, fields in STRUCTURES.items()}
HASH_TAGS = {"Genesis": 0x10, "Header": 0x11, "Body": 0x12, "Membership": 0x13}


def encode_value(type_name: str, value: Any) -> bytes:
    if type_name in FIELDS:
        return b"".join(encode_value(field_type, value[name]) for name, field_type in FIELDS[type_name])
    if type_name.endswith("?"):
        return b"\x00" if value is None else b"\x01" + encode_value(type_name[:-1], value)
    if type_name.startswith("["):
        return encode_value("u32", len(value)) + b"".join(encode_value(type_name[1:-1], item) for item in value)
    if type_name == "string":
        return encode_value("[u8]", value.encode())
    if type_name == "hex":
        return bytes.fromhex(value)
    return int(value).to_bytes(int(type_name[1:]) // 8, "little")


def encode_rules(rules: Any) -> bytes:
    """Bit 31 of the members' length is set if the assets and the perimeter follow them."""
    members = bytearray(encode_value("[Member]", rules["members"]))
    if rules.get("assets") or rules.get("is_perimeter_closed"):
        members[3] |= 0x80
        members += encode_value("RulesExtension", {"assets": [], "is_perimeter_closed": False} | rules)
    return encode_value("Rules", rules) + members


def hash_structure(type_name: str, value: Any) -> str:
    rules = encode_rules(value["rules"]) if value.get("rules") else b""
    if rules and type_name == "Membership":
        value = {**value, "epoch": value["epoch"] | 1 << 63}
    ancestors = encode_value("AncestorRoot", value["ancestors"]) if value.get("ancestors") else b""
    if ancestors:
        value = {**value, "membership_epoch": value["membership_epoch"] | 1 << 62}
    return sha256(bytes([HASH_TAGS[type_name]]) + encode_value(type_name, value) + rules + ancestors).hexdigest()


def hash_body_without_operations(body: Any) -> str:
    """Bit 31 of the cut's length is set if `transaction_count` follows the cut."""
    encoded = bytearray(encode_value("[LaneCut]", body["cut"]))
    if "transaction_count" in body:
        encoded[3] |= 0x80
        encoded += encode_value("u32", body["transaction_count"])
    return sha256(bytes([HASH_TAGS["Body"]]) + encoded + encode_value("u32", 0)).hexdigest()


def verify_signature(key: bytes, signature: bytes, label: bytes, chain_id: bytes, encoded: bytes) -> bool:
    """RFC 8032 verification, which agrees with ZIP-215 on every signature that is not crafted to differ."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, bytes([len(label) + 32]) + label + chain_id + encoded)
    except (InvalidSignature, ValueError):
        return False
    return True


def verify_transaction(chain_id: bytes, signed: bytes) -> bool:
    """E5."""
    return verify_signature(signed[48:80], signed[112:], b"qledger-tx", chain_id, signed[:112])


def verify_bulk(chain_id: bytes, bodies: list[bytes], signature: bytes) -> bool:
    key, digest = bodies[0][48:80], sha256(b"\x21" + b"".join(bodies)).digest()
    has_one_key = all(body[48:80] == key for body in bodies)
    return has_one_key and verify_signature(key, signature, b"qledger-bulk", chain_id, digest)
