//! Limits on forwarding intake to other validators' lanes (C32).

use std::collections::BTreeMap;

use qledger_types::ValidatorId;

use crate::token_bucket::{Quota, TokenBucket};

/// One end of a forward. A dropped forward is lost, so each of the sender's limits is stricter than the receiver's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ForwardRole {
    Sender,
    Receiver,
}

pub(crate) struct ForwardLimits {
    /// How long a pair's bucket takes to fill.
    burst_ms: u64,
    /// The headroom that the lane keeps for its owner's clients, relative to a full bucket.
    pub min_headroom_percent: u64,
    /// The lane's batch count, relative to what its owner may hold.
    pub max_batch_percent: u64,
    /// The backlog of all lanes, relative to `backlog_limit`.
    pub max_backlog_percent: u64,
    /// Beyond `max_backlog_percent`: the lane's backlog, relative to its equal share.
    pub max_share_percent: u64,
}

impl ForwardRole {
    pub(crate) fn get_limits(self) -> ForwardLimits {
        match self {
            Self::Sender => ForwardLimits {
                burst_ms: 30_000,
                min_headroom_percent: 50,
                max_batch_percent: 90,
                max_backlog_percent: 90,
                max_share_percent: 50,
            },
            Self::Receiver => ForwardLimits {
                burst_ms: 60_000,
                min_headroom_percent: 25,
                max_batch_percent: 100,
                max_backlog_percent: 95,
                max_share_percent: 75,
            },
        }
    }
}

/// What this node has forwarded to, and accepted from, each validator. A reconnection does not reset it.
#[derive(Debug, Default)]
pub struct ForwardBuckets {
    buckets: BTreeMap<(ForwardRole, ValidatorId), TokenBucket>,
}

impl ForwardBuckets {
    /// Charges a forward of `count` transactions if it is within `pair_rate` per second, and returns whether it is.
    pub fn try_charge_forward(
        &mut self,
        role: ForwardRole,
        peer: ValidatorId,
        pair_rate: u64,
        now_ms: u64,
        count: u64,
    ) -> bool {
        let quota = Quota::from_duration(pair_rate, role.get_limits().burst_ms);
        self.buckets.entry((role, peer)).or_default().try_charge_count(quota, now_ms, count)
    }
}
