//! All four executors mint the same unit, so only the node's own check (V26) can stop the block.

use std::time::Instant;

use anyhow::Result;
use qledger_schema::HaltCause;
use qledger_types::{Rules, TransactionBody};

use super::dispute::{Halt, find_bug, log_results};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, SwapTarget, run_operator_command};

pub const SCENARIO: Scenario = Scenario {
    name: "shared-bug",
    description: "all four executors mint the same unit; finality halts, and resumes once they are patched",
    list_cases: || build_cases(&["version-4", "version-1"]),
    plan_network: |case, _| {
        Ok(NetworkPlan { rules: (case == "version-4").then(Rules::default), ..NetworkPlan::default() })
    },
    run,
};

const IMPLEMENTATIONS: [&str; 4] = ["flat", "sharded", "paged", "tree"];

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    IMPLEMENTATIONS.iter().try_for_each(|name| harness.install_bug(&find_bug(&format!("{name}-shared-mint"))?))?;
    let (bug, has_load) = (find_bug("flat-shared-mint")?, case == "version-4");
    let trigger_submission = if has_load {
        harness.start_network()?;
        harness.trigger_bug(&bug)?
    } else {
        // Under rule version 1 no node admits a transaction, but a lane may still carry one.
        harness.enable_unchecked_intake(0)?;
        harness.start_nodes()?;
        let expiry_or_creation = (harness.get_height() + 1000).into();
        let bodies = harness.build_trigger_blocks(&bug).concat().into_iter();
        harness.inject_bodies(&Vec::from_iter(bodies.map(|body| TransactionBody { expiry_or_creation, ..body })))?;
        None
    };
    harness.wait_for_halt(trigger_submission)?;
    let report =
        harness.wait_until("a dispute shows that every execution failed", harness.scale_timeout(60), |harness| {
            let report = harness.fetch_halt_report()?;
            let is_unanimous = report.votes.missing_operators.is_empty()
                && report.votes.results.iter().all(|result| result.result.is_none());
            Ok((is_unanimous && report.cause == Some(HaltCause::Dispute)).then_some(report))
        })?;
    harness.log(format!("HALTED at height {}", report.height));
    log_results(harness, &report);
    let everyone = harness.list_running_honest_nodes();
    harness.wait_for_statuses("they name the broken invariant", &everyone, |status| {
        let mut failures = status.executors.iter().flat_map(|executor| &executor.last_failure);
        failures.any(|reason| reason.contains("balances and holds change by 1,"))
    })?;

    let disputed_block_hash = report.votes.results[0].block_hash;
    let halt =
        Halt { height: report.height, started_at: Instant::now(), disputed_block_hash, later_block_hashes: Vec::new() };
    harness.load.set_resending_admitted(false);
    halt.check_for_duration(harness, harness.options.get_fault_duration(10, 1))?;
    let patch_executors = |harness: &mut Harness| {
        IMPLEMENTATIONS.iter().try_for_each(|name| harness.swap_executors(&everyone, SwapTarget::Patched(name)))
    };
    if has_load {
        return halt.resume_finality(harness, true, patch_executors);
    }
    halt.resume_idle_chain(harness, patch_executors)?;
    run_operator_command(harness.devnet.get_layout(), "upgrade")?;
    harness.start_load()
}
