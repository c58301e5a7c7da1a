//! Fetches missing membership transitions and evidence (Y10).

use std::sync::Arc;

use qledger_quorum::verify_transition;
use qledger_registry::verify_evidence;
use qledger_storage::{Ledger, StorageError, list_new_offences};
use qledger_types::{Evidence, Height, Membership, MembershipTransition, PublicKey};

use super::Backfill;
use crate::Transport;
use crate::history::read_membership;
use crate::protocol::{Failure, Request, decode_payload};
use crate::transport::{HISTORY_TIMEOUT_MS, request_payload, run_blocking};
use crate::trust::check_transition_count;

impl<T: Transport> Backfill<T> {
    pub(super) async fn run_membership_task(&self) {
        loop {
            let results = [self.fill_transitions().await, self.fill_evidence().await];
            self.finish_pass(results.into_iter().sum()).await;
        }
    }

    pub(super) async fn fill_transitions(&self) -> Result<usize, StorageError> {
        let load_previous = |ledger: &Ledger| match ledger.find_missing_transition() {
            Some(epoch) => read_membership(ledger, epoch - 1),
            None => Ok(None),
        };
        let Some(previous) = self.call_ledger(load_previous).await?.map(Arc::new) else { return Ok(0) };
        let fetch = |peer| self.fetch_transitions(peer, Arc::clone(&previous));
        let Ok(transitions) = self.try_peers(usize::MAX, fetch).await else { return Ok(0) };
        self.call_ledger(move |ledger| ledger.insert_transitions(&transitions)).await.map(|()| 1)
    }

    async fn fill_evidence(&self) -> Result<usize, StorageError> {
        let mut stored_count = 0;
        for (height, epoch) in self.call_ledger(Ledger::list_missing_evidence).await? {
            let fetch = |peer| self.fetch_evidence(peer, height, epoch);
            if let Ok(Some(summary)) = self.call_ledger(move |ledger| ledger.get_block_summary(height)).await {
                self.call_ledger(move |ledger| ledger.insert_evidence(&summary.block)).await?;
            } else if let Ok(evidence) = self.try_peers(usize::MAX, fetch).await {
                self.call_ledger(move |ledger| ledger.insert_proofs(height, evidence)).await?;
            }
            stored_count += usize::from(self.ledger.has_evidence(height));
        }
        Ok(stored_count)
    }

    /// One valid proof for each offence that the transition to `epoch` records.
    async fn fetch_evidence(&self, peer: PublicKey, height: Height, epoch: u64) -> Result<Vec<Evidence>, Failure> {
        let payload = request_payload(&*self.transport, peer, Request::Evidence { height }, HISTORY_TIMEOUT_MS).await?;
        let verifier = Arc::clone(&self.verifier);
        self.call_ledger(move |ledger| {
            let evidence: Vec<Evidence> = decode_payload(&payload)?;
            let [Ok(Some(previous)), Ok(Some(next))] = [epoch - 1, epoch].map(|epoch| read_membership(ledger, epoch))
            else {
                return Err(Failure::Unavailable(format!("the transition to epoch {epoch} is not readable")));
            };
            let mut offences: Vec<_> = evidence
                .iter()
                .map(|proof| (proof.get_offender(), matches!(proof, Evidence::DoubleVote { .. })))
                .collect();
            offences.sort_unstable();
            if !offences.into_iter().eq(list_new_offences(&previous, &next)) {
                return Err(Failure::Invalid(format!("the evidence does not match the offences of block {height}")));
            }
            for proof in &evidence {
                // The same block can rotate the offender's key, before or after the evidence.
                let result = verify_evidence(&previous, &*verifier, proof)
                    .or_else(|_| verify_evidence(&next, &*verifier, proof));
                result.map_err(Failure::from_invalid)?;
            }
            Ok(evidence)
        })
        .await
    }

    /// The verified transitions that follow `previous`, up to the ledger's epoch.
    async fn fetch_transitions(
        &self,
        peer: PublicKey,
        previous: Arc<Membership>,
    ) -> Result<Vec<MembershipTransition>, Failure> {
        let request = Request::Transitions { after_epoch: previous.epoch };
        let payload = request_payload(&*self.transport, peer, request, HISTORY_TIMEOUT_MS).await?;
        let (verifier, ledger) = (Arc::clone(&self.verifier), Arc::clone(&self.ledger));
        let current = Arc::clone(&ledger.get_head().tip.registry.membership);
        run_blocking(move || {
            let mut transitions: Vec<MembershipTransition> = decode_payload(&payload)?;
            check_transition_count(&transitions)?;
            transitions.truncate((current.epoch - previous.epoch) as usize);
            transitions.iter().try_fold(&*previous, |membership, transition| {
                verify_transition(membership, &*verifier, transition).map_err(Failure::from_invalid)?;
                Ok(&transition.membership)
            })?;
            // Former keys can sign other transitions, so these must lead to what the ledger holds.
            let last = &transitions[transitions.len() - 1].membership;
            let next =
                ledger.list_transitions(last.epoch, 1).map_err(|error| Failure::Unavailable(error.to_string()))?;
            if next.iter().any(|next| verify_transition(last, &*verifier, next).is_err())
                || last.epoch == current.epoch && *last != *current
            {
                return Err(Failure::from_invalid("the transitions do not lead to the ledger's membership"));
            }
            Ok(transitions)
        })
        .await
    }
}
