//! The kinds of transactions and their arguments (E4, V7, V57).

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AssetId, GroupHash, Height, MAX_ASSETS, MAX_GROUP_LEGS, MAX_MEMBERS, MemberId, MessageHash, PublicKey,
    ReceiptPosition, RecordDigest, Reference,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum TransactionKind {
    Transfer = 1,
    OpenAccount,
    RotateKey,
    Cancel,
    OpenMemberAccount,
    JoinMember,
    Freeze,
    ReplaceKey,
    Fund,
    Defund,
    Hold,
    Post,
    Void,
    Leg,
    /// Only in receipts: a hold returned its amount (V16).
    Release,
    RecordBatch,
    SetCredit,
}

const KIND_NAMES: [(TransactionKind, &str); 17] = [
    (TransactionKind::Transfer, "transfer"),
    (TransactionKind::OpenAccount, "open_account"),
    (TransactionKind::RotateKey, "rotate_key"),
    (TransactionKind::Cancel, "cancel"),
    (TransactionKind::OpenMemberAccount, "open_member_account"),
    (TransactionKind::JoinMember, "join_member"),
    (TransactionKind::Freeze, "freeze"),
    (TransactionKind::ReplaceKey, "replace_key"),
    (TransactionKind::Fund, "fund"),
    (TransactionKind::Defund, "defund"),
    (TransactionKind::Hold, "hold"),
    (TransactionKind::Post, "post"),
    (TransactionKind::Void, "void"),
    (TransactionKind::Leg, "leg"),
    (TransactionKind::Release, "release"),
    (TransactionKind::RecordBatch, "record_batch"),
    (TransactionKind::SetCredit, "set_credit"),
];

impl TransactionKind {
    pub fn from_code(code: u8) -> Option<Self> {
        KIND_NAMES.get(usize::from(code).checked_sub(1)?).map(|(kind, _)| *kind)
    }

    pub fn get_name(self) -> &'static str {
        KIND_NAMES[self as usize - 1].1
    }
}

impl std::fmt::Display for TransactionKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// One of the two flags of a freeze.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FreezeDirection {
    Debits,
    Credits,
}

