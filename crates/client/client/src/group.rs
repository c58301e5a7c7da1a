//! Groups of transfers that settle together or not at all, exactly once by one reference (K21).

use std::collections::HashMap;
use std::time::Duration;

use qledger_schema::{Outcome, Refusal};
use qledger_types::{
    AccountId, Action, GroupHash, Hash, HashTag, MAX_GROUP_LEGS, OrderId, PublicKey, Reference, Transaction,
    TransactionBody, build_group, build_net_group, check_group, sign_bulk,
};

use crate::evidence::Answer;
use crate::failover::{Fanout, MAX_FANOUT};
use crate::outcome::list_unproved_legs;
use crate::payment::build_config_error;
use crate::{
    Client, ClientError, KeySource, OrderEvidence, Payment, RawClient, RequestKind, TransactionOutcome,
    check_creation_time, decide_group,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Leg {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Group {
    /// The reference of each sender's first leg, so any sender can find or cancel the group by it.
    pub reference: Reference,
    /// In execution order. A leg can spend what an earlier one credits.
    pub legs: Vec<Leg>,
    /// See [`Payment::deadline_ms`].
    pub deadline_ms: u64,
    /// See [`Payment::created_at_ms`]. A group that takes long to sign names the time at which it will be submitted.
    pub created_at_ms: Option<u64>,
    /// Whether all credits precede all debits, so that a sender needs funds only for its net debit (V60).
    pub is_net: bool,
    /// Empty, or one for each leg. They then replace the references that follow from `reference`, for example to commit
    /// to each leg's message (O15).
    pub leg_references: Vec<Reference>,
}

impl Group {
    /// A group that settles leg by leg, without a deadline.
    pub fn new(reference: Reference, legs: Vec<Leg>, created_at_ms: Option<u64>) -> Self {
        Self { reference, legs, deadline_ms: 0, created_at_ms, is_net: false, leg_references: Vec::new() }
    }

    /// A sender must check bodies that another built before it signs any. Fails unless they are the legs of this group,
    /// with its creation time. Their deadlines are not checked.
    pub fn check_bodies(&self, bodies: &[TransactionBody]) -> Result<(), ClientError> {
        check_group(bodies.iter()).map_err(build_config_error)?;
        let payments = self.list_payments()?;
        let is_expected = |(payment, body): (&Payment, _)| {
            Payment::from_body(body).is_some_and(|actual| {
                (actual.id, actual.created_at_ms) == (payment.id, payment.created_at_ms)
                    && actual.action.is_retry_of(payment.action)
            })
        };
        let Some(index) = payments.iter().zip(bodies).position(|pair| !is_expected(pair)) else { return Ok(()) };
        let (Leg { from, to, amount }, order) = (self.legs[index], payments[index].get_order_id()?);
        Err(ClientError::Config(format!(
            "leg {index} of {} differs from the expected leg {index} of {}: from {from}, to {to}, amount {amount}, \
             reference {}, created_ms {}, is_net {}",
            bodies.len(),
            payments.len(),
            order.reference,
            order.created_ms,
            self.is_net
        )))
    }

    /// The payment of each leg, with a zero `group_hash`.
    pub fn list_payments(&self) -> Result<Vec<Payment>, ClientError> {
        if !(1..=MAX_GROUP_LEGS).contains(&self.legs.len()) {
            return Err(build_config_error(qledger_types::GroupError::LegCount(self.legs.len())));
        }
        if ![0, self.legs.len()].contains(&self.leg_references.len()) {
            let (reference_count, leg_count) = (self.leg_references.len(), self.legs.len());
            return Err(ClientError::Config(format!(
                "leg_references has {reference_count} items, expected 0 or {leg_count}"
            )));
        }
        let first = Payment::new(self.legs[0].from, self.reference, Action::Cancel);
        let created_at_ms = Some(Payment { created_at_ms: self.created_at_ms, ..first }.get_order_id()?.created_ms);
        let (leg_count, mut counts) = (self.legs.len() as u16, HashMap::<AccountId, u32>::new());
        let build_payment = |(leg_index, &Leg { from, to, amount }): (u16, _)| {
            let reference = match *counts.entry(from).and_modify(|count| *count += 1).or_default() {
                0 => self.reference,
                count => Hash::from_parts(HashTag::LegReference, &[&self.reference.0, &count.to_le_bytes()]).into(),
            };
            let reference = self.leg_references.get(usize::from(leg_index)).copied().unwrap_or(reference);
            let action =
                Action::Leg { to, amount, leg_index, leg_count, group_hash: GroupHash::ZERO, is_net: self.is_net };
            Payment { deadline_ms: self.deadline_ms, created_at_ms, ..Payment::new(from, reference, action) }
        };
        Ok((0..).zip(&self.legs).map(build_payment).collect())
    }
}

impl Client {
    /// The unsigned legs. Each sender checks all of them with [`Group::check_bodies`], and signs its own. Pass the signed
    /// legs, in order, to [`Self::submit_transactions`].
    pub async fn prepare_group(
        &self,
        group: &Group,
        get_public_key: impl Fn(AccountId) -> PublicKey,
    ) -> Result<Vec<TransactionBody>, ClientError> {
        let build_transfer = |(payment, &Leg { from, to, amount })| {
            Payment { action: Action::Transfer { to, amount }, ..payment }.build_body(get_public_key(from))
        };
        let transfers: Vec<_> =
            group.list_payments()?.into_iter().zip(&group.legs).map(build_transfer).collect::<Result<_, _>>()?;
        self.require_order_rules().await?;
        if group.is_net { build_net_group(&transfers) } else { build_group(&transfers) }.map_err(build_config_error)
    }

    /// Like [`Self::send_payment`], with one outcome for each leg. An error means that nothing was sent.
    pub async fn send_group(&self, group: &Group, keys: KeySource<'_>) -> Result<Vec<TransactionOutcome>, ClientError> {
        self.limit_call(async move {
            let (bodies, mut transactions) =
                (self.prepare_group(group, |from| keys(from).get_public_key()).await?, Vec::new());
            bodies[0].get_created_ms().map_or(Ok(()), check_creation_time)?;
            for bulk in bodies.chunk_by(|left, right| left.key == right.key) {
                let signed = sign_bulk(&self.get_chain_id(), &keys(bulk[0].from.get()), bulk);
                transactions.extend(signed.map_err(build_config_error)?);
            }
            Ok(self.submit_chunks(&transactions, Some(keys)).await)
        })
        .await
    }

    /// The outcomes of a group, or `None` if no leg has one. It signs nothing.
    pub async fn find_group(&self, group: &Group) -> Result<Option<Vec<TransactionOutcome>>, ClientError> {
        self.limit_call(async move {
            let legs = group.list_payments()?;
            let outcomes = self.find_outcomes(&legs).await?;
            if outcomes.iter().all(Option::is_none) {
                return Ok(None);
            }
            let unknown = TransactionOutcome::from_error("a leg has no known result");
            let outcomes = Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.unwrap_or(unknown.clone())));
            Ok(Some(self.complete_group(&legs, &outcomes, &[]).await))
        })
        .await
    }

    /// A member's token cannot look a foreign leg up, but gets its result for the signed `unit` (PR3). The node must have
    /// the block that cancelled a leg, so that it cannot admit the group.
    async fn fetch_leg_answers(
        &self,
        node: &RawClient,
        orders: &[OrderId],
        unit: &[Transaction],
    ) -> Result<Vec<Answer>, ClientError> {
        let mut answers = vec![(Outcome::Unknown, OrderEvidence::default()); orders.len()];
        self.complete_answers(node, orders, &mut answers).await?;
        let is_forbidden = |(claim, _): &Answer| *claim == Outcome::Refused(Refusal::Forbidden);
        let unit_orders: Vec<_> =
            unit.iter().map(|row| row.body.get_order_id()).collect::<Option<_>>().unwrap_or_default();
        if unit_orders.is_empty() || !answers.iter().any(is_forbidden) {
            return Ok(answers);
        }
        let (batch, proofs) = node.submit_list(&self.get_chain_id(), unit, true, Duration::ZERO).await?;
        let unit_answers = self.verify_answer(node, &unit_orders, &batch.outcomes, &proofs).await?;
        let unit_answers: HashMap<_, _> = unit_orders.iter().zip(unit_answers).collect();
        for (order, answer) in orders.iter().zip(&mut answers).filter(|(_, answer)| is_forbidden(answer)) {
            match unit_answers.get(order) {
                // Only an open order gets this refusal (V44).
                Some((Outcome::Refused(Refusal::UsedReference), evidence)) => {
                    *answer = (Outcome::Pending, evidence.clone())
                }
                Some(unit_answer) => answer.clone_from(unit_answer),
                None => {}
            }
        }
        Ok(answers)
    }

    /// If a leg is cancelled, asks every node for the legs without an outcome. One that all of them report as pending
    /// counts as cancelled (O7).
    async fn resolve_open_legs(
        &self,
        legs: &[Payment],
        outcomes: &mut [TransactionOutcome],
        unit: &[Transaction],
    ) -> Result<(), ClientError> {
        let find_cancel = |outcome: &TransactionOutcome| match outcome {
            TransactionOutcome::Cancelled(receipt) => Some(receipt.clone()),
            _ => None,
        };
        let Some(cancel) = outcomes.iter().find_map(find_cancel) else { return Ok(()) };
        let indexes = list_unproved_legs(outcomes);
        if indexes.is_empty()
            || indexes.iter().any(|index| !matches!(outcomes[*index], TransactionOutcome::Unknown { .. }))
        {
            return Ok(());
        }
        let open_legs = Vec::from_iter(indexes.iter().map(|index| legs[*index]));
        let orders = &open_legs.iter().map(Payment::get_order_id).collect::<Result<Vec<_>, _>>()?;
        let min_height = self.get_verified_height().max(cancel.height);
        let fetch_answers = |node: RawClient| async move {
            Box::pin(self.fetch_leg_answers(&node.with_min_height(min_height), orders, unit)).await
        };
        let responses = self.node_set.collect_answers(RequestKind::Download, Fanout::All, fetch_answers).await?;
        self.save_head().await?;
        let list_answers = |position: usize| responses.iter().map(move |(_, answers)| &answers[position]);
        let select_evidence = |position| {
            let proved = list_answers(position).find(|(_, evidence)| evidence.is_final());
            Ok(proved.map(|(_, evidence)| evidence.clone()).unwrap_or_default())
        };
        let evidence = Vec::from_iter((0..orders.len()).map(select_evidence));
        let is_complete = responses.len() >= self.node_set.count_nodes().min(MAX_FANOUT);
        for (position, outcome) in self.decide_outcomes(&open_legs, evidence).await?.into_iter().enumerate() {
            let is_pending = is_complete
                && list_answers(position).all(|(claim, evidence)| *claim == Outcome::Pending && !evidence.is_final());
            outcomes[indexes[position]] =
                if is_pending { TransactionOutcome::Cancelled(cancel.clone()) } else { outcome };
        }
        Ok(())
    }

    /// [`decide_group`], with the receipts around the first executed leg. `unit` has the signed legs, or is empty.
    pub(crate) async fn complete_group(
        &self,
        legs: &[Payment],
        outcomes: &[TransactionOutcome],
        unit: &[Transaction],
    ) -> Vec<TransactionOutcome> {
        let mut outcomes = outcomes.to_vec();
        // After an error the open legs stay unknown, and so does the group.
        let _ = Box::pin(self.resolve_open_legs(legs, &mut outcomes, unit)).await;
        let executed = Vec::from_iter((0..).zip(&outcomes).filter_map(|(leg_index, outcome)| match outcome {
            TransactionOutcome::Executed(receipt) => Some(((receipt.height, receipt.index - leg_index), receipt)),
            _ => None,
        }));
        let group = match executed.first() {
            None => Vec::new(),
            Some((start, _)) if executed.len() == legs.len() && executed.iter().all(|leg| leg.0 == *start) => {
                executed.iter().map(|(_, receipt)| (*receipt).clone()).collect()
            }
            Some(&((height, index), _)) => {
                self.get_receipt_range(height, index..index + legs.len() as u32).await.unwrap_or_default()
            }
        };
        decide_group(legs, &outcomes, &group)
    }
}
