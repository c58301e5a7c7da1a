//! All signature libraries, batched and single, must accept exactly the same transactions.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use qledger_types::*;
use sha2::{Digest, Sha512};
use zerocopy::IntoBytes;

const CHAIN_ID: Hash = Hash([7; 32]);
const LIBRARIES: [SignatureLibrary; 5] = [
    SignatureLibrary::Auto,
    SignatureLibrary::Builtin,
    SignatureLibrary::Independent,
    SignatureLibrary::Commonware,
    SignatureLibrary::Zebra,
];

fn sign_transfer(index: u8) -> Transaction {
    let key = SecretKey::from_seed(&[index; 32]);
    let action = Action::Transfer { to: 1, amount: 5 };
    TransactionBody::new(0, key.get_public_key(), action, Reference([index; 16]), 9).sign(&CHAIN_ID, &key)
}

/// Returns the verdict on `candidate`, after checking that every way to verify it agrees.
fn verify_everywhere(candidate: Transaction) -> bool {
    let Transaction { body, signature } = candidate;
    let expected = ChainVerifier(CHAIN_ID).verify(&body.key, Domain::Transaction, body.as_bytes(), &signature);
    static VALID: std::sync::LazyLock<Vec<Transaction>> =
        std::sync::LazyLock::new(|| (0..40).map(sign_transfer).collect());
    for library in LIBRARIES {
        for valid_count in [0, 7, 40] {
            let batch = VALID[..valid_count].iter().chain([&candidate]);
            assert_eq!(library.verify_transactions(&CHAIN_ID, batch), expected, "{library:?}, {candidate:?}");
        }
    }
    expected
}

#[test]
fn every_altered_byte_is_refused() {
    assert!(verify_everywhere(sign_transfer(200)));
    for index in 0..size_of::<Transaction>() {
        let mut forged = sign_transfer(200);
        forged.as_mut_bytes()[index] ^= 1 << (index % 8);
        assert!(!verify_everywhere(forged), "byte {index}");
    }
}

#[test]
fn small_order_points_are_accepted_as_zip_215_requires() {
    let mut encodings: Vec<[u8; 32]> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    // Non-canonical encodings: y = p and y = p + 1 with either sign, and x = 0 with the sign bit set.
    for (first_byte, last_byte) in [(0xed, 0x7f), (0xed, 0xff), (0xee, 0x7f), (0xee, 0xff), (0xec, 0xff)] {
        let mut encoding = [0xff; 32];
        (encoding[0], encoding[31]) = (first_byte, last_byte);
        encodings.push(encoding);
    }
    let mut negative_identity = encodings[0];
    negative_identity[31] |= 0x80;
    encodings.push(negative_identity);
    assert!(encodings.contains(&PublicKey::ZERO.0));
    for key in encodings.iter().copied().map(PublicKey) {
        assert_eq!(key.check_usable(), Err(UnusableKey::SmallOrder(key)));
    }
    for (key, commitment) in encodings.iter().flat_map(|key| encodings.iter().map(move |point| (key, point))) {
        let mut transaction = sign_transfer(200);
        (transaction.body.key, transaction.signature) = (PublicKey(*key), Signature::ZERO);
        transaction.signature.0[..32].copy_from_slice(commitment);
        assert!(verify_everywhere(transaction));
    }
}

#[test]
fn a_non_canonical_scalar_is_refused() {
    let group_order: Hash = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010".parse().unwrap();
    let mut transaction = sign_transfer(200);
    let mut carry = 0;
    for (byte, addend) in transaction.signature.0[32..].iter_mut().zip(group_order.0) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    assert!(!verify_everywhere(transaction));
}

#[test]
fn another_chain_is_refused() {
    for library in LIBRARIES {
        assert!(!library.verify_transactions(&Hash::ZERO, [&sign_transfer(1)]));
    }
}

