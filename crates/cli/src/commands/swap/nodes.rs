//! Finds the running validators to swap.

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_devnet::Layout;
use qledger_node::Config;
use qledger_node::admin::{AdminClient, AdminStatus};
use qledger_node::key_file::open_key;
use qledger_quorum::{VoterModel, verify_declaration};
use qledger_registry::READINESS_POLL_INTERVAL;
use qledger_schema::NodeState;
use qledger_types::{ChainVerifier, Declaration, Genesis, ImplementationId, Signable, Signed, ValidatorId};

use super::availability::Availability;
use super::declaration::{build_next_declaration, is_recorded};
use super::target::select_validators;
use super::{Arguments, CATCH_UP_TIMEOUT};
use crate::output::print_progress;

/// A node that is slower than this does not delay the swap of the others.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// The time in which a node's signer must sync a declaration.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// A running validator that may be swapped.
pub struct Node {
    pub admin: AdminClient,
    /// Only on a devnet.
    operator_key_path: Option<PathBuf>,
    pub status: AdminStatus,
    pub validator: ValidatorId,
    /// The declared one. During a standing swap, the primary executor is another.
    pub implementation: ImplementationId,
}

impl Node {
    /// Returns `None` for an observer.
    fn new(admin: AdminClient, operator_key_path: Option<PathBuf>, status: AdminStatus) -> Option<Self> {
        let validator = status.validator?;
        let registered = status.membership.get_active(validator)?.implementation;
        let pending = status.declarations.iter().find(|declaration| declaration.validator == validator);
        let implementation = pending.map_or(registered, |declaration| declaration.implementation);
        Some(Self { admin, operator_key_path, status, validator, implementation })
    }

    pub fn sign_declaration(
        &self,
        arguments: &Arguments,
        implementation: ImplementationId,
    ) -> Result<Signed<Declaration>> {
        let key = match &self.operator_key_path {
            Some(path) => open_key(path)?,
            None => arguments.open_operator_key()?.context("--operator-key or --declaration is required")?,
        };
        let declaration =
            build_next_declaration(&self.status.membership, &self.status.declarations, self.validator, implementation)?;
        self.verify_declaration(declaration.try_sign(&self.status.chain_id, &key)?)
    }

    /// Returns whether the node lists `declaration` within `CONFIRMATION_TIMEOUT`, which it does once its signer has it.
    /// A syncing node also lists one whose sequence a later block has used, even at its peers' height.
    pub fn wait_for_confirmation(&self, declaration: &Declaration) -> bool {
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        let is_confirmed = |status: AdminStatus| {
            status.state != NodeState::Syncing
                && (status.declarations.contains(declaration) || is_recorded(&status.membership, declaration))
        };
        while !self.admin.get_status().is_ok_and(is_confirmed) {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(READINESS_POLL_INTERVAL);
        }
        true
    }

    pub fn verify_declaration(&self, declaration: Signed<Declaration>) -> Result<Signed<Declaration>> {
        verify_declaration(&self.status.membership, &ChainVerifier(self.status.chain_id), &declaration)?;
        Ok(declaration)
    }
}

/// A node that is behind does not know the next sequence. After `timeout`, only the confirmation can detect that.
fn wait_for_catch_up(admin: &AdminClient, timeout: Duration) -> Result<AdminStatus> {
    let deadline = Instant::now() + timeout;
    loop {
        let status = admin.get_status()?;
        if status.state != NodeState::Syncing || status.network_height <= status.height || Instant::now() >= deadline {
            return Ok(status);
        }
        std::thread::sleep(READINESS_POLL_INTERVAL);
    }
}

pub struct Selection {
    pub genesis: Genesis,
    /// Not empty.
    pub nodes: Vec<Node>,
    /// The selected validators that did not answer.
    pub unreachable_count: usize,
    /// The status of the highest node, with each answering node's own swap.
    pub view: AdminStatus,
    /// Of the highest node that knows it.
    pub availability: Availability,
}

pub fn select_nodes(arguments: &Arguments) -> Result<Selection> {
    let (mut nodes, genesis) = match &arguments.config {
        Some(config_path) => {
            let config = Config::load(config_path)?;
            let admin = AdminClient::new(config.data_dir.clone());
            let status = wait_for_catch_up(&admin, CATCH_UP_TIMEOUT)?;
            let node = Node::new(admin, None, status).context("the node is no validator. If it has a [signer], that does not answer, or is assigned to another node: swap there")?;
            (vec![node], config.load_genesis()?)
        }
        None => {
            let layout = arguments.network.get_layout()?.context("--devnet or --config is required")?;
            (query_devnet(&layout), layout.load_genesis()?)
        }
    };
    let view = merge_views(&nodes)?;
    let informed = nodes.iter().map(|node| &node.status).filter(|status| status.available_validators.is_some());
    let get_rank = |status: &&AdminStatus| (status.height, status.available_validators.as_ref().map(|ids| ids.len()));
    let availability = Availability::from_status(informed.max_by_key(get_rank).unwrap_or(&view));
    let membership = VoterModel::new(&view.membership, &view.declarations, &view.swap_states).build_membership();
    let selected = select_validators(arguments, &membership)?;
    let mut unreachable_count = 0;
    for &id in selected.iter().filter(|_| arguments.config.is_none()) {
        if nodes.iter().all(|node| node.validator != id) {
            print_progress!("error: validator {id} did not answer, and is not swapped");
            unreachable_count += 1;
        }
    }
    nodes.retain(|node| selected.contains(&node.validator));
    ensure!(!nodes.is_empty(), "no running validator matches --from and --validators");
    Ok(Selection { genesis, nodes, unreachable_count, view, availability })
}

/// A node knows its own swap before the others do.
fn merge_views(nodes: &[Node]) -> Result<AdminStatus> {
    let latest = nodes.iter().max_by_key(|node| node.status.height).context("no validator answered; is it running?")?;
    let mut status = latest.status.clone();
    for node in nodes {
        status.swap_states.retain(|state| state.validator != node.validator);
        status.swap_states.extend(node.status.swap_states.iter().filter(|state| state.validator == node.validator));
        status.declarations.retain(|declaration| declaration.validator != node.validator);
        status
            .declarations
            .extend(node.status.declarations.iter().filter(|declaration| declaration.validator == node.validator));
    }
    Ok(status)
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
