//! Swaps all of an operator's validators through any node's API.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qledger_client::{Client, RawClient};
use qledger_quorum::{VoterModel, verify_declaration};
use qledger_registry::{READINESS_POLL_INTERVAL, READINESS_TIMEOUT};
use qledger_schema::{HaltReport, NodeState};
use qledger_types::{ChainVerifier, Declaration, Membership, PublicKey, Signable, Signed};

use super::availability::Availability;
use super::conflict::check_for_conflict;
use super::declaration::{build_next_declaration, is_recorded, read_declaration_file};
use super::effect::{Targets, check_quorum_remains, print_effect};
use super::target::{TargetPolicy, select_validators};
use super::{Arguments, find_implementation, report_swaps};
use crate::commands::membership::fetch_current_membership;
use crate::halt_report::fetch_halt_report;
use crate::output::{UNKNOWN_OUTCOME_STATUS, print_line, print_progress};

const TIMEOUT: Duration = Duration::from_secs(30);
const RESEND_INTERVAL: Duration = Duration::from_millis(500);

pub async fn swap_through_api(arguments: &Arguments) -> Result<ExitCode> {
    let (genesis, client) = (arguments.network.load_genesis()?, arguments.network.build_client(TIMEOUT)?);
    let chain_id = genesis.compute_chain_id();
    let key = arguments.open_operator_key()?;
    let presigned = arguments
        .declaration
        .as_deref()
        .map(|path| read_declaration_file(path, chain_id, arguments.reversal_target))
        .transpose()?;
    ensure!(key.is_some() || presigned.is_some(), "--operator-key or --declaration is required");

    let nodes = arguments.network.build_raw_clients()?;
    // In this order, a swap that is recorded between the two requests is in both answers.
    let mut report = fetch_halt_report(&client, &nodes, has_availability).await?;
    // Without a quorum the read barrier would only delay the swap that restores one.
    let recorded = if report.margin_stake.is_some_and(|stake| stake > 0) {
        fetch_current_membership(&client, &nodes).await?
    } else {
        fetch_membership_with_operator(&client, arguments.open_operator_key()?.map(|key| key.get_public_key())).await?
    };
    add_confirmed_swaps(&mut report.declarations, &recorded, &arguments.confirmed_swaps);
    presigned.iter().try_for_each(|signed| verify_declaration(&recorded, &ChainVerifier(chain_id), signed))?;
    let states = &report.swap_states;
    let model = VoterModel::new(&recorded, &report.declarations, states);
    let current = model.build_membership();
    let requested =
        arguments.to.as_deref().map(|name| find_implementation(&current.implementations, name)).transpose()?;
    let requested = requested.or(presigned.as_ref().map(|declaration| declaration.implementation));
    let policy = TargetPolicy { arguments, genesis: &genesis, recorded: &recorded, states, requested };
    let (mut suggested, mut targets) = (Targets::new(), Targets::new());
    for id in select_validators(arguments, &current)? {
        let member = &current.validators[usize::from(id)];
        if key.as_ref().is_some_and(|key| key.get_public_key() == member.operator_key)
            || presigned.as_ref().is_some_and(|declaration| declaration.validator == id)
        {
            let (suggestion, target) = policy.select_target(id, member.implementation)?;
            ensure!(
                policy.is_usable(id, target),
                "validator {id} has no program for {} that runs and implements the chain's rule version, so nothing was \
                 swapped. Its log has the cause",
                current.implementations[usize::from(target)]
            );
            suggested.insert(id, suggestion);
            targets.insert(id, target);
        }
    }
    ensure!(!targets.is_empty(), "no validator of this operator matches --from and --validators");
    let availability = Availability::from_report(&report, &current);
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

    let declarations = targets.iter().map(|(id, target)| match &key {
        Some(key) => {
            Ok(build_next_declaration(&recorded, &report.declarations, *id, *target)?.try_sign(&chain_id, key)?)
        }
        None => presigned.clone().context("--declaration is required"),
    });
    let declarations = declarations.collect::<Result<Vec<_>>>()?;
    let sent = Vec::from_iter(declarations.iter().map(|declaration| declaration.content));
    let unconfirmed = send_until_confirmed(&client, &nodes, declarations).await;
    if unconfirmed.is_empty() {
        if let Some(unavailable) = unavailable {
            let fetch_view = async || {
                let report = fetch_halt_report(&client, &nodes, has_availability).await?;
                Ok((client.get_recent_membership().await?, report.declarations, report.swap_states))
            };
            check_for_conflict(&current, &unavailable, &targets, sent, fetch_view).await?;
        }
        return report_swaps(targets.len(), targets.len());
    }
    print_line!(
        "\nOutcome unknown: no listed node confirmed the swap of validators {:?} within {TIMEOUT:?}. {} other swaps are \
         confirmed. A node waits until the target is healthy, so check each validator's own status.",
        Vec::from_iter(unconfirmed.iter().map(|declaration| declaration.validator)),
        targets.len() - unconfirmed.len()
    );
    Ok(UNKNOWN_OUTCOME_STATUS.into())
}

