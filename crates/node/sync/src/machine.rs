//! The decisions of a state sync (Y3 to Y8), without sockets, disks or clocks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use qledger_quorum::is_at_least_one_third;
use qledger_state::Manifest;
use qledger_types::{FinalizedBlock, Hash, Height, Membership, PublicKey};

use crate::peers::Peer;
use crate::protocol::{Failure, MAX_OFFERS, Offer, Request, decode_payload};
use crate::schedule::{DownloadSize, Schedule};
use crate::trust::TrustedChain;
use crate::{PeerFault, SyncPhase, SyncProgress, SyncSettings};

const QUERY_INTERVAL_MS: u64 = 1000;
/// Nodes that start together refuse queries until their ledgers are open.
const QUERY_RETRY_MS: u64 = 200;
/// Before a download, block sync requests the same block, and more probes would only take its share of a busy link.
const MAX_HEDGED_PROBES: usize = 3;
/// A download moves to a newer checkpoint by choice only while under this share of it is done.
const UPGRADE_LIMIT_PERCENT: usize = 10;
/// A download is slow once it is `request_timeout_ms` behind this rate.
const MIN_BYTES_PER_MS: u64 = 16_000;

/// One attempt to download one checkpoint. Results of an earlier attempt add no progress.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Attempt {
    number: u64,
    pub height: Height,
}

/// Each task is answered by one event.
#[derive(Debug)]
pub(crate) enum Task {
    Query {
        peer: PublicKey,
        request: Request,
    },
    ProbeBlock {
        peer: PublicKey,
        height: Height,
    },
    FetchManifest {
        peer: PublicKey,
        attempt: Attempt,
    },
    /// Fetch, verify and write.
    FetchChunks {
        peer: PublicKey,
        attempt: Attempt,
        group: u32,
        indexes: Vec<u32>,
    },
    OpenFile {
        attempt: Attempt,
        manifest: Manifest,
        state_root: Hash,
    },
}

#[derive(Debug)]
pub(crate) enum Action {
    Start(Task),
    UpdateMembership(Arc<Membership>),
    /// The height of the downloaded checkpoint, or `None` if the node should fetch blocks instead.
    Finish(Option<Height>),
}

#[derive(Debug)]
pub(crate) enum Event {
    Answered { peer: PublicKey, request: Request, result: Result<Bytes, Failure> },
    BlockProbed { peer: PublicKey, height: Height, result: Result<Box<FinalizedBlock>, Failure> },
    ManifestFetched { peer: PublicKey, attempt: Attempt, result: Result<Bytes, Failure> },
    ChunksFetched { peer: PublicKey, attempt: Attempt, group: u32, stored: Vec<u32>, failure: Option<Failure> },
    FileOpened { attempt: Attempt, chunk_lengths: Vec<usize>, missing: BTreeSet<u32> },
}

/// Finds out whether any peer has the block after the node's height.
#[derive(Default)]
struct Probe {
    asked: BTreeSet<PublicKey>,
    pending: BTreeSet<PublicKey>,
    last_request_ms: u64,
    is_found: bool,
}

#[derive(Clone, Copy)]
struct Downloaded {
    height: Height,
    size: DownloadSize,
}

enum Stage {
    Deciding(Probe),
    FetchingManifest {
        attempt: Attempt,
        pending: BTreeSet<PublicKey>,
    },
    /// Lasts until the file is open, even if the offer is refuted, so that two attempts never open it at once.
    OpeningFile {
        attempt: Attempt,
        is_refuted: bool,
    },
    FetchingChunks {
        attempt: Attempt,
        schedule: Schedule,
    },
}

pub(crate) struct Machine {
    pub chain: TrustedChain,
    settings: SyncSettings,
    local_height: Option<Height>,
    /// Where block catch-up has since taken the node. The caller updates it.
    pub ledger_height: Option<Height>,
    /// The height of the file that an interrupted sync left.
    resume_height: Option<Height>,
    /// Present while the file is complete.
    downloaded: Option<Downloaded>,
    peers: BTreeMap<PublicKey, Peer>,
    first_answer_ms: Option<u64>,
    /// When the current checkpoint last had a source, or the node had no peer at all.
    last_source_ms: u64,
    attempt_count: u64,
    attempt_start_ms: u64,
    /// The most sources that the current attempt has had at once.
    max_source_count: usize,
    stage: Stage,
    actions: Vec<Action>,
}

