//! Checks a change against the running network. The node that receives it repeats these checks.

use std::cmp::max_by_key;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qledger_client::{ClientError, RawClient};
use qledger_registry::{
    AdmissionError, Authority, READINESS_POLL_INTERVAL, READINESS_TIMEOUT, check_readiness, has_quorum_after_rotation,
    is_finality_paused_by_rotation,
};
use qledger_types::{Change, ChangeAction, Membership, ReadyNode, Rotation};

use super::{STATUS_TIMEOUT, TIMEOUT, fetch_membership};
use crate::connection::{NetworkArguments, run_async};
use crate::output::print_progress;

const NO_ANSWER: &str = "cannot check the change against the network; --offline leaves the check to `submit`";

/// Checks the account that `action` names, with a verified read.
pub fn check_account(network: &NetworkArguments, action: &ChangeAction) -> Result<()> {
    let Some(authority) = Authority::from_action(action) else { return Ok(()) };
    let client = network.build_client(TIMEOUT)?;
    run_async(async {
        match client.get_account(authority.account).await {
            Err(ClientError::NoAccount { id, .. }) => Err(AdmissionError::AbsentAccount(id).into()),
            account => Ok(authority.check_owner(account?.member)?),
        }
    })
}

pub fn check_before_approval(network: &NetworkArguments, change: &Change) -> Result<()> {
    let (_, membership) = fetch_membership(network).context(NO_ANSWER)?;
    if change.sequence <= membership.change_count {
        print_progress!("warning: change {} is already recorded, so this approval has no effect", change.sequence);
        return Ok(());
    }
    check_account(network, &change.action)?;
    let deadline = Instant::now() + READINESS_TIMEOUT;
    loop {
        match run_async(check_ready_nodes(network, &membership, &change.action)) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(READINESS_POLL_INTERVAL),
            outcome => return outcome,
        }
    }
}

/// One node's confirmation suffices, because a joining node is connected only to those that list it as an observer.
async fn check_ready_nodes(network: &NetworkArguments, membership: &Membership, action: &ChangeAction) -> Result<()> {
    let options = network.build_connection_options()?;
    let fetch_view = async |url: String| RawClient::new(&url, &options)?.get_readiness().await;
    let mut views: FuturesUnordered<_> = network.list_urls()?.into_iter().map(fetch_view).collect();
    let (mut refusal, mut failure) = (None, None);
    while let Some(view) = views.next().await {
        match view.map(|view| check_readiness(membership, action, &view.ready_nodes)) {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => refusal = Some(error.into()),
            Err(error) => failure = Some(anyhow::Error::new(error).context(NO_ANSWER)),
        }
    }
    Err(refusal.or(failure).context(NO_ANSWER)?)
}

/// The longest list of ready nodes that a listed node has, because one that has just started sees too few.
pub async fn fetch_ready_nodes(network: &NetworkArguments, membership: &Membership) -> Result<Vec<ReadyNode>> {
    let options = network.build_connection_options()?;
    let fetch_view = async |url: String| RawClient::new(&url, &options)?.get_readiness().await;
    let views: FuturesUnordered<_> = network.list_urls()?.into_iter().map(fetch_view).collect();
    let (mut views, mut ready_nodes) = (pin!(views.take_until(tokio::time::sleep(STATUS_TIMEOUT))), Vec::new());
    while ready_nodes.len() < membership.list_active().count()
        && let Some(view) = views.next().await
    {
        if let Ok(view) = view {
            ready_nodes = max_by_key(ready_nodes, view.ready_nodes, Vec::len);
        }
    }
    Ok(ready_nodes)
}

/// It refuses nothing, because a stolen key must be replaced whatever that costs.
pub fn print_rotation_pause(membership: &Membership, rotation: &Rotation, ready_nodes: &[ReadyNode]) {
    if is_finality_paused_by_rotation(membership, rotation, ready_nodes) {
        print_progress!(
            "warning: the other ready validators form no quorum, so finality pauses from this rotation until validator {} \
             restarts with the new key. A new signer directory also needs `qledger node \
             rejoin` while another validator is down. To avoid the pause, first run a node with that key as an observer \
             of the node that gets the rotation",
            rotation.validator
        );
    } else if !has_quorum_after_rotation(membership, rotation, ready_nodes) {
        print_progress!(
            "warning: no queried node reaches a quorum of ready validators, so it is unknown whether finality will wait \
             for validator {} to restart with the new key",
            rotation.validator
        );
    }
}
