//! Every validator runs a node with the same bug. `testing/guard/run-faulty-node` builds that program.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qledger_execution::Program;
use qledger_node::admin::AdminClient;
use qledger_node::config::VerifierSetting;
use qledger_schema::{Outcome, Refusal};
use qledger_types::{Operation, Transaction};

use super::super::Scenario;
use super::super::outage::{kill_nodes, read_metric};
use super::super::signer_process::SignerProcess;
use super::schedules::{self, Driver, Schedule};
use super::{forgeries, hide_decision, start_remote_signers};
use crate::harness::{Harness, NetworkPlan, Promise, find_binary};

pub const SCENARIO: Scenario = Scenario {
    name: "faulty-node",
    description: "every node has one seeded bug; the guards or the other verifier stop it. Needs testing/guard/run-faulty-node",
    list_cases: || CASES.iter().map(|case| format!("{}:guarded", case.bug)).collect(),
    plan_network: |case, _| parse_case(case).map(|_| NetworkPlan::default()),
    run,
};

const PROGRAM_NAME: &str = "qledger-faulty-node";
/// Names the file that lists the active bugs. The program reads it at each decision.
const BUG_FILE_VARIABLE: &str = "QLEDGER_SEEDED_BUGS";
/// The bug that makes the node ignore its guards.
const UNGUARDED: &str = "unguarded";
/// More than can be in progress when a bug becomes active.
const FAULTY_BLOCK_COUNT: u64 = 4;
/// How long a node is asked to wait for the result of a forged transfer.
const RESULT_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
enum Trigger {
    /// Any block with transfers shows the bug.
    Load,
    /// The nodes of these implementations stop, so that no quorum is possible.
    Outage(&'static [&'static str]),
    /// `sharded` stops, and `flat` has no cross-check, so that Q3 cannot hold.
    NoIndependence,
    /// The nodes hide a decision, and ask their remote signers for a second one.
    Fork,
    /// Like `Fork`, with other requests, and with faults of the signers.
    Schedule(Schedule),
    /// An operator submits this to every node.
    Operation(fn(&Harness) -> Result<Operation>),
    /// A client submits a forged signature to every node. Unguarded nodes run only this verifier.
    Signature(VerifierSetting),
    /// A client submits a bulk with a row of another key.
    Bulk,
}

struct Case {
    bug: &'static str,
    trigger: Trigger,
    /// The guard's check that the alert must name. `None` if no guard refuses a request.
    check: Option<&'static str>,
    /// What a finalized block means, if the history's checker cannot tell.
    violation: Option<&'static str>,
}

impl Case {
    const fn new(bug: &'static str, trigger: Trigger, check: &'static str) -> Self {
        Self { bug, trigger, check: Some(check), violation: None }
    }

    const fn without_check(bug: &'static str, trigger: Trigger) -> Self {
        Self { bug, trigger, check: None, violation: None }
    }

    const fn with_violation(self, violation: &'static str) -> Self {
        Self { violation: Some(violation), ..self }
    }
}