/// Skips a swap whose sequence a recorded or pending one has reached.
fn add_confirmed_swaps(pending: &mut Vec<Declaration>, recorded: &Membership, confirmed: &[Declaration]) {
    for swap in confirmed.iter().filter(|swap| recorded.get_active(swap.validator).is_some()) {
        let next = build_next_declaration(recorded, pending, swap.validator, swap.implementation);
        if next.is_ok_and(|next| next.sequence <= swap.sequence) {
            pending.retain(|other| other.validator != swap.validator);
            pending.push(*swap);
        }
    }
}

fn has_availability(report: &HaltReport) -> bool {
    report.is_halted || report.margin_stake.is_some()
}

/// Returns the declarations that are neither in the halt report of one of `nodes` nor on chain after `TIMEOUT`.
async fn send_until_confirmed(
    client: &Client,
    nodes: &[RawClient],
    mut unconfirmed: Vec<Signed<Declaration>>,
) -> Vec<Signed<Declaration>> {
    let (deadline, mut last_error) = (Instant::now() + TIMEOUT, None);
    let fetch_report = |index: usize| async move {
        tokio::time::sleep(RESEND_INTERVAL / 2).await;
        (index, nodes[index].get_halt().await)
    };
    // The requests outlive an iteration, so that a slow node neither delays the others nor is ignored.
    let mut reports: FuturesUnordered<_> = (0..nodes.len()).map(fetch_report).collect();
    while !unconfirmed.is_empty() && Instant::now() < deadline {
        for declaration in &unconfirmed {
            // A node also refuses a declaration that a block has just recorded.
            last_error = client.submit_declaration(declaration).await.err().or(last_error);
        }
        let resend_time = tokio::time::Instant::now() + RESEND_INTERVAL;
        while let Ok(Some((index, report))) = tokio::time::timeout_at(resend_time, reports.next()).await {
            // SW5: a block that a syncing node lacks may have used the sequence.
            let report = report.ok().filter(|report| report.state != NodeState::Syncing);
            let pending = report.map(|report| report.declarations).unwrap_or_default();
            unconfirmed.retain(|declaration| !pending.contains(&declaration.content));
            if unconfirmed.is_empty() {
                return unconfirmed;
            }
            reports.push(fetch_report(index));
        }
        match client.get_recent_membership().await {
            Ok(recorded) => unconfirmed.retain(|declaration| !is_recorded(&recorded, declaration)),
            Err(error) => last_error = Some(error),
        }
    }
    if let Some(error) = last_error.filter(|_| !unconfirmed.is_empty()) {
        print_progress!("error: {error}");
    }
    unconfirmed
}

/// Without a barrier, the listed nodes may lack the block that has just made `operator_key` an operator's. So a
/// membership without that key is read again for a while.
async fn fetch_membership_with_operator(client: &Client, operator_key: Option<PublicKey>) -> Result<Arc<Membership>> {
    let deadline = tokio::time::Instant::now() + READINESS_TIMEOUT;
    loop {
        let membership = client.get_recent_membership().await?;
        let is_operator = |key| membership.list_active().any(|(_, validator)| validator.operator_key == key);
        if operator_key.is_none_or(is_operator) || tokio::time::Instant::now() >= deadline {
            return Ok(membership);
        }
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
}
