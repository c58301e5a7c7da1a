//! SV4: a validator holds only batches that its current verifiers accept, also after those have changed.

use std::sync::Arc;

use anyhow::{Context, Result};
use qledger_replica::Event;

use super::ReplicaSession;

/// Names the verifiers that have accepted every stored batch, or is empty.
const FILE_NAME: &str = "signature-verifier";
/// At most 46 MB.
const BATCHES_PER_CHECK: usize = 64;

impl ReplicaSession {
    /// Must follow each step of the replica. A vote needs an execution's result, which only a later step receives.
    pub(super) fn follow_verifier_assignment(&mut self) -> Result<()> {
        let membership = self.replica.get_membership();
        if self.assigning_membership.as_ref().is_some_and(|known| Arc::ptr_eq(known, membership)) {
            return Ok(());
        }
        self.assigning_membership = Some(Arc::clone(membership));
        let verifiers =
            self.node.config.signature_verifier.select_verifiers(membership, &self.node.get_validator_key());
        self.node.verification.set_verifiers(verifiers);

        let (path, name) = (self.node.config.data_dir.join(FILE_NAME), verifiers.get_name());
        if std::fs::read_to_string(&path).is_ok_and(|stored| stored == name) {
            return Ok(());
        }
        let (headers, mut rejected) = (self.ledger.list_unfinalized_batches()?, Vec::new());
        tracing::info!(verifiers = name, batch_count = headers.len(), "checking the stored batches' signatures");
        for headers in headers.chunks(BATCHES_PER_CHECK) {
            let batches =
                headers.iter().filter_map(|header| self.ledger.load_batch(&header.compute_hash()).transpose());
            rejected.extend(self.node.verification.find_rejected_batches(&batches.collect::<Result<Vec<_>, _>>()?));
        }
        // A rejected batch stays on the disk, because the verifier may be wrong and a locked block may need the batch.
        qledger_files::write_atomically(&path, if rejected.is_empty() { name.as_bytes() } else { b"" })
            .with_context(|| format!("cannot write {}", path.display()))?;
        if rejected.is_empty() { Ok(()) } else { self.process_event(Event::BatchesLost(rejected)) }
    }
}
