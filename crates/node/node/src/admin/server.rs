//! The node's end of the admin socket.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use qledger_api::{NodeHandle, assess_node};
use qledger_quorum::VoterModel;
use qledger_registry::{AdmissionError, Authority, check_operation_keys, check_unstaged_action};
use qledger_replica::{Event, ExecutorState, ExecutorStatus, Replica, VotingError};
use qledger_types::{ChangeAction, Declaration, Operation, RestartNotice, Signed, StagedAction};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::export::export_dispute;
use super::later_blocks::describe_later_block;
use super::{
    ADMIN_VERSION, AdminReply, AdminRequest, AdminStatus, Envelope, MAX_ADMIN_MESSAGE_BYTES, SOCKET_NAME,
    use_socket_path,
};
use crate::inbox::Input;
use crate::node::Node;
use crate::program_check::check_program;

const MAX_CONNECTIONS: usize = 16;
const IO_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it removes the socket.
pub struct AdminServer {
    node: Arc<Node>,
    listener: UnixListener,
    owner_id: u32,
}

impl AdminServer {
    pub fn bind(node: Arc<Node>) -> Result<Self> {
        let data_dir = &node.config.data_dir;
        let (listener, owner_id) = use_socket_path(data_dir, |path| {
            // This process holds the data directory's lock, so an existing socket is stale.
            let _ = fs::remove_file(path);
            let listener = UnixListener::bind(path)?;
            fs::set_permissions(path, Permissions::from_mode(0o600))?;
            Ok((listener, fs::metadata(path)?.uid()))
        })
        .with_context(|| format!("cannot create the admin socket in {}", data_dir.display()))?;
        Ok(Self { node, listener, owner_id })
    }

    pub async fn serve_connections(&self) -> Result<std::convert::Infallible> {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        loop {
            let permit = permits.clone().acquire_owned().await?;
            let Ok((stream, _)) = self.listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            };
            // The mode is set only after `bind`, so the credentials are checked too.
            if stream.peer_cred().is_ok_and(|peer| [self.owner_id, 0].contains(&peer.uid())) {
                let node = self.node.clone();
                tokio::spawn(async move {
                    if let Err(error) = serve_connection(&node, stream).await {
                        tracing::debug!(%error, "cannot send an admin reply");
                    }
                    drop(permit);
                });
            }
        }
    }
}

impl Drop for AdminServer {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.node.config.data_dir.join(SOCKET_NAME));
    }
}

async fn serve_connection(node: &Arc<Node>, mut stream: UnixStream) -> Result<()> {
    let reply = async { answer_request(node, read_request(&mut stream).await?).await }.await;
    let reply = reply.unwrap_or_else(|error| AdminReply::Refused(format!("{error:#}")));
    Ok(timeout(IO_TIMEOUT, stream.write_all(&serde_json::to_vec(&reply)?)).await??)
}

async fn read_request(stream: &mut UnixStream) -> Result<AdminRequest> {
    let mut bytes = Vec::new();
    timeout(IO_TIMEOUT, stream.take(MAX_ADMIN_MESSAGE_BYTES).read_to_end(&mut bytes)).await??;
    let Envelope { version, request } = serde_json::from_slice(&bytes).context("malformed admin request")?;
    ensure!(version == ADMIN_VERSION, "admin protocol version is {version}, expected {ADMIN_VERSION}");
    Ok(request)
}

async fn answer_request(node: &Arc<Node>, request: AdminRequest) -> Result<AdminReply> {
    match request {
        AdminRequest::GetStatus => return Ok(AdminReply::Status(build_status(node)?.into())),
        AdminRequest::ExportDispute { output_directory } => {
            let node = node.clone();
            let export = spawn_blocking(move || export_dispute(&node, &output_directory)).await??;
            return Ok(AdminReply::Dispute(export.into()));
        }
        AdminRequest::ReloadPrograms => {
            let shared_node = node.clone();
            let replaced = spawn_blocking(move || crate::programs::reload_programs(&shared_node)).await??;
            // Waits until the replica has adopted them. One that starts later does so by itself.
            let _ = submit_events(node, |_| Ok(Vec::new())).await;
            return Ok(AdminReply::Reloaded(replaced));
        }
        AdminRequest::Swap { declaration } => swap_executor(node, declaration).await?,
        AdminRequest::SubmitOperation(operation) => {
            check_operation_keys(&operation)?;
            if let Operation::Change(approved) = &operation {
                let (node, action) = (node.clone(), approved.change.action.clone());
                spawn_blocking(move || check_change(&node, &action)).await??;
            }
            StagedAction::from_operation(&operation).iter().try_for_each(|action| check_staging(node, action))?;
            submit_events(node, |replica| {
                replica.check_operation(&operation).map(|()| vec![Event::SubmitOperation(operation)])
            })
            .await?;
            tracing::info!("accepted an operation from the operator");
        }
        AdminRequest::ApplyRestart(approved) => {
            if !crate::restart::submit_notice(node, RestartNotice { approved: *approved, proof: None }).await? {
                return Ok(AdminReply::Unchanged);
            }
        }
        AdminRequest::AssignSigner { min_silence_ms, skips_checks } => {
            let node = node.clone();
            if !spawn_blocking(move || crate::failover::assign_signer(&node, min_silence_ms, skips_checks)).await?? {
                return Ok(AdminReply::Unchanged);
            }
        }
        AdminRequest::Rejoin(rejoin) => {
            let copy = rejoin.clone();
            submit_events(node, move |replica| replica.check_rejoin(&copy).map(|()| Vec::new())).await?;
            let tip = node.get_ledger().context("the node is replacing its state")?.get_head().tip.clone();
            if let Some(description) = describe_later_block(node, &tip).await {
                return Ok(AdminReply::Behind(description));
            }
            submit_events(node, |replica| replica.check_rejoin(&rejoin).map(|()| vec![Event::Rejoin(rejoin)])).await?;
            tracing::info!("accepted a rejoin from the operator");
        }
    }
    Ok(AdminReply::Accepted)
}

