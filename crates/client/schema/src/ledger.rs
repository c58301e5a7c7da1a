//! Accounts, blocks, proofs and statements as JSON.

use std::borrow::Cow;

use qledger_types::merkle::RecordProof;
use qledger_types::{
    Account, AccountId, AssetId, Body, Certificate, CreditRecord, Evidence, Genesis, Hash, Header, Height, MemberId,
    Membership, MembershipTransition, Opening, PublicKey, ReadCertificate, Receipt, ReceiptPath, Record, Records,
    Reference, Salt, TransactionId, TransactionKind, ValidatorId,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zerocopy::IntoBytes;

use crate::{Amount, CreditProof, CreditView, Frozen, ReceiptView};

/// The path from one record to a commitment (E14, E15).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MerkleProof {
    pub record_count: u64,
    /// All records of the leaf that holds the proved record, concatenated, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub group: Vec<u8>,
    /// From the leaf upward. A node without a partner has no entry.
    pub siblings: Vec<Hash>,
    /// Only for a receipt of rule version 2 or 3, whose `group` is that one receipt (V22).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salt: Option<Salt>,
    /// In place of `salt`, for a receipt of rule version 4 (V64) or for a member. A concealed side is zero in `group`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opening: Option<Opening>,
}

impl From<ReceiptPath> for MerkleProof {
    fn from(path: ReceiptPath) -> Self {
        let salt = path.opening.and_then(|opening| opening.get_salt());
        Self { salt, opening: path.opening.filter(|_| salt.is_none()), ..path.proof.into() }
    }
}

impl<T: Record> From<RecordProof<T>> for MerkleProof {
    fn from(proof: RecordProof<T>) -> Self {
        Self {
            record_count: proof.record_count,
            group: proof.group.as_bytes().to_vec(),
            siblings: proof.siblings,
            salt: None,
            opening: None,
        }
    }
}

impl MerkleProof {
    /// Returns the receipt at `index` and the `receipts_root` that the proof implies, or `None` if its shape is wrong.
    pub fn open_receipt(&self, index: u32) -> Option<(Receipt, Hash)> {
        self.to_receipt_path()?.open(index)
    }

    pub fn to_receipt_path(&self) -> Option<ReceiptPath> {
        let opening = self.opening.or(self.salt.as_ref().map(Opening::from_salt));
        Some(ReceiptPath { opening, proof: self.to_record_proof()? })
    }

    /// Returns `None` unless `group` holds whole records.
    pub fn to_record_proof<T: Record>(&self) -> Option<RecordProof<T>> {
        let group = Records::<T>::from_bytes(self.group.clone()).ok()?.to_vec();
        Some(RecordProof { record_count: self.record_count, group, siblings: self.siblings.clone() })
    }
}

/// Leads from an account to the state root (E16).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountProof {
    pub accounts: MerkleProof,
    /// Under rule version 2, this is the `auxiliary_root` (V21).
    pub window_root: Hash,
    /// Present if the account has credit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credit: Option<Box<CreditProof>>,
}

/// Proves that no account with an id of `proof.accounts.record_count` or above exists at `height`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountAbsence {
    pub height: Height,
    /// The proof of account 0. The commitment covers the account count (E15).
    pub proof: AccountProof,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountView {
    pub id: AccountId,
    /// The finalized height of this state.
    pub height: Height,
    pub key: PublicKey,
    /// What the account can spend, with its credit. It excludes its holds, and includes a locked amount (V55).
    pub balance: Amount,
    /// The sum of its open holds, as the node reports it. `proof` does not cover it (W11).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<Amount>,
    pub entry_count: u64,
    /// Absent if the account belongs to no member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<MemberId>,
    /// Whether that member has admitted it, which a closed perimeter requires. Absent without a member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_admitted: Option<bool>,
    /// Absent for asset 0.
    #[serde(default, skip_serializing_if = "crate::transaction::is_default_asset")]
    pub asset: AssetId,
    /// Absent if it has no credit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credit: Option<CreditView>,
    /// Absent if nothing is frozen.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frozen: Option<Frozen>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<AccountProof>,
    /// For a member's token, in place of `proof`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate: Option<ReadCertificate>,
}

