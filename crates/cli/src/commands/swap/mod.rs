//! `qledger swap`.

mod effect;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_devnet::Layout;
use qledger_node::Config;
use qledger_node::admin::{AdminClient, AdminStatus, ProgramReplacement};
use qledger_node::key_file::read_key;
use qledger_quorum::{plan_cross_checks, verify_declaration};
use qledger_schema::ExecutorState;
use qledger_types::{ChainVerifier, Declaration, Hash, ImplementationId, Signable, Signed, ValidatorId};
use serde::{Deserialize, Serialize};

use super::executor::resolve_program;
use crate::files::{read_genesis, read_json, write_json};
use crate::output::{convert_to_exit_code, print_line, print_progress};

const DECLARATION_FILE_VERSION: u32 = 1;
/// A node that is slower than this does not delay the swap of the others.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(group = clap::ArgGroup::new("nodes").required(true).args(["devnet", "config"]))]
#[command(group = clap::ArgGroup::new("selection").multiple(true).args(["from", "validators"]))]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// Swap validators of this devnet, with its operator keys
    #[arg(long, value_name = "DIR", requires = "selection")]
    devnet: Option<PathBuf>,
    /// Swap the running node that has this configuration
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Only validators that now run this implementation
    #[arg(long, value_name = "NAME")]
    from: Option<String>,
    /// Only these validator ids, separated by commas
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    validators: Vec<ValidatorId>,
    /// The new implementation [default: each validator's cross-check; with --program, the same implementation]
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
    /// The executor program to run, such as a patched build. The same implementation needs no declaration
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
    /// An argument of --program; repeatable
    #[arg(long = "program-argument", value_name = "ARGUMENT", requires = "program", allow_hyphen_values = true)]
    program_arguments: Vec<String>,
    /// The operator key, which signs the declaration
    #[arg(long, value_name = "FILE", conflicts_with = "devnet")]
    operator_key: Option<PathBuf>,
    /// A declaration from `qledger swap sign`, instead of the operator key
    #[arg(long, value_name = "FILE", conflicts_with_all = ["devnet", "operator_key", "to"])]
    declaration: Option<PathBuf>,
    /// Show the effect on the quorum rule, and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Sign a declaration offline, for use during a later halt
    Sign(SignArguments),
}

#[derive(clap::Args)]
struct SignArguments {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[arg(long, value_name = "ID")]
    validator: ValidatorId,
    /// The new implementation: a name from genesis, or the id of one that was added later
    #[arg(long, value_name = "NAME")]
    to: String,
    /// Must exceed the sequence number of the validator's last swap
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    sequence: u64,
    #[arg(long, value_name = "FILE")]
    operator_key: PathBuf,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DeclarationFile {
    version: u32,
    chain_id: Hash,
    declaration: Signed<Declaration>,
}

/// A running validator that may be swapped.
struct Node {
    admin: AdminClient,
    operator_key_path: Option<PathBuf>,
    status: AdminStatus,
    validator: ValidatorId,
    implementation: ImplementationId,
}

impl Node {
    /// Returns `None` for an observer.
    fn new(admin: AdminClient, operator_key_path: Option<PathBuf>, status: AdminStatus) -> Option<Self> {
        let (validator, implementation) = status.validator.zip(status.implementation)?;
        Some(Self { admin, operator_key_path, status, validator, implementation })
    }

    /// The best ready cross-check executor, which a swap promotes without an import; else the best candidate.
    fn suggest_target(&self) -> Result<ImplementationId> {
        let mut candidates = plan_cross_checks(&self.status.membership, self.validator).candidates;
        candidates.retain(|candidate| *candidate != self.implementation);
        let is_warm = |candidate: &&ImplementationId| {
            let mut executors = self.status.executors.iter();
            executors.any(|executor| executor.implementation == **candidate && executor.state == ExecutorState::Ready)
        };
        candidates.iter().find(is_warm).or(candidates.first()).copied().context("there is no other implementation")
    }

