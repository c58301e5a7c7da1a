//! A validator that puts any signed transaction into its lane, without the checks of admission.

use std::fs;
use std::path::PathBuf;

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::Transaction;
use zerocopy::FromBytes;

pub(super) struct UncheckedIntake {
    pub directory: PathBuf,
}

impl Interceptor for UncheckedIntake {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let mut effects = replica.step(now, event);
        for entry in fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            let bytes = fs::read(entry.path()).expect("the intake file is readable");
            let transactions = <[Transaction]>::ref_from_bytes(&bytes).expect("the intake file has whole transactions");
            effects.extend(replica.step(now, Event::Intake(transactions.into())));
            fs::remove_file(entry.path()).expect("the intake directory is writable");
        }
        effects
    }
}
