//! The implementation with 62% of the stake gets one rule of version 2 or 4 wrong.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use qledger_bugs::version_4::{Trigger, TriggerContext};
use qledger_bugs::{RESERVED_ACCOUNT_COUNT, Symptom, version_2, version_4};
use qledger_devnet::Layout;
use qledger_execution::Program;
use qledger_load::keys::{TestKey, derive_public_key};
use qledger_replica::NodeState;
use qledger_types::{
    Action, Asset, MAX_BATCH_TRANSACTIONS, Member, OrderId, PaymentId, PublicKey, Reference, Rules, TransactionBody,
    sign_bulk,
};

use super::Scenario;
use super::dispute::{Halt, observe_dispute};
use crate::harness::{
    Harness, NetworkPlan, SwapTarget, build_rejected_body, find_binary, get_unix_time_ms, pause_and_wait,
    run_operator_command,
};
use crate::options::Options;

pub const VERSION_2_SCENARIO: Scenario = Scenario {
    name: "version-2-bugs",
    description: "62% of the stake gets a rule of version 2 wrong; finality halts, and resumes after a patch",
    list_cases: || version_2::BUGS.map(|bug| bug.name.into()).into(),
    plan_network,
    run: run_version_2_bug,
};

pub const VERSION_4_SCENARIO: Scenario = Scenario {
    name: "version-4-bugs",
    description: "62% of the stake gets a rule of version 4 wrong; finality halts, and resumes after a patch",
    list_cases: || version_4::BUGS.map(|bug| bug.name.into()).into(),
    plan_network,
    run: run_version_4_bug,
};

/// Honest nodes refuse these triggers, or answer them without a block. Each is one block.
const UNADMITTED_BUGS: [&str; 7] = [
    "uncovered-window",
    "small-order-key",
    "ignored-floor",
    "ignored-skew",
    "wrong-key-uses-reference",
    "repeated-order",
    "partial-group-skip",
];
const BLOCK_INTERVAL_MS: u32 = 250;
/// A hold must settle, and an order above the floor must execute, within this time, also on a loaded machine.
const SETTLEMENT_MARGIN_MS: u64 = 10_000;
/// Above the largest `max_floor_step_ms` of blocks of 1 s, which is 5,000.
const PAUSE_DURATION: Duration = Duration::from_secs(6);
const SEALED_ORDER_COUNT: u8 = 20;
/// The least that a chain accepts.
const WINDOW_LIMIT: u64 = 1 << 22;
/// It takes 1,024 blocks to execute `window_limit` transactions, so the orders must stay open for longer.
const FLOOD_LIFETIME_MS: u32 = 100_000;
const FLOOD_BLOCK_INTERVAL_MS: u32 = 100;
const FLOOD_LEAD_MS: u64 = 55_000;
const MAX_FLOOD_BACKLOG_COUNT: u64 = 65_536;

fn get_first_account(options: &Options) -> u32 {
    options.accounts - RESERVED_ACCOUNT_COUNT
}

fn plan_network(case: &str, options: &Options) -> Result<NetworkPlan> {
    let first_account = get_first_account(options);
    let members = vec![Member { name: "bank".into(), account: Some(first_account), account_quota: 1 }];
    let mut rules = Rules { issuer: Some(first_account + 1), members, ..Rules::default() };
    let mut plan = NetworkPlan::default();
    let trigger = version_4::BUGS.iter().find(|bug| bug.name == case).map(|bug| bug.trigger);
    if trigger.is_some_and(|trigger| !matches!(trigger, Trigger::Upgrade)) {
        rules.members.push(Member { name: "suspended-bank".into(), account: None, account_quota: 1 });
        let issuers = [("EUR", first_account + 1), ("USD", first_account + 3)];
        rules.assets = issuers.map(|(code, issuer)| Asset { code: code.into(), scale: 2, issuer: Some(issuer) }).into();
    }
    match trigger {
        Some(Trigger::ClosedPerimeter) => rules.is_perimeter_closed = true,
        Some(Trigger::FullWindow) => (rules.window_limit, rules.max_lifetime_ms) = (WINDOW_LIMIT, FLOOD_LIFETIME_MS),
        Some(Trigger::Upgrade) => rules.version = 3,
        _ => {}
    }
    plan.parameters.block_interval_ms = match trigger {
        // With short blocks, one slow round would cause the lag before the trigger.
        Some(Trigger::FloorLag) => plan.parameters.block_interval_ms,
        Some(Trigger::FullWindow) => FLOOD_BLOCK_INTERVAL_MS,
        _ => BLOCK_INTERVAL_MS,
    };
    Ok(NetworkPlan { rules: Some(rules), ..plan })
}

