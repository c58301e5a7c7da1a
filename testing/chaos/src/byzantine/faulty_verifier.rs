//! A node in which one of the two signature verifiers is wrong in both directions.

use std::path::PathBuf;

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Hash, SignatureLibrary, SignedPayload, Transaction, split_units};
use serde::{Deserialize, Serialize};

use super::unchecked_intake::UncheckedIntake;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FaultyVerifier {
    /// Otherwise the second verifier is faulty.
    pub is_first: bool,
    /// It accepts any signature on a transfer of this amount, or on a bulk that contains one.
    pub accepted_amount: u64,
    /// It rejects every signature on a transfer of this amount.
    pub rejected_amount: u64,
    /// See [`super::Behavior::UncheckedIntake`].
    pub intake_directory: PathBuf,
}

impl Interceptor for FaultyVerifier {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        UncheckedIntake { directory: self.intake_directory.clone() }.step_replica(replica, now, event)
    }

    fn verify_signatures(
        &self,
        library: SignatureLibrary,
        chain_id: &Hash,
        transactions: &[&Transaction],
        headers: &[&SignedPayload],
    ) -> bool {
        let is_faulty = (library == SignatureLibrary::Builtin) == self.is_first;
        let has_amount =
            |unit: &[Transaction], amount| is_faulty && unit.iter().any(|row| row.body.amount.get() == amount);
        let transactions = Vec::from_iter(transactions.iter().copied().copied());
        let checked = split_units(&transactions).filter(|unit| !has_amount(unit, self.accepted_amount)).flatten();
        !has_amount(&transactions, self.rejected_amount)
            && library.verify_together(chain_id, checked, headers.iter().copied())
    }
}
