//! Swaps all of an operator's validators through any node's API.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qledger_client::{Client, RawClient};
use qledger_quorum::{VoterModel, verify_declaration};
use qledger_schema::{ExecutorState, HaltReport, NodeState, Status};
use qledger_types::{ChainVerifier, Declaration, ImplementationId, Membership, Signable, Signed, ValidatorId};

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
/// The longest delay of a swap by a listed node that does not answer.
const EXECUTOR_STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const RESEND_INTERVAL: Duration = Duration::from_millis(500);

pub async fn swap_through_api(arguments: &Arguments) -> Result<ExitCode> {
    ensure!(arguments.program.is_none(), "--program needs --config, on the validator's machine");
    let (genesis, client) = (arguments.network.load_genesis()?, arguments.network.build_client(TIMEOUT)?);
    let chain_id = genesis.compute_chain_id();
    let key = arguments.open_operator_key()?;
    let presigned = arguments.declaration.as_deref().map(|path| read_declaration_file(path, chain_id)).transpose()?;
    ensure!(key.is_some() || presigned.is_some(), "--operator-key or --declaration is required");

    let nodes = arguments.network.build_raw_clients()?;
    // Precedes the halt report, which must be recent when the swap is sent.
    let has_default_target = arguments.to.is_none() && presigned.is_none();
    let statuses = if has_default_target { fetch_statuses(&nodes).await } else { Vec::new() };
    // In this order, a swap that is recorded between the two requests is in both answers.
    let mut report = fetch_halt_report(&client, &nodes, has_availability).await?;
    // Without a quorum the read barrier would only delay the swap that restores one.
    let recorded = if report.margin_stake.is_some_and(|stake| stake > 0) {
        fetch_current_membership(&client, &nodes).await?
    } else {
        client.get_recent_membership().await?
    };
    add_confirmed_swaps(&mut report.declarations, &recorded, &arguments.confirmed_swaps);
    presigned.iter().try_for_each(|signed| verify_declaration(&recorded, &ChainVerifier(chain_id), signed))?;
    let states = &report.swap_states;
    let model = VoterModel::new(&recorded, &report.declarations, states);
    let current = model.build_membership();
    let requested =
        arguments.to.as_deref().map(|name| find_implementation(&current.implementations, name)).transpose()?;
    let requested = requested.or(presigned.as_ref().map(|declaration| declaration.implementation));
    let contradicted = &report.contradicted_implementations;
    let policy = TargetPolicy { arguments, genesis: &genesis, recorded: &recorded, contradicted, states, requested };
    let (mut suggested, mut targets) = (Targets::new(), Targets::new());
    for id in select_validators(arguments, &current)? {
        let member = &current.validators[usize::from(id)];
        if key.as_ref().is_some_and(|key| key.get_public_key() == member.operator_key)
            || presigned.as_ref().is_some_and(|declaration| declaration.validator == id)
        {
            let ready = list_ready_executors(&statuses, &current, id);
            let (suggestion, target) = policy.select_target(id, member.implementation, &ready)?;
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
         confirmed. Check each validator's own status.",
        Vec::from_iter(unconfirmed.iter().map(|declaration| declaration.validator)),
        targets.len() - unconfirmed.len()
    );
    Ok(UNKNOWN_OUTCOME_STATUS.into())
}

async fn fetch_statuses(nodes: &[RawClient]) -> Vec<Status> {
    let requests = nodes.iter().map(|node| tokio::time::timeout(EXECUTOR_STATUS_TIMEOUT, node.get_status()));
    futures_util::future::join_all(requests).await.into_iter().flatten().flatten().collect()
}

/// Empty unless a node of `validator` has answered. Statuses are unsigned, so they only order the usable targets.
fn list_ready_executors(statuses: &[Status], membership: &Membership, validator: ValidatorId) -> Vec<ImplementationId> {
    (statuses.iter().filter(|status| status.validator == Some(validator)))
        .flat_map(|status| &status.executors)
        .filter(|executor| executor.state == ExecutorState::Ready)
        .filter_map(|executor| find_implementation(&membership.implementations, &executor.implementation).ok())
        .collect()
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
