//! Puts transactions into blocks that no honest node admits, and upgrades a chain of an earlier rule version.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use qledger_devnet::Layout;
use qledger_load::keys::sign_bodies;
use qledger_types::{AccountId, Action, OrderId, PublicKey, Reference, Transaction, TransactionBody};
use zerocopy::IntoBytes;

use super::{Harness, find_binary};
use crate::byzantine::Behavior;

/// The first bytes of the reference of [`build_rejected_body`].
pub const BYZANTINE_REFERENCE_PREFIX: &[u8] = b"faulty";

/// A new order that gets a receipt and enters the window, but changes no account.
pub fn build_rejected_body(from: AccountId, key: PublicKey, created_ms: u64) -> TransactionBody {
    let mut reference = Reference(rand::random());
    reference.0[..BYZANTINE_REFERENCE_PREFIX.len()].copy_from_slice(BYZANTINE_REFERENCE_PREFIX);
    // The random fields make it incompressible.
    let action = Action::Transfer { to: rand::random(), amount: rand::random::<u64>() | 1 << 63 };
    let body = TransactionBody::from_order(OrderId { from, reference, created_ms }, key, action);
    TransactionBody { deadline_ms: rand::random::<u64>().into(), ..body }
}

pub fn run_operator_command(layout: &Layout, arguments: &str) -> Result<()> {
    let directory = layout.get_directory();
    let mut command = Command::new(find_binary("qledger")?);
    command.args(arguments.split(' ')).arg("--devnet").arg(directory).env("XDG_STATE_HOME", directory);
    let output = command.output()?;
    ensure!(output.status.success(), "`qledger {arguments}` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

impl Harness {
    fn get_intake_directory(&self) -> PathBuf {
        self.devnet.get_layout().get_directory().join("intake")
    }

    /// From its next start the node accepts [`Self::inject_transactions`]. It is still checked like an honest one.
    pub fn enable_unchecked_intake(&mut self, node_index: usize) -> Result<()> {
        fs::create_dir_all(self.get_intake_directory())?;
        self.set_behavior(node_index, Some(&Behavior::UncheckedIntake { directory: self.get_intake_directory() }))
    }

    /// The history does not know them, so a receipt is a violation unless it is one of [`build_rejected_body`].
    pub fn inject_transactions(&mut self, transactions: &[Transaction]) -> Result<()> {
        let directory = self.get_intake_directory();
        let (staged_path, path) = (directory.with_extension("staged"), directory.join("transactions"));
        fs::write(&staged_path, transactions.as_bytes())?;
        fs::rename(staged_path, &path)?;
        self.wait_until("the node has read its intake", self.scale_timeout(30), |_| Ok((!path.exists()).then_some(())))
    }

    /// Signs and injects `bodies` unchanged. Each may get one receipt, but no client waits for it.
    pub fn inject_bodies(&mut self, bodies: &[TransactionBody]) -> Result<()> {
        let transactions = sign_bodies(&self.devnet.get_genesis().compute_chain_id(), bodies);
        self.history.lock().injected_transactions.extend(&transactions);
        self.inject_transactions(&transactions)
    }
}