impl AccountView {
    pub fn new(id: AccountId, height: Height, account: &Account, proof: Option<AccountProof>) -> Self {
        let frozen = Frozen { debits: account.are_debits_frozen(), credits: account.are_credits_frozen() };
        Self {
            id,
            height,
            key: account.key,
            balance: Amount(account.balance.get()),
            held: None,
            entry_count: account.entry_count.get(),
            member: account.get_member(),
            is_admitted: account.get_member().map(|_| account.is_admitted()),
            asset: account.get_asset(),
            credit: None,
            frozen: (frozen != Frozen::default()).then_some(frozen),
            proof,
            certificate: None,
        }
    }

    /// What a block of `time_ms` would let it pay: the balance less the locked amount (V55).
    pub fn compute_spendable_amount(&self, time_ms: u64) -> u64 {
        let compute_locked = |CreditView { limit: Amount(limit), granted: Amount(granted), expires_ms }| {
            CreditRecord { account: self.id, granted, limit, expires_ms }.compute_locked_amount(time_ms)
        };
        self.balance.0.saturating_sub(self.credit.map_or(0, compute_locked))
    }
}

/// A finalized block. Height 0 is genesis: its hash is the chain id, and it has no header, body or certificate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockView {
    pub height: Height,
    pub hash: Hash,
    pub time_ms: u64,
    pub state_root: Hash,
    pub receipts_root: Hash,
    pub write_set_digest: Hash,
    /// Null, like `body`, for the head of a node that got it by state sync.
    pub receipt_count: Option<u64>,
    pub header: Option<Header>,
    pub body: Option<Body>,
    pub certificate: Option<Certificate>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GenesisView {
    pub chain_id: Hash,
    pub genesis: Genesis,
}

/// One node's view of the staged change and rotations. It cannot be verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadinessView {
    pub height: Height,
    pub staged: Vec<qledger_types::StagedStatus>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MembershipView {
    /// The membership votes on the block after this height.
    pub height: Height,
    pub membership: Membership,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransitionPage {
    pub height: Height,
    /// The epoch of the node's current membership.
    pub latest_epoch: u64,
    /// By ascending epoch, starting at `after_epoch + 1`.
    pub transitions: Vec<MembershipTransition>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceEntry {
    pub offender: ValidatorId,
    /// The block that recorded it, or null while it waits for one.
    pub recorded_height: Option<Height>,
    pub evidence: Evidence,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceList {
    pub height: Height,
    pub evidence: Vec<EvidenceEntry>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Debit,
    Credit,
}

/// One settled transaction, seen from one account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementEntry {
    /// The account's entry count after this transaction. Consecutive numbers show that none is missing.
    pub entry: u64,
    pub height: Height,
    pub index: u32,
    pub time_ms: u64,
    pub id: TransactionId,
    pub reference: Reference,
    pub kind: TransactionKind,
    pub direction: Direction,
    pub counterparty: Option<AccountId>,
    /// By how much this account's balance changed.
    pub amount: Amount,
    /// The account's balance after this transaction.
    pub balance: Amount,
    /// The kind, or a more exact name such as `unfreeze`, `freeze_debits` or `release_on_expiry` (W4).
    #[schema(value_type = String)]
    pub operation: Cow<'static, str>,
}

impl StatementEntry {
    /// `receipt` must be settled and involve `account`.
    pub fn new(account: AccountId, height: Height, index: u32, time_ms: u64, receipt: &Receipt) -> Self {
        let view = ReceiptView::new(height, index, receipt);
        let change = receipt.find_entry(account).map_or(0, |entry| entry.balance_change);
        let (is_debit, counterparty, entry, balance) = if view.from == account {
            (change <= 0, view.to, view.from_entry_count, Amount(receipt.from_balance.get()))
        } else {
            (change < 0, Some(view.from), view.to_entry_count, Amount(receipt.to_balance.get()))
        };
        let direction = if is_debit { Direction::Debit } else { Direction::Credit };
        let amount = if change == 0 { Amount(0) } else { view.amount };
        let operation = view.get_operation().into();
        let ReceiptView { id, reference, kind, .. } = view;
        Self { entry, height, index, time_ms, id, reference, kind, direction, counterparty, amount, balance, operation }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementPage {
    pub account: AccountId,
    pub height: Height,
    /// The account's entry count at `height`.
    pub entry_count: u64,
    pub entries: Vec<StatementEntry>,
    /// The `after_entry` of the next page, or null on the last page.
    pub next_after_entry: Option<u64>,
}
