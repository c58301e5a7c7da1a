//! The states that a node reports to clients.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The node does not know the certified tip yet, or is well behind it.
    Syncing,
    Live,
    /// No block has been finalized for several block intervals.
    Halted,
    /// The primary executor contradicted a certificate. The node follows certified write sets and does not vote.
    Diverged,
    /// The node holds a certificate that conflicts with its own chain. It neither votes nor answers clients.
    Forked,
    /// For 5 s the replica thread or the signer has been blocked, or the disk has not stored a finalized block.
    Stalled,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExecutorState {
    Importing,
    Ready,
    /// Crashed or hung, and about to be restarted.
    Failed,
    /// Contradicted a certificate. A primary stays stopped until a swap or a replaced program.
    Contradicted,
}
