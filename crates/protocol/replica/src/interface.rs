//! The replica's inputs and outputs: the whole contract between the protocol and the I/O around it.

use std::sync::Arc;

pub use qledger_consensus::FailureCause;
use qledger_mempool::LaneLimits;
use qledger_signer::{Refusal, Request, Response};
use qledger_types::{
    Batch, BatchHeader, Certificate, CertifiedHeader, ChainTip, Declaration, DisputedBlock, Evidence, ExecutionResult,
    FinalizedBlock, Fork, Hash, Height, ImplementationId, Membership, Message, Operation, Outputs, Proposal, PublicKey,
    Records, Rejoin, Round, SignatureVerifier, Signed, SigningKey, StoredProposal, Transaction,
};

use crate::{ForkSearch, VerifiedBulk};

/// Local settings. None of them affects agreement, and nodes need not agree on any.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a round waits for a proposal, and for the rest of the votes after two thirds, at first.
    pub base_timeout_ms: u64,
    /// The cap on both timeouts as they grow.
    pub max_timeout_ms: u64,
    /// Up to this many validators, each sends its votes to all others. Larger networks use vote collectors
    /// (`journal/votes.md`).
    pub max_direct_voters: u64,
    /// The cap on how far a block's time may be behind the local clock at its prevote (C8).
    pub clock_tolerance_ms: u64,
    /// A restart voids the orders that are up to this far ahead of a discarded block's time, and takes that much longer
    /// (F13). Tests lower it (`journal/bugs/1910-restart-within-one-second.md`).
    pub restart_delay_ms: u64,
    /// Unfinalized transactions, over all lanes, beyond which this node refuses submissions and forwards.
    pub backlog_limit: u64,
    /// Intake that would make the own lane's broadcast exceed this rate is forwarded to other lanes.
    pub lane_bytes_per_second: u64,
    /// Replaces the limits that follow from the chain. Only tests set it.
    #[serde(skip)]
    pub fixed_lane_limits: Option<LaneLimits>,
    /// What one validator may forward to all other lanes together, but at least one lane's rate quota.
    pub forward_transactions_per_second: u64,
    /// When false, cross-check executors start only once a round stalls on Q3. That saves an executor's memory and
    /// CPU, but finality then waits for an import whenever an implementation is lost (`journal/performance.md`).
    pub warm_cross_checks: bool,
    /// The node sets it, and then reports each change with [`crate::Replica::set_archive_check`].
    #[serde(skip)]
    pub archive_check: ArchiveCheck,
    pub standing_swap: Option<StandingSwap>,
}

/// Whether the node's archive store has a certified block above the tip (C33).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ArchiveCheck {
    /// It has one, or its first answer is outstanding.
    Pending,
    /// The store cannot be read.
    Unavailable,
    /// It has none, or the node has no store.
    Passed,
}

/// The operator's advance permission to vote with a cross-check executor during a dispute (SW2).
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandingSwap {
    /// How long a dispute must have lasted.
    pub after_ms: u64,
    /// The signature of the validator's standing declaration for each implementation, by implementation id.
    pub signatures: Vec<qledger_types::Signature>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            base_timeout_ms: 500,
            max_timeout_ms: 4000,
            max_direct_voters: 32,
            clock_tolerance_ms: 10_000,
            restart_delay_ms: qledger_types::MAX_CLOCK_SKEW_MS,
            backlog_limit: 30_000_000,
            lane_bytes_per_second: 60_000_000,
            fixed_lane_limits: None,
            forward_transactions_per_second: 50_000,
            warm_cross_checks: true,
            archive_check: ArchiveCheck::Passed,
            standing_swap: None,
        }
    }
}

/// What a replica starts from.
pub struct Boot {
    pub chain_id: Hash,
    /// The node's identity. The replica is a validator whenever the registry holds this key, and else an observer.
    pub key: Arc<dyn SigningKey>,
    pub settings: Settings,
    pub verifier: Arc<dyn SignatureVerifier>,
    /// The last durable height.
    pub tip: ChainTip,
    /// That height's header and certificate, unless it is genesis.
    pub tip_header: Option<CertifiedHeader>,
    /// The last one given to [`Effect::StoreDispute`].
    pub disputed: Option<Arc<DisputedBlock>>,
    /// The durable batches beyond the tip's lane tips, in the order in which they were stored.
    pub batches: Vec<BatchHeader>,
    /// The last list given to [`Effect::StoreOperations`].
    pub operations: Vec<Operation>,
    /// The last `current` and `lost` lists given to [`Effect::StoreProposals`].
    pub proposals: Vec<StoredProposal>,
    /// The proof given to [`Effect::StoreFork`].
    pub fork: Option<Arc<Fork>>,
    /// The adopted manifest. If the tip is of an earlier incarnation, it must be that manifest's base.
    pub restart: Option<AdoptedRestart>,
    /// Random, so that nodes spread their requests over different peers.
    pub nonce: u64,
    /// Random and never sent, so that no peer can predict the nonce of a relayed read barrier (L7).
    pub secret: Hash,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AdoptedRestart {
    pub approved: Arc<qledger_types::ApprovedRestart>,
    /// The node's latest membership when it adopted the manifest. The signer may have that one, of a discarded branch.
    pub previous_membership: Arc<qledger_types::Membership>,
}

/// Both clocks, in milliseconds. Timers use only the monotonic one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Now {
    pub monotonic_ms: u64,
    pub unix_ms: u64,
}

