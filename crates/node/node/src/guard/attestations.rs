//! The executors' latest attestations (X18), until a vote needs them.

use std::collections::{BTreeSet, VecDeque};

use parking_lot::Mutex;
use qledger_replica::ExecutorId;
use qledger_signer::Attestation;
use qledger_types::Value;

/// Far above the two results that the replica keeps of each executor.
const MAX_ATTESTATION_COUNT: usize = 512;

/// They belong to the node, because a spare's executor outlives a replica.
#[derive(Default)]
pub struct Attestations(Mutex<VecDeque<(Value, ExecutorId, Attestation)>>);

impl Attestations {
    pub fn insert_attestation(&self, value: Value, executor: ExecutorId, attestation: Attestation) {
        let mut entries = self.0.lock();
        entries.truncate(MAX_ATTESTATION_COUNT - 1);
        entries.push_front((value, executor, attestation));
    }

    /// The newest of each implementation.
    pub fn list_attestations(&self, value: &Value) -> (Vec<ExecutorId>, Vec<Attestation>) {
        let (entries, mut implementations) = (self.0.lock(), BTreeSet::new());
        (entries.iter())
            .filter(|(attested, executor, _)| attested == value && implementations.insert(executor.implementation))
            .map(|(_, executor, attestation)| (*executor, attestation.clone()))
            .unzip()
    }
}
