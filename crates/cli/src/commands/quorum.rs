//! `qledger quorum`.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qledger_quorum::{
    Analysis, ForgeryCost, VoterModel, analyze_membership, compute_forgery_costs, list_implementation_stakes,
};
use qledger_registry::check_membership;
use qledger_schema::HaltReport;
use qledger_types::{
    Fraction, MAX_IMPLEMENTATIONS, Membership, Parameters, PublicKey, Validator, ValidatorEntry, ValidatorId,
};

use super::devnet::parse_assignment;
use super::membership::fetch_current_membership;
use crate::connection::{NetworkArguments, run_async};
use crate::halt_report::fetch_halt_report;
use crate::output::{format_share, print_json, print_line};

const TIMEOUT: Duration = Duration::from_secs(10);
/// Stake units per share of `--stake`, so that rounding does not show in the percentages.
const UNITS_PER_SHARE: u64 = 10_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the stake needed for a wrong root, a fork, a forged payment and a halt
    ///
    /// The validators come from --stake, else from a running network (--devnet or --node), else from --genesis.
    Analyze(Arguments),
}

#[derive(clap::Args)]
pub struct Arguments {
    /// A stake split, such as flat=62,sharded=20,paged=11,tree=7
    #[arg(long, value_name = "NAME=SHARE", value_delimiter = ',', value_parser = parse_assignment::<u32>)]
    stake: Vec<(String, u32)>,
    /// Compute the live margin without these validators, operators or implementations, by name
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    without: Vec<String>,
    /// Print the figures as JSON, in stake units
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    policy: PolicyArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct PolicyArguments {
    /// How many implementations must agree (Q2)
    #[arg(long, value_name = "N")]
    min_implementations: Option<u8>,
    /// The share of its own stake with which an implementation agrees (Q2), such as 2/3
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
    implementation_quorum: Option<Fraction>,
}

impl PolicyArguments {
    pub fn override_parameters(&self, parameters: Parameters, block_interval_ms: Option<u32>) -> Parameters {
        Parameters {
            block_interval_ms: block_interval_ms.unwrap_or(parameters.block_interval_ms),
            min_implementations: self.min_implementations.unwrap_or(parameters.min_implementations),
            implementation_quorum: self.implementation_quorum.unwrap_or(parameters.implementation_quorum),
        }
    }
}

fn parse_fraction(text: &str) -> Result<Fraction> {
    let (numerator, denominator) = text.split_once('/').context("expected NUMERATOR/DENOMINATOR, such as 2/3")?;
    Ok(Fraction { numerator: numerator.parse()?, denominator: denominator.parse()? })
}

pub fn run_command(Command::Analyze(arguments): Command) -> Result<ExitCode> {
    let (mut membership, report) = load_validators(&arguments)?;
    membership.parameters = arguments.policy.override_parameters(membership.parameters, None);
    check_membership(&membership)?;
    let model = match &report {
        Some(report) => VoterModel::new(&membership, &report.declarations, &report.swap_states),
        None => VoterModel::new(&membership, &[], &[]),
    };
    let mut live = match &report {
        Some(report) => list_voters(&membership, report),
        None => Some(membership.list_active().map(|(id, _)| id).collect()),
    };
    for name in &arguments.without {
        let has_name = |(_, validator): &(_, &Validator)| {
            let implementation = &membership.implementations[usize::from(validator.implementation)];
            [&validator.name, &validator.operator, implementation].contains(&name)
        };
        let selected: Vec<_> = membership.list_active().filter(has_name).map(|(id, _)| id).collect();
        ensure!(!selected.is_empty(), "--without names {name:?}, which is no validator, operator or implementation");
        live.iter_mut().for_each(|live| live.retain(|id| !selected.contains(id)));
    }
    let get_stake = |id: &ValidatorId| Some(membership.get_active(*id)?.stake);
    let live_stake: Option<u64> = live.as_ref().map(|live| live.iter().filter_map(get_stake).sum());
    let is_halted = report.as_ref().is_some_and(|report| report.is_halted);
    let live_margin = live.map(|live| model.compute_margin(&live)).or(is_halted.then_some(0));
    let forgery_costs = if arguments.stake.is_empty() {
        compute_forgery_costs(&membership)
    } else {
        compute_forgery_costs(&halve_validators(&membership))
    };
    if arguments.json {
        print_json(&serde_json::json!({
            "implementations": membership.implementations,
            "stakes": list_implementation_stakes(&membership),
            "parameters": membership.parameters,
            "analysis": analyze_membership(&membership),
            "forgery_costs": forgery_costs,
            "live_stake": live_stake,
            "live_margin": live_margin,
        }))?;
        return Ok(ExitCode::SUCCESS);
    }
    print_costs(&membership, forgery_costs);
    let Some((live_stake, live_margin)) = live_stake.zip(live_margin) else {
        let summary = if is_halted { "none: the chain is halted, and" } else { "unknown:" };
        print_line!("live margin  {summary} no listed node knows which validators vote");
        return Ok(ExitCode::SUCCESS);
    };
    let [live_share, margin_share] = [live_stake, live_margin].map(|stake| format_share(stake, membership.sum_stake()));
    match live_margin {
        0 => print_line!("live margin  none: {live_share} of the stake is live, which is no quorum"),
        _ => print_line!("live margin  {margin_share}: the same, among the {live_share} of the stake that is live"),
    }
    Ok(ExitCode::SUCCESS)
}

/// Also returns the halt report, if the network is running.
fn load_validators(arguments: &Arguments) -> Result<(Membership, Option<HaltReport>)> {
    let network = &arguments.network;
    if !arguments.stake.is_empty() {
        return Ok((build_split(&arguments.stake)?, None));
    }
    if network.devnet.is_none() && network.urls.is_empty() {
        ensure!(network.genesis.is_some(), "name the validators with --stake, --genesis, --node or --devnet");
        return Ok((network.load_genesis()?.build_membership(), None));
    }
    let (client, nodes) = (network.build_client(TIMEOUT)?, network.build_raw_clients()?);
    run_async(async {
        let membership = Membership::clone(&*fetch_current_membership(&client, &nodes).await?);
        let report = fetch_halt_report(&client, &nodes, |report| list_voters(&membership, report).is_some()).await?;
        Ok((membership, Some(report)))
    })
}

/// The available validators, or during a halt those behind the leading result. `None` if the node cannot tell.
fn list_voters(membership: &Membership, report: &HaltReport) -> Option<BTreeSet<ValidatorId>> {
    report.margin_stake?;
    if report.is_halted {
        let leading = report.votes.results.iter().find(|support| support.result.is_some())?;
        return Some(leading.validators.iter().copied().collect());
    }
    let is_available =
        |id: &ValidatorId| report.unavailable_operators.iter().all(|operator| !operator.validators.contains(id));
    Some(membership.list_active().map(|(id, _)| id).filter(is_available).collect())
}

/// One validator per implementation.
fn build_split(shares: &[(String, u32)]) -> Result<Membership> {
    ensure!(
        shares.len() <= MAX_IMPLEMENTATIONS,
        "--stake has {} shares, expected at most {MAX_IMPLEMENTATIONS}",
        shares.len()
    );
    let validators = (0..).zip(shares).map(|(implementation, (name, share))| {
        let (key, stake) = (PublicKey([implementation; 32]), u64::from(*share) * UNITS_PER_SHARE);
        let (name, operator, address) = (name.clone(), name.clone(), "localhost:0".into());
        Validator::new(ValidatorEntry { name, operator, operator_key: key, key, address, stake, implementation })
    });
    Ok(Membership {
        rules: None,
        restart: None,
        epoch: 0,
        change_count: 0,
        parameters: Parameters::default(),
        implementations: shares.iter().map(|(name, _)| name.clone()).collect(),
        validators: validators.collect(),
    })
}

/// A share of `--stake` stands for many validators, which need not run the same verifier.
fn halve_validators(membership: &Membership) -> Membership {
    let mut halved = membership.clone();
    halved.validators.iter_mut().for_each(|validator| validator.entry.stake /= 2);
    halved.validators.extend_from_within(..);
    halved
}

pub fn format_policy(parameters: &Parameters) -> String {
    let Fraction { numerator, denominator } = parameters.implementation_quorum;
    let count = parameters.min_implementations;
    format!("{count} implementations must agree, each with {numerator}/{denominator} of its stake")
}

pub fn print_analysis(membership: &Membership) {
    print_costs(membership, compute_forgery_costs(membership));
}

fn print_costs(membership: &Membership, forgery_costs: [ForgeryCost; 2]) {
    let Analysis { total_stake, fault_costs, halt_stake } = analyze_membership(membership);
    print_line!("{}.\n\nif faulty    stake  wrong root    fork", format_policy(&membership.parameters));
    for ((name, stake), cost) in
        membership.implementations.iter().zip(list_implementation_stakes(membership)).zip(fault_costs)
    {
        let [share, wrong_root, fork] =
            [stake, cost.wrong_root_stake, cost.fork_stake].map(|stake| format_share(stake, total_stake));
        print_line!("{name:<10}  {share:>6}  {wrong_root:>10}  {fork:>6}");
    }
    print_line!("\nif faulty           stake  forgery  with both");
    for cost in forgery_costs {
        let [share, assigned, series] = [cost.exclusive_stake, cost.assigned_stake, cost.series_stake]
            .map(|stake| format_share(stake, total_stake));
        let name = format!("{} verifier", cost.faulty_verifier.get_name());
        print_line!("{name:<17}  {share:>6}  {assigned:>7}  {series:>9}");
    }
    print_line!("\nwrong root   the least Byzantine stake that finalizes that executor's wrong result");
    print_line!("fork         the least further Byzantine stake that forks if its validators all double-sign");
    print_line!("forgery      the least Byzantine stake that finalizes a forged payment which that verifier accepts");
    print_line!("with both    the same, if every validator sets signature_verifier = \"both\"");
    print_line!("halt         {}: the least stake whose silence stops finality", format_share(halt_stake, total_stake));
}
