//! `qledger evidence`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use qledger_client::EvidenceProof;
use qledger_types::{Evidence, Membership};

use crate::connection::{NetworkArguments, run_async};
use crate::output::print_line;
use crate::output_file::OutputFile;

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List and verify the proofs of double proposals and double votes that a node holds
    List {
        /// Save each proof there, for `qledger verify`
        #[arg(long, value_name = "DIR")]
        output_directory: Option<PathBuf>,
        #[command(flatten)]
        network: NetworkArguments,
    },
}

/// `evidence` must have been verified against `membership`.
pub fn describe_evidence(membership: &Membership, evidence: &Evidence) -> String {
    let (offender, (height, round)) = (evidence.get_offender(), evidence.get_slot());
    let validator = &membership.validators[usize::from(offender)];
    format!(
        "validator {offender} ({}, operated by {}) signed two conflicting {} for height {height}, round {round}",
        validator.name,
        validator.operator,
        get_message_kind(evidence)
    )
}

fn get_message_kind(evidence: &Evidence) -> &'static str {
    match evidence {
        Evidence::DoubleProposal { .. } => "proposals",
        Evidence::DoubleVote { .. } => "votes",
    }
}

pub fn run_command(Command::List { output_directory, network }: Command) -> Result<ExitCode> {
    let client = network.build_client(TIMEOUT)?;
    let (membership, proofs) = run_async(async { Ok(client.list_evidence().await?) })?;
    for (proof, recorded_height) in &proofs {
        let state = recorded_height.map_or("not recorded yet".into(), |height| format!("recorded in block {height}"));
        print_line!("{}; {state}", describe_evidence(&membership, &proof.evidence));
        if let Some(directory) = &output_directory {
            std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
            let (offender, (height, round)) = (proof.evidence.get_offender(), proof.evidence.get_slot());
            let kind = get_message_kind(&proof.evidence);
            let path = directory.join(format!("validator-{offender}-{kind}-{height}-{round}.json"));
            let chain_id = proof.chain_id;
            OutputFile::prepare_json(&path, move |existing: EvidenceProof| existing.chain_id == chain_id)?
                .write_json(proof)?;
        }
    }
    print_line!("{} verified proofs of equivocation", proofs.len());
    Ok(ExitCode::SUCCESS)
}
