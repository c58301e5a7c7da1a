//! The message to which a payment's transfer commits by a salted hash (O15). The hash is no part of the order's key,
//! so it has no effect on whether an id is paid.

use anyhow::{Context, Result};
use qledger_client::Payment;
use qledger_types::{Action, Hash, MessageHash, ReceiptPosition, Reference, SigningKey};
use serde::Serialize;
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

use crate::gateway::Gateway;
use crate::record::{Decision, LedgerReceipt, OPEN_PAYMENT_INVARIANT, Record, Transfer, build_duplicate_reason};

/// It is valid in no signature domain of the ledger.
const SECRET_LABEL: &[u8] = b"qledger-gateway-salt-v1";

/// An Ed25519 signature is deterministic, so every instance and every journal derives the same salts from the key.
pub struct SaltSecret([u8; 32]);

impl SaltSecret {
    pub fn derive_from_key(key: &dyn SigningKey) -> Result<Self> {
        Ok(Self(Sha256::digest(key.sign_message(SECRET_LABEL)?.0).into()))
    }

    pub fn derive_salt(&self, reference: Reference) -> Hash {
        Hash(Sha256::new().chain_update(self.0).chain_update(reference.0).finalize().into())
    }
}

/// The inputs of `qledger message verify`.
#[derive(Serialize, ToSchema)]
pub struct Commitment {
    message: String,
    #[schema(value_type = String)]
    salt: Hash,
    /// Only for a settled incoming payment: whether its transaction is the offered one, with the hash of this message
    /// and a return's link. It is false for a leg of a net group.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_verified: Option<bool>,
}

impl Commitment {
    /// `None` if the directory refused the payment.
    pub fn from_record(record: &Record) -> Option<Self> {
        let receipt =
            record.decision.as_ref().filter(|_| record.is_settled()).and_then(|decision| decision.receipt.as_ref());
        let is_verified =
            record.offered_transaction_ids.zip(receipt).map(|(ids, receipt)| ids.contains(&receipt.transaction_id));
        Some(Self { message: encode_message(record), salt: record.salt?, is_verified })
    }
}

/// A JSON array of only those fields that a resend must keep, so a lost journal derives the same message.
fn encode_message(Record { instruction, payer_bic, payee_bic, transfer, .. }: &Record) -> String {
    let [debtor, creditor] = [&instruction.debtor, &instruction.creditor].map(|party| (&party.name, &party.iban));
    let original = instruction.return_of.as_ref().map(|original| (&original.id, &original.reason_code));
    let fields = (
        payer_bic,
        &instruction.id,
        payee_bic,
        &instruction.currency,
        transfer.map(|transfer| transfer.amount.to_string()),
        debtor,
        creditor,
        &instruction.end_to_end_id,
        &instruction.remittance,
        original,
    );
    serde_json::to_string(&fields).expect("the fields contain no map")
}

pub fn compute_message_hash(record: &Record) -> MessageHash {
    record.salt.map_or(MessageHash::ZERO, |salt| MessageHash::from_message(&salt.0, encode_message(record).as_bytes()))
}

/// The decision of the outgoing `record`, given the `receipt` of a settled transfer with its accounts and amount and
/// with `order_reference`. A lost journal may have sent that transfer for another payment with the same id.
pub async fn decide_by_message(
    gateway: &Gateway,
    record: &Record,
    order_reference: Reference,
    receipt: LedgerReceipt,
) -> Result<Decision> {
    let (account, Transfer { from, to, amount }) =
        (gateway.get_sender(record)?, record.transfer.expect(OPEN_PAYMENT_INVARIANT));
    let (key, message_hash) = (account.key.get_public_key(), compute_message_hash(record));
    let order = Payment {
        created_at_ms: Some(receipt.transaction_id.get_created_ms()),
        deadline_ms: record.deadline_ms.unwrap_or(0),
        ..Payment::new(from, order_reference, Action::build_transfer(to, amount, message_hash, record.returns))
    };
    let mut has_other_message = false;
    // The id also depends on the deadline, the key and a return's link, so only the body proves a difference.
    if order.build_body(key)?.compute_id(&gateway.client.get_chain_id()) != receipt.transaction_id {
        let position = ReceiptPosition { height: receipt.height, index: receipt.index };
        let fetch_body = async { gateway.client.get_body(&gateway.client.get_receipt(position).await?).await };
        let body = Box::pin(fetch_body).await.with_context(|| {
            format!("id {:?} was paid at {position}, but no node supplies that message hash", record.instruction.id)
        })?;
        // Another key gives another salt, so the hashes are then not comparable.
        let has_same_salt = body.key == key && record.salt == Some(account.salt_secret.derive_salt(record.reference));
        let paid_hash = body.parse_action().ok().and_then(|action| action.get_message_hash());
        has_other_message = has_same_salt && paid_hash.is_some_and(|hash| hash != message_hash);
    }
    Ok(Decision { reason: has_other_message.then(build_duplicate_reason), receipt: Some(receipt) })
}

/// Decides `record` if it has an `unchecked_debit`.
pub async fn check_adopted_debit(gateway: &Gateway, record: &mut Record) -> Result<()> {
    if let Some(entry) = record.unchecked_debit.take() {
        let decision = decide_by_message(gateway, record, entry.reference, LedgerReceipt::from_entry(&entry)).await?;
        record.set_decision(decision);
    }
    Ok(())
}
