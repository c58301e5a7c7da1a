//! `qledger genesis`.

pub mod accounts;
pub mod entry;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use qledger_registry::{check_entry_keys, check_genesis};
use qledger_types::{GENESIS_VERSION, Genesis, Hash, PROTOCOL_VERSION, Parameters, ValidatorEntry};

use self::accounts::{convert_accounts, read_opening_balances, sum_balances};
use self::entry::read_entry;
use super::quorum::{PolicyArguments, print_analysis};
use crate::files::read_genesis;
use crate::output::{format_share, print_line};
use crate::output_file::OutputFile;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign the entry of one validator, for genesis or for `membership propose add`
    Entry(entry::Arguments),
    /// Build genesis.json and genesis.checkpoint from signed entries and opening balances. It needs no secret key
    Assemble(AssembleArguments),
    /// Check a genesis against its checkpoint, entries and opening balances, and print its chain id
    Verify(VerifyArguments),
}

#[derive(clap::Args)]
pub struct AssembleArguments {
    /// Files from `genesis entry`, in any order
    #[arg(required = true)]
    entries: Vec<PathBuf>,
    #[arg(long, value_name = "NAME")]
    network_name: String,
    /// A CSV file with the columns key, balance and, optionally, id. Ids count the rows from 0
    #[arg(long, value_name = "FILE")]
    accounts: PathBuf,
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    #[arg(long, value_name = "NAMES", value_delimiter = ',', default_value = "flat,sharded,paged,tree")]
    implementations: Vec<String>,
    /// The genesis time, such as 2027-01-04T09:00:00Z. Equal inputs and times give equal chain ids [default: now]
    #[arg(long)]
    time: Option<jiff::Timestamp>,
    /// The time between blocks [default: 1000]
    #[arg(long, value_name = "MS")]
    block_interval_ms: Option<u32>,
    #[command(flatten)]
    policy: PolicyArguments,
    #[command(flatten)]
    rules: super::membership::rules::GenesisRuleArguments,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// Entries that must be in the genesis unchanged: your own, or all
    entries: Vec<PathBuf>,
    #[arg(long, value_name = "FILE", env = "QLEDGER_GENESIS")]
    genesis: PathBuf,
    /// The state at height 0 [default: genesis.checkpoint beside the genesis]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// The opening balances that the genesis must hold
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Entry(arguments) => entry::write_entry(arguments)?,
        Command::Assemble(arguments) => assemble_genesis(arguments)?,
        Command::Verify(arguments) => verify_genesis(&arguments)?,
    }
    Ok(ExitCode::SUCCESS)
}

pub fn locate_checkpoint(genesis_path: &Path) -> PathBuf {
    genesis_path.with_file_name("genesis.checkpoint")
}

