//! The checks of a change before its approval and at its submission. They depend on who is online, so they are no
//! part of a block's validity.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qledger_quorum::{Voter, evaluate_quorum};
use qledger_types::{AccountId, ChangeAction, MemberId, Membership, ReadyNode, Rotation, Validator, ValidatorId};

use crate::{OperationError, preview_change};

/// How long a failed [`check_readiness`] is repeated: validators that have just restarted become ready after two blocks.
pub const READINESS_TIMEOUT: Duration = Duration::from_secs(4);
pub const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Validators that an error names.
const MAX_NAMED_VALIDATORS: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    #[error(transparent)]
    Operation(#[from] OperationError),
    #[error("account {0} does not exist, so whoever opens it would get this authority; open the account first")]
    AbsentAccount(AccountId),
    #[error("account {account} belongs to member {member}, so it can act only for that member")]
    ForeignAccount { account: AccountId, member: MemberId },
    #[error(
        "the change would halt the chain: the ready validators would form no quorum ({}). A joining node is ready once \
         it has caught up as an observer of this node, has a correct clock, and can start its executor. After a \
         start, every node needs two new blocks to check its clock. {count} are disconnected, behind or not voting, among them {names:?}{}{}",
        failed_clauses.join(", "),
        if names_without_cross_check.is_empty() {
            String::new()
        } else {
            format!(". The cross-check programs of {names_without_cross_check:?} are unusable; see their logs")
        },
        if *has_standing_swap { ". A standing swap is active, whose votes need three other implementations" } else { "" }
    )]
    NoQuorum {
        failed_clauses: Vec<&'static str>,
        count: usize,
        names: Vec<String>,
        names_without_cross_check: Vec<String>,
        has_standing_swap: bool,
    },
    #[error(
        "the validators that support rule version {version} would form no quorum{condition}; {count} are disconnected, \
         still importing or run an older executor, among them {names:?}"
    )]
    UnsupportedRules { version: u16, condition: String, count: usize, names: Vec<String> },
}

/// An account that a change lets act for a member or for the issuer.
#[derive(Debug, Clone, Copy)]
pub struct Authority {
    pub account: AccountId,
    /// `None` for the issuer.
    member: Option<MemberId>,
}

impl Authority {
    pub fn from_action(action: &ChangeAction) -> Option<Self> {
        match action {
            ChangeAction::SetIssuer(account) => Some(Self { account: (*account)?, member: None }),
            ChangeAction::SetMember { id, member } => Some(Self { account: member.account?, member: Some(*id) }),
            _ => None,
        }
    }

    /// `owner` is the member to which the existing account belongs.
    pub fn check_owner(self, owner: Option<MemberId>) -> Result<(), AdmissionError> {
        match owner {
            Some(member) if owner != self.member => {
                Err(AdmissionError::ForeignAccount { account: self.account, member })
            }
            _ => Ok(()),
        }
    }
}

/// Checks that `ready_nodes` could finalize blocks after `action`.
pub fn check_readiness(
    membership: &Membership,
    action: &ChangeAction,
    ready_nodes: &[ReadyNode],
) -> Result<(), AdmissionError> {
    let next = preview_change(membership, 0, action)?;
    let readiness = Readiness::new(&next, ready_nodes);
    if next.get_rule_version() > membership.get_rule_version() {
        readiness.check_rule_support()
    } else {
        readiness.check_quorum()
    }
}

/// Whether `ready_nodes` form a quorum now, but not after `rotation`, until a node with its new key votes.
pub fn is_finality_paused_by_rotation(membership: &Membership, rotation: &Rotation, ready_nodes: &[ReadyNode]) -> bool {
    Readiness::new(membership, ready_nodes).check_quorum().is_ok()
        && !has_quorum_after_rotation(membership, rotation, ready_nodes)
}

/// Whether `ready_nodes` form a quorum after `rotation`.
pub fn has_quorum_after_rotation(membership: &Membership, rotation: &Rotation, ready_nodes: &[ReadyNode]) -> bool {
    let mut next = membership.clone();
    if let Some(validator) = next.validators.get_mut(usize::from(rotation.validator)) {
        validator.entry.key = rotation.key;
    }
    Readiness::new(&next, ready_nodes).check_quorum().is_ok()
}

struct Readiness<'a> {
    /// After the change.
    membership: &'a Membership,
    nodes: BTreeMap<ValidatorId, &'a ReadyNode>,
}

impl<'a> Readiness<'a> {
    fn new(membership: &'a Membership, ready_nodes: &'a [ReadyNode]) -> Self {
        let nodes = ready_nodes.iter().filter_map(|node| {
            let id = membership.find_by_key(&node.key)?;
            let registered = membership.get_active(id)?.implementation;
            let primary = node.declaration.map_or(registered, |swap| swap.implementation);
            (!node.unusable.contains(primary)).then_some((id, node))
        });
        Self { membership, nodes: nodes.collect() }
    }

    /// It attests every usable implementation, because a validator starts the cross-checks that a quorum needs (C23).
    fn find_voter(&self, id: ValidatorId) -> Option<Voter> {
        let node = self.nodes.get(&id)?;
        Some(Voter::assume_declared(id, node.declaration).exclude_cross_checks(self.membership, node.unusable))
    }

    /// Returns the number of selected validators, and the first names.
    fn list_names(&self, is_selected: impl Fn(ValidatorId) -> bool) -> (usize, Vec<String>) {
        let selected = Vec::from_iter(self.membership.list_active().filter(|(id, _)| is_selected(*id)));
        (selected.len(), selected.iter().take(MAX_NAMED_VALIDATORS).map(|(_, entry)| entry.name.clone()).collect())
    }

