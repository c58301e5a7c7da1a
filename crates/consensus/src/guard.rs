//! The only module that signs proposals and votes (C16).

use qledger_types::{
    Choice, Declaration, Hash, Height, Lock, Phase, Proposal, Round, SecretKey, Signable, Signed, SigningRecord,
    ValidBlock, Vote,
};

/// A signed message, and the record that must be durable before the message leaves the node.
#[must_use]
pub struct Guarded<T> {
    pub signed: Signed<T>,
    /// `None` if the durable record already covers the message.
    pub record: Option<Box<SigningRecord>>,
}

/// What this process has signed in the record's slot.
#[derive(Default)]
struct SlotContents {
    proposal: Option<Hash>,
    prevote: Option<Choice>,
    precommit: Option<Choice>,
}

/// The record names only the latest slot, not what was signed in it. So the guard signs in that slot only if this
/// process opened it, and a restart always moves on to a later round.
pub struct SigningGuard {
    chain_id: Hash,
    key: SecretKey,
    record: SigningRecord,
    open_slot: Option<SlotContents>,
}

impl SigningGuard {
    pub fn new(chain_id: Hash, key: SecretKey, record: SigningRecord) -> Self {
        Self { chain_id, key, record, open_slot: None }
    }

    pub fn get_record(&self) -> &SigningRecord {
        &self.record
    }

    pub fn get_lock(&self, height: Height) -> Option<Lock> {
        self.record.lock.filter(|_| self.record.height == height)
    }

    pub fn can_sign(&self, height: Height, round: Round) -> bool {
        let (slot, latest) = ((height, round), (self.record.height, self.record.round));
        slot > latest || (slot == latest && self.open_slot.is_some())
    }

    /// Returns the slot's contents, and whether the record changed. Panics unless [`Self::can_sign`].
    fn enter_slot(&mut self, height: Height, round: Round) -> (&mut SlotContents, bool) {
        assert!(self.can_sign(height, round), "refusing to sign at height {height}, round {round}");
        let is_new = (height, round) > (self.record.height, self.record.round);
        if is_new {
            self.move_record(height, round);
        }
        (self.open_slot.get_or_insert_default(), is_new)
    }

    fn move_record(&mut self, height: Height, round: Round) {
        if height != self.record.height {
            (self.record.lock, self.record.valid) = (None, None);
        }
        (self.record.height, self.record.round, self.open_slot) = (height, round, None);
    }

    /// Panics rather than equivocate.
    pub fn sign_proposal(&mut self, proposal: Proposal) -> Guarded<Proposal> {
        let (slot, has_changed) = self.enter_slot(proposal.height, proposal.round);
        assert_eq!(*slot.proposal.get_or_insert(proposal.block_hash), proposal.block_hash, "double proposal");
        self.sign_message(proposal, has_changed)
    }

    /// A precommit for a value locks it, and stores `valid`, its prevote quorum. Panics rather than equivocate.
    pub fn sign_vote(&mut self, vote: Vote, valid: Option<&ValidBlock>) -> Guarded<Vote> {
        let (slot, mut has_changed) = self.enter_slot(vote.height, vote.round);
        let signed_choice = match vote.phase {
            Phase::Prevote => &mut slot.prevote,
            Phase::Precommit => &mut slot.precommit,
        };
        assert_eq!(*signed_choice.get_or_insert(vote.choice), vote.choice, "double vote");
        if let (Phase::Precommit, Choice::Value(value)) = (vote.phase, vote.choice) {
            let lock = Some(Lock { round: vote.round, value });
            if self.record.lock != lock {
                assert_eq!(valid.map(|valid| Lock::from(&valid.certificate)), lock, "precommit without a quorum");
                (self.record.lock, self.record.valid, has_changed) = (lock, valid.cloned(), true);
            }
        }
        self.sign_message(vote, has_changed)
    }

    fn sign_message<T: Signable>(&self, message: T, has_changed: bool) -> Guarded<T> {
        let record = has_changed.then(|| Box::new(self.record.clone()));
        Guarded { signed: message.sign(&self.chain_id, &self.key), record }
    }

    /// Returns the record to persist.
    #[must_use]
    pub fn set_declaration(&mut self, declaration: Signed<Declaration>) -> Box<SigningRecord> {
        self.record.declaration = Some(declaration);
        Box::new(self.record.clone())
    }

    /// C19: marks the heights at which this key may have signed without a record. Returns the record to persist.
    #[must_use]
    pub fn extend_abstention(&mut self, height: Height) -> Box<SigningRecord> {
        self.record.abstain_through = self.record.abstain_through.max(height);
        Box::new(self.record.clone())
    }

    /// C18, C20: closes every round of `height` up to `closed_round`, and locks on `valid` if it is the higher lock.
    /// Returns the record to persist.
    #[must_use]
    pub fn resume_after(
        &mut self,
        height: Height,
        closed_round: Round,
        valid: Option<&ValidBlock>,
    ) -> Box<SigningRecord> {
        assert!(
            self.record.height <= height.max(self.record.abstain_through),
            "rewinding to height {height} would forget height {}",
            self.record.height
        );
        let recorded_round = if self.record.height == height { self.record.round } else { 0 };
        let valid_round = valid.map_or(0, |valid| valid.certificate.round);
        self.move_record(height, closed_round.max(recorded_round).max(valid_round));
        if let Some(valid) = valid.filter(|_| self.record.lock.is_none_or(|lock| lock.round < valid_round)) {
            (self.record.lock, self.record.valid) = (Some(Lock::from(&valid.certificate)), Some(valid.clone()));
        }
        Box::new(self.record.clone())
    }
}
