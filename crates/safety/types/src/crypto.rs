//! Hashes, keys and domain-separated Ed25519 signatures.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {digit_count} hexadecimal digits")]
pub struct HexError {
    pub digit_count: usize,
}

macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:expr, $pattern:tt) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        #[derive(Serialize, Deserialize, utoipa::ToSchema, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
        #[schema(value_type = String, pattern = $pattern)]
        #[repr(transparent)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        impl $name {
            pub const ZERO: Self = Self([0; $length]);
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{self:.16}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = HexError;

            fn from_str(text: &str) -> Result<Self, HexError> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| HexError { digit_count: 2 * $length })
            }
        }
    };
}

define_byte_array!(
    /// A SHA-256 digest.
    Hash, 32, "^[0-9a-fA-F]{64}$"
);
define_byte_array!(
    /// An Ed25519 public key.
    PublicKey, 32, "^[0-9a-fA-F]{64}$"
);
define_byte_array!(
    /// An Ed25519 signature.
    Signature, 64, "^[0-9a-fA-F]{128}$"
);
define_byte_array!(
    /// The big-endian creation time, or expiry height before version 4, then the 24-byte transaction hash (E5, V36).
    TransactionId, 32, "^[0-9a-fA-F]{64}$"
);
define_byte_array!(
    /// Sixteen bytes chosen by the sender of a transaction.
    Reference, 16, "^[0-9a-fA-F]{32}$"
);
define_byte_array!(
    /// Hides the balances in one block's receipts from a third party (V20).
    Salt, 16, "^[0-9a-fA-F]{32}$"
);
define_byte_array!(
    /// For each party of a receipt, the secret that opens its balance or the digest that conceals it
    /// (`docs/reference/api.md`).
    Opening, 41, "^[0-9a-fA-F]{82}$"
);
define_byte_array!(
    /// Commits to every leg of a group (V9).
    GroupHash, 24, "^[0-9a-fA-F]{48}$"
);
define_byte_array!(
    /// The hash of a sender and a reference in the window (V32).
    IdHash, 16, "^[0-9a-fA-F]{32}$"
);
define_byte_array!(
    /// The big-endian second of an order's creation time, then its id hash (V33).
    WindowKey, 24, "^[0-9a-fA-F]{48}$"
);
define_byte_array!(
    /// Commits to the date and the rows of a payment file (V34, O9).
    RecordDigest, 10, "^[0-9a-fA-F]{20}$"
);
define_byte_array!(
    /// The salted hash of a payment's message, or zero for none (V57, O15).
    MessageHash, 20, "^[0-9a-fA-F]{40}$"
);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the reference is {0:?}, expected 32 hexadecimal digits or a UUID")]
pub struct ReferenceError(String);

impl Reference {
    pub fn parse_text(text: &str) -> Result<Self, ReferenceError> {
        let is_uuid = text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
        let digits = if is_uuid { &text.replace('-', "") } else { text };
        digits.parse().map_err(|_| ReferenceError(text.chars().take(80).collect()))
    }

    /// The time in a UUIDv7 (O2), or `None` for any other reference.
    pub fn get_uuid_time_ms(&self) -> Option<u64> {
        let is_version_7 = self.0[6] >> 4 == 7 && self.0[8] >> 6 == 0b10;
        is_version_7.then(|| (u128::from_be_bytes(self.0) >> 80) as u64)
    }
}

