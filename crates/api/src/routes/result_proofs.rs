//! Proves the receipts of a binary submission in its answer, which saves a verifying client two round trips.

use std::collections::{BTreeMap, BTreeSet};

use qledger_schema::{BlockProof, MAX_PROVED_BLOCKS, Outcome, SubmissionResult, encode_proofs};
use qledger_storage::Ledger;
use qledger_types::{CertifiedHeader, Height, ReceiptMultiproof};

/// Omits a block that is pruned, unreadable or of rule version 1. The client then requests its proofs separately.
pub(super) fn prove_results(ledger: &Ledger, results: &[SubmissionResult]) -> Vec<u8> {
    let mut indexes_by_height = BTreeMap::<Height, BTreeSet<u32>>::new();
    for result in results {
        if let Outcome::Executed { height, index, .. } = Outcome::from(*result) {
            indexes_by_height.entry(height).or_default().insert(index);
        }
    }
    let blocks = indexes_by_height.into_iter().rev().take(MAX_PROVED_BLOCKS).rev();
    encode_proofs(&Vec::from_iter(blocks.filter_map(|(height, indexes)| prove_block(ledger, height, indexes))))
}

fn prove_block(ledger: &Ledger, height: Height, indexes: BTreeSet<u32>) -> Option<BlockProof> {
    let paths = indexes.into_iter().map(|index| Some((index, ledger.prove_receipt(height, index).ok()??)));
    let receipts = ReceiptMultiproof::from_paths(&paths.collect::<Option<Vec<_>>>()?)?;
    let summary = ledger.get_block_summary(height).ok()??;
    let certified = CertifiedHeader { header: summary.block.header.clone(), certificate: summary.certificate };
    Some(BlockProof { certified, receipts })
}
