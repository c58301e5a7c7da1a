//! Stops a client whose head a restart manifest has discarded, until its user accepts that manifest (F11).

use std::fs;
use std::io;
use std::path::Path;

use qledger_quorum::{verify_restart, verify_restart_proof};
use qledger_schema::{BlockView, RestartView, TransitionPage, decode_salted_records};
use qledger_types::{
    BlockId, CertifiedHeader, ChainVerifier, Genesis, Hash, Height, Incarnation, Membership, MembershipTransition,
    Receipt, RestartManifest, RestartNotice, Value,
};
use serde::Deserialize;

use crate::chain::VerifiedChain;
use crate::{ChainState, Client, ClientError, ProofError, RawClient, StateLocation};

/// The requests of `/v1/restart`, which a node answers in every state. The answers are unverified.
impl RawClient {
    pub async fn get_restart(&self, after_incarnation: Incarnation) -> Result<RestartView, ClientError> {
        self.without_barrier().get_json(&format!("/v1/restart?after_incarnation={after_incarnation}")).await
    }

    pub async fn get_stored_header(&self, height: Height) -> Result<CertifiedHeader, ClientError> {
        let block: BlockView = self.without_barrier().get_json(&format!("/v1/restart/blocks/{height}")).await?;
        let certified = block.header.zip(block.certificate).filter(|(header, _)| header.height == height);
        let (header, certificate) =
            certified.ok_or_else(|| self.reject_response(format!("the answer is not certified block {height}")))?;
        Ok(CertifiedHeader { header, certificate })
    }

    /// Checks the receipts against the result of `id`.
    pub async fn get_stored_receipts(&self, chain_id: &Hash, id: BlockId) -> Result<Vec<Receipt>, ClientError> {
        let bytes = self.without_barrier().get_bytes(&format!("/v1/restart/blocks/{}/receipts", id.height)).await?;
        let (_, scheme, receipts) =
            decode_salted_records(chain_id, &bytes).map_err(|error| self.reject_response(error))?;
        if scheme.compute_root(receipts) != id.value.result.receipts_root {
            return Err(self.reject_response(format!("the receipts are not those of block {id}")));
        }
        Ok(receipts.to_vec())
    }

    /// The node's transitions into the epochs from 1 to `last_epoch`, verified from `genesis`.
    pub async fn verify_stored_transitions(
        &self,
        genesis: &Genesis,
        last_epoch: u64,
    ) -> Result<Vec<MembershipTransition>, ClientError> {
        let mut chain = VerifiedChain::new(genesis)?;
        while let epoch = chain.get_latest_epoch()
            && epoch < last_epoch
        {
            let path = format!("/v1/restart/transitions?after_epoch={epoch}");
            let TransitionPage { transitions, .. } = self.without_barrier().get_json(&path).await?;
            let appended = transitions.iter().try_for_each(|transition| chain.append_transition(transition, &[]));
            appended.map_err(|error| self.reject_response(error))?;
            if chain.get_latest_epoch() == epoch {
                return Err(self.reject_response(format!("no transition follows membership epoch {epoch}")));
            }
        }
        Ok(chain.list_transitions(0, last_epoch))
    }

    fn without_barrier(&self) -> Self {
        self.with_min_height(0).with_local_reads(false)
    }
}

/// The first block of a manifest that the operators of `membership` have signed, and that validators have followed.
fn verify_notice<'a>(
    membership: &Membership,
    chain_id: Hash,
    notice: &'a RestartNotice,
) -> Option<&'a CertifiedHeader> {
    let (proof, verifier) = (notice.proof.as_ref()?, ChainVerifier(chain_id));
    verify_restart(membership, &verifier, &notice.approved).ok()?;
    verify_restart_proof(&verifier, &notice.approved.manifest, proof).ok().map(|()| &proof.certified)
}

impl Client {
    /// Fails if `node` proves a restart that discards the head. Any other failure is left to the caller's verification.
    pub(crate) async fn check_restarts(&self, node: &RawClient) -> Result<(), ClientError> {
        let (head, membership) = {
            let chain = self.state.chain.lock();
            (chain.get_certified_head(), chain.get_latest_membership().clone())
        };
        let Some(head) = head else { return Ok(()) };
        let mut incarnation = membership.get_incarnation();
        while let Ok(RestartView { notice: Some(notice), .. }) = node.get_restart(incarnation).await
            && let manifest = &notice.approved.manifest
            && manifest.incarnation > incarnation
            && let Some(first_block) = verify_notice(&membership, self.get_chain_id(), &notice)
        {
            if manifest.discards_header(&head) || self.is_replaced(node, manifest, &head).await {
                return Err(self.state.record_discard(&head, first_block));
            }
            incarnation = manifest.incarnation;
        }
        Ok(())
    }