/// Signs with `key_torsion` added to the key and `commitment_torsion` added to `R`.
fn sign_with_torsion(key_torsion: &EdwardsPoint, commitment_torsion: &EdwardsPoint) -> Transaction {
    let [secret, nonce] = [3, 5].map(|byte| Scalar::from_bytes_mod_order([byte; 32]));
    let mut transaction = sign_transfer(200);
    transaction.body.key = PublicKey((EdwardsPoint::mul_base(&secret) + key_torsion).compress().0);
    let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion).compress().0;
    let message = Domain::Transaction.build_message(&CHAIN_ID, transaction.body.as_bytes());
    let digest = Sha512::digest([&commitment[..], &transaction.body.key.0, &message].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
    transaction.signature.0.copy_from_slice(&[commitment, response.to_bytes()].concat());
    transaction
}

#[test]
fn mixed_order_points_are_accepted_by_the_cofactored_equation() {
    for key_torsion in &EIGHT_TORSION {
        for commitment_torsion in &EIGHT_TORSION {
            assert!(verify_everywhere(sign_with_torsion(key_torsion, commitment_torsion)));
        }
    }
}

/// Commonware substitutes the identity for a point that does not decode, and the equation then holds.
#[test]
fn an_encoding_that_is_no_point_is_refused() {
    let (identity, mut invalid) = (EIGHT_TORSION[0].compress().0, [0; 32]);
    invalid[0] = 2;
    assert_eq!(CompressedEdwardsY(invalid).decompress(), None);
    assert_eq!(PublicKey(invalid).check_usable(), Err(UnusableKey::NotAPoint(PublicKey(invalid))));
    assert_eq!(sign_transfer(200).body.key.check_usable(), Ok(()));
    for (key, commitment) in [(identity, invalid), (invalid, identity)] {
        let mut transaction = sign_transfer(200);
        (transaction.body.key, transaction.signature) = (PublicKey(key), Signature::ZERO);
        transaction.signature.0[..32].copy_from_slice(&commitment);
        assert!(!verify_everywhere(transaction));
    }
}

/// The libraries choose their algorithm by batch size, and merge the terms of a repeated key.
#[test]
fn two_errors_that_cancel_are_refused_at_every_batch_size() {
    let mut distinct: Vec<Transaction> = (0..=u8::MAX).map(sign_transfer).collect();
    distinct[1] = sign_with_torsion(&EIGHT_TORSION[1], &EIGHT_TORSION[3]);
    for batch_size in [2, 9, 100, 257, 1000, MAX_BATCH_TRANSACTIONS] {
        let valid: Vec<Transaction> = distinct.iter().copied().cycle().take(batch_size).collect();
        let mut forged = valid.clone();
        for (index, error) in [(0, Scalar::ONE), (batch_size - 1, -Scalar::ONE)] {
            let response = forged[index].signature.0.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        for library in LIBRARIES {
            let verdicts = [&valid, &forged].map(|batch| library.verify_transactions(&CHAIN_ID, batch));
            assert_eq!(verdicts, [true, false], "{library:?}, batch size {batch_size}");
        }
    }
}

#[test]
fn non_canonical_key_is_unusable() {
    for (low_byte, high_byte) in (0xed..=0xff).flat_map(|low_byte| [(low_byte, 0x7f), (low_byte, 0xff)]) {
        let mut key = PublicKey([0xff; 32]);
        (key.0[0], key.0[31]) = (low_byte, high_byte);
        assert!(key.check_usable().is_err(), "{key}");
        if let Some(point) = CompressedEdwardsY(key.0).decompress().filter(|point| !point.is_small_order()) {
            assert_eq!(PublicKey(point.compress().0).check_usable(), Ok(()));
        }
    }
}

#[test]
fn batched_hashes_equal_single_hashes_at_every_lane_count() {
    let transactions: Vec<_> = (0..130).map(sign_transfer).collect();
    for transactions in (0..=transactions.len()).map(|count| &transactions[..count]) {
        let expected_ids =
            Vec::from_iter(transactions.iter().map(|transaction| transaction.body.compute_id(&CHAIN_ID)));
        assert_eq!(compute_transaction_ids(&CHAIN_ID, transactions), expected_ids);
        let payments =
            transactions.iter().map(|transaction| PaymentId { from: 3, reference: transaction.body.reference });
        let expected_hashes = Vec::from_iter(payments.clone().map(|payment| payment.compute_hash()));
        assert_eq!(compute_payment_hashes(payments), expected_hashes);
    }
}
