//! Account keys for test networks. **Anyone can compute them, so they must never hold real funds.**
//!
//! The secret scalar of account `i` is a fixed base plus `i`, and the nonces of one call are consecutive too. A public
//! key or nonce point then costs point additions instead of a scalar multiplication. A verifier does the same work
//! for these signatures as for any other. See `journal/load-generator.md`.

use std::iter::successors;
use std::num::NonZeroU32;
use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use qledger_types::{
    AccountId, Domain, Hash, KeyError, PublicKey, Signature, SigningKey, Transaction, TransactionBody,
};
use sha2::{Digest, Sha512};
use zerocopy::IntoBytes;

/// An account id has three digits of this width, each with its own table of points.
const DIGIT_BITS: u32 = 11;
const DIGIT_MASK: u32 = (1 << DIGIT_BITS) - 1;
/// Points per field inversion.
const COMPRESSION_BATCH_SIZE: usize = 512;

static BASE_SCALAR: LazyLock<Scalar> = LazyLock::new(|| hash_to_scalar(&[b"qledger insecure test account keys v1"]));

static DIGIT_TABLES: LazyLock<[Vec<EdwardsPoint>; 3]> = LazyLock::new(|| {
    [0, 1, 2].map(|position| {
        let first = if position == 0 { EdwardsPoint::mul_base(&BASE_SCALAR) } else { EdwardsPoint::identity() };
        let step = EdwardsPoint::mul_base(&Scalar::from(1u32 << (position * DIGIT_BITS)));
        successors(Some(first), |point| Some(point + step)).take(1 << DIGIT_BITS).collect()
    })
});

/// Which test key each account has. A devnet's name records it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct KeyAssignment {
    /// Account `i` has key `i` modulo this. Without it, every account has its own key.
    pub custody_key_count: Option<NonZeroU32>,
}

impl KeyAssignment {
    /// `None` for a network without test keys.
    pub fn parse_network_name(name: &str) -> Option<Self> {
        let custody_key_count = name.rsplit('-').next().and_then(|count| count.parse().ok());
        Some(Self { custody_key_count }).filter(|keys| keys.format_network_name() == name)
    }

    pub fn format_network_name(self) -> String {
        self.custody_key_count.map_or("devnet".into(), |count| format!("devnet-custody-{count}"))
    }

    /// The lowest account with the same key.
    pub fn get_key_index(self, account: AccountId) -> AccountId {
        self.custody_key_count.map_or(account, |count| account % count)
    }

    pub fn get_key(self, account: AccountId) -> TestKey {
        TestKey::new(self.get_key_index(account))
    }
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    let mut hasher = Sha512::new();
    parts.iter().for_each(|part| hasher.update(part));
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}

fn compute_point(account: AccountId) -> EdwardsPoint {
    let select =
        |position: u32| &DIGIT_TABLES[position as usize][((account >> (position * DIGIT_BITS)) & DIGIT_MASK) as usize];
    select(0) + select(1) + select(2)
}

fn list_consecutive_points(first: EdwardsPoint) -> impl Iterator<Item = EdwardsPoint> {
    successors(Some(first), |point| Some(point + ED25519_BASEPOINT_POINT))
}

pub fn derive_public_key(account: AccountId) -> PublicKey {
    PublicKey(compute_point(account).compress().0)
}

/// The keys of `account_count` accounts, from `first_account` upward.
pub fn derive_public_keys(first_account: AccountId, account_count: usize) -> Vec<PublicKey> {
    let mut points = list_consecutive_points(compute_point(first_account)).take(account_count);
    let mut keys = Vec::with_capacity(account_count);
    while keys.len() < account_count {
        let batch: Vec<_> = points.by_ref().take(COMPRESSION_BATCH_SIZE).collect();
        keys.extend(EdwardsPoint::compress_batch_alloc(&batch).into_iter().map(|point| PublicKey(point.0)));
    }
    keys
}

