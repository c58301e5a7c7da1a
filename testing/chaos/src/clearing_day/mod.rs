//! `clearing-day`: members use every function of the ledger, after an upgrade and through crashes, a halt and a swap.

mod ledger;
mod member;

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use qledger_client::{Client, ClientOptions, StateLocation};
use qledger_devnet::Devnet;
use qledger_execution::Program;
use qledger_load::keys::TestKey;
use qledger_replica::NodeState;
use qledger_types::{Action, MemberId};
use serde_json::Value;

use self::ledger::{Account, Ledger, SETTLED};
use self::member::{ACCOUNT_QUOTA, HOLD_QUOTA, Member};
use crate::harness::{find_binary, run_operator_command};
use crate::options::Options;
use crate::random_faults::{Fault, FaultKind, Injector, RecordedScenario};
use crate::recorder::Recorder;

pub const SCENARIO: RecordedScenario = RecordedScenario {
    name: "clearing-day",
    description: "60 members fund, freeze, hold and settle groups through crashes and a halt; their statements reconcile",
    default_rate: 1000,
    required_counter: "reconciled_members",
    build_rules: |_| None,
    configure_nodes: install_bug,
    run: run_day,
};

/// The recorder's edge cases do not trigger this bug.
const BUG_BINARY_NAME: &str = "qledger-bug-open-overwrites";
/// Detects a stuck phase; it is no performance target.
const PHASE_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

fn install_bug(devnet: &Devnet) -> Result<()> {
    let program = Program { path: find_binary(BUG_BINARY_NAME)?, arguments: Vec::new() };
    (0..devnet.count_nodes()).try_for_each(|node_index| {
        devnet
            .get_layout()
            .edit_config(node_index, |config| drop(config.executors.insert("flat".into(), program.clone())))
    })
}

/// Runs `tasks` concurrently with each other and with `cause_fault`.
fn run_phase<T: Send>(
    injector: &mut Injector,
    name: &str,
    cause_fault: impl FnOnce(&mut Injector) -> Result<()> + Send,
    tasks: impl IntoIterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    injector.timeline.log(format!("{name}, from height {}", injector.recorder.get_height()));
    let runtime = injector.runtime;
    std::thread::scope(|scope| {
        let fault = scope.spawn(|| cause_fault(injector));
        let outputs = runtime.block_on(async { tokio::time::timeout(PHASE_TIMEOUT, try_join_all(tasks)).await });
        fault.join().ok().context("the fault's thread panicked")??;
        outputs.with_context(|| format!("the phase {name:?} did not end in {PHASE_TIMEOUT:?}"))?
    })
}

fn skip_fault(_: &mut Injector) -> Result<()> {
    Ok(())
}

/// Kills the first `node_count` nodes just after the next block, while the members' transactions are in flight.
fn crash_nodes(injector: &mut Injector, kind: FaultKind, node_count: usize) -> Result<()> {
    injector.wait_for_recovery()?;
    injector.inject_fault(&Fault { kind, node_indexes: (0..node_count).collect(), clock_offset_seconds: 0 })?;
    injector.heal_faults()?;
    injector.wait_for_recovery()
}

fn swap_after_halt(injector: &mut Injector, ledger: &Ledger) -> Result<()> {
    let (deadline, node_indexes) = (Instant::now() + PHASE_TIMEOUT, Vec::from_iter(0..injector.devnet.count_nodes()));
    loop {
        let statuses = injector.probe_nodes(&node_indexes)?;
        if statuses.iter().all(|status| status.as_ref().is_ok_and(|status| status.state == NodeState::Halted))
            && injector.runtime.block_on(ledger.0.get_halt_report()).is_ok_and(|report| report.votes.results.len() > 1)
        {
            break;
        }
        ensure!(Instant::now() < deadline, "the bug caused no halt in {PHASE_TIMEOUT:?}: {statuses:?}");
        sleep(POLL_INTERVAL);
    }
    injector.timeline.log(format!("  halted at height {}; the operators of flat swap", injector.recorder.get_height()));
    run_operator_command(injector.devnet.get_layout(), "swap --from flat")?;
    injector.wait_for_recovery()
}

fn register_members(injector: &Injector, members: &[Member], issuers: &[Account]) -> Result<()> {
    injector.timeline.log(format!("the operators register {} members and two assets", members.len()));
    run_operator_command(injector.devnet.get_layout(), &format!("membership propose rules --hold-quota {HOLD_QUOTA}"))?;
    for (code, Account { id, .. }) in ["EUR", "USD"].into_iter().zip(issuers) {
        let command = format!("membership propose asset {code} --scale 2 --issuer {id}");
        run_operator_command(injector.devnet.get_layout(), &command)?;
    }
    members.iter().try_for_each(|Member { id, authority, .. }| {
        let options = format!("--account {} --account-quota {ACCOUNT_QUOTA}", authority.id);
        run_operator_command(injector.devnet.get_layout(), &format!("membership propose member bank-{id} {options}"))
    })
}

/// Reads the heights of the two times, the supply and each member's exports. The recorder logs every answer.
async fn read_cut_off(recorder: &Recorder, members: &[Member], times_ms: [u64; 2]) -> Result<()> {
    let find_height = async |time_ms| {
        let view: Value =
            serde_json::from_slice(&recorder.read_body(0, &format!("/v1/height?time_ms={time_ms}")).await?)?;
        view["height"].as_u64().with_context(|| format!("{view} has no height"))
    };
    let (opening, closing) = tokio::try_join!(find_height(times_ms[0]), find_height(times_ms[1]))?;
    for &Member { id, .. } in members {
        for target in [
            format!("/v1/members/{id}/balances?height={opening}"),
            format!("/v1/members/{id}/balances?height={closing}"),
            format!("/v1/members/{id}/holds?height={closing}"),
            format!("/v1/members/{id}/statement?after_height={opening}&height={closing}"),
            "/v1/supply".into(),
            "/v1/assets".into(),
        ] {
            recorder.read_body(id.into(), &target).await?;
        }
    }
    Ok(())
}

