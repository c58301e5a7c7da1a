//! Counters and timings that accumulate while the node runs. `status_metrics` adds the gauges.

use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};
use qledger_replica::Stage;

use crate::execution_times::ExecutionTimes;

const BUCKETS_SECONDS: [f64; 19] = [
    0.0001, 0.0003, 0.001, 0.003, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.35, 0.5, 1.0, 2.0, 5.0, 30.0,
];

type Label = [(&'static str, &'static str); 1];
type Histograms<Labels> = Family<Labels, Histogram>;

pub struct Metrics {
    registry: Registry,
    pub start_time: Instant,
    /// When the replica thread last resumed after a pause or a blocked step.
    pub stall_end_time: parking_lot::Mutex<Option<Instant>>,
    stage_seconds: Histograms<Label>,
    transfer_seconds: Histograms<Label>,
    step_seconds: Histograms<Label>,
    executor_seconds: Histograms<[(&'static str, String); 2]>,
    pub execution_times: ExecutionTimes,
    pub finalized_transactions: Counter,
    pub verified_signatures: Counter,
    pub verifier_disagreements: Counter,
    pub invalid_inputs: Counter,
    pub evidence_found: Counter,
    pub executor_failures: Counter,
    pub guard_failures: Counter,
    pub guard_refusals: Family<Label, Counter>,
    pub foreign_votes: Counter,
    pub history_conflicts: Counter,
    pub observers_reload_failed: Gauge,
    pub failed_rounds: Family<Label, Counter>,
}

pub fn register_metric<T: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> T {
    let metric = T::default();
    registry.register(name, help, metric.clone());
    metric
}

fn register_histograms<Labels>(registry: &mut Registry, name: &str, help: &str) -> Histograms<Labels>
where
    Labels: Clone + Eq + std::hash::Hash,
    Histograms<Labels>: Metric,
{
    let family = Histograms::new_with_constructor(|| Histogram::new(BUCKETS_SECONDS));
    registry.register(name, help, family.clone());
    family
}

pub fn render_registry(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode_registry(&mut text, registry).expect("writing to a string cannot fail");
    text
}

impl Metrics {
    pub fn new() -> Self {
        let mut root = Registry::with_prefix("qledger");
        let registry = &mut root;
        let guard_refusals: Family<Label, Counter> =
            register_metric(registry, "guard_refusals", "Requests that the node approved and the guard refused");
        // An alert on an increase needs the series before its first refusal.
        for check in qledger_signer::Check::ALL {
            guard_refusals.get_or_create(&[("check", check.get_label())]).inc_by(0);
        }
        Self {
            guard_refusals,
            guard_failures: register_metric(registry, "guard_failures", "Guards that crashed, hung or did not start"),
            stage_seconds: register_histograms(registry, "stage_seconds", "Time from a proposal to each stage"),
            transfer_seconds: register_histograms(
                registry,
                "transfer_seconds",
                "Duration of a sampled transfer's stage",
            ),
            step_seconds: register_histograms(registry, "step_seconds", "Duration of a step inside the node"),
            executor_seconds: register_histograms(registry, "executor_seconds", "Duration of an executor's step"),
            finalized_transactions: register_metric(registry, "finalized_transactions", "Receipts in finalized blocks"),
            verified_signatures: register_metric(registry, "verified_signatures", "Transaction signatures checked"),
            verifier_disagreements: register_metric(
                registry,
                "verifier_disagreements",
                "Inputs that only one signature verifier accepted",
            ),
            invalid_inputs: register_metric(registry, "invalid_peer_inputs", "Invalid messages from peers"),
            evidence_found: register_metric(registry, "evidence_found", "Double proposals and double votes seen"),
            executor_failures: register_metric(
                registry,
                "executor_failures",
                "Executors that crashed, hung or did not start",
            ),
            foreign_votes: register_metric(
                registry,
                "foreign_votes",
                "Votes that another process signed with this key",
            ),
            observers_reload_failed: register_metric(
                registry,
                "observers_reload_failed",
                "1 if observers_file is invalid",
            ),
            history_conflicts: register_metric(registry, "history_conflicts", "Conflicting certified histories seen"),
            failed_rounds: register_metric(registry, "failed_rounds", "Rounds that ended without a decision"),
            execution_times: ExecutionTimes::default(),
            registry: root,
            start_time: Instant::now(),
            stall_end_time: Default::default(),
        }
    }

    pub fn record_stage(&self, stage: Stage, since_proposal: Duration) {
        let label = match stage {
            Stage::ProposalReceived => "proposal_received",
            Stage::BatchesResolved => "batches_resolved",
            Stage::Executed => "executed",
            Stage::Prevoted => "prevoted",
            Stage::Precommitted => "precommitted",
            Stage::Finalized => "finalized",
        };
        self.stage_seconds.get_or_create(&[("stage", label)]).observe(since_proposal.as_secs_f64());
    }

    pub fn record_transfer_stage(&self, stage: &'static str, duration: Duration) {
        self.transfer_seconds.get_or_create(&[("stage", stage)]).observe(duration.as_secs_f64());
    }

    pub fn record_step(&self, step: &'static str, duration: Duration) {
        self.step_seconds.get_or_create(&[("step", step)]).observe(duration.as_secs_f64());
    }

    pub fn record_executor_step(&self, implementation: &str, step: &str, duration: Duration) {
        let labels = [("implementation", implementation.into()), ("step", step.into())];
        self.executor_seconds.get_or_create(&labels).observe(duration.as_secs_f64());
        self.execution_times.record_step(implementation, step, duration);
    }

    pub fn render_series(&self) -> String {
        render_registry(&self.registry)
    }
}
