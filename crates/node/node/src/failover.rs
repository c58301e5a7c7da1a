//! A node with a remote signer is the validator while that signer is assigned to it, and an observer otherwise (G15).

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use qledger_quorum::VoterModel;
use qledger_replica::ReplicaStatus;
use qledger_types::{Height, ImplementationId, SigningKey, ValidatorId};

use crate::node::Node;
use crate::program_check::check_rule_version;
use crate::signer::{HEARTBEAT_INTERVAL, NodeReport, PrimaryProgram, RemoteSigner, SignerState};

/// A spare that is at most this many blocks behind fetches them while its executor starts.
const MAX_SPARE_LAG: Height = 16;
/// The time for which an assignment waits for the spare to pass its checks.
const READINESS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct FailoverState {
    /// The assignment number that the mesh and the replica were last given. `Some(None)` as an observer.
    applied_number: Mutex<Option<Option<u64>>>,
    /// Since when this node's sessions would be a quorum with the validator's vote.
    quorum_start_time: Mutex<Option<Instant>>,
}

/// Learns the node's role from a first heartbeat, and then follows the signer on a thread.
pub fn start_heartbeats(node: &Arc<Node>) -> Result<()> {
    let Some(signer) = &node.remote_signer else { return Ok(()) };
    // The thread logs a failure.
    drop(signer.send_heartbeat(NodeReport::default()));
    apply_role(node, signer)?;
    let weak_node = Arc::downgrade(node);
    std::thread::Builder::new().name("signer-key".into()).spawn(move || send_heartbeats(&weak_node))?;
    Ok(())
}

fn send_heartbeats(weak_node: &Weak<Node>) {
    let mut last_reason = None;
    while let Some(node) = weak_node.upgrade()
        && let Some(signer) = &node.remote_signer
    {
        let reason = signer.send_heartbeat(build_report(&node)).err().map(|error| format!("{error:#}"));
        if reason.is_some() && reason != last_reason {
            tracing::warn!(?signer, reason, "cannot connect to the signer");
        }
        last_reason = reason;
        update_quorum_time(&node, signer);
        apply_role(&node, signer).unwrap_or_else(|error| node.report_failure(&error));
        drop(node);
        std::thread::sleep(HEARTBEAT_INTERVAL);
    }
}

fn apply_role(node: &Node, signer: &Arc<RemoteSigner>) -> Result<()> {
    let (mut applied_number, number) = (node.failover.applied_number.lock(), signer.get_assignment_number());
    if applied_number.replace(number) == Some(number) {
        return Ok(());
    }
    let key: Arc<dyn SigningKey> = if number.is_some() { signer.clone() } else { signer.client_key.clone() };
    tracing::info!(key = %key.get_public_key(), is_assigned = number.is_some(), "using the key of the node's role");
    if number.is_none() {
        signer.close_consensus_socket();
    }
    node.network.set_key(key.clone(), number.unwrap_or(0))?;
    node.key.send_if_modified(|current| std::mem::replace(current, key).get_public_key() != current.get_public_key());
    Ok(())
}

fn build_report(node: &Node) -> NodeReport {
    let Some(status) = node.get_status() else { return NodeReport::default() };
    NodeReport {
        reaches_quorum: status.validator.is_some_and(|validator| reaches_quorum(node, &status, validator)),
        program: status.implementation.map(|implementation| describe_program(node, &status, implementation)),
    }
}

/// Sessions count even if their peers do not list this node as an observer.
fn reaches_quorum(node: &Node, status: &ReplicaStatus, validator: ValidatorId) -> bool {
    let peer_ids = node.network.get_peers().into_iter().filter_map(|peer| status.membership.find_by_key(&peer.key));
    let model = VoterModel::new(&status.membership, &status.declarations, &status.swap_states);
    model.assume_usable_programs().can_form_quorum(&peer_ids.chain([validator]).collect())
}

fn describe_program(node: &Node, status: &ReplicaStatus, id: ImplementationId) -> PrimaryProgram {
    let (builds, name) = (node.programs.get_builds(), &status.membership.implementations[usize::from(id)]);
    let hash = builds.list_configured().contains_key(name).then(|| builds.get_build(name).hash);
    PrimaryProgram { implementation: name.clone(), hash }
}

