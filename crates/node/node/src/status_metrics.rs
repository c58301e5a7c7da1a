//! Gauges computed at each scrape, so that none can be stale.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use qledger_api::{Assessment, NodeHandle, assess_node};
use qledger_quorum::{Voter, evaluate_quorum};
use qledger_replica::{NodeState, ReplicaStatus, VotingError};
use qledger_storage::{Ledger, RemoteHistory, SEGMENT_HEIGHTS};

use crate::execution_times::get_primary_name;
use crate::metrics::{register_metric, render_registry};
use crate::node::Node;

/// For this long after a stall, the node's sessions and its peers' heights may date from before the stall.
const RESUMPTION_DURATION: Duration = Duration::from_secs(5);

type FloatGauge = Gauge<f64, AtomicU64>;

struct Scrape(Registry);

impl Scrape {
    /// Returns a function that sets the gauge with the given label values.
    fn add_family<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&'static str; N],
    ) -> impl Fn([&str; N], f64) + use<N> {
        let family: Family<Vec<(&str, String)>, FloatGauge> = register_metric(&mut self.0, name, help);
        move |values, value| {
            family.get_or_create(&labels.into_iter().zip(values.map(escape_label)).collect()).set(value);
        }
    }

    fn add_gauge(&mut self, name: &str, help: &str, value: f64) {
        register_metric::<FloatGauge>(&mut self.0, name, help).set(value);
    }

    fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        register_metric::<Counter>(&mut self.0, name, help).inc_by(value);
    }
}

