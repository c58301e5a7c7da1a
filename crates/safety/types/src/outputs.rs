//! A block's receipts and write set, and the result that commits to them (E13, E16, V20, V21, V46, V47).

use std::io::{self, Read};
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::merkle::{self, GROUP_SIZE};
use crate::{
    AccountChange, Hash, HashTag, HoldChange, Receipt, ReceiptScheme, Records, Salt, Seal, SealTree, TransactionHash,
    WindowKey, encode,
};

/// Precedes an [`OutputExtension`] of rule version 2, where version 1 has the length of the changes.
const EXTENSION_MARKER: u32 = 0xFFFF_0002;
/// Precedes an [`OutputExtension`] and a [`Seal`] of rule version 4.
const SEAL_MARKER: u32 = 0xFFFF_0004;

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

/// The summary of V20, or the first 32 bytes of that of V46.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutputSummary {
    pub salt: Salt,
    pub supply: u64,
    /// `payments_after`, a height, in outputs without a [`Seal`]. `floor_ms` in those with one.
    pub window_floor: u64,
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

/// Follows from the receipts, so it takes no part in a comparison.
#[derive(Debug, Clone, Default)]
struct CachedAdditions(OnceLock<Vec<WindowKey>>);

impl PartialEq for CachedAdditions {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for CachedAdditions {}

/// Their digests are computed on construction and on decoding, never trusted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outputs {
    receipts: Records<Receipt>,
    extension: Option<OutputExtension>,
    seal: Option<Seal>,
    changes: Records<AccountChange>,
    receipts_root: Hash,
    changes_digest: Hash,
    write_set_digest: Hash,
    additions: CachedAdditions,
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
        Self::from_parts(receipts, changes, extension, None)
    }

    /// The outputs of any rule version. A `seal` needs an `extension`.
    pub fn from_parts(
        receipts: Records<Receipt>,
        changes: Records<AccountChange>,
        extension: Option<OutputExtension>,
        seal: Option<Seal>,
    ) -> Self {
        assert!(extension.is_some() || seal.is_none(), "a seal needs outputs of rule version 2");
        let receipts_root = select_scheme(extension.as_ref(), seal.as_ref()).compute_root(&receipts);
        let changes_root = merkle::commit_records(HashTag::Changes, &changes, GROUP_SIZE);
        let changes_digest = extension.as_ref().map_or(changes_root, |OutputExtension { summary, hold_changes }| {
            let hold_changes_root = merkle::commit_records(HashTag::Changes, hold_changes, GROUP_SIZE);
            Hash::from_value(HashTag::WriteSet, &(summary, changes_root, hold_changes_root))
        });
        let write_set_digest =
            seal.as_ref().map_or(changes_digest, |seal| seal.compute_write_set_digest(&changes_digest));
        let additions = CachedAdditions::default();
        Self { receipts, extension, seal, changes, receipts_root, changes_digest, write_set_digest, additions }
    }

    /// The outputs of a block under rule version 4.
    pub fn with_seal(
        receipts: Records<Receipt>,
        changes: Records<AccountChange>,
        extension: OutputExtension,
        seal: Seal,
    ) -> Self {
        Self::from_parts(receipts, changes, Some(extension), Some(seal))
    }

    /// `None` before rule version 4.
    pub fn get_seal(&self) -> Option<&Seal> {
        self.seal.as_ref()
    }

    /// Whether one write set can cover both blocks. None spans the upgrade to rule version 4 (V48).
    pub fn is_mergeable_with(&self, other: &Self) -> bool {
        self.seal.is_some() == other.seal.is_some()
    }

    /// The floor after the block. `None` before rule version 4.
    pub fn get_floor_ms(&self) -> Option<u64> {
        self.seal.as_ref().and(self.get_summary()).map(|summary| summary.window_floor)
    }

    /// `None` unless the rule version is 2 or 3.
    pub fn get_payments_after(&self) -> Option<crate::Height> {
        self.get_summary().filter(|_| self.seal.is_none()).map(|summary| summary.window_floor)
    }

    /// `changes_digest` of V47.
    pub fn get_changes_digest(&self) -> &Hash {
        &self.changes_digest
    }

    /// `None` before rule version 4.
    pub fn build_seal_tree(&self) -> Option<SealTree> {
        self.seal.clone().map(|seal| SealTree::new(seal, self.changes_digest))
    }

    /// The block's additions to the window of rule version 4, in order (V45). The first call computes them.
    pub fn get_additions(&self) -> &[WindowKey] {
        self.additions
            .0
            .get_or_init(|| crate::compute_window_keys(self.receipts.iter().filter_map(Receipt::get_order_id)))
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

    pub fn get_receipt_scheme(&self) -> ReceiptScheme {
        select_scheme(self.extension.as_ref(), self.seal.as_ref())
    }

    pub fn get_hold_changes(&self) -> &[HoldChange] {
        self.extension.as_ref().map_or(&[], |extension| &extension.hold_changes)
    }

    /// The block's payment bucket under rule versions 2 and 3 (V3).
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
        match (&self.extension, &self.seal) {
            (None, _) => encode(&changes_length),
            (Some(extension), None) => encode(&(EXTENSION_MARKER, extension, changes_length)),
            (Some(extension), Some(seal)) => encode(&(SEAL_MARKER, extension, seal, changes_length)),
        }
    }

    /// Finds the scheme in stored outputs. `read_infix` returns that many bytes from the start of the infix.
    pub fn read_receipt_scheme<E>(read_infix: impl Fn(usize) -> Result<Vec<u8>, E>) -> Result<ReceiptScheme, E> {
        let marker = read_infix(size_of::<u32>())?;
        let build_scheme = match marker.first_chunk().copied().map(u32::from_le_bytes) {
            Some(EXTENSION_MARKER) => ReceiptScheme::Salted,
            Some(SEAL_MARKER) => ReceiptScheme::Blinded,
            _ => return Ok(ReceiptScheme::Grouped),
        };
        let salt = read_infix(marker.len() + size_of::<Salt>())?.last_chunk().copied().map(Salt);
        Ok(salt.map_or(ReceiptScheme::Grouped, build_scheme))
    }
}

fn select_scheme(extension: Option<&OutputExtension>, seal: Option<&Seal>) -> ReceiptScheme {
    match (extension, seal) {
        (None, _) => ReceiptScheme::Grouped,
        (Some(extension), None) => ReceiptScheme::Salted(extension.summary.salt),
        (Some(extension), Some(_)) => ReceiptScheme::Blinded(extension.summary.salt),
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
            SEAL_MARKER => {
                let (extension, seal, changes) = BorshDeserialize::deserialize_reader(reader)?;
                return Ok(Self::with_seal(receipts, changes, extension, seal));
            }
            EXTENSION_MARKER => {
                (Some(OutputExtension::deserialize_reader(reader)?), Records::deserialize_reader(reader)?)
            }
            length => (None, Records::deserialize_reader(&mut length.to_le_bytes().as_slice().chain(reader))?),
        };
        Ok(Self::with_extension(receipts, changes, extension))
    }
}
