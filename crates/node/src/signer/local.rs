//! A signer together with its record's file.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qledger_signer::{Request, Response, Signer};
use qledger_storage::{DataDirectory, SignerFile};
use qledger_types::{Genesis, Hash, SignatureVerifier, SigningKey};

pub(super) struct LocalSigner {
    signer: Signer,
    file: SignerFile,
    /// Its lock keeps a second process from using the record.
    _directory: Arc<DataDirectory>,
}

impl LocalSigner {
    pub fn open(
        genesis: &Genesis,
        key: Arc<dyn SigningKey>,
        verifier: Arc<dyn SignatureVerifier>,
        directory: Arc<DataDirectory>,
    ) -> Result<Self> {
        let (file, record) = SignerFile::open(&directory)?;
        let signer = Signer::new(genesis, key, verifier, record, Hash(rand::random()));
        Ok(Self { signer, file, _directory: directory })
    }

    /// An error is fatal.
    pub fn handle_request(&mut self, request: Request, record_sync_time: impl FnOnce(Duration)) -> Result<Response> {
        self.signer.handle_request(request, |record| {
            let start_time = Instant::now();
            self.file.write_record(record).context("signing stopped: cannot sync the signing record")?;
            record_sync_time(start_time.elapsed());
            Ok(())
        })
    }
}
