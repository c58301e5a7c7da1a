//! The blocking client of the admin socket.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qledger_execution::Program;
use qledger_types::{Declaration, Operation, Rejoin, Signed};

use super::{
    ADMIN_VERSION, AdminReply, AdminRequest, AdminStatus, DisputeExport, Envelope, MAX_ADMIN_MESSAGE_BYTES,
    use_socket_path,
};

const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// An export may copy a whole checkpoint.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Clone)]
pub struct AdminClient {
    data_dir: PathBuf,
}

impl AdminClient {
    pub fn new(data_dir: impl Into<PathBuf>) -> Self {
        Self { data_dir: data_dir.into() }
    }

    pub fn is_listening(&self) -> bool {
        use_socket_path(&self.data_dir, |path| UnixStream::connect(path)).is_ok()
    }

    pub fn get_status(&self) -> Result<AdminStatus> {
        match self.send_request(AdminRequest::GetStatus, REPLY_TIMEOUT)? {
            AdminReply::Status(status) => Ok(*status),
            reply => bail!("the node replied {reply:?}, expected a status"),
        }
    }

    pub fn swap_executor(&self, declaration: Signed<Declaration>) -> Result<()> {
        self.send_request(AdminRequest::Swap { declaration }, REPLY_TIMEOUT).map(drop)
    }

    /// Returns the new program of each implementation whose build has changed.
    pub fn reload_programs(&self) -> Result<BTreeMap<String, Program>> {
        match self.send_request(AdminRequest::ReloadPrograms, REPLY_TIMEOUT)? {
            AdminReply::Reloaded(programs) => Ok(programs),
            reply => bail!("the node replied {reply:?}, expected the replaced programs"),
        }
    }

    pub fn submit_operation(&self, operation: Operation) -> Result<()> {
        self.send_request(AdminRequest::SubmitOperation(operation), REPLY_TIMEOUT).map(drop)
    }

    /// The inner error names a peer whose blocks the node must fetch first.
    pub fn submit_rejoin(&self, rejoin: Signed<Rejoin>) -> Result<Result<(), String>> {
        match self.send_request(AdminRequest::Rejoin(rejoin), REPLY_TIMEOUT)? {
            AdminReply::Behind(description) => Ok(Err(description)),
            _ => Ok(Ok(())),
        }
    }

    /// Returns whether the manifest was new to the node.
    pub fn apply_restart(&self, approved: qledger_types::ApprovedRestart) -> Result<bool> {
        Ok(self.send_request(AdminRequest::ApplyRestart(approved.into()), EXPORT_TIMEOUT)? != AdminReply::Unchanged)
    }

    /// Returns whether the assignment has changed.
    pub fn assign_signer(&self, min_silence: Option<Duration>, skips_checks: bool) -> Result<bool> {
        let min_silence_ms = min_silence.map(|duration| duration.as_millis() as u64);
        Ok(self.send_request(AdminRequest::AssignSigner { min_silence_ms, skips_checks }, REPLY_TIMEOUT)?
            != AdminReply::Unchanged)
    }

    pub fn export_dispute(&self, output_directory: &Path) -> Result<DisputeExport> {
        let request = AdminRequest::ExportDispute { output_directory: std::path::absolute(output_directory)? };
        match self.send_request(request, EXPORT_TIMEOUT)? {
            AdminReply::Dispute(export) => Ok(*export),
            reply => bail!("the node replied {reply:?}, expected a dispute"),
        }
    }

    fn send_request(&self, request: AdminRequest, timeout: Duration) -> Result<AdminReply> {
        let name = self.data_dir.display();
        let mut stream = use_socket_path(&self.data_dir, |path| UnixStream::connect(path))
            .with_context(|| format!("cannot connect to the admin socket in {name}; is the node running?"))?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        stream.write_all(&serde_json::to_vec(&Envelope { version: ADMIN_VERSION, request })?)?;
        stream.shutdown(Shutdown::Write)?;
        let mut reply = Vec::new();
        let received = stream.take(MAX_ADMIN_MESSAGE_BYTES).read_to_end(&mut reply);
        received.with_context(|| format!("no reply from the node in {name} within {timeout:?}"))?;
        match serde_json::from_slice(&reply).with_context(|| format!("malformed reply from the node in {name}"))? {
            AdminReply::Refused(reason) => bail!("the node in {name} refused the request: {reason}"),
            reply => Ok(reply),
        }
    }
}
