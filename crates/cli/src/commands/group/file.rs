//! The file in which a group collects its senders' signatures.

use std::path::Path;

use anyhow::{Context, Result};
use qledger_schema::TransactionRequest;
use qledger_types::{Hash, Signature, Transaction, check_group};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::files::{check_chain_id, check_version, read_json};
use crate::output::print_line;
use crate::output_file::OutputFile;
use crate::sending::format_time;

/// Versions 1 and 2 hold bodies of earlier rule versions, which can only be looked up.
const VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupFile {
    version: u32,
    /// An unsigned leg has the zero signature.
    legs: Vec<TransactionRequest>,
    /// Only in version 2.
    #[serde(default, skip_serializing, rename = "extensions")]
    _extensions: IgnoredAny,
}

/// Fails unless the file holds exactly one group of `chain_id`.
pub fn read_legs(path: &Path, chain_id: Hash) -> Result<Vec<Transaction>> {
    let file: GroupFile = read_json(path)?;
    check_version(path, file.version, file.version.clamp(1, VERSION))?;
    file.legs.iter().try_for_each(|leg| check_chain_id(path, leg.chain_id, chain_id))?;
    let legs: Vec<_> = file.legs.iter().map(TransactionRequest::to_transaction).collect::<Result<_, _>>()?;
    check_group(legs.iter().map(|leg| &leg.body)).with_context(|| format!("{} was altered", path.display()))?;
    Ok(legs)
}

/// Replaces only a group file whose signatures are all in `legs`.
pub fn write_legs(path: &Path, chain_id: Hash, legs: &[Transaction]) -> Result<()> {
    let signatures = Vec::from_iter(legs.iter().map(|leg| leg.signature).chain([Signature::ZERO]));
    let is_replaceable = move |file: GroupFile| file.legs.iter().all(|leg| signatures.contains(&leg.signature));
    let legs = legs.iter().map(|leg| TransactionRequest::from_transaction(chain_id, leg)).collect::<Result<_, _>>()?;
    OutputFile::prepare_json(path, is_replaceable)?.write_json(&GroupFile {
        version: VERSION,
        legs,
        _extensions: IgnoredAny,
    })
}

pub fn list_missing_signers(legs: &[Transaction]) -> std::collections::BTreeSet<u32> {
    legs.iter().filter(|leg| leg.signature == Signature::ZERO).map(|leg| leg.body.from.get()).collect()
}

pub fn print_legs(legs: &[Transaction]) -> Result<()> {
    for (index, Transaction { body, .. }) in legs.iter().enumerate() {
        let (from, to, amount) = (body.from, body.parse_action()?.get_to().unwrap_or_default(), body.amount);
        print_line!("leg {index}: from {from}, to {to}, amount {amount}, reference {}", body.reference);
    }
    if legs[0].body.parse_action()?.is_net_leg() {
        print_line!("The group settles on net positions");
    }
    if let Some(created_ms) = legs[0].body.get_created_ms() {
        print_line!("The group can settle for one lifetime from its creation time, {}", format_time(created_ms));
    }
    if let Some(time_ms) = legs.iter().map(|leg| leg.body.deadline_ms.get()).filter(|time_ms| *time_ms > 0).min() {
        print_line!("Its deadline is {}", format_time(time_ms));
    }
    match list_missing_signers(legs) {
        senders if senders.is_empty() => print_line!("Every leg is signed"),
        senders => print_line!("Accounts that must still sign: {senders:?}"),
    }
    Ok(())
}
