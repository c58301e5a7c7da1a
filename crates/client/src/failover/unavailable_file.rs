//! Carries the list of unavailable nodes to the next process. It only orders nodes, so errors and lost updates are
//! ignored.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::store::{STATE_VERSION, replace_file};

/// How long a node is asked last, unless it answers earlier.
pub(super) const UNAVAILABLE_DURATION_MS: u64 = 60_000;

#[derive(Serialize, Deserialize)]
struct Document {
    version: u32,
    /// By node URL, in Unix milliseconds.
    unavailable_until_ms: BTreeMap<String, u64>,
}

pub(super) struct UnavailableFile(PathBuf);

pub(super) fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl UnavailableFile {
    pub fn new(directory: &Path) -> Self {
        Self(directory.join("nodes.json"))
    }

    pub fn read_expiries(&self) -> BTreeMap<String, u64> {
        let document = std::fs::read(&self.0).ok().and_then(|bytes| serde_json::from_slice::<Document>(&bytes).ok());
        let document = document.filter(|document| document.version == STATE_VERSION);
        let (mut expiries, now_ms) =
            (document.map(|document| document.unavailable_until_ms).unwrap_or_default(), get_time_ms());
        // The upper bound discards an entry from before the clock was set back.
        expiries.retain(|_, expiry_ms| (now_ms..=now_ms + UNAVAILABLE_DURATION_MS).contains(expiry_ms));
        expiries
    }

    pub fn write_expiry(&self, url: &str, expiry_ms: u64) {
        let mut unavailable_until_ms = self.read_expiries();
        unavailable_until_ms.insert(url.into(), expiry_ms);
        let _ = replace_file(&self.0, &Document { version: STATE_VERSION, unavailable_until_ms });
    }
}
