//! What the key may sign in a slot (U7).

use super::{OpenSlot, SigningGuard, State, ValidBlock};
use crate::crypto::{Hash, label};
use crate::error::Result;
use crate::formats::*;
use crate::verdict::{Denial, Verdict};

impl SigningGuard {
    pub(super) fn approve_proposal(&mut self, proposal: Proposal) -> Verdict {
        self.check_author(proposal.proposer)?;
        let slot = Slot { height: proposal.height, round: proposal.round };
        let conflicts = |early: &Proposal| *early != proposal && early.height >= proposal.height;
        require!(
            Equivocation,
            slot.round != 0 || !self.early_proposal.as_ref().is_some_and(conflicts),
            "G7: another early proposal has height {} or a higher one",
            slot.height
        );
        let message = self.get_domain().build_incarnation_message(label::PROPOSAL, &proposal);
        let next_slot = Slot { height: self.get_height().saturating_add(1), round: 0 };
        if self.get_lock().is_some() && slot == next_slot && self.get_first_open_round(slot.height) == 0 {
            self.early_proposal = Some(proposal);
        } else {
            record_choice(&mut self.open_current_slot(slot)?.block_hash, proposal.block_hash, slot)?;
        }
        Ok(message)
    }

    pub(super) fn approve_prevote(&mut self, vote: &Vote, justification: Option<Certificate>) -> Verdict {
        if let (Choice::Value(value), Some((lock_round, lock_value))) = (vote.choice, self.get_lock())
            && value != lock_value
        {
            let certificate =
                justification.filter(|quorum| quorum.value == value && quorum.round > lock_round).ok_or_else(|| {
                    refusal!(Lock, "G5: the value differs from the lock of round {lock_round}, and has no later quorum")
                })?;
            self.verify_prevote_quorum(&certificate)?;
            self.observe_certificate(&certificate)?;
        }
        self.approve_vote(vote, Phase::Prevote)
    }

    pub(super) fn approve_precommit(&mut self, vote: &Vote, valid: Option<ValidBlock>) -> Verdict {
        let Choice::Value(value) = vote.choice else { return self.approve_vote(vote, Phase::Precommit) };
        let valid = (valid.filter(|valid| valid.certificate.round == vote.round && valid.certificate.value == value))
            .ok_or_else(|| {
            refusal!(Lock, "G6: the precommit has no prevote quorum of round {} for its value", vote.round)
        })?;
        self.verify_valid_block(&valid)?;
        self.observe_certificate(&valid.certificate)?;
        let message = self.approve_vote(vote, Phase::Precommit)?;
        self.record.limits.lock = Some(valid);
        Ok(message)
    }

    pub(super) fn approve_timeout(&self, slot: Slot) -> Verdict {
        let current = self.get_current_slot();
        require!(Slot, slot.height == current.height && slot <= current, "U7: a timeout for {slot:?} in {current:?}");
        let timeout = Timeout { height: slot.height, round: slot.round, validator: self.get_own_id()? };
        Ok(self.get_domain().build_incarnation_message(label::TIMEOUT, &timeout))
    }

    pub(super) fn build_statement_message(&self, nonce: Hash) -> Vec<u8> {
        let statement = RecoveryStatement {
            nonce,
            responder: self.key,
            height: self.get_height(),
            round: self.get_round(),
            lock_round: self.get_lock_round(),
            is_abstaining: self.is_abstaining(),
        };
        self.get_domain().build_incarnation_message(label::RECOVERY, &statement)
    }

    fn approve_vote(&mut self, vote: &Vote, phase: Phase) -> Verdict {
        require!(Request, vote.phase == phase, "U7: the vote is a {:?}, expected a {phase:?}", vote.phase);
        self.check_author(vote.validator)?;
        let slot = Slot { height: vote.height, round: vote.round };
        record_choice(self.open_current_slot(slot)?.get_choice_mut(phase), vote.choice, slot)?;
        Ok(self.get_domain().build_incarnation_message(label::VOTE, vote))
    }

    fn get_current_slot(&self) -> Slot {
        Slot { height: self.get_height(), round: self.get_round() }
    }

    fn get_own_id(&self) -> Result<u16, Denial> {
        let own_id = self.find_own_id(&self.get_membership()?.membership);
        own_id.ok_or_else(|| {
            refusal!(Request, "U7: the key is no active validator's in epoch {}", self.record.membership_epoch)
        })
    }

    fn check_author(&self, author: u16) -> Result<(), Denial> {
        let (own_id, state) = (self.get_own_id()?, self.get_state());
        require!(Request, author == own_id, "U7: the message names validator {author}, expected {own_id}");
        require!(Recovery, state == State::Active, "U7: the guard is {state:?} at height {}", self.get_height());
        Ok(())
    }

    /// Marks `slot` as used, if it is the current one and is not closed.
    fn open_current_slot(&mut self, slot: Slot) -> Result<&mut OpenSlot, Denial> {
        let (current, first_open_round) = (self.get_current_slot(), self.get_first_open_round(slot.height));
        require!(Slot, slot == current, "U7: the message names {slot:?}, expected {current:?}");
        // The first open round saturates, so it alone cannot close the last round.
        let is_closed =
            slot.round < first_open_round || (slot == self.record.limits.used_slot && self.open_slot.is_none());
        require!(Slot, !is_closed, "G4: {slot:?} is closed, the first open round is {first_open_round}");
        if self.record.limits.used_slot != slot {
            self.close_through(slot);
        }
        Ok(self.open_slot.get_or_insert_default())
    }
}

/// G4.
fn record_choice<T: Copy + PartialEq>(recorded: &mut Option<T>, choice: T, slot: Slot) -> Result<(), Denial> {
    require!(Equivocation, *recorded.get_or_insert(choice) == choice, "G4: {slot:?} has another choice of this kind");
    Ok(())
}
