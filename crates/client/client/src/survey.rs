//! What surrounds every call: the survey of the listed nodes, and the loading and saving of the head.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{FutureExt, TryFutureExt};
use qledger_schema::ErrorCode;
use qledger_types::{CertifiedHeader, Hash, Height, Membership, TrustedHeader};
use tokio::time::Instant;

use crate::failover::Fanout;
use crate::headers::fetch_certified;
use crate::{Client, ClientError, ClientOptions, ProofError, RawClient, RequestKind};

/// Bounds how long one node can hide a membership change or a conflict from a long-running client.
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);
/// A busy client starts the next survey this early, in the background, so that no call waits for it.
const SURVEY_LEAD_TIME: Duration = Duration::from_secs(4);

pub(crate) struct SurveyRecord {
    start: Instant,
    has_background_successor: bool,
}

impl SurveyRecord {
    fn new() -> Self {
        Self { start: Instant::now(), has_background_successor: false }
    }
}

impl Client {
    /// Returns the first verified answer, once the header that proves it is durable.
    pub(crate) async fn run_call<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        kind: RequestKind,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<T, ClientError> {
        self.limit_call(async move {
            self.prepare_call().await?;
            let min_height = self.get_verified_height();
            let answer = self.node_set.run_hedged(kind, |node| attempt(node.with_min_height(min_height))).await?;
            self.save_head().await.map(|()| answer)
        })
        .await
    }