/// The encoder writes label values as they are, and operators choose their own names.
fn escape_label(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

fn format_variant(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

pub fn render_status(node: &Node) -> String {
    let (mut scrape, status) = (Scrape(Registry::with_prefix("qledger")), node.get_status());
    let assessed = status
        .zip(node.get_ledger())
        .map(|(status, ledger)| (assess_node(&status, node.get_status_age(), &ledger.get_head().tip), status));
    let current_state = assessed.as_ref().map_or(NodeState::Syncing, |(assessment, _)| assessment.state);
    let set_state = scrape.add_family("state", "1 for the node's current state", ["state"]);
    for state in [
        NodeState::Syncing,
        NodeState::Live,
        NodeState::Halted,
        NodeState::Diverged,
        NodeState::Forked,
        NodeState::Stalled,
    ] {
        set_state([&format_variant(state)], (state == current_state).into());
    }
    if let Some((assessment, status)) = &assessed {
        add_replica_gauges(&mut scrape, status);
        let is_resuming = node.metrics.stall_end_time.lock().is_some_and(|time| time.elapsed() < RESUMPTION_DURATION);
        add_assessment_gauges(&mut scrape, status, assessment, is_resuming);
        add_stake_gauges(&mut scrape, status, assessment);
        let help = "1 while the primary executor is slower than the block interval";
        let set_slow = scrape.add_family("executor_slow", help, ["implementation"]);
        if let Some(name) = get_primary_name(status) {
            set_slow([name], node.metrics.execution_times.find_slow_primary(status).is_some().into());
        }
        let key = node.get_public_key();
        let is_retired = status.membership.list_active().any(|(_, validator)| validator.former_keys.contains(&key));
        scrape.add_gauge(
            "validator",
            "1 if the node's key is a validator's current or former key",
            (status.validator.is_some() || is_retired).into(),
        );
    }
    scrape.add_gauge("uptime_seconds", "Time since the node started", node.metrics.start_time.elapsed().as_secs_f64());
    let set_build = scrape.add_family("build_info", "Always 1", ["version", "commit"]);
    set_build([env!("CARGO_PKG_VERSION"), qledger_api::get_build_commit()], 1.0);
    add_disk_gauges(&mut scrape, &node.config.data_dir);
    // A ledger knows only of the gaps below its head.
    let has_gap = assessed.as_ref().is_none_or(|(_, status)| status.caught_up_height.is_none())
        || node
            .get_ledger()
            .is_none_or(|ledger| ledger.get_statistics().unfetched_block_count > 0 || lacks_history(node, &ledger));
    let help = "1 while blocks that the node must hold, or an archive's blocks or transactions, may be missing";
    scrape.add_gauge("payment_ids_missing", help, has_gap.into());
    if let Some(readiness) = crate::failover::check_spare(node) {
        scrape.add_gauge("spare_ready", "Only on a spare: 1 if it could take the signer", readiness.is_ok().into());
    }
    let voting_error = assessed.as_ref().and_then(|(_, status)| status.voting_error);
    let cannot_sign = matches!(voting_error, Some(VotingError::KeyFailure | VotingError::SignerUnavailable))
        || (node.is_signer_disconnected() && !node.is_spare());
    scrape.add_gauge("signing_failed", "1 while the key fails or the signer does not answer", cannot_sign.into());
    if let Some(ledger) = node.get_ledger() {
        let storage = ledger.get_statistics();
        scrape.add_gauge("height", "The last durable height", ledger.get_height() as f64);
        scrape.add_gauge("checkpoint_height", "The latest checkpoint's height", storage.checkpoint_height as f64);
        scrape.add_gauge("unindexed_heights", "Heights not indexed yet", storage.unindexed_height_count as f64);
        scrape.add_gauge("missing_blocks", "Retained heights without a block", storage.missing_block_count as f64);
        scrape.add_gauge("unfetched_blocks", "Blocks that backfill must fetch", storage.unfetched_block_count as f64);
        scrape.add_gauge("incomplete_blocks", "Blocks with missing batches", storage.incomplete_block_count as f64);
        scrape.add_counter("damaged_records", "Stored records that failed a checksum", storage.damaged_record_count);
        scrape.add_counter("scrubbed_bytes", "Bytes that the background scrub verified", storage.scrubbed_bytes);
    }
    let archive = node.archive.as_ref().map(|archive| archive.history.get_statistics()).unwrap_or_default();
    for (name, help, height) in [
        ("archive_uploaded_height", "The last height in the archive", archive.uploaded_height),
        ("archive_released_height", "The last height verified for pruning", archive.released_height),
        ("archive_checkpoint_height", "The last archived checkpoint's height", archive.checkpoint_height),
    ] {
        scrape.add_gauge(name, help, height as f64);
    }
    scrape.add_counter("archive_uploaded_bytes", "Bytes written to the archive", archive.uploaded_bytes);
    scrape.add_counter("archive_errors", "Failed reads and writes of the archive", archive.error_count);
    let (control_length, bulk_length) = node.inbox.get_queue_lengths();
    let set_queue = scrape.add_family("queue_length", "Queued messages or transactions", ["queue"]);
    for (queue, length) in [
        ("control_messages", control_length),
        ("bulk_messages", bulk_length),
        ("intake_transactions", node.inbox.count_queued_intake()),
        ("verification_transactions", node.verification.count_queued_transactions()),
    ] {
        set_queue([queue], length as f64);
    }
    let network = node.network.get_statistics();
    scrape.add_counter("network_sent_bytes", "Bytes sent to peers", network.sent_bytes);
    scrape.add_counter("network_received_bytes", "Bytes received from peers", network.received_bytes);
    scrape.add_counter("network_dropped_messages", "Messages that could not be sent", network.dropped_messages);
    scrape.add_counter("network_connections", "Connections established", network.established_connections);
    scrape.add_counter("network_failed_handshakes", "Handshakes that failed", network.failed_handshakes);
    render_registry(&scrape.0)
}

/// Whether a node that archives lacks blocks or batches, so that another node's disk may hold their only copy.
fn lacks_history(node: &Node, ledger: &Ledger) -> bool {
    if !node.config.archive && node.archive.is_none() {
        return false;
    }
    // Backfill turns a missing block into an incomplete one, so the gaps are read first.
    let tip = Arc::clone(&ledger.get_head().tip);
    let mut covered = ledger.list_stored_heights();
    if let Some(archive) = &node.archive {
        covered.extend(archive.history.list_heights());
    }
    let first_height = node.config.archive_store.as_ref().map_or(1, |store| store.first_required_height);
    // The whole range is searched, so that a `first_height` above the tip cannot invert it.
    let lacks_block = covered.gaps(&(1..tip.height + 1)).any(|gap| gap.end > first_height);
    // An observer gets every new block before its batches, so under load it always lacks some that validators have.
    let is_validator = tip.registry.membership.find_by_key(&node.get_public_key()).is_some();
    let last_height = if is_validator { tip.height } else { tip.height.saturating_sub(SEGMENT_HEIGHTS) };
    lacks_block || ledger.list_incomplete_heights().first().is_some_and(|heights| heights.start <= last_height)
}

fn add_disk_gauges(scrape: &mut Scrape, data_directory: &Path) {
    let Ok(usage) = rustix::fs::statvfs(data_directory) else { return };
    let convert_to_bytes = |block_count: u64| block_count as f64 * usage.f_frsize as f64;
    scrape.add_gauge("disk_available_bytes", "Free space for data_dir", convert_to_bytes(usage.f_bavail));
    scrape.add_gauge("disk_size_bytes", "The size of data_dir's file system", convert_to_bytes(usage.f_blocks));
    // A file system that allocates inodes on demand reports 0 of them.
    if usage.f_files > 0 {
        let ratio = usage.f_favail as f64 / usage.f_files as f64;
        scrape.add_gauge("disk_available_inodes_ratio", "Share of free inodes on data_dir's file system", ratio);
    }
}

/// A gauge whose value the node cannot know is absent.
fn add_assessment_gauges(scrape: &mut Scrape, status: &ReplicaStatus, assessment: &Assessment, is_resuming: bool) {
    let age_seconds = assessment.finality_age_ms as f64 / 1e3;
    scrape.add_gauge("finality_age_seconds", "Time since the last block", age_seconds);
    scrape.add_gauge("pending_transactions", "The same as backlog_transactions", assessment.pending_count as f64);
    scrape.add_gauge("isolated", "1 while the node reaches too few validators", assessment.is_isolated.into());
    scrape.add_gauge("voting", "1 while the node votes", assessment.is_voting.into());
    let knows_network = assessment.can_observe_network() || status.network_height > status.finalized_height;
    if knows_network && !(is_resuming && assessment.is_halted) {
        let halt_seconds = if assessment.is_halted { age_seconds } else { 0.0 };
        scrape.add_gauge("halt_seconds", "The duration of the network's halt, or 0", halt_seconds);
    }
    let is_live = assessment.state == NodeState::Live && status.finalized_height > 0;
    if let Some(latency_ms) = assessment.finality_latency_ms.filter(|_| is_live) {
        let help = "The local time of the last block's finality, less the block's time";
        scrape.add_gauge("clock_offset_seconds", help, latency_ms as f64 / 1e3);
    }
    if let Some(margin_stake) = assessment.get_margin_stake() {
        let margin = margin_stake as f64 / assessment.membership.sum_stake() as f64;
        scrape.add_gauge("quorum_margin_ratio", "Share of stake whose further loss halts finality", margin);
    }
    let help = "1 for each validator that is disconnected, diverged or silent";
    let set_unavailable = scrape.add_family("unavailable_validator", help, ["validator", "operator"]);
    for validator in assessment.list_unavailable_validators().filter_map(|id| assessment.membership.get_active(id)) {
        set_unavailable([&validator.name, &validator.operator], 1.0);
    }
}

fn add_replica_gauges(scrape: &mut Scrape, status: &ReplicaStatus) {
    let dispute_height = status.disputes.iter().map(|summary| summary.height).max().unwrap_or(0);
    // A block also stays without a quorum when an implementation is offline, which is no dispute between executors.
    let is_disputed = status.disputed_block.is_some() && qledger_api::has_contested_result(status);
    scrape.add_gauge("network_height", "The height that a third of the stake claims", status.network_height as f64);
    scrape.add_gauge(
        "fork_height",
        "The height of two conflicting certificates, or 0",
        status.fork_height.unwrap_or(0) as f64,
    );
    let jailed_count = status.membership.list_active().filter(|(_, validator)| validator.is_jailed()).count();
    scrape.add_gauge("jailed_validators", "Validators with recorded evidence and no pardon", jailed_count as f64);
    let connected_count = status.connected_validators.len() as f64;
    scrape.add_gauge("connected_validators", "Other validators with a working connection", connected_count);
    scrape.add_gauge("round", "The round at the height being decided", status.round.into());
    scrape.add_gauge("backlog_transactions", "Unfinalized transactions in all lanes", status.backlog_count as f64);
    scrape.add_gauge("intake_capacity", "Transactions that this node still accepts", status.intake_capacity as f64);
    scrape.add_gauge("abstaining", "1 while the validator must not sign", status.is_abstaining.into());
    scrape.add_gauge("disputed", "1 while the height being decided is disputed", is_disputed.into());
    scrape.add_gauge("last_dispute_height", "The latest finalized height with a dispute", dispute_height as f64);
    let set_executor = scrape.add_family("executor", "1 for each local executor", ["implementation", "role", "state"]);
    for executor in &status.executors {
        let Some(name) = status.membership.implementations.get(usize::from(executor.implementation)) else { continue };
        let role = if executor.is_primary { "primary" } else { "cross_check" };
        set_executor([name, role, &format_variant(executor.state)], 1.0);
    }
}

fn add_stake_gauges(scrape: &mut Scrape, status: &ReplicaStatus, assessment: &Assessment) {
    let membership = &assessment.membership;
    let diverged_ids: BTreeSet<_> = status.diverged_validators.iter().copied().collect();
    let evaluate = |ids: &BTreeSet<_>| evaluate_quorum(membership, ids.iter().copied().map(Voter::assume_best_case));
    let (available, diverged) = (evaluate(&assessment.available_validators), evaluate(&diverged_ids));
    let last_votes = status.previous_votes.as_ref().and_then(|summary| summary.results.first());
    let set_stake = scrape.add_family("stake_ratio", "Share of all stake", ["implementation", "kind"]);
    let total_stake = available.total_stake as f64;
    for (index, name) in membership.implementations.iter().enumerate() {
        for (kind, stake) in [
            ("registered", available.implementations[index].registered_stake),
            ("available", available.implementations[index].voted_stake),
            ("diverged", diverged.implementations[index].voted_stake),
            ("voted", last_votes.and_then(|support| support.stake_by_implementation.get(index)).copied().unwrap_or(0)),
        ] {
            set_stake([name, kind], stake as f64 / total_stake);
        }
    }
}
