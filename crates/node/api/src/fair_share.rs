//! Admission by delay (`spec/admission.md`). Lanes are first in, first out, so priority is applied before sealing.

mod backlog;
mod congestion;
#[cfg(test)]
mod network_tests;
#[cfg(test)]
mod queue_tests;
#[cfg(test)]
mod tests;
mod window;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use qledger_types::{Receipt, Transaction, TransactionId, split_units};
use tokio::time::Instant;

use self::backlog::{AdmittedRequest, Backlog, BlockUpdate};
pub use self::congestion::BlockSample;
use self::congestion::{Congestion, DecayingSum, RATE_PERIOD};
use self::window::{Share, Window};

/// Transactions per second that are never an overload: twice the load for which a network is sized.
const ORDINARY_RATE: f64 = 30_000.0;
/// D5: a request without a receipt is late after this plus the block interval.
const BASE_LATE_DELAY: Duration = Duration::from_millis(750);
/// D5: the target delay is this plus the block interval. It is longer, so that the limit stays in force in an overload.
const BASE_TARGET_DELAY: Duration = Duration::from_millis(1250);
/// D5: a request that started this long before one block's publication can enter the next.
const DISSEMINATION_DELAY: Duration = Duration::from_millis(250);
/// D5: the part of the limits that does not depend on receipts. All nodes and their members share it.
const GUARANTEED_COUNT: f64 = 16_384.0;
/// D5: with an empty burst pool, that part is at most the refill of this time, or it alone would cause hedges.
const MAX_GUARANTEED_DELAY: Duration = Duration::from_millis(500);
/// D5: requests count as lost once blocks have omitted all of them for this many target delays.
const LOSS_DELAY_FACTOR: u32 = 4;
/// D6: a longer time between blocks counts as this.
const MAX_BLOCK_GAP: Duration = Duration::from_secs(60);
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
    /// From then to the receipt.
    backlog: Backlog,
    /// When the paced requests so far will have been admitted.
    pacing_end: Option<Instant>,
}