    fn sign_declaration(&self, implementation: ImplementationId) -> Result<Signed<Declaration>> {
        let path = self.operator_key_path.as_ref().context("--operator-key or --declaration is required")?;
        let recorded = self.status.membership.validators[usize::from(self.validator)].declaration_sequence;
        let pending = self.status.declarations.iter().filter(|declaration| declaration.validator == self.validator);
        let latest = pending.map(|declaration| declaration.sequence).fold(recorded, u64::max);
        let sequence = latest.checked_add(1).context("the declaration sequence is exhausted")?;
        let declaration = Declaration { validator: self.validator, implementation, sequence };
        Ok(declaration.sign(&self.status.chain_id, &read_key(path)?))
    }
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    if let Some(Command::Sign(arguments)) = &arguments.command {
        return sign_offline(arguments).map(|()| ExitCode::SUCCESS);
    }
    let (nodes, unreachable_count) = select_nodes(&arguments)?;
    let status = &nodes[0].status;
    let names = &status.membership.implementations;
    let presigned = arguments.declaration.as_deref().map(|path| read_declaration(path, &nodes[0])).transpose()?;
    let requested = arguments.to.as_deref().map(|name| find_implementation(names, name)).transpose()?;
    let requested = requested.or(presigned.as_ref().map(|declaration| declaration.implementation));
    let program = arguments.program.map(|path| resolve_program(&path, arguments.program_arguments)).transpose()?;

    let (mut suggested, mut targets) = (BTreeMap::new(), BTreeMap::new());
    for node in &nodes {
        let suggestion = node.suggest_target()?;
        let target = requested.unwrap_or(if program.is_some() { node.implementation } else { suggestion });
        if target == node.implementation && program.is_none() {
            let (validator, name) = (node.validator, &names[usize::from(target)]);
            bail!("validator {validator} already runs {name}; name another implementation, or a build with --program");
        }
        suggested.insert(node.validator, suggestion);
        targets.insert(node.validator, target);
    }
    effect::print_effect(status, &targets, &suggested);
    if arguments.dry_run {
        return Ok(ExitCode::SUCCESS);
    }

