//! What the record may lack: recovery (U8), foreign votes (U9) and the merge with the signer's record (U12).

use std::collections::BTreeMap;

use super::{Limits, RecoveryProof, SigningGuard, State, ValidBlock};
use crate::certificate::find_endorsement;
use crate::crypto::{Hash, SignatureBatch, is_signature_valid, label};
use crate::error::Result;
use crate::formats::*;
use crate::quorum::{is_supermajority, is_third};
use crate::verdict::{Check, Denial, OrRefuse};

/// The responders of U8, with the last statement of each that counts.
struct Responders<'a> {
    membership: &'a Membership,
    statements: BTreeMap<u16, &'a RecoveryStatement>,
    own_stake: u128,
    has_permit: bool,
}

impl Responders<'_> {
    fn sum_stake(&self, is_selected: impl Fn(&RecoveryStatement) -> bool) -> u128 {
        let selected = self.statements.iter().filter(|(_, statement)| is_selected(statement));
        selected.filter_map(|(id, _)| self.membership.get_validator(*id).ok()).map(|v| u128::from(v.entry.stake)).sum()
    }

    /// Returns whether responders with `stake` are everyone (U8, step 4).
    fn is_everyone(&self, stake: u128) -> bool {
        let (stake, total_stake) = (stake + self.own_stake, self.membership.get_total_stake());
        stake == total_stake || (self.has_permit && is_supermajority(stake, total_stake))
    }

    fn could_others_finalize(&self) -> bool {
        self.membership
            .can_form_quorum(|id, _| self.statements.get(&id).is_none_or(|statement| statement.is_abstaining))
    }
}

impl SigningGuard {
    /// U8.
    pub(super) fn apply_recovery_proof(&mut self, proof: RecoveryProof) -> Result<(), Denial> {
        let hashed = self.get_membership()?;
        self.verify_recovery_signatures(&hashed.membership, &proof).or_refuse(Check::Recovery)?;
        if let Some(valid) = &proof.valid {
            self.verify_valid_block(valid)?;
            self.observe_certificate(&valid.certificate)?;
        }

        let (height, lock_round) = (self.get_height(), self.get_lock_round());
        let valid_round = proof.valid.as_ref().map(|valid| valid.certificate.round);
        let responders = self.list_responders(&hashed.membership, &proof, valid_round);
        match self.get_state() {
            State::Active => return Ok(()),
            State::Recovering => self.end_recovery(&responders, valid_round)?,
            State::Abstaining => self.end_abstention(&responders)?,
        }

        let has_later_lock =
            |statement: &&RecoveryStatement| statement.height == height && statement.lock_round > lock_round;
        if responders.statements.values().any(has_later_lock) && self.record.limits.used_slot.height <= height {
            // Such a statement counts only with a valid block of that round or a later one.
            self.record.limits.lock = proof.valid;
        }
        Ok(())
    }

    fn verify_recovery_signatures(&self, membership: &Membership, proof: &RecoveryProof) -> Result<()> {
        let domain = self.get_domain();
        let mut signatures = SignatureBatch::default();
        for Signed { payload, signature } in &proof.statements {
            signatures.add_signature(
                &payload.responder,
                signature,
                domain.build_incarnation_message(label::RECOVERY, payload),
            );
        }
        if let (Some(permit), Some((_, own))) = (&proof.permit, membership.find_active_validator(&self.key)) {
            let message = domain.build_incarnation_message(label::REJOIN, &permit.payload);
            signatures.add_signature(&own.entry.operator_key, &permit.signature, message);
        }
        signatures.verify_all(self.thread_count, "the recovery statements or the permit")
    }

