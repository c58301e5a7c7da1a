//! What a signer keeps across a restart, and what it tells a recovering peer (`spec/signer.md`).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CertifiedHeader, Declaration, Domain, Hash, Height, Proposal, PublicKey, Round, RoundCertificate, RoundHistory,
    Signable, Signed, SigningRecord, ValidBlock,
};

/// Synced before any signature is released. The default stands for a missing or damaged record.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignerRecord {
    /// The latest finalized block that the signer has verified. The current height is the next one.
    pub parent: Option<Arc<CertifiedHeader>>,
    /// The epoch of the current height's membership.
    pub membership_epoch: u64,
    /// The highest one of the current height.
    pub round_certificate: Option<Arc<RoundCertificate>>,
    /// The latest height and round in which the key may have voted or proposed.
    pub used_slot: (Height, Round),
    /// The prevote quorum of the latest precommit for a value, or a higher one that recovery adopted.
    pub lock: Option<ValidBlock>,
    /// False if the key may have signed messages that the other fields do not cover.
    pub is_complete: bool,
    /// Up to this height the key may have had a lock that `lock` does not cover.
    pub abstain_through: Height,
    /// Up to this height the key may have proposed or prevoted in round 0, even above `used_slot`.
    pub skip_first_round_through: Height,
    /// The operator's latest swap.
    pub declaration: Option<Signed<Declaration>>,
    /// Later heights at which the key has signed on an abandoned branch, each with the last round that stays closed.
    pub abandoned_slots: Vec<(Height, Round)>,
    /// The latest height at which only an operator's permit ended the recovery of an incomplete record.
    pub permitted_height: Option<Height>,
    /// The former values of `used_slot`. They matter only after [`Self::abandon_height`].
    pub round_history: RoundHistory,
}

impl SignerRecord {
    /// Removes the lock and the finality of `height` and all later heights. The known used slots stay closed.
    pub fn abandon_height(&mut self, height: Height) {
        self.lock.take_if(|lock| lock.certificate.height >= height);
        if let Some(parent) = self.parent.take_if(|parent| parent.header.height >= height) {
            // The signer follows the chain from genesis again, and abstains until its peers have stated their rounds.
            self.abandoned_slots.extend([(parent.header.height, parent.certificate.round), self.used_slot]);
            *self = Self {
                used_slot: (height, self.find_abandoned_round(height).unwrap_or(0)),
                skip_first_round_through: (self.skip_first_round_through.max(self.used_slot.0))
                    .max(parent.header.height),
                declaration: self.declaration.take(),
                abandoned_slots: self.abandoned_slots.iter().copied().filter(|slot| slot.0 > height).collect(),
                permitted_height: self.permitted_height,
                round_history: std::mem::take(&mut self.round_history),
                ..Self::default()
            };
        }
    }

    /// The last round of `height` that `abandoned_slots` or `round_history` closes.
    pub fn find_abandoned_round(&self, height: Height) -> Option<Round> {
        let rounds = self.abandoned_slots.iter().filter(|slot| slot.0 == height).map(|(_, round)| *round);
        rounds.chain(self.round_history.find_last_round(height)).max()
    }

    /// Decodes a version 2 record, which could hold a proposal that was signed before its parent was final. Round 0 of
    /// that proposal's height is closed.
    pub fn decode_version_2(mut bytes: &[u8]) -> std::io::Result<Self> {
        let (parent, membership_epoch, round_certificate, used_slot) = BorshDeserialize::deserialize(&mut bytes)?;
        let proposed_height = Option::<Proposal>::deserialize(&mut bytes)?.map_or(0, |proposal| proposal.height);
        let (lock, is_complete, abstain_through, skipped_height, declaration) = borsh::from_slice(bytes)?;
        Ok(Self {
            parent,
            membership_epoch,
            round_certificate,
            used_slot,
            lock,
            is_complete,
            abstain_through,
            skip_first_round_through: proposed_height.max(skipped_height),
            declaration,
            abandoned_slots: Vec::new(),
            permitted_height: None,
            round_history: RoundHistory::default(),
        })
    }
}

impl From<SigningRecord> for SignerRecord {
    /// Adopts a version 1 record. One that may still be abstaining repeats its recovery.
    fn from(record: SigningRecord) -> Self {
        Self {
            used_slot: (record.height, record.round),
            lock: record.valid,
            is_complete: record.abstain_through < record.height,
            declaration: record.declaration,
            ..Self::default()
        }
    }
}

/// A signer's answer to a recovery query, taken from its synced record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryStatement {
    pub nonce: Hash,
    pub responder: PublicKey,
    /// The responder has not voted after this height and round, and will not vote before them.
    pub height: Height,
    pub round: Round,
    /// The round of the responder's lock at `height`.
    pub lock_round: Option<Round>,
    /// The responder has lost a record, so the other fields may understate what it signed.
    pub is_abstaining: bool,
}

impl Signable for RecoveryStatement {
    const DOMAIN: Domain = Domain::RecoveryStatement;
}
