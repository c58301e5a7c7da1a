//! Sends the members' transactions with the shipped client, and compares each status with the expected one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qledger_client::{Client, Group, Leg, Payment, TransactionOutcome};
use qledger_schema::ReceiptView;
use qledger_types::{AccountId, Action, PublicKey, Reference, SecretKey, SigningKey};
use tokio::time::sleep;

pub const SETTLED: &str = "settled";
const RETRY_DELAY: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct Account {
    pub id: AccountId,
    pub key: Arc<dyn SigningKey>,
}

pub struct Ledger(pub Client);

fn is_unknown(outcome: &TransactionOutcome) -> bool {
    matches!(outcome, TransactionOutcome::Unknown { .. })
}

fn check_status(outcome: TransactionOutcome, expected_status: &str) -> Result<ReceiptView> {
    match outcome {
        TransactionOutcome::Executed(receipt) if receipt.reason.as_deref().unwrap_or(SETTLED) == expected_status => {
            Ok(receipt)
        }
        outcome => bail!("the outcome is {outcome:?}, expected {expected_status}"),
    }
}

impl Ledger {
    /// Repeats the payment under one reference until it has a result.
    pub async fn execute_action(&self, sender: &Account, action: Action, expected_status: &str) -> Result<ReceiptView> {
        let created_at_ms = Some(self.0.select_creation_time().await?);
        let payment = Payment { created_at_ms, ..Payment::new(sender.id, Reference(rand::random()), action) };
        loop {
            let outcome = self.0.send_payment(&payment, Arc::clone(&sender.key)).await;
            if !is_unknown(&outcome) {
                return check_status(outcome, expected_status).with_context(|| format!("{payment:?}"));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    pub async fn settle_action(&self, sender: &Account, action: Action) -> Result<ReceiptView> {
        self.execute_action(sender, action, SETTLED).await
    }

    /// Settles an action that stores a new key in its recipient, and returns that account.
    pub async fn assign_key(&self, sender: &Account, build_action: impl Fn(PublicKey) -> Action) -> Result<Account> {
        let key = SecretKey::generate();
        let receipt = self.settle_action(sender, build_action(key.get_public_key())).await?;
        Ok(Account { id: receipt.to.context("the receipt has no recipient")?, key: Arc::new(key) })
    }

    /// Each leg is `(sender, to, amount, expected status)`.
    pub async fn execute_group(&self, legs: &[(&Account, AccountId, u64, &str)]) -> Result<()> {
        self.execute_legs(legs, false).await
    }

    pub async fn execute_legs(&self, legs: &[(&Account, AccountId, u64, &str)], is_net: bool) -> Result<()> {
        let transfers = legs.iter().map(|&(sender, to, amount, _)| Leg { from: sender.id, to, amount }).collect();
        let group = Group::new(Reference(rand::random()), transfers, Some(self.0.select_creation_time().await?));
        let group = Group { is_net, ..group };
        let get_key = |id| Arc::clone(&legs.iter().find(|leg| leg.0.id == id).expect("id is a leg's sender").0.key);
        loop {
            let outcomes = self.0.send_group(&group, &get_key).await?;
            if !outcomes.iter().any(is_unknown) {
                return outcomes
                    .into_iter()
                    .zip(legs)
                    .try_for_each(|(outcome, leg)| check_status(outcome, leg.3).map(drop));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the time of the latest block, once that exceeds `time_ms`.
    pub async fn wait_for_time(&self, time_ms: u64) -> u64 {
        loop {
            match self.0.get_latest_header().await {
                Ok(header) if header.time_ms > time_ms => return header.time_ms,
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }
}
