"""Certificates, transitions, proofs and input checks, without I/O."""

import os
from pathlib import Path
from typing import Any

import pytest
from mock_network import ACCOUNT_KEY, OPERATOR_KEY, VALIDATOR_KEYS, MockChain

from qledger import Client, OpenAccount, RotateKey, SecretKey, Transfer, VerificationError, schema, sign_transaction
from qledger.chain import VerifiedChain
from qledger.commitments import compute_commitment, compute_hash, open_proof
from qledger.keys import build_message, verify_signature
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
        sign_transaction(bytes(32), ACCOUNT_KEY, 0, Transfer(1, amount), 10)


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
            sign_transaction(bytes(32), ACCOUNT_KEY, 0, action, 10)
