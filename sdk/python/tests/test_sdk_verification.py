"""Certificates, transitions, proofs and input checks, without I/O."""

import os
import random
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from uuid import uuid4

import pytest
from mock_network import ACCOUNT_KEY, OPERATOR_KEY, VALIDATOR_KEYS, MockChain

from devnet_process import REPOSITORY
from qledger import (
    Client,
    OpenAccount,
    Payment,
    RotateKey,
    SecretKey,
    Transfer,
    VerificationError,
    generate_reference,
    schema,
    sign_transaction,
)
from qledger.chain import VerifiedChain
from qledger.commitments import compute_commitment, compute_hash, open_proof
from qledger.keys import build_message, verify_signature
from qledger.proofs import AbsenceProof, decode_results
from qledger.quorum import list_failed_clauses, verify_certificate


def verify_block(chain: MockChain, block: schema.CertifiedHeader) -> int:
    return VerifiedChain(chain.genesis).verify_header(block.header, block.certificate).height


@pytest.mark.parametrize(
    ("stakes", "attested", "expected"),
    [
        ((62, 20, 11, 7), {0: 1, 1: 2, 2: 4, 3: 8}, []),
        ((62, 20, 11, 7), {1: 2, 2: 4, 3: 8}, ["Q1", "Q3"]),
        ((62, 20, 11, 7), {0: 3, 1: 2}, ["Q2"]),
        ((62, 20, 11, 7), {0: 1, 1: 2, 2: 4}, ["Q3"]),
        ((62, 20, 11, 7), {0: 3, 1: 2, 2: 4}, []),
        ((2, 2, 2, 3), {0: 1, 1: 2, 2: 4}, ["Q1"]),  # Exactly 2/3 fails Q1.
        ((6, 1, 1, 1), {0: 1, 1: 2, 2: 4, 3: 8}, []),  # Exactly 1/3 satisfies Q3.
        ((50, 40, 1, 9), {0: 1, 1: 2, 2: 4}, ["Q2"]),  # Below 2% an implementation does not agree.
        ((50, 40, 2, 8), {0: 1, 1: 2, 2: 4}, []),
    ],
)
def test_quorum_clauses(stakes: tuple[int, ...], attested: dict[int, int], expected: list[str]) -> None:
    endorsements = [schema.Endorsement(validator, bits, None, "") for validator, bits in attested.items()]
    assert list_failed_clauses(MockChain(stakes).membership, endorsements) == expected


@pytest.mark.parametrize(
    ("defect", "message"),
    [
        ("root", "invalid signature"),
        ("header", "not a precommit certificate"),
        ("prevote", "not a precommit certificate"),
        ("duplicate", "ascending"),
        ("subset", "fails Q3"),
        ("validator", "not active"),
        ("unregistered", "unregistered"),
        ("own", "its own implementation"),
    ],
)
def test_invalid_certificate_is_refused(defect: str, message: str) -> None:
    chain = MockChain()
    block = chain.append_block()
    assert verify_block(chain, block) == 1
    certificate, endorsements = block.certificate, block.certificate.endorsements
    match defect:
        case "root":
            certificate.value.result = schema.Result("11" * 32, "11" * 32, "11" * 32)
        case "header":
            block.header.time_ms += 1
        case "prevote":
            certificate.phase = "prevote"
            for endorsement in endorsements:
                chain.sign_vote(certificate, endorsement)
        case "duplicate":
            endorsements.append(endorsements[-1])
        case "subset":
            endorsements.pop()
        case "validator":
            endorsements[-1].validator = 4
        case _:
            endorsements[0].attested = 0b10001 if defect == "unregistered" else 0b10
            chain.sign_vote(certificate, endorsements[0])
    with pytest.raises(VerificationError, match=message):
        verify_block(chain, block)