/// One executor process. `generation` distinguishes it from earlier ones of the same implementation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExecutorId {
    pub implementation: ImplementationId,
    pub generation: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExecutionRequest {
    pub height: Height,
    pub time_ms: u64,
    /// `None` under rule version 1.
    pub settings: Option<qledger_types::BlockSettings>,
    pub block_hash: Hash,
    /// The guard derives the other fields from it again.
    pub block: Arc<qledger_types::Block>,
    /// The block's batches in execution order. Each was given to [`Effect::StoreBatch`] or was in [`Boot::batches`].
    pub batches: Vec<Hash>,
}

/// The own lane's next batch, before it is hashed and signed.
#[derive(Debug, Clone)]
pub struct SealRequest {
    pub lane: qledger_types::ValidatorId,
    pub parent: qledger_types::LaneTip,
    pub transactions: Arc<Records<Transaction>>,
}

impl SealRequest {
    /// Blocks for a round trip if `key` is on another host.
    pub fn seal_batch(&self, chain_id: &Hash, key: &dyn SigningKey) -> Event {
        let batch = Batch::try_seal(chain_id, key, self.lane, self.parent, Records::clone(&self.transactions));
        Event::BatchSealed(batch.ok().map(Arc::new))
    }
}

/// The certificate of a finalized block, with the membership of its height.
#[derive(Debug, Clone)]
pub struct StoredCertificate {
    pub certificate: Certificate,
    pub membership: Arc<Membership>,
}

