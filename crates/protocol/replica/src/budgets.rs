//! How much work each peer, and all peers together, may cause on the replica thread (N21, N22).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use qledger_types::{
    CollectorMessage, Domain, Membership, Message, Operation, PublicKey, Signature, SignatureVerifier, SignedPayload,
    ValidatorId,
};

/// Work units that a peer may cause per period, where one unit is about 25 µs.
const WORK_BUDGET: u32 = 8192;
/// A peer that sends this many invalid messages is ignored for the rest of the period.
const MAX_INVALID_COUNT: u32 = 8;
const BUDGET_PERIOD_MS: u64 = 1000;
const SIGNATURE_CHECK_UNITS: u32 = 2;
/// Signature checks per period for all peers together. Beyond it, each peer gets only an equal share of this rate.
const SHARED_CHECK_BUDGET: u64 = 4096;
/// The longest time for which past checks count against a peer's share.
const MAX_DEBT_MS: u64 = 30_000;

/// The work units that `message` costs, apart from its work on lanes. `sender` is `None` for an observer.
pub(crate) fn estimate_cost(membership: &Membership, sender: Option<ValidatorId>, message: &Message) -> u32 {
    match message {
        Message::ResendRequest => 2048,
        Message::Valid(_)
        | Message::Chain(_)
        | Message::Disputed(_)
        | Message::RoundCertificate(_)
        | Message::CertificateRequest { .. }
        | Message::RecoveryQuery { .. } => 256,
        Message::Operation(Operation::Evidence(evidence)) => {
            let offender = membership.validators.get(usize::from(evidence.get_offender()));
            let former_key_count = offender.map_or(0, |offender| offender.former_keys.len() as u32);
            former_key_count.saturating_mul(SIGNATURE_CHECK_UNITS).saturating_add(32)
        }
        Message::LateProposal(_) | Message::Operation(_) | Message::Rejoin(_) => 32,
        Message::Collector(CollectorMessage::VoteRequest(request)) => {
            (request.signers.len() as u32 / 4).saturating_add(16)
        }
        Message::RelayedNonces(_) => 16,
        // A validator relays the answers of all others to an observer (C18).
        Message::RecoveryAnswer(answer) if answer.latest_vote.is_none() => 8,
        Message::RecoveryAnswer(_) => 32,
        Message::Vote { proposal: Some(_), .. } if sender.is_none() => 32,
        Message::Vote { vote, .. } if vote.declaration.is_some() && sender != Some(vote.validator) => {
            SIGNATURE_CHECK_UNITS
        }
        _ => 0,
    }
}

/// Whether the signature checks of `message` count against the budget of all peers. They are counted as they happen:
/// honest peers send many duplicates, which cost nothing but would exhaust a total of estimates.
pub(crate) fn uses_shared_budget(message: &Message) -> bool {
    matches!(
        message,
        Message::Valid(_)
            | Message::Disputed(_)
            | Message::RoundCertificate(_)
            | Message::Operation(_)
            | Message::LateProposal(_)
            | Message::Rejoin(_)
    )
}

struct CountingVerifier {
    inner: Arc<dyn SignatureVerifier>,
    check_count: AtomicU64,
}

impl SignatureVerifier for CountingVerifier {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool {
        self.check_count.fetch_add(1, Ordering::Relaxed);
        self.inner.verify(key, domain, payload, signature)
    }

    fn verify_batch(&self, items: &[SignedPayload]) -> bool {
        self.check_count.fetch_add(items.len() as u64, Ordering::Relaxed);
        self.inner.verify_batch(items)
    }
}

#[derive(Default, Clone, Copy)]
struct Usage {
    work_done: u32,
    invalid_count: u32,
    /// The time at which the peer's share will have covered its past checks.
    debt_end_ms: u64,
}

pub(crate) struct Budgets {
    verifier: Arc<CountingVerifier>,
    /// By key, so that a reconnection resets nothing.
    usages: BTreeMap<PublicKey, Usage>,
    period_start_ms: u64,
    shared_check_count: u64,
}

