//! Carries the unavailable and silent nodes to the next process. A lost entry only costs time, so errors are ignored.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::store::{STATE_VERSION, replace_file};

/// How long a node is asked last, unless it answers earlier.
pub(super) const UNAVAILABLE_DURATION_MS: u64 = 60_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Document {
    version: u32,
    /// By node URL, in Unix milliseconds.
    pub unavailable_until_ms: BTreeMap<String, u64>,
    #[serde(default)]
    pub silences: BTreeMap<String, Silence>,
}

/// How long a node left a read unanswered that another node answered (K4).
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Silence {
    pub duration_ms: u64,
    pub until_ms: u64,
}

pub(super) struct UnavailableFile(PathBuf);

pub(super) fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl UnavailableFile {
    pub fn new(directory: &Path) -> Self {
        Self(directory.join("nodes.json"))
    }

    pub fn read_document(&self) -> Document {
        let document = std::fs::read(&self.0).ok().and_then(|bytes| serde_json::from_slice::<Document>(&bytes).ok());
        let mut document = document.filter(|document| document.version == STATE_VERSION).unwrap_or_default();
        let now_ms = get_time_ms();
        // The upper bound discards an entry from before the clock was set back.
        let valid_ms = now_ms..=now_ms + UNAVAILABLE_DURATION_MS;
        document.unavailable_until_ms.retain(|_, expiry_ms| valid_ms.contains(expiry_ms));
        document.silences.retain(|_, silence| valid_ms.contains(&silence.until_ms));
        document
    }

    pub fn update_document(&self, update: impl FnOnce(&mut Document)) {
        let mut document = Document { version: STATE_VERSION, ..self.read_document() };
        update(&mut document);
        let _ = replace_file(&self.0, &document);
    }
}
