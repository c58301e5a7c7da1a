//! The operator's storage settings.

use serde::{Deserialize, Serialize};

use crate::error::{Result, StorageError};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageSettings {
    /// Keep at least this many recent heights and delete older history. By default nothing is deleted.
    pub retain_heights: Option<u64>,
    /// Memory for recent blocks. The newest block is cached whatever its size.
    pub block_cache_bytes: u64,
    /// Memory for unfinalized batches. The rest of a backlog is read from disk.
    pub batch_cache_bytes: u64,
    /// Threads that update the certified state and verify files at start.
    #[serde(skip)]
    pub state_thread_count: usize,
    /// If this is a validator's key, the ledger prepares its executors' import while it replays blocks at start.
    #[serde(skip)]
    pub node_key: Option<qledger_types::PublicKey>,
    /// Scales the time and the heights between checkpoints (`spec/storage.md`).
    pub checkpoint_interval: u64,
    /// The size at which the batch log starts a new file.
    pub batch_segment_bytes: u64,
    /// The highest read rate of the background scrub.
    pub scrub_bytes_per_second: u64,
    /// The delay before each pass of the scrub. Only tests change it.
    #[serde(skip)]
    pub scrub_interval_ms: u64,
}

impl Default for StorageSettings {
    fn default() -> Self {
        Self {
            retain_heights: None,
            block_cache_bytes: 128 << 20,
            batch_cache_bytes: 192 << 20,
            state_thread_count: std::thread::available_parallelism().map_or(1, |count| count.get().min(4)),
            node_key: None,
            checkpoint_interval: 64,
            batch_segment_bytes: 64 << 20,
            scrub_bytes_per_second: 24_000_000,
            scrub_interval_ms: 10_000,
        }
    }
}

impl StorageSettings {
    pub fn validate_values(&self) -> Result<()> {
        let values = [
            ("retain_heights", self.retain_heights.unwrap_or(1)),
            ("checkpoint_interval", self.checkpoint_interval),
            ("batch_segment_bytes", self.batch_segment_bytes),
            ("scrub_bytes_per_second", self.scrub_bytes_per_second),
        ];
        match values.into_iter().find(|(_, value)| *value == 0) {
            Some((name, _)) => Err(StorageError::InvalidInput(format!("storage.{name} is 0, expected at least 1"))),
            None => Ok(()),
        }
    }
}
