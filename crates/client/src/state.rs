//! A verified chain that is shared with other processes through the state directory.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use qledger_types::{CertifiedHeader, Genesis, Height};

use crate::chain::VerifiedChain;
use crate::store::{HeadSummary, STATE_VERSION, Store};
use crate::{ClientError, ProofError, StateLocation, VerifiedHeader};

/// How soon a running client notices a conflict that another process has saved.
const CONFLICT_SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// What this user has verified about one chain. It contacts no node.
pub struct ChainState {
    pub(crate) chain: Mutex<VerifiedChain>,
    store: Option<Store>,
    /// The head file as this process last loaded or wrote it.
    stored: Mutex<Option<HeadSummary>>,
    /// Lets concurrent calls share one write.
    writer: tokio::sync::Mutex<()>,
    conflict: OnceLock<ClientError>,
    next_conflict_scan: Mutex<Instant>,
}

impl ChainState {
    pub fn open(genesis: &Genesis, location: &StateLocation) -> Result<Self, ClientError> {
        let chain = VerifiedChain::new(genesis).map_err(|error| ClientError::Config(error.to_string()))?.into();
        let store = location.create_directory(genesis.compute_chain_id())?.map(|directory| Store { directory });
        let state = Self {
            chain,
            store,
            stored: None.into(),
            writer: ().into(),
            conflict: OnceLock::new(),
            next_conflict_scan: Instant::now().into(),
        };
        state.check_conflict()?;
        state.merge_with_store(false)?;
        Ok(state)
    }

    pub fn get_directory(&self) -> Option<&Path> {
        self.store.as_ref().map(|store| store.directory.as_path())
    }

    /// The highest verified header.
    pub fn get_head(&self) -> VerifiedHeader {
        self.chain.lock().get_head()
    }

    /// The verified membership of an epoch up to the head's.
    pub fn get_epoch_membership(&self, epoch: u64) -> Result<std::sync::Arc<qledger_types::Membership>, ProofError> {
        Ok(self.chain.lock().build_verifier(epoch)?.membership)
    }

    /// Checks that `certified` is in the history that leads to the head.
    pub fn confirm_header(&self, certified: &CertifiedHeader) -> Result<(), ClientError> {
        let check_header = |chain: &VerifiedChain| {
            let (height, trusted_height) = (certified.header.height, chain.get_head().height);
            if height > trusted_height {
                return Err(ProofError::AboveTrustedHeader { height, trusted_height });
            }
            let header = chain.build_verifier(certified.header.membership_epoch)?.verify_header(certified)?;
            chain.check_trust(header, certified)
        };
        let result = check_header(&self.chain.lock());
        result.map_err(|error| self.convert_error(error, ClientError::Proof))
    }

    /// Records a conflict, and passes any other error to `convert`.
    pub(crate) fn convert_error(
        &self,
        error: ProofError,
        convert: impl FnOnce(ProofError) -> ClientError,
    ) -> ClientError {
        let ProofError::Conflict(headers) = &error else { return convert(error) };
        let save_conflict = || {
            let location = match self.store.as_ref().map(|store| store.write_conflict(headers)) {
                Some(Ok(path)) => format!("in {}", path.display()),
                _ => serde_json::json!(headers).to_string(),
            };
            ClientError::Conflict(format!("{error}; both are {location}"))
        };
        self.conflict.get_or_init(save_conflict).clone()
    }

    /// Adopts what other processes have verified. Without a change it costs one short read.
    pub(crate) async fn load_head(self: &Arc<Self>) -> Result<(), ClientError> {
        if let Some(store) = &self.store {
            let is_current = || Ok::<_, ClientError>(store.read_summary()? == *self.stored.lock());
            self.merge_unless(is_current, false).await?;
        }
        self.check_conflict()
    }

    /// Makes the head durable. It writes once for each new head, however many calls rely on it.
    pub(crate) async fn save_head(self: &Arc<Self>) -> Result<(), ClientError> {
        self.save_through(self.get_head().height).await
    }

