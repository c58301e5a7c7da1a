//! Both signature libraries, batched and single, must accept exactly the same transactions.

use curve25519_dalek::constants::EIGHT_TORSION;
use qledger_types::*;
use zerocopy::IntoBytes;

const CHAIN_ID: Hash = Hash([7; 32]);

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
    for library in [SignatureLibrary::Auto, SignatureLibrary::Commonware, SignatureLibrary::Zebra] {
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
    for library in [SignatureLibrary::Commonware, SignatureLibrary::Zebra] {
        assert!(!library.verify_transactions(&Hash::ZERO, [&sign_transfer(1)]));
    }
}
