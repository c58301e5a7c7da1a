//! The API's own Prometheus series.

use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::fair_share::Grant;
use crate::lookup::Verdict;

const WAIT_BUCKETS_SECONDS: [f64; 12] = [0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.2, 0.5, 1.0];

pub struct Metrics {
    registry: Registry,
    responses: Family<[(&'static str, u16); 1], Counter>,
    admitted: Counter,
    refused: Counter,
    paced: Counter,
    over_share: Counter,
    refused_copies: Counter,
    pacing_rate: Gauge,
    /// Every linearizable read.
    pub barrier_seconds: Histogram,
    /// Only the requests that had to wait.
    pub height_wait_seconds: Histogram,
    reload_failed: Gauge,
    pub certificate_expiry_seconds: Gauge,
    reserved: Family<[(&'static str, &'static str); 1], Gauge>,
}

impl Default for Metrics {
    fn default() -> Self {
        let (responses, admitted, refused, paced, over_share, pacing_rate, reload_failed, reserved) =
            Default::default();
        let mut metrics = Self {
            registry: Registry::with_prefix("qledger_api"),
            responses,
            admitted,
            refused,
            paced,
            over_share,
            refused_copies: Counter::default(),
            pacing_rate,
            barrier_seconds: Histogram::new(WAIT_BUCKETS_SECONDS),
            height_wait_seconds: Histogram::new(WAIT_BUCKETS_SECONDS),
            reload_failed,
            certificate_expiry_seconds: Gauge::default(),
            reserved,
        };
        let registry = &mut metrics.registry;
        registry.register("responses", "Responses by HTTP status", metrics.responses.clone());
        registry.register("admitted_transactions", "Transactions passed to the lane", metrics.admitted.clone());
        registry.register("refused_transactions", "Transactions refused at admission", metrics.refused.clone());
        registry.register("paced_transactions", "Transactions delayed in favour of light flows", metrics.paced.clone());
        registry.register("over_share_transactions", "Transactions refused above a share", metrics.over_share.clone());
        registry.register(
            "refused_copies",
            "Hedged transactions refused in an overload",
            metrics.refused_copies.clone(),
        );
        registry.register("pacing_rate", "Transactions per second for each paced flow", metrics.pacing_rate.clone());
        registry.register("barrier_seconds", "A read's wait for its barrier", metrics.barrier_seconds.clone());
        registry.register("height_wait_seconds", "Waits for a durable height", metrics.height_wait_seconds.clone());
        registry.register("reload_failed", "1 if a credentials file is invalid", metrics.reload_failed.clone());
        let help = "The Unix time at which the TLS certificate in use expires, or 0";
        registry.register("certificate_expiry_timestamp_seconds", help, metrics.certificate_expiry_seconds.clone());
        registry.register("limit_usage", "Units in use of each named limit", metrics.reserved.clone());
        metrics
    }
}

impl Metrics {
    pub fn count_response(&self, status: u16) {
        self.responses.get_or_create(&[("status", status)]).inc();
    }

    pub fn count_admissions(&self, count: usize) {
        self.admitted.inc_by(count as u64);
    }

    pub fn count_refusals(&self, verdicts: &[Verdict]) {
        self.refused.inc_by(verdicts.iter().filter(|verdict| verdict.is_err()).count() as u64);
    }

    pub fn count_grant(&self, grant: Option<&Grant>, transaction_count: usize) {
        match grant {
            None => self.over_share.inc_by(transaction_count as u64),
            Some(grant) => self.paced.inc_by(grant.get_release_time(0).map_or(0, |_| transaction_count as u64)),
        };
    }

    pub fn count_refused_copies(&self, transaction_count: usize) {
        self.refused_copies.inc_by(transaction_count as u64);
    }

    pub fn record_pacing_rate(&self, rate: f64) {
        self.pacing_rate.set(rate as i64);
    }

    pub fn record_reload(&self, is_successful: bool) {
        self.reload_failed.set((!is_successful).into());
    }

    pub fn record_usage(&self, limit_name: &'static str, unit_count: usize) {
        self.reserved.get_or_create(&[("limit", limit_name)]).set(unit_count as i64);
    }

    /// Returns the node's series and the API's in the Prometheus text format.
    pub fn render_text(&self, mut node_series: String) -> String {
        encode_registry(&mut node_series, &self.registry).expect("writing to a string cannot fail");
        convert_openmetrics(&node_series)
    }
}

/// OpenMetrics omits `_total` from a counter's `HELP` and `TYPE` lines. The Prometheus format requires it there.
fn convert_openmetrics(text: &str) -> String {
    let counter_names: Vec<_> =
        text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter")).collect();
    let convert_line = |line: &str| match line.splitn(4, ' ').collect::<Vec<_>>()[..] {
        ["#", keyword, name, rest] if counter_names.contains(&name) => format!("# {keyword} {name}_total {rest}\n"),
        _ => format!("{line}\n"),
    };
    text.lines().map(convert_line).collect()
}
