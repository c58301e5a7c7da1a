//! The pool's scheduling: the current block's batches first, fair between sources, in order within one, and each batch
//! verified once.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use qledger_replica::VerifiedBulk;
use qledger_types::{Hash, LaneCut, LaneTip, PublicKey};

use super::load::Load;
use super::{CheckResult, Refusal, Work};

/// The cost per signature stops falling at about this size.
pub(super) const GROUP_TRANSACTIONS: usize = 4096;
/// Only one thread at a time verifies a smaller group, so that small jobs accumulate meanwhile.
const MIN_PARALLEL_TRANSACTIONS: usize = 1024;
/// A source keeps its turn up to this many transactions, or one with small batches would starve beside full ones.
const TURN_TRANSACTIONS: usize = 1024;
/// How long a batch that no proposal depends on waits for other jobs. A group's fixed cost equals 15 signatures.
pub(super) const MAX_BATCH_DELAY: Duration = Duration::from_millis(5);
/// Each of the two generations of remembered batches.
const VERIFIED_GENERATION_SIZE: usize = 4096;
/// After an invalid job, a peer's jobs are dropped for this long, and the API's are kept out of peers' groups.
const PENALTY_DURATION: Duration = Duration::from_secs(30);

/// A peer, or `None` for the API.
type Source = Option<PublicKey>;
/// The hash does not cover the signature, and a copy with a forged signature must not displace the real batch.
type BatchKey = (Hash, [u8; 64]);

pub(super) struct Job {
    pub work: Work,
    pub arrival_time: Instant,
    source: Source,
    sequence: u64,
    key: Option<BatchKey>,
}

pub(super) struct Group {
    pub jobs: Vec<Job>,
    pub transaction_count: usize,
    is_small: bool,
    generation: u64,
}

#[derive(Default)]
struct SourceQueue {
    waiting: VecDeque<Job>,
    /// The transactions that it has had in its current turn.
    turn_count: usize,
    next_sequence: u64,
    next_delivery: u64,
    /// Jobs that finished before an earlier one. A cancelled job has no result.
    finished: BTreeMap<u64, (Work, Option<CheckResult>)>,
    penalty_end: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Queue {
    sources: HashMap<Source, SourceQueue>,
    /// The sources with waiting jobs, in round-robin order.
    rotation: VecDeque<Source>,
    /// Each with the copies that wait for it. A copy is delivered too, because only the requested peer's is exempt from
    /// the lane's quota.
    queued_batches: BTreeMap<BatchKey, Vec<(Source, Work)>>,
    /// The current generation, then the previous one.
    verified_batches: [HashSet<BatchKey>; 2],
    /// Counts the changes that have added a verifier (SV4).
    pub generation: u64,
    is_small_group_running: bool,
    pub waiting_count: usize,
    pub is_proposing: bool,
    pub is_resolving: bool,
    /// The arrival of the latest proposal, which may depend on any earlier job.
    pub proposal_time: Option<Instant>,
    /// The current block waits for the batches up to these tips. In ascending lane order.
    pub required_tips: Vec<LaneCut>,
    pub load: Load,
    /// Whether a worker waits for the end of [`Self::compute_delay`].
    pub has_timer: bool,
    pub is_closed: bool,
}

impl Queue {
    pub fn is_penalized(&self, source: Source) -> bool {
        self.sources.get(&source).and_then(|queue| queue.penalty_end).is_some_and(|end| Instant::now() < end)
    }

    pub fn push_work(&mut self, source: Source, work: Work) {
        let key = work.get_batch().map(|batch| (batch.compute_hash(), batch.get_header().signature.0));
        if source.is_some() && self.is_penalized(source) {
            return;
        }
        if let Some(copies) = key.and_then(|key| self.queued_batches.get_mut(&key)) {
            return copies.push((source, work));
        }
        self.queued_batches.extend(key.map(|key| (key, Vec::new())));
        let queue = self.sources.entry(source).or_default();
        let job = Job { work, arrival_time: Instant::now(), source, sequence: queue.next_sequence, key };
        queue.next_sequence += 1;
        if key.is_some_and(|key| self.verified_batches.iter().any(|generation| generation.contains(&key))) {
            return self.finish_job(job, Some(CheckResult::Valid));
        }
        if queue.waiting.is_empty() {
            self.rotation.push_back(source);
        }
        self.waiting_count += job.work.get_transactions().len();
        queue.waiting.push_back(job);
    }

