"""What a member's token gets in place of proofs of state and of absence (PR5 of spec/confidentiality.md)."""

import struct
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import pairwise

from .borsh import MAX_VALIDATORS, BorshReader
from .commitments import compute_hash, fold_siblings, seal_leaves
from .errors import VerificationError
from .keys import build_message, verify_signature
from .records import BANKING_RECORD, SUPPLY_RECORD_TYPE
from .schema import Membership

CLAIM_TAG, CLAIMS_TAG = 0x51, 0x52
SUPPLY, ACCOUNT, SLOT, ABSENCE = range(4)
FACT_SIZES = {SUPPLY: 8, ACCOUNT: 52, SLOT: 48, ABSENCE: 24}
# The validator, its delegated key, the validator key's signature on that, and the delegated key's on the claims.
SIGNATURE = struct.Struct("<H32s64s64s")


@dataclass(frozen=True, slots=True)
class Facts:
    """The encoded facts of a claim, by their type."""

    by_type: dict[int, list[bytes]] = field(default_factory=lambda: {kind: [] for kind in FACT_SIZES})

    def find_account(self, account: int) -> bytes | None:
        return next((fact[4:] for fact in self.by_type[ACCOUNT] if fact[:4] == account.to_bytes(4, "little")), None)

    def find_supply(self, asset: int) -> int | None:
        if asset == 0:
            return next((int.from_bytes(fact, "little") for fact in self.by_type[SUPPLY]), None)
        record = self.find_banking_record(SUPPLY_RECORD_TYPE, asset)
        return record[0] if record else None

    def find_banking_record(self, record_type: int, subject: int) -> tuple[int, int, int] | None:
        """Return the two amounts and the expiry time in the record of the account or asset `subject` (V54)."""
        for actual_subject, first, second, expires_ms, actual_type in map(BANKING_RECORD.unpack, self.by_type[SLOT]):
            if (actual_type, actual_subject) == (record_type, subject):
                return first, second, expires_ms
        return None


@lru_cache(maxsize=4096)
def is_delegated(chain_id: bytes, validator_key: str, key: bytes, signature: bytes) -> bool:
    return verify_signature(
        bytes.fromhex(validator_key), build_message(b"qledger-delegation", chain_id, key), signature
    )


@dataclass(frozen=True, slots=True)
class ReadCertificate:
    root: bytes
    claims_root: bytes
    epoch: int
    signatures: list[tuple[int, bytes, bytes, bytes]]
    _facts: Facts

    def verify_facts(self, chain_id: bytes, root: bytes, membership: Membership) -> Facts:
        """PR8. `membership` must be the latest verified one, because former keys could sign anything."""
        if self.root != root or any(left[0] >= right[0] for left, right in pairwise(self.signatures)):
            raise VerificationError("the read certificate concerns another root, or its validators do not ascend")
        entries = [validator.entry for validator in membership.validators]
        message, stake = build_message(b"qledger-claims", chain_id, self.claims_root), 0
        for validator, key, delegation, signature in self.signatures:
            is_member = validator < len(entries) and is_delegated(chain_id, entries[validator].key, key, delegation)
            stake += entries[validator].stake if is_member and verify_signature(key, message, signature) else 0
        if 3 * stake <= sum(entry.stake for entry in entries):
            raise VerificationError(f"no third of the stake of epoch {membership.epoch} has certified the read")
        return self._facts


def read_certificate(reader: BorshReader) -> ReadCertificate:
    parts, facts = [reader.read_bytes(size) for size in (16, 32, 4)], Facts()
    for _ in range(int.from_bytes(parts[2], "little")):
        if (kind := reader.read_integer(1)) not in FACT_SIZES:
            raise VerificationError(f"a read certificate has a fact of the unknown type {kind}")
        facts.by_type[kind].append(fact := reader.read_bytes(FACT_SIZES[kind]))
        parts += bytes([kind]), fact
    index, count = reader.read_integer(4), reader.read_integer(4)
    if index >= count:
        raise VerificationError(f"a read certificate has claim index {index}, expected one below {count}")
    siblings = [sibling for (sibling,) in struct.iter_unpack("32s", reader.read_list(32))]
    merkle_root = fold_siblings(compute_hash(CLAIM_TAG, b"".join(parts)), index, count, siblings)
    epoch, signatures = reader.read_integer(8), reader.read_bytes(reader.read_count(MAX_VALIDATORS) * SIGNATURE.size)
    claims_root = seal_leaves(CLAIMS_TAG, count, [merkle_root])
    return ReadCertificate(parts[1], claims_root, epoch, list(SIGNATURE.iter_unpack(signatures)), facts)


def decode_certificate(text: str) -> ReadCertificate:
    try:
        reader = BorshReader(bytes.fromhex(text))
    except ValueError as error:
        raise VerificationError("a read certificate is not hexadecimal") from error
    certificate = read_certificate(reader)
    reader.check_end()
    return certificate
