//! The clients that submit transactions and send the same bytes again until each has a result.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use qledger_load::keys::{derive_public_key, sign_bodies};
use qledger_load::traffic::Traffic;
use qledger_schema::Outcome;
use qledger_types::{
    AccountId, Action, MAX_CLOCK_SKEW_MS, OrderId, PublicKey, Reference, SecretKey, Transaction, TransactionBody,
};
use rand::RngExt;
use tokio::time::sleep;

use super::http::Payload;
use super::store::build_reference;
use super::{Random, Recorder, fork_random};
use crate::harness::get_unix_time_ms;

const BATCHES_PER_SECOND: u64 = 40;
/// One transfer in this many becomes an edge case; more do at rates below 1,000/s.
const EDGE_CASE_PERIOD: u64 = 100;
/// One transfer in this many gets a competing body, and so does the first of each batch.
const REPEAT_PERIOD: usize = 100;
/// One batch in this many has bodies of version 1 or 2, which nodes must refuse.
const OLD_VERSION_PERIOD: u32 = 100;
const MAX_WAIT_MS: u64 = 6000;
const RESEND_DELAY: Duration = Duration::from_millis(300);
/// Transactions of each batch that are kept for later lookups and resends.
const SAMPLES_PER_BATCH: usize = 3;

impl Recorder {
    /// Open loop: a batch leaves on schedule, whatever happened to earlier ones.
    pub(super) async fn send_load(self: Arc<Self>, mut traffic: Traffic, mut random: Random) -> Result<()> {
        let mut ticks = tokio::time::interval(Duration::from_millis(1000 / BATCHES_PER_SECOND));
        let (mut tick_count, mut sent_count) = (0, 0);
        while !self.is_stopping() {
            ticks.tick().await;
            tick_count += 1;
            let due_count = tick_count * self.rate / BATCHES_PER_SECOND - sent_count;
            if due_count == 0 {
                continue;
            }
            sent_count += due_count;
            let old_version = random.random_ratio(1, OLD_VERSION_PERIOD).then(|| random.random_range(1..=2));
            let created_ms = get_unix_time_ms();
            let bodies = Vec::from_iter(traffic.by_ref().take(due_count as usize).map(|row| {
                let order = OrderId { from: row.from, reference: Reference::ZERO, created_ms };
                TransactionBody::from_order(order, PublicKey::ZERO, Action::Transfer { to: row.to, amount: row.amount })
            }));
            let (recorder, mut random) = (Arc::clone(&self), fork_random(&mut random));
            self.spawn_client(async move {
                let transactions = recorder.sign_batch(bodies, old_version, &mut random)?;
                let mut repeat_random = fork_random(&mut random);
                let repeats = recorder.sign_repeats(&transactions, &mut repeat_random);
                tokio::try_join!(
                    recorder.resolve_transactions(transactions, &mut random),
                    recorder.resolve_transactions(repeats, &mut repeat_random)
                )
                .map(drop)
            });
        }
        Ok(())
    }

    /// Signs some of the references again: the same order, its cancel, another amount, or an order of the next second.
    fn sign_repeats(&self, transactions: &[Transaction], random: &mut Random) -> Vec<Transaction> {
        let build_repeat = |&Transaction { body, .. }: &Transaction| {
            let order = body.get_order_id()?;
            Some(match random.random_range(0..4) {
                0 => TransactionBody { deadline_ms: u64::MAX.into(), ..body },
                1 => TransactionBody::from_order(order, body.key, Action::Cancel),
                2 => TransactionBody { amount: (body.amount.get() ^ 1).into(), ..body },
                _ => TransactionBody { expiry_or_creation: (order.created_ms + 1000).into(), ..body },
            })
        };
        let repeats = sign_bodies(
            &self.chain_id,
            &Vec::from_iter(transactions.iter().step_by(REPEAT_PERIOD).filter_map(build_repeat)),
        );
        self.samples.lock().extend(repeats.first());
        repeats
    }

    fn sign_batch(
        &self,
        mut bodies: Vec<TransactionBody>,
        old_version: Option<u8>,
        random: &mut Random,
    ) -> Result<Vec<Transaction>> {
        let first_index = self.store.reserve_indexes(bodies.len());
        let edge_case_period = EDGE_CASE_PERIOD.min(self.rate / 10).max(2) as u32;
        let mut forged_offsets = Vec::new();
        for (offset, body) in bodies.iter_mut().enumerate() {
            let is_edge_case = random.random_ratio(1, edge_case_period);
            body.reference = build_reference(is_edge_case, self.run_id, first_index + offset as u64);
            if is_edge_case && random.random_ratio(1, 20) {
                forged_offsets.push(offset);
            } else if is_edge_case {
                self.apply_edge_case(body, random);
            }
            if let Some(version) = old_version {
                (body.version, body.lifetime) = (version, (u16::from(version - 1) * 10).into());
                body.expiry_or_creation = (self.get_height() + 10).into();
            }
        }
        let mut transactions = sign_bodies(&self.chain_id, &bodies);
        forged_offsets.iter().for_each(|offset| transactions[*offset].signature.0[32] ^= 1);
        self.store.write_transactions(first_index, &transactions)?;
        let mut samples = self.samples.lock();
        let edge_case = transactions.iter().find(|transaction| transaction.body.reference.0[0] != 0);
        samples.extend(transactions.iter().take(SAMPLES_PER_BATCH - 1).chain(edge_case));
        drop(samples);
        Ok(transactions)
    }

