//! Operations and restart manifests.

use super::{Asset, Member, Parameters, Proposal, RuleSettings, Signed, ValidatorEntry, Value, Vote};
use crate::crypto::{Hash, Key, Signature};

/// An operator's key and signature.
pub type Approval = (Key, Signature);

define_structs! {
    #[derive(Copy)]
    struct Declaration { validator: u16, implementation: u8, sequence: u64 }

    struct Rotation { validator: u16, sequence: u64, key: Key, address: String }

    struct Change { sequence: u64, action: Action }

    struct Rejoin { validator: u16, height: u64 }

    struct Readiness { key: Key, action_hash: Hash, height: u64, declaration: Option<Declaration>, attested: u8 }

    struct Activation { action_hash: Hash, signatures: Vec<Signed<Readiness>> }

    #[derive(Copy)]
    struct BlockId { height: u64, value: Value }

    struct KnownBlock { leaf: Hash, kept_height: u64 }

    struct RestartManifest {
        incarnation: u64,
        base: BlockId,
        membership_epoch: u64,
        membership_hash: Hash,
        discarded_heads: Vec<BlockId>,
        common_ancestors: Vec<BlockId>,
        known_blocks: Vec<KnownBlock>,
        record_ids: Vec<Hash>,
    }

    struct ApprovedRestart { manifest: RestartManifest, approvals: Vec<Approval> }
}

define_enums! {
    #[allow(clippy::large_enum_variant)]
    enum Operation {
        0 => Evidence(evidence: Evidence),
        1 => Declaration(declaration: Signed<Declaration>),
        2 => Rotation(rotation: Signed<Rotation>),
        3 => Change(change: Change, approvals: Vec<Approval>),
        4 => ProvedRotation(rotation: Signed<Rotation>, key_signature: Signature),
        5 => Rejoin(rejoin: Signed<Rejoin>),
        6 => Restart(approved: ApprovedRestart),
        7 => Activation(activation: Activation),
    }

    #[allow(clippy::large_enum_variant)]
    enum Evidence {
        0 => DoubleProposal(first: Signed<Proposal>, second: Signed<Proposal>),
        1 => DoubleVote(first: Signed<Vote>, second: Signed<Vote>),
    }

    enum Action {
        0 => Add(entry: ValidatorEntry),
        1 => Remove(validator: u16),
        2 => SetStake(validator: u16, stake: u64),
        3 => Unjail(validator: u16),
        4 => SetParameters(parameters: Parameters),
        5 => AddImplementation(name: String),
        6 => SetRules(settings: RuleSettings),
        7 => SetMember(id: u16, member: Member),
        8 => SetIssuer(issuer: Option<u32>),
        9 => ReplaceOperatorKey(old_key: Key, new_key: Key),
        10 => UpgradeConsensus,
        11 => SetAsset(id: u8, asset: Asset),
        12 => SetPerimeter(is_closed: bool),
    }

    enum StagedAction { 0 => Change(change: Change), 1 => Rotation(rotation: Rotation) }
}