    /// Like [`Self::save_head`], but any stored head from the verified `height` on suffices.
    pub(crate) async fn save_through(self: &Arc<Self>, height: Height) -> Result<(), ClientError> {
        self.check_conflict()?;
        let is_durable = || Ok(self.store.is_none() || self.stored.lock().map_or(0, |stored| stored.height) >= height);
        self.merge_unless(is_durable, true).await
    }

    fn check_conflict(&self) -> Result<(), ClientError> {
        let now = Instant::now();
        if let Some(store) = self.store.as_ref().filter(|_| now >= *self.next_conflict_scan.lock()) {
            if let Some(path) = store.find_conflict()? {
                let message = format!("{} holds valid certificates that contradict each other", path.display());
                self.conflict.get_or_init(|| ClientError::Conflict(message));
            }
            *self.next_conflict_scan.lock() = now + CONFLICT_SCAN_INTERVAL;
        }
        self.conflict.get().cloned().map_or(Ok(()), Err)
    }

    async fn merge_unless(
        self: &Arc<Self>,
        is_done: impl Fn() -> Result<bool, ClientError>,
        writes_head: bool,
    ) -> Result<(), ClientError> {
        if is_done()? {
            return Ok(());
        }
        let _writer = self.writer.lock().await;
        if is_done()? {
            return Ok(());
        }
        let state = Arc::clone(self);
        tokio::task::spawn_blocking(move || state.merge_with_store(writes_head)).await.map_err(|error| {
            ClientError::State {
                path: self.get_directory().map(PathBuf::from).unwrap_or_default(),
                reason: error.to_string(),
            }
        })?
    }

    fn merge_with_store(&self, writes_head: bool) -> Result<(), ClientError> {
        let Some(store) = &self.store else { return Ok(()) };
        let _lock = store.acquire_lock()?;
        let (summary, previous) = (store.read_summary()?, *self.stored.lock());
        if let Some(summary) = summary.filter(|summary| Some(*summary) != previous) {
            self.import_files(store, previous.map_or(0, |previous| previous.transition_count), summary)?;
        }
        *self.stored.lock() = summary;
        if writes_head { self.export_files(store, summary) } else { Ok(()) }
    }

    fn import_files(&self, store: &Store, loaded_count: u64, summary: HeadSummary) -> Result<(), ClientError> {
        let build_error = |reason: &dyn std::fmt::Display| ClientError::State {
            path: store.directory.clone(),
            reason: format!("it is damaged: {reason}"),
        };
        let convert_error = |error| self.convert_error(error, |error| build_error(&error));
        for epoch in loaded_count + 1..=summary.transition_count {
            let transition = store.read_transition(epoch)?;
            self.chain.lock().append_verified_transition(&transition).map_err(convert_error)?;
        }
        let head = store.read_head()?;
        let verifier = self.chain.lock().build_verifier(head.header.membership_epoch).map_err(convert_error)?;
        let header = verifier.verify_header(&head).map_err(convert_error)?;
        if (header.height, header.block_hash) != (summary.height, summary.block_hash) {
            return Err(build_error(&"the summary line does not describe the header"));
        }
        let mut chain = self.chain.lock();
        if header.height >= chain.get_first_trusted_height() {
            chain.insert_certified(header, &head).map_err(convert_error)?;
        }
        chain.committed_height = chain.committed_height.max(header.height);
        Ok(())
    }

    fn export_files(&self, store: &Store, stored: Option<HeadSummary>) -> Result<(), ClientError> {
        let (stored_height, stored_count) = stored.map_or((0, 0), |stored| (stored.height, stored.transition_count));
        let (head, transitions, transition_count) = {
            let chain = self.chain.lock();
            let epoch = chain.get_latest_epoch();
            (chain.get_certified_head(), chain.list_transitions(stored_count, epoch), epoch)
        };
        let Some(head) = head.filter(|head| head.header.height > stored_height) else { return Ok(()) };
        // The head file is the commit record, so the transitions that it counts are written first.
        transitions.iter().try_for_each(|transition| store.write_transition(transition))?;
        let (height, block_hash) = (head.header.height, head.certificate.value.block_hash);
        let summary = HeadSummary { version: STATE_VERSION, height, block_hash, transition_count };
        store.write_head(&summary, &head)?;
        *self.stored.lock() = Some(summary);
        Ok(())
    }
}