@pytest.mark.parametrize(
    ("key", "validator", "sequence", "message"),
    [
        (OPERATOR_KEY, 0, 1, None),
        (VALIDATOR_KEYS[0], 0, 1, "operator did not sign"),
        (OPERATOR_KEY, 0, 0, None),
        (VALIDATOR_KEYS[0], 0, 0, "operator did not sign"),
        (OPERATOR_KEY, 1, 1, "another validator"),
    ],
)
def test_declaration_in_vote(key: SecretKey, validator: int, sequence: int, message: str | None) -> None:
    chain = MockChain()
    block = chain.append_block()
    declaration, endorsement = schema.Declaration(validator, 1, sequence), block.certificate.endorsements[0]
    signature = key.sign_message(build_message(b"qledger-declaration", chain.chain_id, declaration.encode_borsh()))
    endorsement.declaration, endorsement.attested = schema.SignedDeclaration(declaration, signature.hex()), 0b11
    chain.sign_vote(block.certificate, endorsement)
    if message is None:
        assert verify_block(chain, block) == 1
    else:
        with pytest.raises(VerificationError, match=message):
            verify_block(chain, block)


@pytest.mark.parametrize(("sequence", "message"), [(0, "fails Q1"), (1, "stale declaration"), (2, None)])
def test_declaration_for_an_absent_implementation(sequence: int, message: str | None) -> None:
    chain = MockChain()
    certificate = chain.append_block().certificate
    chain.membership.validators[0].declaration_sequence = 1
    del certificate.endorsements[3:]
    declaration, endorsement = schema.Declaration(0, 3, sequence), certificate.endorsements[0]
    payload = build_message(b"qledger-declaration", chain.chain_id, declaration.encode_borsh())
    endorsement.declaration = schema.SignedDeclaration(declaration, OPERATOR_KEY.sign_message(payload).hex())
    endorsement.attested = 0b1100
    chain.sign_vote(certificate, endorsement)
    if message is None:
        verify_certificate(chain.chain_id, chain.membership, certificate)
    else:
        with pytest.raises(VerificationError, match=message):
            verify_certificate(chain.chain_id, chain.membership, certificate)


def test_former_validators_cannot_certify_later_heights() -> None:
    chain, stale_chain = MockChain(), MockChain()
    chain.rotate_keys()
    verified = VerifiedChain(chain.genesis)
    verified.append_transition(chain.transitions[0])
    stale_chain.append_block()
    block = stale_chain.append_block()
    with pytest.raises(VerificationError, match="outside membership epoch 0"):
        verified.verify_header(block.header, block.certificate)


def test_altered_membership_is_refused() -> None:
    chain = MockChain()
    chain.rotate_keys()
    chain.transitions[0].membership.validators[3].entry.stake = 1000
    with pytest.raises(VerificationError, match="does not commit"):
        VerifiedChain(chain.genesis).append_transition(chain.transitions[0])


def test_zip215_small_order_and_noncanonical_points_are_accepted() -> None:
    identity, noncanonical_identity = b"\x01" + bytes(31), b"\xee" + b"\xff" * 30 + b"\x7f"
    for key in (identity, noncanonical_identity):
        assert verify_signature(key, b"Zcash", noncanonical_identity + bytes(32))
    assert not verify_signature(identity, b"Zcash", identity + b"\xff" * 32)
    assert not verify_signature(b"\x02" + bytes(31), b"Zcash", identity + bytes(32))


def test_proof_of_leaf_without_partner() -> None:
    records = bytes(range(20))
    sibling = compute_hash(1, compute_hash(0, records[:8]) + compute_hash(0, records[8:16]))
    assert open_proof(6, 1, 19, 20, records[16:], [sibling]) == (b"\x13", compute_commitment(6, records, 1))
    for index, siblings in [(19, []), (19, [sibling] * 2), (20, [sibling]), (3, [sibling])]:
        with pytest.raises(VerificationError):
            open_proof(6, 1, index, 20, records[16:], siblings)


@pytest.mark.parametrize("amount", [1.0, True, "1", -1, 1 << 64])
def test_ambiguous_amount_is_refused(amount: Any) -> None:
    with pytest.raises(ValueError, match="amount is"):
        sign_transaction(bytes(32), ACCOUNT_KEY, 0, Transfer(1, amount))


def test_token_requires_tls_outside_loopback() -> None:
    with pytest.raises(ValueError, match="unencrypted"):
        Client(MockChain().genesis, ["http://node.invalid:8600"], token="t" * 32)


def test_key_file_is_private_and_never_overwritten(tmp_path: Path) -> None:
    path = tmp_path / "account.key"
    ACCOUNT_KEY.write_file(path)
    assert SecretKey.read_file(path).public_key == ACCOUNT_KEY.public_key
    with pytest.raises(FileExistsError):
        OPERATOR_KEY.write_file(path)
    path.chmod(0o644)
    with pytest.raises(ValueError, match="mode 0644"):
        SecretKey.read_file(path)


