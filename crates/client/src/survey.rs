//! What surrounds every call: the survey of the listed nodes, and the loading and saving of the head.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use futures_util::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use qledger_schema::ErrorCode;
use qledger_types::{CertifiedHeader, Hash, Height, Membership, TrustedHeader};
use tokio::time::Instant;

use crate::failover::Fanout;
use crate::headers::fetch_certified;
use crate::store::UncomparedRecord;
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

/// Only the message distinguishes this lasting cause of `overloaded` from the transient ones.
fn is_archive_outage(error: &ClientError) -> bool {
    matches!(error, ClientError::Api { detail, .. }
        if detail.code == ErrorCode::Overloaded && detail.message.contains("archive is unavailable"))
}

/// A node's answer to the request for an old block. Only `Served` confirms anything.
#[derive(Clone, Copy, PartialEq, Eq)]
enum BlockAnswer {
    Served,
    Pruned,
    /// Its archive is unavailable.
    Unavailable,
}

impl BlockAnswer {
    /// Returns `error` unless it says that the node lacks the block.
    fn from_error(error: ClientError) -> Result<Self, ClientError> {
        match error.get_code() {
            Some(ErrorCode::HistoryUnavailable) => Ok(Self::Pruned),
            _ if is_archive_outage(&error) => Ok(Self::Unavailable),
            _ => Err(error),
        }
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
            self.state.save_head().await.map(|()| answer)
        })
        .await
    }

    /// Like [`Self::run_call`], for a read of the current state: asks two nodes and returns the higher answer.
    pub(crate) async fn read_highest<T, F: Future<Output = Result<(Height, T), ClientError>>>(
        &self,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<T, ClientError> {
        self.limit_call(async move {
            self.prepare_call().await?;
            let min_height = self.get_verified_height();
            let attempt = |node: RawClient| {
                attempt(node.with_min_height(min_height)).map_ok(|(height, answer)| (height, Instant::now(), answer))
            };
            let answers = self.node_set.collect_answers(RequestKind::Read, Fanout::Two, attempt).await?;
            self.node_set.record_heights(answers.iter().map(|(index, (height, time, _))| (*index, *height, *time)));
            let (_, (.., answer)) =
                answers.into_iter().max_by_key(|(_, (height, ..))| *height).expect("one node answered");
            self.state.save_head().await.map(|()| answer)
        })
        .await
    }

    /// Adopts the stored head, and surveys the nodes if that is due. Returns whether it did survey them.
    pub(crate) async fn prepare_call(&self) -> Result<bool, ClientError> {
        self.survey_if_due(false).await
    }

    /// Like [`Self::prepare_call`], but a client without a stored head skips the read barrier, which a halt can block.
    pub(crate) async fn prepare_submission(&self) -> Result<bool, ClientError> {
        self.survey_if_due(true).await
    }

    /// A recent height, for a new body. Unlike [`Self::get_latest_header`], it never needs the read barrier.
    pub async fn get_signing_height(&self) -> Result<Height, ClientError> {
        self.limit_call(async move {
            if self.prepare_submission().await? {
                return self.state.save_head().await.map(|()| self.state.get_head().height);
            }
            Ok(self.get_latest_header().await?.height)
        })
        .await
    }

    /// The membership after the highest block of the listed nodes. Unlike [`Self::get_membership`], it never needs the
    /// read barrier, so operators can use it while a third of the stake is down.
    pub async fn get_recent_membership(&self) -> Result<Arc<Membership>, ClientError> {
        self.limit_call(async move {
            if !self.prepare_submission().await? {
                let fetch_header = |node: RawClient| async move {
                    Ok((self.fetch_latest_header(&node.with_local_reads(true)).await?.height, ()))
                };
                self.read_highest(fetch_header).await?;
            }
            self.state.save_head().await?;
            Ok(Arc::clone(self.state.chain.lock().get_latest_membership()))
        })
        .await
    }

    pub(crate) fn has_current_survey(&self) -> bool {
        self.last_survey.get().is_some_and(|record| record.lock().start.elapsed() < SURVEY_INTERVAL)
    }

    async fn survey_if_due(&self, is_local: bool) -> Result<bool, ClientError> {
        self.state.load_head().await?;
        let has_surveyed = self.last_survey.get().is_none() && Box::pin(self.wait_for_first_survey(is_local)).await?;
        let last_survey = self.last_survey.get().expect("the first survey has succeeded");
        {
            let mut last_survey = last_survey.lock();
            let age = last_survey.start.elapsed();
            if age < SURVEY_INTERVAL {
                if age + SURVEY_LEAD_TIME >= SURVEY_INTERVAL && !last_survey.has_background_successor {
                    last_survey.has_background_successor = true;
                    self.start_background_survey(is_local);
                }
                return Ok(has_surveyed);
            }
        }
        let Ok(_guard) = self.survey_lease.try_acquire(SURVEY_INTERVAL) else { return Ok(has_surveyed) };
        // A survey that fails or is cancelled stays due.
        Box::pin(self.survey_nodes(is_local)).await?;
        *last_survey.lock() = SurveyRecord::new();
        Ok(true)
    }

    /// Every call waits for the first survey, but a later one delays only the call that runs it. Returns whether this
    /// call ran it.
    async fn wait_for_first_survey(&self, is_local: bool) -> Result<bool, ClientError> {
        let ClientOptions { timeout, stall_timeout, trusted_header, .. } = self.node_set.options;
        let run_survey = async {
            match trusted_header {
                Some(trusted) => self.survey_from_trusted_header(trusted, is_local).boxed().await?,
                None => Box::pin(self.survey_nodes(is_local)).await?,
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
    fn start_background_survey(&self, is_local: bool) {
        let (client, record) = (self.clone(), SurveyRecord::new());
        tokio::spawn(async move {
            if let (Ok(()), Some(last_survey)) = (client.survey_nodes(is_local).await, client.last_survey.get()) {
                *last_survey.lock() = record;
            }
        });
    }

    /// Verifies the latest header of each listed node, so that one honest node reveals every membership change.
    async fn survey_nodes(&self, is_local: bool) -> Result<(), ClientError> {
        let (min_height, mut records) = (self.get_verified_height(), self.state.load_uncompared_records()?);
        let previous_heads = {
            let mut chain = self.state.chain.lock();
            chain.mark_head_uncompared();
            [chain.get_certified_head(), chain.uncompared_head.clone(), chain.surveyed_head.clone()]
        };
        let is_pruned = |record: &UncomparedRecord| {
            self.node_set
                .list_indexes(0)
                .all(|index| record.pruned_urls.contains(self.node_set.get_node(index).get_url()))
        };
        records.retain(|_, record| !is_pruned(record));
        for head in previous_heads.iter().flatten() {
            records.entry(head.header.height).or_insert_with(|| UncomparedRecord::new(head));
        }
        let attempt = |node: RawClient| async move {
            let header = self.fetch_latest_header(&node.with_min_height(min_height).with_local_reads(is_local)).await?;
            Ok((header, Instant::now()))
        };
        let answers = match self.node_set.collect_answers(RequestKind::Read, Fanout::Survey, attempt).await {
            // The next process continues after the last verified transition (K3).
            Err(error @ ClientError::Timeout { .. }) if self.is_head_epoch_end() => {
                return self.state.save_head().await.and(Err(error));
            }
            result => result?,
        };
        // A header that a later answer's transition has discarded counts as height 0.
        let heights = Vec::from_iter(answers.into_iter().map(|(index, (header, time))| {
            let is_retained = self.state.chain.lock().get_header(header.height) == Some(header);
            (index, if is_retained { header.height } else { 0 }, time)
        }));
        self.node_set.record_heights(heights.iter().copied());
        let tips = Vec::from_iter(heights.into_iter().map(|(index, height, _)| (index, height)));
        let highest = tips.iter().map(|(_, height)| *height).max().unwrap_or_default();
        let surveyed_head = self.state.chain.lock().find_certified_from(highest);
        self.compare_ancestors(&tips, records).boxed().await?;
        let mut chain = self.state.chain.lock();
        (chain.committed_height, chain.uncompared_head, chain.surveyed_head) = (Height::MAX, None, surveyed_head);
        self.node_set.set_block_interval(chain.get_latest_membership().parameters.block_interval_ms);
        Ok(())
    }

    fn is_head_epoch_end(&self) -> bool {
        let chain = self.state.chain.lock();
        chain.list_epoch_ends().last().is_some_and(|(height, _)| height == chain.get_head().height)
    }

    /// Returns the answers of all listed nodes, by URL.
    async fn collect_block_answers<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        timeout: Duration,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<BTreeMap<String, T>, ClientError> {
        let answers = self.node_set.collect_answers_within(timeout, RequestKind::Read, Fanout::Survey, attempt).await?;
        let get_url = |index| self.node_set.get_node(index).get_url().to_owned();
        Ok(answers.into_iter().map(|(index, answer)| (get_url(index), answer)).collect())
    }

    /// Detects a fork whose tips have different heights: a node with the highest tip or its parent must serve the blocks
    /// at the lower heights. `tips` has the node index and height of each answer, in the order of arrival. Those of
    /// `records` that no such node serves are saved for later surveys.
    async fn compare_ancestors(
        &self,
        tips: &[(usize, Height)],
        records: BTreeMap<Height, UncomparedRecord>,
    ) -> Result<(), ClientError> {
        let &(first_index, highest) = tips.iter().rev().max_by_key(|(_, height)| *height).expect("one node answered");
        let first_height = self.state.chain.lock().get_first_trusted_height().max(1);
        // The header at this height was already compared with its child.
        let parent_height = highest.saturating_sub(1);
        let heights = tips.iter().map(|(_, height)| *height).filter(|height| *height >= first_height);
        let heights =
            &BTreeSet::from_iter(heights.chain(records.keys().copied()).filter(|height| *height < parent_height));
        if heights.is_empty() {
            return Ok(());
        }
        let records = &records;
        let attempt = |node: RawClient| async move {
            let has_parent = tips.iter().any(|(index, height)| {
                self.node_set.get_node(*index).get_url() == node.get_url() && *height >= parent_height
            });
            let compare_header = |height: Height| {
                let known = records.get(&height).map(|record| &record.certified);
                self.compare_header(&node, height, known).map_ok(move |answer| (height, answer))
            };
            let heights = heights.iter().copied().chain((!has_parent).then_some(parent_height));
            let mut answers = BTreeMap::from_iter(try_join_all(Vec::from_iter(heights.map(compare_header))).await?);
            if answers.remove(&parent_height).is_some_and(|answer| answer != BlockAnswer::Served) {
                answers.retain(|_, answer| *answer != BlockAnswer::Served);
            }
            Ok(answers)
        };
        let is_served = |answers: &BTreeMap<Height, BlockAnswer>, height: &Height| {
            answers.get(height) == Some(&BlockAnswer::Served)
        };
        let attempt_at = |index| {
            let node = self.node_set.get_node(index);
            attempt(node.clone()).map_ok(|answers| (node.get_url().to_owned(), answers))
        };
        let (url, answers) = self.node_set.run_hedged_from(first_index, RequestKind::Read, attempt_at).await?;
        let is_complete = self.node_set.count_nodes() == 1 || heights.iter().all(|height| is_served(&answers, height));
        let mut answers_by_url = BTreeMap::from([(url, answers)]);
        if !is_complete {
            // A slow node must leave time for the call. The record keeps its comparison due.
            answers_by_url.extend(self.collect_block_answers(self.get_step_timeout() / 2, attempt).await?);
        }
        for (height, record) in records.iter().filter(|(height, _)| heights.contains(height)) {
            if answers_by_url.values().any(|answers| is_served(answers, height)) {
                self.state.remove_uncompared_record(*height)?;
                continue;
            }
            let pruned = answers_by_url.iter().filter(|(_, answers)| answers.get(height) == Some(&BlockAnswer::Pruned));
            let mut record = record.clone();
            record.pruned_urls.extend(pruned.map(|(url, _)| url.clone()));
            self.state.save_uncompared_record(record)?;
        }
        Ok(())
    }

    /// Compares the node's block with the cached headers, and with `known`, a former head of that height.
    async fn compare_header(
        &self,
        node: &RawClient,
        height: Height,
        known: Option<&CertifiedHeader>,
    ) -> Result<BlockAnswer, ClientError> {
        let certified = match fetch_certified(node, height).await {
            Ok(certified) => certified,
            Err(error) => return BlockAnswer::from_error(error),
        };
        // A block of retired keys is not cached, because that needs a hash chain (K5).
        if height >= self.state.chain.lock().get_first_trusted_height() {
            self.verify_header(node, &certified).await?;
        }
        // A transition may have ended the epoch of a head on which no answer has relied.
        let is_valid = |certified: &CertifiedHeader| self.state.chain.lock().has_valid_certificate(certified);
        if let Some(known) =
            known.filter(|known| known.certificate.value != certified.certificate.value && is_valid(known))
        {
            if !is_valid(&certified) {
                return Err(node.reject_response(format!("block {height} has no valid certificate")));
            }
            return Err(self.reject_proof(node, ProofError::from_conflict(known, &certified)));
        }
        Ok(BlockAnswer::Served)
    }

    /// Runs the first survey, and checks that the resulting head descends from `trusted` (K6).
    async fn survey_from_trusted_header(&self, trusted: TrustedHeader, is_local: bool) -> Result<(), ClientError> {
        // The trusted block can replace the head, which the survey must still compare.
        self.state.chain.lock().mark_head_uncompared();
        if trusted.height == 0 || !self.state.has_trusted_header(trusted) {
            self.fetch_trusted_header(trusted).boxed().await?;
            self.survey_nodes(is_local).boxed().await?;
        } else if self.survey_with_trusted_record(trusted, is_local).boxed().await? != BlockAnswer::Unavailable
            || !self.has_uncompared_head(trusted)?
        {
            return Ok(());
        }
        if trusted.height == 0 { Ok(()) } else { self.confirm_trusted_ancestor(trusted).boxed().await }
    }

    /// The record of `trusted` describes the nodes' branch only if every head since then was compared with a later one.
    fn has_uncompared_head(&self, trusted: TrustedHeader) -> Result<bool, ClientError> {
        Ok(self.state.load_uncompared_records()?.range(trusted.height..).next().is_some())
    }

    /// Requires that one node serves both `trusted` and the head's parent, and records that.
    async fn confirm_trusted_ancestor(&self, trusted: TrustedHeader) -> Result<(), ClientError> {
        let head = self.state.chain.lock().get_certified_head();
        let parent_height = self.state.get_head().height.saturating_sub(1).max(trusted.height);
        let attempt = |node: RawClient| async move {
            let (certified, parent) =
                try_join(fetch_trusted_block(&node, trusted), fetch_certified(&node, parent_height)).await?;
            check_trusted_hash(&node, trusted, certified.header.compute_hash())?;
            self.verify_header(&node, &parent).await
        };
        self.node_set.run_hedged(RequestKind::Read, attempt).await?;
        // The record describes the stored head.
        self.state.save_head().await?;
        // A concurrent process has stored a higher head, which may be of another branch.
        if let Some(head) = head.filter(|head| head.header.height + 1 < self.state.get_head().height) {
            self.state.save_uncompared_record(UncomparedRecord::new(&head))?;
        }
        self.state.save_trusted_header(trusted)
    }

    /// Runs the survey, and verifies `trusted` again or else returns why no node serves its block.
    async fn survey_with_trusted_record(
        &self,
        trusted: TrustedHeader,
        is_local: bool,
    ) -> Result<BlockAnswer, ClientError> {
        let contradiction = &Mutex::new(None);
        let attempt = |node: RawClient| async move {
            let certified = match fetch_certified(&node, trusted.height).await {
                Ok(certified) => certified,
                Err(error) => return BlockAnswer::from_error(error),
            };
            if let Err(error) = check_trusted_hash(&node, trusted, certified.header.compute_hash())
                && self.state.chain.lock().has_valid_certificate(&certified)
            {
                *contradiction.lock() = Some(error);
            }
            self.verify_trusted_block(&node, trusted, &certified).await.map(|()| BlockAnswer::Served)
        };
        let attempt_with_url = |node: RawClient| {
            let url = node.get_url().to_owned();
            attempt(node).map_ok(|answer| (url, answer))
        };
        let (url, answer) = self.node_set.run_hedged(RequestKind::Read, attempt_with_url).await?;
        let mut answers = BTreeMap::from([(url, answer)]);
        let survey = self.survey_nodes(is_local).boxed();
        if answer == BlockAnswer::Served || self.node_set.count_nodes() == 1 {
            survey.await?;
        } else {
            // Concurrently, so that a slow node is awaited once. The stored head has the memberships up to `trusted`.
            answers.extend(try_join(self.collect_block_answers(self.get_step_timeout(), attempt), survey).await?.0);
        }
        // A node without the head's parent may lag or be on another branch, so its block confirms nothing.
        if answers.values().any(|answer| *answer == BlockAnswer::Served) && self.has_uncompared_head(trusted)? {
            let parent_height = self.state.get_head().height.saturating_sub(1).max(trusted.height);
            let attempt = |node: RawClient| async move {
                let (answer, parent) = try_join(attempt(node.clone()), fetch_certified(&node, parent_height)).await?;
                self.verify_header(&node, &parent).await.map(|_| answer)
            };
            if self.node_set.run_hedged(RequestKind::Read, attempt).await? == BlockAnswer::Served {
                return Ok(BlockAnswer::Served);
            }
            answers = self.collect_block_answers(self.get_step_timeout() / 2, attempt).await?;
        }
        let count_answers = |expected| answers.values().filter(|answer| **answer == expected).count();
        if count_answers(BlockAnswer::Served) > 0 {
            return Ok(BlockAnswer::Served);
        }
        // By majority, so that one node's answer neither waives the condition of an outage nor imposes it.
        let is_pruned = count_answers(BlockAnswer::Pruned) >= count_answers(BlockAnswer::Unavailable);
        contradiction
            .lock()
            .take()
            .map_or(Ok(if is_pruned { BlockAnswer::Pruned } else { BlockAnswer::Unavailable }), Err)
    }

    /// Learns the memberships up to `trusted` from a node that has this block.
    async fn fetch_trusted_header(&self, trusted: TrustedHeader) -> Result<(), ClientError> {
        let attempt = |node: RawClient| async move {
            if trusted.height == 0 {
                return check_trusted_hash(&node, trusted, self.get_chain_id());
            }
            self.verify_trusted_block(&node, trusted, &fetch_trusted_block(&node, trusted).await?).await
        };
        self.node_set.run_hedged(RequestKind::Read, attempt).await?;
        let mut chain = self.state.chain.lock();
        chain.committed_height = chain.committed_height.max(trusted.height);
        Ok(())
    }

    async fn verify_trusted_block(
        &self,
        node: &RawClient,
        trusted: TrustedHeader,
        certified: &CertifiedHeader,
    ) -> Result<(), ClientError> {
        check_trusted_hash(node, trusted, certified.header.compute_hash())?;
        let is_retired = trusted.height < self.state.chain.lock().get_first_trusted_height();
        if is_retired && self.state.has_trusted_header(trusted) {
            return Ok(());
        }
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
