//! `qledger verify`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use qledger_client::{EvidenceProof, ReceiptProof, derive_membership};
use qledger_quorum::{Voter, evaluate_quorum};
use qledger_schema::ReceiptView;
use qledger_types::{CertifiedHeader, Genesis};

use super::evidence::describe_evidence;
use crate::files::{read_genesis, read_json};
use crate::output::{format_share, format_variant, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// A file from `qledger receipt --output` or `qledger evidence list --output-directory`
    file: PathBuf,
    /// The genesis document, which is all that is trusted
    #[arg(long, value_name = "FILE", env = "QLEDGER_GENESIS")]
    genesis: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let (genesis, name) = (read_genesis(&arguments.genesis)?, arguments.file.display());
    let document: serde_json::Value = read_json(&arguments.file)?;
    if document.get("receipt").is_some() {
        verify_receipt(&genesis, &read_json(&arguments.file)?).with_context(|| format!("{name} is NOT valid"))?;
    } else if document.get("evidence").is_some() {
        let proof: EvidenceProof = read_json(&arguments.file)?;
        let membership = proof.verify(&genesis).with_context(|| format!("{name} is NOT valid"))?;
        print_line!("{}", describe_evidence(&membership, &proof.evidence));
    } else {
        bail!("{name} holds neither a receipt proof nor evidence");
    }
    print_line!("The proof is valid on network {:?}, chain {}", genesis.network_name, genesis.compute_chain_id());
    Ok(ExitCode::SUCCESS)
}

fn verify_receipt(genesis: &Genesis, proof: &ReceiptProof) -> Result<()> {
    print_receipt_fields(&proof.verify(genesis)?);
    let CertifiedHeader { header, certificate } = &proof.certified;
    let membership = derive_membership(genesis, &proof.transitions, header.membership_epoch)?;
    let evaluation = evaluate_quorum(&membership, certificate.list_votes().map(|vote| Voter::from(&vote.content)));
    let format_stake = |stake| format_share(stake, evaluation.total_stake);
    let time = jiff::Timestamp::from_millisecond(header.time_ms.try_into()?)?;
    let (signer_count, share) = (certificate.endorsements.len(), format_stake(evaluation.voted_stake));
    print_line!("The block of {time:.3} is certified by {signer_count} validators with {share} of the stake:");
    for (name, tally) in membership.implementations.iter().zip(&evaluation.implementations) {
        print_line!(
            "  {name:<10} {:>6} of {:>6}",
            format_stake(tally.voted_stake),
            format_stake(tally.registered_stake)
        );
    }
    Ok(())
}

pub fn print_receipt_fields(receipt: &ReceiptView) {
    let ReceiptView { id, height, index, from, amount, .. } = receipt;
    let outcome = receipt.reason.as_ref().map_or("settled".into(), |reason| format!("REJECTED ({reason})"));
    print_line!("{} {outcome} in block {height} at index {index}", format_variant(&receipt.kind));
    print_line!("  id      {id}\n  amount  {amount}\n  from    account {from}");
    receipt.to.iter().for_each(|to| print_line!("  to      account {to}"));
}