/// The account may have changed since the approvals, and they may have been given offline.
fn check_change(node: &Node, action: &ChangeAction) -> Result<()> {
    if let Some(authority) = Authority::from_action(action) {
        let ledger = node.get_ledger().context("the node is replacing its state")?;
        let (read, _) = ledger.read_account(authority.account, false)?;
        authority.check_owner(read.account.ok_or(AdmissionError::AbsentAccount(authority.account))?.get_member())?;
    }
    Ok(())
}

fn check_staging(node: &Node, action: &StagedAction) -> Result<()> {
    let (status, ledger) = (node.require_status()?, node.get_ledger().context("the node is replacing its state")?);
    let mut voters = assess_node(&status, node.get_status_age(), &ledger.get_head().tip).available_validators;
    Ok(check_unstaged_action(&status.membership, action, |next, validator| {
        voters.remove(&validator);
        VoterModel::new(next, &status.declarations, &status.swap_states).evaluate_lasting_quorum(&voters).is_quorum()
    })?)
}

/// Runs `build_events` on the replica thread, and returns once the effects of its events have run.
async fn submit_events(
    node: &Node,
    build_events: impl FnOnce(&Replica) -> Result<Vec<Event>, String> + Send + 'static,
) -> Result<()> {
    let (reply, receiver) = oneshot::channel();
    node.inbox.send_control(Input::Call(Box::new(|session| {
        let outcome = match build_events(&session.replica) {
            Ok(events) => Ok(events.into_iter().try_for_each(|event| session.process_event(event))?),
            Err(reason) => Err(anyhow!(reason)),
        };
        session.publish_status();
        let _ = reply.send(outcome);
        Ok(())
    })));
    receiver.await.context("no replica is running: the node is syncing or stopping")?
}

async fn swap_executor(node: &Arc<Node>, declaration: Signed<Declaration>) -> Result<()> {
    let (status, implementation) = (node.require_status()?, declaration.implementation);
    let name = status.membership.implementations.get(usize::from(implementation)).cloned();
    let name = name.with_context(|| format!("implementation {implementation} is not registered"))?;
    let is_ready =
        |executor: &ExecutorStatus| executor.implementation == implementation && executor.state == ExecutorState::Ready;
    if !status.executors.iter().any(is_ready) {
        let (program, chain_id, checked_name) =
            (node.programs.get_builds().get_build(&name).program, node.chain_id, name.clone());
        let check = spawn_blocking(move || check_program(&program, &chain_id, &status.membership, &checked_name));
        let rule_version = Some(check.await?.with_context(|| format!("the node cannot run {name}"))?);
        submit_events(node, move |_| Ok(vec![Event::ProgramChecked { implementation, rule_version }])).await?;
    }
    submit_events(node, move |replica| {
        replica.check_declaration(&declaration)?;
        if replica.is_program_unusable(implementation) {
            return Err(format!(
                "the node cannot run {name}: it keeps failing as a cross-check. Its log has the cause"
            ));
        }
        Ok(vec![Event::Swap(declaration)])
    })
    .await?;
    tracing::info!("accepted a swap from the operator");
    Ok(())
}

fn build_status(node: &Node) -> Result<AdminStatus> {
    let status = Arc::unwrap_or_clone(node.require_status()?);
    let assessment =
        node.get_ledger().map(|ledger| assess_node(&status, node.get_status_age(), &ledger.get_head().tip));
    Ok(AdminStatus {
        chain_id: node.chain_id,
        key: node.get_public_key(),
        state: status.state,
        height: status.finalized_height,
        network_height: status.network_height,
        round: status.round,
        membership: Arc::unwrap_or_clone(status.membership),
        has_consensus_version_2: status.has_consensus_version_2,
        validator: status.validator,
        implementation: status.implementation,
        is_abstaining: status.is_abstaining,
        is_signer_active: !status.is_abstaining
            && !matches!(
                status.voting_error,
                Some(
                    VotingError::SignerUnavailable
                        | VotingError::Recovering
                        | VotingError::SignerAhead
                        | VotingError::ArchiveUnchecked
                        | VotingError::PeerAhead
                )
            ),
        requires_manifest: status.requires_manifest,
        executors: status.executors,
        programs: node.programs.get_builds().list_configured(),
        connected_validators: status.connected_validators,
        contradicted_implementations: status.contradicted_implementations,
        declarations: status.declarations,
        swap_states: status.swap_states,
        silent_validators: status.silent_validators,
        is_halted: assessment.as_ref().is_some_and(|assessment| assessment.is_halted),
        available_validators: assessment.and_then(|assessment| assessment.get_available_validators().cloned()),
        staged: status.staged,
        backlog_count: status.backlog_count,
        current_votes: status.current_votes,
    })
}
