//! Groups of transfers that settle together or not at all, exactly once by one reference (K21).

use std::collections::HashMap;

use qledger_types::{
    AccountId, Action, GroupError, GroupHash, Hash, HashTag, Height, MAX_GROUP_LEGS, PublicKey, Reference,
    TransactionBody, build_group, check_group, sign_bulk,
};

use crate::payment::build_config_error;
use crate::reference_check::Purpose;
use crate::submit::ExpiryPolicy;
use crate::{CheckOptions, Client, ClientError, KeySource, Payment, TransactionOutcome};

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
    /// See [`Payment::unused_through`].
    pub unused_through: Option<Height>,
    /// See [`Payment::created_at_ms`].
    pub created_at_ms: Option<u64>,
}

pub enum PreparedGroup {
    /// Each sender checks all bodies with [`Group::check_bodies`], and signs its own.
    Unsigned(Vec<TransactionBody>),
    /// The reference is used. A leg without a receipt has the outcome of the leg that prevents it.
    Decided(Vec<TransactionOutcome>),
}

impl Group {
    /// [`Client::check_group`] for a sender without a node. `unused_through` must be its own knowledge, as from
    /// [`Client::find_payment`] for each account that it signs for: a later height could pay twice.
    pub fn check_bodies(&self, bodies: &[TransactionBody]) -> Result<(), ClientError> {
        check_group(bodies.iter()).map_err(build_config_error)?;
        let payments = self.list_payments().map_err(build_config_error)?;
        if self.created_at_ms.is_some() {
            return Err(build_config_error("created_at_ms needs a node; use Client::check_group, or omit it"));
        }
        let known_height = self.unused_through.ok_or_else(|| build_config_error("unused_through is not set"))?;
        let signed_height = get_signed_height(bodies);
        if signed_height > known_height {
            return Err(ClientError::Config(format!(
                "a leg has unused_through {signed_height}, but the reference is known to be unused only through height \
                 {known_height}"
            )));
        }
        let is_expected = |(payment, body): (&Payment, _)| {
            Payment::from_body(body)
                .is_some_and(|actual| actual.id == payment.id && actual.action.is_retry_of(payment.action))
        };
        let Some(index) = payments.iter().zip(bodies).position(|pair| !is_expected(pair)) else { return Ok(()) };
        let (Leg { from, to, amount }, reference) = (self.legs[index], payments[index].id.reference);
        Err(ClientError::Config(format!(
            "leg {index} of {} differs from the expected leg {index} of {}: from {from}, to {to}, amount {amount}, \
             reference {reference}",
            bodies.len(),
            payments.len()
        )))
    }

    /// The payment of each leg, with a zero `group_hash`.
    pub fn list_payments(&self) -> Result<Vec<Payment>, GroupError> {
        if !(1..=MAX_GROUP_LEGS).contains(&self.legs.len()) {
            return Err(GroupError::LegCount(self.legs.len()));
        }
        let (leg_count, mut counts) = (self.legs.len() as u16, HashMap::<AccountId, u32>::new());
        let build_payment = |(leg_index, &Leg { from, to, amount })| {
            let reference = match *counts.entry(from).and_modify(|count| *count += 1).or_default() {
                0 => self.reference,
                count => Hash::from_parts(HashTag::LegReference, &[&self.reference.0, &count.to_le_bytes()]).into(),
            };
            let action = Action::Leg { to, amount, leg_index, leg_count, group_hash: GroupHash::ZERO };
            let Self { deadline_ms, unused_through, created_at_ms, .. } = *self;
            Payment { deadline_ms, unused_through, created_at_ms, ..Payment::new(from, reference, action) }
        };
        Ok((0..).zip(&self.legs).map(build_payment).collect())
    }
}

/// The same legs with twice the lifetime, or `None` if that cannot grow. A lifetime counts blocks, so a shorter block
/// interval ends it sooner. The payment ids and `unused_through` stay, so at most one of the two groups settles (K21).
pub fn extend_group(bodies: &[TransactionBody]) -> Option<Vec<TransactionBody>> {
    let build_transfer = |body: &TransactionBody| {
        let Payment { id, action, unused_through, .. } = Payment::from_body(body)?;
        let action = Action::Transfer { to: action.get_to()?, amount: body.amount.get() };
        let transfer =
            TransactionBody::new_unique(id, body.key, action, unused_through?, body.lifetime.get().saturating_mul(2));
        Some(TransactionBody { deadline_ms: body.deadline_ms, ..transfer })
    };
    let transfers: Vec<_> = bodies.iter().map(build_transfer).collect::<Option<_>>()?;
    build_group(&transfers).ok().filter(|extended| extended != bodies)
}

