//! What a host exchanges with a guard (`spec/guard.md`).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{BlockId, Hash, Height, ImplementationId, Incarnation, Lock, Round, RoundCertificate, ValidBlock};

use crate::{Refusal, Request, State, Status};

/// What a guard has refused. It labels the operator's alert.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Check {
    Certificate,
    Slot,
    Equivocation,
    Lock,
    Recovery,
    Restart,
    Request,
    Header,
    Input,
    ParentRoot,
    Attested,
}

impl Check {
    pub const ALL: [Self; 11] = [
        Self::Certificate,
        Self::Slot,
        Self::Equivocation,
        Self::Lock,
        Self::Recovery,
        Self::Restart,
        Self::Request,
        Self::Header,
        Self::Input,
        Self::ParentRoot,
        Self::Attested,
    ];

    pub fn get_label(self) -> &'static str {
        match self {
            Self::Certificate => "certificate",
            Self::Slot => "slot",
            Self::Equivocation => "equivocation",
            Self::Lock => "lock",
            Self::Recovery => "recovery",
            Self::Restart => "restart",
            Self::Request => "request",
            Self::Header => "header",
            Self::Input => "input",
            Self::ParentRoot => "parent_root",
            Self::Attested => "attested",
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// `message` is what the key may sign, or empty.
    Approved {
        message: Vec<u8>,
    },
    NeedsMembership {
        epoch: u64,
    },
    UnknownBlock,
    Refused {
        check: Check,
        reason: String,
    },
}

impl Verdict {
    /// Returns the approved message.
    pub fn into_result(self) -> Result<Vec<u8>, Refusal> {
        match self {
            Self::Approved { message } => Ok(message),
            Self::NeedsMembership { epoch } => Err(Refusal::MissingMembership { epoch }),
            Self::UnknownBlock => Err(Refusal::Guard { check: Check::Header, reason: "the block is unknown".into() }),
            Self::Refused { check, reason } => Err(Refusal::Guard { check, reason }),
        }
    }
}

/// The part of [`Status`] that the signer and the guard must share.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GuardStatus {
    pub state: State,
    pub is_complete: bool,
    pub incarnation: Incarnation,
    pub parent: BlockId,
    pub round: Round,
    pub first_open_round: Round,
    pub lock: Option<Lock>,
    pub nonce: Hash,
}

impl From<Status> for GuardStatus {
    fn from(status: Status) -> Self {
        let Status { state, incarnation, parent, round, first_open_round, lock, nonce, .. } = status;
        Self {
            state,
            is_complete: status.has_complete_record,
            incarnation,
            parent,
            round,
            first_open_round,
            lock,
            nonce,
        }
    }
}

/// The fields of a signing record that a merge (U12) exchanges.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    pub round_certificate: Option<Arc<RoundCertificate>>,
    pub lock: Option<ValidBlock>,
    pub used_slot: (Height, Round),
    pub is_complete: bool,
    pub abstain_through: Height,
    pub skip_first_round_through: Height,
    pub record_id: Option<Hash>,
}

/// An executor's reply to `attest` (X18), with the role and name under which the node started it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub implementation: ImplementationId,
    pub name: String,
    /// The parent root, the input digest and the tag, which only a guard interprets.
    pub reply: [u8; 96],
}

/// The connection to a signing guard. After an error it is unusable.
pub trait SigningGuard {
    type Error;

    /// Does not wait for the reply, so that the guard and the signer work and sync in parallel.
    fn send_request(&mut self, request: &Request) -> Result<(), Self::Error>;
    fn read_reply(&mut self) -> Result<(GuardStatus, Verdict), Self::Error>;
    fn merge_limits(&mut self, seed: &Hash, limits: &Limits) -> Result<(GuardStatus, Verdict, Limits), Self::Error>;
}