    pub fn is_known_batch(&self, key: &BatchKey) -> bool {
        self.queued_batches.contains_key(key) || self.verified_batches.iter().any(|generation| generation.contains(key))
    }

    pub fn has_batch(&self, hash: Hash) -> bool {
        self.queued_batches.range((hash, [0; 64])..=(hash, [u8::MAX; 64])).next().is_some()
    }

    /// Cancels the waiting batches at or below the finalized `lane_tips`.
    pub fn cancel_finalized(&mut self, lane_tips: &[LaneTip]) {
        let is_finalized = |job: &Job| {
            let Some(header) = job.work.get_batch().map(|batch| batch.get_header()) else { return false };
            lane_tips.get(usize::from(header.lane)).is_some_and(|tip| header.sequence <= tip.sequence)
        };
        let mut cancelled = VecDeque::new();
        self.rotation.retain(|source| {
            let waiting = &mut self.sources.get_mut(source).expect("a rotating source has a queue").waiting;
            let mut finalized;
            (finalized, *waiting) = waiting.drain(..).partition(is_finalized);
            cancelled.append(&mut finalized);
            !waiting.is_empty()
        });
        for job in cancelled {
            self.waiting_count -= job.work.get_transactions().len();
            // Its copies would be queued in its stead.
            job.key.and_then(|key| self.queued_batches.remove(&key));
            self.finish_job(job, None);
        }
    }

    /// The time until the next group is due, or `None` if no group can start.
    pub fn compute_delay(&self, now: Instant) -> Option<Duration> {
        if !self.can_start_group() {
            return None;
        }
        if self.waiting_count >= GROUP_TRANSACTIONS {
            return Some(Duration::ZERO);
        }
        let load_delay = self.load.compute_delay(now);
        let batch_delay = if self.is_proposing || self.is_resolving { Duration::ZERO } else { MAX_BATCH_DELAY };
        let compute_job_delay = |job: &Job| {
            let delay = match job.key {
                Some(_) if Some(job.arrival_time) <= self.proposal_time => Duration::ZERO,
                Some(_) => load_delay.max(batch_delay),
                None => load_delay,
            };
            delay.saturating_sub(now.saturating_duration_since(job.arrival_time))
        };
        self.rotation.iter().flat_map(|source| &self.sources[source].waiting).map(compute_job_delay).min()
    }

    fn can_start_group(&self) -> bool {
        !self.rotation.is_empty() && (!self.is_small_group_running || self.waiting_count >= MIN_PARALLEL_TRANSACTIONS)
    }

    fn is_required(&self, job: &Job) -> bool {
        job.work.get_batch().map(|batch| batch.get_header()).is_some_and(|header| {
            let index = self.required_tips.binary_search_by_key(&header.lane, |cut| cut.lane);
            index.is_ok_and(|index| header.sequence <= self.required_tips[index].tip.sequence)
        })
    }

    /// For each source with a required job, the sequence number of its last one. Its earlier jobs are delivered first,
    /// so they are as urgent.
    fn find_required_sequences(&self) -> HashMap<Source, u64> {
        let sources = self.rotation.iter().filter(|_| !self.required_tips.is_empty());
        let jobs = sources.filter_map(|source| self.sources[source].waiting.iter().rfind(|job| self.is_required(job)));
        jobs.map(|job| (job.source, job.sequence)).collect()
    }

