//! Writes the checkpoint of height 0 in constant memory.

use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, HashTag};
use zerocopy::IntoBytes;

use crate::accumulator::Accumulator;
use crate::file::TemporaryFile;
use crate::layout::HEADER_BYTES;
use crate::{Layout, StateError, StateSummary};

pub struct GenesisWriter {
    output: TemporaryFile,
    accounts: Accumulator<Account, GROUP_SIZE>,
}

impl GenesisWriter {
    /// The file appears at `path` only when [`Self::finish_file`] succeeds.
    pub fn create(path: &Path) -> Result<Self, StateError> {
        let mut output = TemporaryFile::create(path)?;
        output.file.write_all(&[0; HEADER_BYTES]).map_err(StateError::wrap_io(&output.path))?;
        Ok(Self { output, accounts: Accumulator::default() })
    }

    /// Each call is one write, so pass thousands of accounts at a time.
    pub fn append_accounts(&mut self, accounts: &[Account]) -> Result<(), StateError> {
        self.accounts.append_records(accounts);
        self.output.file.write_all(accounts.as_bytes()).map_err(StateError::wrap_io(&self.output.path))
    }

    pub fn finish_file(self) -> Result<StateSummary, StateError> {
        let layout =
            Layout { height: 0, account_count: self.accounts.count_records(), buckets: Vec::new(), extension: None };
        let path = &self.output.path;
        layout.check_limits().map_err(|reason| StateError::InvalidCheckpoint { path: path.clone(), reason })?;
        self.output.file.write_all_at(&layout.encode_header(), 0).map_err(StateError::wrap_io(path))?;
        self.output.publish_file()?;
        let accounts_root = self.accounts.compute_commitment(HashTag::Accounts);
        Ok(StateSummary::new(0, layout.account_count, accounts_root, merkle::compute_window_root([]), None))
    }
}

pub fn write_genesis(path: &Path, accounts: &[Account]) -> Result<StateSummary, StateError> {
    let mut writer = GenesisWriter::create(path)?;
    writer.append_accounts(accounts)?;
    writer.finish_file()
}
