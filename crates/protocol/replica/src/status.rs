//! Snapshots of a replica, for the API, metrics and admission control.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_quorum::Evaluation;
use qledger_types::{
    Declaration, ExecutionResult, Hash, Height, ImplementationId, Membership, Operation, Round, ValidatorId,
};
pub use qledger_types::{ExecutorState, NodeState};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExecutorStatus {
    pub implementation: ImplementationId,
    pub is_primary: bool,
    pub state: ExecutorState,
    pub last_failure: Option<String>,
}

/// The validators whose prevote in the reported round names one block and result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ResultSupport {
    pub block_hash: Hash,
    /// `None` for validators whose executor gave no result.
    pub result: Option<ExecutionResult>,
    pub validators: Vec<ValidatorId>,
    /// The voters' stake, indexed by implementation id.
    pub stake_by_implementation: Vec<u64>,
    pub evaluation: Evaluation,
}

/// Who prevoted for what at one height.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VoteSummary {
    pub height: Height,
    /// By descending stake.
    pub results: Vec<ResultSupport>,
    /// Validators with no prevote for any block.
    pub missing_validators: Vec<ValidatorId>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub state: NodeState,
    /// The finalized height when the replica caught up (C18). Clients must get no answer about the ledger while this is
    /// `None`, or the ledger is below it. It resets only if an observer is registered.
    pub caught_up_height: Option<Height>,
    /// The last finalized height, which may not be durable yet.
    pub finalized_height: Height,
    /// The highest finalized height that a third of the stake claims.
    pub network_height: Height,
    /// The height of two conflicting certificates. Clients must get no answer about the ledger while it is `Some`.
    pub fork_height: Option<Height>,
    /// The validator votes again only after a restart manifest, or once a validator with its record returns (F10).
    pub requires_manifest: bool,
    /// The latest block that the signer has verified.
    pub signer_head: Option<qledger_types::BlockId>,
    /// The id of the signing record (G13). `None` until the signer has answered.
    pub record_id: Option<qledger_types::Hash>,
    pub round: Round,
    /// Milliseconds since this process last finalized a block, or started. From catching up until the next block, it
    /// is at least the age of the last block's time.
    pub finality_age_ms: u64,
    pub membership: Arc<Membership>,
    pub has_consensus_version_2: bool,
    /// `None` for an observer.
    pub validator: Option<ValidatorId>,
    /// The primary implementation, after any swap.
    pub implementation: Option<ImplementationId>,
    pub is_abstaining: bool,
    /// `None` for a validator that votes, and for an observer.
    pub voting_error: Option<crate::VotingError>,
    /// Why this node, as a spare, could not vote after an assignment of the signer (G16).
    pub spare_error: Option<crate::VotingError>,
    pub executors: Vec<ExecutorStatus>,
    /// Those that have sent a message on their current connection.
    pub connected_validators: Vec<ValidatorId>,
    pub diverged_validators: Vec<ValidatorId>,
    /// Validators that say that they cannot vote, or have neither prevoted nor said otherwise at the last ten heights.
    pub silent_validators: Vec<ValidatorId>,
    pub staged: Vec<qledger_types::StagedStatus>,
    /// Swaps seen in votes or announced by their validators, and not yet recorded on chain.
    pub declarations: Vec<Declaration>,
    /// Of this node and the connected validators, unless empty.
    pub swap_states: Vec<qledger_types::SwapState>,
    /// The operator key was replaced before a block recorded this validator's swap.
    pub is_swap_revoked: bool,
    /// The latest [`crate::Event::ProgramChecked`] of each implementation.
    pub program_versions: BTreeMap<ImplementationId, Option<u16>>,
    /// Those whose current build has contradicted a certificate on this node.
    pub contradicted_implementations: Vec<ImplementationId>,
    /// What each validator, this one included, has found out at the current height.
    pub diagnoses: BTreeMap<ValidatorId, qledger_types::Diagnosis>,
    /// Why the primary executor's result at the current height failed this node's check.
    pub violation: Option<String>,
    /// Unfinalized transactions over all lanes.
    pub backlog_count: u64,
    /// How many more transactions this node's lane accepts. Refuse submissions beyond it.
    pub intake_capacity: u64,
    /// The age of the oldest batch that this node's intake waits in or behind, in a lane that blocks still include.
    /// Whatever the node admitted earlier is executed, skipped or lost.
    pub queue_age_ms: Option<u64>,
    /// No other validator has served this one for a while, so it refuses submissions (C27).
    pub is_unserved: bool,
    /// The height being decided.
    pub current_votes: VoteSummary,
    /// The last finalized height, late prevotes included.
    pub previous_votes: Option<VoteSummary>,
    /// The latest finalized heights (at most 16) at which validators, or an executor of this node, disagreed about a
    /// block's result.
    pub disputes: Vec<VoteSummary>,
    /// The first block of `current_votes`, if the height has a valid or disputed block and its batches are held.
    pub disputed_block: Option<Arc<crate::ExecutionRequest>>,
    /// Evidence, rotations and changes that wait for a block.
    pub pending_operations: Vec<Operation>,
}