#[derive(Debug, Clone)]
pub enum Event {
    /// The time from [`crate::Replica::get_deadline_ms`] has come. A spurious tick is harmless.
    Tick,
    /// The control connection to `peer` is up, perhaps again. No message of an earlier connection may follow.
    PeerConnected(PublicKey),
    PeerDisconnected(PublicKey),
    /// From an authenticated peer.
    Bulk {
        peer: PublicKey,
        message: VerifiedBulk,
    },
    /// From an authenticated peer, unverified. A bulk message is refused.
    Message {
        peer: PublicKey,
        message: Message,
    },
    /// The verifiers disagree on a batch with this validly signed header, so the node will not hold it (SV5).
    BatchRefused(BatchHeader),
    /// Admitted transactions of clients, with form and signatures verified.
    Intake(Records<Transaction>),
    /// The reply to [`Effect::SealBatch`]. `None` if the key is unavailable.
    BatchSealed(Option<Arc<Batch>>),
    /// The reply to [`Effect::ResubmitTransactions`].
    Resubmitted(Records<Transaction>),
    /// This replica has replaced one that emitted [`Effect::InstallState`]. Precedes that one's unsent transactions.
    StateInstalled,
    /// The node shuts down once [`crate::Replica::count_unsent_transactions`] is 0.
    Stopping,
    /// A read waits for the next [`Effect::StartReads`]. One event covers all reads until then.
    ReadRequested,
    /// The reply to [`Effect::FetchBlock`], unverified. `None` if the peer lacks the block, failed or timed out.
    BlockFetched {
        peer: PublicKey,
        height: Height,
        finalized: Option<Box<FinalizedBlock>>,
    },
    /// The reply to [`Effect::LoadProposal`].
    ProposalLoaded {
        stored: Option<Signed<Proposal>>,
        received: Signed<Proposal>,
    },
    /// The reply to the oldest unanswered [`Effect::Sign`].
    Signer(Box<Response>),
    /// The connection to a remote signer is new. No request from before this event will be answered.
    SignerReset,
    /// The reply to [`Effect::LoadCertificate`]. `None` if the block is not stored.
    CertificateLoaded {
        search: ForkSearch,
        stored: Option<StoredCertificate>,
    },
    /// The download for [`Effect::FetchState`] has verified this share of its chunks.
    StateDownloadProgressed {
        percent: u64,
    },
    /// The reply to [`Effect::FetchState`]: the height of the verified state, or `None` if peers offer no useful one.
    StateFetched {
        height: Option<Height>,
    },
    /// The reply to [`Effect::SyncBatches`].
    BatchesSynced {
        ordinal: u64,
    },
    /// A read found these stored batches missing or damaged. An [`Effect::Execute`] that needed them was dropped.
    BatchesLost(Vec<Hash>),
    /// Every [`Effect::Commit`] up to `height` is durable.
    Committed {
        height: Height,
    },
    /// The executor's own root has matched a certified root for the first time.
    ExecutorReady(ExecutorId),
    /// The executor does not implement the newest rule version. Precedes [`Event::ExecutorReady`].
    ExecutorOutdated {
        executor: ExecutorId,
        rule_version: u16,
    },
    /// `outputs` is present exactly if it was requested, and matches `result`.
    Executed {
        executor: ExecutorId,
        block_hash: Hash,
        result: ExecutionResult,
        outputs: Option<Arc<Outputs>>,
    },
    /// Follows an [`Event::Executed`] with outputs, unless the height became final first. `violation` says why the
    /// outputs fail the node's own check (V26).
    OutputsChecked {
        executor: ExecutorId,
        value: qledger_types::Value,
        violation: Option<String>,
    },
    /// The executor's own result for `height` equals the certified one, and it has committed that result.
    ExecutorCommitted {
        executor: ExecutorId,
        height: Height,
    },
    /// The process crashed, hung or broke the protocol, and is gone.
    ExecutorFailed {
        executor: ExecutorId,
        reason: String,
    },
    /// The executor's result, import or applied write set contradicts the certificate of `height`. It is gone.
    ExecutorContradicted {
        executor: ExecutorId,
        height: Height,
        /// What it computed for the certified block. `None` after an import or a write set.
        value: Option<qledger_types::Value>,
    },
    /// The block guard has failed repeatedly, or has answered again.
    BlockGuardChecked {
        is_failing: bool,
    },
    /// The node has started this implementation's program as a test. `rule_version` is `None` if that failed.
    ProgramChecked {
        implementation: ImplementationId,
        rule_version: Option<u16>,
    },
    /// A reload of the configuration has named another build of this implementation.
    ProgramReplaced(ImplementationId),
    /// An operator's swap. That of another validator is relayed. Check the own one first with
    /// [`crate::Replica::check_declaration`].
    Swap(Signed<Declaration>),
    /// Check it first with [`crate::Replica::check_operation`].
    SubmitOperation(Operation),
    /// Check it first with [`crate::Replica::check_rejoin`].
    Rejoin(Signed<Rejoin>),
}

