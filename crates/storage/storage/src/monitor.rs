//! Events, failures and damage reports, shared by the storage threads.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use qledger_types::Height;

use crate::error::{Result, StorageError};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum StorageEvent {
    BatchesSynced {
        ordinal: u64,
    },
    /// The block is durable, applied and published.
    Committed {
        height: Height,
    },
    /// Sent at most once. The node must stop signing.
    Failed(StorageError),
}

pub type EventHandler = Arc<dyn Fn(StorageEvent) + Send + Sync>;

/// The result of reading a record.
pub enum ReadOutcome<T> {
    Found(T),
    /// The stored bytes are proved wrong or missing, so the record may be deleted.
    Absent,
    /// The record may be intact, so it must stay until it has a verified replacement.
    Unreadable(StorageError),
}

impl<T> ReadOutcome<T> {
    pub fn into_found(self) -> Option<T> {
        if let Self::Found(value) = self { Some(value) } else { None }
    }
}

/// They outlive each ledger, because damage can end one.
#[derive(Debug, Default)]
pub struct Counters {
    pub damage_count: AtomicU64,
    pub scrubbed_bytes: AtomicU64,
}

impl Counters {
    pub fn report_damage(&self, error: &dyn std::fmt::Display) {
        self.damage_count.fetch_add(1, Ordering::Relaxed);
        tracing::warn!(%error, "dropping damaged data");
    }

    pub fn report_repair(&self, path: &Path) {
        self.damage_count.fetch_add(1, Ordering::Relaxed);
        tracing::warn!(path = %path.display(), "repaired a damaged file");
    }
}

pub struct Monitor {
    on_event: EventHandler,
    failure: OnceLock<StorageError>,
    pub counters: Arc<Counters>,
    /// By path without extension, and offset.
    damaged_headers: Mutex<BTreeSet<(PathBuf, u64)>>,
    is_stopping: AtomicBool,
    /// Held shared by each write on a caller's thread.
    write_gate: RwLock<()>,
}

impl Monitor {
    pub fn new(on_event: EventHandler, counters: Arc<Counters>) -> Arc<Self> {
        Arc::new(Self {
            on_event,
            failure: OnceLock::new(),
            counters,
            damaged_headers: Mutex::default(),
            is_stopping: false.into(),
            write_gate: RwLock::default(),
        })
    }

    /// Does nothing after a failure, because a sync that succeeds after a failed one proves nothing.
    pub fn emit_event(&self, event: StorageEvent) {
        if self.failure.get().is_none() {
            (self.on_event)(event);
        }
    }

    pub fn report_failure(&self, error: StorageError) {
        self.is_stopping.store(true, Ordering::Relaxed);
        if self.failure.set(error.clone()).is_ok() {
            tracing::error!(%error, "storage failed");
            (self.on_event)(StorageEvent::Failed(error));
        }
    }

    /// Makes a write error or a history mismatch on a caller's thread as fatal as one on a storage thread.
    pub fn escalate_write_error<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error @ (StorageError::Write { .. } | StorageError::HistoryMismatch { .. })) = &result {
            self.report_failure(error.clone());
        }
        result
    }

    pub fn check_failure(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub fn build_stop_error(&self) -> StorageError {
        StorageError::Stopped(self.failure.get().map_or("the ledger is closed".into(), ToString::to_string))
    }

    /// Fails once the ledger has stopped: a caller can outlive it, and the next ledger owns the files.
    pub fn begin_write(&self) -> Result<RwLockReadGuard<'_, ()>> {
        let guard = self.write_gate.read_recursive();
        self.check_failure()?;
        if self.is_stopping() { Err(self.build_stop_error()) } else { Ok(guard) }
    }

    /// Waits for the writes that have begun, and refuses later ones.
    pub fn stop_writes(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        drop(self.write_gate.write());
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    pub fn report_damage(&self, error: &dyn std::fmt::Display) {
        self.counters.report_damage(error);
    }

    /// Reports each header once, because it stays in its log after its record is replaced.
    pub fn report_damaged_header(&self, path: &Path, offset: u64) {
        if self.damaged_headers.lock().insert((path.with_extension(""), offset)) {
            self.report_damage(&StorageError::Damaged { path: path.into(), offset });
        }
    }

    /// Reports damage and maps it to `None`.
    pub fn filter_damage<T>(&self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error @ (StorageError::Damaged { .. } | StorageError::StateDamaged(_))) => {
                self.report_damage(&error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Reports damage. The caller reports an unreadable record, because it reads that repeatedly.
    pub fn classify_read<T>(&self, result: Result<T>) -> Result<ReadOutcome<T>> {
        match self.filter_damage(result) {
            Err(error @ StorageError::Unreadable { .. }) => Ok(ReadOutcome::Unreadable(error)),
            result => Ok(result?.map_or(ReadOutcome::Absent, ReadOutcome::Found)),
        }
    }

    /// Counts as damage, because the disk needs the operator's attention either way.
    pub fn report_unreadable(&self, error: &StorageError) {
        self.counters.damage_count.fetch_add(1, Ordering::Relaxed);
        tracing::warn!(%error, "data is unavailable until it is read or fetched again");
    }

    /// Any error of `task` is fatal.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        task: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<JoinHandle<()>> {
        let monitor = Arc::clone(self);
        thread::Builder::new()
            .name(name.into())
            .spawn(move || task().unwrap_or_else(|error| monitor.report_failure(error)))
            .map_err(|error| StorageError::Stopped(format!("cannot start thread {name}: {error}")))
    }
}

/// Propagates the thread's panic.
pub fn join_scoped<T>(handle: thread::ScopedJoinHandle<'_, T>) -> T {
    handle.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
