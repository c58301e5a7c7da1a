//! Connects each ledger of the node to its archive.

use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::RwLock;
use qledger_archive::{ArchivedHistory, Certification, Uploader, UploaderHandle};
use qledger_quorum::verify_finality;
use qledger_storage::{ArchivedBlock, Ledger};
use qledger_sync::has_former_keys;
use qledger_types::{ChainVerifier, Hash, Height};

use crate::Config;

pub struct NodeArchive {
    pub history: Arc<ArchivedHistory>,
    /// The current ledger with its archived heights. Only the API reads it.
    pub view: RwLock<Option<Arc<Ledger>>>,
}

impl NodeArchive {
    pub fn open(config: &Config, chain_id: Hash) -> Result<Option<Self>> {
        let Some(store) = &config.archive_store else { return Ok(None) };
        Ok(Some(Self { history: ArchivedHistory::open(store, chain_id, &config.data_dir)?, view: RwLock::default() }))
    }

    pub fn attach_ledger(&self, ledger: &Arc<Ledger>, config: &Config) -> Result<UploaderHandle> {
        *self.view.write() = Some(ledger.attach_archive(self.history.clone()));
        ledger.adopt_archive_start()?;
        let fork_height = config.replica.resolved_fork_height;
        let check = Box::new(move |ledger: &Ledger, block: &ArchivedBlock| certify_block(ledger, block, fork_height));
        Uploader::new(&self.history, ledger, config.archive, check).start_thread()
    }
}

/// The abandoned branch of a fork has valid certificates up to `fork_height`.
fn certify_block(ledger: &Ledger, block: &ArchivedBlock, fork_height: Height) -> Result<Certification> {
    let (header, verifier) = (&block.finalized.block.header, ChainVerifier(ledger.get_chain_id()));
    let (current, epoch) = (&ledger.get_head().tip.registry.membership, header.membership_epoch);
    if epoch > current.epoch {
        return Ok(Certification::Invalid);
    }
    let membership =
        ledger.read_membership(epoch)?.with_context(|| format!("the transition to epoch {epoch} is missing"))?;
    let mut batch_headers = block.batches.iter().map(|batch| batch.get_header());
    let is_valid = verify_finality(&membership, &verifier, header, &block.finalized.certificate).is_ok()
        && batch_headers.all(|header| header.is_signed_by(&header.signer, &verifier));
    Ok(match is_valid {
        false => Certification::Invalid,
        true if header.height <= fork_height => Certification::Ambiguous,
        true if has_former_keys(&membership, current) => Certification::FormerKeys,
        true => Certification::Conclusive,
    })
}
