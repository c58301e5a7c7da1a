//! `qledger status`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use qledger_client::{ClientError, ConnectionOptions, RawClient};
use qledger_schema::{HaltCause, HaltReport, MissingOperator, NodeState, Status, VoteReport};
use serde_json::json;

use crate::connection::{NetworkArguments, run_async};
use crate::output::{format_share, format_variant, print_json, print_line};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LISTED_OPERATORS: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print each node's status and the halt report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let options =
        ConnectionOptions { request_timeout: REQUEST_TIMEOUT, ..arguments.network.build_connection_options()? };
    let nodes: Vec<_> =
        arguments.network.list_urls()?.iter().map(|url| RawClient::new(url, &options)).collect::<Result<_, _>>()?;
    run_async(async {
        let requests: Vec<_> =
            nodes.iter().cloned().map(|node| tokio::spawn(async move { node.get_status().await })).collect();
        let mut statuses = Vec::new();
        for request in requests {
            statuses.push(request.await?);
        }
        let answers = nodes.iter().zip(&statuses).filter_map(|(node, status)| Some((node, status.as_ref().ok()?)));
        let best = answers.max_by_key(|(_, status)| {
            (
                !status.is_isolated && status.state != NodeState::Stalled,
                status.state != NodeState::Syncing,
                status.validator.is_some(),
                status.height,
                // Only a node with a cross-check can compare outputs.
                status.executors.len() > 1,
                status.connected_validator_count,
            )
        });
        let halt = match best {
            Some((node, _)) => node.get_halt().await.ok(),
            None => None,
        };
        if arguments.json {
            let entries = nodes.iter().zip(&statuses).map(|(node, status)| match status {
                Ok(status) => json!({"url": node.get_url(), "status": status}),
                Err(error) => json!({"url": node.get_url(), "error": error.to_string()}),
            });
            print_json(&json!({"nodes": entries.collect::<Vec<_>>(), "halt": halt}))?;
        } else {
            print_nodes(&nodes, &statuses);
            halt.iter().for_each(|report| print_halt_report(report, &arguments.network));
        }
        if best.is_none() {
            bail!("none of the {} nodes answered", nodes.len());
        }
        Ok(ExitCode::SUCCESS)
    })
}

fn print_nodes(nodes: &[RawClient], statuses: &[Result<Status, ClientError>]) {
    let width = nodes.iter().map(|node| node.get_url().len()).max().unwrap_or(0);
    print_line!("{:width$}  validator  executor  state       height  state root  peers   pending", "node");
    for (node, status) in nodes.iter().zip(statuses) {
        let url = node.get_url();
        let status = match status {
            Ok(status) => status,
            Err(error) => {
                print_line!("{url:width$}  no answer: {error}");
                continue;
            }
        };
        print_line!(
            "{url:width$}  {:<9}  {:<8}  {:<8}  {:>8}  {:.10}  {:>5}  {:>8}",
            status.validator.map_or("observer".into(), |id| id.to_string()),
            status.implementation.as_deref().unwrap_or("-"),
            if status.is_isolated { "isolated".into() } else { format_variant(&status.state) },
            status.height,
            status.state_root,
            status.connected_validator_count,
            status.pending_count,
        );
        status.problem.iter().for_each(|problem| print_line!("  {problem}"));
        if let Some(sync) = &status.sync {
            let (completed, total) = (sync.completed_chunk_count, sync.total_chunk_count);
            print_line!("  sync to height {}: {}, {completed} of {total} chunks", sync.target_height, sync.phase);
        }
        for executor in &status.executors {
            let (name, state) = (&executor.implementation, format_variant(&executor.state));
            executor.last_failure.iter().for_each(|failure| print_line!("  executor {name} ({state}): {failure}"));
        }
    }
}

/// Repeats this command's network options, except the token.
fn format_swap_command(implementation: &str, network: &NetworkArguments) -> String {
    let mut words = ["qledger", "swap", "--from", implementation].map(String::from).to_vec();
    let paths =
        [("--devnet", &network.devnet), ("--genesis", &network.genesis), ("--ca-certificate", &network.ca_certificate)];
    for (option, path) in paths {
        words.extend(path.iter().flat_map(|path| [option.into(), path.display().to_string()]));
    }
    words.extend(network.urls.iter().flat_map(|url| ["--node".into(), url.clone()]));
    let command = shlex::try_join(words.iter().map(String::as_str)).unwrap_or_default();
    match (&network.devnet, &network.genesis) {
        (Some(_), _) => command,
        (None, Some(_)) => format!("{command} --operator-key operator.key    # in the directory of this key"),
        (None, None) => {
            format!("{command} --genesis genesis.json --operator-key operator.key    # in the directory of both files")
        }
    }
}

