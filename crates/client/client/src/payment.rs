//! Orders, their references and their creation times (O1 to O4).

use std::time::{SystemTime, UNIX_EPOCH};

use qledger_schema::HOLD_ORDER_PREFIX;
use qledger_types::{
    AccountId, Action, MAX_CLOCK_SKEW_MS, ORDER_RULE_VERSION, OrderId, PaymentId, PublicKey, Reference,
    TransactionBody, UPGRADE_PAUSE_MS,
};

use crate::{Client, ClientError};

/// Within this many blocks after the upgrade, a clock may still be below the floor (V35).
const UPGRADE_BLOCK_COUNT: u64 = 1024;
/// At one block per millisecond, this many blocks after the upgrade end above the carry second (V35).
const CARRY_BLOCK_COUNT: u64 = MAX_CLOCK_SKEW_MS + 2000;

/// An order. It has one result, however often and from however many machines it is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payment {
    pub id: PaymentId,
    pub action: Action,
    /// The latest block time at which it can settle, in Unix milliseconds; 0 means none.
    pub deadline_ms: u64,
    /// When the order was created, in Unix milliseconds. Every retry must have the same time. `None` stands for the time
    /// in the reference, which must then be a UUIDv7.
    pub created_at_ms: Option<u64>,
}

impl Payment {
    pub fn new(from: AccountId, reference: Reference, action: Action) -> Self {
        Self { id: PaymentId { from, reference }, action, deadline_ms: 0, created_at_ms: None }
    }

    /// A new order with a random reference: a UUIDv7, or for a post or void one that its hold names (W9).
    pub fn generate(from: AccountId, action: Action, created_ms: u64) -> Self {
        let mut reference = build_reference(created_ms, rand::random());
        if matches!(action, Action::Post { .. } | Action::Void { .. }) {
            reference = Reference(rand::random());
            reference.0[..HOLD_ORDER_PREFIX.len()].copy_from_slice(HOLD_ORDER_PREFIX);
        }
        Self { created_at_ms: Some(created_ms), ..Self::new(from, reference, action) }
    }

    /// `None` if `body` is malformed. A body of an earlier version has the creation time 0, which precedes the upgrade.
    pub fn from_body(body: &TransactionBody) -> Option<Self> {
        let payment = Self::new(body.from.get(), body.reference, body.parse_action().ok()?);
        let created_at_ms = Some(body.get_created_ms().unwrap_or(0));
        Some(Self { deadline_ms: body.deadline_ms.get(), created_at_ms, ..payment })
    }

    pub fn to_cancel(self) -> Self {
        Self { action: Action::Cancel, deadline_ms: 0, ..self }
    }

    /// Fails if the order has no creation time (O2).
    pub fn get_order_id(&self) -> Result<OrderId, ClientError> {
        let PaymentId { from, reference } = self.id;
        let created_ms = self.created_at_ms.or(get_reference_time(reference)).ok_or_else(|| {
            build_config_error(format!("reference {reference} is no UUIDv7, so the order needs created_at_ms"))
        })?;
        Ok(OrderId { from, reference, created_ms })
    }

    /// Needs no node, so it also serves a signer that is offline.
    pub fn build_body(&self, key: PublicKey) -> Result<TransactionBody, ClientError> {
        self.action.get_new_key().map_or(Ok(()), |key| key.check_usable()).map_err(build_config_error)?;
        let body = TransactionBody::from_order(self.get_order_id()?, key, self.action);
        Ok(TransactionBody { deadline_ms: self.deadline_ms.into(), ..body })
    }
}

/// A UUIDv7 (RFC 9562). Its version and variant replace the high bits of bytes 0 and 2 of `suffix`.
pub fn build_reference(created_ms: u64, suffix: [u8; 10]) -> Reference {
    let mut bytes = [0; 16];
    bytes[..6].copy_from_slice(&created_ms.to_be_bytes()[2..]);
    bytes[6..].copy_from_slice(&suffix);
    (bytes[6], bytes[8]) = (bytes[6] & 0x0F | 0x70, bytes[8] & 0x3F | 0x80);
    Reference(bytes)
}

/// The time in a UUIDv7, in Unix milliseconds. `None` for any other reference.
pub fn get_reference_time(Reference(bytes): Reference) -> Option<u64> {
    (bytes[6] >> 4 == 7 && bytes[8] >> 6 == 0b10).then(|| (u128::from_be_bytes(bytes) >> 80) as u64)
}

pub(crate) fn get_clock_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// For an order that is sent at once. No block executes it yet, and its signed bytes could settle hours later.
pub fn check_creation_time(created_ms: u64) -> Result<(), ClientError> {
    match created_ms.saturating_sub(get_clock_ms()) {
        ..=MAX_CLOCK_SKEW_MS => Ok(()),
        excess_ms => Err(build_config_error(format!(
            "the creation time is in the future, {excess_ms} ms ahead of this machine's clock; check its UTC offset"
        ))),
    }
}

pub(crate) fn build_config_error(error: impl ToString) -> ClientError {
    ClientError::Config(error.to_string())
}

