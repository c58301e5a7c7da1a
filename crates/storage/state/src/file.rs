//! A file that appears under its name only once it is complete and durable.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::StateError;

/// Removed on drop unless it was published.
pub(crate) struct TemporaryFile {
    pub file: File,
    pub path: PathBuf,
    final_path: PathBuf,
}

impl TemporaryFile {
    pub fn create(final_path: &Path) -> Result<Self, StateError> {
        let path = final_path.with_added_extension("tmp");
        let file = File::create(&path).map_err(StateError::wrap_io(&path))?;
        Ok(Self { file, path, final_path: final_path.to_owned() })
    }

    pub fn publish_file(self) -> Result<(), StateError> {
        self.file.sync_all().map_err(StateError::wrap_io(&self.path))?;
        qledger_files::rename_durably(&self.path, &self.final_path).map_err(StateError::wrap_io(&self.final_path))
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        // Fails harmlessly after the rename.
        let _ = fs::remove_file(&self.path);
    }
}
