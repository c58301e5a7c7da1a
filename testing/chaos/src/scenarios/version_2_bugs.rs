//! The implementation with 62% of the stake gets one rule of version 2 wrong.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use qledger_bugs::version_2::{BINARY_NAME, BUGS, Bug, TriggerContext};
use qledger_bugs::{RESERVED_ACCOUNT_COUNT, Symptom};
use qledger_execution::Program;
use qledger_load::keys::derive_public_key;
use qledger_types::{MAX_LIFETIME, Member, Reference, Rules, TransactionKind, build_group};

use super::Scenario;
use super::dispute::observe_dispute;
use crate::harness::{Harness, NetworkPlan, SwapTarget, find_binary};
use crate::options::Options;

pub const SCENARIO: Scenario = Scenario {
    name: "version-2-bugs",
    description: "62% of the stake gets a rule of version 2 wrong; finality halts, and resumes after a patch",
    list_cases: || {
        BUGS.iter().map(|bug| bug.name).filter(|name| !UNADMITTED_BUGS.contains(name)).map(String::from).collect()
    },
    plan_network,
    run,
};

/// Honest nodes refuse the transactions that trigger these.
const UNADMITTED_BUGS: [&str; 2] = ["uncovered-window", "small-order-key"];
/// A hold must settle within this time, also on a loaded machine.
const HOLD_DURATION: Duration = Duration::from_secs(10);

fn plan_network(_case: &str, options: &Options) -> Result<NetworkPlan> {
    let first_account = options.accounts - RESERVED_ACCOUNT_COUNT;
    let members = vec![Member { name: "bank".into(), account: Some(first_account), account_quota: 1 }];
    let rules = Rules { issuer: Some(first_account + 1), members, ..Rules::default() };
    Ok(NetworkPlan { rules: Some(rules), ..NetworkPlan::default() })
}

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let bug = BUGS.iter().find(|bug| bug.name == case).with_context(|| format!("no seeded bug is named {case:?}"))?;
    let program = Program { path: find_binary(BINARY_NAME)?, arguments: vec![case.into()] };
    harness.install_program("flat", &program, 0..harness.devnet.count_nodes())?;
    harness.start_network()?;
    let (trigger_submission, faulty) = (trigger_bug(harness, bug)?, harness.devnet.list_nodes_of("flat"));
    // The only wrong outputs here are wrongly hashed, which the node reports as no result.
    let symptom = if bug.symptom == Symptom::WrongOutputs { Symptom::NoResult } else { bug.symptom };
    let halt = observe_dispute(harness, trigger_submission, symptom, &faulty)?;
    harness.load.set_resending_admitted(false);
    halt.check_for_duration(harness, harness.options.get_fault_duration(5, 1))?;
    halt.resume_finality(harness, true, |harness| harness.swap_executors(&faulty, SwapTarget::Patched("flat")))
}

/// Returns the submission whose block shows the symptom, unless an expiry does.
fn trigger_bug(harness: &mut Harness, bug: &Bug) -> Result<Option<usize>> {
    let lifetime = MAX_LIFETIME / 2;
    let context = TriggerContext {
        first_account: harness.options.accounts - RESERVED_ACCOUNT_COUNT,
        get_key: derive_public_key,
        expiry_height: harness.get_height() + lifetime,
        lifetime: lifetime.try_into()?,
        hold_expires_ms: (SystemTime::UNIX_EPOCH.elapsed()? + HOLD_DURATION).as_millis().try_into()?,
    };
    let (mut submission_index, mut earlier_reference) = (None, Reference::ZERO);
    for bodies in bug.build_blocks(&context) {
        submission_index.map(|index| harness.wait_for_results(index)).transpose()?;
        // The history identifies transactions by their references, so whatever names a reference is built again.
        submission_index = (!bodies.is_empty()).then(|| {
            harness.load.submit_edited_bodies(bodies, |bodies| match TransactionKind::from_code(bodies[0].kind) {
                _ if bug.name == "duplicate-payment" && submission_index.is_some() => {
                    // With a later `unused_through`, the entry node would answer, and no executor would see it.
                    (bodies[0].reference, bodies[0].expiry_height) = (earlier_reference, context.expiry_height.into())
                }
                Some(TransactionKind::Hold | TransactionKind::Transfer) => earlier_reference = bodies[0].reference,
                Some(TransactionKind::Post) => bodies[0].target[..16].copy_from_slice(&earlier_reference.0),
                Some(TransactionKind::Leg) => {
                    for body in bodies.iter_mut() {
                        body.kind = TransactionKind::Transfer as u8;
                        body.target[4..].fill(0);
                    }
                    *bodies = build_group(bodies).expect("the bodies are unique transfers");
                }
                _ => {}
            })
        });
    }
    Ok(submission_index)
}
