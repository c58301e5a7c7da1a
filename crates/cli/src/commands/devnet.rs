//! `qledger devnet`.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_client::TransactionOutcome;
use qledger_devnet::{Devnet, Gateways, LaunchOptions, Layout, Manifest, NetworkOptions, generate_network_for_hosts};
use qledger_execution::ExecutorProcess;
use qledger_load::bank_layout::{BankLayout, count_funded_accounts};
use qledger_load::genesis_state::prepare_assigned_checkpoint;
use qledger_load::keys::KeyAssignment;
use qledger_types::{AccountId, Action, AssetId, Genesis, Hash, MAX_MEMBERS, MemberId, Parameters, PublicKey};

use super::executor::resolve_program;
use super::membership::rules::GenesisRuleArguments;
use crate::connection::{NetworkArguments, run_async};
use crate::output::{convert_to_exit_code, format_share, print_line, print_progress};
use crate::sending::print_receipt;
use crate::signals::Interrupts;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const DEMO_TIMEOUT: Duration = Duration::from_secs(30);
/// In whole units of each currency.
const BANK_OPENING_BALANCE: u64 = 1_000_000;
const MAX_LISTED_NODES: usize = 16;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// Where keys, data and logs are kept. An existing devnet is resumed [default: a temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Settle one transfer, show its verified receipt and exit
    #[arg(long)]
    demo: bool,
    /// Also run this many member banks, each with a gateway and a funded account in each asset. Without --members, it
    /// implies --members N --assets EUR=2,USD=2
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=8))]
    gateways: u8,
    #[command(flatten)]
    network: NetworkSettings,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a test network for separate machines, without starting it
    Generate {
        #[arg(long)]
        dir: PathBuf,
        /// Host names, separated by commas. Validators are assigned round-robin [default: one validator per host]
        #[arg(long, value_delimiter = ',', required = true)]
        hosts: Vec<String>,
        #[command(flatten)]
        network: Box<NetworkSettings>,
    },
    /// Write only a genesis checkpoint. It is the same on every machine, and faster to generate than to copy
    Checkpoint {
        #[arg(long, value_name = "N")]
        accounts: u32,
        /// Spread the accounts over this many keys [default: one key per account]
        #[arg(long, value_name = "N")]
        custody_keys: Option<NonZeroU32>,
        path: PathBuf,
    },
}

#[derive(clap::Args)]
struct NetworkSettings {
    /// The number of validators [default: 4]
    #[arg(long, value_name = "N")]
    validators: Option<usize>,
    /// The number of accounts, each holding 1,000,000,000 [default: 100000]
    #[arg(long, value_name = "N")]
    accounts: Option<u32>,
    /// Spread the accounts over this many keys [default: one key per account]
    #[arg(long, value_name = "N")]
    custody_keys: Option<NonZeroU32>,
    /// Register this many members, give them the accounts in turn, and close the perimeter [default: none]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(MemberId).range(1..=MAX_MEMBERS as i64))]
    members: Option<MemberId>,
    /// The assets and their decimals. Each gets an issuer, and each but the first an empty account of every member
    /// [default: EUR=2]
    #[arg(long, value_name = "CODE=SCALE", value_delimiter = ',', requires = "members", value_parser = parse_assignment::<u8>)]
    assets: Vec<(String, u8)>,
    /// Run this program for one implementation, instead of the built-in executor; repeatable
    #[arg(long, value_name = "NAME=PATH", value_parser = parse_assignment::<PathBuf>)]
    executor: Vec<(String, PathBuf)>,
    /// The stake split [default: flat=62,sharded=20,paged=11,tree=7]
    #[arg(long, value_name = "NAME=SHARE", value_delimiter = ',', value_parser = parse_assignment::<u32>)]
    stake: Vec<(String, u32)>,
    /// The time between blocks [default: 1000]
    #[arg(long, value_name = "MS")]
    block_interval_ms: Option<u32>,
    /// How many implementations must agree [default: 3]
    #[arg(long, value_name = "N")]
    min_implementations: Option<u8>,
    #[command(flatten)]
    rules: GenesisRuleArguments,
    /// A genesis checkpoint to share between devnets. It is generated if it does not exist
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Sizes each node's thread pools [default: an equal share of this machine's cores]
    #[arg(long, value_name = "N")]
    cores_per_node: Option<usize>,
    /// Give every validator a standing swap, which ends a dispute that has lasted this long [default: none]
    #[arg(long, value_name = "MS")]
    auto_swap_after_ms: Option<u32>,
    /// A line of TOML for every node's configuration, such as replica.backlog_limit=100000; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<toml::Table>,
}

pub fn parse_assignment<T: std::str::FromStr<Err: std::fmt::Display>>(text: &str) -> Result<(String, T), String> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.into(), value.parse().map_err(|error| format!("{value:?}: {error}"))?))
}