impl Machine {
    /// Times count from 0 at this call.
    pub fn new(
        chain: TrustedChain,
        mut settings: SyncSettings,
        local_height: Option<Height>,
        resume_height: Option<Height>,
    ) -> Self {
        settings.max_requests = settings.max_requests.max(1);
        settings.max_requests_per_peer = settings.max_requests_per_peer.max(1);
        Self {
            chain,
            settings,
            local_height,
            ledger_height: local_height,
            resume_height,
            downloaded: None,
            peers: BTreeMap::new(),
            first_answer_ms: None,
            last_source_ms: 0,
            attempt_count: 0,
            attempt_start_ms: 0,
            max_source_count: 0,
            stage: Stage::Deciding(Probe::default()),
            actions: Vec::new(),
        }
    }

    /// Call it after every event, and every few milliseconds without one.
    pub fn step(&mut self, now_ms: u64, connected_peers: &[PublicKey], event: Option<Event>) -> Vec<Action> {
        self.peers.values_mut().for_each(|peer| peer.is_connected = false);
        connected_peers.iter().for_each(|key| self.peers.entry(*key).or_default().is_connected = true);
        if let Some(event) = event {
            self.handle_event(now_ms, event);
        }
        self.query_peers(now_ms);
        match self.get_attempt() {
            None => self.decide_method(now_ms),
            Some(attempt) => self.review_attempt(now_ms, attempt),
        }
        self.request_downloads(now_ms);
        std::mem::take(&mut self.actions)
    }

    pub fn get_progress(&self, now_ms: u64) -> SyncProgress {
        let height =
            self.get_attempt().map(|attempt| attempt.height).or(self.downloaded.map(|downloaded| downloaded.height));
        let (total, verified) = self.get_sizes();
        let describe_fault =
            |(key, peer): (&PublicKey, &Peer)| Some(PeerFault { peer: *key, reason: peer.fault.clone()? });
        SyncProgress {
            phase: if height.is_some() { SyncPhase::Downloading } else { SyncPhase::Discovering },
            height,
            chunk_count: total.chunk_count as u64,
            verified_chunk_count: verified.chunk_count as u64,
            source_count: height.map_or(0, |height| self.count_sources(now_ms, height) as u64),
            faults: self.peers.iter().filter_map(describe_fault).collect(),
        }
    }

    fn get_attempt(&self) -> Option<Attempt> {
        match self.stage {
            Stage::Deciding(_) => None,
            Stage::FetchingManifest { attempt, .. }
            | Stage::OpeningFile { attempt, .. }
            | Stage::FetchingChunks { attempt, .. } => Some(attempt),
        }
    }

    /// Of all chunks, and of the verified ones.
    fn get_sizes(&self) -> (DownloadSize, DownloadSize) {
        match (&self.stage, self.downloaded) {
            (Stage::FetchingChunks { schedule, .. }, _) => (schedule.total, schedule.verified),
            (_, Some(downloaded)) => (downloaded.size, downloaded.size),
            _ => Default::default(),
        }
    }

    fn count_sources(&self, now_ms: u64, height: Height) -> usize {
        self.peers.values().filter(|peer| peer.is_source(now_ms, height)).count()
    }

    fn get_min_height(&self) -> Height {
        self.local_height.map_or(0, |height| height + 1)
    }

    /// The highest checkpoint that a usable peer offers, among the peers that `filter` accepts.
    fn find_best_height(&self, now_ms: u64, filter: impl Fn(&Peer) -> bool) -> Option<Height> {
        let peers = self.peers.values().filter(|peer| peer.is_usable(now_ms) && filter(peer));
        peers.filter_map(|peer| peer.offered_heights.last().copied()).max()
    }