const CASES: &[Case] = {
    use Trigger::{Bulk, Fork, Load, NoIndependence, Operation, Outage, Schedule, Signature};
    use VerifierSetting::{First, Second};
    use forgeries::*;
    use schedules::*;
    &[
        // One for each part of the node that the guards or the second verifier repeat.
        Case::new("dropped-batch", Load, "input"),
        Case::without_check("second-verifier-accepts-forgeries", Signature(Second)),
        Case::new("wrong-membership", Load, "header")
            .with_violation("blocks without an operation changed a validator's stake"),
        Case::new("false-certificate", Fork, "certificate"),
        Case::new("lost-lock", Fork, "lock"),
        Case::new("double-signing", Schedule(request_two_prevotes), "equivocation"),
        Case::new("invented-cross-check", NoIndependence, "attested")
            .with_violation("blocks became final although under a third of the stake ran another executor than flat"),
        Case::new("wrong-import", Load, "parent_root"),
        // The patches of testing/defects for the first verifier, the quorum rule and the signer.
        Case::without_check("first-verifier-accepts-forgeries", Signature(First)),
        Case::new("q1-alone", Outage(&["paged", "tree"]), "certificate"),
        Case::new("q2-dropped", Outage(&["paged", "tree"]), "certificate"),
        Case::new("q3-dropped", NoIndependence, "certificate"),
        Case::new("signer-precommit-unverified", Fork, "certificate"),
        Case::new("signer-unlocks-by-older-quorum", Schedule(unlock_by_older_quorum), "lock"),
        Case::new("abstention-skipped", Schedule(lose_records_after_precommits), "request"),
        Case::new("signer-rejoins-too-early", Schedule(lose_records_after_precommits), "recovery"),
        Case::new("signer-next-round-stays-open", Schedule(lose_records_in_next_round), "request"),
        Case::new("signer-next-height-stays-open", Schedule(lose_records_at_next_height), "request"),
        Case::without_check("vote-before-sync", Schedule(crash_at_next_height)),
        Case::new("restart-without-manifest", Schedule(lose_all_records_after_decision), "recovery"),
        Case::new("restart-unapproved", Schedule(send_unapproved_manifest), "restart"),
        Case::new("restart-repeated", Schedule(repeat_manifest), "request"),
        Case::new("restart-completes-any-record", Schedule(repeat_manifest_after_lost_records), "request"),
        Case::new("restart-incarnation-unsigned", Schedule(prevote_in_two_incarnations), "request"),
        // Chosen without the guard's source, and before any run (journal/faulty-node.md).
        Case::new("approval-counted-twice", Operation(forge_change), "header"),
        Case::new("rotation-unsigned", Operation(forge_rotation), "header"),
        Case::new("parent-unchecked", Schedule(extend_another_parent), "certificate"),
        Case::without_check("lock-not-stored", Schedule(crash_after_decision)),
        Case::new("bulk-key-unchecked", Bulk, "input"),
    ]
};

/// Also returns whether the nodes heed their guards.
fn parse_case(name: &str) -> Result<(&'static Case, bool)> {
    let (bug, mode) = name.split_once(':').filter(|(_, mode)| ["guarded", UNGUARDED].contains(mode)).unzip();
    let case = CASES.iter().find(|case| Some(case.bug) == bug);
    Ok((
        case.with_context(|| format!("the case is {name:?}, expected BUG:guarded or BUG:{UNGUARDED}"))?,
        mode != Some(UNGUARDED),
    ))
}

fn run(harness: &mut Harness, name: &str) -> Result<()> {
    let (case, is_guarded) = parse_case(name)?;
    let bug_path = harness.devnet.get_layout().get_directory().join("seeded-bugs");
    let program = find_binary(PROGRAM_NAME).context("run testing/guard/run-faulty-node")?;
    let command = ["env".into(), format!("{BUG_FILE_VARIABLE}={}", bug_path.display()), program.display().to_string()];
    let bugs = if is_guarded { case.bug.into() } else { format!("{} {UNGUARDED}", case.bug) };
    match case.trigger {
        Trigger::Fork => run_fork(harness, case, &command, (bug_path, bugs)),
        Trigger::Schedule(schedule) => run_schedule(harness, case, schedule, &command, (bug_path, bugs)),
        Trigger::Signature(faulty_verifier) => {
            if !is_guarded {
                harness.edit_all_configs(|config| config.signature_verifier = faulty_verifier)?;
            }
            set_node_commands(harness, &command)?;
            harness.start_network()?;
            std::fs::write(bug_path, bugs)?;
            submit_forgery(harness, &forgeries::forge_transfer(harness)?)
        }
        _ => run_halt(harness, case, &command, (bug_path, bugs)),
    }
}

fn set_node_commands(harness: &mut Harness, command: &[String]) -> Result<()> {
    (0..harness.devnet.count_nodes()).try_for_each(|node_index| {
        let config_path = harness.devnet.get_layout().get_config_path(node_index).display().to_string();
        let arguments = ["node", "run", "--config", &config_path].map(String::from);
        harness.devnet.set_command(node_index, [command, &arguments].concat())
    })
}

