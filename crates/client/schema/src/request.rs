//! A signed transaction as JSON.

use qledger_types::{
    AccountId, Action, AssetId, FreezeDirection, GroupHash, Hash, Height, MalformedTransaction, MemberId, MessageHash,
    ORDER_TRANSACTION_VERSION, PublicKey, ReceiptPosition, RecordDigest, Reference, Signature, Transaction,
    TransactionBody, TransactionKind,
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
    /// Whether the group settles on net positions (V60).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_net: bool,
}

/// A signed transaction. The fields are those of E4, V7, V36 and V57 in `spec/`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionRequest {
    /// 4. Versions 1 and 2 occur only in the history, and in the files of earlier releases.
    pub version: u8,
    pub chain_id: Hash,
    pub kind: TransactionKind,
    pub from: AccountId,
    /// For `transfer`, `freeze`, `replace_key`, `fund`, `defund`, `hold`, `leg` and `set_credit`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<AccountId>,
    /// For `open_account`, `rotate_key`, `open_member_account` and `replace_key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_key: Option<PublicKey>,
    /// For `open_member_account` and `join_member`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<MemberId>,
    /// For `open_member_account`. The default is 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asset: Option<AssetId>,
    /// Optional for `transfer` and `hold` (O15).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message_hash: Option<MessageHash>,
    /// Optional for `transfer`: the receipt of the payment that it returns (O16).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returns: Option<ReceiptPosition>,
    /// For `set_credit`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<Amount>,
    /// For `freeze`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frozen: Option<FreezeFlags>,
    /// For `hold` and `set_credit`: the latest block time at which it can be posted or used, in Unix milliseconds; 0 means
    /// never.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
    /// For `post` and `void`: the `reference` of the hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_reference: Option<Reference>,
    /// For `leg`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<LegPosition>,
    /// For `record_batch`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub record_id: Option<Reference>,
    /// For `record_batch`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<RecordDigest>,
    /// "0" for a kind without an amount.
    pub amount: Amount,
    /// The order's creation time, in Unix milliseconds. Required in version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_ms: Option<u64>,
    /// Only in versions 1 and 2.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expiry_height: Option<Height>,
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
    #[error("`returns` is {0}, which no block has")]
    Position(ReceiptPosition),
    #[error("`release` is a kind of receipt, not of transaction")]
    Release,
    #[error("a transaction of version {0} needs `{1}`, and has no `{2}`")]
    Time(u8, &'static str, &'static str),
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
            asset: None,
            message_hash: action.get_message_hash(),
            returns: action.get_returned_payment(),
            limit: None,
            frozen: None,
            expires_ms: None,
            hold_reference: None,
            group: None,
            record_id: None,
            digest: None,
            amount: Amount(action.get_amount()),
            created_ms: body.get_created_ms(),
            expiry_height: body.get_expiry_height(),
            lifetime: Some(body.lifetime.get()).filter(|lifetime| *lifetime != 0 && !action.is_net_leg()),
            deadline_ms: body.deadline_ms.get(),
            reference: body.reference,
            key: body.key,
            signature: transaction.signature,
        };
        match action {
            Action::OpenMemberAccount { member, asset, .. } => {
                (request.member, request.asset) = (Some(member), Some(asset).filter(|asset| *asset != 0));
            }
            Action::JoinMember { member } => request.member = Some(member),
            Action::SetCredit { limit, expires_ms, .. } => {
                (request.limit, request.expires_ms) = (Some(Amount(limit)), Some(expires_ms));
            }
            Action::Freeze { .. } | Action::MaskedFreeze { .. } => {
                request.frozen = Some(FreezeFlags::from_detail(action.get_detail()));
            }
            Action::Hold { expires_ms, .. } => request.expires_ms = Some(expires_ms),
            Action::Post { hold_reference, .. } | Action::Void { hold_reference } => {
                request.hold_reference = Some(hold_reference);
            }
            Action::Leg { leg_index, leg_count, group_hash, is_net, .. } => {
                request.group = Some(LegPosition { leg_index, leg_count, group_hash, is_net });
            }
            Action::RecordBatch { record_id, digest } => {
                (request.record_id, request.digest) = (Some(record_id), Some(digest))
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
            ("asset", remainder.asset.is_some()),
            ("message_hash", remainder.message_hash.is_some()),
            ("returns", remainder.returns.is_some()),
            ("limit", remainder.limit.is_some()),
            ("lifetime", self.version == ORDER_TRANSACTION_VERSION && self.group.is_some() && self.lifetime.is_some()),
            ("group.is_net", self.version != ORDER_TRANSACTION_VERSION && action.is_net_leg()),
            ("frozen", remainder.frozen.is_some()),
            ("expires_ms", remainder.expires_ms.is_some()),
            ("hold_reference", remainder.hold_reference.is_some()),
            ("group", remainder.group.is_some()),
            ("record_id", remainder.record_id.is_some()),
            ("digest", remainder.digest.is_some()),
            ("amount", action.get_amount() != self.amount.0),
        ];
        if let Some((field, _)) = unused_fields.into_iter().find(|(_, is_present)| *is_present) {
            return Err(TargetError::Unexpected(self.kind, field));
        }
        let time = match (self.version, self.created_ms, self.expiry_height) {
            (ORDER_TRANSACTION_VERSION, Some(created_ms), None) => created_ms,
            (ORDER_TRANSACTION_VERSION, ..) => {
                return Err(TargetError::Time(self.version, "created_ms", "expiry_height"));
            }
            (_, None, Some(expiry_height)) => expiry_height,
            _ => return Err(TargetError::Time(self.version, "expiry_height", "created_ms")),
        };
        let body = TransactionBody {
            version: self.version,
            lifetime: self.lifetime.unwrap_or(action.is_net_leg().into()).into(),
            deadline_ms: self.deadline_ms.into(),
            ..TransactionBody::new(self.from, self.key, action, self.reference, time)
        };
        Ok(Transaction { body, signature: self.signature })
    }

    fn take_message_hash(&mut self) -> MessageHash {
        self.message_hash.take().unwrap_or(MessageHash::ZERO)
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
            TransactionKind::Transfer => {
                if let Some(position) = self.returns.filter(|position| position.encode().is_none()) {
                    return Err(TargetError::Position(position));
                }
                Action::build_transfer(take_field!(to), amount, self.take_message_hash(), self.returns.take())
            }
            TransactionKind::OpenAccount => Action::OpenAccount { key: take_field!(new_key), amount },
            TransactionKind::RotateKey => Action::RotateKey { key: take_field!(new_key) },
            TransactionKind::Cancel => Action::Cancel,
            TransactionKind::OpenMemberAccount => {
                let asset = self.asset.take().unwrap_or(0);
                Action::OpenMemberAccount { member: take_field!(member), asset, key: take_field!(new_key) }
            }
            TransactionKind::JoinMember => Action::JoinMember { member: take_field!(member) },
            TransactionKind::Freeze => {
                take_field!(frozen).build_action(take_field!(to)).ok_or(TargetError::NoDirection)?
            }
            TransactionKind::ReplaceKey => Action::ReplaceKey { to: take_field!(to), key: take_field!(new_key) },
            TransactionKind::Fund => Action::Fund { to: take_field!(to), amount },
            TransactionKind::Defund => Action::Defund { to: take_field!(to), amount },
            TransactionKind::Hold => Action::Hold {
                to: take_field!(to),
                amount,
                expires_ms: take_field!(expires_ms),
                message_hash: self.take_message_hash(),
            },
            TransactionKind::SetCredit => Action::SetCredit {
                to: take_field!(to),
                limit: take_field!(limit).0,
                expires_ms: take_field!(expires_ms),
            },
            TransactionKind::Post => Action::Post { hold_reference: take_field!(hold_reference), amount },
            TransactionKind::Void => Action::Void { hold_reference: take_field!(hold_reference) },
            TransactionKind::Leg => {
                let LegPosition { leg_index, leg_count, group_hash, is_net } = take_field!(group);
                Action::Leg { to: take_field!(to), amount, leg_index, leg_count, group_hash, is_net }
            }
            TransactionKind::RecordBatch => {
                Action::RecordBatch { record_id: take_field!(record_id), digest: take_field!(digest) }
            }
            TransactionKind::Release => return Err(TargetError::Release),
        })
    }
}
