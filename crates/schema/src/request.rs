//! A signed transaction as JSON.

use qledger_types::{
    AccountId, Action, FreezeDirection, GroupHash, Hash, Height, MalformedTransaction, MemberId, PublicKey, Reference,
    Signature, Transaction, TransactionBody, TransactionKind,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Amount;

/// The directions in which an account is frozen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Frozen {
    pub debits: bool,
    pub credits: bool,
}

/// What a freeze sets. From rule version 3 on, one direction may be omitted, which keeps it as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FreezeFlags {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub debits: Option<bool>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credits: Option<bool>,
}

impl FreezeFlags {
    /// `detail` is the `value` of V29.
    pub fn from_detail(detail: u16) -> Self {
        let read_flag = |bit: u16| (detail >> 2 & bit == 0).then_some(detail & bit != 0);
        Self { debits: read_flag(1), credits: read_flag(2) }
    }

    /// `None` if both directions are omitted.
    pub fn build_action(self, to: AccountId) -> Option<Action> {
        Some(match (self.debits, self.credits) {
            (Some(debits), Some(credits)) => Action::Freeze { to, debits, credits },
            (Some(is_frozen), None) => Action::MaskedFreeze { to, direction: FreezeDirection::Debits, is_frozen },
            (None, credits) => Action::MaskedFreeze { to, direction: FreezeDirection::Credits, is_frozen: credits? },
        })
    }
}

/// A leg's position in its group (V9).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LegPosition {
    pub leg_index: u16,
    pub leg_count: u16,
    pub group_hash: GroupHash,
}

