//! `qledger verify`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use qledger_client::{
    ChainState, ClientError, EvidenceProof, ExpiryProof, PaymentProof, ProofError, ReceiptProof, StateLocation,
    derive_membership,
};
use qledger_quorum::{Voter, evaluate_quorum};
use qledger_schema::{PaymentView, ReceiptView};
use qledger_types::{CertifiedHeader, Genesis, Membership, MembershipTransition};

use super::evidence::describe_evidence;
use crate::connection::NetworkArguments;
use crate::files::read_json;
use crate::output::{format_share, print_line};
use crate::payment_text::print_public_view;
use crate::sending::format_time;
use crate::trust::confirm_header;

const CERTIFICATE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// A file from `--receipt`, `qledger receipt --output` or `qledger evidence list --output-directory`
    file: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let (network, name) = (&arguments.network, arguments.file.display());
    let genesis = network.load_genesis()?;
    let document: serde_json::Value = read_json(&arguments.file)?;
    let result = if document.get("balances_digest").is_some() {
        verify_payment(network, &genesis, &read_json(&arguments.file)?)
    } else if document.get("receipt").is_some() {
        verify_receipt(network, &genesis, &read_json(&arguments.file)?)
    } else if document.get("absence").is_some() {
        verify_expiry(network, &genesis, &read_json(&arguments.file)?)
    } else if document.get("evidence").is_some() {
        verify_evidence(network, &genesis, &read_json(&arguments.file)?)
    } else {
        bail!("{name} holds neither a receipt proof nor evidence, nor a proof of absence");
    };
    result.with_context(|| format!("{name} is NOT validated"))?;
    print_line!("The proof is valid on network {:?}, chain {}", genesis.network_name, genesis.compute_chain_id());
    Ok(ExitCode::SUCCESS)
}

/// Confirms a proof's last header, to which `transitions` lead.
fn confirm_proof(
    network: &NetworkArguments,
    genesis: &Genesis,
    transitions: &[MembershipTransition],
    certified: &CertifiedHeader,
) -> Result<String> {
    let confirmation = confirm_header(network, genesis, certified, |trusted| {
        // A later transition does not vouch for `certified`: no hash chain links them.
        let headers = transitions.iter().map(|transition| &transition.certified.header);
        let mut headers = headers.filter(|header| header.height < certified.header.height).chain([&certified.header]);
        headers.any(|header| (header.height, header.compute_hash()) == (trusted.height, trusted.block_hash))
    })?;
    if !confirmation.is_online {
        // A trusted header may be older than a restart that this machine knows of. It needs no usable state, though.
        match ChainState::open(genesis, &StateLocation::User) {
            Ok(state) => state.check_kept(certified)?,
            Err(error @ ClientError::Discarded { .. }) => return Err(error.into()),
            Err(_) => {}
        }
    }
    Ok(confirmation.text)
}

/// Like [`confirm_proof`], for the result in the certificate. A block's hash commits neither to its own result nor to
/// its voters, so that block's trusted header confirms the result only together with the true membership.
fn confirm_result(
    network: &NetworkArguments,
    genesis: &Genesis,
    transitions: &[MembershipTransition],
    certified: &CertifiedHeader,
) -> Result<String> {
    let header = &certified.header;
    let names_voters = || {
        find_membership(genesis, transitions, header.membership_epoch)
            .is_ok_and(|membership| membership.compute_hash() == header.next_membership_hash)
    };
    if network.trusted_header.is_some_and(|trusted| trusted.height == header.height) && !names_voters() {
        return confirm_header(network, genesis, certified, |_| false).map(|confirmation| confirmation.text).context(
            "the header does not name the proof's signers: the proof is forged, or its block changed the membership",
        );
    }
    confirm_proof(network, genesis, transitions, certified)
}

/// A node's confirmation has stored the memberships that a proof leaves out.
fn find_membership(genesis: &Genesis, transitions: &[MembershipTransition], epoch: u64) -> Result<Arc<Membership>> {
    derive_membership(genesis, transitions, epoch).or_else(|_| {
        ChainState::open(genesis, &StateLocation::User)?
            .get_epoch_membership(epoch)
            .context("give --node URL, or ask for a proof from `qledger receipt --with-transitions`")
    })
}

fn verify_evidence(network: &NetworkArguments, genesis: &Genesis, proof: &EvidenceProof) -> Result<()> {
    let membership = proof.verify(genesis)?;
    // A forged transition could attribute any key to the accused validator.
    if let Some(last) = proof.transitions.iter().max_by_key(|transition| transition.certified.header.membership_epoch) {
        confirm_proof(network, genesis, &proof.transitions, &last.certified)?;
    }
    print_line!("{}", describe_evidence(&membership, &proof.evidence));
    Ok(())
}

fn verify_receipt(network: &NetworkArguments, genesis: &Genesis, proof: &ReceiptProof) -> Result<()> {
    let receipt = proof.verify(genesis)?;
    let trusted_header = confirm_result(network, genesis, &proof.transitions, &proof.certified)?;
    let membership = derive_membership(genesis, &proof.transitions, proof.certified.header.membership_epoch)?;
    print_verified(&receipt, &proof.certified, &membership, &trusted_header)
}

fn verify_payment(network: &NetworkArguments, genesis: &Genesis, proof: &PaymentProof) -> Result<()> {
    let (certified, epoch) = (proof.get_certified(), proof.header.membership_epoch);
    let trusted_header = confirm_result(network, genesis, &proof.transitions, &certified);
    let membership = find_membership(genesis, &proof.transitions, epoch)?;
    let receipt = proof.verify(genesis.compute_chain_id(), &membership)?;
    print_verified(&receipt, &certified, &membership, &trusted_header?)
}

fn verify_expiry(network: &NetworkArguments, genesis: &Genesis, proof: &ExpiryProof) -> Result<()> {
    let result = proof.verify(genesis, None);
    if result == Err(ProofError::NeedsMembership) {
        let client = network.build_client(CERTIFICATE_TIMEOUT).context(ProofError::NeedsMembership)?;
        let latest = crate::connection::run_async(async { Ok(client.get_recent_membership().await?) })?;
        proof.verify(genesis, Some(&latest))?;
    } else {
        result?;
    }
    let trusted_header = confirm_result(network, genesis, &proof.transitions, &proof.certified)?;
    let membership = derive_membership(genesis, &proof.transitions, proof.certified.header.membership_epoch)?;
    let (from, reference, time) = (proof.from, proof.reference, format_time(proof.created_ms));
    print_line!("order expired in block {}", proof.certified.header.height);
    print_line!(
        "  The order of account {from} with reference {reference}, created at {time}, was never paid, and never will be."
    );
    print_line!("  This says nothing about an order with another creation time.");
    print_certificate(&proof.certified, &membership, &trusted_header)
}

fn print_verified(
    receipt: &ReceiptView,
    certified: &CertifiedHeader,
    membership: &Membership,
    trusted_header: &str,
) -> Result<()> {
    print_public_view(&PaymentView::new(receipt, None));
    print_certificate(certified, membership, trusted_header)
}

fn print_certificate(certified: &CertifiedHeader, membership: &Membership, trusted_header: &str) -> Result<()> {
    let CertifiedHeader { header, certificate } = certified;
    let evaluation = evaluate_quorum(membership, certificate.list_votes().map(|vote| Voter::from(&vote.content)));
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
    print_line!("Trusted header: {trusted_header}");
    Ok(())
}