    fn list_responders<'a>(
        &self,
        membership: &'a Membership,
        proof: &'a RecoveryProof,
        valid_round: Option<u32>,
    ) -> Responders<'a> {
        let height = self.get_height();
        let quorum_round = self.get_lock_round().max(valid_round);
        let proven_slot = (height, self.get_round().max(quorum_round.unwrap_or(0)));
        let is_counted = |statement: &&RecoveryStatement| {
            statement.nonce == self.nonce
                && statement.responder != self.key
                && (statement.height, statement.round) <= proven_slot
                && (statement.height < height || statement.lock_round <= quorum_round)
        };
        let mut statements = BTreeMap::new();
        for statement in proof.statements.iter().map(|signed| &signed.payload).filter(is_counted) {
            statements.extend(membership.find_active_validator(&statement.responder).map(|(id, _)| (id, statement)));
        }
        let own = membership.find_active_validator(&self.key);
        let has_permit = proof.permit.as_ref().zip(own).is_some_and(|(Signed { payload: permit, .. }, (own_id, _))| {
            permit.validator == own_id && (permit.height == height || permit.height == height - 1)
        });
        Responders { membership, statements, own_stake: own.map_or(0, |(_, own)| own.entry.stake.into()), has_permit }
    }

    /// U8, step 5.
    fn end_recovery(&mut self, responders: &Responders, valid_round: Option<u32>) -> Result<(), Denial> {
        let (height, is_complete) = (self.get_height(), self.record.limits.is_complete);
        let total_stake = responders.membership.get_total_stake();
        let stake = responders.sum_stake(|_| true);
        let intact_stake = responders.sum_stake(|statement| !statement.is_abstaining);
        let could_others_finalize = responders.could_others_finalize();

        let do_intact_suffice = is_supermajority(intact_stake + responders.own_stake, total_stake)
            && if is_complete { !could_others_finalize } else { is_third(intact_stake, total_stake) };
        let is_network_new = self.record.incarnation == 0 && height == 1 && stake + responders.own_stake == total_stake;
        let do_all_suffice = responders.is_everyone(stake) && (is_complete || !could_others_finalize || is_network_new);
        require!(
            Recovery,
            do_intact_suffice || do_all_suffice,
            "G9: the responders hold {stake} of {total_stake} stake, {intact_stake} of it intact, which does not suffice"
        );

        let highest_height = responders.statements.values().map(|statement| statement.height).max().unwrap_or(height);
        if highest_height == height {
            self.close_through(Slot {
                height,
                round: self.get_round().max(valid_round.unwrap_or(0)).saturating_add(1),
            });
        } else if !is_complete {
            self.close_through(Slot { height: highest_height, round: u32::MAX });
        }
        if !is_complete {
            self.record.limits.abstain_through = self.record.limits.used_slot.height;
            self.skip_through(highest_height.saturating_add(1));
            self.record.limits.is_complete = true;
        }
        self.is_recovering = false;
        Ok(())
    }

    /// U8, step 6.
    fn end_abstention(&mut self, responders: &Responders) -> Result<(), Denial> {
        let height = self.get_height();
        let last_closed = (height, self.get_first_open_round(height).saturating_sub(1));
        let stake = responders.sum_stake(|statement| (statement.height, statement.round) >= last_closed);
        require!(Recovery, responders.is_everyone(stake), "G10: only {stake} stake has reached slot {last_closed:?}");
        self.record.limits.abstain_through = height - 1;
        Ok(())
    }

    pub(super) fn observe_signed_vote(
        &mut self,
        Signed { payload: vote, signature }: &Signed<Vote>,
    ) -> Result<(), Denial> {
        let message = self.get_domain().build_incarnation_message(label::VOTE, vote);
        require!(
            Request,
            is_signature_valid(&self.key, signature, &message),
            "U9: the own key has not signed the vote"
        );
        self.observe_own_vote(vote);
        Ok(())
    }

    /// Applies U9 to a certificate that is verified under the current membership.
    pub(super) fn observe_certificate(&mut self, certificate: &Certificate) -> Result<(), Denial> {
        let own_id = self.find_own_id(&self.get_membership()?.membership);
        if let Some(endorsement) = own_id.and_then(|id| find_endorsement(&certificate.endorsements, id)) {
            self.observe_own_vote(&certificate.build_vote(endorsement));
        }
        Ok(())
    }

    /// U9.
    fn observe_own_vote(&mut self, vote: &Vote) {
        let slot = Slot { height: vote.height, round: vote.round };
        let is_certified =
            vote.round > 0 || (vote.phase == Phase::Precommit && matches!(vote.choice, Choice::Value(_)));
        let Limits { used_slot, skip_first_round_through, .. } = self.record.limits;
        let is_covered = match &mut self.open_slot {
            Some(open_slot) if slot == used_slot => *open_slot.get_choice_mut(vote.phase) == Some(vote.choice),
            _ => slot <= used_slot || (!is_certified && vote.height <= skip_first_round_through),
        };
        if is_covered || !self.is_merged {
            return;
        }
        if is_certified {
            self.close_through(slot);
        } else {
            self.skip_through(vote.height);
        }
        self.record.limits.is_complete = false;
        self.start_recovery();
    }

    /// U12.
    pub fn merge_limits(&mut self, seed: Hash, signer: Limits) -> Result<(), Denial> {
        let later_lock = signer.lock.filter(|ValidBlock { certificate, .. }| {
            certificate.height == self.get_height() && Some(certificate.round) > self.get_lock_round()
        });
        let own_exited_round = self.record.limits.round_certificate.as_ref().map(|certificate| certificate.round);
        let later_round_certificate =
            signer.round_certificate.filter(|certificate| Some(certificate.round) > own_exited_round);
        later_lock.iter().try_for_each(|valid| self.verify_valid_block(valid))?;
        later_round_certificate.iter().try_for_each(|certificate| self.verify_round_exit(certificate))?;

        let own = std::mem::take(&mut self.record.limits);
        self.record.limits = Limits {
            round_certificate: later_round_certificate.or(own.round_certificate),
            lock: later_lock.or(own.lock),
            used_slot: own.used_slot.max(signer.used_slot),
            is_complete: own.is_complete && signer.is_complete,
            abstain_through: own.abstain_through.max(signer.abstain_through),
            skip_first_round_through: own.skip_first_round_through.max(signer.skip_first_round_through),
            record_id: signer.record_id,
        };
        self.seed = seed;
        self.nonce = Hash::default();
        self.start_recovery();
        self.is_merged = true;
        Ok(())
    }
}
