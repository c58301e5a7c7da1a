//! A verified chain that is shared with other processes through the state directory.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use qledger_types::{AncestryProof, CertifiedHeader, Genesis, Hash, Height, MembershipTransition, TrustedHeader};

use crate::ancestry::Proofs;
use crate::chain::{Link, VerifiedChain};
use crate::lease::Lease;
use crate::store::{HeadSummary, STATE_VERSION, Store, TrustedRecord};
use crate::{ClientError, ClientOptions, ProofError, StateLocation, VerifiedHeader};

/// How soon a running client notices a conflict that another process has saved.
const CONFLICT_SCAN_INTERVAL: Duration = Duration::from_secs(1);
const MIN_STORE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_WRITE_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_WRITE_BACKOFF: Duration = Duration::from_secs(10);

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
    conflict: OnceLock<ClientError>,
    next_conflict_scan: Mutex<Instant>,
}

impl ChainState {
    pub fn open(genesis: &Genesis, location: &StateLocation) -> Result<Self, ClientError> {
        let state = Self::new(genesis, location)?;
        state.check_conflict()?;
        state.merge_with_store(false, &[]).map(|_| state)
    }

    pub(crate) fn open_despite_conflicts(genesis: &Genesis, location: &StateLocation) -> Result<Self, ClientError> {
        let state = Self::new(genesis, location)?;
        state.merge_with_store(false, &[]).map(|_| state)
    }

    /// Makes the last of `transitions`, which the caller has verified from the genesis, the stored head.
    pub(crate) fn store_transitions(&self, transitions: &[MembershipTransition]) -> Result<(), ClientError> {
        transitions
            .iter()
            .try_for_each(|transition| self.chain.lock().append_verified_transition(transition, Link::Stored))?;
        let path = self.get_directory().map(PathBuf::from).unwrap_or_default();
        let build_error = || ClientError::State { path, reason: "another process writes it; try again".into() };
        self.merge_with_store(true, &[])?.then_some(()).ok_or_else(build_error)
    }

    /// Saves the head and the first block of the restart that discards it as a conflict, which stops every process.
    pub(crate) fn record_discard(&self, head: &CertifiedHeader, first_block: &CertifiedHeader) -> ClientError {
        let save_discard = || {
            // Without the file, the next process finds the restart again.
            let _ = self.store.as_ref().map(|store| store.write_conflict(&[head.clone(), first_block.clone()]));
            crate::restart::build_discard_error(head, first_block)
        };
        self.conflict.get_or_init(save_discard).clone()
    }