/// `None` unless the signer is assigned to another node. Otherwise, whether this node could vote instead (G16).
pub fn check_spare(node: &Node) -> Option<Result<()>> {
    let signer = node.remote_signer.as_ref()?;
    signer.get_spare_state().map(|state| check_readiness(node, signer, &state))
}

fn check_readiness(node: &Node, signer: &RemoteSigner, state: &SignerState) -> Result<()> {
    ensure!(signer.is_connected(), "its signer does not answer");
    let status = node.require_status()?;
    let (height, expected_height) =
        (status.finalized_height, status.network_height.max(state.height.saturating_sub(1)));
    ensure!(
        height + MAX_SPARE_LAG >= expected_height,
        "it is at height {height}, expected about {expected_height}. Validators must list its client key in network.observers_file"
    );
    let membership = &status.membership;
    let registered = membership.find_by_key(&signer.get_public_key()).and_then(|id| membership.get_active(id));
    let registered = registered.context("signer.validator_key is no validator's key")?.implementation;
    let expected = state.assignment.program.as_ref();
    let is_expected = |name: &String| expected.is_some_and(|program| program.implementation == *name);
    let id = membership.implementations.iter().position(is_expected).map_or(registered, |id| id as ImplementationId);
    let own = describe_program(node, &status, id);
    let name = &own.implementation;
    let version = status.program_versions.get(&id).copied().flatten().with_context(|| {
        let required = membership.get_rule_version();
        format!("its program of {name} has not started, or lacks rule version {required}; see `qledger node check`")
    })?;
    check_rule_version(version, membership.get_rule_version()).with_context(|| format!("its {name} is outdated"))?;
    let describe_hash = |program: &PrimaryProgram| program.hash.map_or("built in".into(), |hash| hash.to_string());
    let expected = expected.unwrap_or(&own);
    ensure!(
        own == *expected,
        "its program of {name} is {}, but the assigned node's is {}. Name the same program in [executors], and run `qledger node reload`",
        describe_hash(&own),
        describe_hash(expected)
    );
    status.spare_error.map_or(Ok(()), Err)?;
    node.get_spare_problem().map_or(Ok(()), |problem| Err(anyhow::Error::msg(problem)))
}

fn update_quorum_time(node: &Node, signer: &RemoteSigner) {
    let has_quorum = node.get_status().is_some_and(|status| {
        status.membership.find_by_key(&signer.get_public_key()).is_some_and(|id| reaches_quorum(node, &status, id))
    });
    let mut start_time = node.failover.quorum_start_time.lock();
    *start_time = has_quorum.then(|| start_time.unwrap_or_else(Instant::now));
}

/// A primary that reaches no quorum counts as silent only while this spare reaches one. So a mesh outage moves no
/// signer, also if the spare is the first to reconnect.
fn is_primary_silent(node: &Node, state: &SignerState, min_silence_ms: u64) -> bool {
    let quorum_ms = node.failover.quorum_start_time.lock().map_or(0, |time| time.elapsed().as_millis() as u64);
    state.silence_ms.max(state.isolation_ms.min(quorum_ms)) >= min_silence_ms
}

/// Assigns the signer to this node, and returns false if it was assigned already or its primary is not silent. Blocks.
pub fn assign_signer(node: &Node, min_silence_ms: Option<u64>, skips_checks: bool) -> Result<bool> {
    let signer = node.remote_signer.as_ref().context("the node's configuration has no [signer]")?;
    let deadline = Instant::now() + READINESS_TIMEOUT;
    let state = loop {
        signer.send_heartbeat(build_report(node)).context("cannot connect to the signer")?;
        let is_due = |state: &_| min_silence_ms.is_none_or(|time_ms| is_primary_silent(node, state, time_ms));
        let Some(state) = signer.get_spare_state().filter(is_due) else { return Ok(false) };
        match check_readiness(node, signer, &state) {
            Err(_) if skips_checks => break state,
            Err(_) if Instant::now() < deadline => std::thread::sleep(HEARTBEAT_INTERVAL),
            readiness => break readiness.map(|()| state).context("the spare is not ready, so nothing changed")?,
        }
    };
    signer.request_assignment(&state).context("the signer did not confirm the assignment")?;
    apply_role(node, signer).map(|()| true)
}
