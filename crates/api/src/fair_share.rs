//! Admission by delay (`spec/admission.md`). Lanes are first in, first out, so priority is applied before sealing.

mod congestion;
#[cfg(test)]
mod tests;
mod window;

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use qledger_types::{Receipt, Transaction, TransactionId, split_units};

pub use self::congestion::BlockSample;
use self::congestion::{Congestion, DecayingSum, RATE_PERIOD};
use self::window::{Share, Window};

/// Transactions per second that are never an overload: twice the load for which a network is sized.
const ORDINARY_RATE: f64 = 30_000.0;
/// D2: the latency limit is this plus two block intervals.
const BASE_LATENCY_LIMIT: Duration = Duration::from_millis(1500);
/// A transaction that was lost or skipped gets no receipt, so it leaves its window after this many latency limits.
const IN_FLIGHT_LIFETIME_FACTOR: u32 = 4;
/// D3: how long after a light submission heavy flows are paced.
const PROTECTION_DURATION: Duration = Duration::from_secs(60);
/// The same, if the submission may be the heavy client's own.
const SHORT_PROTECTION_DURATION: Duration = Duration::from_secs(5);
/// D2, D3: a heavy request that would wait longer for its checks or for pacing is refused.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// D2: a new flow's window of unchecked transactions. It is small, because the node's speed is not measured yet.
const INITIAL_UNCHECKED_COUNT: f64 = 8192.0;
/// A client that retries after this time finds its flow's queue half empty.
pub const RETRY_DELAY: Duration = Duration::from_millis(250);
const MIN_LARGE_REQUEST_SIZE: usize = 1024;
const MIN_LARGE_BULK_SIZE: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestClass {
    Small,
    Large,
    Bulk,
}

impl RequestClass {
    pub fn classify_request(transactions: &[Transaction]) -> Self {
        match transactions.len() {
            length if length >= MIN_LARGE_BULK_SIZE * split_units(transactions).count().max(1) => Self::Bulk,
            MIN_LARGE_REQUEST_SIZE.. => Self::Large,
            _ => Self::Small,
        }
    }
}

/// One member's requests of one class.
struct Flow {
    /// From the grant to the end of the lookups and signature checks.
    unchecked: Window,
    /// From the grant to the receipt.
    unexecuted: Window,
    /// When the paced requests so far will have been admitted.
    pacing_end: Option<Instant>,
}

impl Default for Flow {
    fn default() -> Self {
        let unchecked = Window::new(INITIAL_UNCHECKED_COUNT);
        Self { unchecked, unexecuted: Window::default(), pacing_end: None }
    }
}

#[derive(Default)]
struct MemberFlows {
    /// By [`RequestClass`].
    flows: [Flow; 3],
    /// Offered transactions outside large bulks, refused ones included.
    demand: DecayingSum,
    last_request_time: Option<Instant>,
    last_small_request_time: Option<Instant>,
}

impl MemberFlows {
    /// The member's demand per second, if it had a light flow within `duration`.
    fn get_light_rate(&self, now: Instant, duration: Duration) -> Option<f64> {
        let is_active = is_recent(self.last_small_request_time, now, duration);
        is_active.then(|| self.demand.get_sum(now, RATE_PERIOD)).filter(|rate| *rate <= ORDINARY_RATE)
    }
}

fn is_recent(time: Option<Instant>, now: Instant, duration: Duration) -> bool {
    time.is_some_and(|time| now - time < duration)
}

/// A request's part of its flow's windows, until it is dropped.
pub struct Grant {
    pub is_light: bool,
    /// The start time, and transactions per second.
    pacing: Option<(Instant, f64)>,
    member_name: Arc<str>,
    class: RequestClass,
    unchecked: Share,
    unexecuted: Share,
}

impl Grant {
    pub fn is_paced(&self) -> bool {
        self.pacing.is_some()
    }

    /// When the transaction at `index` may be admitted, or `None` if the request is not paced.
    pub fn get_release_time(&self, index: usize) -> Option<Instant> {
        self.pacing.map(|(start, rate)| start + Duration::from_secs_f64(index as f64 / rate))
    }
}

#[derive(Default)]
pub struct FairShare {
    members: HashMap<Arc<str>, MemberFlows>,
    /// By the last admitted transaction of each request, with its admission time.
    in_flight: HashMap<TransactionId, (Grant, Instant)>,
    congestion: Congestion,
    remote_receipts: DecayingSum,
    /// Of the latest request with a receipt. An earlier one without a receipt may be lost, so it indicates no queue.
    completed_admission_time: Option<Instant>,
    block_interval: Duration,
    last_block_time: Option<Instant>,
    /// The time between the last two blocks, up to the latency limit.
    last_block_gap: Duration,
    last_single_time: Option<Instant>,
}

impl FairShare {
    pub fn get_pacing_rate(&self) -> f64 {
        self.congestion.pacing_rate
    }

    fn get_latency_limit(&self) -> Duration {
        BASE_LATENCY_LIMIT + 2 * self.block_interval
    }

    fn get_block_age(&self, now: Instant) -> Duration {
        self.last_block_time.map_or(Duration::MAX, |time| now - time)
    }

    /// D5. An overload's large blocks are slow too, and must not lift the windows.
    fn is_block_overdue(&self, now: Instant) -> bool {
        self.get_block_age(now) > self.get_latency_limit() / 2 + 2 * self.last_block_gap
    }

