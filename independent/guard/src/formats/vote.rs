//! Proposals, votes, certificates and recovery statements.

use super::{Declaration, Signed};
use crate::crypto::{Hash, Key, Signature};

define_structs! {
    /// Slots compare by height and then round.
    #[derive(Copy, Default, PartialOrd, Ord)]
    struct Slot { height: u64, round: u32 }

    #[derive(Copy, Default)]
    struct ExecutionResult { state_root: Hash, receipts_root: Hash, write_set_digest: Hash }

    #[derive(Copy, Default)]
    struct Value { block_hash: Hash, result: ExecutionResult }

    struct Proposal { height: u64, round: u32, proposer: u16, block_hash: Hash }

    struct Vote {
        height: u64,
        round: u32,
        phase: Phase,
        choice: Choice,
        validator: u16,
        attested: u8,
        declaration: Option<Signed<Declaration>>,
    }

    struct Endorsement { validator: u16, attested: u8, declaration: Option<Signed<Declaration>>, signature: Signature }

    struct Certificate { height: u64, round: u32, phase: Phase, value: Value, endorsements: Vec<Endorsement> }

    struct Timeout { height: u64, round: u32, validator: u16 }

    struct RoundCertificate { height: u64, round: u32, exits: Vec<RoundExit> }

    struct RecoveryStatement {
        nonce: Hash,
        responder: Key,
        height: u64,
        round: u32,
        lock_round: Option<u32>,
        is_abstaining: bool,
    }
}

define_enums! {
    #[derive(Copy)]
    enum Phase { 0 => Prevote, 1 => Precommit }

    #[derive(Copy)]
    enum Choice { 0 => Nil, 1 => Failed(block_hash: Hash), 2 => Value(value: Value) }

    #[allow(clippy::large_enum_variant)]
    enum RoundExit { 0 => Precommit(vote: Signed<Vote>), 1 => Timeout(timeout: Signed<Timeout>) }
}

impl Certificate {
    /// Builds the vote that `endorsement` signs.
    pub fn build_vote(&self, endorsement: &Endorsement) -> Vote {
        Vote {
            height: self.height,
            round: self.round,
            phase: self.phase,
            choice: Choice::Value(self.value),
            validator: endorsement.validator,
            attested: endorsement.attested,
            declaration: endorsement.declaration.clone(),
        }
    }
}
