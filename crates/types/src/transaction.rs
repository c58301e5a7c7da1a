//! Transactions (E4, E5).

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{AccountId, Domain, Hash, HashTag, Height, PublicKey, Reference, SecretKey, Signature, TransactionId};

pub const TRANSACTION_VERSION: u8 = 1;
/// A block at height `h` executes expiry heights from `h` to `h + MAX_LIFETIME - 1`.
pub const MAX_LIFETIME: u64 = 1024;
pub const MAX_BLOCK_TRANSACTIONS: usize = 524_288;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum TransactionKind {
    Transfer = 1,
    OpenAccount = 2,
    RotateKey = 3,
}

impl TransactionKind {
    pub fn from_code(code: u8) -> Option<Self> {
        [Self::Transfer, Self::OpenAccount, Self::RotateKey].into_iter().find(|kind| *kind as u8 == code)
    }
}

/// What a transaction does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Transfer { to: AccountId, amount: u64 },
    OpenAccount { key: PublicKey, amount: u64 },
    RotateKey { key: PublicKey },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MalformedTransaction {
    #[error("transaction version is {0}, expected {TRANSACTION_VERSION}")]
    Version(u8),
    #[error("transaction kind is {0}, expected 1, 2 or 3")]
    Kind(u8),
    #[error("the reserved bytes or the padding after `to` are not zero")]
    Padding,
    #[error("amount is {0} in a key rotation, expected 0")]
    RotationAmount(u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct TransactionBody {
    pub version: u8,
    pub kind: u8,
    pub reserved: [u8; 2],
    pub from: U32,
    pub amount: U64,
    pub expiry_height: U64,
    pub deadline_ms: U64,
    pub reference: Reference,
    pub key: PublicKey,
    pub target: [u8; 32],
}

impl TransactionBody {
    /// Builds a body without a deadline.
    pub fn new(from: AccountId, key: PublicKey, action: Action, reference: Reference, expiry_height: Height) -> Self {
        let (kind, amount, target) = match action {
            Action::Transfer { to, amount } => {
                let mut target = [0; 32];
                target[..4].copy_from_slice(&to.to_le_bytes());
                (TransactionKind::Transfer, amount, target)
            }
            Action::OpenAccount { key, amount } => (TransactionKind::OpenAccount, amount, key.0),
            Action::RotateKey { key } => (TransactionKind::RotateKey, 0, key.0),
        };
        Self {
            version: TRANSACTION_VERSION,
            kind: kind as u8,
            reserved: [0; 2],
            from: from.into(),
            amount: amount.into(),
            expiry_height: expiry_height.into(),
            deadline_ms: U64::ZERO,
            reference,
            key,
            target,
        }
    }

    pub fn parse_action(&self) -> Result<Action, MalformedTransaction> {
        if self.version != TRANSACTION_VERSION {
            return Err(MalformedTransaction::Version(self.version));
        }
        if self.reserved != [0; 2] {
            return Err(MalformedTransaction::Padding);
        }
        let (amount, key) = (self.amount.get(), PublicKey(self.target));
        match TransactionKind::from_code(self.kind).ok_or(MalformedTransaction::Kind(self.kind))? {
            TransactionKind::Transfer => match self.target.split_first_chunk() {
                Some((to, padding)) if padding == [0; 28] => {
                    Ok(Action::Transfer { to: u32::from_le_bytes(*to), amount })
                }
                _ => Err(MalformedTransaction::Padding),
            },
            TransactionKind::OpenAccount => Ok(Action::OpenAccount { key, amount }),
            TransactionKind::RotateKey if amount == 0 => Ok(Action::RotateKey { key }),
            TransactionKind::RotateKey => Err(MalformedTransaction::RotationAmount(amount)),
        }
    }

    pub fn compute_id(&self, chain_id: &Hash) -> TransactionId {
        let digest = Hash::from_parts(HashTag::Transaction, &[&chain_id.0, self.as_bytes()]);
        let mut id = [0; 32];
        id[..8].copy_from_slice(&self.expiry_height.get().to_be_bytes());
        id[8..].copy_from_slice(&digest.0[..24]);
        TransactionId(id)
    }

    pub fn sign(self, chain_id: &Hash, key: &SecretKey) -> Transaction {
        Transaction { body: self, signature: key.sign(Domain::Transaction, chain_id, self.as_bytes()) }
    }
}

/// A signed transaction: 176 bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Transaction {
    pub body: TransactionBody,
    pub signature: Signature,
}

/// The part of an id that the replay window stores.
pub type TransactionHash = [u8; 24];

impl TransactionId {
    pub fn get_expiry_height(&self) -> Height {
        u64::from_be_bytes(*self.0.first_chunk().expect("an id has 32 bytes"))
    }

    pub fn get_hash(&self) -> &TransactionHash {
        self.0.last_chunk().expect("an id has 32 bytes")
    }
}
