"""The quorum rule and certificate verification (Q1 to Q3 and C1 to C3 and SW1 of spec/consensus.md)."""

from collections.abc import Sequence
from itertools import pairwise

from .errors import VerificationError
from .keys import build_message, verify_signature
from .schema import ApprovedRestart, Certificate, CertifiedHeader, Endorsement, Membership, encode_incarnation


def get_implementation(membership: Membership, endorsement: Endorsement) -> int:
    if endorsement.declaration is not None:
        return endorsement.declaration.content.implementation
    return membership.validators[endorsement.validator].entry.implementation


def is_standing(endorsement: Endorsement) -> bool:
    return endorsement.declaration is not None and endorsement.declaration.content.sequence == 0


def list_agreeing(membership: Membership, voted: Sequence[int], registered: Sequence[int]) -> set[int]:
    """Return the implementations that agree (Q2), given the stakes by implementation id."""
    share, total = membership.parameters.implementation_quorum, sum(registered)
    return {
        implementation
        for implementation, stake in enumerate(voted)
        if stake * share.denominator >= registered[implementation] * share.numerator and 50 * stake >= total
    }


def list_counted(
    membership: Membership, endorsements: Sequence[Endorsement], registered: Sequence[int]
) -> list[Endorsement]:
    """Omit each standing vote unless three other implementations agree by the `registered` stakes alone (SW1)."""
    entries = [membership.validators[endorsement.validator].entry for endorsement in endorsements]
    voted = [0] * len(registered)
    for endorsement, entry in zip(endorsements, entries, strict=True):
        if not is_standing(endorsement) and get_implementation(membership, endorsement) == entry.implementation:
            voted[entry.implementation] += entry.stake
    agreeing = list_agreeing(membership, voted, registered)
    required_count = max(3, membership.parameters.min_implementations)
    return [
        endorsement
        for endorsement, entry in zip(endorsements, entries, strict=True)
        if not is_standing(endorsement) or len(agreeing - {entry.implementation}) >= required_count
    ]


def list_failed_clauses(membership: Membership, endorsements: Sequence[Endorsement]) -> list[str]:
    """Apply Q1 to Q3 to valid endorsements of distinct validators."""
    count = len(membership.implementations)
    registered, voted, independent = [0] * count, [0] * count, [0] * count
    for validator in membership.validators:
        registered[validator.entry.implementation] += validator.entry.stake
    total = sum(registered)
    # Q2 already holds wherever a standing vote counts, so moving its stake changes no clause.
    for endorsement in list_counted(membership, endorsements, registered):
        entry = membership.validators[endorsement.validator].entry
        implementation = get_implementation(membership, endorsement)
        registered[entry.implementation] -= entry.stake
        registered[implementation] += entry.stake
        voted[implementation] += entry.stake
        for excluded in range(count):
            if endorsement.attested & ~(1 << excluded):
                independent[excluded] += entry.stake
    agreeing_count = len(list_agreeing(membership, voted, registered))
    clauses = {
        "Q1": 3 * sum(voted) > 2 * total,
        "Q2": agreeing_count >= membership.parameters.min_implementations,
        "Q3": all(3 * stake >= total for stake in independent),
    }
    return [name for name, holds in clauses.items() if not holds]


def find_vote_defect(
    chain_id: bytes, membership: Membership, certificate: Certificate, endorsement: Endorsement, incarnation: int
) -> str | None:
    """Return the condition of C2 that `endorsement` violates, or None."""

    def is_signed(key: str, label: bytes, payload: bytes, signature: str) -> bool:
        return verify_signature(bytes.fromhex(key), build_message(label, chain_id, payload), bytes.fromhex(signature))

    validators = membership.validators
    if endorsement.validator >= len(validators) or validators[endorsement.validator].entry.stake == 0:
        return "is not active"
    validator = validators[endorsement.validator]
    if endorsement.attested >> len(membership.implementations):
        return "attests an unregistered implementation"
    # With the previous check, this also refuses a declaration of an unregistered implementation.
    if not endorsement.attested >> get_implementation(membership, endorsement) & 1:
        return "does not attest its own implementation"
    if (signed := endorsement.declaration) is not None:
        declaration = signed.content
        if declaration.validator != endorsement.validator or 0 < declaration.sequence <= validator.declaration_sequence:
            return "has a stale declaration, or that of another validator"
        operator_key = validator.entry.operator_key
        if not is_signed(operator_key, b"qledger-declaration", declaration.encode_borsh(), signed.signature):
            return "has a declaration that its operator did not sign"
    payload = certificate.encode_vote(endorsement) + encode_incarnation(incarnation)
    if not is_signed(validator.entry.key, b"qledger-vote", payload, endorsement.signature):
        return "has an invalid signature"
    return None


def verify_certificate(chain_id: bytes, membership: Membership, certificate: Certificate, incarnation: int = 0) -> None:
    subject = f"the certificate of height {certificate.height}"
    if any(left.validator >= right.validator for left, right in pairwise(certificate.endorsements)):
        raise VerificationError(f"{subject} is not in strictly ascending validator order")
    for endorsement in certificate.endorsements:
        if defect := find_vote_defect(chain_id, membership, certificate, endorsement, incarnation):
            raise VerificationError(f"in {subject}, validator {endorsement.validator} {defect}")
    if failed_clauses := list_failed_clauses(membership, certificate.endorsements):
        raise VerificationError(f"{subject} fails {' and '.join(failed_clauses)}")


def verify_finality(chain_id: bytes, membership: Membership, certified: CertifiedHeader) -> None:
    """`membership` must be that of the header's epoch."""
    header, certificate = certified.header, certified.certificate
    subject = (certificate.phase, certificate.height, bytes.fromhex(certificate.value.block_hash))
    if subject != ("precommit", header.height, header.compute_hash()):
        raise VerificationError(f"the certificate is not a precommit certificate for header {header.height}")
    # The first block of an incarnation ends its epoch, so that a verifier needs the transition with the manifest.
    if header.incarnation != (expected := membership.get_incarnation()) and (
        header.incarnation < expected or membership.compute_hash() == bytes.fromhex(header.next_membership_hash)
    ):
        raise VerificationError(f"header {header.height} has incarnation {header.incarnation}, expected {expected}")
    verify_certificate(chain_id, membership, certificate, header.incarnation)


def verify_restart(chain_id: bytes, membership: Membership, restart: ApprovedRestart) -> None:
    """Check that the operators of `membership` have approved a later incarnation (F6 of spec/forks.md)."""
    if (incarnation := restart.manifest.incarnation) <= membership.get_incarnation():
        raise VerificationError(f"incarnation {incarnation} is superseded by {membership.get_incarnation()}")
    message = build_message(b"qledger-restart", chain_id, restart.manifest.encode_borsh())
    # Only the first approval of each operator counts.
    signatures = {bytes.fromhex(item.operator_key): bytes.fromhex(item.signature) for item in restart.approvals[::-1]}
    entries = {index: item.entry for index, item in enumerate(membership.validators) if item.entry.stake}
    keys = {bytes.fromhex(entry.operator_key) for entry in entries.values()} & signatures.keys()
    keys = {key for key in keys if verify_signature(key, message, signatures[key])}
    voters = [
        Endorsement(index, 1 << entry.implementation, None, "")
        for index, entry in entries.items()
        if bytes.fromhex(entry.operator_key) in keys
    ]
    if len(voters) < len(entries) and (failed_clauses := list_failed_clauses(membership, voters)):
        raise VerificationError(f"the approvals of restart {incarnation} fail {' and '.join(failed_clauses)}")
