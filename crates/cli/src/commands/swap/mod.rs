//! `qledger swap`.

mod availability;
mod conflict;
mod declaration;
mod effect;
mod nodes;
mod remote;
mod standing;
mod target;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qledger_node::key_file::open_key;
use qledger_quorum::VoterModel;
use qledger_registry::{READINESS_POLL_INTERVAL, READINESS_TIMEOUT};
use qledger_types::{Declaration, ImplementationId, Signed, SigningKey, ValidatorId};

use self::availability::UnavailableValidators;
use self::conflict::{SwapConflict, check_for_conflict, revert_swaps};
use self::declaration::{SignArguments, read_declaration, sign_offline};
use self::effect::{Targets, check_quorum_remains, print_effect};
use self::nodes::{Node, Selection, select_nodes};
use self::standing::{StandingArguments, print_standing_swap};
use self::target::TargetPolicy;
use crate::connection::{NetworkArguments, run_async};
use crate::output::{UNKNOWN_OUTCOME_STATUS, convert_to_exit_code, print_line, print_progress};

/// How long the command waits for a swapped validator to catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(group = clap::ArgGroup::new("selection").required(true).multiple(true).args(["config", "from", "validators", "declaration"]))]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// Swap the running node that has this configuration, through its local socket [default: through a node's API, or
    /// with --devnet alone through every node's socket]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Only validators that now run this implementation
    #[arg(long, value_name = "NAME")]
    from: Option<String>,
    /// Only these validator ids, separated by commas
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    validators: Vec<ValidatorId>,
    /// The new implementation [default: each validator's cross-check]
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
    /// Withdrawn. It is parsed only so that the error names its replacement.
    #[arg(long, hide = true, value_parser = refuse_program)]
    program: Option<String>,
    /// The operator key, which signs the declaration
    #[arg(long, value_name = "FILE")]
    operator_key: Option<PathBuf>,
    /// A declaration from `qledger swap sign`, instead of the operator key
    #[arg(long, value_name = "FILE", conflicts_with_all = ["operator_key", "to"])]
    declaration: Option<PathBuf>,
    /// Show the effect on the quorum rule, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Swap although the validators that vote would then form no quorum, so that finality halts
    #[arg(long)]
    allow_no_quorum: bool,
    /// Swap to a build that has contradicted a certificate on the validator's node
    #[arg(long)]
    allow_contradicted: bool,
    #[command(flatten)]
    network: NetworkArguments,
    #[arg(skip)]
    opened_key: OnceLock<Arc<dyn SigningKey>>,
    /// The swaps that this command reverts. The node that answers may not have received them yet.
    #[arg(skip)]
    confirmed_swaps: Vec<Declaration>,
    /// The former implementation, while this command reverts its swap.
    #[arg(skip)]
    reversal_target: Option<ImplementationId>,
}

impl Arguments {
    /// Opens `--operator-key` only once, because it may be a pipe.
    fn open_operator_key(&self) -> Result<Option<Arc<dyn SigningKey>>> {
        if let (Some(path), None) = (&self.operator_key, self.opened_key.get()) {
            let _ = self.opened_key.set(open_key(path)?);
        }
        Ok(self.opened_key.get().cloned())
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Sign a declaration offline, for use during a later halt
    Sign(SignArguments),
    /// Sign a standing swap, and print it as a section for the node's configuration
    Standing(StandingArguments),
}

fn refuse_program(_: &str) -> Result<String, &'static str> {
    Err("only the configuration names programs: edit [executors.NAME], and run `qledger node reload --config FILE`")
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    match &arguments.command {
        Some(Command::Sign(arguments)) => return sign_offline(arguments).map(|()| ExitCode::SUCCESS),
        Some(Command::Standing(arguments)) => return print_standing_swap(arguments).map(|()| ExitCode::SUCCESS),
        None => {}
    }
    swap_validators(&arguments).or_else(|error| revert_swaps(arguments, &error.downcast::<SwapConflict>()?))
}

fn swap_validators(arguments: &Arguments) -> Result<ExitCode> {
    let has_signer = arguments.operator_key.is_some() || arguments.declaration.is_some();
    let uses_api = arguments.config.is_none() && (has_signer || arguments.network.devnet.is_none());
    let start_time = Instant::now();
    let may_retry = |error: &UnavailableValidators| {
        let is_swapped = matches!(error, UnavailableValidators::Swapped(_));
        start_time.elapsed() < if is_swapped { CATCH_UP_TIMEOUT } else { READINESS_TIMEOUT }
    };
    loop {
        match if uses_api { run_async(remote::swap_through_api(arguments)) } else { swap_through_sockets(arguments) } {
            Err(error) if error.downcast_ref().is_some_and(may_retry) => std::thread::sleep(READINESS_POLL_INTERVAL),
            outcome => return outcome,
        }
    }
}

