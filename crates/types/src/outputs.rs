//! A block's receipts and write set, and the result that commits to them (E13, E16, V20, V21).

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::merkle::{self, GROUP_SIZE};
use crate::{
    AccountChange, Hash, HashTag, Height, HoldChange, Receipt, Records, Salt, TransactionHash, compute_receipts_root,
    encode,
};

/// Precedes an [`OutputExtension`] of rule version 2, where version 1 has the length of the changes.
const EXTENSION_MARKER: u32 = 0xFFFF_0002;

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
    utoipa::ToSchema,
)]
pub struct ExecutionResult {
    pub state_root: Hash,
    pub receipts_root: Hash,
    pub write_set_digest: Hash,
}

/// The summary of V20.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutputSummary {
    pub salt: Salt,
    pub supply: u64,
    pub payments_after: Height,
}

impl OutputSummary {
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        borsh::from_slice(bytes).expect("any 32 bytes are a summary")
    }
}

/// The outputs that rule version 2 adds.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutputExtension {
    pub summary: OutputSummary,
    pub hold_changes: Records<HoldChange>,
}

/// Their digests are computed on construction and on decoding, never trusted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outputs {
    receipts: Records<Receipt>,
    extension: Option<OutputExtension>,
    changes: Records<AccountChange>,
    receipts_root: Hash,
    write_set_digest: Hash,
}

impl Outputs {
    /// The outputs of a block under rule version 1.
    pub fn new(receipts: Records<Receipt>, changes: Records<AccountChange>) -> Self {
        Self::with_extension(receipts, changes, None)
    }

    pub fn with_extension(
        receipts: Records<Receipt>,
        changes: Records<AccountChange>,
        extension: Option<OutputExtension>,
    ) -> Self {
        let receipts_root =
            compute_receipts_root(extension.as_ref().map(|extension| &extension.summary.salt), &receipts);
        let changes_root = merkle::commit_records(HashTag::Changes, &changes, GROUP_SIZE);
        let write_set_digest = extension.as_ref().map_or(changes_root, |OutputExtension { summary, hold_changes }| {
            let hold_changes_root = merkle::commit_records(HashTag::Changes, hold_changes, GROUP_SIZE);
            Hash::from_value(HashTag::WriteSet, &(summary, changes_root, hold_changes_root))
        });
        Self { receipts, extension, changes, receipts_root, write_set_digest }
    }

    pub fn get_receipts(&self) -> &[Receipt] {
        &self.receipts
    }

    pub fn get_changes(&self) -> &[AccountChange] {
        &self.changes
    }

    /// `None` under rule version 1.
    pub fn get_summary(&self) -> Option<&OutputSummary> {
        self.extension.as_ref().map(|extension| &extension.summary)
    }

    pub fn get_salt(&self) -> Option<&Salt> {
        self.get_summary().map(|summary| &summary.salt)
    }

    pub fn get_hold_changes(&self) -> &[HoldChange] {
        self.extension.as_ref().map_or(&[], |extension| &extension.hold_changes)
    }

    /// The block's payment bucket (V3).
    pub fn compute_payment_hashes(&self) -> Vec<TransactionHash> {
        crate::compute_payment_hashes(self.receipts.iter().filter_map(Receipt::get_consumed_payment))
    }

    pub fn build_result(&self, state_root: Hash) -> ExecutionResult {
        ExecutionResult { state_root, receipts_root: self.receipts_root, write_set_digest: self.write_set_digest }
    }

    pub fn matches_result(&self, result: &ExecutionResult) -> bool {
        self.build_result(result.state_root) == *result
    }

    /// The bytes of the encoding between the receipts and the changes, so that a writer need not copy those.
    pub fn encode_infix(&self) -> Vec<u8> {
        let changes_length = size_of_val(self.get_changes()) as u32;
        match &self.extension {
            None => encode(&changes_length),
            Some(extension) => encode(&(EXTENSION_MARKER, extension, changes_length)),
        }
    }

    /// Finds the salt in stored outputs. `read_infix` returns that many bytes from the start of the infix.
    pub fn read_salt<E>(read_infix: impl Fn(usize) -> Result<Vec<u8>, E>) -> Result<Option<Salt>, E> {
        let marker = EXTENSION_MARKER.to_le_bytes();
        if read_infix(marker.len())? != marker {
            return Ok(None);
        }
        Ok(read_infix(marker.len() + size_of::<Salt>())?.last_chunk().copied().map(Salt))
    }
}

impl BorshSerialize for Outputs {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.receipts.serialize(writer)?;
        writer.write_all(&self.encode_infix())?;
        writer.write_all(self.changes.as_bytes())
    }
}

impl BorshDeserialize for Outputs {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let receipts = Records::deserialize_reader(reader)?;
        let (extension, changes) = match u32::deserialize_reader(reader)? {
            EXTENSION_MARKER => {
                (Some(OutputExtension::deserialize_reader(reader)?), Records::deserialize_reader(reader)?)
            }
            length => (None, Records::deserialize_reader(&mut length.to_le_bytes().as_slice().chain(reader))?),
        };
        Ok(Self::with_extension(receipts, changes, extension))
    }
}