    /// Whether `node` has another certified block at the height of `head`, which lies below the base of a fork's manifest.
    async fn is_replaced(&self, node: &RawClient, manifest: &RestartManifest, head: &CertifiedHeader) -> bool {
        manifest.may_discard_header(head)
            && node.get_stored_header(head.header.height).await.is_ok_and(|other| {
                other.certificate.value != head.certificate.value
                    && self.state.chain.lock().has_valid_certificate(&other)
            })
    }
}

impl VerifiedChain {
    fn list_manifests(&self) -> impl Iterator<Item = &RestartManifest> {
        let memberships =
            self.list_epoch_ends().map(|(_, membership)| membership).chain([self.get_latest_membership()]);
        memberships.filter_map(|membership| Some(&membership.restart.as_ref()?.manifest))
    }

    /// The restarts after the incarnation of `certified`. With one, it is doubtful: a branch that no manifest names
    /// may begin at any height, so its certificate neither confirms it nor proves a conflict (F11).
    fn list_later_manifests(&self, certified: &CertifiedHeader) -> impl Iterator<Item = &RestartManifest> {
        let incarnation = certified.header.incarnation;
        let manifests = self.is_doubtful(certified).then(|| self.list_manifests());
        manifests.into_iter().flatten().filter(move |manifest| manifest.incarnation > incarnation)
    }

    pub(crate) fn is_doubtful(&self, certified: &CertifiedHeader) -> bool {
        certified.header.incarnation < self.get_latest_membership().get_incarnation()
    }

    /// Fails if a manifest of this chain suffices to refute `certified`.
    pub(crate) fn check_manifests(&self, certified: &CertifiedHeader) -> Result<(), ProofError> {
        let manifest = self.list_later_manifests(certified).find(|manifest| manifest.discards_header(certified));
        let height = certified.header.height;
        manifest.map_or(Ok(()), |manifest| Err(ProofError::Discarded { height, incarnation: manifest.incarnation }))
    }

    /// Fails if `certified` is doubtful and refuted, or doubtful and not linked to the head while `needs_link` is set.
    pub(crate) fn check_kept(&self, certified: &CertifiedHeader, needs_link: bool) -> Result<(), ProofError> {
        self.check_manifests(certified)?;
        let Some(&RestartManifest { incarnation, .. }) = self.list_later_manifests(certified).next() else {
            return Ok(());
        };
        let height = certified.header.height;
        let kept = self.get_header(height).map(|kept| Value { block_hash: kept.block_hash, result: kept.result });
        if kept.is_some_and(|kept| kept != certified.certificate.value) {
            return Err(ProofError::Discarded { height, incarnation });
        }
        let is_named = |manifest: &RestartManifest| manifest.find_kept_height(certified.into()) >= Some(height);
        if needs_link && !self.contains_header(certified) && !self.list_later_manifests(certified).any(is_named) {
            return Err(ProofError::PossiblyDiscarded { height, incarnation });
        }
        Ok(())
    }

    /// The error for a valid `certified` that contradicts `kept`, which is in the history of the head.
    pub(crate) fn build_refutation(&self, kept: &CertifiedHeader, certified: &CertifiedHeader) -> ProofError {
        match self.list_later_manifests(certified).next() {
            Some(manifest) => {
                ProofError::Discarded { height: certified.header.height, incarnation: manifest.incarnation }
            }
            None => ProofError::from_conflict(kept, certified),
        }
    }

    /// The last membership of each incarnation, the latest first. Evidence is valid in one of them.
    pub(crate) fn list_last_epochs(&self) -> Vec<u64> {
        let mut epochs = Vec::from_iter(self.list_manifests().map(|manifest| manifest.membership_epoch));
        epochs.dedup();
        epochs.into_iter().chain([self.get_latest_epoch()]).rev().collect()
    }
}

#[derive(Deserialize)]
struct SavedConflict {
    certified_headers: [CertifiedHeader; 2],
}

/// The error for a saved conflict, if it records a discarded head.
pub(crate) fn read_discard(path: &Path) -> Option<ClientError> {
    let SavedConflict { certified_headers: [head, first_block] } =
        serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    (head.header.incarnation < first_block.header.incarnation).then(|| build_discard_error(&head, &first_block))
}

pub(crate) fn build_discard_error(head: &CertifiedHeader, first_block: &CertifiedHeader) -> ClientError {
    ClientError::Discarded { head: Box::new(head.into()), incarnation: first_block.header.incarnation }
}