    pub(super) fn select_time_near_floor(&self, random: &mut Random) -> u64 {
        (self.get_floor_ms() + 3000).saturating_sub(random.random_range(0..5000))
    }

    fn apply_edge_case(&self, body: &mut TransactionBody, random: &mut Random) {
        match random.random_range(0..12) {
            0 => body.amount = 0.into(),
            1 => body.amount = u64::MAX.into(),
            // Whether this settles depends on the order of the account's transfers.
            2 => body.amount = random.random_range(100_000_000..600_000_000).into(),
            3 => body.target[..4].copy_from_slice(&body.from.get().to_le_bytes()),
            4 => body.target[..4].copy_from_slice(&(AccountId::MAX - 1).to_le_bytes()),
            5 => body.deadline_ms = 1.into(),
            6 => body.expiry_or_creation += MAX_CLOCK_SKEW_MS + random.random_range(0..3000),
            7 => body.lifetime = 1.into(),
            8 => body.from = (AccountId::MAX - 1).into(),
            // Races with its own expiry.
            _ => body.expiry_or_creation = self.select_time_near_floor(random).into(),
        }
    }

    /// Sends `transactions` to random nodes until each has a terminal result or a permanent refusal.
    async fn resolve_transactions(&self, mut transactions: Vec<Transaction>, random: &mut Random) -> Result<()> {
        self.sent_count.fetch_add(transactions.len() as u64, Ordering::Relaxed);
        while !transactions.is_empty() && !self.is_abandoned.load(Ordering::Relaxed) {
            let (node_index, min_height) = self.select_node(random);
            // Without a wait, the next attempt puts a second copy into another node's lane.
            let wait_ms = if random.random_ratio(1, 10) { 0 } else { MAX_WAIT_MS };
            if let Some(outcomes) = self.submit_batch(node_index, &transactions, wait_ms, min_height).await? {
                let mut needs_resend = outcomes.iter().map(|outcome| {
                    matches!(outcome, Outcome::Pending | Outcome::Unknown)
                        || matches!(outcome, Outcome::Refused(refusal) if refusal.is_retryable())
                });
                transactions.retain(|_| needs_resend.next() == Some(true));
                self.resolved_count.fetch_add((outcomes.len() - transactions.len()) as u64, Ordering::Relaxed);
            }
            if transactions.is_empty() {
                break;
            }
            sleep(RESEND_DELAY).await;
        }
        Ok(())
    }

    /// Signs with `key`, or with the test key of `from`.
    fn sign_action(&self, from: AccountId, key: Option<&SecretKey>, action: Action) -> Result<Transaction> {
        let index = self.store.reserve_indexes(1);
        let public_key = key.map_or_else(|| derive_public_key(from), SecretKey::get_public_key);
        let reference = build_reference(true, self.run_id, index);
        let order = OrderId { from, reference, created_ms: get_unix_time_ms() };
        let body = TransactionBody::from_order(order, public_key, action);
        let transaction = match key {
            Some(key) => body.sign(&self.chain_id, key),
            None => sign_bodies(&self.chain_id, &[body])[0],
        };
        self.store.write_transactions(index, &[transaction])?;
        self.samples.lock().push(transaction);
        Ok(transaction)
    }

    /// Opens an account through the JSON endpoint, then rotates its key between transfers under the old key.
    pub(super) async fn rotate_keys(self: Arc<Self>, mut random: Random) -> Result<()> {
        while !self.is_stopping() {
            let (old_key, new_key) = (SecretKey::generate(), SecretKey::generate());
            let sponsor = random.random_range(0..self.account_count);
            let action = Action::OpenAccount { key: old_key.get_public_key(), amount: 1000 };
            let opening = self.sign_action(sponsor, None, action)?;
            let mut account = None;
            while !self.is_abandoned.load(Ordering::Relaxed) {
                let (node_index, min_height) = self.select_node(&mut random);
                let target = format!("/v1/transactions?proof=true&wait_ms={MAX_WAIT_MS}");
                match self.request_json(node_index, &target, min_height, Payload::Json(&opening)).await? {
                    Some(answer) if answer["status"] != "pending" && answer["status"] != "unknown" => {
                        account = answer["receipt"]["to"].as_u64().and_then(|id| AccountId::try_from(id).ok());
                        break;
                    }
                    _ => sleep(RESEND_DELAY).await,
                }
            }
            let Some(account) = account else { continue };
            let transfer = Action::Transfer { to: sponsor, amount: 7 };
            let rotation = Action::RotateKey { key: new_key.get_public_key() };
            let steps: [&[_]; 2] = [
                &[(&old_key, transfer), (&old_key, rotation), (&old_key, transfer)],
                &[(&new_key, transfer), (&old_key, transfer)],
            ];
            for step in steps {
                let signed = step.iter().map(|(key, action)| self.sign_action(account, Some(key), *action));
                let transactions: Vec<_> = signed.collect::<Result<_>>()?;
                self.resolve_transactions(transactions.clone(), &mut random).await?;
                self.resolve_transactions(transactions, &mut random).await?;
            }
        }
        Ok(())
    }
}