    fn new(genesis: &Genesis, location: &StateLocation) -> Result<Self, ClientError> {
        let chain = VerifiedChain::new(genesis).map_err(|error| ClientError::Config(error.to_string()))?.into();
        let store = location.create_directory(genesis.compute_chain_id())?.map(|directory| Store { directory });
        Ok(Self {
            chain,
            store,
            stored: None.into(),
            writer: Lease::default(),
            write_backoff: None.into(),
            timeout: ClientOptions::default().timeout,
            conflict: OnceLock::new(),
            next_conflict_scan: Instant::now().into(),
        })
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

    /// Checks `certified` against the head without a node. Unless it is adjacent, that shows only that keys which are
    /// not retired have certified it, and that no known restart follows it.
    pub fn confirm_header(&self, certified: &CertifiedHeader) -> Result<(), ClientError> {
        self.check_header(certified, None)
    }

    /// Fails if a known restart follows `certified`, unless its manifest or a hash links `certified` to the head.
    pub fn check_kept(&self, certified: &CertifiedHeader) -> Result<(), ProofError> {
        self.chain.lock().check_kept(certified, true)
    }

    /// With `proofs`, a header that is in the head's accumulator must be proved.
    pub(crate) fn check_header(&self, certified: &CertifiedHeader, proofs: Option<&Proofs>) -> Result<(), ClientError> {
        let check_header = |chain: &mut VerifiedChain| {
            chain.check_kept(certified, false)?;
            let (height, trusted_height) = (certified.header.height, chain.get_head().height);
            if height > trusted_height {
                return Err(ProofError::AboveTrustedHeader { height, trusted_height });
            }
            let header = chain.build_verifier(certified.header.membership_epoch)?.verify_header(certified)?;
            match chain.check_ancestor(header, certified, proofs.unwrap_or_default()) {
                Err(ProofError::Unproved(_)) if proofs.is_none() && height >= chain.get_first_trusted_height() => {}
                Ok(()) if chain.get_head().commits_to(height) => return Ok(()),
                result => result?,
            }
            chain.check_kept(certified, true)
        };
        let result = check_header(&mut self.chain.lock());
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

    /// Adopts the stored head. It fails with [`ProofError::Unproved`] if that needs a proof besides `proofs`.
    pub(crate) async fn load_head(self: &Arc<Self>, proofs: Vec<Arc<AncestryProof>>) -> Result<(), ClientError> {
        if let Some(store) = &self.store {
            let is_current = || Ok::<_, ClientError>(store.read_summary()? == *self.stored.lock());
            self.merge_unless(is_current, false, proofs).await?;
        }
        self.check_conflict()
    }

    /// Stores the head, unless the stored one has reached `height`. It adopts that one first, like [`Self::load_head`].
    pub(crate) async fn save_through(
        self: &Arc<Self>,
        height: Height,
        proofs: Vec<Arc<AncestryProof>>,
    ) -> Result<(), ClientError> {
        self.check_conflict()?;
        let is_durable = || Ok(self.store.is_none() || self.get_stored_height() >= height);
        self.merge_unless(is_durable, true, proofs).await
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
        let lineage = self.stored.lock().and_then(|stored| stored.lineage);
        TrustedRecord {
            version: STATE_VERSION,
            transition: self.chain.lock().find_transition_value(trusted.height),
            lineage,
        }
    }

    fn get_stored_height(&self) -> Height {
        self.stored.lock().map_or(0, |stored| stored.height)
    }

    fn check_conflict(&self) -> Result<(), ClientError> {
        let now = Instant::now();
        if let Some(store) = self.store.as_ref().filter(|_| now >= *self.next_conflict_scan.lock()) {
            if let Some(path) = store.find_conflict()? {
                let message = format!("{} holds valid certificates that contradict each other", path.display());
                self.conflict
                    .get_or_init(|| crate::restart::read_discard(&path).unwrap_or(ClientError::Conflict(message)));
            }
            *self.next_conflict_scan.lock() = now + CONFLICT_SCAN_INTERVAL;
        }
        self.conflict.get().cloned().map_or(Ok(()), Err)
    }

    async fn merge_unless(
        self: &Arc<Self>,
        is_done: impl Fn() -> Result<bool, ClientError>,
        writes_head: bool,
        proofs: Vec<Arc<AncestryProof>>,
    ) -> Result<(), ClientError> {
        if is_done()? {
            return Ok(());
        }
        let build_error =
            |reason| ClientError::State { path: self.get_directory().map(PathBuf::from).unwrap_or_default(), reason };
        let merge = async {
            while !is_done()? {
                let Some(guard) = self.writer.acquire_or_wait(Duration::MAX).await else { continue };
                let (state, proofs) = (Arc::clone(self), proofs.clone());
                let task =
                    tokio::task::spawn_blocking(move || (state.merge_with_store(writes_head, &proofs), drop(guard)).0);
                if task.await.map_err(|error| build_error(error.to_string()))?? {
                    break;
                }
                tokio::time::sleep(MAX_WRITE_RETRY_DELAY.mul_f64(rand::random())).await;
            }
            Ok(())
        };
        // A short timeout that suits the nodes must not fail a call whose sync is merely slow.
        let timeout = crate::deadline::limit_timeout(self.timeout).max(MIN_STORE_TIMEOUT);
        let reason = || format!("no access within {timeout:?}: the disk is stalled, or other writers keep intervening");
        tokio::time::timeout(timeout, merge).await.unwrap_or_else(|_| Err(build_error(reason())))
    }

    /// Returns false if another process has prevented the write.
    fn merge_with_store(&self, writes_head: bool, proofs: &Proofs) -> Result<bool, ClientError> {
        let Some(store) = &self.store else { return Ok(true) };
        let (mut summary, previous) = (store.read_summary()?, *self.stored.lock());
        if summary.is_some() && summary != previous {
            summary = Some(self.import_files(store, previous, proofs)?);
        }
        *self.stored.lock() = summary;
        if writes_head { self.export_files(store, summary) } else { Ok(true) }
    }

    fn import_files(
        &self,
        store: &Store,
        previous: Option<HeadSummary>,
        proofs: &Proofs,
    ) -> Result<HeadSummary, ClientError> {
        let (summary, head) = store.read_head()?;
        let build_error = |reason: &dyn std::fmt::Display| ClientError::State {
            path: store.directory.clone(),
            reason: format!("it is damaged: {reason}"),
        };
        let loaded_count = previous.map_or(0, |previous| previous.transition_count);
        let transitions = (loaded_count + 1..=summary.transition_count).map(|epoch| store.read_transition(epoch));
        let transitions = transitions.collect::<Result<Vec<_>, _>>()?;
        if (head.header.height, head.certificate.value.block_hash) != (summary.height, summary.block_hash) {
            return Err(build_error(&"the summary line does not describe the header"));
        }
        // Every writer of a lineage has proved that its head descends from the stored one.
        let same_lineage =
            previous.filter(|previous| previous.lineage == summary.lineage && previous.height <= summary.height);
        let result = self.chain.lock().import_head(
            &transitions,
            &head,
            same_lineage.map_or(0, |previous| previous.height),
            proofs,
        );
        result.map(|()| summary).map_err(|error| {
            self.convert_error(error, |error| match error {
                ProofError::Unproved(_) => error.into(),
                error => build_error(&error),
            })
        })
    }

    fn export_files(&self, store: &Store, stored: Option<HeadSummary>) -> Result<bool, ClientError> {
        let (stored_height, stored_count) = stored.map_or((0, 0), |stored| (stored.height, stored.transition_count));
        let (head, transitions, transition_count) = {
            let mut chain = self.chain.lock();
            // Other processes rely on a stored head.
            chain.is_head_provisional &= chain.get_head().height == 0;
            let epoch = chain.get_latest_epoch();
            (chain.get_certified_head(), chain.list_transitions(stored_count, epoch), epoch)
        };
        let Some(head) = head.filter(|head| head.header.height > stored_height) else { return Ok(true) };
        let (height, block_hash) = (head.header.height, head.certificate.value.block_hash);
        let lineage = stored.map_or_else(|| Some(Hash(rand::random())), |stored| stored.lineage);
        let summary = HeadSummary { version: STATE_VERSION, height, block_hash, transition_count, lineage };
        let (backoff, start) = (self.write_backoff.lock().filter(|backoff| backoff.stored == stored), Instant::now());
        if backoff.is_some_and(|backoff| start < backoff.end) {
            return Ok(false);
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