/// Moves the files whose name satisfies `is_selected` from `directory` to `target`, the head first.
fn move_files(directory: &Path, target: &Path, is_selected: impl Fn(&str, &Path) -> bool) -> io::Result<()> {
    crate::store::create_directory(target)?;
    let mut names =
        Vec::from_iter(fs::read_dir(directory)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok()));
    names.sort();
    for name in names.iter().filter(|name| is_selected(name, &directory.join(name))) {
        qledger_files::rename_durably(&directory.join(name), &target.join(name))?;
    }
    qledger_files::sync_path(directory)
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AcceptedRestart {
    pub manifest: RestartManifest,
    /// The former head's branch is proved to be kept up to this height, so only higher receipts may be void. It is 0
    /// if the manifest does not name that head, because a fork may then begin at any height.
    pub kept_height: Height,
}

/// Replaces the stored head by the first block of `incarnation`. The operators of the
/// stored membership must have signed it. The former state moves to `discarded-INCARNATION`. Repeating it changes nothing.
pub async fn accept_restart(
    genesis: &Genesis,
    nodes: &[RawClient],
    location: &StateLocation,
    incarnation: Incarnation,
) -> Result<AcceptedRestart, ClientError> {
    let former = ChainState::open_despite_conflicts(genesis, location)?;
    let membership = former.chain.lock().get_latest_membership().clone();
    let stored =
        Some(&*membership).filter(|stored| former.get_head().height > 0 && stored.get_incarnation() < incarnation);
    let former_head = former.chain.lock().get_certified_head();
    let mut last_error = ClientError::Config("no node is listed".into());
    for node in nodes {
        match fetch_restart(genesis, node, stored, incarnation).await {
            Ok((manifest, transitions)) => {
                let kept_height = former_head.and_then(|head| manifest.find_kept_height(BlockId::from(&*head)));
                let accepted = AcceptedRestart { manifest, kept_height: kept_height.unwrap_or(0) };
                let Some(directory) = former.get_directory() else { return Ok(accepted) };
                let target = directory.join(format!("discarded-{incarnation}"));
                let build_error =
                    |error: io::Error| ClientError::State { path: target.clone(), reason: error.to_string() };
                if membership.get_incarnation() < incarnation {
                    let prefixes = ["head.", "transition-", "trusted-", "uncompared-"];
                    let is_state = |name: &str, _: &Path| prefixes.iter().any(|prefix| name.starts_with(prefix));
                    move_files(directory, &target, is_state).map_err(build_error)?;
                    ChainState::open_despite_conflicts(genesis, location)?.store_transitions(&transitions)?;
                }
                // Last, so that every client stays stopped after a crash.
                let is_resolved = |name: &str, path: &Path| {
                    let saved = || serde_json::from_slice::<SavedConflict>(&fs::read(path).ok()?).ok();
                    name.starts_with("conflict-")
                        && saved().is_some_and(|saved| {
                            saved.certified_headers.iter().any(|certified| certified.header.incarnation < incarnation)
                        })
                };
                return move_files(directory, &target, is_resolved).map(|()| accepted).map_err(build_error);
            }
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// The manifest of `incarnation`, and the transitions from the genesis into its first epoch.
async fn fetch_restart(
    genesis: &Genesis,
    node: &RawClient,
    stored: Option<&Membership>,
    incarnation: Incarnation,
) -> Result<(RestartManifest, Vec<MembershipTransition>), ClientError> {
    let notice = node.get_restart(incarnation.saturating_sub(1)).await?.notice;
    let notice = notice.filter(|notice| notice.approved.manifest.incarnation == incarnation && notice.proof.is_some());
    let notice = notice.ok_or_else(|| {
        ClientError::Config(format!("{} has finalized no restart with incarnation {incarnation}", node.get_url()))
    })?;
    let transitions =
        node.verify_stored_transitions(genesis, notice.approved.manifest.membership_epoch.saturating_add(1)).await?;
    let first_block = transitions.last().map(|transition| BlockId::from(&transition.certified));
    // Without a stored head, the transitions are the only proof. With one, retired keys must not replace it.
    let signers = stored.or(notice.proof.as_ref().map(|proof| &proof.membership));
    if signers.and_then(|signers| verify_notice(signers, genesis.compute_chain_id(), &notice)).map(BlockId::from)
        != first_block
    {
        return Err(node.reject_response("the operators of the stored membership have not signed that restart"));
    }
    Ok((notice.approved.manifest, transitions))
}
