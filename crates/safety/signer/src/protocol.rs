//! Requests to a signer and its responses. A remote signer exchanges their Borsh encodings.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_quorum::VerificationError;
use qledger_types::{
    ApprovedRestart, BlockId, Certificate, CertifiedHeader, Declaration, Hash, Height, Incarnation, Lock, Membership,
    Proposal, RecoveryStatement, Round, RoundCertificate, Signed, SignerRecord, Timeout, ValidBlock, Vote,
};

use crate::{Check, RecoveryProof};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// A caller's first request. Starts a recovery, and returns the record.
    Start,
    /// `parent` is durable at the caller. `membership` is the one that `parent` commits to, if it is new.
    EnterHeight {
        parent: Arc<CertifiedHeader>,
        membership: Option<Arc<Membership>>,
    },
    EnterRound(Arc<RoundCertificate>),
    /// For the current round or, while the signer has a lock, for round 0 of the next height.
    SignProposal(Proposal),
    /// A vote for a value other than the lock's needs that value's prevote quorum as `justification`.
    SignPrevote {
        vote: Vote,
        justification: Option<Certificate>,
    },
    /// A vote for a value needs its block and the current round's prevote quorum as `valid`.
    SignPrecommit {
        vote: Vote,
        valid: Option<ValidBlock>,
    },
    /// For the current round or an earlier one, in every state.
    SignTimeout {
        height: Height,
        round: Round,
    },
    /// Answers a peer's query, in every state.
    AnswerRecovery {
        nonce: Hash,
    },
    /// Ends [`State::Recovering`], [`State::Abstaining`] or both.
    Recover(Box<RecoveryProof>),
    /// A vote of the signer's key that a peer holds.
    ObserveVote(Signed<Vote>),
    StoreDeclaration(Signed<Declaration>),
    /// Changes nothing. The response shows that the signer still serves the caller.
    GetStatus,
    /// G12: moves the signer to the manifest's base. `memberships` may hold the signer's own, and that of the base.
    AdoptRestart {
        restart: Arc<ApprovedRestart>,
        memberships: Vec<Arc<Membership>>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Output {
    Done,
    Record(Box<SignerRecord>),
    Proposal(Signed<Proposal>),
    Vote(Signed<Vote>),
    Timeout(Signed<Timeout>),
    Statement(Signed<RecoveryStatement>),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Response {
    /// After the request.
    pub status: Status,
    pub result: Result<Output, Refusal>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum State {
    /// Waits for peers' statements, which bound the slots that an earlier process can have used.
    Recovering,
    /// May have lost a lock of the current height.
    Abstaining,
    Active,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub state: State,
    /// False during a recovery from a missing, damaged, copied or outdated record.
    pub has_complete_record: bool,
    /// What a manifest names to make the record complete (G13).
    pub record_id: Option<Hash>,
    pub incarnation: Incarnation,
    /// The block that `height` extends.
    pub parent: BlockId,
    /// The same, unless the signer's and the guard's records differ. It is then that of the higher position (U13).
    pub highest_parent: BlockId,
    pub height: Height,
    pub round: Round,
    /// In lower rounds of `height` the signer signs only timeouts.
    pub first_open_round: Round,
    pub lock: Option<Lock>,
    /// Recovery statements must carry this nonce.
    pub nonce: Hash,
    /// The key has precommitted no value above this height. `None` if that is unknown.
    pub precommit_height: Option<Height>,
    /// The height of the latest observed vote of this key that the record did not cover.
    pub foreign_vote_height: Option<Height>,
}

impl Status {
    /// Whether the signer signs proposals and votes for `height` and `round`.
    pub fn can_sign(&self, height: Height, round: Round) -> bool {
        self.state == State::Active && (height, round) == (self.height, self.round) && round >= self.first_open_round
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the signer's state is {0:?}, expected Active")]
    Inactive(State),
    #[error("height {height}, round {round} is not the signer's current open round")]
    WrongSlot { height: Height, round: Round },
    #[error("the key has signed a conflicting message at height {height}, round {round}")]
    Equivocation { height: Height, round: Round },
    #[error("the signer is locked on another value in round {round}, and has no prevote quorum that unlocks it")]
    Locked { round: Round },
    #[error("a precommit for a value needs that value's prevote quorum of round {round}")]
    MissingQuorum { round: Round },
    #[error("the signer needs the membership of epoch {epoch}")]
    MissingMembership { epoch: u64 },
    #[error("the signer's key is not the key of an active validator")]
    NotAValidator,
    #[error("the responders of the recovery proof hold too little stake")]
    InsufficientStatements,
    #[error("the request is invalid: {0}")]
    Invalid(String),
    #[error("the key cannot sign: {0}")]
    KeyFailure(String),
    #[error("the guard refused at its {} check: {reason}", check.get_label())]
    Guard { check: Check, reason: String },
    #[error("the signer and its guard have yet to reach the same height")]
    UnmergedGuard,
    #[error("the block guard gave no verdict: {0}")]
    GuardFailure(String),
}

impl From<VerificationError> for Refusal {
    fn from(error: VerificationError) -> Self {
        Self::Invalid(error.to_string())
    }
}