impl NetworkSettings {
    fn build_options(&self) -> NetworkOptions {
        let defaults = NetworkOptions::default();
        let shares = if self.stake.is_empty() { defaults.shares } else { self.stake.clone() };
        NetworkOptions {
            validator_count: self.validators.unwrap_or(shares.len()),
            shares,
            stakes: None,
            account_count: self.accounts.unwrap_or(defaults.account_count),
            banks: self.build_banks().unwrap_or_default(),
            keys: KeyAssignment { custody_key_count: self.custody_keys },
            parameters: Parameters {
                block_interval_ms: self.block_interval_ms.unwrap_or(defaults.parameters.block_interval_ms),
                min_implementations: self.min_implementations.unwrap_or(defaults.parameters.min_implementations),
                ..defaults.parameters
            },
            rules: self.rules.build_rules(self.find_common_rule_version(), self.block_interval_ms),
            checkpoint_path: self.checkpoint.clone(),
            cores_per_node: self.cores_per_node,
        }
    }

    fn build_banks(&self) -> Option<BankLayout> {
        let assets = if self.assets.is_empty() { vec![("EUR".into(), 2)] } else { self.assets.clone() };
        Some(BankLayout { member_count: self.members?, assets })
    }

    /// The highest version that every `--executor` program implements. A node reports one that cannot start.
    fn find_common_rule_version(&self) -> u16 {
        let programs = self.executor.iter().filter_map(|(_, path)| resolve_program(path, Vec::new()).ok());
        let processes = programs.filter_map(|program| ExecutorProcess::start(&program, &Hash::ZERO, 1, None).ok());
        processes.map(|process| process.get_rule_version()).fold(qledger_types::RULE_VERSION, u16::min)
    }

    /// Genesis cannot change, so an option that contradicts it is an error.
    fn check_against(&self, genesis: &Genesis) -> Result<()> {
        let Parameters { block_interval_ms, min_implementations, .. } = genesis.parameters;
        let keys = KeyAssignment::parse_network_name(&genesis.network_name).unwrap_or_default();
        let key_count = keys.custody_key_count.map_or(genesis.account_count, |count| count.get().into());
        for (option, requested, existing) in [
            ("--custody-keys", self.custody_keys.map(|count| count.get().into()), key_count),
            ("--validators", self.validators.map(|count| count as u64), genesis.validators.len() as u64),
            ("--accounts", self.accounts.map(u64::from), count_funded_accounts(genesis)),
            ("--members", self.members.map(u64::from), BankLayout::from_genesis(genesis).member_count.into()),
            ("--block-interval-ms", self.block_interval_ms.map(u64::from), block_interval_ms.into()),
            ("--min-implementations", self.min_implementations.map(u64::from), min_implementations.into()),
            (
                "--rule-version",
                self.rules.rule_version.map(u64::from),
                genesis.build_membership().get_rule_version().into(),
            ),
        ] {
            if let Some(requested) = requested.filter(|requested| *requested != existing) {
                bail!("{option} is {requested}, but the existing devnet has {existing}; use another --dir");
            }
        }
        let has_same_limits =
            genesis.rules.iter().all(|rules| self.rules.limits.override_rules(rules.clone()) == *rules);
        ensure!(
            has_same_limits,
            "the existing devnet has other rule limits; use `membership propose rules` or another --dir"
        );
        ensure!(
            self.assets.is_empty() || self.assets == BankLayout::from_genesis(genesis).assets,
            "--assets differs from those of the existing devnet; use `membership propose asset` or another --dir"
        );
        if !self.stake.is_empty() {
            let existing = genesis.validators.iter().map(|validator| {
                (genesis.implementations[usize::from(validator.implementation)].clone(), validator.stake)
            });
            let requested = qledger_devnet::split_stake(&self.stake, genesis.validators.len())?;
            ensure!(existing.eq(requested), "--stake differs from that of the existing devnet; use another --dir");
        }
        Ok(())
    }

    /// Saves `--executor` and `--set` in every node's configuration, where they also apply to later runs.
    fn apply_overrides(&self, layout: &Layout, genesis: &Genesis) -> Result<()> {
        let mut programs = Vec::new();
        for (name, path) in &self.executor {
            let names = &genesis.implementations;
            ensure!(names.contains(name), "--executor names {name:?}, expected one of {}", names.join(", "));
            programs.push((name.clone(), resolve_program(path, Vec::new())?));
        }
        if let Some(after_ms) = self.auto_swap_after_ms {
            layout.enable_standing_swaps(genesis, after_ms.into())?;
        }
        (0..layout.count_nodes()).try_for_each(|node_index| {
            layout.edit_config(node_index, |config| config.executors.extend(programs.clone()))?;
            self.overrides.iter().try_for_each(|table| layout.merge_config(node_index, table).context("invalid --set"))
        })
    }
}

