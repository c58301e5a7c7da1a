//! The structures of guard.md, section 2.

use crate::crypto::Hash;
use crate::formats::*;

define_structs! {
    struct ValidBlock { block: Block, certificate: Certificate }

    struct RecoveryProof {
        statements: Vec<Signed<RecoveryStatement>>,
        valid: Option<ValidBlock>,
        permit: Option<Signed<Rejoin>>,
    }

    struct Status {
        state: State,
        is_complete: bool,
        incarnation: u64,
        parent: BlockId,
        round: u32,
        first_open_round: u32,
        lock: Option<(u32, Value)>,
        nonce: Hash,
    }

    #[derive(Default)]
    struct Limits {
        round_certificate: Option<RoundCertificate>,
        lock: Option<ValidBlock>,
        used_slot: Slot,
        is_complete: bool,
        abstain_through: u64,
        skip_first_round_through: u64,
        record_id: Option<Hash>,
    }

    /// What the signing guard stores (U2).
    struct Record {
        incarnation: u64,
        parent: BlockId,
        membership_epoch: u64,
        membership_hash: Hash,
        /// An adopted manifest whose first block is not final.
        manifest: Option<ApprovedRestart>,
        limits: Limits,
    }
}

define_enums! {
    #[derive(Copy)]
    enum State { 0 => Recovering, 1 => Abstaining, 2 => Active }

    #[allow(clippy::large_enum_variant)]
    enum Request {
        0 => Start,
        1 => EnterHeight(certified: CertifiedHeader, membership: Option<Membership>),
        2 => EnterRound(certificate: RoundCertificate),
        3 => SignProposal(proposal: Proposal),
        4 => SignPrevote(vote: Vote, justification: Option<Certificate>),
        5 => SignPrecommit(vote: Vote, valid: Option<ValidBlock>),
        6 => SignTimeout(slot: Slot),
        7 => AnswerRecovery(nonce: Hash),
        8 => Recover(proof: RecoveryProof),
        9 => ObserveVote(vote: Signed<Vote>),
        10 => StoreDeclaration(declaration: Signed<Declaration>),
        11 => GetStatus,
        12 => AdoptRestart(approved: ApprovedRestart, memberships: Vec<Membership>),
    }
}
