//! What surrounds every call: the survey of the listed nodes, and the loading and saving of the head.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use qledger_schema::ErrorCode;
use qledger_types::{Height, Membership, TrustedHeader};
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

/// Only the message distinguishes this lasting cause of `overloaded` from the transient ones.
fn is_archive_outage(error: &ClientError) -> bool {
    matches!(error, ClientError::Api { detail, .. }
        if detail.code == ErrorCode::Overloaded && detail.message.contains("archive is unavailable"))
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
            *last_survey = SurveyRecord::new();
        }
        Box::pin(self.survey_nodes(is_local)).await.map(|()| true)
    }

    /// Every call waits for the first survey, but a later one delays only the call that runs it. Returns whether this
    /// call ran it.
    async fn wait_for_first_survey(&self, is_local: bool) -> Result<bool, ClientError> {
        let ClientOptions { timeout, stall_timeout, trusted_header, .. } = self.node_set.options;
        let run_survey = async {
            if let Some(trusted) = trusted_header {
                Box::pin(self.fetch_trusted_header(trusted)).await?;
            }
            Box::pin(self.survey_nodes(is_local)).await?;
            self.last_survey.get_or_init(|| SurveyRecord::new().into());
            Ok(true)
        };
        let get_cached = || self.last_survey.get().map(|_| false);
        let survey = self.first_survey_lease.get_or_compute(timeout / 4, get_cached, run_survey);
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
        let (min_height, previous_height) = (self.get_verified_height(), self.state.get_head().height);
        let uncompared_height = *self.state.chain.lock().uncompared_height.get_or_insert(previous_height);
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
        self.compare_ancestors(&tips, [previous_height, uncompared_height]).await?;
        let mut chain = self.state.chain.lock();
        (chain.committed_height, chain.uncompared_height) = (Height::MAX, None);
        self.node_set.set_block_interval(chain.get_latest_membership().parameters.block_interval_ms);
        Ok(())
    }

    fn is_head_epoch_end(&self) -> bool {
        let chain = self.state.chain.lock();
        chain.list_epoch_ends().last().is_some_and(|(height, _)| height == chain.get_head().height)
    }

    /// Detects a fork whose tips have different heights: a node with the highest tip or its parent must serve the blocks
    /// at the lower heights. `tips` has the node index and height of each answer, in the order of arrival.
    async fn compare_ancestors(
        &self,
        tips: &[(usize, Height)],
        previous_heights: [Height; 2],
    ) -> Result<(), ClientError> {
        let &(first_index, highest) = tips.iter().rev().max_by_key(|(_, height)| *height).expect("one node answered");
        let first_height = self.state.chain.lock().get_first_trusted_height().max(1);
        // The header at this height was already compared with its child.
        let parent_height = highest.saturating_sub(1);
        let heights = tips.iter().map(|(_, height)| *height).chain(previous_heights);
        let heights = BTreeSet::from_iter(heights.filter(|height| (first_height..parent_height).contains(height)));
        if heights.is_empty() {
            return Ok(());
        }
        let outages = Mutex::new(BTreeSet::new());
        // Returns whether every node in `tips` has reported an archive outage for `height`.
        let record_outage = &|index: usize, height: Height| {
            let mut outages = outages.lock();
            outages.insert((index, height));
            tips.iter().all(|(tip_index, _)| outages.contains(&(*tip_index, height)))
        };
        let compare_header = &|index: usize, height: Height| async move {
            let node = self.node_set.get_node(index);
            match fetch_certified(node, height).await {
                Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => Ok(()),
                Err(error) if is_archive_outage(&error) && record_outage(index, height) => Ok(()),
                result => self.verify_header(node, &result?).await.map(drop),
            }
        };
        let attempt = |index: usize| {
            let has_parent = tips.iter().any(|(tip_index, height)| *tip_index == index && *height >= parent_height);
            let heights = heights.iter().copied().chain((!has_parent).then_some(parent_height));
            try_join_all(Vec::from_iter(heights.map(|height| compare_header(index, height))))
        };
        self.node_set.run_hedged_from(first_index, RequestKind::Read, attempt).await.map(drop)
    }

    /// Learns the memberships up to `trusted` from a node that has this block.
    async fn fetch_trusted_header(&self, trusted: TrustedHeader) -> Result<(), ClientError> {
        let check_hash = |node: &RawClient, actual| {
            let message =
                || format!("{} has block hash {actual}, expected the trusted header {trusted}", node.get_url());
            if actual == trusted.block_hash { Ok(()) } else { Err(ClientError::Config(message())) }
        };
        let attempt = |node: RawClient| async move {
            if trusted.height == 0 {
                return check_hash(&node, self.get_chain_id());
            }
            let certified = match fetch_certified(&node, trusted.height).await {
                Err(ClientError::Api { url, mut detail }) if detail.code == ErrorCode::HistoryUnavailable => {
                    detail.message += "; the trusted header names that block, so give a more recent one";
                    return if self.state.has_trusted_header(trusted) {
                        Ok(())
                    } else {
                        Err(ClientError::Api { url, detail })
                    };
                }
                result => result?,
            };
            check_hash(&node, certified.header.compute_hash())?;
            let is_retired = trusted.height < self.state.chain.lock().get_first_trusted_height();
            if is_retired && self.state.has_trusted_header(trusted) {
                return Ok(());
            }
            self.verify_trusted(&node, &certified).await?;
            // The hash of an epoch's last block commits neither to its voters nor to its result. Its child does.
            if self.state.chain.lock().list_epoch_ends().any(|(height, _)| height == trusted.height) {
                let child = fetch_certified(&node, trusted.height + 1).await?;
                self.verify_trusted(&node, &child).await?;
                let parent = (child.header.parent_hash, child.header.parent_result);
                if parent != (trusted.block_hash, certified.certificate.value.result) {
                    return Err(self.reject_proof(&node, ProofError::from_conflict(&certified, &child)));
                }
            }
            self.state.save_trusted_header(trusted)
        };
        self.node_set.run_hedged(RequestKind::Read, attempt).await?;
        let mut chain = self.state.chain.lock();
        chain.committed_height = chain.committed_height.max(trusted.height);
        Ok(())
    }
}