fn print_halt_report(report: &HaltReport, network: &NetworkArguments) {
    let age_s = report.finality_age_ms as f64 / 1000.0;
    if report.is_halted {
        let cause = match report.cause {
            Some(HaltCause::Dispute) => "executors disagree about the next block",
            Some(HaltCause::MissingCrossChecks) => "too few voters cross-check the result",
            Some(HaltCause::MissingBatches) => "the batches of the next block are missing",
            Some(HaltCause::Fork) => "the chain has forked",
            Some(HaltCause::MissingVotes) => "too few validators vote",
            None => "an observer cannot see the cause",
        };
        print_line!("\nHALTED after block {} for {age_s:.0} s: {cause}.", report.height);
        print_line!("Nothing is being confirmed. {} transactions are pending.", report.pending_count);
        report.findings.iter().for_each(|finding| print_line!("  - {finding}"));
        if !report.votes.results.is_empty() || !report.votes.missing_operators.is_empty() {
            print_line!("\nPrevotes for block {}, now in round {}:", report.votes.height, report.round);
            print_votes(&report.votes, report.total_stake);
        }
        print_line!("\nTo restore finality:");
        for step in &report.next_steps {
            print_line!("  - {}", step.text);
            step.swap_from.iter().for_each(|name| print_line!("      {}", format_swap_command(name, network)));
        }
    } else if report.is_isolated {
        print_line!("\nThe node reaches too few validators to know the network's state. Check its connections.");
    } else if report.state == NodeState::Stalled {
        print_line!("\nThe node is stalled, and does not know the network's state. Check its disk and signer.");
    } else if report.height > 0 && report.state != NodeState::Syncing {
        print_line!("\nBlock {} was finalized {age_s:.1} s ago.", report.height);
    }
    if let Some(margin_stake) = report.margin_stake.filter(|_| !report.is_halted) {
        print_line!(
            "Halt margin: the loss of {} more stake halts finality.",
            format_share(margin_stake, report.total_stake)
        );
        print_missing_operators(&report.unavailable_operators, report.total_stake);
    } else if !report.is_halted && !report.unavailable_operators.is_empty() {
        print_line!("Halt margin: unknown, because the validators that this node reaches form no quorum.");
        print_missing_operators(&report.unavailable_operators, report.total_stake);
    }
    if !report.declarations.is_empty() {
        print_line!("\n{} swaps are declared in votes, and not yet recorded on chain.", report.declarations.len());
    }
    let declarations = report.swap_states.iter().filter_map(|state| state.declaration);
    if let count @ 1.. = declarations.filter(|declaration| declaration.is_standing()).count() {
        print_line!(
            "\n{count} validators cast standing votes, which count only while three other implementations agree."
        );
    }
    if let Some(dispute) = report.disputes.iter().max_by_key(|dispute| dispute.height) {
        let count = report.disputes.len();
        print_line!("\nValidators disagreed about {count} finalized blocks. The latest is block {}:", dispute.height);
        // The membership may have changed since that height.
        let total_stake = dispute.results.first().map_or(report.total_stake, |result| result.evaluation.total_stake);
        print_votes(dispute, total_stake);
    }
}

fn print_votes(votes: &VoteReport, total_stake: u64) {
    for support in &votes.results {
        let result = support.result.map_or("no result (executor failed)".into(), |result| {
            let (state, receipts, writes) = (result.state_root, result.receipts_root, result.write_set_digest);
            format!("state root {state:.12}, receipts {receipts:.8}, write set {writes:.8}")
        });
        let shares: Vec<_> = (support.stake_by_implementation.iter().filter(|(_, stake)| **stake > 0))
            .map(|(name, stake)| format!("{name} {}", format_share(*stake, total_stake)))
            .collect();
        print_line!("  {:>6}  block {:.8}: {result}", format_share(support.stake, total_stake), support.block_hash);
        if support.validators.is_empty() {
            print_line!("          from an executor of this node, and in no prevote");
            continue;
        }
        print_line!("          from {}", shares.join(", "));
        support.shortfalls.iter().for_each(|shortfall| print_line!("          {shortfall}"));
    }
    print_missing_operators(&votes.missing_operators, total_stake);
}

fn print_missing_operators(operators: &[MissingOperator], total_stake: u64) {
    for missing in operators.iter().take(MAX_LISTED_OPERATORS) {
        let share = format_share(missing.stake, total_stake);
        print_line!("  {share:>6}  no vote from {} ({})", missing.operator, missing.validator_names.join(", "));
    }
    if let Some(omitted_count @ 1..) = operators.len().checked_sub(MAX_LISTED_OPERATORS) {
        print_line!("          and from {omitted_count} more operators, which --json lists");
    }
}
