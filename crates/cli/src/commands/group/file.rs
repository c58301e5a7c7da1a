//! The file in which a group collects its senders' signatures.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use qledger_client::extend_group;
use qledger_schema::TransactionRequest;
use qledger_types::{Hash, Signature, Transaction, check_group};
use serde::{Deserialize, Serialize};

use crate::files::{check_chain_id, check_version, read_json};
use crate::output::print_line;
use crate::output_file::OutputFile;

/// Version 1 has no `extensions`.
const VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupFile {
    version: u32,
    /// An unsigned leg has the zero signature.
    legs: Vec<TransactionRequest>,
    /// The signatures of the legs after each further [`extend_group`].
    #[serde(default)]
    extensions: Vec<Vec<Signature>>,
}

/// Fails unless the file holds exactly one group of `chain_id`. Returns its legs, then those of each extension.
pub fn read_variants(path: &Path, chain_id: Hash) -> Result<Vec<Vec<Transaction>>> {
    let file: GroupFile = read_json(path)?;
    check_version(path, file.version, file.version.clamp(1, VERSION))?;
    file.legs.iter().try_for_each(|leg| check_chain_id(path, leg.chain_id, chain_id))?;
    let legs: Vec<_> = file.legs.iter().map(TransactionRequest::to_transaction).collect::<Result<_, _>>()?;
    check_group(legs.iter().map(|leg| &leg.body)).with_context(|| format!("{} was altered", path.display()))?;
    let mut bodies = Vec::from_iter(legs.iter().map(|leg| leg.body));
    let mut variants = vec![legs];
    for signatures in file.extensions {
        bodies = extend_group(&bodies).with_context(|| format!("{} has too many extensions", path.display()))?;
        ensure!(
            signatures.len() == bodies.len(),
            "{} was altered: an extension lacks one signature per leg",
            path.display()
        );
        variants
            .push(bodies.iter().zip(signatures).map(|(&body, signature)| Transaction { body, signature }).collect());
    }
    Ok(variants)
}

/// Replaces only a group file whose signatures are all in `variants`.
pub fn write_variants(path: &Path, chain_id: Hash, variants: &[Vec<Transaction>]) -> Result<()> {
    let signatures = Vec::from_iter(variants[0].iter().map(|leg| leg.signature).chain([Signature::ZERO]));
    let is_replaceable = move |file: GroupFile| file.legs.iter().all(|leg| signatures.contains(&leg.signature));
    let legs =
        variants[0].iter().map(|leg| TransactionRequest::from_transaction(chain_id, leg)).collect::<Result<_, _>>()?;
    let extensions = variants[1..].iter().map(|legs| legs.iter().map(|leg| leg.signature).collect()).collect();
    OutputFile::prepare_json(path, is_replaceable)?.write_json(&GroupFile { version: VERSION, legs, extensions })
}

pub fn list_missing_signers(legs: &[Transaction]) -> std::collections::BTreeSet<u32> {
    legs.iter().filter(|leg| leg.signature == Signature::ZERO).map(|leg| leg.body.from.get()).collect()
}

pub fn print_legs(variants: &[Vec<Transaction>]) -> Result<()> {
    let legs = &variants[0];
    for (index, Transaction { body, .. }) in legs.iter().enumerate() {
        let (from, to, amount) = (body.from, body.parse_action()?.get_to().unwrap_or_default(), body.amount);
        print_line!("leg {index}: from {from}, to {to}, amount {amount}, reference {}", body.reference);
    }
    let expiry_height = legs.iter().map(|leg| leg.body.expiry_height.get()).min().unwrap_or(0);
    let extension = if variants.len() > 1 { ", and later only within the payment window" } else { "" };
    print_line!("The group can settle up to height {expiry_height}{extension}");
    if let Some(time_ms) = legs.iter().map(|leg| leg.body.deadline_ms.get()).filter(|time_ms| *time_ms > 0).min() {
        print_line!("Its deadline is {}", jiff::Timestamp::from_millisecond(time_ms.try_into()?)?);
    }
    match list_missing_signers(legs) {
        senders if senders.is_empty() => print_line!("Every leg is signed"),
        senders => print_line!("Accounts that must still sign: {senders:?}"),
    }
    Ok(())
}
