//! Counts of the injected faults and of the protocol branches seen in effects, messages and reports.

macro_rules! define_counters {
    ($($name:ident),+ $(,)?) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Counter { $($name),+ }

        impl Counter {
            pub const ALL: &[Self] = &[$(Self::$name),+];
        }
    };
}

define_counters! {
    // Volume.
    Steps, FinalizedBlocks, FinalizedTransactions, SeedsWith4To7Validators, SeedsWith8To31Validators,
    SeedsWith32To319Validators, SeedsWith320Validators, SeedsWithDefaultSettingsAndRules,
    // Network, process and disk faults.
    Delay, Loss, PhaseLoss, ConsensusLoss, Disconnect, Partition, OneWayPartition, LinkCut, Pause, ClockSkew, ClockStep,
    SignerRestart, SlowDisk, Crash,
    CrashBetweenEffects, TotalPowerLoss, UnsyncedRecordLost, UnsyncedBatchLost, UnsyncedBlockLost, DiskRollback,
    EmptyDisk, CopiedDisk, MassRestore, SigningRecordLoss, LockedBlockDestroyed,
    // Executor faults and operator actions.
    ExecutorKill, WrongResult, ExecutorCrash, ExecutorHang, BadImport, ConsecutiveBug,
    Swap, Patch, OperatorRejoin, RejoinRecorded, RestartRecorded, ValidatorAdded,
    ValidatorRemoved, StakeChanged, ParametersChanged, ValidatorUnjailed, KeyRotated, StagedActivated, RulesUpgraded,
    UpgradedFromVersion3,
    // Byzantine behavior.
    TwinStarted, EquivocatingProposal, ColludingVote, WholeImplementationByzantine, ForkedBatch, WithheldBatch,
    WithheldCutProposed, FutureRoundFlood, LaneFlood, IntakeRefused, FinalizedFloodTransactions, ForgedBlock, FalseRecoveryAnswer,
    WithheldCertificate, ForgedCertificate,
    // Only from `FIRST_EXTENDED_SEED` on.
    SlowExecution, LimitedLink, SmallBatchLane, BatchDamaged, DamageDetected, SignerMoved, StandbyPrecommit,
    UnconfirmedRead, JoinerAdded,
    // Vote collectors.
    VoteSentToOne, VoteBroadcast, CertificatePublished, ProposalRelayed, EarlyProposal, VoteRequested, VoteRelayed,
    // Reads.
    ReadAnswered, ReadAnsweredDuringHalt, ReadCutOff, ReadUndecided,
    // Protocol branches.
    RoundFailed, RoundFailedAfterStart, RoundDeadlocked, TimeoutSigned, RoundCertificateSent, DisputeCertificateSent, DisputeRestored,
    FinalizedAfterRoundZero, FinalizedInRotationRound, FinalizedWithDeclaration, FinalizedOnStandingVotes,
    StandingSwapBegun, StandingSwapEnded,
    FinalizedOnCrossChecks, ValidBlockReproposed, DisputedBlockReproposed, LockedNilPrevote, UnlockedPrevote,
    FailedPrevote, EnlargedVote, LockRestored, Abstained, Rejoined, DoubleSignAfterRollback, Diverged,
    DoubleProposalExposed, DoubleProposalRecorded, DoubleVoteRecorded, LateProposalRelayed, StoredProposalCompared,
    InvalidInputRejected, BlockFetched, StateInstalled,
    BatchesServed, BatchesDropped, BatchesResubmitted, IntakeForwarded,
    ForwardRefused, ForwardResubmitted, BatchRelayed, HeadersServed, TipsReported,
    OrderExpired,
    DuplicateSkipped, ProgressDespiteByzantine, ProgressDespiteBug, PrevoteBeyondClockTolerance, PrevoteInExtension,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Coverage([u64; Counter::ALL.len()]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; Counter::ALL.len()])
    }
}

impl Coverage {
    pub fn get_count(&self, counter: Counter) -> u64 {
        self.0[counter as usize]
    }

    pub(crate) fn add_count(&mut self, counter: Counter, count: impl Into<u64>) {
        self.0[counter as usize] += count.into();
    }

    pub(crate) fn increment_count(&mut self, counter: Counter) {
        self.add_count(counter, 1_u64);
    }

    pub(crate) fn merge_counts(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum += count);
    }
}