/// What a transaction does. Only the first three exist in bodies of version 1. `MaskedFreeze` keeps the other
/// direction as it is, and needs rule version 3 (V29). `RecordBatch`, `SetCredit`, and every message hash,
/// return, asset and net leg exist only in bodies of version 4.
///
/// `AnnotatedTransfer` is a transfer with a message hash, a link or both: see [`Action::build_transfer`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Transfer { to: AccountId, amount: u64 },
    AnnotatedTransfer { to: AccountId, amount: u64, message_hash: MessageHash, returns: Option<ReceiptPosition> },
    OpenAccount { key: PublicKey, amount: u64 },
    RotateKey { key: PublicKey },
    Cancel,
    OpenMemberAccount { member: MemberId, asset: AssetId, key: PublicKey },
    JoinMember { member: MemberId },
    Freeze { to: AccountId, debits: bool, credits: bool },
    MaskedFreeze { to: AccountId, direction: FreezeDirection, is_frozen: bool },
    ReplaceKey { to: AccountId, key: PublicKey },
    Fund { to: AccountId, amount: u64 },
    Defund { to: AccountId, amount: u64 },
    Hold { to: AccountId, amount: u64, expires_ms: u64, message_hash: MessageHash },
    Post { hold_reference: Reference, amount: u64 },
    Void { hold_reference: Reference },
    Leg { to: AccountId, amount: u64, leg_index: u16, leg_count: u16, group_hash: GroupHash, is_net: bool },
    RecordBatch { record_id: Reference, digest: RecordDigest },
    SetCredit { to: AccountId, limit: u64, expires_ms: u64 },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MalformedTransaction {
    #[error("transaction version is {0}, expected 1, 2 or 4")]
    Version(u8),
    #[error("transaction kind is {kind}, expected {expected} in version {version}")]
    Kind { kind: u8, version: u8, expected: &'static str },
    #[error("the reserved bytes or the padding of `target` are not zero")]
    Padding,
    #[error("{field} is {value} in a {kind} transaction, expected {minimum} to {maximum}")]
    Range { kind: TransactionKind, field: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("flags is {0} in a freeze transaction, expected 0 to 4, 6, 8 or 9")]
    FreezeFlags(u64),
    #[error("lifetime is {lifetime}, expected 1 to expiry_height {expiry_height}")]
    Lifetime { lifetime: u16, expiry_height: Height },
}

fn build_target(parts: &[&[u8]]) -> [u8; 32] {
    let (mut target, mut offset) = ([0; 32], 0);
    for part in parts {
        target[offset..offset + part.len()].copy_from_slice(part);
        offset += part.len();
    }
    target
}

fn read_field<const N: usize>(target: &[u8; 32], offset: usize) -> [u8; N] {
    *target[offset..].first_chunk().expect("every field lies within the target")
}

impl Action {
    /// A `Transfer`, unless it has a `message_hash` that is not zero, or is a return.
    pub fn build_transfer(
        to: AccountId,
        amount: u64,
        message_hash: MessageHash,
        returns: Option<ReceiptPosition>,
    ) -> Self {
        match (message_hash, returns) {
            (MessageHash::ZERO, None) => Self::Transfer { to, amount },
            _ => Self::AnnotatedTransfer { to, amount, message_hash, returns },
        }
    }

    /// `None` if it commits to no message.
    pub fn get_message_hash(&self) -> Option<MessageHash> {
        let (Self::AnnotatedTransfer { message_hash, .. } | Self::Hold { message_hash, .. }) = *self else {
            return None;
        };
        Some(message_hash).filter(|hash| *hash != MessageHash::ZERO)
    }

    /// The payment of which this is a return.
    pub fn get_returned_payment(&self) -> Option<ReceiptPosition> {
        if let Self::AnnotatedTransfer { returns, .. } = *self { returns } else { None }
    }

    pub fn is_net_leg(&self) -> bool {
        matches!(self, Self::Leg { is_net: true, .. })
    }

    /// Whether it uses a field of V57.
    pub(crate) fn needs_version_4(&self) -> bool {
        matches!(self, Self::AnnotatedTransfer { .. } | Self::OpenMemberAccount { asset: 1.., .. })
            || self.get_message_hash().is_some()
    }

    /// Whether both are the same order (K18). A leg's `group_hash` depends on the height of signing, so it may differ.
    /// Before rule version 3, a freeze of one direction had both flags. A transfer without a message matches one with any,
    /// so that its receipt alone decides it (O7).
    pub fn is_retry_of(mut self, first: Self) -> bool {
        if let (Self::Transfer { .. }, Self::AnnotatedTransfer { to, amount, returns: None, .. }) = (self, first) {
            return self == Self::Transfer { to, amount };
        }
        if let (Self::MaskedFreeze { direction, .. }, Self::Freeze { to, debits, credits }) = (self, first) {
            let is_frozen = if direction == FreezeDirection::Debits { debits } else { credits };
            return self == Self::MaskedFreeze { to, direction, is_frozen };
        }
        if let (Self::Leg { group_hash, .. }, Self::Leg { group_hash: first_hash, .. }) = (&mut self, first) {
            *group_hash = first_hash;
        }
        (self.get_kind(), self.is_net_leg(), self.encode_arguments())
            == (first.get_kind(), first.is_net_leg(), first.encode_arguments())
    }

    pub fn get_kind(&self) -> TransactionKind {
        match self {
            Self::Transfer { .. } | Self::AnnotatedTransfer { .. } => TransactionKind::Transfer,
            Self::OpenAccount { .. } => TransactionKind::OpenAccount,
            Self::RotateKey { .. } => TransactionKind::RotateKey,
            Self::Cancel => TransactionKind::Cancel,
            Self::OpenMemberAccount { .. } => TransactionKind::OpenMemberAccount,
            Self::JoinMember { .. } => TransactionKind::JoinMember,
            Self::Freeze { .. } | Self::MaskedFreeze { .. } => TransactionKind::Freeze,
            Self::ReplaceKey { .. } => TransactionKind::ReplaceKey,
            Self::Fund { .. } => TransactionKind::Fund,
            Self::Defund { .. } => TransactionKind::Defund,
            Self::Hold { .. } => TransactionKind::Hold,
            Self::Post { .. } => TransactionKind::Post,
            Self::Void { .. } => TransactionKind::Void,
            Self::Leg { .. } => TransactionKind::Leg,
            Self::RecordBatch { .. } => TransactionKind::RecordBatch,
            Self::SetCredit { .. } => TransactionKind::SetCredit,
        }
    }

    /// The second account that the body names.
    pub fn get_to(&self) -> Option<AccountId> {
        match *self {
            Self::Transfer { to, .. }
            | Self::AnnotatedTransfer { to, .. }
            | Self::SetCredit { to, .. }
            | Self::Freeze { to, .. }
            | Self::MaskedFreeze { to, .. }
            | Self::ReplaceKey { to, .. }
            | Self::Fund { to, .. }
            | Self::Defund { to, .. }
            | Self::Hold { to, .. }
            | Self::Leg { to, .. } => Some(to),
            _ => None,
        }
    }

    /// 0 for a kind without an amount.
    pub fn get_amount(&self) -> u64 {
        match *self {
            Self::Transfer { amount, .. }
            | Self::AnnotatedTransfer { amount, .. }
            | Self::OpenAccount { amount, .. }
            | Self::Fund { amount, .. }
            | Self::Defund { amount, .. }
            | Self::Hold { amount, .. }
            | Self::Post { amount, .. }
            | Self::Leg { amount, .. } => amount,
            _ => 0,
        }
    }

    /// The key that the action stores in an account.
    pub fn get_new_key(&self) -> Option<PublicKey> {
        match *self {
            Self::OpenAccount { key, .. }
            | Self::RotateKey { key }
            | Self::OpenMemberAccount { key, .. }
            | Self::ReplaceKey { key, .. } => Some(key),
            _ => None,
        }
    }

    /// The `detail` of its receipt (V19, V61), except for a settled `SetCredit`.
    pub fn get_detail(&self) -> u16 {
        match *self {
            Self::OpenMemberAccount { member, .. } | Self::JoinMember { member } => member,
            Self::Freeze { debits, credits, .. } => u16::from(debits) | u16::from(credits) << 1,
            Self::MaskedFreeze { direction: FreezeDirection::Debits, is_frozen, .. } => 8 | u16::from(is_frozen),
            Self::MaskedFreeze { direction: FreezeDirection::Credits, is_frozen, .. } => 4 | u16::from(is_frozen) << 1,
            _ => (self.is_net_leg() || self.get_returned_payment().is_some()).into(),
        }
    }

    /// The body's `value` and `target`.
    pub(crate) fn encode_arguments(&self) -> (u64, [u8; 32]) {
        let value = match *self {
            Self::ReplaceKey { to, .. } => to.into(),
            Self::OpenMemberAccount { member, asset, .. } => u64::from(member) | u64::from(asset) << 16,
            Self::SetCredit { limit, .. } => limit,
            Self::JoinMember { .. } | Self::Freeze { .. } | Self::MaskedFreeze { .. } => self.get_detail().into(),
            _ => self.get_amount(),
        };
        let target = match *self {
            Self::AnnotatedTransfer { to, message_hash, returns, .. } => {
                // A position that no receipt can have becomes one that `unknown_payment` rejects.
                let returns = returns.map_or(0, |position| position.encode().unwrap_or(u64::MAX));
                build_target(&[&to.to_le_bytes(), &returns.to_le_bytes(), &message_hash.0])
            }
            Self::Hold { to, expires_ms, message_hash, .. } => {
                build_target(&[&to.to_le_bytes(), &expires_ms.to_le_bytes(), &message_hash.0])
            }
            Self::SetCredit { to, expires_ms, .. } => build_target(&[&to.to_le_bytes(), &expires_ms.to_le_bytes()]),
            Self::Post { hold_reference, .. } | Self::Void { hold_reference } => build_target(&[&hold_reference.0]),
            Self::Leg { to, leg_index, leg_count, group_hash, .. } => {
                build_target(&[&to.to_le_bytes(), &leg_index.to_le_bytes(), &leg_count.to_le_bytes(), &group_hash.0])
            }
            Self::RecordBatch { record_id, digest } => build_target(&[&record_id.0, &digest.0]),
            _ => (self.get_new_key().map(|key| key.0))
                .unwrap_or_else(|| build_target(&[&self.get_to().unwrap_or(0).to_le_bytes()])),
        };
        (value, target)
    }

    pub(crate) fn decode_arguments(
        kind: TransactionKind,
        value: u64,
        target: &[u8; 32],
        is_net: bool,
    ) -> Result<Self, MalformedTransaction> {
        let check_range = |field, value: u64, minimum, maximum| {
            let is_within = (minimum..=maximum).contains(&value);
            is_within.then_some(value).ok_or(MalformedTransaction::Range { kind, field, value, minimum, maximum })
        };
        let read_member = |value| check_range("member", value, 1, MAX_MEMBERS as u64).map(|member| member as MemberId);
        let require_zero = |action| check_range("amount", value, 0, 0).map(|_| action);
        let (to, amount, key) = (u32::from_le_bytes(read_field(target, 0)), value, PublicKey(*target));
        let hold_reference = Reference(read_field(target, 0));
        let (word, message_hash) = (u64::from_le_bytes(read_field(target, 4)), MessageHash(read_field(target, 12)));
        let action = match kind {
            // Its `target` has no padding.
            TransactionKind::Transfer => {
                return Ok(Self::build_transfer(to, amount, message_hash, ReceiptPosition::decode(word)));
            }
            TransactionKind::OpenAccount => Self::OpenAccount { key, amount },
            TransactionKind::RotateKey => require_zero(Self::RotateKey { key })?,
            TransactionKind::Cancel => require_zero(Self::Cancel)?,
            TransactionKind::OpenMemberAccount => {
                let asset = check_range("asset", value >> 16, 0, MAX_ASSETS as u64 - 1)? as AssetId;
                Self::OpenMemberAccount { member: read_member(value % (1 << 16))?, asset, key }
            }
            TransactionKind::JoinMember => Self::JoinMember { member: read_member(value)? },
            TransactionKind::Freeze => match (value, value & 1 != 0, value & 2 != 0) {
                (0..=3, debits, credits) => Self::Freeze { to, debits, credits },
                (4 | 6, _, is_frozen) => Self::MaskedFreeze { to, direction: FreezeDirection::Credits, is_frozen },
                (8 | 9, is_frozen, _) => Self::MaskedFreeze { to, direction: FreezeDirection::Debits, is_frozen },
                _ => return Err(MalformedTransaction::FreezeFlags(value)),
            },
            TransactionKind::ReplaceKey => {
                Self::ReplaceKey { to: check_range("to", value, 0, u32::MAX.into())? as AccountId, key }
            }
            TransactionKind::Fund => Self::Fund { to, amount },
            TransactionKind::Defund => Self::Defund { to, amount },
            TransactionKind::Hold => Self::Hold { to, amount, expires_ms: word, message_hash },
            TransactionKind::SetCredit => Self::SetCredit { to, limit: value, expires_ms: word },
            TransactionKind::Post => Self::Post { hold_reference, amount },
            TransactionKind::Void => require_zero(Self::Void { hold_reference })?,
            TransactionKind::Leg => {
                let [leg_index, leg_count] = [4, 6].map(|offset| u16::from_le_bytes(read_field(target, offset)));
                let count = check_range("leg_count", leg_count.into(), 1, MAX_GROUP_LEGS as u64)?;
                check_range("leg_index", leg_index.into(), 0, count - 1)?;
                Self::Leg { to, amount, leg_index, leg_count, group_hash: GroupHash(read_field(target, 8)), is_net }
            }
            TransactionKind::RecordBatch => require_zero(Self::RecordBatch {
                record_id: Reference(read_field(target, 0)),
                digest: RecordDigest(read_field(target, 16)),
            })?,
            TransactionKind::Release => unreachable!("parse_action refuses the kind Release"),
        };
        if action.encode_arguments().1 == *target { Ok(action) } else { Err(MalformedTransaction::Padding) }
    }
}
