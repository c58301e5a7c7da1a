//! A signer together with its guard, and the files of both records.

use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qledger_execution::{GuardProcess, Program};
use qledger_signer::{Gate, GateError, Request, Response, Status};
use qledger_storage::{DataDirectory, SignerFile};
use qledger_types::{BlockId, Certificate, Genesis, Hash, PublicKey, SignatureVerifier, SigningKey};

use super::memberships::MembershipFile;
use crate::guard::RECORD_FILE_NAME;

/// The least time between two starts of a guard.
const GUARD_RESTART_INTERVAL: Duration = Duration::from_millis(250);

/// After each of these, the caller's next request must be [`Request::Start`].
#[derive(Debug, thiserror::Error)]
pub(super) enum SignerError {
    /// The process must end.
    #[error("signing stopped: cannot sync the signing record: {0:#}")]
    Sync(anyhow::Error),
    #[error("the signing guard failed: {0:#}")]
    Guard(anyhow::Error),
    #[error("the signer has adopted a lock or a round from its guard's record")]
    RecordChanged,
}

pub(super) struct GuardOptions {
    pub program: Program,
    pub thread_count: usize,
}

pub(super) struct LocalSigner {
    gate: Gate,
    file: SignerFile,
    membership_file: MembershipFile,
    /// `None` until the first request, and after a failure.
    guard: Option<GuardProcess>,
    guard_options: GuardOptions,
    next_start_time: Instant,
    genesis: Arc<Genesis>,
    public_key: PublicKey,
    /// Its lock keeps a second process from using the records. It is dropped after `guard`.
    directory: Arc<DataDirectory>,
}

impl LocalSigner {
    pub fn open(
        genesis: Arc<Genesis>,
        key: Arc<dyn SigningKey>,
        verifier: Arc<dyn SignatureVerifier>,
        directory: Arc<DataDirectory>,
        guard_options: GuardOptions,
    ) -> Result<Self> {
        let ((file, record), public_key) = (SignerFile::open(&directory)?, key.get_public_key());
        let gate = Gate::new(&genesis, key, verifier, record, Hash(rand::random()));
        Ok(Self {
            gate,
            file,
            membership_file: MembershipFile::open(directory.get_path()),
            guard: None,
            guard_options,
            next_start_time: Instant::now(),
            genesis,
            public_key,
            directory,
        })
    }

    pub fn get_status(&self) -> Status {
        self.gate.get_status()
    }

    fn open_guard_record(&self) -> std::io::Result<File> {
        let path = self.directory.get_path().join(RECORD_FILE_NAME);
        let record = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // An earlier process may have left the record, or its name, only in the page cache.
        record.sync_all().and_then(|()| qledger_files::sync_parent(&path)).map(|()| record)
    }

    /// Does nothing if the guard runs.
    pub fn start_guard(&mut self) -> Result<()> {
        if self.guard.is_none() {
            std::thread::sleep(self.next_start_time.saturating_duration_since(Instant::now()));
            self.next_start_time = Instant::now() + GUARD_RESTART_INTERVAL;
            let record = self.open_guard_record().with_context(|| format!("cannot open {RECORD_FILE_NAME}"))?;
            let GuardOptions { program, thread_count } = &self.guard_options;
            self.gate.replace_guard();
            self.guard =
                Some(GuardProcess::start_signing(program, *thread_count, &self.genesis, &self.public_key, record)?);
        }
        Ok(())
    }

    /// W11. The next request reports a failure of the guard.
    pub fn prepare_certificate(&mut self, certificate: &Certificate) {
        self.guard.iter_mut().for_each(|guard| drop(guard.prepare_certificate(certificate)));
    }

    pub fn handle_request(
        &mut self,
        mut request: Request,
        record_sync_time: impl Fn(Duration),
    ) -> Result<Response, SignerError> {
        self.start_guard().map_err(SignerError::Guard)?;
        let mut supplied = None;
        match &mut request {
            Request::AdoptRestart { memberships, .. } => {
                memberships.extend_from_slice(&self.membership_file.memberships)
            }
            Request::EnterHeight { parent, membership: Some(membership) } => {
                supplied = Some((BlockId::from(&**parent), Arc::clone(membership)));
            }
            _ => {}
        }
        let mut guard = self.guard.take().expect("the guard has started");
        let outcome = self.gate.handle_request(&mut guard, request, |record| {
            let start_time = Instant::now();
            self.file.write_record(record).inspect(|()| record_sync_time(start_time.elapsed()))
        });
        self.guard = Some(guard).filter(|_| !matches!(outcome, Err(GateError::Guard(_))));
        // A restored node supplies an earlier membership, which must not displace the lost one.
        if let Some((_, membership)) = supplied.filter(|(parent, _)| *parent == self.get_status().highest_parent) {
            self.membership_file.store_membership(membership);
        }
        outcome.map_err(|error| match error {
            GateError::Sync(error) => SignerError::Sync(error.into()),
            GateError::Guard(error) => SignerError::Guard(error.into()),
            GateError::RecordChanged => SignerError::RecordChanged,
        })
    }
}
