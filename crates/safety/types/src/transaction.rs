//! Transactions (E4, E5, V7, V8, V36).

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{
    AccountId, Action, Domain, Hash, HashTag, Height, MalformedTransaction, OrderId, PublicKey, Reference, SecretKey,
    Signature, TransactionId, TransactionKind,
};

pub const TRANSACTION_VERSION: u8 = 1;
/// The version of a body that has a payment id. It executes only under rule versions 2 and 3.
pub const UNIQUE_TRANSACTION_VERSION: u8 = 2;
/// The version of a body that has a creation time. Rule version 4 executes no other.
pub const ORDER_TRANSACTION_VERSION: u8 = 4;
/// A block at height `h` executes bodies of version 1 with expiry heights from `h` to `h + MAX_LIFETIME - 1`.
pub const MAX_LIFETIME: u64 = 1024;
/// The largest `max_lifetime` of unique bodies that a chain can set.
pub const LIFETIME_LIMIT: u64 = 65_535;
/// Under rule version 1. No block of any version has more receipts than this.
pub const MAX_BLOCK_TRANSACTIONS: usize = 524_288;

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct TransactionBody {
    pub version: u8,
    pub kind: u8,
    /// `expiry_height - unused_through` in a body of version 2, `is_net` in a leg of version 4, and else 0.
    pub lifetime: U16,
    pub from: U32,
    /// The `value` of V7, which some kinds use for another argument: see [`Self::parse_action`].
    pub amount: U64,
    /// A height or a time, depending on `version`. Read it with [`Self::get_expiry_height`] or [`Self::get_created_ms`].
    pub expiry_or_creation: U64,
    pub deadline_ms: U64,
    pub reference: Reference,
    pub key: PublicKey,
    pub target: [u8; 32],
}

impl TransactionBody {
    /// Builds a body of version 1 without a deadline.
    pub fn new(from: AccountId, key: PublicKey, action: Action, reference: Reference, expiry_height: Height) -> Self {
        let (value, target) = action.encode_arguments();
        Self {
            version: TRANSACTION_VERSION,
            kind: action.get_kind() as u8,
            lifetime: U16::ZERO,
            from: from.into(),
            amount: value.into(),
            expiry_or_creation: expiry_height.into(),
            deadline_ms: U64::ZERO,
            reference,
            key,
            target,
        }
    }

    /// Builds a unique body without a deadline, which can execute in the `lifetime` heights after `unused_through`.
    /// The caller must know that no block up to `unused_through` consumed `payment`.
    pub fn new_unique(
        payment: PaymentId,
        key: PublicKey,
        action: Action,
        unused_through: Height,
        lifetime: u16,
    ) -> Self {
        let expiry_height = unused_through.saturating_add(lifetime.into());
        Self {
            version: UNIQUE_TRANSACTION_VERSION,
            lifetime: lifetime.into(),
            ..Self::new(payment.from, key, action, payment.reference, expiry_height)
        }
    }

    /// Builds a body of version 4 without a deadline.
    pub fn from_order(order: OrderId, key: PublicKey, action: Action) -> Self {
        let body = Self::new(order.from, key, action, order.reference, order.created_ms);
        Self { version: ORDER_TRANSACTION_VERSION, lifetime: u16::from(action.is_net_leg()).into(), ..body }
    }

    /// Whether the body has a payment id.
    pub fn is_unique(&self) -> bool {
        matches!(self.version, UNIQUE_TRANSACTION_VERSION | ORDER_TRANSACTION_VERSION)
    }

    /// `None` before version 4.
    pub fn get_created_ms(&self) -> Option<u64> {
        (self.version == ORDER_TRANSACTION_VERSION).then_some(self.expiry_or_creation.get())
    }

    /// `None` in version 4.
    pub fn get_expiry_height(&self) -> Option<Height> {
        (self.version != ORDER_TRANSACTION_VERSION).then_some(self.expiry_or_creation.get())
    }

    /// `None` before version 4.
    pub fn get_order_id(&self) -> Option<OrderId> {
        Some(OrderId { from: self.from.get(), reference: self.reference, created_ms: self.get_created_ms()? })
    }

    pub fn get_payment_id(&self) -> Option<PaymentId> {
        self.is_unique().then_some(PaymentId { from: self.from.get(), reference: self.reference })
    }

    /// The heights that can execute a well-formed body of version 1 or 2.
    pub fn list_heights(&self) -> std::ops::RangeInclusive<Height> {
        let lifetime = if self.is_unique() { self.lifetime.get().into() } else { MAX_LIFETIME };
        self.expiry_or_creation.get().saturating_sub(lifetime).saturating_add(1)..=self.expiry_or_creation.get()
    }

    /// Whether only rule version 3 and later execute the body (V29).
    pub fn is_masked_freeze(&self) -> bool {
        self.kind == TransactionKind::Freeze as u8 && matches!(self.parse_action(), Ok(Action::MaskedFreeze { .. }))
    }

