//! Connects each ledger of the node to its archive.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::RwLock;
use qledger_archive::{ArchivedHistory, Uploader, UploaderHandle};
use qledger_storage::Ledger;
use qledger_types::Hash;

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
        Uploader::new(&self.history, ledger, config.archive).start_thread()
    }
}
