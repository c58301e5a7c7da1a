//! The state of a node, and the explanation of a halt, as JSON.

use std::collections::BTreeMap;

use qledger_quorum::Evaluation;
use qledger_types::{
    AccountId, Declaration, ExecutionResult, ExecutorState, FirstDifference, Hash, Height, ImplementationId, NodeState,
    Round, TransactionKind, ValidatorId,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SyncProgress {
    /// What the node is doing, such as `fetching chunks`.
    pub phase: String,
    pub target_height: Height,
    pub completed_chunk_count: u64,
    pub total_chunk_count: u64,
    /// The peers that lied or stalled, each with the reason.
    pub rejected_peers: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExecutorView {
    pub implementation: String,
    pub is_primary: bool,
    pub state: ExecutorState,
    pub last_failure: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub state: NodeState,
    /// The finalized, durable height that reads are answered from. While `syncing` it only shows progress.
    pub height: Height,
    pub chain_id: Hash,
    pub network_name: String,
    pub software_version: String,
    /// The commit of the node's build. Empty at nodes of earlier releases.
    #[serde(default)]
    pub software_commit: String,
    pub block_hash: Hash,
    pub state_root: Hash,
    pub block_time_ms: u64,
    /// No body with a lower `created_ms` executes any more. Null before the first block of rule version 4.
    #[serde(default)]
    pub floor_ms: Option<u64>,
    /// The highest finalized height that a third of the stake claims.
    pub network_height: Height,
    pub round: Round,
    /// Milliseconds since this node last finalized a block, or started. From catching up after a start until the next
    /// block, it is at least the age of the last block's time.
    pub finality_age_ms: u64,
    /// Milliseconds from `block_time_ms` until this node finalized that block, on this node's clock. Meaningless for a
    /// block that it finalized before it started. Null while a later block is being stored.
    pub finality_latency_ms: Option<u64>,
    pub membership_epoch: u64,
    /// The version of the execution rules for the next block.
    #[serde(default)]
    pub rule_version: u16,
    /// The consensus version for the next block. Absent at nodes of earlier releases.
    #[serde(default)]
    pub consensus_version: Option<u16>,
    /// The sum of all balances and holds. Null under rule version 1, for a monitoring token, and while the node has no state.
    pub supply: Option<crate::Amount>,
    /// The node gets no blocks, and reaches too few validators to know whether the network makes any.
    #[serde(default)]
    pub is_isolated: bool,
    /// Whether this node is a validator that votes, or would if a faster quorum did not decide first.
    #[serde(default)]
    pub is_voting: bool,
    /// Why the node cannot vote, follow the chain or confirm reads. Null if it can.
    pub problem: Option<String>,
    /// Null for an observer.
    pub validator: Option<ValidatorId>,
    /// The primary implementation, after any swap.
    pub implementation: Option<String>,
    pub is_abstaining: bool,
    pub executors: Vec<ExecutorView>,
    pub connected_validator_count: usize,
    pub diverged_validators: Vec<ValidatorId>,
    /// Unfinalized transactions over all lanes, with each copy of a resent one.
    pub backlog_count: u64,
    /// The same as `backlog_count`.
    #[serde(default)]
    pub pending_count: u64,
    /// How many more transactions this node accepts.
    pub intake_capacity: u64,
    /// How many disputes `/v1/halt` lists.
    pub dispute_count: usize,
    pub sync: Option<SyncProgress>,
}

/// The validators whose latest prevote names one block and result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ResultReport {
    pub block_hash: Hash,
    /// Null for validators whose executor gave no result.
    pub result: Option<ExecutionResult>,
    pub validators: Vec<ValidatorId>,
    pub stake: u64,
    /// By implementation name.
    pub stake_by_implementation: BTreeMap<String, u64>,
    /// Those of `Q1`, `Q2` and `Q3` that these votes fail.
    pub failed_clauses: Vec<String>,
    /// For each failed clause, what this result lacks.
    pub shortfalls: Vec<String>,
    pub evaluation: Evaluation,
}

/// Those of an operator's validators that are missing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingOperator {
    pub operator: String,
    pub validators: Vec<ValidatorId>,
    /// In the order of `validators`.
    #[serde(default)]
    pub validator_names: Vec<String>,
    pub stake: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VoteReport {
    pub height: Height,
    /// By descending stake.
    pub results: Vec<ResultReport>,
    /// By descending stake.
    pub missing_operators: Vec<MissingOperator>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HaltCause {
    /// Executors give different results for one block, or fail on it, and that prevents a quorum.
    Dispute,
    /// Too few validators vote.
    MissingVotes,
    /// Enough validators vote for one result, but too few have cross-checked it (Q3).
    MissingCrossChecks,
    /// Enough validators could vote, but this node cannot get the batches of the proposed blocks.
    MissingBatches,
    /// The node has stopped on two conflicting certificates.
    Fork,
}

/// A transaction as it is in this node's copy of the disputed block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DisputedTransaction {
    pub kind: TransactionKind,
    pub from: AccountId,
    pub to: Option<AccountId>,
    pub amount: Option<crate::Amount>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NextStep {
    pub text: String,
    /// The values of `--from` for `qledger swap`, if the step is a swap.
    pub swap_from: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HaltReport {
    pub state: NodeState,
    /// Also true on a `diverged` node while no block is finalized. False on a `stalled` or isolated node.
    pub is_halted: bool,
    /// As in the status.
    #[serde(default)]
    pub is_isolated: bool,
    /// Null unless halted. An observer gets no votes, so it knows only of a fork or a reported dispute.
    pub cause: Option<HaltCause>,
    /// The last finalized height.
    pub height: Height,
    pub round: Round,
    pub finality_age_ms: u64,
    pub backlog_count: u64,
    /// As in the status.
    #[serde(default)]
    pub pending_count: u64,
    pub total_stake: u64,
    /// The least stake whose further loss halts finality. Null on a node that is syncing, stalled or isolated,
    /// on an observer that does not reach every validator, and outside a halt on a node that sees no quorum.
    pub margin_stake: Option<u64>,
    /// Validators that are disconnected, diverged, or unable to vote, by descending stake.
    #[serde(default)]
    pub unavailable_operators: Vec<MissingOperator>,
    /// The names, indexed by implementation id.
    pub implementations: Vec<String>,
    /// The height being decided.
    pub votes: VoteReport,
    /// The last finalized height, late prevotes included.
    pub previous_votes: Option<VoteReport>,
    /// The number of agreeing implementations that Q2 requires.
    #[serde(default)]
    pub min_implementations: u8,
    /// What validators' checks and cross-checks have found. Empty unless halted.
    #[serde(default)]
    pub findings: Vec<String>,
    /// What would restore finality. Empty unless halted.
    #[serde(default)]
    pub next_steps: Vec<NextStep>,
    /// The texts of `next_steps`.
    pub remedies: Vec<String>,
    /// Swaps seen in votes or announced by their validators, and not yet recorded on chain.
    pub declarations: Vec<Declaration>,
    /// What this node and the connected validators announce, standing swaps included. Empty ones are omitted.
    #[serde(default)]
    pub swap_states: Vec<qledger_types::SwapState>,
    /// The ids of those whose current build has contradicted a certificate on this node.
    #[serde(default)]
    pub contradicted_implementations: Vec<ImplementationId>,
    /// This node's own, or else the one that the most stake reports. Null unless a validator's executors disagree at the
    /// height being decided, and for a monitoring token.
    pub first_difference: Option<FirstDifference>,
    /// The transaction that `first_difference` names.
    pub disputed_transaction: Option<DisputedTransaction>,
    /// The latest finalized heights at which validators disagreed about a result.
    pub disputes: Vec<VoteReport>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    pub state: NodeState,
    pub height: Height,
}
