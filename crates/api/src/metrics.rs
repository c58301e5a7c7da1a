//! The API's own Prometheus series.

use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::admission::Verdict;
use crate::budget::Budget;

pub struct Metrics {
    registry: Registry,
    responses: Family<[(&'static str, u16); 1], Counter>,
    admitted: Counter,
    refused: Counter,
    reserved: Family<[(&'static str, &'static str); 1], Gauge>,
}

impl Default for Metrics {
    fn default() -> Self {
        let (responses, admitted, refused, reserved) = Default::default();
        let mut metrics =
            Self { registry: Registry::with_prefix("qledger_api"), responses, admitted, refused, reserved };
        let registry = &mut metrics.registry;
        registry.register("responses", "Responses by HTTP status", metrics.responses.clone());
        registry.register("admitted_transactions", "Transactions passed to the lane", metrics.admitted.clone());
        registry.register("refused_transactions", "Transactions refused at admission", metrics.refused.clone());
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

    pub fn append_text(&self, text: &mut String, budgets: &[&Budget]) {
        for budget in budgets {
            self.reserved.get_or_create(&[("limit", budget.get_name())]).set(budget.count_reserved() as i64);
        }
        encode_registry(text, &self.registry).expect("writing to a string cannot fail");
    }
}