impl Client {
    /// That of the next block, as of the latest call.
    pub fn get_rule_version(&self) -> u16 {
        self.state.chain.lock().get_latest_membership().get_rule_version()
    }

    /// Fails under a rule version below 4 (O4). It sends no request if the client has surveyed its nodes.
    pub async fn require_order_rules(&self) -> Result<(), ClientError> {
        if !self.has_current_survey() || self.get_rule_version() < ORDER_RULE_VERSION {
            Box::pin(self.get_recent_membership()).await?;
        }
        // The listed nodes may lack the block of the upgrade.
        if self.get_rule_version() < ORDER_RULE_VERSION {
            Box::pin(self.get_membership()).await?;
        }
        match self.get_rule_version() {
            ORDER_RULE_VERSION.. => Ok(()),
            version => Err(build_config_error(format!(
                "the chain runs rule version {version}, under which this client signs nothing; its operators must run \
                 `qledger upgrade`"
            ))),
        }
    }

    /// The time for a new order: this machine's clock, but never one below the floor of the upgrade (O2).
    pub async fn select_creation_time(&self) -> Result<u64, ClientError> {
        self.require_order_rules().await?;
        let upgrade_height = self.state.chain.lock().find_last_height_before(ORDER_RULE_VERSION);
        let Some(height) = upgrade_height.filter(|height| self.state.get_head().height < height + UPGRADE_BLOCK_COUNT)
        else {
            return Ok(get_clock_ms());
        };
        // The first block of version 4 sets that floor, and no later block has an earlier time.
        if self.state.get_head().height == height {
            self.get_header(height + 1).await?;
        }
        Ok(get_clock_ms().max(self.state.get_head().time_ms + UPGRADE_PAUSE_MS))
    }

    /// The time of the last block before rule version 4, as of the latest call. The next block is the first of version 4,
    /// so its time is not earlier. `None` if the chain began with version 4, or has not reached it.
    pub fn get_upgrade_time_ms(&self) -> Option<u64> {
        let chain = self.state.chain.lock();
        let epoch = chain.list_epoch_ends().filter(|(_, ended)| ended.get_rule_version() < ORDER_RULE_VERSION).count();
        let transition = chain.list_transitions((epoch as u64).checked_sub(1)?, epoch as u64).pop()?;
        (transition.membership.get_rule_version() >= ORDER_RULE_VERSION).then_some(transition.certified.header.time_ms)
    }

    /// The first time above the carry second (V35), or a later one if no node has the first block of version 4. It is
    /// 0 if that time has long passed. Call [`Self::select_creation_time`] first.
    pub async fn find_carry_end_ms(&self) -> Result<u64, ClientError> {
        let head = self.state.get_head();
        let upgrade_height = self.state.chain.lock().find_last_height_before(ORDER_RULE_VERSION);
        let Some(height) = upgrade_height.filter(|height| head.height < height + CARRY_BLOCK_COUNT) else {
            return Ok(0);
        };
        let time_ms = match self.get_header(height + 1).await {
            Ok(header) => header.time_ms,
            Err(error) if error.is_fatal() || head.height <= height => return Err(error),
            Err(_) => head.time_ms,
        };
        Ok((time_ms + MAX_CLOCK_SKEW_MS) / 1000 * 1000 + 1000)
    }

    /// Whether an earlier rule version may have paid an order of this time, as of the latest call (O7).
    pub fn precedes_upgrade(&self, created_ms: u64) -> bool {
        let is_upgraded = self.get_rule_version() >= ORDER_RULE_VERSION;
        let is_carried = |upgrade_ms: u64| created_ms / 1000 <= (upgrade_ms + MAX_CLOCK_SKEW_MS) / 1000;
        !is_upgraded || self.get_upgrade_time_ms().is_some_and(is_carried)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_uuid_of_version_7_has_a_time() {
        let parse_time = |text| get_reference_time(Reference::parse_text(text).unwrap());
        // The example of RFC 9562, appendix A.6.
        assert_eq!(parse_time("017F22E2-79B0-7CC3-98C4-DC0C0C07398F"), Some(1_645_557_742_000));
        assert_eq!(parse_time("017F22E2-79B0-4CC3-98C4-DC0C0C07398F"), None);
        assert_eq!(parse_time("017F22E2-79B0-7CC3-D8C4-DC0C0C07398F"), None);
        for suffix in [[0; 10], [0xFF; 10]] {
            assert_eq!(get_reference_time(build_reference(1_645_557_742_000, suffix)), Some(1_645_557_742_000));
        }
    }

    #[test]
    fn given_time_takes_precedence_and_an_order_without_a_time_has_no_body() {
        let payment = Payment::generate(1, Action::Cancel, 5000);
        let get_time = |payment: Payment| payment.build_body(PublicKey::ZERO).ok()?.get_created_ms();
        assert_eq!(get_time(Payment { created_at_ms: None, ..payment }), Some(5000));
        assert_eq!(get_time(Payment { created_at_ms: Some(7), ..payment }), Some(7));
        assert_eq!(get_time(Payment::new(1, Reference([1; 16]), Action::Cancel)), None);
    }
}