def test_key_file_and_its_directory_are_synced(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    synced_inodes: list[int] = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))
    ACCOUNT_KEY.write_file(tmp_path / "account.key")
    assert synced_inodes == [(tmp_path / "account.key").stat().st_ino, tmp_path.stat().st_ino]


@pytest.mark.parametrize("y_coordinate", [0, 1, 2, (1 << 255) - 20, (1 << 255) - 16, (1 << 255) + 1])
def test_unusable_new_key_is_not_signed(y_coordinate: int) -> None:
    public_key = y_coordinate.to_bytes(32, "little")
    for action in (OpenAccount(public_key, 1), RotateKey(public_key)):
        with pytest.raises(ValueError, match="small order"):
            sign_transaction(bytes(32), ACCOUNT_KEY, 0, action)


@pytest.mark.parametrize(
    ("created_at", "message"),
    [
        (None, "is no UUIDv7"),
        (datetime(2020, 1, 1), "time zone"),
        ("2020-01-01T00:00:00", "time zone"),
        ("1969-12-31T23:59:59Z", "after 1970"),
        ("yesterday", "RFC 3339"),
        (1_600_000_000, "RFC 3339"),
    ],
)
def test_missing_or_ambiguous_creation_time_is_not_signed(created_at: Any, message: str) -> None:
    with pytest.raises(ValueError, match=message):
        sign_transaction(bytes(32), ACCOUNT_KEY, 0, Transfer(1, 1), reference=uuid4(), created_at=created_at)


def test_creation_time_is_the_given_one_or_that_of_a_uuid_of_version_7() -> None:
    def get_created_ms(reference: Any, created_at: str | None = None) -> int:
        return Payment(0, reference, Transfer(1, 1), created_at=created_at).encode_order().created_ms

    # The example of RFC 9562, appendix A.6.
    example = "017F22E2-79B0-7CC3-98C4-DC0C0C07398F"
    assert get_created_ms(example) == 1_645_557_742_000
    assert get_created_ms(example, "1970-01-01T01:00:00.007+01:00") == 7
    assert get_created_ms(generate_reference(datetime(2022, 2, 22, 19, 22, 22, tzinfo=UTC))) == 1_645_557_742_000
    with pytest.raises(ValueError, match="is no UUIDv7"):
        get_created_ms(example.replace("-98", "-D8"))


def test_body_equals_the_signing_vector_of_the_api() -> None:
    options: dict[str, Any] = {"created_at": "2027-01-31T15:00:00Z", "deadline_ms": 1_801_411_200_000}
    options["reference"] = "00112233445566778899aabbccddeeff"
    transaction = sign_transaction(b"\x11" * 32, SecretKey(bytes(range(32))), 1, Transfer(2, 500), **options)
    text = (REPOSITORY / "docs/reference/api.md").read_text()
    assert all(part.hex() in text for part in (transaction.data[:-64], transaction.data[-64:], transaction.id))


def test_damaged_results_are_decoded_or_refused() -> None:
    chain, generator = MockChain(), random.Random(4)
    transactions = [chain.sign_transfer(number) for number in range(20)]
    chain.append_block(transactions[1:], sealed_seconds=range(1))
    data = chain.answer_orders([transaction.decode_order().compute_key() for transaction in transactions])
    results = decode_results(chain.chain_id, 20, data)
    assert results.blocks[0][0] == chain.blocks[1] and results.absences == [(chain.blocks[1], chain.seals[1])]
    for length in set(range(len(data))) - {data.index(b"QLPF")}:
        with pytest.raises(VerificationError):
            decode_results(chain.chain_id, 20, data[:length])
    for offset in range(len(data)):
        with suppress(VerificationError):
            damaged = data[:offset] + generator.randbytes(1) + data[offset + 1 :]
            results = decode_results(chain.chain_id, 20, damaged)
            roots = [proof.compute_root() for _, proof in results.blocks]
            roots += [proof.compute_digest() for _, proof in results.absences if isinstance(proof, AbsenceProof)]
            assert all(len(root) == 32 for root in roots)
