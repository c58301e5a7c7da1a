//! What a state sync knows about one peer, and how it classifies the peer's failures (Y7).

use std::collections::BTreeSet;

use qledger_types::Height;

use crate::SyncSettings;
use crate::protocol::{Failure, Offer};

/// The pause after a failure that an honest peer can cause.
const BACKOFF_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Peer {
    pub is_connected: bool,
    /// Whether its offers were verified, or the query failed, at least once.
    pub has_answered: bool,
    /// Whether an offers or transitions request is in flight.
    pub is_querying: bool,
    pub next_query_ms: u64,
    /// Offers that wait for membership transitions.
    pub unverified_offers: Vec<Offer>,
    pub offered_heights: BTreeSet<Height>,
    /// Heights that it offered and then did not have.
    pub withdrawn_heights: BTreeSet<Height>,
    /// Whether its offers were discarded after a withdrawal, and new ones have not arrived.
    pub is_refreshing_offers: bool,
    /// Valid responses with chunks since its last fault. It may have one more request than that in flight.
    pub delivered_count: usize,
    pub fault: Option<String>,
    suspended_until_ms: u64,
    backoff_until_ms: u64,
    failing_since_ms: Option<u64>,
}

impl Peer {
    pub fn is_usable(&self, now_ms: u64) -> bool {
        self.is_connected && now_ms >= self.suspended_until_ms
    }

    pub fn is_source(&self, now_ms: u64, height: Height) -> bool {
        self.is_usable(now_ms) && self.offered_heights.contains(&height)
    }

    pub fn can_request(&self, now_ms: u64, height: Height) -> bool {
        self.is_source(now_ms, height) && now_ms >= self.backoff_until_ms
    }

    pub fn record_delivery(&mut self) {
        self.delivered_count += 1;
        self.failing_since_ms = None;
    }

    pub fn record_fault(&mut self, now_ms: u64, settings: &SyncSettings, reason: String) {
        self.suspended_until_ms = now_ms.saturating_add(settings.suspension_ms);
        (self.fault, self.delivered_count, self.failing_since_ms) = (Some(reason), 0, None);
    }

    /// Classifies a failed request for the manifest or a chunk of the checkpoint at `height`.
    pub fn record_download_failure(&mut self, now_ms: u64, settings: &SyncSettings, height: Height, failure: &Failure) {
        match failure {
            Failure::Absent => {
                // Its other offers are as old, and a newer checkpoint will be served for longer.
                if self.withdrawn_heights.insert(height) {
                    self.offered_heights.clear();
                    (self.is_refreshing_offers, self.next_query_ms) = (true, now_ms);
                }
            }
            Failure::Unavailable(_) => {
                self.backoff_until_ms = now_ms + BACKOFF_MS;
                if now_ms - *self.failing_since_ms.get_or_insert(now_ms) >= settings.request_timeout_ms {
                    self.record_fault(now_ms, settings, format!("for {} ms, {failure}", settings.request_timeout_ms));
                }
            }
            Failure::Timeout(_) | Failure::Invalid(_) => self.record_fault(now_ms, settings, failure.to_string()),
        }
    }
}
