//! Who makes a request, and what that client may use.

use std::num::NonZeroU32;
use std::sync::Arc;

use governor::clock::Clock;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use qledger_schema::{ErrorCode, MAX_SUBMISSION_TRANSACTIONS};
use qledger_types::MAX_READ_PROOF_BYTES;
use tokio_util::sync::CancellationToken;

use crate::Limits;
use crate::budget::Budget;
use crate::error::{ApiError, ApiResult};
use crate::extract::MAX_BINARY_BODY_BYTES;
use crate::signature_check::SignatureCheck;

/// An export holds a block's entries (up to 208 MiB), or a snapshot (70 MB for 600,000 accounts).
const MAX_EXPORTS: u32 = 16;
/// Of each member, in addition to `MAX_EXPORTS`.
const GUARANTEED_EXPORTS: usize = 1;
/// Of each member, in addition to `max_streams`.
const GUARANTEED_STREAMS: usize = 2;
/// Of all members together, beyond each one's `GUARANTEED_OPEN_REQUESTS`.
const MAX_OPEN_REQUESTS: u32 = 65_536;
const GUARANTEED_OPEN_REQUESTS: usize = 256;
/// Up to this many unread bytes, a member's responses do not depend on the others'.
const GUARANTEED_RESPONSE_BYTES: usize = 512 << 10;
const MAX_EXCESS_CHUNKS: u32 = 65_536;
const MAX_PEAK_REQUESTS: u32 = 131_072;
/// Of each member, and of all clients without a valid token. It holds two full connections.
pub const GUARANTEED_PEAK_REQUESTS: u32 = 8192;

/// An extension of every request for a non-public endpoint.
#[derive(Clone)]
pub struct Caller {
    pub scope: crate::tokens::Scope,
    pub member: Arc<Member>,
    /// The member's. Without tokens, the connection's.
    pub signature_check: Arc<SignatureCheck>,
    /// Cancelled when the token is deleted or its scope changes.
    pub revocation: CancellationToken,
}

/// What requests hold at the same time: those of the whole node, or those of one member.
#[derive(Clone)]
pub struct Resources {
    pub streams: Budget,
    pub exports: Budget,
    pub waiting_transactions: Budget,
    pub request_bytes: Budget,
    pub response_bytes: Budget,
    /// Always the whole node's.
    pub open_requests: Budget,
    /// Unsent chunks of HTTP/2 responses that count as no open request, such as refusals.
    pub excess_chunks: Budget,
    /// The sum of each open HTTP/2 connection's highest number of concurrent requests.
    pub peak_requests: Budget,
}

impl Resources {
    pub fn new(limits: &Limits) -> Self {
        Self {
            streams: Budget::new("max_streams", limits.max_streams),
            exports: Budget::new("max_exports", MAX_EXPORTS),
            waiting_transactions: Budget::new("max_waiting_transactions", limits.max_waiting_transactions),
            request_bytes: Budget::new("max_request_bytes", limits.max_request_bytes),
            response_bytes: Budget::new("max_response_bytes", limits.max_response_bytes),
            open_requests: Budget::new("max_open_requests", MAX_OPEN_REQUESTS),
            excess_chunks: Budget::new("unsent chunks", MAX_EXCESS_CHUNKS),
            peak_requests: Budget::new("peak requests", MAX_PEAK_REQUESTS),
        }
    }

    /// For one member, or for all clients without a valid token.
    pub fn create_chunk_share(&self) -> Budget {
        Budget::new("unsent chunks", MAX_EXCESS_CHUNKS / 8).with_parent(&self.excess_chunks, 0)
    }

    fn create_shares(&self) -> Self {
        Self {
            streams: self.streams.create_share(0).with_parent(&self.streams, GUARANTEED_STREAMS),
            exports: self.exports.create_share(0).with_parent(&self.exports, GUARANTEED_EXPORTS),
            // Both guarantees hold the largest submission.
            waiting_transactions: (self.waiting_transactions.create_share(MAX_SUBMISSION_TRANSACTIONS as u32))
                .with_parent(&self.waiting_transactions, MAX_SUBMISSION_TRANSACTIONS),
            request_bytes: (self.request_bytes.create_share(MAX_BINARY_BODY_BYTES as u32))
                .with_parent(&self.request_bytes, MAX_BINARY_BODY_BYTES),
            response_bytes: self
                .response_bytes
                .create_share(0)
                .with_parent(&self.response_bytes, GUARANTEED_RESPONSE_BYTES),
            open_requests: self.open_requests.clone(),
            excess_chunks: self.create_chunk_share(),
            peak_requests: (self.peak_requests.create_share(0))
                .with_parent(&self.peak_requests, GUARANTEED_PEAK_REQUESTS as usize),
        }
    }
}

