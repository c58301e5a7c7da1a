//! The admin protocol: one JSON request and one JSON reply per connection to an owner-only Unix socket in the data
//! directory. Nothing here is reachable through the member API.

mod client;
mod export;
mod later_blocks;
pub(crate) mod saved_dispute;
mod server;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

pub use client::AdminClient;
use qledger_replica::{ExecutorStatus, NodeState, VoteSummary};
use qledger_types::{
    Declaration, Hash, Height, ImplementationId, Membership, Operation, PublicKey, Rejoin, Round, Signed, ValidatorId,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::server::AdminServer;
use crate::config::Program;

pub const ADMIN_VERSION: u32 = 1;
pub const SOCKET_NAME: &str = "admin.sock";
pub const MAX_ADMIN_MESSAGE_BYTES: u64 = 8 << 20;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminRequest {
    GetStatus,
    Swap {
        declaration: Signed<Declaration>,
    },
    ReloadPrograms,
    SubmitOperation(Operation),
    Rejoin(Signed<Rejoin>),
    ApplyRestart(Box<qledger_types::ApprovedRestart>),
    /// Makes this node the one that its remote signer serves.
    AssignSigner {
        /// Only if the assigned node has been silent for this long.
        min_silence_ms: Option<u64>,
        skips_checks: bool,
    },
    /// `output_directory` is absolute.
    ExportDispute {
        output_directory: PathBuf,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminStatus {
    pub chain_id: Hash,
    pub key: PublicKey,
    pub state: NodeState,
    pub height: Height,
    /// The finalized height that its peers report.
    #[serde(default)]
    pub network_height: Height,
    pub round: Round,
    pub membership: Membership,
    #[serde(default)]
    pub has_consensus_version_2: bool,
    /// `None` for an observer.
    pub validator: Option<ValidatorId>,
    /// The primary implementation, after any swap.
    pub implementation: Option<ImplementationId>,
    pub is_abstaining: bool,
    /// The signer answers, and neither recovers nor abstains.
    #[serde(default)]
    pub is_signer_active: bool,
    /// Only a restart manifest lets the validator vote again (F10).
    #[serde(default)]
    pub requires_manifest: bool,
    pub executors: Vec<ExecutorStatus>,
    /// The programs that the configuration names, by implementation name.
    pub programs: BTreeMap<String, Program>,
    pub connected_validators: Vec<ValidatorId>,
    /// Swaps seen in votes and not yet recorded on chain.
    pub declarations: Vec<Declaration>,
    #[serde(default)]
    pub swap_states: Vec<qledger_types::SwapState>,
    #[serde(default)]
    pub silent_validators: Vec<ValidatorId>,
    /// Unlike the state `halted`, it is false on an isolated node.
    #[serde(default)]
    pub is_halted: bool,
    /// The validators that vote. `None` if the node cannot know them.
    #[serde(default)]
    pub available_validators: Option<BTreeSet<ValidatorId>>,
    #[serde(default)]
    pub staged: Vec<qledger_types::StagedStatus>,
    #[serde(default)]
    pub contradicted_implementations: Vec<ImplementationId>,
    pub backlog_count: u64,
    pub current_votes: VoteSummary,
}

/// Everything that re-executes a disputed block without the node. Also saved as `dispute.json`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputeExport {
    pub version: u32,
    pub chain_id: Hash,
    pub height: Height,
    pub time_ms: u64,
    pub block_hash: Hash,
    /// The certified root of `height - 1`.
    pub parent_state_root: Hash,
    /// Relative to the output directory, like the next two: a checkpoint (E18) at or below `height - 1`.
    pub checkpoint_path: PathBuf,
    /// The payloads of `apply` requests (X6) that lead from the checkpoint to `height - 1`, in order.
    pub write_set_paths: Vec<PathBuf>,
    /// The rule version of each write set. A missing entry means 1.
    #[serde(default)]
    pub write_set_versions: Vec<u16>,
    /// The block's settings. Absent under rule version 1.
    #[serde(default)]
    pub settings: Option<qledger_types::BlockSettings>,
    /// The block's signed transactions, 176 bytes each, in execution order.
    pub transactions_path: PathBuf,
    pub votes: VoteSummary,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminReply {
    Status(Box<AdminStatus>),
    Accepted,
    /// The new program of each implementation whose build a reload has replaced.
    Reloaded(BTreeMap<String, Program>),
    Dispute(Box<DisputeExport>),
    Refused(String),
    /// A rejoin was not accepted, because a peer has or may have later blocks.
    Behind(String),
    /// The node had adopted that restart manifest before, or needs no assignment.
    Unchanged,
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    version: u32,
    request: AdminRequest,
}

/// Calls `action` with a path of the socket that fits the 108 bytes of `sockaddr_un`, however long `data_dir` is.
fn use_socket_path<T>(data_dir: &Path, action: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    const MAX_SOCKET_PATH_BYTES: usize = 100;
    let path = data_dir.join(SOCKET_NAME);
    if path.as_os_str().len() <= MAX_SOCKET_PATH_BYTES {
        return action(&path);
    }
    let directory = File::open(data_dir)?;
    action(Path::new(&format!("/proc/self/fd/{}/{SOCKET_NAME}", directory.as_raw_fd())))
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::{UnixListener, UnixStream};

    use super::*;

    #[test]
    fn socket_works_in_a_directory_beyond_the_path_limit() {
        let root = tempfile::tempdir().unwrap();
        let data_dir = root.path().join("x".repeat(200));
        std::fs::create_dir(&data_dir).unwrap();
        let _listener = use_socket_path(&data_dir, |path| UnixListener::bind(path)).unwrap();
        assert!(data_dir.join(SOCKET_NAME).exists());
        use_socket_path(&data_dir, |path| UnixStream::connect(path)).unwrap();
    }
}
