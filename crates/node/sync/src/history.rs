//! Ledger reads that identify its history. Each may read the disk, and returns `None` for what is not stored.

use qledger_storage::{Ledger, Result};
use qledger_types::{CertifiedHeader, Hash, Height, Membership};

use crate::protocol::HistoryDigest;

pub fn read_header(ledger: &Ledger, height: Height) -> Result<Option<CertifiedHeader>> {
    let head = ledger.get_head();
    if head.tip.height == height {
        return Ok(head.certified.clone());
    }
    let summary = match ledger.get_block_summary(height) {
        // A start must not depend on it, because backfill replaces an unreadable block only after the start.
        Err(qledger_storage::StorageError::BlockUnavailable { .. }) => None,
        result => result?,
    };
    Ok(summary
        .map(|summary| CertifiedHeader { header: summary.block.header.clone(), certificate: summary.certificate }))
}

/// The chain id at height 0.
pub fn read_block_hash(ledger: &Ledger, height: Height) -> Result<Option<Hash>> {
    if height == 0 {
        return Ok(Some(ledger.get_chain_id()));
    }
    Ok(read_header(ledger, height)?.map(|certified| certified.header.compute_hash()))
}

/// The hash of the block that committed to the membership of `epoch`.
pub fn read_epoch_hash(ledger: &Ledger, epoch: u64) -> Result<Option<Hash>> {
    let Some(previous_epoch) = epoch.checked_sub(1) else { return Ok(Some(ledger.get_chain_id())) };
    Ok(ledger.list_transitions(previous_epoch, 1)?.pop().map(|transition| transition.certified.header.compute_hash()))
}

pub fn read_membership(ledger: &Ledger, epoch: u64) -> Result<Option<Membership>> {
    let Some(previous_epoch) = epoch.checked_sub(1) else { return Ok(Some(ledger.get_genesis().build_membership())) };
    Ok(ledger.list_transitions(previous_epoch, 1)?.pop().map(|transition| transition.membership))
}

pub fn build_digest(ledger: &Ledger, max_height: Height, max_epoch: u64) -> Result<Option<HistoryDigest>> {
    let tip = &ledger.get_head().tip;
    let (height, epoch) = (tip.height.min(max_height), tip.registry.membership.epoch.min(max_epoch));
    let block_hash = read_block_hash(ledger, height)?;
    Ok(read_epoch_hash(ledger, epoch)?.map(|epoch_hash| HistoryDigest { height, block_hash, epoch, epoch_hash }))
}
