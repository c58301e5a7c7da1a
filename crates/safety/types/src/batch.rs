//! Batches: the signed, hash-chained links of a validator's lane.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::transaction_list::{read_list, write_list};
use crate::{Domain, Hash, HashTag, PublicKey, Records, SecretKey, Signable, Signed, Transaction, ValidatorId};

pub const MAX_BATCH_TRANSACTIONS: usize = 4096;

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct LaneTip {
    pub sequence: u64,
    pub hash: Hash,
}

impl LaneTip {
    /// The tip of a lane without batches.
    pub const EMPTY: Self = Self { sequence: 0, hash: Hash::ZERO };
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    pub lane: ValidatorId,
    /// The parent's sequence number plus one.
    pub sequence: u64,
    pub parent: Hash,
    /// Named here so that the signature can be checked without the registry.
    pub signer: PublicKey,
    pub transaction_count: u32,
    pub payload_hash: Hash,
}

impl Signable for BatchHeader {
    const DOMAIN: Domain = Domain::Batch;
}

impl BatchHeader {
    pub fn get_parent_tip(&self) -> LaneTip {
        LaneTip { sequence: self.sequence.saturating_sub(1), hash: self.parent }
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashTag::Batch, self)
    }
}

/// Decoding checks that the header describes the transactions. It checks no signature.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct Batch {
    header: Signed<BatchHeader>,
    #[borsh(serialize_with = "write_list")]
    transactions: Records<Transaction>,
}

fn hash_payload(transactions: &[Transaction]) -> Hash {
    Hash::from_parts(HashTag::BatchPayload, &[zerocopy::IntoBytes::as_bytes(transactions)])
}

impl Batch {
    pub fn seal(
        chain_id: &Hash,
        key: &SecretKey,
        lane: ValidatorId,
        parent: LaneTip,
        transactions: Records<Transaction>,
    ) -> Self {
        Self::try_seal(chain_id, key, lane, parent, transactions).expect("a key in memory always signs")
    }

    pub fn try_seal(
        chain_id: &Hash,
        key: &dyn crate::SigningKey,
        lane: ValidatorId,
        parent: LaneTip,
        transactions: Records<Transaction>,
    ) -> Result<Self, crate::KeyError> {
        assert!((1..=MAX_BATCH_TRANSACTIONS).contains(&transactions.len()), "batch of {transactions:?}");
        let header = BatchHeader {
            lane,
            sequence: parent.sequence + 1,
            parent: parent.hash,
            signer: key.get_public_key(),
            transaction_count: transactions.len() as u32,
            payload_hash: hash_payload(&transactions),
        };
        Ok(Self { header: header.try_sign(chain_id, key)?, transactions })
    }

    /// Checks that `header` describes `transactions`.
    pub fn from_parts(header: Signed<BatchHeader>, transactions: Records<Transaction>) -> io::Result<Self> {
        let count = transactions.len();
        if !(1..=MAX_BATCH_TRANSACTIONS).contains(&count) {
            let message = format!("batch holds {count} transactions, expected 1 to {MAX_BATCH_TRANSACTIONS}");
            return Err(io::Error::other(message));
        }
        if header.transaction_count as usize != count || header.payload_hash != hash_payload(&transactions) {
            return Err(io::Error::other("batch transactions do not match transaction_count and payload_hash"));
        }
        Ok(Self { header, transactions })
    }

    pub fn get_header(&self) -> &Signed<BatchHeader> {
        &self.header
    }

    pub fn get_transactions(&self) -> &[Transaction] {
        &self.transactions
    }

    pub fn compute_hash(&self) -> Hash {
        self.header.compute_hash()
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_parts(Signed::deserialize_reader(reader)?, read_list(reader)?)
    }
}
