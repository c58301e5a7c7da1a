//! Runs one request: starts it at further nodes when it fails or is late, and leaves the earlier copies open.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::FuturesUnordered;
use qledger_schema::ErrorCode;
use tokio::time::{Instant, sleep_until};

use super::answer_wait::AnswerWait;
use super::{COPY_MARK_DURATION, MAX_RETRY_DELAY, NodeHealth, NodeSet, RETRY_DELAY, RequestKind, compute_backoff};
use crate::deadline::limit_timeout;
use crate::{ClientError, RawClient};

pub(crate) const MAX_FANOUT: usize = 16;
const HEDGE_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A download from a node that sends this fast is limited by the link, which a further copy would share.
const DOWNLOAD_BYTES_PER_SECOND: f64 = (128 << 10) as f64;
/// How many errors a timeout's message lists.
const MAX_REPORTED_ERRORS: usize = 5;

/// How many nodes are asked at once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fanout {
    One,
    /// One, if only one node is available.
    Two,
    /// Up to [`MAX_FANOUT`], unavailable ones included.
    All,
    /// Like `All`, for a request that detects a second history, and so also awaits the nodes that were overdue (K4).
    Survey,
}

/// The latest copy of the request at one node.
struct Attempt {
    node_index: usize,
    start: Instant,
    start_running_time: Duration,
    /// The bytes that the node had sent at `start`.
    start_byte_count: u64,
    state: AttemptState,
}

enum AttemptState {
    /// The handle ends the probing of the node.
    Open(AbortHandle),
    Answered,
    Failed {
        error: ClientError,
        retry_time: Instant,
    },
}

struct Call<'a> {
    node_set: &'a NodeSet,
    kind: RequestKind,
    start: Instant,
    deadline: Instant,
    first_index: usize,
    /// Asked first while its health is no worse than `worst_pinned_health`, even if another node is nearer.
    pinned_index: Option<usize>,
    worst_pinned_health: NodeHealth,
    expected_count: usize,
    awaits_overdue_nodes: bool,
    /// How many attempts should be open or answered. Each hedge adds one.
    target_count: usize,
    hedge_count: u32,
    /// When to check next whether the request is late.
    check_time: Instant,
    wait: AnswerWait,
    /// Set once a node has rate-limited the request. No copy starts earlier.
    backoff_end: Option<Instant>,
    attempts: Vec<Attempt>,
    /// Outlives its attempt, because a retry may be open at the timeout.
    last_error: Option<ClientError>,
}

impl NodeSet {
    /// Returns the first successful `attempt`. An error that is not retryable has no proof, so it ends the call only
    /// when every node has given one.
    pub async fn run_hedged<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        kind: RequestKind,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<T, ClientError> {
        Ok(self.collect_answers(kind, Fanout::One, attempt).await?.remove(0).1)
    }

    /// Like [`Self::run_hedged`], but starts at `first_index`, and passes the node's index to `attempt`.
    pub async fn run_hedged_from<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        first_index: usize,
        kind: RequestKind,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, ClientError> {
        let call = Call { pinned_index: Some(first_index), ..Call::new(self, kind, first_index, 1) };
        Ok(call.run_attempts(|index, _| attempt(index)).await?.remove(0).1)
    }

    /// Like [`Self::run_hedged_from`], but starts at `first_index` even if that node is not healthy.
    pub(crate) async fn run_hedged_page<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        first_index: usize,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, ClientError> {
        let call = Call::new(self, RequestKind::Download, first_index, 1);
        let call = Call { pinned_index: Some(first_index), worst_pinned_health: NodeHealth::Unavailable, ..call };
        Ok(call.run_attempts(|index, _| attempt(index)).await?.remove(0).1)
    }

    /// Returns at least one answer, each with its node's index.
    pub(crate) async fn collect_answers<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        kind: RequestKind,
        fanout: Fanout,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<Vec<(usize, T)>, ClientError> {
        self.collect_answers_within(limit_timeout(self.options.timeout), kind, fanout, attempt).await
    }