impl Budgets {
    /// Also returns the verifier whose checks [`Self::finish_checks`] charges.
    pub fn new(inner: Arc<dyn SignatureVerifier>) -> (Self, Arc<dyn SignatureVerifier>) {
        let verifier = Arc::new(CountingVerifier { inner, check_count: AtomicU64::new(0) });
        (
            Self { verifier: verifier.clone(), usages: BTreeMap::new(), period_start_ms: 0, shared_check_count: 0 },
            verifier,
        )
    }

    fn get_usage(&mut self, peer: PublicKey, now_ms: u64) -> &mut Usage {
        if now_ms >= self.period_start_ms.saturating_add(BUDGET_PERIOD_MS) {
            (self.period_start_ms, self.shared_check_count) = (now_ms, 0);
            self.usages.retain(|_, usage| {
                (usage.work_done, usage.invalid_count) = (0, 0);
                usage.debt_end_ms > now_ms
            });
        }
        self.usages.entry(peer).or_default()
    }

    /// Returns whether `peer` may cause `cost` more units of work.
    pub fn charge_cost(&mut self, peer: PublicKey, cost: u32, now_ms: u64) -> bool {
        let usage = self.get_usage(peer, now_ms);
        usage.work_done = usage.work_done.saturating_add(cost);
        usage.invalid_count < MAX_INVALID_COUNT && (cost == 0 || usage.work_done <= WORK_BUDGET)
    }

    pub fn record_invalid(&mut self, peer: PublicKey, now_ms: u64) {
        let usage = self.get_usage(peer, now_ms);
        usage.invalid_count = usage.invalid_count.saturating_add(1);
    }

    /// Whether `peer` has sent half of the invalid messages that this period allows.
    pub fn is_near_invalid_limit(&mut self, peer: PublicKey, now_ms: u64) -> bool {
        self.get_usage(peer, now_ms).invalid_count >= MAX_INVALID_COUNT / 2
    }

    /// Returns whether `peer` may cause signature checks now. If so, call [`Self::finish_checks`] after them.
    pub fn begin_checks(&mut self, peer: PublicKey, now_ms: u64) -> bool {
        self.verifier.check_count.store(0, Ordering::Relaxed);
        let usage = *self.get_usage(peer, now_ms);
        usage.invalid_count < MAX_INVALID_COUNT
            && (self.shared_check_count < SHARED_CHECK_BUDGET
                || usage.debt_end_ms <= now_ms.saturating_add(BUDGET_PERIOD_MS))
    }

    /// Charges the checks since [`Self::begin_checks`] to the total, and to the share of `peer` among `peer_count`.
    pub fn finish_checks(&mut self, peer: PublicKey, peer_count: usize, now_ms: u64) {
        let check_count = self.verifier.check_count.load(Ordering::Relaxed);
        self.shared_check_count = self.shared_check_count.saturating_add(check_count);
        let debt_ms = check_count
            .saturating_mul(peer_count as u64)
            .saturating_mul(BUDGET_PERIOD_MS)
            .div_ceil(SHARED_CHECK_BUDGET);
        let usage = self.get_usage(peer, now_ms);
        usage.debt_end_ms =
            usage.debt_end_ms.max(now_ms).saturating_add(debt_ms).min(now_ms.saturating_add(MAX_DEBT_MS));
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::{ChainVerifier, Hash};

    use super::*;

    #[test]
    fn exhausted_budget_blocks_costly_messages_until_the_next_period() {
        let ((mut budgets, _), peer) = (Budgets::new(Arc::new(ChainVerifier(Hash::ZERO))), PublicKey::ZERO);
        assert_eq!([WORK_BUDGET, 1, 0].map(|cost| budgets.charge_cost(peer, cost, 0)), [true, false, true]);
        (0..MAX_INVALID_COUNT).for_each(|_| budgets.record_invalid(peer, 0));
        assert!(!budgets.charge_cost(peer, 0, BUDGET_PERIOD_MS - 1));
        assert!(budgets.charge_cost(peer, WORK_BUDGET, BUDGET_PERIOD_MS));
    }
}