    /// The checkpoints that a third of the stake offers. Each has an honest source, and usually many.
    /// If there is none, as when few validators serve this node, those that most of the offering stake offers.
    fn list_common_heights(&self, now_ms: u64) -> BTreeSet<Height> {
        let (membership, mut stakes) = (self.chain.get_latest_membership(), BTreeMap::<Height, u64>::new());
        let mut offering_stake = 0;
        for (_, validator) in membership.list_active() {
            let peer = self.peers.get(&validator.key).filter(|peer| peer.is_usable(now_ms));
            if let Some(peer) = peer.filter(|peer| !peer.offered_heights.is_empty()) {
                offering_stake += validator.stake;
                peer.offered_heights.iter().for_each(|height| *stakes.entry(*height).or_default() += validator.stake);
            }
        }
        let total_stake = membership.sum_stake();
        let has_third = |stake: &u64| is_at_least_one_third(*stake, total_stake);
        let needs_third = stakes.values().any(has_third);
        stakes.retain(|_, stake| if needs_third { has_third(stake) } else { *stake > offering_stake / 2 });
        stakes.into_keys().collect()
    }

    /// The checkpoint to download: the highest common one above the node's state, or else the highest.
    fn select_height(&self, now_ms: u64) -> Option<Height> {
        let common_height =
            self.list_common_heights(now_ms).pop_last().filter(|height| Some(*height) > self.get_state_height());
        common_height.or_else(|| self.find_best_height(now_ms, |_| true))
    }

    fn handle_event(&mut self, now_ms: u64, event: Event) {
        match event {
            Event::Answered { peer, request, result } => self.handle_answer(now_ms, peer, request, result),
            Event::BlockProbed { peer, height, result } => {
                let result = result.and_then(|finalized| self.chain.verify_block(&finalized));
                if let Err(failure @ (Failure::Invalid(_) | Failure::Timeout(_))) = &result {
                    self.peers.entry(peer).or_default().record_fault(now_ms, &self.settings, failure.to_string());
                }
                let next_height = self.get_state_height().map(|height| height + 1);
                if let (Stage::Deciding(probe), true) = (&mut self.stage, next_height == Some(height)) {
                    probe.pending.remove(&peer);
                    probe.is_found |= result.is_ok();
                }
            }
            Event::ManifestFetched { peer, attempt, result } => self.handle_manifest(now_ms, peer, attempt, result),
            Event::ChunksFetched { peer: key, attempt, group, stored, failure } => {
                let peer = self.peers.entry(key).or_default();
                match &failure {
                    None => peer.record_delivery(),
                    Some(failure) => peer.record_download_failure(now_ms, &self.settings, attempt.height, failure),
                }
                if let Stage::FetchingChunks { attempt: current, schedule } = &mut self.stage
                    && *current == attempt
                {
                    schedule.finish_request(group, key, &stored);
                }
            }
            Event::FileOpened { .. } if matches!(self.stage, Stage::OpeningFile { is_refuted: true, .. }) => {
                self.stage = Stage::Deciding(Probe::default());
            }
            Event::FileOpened { attempt, chunk_lengths, missing } => {
                let schedule = Schedule::new(chunk_lengths, missing, self.settings.max_requests);
                self.stage = Stage::FetchingChunks { attempt, schedule };
            }
        }
    }

    fn discard_refuted_offers(&mut self, now_ms: u64) {
        for height in self.chain.remove_refuted_tips() {
            for peer in self.peers.values_mut() {
                if peer.offered_heights.remove(&height) {
                    let reason =
                        format!("its offer of height {height} is from a conflicting history: that epoch had ended");
                    peer.record_fault(now_ms, &self.settings, reason);
                }
            }
            let was_downloaded = self.downloaded.take_if(|downloaded| downloaded.height == height).is_some();
            if was_downloaded || self.get_attempt().is_some_and(|attempt| attempt.height == height) {
                match &mut self.stage {
                    Stage::OpeningFile { is_refuted, .. } => *is_refuted = true,
                    stage => *stage = Stage::Deciding(Probe::default()),
                }
            }
        }
    }

    fn query_peers(&mut self, now_ms: u64) {
        let (min_height, after_epoch) = (self.get_min_height(), self.chain.get_latest_membership().epoch);
        for (key, peer) in &mut self.peers {
            if peer.is_usable(now_ms) && !peer.is_querying && now_ms >= peer.next_query_ms {
                peer.is_querying = true;
                let needs_transitions = !peer.unverified_offers.is_empty();
                let request = if needs_transitions {
                    Request::Transitions { after_epoch }
                } else {
                    Request::Offers { min_height }
                };
                self.actions.push(Action::Start(Task::Query { peer: *key, request }));
            }
        }
    }