fn assemble_genesis(arguments: AssembleArguments) -> Result<()> {
    let AssembleArguments { network_name, implementations, output_directory, .. } = arguments;
    let entries = arguments.entries.iter().map(|path| read_entry(path, &network_name, &implementations));
    let mut validators = entries.collect::<Result<Vec<_>>>()?;
    validators.sort_by(|left, right| left.name.cmp(&right.name));
    check_distinct(&validators)?;
    let time = arguments.time.unwrap_or_else(jiff::Timestamp::now);
    let rules = arguments.rules.build_rules(qledger_types::RULE_VERSION, arguments.block_interval_ms);
    let mut genesis = Genesis {
        version: if rules.is_some() { GENESIS_VERSION } else { PROTOCOL_VERSION },
        rules,
        network_name,
        time_ms: time.as_millisecond().try_into().with_context(|| format!("--time {time} is before 1970"))?,
        state_root: Hash::ZERO,
        account_count: 0,
        parameters: arguments.policy.override_parameters(Parameters::default(), arguments.block_interval_ms),
        implementations,
        validators,
    };
    check_genesis(&genesis)?;

    let genesis_path = output_directory.join("genesis.json");
    let checkpoint_path = locate_checkpoint(&genesis_path);
    ensure!(!genesis_path.exists(), "{} exists; use another --output-directory", genesis_path.display());
    std::fs::create_dir_all(&output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let genesis_file = OutputFile::prepare_new(&genesis_path)?;
    OutputFile::prepare_new(&checkpoint_path)?;
    // The checkpoint writer truncates a file with a fixed temporary name.
    let staging_directory = tempfile::tempdir_in(&output_directory)?;
    let staging_path = staging_directory.path().join("checkpoint");
    let summary = convert_accounts(&arguments.accounts, &staging_path)?;
    qledger_files::rename_durably(&staging_path, &checkpoint_path)
        .with_context(|| format!("cannot write {}", checkpoint_path.display()))?;
    (genesis.state_root, genesis.account_count) = (summary.state_root, summary.account_count);
    genesis_file.write_json(&genesis)?;
    print_summary(&genesis, &checkpoint_path)
}

/// Refuses what the registry allows, but is a mistake or an impersonation in a new entry.
pub fn check_distinct<'a>(entries: impl IntoIterator<Item = &'a ValidatorEntry>) -> Result<()> {
    let (mut names, mut addresses, mut operator_keys) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for ValidatorEntry { name, address, operator, operator_key, .. } in entries {
        ensure!(names.insert(name), "two validators are named {name:?}");
        ensure!(addresses.insert(address), "two validators have the address {address}");
        let first_key = *operator_keys.entry(operator).or_insert(operator_key);
        ensure!(first_key == operator_key, "operator {operator:?} has two keys: {first_key} and {operator_key}");
    }
    Ok(())
}

fn verify_genesis(arguments: &VerifyArguments) -> Result<()> {
    let genesis = read_genesis(&arguments.genesis)?;
    check_distinct(&genesis.validators)?;
    ensure!(
        genesis.rules.iter().all(|rules| rules.issuer.is_none() && rules.members.is_empty() && rules.assets.is_empty()),
        "the genesis names an issuer or a member, which `genesis assemble` never writes; each needs an approved change"
    );
    for entry in &genesis.validators {
        check_entry_keys(entry).with_context(|| format!("validator {:?}", entry.name))?;
    }
    let mut verified_keys = BTreeSet::new();
    for path in &arguments.entries {
        let entry = read_entry(path, &genesis.network_name, &genesis.implementations)?;
        ensure!(genesis.validators.contains(&entry), "the genesis lacks or changes the entry {}", path.display());
        verified_keys.insert(entry.key);
    }
    if let Some(path) = &arguments.accounts {
        let root = convert_accounts(path, &tempfile::tempdir()?.path().join("checkpoint"))?.state_root;
        ensure!(
            root == genesis.state_root,
            "{} gives state root {root}, but the genesis has {}",
            path.display(),
            genesis.state_root
        );
    }
    print_summary(&genesis, &arguments.checkpoint.clone().unwrap_or_else(|| locate_checkpoint(&arguments.genesis)))?;
    print_line!("{} of {} validators match a signed entry given here", verified_keys.len(), genesis.validators.len());
    Ok(())
}

fn print_summary(genesis: &Genesis, checkpoint_path: &Path) -> Result<()> {
    let supply = sum_balances(&read_opening_balances(genesis, checkpoint_path)?);
    let (membership, mut operators) = (genesis.build_membership(), BTreeMap::<_, u64>::new());
    for validator in &genesis.validators {
        *operators.entry((&validator.operator, validator.operator_key)).or_default() += validator.stake;
    }
    for ((name, key), stake) in &operators {
        print_line!("{key}  {:>6}  {name}", format_share(*stake, membership.sum_stake()));
    }
    print_line!("\n{} operators, {} validators", operators.len(), genesis.validators.len());
    print_analysis(&membership);
    super::membership::rules::print_rules(&membership);
    let (time, version) = (jiff::Timestamp::from_millisecond(genesis.time_ms.try_into()?)?, genesis.version);
    print_line!("Genesis version {version} of {time}; a block every {} ms.", genesis.parameters.block_interval_ms);
    print_line!("\nnetwork   {}\naccounts  {}\nsupply    {supply}", genesis.network_name, genesis.account_count);
    print_line!("chain id  {}", genesis.compute_chain_id());
    Ok(())
}