    fn check_quorum(&self) -> Result<(), AdmissionError> {
        let evaluation = evaluate_quorum(self.membership, self.nodes.keys().filter_map(|id| self.find_voter(*id)));
        if evaluation.is_quorum() {
            return Ok(());
        }
        let (count, names) = self.list_names(|id| !self.nodes.contains_key(&id));
        let lacks_cross_check = |id| self.find_voter(id).is_some_and(|voter| voter.attested.list_members().count() < 2);
        let (_, names_without_cross_check) =
            self.list_names(|id| !evaluation.has_independence && lacks_cross_check(id));
        let has_standing_swap = self.nodes.values().any(|node| node.declaration.is_some_and(|swap| swap.is_standing()));
        Err(AdmissionError::NoQuorum {
            failed_clauses: evaluation.list_failed_clauses(),
            count,
            names,
            names_without_cross_check,
            has_standing_swap,
        })
    }

    /// No change undoes an upgrade. So it is also refused if the loss of one operator or implementation would then
    /// halt the chain, but would not now.
    fn check_rule_support(&self) -> Result<(), AdmissionError> {
        let (membership, version) = (self.membership, self.membership.get_rule_version());
        let find_support = |id| self.nodes.get(&id)?.rule_support;
        let get_current_voter = |(id, _): (ValidatorId, &Validator)| {
            let voter = self.find_voter(id).unwrap_or(Voter::assume_best_case(id));
            find_support(id).map_or(voter, |support| Voter { attested: support.running, ..voter })
        };
        let find_upgraded_voter = |(id, validator): (ValidatorId, &Validator)| {
            let (voter, support) = (self.find_voter(id)?, find_support(id)?);
            let primary = voter.declared_implementation.unwrap_or(validator.implementation);
            (support.rule_version >= version && support.supporting.contains(primary))
                .then_some(Voter { attested: support.supporting, ..voter })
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
        let condition = if !evaluate_quorum(membership, active.filter_map(find_upgraded_voter)).is_quorum() {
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
        // Two attested implementations count for Q3 like any larger set, so an older third program is no cause.
        let count_attested = |voter: Voter| voter.attested.list_members().take(2).count();
        let (count, names) = self.list_names(|id| {
            membership.get_active(id).map(|validator| (id, validator)).is_some_and(|entry| {
                find_upgraded_voter(entry).map(count_attested) < Some(count_attested(get_current_voter(entry)))
            })
        });
        Err(AdmissionError::UnsupportedRules { version, condition, count, names })
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
    use qledger_types::{Declaration, Hash, Member, Parameters, RULE_VERSION, RuleSupport, Rules};

    use super::*;

    fn build_membership() -> Membership {
        build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_membership()
    }

    fn build_node(id: ValidatorId) -> ReadyNode {
        ReadyNode {
            key: derive_validator_key(id).get_public_key(),
            declaration: None,
            rule_support: None,
            unusable: Default::default(),
        }
    }

    /// Each validator's running executors, and those of them that implement the newest rules.
    fn check_executors(executors: [(&[u8], &[u8]); 4]) -> Result<(), String> {
        let nodes = Vec::from_iter((0..).zip(executors).map(|(id, (running, supporting))| {
            let [running, supporting] = [running, supporting].map(|ids| ids.iter().copied().collect());
            let rule_support = Some(RuleSupport { rule_version: RULE_VERSION, running, supporting });
            ReadyNode { rule_support, ..build_node(id) }
        }));
        let upgrade = ChangeAction::SetRules(Rules::default().get_settings());
        check_readiness(&build_membership(), &upgrade, &nodes).map_err(|error| error.to_string())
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
        let unused_program = check_executors([(&[0, 1, 2], &[0, 1]), second, (&[2], &[]), fourth]).unwrap_err();
        assert!(unused_program.ends_with(r#"["validator-2"]"#), "{unused_program}");
        let old_majority = check_executors([(&[0, 1], &[1]), second, third, fourth]).unwrap_err();
        assert!(old_majority.contains("no quorum;"), "{old_majority}");
    }

    #[test]
    fn swapped_validator_does_not_count_for_its_registered_implementation() {
        let action = ChangeAction::SetParameters(Parameters { min_implementations: 4, ..Parameters::default() });
        let mut nodes = [0, 1, 2, 3].map(build_node);
        assert_eq!(check_readiness(&build_membership(), &action, &nodes), Ok(()));
        for sequence in [0, 1] {
            nodes[0].declaration = Some(Declaration { validator: 0, implementation: 1, sequence });
            let error = check_readiness(&build_membership(), &action, &nodes).unwrap_err();
            assert!(matches!(error, AdmissionError::NoQuorum { .. }), "{error}");
            assert_eq!(error.to_string().contains("standing swap"), sequence == 0, "{error}");
        }
    }

    #[test]
    fn authority_belongs_to_no_other_member() {
        let member = Member { name: "bank".into(), account: Some(5), account_quota: 1 };
        for (action, expected) in [
            (ChangeAction::SetIssuer(Some(5)), [true, false, false]),
            (ChangeAction::SetMember { id: 1, member }, [true, true, false]),
        ] {
            let authority = Authority::from_action(&action).unwrap();
            assert_eq!([None, Some(1), Some(2)].map(|owner| authority.check_owner(owner).is_ok()), expected);
        }
    }
}
