//! The payload of a block's record, in the compact form and in the plain form of format version 1.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{
    Block, Certificate, ExecutionResult, FinalizedBlock, Hash, MemberId, Outputs, Proposal, Receipt, ReceiptScheme,
    Signed, encode,
};
use zerocopy::FromBytes;

use crate::batch_log::segment::RowReader;
use crate::batch_log::{BatchLocation, BatchLog};
use crate::codec::{self, StoredSummary};
use crate::error::Result;
use crate::log_file::{Extent, LogFile};
use crate::member_outputs::MemberOutputs;

/// A finalized block without its outputs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockSummary {
    pub block: Arc<Block>,
    pub certificate: Certificate,
    pub proposal: Option<Signed<Proposal>>,
    pub receipt_count: u32,
    pub change_count: u32,
}

impl From<&FinalizedBlock> for BlockSummary {
    fn from(finalized: &FinalizedBlock) -> Self {
        Self {
            block: Arc::clone(&finalized.block),
            certificate: finalized.certificate.clone(),
            proposal: finalized.proposal.clone(),
            receipt_count: finalized.outputs.get_receipts().len() as u32,
            change_count: finalized.outputs.get_changes().len() as u32,
        }
    }
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    pub receipts_offset: u32,
    pub receipt_count: u32,
    pub change_count: u32,
    /// The payload is the Borsh encoding of the `FinalizedBlock`. The variant of the record's key stores this.
    #[borsh(skip)]
    pub is_plain: bool,
}

/// Returns the part of the payload that precedes the encoded outputs.
pub fn encode_prefix(FinalizedBlock { block, certificate, proposal, outputs }: &FinalizedBlock) -> (Layout, Vec<u8>) {
    let compact_endorsements = codec::encode_endorsements(&certificate.endorsements);
    let endorsements = if compact_endorsements.is_some() { Vec::new() } else { certificate.endorsements.clone() };
    let mut prefix =
        encode(&(block, Certificate { endorsements, ..*certificate }, proposal, StoredSummary::from_outputs(outputs)));
    prefix.extend(compact_endorsements.unwrap_or_default());
    let layout = Layout {
        receipts_offset: prefix.len() as u32,
        receipt_count: outputs.get_receipts().len() as u32,
        change_count: outputs.get_changes().len() as u32,
        is_plain: false,
    };
    (layout, prefix)
}

/// Keeps its last encoding, so that the work is done while the block is voted on.
#[derive(Default)]
pub struct OutputEncoder {
    input: Option<(ExecutionResult, Vec<(Hash, BatchLocation)>)>,
    bytes: Vec<u8>,
}

impl OutputEncoder {
    /// The result refers to the `located` batches, so they must be durable before it is written.
    pub fn encode_outputs(
        &mut self,
        chain_id: &Hash,
        outputs: &Outputs,
        located: Vec<(Hash, BatchLocation)>,
        log: &BatchLog,
    ) -> Result<&[u8]> {
        let input = (outputs.build_result(Hash::ZERO), located);
        if self.input.as_ref() != Some(&input) {
            let mut batches = Vec::with_capacity(input.1.len());
            for (hash, location) in &input.1 {
                batches.extend(location.get_address().zip(log.read_batch(*location, hash)?.into_found()));
            }
            let sources: Vec<_> = batches.iter().map(|(address, batch)| (*address, batch.get_transactions())).collect();
            (self.input, self.bytes) = (Some(input), codec::encode_outputs(chain_id, outputs, &sources));
        }
        Ok(&self.bytes)
    }
}

pub struct BlockReader {
    pub chain_id: Hash,
    pub batch_directory: PathBuf,
}