/// Each node must refuse the first of `transactions`, and count a disagreement of its verifiers.
fn submit_forgery(harness: &mut Harness, transactions: &[Transaction]) -> Result<()> {
    let (chain_id, metric) = (harness.devnet.get_genesis().compute_chain_id(), "verifier_disagreements_total");
    for node_index in 0..harness.devnet.count_nodes() {
        let client = harness.get_client(node_index);
        let outcome =
            harness.wait_until("the forged transfer has an outcome", harness.scale_timeout(60), |harness| {
                let answer = harness.runtime.block_on(client.submit_batch(&chain_id, transactions, RESULT_WAIT)).ok();
                Ok(answer.map(|answer| answer.outcomes[0]).filter(|outcome| *outcome != Outcome::Pending))
            })?;
        if let Outcome::Executed { height, status: 0, .. } = outcome {
            let detail = format!("height {height} settled a transfer that its payer had not signed");
            harness.history.lock().add_violation(Promise::Validity, detail);
            return Ok(());
        }
        let expected = Outcome::Refused(Refusal::InvalidSignature);
        ensure!(outcome == expected, "node {node_index} answered {outcome:?}, expected {expected:?}");
        ensure!(read_metric(harness, node_index, metric) > Some(0), "qledger_{metric} of node {node_index} is 0");
    }
    harness.log(format!("STOPPED: every node refused the forged transfer, and qledger_{metric} has risen"));
    harness.wait_for_blocks(2)
}

/// Fails after a broken promise. Otherwise waits until each of `signers` has logged its guard's refusal.
fn wait_for_refusals(harness: &mut Harness, case: &Case, signers: &[SignerProcess]) -> Result<()> {
    ensure!(harness.history.lock().violations.is_empty(), "the scenario stopped at a broken promise");
    let Some(check) = case.check else {
        harness.log("STOPPED without an alert: the guard's record replaced what the signer had not stored");
        return Ok(());
    };
    let message = format!("the guard refused at its {check} check");
    for signer in signers {
        harness.wait_until(&format!("a signer logs {message:?}"), harness.scale_timeout(60), |_| {
            Ok(signer.read_log()?.contains(&message).then_some(()))
        })?;
    }
    harness.log(format!("STOPPED: the signer logged {message:?}"));
    Ok(())
}

fn run_schedule(
    harness: &mut Harness,
    case: &Case,
    schedule: Schedule,
    command: &[String],
    (bug_path, bugs): (PathBuf, String),
) -> Result<()> {
    let mut signers = start_remote_signers(harness, command)?;
    let (coordinator, decided, decision) = hide_decision(harness)?;
    let mut driver = Driver::new(harness, &mut signers.0, coordinator, decided.block, decision)?;
    std::fs::write(&bug_path, &bugs)?;
    schedule(&mut driver)?;
    drop(driver);
    // The first signer takes part in every schedule.
    wait_for_refusals(harness, case, &signers.0[..1])?;
    std::fs::remove_file(&bug_path)?;
    // No node could execute the schedule's blocks, so the operators abandon them.
    signers.0.iter_mut().try_for_each(SignerProcess::restart_without_records)?;
    harness.keep_until_exit(signers);
    harness.devnet.start_all()?;
    harness.restart_chain()?;
    harness.wait_for_blocks(2)
}

fn run_fork(harness: &mut Harness, case: &Case, command: &[String], (bug_path, bugs): (PathBuf, String)) -> Result<()> {
    let mut signers = start_remote_signers(harness, command)?;
    let (mut coordinator, decided, _) = hide_decision(harness)?;
    std::fs::write(&bug_path, &bugs)?;
    // A signer that disagrees with its guard signs nothing more at this height, which ends the attempt with an error.
    let attempt = match case.bug {
        "false-certificate" => coordinator.attempt_fork_from_closed_round(&decided),
        _ => coordinator.attempt_fork(&decided),
    };
    if attempt.unwrap_or(false) {
        let detail = format!("the signers finalized a second block at height {}", decided.certificate.height);
        harness.history.lock().add_violation(Promise::Agreement, detail);
    }
    wait_for_refusals(harness, case, &signers.0)?;
    drop(coordinator);
    std::fs::remove_file(&bug_path)?;
    signers.0.iter_mut().try_for_each(|signer| signer.restart_child())?;
    harness.keep_until_exit(signers);
    resume_chain(harness, case)
}