/// A time whose height is at least that of every result so far.
fn fetch_block_time(injector: &Injector, ledger: &Ledger) -> Result<u64> {
    Ok(injector.runtime.block_on(ledger.0.get_latest_header())?.time_ms)
}

/// Returns the issuers and the members.
fn open_day(
    injector: &mut Injector,
    ledger: &Ledger,
    sponsor: &Account,
    member_count: MemberId,
) -> Result<(Vec<Account>, Vec<Member>)> {
    injector.wait_for_recovery()?;
    run_operator_command(injector.devnet.get_layout(), "upgrade")?;
    let tasks = [(); 2].map(|()| ledger.assign_key(sponsor, |key| Action::OpenAccount { key, amount: 1_000_000 }));
    let issuers = run_phase(injector, "the issuers' accounts", skip_fault, tasks)?;
    let tasks = (1..=member_count).map(|id| Member::create(ledger, &issuers[0], id));
    let members = run_phase(injector, "the members' accounts", skip_fault, tasks)?;
    register_members(injector, &members, &issuers)?;
    run_phase(injector, "joins", skip_fault, members.iter().map(|member| member.join_accounts(ledger, &issuers[0])))?;
    Ok((issuers, members))
}

fn run_day(injector: &mut Injector, options: &Options) -> Result<()> {
    let (urls, recorder) = (injector.devnet.get_layout().list_api_urls()?, Arc::clone(&injector.recorder));
    let client_options = ClientOptions { state: StateLocation::Memory, ..ClientOptions::default() };
    let ledger = &Ledger(Client::new(injector.devnet.get_genesis().clone(), &urls, client_options)?);
    let sponsor = Account { id: options.accounts - 1, key: Arc::new(TestKey::new(options.accounts - 1)) };
    let (issuers, members) = &open_day(injector, ledger, &sponsor, if options.short { 4 } else { 60 })?;
    let (issuer, foreign_issuer) = (&issuers[0], &issuers[1]);
    let opening_time_ms = fetch_block_time(injector, ledger)?;
    let pairs = Vec::from_iter(members.iter().zip(members.iter().cycle().skip(1)));

    let tasks = members.iter().map(|member| member.fund_and_open_accounts(ledger, issuer));
    let opened = run_phase(
        injector,
        "funding and empty accounts",
        |injector| crash_nodes(injector, FaultKind::KillOne, 1),
        tasks,
    )?;

    recorder.log_event("trigger_bug", 0)?;
    let tasks = pairs
        .iter()
        .zip(&opened)
        .map(|((member, other), [account, ..])| member.recover_account(ledger, account, other));
    let trigger = ledger.settle_action(issuer, Action::OpenAccount { key: issuer.key.get_public_key(), amount: 1 });
    let tasks = [async { tokio::try_join!(trigger, try_join_all(tasks)) }];
    run_phase(
        injector,
        "freezes and key replacements, and a bug in flat",
        |injector| swap_after_halt(injector, ledger),
        tasks,
    )?;

    let hold_duration_ms = options.get_fault_duration(20, 20).as_millis().try_into()?;
    let tasks = pairs.iter().map(|(member, other)| member.use_holds(ledger, other, hold_duration_ms));
    let open_holds =
        run_phase(injector, "holds", |injector| crash_nodes(injector, FaultKind::KillAll, urls.len()), tasks)?;

    let tasks = pairs.iter().map(|(member, other)| member.exchange_payments(ledger, other));
    let foreign_accounts = opened.iter().map(|[.., foreign]| foreign);
    let credit_tasks = (members.iter().zip(foreign_accounts.clone().zip(foreign_accounts.clone().cycle().skip(1))))
        .map(|(member, (own, other))| member.use_credit(ledger, foreign_issuer, [own, other]));
    let tasks = [async { tokio::try_join!(try_join_all(tasks), try_join_all(credit_tasks)) }];
    run_phase(
        injector,
        "bilateral groups, credit and returns",
        |injector| crash_nodes(injector, FaultKind::KillSeveral, 3),
        tasks,
    )?;
    let legs = pairs
        .iter()
        .map(|(member, other)| (&member.authority, other.authority.id, 100 * u64::from(member.id), SETTLED));
    run_phase(injector, "one group of all members", skip_fault, [ledger.execute_group(&Vec::from_iter(legs))])?;

    let tasks = members.iter().map(|member| member.defund_account(ledger, issuer));
    let lower_limit = |account: &Account| Action::SetCredit { to: account.id, limit: 300, expires_ms: 0 };
    let credit_tasks = foreign_accounts.map(|account| ledger.settle_action(foreign_issuer, lower_limit(account)));
    let tasks = [async { tokio::try_join!(try_join_all(tasks), try_join_all(credit_tasks)) }];
    run_phase(
        injector,
        "defunding and lower credit limits",
        |injector| crash_nodes(injector, FaultKind::KillAll, urls.len()),
        tasks,
    )?;
    let closing_time_ms = fetch_block_time(injector, ledger)?;

    let tasks = pairs.iter().zip(open_holds).map(|((member, other), hold)| member.start_next_day(ledger, other, hold));
    run_phase(injector, "the next day's first transactions", skip_fault, tasks)?;
    injector.wait_for_recovery()?;
    run_phase(
        injector,
        "the cut-off",
        skip_fault,
        [read_cut_off(&recorder, members, [opening_time_ms, closing_time_ms])],
    )
    .map(drop)
}