/// Effects must be started in order.
#[derive(Debug, Clone)]
pub enum Effect {
    /// Pass the request to the signer, which must answer each one, in order, with [`Event::Signer`].
    Sign(Box<Request>),
    /// Replace the stored disputed block. Its loss only lets a halt move to another block.
    StoreDispute(Arc<DisputedBlock>),
    /// Replace the durable list of pending operations. Sync it before starting any later effect.
    StoreOperations(Vec<Operation>),
    /// Replace and sync the stored `lost` proposals, if present, and then the `current` ones. No effect waits for it.
    StoreProposals {
        current: Vec<StoredProposal>,
        lost: Option<Vec<StoredProposal>>,
    },
    /// Best effort: the replica repeats what matters.
    Send {
        peer: PublicKey,
        message: Message,
    },
    /// Send to every connected validator.
    Broadcast(Message),
    /// Must be answered by the event of [`SealRequest::seal_batch`].
    SealBatch(SealRequest),
    /// Sign it with the node's key, for [`Event::SubmitOperation`]. A failure needs no answer: a later block repeats it.
    SignReadiness(qledger_types::Readiness),
    /// Append to the batch log. The batch must be loadable by hash at once. Ordinals ascend from 1.
    /// Blocks while the log's write queue is full.
    StoreBatch {
        batch: Arc<Batch>,
        ordinal: u64,
    },
    /// Make every batch up to `ordinal` durable, then report [`Event::BatchesSynced`].
    SyncBatches {
        ordinal: u64,
    },
    /// Load each stored batch and send it to `peer` as `Message::Batch`.
    SendBatches {
        peer: PublicKey,
        batches: Vec<Hash>,
    },
    /// Read this `range` of a stored batch's transactions before any later effect, for [`Event::Resubmitted`].
    ResubmitTransactions {
        batch: Hash,
        range: std::ops::Range<usize>,
    },
    /// Feed these batches' transactions back as `Intake`, and keep the batches: a finalized block may include them.
    ResubmitBatches(Vec<Hash>),
    /// Deletes these batches, which may be stored again later (C31). If `resubmit`, first feed their transactions
    /// back as `Intake`, which blocks to read them.
    DropBatches {
        batches: Vec<Hash>,
        resubmit: bool,
    },
    /// Start a process. From then on it follows every `Commit` by itself: it commits its pending result if that is
    /// for the finalized block, and else applies the write set, and it reports any contradiction.
    StartExecutor {
        executor: ExecutorId,
        name: String,
    },
    StopExecutor(ExecutorId),
    /// Execute once the executor has reached `request.height - 1`, discarding any pending result. May be dropped if
    /// a later request or the height's `Commit` arrives before it starts.
    Execute {
        executor: ExecutorId,
        request: Arc<ExecutionRequest>,
        with_outputs: bool,
    },
    /// Store the next finalized block durably, apply it to the certified state, and only then show it to clients.
    /// The certificate, the body and the outputs are verified. The block's batches may be missing.
    Commit {
        finalized: Arc<FinalizedBlock>,
        tip: Arc<ChainTip>,
    },
    /// Ask `peer` for a finalized block. Must be answered by exactly one [`Event::BlockFetched`], unless the height's
    /// [`Effect::Commit`] comes first.
    FetchBlock {
        peer: PublicKey,
        height: Height,
    },
    /// Look up [`FinalizedBlock::proposal`] at this proposal's height. Must be answered by exactly one
    /// [`Event::ProposalLoaded`].
    LoadProposal(Signed<Proposal>),
    /// Must be answered by exactly one [`Event::CertificateLoaded`].
    LoadCertificate {
        height: Height,
        search: ForkSearch,
    },
    /// Store the proof durably before any later effect. The replica has stopped.
    StoreFork(Arc<Fork>),
    /// Download a state above the tip. Must be answered by exactly one [`Event::StateFetched`].
    FetchState,
    /// End this replica, and start another from the fetched state.
    InstallState,
    /// Delete the fetched state.
    DiscardState,
    /// Assign the reads that have arrived so far to `barrier`.
    StartReads {
        barrier: u64,
    },
    /// Answer the reads of `barrier` once this height is durable, or refuse them.
    FinishReads {
        barrier: u64,
        result: Result<Height, crate::ReadRefusal>,
    },
    /// The validators to stay connected to. Also emitted at start.
    SetMembership(Arc<Membership>),
    /// Something for the operator's log.
    Report(Report),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Report {
    /// A standing swap has made `target` the primary executor, or with `None` has ended.
    StandingSwap {
        target: Option<ImplementationId>,
    },
    /// The operator key was replaced before a block recorded the swap that it signed.
    SwapRevoked,
    /// `standing_swap.signatures` lacks a valid signature of the current operator key for `implementation`.
    InvalidStandingSwap {
        implementation: ImplementationId,
    },
    /// `peer` sent something invalid, which was ignored.
    InvalidInput {
        peer: PublicKey,
        reason: String,
    },
    /// The validator `peer` left a block request unanswered. It is reported again only after it has sent a block.
    StalledSource {
        peer: PublicKey,
    },
    /// A round ended without a decision.
    RoundFailed {
        height: Height,
        round: Round,
        proposer: qledger_types::ValidatorId,
        cause: FailureCause,
        duration_ms: u64,
    },
    /// The node knows the certified tip and may answer clients.
    CaughtUp {
        height: Height,
        is_abstaining: bool,
    },
    /// An abstaining validator signs again from `round`, with the highest lock of all validators.
    Rejoined {
        height: Height,
        round: Round,
    },
    /// The first vote of this process.
    FirstVote {
        height: Height,
    },
    /// The validator key has signed a vote that the signer does not know: a second node runs with this key.
    ForeignVote {
        height: Height,
    },
    /// Validators without a signing record could form a quorum, so this one votes only after a manifest (F10).
    ManifestRequired,
    /// The same before the first block, where the statements of the remaining validators start a new network.
    AllValidatorsRequired,
    SignerRefused(Refusal),
    EvidenceFound(Evidence),
    Diverged {
        height: Height,
    },
    /// A step of the current height, for timing.
    Stage {
        height: Height,
        stage: Stage,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    ProposalReceived,
    BatchesResolved,
    Executed,
    Prevoted,
    Precommitted,
    Finalized,
}
