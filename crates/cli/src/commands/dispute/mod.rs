//! `qledger dispute`.

mod difference;
mod replay;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use qledger_devnet::Layout;
use qledger_execution::Program;
use qledger_node::Config;
use qledger_node::admin::AdminClient;
use qledger_types::ExecutionResult;

use self::replay::{Replayer, SavedBlock, get_result};
use super::devnet::parse_assignment;
use super::executor::{BuiltInExecutor, resolve_program};
use crate::output::{format_share, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the block and its parent state are saved. Without --config or --devnet, an earlier export is replayed
    directory: PathBuf,
    /// Save the disputed block from the running node that has this configuration
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Save the disputed block from a node of this devnet
    #[arg(long, value_name = "DIR", conflicts_with = "config")]
    devnet: Option<PathBuf>,
    /// Also run this program, or run it instead of the executor of that name; repeatable
    #[arg(long, value_name = "NAME=PATH", value_parser = parse_assignment::<PathBuf>)]
    executor: Vec<(String, PathBuf)>,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let mut programs = BTreeMap::new();
    for executor in BuiltInExecutor::value_variants() {
        programs.insert(executor.get_name(), executor.build_program()?);
    }
    if let Some(path) = &arguments.config {
        programs.extend(export_block(&[AdminClient::new(Config::load(path)?.data_dir)], &arguments.directory)?);
    } else if let Some(directory) = &arguments.devnet {
        let layout = Layout::open(directory)?;
        let nodes: Vec<_> = (0..layout.count_nodes()).map(|index| layout.build_admin_client(index)).collect();
        programs.extend(export_block(&nodes, &arguments.directory)?);
    }
    for (name, path) in &arguments.executor {
        programs.insert(name.clone(), resolve_program(path, Vec::new())?);
    }
    compare_executors(&SavedBlock::load(&arguments.directory)?, &programs);
    Ok(ExitCode::SUCCESS)
}

/// Returns the programs with which the nodes replace built-in executors.
fn export_block(nodes: &[AdminClient], directory: &Path) -> Result<BTreeMap<String, Program>> {
    let (name, is_empty) = (directory.display(), directory.read_dir().map_or(true, |mut list| list.next().is_none()));
    ensure!(is_empty, "{name} is not empty; to replay the export in it, omit --config and --devnet");
    let mut errors = nodes.iter().map_while(|node| node.export_dispute(directory).err()).collect::<Vec<_>>();
    if errors.len() == nodes.len() {
        bail!(errors.pop().context("there is no node")?);
    }
    print_line!("Saved the block and its parent state in {name}");
    Ok(nodes.iter().filter_map(|node| node.get_status().ok()).flat_map(|status| status.programs).collect())
}

fn compare_executors(block: &SavedBlock, programs: &BTreeMap<String, Program>) {
    let (export, transaction_count) = (&block.export, block.transactions.len());
    print_line!("Block {} at height {} has {transaction_count} transactions.", export.block_hash, export.height);
    print_line!("\nThe validators voted:");
    for support in export.votes.results.iter().filter(|support| support.block_hash == export.block_hash) {
        let share = format_share(support.evaluation.voted_stake, support.evaluation.total_stake);
        let share = if support.validators.is_empty() { "none".into() } else { share };
        print_line!("  {share:<10} {}", support.result.map_or("no result".into(), format_result));
    }

    print_line!("\nThe executors give here:");
    // One at a time, because each holds the whole state in memory.
    let mut groups: Vec<(Vec<&str>, _)> = Vec::new();
    for (name, program) in programs {
        let execution = Replayer::new(block, program).execute_prefix(transaction_count);
        let text = execution
            .as_ref()
            .map_or_else(|failure| format!("no result: {failure}"), |(result, _)| format_result(*result));
        print_line!("  {name:<10} {text}");
        match groups.iter_mut().find(|(_, other)| get_result(other) == get_result(&execution)) {
            Some((names, _)) => names.push(name),
            None => groups.push((vec![name], execution)),
        }
    }
    groups.sort_by_key(|(names, execution)| Reverse((execution.is_ok(), names.len())));
    let Some(((reference_names, reference), others)) = groups.split_first() else { return };
    for (names, execution) in others {
        let names = [names[0], reference_names[0]];
        let replayers = names.map(|name| Replayer::new(block, &programs[name]));
        difference::print_first_difference(block, names, replayers, [execution, reference]);
    }
    if others.is_empty() && reference.is_ok() {
        print_line!(
            "\nThese programs agree. Validators that voted otherwise run another build (add it with --executor), or \
             their fault depends on the process's history or is nondeterministic."
        );
    }
}

fn format_result(result: ExecutionResult) -> String {
    format!(
        "state {:?}, receipts {:?}, write set {:?}",
        result.state_root, result.receipts_root, result.write_set_digest
    )
}