fn install_bug(harness: &mut Harness, binary_name: &str, name: &str) -> Result<()> {
    let program = Program { path: find_binary(binary_name)?, arguments: vec![name.into()] };
    harness.install_program("flat", &program, 0..harness.devnet.count_nodes())?;
    harness.enable_unchecked_intake(harness.devnet.list_nodes_of("tree")[0])
}

fn build_context(harness: &Harness) -> TriggerContext {
    let now_ms = get_unix_time_ms();
    TriggerContext {
        first_account: get_first_account(&harness.options),
        get_key: derive_public_key,
        created_ms: now_ms - 2000,
        hold_expires_ms: now_ms + SETTLEMENT_MARGIN_MS,
    }
}

/// Returns the submission whose block shows the symptom, if a client sent it.
fn send_blocks(harness: &mut Harness, name: &str, blocks: Vec<Vec<TransactionBody>>) -> Result<Option<usize>> {
    if UNADMITTED_BUGS.contains(&name) {
        return harness.inject_bodies(&blocks.concat()).map(|()| None);
    }
    let mut submission_index = None;
    for bodies in blocks {
        submission_index.map(|index| harness.wait_for_results(index)).transpose()?;
        submission_index = (!bodies.is_empty()).then(|| harness.load.submit_unchanged_bodies(&bodies));
    }
    Ok(submission_index)
}

fn observe_halt(harness: &mut Harness, trigger_submission: Option<usize>, symptom: Symptom) -> Result<Halt> {
    let halt = observe_dispute(harness, trigger_submission, symptom, &harness.devnet.list_nodes_of("flat"))?;
    harness.load.set_resending_admitted(false);
    halt.check_for_duration(harness, harness.options.get_fault_duration(5, 1))?;
    Ok(halt)
}

fn patch_executors(harness: &mut Harness) -> Result<()> {
    harness.swap_executors(&harness.devnet.list_nodes_of("flat"), SwapTarget::Patched("flat"))
}

fn run_version_2_bug(harness: &mut Harness, case: &str) -> Result<()> {
    let bug = version_2::BUGS.iter().find(|bug| bug.name == case).context("the case names no seeded bug")?;
    install_bug(harness, version_2::BINARY_NAME, case)?;
    harness.start_network()?;
    let trigger_submission = send_blocks(harness, case, bug.build_version_4_blocks(&build_context(harness)))?;
    // The only wrong outputs here are wrongly hashed, which the node reports as no result.
    let symptom = if bug.symptom == Symptom::WrongOutputs { Symptom::NoResult } else { bug.symptom };
    observe_halt(harness, trigger_submission, symptom)?.resume_finality(harness, true, patch_executors)
}

fn run_version_4_bug(harness: &mut Harness, case: &str) -> Result<()> {
    let bug = version_4::BUGS.iter().find(|bug| bug.name == case).context("the case names no seeded bug")?;
    install_bug(harness, version_4::BINARY_NAME, case)?;
    if matches!(bug.trigger, Trigger::Upgrade) {
        return run_upgrade(harness, bug.symptom);
    }
    // A resend or a forward can put a second copy of any transfer into a block, so the load would trigger it.
    if case == "repeated-order" {
        harness.start_nodes()?;
        harness.wait_for_blocks(1)?;
        send_blocks(harness, case, bug.build_blocks(&build_context(harness)))?;
        observe_halt(harness, None, bug.symptom)?.resume_idle_chain(harness, patch_executors)?;
        return harness.start_load();
    }
    if matches!(bug.trigger, Trigger::ClosedPerimeter) {
        return run_closed_perimeter(harness, bug);
    }
    harness.start_network()?;
    let trigger_submission = match bug.trigger {
        Trigger::FloorLag => pause_network(harness).map(|()| None),
        Trigger::FullWindow => return run_full_window(harness, bug.symptom),
        Trigger::SealedBucket => fill_bucket_above_floor(harness).map(|()| None),
        _ => send_blocks(harness, case, bug.build_blocks(&build_context(harness))),
    }?;
    observe_halt(harness, trigger_submission, bug.symptom)?.resume_finality(harness, true, patch_executors)
}