/// The highest `unused_through` of `bodies`.
fn get_signed_height(bodies: &[TransactionBody]) -> Height {
    bodies.iter().map(|body| body.list_heights().start() - 1).max().unwrap_or(0)
}

impl Client {
    /// A sender must check bodies that another built before it signs any. Fails unless they are the legs of `group`,
    /// and no sender's reference can settle twice. Their deadlines are not checked.
    pub async fn check_group(&self, group: &Group, bodies: &[TransactionBody]) -> Result<(), ClientError> {
        self.limit_call(async move {
            let mut payments = group.list_payments().map_err(build_config_error)?;
            // The preparer may have verified a later height than this client.
            self.get_signing_height().await?;
            let options = CheckOptions { min_unused_through: get_signed_height(bodies), ..CheckOptions::default() };
            if let Some(created_at_ms) = group.created_at_ms {
                self.cache_bound_header(options.min_unused_through, created_at_ms).await?;
            }
            let search = self.check_references(&mut payments, options, Purpose::SigningGroup).await?;
            if let Some(receipt) = payments.iter().find_map(|payment| search.receipts.get(&payment.id)) {
                let (reference, from, height) = (receipt.reference, receipt.from, receipt.height);
                let message =
                    format!("reference {reference} already has a result in block {height}, for account {from}");
                return Err(ClientError::Config(message));
            }
            search.require_complete()?;
            let unused_through = payments.iter().map(|payment| payment.unused_through).min().flatten();
            Group { unused_through, created_at_ms: None, ..group.clone() }.check_bodies(bodies)
        })
        .await
    }

    /// The outcomes of a group that has a result. It signs nothing.
    pub async fn find_group(&self, group: &Group) -> Result<Option<Vec<TransactionOutcome>>, ClientError> {
        let mut legs = group.list_payments().map_err(build_config_error)?;
        self.limit_call(self.check_legs(&mut legs, CheckOptions::ALWAYS_LOOK_UP)).await
    }

    async fn check_legs(
        &self,
        legs: &mut [Payment],
        options: CheckOptions<'_>,
    ) -> Result<Option<Vec<TransactionOutcome>>, ClientError> {
        self.state.load_head().await?;
        let search = self.check_references(legs, options, Purpose::SigningGroup).await?;
        self.state.save_head().await?;
        if search.receipts.is_empty() {
            return search.require_complete().map(|_| None);
        }
        let outcomes = self.compare_results(legs, &search.receipts, HashMap::new()).await?;
        let unknown = TransactionOutcome::from_error("the leg has no known result");
        let outcomes = Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(|| unknown.clone())));
        Ok(Some(self.complete_group(legs, &outcomes).await))
    }

    /// Needs no secret key. Pass the signed legs, in order, to [`Self::submit_transactions`].
    pub async fn prepare_group(
        &self,
        group: &Group,
        get_public_key: impl Fn(AccountId) -> PublicKey,
    ) -> Result<PreparedGroup, ClientError> {
        let mut payments = group.list_payments().map_err(build_config_error)?;
        if let Some(outcomes) = self.limit_call(self.check_legs(&mut payments, CheckOptions::default())).await? {
            return Ok(PreparedGroup::Decided(outcomes));
        }
        let build_transfer = |(payment, &Leg { from, to, amount })| {
            self.build_body(&Payment { action: Action::Transfer { to, amount }, ..payment }, get_public_key(from))
        };
        let transfers: Vec<_> = payments.into_iter().zip(&group.legs).map(build_transfer).collect::<Result<_, _>>()?;
        build_group(&transfers).map(PreparedGroup::Unsigned).map_err(build_config_error)
    }

    /// Like [`Self::send_payment`], with one outcome for each leg.
    pub async fn send_group(&self, group: &Group, keys: KeySource<'_>) -> Result<Vec<TransactionOutcome>, ClientError> {
        self.limit_call(async move {
            let bodies = match self.prepare_group(group, |from| keys(from).get_public_key()).await? {
                PreparedGroup::Unsigned(bodies) => bodies,
                PreparedGroup::Decided(outcomes) => return Ok(outcomes),
            };
            let mut transactions = Vec::new();
            for bulk in bodies.chunk_by(|left, right| left.key == right.key) {
                let signed = sign_bulk(&self.get_chain_id(), &keys(bulk[0].from.get()), bulk);
                transactions.extend(signed.map_err(build_config_error)?);
            }
            Ok(self.submit_chunk(&transactions, ExpiryPolicy::ReportUnknown).await)
        })
        .await
    }
}
