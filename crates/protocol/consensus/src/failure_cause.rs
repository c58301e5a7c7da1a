//! Why a round failed, as far as this node can tell. Only metrics and logs use it.

use qledger_types::ValidatorId;

use crate::{BlockStatus, Environment, VoteKeeper};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FailureCause {
    /// No longer wait could have given a quorum (C15).
    Dispute,
    ProposerDeclined,
    ProposerUnavailable,
    ProposerSilent,
    ProposalMissing,
    ProposalLate,
    InvalidBlock,
    BatchesMissing,
    ExecutionLate,
    VotesMissing,
}

impl FailureCause {
    /// The first step of the current round that did not complete on this node.
    pub(crate) fn find_cause(
        votes: &VoteKeeper,
        environment: &impl Environment,
        proposer: ValidatorId,
        was_proposal_overdue: bool,
        is_proposer_silent: bool,
    ) -> Self {
        if votes.is_deadlocked(environment) {
            return Self::Dispute;
        }
        let Some(proposal) = votes.get_proposal(votes.get_round()) else {
            return match votes.get_timeout(votes.get_round(), proposer) {
                _ if was_proposal_overdue => Self::ProposalMissing,
                Some(_) => Self::ProposerDeclined,
                None if !environment.is_available(proposer) => Self::ProposerUnavailable,
                None if is_proposer_silent => Self::ProposerSilent,
                None => Self::ProposalMissing,
            };
        };
        match environment.get_block_status(&proposal.block_hash) {
            _ if votes.get_block(&proposal.block_hash).is_none() => Self::InvalidBlock,
            BlockStatus::Invalid => Self::InvalidBlock,
            _ if was_proposal_overdue => Self::ProposalLate,
            BlockStatus::Unresolved => Self::BatchesMissing,
            BlockStatus::Executing | BlockStatus::Failed => Self::ExecutionLate,
            BlockStatus::Executed { .. } => Self::VotesMissing,
        }
    }

    pub fn get_label(self) -> &'static str {
        match self {
            Self::Dispute => "dispute",
            Self::ProposerDeclined => "proposer_declined",
            Self::ProposerUnavailable => "proposer_unavailable",
            Self::ProposerSilent => "proposer_silent",
            Self::ProposalMissing => "proposal_missing",
            Self::ProposalLate => "proposal_late",
            Self::InvalidBlock => "invalid_block",
            Self::BatchesMissing => "batches_missing",
            Self::ExecutionLate => "execution_late",
            Self::VotesMissing => "votes_missing",
        }
    }
}