    pub fn take_group(&mut self) -> Option<Group> {
        if !self.can_start_group() {
            return None;
        }
        let is_small = self.waiting_count < MIN_PARALLEL_TRANSACTIONS;
        self.is_small_group_running |= is_small;
        // Otherwise a client could make every group fail, and double the cost of peers' batches.
        let is_api_isolated = self.is_penalized(None);
        let required_sequences = self.find_required_sequences();
        // Other jobs may share a small group, which would otherwise block them.
        let is_exclusive = !required_sequences.is_empty() && !is_small;
        let mut group = Group { jobs: Vec::new(), transaction_count: 0, is_small, generation: self.generation };
        while group.transaction_count < GROUP_TRANSACTIONS {
            let is_api_group = group.jobs.first().filter(|_| is_api_isolated).map(|job| job.source.is_none());
            let may_join = |source: &Source| is_api_group.is_none_or(|is_api| is_api == source.is_none());
            let is_urgent = |source: &Source| {
                required_sequences.get(source).is_some_and(|last| self.sources[source].waiting[0].sequence <= *last)
            };
            let position =
                self.rotation.iter().position(|source| may_join(source) && (!is_exclusive || is_urgent(source)));
            let Some(source) = position.and_then(|position| self.rotation.remove(position)) else { break };
            let queue = self.sources.get_mut(&source).expect("a rotating source has a queue");
            let job = queue.waiting.pop_front().expect("a rotating source has a job");
            let transaction_count = job.work.get_transactions().len();
            queue.turn_count += transaction_count;
            if queue.waiting.is_empty() {
                queue.turn_count = 0;
            } else if queue.turn_count < TURN_TRANSACTIONS {
                self.rotation.push_front(source);
            } else {
                queue.turn_count = 0;
                self.rotation.push_back(source);
            }
            group.transaction_count += transaction_count;
            group.jobs.push(job);
        }
        self.waiting_count -= group.transaction_count;
        Some(group)
    }

    pub fn start_generation(&mut self) {
        self.generation += 1;
        self.verified_batches = Default::default();
    }

    pub fn finish_group(&mut self, group: Group, results: Vec<CheckResult>) {
        self.is_small_group_running &= !group.is_small;
        for (job, result) in group.jobs.into_iter().zip(results) {
            if let CheckResult::InvalidPayload(signer, _) = result {
                self.penalize_source(Some(signer));
            } else if !matches!(result, CheckResult::Valid | CheckResult::Disputed) {
                self.penalize_source(job.source);
            } else if let Some(key) =
                job.key.filter(|_| group.generation == self.generation && result == CheckResult::Valid)
            {
                if self.verified_batches[0].len() == VERIFIED_GENERATION_SIZE {
                    self.verified_batches[1] = std::mem::take(&mut self.verified_batches[0]);
                }
                self.verified_batches[0].insert(key);
            }
            self.finish_job(job, Some(result));
        }
    }

    fn penalize_source(&mut self, source: Source) {
        let queue = self.sources.entry(source).or_default();
        queue.penalty_end = Some(Instant::now() + PENALTY_DURATION);
        if source.is_some() {
            self.rotation.retain(|other| *other != source);
            for job in std::mem::take(&mut queue.waiting) {
                self.waiting_count -= job.work.get_transactions().len();
                self.finish_job(job, None);
            }
        }
    }

    fn finish_job(&mut self, job: Job, result: Option<CheckResult>) {
        let copies = job.key.and_then(|key| self.queued_batches.remove(&key)).unwrap_or_default();
        if job.source.is_none() {
            return deliver_result(None, job.work, result);
        }
        let queue = self.sources.entry(job.source).or_default();
        queue.finished.insert(job.sequence, (job.work, result));
        while let Some((work, result)) = queue.finished.remove(&queue.next_delivery) {
            queue.next_delivery += 1;
            deliver_result(job.source, work, result);
        }
        copies.into_iter().for_each(|(source, work)| self.push_work(source, work));
    }
}

fn deliver_result(source: Source, work: Work, result: Option<CheckResult>) {
    match (work, result) {
        (Work::Message { message, callback }, Some(CheckResult::Valid)) => {
            callback(Ok(VerifiedBulk::assume_verified(message)))
        }
        (Work::Message { callback, .. }, Some(CheckResult::InvalidMessage(reason))) => {
            callback(Err(Refusal::Invalid(source.unwrap_or(PublicKey::ZERO), reason)))
        }
        (Work::Message { callback, .. }, Some(CheckResult::InvalidPayload(signer, reason))) => {
            callback(Err(Refusal::Invalid(signer, reason)))
        }
        (Work::Message { message, callback }, Some(CheckResult::Disputed)) => {
            if let Some(batch) = message.get_batch() {
                callback(Err(Refusal::DisputedBatch(batch.get_header().content)));
            }
        }
        // Sending fails only if the client has disconnected.
        (Work::Intake { reply, .. }, Some(result)) => _ = reply.send(result == CheckResult::Valid),
        _ => {}
    }
}
