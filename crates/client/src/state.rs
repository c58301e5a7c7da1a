//! A verified chain that is shared with other processes through the state directory.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use qledger_types::{CertifiedHeader, Genesis, Height, TrustedHeader};

use crate::chain::VerifiedChain;
use crate::lease::Lease;
use crate::store::{
    HeadSummary, LOCK_FILE_NAME, STATE_VERSION, Store, TrustedRecord, UncomparedRecord, parse_uncompared_name,
};
use crate::{ClientError, ClientOptions, ProofError, StateLocation, VerifiedHeader};

/// How soon a running client notices a conflict that another process has saved.
const CONFLICT_SCAN_INTERVAL: Duration = Duration::from_secs(1);
const MIN_STORE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_WRITE_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_WRITE_BACKOFF: Duration = Duration::from_secs(10);
/// Bounds the requests of a survey. The highest records are kept.
const MAX_UNCOMPARED_RECORDS: usize = 16;

/// Follows a write that another writer interrupted. Without it, they can keep deleting each other's files (K2).
#[derive(Clone, Copy)]
struct WriteBackoff {
    /// It applies only while this head is stored.
    stored: Option<HeadSummary>,
    max_delay: Duration,
    end: Instant,
}

/// What this user has verified about one chain. It contacts no node.
pub struct ChainState {
    pub(crate) chain: Mutex<VerifiedChain>,
    store: Option<Store>,
    /// The head file as this process last loaded or wrote it.
    stored: Mutex<Option<HeadSummary>>,
    /// Lets concurrent calls share one write. A blocking task holds it, so it needs no expiry.
    writer: Lease,
    write_backoff: Mutex<Option<WriteBackoff>>,
    /// For one load or save of the head.
    timeout: Duration,
    /// Replaces the files of a client without a state directory.
    uncompared_records: Mutex<BTreeMap<Height, UncomparedRecord>>,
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
            writer: Lease::default(),
            write_backoff: None.into(),
            timeout: ClientOptions::default().timeout,
            uncompared_records: Mutex::default(),
            conflict: OnceLock::new(),
            next_conflict_scan: Instant::now().into(),
        };
        state.check_conflict()?;
        state.merge_with_store(false)?;
        Ok(state)
    }

    pub(crate) fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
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
        let is_durable = || Ok(self.store.is_none() || self.get_stored_height() >= height);
        self.merge_unless(is_durable, true).await
    }

    /// Whether a client has verified that the history of the stored head contains `trusted`.
    pub(crate) fn has_trusted_header(&self, trusted: TrustedHeader) -> bool {
        let record = self.store.as_ref().and_then(|store| store.read_trusted_record(trusted));
        record == Some(self.build_trusted_record(trusted)) && self.get_stored_height() >= trusted.height
    }

    pub(crate) fn save_trusted_header(&self, trusted: TrustedHeader) -> Result<(), ClientError> {
        let store = self.store.as_ref().filter(|_| !self.has_trusted_header(trusted));
        store.map_or(Ok(()), |store| store.write_trusted_record(trusted, &self.build_trusted_record(trusted)))
    }

    fn build_trusted_record(&self, trusted: TrustedHeader) -> TrustedRecord {
        TrustedRecord { version: STATE_VERSION, transition: self.chain.lock().find_transition_value(trusted.height) }
    }

    /// The former heads whose comparison is still due, by height (K3).
    pub(crate) fn load_uncompared_records(&self) -> Result<BTreeMap<Height, UncomparedRecord>, ClientError> {
        let mut records = self.uncompared_records.lock().clone();
        if let Some(store) = &self.store {
            let names = store.list_record_names()?;
            // Removing the head file abandons its history (K7).
            if store.read_summary()?.is_none() {
                store.remove_records(&names)?;
            }
            for height in names.iter().filter_map(|name| parse_uncompared_name(name)) {
                records.extend(store.read_uncompared_record(height)?.map(|record| (height, record)));
            }
        }
        while records.len() > MAX_UNCOMPARED_RECORDS
            && let Some((height, _)) = records.pop_first()
        {
            self.remove_uncompared_record(height)?;
        }
        Ok(records)
    }

    pub(crate) fn save_uncompared_record(&self, record: UncomparedRecord) -> Result<(), ClientError> {
        if let Some(store) = &self.store {
            return store.write_uncompared_record(&record);
        }
        self.uncompared_records.lock().insert(record.certified.header.height, record);
        Ok(())
    }

    pub(crate) fn remove_uncompared_record(&self, height: Height) -> Result<(), ClientError> {
        self.uncompared_records.lock().remove(&height);
        self.store.as_ref().map_or(Ok(()), |store| store.remove_uncompared_record(height))
    }

    fn get_stored_height(&self) -> Height {
        self.stored.lock().map_or(0, |stored| stored.height)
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
        let build_error =
            |reason| ClientError::State { path: self.get_directory().map(PathBuf::from).unwrap_or_default(), reason };
        let merge = async {
            while !is_done()? {
                let Some(guard) = self.writer.acquire_or_wait(Duration::MAX).await else { continue };
                let state = Arc::clone(self);
                let task = tokio::task::spawn_blocking(move || (state.merge_with_store(writes_head), drop(guard)).0);
                if task.await.map_err(|error| build_error(error.to_string()))?? {
                    break;
                }
                tokio::time::sleep(MAX_WRITE_RETRY_DELAY.mul_f64(rand::random())).await;
            }
            Ok(())
        };
        // A short timeout that suits the nodes must not fail a call whose sync is merely slow.
        let timeout = crate::deadline::limit_timeout(self.timeout).max(MIN_STORE_TIMEOUT);
        let reason = || {
            format!("no access within {timeout:?}: another process holds `{LOCK_FILE_NAME}`, or the disk is stalled")
        };
        tokio::time::timeout(timeout, merge).await.unwrap_or_else(|_| Err(build_error(reason())))
    }

    /// Returns false if another process has prevented the write.
    fn merge_with_store(&self, writes_head: bool) -> Result<bool, ClientError> {
        let Some(store) = &self.store else { return Ok(true) };
        let lock = if writes_head { store.try_shared_lock()? } else { None };
        let (mut summary, previous) = (store.read_summary()?, *self.stored.lock());
        if summary.is_some() && summary != previous {
            summary = Some(self.import_files(store, previous.map_or(0, |previous| previous.transition_count))?);
        }
        *self.stored.lock() = summary;
        if lock.is_some() { self.export_files(store, summary) } else { Ok(!writes_head) }
    }

    fn import_files(&self, store: &Store, loaded_count: u64) -> Result<HeadSummary, ClientError> {
        let (summary, head) = store.read_head()?;
        let build_error = |reason: &dyn std::fmt::Display| ClientError::State {
            path: store.directory.clone(),
            reason: format!("it is damaged: {reason}"),
        };
        let convert_error = |error| self.convert_error(error, |error| build_error(&error));
        for epoch in loaded_count + 1..=summary.transition_count {
            let transition = store.read_transition(epoch)?;
            self.chain.lock().append_verified_transition(&transition).map_err(convert_error)?;
        }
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
        Ok(summary)
    }

    fn export_files(&self, store: &Store, stored: Option<HeadSummary>) -> Result<bool, ClientError> {
        let (stored_height, stored_count) = stored.map_or((0, 0), |stored| (stored.height, stored.transition_count));
        let (head, uncompared_head, transitions, transition_count) = {
            let chain = self.chain.lock();
            let epoch = chain.get_latest_epoch();
            (
                chain.get_certified_head(),
                chain.uncompared_head.clone(),
                chain.list_transitions(stored_count, epoch),
                epoch,
            )
        };
        let Some(head) = head.filter(|head| head.header.height > stored_height) else { return Ok(true) };
        let (height, block_hash) = (head.header.height, head.certificate.value.block_hash);
        let summary = HeadSummary { version: STATE_VERSION, height, block_hash, transition_count };
        let (backoff, start) = (self.write_backoff.lock().filter(|backoff| backoff.stored == stored), Instant::now());
        if backoff.is_some_and(|backoff| start < backoff.end) {
            return Ok(false);
        }
        // The survey that compares it is still running or has failed, and this process may exit before the next one.
        if let Some(former) = uncompared_head.filter(|former| former.header.height + 1 < height)
            && store.read_uncompared_record(former.header.height)?.is_none()
        {
            store.write_uncompared_record(&UncomparedRecord::new(&former))?;
        }
        let is_written = store.replace_head(stored, &summary, &head, &transitions)?;
        if is_written {
            *self.stored.lock() = Some(summary);
        } else {
            let doubled_delay = backoff.map_or(Duration::ZERO, |backoff| backoff.max_delay * 2);
            let max_delay = doubled_delay.max(start.elapsed() * 4).min(MAX_WRITE_BACKOFF);
            let end = Instant::now() + max_delay.mul_f64(rand::random());
            *self.write_backoff.lock() = Some(WriteBackoff { stored, max_delay, end });
        }
        Ok(is_written)
    }
}
