//! Swaps all of an operator's validators through any node's API.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_client::Client;
use qledger_node::key_file::open_key;
use qledger_quorum::verify_declaration;
use qledger_types::{ChainVerifier, Declaration, Signable, Signed};

use super::declaration::{build_next_declaration, read_declaration_file};
use super::effect::{Targets, apply_targets, check_quorum_remains, print_effect};
use super::target::{TargetPolicy, select_validators};
use super::{Arguments, find_implementation, report_swaps};
use crate::output::print_progress;

const TIMEOUT: Duration = Duration::from_secs(30);
const RESEND_INTERVAL: Duration = Duration::from_millis(500);

pub async fn swap_through_api(arguments: &Arguments) -> Result<ExitCode> {
    ensure!(arguments.program.is_none(), "--program needs --config, on the validator's machine");
    let (genesis, client) = (arguments.network.load_genesis()?, arguments.network.build_client(TIMEOUT)?);
    let chain_id = genesis.compute_chain_id();
    let key = arguments.operator_key.as_deref().map(open_key).transpose()?;
    let presigned = arguments.declaration.as_deref().map(|path| read_declaration_file(path, chain_id)).transpose()?;
    ensure!(key.is_some() || presigned.is_some(), "--operator-key or --declaration is required");

    // In this order, a swap that is recorded between the two requests is in both answers.
    let (report, recorded) = (client.get_halt_report().await?, client.get_recent_membership().await?);
    presigned.iter().try_for_each(|signed| verify_declaration(&recorded, &ChainVerifier(chain_id), signed))?;
    let pending = report.declarations.iter().map(|declaration| (declaration.validator, declaration.implementation));
    let current = apply_targets(&recorded, &pending.collect());
    let requested =
        arguments.to.as_deref().map(|name| find_implementation(&current.implementations, name)).transpose()?;
    let requested = requested.or(presigned.as_ref().map(|declaration| declaration.implementation));
    let contradicted = &report.contradicted_implementations;
    let policy = TargetPolicy { arguments, genesis: &genesis, recorded: &recorded, contradicted, requested };
    let (mut suggested, mut targets) = (Targets::new(), Targets::new());
    for id in select_validators(arguments, &current)? {
        let member = &current.validators[usize::from(id)];
        if key.as_ref().is_some_and(|key| key.get_public_key() == member.operator_key)
            || presigned.as_ref().is_some_and(|declaration| declaration.validator == id)
        {
            let (suggestion, target) = policy.select_target(id, member.implementation, &[])?;
            suggested.insert(id, suggestion);
            targets.insert(id, target);
        }
    }
    ensure!(!targets.is_empty(), "no validator of this operator matches --from and --validators");
    let unavailable = Vec::from_iter(
        report.votes.missing_operators.iter().filter(|_| report.is_halted).flat_map(|entry| &entry.validators),
    );
    let connected = Vec::from_iter(current.list_active().map(|(id, _)| id).filter(|id| !unavailable.contains(&id)));
    print_effect(&current, &connected, &targets, &suggested);
    check_quorum_remains(&current, &targets, arguments.allow_no_quorum)?;
    if arguments.dry_run {
        return Ok(ExitCode::SUCCESS);
    }

    let declarations = targets.iter().map(|(id, target)| match &key {
        Some(key) => {
            Ok(build_next_declaration(&recorded, &report.declarations, *id, *target)?.try_sign(&chain_id, key)?)
        }
        None => presigned.clone().context("--declaration is required"),
    });
    let unconfirmed = send_until_confirmed(&client, declarations.collect::<Result<_>>()?).await?;
    for declaration in &unconfirmed {
        print_progress!("error: no vote of validator {} showed the swap within {TIMEOUT:?}", declaration.validator);
    }
    report_swaps(targets.len() - unconfirmed.len(), targets.len())
}

/// Returns the declarations that are neither in a vote nor on chain after `TIMEOUT`.
async fn send_until_confirmed(
    client: &Client,
    mut unconfirmed: Vec<Signed<Declaration>>,
) -> Result<Vec<Signed<Declaration>>> {
    let (deadline, mut last_error) = (Instant::now() + TIMEOUT, None);
    while !unconfirmed.is_empty() && Instant::now() < deadline {
        for declaration in &unconfirmed {
            // A node also refuses a declaration that a block has just recorded.
            last_error = client.submit_declaration(declaration).await.err().or(last_error);
        }
        tokio::time::sleep(RESEND_INTERVAL).await;
        let (report, recorded) = (client.get_halt_report().await?, client.get_recent_membership().await?);
        unconfirmed.retain(|declaration| {
            let is_recorded = recorded.get_active(declaration.validator).is_some_and(|member| {
                member.declaration_sequence >= declaration.sequence
                    && member.implementation == declaration.implementation
            });
            !is_recorded && !report.declarations.contains(&declaration.content)
        });
    }
    if let Some(error) = last_error.filter(|_| !unconfirmed.is_empty()) {
        print_progress!("error: {error}");
    }
    Ok(unconfirmed)
}
