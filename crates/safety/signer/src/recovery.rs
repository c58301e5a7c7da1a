//! Which statements of its peers let a restarted signer vote again (G8 to G10).

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_quorum::{can_form_quorum, is_at_least_one_third, is_supermajority};
use qledger_types::{Height, Membership, RecoveryStatement, Rejoin, Round, Signed, ValidBlock, ValidatorId};

use crate::{State, Status};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryProof {
    /// At most one per responder.
    pub statements: Vec<Signed<RecoveryStatement>>,
    /// The highest known prevote quorum of the signer's height.
    pub valid: Option<ValidBlock>,
    /// The operator's permission to accept a supermajority instead of all validators.
    pub permit: Option<Signed<Rejoin>>,
}

/// Whether `proof`, if its signatures are valid, moves a signer with `status` to another state. `own` is the signer's
/// id in `membership`, the membership of its height.
pub fn is_recovery_ready(
    status: &Status,
    membership: &Membership,
    own: impl Into<Option<ValidatorId>>,
    proof: &RecoveryProof,
) -> bool {
    let responders = Responders::new(status, membership, own.into(), proof);
    match status.state {
        State::Recovering => responders.can_end_recovery(),
        State::Abstaining => responders.can_end_abstention(),
        State::Active => false,
    }
}

/// G9: whether `proof`, which must be sufficient, ends the recovery of an incomplete record only because of its permit.
pub fn requires_permit(
    status: &Status,
    membership: &Membership,
    own: Option<ValidatorId>,
    proof: &RecoveryProof,
) -> bool {
    let responders = Responders { has_permit: false, ..Responders::new(status, membership, own, proof) };
    !status.has_complete_record && !responders.can_end_recovery()
}

/// F10: whether enough validators have answered in `proof`, but too few of them have their records for the signer to resume.
pub fn requires_manifest(
    status: &Status,
    membership: &Membership,
    own: Option<ValidatorId>,
    proof: &RecoveryProof,
) -> bool {
    let responders = Responders::new(status, membership, own, proof);
    let stake = responders.sum_with_own_stake(responders.select_responders(|_| true));
    status.state == State::Recovering
        && is_supermajority(stake, membership.sum_stake())
        && responders.may_abandon_block()
}

/// The other validators whose statements count.
pub(crate) struct Responders<'a> {
    status: &'a Status,
    membership: &'a Membership,
    own: Option<ValidatorId>,
    statements: BTreeMap<ValidatorId, &'a RecoveryStatement>,
    has_permit: bool,
}

impl<'a> Responders<'a> {
    /// G8: a statement counts once certificates prove its height, round and lock, so a false one excludes only its author.
    pub fn new(
        status: &'a Status,
        membership: &'a Membership,
        own: Option<ValidatorId>,
        proof: &'a RecoveryProof,
    ) -> Self {
        let valid_round = proof.valid.as_ref().map(|valid| valid.certificate.round);
        let lock_round = status.lock.map(|lock| lock.round).max(valid_round);
        let proven_slot = (status.height, status.round.max(lock_round.unwrap_or(0)));
        let by_key: BTreeMap<_, _> = (proof.statements.iter())
            .filter(|statement| statement.nonce == status.nonce)
            .filter(|statement| (statement.height, statement.round) <= proven_slot)
            .filter(|statement| statement.height < status.height || statement.lock_round <= lock_round)
            .map(|statement| (statement.responder, &statement.content))
            .collect();
        let others = membership.list_active().filter(|(id, _)| Some(*id) != own);
        let statements = others.filter_map(|(id, member)| Some((id, *by_key.get(&member.key)?))).collect();
        let has_permit = proof.permit.as_ref().is_some_and(|permit| {
            Some(permit.validator) == own && matches!(status.height.checked_sub(permit.height), Some(0 | 1))
        });
        Self { status, membership, own, statements, has_permit }
    }

    /// The signer's own height if it is the only validator.
    pub fn find_highest_height(&self) -> Height {
        self.statements.values().map(|statement| statement.height).max().unwrap_or(self.status.height)
    }

    /// The highest round in which a responder is locked at the signer's height.
    pub fn find_highest_lock_round(&self) -> Option<Round> {
        let current = self.statements.values().filter(|statement| statement.height == self.status.height);
        current.filter_map(|statement| statement.lock_round).max()
    }

    /// G9: every certificate that an earlier process can have seen has a signature of a responder with a full record.
    pub fn can_end_recovery(&self) -> bool {
        let intact = self.select_responders(|statement| !statement.is_abstaining);
        let total_stake = self.membership.sum_stake();
        let is_unavoidable = if self.status.has_complete_record {
            let others = self.membership.list_active().map(|(id, _)| id).filter(|id| !intact.contains(id));
            !can_form_quorum(self.membership, others)
        } else {
            // The earlier round is unknown too, and a round certificate needs only Q1.
            is_at_least_one_third(self.membership.sum_validator_stakes(intact.iter().copied()), total_stake)
        };
        (is_unavoidable && is_supermajority(self.sum_with_own_stake(intact), total_stake))
            || (self.includes_all_validators(self.select_responders(|_| true)) && !self.may_abandon_block())
    }

    /// F10: whether a quorum of validators without a complete record, absent ones included, may have finalized a block
    /// that no responder knows. Only a manifest abandons that. A new network has no block, once all validators say so.
    pub fn may_abandon_block(&self) -> bool {
        let intact = self.select_responders(|statement| !statement.is_abstaining);
        let others = self.membership.list_active().map(|(id, _)| id).filter(|id| !intact.contains(id));
        let is_new_network = (self.status.incarnation, self.status.height) == (0, 1)
            && self.sum_with_own_stake(self.select_responders(|_| true)) == self.membership.sum_stake();
        !self.status.has_complete_record && !is_new_network && can_form_quorum(self.membership, others)
    }

    /// G10: no validator can still precommit in a round in which the earlier process may have. Those rounds are the
    /// closed ones but the last, which had no prevote quorum when the recovery ended.
    pub fn can_end_abstention(&self) -> bool {
        let last_closed_slot = (self.status.height, self.status.first_open_round.saturating_sub(1));
        let responders = self.select_responders(|statement| (statement.height, statement.round) >= last_closed_slot);
        self.includes_all_validators(responders)
    }

    fn select_responders(&self, predicate: impl Fn(&RecoveryStatement) -> bool) -> BTreeSet<ValidatorId> {
        self.statements.iter().filter(|(_, statement)| predicate(statement)).map(|(id, _)| *id).collect()
    }

    fn sum_with_own_stake(&self, responders: BTreeSet<ValidatorId>) -> u64 {
        self.membership.sum_validator_stakes(responders.into_iter().chain(self.own))
    }

    fn includes_all_validators(&self, responders: BTreeSet<ValidatorId>) -> bool {
        let (stake, total_stake) = (self.sum_with_own_stake(responders), self.membership.sum_stake());
        stake == total_stake || (self.has_permit && is_supermajority(stake, total_stake))
    }
}