    /// Returns `None` if the request exceeds its flow's share.
    pub fn request_grant(
        &mut self,
        member_name: &Arc<str>,
        class: RequestClass,
        transaction_count: usize,
        now: Instant,
    ) -> Option<Grant> {
        let member = self.members.entry(Arc::clone(member_name)).or_default();
        member.last_request_time = Some(now);
        if class != RequestClass::Bulk {
            member.demand.add_count(transaction_count, now, RATE_PERIOD);
        }
        if class == RequestClass::Small {
            member.last_small_request_time = Some(now);
        }
        let is_light = class == RequestClass::Small && member.get_light_rate(now, PROTECTION_DURATION).is_some();
        // D5.
        let (is_overdue, is_halted) =
            (self.is_block_overdue(now), self.get_block_age(now) > 2 * self.get_latency_limit());
        let pacing_rate = if is_light || is_halted { None } else { self.select_pacing_rate(member_name, class, now) };

        // D2.
        let (latency_limit, member_count) = (self.get_latency_limit(), self.members.len());
        let flow = &mut self.members.get_mut(member_name)?.flows[class as usize];
        let min_window = ORDINARY_RATE * latency_limit.as_secs_f64() / if is_light { 1.0 } else { member_count as f64 };
        let is_network_full = flow.unexecuted.is_full(min_window, now, latency_limit);
        let is_node_full = flow.unchecked.is_full(0.0, now, MAX_QUEUE_DELAY);
        let start = flow.pacing_end.map_or(now, |end| end.max(now));
        let is_too_late = pacing_rate.is_some() && start - now > MAX_QUEUE_DELAY;
        if (is_network_full && !is_overdue) || (is_node_full && !is_light) || is_too_late {
            return None;
        }
        let grant = Grant {
            is_light,
            pacing: pacing_rate.map(|rate| (start, rate)),
            member_name: Arc::clone(member_name),
            class,
            unchecked: flow.unchecked.add_share(transaction_count),
            unexecuted: flow.unexecuted.add_share(transaction_count),
        };
        flow.pacing_end = grant.get_release_time(transaction_count);
        Some(grant)
    }

    /// D3: the rate of a heavy flow, or `None` if it has nobody to yield to.
    fn select_pacing_rate(&self, member_name: &str, class: RequestClass, now: Instant) -> Option<f64> {
        let is_bulk = class == RequestClass::Bulk;
        let light_rates = self.members.iter().filter_map(|(name, member)| match name.as_ref() == member_name {
            true => member.get_light_rate(now, SHORT_PROTECTION_DURATION).filter(|_| is_bulk),
            false => member.get_light_rate(now, PROTECTION_DURATION),
        });
        let light_rate = light_rates.reduce(f64::max);
        let has_remote_flow = if is_bulk {
            is_recent(self.last_single_time, now, SHORT_PROTECTION_DURATION)
        } else {
            !member_name.is_empty() && (1.0..ORDINARY_RATE).contains(&self.remote_receipts.get_sum(now, RATE_PERIOD))
        };
        light_rate.or(has_remote_flow.then_some(0.0)).map(|rate| rate.max(self.congestion.pacing_rate))
    }

    fn find_flow(&mut self, grant: &Grant) -> Option<&mut Flow> {
        Some(&mut self.members.get_mut(&grant.member_name)?.flows[grant.class as usize])
    }

    /// `remaining_count` transactions of the request are still unchecked.
    pub fn record_checks(&mut self, grant: &mut Grant, remaining_count: usize, now: Instant) {
        if let Some(flow) = self.find_flow(grant) {
            flow.unchecked.complete_share(&mut grant.unchecked, remaining_count, now, MAX_QUEUE_DELAY);
        }
    }

    /// Keeps `admitted_count` transactions in the flow's window until `last_id` has a receipt.
    pub fn record_admission(&mut self, mut grant: Grant, last_id: TransactionId, admitted_count: usize, now: Instant) {
        grant.unexecuted.reduce_to(admitted_count);
        self.in_flight.insert(last_id, (grant, now));
    }

    pub fn record_receipts(&mut self, receipts: &[Receipt], now: Instant) {
        let latency_limit = self.get_latency_limit();
        for receipt in receipts {
            let Some((mut grant, admission_time)) = self.in_flight.remove(&receipt.id) else { continue };
            if let Some(flow) = self.find_flow(&grant) {
                flow.unexecuted.complete_share(&mut grant.unexecuted, 0, now, latency_limit);
            }
            self.completed_admission_time = self.completed_admission_time.max(Some(admission_time));
        }
    }

    /// Call it after the block's receipts are recorded.
    pub fn finish_block(&mut self, block: &BlockSample, now: Instant) {
        // D5: the backlog of a halt counts against no window.
        let lifetime = if self.is_block_overdue(now) {
            Duration::ZERO
        } else {
            IN_FLIGHT_LIFETIME_FACTOR * self.get_latency_limit()
        };
        self.in_flight.retain(|_, (_, admission_time)| now - *admission_time < lifetime);
        self.members.retain(|_, member| {
            let has_grants = member.flows.iter().any(|flow| !flow.unexecuted.is_empty());
            has_grants || is_recent(member.last_request_time, now, PROTECTION_DURATION)
        });
        self.last_block_gap = self.get_block_age(now).min(self.get_latency_limit());
        (self.block_interval, self.last_block_time) = (block.block_interval, Some(now));
        self.remote_receipts.add_count(block.remote_count, now, RATE_PERIOD);
        // A payment file may mix bulks and single transactions, and must not yield to itself.
        if block.has_singles && block.remote_count > 0 {
            self.last_single_time = Some(now);
        }
        let mut flows = self.members.values().flat_map(|member| &member.flows);
        let is_limiting = flows.any(|flow| flow.pacing_end.is_some_and(|end| end + block.block_interval > now));
        let admission_times = self.in_flight.values().map(|(_, time)| *time);
        let oldest_time = admission_times.filter(|time| Some(*time) > self.completed_admission_time).min();
        self.congestion.record_block(block, is_limiting, now - oldest_time.unwrap_or(now), now);
    }
}