/// A signed transaction. The fields are those of E4 in `spec/execution.md` and V7 in `spec/execution-2.md`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionRequest {
    /// 2 for a unique transaction, else 1.
    pub version: u8,
    pub chain_id: Hash,
    pub kind: TransactionKind,
    pub from: AccountId,
    /// For `transfer`, `freeze`, `replace_key`, `fund`, `defund`, `hold` and `leg`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<AccountId>,
    /// For `open_account`, `rotate_key`, `open_member_account` and `replace_key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_key: Option<PublicKey>,
    /// For `open_member_account` and `join_member`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<MemberId>,
    /// For `freeze`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frozen: Option<FreezeFlags>,
    /// For `hold`: the latest block time at which it can be posted, in Unix milliseconds; 0 means never.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
    /// For `post` and `void`: the `reference` of the hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_reference: Option<Reference>,
    /// For `leg`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<LegPosition>,
    /// "0" for a kind without an amount.
    pub amount: Amount,
    pub expiry_height: Height,
    /// Only in version 2: `expiry_height` less a height up to which the sender knows its payment id to be unused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lifetime: Option<u16>,
    /// The latest block time at which it can settle, in Unix milliseconds; 0 means none.
    #[serde(default)]
    pub deadline_ms: u64,
    pub reference: Reference,
    pub key: PublicKey,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TargetError {
    #[error("a {0} transaction needs `{1}`")]
    Missing(TransactionKind, &'static str),
    #[error("a {0} transaction has no `{1}`")]
    Unexpected(TransactionKind, &'static str),
    #[error("`frozen` is empty, expected `debits`, `credits` or both")]
    NoDirection,
    #[error("`release` is a kind of receipt, not of transaction")]
    Release,
}

impl TransactionRequest {
    pub fn from_transaction(chain_id: Hash, transaction: &Transaction) -> Result<Self, MalformedTransaction> {
        let (body, action) = (&transaction.body, transaction.body.parse_action()?);
        let mut request = Self {
            version: body.version,
            chain_id,
            kind: action.get_kind(),
            from: body.from.get(),
            to: action.get_to(),
            new_key: action.get_new_key(),
            member: None,
            frozen: None,
            expires_ms: None,
            hold_reference: None,
            group: None,
            amount: Amount(action.get_amount()),
            expiry_height: body.expiry_height.get(),
            lifetime: body.is_unique().then_some(body.lifetime.get()),
            deadline_ms: body.deadline_ms.get(),
            reference: body.reference,
            key: body.key,
            signature: transaction.signature,
        };
        match action {
            Action::OpenMemberAccount { member, .. } | Action::JoinMember { member } => request.member = Some(member),
            Action::Freeze { .. } | Action::MaskedFreeze { .. } => {
                request.frozen = Some(FreezeFlags::from_detail(action.get_detail()));
            }
            Action::Hold { expires_ms, .. } => request.expires_ms = Some(expires_ms),
            Action::Post { hold_reference, .. } | Action::Void { hold_reference } => {
                request.hold_reference = Some(hold_reference);
            }
            Action::Leg { leg_index, leg_count, group_hash, .. } => {
                request.group = Some(LegPosition { leg_index, leg_count, group_hash });
            }
            _ => {}
        }
        Ok(request)
    }

    /// The result may still be malformed (E4, V7).
    pub fn to_transaction(&self) -> Result<Transaction, TargetError> {
        let mut remainder = self.clone();
        let action = remainder.take_action()?;
        let unused_fields = [
            ("to", remainder.to.is_some()),
            ("new_key", remainder.new_key.is_some()),
            ("member", remainder.member.is_some()),
            ("frozen", remainder.frozen.is_some()),
            ("expires_ms", remainder.expires_ms.is_some()),
            ("hold_reference", remainder.hold_reference.is_some()),
            ("group", remainder.group.is_some()),
            ("amount", action.get_amount() != self.amount.0),
        ];
        if let Some((field, _)) = unused_fields.into_iter().find(|(_, is_present)| *is_present) {
            return Err(TargetError::Unexpected(self.kind, field));
        }
        let body = TransactionBody {
            version: self.version,
            lifetime: self.lifetime.unwrap_or(0).into(),
            deadline_ms: self.deadline_ms.into(),
            ..TransactionBody::new(self.from, self.key, action, self.reference, self.expiry_height)
        };
        Ok(Transaction { body, signature: self.signature })
    }

    /// Removes the optional fields that the kind uses.
    fn take_action(&mut self) -> Result<Action, TargetError> {
        macro_rules! take_field {
            ($field:ident) => {
                self.$field.take().ok_or(TargetError::Missing(self.kind, stringify!($field)))?
            };
        }
        let amount = self.amount.0;
        Ok(match self.kind {
            TransactionKind::Transfer => Action::Transfer { to: take_field!(to), amount },
            TransactionKind::OpenAccount => Action::OpenAccount { key: take_field!(new_key), amount },
            TransactionKind::RotateKey => Action::RotateKey { key: take_field!(new_key) },
            TransactionKind::Cancel => Action::Cancel,
            TransactionKind::OpenMemberAccount => {
                Action::OpenMemberAccount { member: take_field!(member), key: take_field!(new_key) }
            }
            TransactionKind::JoinMember => Action::JoinMember { member: take_field!(member) },
            TransactionKind::Freeze => {
                take_field!(frozen).build_action(take_field!(to)).ok_or(TargetError::NoDirection)?
            }
            TransactionKind::ReplaceKey => Action::ReplaceKey { to: take_field!(to), key: take_field!(new_key) },
            TransactionKind::Fund => Action::Fund { to: take_field!(to), amount },
            TransactionKind::Defund => Action::Defund { to: take_field!(to), amount },
            TransactionKind::Hold => Action::Hold { to: take_field!(to), amount, expires_ms: take_field!(expires_ms) },
            TransactionKind::Post => Action::Post { hold_reference: take_field!(hold_reference), amount },
            TransactionKind::Void => Action::Void { hold_reference: take_field!(hold_reference) },
            TransactionKind::Leg => {
                let LegPosition { leg_index, leg_count, group_hash } = take_field!(group);
                Action::Leg { to: take_field!(to), amount, leg_index, leg_count, group_hash }
            }
            TransactionKind::Release => return Err(TargetError::Release),
        })
    }
}