    fn handle_answer(&mut self, now_ms: u64, key: PublicKey, request: Request, result: Result<Bytes, Failure>) {
        let mut peer = self.peers.remove(&key).unwrap_or_default();
        let epoch = self.chain.get_latest_membership().epoch;
        let result = result.and_then(|payload| self.verify_answer(now_ms, &mut peer, request, &payload));
        if self.chain.get_latest_membership().epoch > epoch {
            self.actions.push(Action::UpdateMembership(Arc::clone(self.chain.get_latest_membership())));
            // Honest peers are still proving their offers, and new validators are not connected yet.
            self.first_answer_ms = Some(now_ms);
        }
        peer.is_querying = false;
        match result {
            Ok(()) if !peer.unverified_offers.is_empty() => peer.next_query_ms = now_ms,
            Ok(()) => {
                (peer.has_answered, peer.next_query_ms) = (true, now_ms + QUERY_INTERVAL_MS);
                self.first_answer_ms.get_or_insert(now_ms);
            }
            Err(failure) => {
                peer.unverified_offers.clear();
                peer.next_query_ms = now_ms + QUERY_RETRY_MS;
                if !matches!(failure, Failure::Unavailable(_)) {
                    peer.has_answered = true;
                    peer.record_fault(now_ms, &self.settings, format!("{request:?}: {failure}"));
                }
            }
        }
        self.peers.insert(key, peer);
    }

    fn verify_answer(&mut self, now_ms: u64, peer: &mut Peer, request: Request, payload: &[u8]) -> Result<(), Failure> {
        let mut offers: Vec<Offer> = if let Request::Transitions { after_epoch } = request {
            let result = self.chain.extend_epochs(after_epoch, decode_payload(payload)?);
            self.discard_refuted_offers(now_ms);
            peer.offered_heights.retain(|height| self.chain.tips.contains_key(height));
            result?;
            std::mem::take(&mut peer.unverified_offers)
        } else {
            decode_payload(payload)?
        };
        if offers.len() > MAX_OFFERS {
            return Err(Failure::Invalid(format!("it holds {} offers, expected at most {MAX_OFFERS}", offers.len())));
        }
        offers.retain(|offer| !self.chain.is_discarded(offer));
        let heights = offers.iter().map(|offer| self.chain.verify_offer(offer)).collect::<Result<Vec<_>, _>>()?;
        let Some(mut heights) = heights.into_iter().collect::<Option<BTreeSet<Height>>>() else {
            peer.unverified_offers = offers;
            return Ok(());
        };
        heights.retain(|height| *height >= self.get_min_height() && !peer.withdrawn_heights.contains(height));
        (peer.offered_heights, peer.is_refreshing_offers) = (heights, false);
        Ok(())
    }

    fn find_probe_candidate(&self, now_ms: u64) -> Option<PublicKey> {
        let Stage::Deciding(probe) = &self.stage else { return None };
        self.peers.iter().find(|(key, peer)| peer.is_usable(now_ms) && !probe.asked.contains(key)).map(|(key, _)| *key)
    }

    /// The height of the state that the node would start from now.
    fn get_state_height(&self) -> Option<Height> {
        self.downloaded.map(|downloaded| downloaded.height).or(self.local_height)
    }

    fn is_discovery_complete(&self, now_ms: u64) -> bool {
        let Some(first_answer_ms) = self.first_answer_ms else {
            return now_ms >= self.settings.discovery_timeout_ms;
        };
        // The node may be a validator itself.
        let expected_count = self.chain.get_latest_membership().list_active().count() - 1;
        let connected = || self.peers.values().filter(|peer| peer.is_connected);
        (connected().all(|peer| peer.has_answered) && connected().count() >= expected_count)
            || now_ms - first_answer_ms >= self.settings.offer_wait_ms
    }

