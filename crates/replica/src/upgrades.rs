//! Who can execute the newest rules, and whether a change may activate them.

use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::{Voter, evaluate_quorum};
use qledger_types::{ChangeAction, Membership, Message, Operation, PublicKey, RuleSupport, Validator, ValidatorId};

use crate::context::Context;
use crate::outbox::Outbox;

/// Validators that an error names.
const MAX_NAMED_VALIDATORS: usize = 8;

#[derive(Default)]
pub struct Upgrades {
    /// The latest announcement of this node and of each connected peer.
    announcements: BTreeMap<PublicKey, RuleSupport>,
}

impl Upgrades {
    pub fn announce_support(&mut self, context: &Context, outbox: &mut Outbox, support: RuleSupport) {
        if self.announcements.insert(context.public_key, support) != Some(support) {
            self.build_message(context).into_iter().for_each(|message| outbox.broadcast_message(message));
        }
    }

    /// `None` once the chain runs the rules that this node would announce.
    pub fn build_message(&self, context: &Context) -> Option<Message> {
        let support = self.announcements.get(&context.public_key)?;
        (support.rule_version > context.get_membership().get_rule_version()).then_some(Message::RuleSupport(*support))
    }

    pub fn record_support(&mut self, peer: PublicKey, support: RuleSupport) {
        self.announcements.insert(peer, support);
    }

    pub fn forget_peer(&mut self, peer: &PublicKey) {
        self.announcements.remove(peer);
    }

    /// Refuses newer rules if the loss of one operator or implementation would then halt the chain, but would not now.
    pub fn check_operation(&self, membership: &Membership, operation: &Operation) -> Result<(), String> {
        let Operation::Change(approved) = operation else { return Ok(()) };
        match approved.change.action {
            ChangeAction::SetRules(settings) if settings.version > membership.get_rule_version() => {
                self.check_support(membership, settings.version)
            }
            _ => Ok(()),
        }
    }

    fn check_support(&self, membership: &Membership, version: u16) -> Result<(), String> {
        let get_current_voter = |(id, validator): (ValidatorId, &Validator)| {
            let best = Voter::assume_best_case(id);
            self.announcements.get(&validator.key).map_or(best, |support| Voter { attested: support.running, ..best })
        };
        let find_upgraded_voter = |(id, validator): (ValidatorId, &Validator)| {
            let support = self.announcements.get(&validator.key)?;
            (support.rule_version >= version && support.supporting.contains(validator.implementation))
                .then(|| Voter { attested: support.supporting, ..Voter::assume_best_case(id) })
        };
        let loses_quorum = |is_absent: &dyn Fn(&Validator) -> bool| {
            let present = membership.list_active().filter(|(_, validator)| !is_absent(validator));
            evaluate_quorum(membership, present.clone().map(get_current_voter)).is_quorum()
                && !evaluate_quorum(membership, present.filter_map(find_upgraded_voter)).is_quorum()
        };
        let active = membership.list_active();
        let operators: BTreeMap<_, _> =
            active.clone().map(|(_, entry)| (entry.operator_key, &entry.operator)).collect();
        let implementations: BTreeSet<_> = active.clone().map(|(_, entry)| entry.implementation).collect();
        let shortfall = if !evaluate_quorum(membership, active.clone().filter_map(find_upgraded_voter)).is_quorum() {
            String::new()
        } else if let Some((_, name)) =
            operators.iter().find(|(key, _)| loses_quorum(&|entry| entry.operator_key == **key))
        {
            format!(" without operator {name:?}")
        } else if let Some(id) = implementations.iter().find(|id| loses_quorum(&|entry| entry.implementation == **id)) {
            format!(" without implementation {id}")
        } else {
            return Ok(());
        };
        let is_incomplete = |key| {
            let support = self.announcements.get(key);
            support.is_none_or(|support| support.rule_version < version || support.supporting != support.running)
        };
        let names: Vec<_> =
            active.filter(|(_, entry)| is_incomplete(&entry.key)).map(|(_, entry)| &entry.name).collect();
        Err(format!(
            "the validators that support rule version {version} would form no quorum{shortfall}; {} are disconnected, \
             still importing or run an older executor, among them {:?}",
            names.len(),
            Vec::from_iter(names.iter().take(MAX_NAMED_VALIDATORS))
        ))
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::Hash;
    use qledger_types::testing::{DEFAULT_STAKES, build_genesis};

    use super::*;

    /// Each validator's running executors, and those of them that implement version 2.
    fn check_executors(executors: [(&[u8], &[u8]); 4]) -> Result<(), String> {
        let (membership, mut upgrades) =
            (build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_membership(), Upgrades::default());
        for (validator, (running, supporting)) in membership.validators.iter().zip(executors) {
            let [running, supporting] = [running, supporting].map(|ids| ids.iter().copied().collect());
            upgrades.record_support(validator.key, RuleSupport { rule_version: 2, running, supporting });
        }
        upgrades.check_support(&membership, 2)
    }

    #[test]
    fn activation_must_keep_every_quorum_that_exists_now() {
        let [majority, second, third, fourth]: [(&[u8], &[u8]); 4] =
            [(&[0, 1], &[0, 1]), (&[1], &[1]), (&[2], &[2]), (&[3], &[3])];
        assert_eq!(check_executors([majority, second, third, fourth]), Ok(()));
        assert_eq!(check_executors([(&[0], &[0]), second, third, fourth]), Ok(()));

        let old_minority = check_executors([majority, second, third, (&[3], &[])]).unwrap_err();
        assert!(old_minority.contains("without operator") && old_minority.contains("validator-3"), "{old_minority}");
        let old_cross_check = check_executors([(&[0, 1], &[0]), second, third, fourth]).unwrap_err();
        assert!(old_cross_check.contains("validator-0"), "{old_cross_check}");
        let old_majority = check_executors([(&[0, 1], &[1]), second, third, fourth]).unwrap_err();
        assert!(old_majority.contains("no quorum;"), "{old_majority}");
    }
}