    pub fn parse_action(&self) -> Result<Action, MalformedTransaction> {
        let (lifetime, expiry_height) = (self.lifetime.get(), self.expiry_or_creation.get());
        let is_version_4 = self.version == ORDER_TRANSACTION_VERSION;
        let is_net = is_version_4 && self.kind == TransactionKind::Leg as u8 && lifetime == 1;
        let (is_allowed, expected) = match self.version {
            TRANSACTION_VERSION | ORDER_TRANSACTION_VERSION if lifetime != 0 && !is_net => {
                return Err(MalformedTransaction::Padding);
            }
            UNIQUE_TRANSACTION_VERSION if !(1..=expiry_height).contains(&lifetime.into()) => {
                return Err(MalformedTransaction::Lifetime { lifetime, expiry_height });
            }
            TRANSACTION_VERSION => (self.kind <= TransactionKind::RotateKey as u8, "1 to 3"),
            UNIQUE_TRANSACTION_VERSION => (self.kind <= TransactionKind::Leg as u8, "1 to 14"),
            ORDER_TRANSACTION_VERSION => (self.kind != TransactionKind::Release as u8, "1 to 14, 16 or 17"),
            version => return Err(MalformedTransaction::Version(version)),
        };
        let kind = (TransactionKind::from_code(self.kind).filter(|_| is_allowed))
            .ok_or(MalformedTransaction::Kind { kind: self.kind, version: self.version, expected })?;
        let action = Action::decode_arguments(kind, self.amount.get(), &self.target, is_net)?;
        if !is_version_4 && action.needs_version_4() { Err(MalformedTransaction::Padding) } else { Ok(action) }
    }

    pub fn compute_id(&self, chain_id: &Hash) -> TransactionId {
        let digest = Hash::from_parts(HashTag::Transaction, &[&chain_id.0, self.as_bytes()]);
        TransactionId::new(self.expiry_or_creation.get(), &truncate_digest(&digest))
    }

    pub fn sign(self, chain_id: &Hash, key: &SecretKey) -> Transaction {
        Transaction { body: self, signature: key.sign(Domain::Transaction, chain_id, self.as_bytes()) }
    }

    pub fn try_sign(self, chain_id: &Hash, key: &dyn crate::SigningKey) -> Result<Transaction, crate::KeyError> {
        let signature = key.sign_message(&Domain::Transaction.build_message(chain_id, self.as_bytes()))?;
        Ok(Transaction { body: self, signature })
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

pub(crate) fn truncate_digest(digest: &Hash) -> TransactionHash {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

fn hash_truncated(tag: HashTag, inputs: impl Iterator<Item: AsRef<[u8]>>) -> Vec<TransactionHash> {
    let mut digests = Vec::with_capacity(inputs.size_hint().1.unwrap_or(0));
    crate::merkle::hash_many(tag, inputs, &mut digests);
    digests.iter().map(truncate_digest).collect()
}

/// [`TransactionBody::compute_id`] of each transaction, in parallel lanes.
pub fn compute_transaction_ids(chain_id: &Hash, transactions: &[Transaction]) -> Vec<TransactionId> {
    let encode_input = |transaction: &Transaction| {
        let mut input = [0; size_of::<Hash>() + size_of::<TransactionBody>()];
        input[..size_of::<Hash>()].copy_from_slice(&chain_id.0);
        input[size_of::<Hash>()..].copy_from_slice(transaction.body.as_bytes());
        input
    };
    let hashes = hash_truncated(HashTag::Transaction, transactions.iter().map(encode_input));
    let build_id =
        |(transaction, hash): (&Transaction, _)| TransactionId::new(transaction.body.expiry_or_creation.get(), hash);
    transactions.iter().zip(&hashes).map(build_id).collect()
}

/// [`PaymentId::compute_hash`] of each payment, in parallel lanes.
pub fn compute_payment_hashes(payments: impl Iterator<Item = PaymentId>) -> Vec<TransactionHash> {
    hash_truncated(HashTag::Payment, payments.map(|payment| payment.encode()))
}

/// What a unique transaction consumes. It has one result, however often it is signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub struct PaymentId {
    pub from: AccountId,
    pub reference: Reference,
}

impl PaymentId {
    pub(crate) fn encode(&self) -> [u8; 20] {
        let mut bytes = [0; 20];
        bytes[..4].copy_from_slice(&self.from.to_le_bytes());
        bytes[4..].copy_from_slice(&self.reference.0);
        bytes
    }

    /// The `payment_hash` of V8.
    pub fn compute_hash(&self) -> TransactionHash {
        truncate_digest(&Hash::from_parts(HashTag::Payment, &[&self.encode()]))
    }

    /// The id of the receipt that releases a hold with this payment id (V19).
    pub fn compute_release_id(&self) -> TransactionId {
        TransactionId::new(0, &self.compute_hash())
    }
}

impl TransactionId {
    /// `prefix` is the creation time or the expiry height.
    pub fn new(prefix: u64, hash: &TransactionHash) -> Self {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&prefix.to_be_bytes());
        id[8..].copy_from_slice(hash);
        Self(id)
    }

    /// Only for the id of a body of version 4. An id does not show its body's version, but a receipt does.
    pub fn get_created_ms(&self) -> u64 {
        self.get_prefix()
    }

    /// Only for the id of a body of version 1 or 2.
    pub fn get_expiry_height(&self) -> Height {
        self.get_prefix()
    }

    /// The creation time or the expiry height, for code that treats both alike.
    pub fn get_prefix(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("an id has 32 bytes"))
    }

    pub fn get_hash(&self) -> &TransactionHash {
        self.0.last_chunk().expect("an id has 32 bytes")
    }
}