    // Everything is signed and verified first, so that a wrong key leaves every node unchanged.
    let mut requests = Vec::new();
    for node in &nodes {
        let target = targets[&node.validator];
        let declaration = match &presigned {
            None if target != node.implementation => Some(node.sign_declaration(target)?),
            presigned => presigned.clone(),
        };
        for declaration in declaration.iter() {
            verify_declaration(&node.status.membership, &ChainVerifier(status.chain_id), declaration)?;
        }
        let implementation = names[usize::from(target)].clone();
        requests.push((
            node,
            declaration,
            program.clone().map(|program| ProgramReplacement { implementation, program }),
        ));
    }
    let results: Vec<_> = std::thread::scope(|scope| {
        let spawn = |(node, declaration, program): (&Node, _, _)| {
            let admin = node.admin.clone();
            scope.spawn(move || admin.swap_executor(declaration, program))
        };
        Vec::from_iter(requests.into_iter().map(spawn)).into_iter().flat_map(|thread| thread.join()).collect()
    });
    let errors = results.iter().filter_map(|result| result.as_ref().err());
    let swapped_count = results.len() - errors.inspect(|error| print_progress!("error: {error:#}")).count();
    let selected_count = nodes.len() + unreachable_count;
    print_line!("\nSwapped {swapped_count} of {selected_count} validators. `qledger status` shows their progress.");
    Ok(convert_to_exit_code(swapped_count == selected_count))
}

fn find_implementation(names: &[String], name: &str) -> Result<ImplementationId> {
    let id = (0..).zip(names).find(|(_, candidate)| *candidate == name).map(|(id, _)| id);
    id.with_context(|| format!("implementation {name:?} is unknown, expected one of {}", names.join(", ")))
}

/// Returns at least one node, and the number of selected validators that did not answer.
fn select_nodes(arguments: &Arguments) -> Result<(Vec<Node>, usize)> {
    let mut nodes = match (&arguments.devnet, &arguments.config) {
        (Some(directory), _) => query_devnet(&Layout::open(directory)?),
        (None, config_path) => {
            let config = Config::load(config_path.as_deref().context("--devnet or --config is required")?)?;
            let admin = AdminClient::new(config.data_dir);
            let status = admin.get_status()?;
            vec![Node::new(admin, arguments.operator_key.clone(), status).context("the node is no validator")?]
        }
    };
    let latest = nodes.iter().max_by_key(|node| node.status.height).context("no validator answered; is it running?")?;
    let membership = latest.status.membership.clone();
    let from =
        arguments.from.as_deref().map(|name| find_implementation(&membership.implementations, name)).transpose()?;
    if let Some(id) = arguments.validators.iter().find(|id| membership.get_active(**id).is_none()) {
        bail!("--validators names {id}, which is no active validator");
    }
    let is_selected = |id: ValidatorId, implementation| {
        from.is_none_or(|from| from == implementation)
            && (arguments.validators.is_empty() || arguments.validators.contains(&id))
    };
    let mut unreachable_count = 0;
    for (id, validator) in membership.list_active().filter(|_| arguments.devnet.is_some()) {
        if is_selected(id, validator.implementation) && nodes.iter().all(|node| node.validator != id) {
            print_progress!("error: validator {id} did not answer, and is not swapped");
            unreachable_count += 1;
        }
    }
    nodes.retain(|node| is_selected(node.validator, node.implementation));
    ensure!(!nodes.is_empty(), "no running validator matches --from and --validators");
    Ok((nodes, unreachable_count))
}

fn query_devnet(layout: &Layout) -> Vec<Node> {
    let (sender, receiver) = mpsc::channel();
    for node_index in 0..layout.count_nodes() {
        let (admin, key_path) = (layout.build_admin_client(node_index), layout.get_operator_key_path(node_index));
        let sender = sender.clone();
        std::thread::spawn(move || {
            let node = admin.get_status().ok().and_then(|status| Node::new(admin, Some(key_path), status));
            let _ = sender.send(node);
        });
    }
    drop(sender);
    let deadline = Instant::now() + STATUS_TIMEOUT;
    let answers = std::iter::from_fn(|| receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok());
    answers.flatten().collect()
}

fn read_declaration(path: &Path, node: &Node) -> Result<Signed<Declaration>> {
    let DeclarationFile { version, chain_id, declaration } = read_json(path)?;
    let (name, expected_chain_id) = (path.display(), node.status.chain_id);
    ensure!(version == DECLARATION_FILE_VERSION, "{name} has version {version}, expected {DECLARATION_FILE_VERSION}");
    ensure!(chain_id == expected_chain_id, "{name} is for chain {chain_id}, expected {expected_chain_id}");
    let (actual, expected) = (declaration.validator, node.validator);
    ensure!(actual == expected, "{name} is for validator {actual}, expected {expected}");
    verify_declaration(&node.status.membership, &ChainVerifier(chain_id), &declaration)?;
    Ok(declaration)
}

fn sign_offline(arguments: &SignArguments) -> Result<()> {
    let SignArguments { validator, sequence, ref to, .. } = *arguments;
    let (genesis, key) = (read_genesis(&arguments.genesis)?, read_key(&arguments.operator_key)?);
    // A validator that joined later is not in genesis, so only the node can check its operator key.
    let entry = genesis.validators.get(usize::from(validator));
    let is_operator = entry.is_none_or(|entry| entry.operator_key == key.get_public_key());
    ensure!(is_operator, "{} is not the operator key of validator {validator}", arguments.operator_key.display());
    let implementation =
        find_implementation(&genesis.implementations, to).or_else(|error| to.parse().or(Err(error)))?;
    let chain_id = genesis.compute_chain_id();
    let declaration = Declaration { validator, implementation, sequence }.sign(&chain_id, &key);
    write_json(&arguments.output, &DeclarationFile { version: DECLARATION_FILE_VERSION, chain_id, declaration })?;
    print_line!("Signed: validator {validator} swaps to {to}, with sequence number {sequence}.");
    Ok(())
}