pub fn run_command(mut arguments: Arguments) -> Result<ExitCode> {
    if let gateway_count @ 1.. = MemberId::from(arguments.gateways) {
        let is_resumed =
            arguments.dir.as_deref().map(Layout::new).transpose()?.is_some_and(|layout| layout.has_network());
        if arguments.network.members.is_none() && !is_resumed {
            arguments.network.members = Some(gateway_count);
            arguments.network.assets = vec![("EUR".into(), 2), ("USD".into(), 2)];
        }
    }
    match &arguments.command {
        None => return run_devnet(&arguments),
        Some(Command::Checkpoint { accounts, custody_keys, path }) => {
            let keys = KeyAssignment { custody_key_count: *custody_keys };
            print_line!("state root {}", prepare_assigned_checkpoint(&std::path::absolute(path)?, *accounts, keys)?);
        }
        Some(Command::Generate { dir, hosts, network }) => {
            let layout = Layout::new(dir)?;
            let validator_count = network.validators.unwrap_or(hosts.len());
            let options = NetworkOptions { validator_count, ..network.build_options() };
            network.apply_overrides(&layout, &generate_network_for_hosts(&layout, &options, hosts)?)?;
            print_line!("Copy {} to every host, and run there:", dir.display());
            for (node_index, host) in hosts.iter().cycle().take(validator_count).enumerate() {
                print_line!("  {host}: qledger node run --config {}/nodes/{node_index}/node.toml", dir.display());
            }
            print_line!("Client commands then reach the network with --devnet {}", dir.display());
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn run_devnet(arguments: &Arguments) -> Result<ExitCode> {
    let interrupts = Interrupts::install_handlers()?;
    let temporary_directory;
    let directory = match &arguments.dir {
        Some(directory) => directory.as_path(),
        None => {
            temporary_directory = tempfile::Builder::new().prefix("qledger-devnet-").tempdir()?;
            temporary_directory.path()
        }
    };
    let mut devnet = prepare_devnet(directory, &arguments.network)?;
    print_progress!(
        "Starting {} nodes; their logs are in {}/nodes/*/node.log",
        devnet.count_nodes(),
        directory.display()
    );
    devnet.start_all()?;
    let mut exit_code = ExitCode::SUCCESS;
    if wait_for_first_block(&mut devnet, &interrupts)? {
        let gateways = (arguments.gateways > 0).then(|| start_gateways(&devnet, arguments.gateways)).transpose()?;
        print_nodes(&devnet.write_manifest()?);
        gateways.iter().for_each(print_gateways);
        if arguments.demo {
            exit_code = run_demo(directory)?;
        } else {
            print_banks(devnet.get_genesis());
            print_first_commands(devnet.get_layout())?;
            supervise_nodes(&mut devnet, &interrupts)?;
        }
    }
    print_progress!("Stopping the nodes");
    devnet.stop_all()?;
    Ok(exit_code)
}

fn prepare_devnet(directory: &Path, settings: &NetworkSettings) -> Result<Devnet> {
    let (layout, launch) = (Layout::new(directory)?, LaunchOptions::new(std::env::current_exe()?));
    let devnet = if layout.has_network() {
        settings.check_against(&layout.load_genesis()?)?;
        print_progress!("Resuming the devnet in {}", directory.display());
        Devnet::open(directory, launch)?
    } else {
        let options = settings.build_options();
        print_progress!("Generating {} accounts and {} validators", options.account_count, options.validator_count);
        Devnet::create(directory, &options, launch)?
    };
    settings.apply_overrides(&layout, devnet.get_genesis())?;
    Ok(devnet)
}

/// Returns false if interrupted.
fn wait_for_first_block(devnet: &mut Devnet, interrupts: &Interrupts) -> Result<bool> {
    let mut next_report = Instant::now() + PROGRESS_INTERVAL;
    while let Some(node_index) = devnet.find_unready_node()? {
        if interrupts.take_pending() {
            return Ok(false);
        }
        if Instant::now() >= next_report {
            next_report += PROGRESS_INTERVAL;
            let directory = devnet.get_layout().get_directory().display();
            print_progress!("Waiting for a block on node {node_index}; see `qledger status --devnet {directory}`");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

fn supervise_nodes(devnet: &mut Devnet, interrupts: &Interrupts) -> Result<()> {
    while !interrupts.take_pending() {
        for (node_index, status) in devnet.reap_exited()? {
            let log_path = devnet.get_layout().get_log_path(node_index);
            print_progress!("Node {node_index} exited ({status}) and is not restarted; see {}", log_path.display());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn print_nodes(manifest: &Manifest) {
    let total_stake = manifest.nodes.iter().map(|node| node.stake).sum();
    print_line!("Blocks are being finalized.\n\nnode  executor   stake  API and web page");
    for (node_index, node) in manifest.nodes.iter().enumerate().take(MAX_LISTED_NODES) {
        let (name, share) = (node.implementation.as_deref().unwrap_or("-"), format_share(node.stake, total_stake));
        print_line!("{node_index:>4}  {name:<8}  {share:>6}  {}", node.api);
    }
    if manifest.nodes.len() > MAX_LISTED_NODES {
        print_line!("and {} more in devnet.json", manifest.nodes.len() - MAX_LISTED_NODES);
    }
}

fn print_banks(genesis: &Genesis) {
    let (banks, funded_count) = (BankLayout::from_genesis(genesis), count_funded_accounts(genesis) as u32);
    for (asset, (code, _)) in (0..).zip(&banks.assets) {
        let [first, last] = [1, banks.member_count].map(|member| banks.get_member_account(funded_count, member, asset));
        let issuer = funded_count + u32::from(asset);
        print_line!(
            "Asset {asset} is {code}. Account {issuer} issues it, and the members hold it in {first} to {last}."
        );
    }
}

fn start_gateways(devnet: &Devnet, gateway_count: u8) -> Result<Gateways> {
    let layout = devnet.get_layout();
    let network = NetworkArguments { devnet: Some(layout.get_directory().into()), ..Default::default() };
    let test_keys = KeyAssignment::parse_network_name(&devnet.get_genesis().network_name).unwrap_or_default();
    let (banks, funded_count) =
        (BankLayout::from_genesis(devnet.get_genesis()), count_funded_accounts(devnet.get_genesis()) as u32);
    ensure!(
        banks.member_count >= gateway_count.into(),
        "--gateways is {gateway_count}, but the devnet has {} members; use another --dir or more --members",
        banks.member_count
    );
    let send_action = |from: AccountId, action: Action| {
        let client = network.build_client(DEMO_TIMEOUT)?;
        let outcome = run_async(async {
            Ok(client.submit_transaction(&client.sign_transaction(from, &test_keys.get_key(from), action).await?).await)
        })?;
        let account = outcome.get_receipt().filter(|_| outcome.is_settled()).and_then(|receipt| receipt.to);
        account.with_context(|| format!("cannot open and fund a bank's account: {outcome:?}"))
    };
    let open_account = |member: MemberId, asset: AssetId, key: PublicKey| {
        let to = send_action(
            banks.get_member_account(funded_count, member, 0),
            Action::OpenMemberAccount { member, asset, key },
        )?;
        let amount =
            BANK_OPENING_BALANCE.saturating_mul(10u64.saturating_pow(banks.assets[usize::from(asset)].1.into()));
        send_action(funded_count + u32::from(asset), Action::Fund { to, amount })
    };
    Gateways::start(layout, &std::env::current_exe()?, gateway_count.into(), open_account)
}

fn print_gateways(gateways: &Gateways) {
    print_line!("\nbank      customer IBAN           gateway                 accounts");
    for bank in gateways.list_banks() {
        let accounts = Vec::from_iter(bank.accounts.iter().map(|(currency, id)| format!("{currency} {id}")));
        print_line!("{}  {}  {}  {}", bank.bic, bank.iban, bank.url, accounts.join(", "));
    }
    print_line!("Their tokens are in gateways.env in the devnet's directory.");
}

fn print_first_commands(layout: &Layout) -> Result<()> {
    let quote_path = |path: &Path| anyhow::Ok(shlex::try_quote(&path.to_string_lossy())?.into_owned());
    let (program, directory) = (quote_path(&std::env::current_exe()?)?, quote_path(layout.get_directory())?);
    print_line!("\nIn another terminal:\n");
    print_line!("  {program} transfer --devnet {directory} --from 0 --to 1 --amount 100");
    print_line!("  {program} balance --devnet {directory} 1");
    print_line!("  {program} status --devnet {directory}");
    print_line!("\nThe accounts' keys are public test keys. Press Ctrl-C to stop.");
    Ok(())
}

fn run_demo(directory: &Path) -> Result<ExitCode> {
    let client =
        NetworkArguments { devnet: Some(directory.into()), ..Default::default() }.build_client(DEMO_TIMEOUT)?;
    print_line!("\nSending 100 from account 0 to account 1");
    let start = Instant::now();
    let outcome = run_async(async {
        let transaction = client
            .sign_transaction(0, &qledger_load::keys::TestKey::new(0), Action::Transfer { to: 1, amount: 100 })
            .await?;
        Ok(client.submit_transaction(&transaction).await)
    })?;
    let TransactionOutcome::Executed(receipt) = outcome else { bail!("the transfer has no receipt: {outcome:?}") };
    print_receipt(&receipt, start.elapsed());
    Ok(convert_to_exit_code(receipt.reason.is_none()))
}