impl From<Hash> for Reference {
    fn from(digest: Hash) -> Self {
        Self(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

/// The first byte of every hash input, so that no two kinds of object share a digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum HashTag {
    Leaf = 0x00,
    Inner = 0x01,
    Accounts = 0x02,
    Bucket = 0x03,
    Window = 0x04,
    State = 0x05,
    Receipts = 0x06,
    Changes = 0x07,
    Transaction = 0x08,
    Salt = 0x09,
    Auxiliary = 0x0A,
    Payment = 0x0B,
    Holds = 0x0C,
    Balances = 0x0D,
    SaltedReceipts = 0x0E,
    WriteSet = 0x0F,
    Genesis = 0x10,
    Header = 0x11,
    Body = 0x12,
    Membership = 0x13,
    Progress = 0x14,
    Batch = 0x15,
    BatchPayload = 0x16,
    Group = 0x20,
    Bulk = 0x21,
    LegReference = 0x30,
    RowReference = 0x31,
    BatchReference = 0x32,
    RowOrder = 0x34,
    BatchRecord = 0x35,
    BatchRows = 0x36,
    Message = 0x37,
    MessageReference = 0x38,
    RecoveryNonce = 0x17,
    StagedAction = 0x1F,
    SealedAuxiliary = 0x40,
    SealedKeys = 0x41,
    SealedWriteSet = 0x42,
    Blinders = 0x43,
    Side = 0x44,
    Claim = 0x51,
    Claims = 0x52,
    Ancestor = 0x50,
}

impl Hash {
    pub fn from_parts(tag: HashTag, parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new_with_prefix([tag as u8]);
        parts.iter().for_each(|part| hasher.update(part));
        Self(hasher.finalize().into())
    }

    pub fn from_value(tag: HashTag, value: &impl BorshSerialize) -> Self {
        Self::from_parts(tag, &[&crate::encode(value)])
    }
}

/// What a signature is for. A signature is valid for one domain on one chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Domain {
    Transaction,
    Bulk,
    Batch,
    Proposal,
    Vote,
    Timeout,
    RecoveryStatement,
    Declaration,
    Rotation,
    Change,
    Rejoin,
    Restart,
    Readiness,
    Delegation,
    Claims,
    /// Signed before the chain id exists, with a hash of the network and implementation names instead.
    GenesisEntry,
}

impl Domain {
    pub fn build_namespace(self, chain_id: &Hash) -> Vec<u8> {
        let label = match self {
            Self::Transaction => "qledger-tx",
            Self::Bulk => "qledger-bulk",
            Self::Batch => "qledger-batch",
            Self::Proposal => "qledger-proposal",
            Self::Vote => "qledger-vote",
            Self::Timeout => "qledger-timeout",
            Self::RecoveryStatement => "qledger-recovery",
            Self::Declaration => "qledger-declaration",
            Self::Rotation => "qledger-rotation",
            Self::Change => "qledger-change",
            Self::Rejoin => "qledger-rejoin",
            Self::Restart => "qledger-restart",
            Self::Readiness => "qledger-readiness",
            Self::Delegation => "qledger-delegation",
            Self::Claims => "qledger-claims",
            Self::GenesisEntry => "qledger-genesis-entry",
        };
        [label.as_bytes(), &chain_id.0].concat()
    }

    /// The bytes that are signed: the namespace's length, the namespace and `payload`.
    pub fn build_message(self, chain_id: &Hash, payload: &[u8]) -> Vec<u8> {
        let namespace = self.build_namespace(chain_id);
        [&[namespace.len() as u8], namespace.as_slice(), payload].concat()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum UnusableKey {
    #[error("key {0} is not an Ed25519 public key, so nobody could sign for it")]
    NotAPoint(PublicKey),
    #[error("key {0} has small order, so anyone could sign for it")]
    SmallOrder(PublicKey),
    #[error("key {0} is not the canonical encoding of its curve point")]
    NotCanonical(PublicKey),
}

impl PublicKey {
    /// V18: the check before any key is stored. Signature verification accepts more keys (ZIP-215).
    pub fn check_usable(&self) -> Result<(), UnusableKey> {
        let point = curve25519_dalek::edwards::CompressedEdwardsY(self.0).decompress();
        if point.ok_or(UnusableKey::NotAPoint(*self))?.is_small_order() {
            return Err(UnusableKey::SmallOrder(*self));
        }
        // Compares `y` with 2^255 - 19. Compressing the point again would double the cost.
        let [low_byte, middle_bytes @ .., high_byte] = self.0;
        if low_byte >= 0xed && middle_bytes == [0xff; 30] && high_byte & 0x7f == 0x7f {
            return Err(UnusableKey::NotCanonical(*self));
        }
        Ok(())
    }
}

/// An Ed25519 signing key. Its `Debug` output shows only the public key.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

impl SecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_zebra::SigningKey::from_bytes(seed))
    }

