//! One height with its batches, in a form that depends on no file.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{
    Batch, BatchHeader, Block, Certificate, CertifiedHeader, FinalizedBlock, Hash, Proposal, Signed, Transaction,
    encode,
};

use super::{
    BatchAddress, DecodeError, DecodeResult, StoredSummary, TransactionSource, decode_outputs, decode_transactions,
    encode_outputs, encode_transactions,
};

const PACKED_BLOCK_VERSION: u8 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
struct PackedBlock {
    block: Arc<Block>,
    certificate: Certificate,
    proposal: Option<Signed<Proposal>>,
    summary: StoredSummary,
    receipt_count: u32,
    outputs: Vec<u8>,
    batches: Vec<(Signed<BatchHeader>, Vec<u8>)>,
}

/// The first word of an address is the batch's index.
impl TransactionSource for &[Arc<Batch>] {
    fn read_rows(
        &mut self,
        address: BatchAddress,
        rows: Range<usize>,
        output: &mut Vec<Transaction>,
    ) -> DecodeResult<()> {
        let transactions = self.get(address[0] as usize).and_then(|batch| batch.get_transactions().get(rows));
        transactions.map(|transactions| output.extend_from_slice(transactions)).ok_or(DecodeError::Malformed)
    }
}

pub fn pack_block(chain_id: &Hash, finalized: &FinalizedBlock, batches: &[Arc<Batch>]) -> Vec<u8> {
    let FinalizedBlock { block, certificate, proposal, outputs } = finalized.clone();
    let sources: Vec<_> = (0..).zip(batches).map(|(index, batch)| ([index, 0, 0], batch.get_transactions())).collect();
    let packed = PackedBlock {
        block,
        certificate,
        proposal,
        summary: StoredSummary::from_outputs(&outputs),
        receipt_count: outputs.get_receipts().len() as u32,
        outputs: encode_outputs(chain_id, &outputs, &sources),
        batches: batches
            .iter()
            .map(|batch| (batch.get_header().clone(), encode_transactions(batch.get_transactions())))
            .collect(),
    };
    encode(&(PACKED_BLOCK_VERSION, packed))
}

fn decode_packed(bytes: &[u8]) -> Option<PackedBlock> {
    borsh::from_slice(bytes.strip_prefix(&[PACKED_BLOCK_VERSION])?).ok()
}

/// Decodes only the start of `bytes`. Verifies nothing.
pub fn read_packed_header(bytes: &[u8]) -> Option<CertifiedHeader> {
    let (block, certificate) = <(Block, _)>::deserialize(&mut bytes.strip_prefix(&[PACKED_BLOCK_VERSION])?).ok()?;
    Some(CertifiedHeader { header: block.header, certificate })
}

/// Whether the block has batches that `bytes` lack. Verifies nothing.
pub fn is_packed_without_batches(bytes: &[u8]) -> bool {
    decode_packed(bytes).is_none_or(|packed| packed.batches.len() < packed.block.body.cut.len())
}

/// Returns `None` unless each batch matches its header and the outputs match the certificate's result. The caller
/// checks the block, the signatures, and that the batches are those of the block's cut.
pub fn unpack_block(chain_id: &Hash, bytes: &[u8]) -> Option<(FinalizedBlock, Vec<Arc<Batch>>)> {
    let PackedBlock { block, certificate, proposal, summary, receipt_count, outputs, batches } = decode_packed(bytes)?;
    let decode_batch = |(header, rows): (Signed<BatchHeader>, Vec<u8>)| {
        let transactions = decode_transactions(&rows, header.transaction_count as usize).ok()?;
        Batch::from_parts(header, transactions).ok().map(Arc::new)
    };
    let batches: Vec<_> = batches.into_iter().map(decode_batch).collect::<Option<_>>()?;
    let outputs =
        Arc::new(decode_outputs(chain_id, &outputs, receipt_count as usize, summary, &mut batches.as_slice()).ok()?);
    outputs
        .matches_result(&certificate.value.result)
        .then_some((FinalizedBlock { block, certificate, proposal, outputs }, batches))
}