    /// Chooses between block catch-up and a download: at the start, and again after each download.
    fn decide_method(&mut self, now_ms: u64) {
        if !self.is_discovery_complete(now_ms) {
            return;
        }
        let state_height = self.get_state_height();
        let finish = Action::Finish(self.downloaded.map(|downloaded| downloaded.height));
        let Some(best_height) = self.select_height(now_ms).filter(|best| Some(*best) > state_height) else {
            self.actions.extend(state_height.map(|_| finish));
            return;
        };
        // After a download, distance is no reason for another one: a slow link would never finish.
        let is_recent = (self.chain.tips.get(&best_height))
            .is_some_and(|verified| verified.tip.time_ms < self.settings.max_catch_up_time_ms);
        let is_near = |height: &Height| {
            self.downloaded.is_some() || is_recent || best_height - height <= self.settings.max_catch_up_heights
        };
        let candidate = self.find_probe_candidate(now_ms);
        if let (Some(height), Stage::Deciding(probe)) = (state_height.filter(is_near), &mut self.stage) {
            if probe.is_found || self.ledger_height > Some(height) {
                return self.actions.push(finish);
            }
            // Blocks are large, so one peer is asked first, and two more for each that fails.
            let is_due = 2 * probe.pending.len() <= probe.asked.len()
                || (now_ms - probe.last_request_ms >= self.settings.hedge_delay_ms
                    && (self.downloaded.is_some() || probe.pending.len() < MAX_HEDGED_PROBES));
            if let Some(peer) = candidate.filter(|_| is_due) {
                probe.asked.insert(peer);
                probe.pending.insert(peer);
                probe.last_request_ms = now_ms;
                self.actions.push(Action::Start(Task::ProbeBlock { peer, height: height + 1 }));
            }
            if !probe.pending.is_empty() {
                return;
            }
        }
        let resume_height = self.resume_height.take().filter(|height| self.count_sources(now_ms, *height) > 0);
        self.start_attempt(now_ms, resume_height.unwrap_or(best_height));
    }

    fn start_attempt(&mut self, now_ms: u64, height: Height) {
        self.attempt_count += 1;
        (self.attempt_start_ms, self.max_source_count, self.downloaded) = (now_ms, 0, None);
        let attempt = Attempt { number: self.attempt_count, height };
        self.stage = Stage::FetchingManifest { attempt, pending: BTreeSet::new() };
    }

    /// Ends a complete download, and replaces one that cannot or should not go on.
    fn review_attempt(&mut self, now_ms: u64, attempt: Attempt) {
        let (height, source_count) = (attempt.height, self.count_sources(now_ms, attempt.height));
        self.max_source_count = self.max_source_count.max(source_count);
        if source_count > 0 || !self.peers.values().any(|peer| peer.is_connected) {
            self.last_source_ms = now_ms;
        }
        match &self.stage {
            Stage::OpeningFile { .. } => return,
            _ if self.ledger_height >= Some(height) => {
                self.stage = Stage::Deciding(Probe::default());
                return self.actions.push(Action::Finish(None));
            }
            Stage::FetchingChunks { schedule, .. } if schedule.is_complete() => {
                let delay_ms = self.settings.hedge_delay_ms;
                for key in schedule.list_late_peers(now_ms, delay_ms) {
                    let reason =
                        format!("it stalled: another peer delivered a chunk after {delay_ms} ms without a response");
                    self.peers.entry(key).or_default().fault.get_or_insert(reason);
                }
                self.downloaded = Some(Downloaded { height, size: schedule.total });
                self.stage = Stage::Deciding(Probe::default());
                return self.decide_method(now_ms);
            }
            _ => {}
        }
        let (total, verified) = self.get_sizes();
        let replacement = if source_count == 0 {
            self.select_height(now_ms)
        } else if let Some(other_height) = self.find_alternative_if_slow(now_ms, verified.byte_count) {
            let (duration_ms, verified_count) = (now_ms - self.attempt_start_ms, verified.chunk_count);
            for peer in self.peers.values_mut().filter(|peer| peer.is_source(now_ms, height)) {
                let reason = format!("it is slow: {verified_count} chunks of height {height} took {duration_ms} ms");
                peer.record_fault(now_ms, &self.settings, reason);
            }
            Some(other_height)
        } else if verified.byte_count * 100 <= total.byte_count * UPGRADE_LIMIT_PERCENT {
            // Only peers that answered first may hold this one, and serve it as slowly as the timeout allows.
            let lacks_checkpoint = |peer: &Peer| peer.fault.is_none() && !peer.offered_heights.contains(&height);
            self.find_best_height(now_ms, lacks_checkpoint).filter(|best| *best > height).filter(|best| {
                let common_heights = self.list_common_heights(now_ms);
                common_heights.contains(best) || !common_heights.contains(&height)
            })
        } else {
            None
        };
        match replacement {
            Some(height) => self.start_attempt(now_ms, height),
            // Waiting for a source could hold back a validator whose vote the chain needs.
            None if self.local_height.is_some() && self.is_abandoned(now_ms, height) => {
                self.actions.push(Action::Finish(None))
            }
            None => {}
        }
    }

