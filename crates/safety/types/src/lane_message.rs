//! Messages that carry, request and forward the lanes' batches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Batch, BatchHeader, LaneTip, TransactionId, ValidatorId};

pub const MAX_REQUESTED_BATCHES: usize = 256;
pub const MAX_REQUESTED_HEADERS: usize = 1024;

/// Asks for these batches, in this order.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchRequest {
    pub lane: ValidatorId,
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_REQUESTED_BATCHES>")]
    pub batches: Vec<LaneTip>,
}

/// A batch in the relay tree (C28). A relay checks only the header's signature, so the owner answers for the rest.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayedBatch {
    /// The validators to which the receiver sends it, in strictly ascending order. Empty on the second hop.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")]
    pub targets: Vec<ValidatorId>,
    pub batch: Arc<Batch>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LaneMessage {
    /// The head of the sender's own lane.
    Head(LaneTip),
    /// Asks for the headers of `tip` and its ancestors, `header_count` in all.
    HeaderRequest { lane: ValidatorId, tip: LaneTip, header_count: u32 },
    /// Newest first. The hash chain authenticates them.
    Headers(#[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_REQUESTED_HEADERS>")] Vec<BatchHeader>),
    /// The sender will not seal the forward that starts with this transaction.
    ForwardRefusal(TransactionId),
    /// The lanes whose bucket at the sender lacks at least a full batch. Sent on each connection.
    QuotaReport(
        #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")] Vec<QuotaUsage>,
    ),
    /// The sender has relayed and verified the receiver's batch with this sequence number.
    RelayAck(u64),
    /// The sender has reconnected after an isolation. For this long, cuts of its lane need the validators' reports.
    Returning { duration_ms: u32 },
    /// The head of the receiver's lane, as the sender holds it. Sent on each connection and key rotation, unless it is final.
    HeldHead(LaneTip),
    /// The sender has taken the observer's forward that starts with this transaction as its own intake.
    ForwardAcceptance(TransactionId),
    /// The sender's unfinalized heads of the lanes whose owners a vote request has named (R12).
    RoutedHeads(
        #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")]
        Vec<crate::LaneCut>,
    ),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuotaUsage {
    pub lane: ValidatorId,
    /// The bucket's deficit less the lane's unfinalized transactions, which the receiver charges when it gets them.
    pub finalized_count: i64,
}

/// Measures the round trip to a validator. `sent_ms` is the monotonic time of the ping's sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Probe {
    Ping { sent_ms: u64 },
    Pong { sent_ms: u64 },
}