/// Sets each body's `key` to the test key of its `from` account, and signs it with that key.
pub fn sign_bodies(chain_id: &Hash, bodies: &[TransactionBody]) -> Vec<Transaction> {
    sign_assigned_bodies(chain_id, KeyAssignment::default(), bodies)
}

/// [`sign_bodies`] for any assignment of keys.
pub fn sign_assigned_bodies(chain_id: &Hash, keys: KeyAssignment, bodies: &[TransactionBody]) -> Vec<Transaction> {
    let prefix = Domain::Transaction.build_message(chain_id, &[]);
    let mut transactions = Vec::with_capacity(bodies.len());
    for batch in bodies.chunks(COMPRESSION_BATCH_SIZE / 2) {
        let mut nonce = hash_to_scalar(&[&chain_id.0, batch[0].as_bytes()]);
        let points: Vec<_> = (batch.iter().zip(list_consecutive_points(EdwardsPoint::mul_base(&nonce))))
            .flat_map(|(body, nonce_point)| [compute_point(keys.get_key_index(body.from.get())), nonce_point])
            .collect();
        for (body, [key, nonce_point]) in batch.iter().zip(EdwardsPoint::compress_batch_alloc(&points).as_chunks().0) {
            let body = TransactionBody { key: PublicKey(key.0), ..*body };
            let challenge = hash_to_scalar(&[&nonce_point.0, &key.0, &prefix, body.as_bytes()]);
            let response = nonce + challenge * (*BASE_SCALAR + Scalar::from(keys.get_key_index(body.from.get())));
            transactions.push(Transaction {
                body,
                signature: Signature(zerocopy::transmute!([nonce_point.0, response.to_bytes()])),
            });
            nonce += Scalar::ONE;
        }
    }
    transactions
}

/// [`sign_bodies`] for one body.
pub fn sign_body(chain_id: &Hash, body: TransactionBody) -> Transaction {
    sign_bodies(chain_id, &[body])[0]
}

/// The test key of one account.
#[derive(Debug, Clone, Copy)]
pub struct TestKey {
    account: AccountId,
    public_key: PublicKey,
}

impl TestKey {
    pub fn new(account: AccountId) -> Self {
        Self { account, public_key: derive_public_key(account) }
    }
}

impl SigningKey for TestKey {
    fn may_block(&self) -> bool {
        false
    }

    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        let nonce = hash_to_scalar(&[&self.public_key.0, message]);
        let nonce_point = EdwardsPoint::mul_base(&nonce).compress();
        let challenge = hash_to_scalar(&[&nonce_point.0, &self.public_key.0, message]);
        let response = nonce + challenge * (*BASE_SCALAR + Scalar::from(self.account));
        Ok(Signature(zerocopy::transmute!([nonce_point.0, response.to_bytes()])))
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::{Action, Reference, SignatureLibrary};

    use super::*;

    #[test]
    fn both_libraries_accept_signatures_only_for_their_chain() {
        let action = Action::Transfer { to: 1, amount: 5 };
        let bodies: Vec<_> = (0..300)
            .map(|index| index * 14_000_003)
            .chain([u32::MAX - 1])
            .map(|from| TransactionBody::new(from, PublicKey::ZERO, action, Reference::ZERO, 9))
            .collect();
        let transactions = sign_bodies(&Hash([1; 32]), &bodies);
        for library in [SignatureLibrary::Commonware, SignatureLibrary::Zebra] {
            assert!(library.verify_transactions(&Hash([1; 32]), &transactions));
            assert!(!library.verify_transactions(&Hash([2; 32]), &transactions[..1]));
        }
    }

    #[test]
    fn consecutive_keys_equal_single_keys_across_a_table_boundary() {
        let first_account = (1 << 22) - 300;
        let expected: Vec<_> = (first_account..).take(600).map(derive_public_key).collect();
        assert_eq!(derive_public_keys(first_account, 600), expected);
    }
}