    /// Like [`Self::collect_answers`], with a `timeout` that must not exceed that of the current step.
    pub(crate) async fn collect_answers_within<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        timeout: Duration,
        kind: RequestKind,
        fanout: Fanout,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<Vec<(usize, T)>, ClientError> {
        let expected_count = match fanout {
            Fanout::One => 1,
            Fanout::Two => self.list_indexes(0).filter(|index| self.is_available(*index)).take(2).count().max(1),
            Fanout::All | Fanout::Survey => self.count_nodes().min(MAX_FANOUT),
        };
        let call = Call::new(self, kind, self.preferred_index.load(Ordering::Relaxed), expected_count);
        let (deadline, wait) = (call.start + timeout, AnswerWait::new(timeout, self.options.stall_timeout));
        let call = Call { awaits_overdue_nodes: fanout == Fanout::Survey, deadline, wait, ..call };
        call.run_attempts(|index, is_copy| attempt(self.get_node(index).with_copy_mark(is_copy))).await
    }
}

/// Whether asking the same node again is unlikely to help.
fn is_permanent(error: &ClientError) -> bool {
    !error.is_retryable()
        || matches!(error, ClientError::WrongChain { .. })
        || error.get_code() == Some(ErrorCode::HistoryUnavailable)
}

impl<'a> Call<'a> {
    fn new(node_set: &'a NodeSet, kind: RequestKind, first_index: usize, expected_count: usize) -> Self {
        node_set.record_request(kind);
        let (target_count, attempts) = (expected_count, Vec::new());
        let (start, timeout) = (Instant::now(), limit_timeout(node_set.options.timeout));
        Self {
            node_set,
            kind,
            start,
            deadline: start + timeout,
            first_index,
            expected_count,
            awaits_overdue_nodes: false,
            target_count,
            hedge_count: 0,
            check_time: Instant::now() + HEDGE_CHECK_INTERVAL,
            wait: AnswerWait::new(timeout, node_set.options.stall_timeout),
            pinned_index: None,
            worst_pinned_health: NodeHealth::Healthy,
            backoff_end: None,
            attempts,
            last_error: None,
        }
    }

    async fn run_attempts<T, F: Future<Output = Result<T, ClientError>>>(
        mut self,
        attempt: impl Fn(usize, bool) -> F,
    ) -> Result<Vec<(usize, T)>, ClientError> {
        let (node_set, deadline) = (self.node_set, self.deadline);
        let (mut requests, mut probes, mut answers) = (FuturesUnordered::new(), FuturesUnordered::new(), Vec::new());
        let mut restarted_index = None;
        loop {
            let mut wake_time = if Instant::now() < deadline { deadline.min(self.check_time) } else { self.check_time };
            while requests.len() + answers.len() < self.target_count
                && let Some((index, start_time)) = (restarted_index.take().map(|index| (index, Instant::now())))
                    .or_else(|| self.select_node(!answers.is_empty()))
            {
                if start_time > Instant::now() {
                    wake_time = wake_time.min(start_time);
                    break;
                }
                let (request, (probe, handle)) =
                    (attempt(index, self.is_copy()), abortable(node_set.wait_until_unavailable(index)));
                requests.push(async move { (index, request.await) });
                probes.push(probe);
                self.attempts.retain(|attempt| attempt.node_index != index);
                self.attempts.push(Attempt {
                    node_index: index,
                    start: Instant::now(),
                    start_running_time: self.wait.running_time,
                    start_byte_count: node_set.get_node(index).count_received_bytes(),
                    state: AttemptState::Open(handle),
                });
            }
            if let Some(remaining_wait) = self.get_remaining_wait(answers.len()) {
                wake_time = wake_time.min(Instant::now() + remaining_wait);
            }
            tokio::select! {
                biased;
                Some((index, result)) = requests.next() => {
                    self.wait.advance_clock();
                    match result {
                        Ok(answer) => {
                            self.record_answer(index);
                            answers.push((index, answer));
                        }
                        Err(error) if self.is_caused_by_pause(index, &error) => {
                            self.wait.record_restart();
                            restarted_index = Some(index);
                            continue;
                        }
                        Err(error) => self.record_failure(index, error)?,
                    }
                }
                Some(probed) = probes.next() => {
                    // A download or upload that fills the link delays the probes.
                    let is_link_busy = self.is_downloading() || node_set.is_limited_upload(self.kind);
                    self.target_count += usize::from(probed.is_ok() && !is_link_busy);
                }
                () = sleep_until(wake_time) => self.hedge_if_late(requests.len(), answers.len()),
            }
            let now = self.wait.advance_clock();
            let is_complete = answers.len() >= self.expected_count
                || self.get_remaining_wait(answers.len()) == Some(Duration::ZERO)
                || (!answers.is_empty() && self.wait.has_run_for_timeout());
            if is_complete || (now >= deadline && (answers.is_empty() || !self.wait.allows_extension())) {
                self.mark_silent_nodes(is_complete);
                return if is_complete { Ok(answers) } else { Err(self.build_timeout()) };
            }
        }
    }

