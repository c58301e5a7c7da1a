//! Messages between replicas. Finalized blocks and state chunks travel as requests and responses instead.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::transaction_list::{read_list, write_list};
use crate::{
    Batch, BatchRequest, Block, Certificate, ChainMessage, Hash, Height, LaneTip, Operation, Proposal, ReadMessage,
    Records, RecoveryStatement, Round, RoundCertificate, Signed, Timeout, Transaction, ValidatorId, Vote,
};

/// The limit on an encoded [`Message`]. A full batch takes 0.7 MiB, and a proposal for 2,048 validators under 1 MiB.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;
pub const MAX_RELAYED_NONCES: usize = 256;

/// A block with a prevote quorum.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidBlock {
    pub block: Arc<Block>,
    pub certificate: Certificate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub finalized_height: Height,
    /// The sender's round at the next height.
    pub round: Round,
    /// The head of the sender's own lane.
    pub lane_head: LaneTip,
    pub is_diverged: bool,
    /// The sender's signer, clock and primary executor work. Only reports use it.
    pub can_vote: bool,
    /// `None` if it would be empty.
    pub swap_state: Option<crate::SwapState>,
}

/// The head of one lane as the sender holds it. It is small, because a proposer may receive one per lane and validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldTip {
    pub lane: ValidatorId,
    /// The low 32 bits of the sequence number. The lane's finalized tip supplies the rest.
    pub sequence: u32,
    /// The first 8 bytes of the hash. Omitted unless the sender has seen the lane fork.
    pub fingerprint: Option<[u8; 8]>,
}

impl HeldTip {
    pub fn new(lane: ValidatorId, tip: LaneTip) -> Self {
        Self { lane, sequence: tip.sequence as u32, fingerprint: tip.hash.0.first_chunk().copied() }
    }
}

/// A block on which over two thirds of the stake prevoted in a failed round.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DisputedBlock {
    pub block: Arc<Block>,
    pub round: Round,
    /// The dispute certificate: prevotes of `round` on `block`, with any result or none, in ascending validator order.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")]
    pub prevotes: Vec<Signed<Vote>>,
}

/// A received proposal on a validator's disk (C21).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredProposal {
    pub proposal: Signed<Proposal>,
    /// The key that signed `proposal`, which its proposer may have replaced since.
    pub signer: crate::PublicKey,
    pub state: ProposalState,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ProposalState {
    Undelivered,
    /// Every validator has compared the proposal, so it is not sent again.
    Delivered,
    /// The node has not reached its slot, and so does not know whether its signer is the scheduled proposer.
    Future,
}

/// The reply to [`Message::RecoveryQuery`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryAnswer {
    pub statement: Signed<RecoveryStatement>,
    /// The latest vote of the asking validator that the sender holds.
    pub latest_vote: Option<Signed<Vote>>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// `justification` is the prevote certificate of a block that is proposed again.
    Proposal {
        proposal: Signed<Proposal>,
        block: Arc<Block>,
        justification: Option<Certificate>,
    },
    /// A prevote also carries the proposal that its sender saw in that round.
    Vote {
        vote: Signed<Vote>,
        proposal: Option<Signed<Proposal>>,
    },
    /// A proposal that no prevote of the sender carried, passed on so that a conflict is noticed.
    LateProposal(Signed<Proposal>),
    Valid(ValidBlock),
    Status(PeerStatus),
    Operation(Operation),
    RecoveryQuery {
        nonce: Hash,
    },
    RecoveryAnswer(Box<RecoveryAnswer>),
    HeldTips(Vec<HeldTip>),
    BatchRequest(BatchRequest),
    Batch(Arc<Batch>),
    /// Intake that an entry node asks the receiver to put into its own lane.
    Forward(#[borsh(serialize_with = "write_list", deserialize_with = "read_list")] Records<Transaction>),
    Read(ReadMessage),
    Chain(ChainMessage),
    Timeout(Signed<Timeout>),
    /// Asks for the highest round certificate of `height`, and for its valid or else its disputed block.
    CertificateRequest {
        height: Height,
    },
    RoundCertificate(Arc<RoundCertificate>),
    Disputed(Arc<DisputedBlock>),
    /// The validator has rejoined with this permit, and may sign slots of that height and the next again.
    Rejoin(Signed<crate::Rejoin>),
    RelayedBatch(crate::RelayedBatch),
    Lane(crate::LaneMessage),
    Probe(crate::Probe),
    Collector(crate::CollectorMessage),
    /// The sender has compared this [`Message::LateProposal`] with the proposal that it knows for the slot.
    ProposalAck(Proposal),
    /// Asks for the messages that follow a connected event, because the sender's replica started after that event.
    ResendRequest,
    Diagnosis(crate::Diagnosis),
    /// The nonces of the read barriers whose statements the sender is about to relay, under their combined nonce (L7).
    RelayedNonces(#[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_RELAYED_NONCES>")] Vec<Hash>),
    /// The node handles it without the replica.
    Certification(Box<crate::CertificationMessage>),
}

impl Message {
    /// The height, round and signer of a proposal, vote or timeout.
    pub fn get_signed_slot(&self) -> Option<(Height, Round, ValidatorId)> {
        match self {
            Self::Proposal { proposal, .. } => Some((proposal.height, proposal.round, proposal.proposer)),
            Self::Vote { vote, .. } => Some((vote.height, vote.round, vote.validator)),
            Self::Timeout(timeout) => Some((timeout.height, timeout.round, timeout.validator)),
            _ => None,
        }
    }

    /// Bulk messages use their own connection, so that votes never queue behind them.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Batch(_) | Self::RelayedBatch(_) | Self::Forward(_) | Self::Certification(_))
    }

    pub fn get_batch(&self) -> Option<&Arc<Batch>> {
        match self {
            Self::Batch(batch) | Self::RelayedBatch(crate::RelayedBatch { batch, .. }) => Some(batch),
            _ => None,
        }
    }
}