fn swap_through_sockets(arguments: &Arguments) -> Result<ExitCode> {
    let Selection { genesis, nodes, unreachable_count, view, availability } = select_nodes(arguments)?;
    let (names, states) = (&view.membership.implementations, &view.swap_states);
    let model = VoterModel::new(&view.membership, &view.declarations, states);
    let presigned = arguments
        .declaration
        .as_deref()
        .map(|path| read_declaration(path, &nodes[0], arguments.reversal_target))
        .transpose()?;
    let requested = arguments.to.as_deref().map(|name| find_implementation(names, name)).transpose()?;
    let requested = requested.or(presigned.as_ref().map(|declaration| declaration.implementation));

    let (mut suggested, mut targets) = (Targets::new(), Targets::new());
    for node in &nodes {
        let policy =
            TargetPolicy { arguments, genesis: &genesis, recorded: &node.status.membership, states, requested };
        let (suggestion, target) = policy.select_target(node.validator, node.implementation)?;
        suggested.insert(node.validator, suggestion);
        targets.insert(node.validator, target);
    }
    let unavailable = if arguments.allow_no_quorum {
        None
    } else {
        availability.check_finality_continues(&model, states, &targets)?
    };
    print_effect(&model, states, &availability, &targets, &suggested);
    check_quorum_remains(&model, &targets, arguments.allow_no_quorum)?;
    if arguments.dry_run {
        return Ok(ExitCode::SUCCESS);
    }

    // Everything is signed and verified first, so that a wrong key leaves every node unchanged.
    let requests = nodes.iter().map(|node| {
        let declaration =
            presigned.clone().map_or_else(|| node.sign_declaration(arguments, targets[&node.validator]), Ok)?;
        Ok((node, declaration))
    });
    let accepted = send_requests(requests.collect::<Result<_>>()?);
    let unconfirmed = Vec::from_iter(accepted.iter().filter(|(_, is_confirmed)| !is_confirmed).map(|(id, _)| id));
    if unconfirmed.is_empty() {
        if let Some(unavailable) = unavailable.filter(|_| accepted.len() == nodes.len()) {
            let fetch_view = async || {
                let status = nodes[0].admin.get_status()?;
                Ok((status.membership.into(), status.declarations, status.swap_states))
            };
            // Each swapped node lists its own swap, so the revert needs no copy.
            run_async(check_for_conflict(&model.build_membership(), &unavailable, &targets, Vec::new(), fetch_view))?;
        }
        return report_swaps(accepted.len(), nodes.len() + unreachable_count);
    }
    print_line!(
        "\nOutcome unknown: the signers of validators {unconfirmed:?} have not stored the swap, their targets are not healthy yet, or their nodes may be \
         behind. Repeat the swap once the node that holds the signer has caught up. {} other swaps are confirmed.",
        accepted.len() - unconfirmed.len()
    );
    Ok(UNKNOWN_OUTCOME_STATUS.into())
}

fn report_swaps(swapped_count: usize, selected_count: usize) -> Result<ExitCode> {
    print_line!("\nSwapped {swapped_count} of {selected_count} validators. `qledger status` shows their progress.");
    Ok(convert_to_exit_code(swapped_count == selected_count))
}

/// Sends concurrently, and returns each validator that accepted, with whether its swap is confirmed.
fn send_requests(requests: Vec<(&Node, Signed<Declaration>)>) -> Vec<(ValidatorId, bool)> {
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(requests.into_iter().map(|(node, declaration)| {
            scope.spawn(move || -> Result<_> {
                node.admin.swap_executor(declaration.clone())?;
                Ok((node.validator, node.wait_for_confirmation(&declaration)))
            })
        }));
        threads.into_iter().flat_map(|thread| thread.join()).collect()
    });
    results.into_iter().flat_map(|result| result.inspect_err(|error| print_progress!("error: {error:#}"))).collect()
}

fn find_implementation(names: &[String], name: &str) -> Result<ImplementationId> {
    let id = (0..).zip(names).find(|(_, candidate)| *candidate == name).map(|(id, _)| id);
    id.with_context(|| format!("implementation {name:?} is unknown, expected one of {}", names.join(", ")))
}
