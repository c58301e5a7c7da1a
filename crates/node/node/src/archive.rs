//! Connects each ledger of the node to its archive.

use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use qledger_archive::{ArchivedHistory, Certification, Uploader, UploaderHandle};
use qledger_quorum::verify_finality;
use qledger_storage::{ArchivedBlock, Ledger};
use qledger_sync::has_former_keys;
use qledger_types::{BlockId, ChainVerifier, Genesis, Height, Incarnation};

use crate::Config;
use crate::archive_replay::ArchiveReplay;
use crate::node::Node;
use crate::state_sync::archive_watch::StoreState;

pub struct NodeArchive {
    pub history: Arc<ArchivedHistory>,
    /// The current ledger with its archived heights. Only the API reads it.
    pub view: RwLock<Option<Arc<Ledger>>>,
    /// Locked across requests to the store, so only on blocking threads.
    pub replay: Arc<Mutex<ArchiveReplay>>,
    pub state: Mutex<StoreState>,
    /// From [`ArchiveReplay::find_last_incarnation`], as of the inspection that `state` reports.
    pub last_incarnation: Mutex<Incarnation>,
    /// From [`ArchiveReplay::find_last_height`], likewise.
    pub last_height: Mutex<Height>,
}

impl NodeArchive {
    pub fn open(config: &Config, genesis: &Arc<Genesis>) -> Result<Option<Self>> {
        let Some(store) = &config.archive_store else { return Ok(None) };
        let replay = Arc::new(Mutex::new(ArchiveReplay::open(config, store, Arc::clone(genesis))?));
        let history = ArchivedHistory::open(store, genesis.compute_chain_id(), &config.data_dir)?;
        Ok(Some(Self {
            history,
            replay,
            view: RwLock::default(),
            state: Mutex::default(),
            last_incarnation: Mutex::default(),
            last_height: Mutex::default(),
        }))
    }

    pub fn attach_ledger(&self, ledger: &Arc<Ledger>, node: &Arc<Node>) -> Result<UploaderHandle> {
        *self.view.write() = Some(ledger.attach_archive(self.history.clone()));
        ledger.adopt_archive_start()?;
        let weak_node = Arc::downgrade(node);
        let check = Box::new(move |ledger: &Ledger, block: &ArchivedBlock| {
            certify_block(
                ledger,
                block,
                weak_node.upgrade().map_or(Height::MAX, |node| node.get_restart_height(ledger)),
            )
        });
        Uploader::new(&self.history, ledger, node.config.archive, check).start_thread()
    }
}

/// A discarded branch has valid certificates too: of an earlier incarnation, at any height.
fn certify_block(ledger: &Ledger, block: &ArchivedBlock, restart_height: Height) -> Result<Certification> {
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
    let block_id = BlockId { height: header.height, value: block.finalized.certificate.value };
    Ok(match if is_valid { ledger.contains_block(block_id) } else { Some(false) } {
        Some(false) => Certification::Invalid,
        Some(true) => Certification::Proved,
        None if header.height < restart_height || header.incarnation < current.get_incarnation() => {
            Certification::Ambiguous
        }
        None if has_former_keys(&membership, current) => Certification::Ambiguous,
        None => Certification::Conclusive,
    })
}
