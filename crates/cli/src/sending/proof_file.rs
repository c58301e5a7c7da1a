//! The files that `qledger verify` reads.

use std::path::Path;

use anyhow::{Context, Result};
use qledger_client::{Client, ExpiryProof, Payment, PaymentProof, ReceiptProof};
use qledger_schema::ReceiptView;

use crate::output_file::OutputFile;

/// An earlier proof may be replaced, because an archive node can serve it again.
pub fn prepare_proof_file(path: &Path) -> Result<OutputFile> {
    OutputFile::prepare_json(path, |_: ProofFile| true)
}

pub async fn save_proof(
    client: &Client,
    receipt: &ReceiptView,
    file: &OutputFile,
    with_transitions: bool,
) -> Result<()> {
    let proof = client.get_receipt_proof(&receipt.id).await?.context("no node serves its proof")?;
    file.write_json(&match PaymentProof::from_receipt_proof(&proof) {
        Some(private) if with_transitions => {
            ProofFile::Payment(PaymentProof { transitions: proof.transitions, ..private })
        }
        Some(private) => ProofFile::Payment(private),
        None => ProofFile::Receipt(proof),
    })
}

/// It always has the membership changes, because no other command can add them.
pub async fn save_absence_proof(client: &Client, payment: &Payment, file: &OutputFile) -> Result<()> {
    file.write_json(&client.get_absence_proof(payment).await?.context("no node serves its proof")?)
}

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(untagged)]
enum ProofFile {
    Payment(PaymentProof),
    /// For a block under rule version 1.
    Receipt(ReceiptProof),
    Absence(ExpiryProof),
}