pub struct Member {
    pub name: Arc<str>,
    pub resources: Resources,
    /// Each makes a connection unevictable.
    pub open_requests: Budget,
    /// Proofs that await their read certificate. It holds one query, so that members take turns.
    pub read_proof_bytes: Budget,
    pub signature_check: Arc<SignatureCheck>,
    request_limiter: Option<DefaultDirectRateLimiter>,
    transaction_limiter: Option<DefaultDirectRateLimiter>,
}

impl Member {
    pub fn new(name: &str, limits: &Limits, resources: &Resources) -> Self {
        // The largest submission must be able to pass, however low the rate.
        let min_burst = const { NonZeroU32::new(MAX_SUBMISSION_TRANSACTIONS as u32).unwrap() };
        let rate = limits.transactions_per_second;
        Self {
            name: name.into(),
            request_limiter: Some(RateLimiter::direct(Quota::per_second(limits.requests_per_second))),
            transaction_limiter: Some(RateLimiter::direct(Quota::per_second(rate).allow_burst(rate.max(min_burst)))),
            ..Self::new_anonymous(limits, resources.create_shares())
        }
    }

    /// Stands for all clients of a node without tokens.
    pub fn new_anonymous(limits: &Limits, resources: Resources) -> Self {
        Self {
            name: "".into(),
            open_requests: Budget::new("max_connections", limits.max_connections)
                .create_share(0)
                .with_parent(&resources.open_requests, GUARANTEED_OPEN_REQUESTS),
            read_proof_bytes: Budget::new("bytes of reads awaiting a certificate", MAX_READ_PROOF_BYTES as u32),
            resources,
            signature_check: Arc::default(),
            request_limiter: None,
            transaction_limiter: None,
        }
    }

    pub fn charge_request(&self) -> ApiResult<()> {
        self.charge_limiter(self.request_limiter.as_ref(), 1, "requests_per_second")
    }

    pub fn charge_transactions(&self, count: usize) -> ApiResult<()> {
        self.charge_limiter(self.transaction_limiter.as_ref(), count as u32, "transactions_per_second")
    }

    fn charge_limiter(&self, limiter: Option<&DefaultDirectRateLimiter>, count: u32, name: &str) -> ApiResult<()> {
        let Some((limiter, count)) = limiter.zip(NonZeroU32::new(count)) else { return Ok(()) };
        let build_error = || ApiError::new(ErrorCode::RateLimited, format!("member {} exceeds {name}", self.name));
        match limiter.check_n(count) {
            Ok(Ok(())) => Ok(()),
            Ok(Err(refusal)) => Err(build_error().with_retry_after(refusal.wait_time_from(limiter.clock().now()))),
            Err(_) => Err(build_error()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two members fill the budget. A third must still be able to reserve `unit_count`, and no more.
    fn assert_guaranteed_share(get_budget: fn(&Resources) -> &Budget, unit_count: usize) {
        let resources = Resources::new(&Limits::default());
        let [first, second, third] = std::array::from_fn(|_| get_budget(&resources.create_shares()).clone());
        let mut reservations = Vec::new();
        for (share, count) in [(&first, 1024), (&second, 1024), (&second, 1)] {
            reservations.extend(std::iter::from_fn(|| share.reserve_units(count).ok()));
        }
        assert!(get_budget(&resources).reserve_units(1).is_err());
        let reservation = third.reserve_units(unit_count);
        assert!(reservation.is_ok(), "the third member was refused {unit_count} units of {}", third.get_name());
        assert!([first, second, third].iter().all(|share| share.reserve_units(1).is_err()));
    }

    #[test]
    fn test_bug_1057_streams_and_exports_are_guaranteed_and_bounded() {
        let resources = Resources::new(&Limits::default());
        let shares = resources.create_shares();
        for (budget, share, expected_count) in [
            (&resources.streams, &shares.streams, GUARANTEED_STREAMS),
            (&resources.exports, &shares.exports, GUARANTEED_EXPORTS),
        ] {
            let _whole_budget = budget.reserve_units(usize::MAX);
            let reservations = Vec::from_iter(std::iter::from_fn(|| share.reserve_units(1).ok()));
            assert_eq!(reservations.len(), expected_count, "{}", budget.get_name());
        }
    }

    #[test]
    fn test_bug_1006_largest_submission_fits_when_others_fill_max_request_bytes() {
        assert_guaranteed_share(|resources| &resources.request_bytes, MAX_BINARY_BODY_BYTES);
    }

    #[test]
    fn test_bug_1006_largest_submission_fits_when_others_fill_max_waiting_transactions() {
        assert_guaranteed_share(|resources| &resources.waiting_transactions, MAX_SUBMISSION_TRANSACTIONS);
    }
}