    /// Like [`Self::run_call`], for a read of the current state: asks two nodes and returns the higher answer. Each waits
    /// for its read barrier, unless this client allows stale reads (K33).
    pub(crate) async fn read_highest<T, F: Future<Output = Result<(Height, T), ClientError>>>(
        &self,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<T, ClientError> {
        self.limit_call(async move {
            self.prepare_call().await?;
            let min_height = self.get_verified_height();
            let attempt = |node: RawClient| {
                let node = node.with_min_height(min_height).with_local_reads(self.allows_stale_reads);
                attempt(node).map_ok(|(height, answer)| (height, Instant::now(), answer))
            };
            let answers = self.node_set.collect_answers(RequestKind::Read, Fanout::Two, attempt).await?;
            self.node_set.record_heights(answers.iter().map(|(index, (height, time, _))| (*index, *height, *time)));
            let (_, (.., answer)) =
                answers.into_iter().max_by_key(|(_, (height, ..))| *height).expect("one node answered");
            self.save_head().await.map(|()| answer)
        })
        .await
    }

    /// A recent height, for a new body. Unlike [`Self::get_latest_header`], it never needs the read barrier.
    pub async fn get_signing_height(&self) -> Result<Height, ClientError> {
        Ok(self.with_stale_reads().get_latest_header().await?.height)
    }

    /// The membership after the highest block of the listed nodes. Unlike [`Self::get_membership`], it never needs the
    /// read barrier, so operators can use it while a third of the stake is down.
    pub async fn get_recent_membership(&self) -> Result<Arc<Membership>, ClientError> {
        self.with_stale_reads().get_membership().await
    }

    pub(crate) fn has_current_survey(&self) -> bool {
        self.last_survey.get().is_some_and(|record| record.lock().start.elapsed() < SURVEY_INTERVAL)
    }

    /// Adopts the stored head, and surveys the nodes if that is due. Returns whether it did survey them. A survey needs
    /// no read barrier, so it does not show that the head is current.
    pub(crate) async fn prepare_call(&self) -> Result<bool, ClientError> {
        self.load_head().await?;
        let has_surveyed = self.last_survey.get().is_none() && Box::pin(self.wait_for_first_survey()).await?;
        let last_survey = self.last_survey.get().expect("the first survey has succeeded");
        {
            let mut last_survey = last_survey.lock();
            let age = last_survey.start.elapsed();
            if age < SURVEY_INTERVAL {
                if age + SURVEY_LEAD_TIME >= SURVEY_INTERVAL && !last_survey.has_background_successor {
                    last_survey.has_background_successor = true;
                    self.start_background_survey();
                }
                return Ok(has_surveyed);
            }
        }
        let Ok(_guard) = self.survey_lease.try_acquire(SURVEY_INTERVAL) else { return Ok(has_surveyed) };
        // A survey that fails or is cancelled stays due.
        Box::pin(self.survey_nodes(Vec::new())).await?;
        *last_survey.lock() = SurveyRecord::new();
        Ok(true)
    }

    /// Every call waits for the first survey, but a later one delays only the call that runs it. Returns whether this
    /// call ran it.
    async fn wait_for_first_survey(&self) -> Result<bool, ClientError> {
        let ClientOptions { timeout, stall_timeout, trusted_header, .. } = self.node_set.options;
        let run_survey = async {
            match trusted_header {
                Some(trusted) => self.survey_from_trusted_header(trusted).boxed().await?,
                None => Box::pin(self.survey_nodes(Vec::new())).await?,
            }
            self.last_survey.get_or_init(|| SurveyRecord::new().into());
            Ok(true)
        };
        let get_cached = || self.last_survey.get().map(|_| false);
        let survey = self.survey_lease.get_or_compute(timeout / 4, get_cached, run_survey);
        // The margin lets a survey that started at once report its own error, or compare ancestors.
        let result = tokio::time::timeout(self.get_step_timeout() + stall_timeout * 2, survey).await;
        result.unwrap_or_else(|_| Err(ClientError::Timeout { timeout, last_error: "no header is verified yet".into() }))
    }

    /// After a failure, a call runs the survey when it is due. A conflict fails every later call at once.
    fn start_background_survey(&self) {
        let (client, record) = (self.clone(), SurveyRecord::new());
        tokio::spawn(async move {
            if let (Ok(()), Some(last_survey)) = (client.survey_nodes(Vec::new()).await, client.last_survey.get()) {
                *last_survey.lock() = record;
            }
        });
    }

    /// Verifies the latest header of each listed node, so that one honest node reveals every membership change.
    /// It also compares the verified `headers`, unless a proof has linked them to the head.
    async fn survey_nodes(&self, mut headers: Vec<CertifiedHeader>) -> Result<(), ClientError> {
        let (min_height, previous_head) = (self.get_verified_height(), self.state.chain.lock().get_certified_head());
        let attempt = |node: RawClient| async move {
            let latest = self.fetch_latest_block(&node.with_min_height(min_height)).await?;
            Ok((latest, Instant::now()))
        };
        let answers = match self.node_set.collect_answers(RequestKind::Read, Fanout::Survey, attempt).await {
            // The next process continues after the last verified transition (K3).
            Err(error @ ClientError::Timeout { .. }) if self.is_head_epoch_end() => {
                return self.save_head().await.and(Err(error));
            }
            result => result?,
        };
        // A header that a later answer's transition has discarded counts as height 0.
        let mut heights = Vec::new();
        headers.extend(previous_head.map(Arc::unwrap_or_clone));
        for (index, ((header, certified), time)) in answers {
            let is_retained = self.state.chain.lock().get_header(header.height) == Some(header);
            heights.push((index, if is_retained { header.height } else { 0 }, time));
            headers.extend(certified);
        }
        self.node_set.record_heights(heights.iter().copied());
        let &(highest_index, ..) =
            heights.iter().rev().max_by_key(|(_, height, _)| *height).expect("one node answered");
        self.compare_headers(highest_index, headers).boxed().await?;
        let mut chain = self.state.chain.lock();
        // The node that supplied the transition was too slow, so every answer may be of former keys.
        if chain.announced_epoch > chain.get_latest_epoch() {
            let last_error = format!("no node has linked the transition to epoch {}", chain.announced_epoch);
            return Err(ClientError::Timeout { timeout: self.node_set.options.timeout, last_error });
        }
        chain.committed_height = Height::MAX;
        self.node_set.set_block_interval(chain.get_latest_membership().parameters.block_interval_ms);
        Ok(())
    }

    fn is_head_epoch_end(&self) -> bool {
        let chain = self.state.chain.lock();
        chain.list_epoch_ends().last().is_some_and(|(height, _)| height == chain.get_head().height)
    }

    /// Compares those of `headers` that no proof has linked to the head: a transition has discarded them, or they precede
    /// the accumulator. The node at `first_index` has the highest header.
    async fn compare_headers(&self, first_index: usize, mut headers: Vec<CertifiedHeader>) -> Result<(), ClientError> {
        {
            let chain = self.state.chain.lock();
            let head = chain.get_head();
            headers.retain(|certified| {
                let height = certified.header.height;
                let is_linked = head.commits_to(height) || height.saturating_add(1) >= head.height;
                !(is_linked && chain.contains_header(certified)) && chain.has_valid_certificate(certified)
            });
        }
        if headers.is_empty() {
            return Ok(());
        }
        let headers = &headers;
        let attempt = |index| async move {
            let node = self.node_set.get_node(index);
            try_join_all(Vec::from_iter(headers.iter().map(|known| self.compare_header(node, known)))).await.map(drop)
        };
        self.node_set.run_hedged_from(first_index, RequestKind::Read, attempt).await
    }

    async fn compare_header(&self, node: &RawClient, known: &CertifiedHeader) -> Result<(), ClientError> {
        let height = known.header.height;
        if self.state.get_head().commits_to(height) {
            // A header that retired keys have forged is merely invalid. So is a discarded one on which nothing relies.
            let is_refutable = || {
                let chain = self.state.chain.lock();
                height < chain.get_first_trusted_height()
                    || (chain.is_doubtful(known) && height > chain.committed_height)
            };
            return match self.verify_certified(node, known).await {
                Err(error) if error.is_fatal() || !is_refutable() => Err(error),
                _ => Ok(()),
            };
        }
        // Without a proof, only a node that still has the block can contradict it (K5).
        let certified = match fetch_certified(node, height).await {
            Err(error) if matches!(error.get_code(), Some(ErrorCode::HistoryUnavailable | ErrorCode::Overloaded)) => {
                return Ok(());
            }
            result => result?,
        };
        let chain = self.state.chain.lock();
        let is_relevant = height >= chain.get_first_trusted_height() || height <= chain.committed_height;
        if is_relevant
            && certified.certificate.value != known.certificate.value
            && chain.has_valid_certificate(&certified)
        {
            return Err(self.reject_proof(node, ProofError::from_conflict(known, &certified)));
        }
        Ok(())
    }

    /// Runs the first survey. The head descends from `trusted` once either has been linked to the other (K6).
    async fn survey_from_trusted_header(&self, trusted: TrustedHeader) -> Result<(), ClientError> {
        if self.state.has_trusted_header(trusted) {
            return self.survey_nodes(Vec::new()).boxed().await;
        }
        let previous_head = self.state.chain.lock().get_certified_head().map(Arc::unwrap_or_clone);
        let trusted_block = self.fetch_trusted_header(trusted).boxed().await?;
        self.survey_nodes(previous_head.into_iter().chain(trusted_block).collect()).boxed().await?;
        if trusted.height > 0 {
            // The record describes the stored head.
            self.save_head().await?;
            self.state.save_trusted_header(trusted)?;
        }
        Ok(())
    }

    /// Learns the memberships up to `trusted` from a node that has this block. Returns it, unless it is the genesis.
    async fn fetch_trusted_header(&self, trusted: TrustedHeader) -> Result<Option<CertifiedHeader>, ClientError> {
        let attempt = |node: RawClient| async move {
            if trusted.height == 0 {
                return check_trusted_hash(&node, trusted, self.get_chain_id()).map(|()| None);
            }
            let certified = fetch_trusted_block(&node, trusted).await?;
            self.verify_trusted_block(&node, trusted, &certified).await.map(|()| Some(certified))
        };
        let certified = self.node_set.run_hedged(RequestKind::Read, attempt).await?;
        let mut chain = self.state.chain.lock();
        chain.committed_height = chain.committed_height.max(trusted.height);
        Ok(certified)
    }

    async fn verify_trusted_block(
        &self,
        node: &RawClient,
        trusted: TrustedHeader,
        certified: &CertifiedHeader,
    ) -> Result<(), ClientError> {
        check_trusted_hash(node, trusted, certified.header.compute_hash())?;
        self.verify_trusted(node, certified).await?;
        // The hash of an epoch's last block commits neither to its voters nor to its result. Its child does.
        if self.state.chain.lock().list_epoch_ends().any(|(height, _)| height == trusted.height) {
            let child = fetch_certified(node, trusted.height + 1).await?;
            self.verify_trusted(node, &child).await?;
            let parent = (child.header.parent_hash, child.header.parent_result);
            if parent != (trusted.block_hash, certified.certificate.value.result) {
                return Err(self.reject_proof(node, ProofError::from_conflict(certified, &child)));
            }
        }
        Ok(())
    }
}

/// The result is unverified.
async fn fetch_trusted_block(node: &RawClient, trusted: TrustedHeader) -> Result<CertifiedHeader, ClientError> {
    match fetch_certified(node, trusted.height).await {
        Err(ClientError::Api { url, mut detail }) if detail.code == ErrorCode::HistoryUnavailable => {
            detail.message += "; the trusted header names that block, so give a more recent one";
            Err(ClientError::Api { url, detail })
        }
        result => result,
    }
}

fn check_trusted_hash(node: &RawClient, trusted: TrustedHeader, actual: Hash) -> Result<(), ClientError> {
    let message = || format!("{} has block hash {actual}, expected the trusted header {trusted}", node.get_url());
    if actual == trusted.block_hash { Ok(()) } else { Err(ClientError::Config(message())) }
}