    /// The checkpoint with the most sources, if the attempt is slow and has never had more than half as many. Comparing
    /// with its maximum keeps a node on a slow link from starting again whenever most peers rotate their checkpoints.
    fn find_alternative_if_slow(&self, now_ms: u64, verified_bytes: usize) -> Option<Height> {
        let allowed_ms = self.settings.request_timeout_ms.saturating_add(verified_bytes as u64 / MIN_BYTES_PER_MS);
        if now_ms - self.attempt_start_ms <= allowed_ms {
            return None;
        }
        let mut source_counts = BTreeMap::<Height, usize>::new();
        let peers = self.peers.values().filter(|peer| peer.is_usable(now_ms));
        peers.flat_map(|peer| &peer.offered_heights).for_each(|height| *source_counts.entry(*height).or_default() += 1);
        let (source_count, height) = source_counts.into_iter().map(|(height, count)| (count, height)).max()?;
        (source_count >= 2 * self.max_source_count).then_some(height)
    }

    /// Whether the checkpoint has no source, and none is likely to return. A node that is cut off keeps waiting.
    fn is_abandoned(&self, now_ms: u64, height: Height) -> bool {
        let may_return =
            |peer: &Peer| (peer.is_refreshing_offers || peer.offered_heights.contains(&height)) && peer.fault.is_none();
        let has_waited = now_ms - self.last_source_ms >= self.settings.request_timeout_ms;
        self.count_sources(now_ms, height) == 0 && (has_waited || !self.peers.values().any(may_return))
    }

    fn handle_manifest(&mut self, now_ms: u64, key: PublicKey, attempt: Attempt, result: Result<Bytes, Failure>) {
        let Some(verified) = self.chain.tips.get(&attempt.height) else { return };
        let state_root = verified.tip.result.state_root;
        let result = result.and_then(|payload| {
            let manifest: Manifest = decode_payload(&payload)?;
            manifest.verify_root(&state_root).map_err(Failure::from_invalid)?;
            Ok(manifest)
        });
        if let Err(failure) = &result {
            self.peers.entry(key).or_default().record_download_failure(now_ms, &self.settings, attempt.height, failure);
        }
        if let Stage::FetchingManifest { attempt: current, pending } = &mut self.stage
            && *current == attempt
        {
            pending.remove(&key);
            if let Ok(manifest) = result {
                self.stage = Stage::OpeningFile { attempt, is_refuted: false };
                self.actions.push(Action::Start(Task::OpenFile { attempt, manifest, state_root }));
            }
        }
    }

    fn request_downloads(&mut self, now_ms: u64) {
        let Some(attempt) = self.get_attempt() else { return };
        let mut sources: Vec<_> =
            self.peers.iter().filter(|(_, peer)| peer.can_request(now_ms, attempt.height)).collect();
        match &mut self.stage {
            Stage::FetchingManifest { pending, .. } => {
                let peers = sources.into_iter().map(|(key, _)| *key).filter(|key| pending.insert(*key));
                self.actions.extend(peers.map(|peer| Action::Start(Task::FetchManifest { peer, attempt })));
            }
            Stage::FetchingChunks { schedule, .. } => {
                sources.sort_by_key(|(_, peer)| (peer.fault.is_some(), Reverse(peer.delivered_count)));
                for (key, peer) in sources {
                    let window = self.settings.max_requests_per_peer.min(peer.delivered_count + 1);
                    while schedule.count_requests() < self.settings.max_requests
                        && schedule.count_peer_requests(key) < window
                        && let Some((group, indexes)) =
                            schedule.assign_group(now_ms, self.settings.hedge_delay_ms, *key)
                    {
                        self.actions.push(Action::Start(Task::FetchChunks { peer: *key, attempt, group, indexes }));
                    }
                }
            }
            Stage::Deciding(_) | Stage::OpeningFile { .. } => {}
        }
    }
}