impl Default for Flow {
    fn default() -> Self {
        let unchecked = Window::new(INITIAL_UNCHECKED_COUNT);
        Self { unchecked, backlog: Backlog::default(), pacing_end: None }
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

/// A request's part of its flow's window, until it is dropped.
pub struct Grant {
    pub is_light: bool,
    /// The start time, and transactions per second.
    pacing: Option<(Instant, f64)>,
    member_name: Arc<str>,
    class: RequestClass,
    unchecked: Share,
    time: Instant,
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
    /// The sequence number of each request in a backlog that has no receipt, by its last transaction.
    sequences: HashMap<TransactionId, u64>,
    last_sequence: u64,
    /// Of the latest request with a receipt. The earlier ones are executed or lost, unless a lane may still queue them:
    /// that receipt can come from a copy in another lane.
    completed_sequence: u64,
    /// The time in which blocks have completed no request, without halts.
    omission_duration: Duration,
    has_late_flow: bool,
    /// When a window or a backlog limit last refused a request.
    last_refusal_time: Option<Instant>,
    congestion: Congestion,
    remote_receipts: DecayingSum,
    block_interval: Duration,
    last_block_time: Option<Instant>,
    /// The times between the last three blocks, the latest first.
    block_gaps: [Duration; 2],
    last_single_time: Option<Instant>,
}

impl FairShare {
    pub fn get_pacing_rate(&self) -> f64 {
        self.congestion.pacing_rate
    }

    fn get_target_delay(&self) -> Duration {
        BASE_TARGET_DELAY + self.block_interval
    }

    fn get_block_age(&self, now: Instant) -> Duration {
        self.last_block_time.map_or(Duration::MAX, |time| now - time)
    }

    /// D6. An overload's large blocks are slow too, and must not lift the limits. One long gap may have been a halt, so
    /// it counts in full only if the previous one was as long.
    fn is_halted(&self, now: Instant) -> bool {
        let (target_delay, [last_gap, previous_gap]) = (self.get_target_delay(), self.block_gaps);
        self.get_block_age(now) > 3 * last_gap.min(previous_gap.max(2 * target_delay)).max(target_delay)
    }

    /// D8.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        (self.has_late_flow && !self.is_halted(now)) || is_recent(self.last_refusal_time, now, MAX_QUEUE_DELAY)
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
        let is_halted = self.is_halted(now);
        let pacing_rate = if is_light || is_halted { None } else { self.select_pacing_rate(member_name, class, now) };

        let flow = &mut self.members.get_mut(member_name)?.flows[class as usize];
        let is_network_full = flow.backlog.is_full(flow.unchecked.count_outstanding());
        let is_node_full = flow.unchecked.is_full(now, MAX_QUEUE_DELAY);
        if (is_network_full && !is_halted) || (is_node_full && !is_light) {
            self.last_refusal_time = Some(now);
            return None;
        }
        let start = flow.pacing_end.map_or(now, |end| end.max(now));
        if pacing_rate.is_some() && start - now > MAX_QUEUE_DELAY {
            return None;
        }
        let grant = Grant {
            is_light,
            pacing: pacing_rate.map(|rate| (start, rate)),
            member_name: Arc::clone(member_name),
            class,
            unchecked: flow.unchecked.add_share(transaction_count),
            time: now,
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

    /// Keeps `transaction_count` transactions in the flow's backlog until `last_id` has a receipt, or is lost.
    pub fn record_admission(&mut self, grant: Grant, last_id: TransactionId, transaction_count: usize, now: Instant) {
        let (sequence, start_time) = (self.last_sequence + 1, if grant.is_paced() { now } else { grant.time });
        let Some(flow) = self.find_flow(&grant) else { return };
        flow.backlog.push_request(AdmittedRequest { sequence, last_id, transaction_count, start_time });
        self.sequences.entry(last_id).or_insert(sequence);
        self.last_sequence = sequence;
    }

    pub fn record_receipts(&mut self, receipts: &[Receipt]) {
        if let Some(sequence) = receipts.iter().filter_map(|receipt| self.sequences.remove(&receipt.id)).max() {
            (self.completed_sequence, self.omission_duration) = (self.completed_sequence.max(sequence), Duration::ZERO);
        }
    }

    fn iterate_flows(&self) -> impl Iterator<Item = &Flow> {
        self.members.values().flat_map(|member| &member.flows)
    }

    /// D5. Returns the start of the oldest request that remains.
    fn update_backlogs(&mut self, block: &BlockSample, now: Instant) -> Option<Instant> {
        let (target_delay, block_gap) = (self.get_target_delay(), self.get_block_age(now));
        let are_lost = self.omission_duration > LOSS_DELAY_FACTOR * target_delay;
        let max_guaranteed_count =
            block.drain.refill_rate.unwrap_or(f64::INFINITY) * MAX_GUARANTEED_DELAY.as_secs_f64();
        let update = BlockUpdate {
            late_time: now.checked_sub(BASE_LATE_DELAY + self.block_interval),
            completed_sequence: if are_lost { self.last_sequence } else { self.completed_sequence },
            queue_start: block.drain.queue_start,
            omitted_time: self.last_block_time.and_then(|time| time.checked_sub(DISSEMINATION_DELAY)),
            receipt_count: block.receipt_count,
            block_gap,
            target_delay,
            guaranteed_count: GUARANTEED_COUNT.min(max_guaranteed_count)
                / (block.lane_count * self.members.len()).max(1) as f64,
            follows_halt: self.is_halted(now),
        };
        for flow in self.members.values_mut().flat_map(|member| &mut member.flows) {
            match are_lost && update.queue_start.is_none() {
                true => flow.backlog = Backlog::default(),
                false => flow.backlog.finish_block(&update, flow.unchecked.count_outstanding(), &mut self.sequences),
            }
        }
        let has_late_flow = self.iterate_flows().any(|flow| flow.backlog.is_late());
        self.has_late_flow = has_late_flow;
        let oldest_time = self.iterate_flows().filter_map(|flow| flow.backlog.get_oldest_time()).min();
        match oldest_time {
            Some(_) => self.omission_duration += block_gap.min(target_delay),
            // A new map releases the memory of a halt's backlog.
            None => (self.sequences, self.omission_duration) = Default::default(),
        }
        oldest_time
    }

    /// Call it after the block's receipts are recorded.
    pub fn finish_block(&mut self, block: &BlockSample, now: Instant) {
        self.block_interval = block.block_interval;
        self.members.retain(|_, member| {
            let has_requests = member.flows.iter().any(|flow| flow.backlog.get_oldest_time().is_some());
            has_requests || is_recent(member.last_request_time, now, PROTECTION_DURATION)
        });
        let oldest_time = self.update_backlogs(block, now);
        self.block_gaps = [self.get_block_age(now).min(MAX_BLOCK_GAP), self.block_gaps[0]];
        self.last_block_time = Some(now);
        self.remote_receipts.add_count(block.remote_count, now, RATE_PERIOD);
        // A payment file may mix bulks and single transactions, and must not yield to itself.
        if block.has_singles && block.remote_count > 0 {
            self.last_single_time = Some(now);
        }
        let is_limiting =
            self.iterate_flows().any(|flow| flow.pacing_end.is_some_and(|end| end + block.block_interval > now));
        self.congestion.record_block(block, is_limiting, now - oldest_time.unwrap_or(now), now);
    }
}