/// No account of the load has a member, so it starts once the perimeter is open.
fn run_closed_perimeter(harness: &mut Harness, bug: &version_4::Bug) -> Result<()> {
    harness.start_nodes()?;
    harness.wait_for_blocks(1)?;
    harness.inject_bodies(&bug.build_blocks(&build_context(harness)).concat())?;
    observe_halt(harness, None, bug.symptom)?.resume_idle_chain(harness, patch_executors)?;
    run_operator_command(harness.devnet.get_layout(), "membership propose perimeter open")?;
    harness.start_load()
}

fn pause_network(harness: &mut Harness) -> Result<()> {
    let mut node_indexes = 0..harness.devnet.count_nodes();
    node_indexes.clone().try_for_each(|node_index| pause_and_wait(&harness.devnet, node_index))?;
    harness.wait_while_checking(PAUSE_DURATION, |_| Ok(()))?;
    node_indexes.try_for_each(|node_index| harness.devnet.resume_node(node_index))
}

fn fill_bucket_above_floor(harness: &mut Harness) -> Result<()> {
    let floor_ms = harness.history.lock().get_floor_ms().context("no node reports floor_ms")?;
    let (from, created_ms) = (get_first_account(&harness.options), floor_ms + SETTLEMENT_MARGIN_MS);
    let bodies = Vec::from_iter((1..=SEALED_ORDER_COUNT).map(|byte| {
        let order = OrderId { from, reference: Reference([byte; 16]), created_ms };
        TransactionBody::from_order(order, PublicKey::ZERO, Action::Transfer { to: from + 1, amount: 1 })
    }));
    let submission_index = harness.load.submit_unchanged_bodies(&bodies);
    harness.wait_for_results(submission_index).map(drop)
}

/// The load pauses, because the floor then passes its orders.
fn run_full_window(harness: &mut Harness, symptom: Symptom) -> Result<()> {
    harness.settle_load()?;
    fill_window(harness)?;
    observe_halt(harness, None, symptom)?.resume_idle_chain(harness, patch_executors)?;
    harness.wait_until_converged()?;
    harness.start_load()
}

/// Injects orders of one second until finality halts.
fn fill_window(harness: &mut Harness) -> Result<()> {
    harness.history.lock().has_byzantine_transactions = true;
    let (chain_id, from) = (harness.devnet.get_genesis().compute_chain_id(), get_first_account(&harness.options));
    let (key, public_key, created_ms) =
        (TestKey::new(from), derive_public_key(from), get_unix_time_ms() + FLOOD_LEAD_MS);
    harness.wait_until("the window exceeds its limit", harness.scale_timeout(150), |harness| {
        let history = harness.history.lock();
        let is_halted = history.nodes[0].get_serving_status().is_some_and(|status| status.state == NodeState::Halted);
        let has_capacity = history.get_backlog_count() < MAX_FLOOD_BACKLOG_COUNT;
        drop(history);
        if has_capacity && !is_halted {
            let bodies = (0..MAX_BATCH_TRANSACTIONS).map(|_| build_rejected_body(from, public_key, created_ms));
            harness.inject_transactions(&sign_bulk(&chain_id, &key, &Vec::from_iter(bodies))?)?;
        }
        Ok(is_halted.then_some(()))
    })
}

/// The load starts afterwards, because no node admits a transaction before the upgrade.
fn run_upgrade(harness: &mut Harness, symptom: Symptom) -> Result<()> {
    harness.start_nodes()?;
    let (from, height) = (get_first_account(&harness.options), harness.get_height());
    let (id, action) =
        (PaymentId { from, reference: Reference([1; 16]) }, Action::Transfer { to: from + 1, amount: 1 });
    harness.inject_bodies(&[TransactionBody::new_unique(id, PublicKey::ZERO, action, height, 1000)])?;
    harness.wait_until("the payment of version 2 settles", harness.scale_timeout(30), |harness| {
        let account = harness.read_from_chain(async |client| client.get_account(from, false).await)?;
        Ok((account.entry_count > 0).then_some(()))
    })?;
    // The command returns only after the first block of version 4.
    let layout = Layout::open(harness.devnet.get_layout().get_directory())?;
    let upgrade = std::thread::spawn(move || run_operator_command(&layout, "upgrade"));
    observe_halt(harness, None, symptom)?.resume_idle_chain(harness, patch_executors)?;
    upgrade.join().map_err(|_| anyhow!("the thread of the upgrade panicked"))??;
    harness.start_load()
}
