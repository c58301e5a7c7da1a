//! What a signer keeps across a restart, and what it tells a recovering peer (`spec/signer.md`).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ApprovedRestart, BlockId, CertifiedHeader, Declaration, Domain, Hash, Height, Incarnation, Proposal, PublicKey,
    Round, RoundCertificate, Signable, Signed, SigningRecord, ValidBlock,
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
    /// The latest height at which only an operator's permit ended the recovery of an incomplete record.
    pub permitted_height: Option<Height>,
    /// The adopted manifest, until its first block is final. Its base then replaces `parent`.
    pub restart: Option<Arc<ApprovedRestart>>,
    /// Random, and drawn when the record was created or found to be a copy (G13).
    pub record_id: Option<Hash>,
}

impl SignerRecord {
    pub fn get_incarnation(&self) -> Incarnation {
        let finalized = self.parent.as_ref().map_or(0, |parent| parent.header.incarnation);
        self.restart.as_ref().map_or(finalized, |restart| restart.manifest.incarnation)
    }

    /// The block that the current height extends. `None` for the genesis.
    pub fn get_parent_id(&self) -> Option<BlockId> {
        self.restart.as_ref().map(|restart| restart.manifest.base).or(self.parent.as_deref().map(BlockId::from))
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
            ..Self::default()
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