/// The plain form stores its output summary elsewhere, and has no seal.
pub fn read_prefix(file: &LogFile, extent: Extent, layout: Layout) -> Result<(BlockSummary, StoredSummary)> {
    let Layout { receipts_offset, receipt_count, change_count, is_plain } = layout;
    let bytes = file.read_range(extent, 0..receipts_offset as usize)?;
    let decode_prefix = |mut rest: &[u8]| {
        let (block, mut certificate, proposal) = <(_, Certificate, _)>::deserialize(&mut rest).ok()?;
        let output_summary =
            if is_plain { StoredSummary::Version1 } else { BorshDeserialize::deserialize(&mut rest).ok()? };
        if !is_plain && !rest.is_empty() {
            certificate.endorsements = codec::decode_endorsements(rest)?;
        }
        Some((BlockSummary { block, certificate, proposal, receipt_count, change_count }, output_summary))
    };
    decode_prefix(&bytes).ok_or_else(|| file.build_damage_error(extent.offset))
}

pub fn read_receipt_scheme(file: &LogFile, extent: Extent, layout: Layout) -> Result<ReceiptScheme> {
    if layout.is_plain {
        let start = layout.receipts_offset as usize + layout.receipt_count as usize * size_of::<Receipt>();
        return Outputs::read_receipt_scheme(|length| file.read_range(extent, start..start + length));
    }
    Ok(read_prefix(file, extent, layout)?.1.get_receipt_scheme())
}

fn read_encoded_outputs(file: &LogFile, extent: Extent, layout: Layout) -> Result<Vec<u8>> {
    file.read_range(extent, layout.receipts_offset as usize..extent.payload_length as usize)
}

impl BlockReader {
    pub fn read_block(&self, file: &LogFile, extent: Extent, layout: Layout) -> Result<FinalizedBlock> {
        let finalized = if layout.is_plain {
            file.read_value(extent)?
        } else {
            let (BlockSummary { block, certificate, proposal, .. }, summary) = read_prefix(file, extent, layout)?;
            let bytes = read_encoded_outputs(file, extent, layout)?;
            let mut rows = RowReader::new(&self.batch_directory, true);
            let outputs =
                codec::decode_outputs(&self.chain_id, &bytes, layout.receipt_count as usize, summary, &mut rows);
            FinalizedBlock { block, certificate, proposal, outputs: Arc::new(file.map_decode_error(extent, outputs)?) }
        };
        let is_certified = finalized.outputs.matches_result(&finalized.certificate.value.result);
        is_certified.then_some(finalized).ok_or_else(|| file.build_damage_error(extent.offset))
    }

    pub fn read_receipts(
        &self,
        file: &LogFile,
        extent: Extent,
        layout: Layout,
        indexes: Range<usize>,
    ) -> Result<Vec<Receipt>> {
        let start = layout.receipts_offset as usize;
        let read_range = |range: Range<usize>| file.read_range(extent, start + range.start..start + range.end);
        if layout.is_plain {
            let bytes = read_range(indexes.start * size_of::<Receipt>()..indexes.end * size_of::<Receipt>())?;
            let receipts = <[Receipt]>::ref_from_bytes(&bytes).map_err(|_| file.build_damage_error(extent.offset))?;
            return Ok(receipts.to_vec());
        }
        let mut rows = RowReader::new(&self.batch_directory, indexes.len() == layout.receipt_count as usize);
        let decoded =
            codec::read_receipts(&self.chain_id, |range| Ok(read_range(range)?.into()), indexes, &mut rows, |_| true);
        Ok(file.map_decode_error(extent, decoded)?.receipts)
    }

    pub fn read_member_outputs(
        &self,
        file: &LogFile,
        extent: Extent,
        layout: Layout,
        member: MemberId,
    ) -> Result<MemberOutputs> {
        if layout.is_plain {
            return Ok(MemberOutputs::from_outputs(&file.read_value::<FinalizedBlock>(extent)?.outputs, member));
        }
        let (bytes, mut rows) =
            (read_encoded_outputs(file, extent, layout)?, RowReader::new(&self.batch_directory, true));
        let decoded =
            codec::decode_member_outputs(&self.chain_id, &bytes, layout.receipt_count as usize, member, &mut rows);
        file.map_decode_error(extent, decoded)
    }
}
