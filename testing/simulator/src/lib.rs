//! Seeded deterministic simulation of the production [`qledger_replica::Replica`] (see `README.md`).
//!
//! A seed determines a [`Scenario`] and every later random choice. Faults are injected until the heal time, the
//! checkers run throughout, and afterwards the network must make progress.

mod adversary;
mod checker;
mod clients;
mod cost_model;
mod coverage;
mod damage;
mod disk;
mod effects;
mod executor;
mod faults;
mod joiner;
mod link_cuts;
mod load;
mod machine_faults;
mod network;
mod node;
mod operator;
mod progress;
mod quorum_oracle;
mod reads;
mod restart;
mod scenario;
mod shared_hosts;
mod signer_host;
mod small_batches;
mod standby;
mod state_sync;
mod verifier;
mod vote_checker;
mod world;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

pub use cost_model::CostModel;
pub use coverage::{Counter, Coverage};
pub use load::{Load, LoadReport};
pub use machine_faults::MachineFault;
use rayon::prelude::*;
pub use scenario::{Behavior, BugKind, ExecutorBug, FIRST_EXTENDED_SEED, Fault, Scenario, ScriptedFault};
pub use signer_host::{RecordWrites, SignerFactory, SignerProgram, SignerStart};

/// Describes a violated property.
type Checked<T = ()> = Result<T, String>;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {{
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(format!($($message)+));
        }
    }};
}
pub(crate) use require;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    /// A hash of the time, node and kind of every event, and of every vote and finalized block.
    pub event_digest: u64,
    pub coverage: Coverage,
    /// The most by which a block's time was ahead of the true time when it was finalized, and the most behind.
    pub max_time_lead_ms: u64,
    pub max_time_lag_ms: u64,
    /// All zero without [`Scenario::load`].
    pub load_report: LoadReport,
    pub violation: Option<String>,
}

/// Runs one scenario. `is_traced` prints its events to standard output.
pub fn run_scenario(scenario: &Scenario, is_traced: bool) -> Outcome {
    run_scenario_with_signer(scenario, is_traced, signer_host::PLAIN_SIGNER)
}

/// Like [`run_scenario`], with `start_signer` for each start of a signer.
pub fn run_scenario_with_signer(scenario: &Scenario, is_traced: bool, start_signer: SignerFactory) -> Outcome {
    let mut world = world::World::new(scenario.clone(), is_traced, start_signer);
    let result = catch_unwind(AssertUnwindSafe(|| world.run_to_completion())).unwrap_or_else(|_| Err("panic".into()));
    let violation = result.err().map(|violation| format!("at {} ms: {violation}", world.now_ms));
    Outcome {
        event_digest: world.get_digest(),
        coverage: world.coverage,
        max_time_lead_ms: world.checker.max_time_lead_ms,
        max_time_lag_ms: world.checker.max_time_lag_ms,
        load_report: scenario.load.as_ref().map(|load| world.load_recorder.build_report(load)).unwrap_or_default(),
        violation,
    }
}

#[derive(Debug, Default)]
pub struct Summary {
    pub coverage: Coverage,
    /// By ascending seed.
    pub violations: Vec<(u64, String)>,
}

/// Runs `run_seed` for every seed on the current rayon pool, and sums the outcomes.
pub fn run_seeds(seeds: Range<u64>, run_seed: impl Fn(u64) -> Outcome + Sync) -> Summary {
    let summary = parking_lot::Mutex::new(Summary::default());
    // A full-size seed takes minutes, so those start first.
    let full_size_seeds = seeds.clone().filter(|seed| scenario::is_full_size_seed(*seed));
    full_size_seeds.chain(seeds.filter(|seed| !scenario::is_full_size_seed(*seed))).par_bridge().for_each(|seed| {
        let outcome = run_seed(seed);
        let mut summary = summary.lock();
        summary.coverage.merge_counts(&outcome.coverage);
        summary.violations.extend(outcome.violation.map(|violation| (seed, violation)));
    });
    let mut summary = summary.into_inner();
    summary.violations.sort();
    summary
}