    /// The next node and its earliest start: the best-ranked one that was not asked, or else the failed one whose retry
    /// is due first. A call that has an answer uses only available nodes that were not asked.
    fn select_node(&self, has_answer: bool) -> Option<(usize, Instant)> {
        let is_untried = |index: &usize| self.attempts.iter().all(|attempt| attempt.node_index != *index);
        let untried = (self.pinned_index.filter(is_untried))
            .filter(|index| self.node_set.get_health(*index) <= self.worst_pinned_health)
            .or_else(|| self.node_set.select_node(self.node_set.list_indexes(self.first_index).filter(is_untried)));
        if has_answer {
            return untried.filter(|index| self.node_set.is_available(*index)).map(|index| (index, Instant::now()));
        }
        let retries = self.attempts.iter().filter_map(|attempt| match attempt.state {
            AttemptState::Failed { retry_time, .. } => Some((attempt.node_index, retry_time)),
            _ => None,
        });
        let untried = untried.map(|index| (index, Instant::now()));
        let (index, start_time) = untried.or_else(|| retries.min_by_key(|(_, retry_time)| *retry_time))?;
        Some((index, start_time.max(self.backoff_end.unwrap_or(start_time))))
    }

    fn list_open(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| matches!(attempt.state, AttemptState::Open(_)))
    }

    /// K10: whether a further attempt would duplicate one that is probably only queued.
    fn is_copy(&self) -> bool {
        self.list_open().any(|attempt| self.node_set.is_available(attempt.node_index))
            && self.list_open().all(|attempt| attempt.start.elapsed() < COPY_MARK_DURATION)
    }

    fn list_errors(&self) -> impl Iterator<Item = &ClientError> {
        self.attempts.iter().filter_map(|attempt| match &attempt.state {
            AttemptState::Failed { error, .. } => Some(error),
            _ => None,
        })
    }

    /// How much longer a call with `answer_count` answers waits for more (K4). `None` while it needs another.
    fn get_remaining_wait(&self, answer_count: usize) -> Option<Duration> {
        if answer_count == 0 || (answer_count == 1 && self.select_node(true).is_some()) {
            return None;
        }
        let is_available = |attempt: &Attempt| self.node_set.is_available(attempt.node_index);
        // A survey also awaits the unavailable half of the nodes, which may be the honest half.
        let is_minority = answer_count < self.list_open().count()
            || answer_count
                <= self.list_open().filter(|attempt| self.awaits_overdue_nodes || is_available(attempt)).count();
        let get_wait = |attempt: &Attempt| {
            if is_minority || !self.was_awaited(attempt.node_index) {
                return self.wait.get_full_wait();
            }
            self.get_answer_timeout() / if is_available(attempt) { 1 } else { 4 }
        };
        Some(self.list_open().map(get_wait).max().unwrap_or_default().saturating_sub(self.wait.get_waited_time()))
    }

    fn was_awaited(&self, node_index: usize) -> bool {
        let is_overdue = self.node_set.nodes[node_index].is_overdue.load(Ordering::Relaxed);
        self.is_known_silent(node_index) || (is_overdue && !self.awaits_overdue_nodes)
    }

    fn is_known_silent(&self, node_index: usize) -> bool {
        self.node_set.get_silence(node_index) >= self.wait.get_required_silence()
    }

    /// Only such a request records and clears silences, because the duration of a download depends on its size.
    fn is_read_at_several_nodes(&self) -> bool {
        self.kind == RequestKind::Read && self.expected_count > 1
    }

    /// Without the client's pauses.
    fn get_running_duration(&self, attempt: &Attempt) -> Duration {
        self.wait.running_time - attempt.start_running_time
    }

    /// The timeouts of a connection include the client's pauses, so their expiry can say nothing about the node.
    fn is_caused_by_pause(&self, node_index: usize, error: &ClientError) -> bool {
        let is_mostly_paused = |attempt: &Attempt| attempt.start.elapsed() > self.get_running_duration(attempt) * 2;
        self.expected_count > 1
            && matches!(
                error,
                ClientError::Connect { .. } | ClientError::Transport { .. } | ClientError::Timeout { .. }
            )
            && self.list_open().any(|attempt| attempt.node_index == node_index && is_mostly_paused(attempt))
    }

    fn finish_attempt(&mut self, node_index: usize, state: AttemptState) {
        let attempt = self.attempts.iter_mut().find(|attempt| attempt.node_index == node_index);
        if let Some(AttemptState::Open(probe)) = attempt.map(|attempt| std::mem::replace(&mut attempt.state, state)) {
            probe.abort();
        }
    }

    /// Returns `error` if it ends the call.
    fn record_failure(&mut self, node_index: usize, error: ClientError) -> Result<(), ClientError> {
        if error.is_fatal() {
            return Err(error);
        }
        self.node_set.record_error(node_index, &error);
        // Otherwise every request would wait for the connection timeout of an unreachable node.
        if !is_permanent(&error) && self.wait.get_waited_time() >= self.wait.get_full_wait() / 2 {
            self.record_silence(node_index, self.wait.get_full_wait());
        }
        let delay = if is_permanent(&error) { MAX_RETRY_DELAY } else { error.get_retry_after() };
        // From the attempt's start, so that a request that has waited for a height is repeated at once.
        let attempt = self.attempts.iter().find(|attempt| attempt.node_index == node_index);
        let retry_time =
            attempt.map_or_else(Instant::now, |attempt| attempt.start) + delay.clamp(RETRY_DELAY, MAX_RETRY_DELAY);
        self.finish_attempt(node_index, AttemptState::Failed { error: error.clone(), retry_time });
        if error.get_code() == Some(ErrorCode::RateLimited) {
            // One node's limit must not delay the call, and a limit that all apply must not multiply its requests.
            let is_submission = matches!(self.kind, RequestKind::Submission { .. });
            let age = if is_submission { self.start.elapsed() } else { Duration::ZERO };
            let backoff = self.backoff_end.map_or(Duration::ZERO, |_| compute_backoff(delay, age));
            self.backoff_end = Some(Instant::now() + backoff);
        }
        self.last_error = Some(error.clone());
        let permanent_count = self.list_errors().filter(|error| is_permanent(error)).count();
        if permanent_count == self.node_set.count_nodes() { Err(error) } else { Ok(()) }
    }

    /// False after half of the timeout, because a faulty node can send useless bytes.
    fn is_downloading(&self) -> bool {
        let is_receiving = |attempt: &Attempt| {
            let byte_count =
                self.node_set.get_node(attempt.node_index).count_received_bytes() - attempt.start_byte_count;
            byte_count as f64 > DOWNLOAD_BYTES_PER_SECOND * attempt.start.elapsed().as_secs_f64()
        };
        self.kind == RequestKind::Download
            && self.expected_count == 1
            && self.start.elapsed() < self.node_set.options.timeout / 2
            && self.list_open().any(is_receiving)
    }

    fn hedge_if_late(&mut self, open_count: usize, answer_count: usize) {
        let (node_set, now) = (self.node_set, Instant::now());
        self.check_time = now + HEDGE_CHECK_INTERVAL;
        let Some(&Attempt { node_index, start, .. }) = self.list_open().last() else { return };
        let mut hedge_delay = node_set.get_hedge_delay(self.kind, self.hedge_count);
        if self.kind == RequestKind::Download && self.hedge_count == 0 {
            // A second node must get the request in time to answer it.
            hedge_delay = hedge_delay.min((self.deadline - self.start) / 3);
        }
        let is_late = now >= start + hedge_delay;
        if (is_late || node_set.get_health(node_index) != NodeHealth::Healthy)
            && answer_count < 2
            && !self.is_downloading()
            && open_count + answer_count >= self.target_count
            && let Some((next_index, _)) = self.select_node(answer_count > 0)
            && (is_late || node_set.allows_early_hedge(self.kind, self.hedge_count, node_index, next_index))
            && node_set.reserve_hedge(self.kind, self.hedge_count, next_index)
        {
            (self.target_count, self.hedge_count) = (self.target_count + 1, self.hedge_count + 1);
        }
    }

    fn record_answer(&mut self, node_index: usize) {
        self.finish_attempt(node_index, AttemptState::Answered);
        self.wait.record_answer();
        if self.is_read_at_several_nodes() {
            self.node_set.set_silence(node_index, Duration::ZERO);
            let is_overdue = self.wait.get_waited_time() >= self.node_set.options.stall_timeout;
            self.node_set.nodes[node_index].is_overdue.store(is_overdue, Ordering::Relaxed);
        }
        let Some(position) = self.attempts.iter().position(|attempt| attempt.node_index == node_index) else { return };
        let latency = self.attempts[position].start.elapsed();
        self.node_set.record_latency(self.kind, latency);
        if self.kind.is_bulk() {
            return;
        }
        if self.expected_count > 1 {
            return self.node_set.nodes[node_index].timing.lock().record_round_trip(latency);
        }
        for earlier in self.attempts[..position].iter().filter(|attempt| matches!(attempt.state, AttemptState::Open(_)))
        {
            self.node_set.record_bypass(earlier.node_index);
        }
    }

    /// When an answer is overdue. It does not follow the measured latency, which the fastest nodes control.
    fn get_answer_timeout(&self) -> Duration {
        match self.kind {
            RequestKind::Read => self.node_set.options.stall_timeout / 2,
            kind => self.node_set.get_hedge_delay(kind, 0),
        }
    }

    /// A short process ends before a probe can time out, so an overdue read counts as a failed probe.
    fn mark_silent_nodes(&self, is_success: bool) {
        for attempt in self.list_open() {
            let (index, silence) = (attempt.node_index, self.get_running_duration(attempt));
            if self.kind == RequestKind::Read && silence >= self.get_answer_timeout() {
                self.node_set.set_available(index, false);
            }
            if is_success && silence >= self.wait.get_required_silence() {
                self.record_silence(index, silence);
            }
        }
    }

    /// A record is not renewed, so that a node that has become slow instead of silent is awaited again.
    fn record_silence(&self, node_index: usize, duration: Duration) {
        if self.is_read_at_several_nodes() && !self.is_known_silent(node_index) {
            self.node_set.set_silence(node_index, duration);
        }
    }

    fn build_timeout(&self) -> ClientError {
        let describe_open =
            |attempt: &Attempt| format!("{} has given no result", self.node_set.get_node(attempt.node_index).get_url());
        let errors = self.last_error.iter().chain(self.list_errors()).map(ToString::to_string);
        let messages = BTreeSet::from_iter(errors.chain(self.list_open().map(describe_open)).take(MAX_REPORTED_ERRORS));
        let last_error = Vec::from_iter(messages).join("; ");
        ClientError::Timeout { timeout: self.node_set.options.timeout, last_error }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::failover::SubmissionEnd;
    use crate::{ClientOptions, StateLocation};

    #[tokio::test(start_paused = true)]
    async fn test_bug_3432_failed_probe_copies_no_upload_in_a_limited_window() {
        let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let urls = listeners.each_ref().map(|listener| format!("http://{}", listener.local_addr().unwrap()));
        let options = ClientOptions { state: StateLocation::Memory, ..ClientOptions::default() };
        let timeout = options.timeout;
        let node_set = &NodeSet::new(qledger_types::Hash::ZERO, Duration::from_secs(1), &urls, options).unwrap();
        let attempt_count = &std::cell::Cell::new(0);
        let upload_chunk = move |_| {
            attempt_count.update(|count| count + 1);
            tokio::time::sleep(timeout / 2).map(Ok)
        };
        let submit = || async move {
            if !node_set.upload_window.is_limited() {
                return SubmissionEnd::UploadTimeout(ClientError::Timeout { timeout, last_error: String::new() });
            }
            let kind = RequestKind::Submission { transaction_count: 4096 };
            SubmissionEnd::Finished(node_set.run_hedged(kind, upload_chunk).await)
        };
        node_set.upload_window.run_submission(timeout, submit).await.unwrap();
        assert_eq!((attempt_count.get(), node_set.is_available(0)), (1, false));
    }

    #[tokio::test]
    async fn attempt_is_a_copy_only_beside_a_recent_one_at_an_available_node() {
        let options = ClientOptions { state: StateLocation::Memory, ..ClientOptions::default() };
        let urls = ["http://127.0.0.1:1".to_owned()];
        let node_set = NodeSet::new(qledger_types::Hash::ZERO, Duration::from_secs(1), &urls, options).unwrap();
        let mut call = Call::new(&node_set, RequestKind::Submission { transaction_count: 1 }, 0, 1);
        assert!(!call.is_copy());
        // A start in the future keeps the attempt recent on a slow machine.
        let (start, state) =
            (Instant::now() + Duration::from_secs(3600), AttemptState::Open(AbortHandle::new_pair().0));
        call.attempts.push(Attempt {
            node_index: 0,
            start,
            start_running_time: Duration::ZERO,
            start_byte_count: 0,
            state,
        });
        assert!(call.is_copy());
        node_set.set_available(0, false);
        assert!(!call.is_copy());
        node_set.set_available(0, true);
        call.attempts[0].start = Instant::now() - COPY_MARK_DURATION;
        assert!(!call.is_copy());
    }
}
