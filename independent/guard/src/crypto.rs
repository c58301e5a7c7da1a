//! Hashes, signing domains and ZIP-215 verification (formats.md).

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use sha2::{Digest, Sha256};

use crate::codec::Codec;
use crate::error::Result;
use crate::parallel::find_failure_during;

/// A smaller batch saves less time than a thread costs.
const MIN_SIGNATURES_PER_THREAD: usize = 32;

pub type Hash = [u8; 32];
pub type Key = [u8; 32];
pub type Signature = [u8; 64];

/// The first byte of each hash input.
pub mod tag {
    pub const MERKLE_NODE: u8 = 0x01;
    pub const GENESIS: u8 = 0x10;
    pub const HEADER: u8 = 0x11;
    pub const BODY: u8 = 0x12;
    pub const MEMBERSHIP: u8 = 0x13;
    pub const PROGRESS: u8 = 0x14;
    pub const BATCH_HEADER: u8 = 0x15;
    pub const BATCH_PAYLOAD: u8 = 0x16;
    pub const RECOVERY_NONCE: u8 = 0x17;
    pub const STAGED_ACTION: u8 = 0x1F;
    pub const ANCESTOR_LEAF: u8 = 0x50;
}

/// The signature labels.
pub mod label {
    pub const CHANGE: &str = "qledger-change";
    pub const DECLARATION: &str = "qledger-declaration";
    pub const PROPOSAL: &str = "qledger-proposal";
    pub const READINESS: &str = "qledger-readiness";
    pub const RECOVERY: &str = "qledger-recovery";
    pub const REJOIN: &str = "qledger-rejoin";
    pub const RESTART: &str = "qledger-restart";
    pub const ROTATION: &str = "qledger-rotation";
    pub const TIMEOUT: &str = "qledger-timeout";
    pub const VOTE: &str = "qledger-vote";
}

/// Returns the SHA-256 of the concatenated parts.
pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().into()
}

pub fn hash_value(tag: u8, value: &impl Codec) -> Hash {
    hash_parts(&[&[tag], &value.to_bytes()])
}

/// The chain and incarnation for which a message is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Domain {
    pub chain_id: Hash,
    pub incarnation: u64,
}

impl Domain {
    /// Builds the signed bytes of a payload that stays valid across restarts.
    pub fn build_message(&self, label: &str, payload: &impl Codec) -> Vec<u8> {
        let mut message = Vec::with_capacity(256);
        message.push(label.len() as u8 + 32);
        message.extend_from_slice(label.as_bytes());
        message.extend_from_slice(&self.chain_id);
        payload.write_to(&mut message);
        message
    }

    /// Builds the signed bytes of a proposal, vote, timeout, recovery statement or rejoin (F5).
    pub fn build_incarnation_message(&self, label: &str, payload: &impl Codec) -> Vec<u8> {
        let mut message = self.build_message(label, payload);
        if self.incarnation != 0 {
            self.incarnation.write_to(&mut message);
        }
        message
    }
}

pub fn is_signature_valid(key: &Key, signature: &Signature, message: &[u8]) -> bool {
    let signature = ed25519_zebra::Signature::from_bytes(signature);
    VerificationKey::try_from(*key).and_then(|key| key.verify(&signature, message)).is_ok()
}

/// Signatures that are verified together. Nothing in it is trusted until `verify_all` succeeds.
#[derive(Default)]
#[must_use]
pub struct SignatureBatch(Vec<(Key, Signature, Vec<u8>)>);

impl SignatureBatch {
    pub fn add_signature(&mut self, key: &Key, signature: &Signature, message: Vec<u8>) {
        self.0.push((*key, *signature, message));
    }

    pub fn verify_all(self, thread_count: usize, subject: &str) -> Result<()> {
        let thread_count = thread_count.min(self.0.len() / MIN_SIGNATURES_PER_THREAD).max(1);
        let chunks: Vec<_> = self.0.chunks(self.0.len().div_ceil(thread_count).max(1)).collect();
        let is_chunk_valid = |chunk: &&[(Key, Signature, Vec<u8>)]| {
            let mut verifier = batch::Verifier::new();
            for (key, signature, message) in *chunk {
                let signature = ed25519_zebra::Signature::from_bytes(signature);
                verifier.queue((VerificationKeyBytes::from(*key), signature, message));
            }
            verifier.verify(rand::rng()).is_ok()
        };
        let ((), failure) = find_failure_during(thread_count, &chunks, is_chunk_valid, || ());
        ensure!(failure.is_none(), "a signature of {subject} is invalid");
        Ok(())
    }
}

/// V18: a canonical `y` of a curve point whose order is not small.
pub fn is_key_usable(key: &Key) -> bool {
    let [low, middle @ .., high] = key;
    let is_reduced = *low < 0xED || middle != &[0xFF; 30] || high & 0x7F != 0x7F;
    is_reduced && CompressedEdwardsY(*key).decompress().is_some_and(|point| !point.is_small_order())
}