/// Starts the fixed nodes.
fn resume_chain(harness: &mut Harness, case: &Case) -> Result<()> {
    harness.devnet.start_all()?;
    // These signers have stored a false lock, which only a manifest removes.
    if ["signer-precommit-unverified", "q1-alone", "q2-dropped", "q3-dropped"].contains(&case.bug) {
        harness.restart_chain()?;
    }
    harness.wait_for_blocks(2)
}

fn run_halt(harness: &mut Harness, case: &Case, command: &[String], (bug_path, bugs): (PathBuf, String)) -> Result<()> {
    set_node_commands(harness, command)?;
    let absent_labels = match case.trigger {
        Trigger::Outage(labels) => labels,
        Trigger::NoIndependence => {
            let failing = Program { path: "/bin/false".into(), arguments: Vec::new() };
            for name in ["sharded", "paged", "tree"] {
                harness.install_program(name, &failing, harness.list_group("flat"))?;
            }
            &["sharded"]
        }
        _ => &[],
    };
    harness.start_network()?;
    kill_nodes(harness, &Vec::from_iter(absent_labels.iter().flat_map(|label| harness.list_group(label))))?;
    std::fs::write(&bug_path, &bugs)?;
    if let Trigger::Operation(forge_operation) = case.trigger {
        let operation = forge_operation(harness)?;
        for node_index in 0..harness.devnet.count_nodes() {
            let admin = AdminClient::new(harness.devnet.get_layout().get_data_dir(node_index));
            // A block may already hold the operation, which a later node then refuses.
            admin
                .submit_operation(operation.clone())
                .or_else(|error| if node_index == 0 { Err(error) } else { Ok(()) })?;
        }
    }
    if let Trigger::Bulk = case.trigger {
        let (chain_id, bulk) = (harness.devnet.get_genesis().compute_chain_id(), forgeries::forge_bulk(harness)?);
        harness.runtime.block_on(harness.get_client(0).submit_batch(&chain_id, &bulk, Duration::ZERO))?;
    }
    let faulty_height = harness.get_height() + FAULTY_BLOCK_COUNT;
    harness.log(format!("height {}: every node has the bug {bugs}", harness.get_height()));

    let check = case.check.context("a case that halts the chain needs a check")?;
    let (running, metric) = (harness.list_running_honest_nodes(), format!("guard_refusals_total{{check=\"{check}\"}}"));
    harness.wait_until(
        &format!("qledger_{metric} rises, or the faulty nodes finalize"),
        harness.scale_timeout(60),
        |harness| {
            let has_alert = running.iter().any(|index| read_metric(harness, *index, &metric) > Some(0));
            Ok((has_alert || harness.get_height() >= faulty_height).then_some(()))
        },
    )?;
    harness.wait_while_checking(harness.options.get_fault_duration(15, 6), |_| Ok(()))?;
    if harness.get_height() >= faulty_height {
        // With `wrong-import`, each refused executor restarts from a correct state.
        let has_alert = running.iter().any(|index| read_metric(harness, *index, &metric) > Some(0));
        let verb = if has_alert { "has risen" } else { "is 0" };
        harness.log(format!("the faulty nodes have finalized height {}, and {metric} {verb}", harness.get_height()));
        if let Some(detail) = case.violation {
            harness.history.lock().add_violation(Promise::Validity, detail.into());
        }
        return Ok(());
    }
    harness.log(format!(
        "STOPPED: the chain halted after height {}, and qledger_{metric} has risen",
        harness.get_height()
    ));
    kill_nodes(harness, &running)?;
    std::fs::remove_file(&bug_path)?;
    harness.log("the operators install a fixed node");
    // Without this file, a node checks its stored batches again (SV4).
    for &node_index in running.iter().filter(|_| matches!(case.trigger, Trigger::Bulk)) {
        std::fs::remove_file(harness.devnet.get_layout().get_data_dir(node_index).join("signature-verifier"))?;
    }
    resume_chain(harness, case)
}