    pub fn generate() -> Self {
        Self(ed25519_zebra::SigningKey::new(rand::rng()))
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    pub fn sign(&self, domain: Domain, chain_id: &Hash, payload: &[u8]) -> Signature {
        Signature(self.0.sign(&domain.build_message(chain_id, payload)).to_bytes())
    }
}

impl crate::SigningKey for SecretKey {
    fn may_block(&self) -> bool {
        false
    }

    fn get_public_key(&self) -> PublicKey {
        self.get_public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, crate::KeyError> {
        Ok(Signature(self.0.sign(message).to_bytes()))
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(for {:?})", self.get_public_key())
    }
}

/// The arguments of [`SignatureVerifier::verify`].
#[derive(Debug, Clone)]
pub struct SignedPayload {
    pub key: PublicKey,
    pub domain: Domain,
    pub payload: Vec<u8>,
    pub signature: Signature,
}

/// Verifies signatures for one chain. The simulator memoizes it; everything else uses [`ChainVerifier`].
pub trait SignatureVerifier: Send + Sync {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool;

    /// Whether every signature is valid.
    fn verify_batch(&self, items: &[SignedPayload]) -> bool {
        items.iter().all(|item| self.verify(&item.key, item.domain, &item.payload, &item.signature))
    }
}

/// ZIP-215 verification for the chain with this id.
#[derive(Debug, Clone, Copy)]
pub struct ChainVerifier(pub Hash);

impl SignatureVerifier for ChainVerifier {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        ed25519_zebra::VerificationKey::try_from(key.0)
            .and_then(|key| key.verify(&signature, &domain.build_message(&self.0, payload)))
            .is_ok()
    }

    fn verify_batch(&self, items: &[SignedPayload]) -> bool {
        let mut verifier = ed25519_zebra::batch::Verifier::new();
        for SignedPayload { key, domain, payload, signature } in items {
            let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
            verifier.queue((key.0.into(), signature, &domain.build_message(&self.0, payload)));
        }
        verifier.verify(rand::rng()).is_ok()
    }
}

/// A value that is signed as its Borsh encoding.
pub trait Signable: BorshSerialize + Sized {
    const DOMAIN: Domain;

    fn sign(self, chain_id: &Hash, key: &SecretKey) -> Signed<Self> {
        let signature = key.sign(Self::DOMAIN, chain_id, &crate::encode(&self));
        Signed { content: self, signature }
    }

    fn try_sign(self, chain_id: &Hash, key: &dyn crate::SigningKey) -> Result<Signed<Self>, crate::KeyError> {
        self.try_sign_in(0, chain_id, key)
    }

    /// For a proposal, vote, timeout, recovery statement or rejoin, which is valid in one incarnation only (F5).
    fn try_sign_in(
        self,
        incarnation: crate::Incarnation,
        chain_id: &Hash,
        key: &dyn crate::SigningKey,
    ) -> Result<Signed<Self>, crate::KeyError> {
        let signature = key.sign_message(&Self::DOMAIN.build_message(chain_id, &encode_payload(&self, incarnation)))?;
        Ok(Signed { content: self, signature })
    }
}

/// No Borsh encoding is a prefix of another of its type, so the payloads of two incarnations always differ.
fn encode_payload(content: &impl BorshSerialize, incarnation: crate::Incarnation) -> Vec<u8> {
    if incarnation == 0 { crate::encode(content) } else { crate::encode(&(content, incarnation)) }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Signed<T> {
    pub content: T,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn is_signed_by(&self, key: &PublicKey, verifier: &dyn SignatureVerifier) -> bool {
        self.is_signed_in(0, key, verifier)
    }

    /// See [`Signable::try_sign_in`].
    pub fn is_signed_in(
        &self,
        incarnation: crate::Incarnation,
        key: &PublicKey,
        verifier: &dyn SignatureVerifier,
    ) -> bool {
        verifier.verify(key, T::DOMAIN, &encode_payload(&self.content, incarnation), &self.signature)
    }

    pub fn build_payload(&self, key: PublicKey) -> SignedPayload {
        SignedPayload { key, domain: T::DOMAIN, payload: crate::encode(&self.content), signature: self.signature }
    }
}

impl<T> std::ops::Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.content
    }
}
