//! Interrupts the ledger to adopt a restart manifest, and leads it to that manifest's base (F9).

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Result, ensure};
use qledger_storage::{Head, Ledger};
use qledger_sync::TrustedPeers;
use qledger_types::BlockId;
use tokio::task::spawn_blocking;

use super::{close_ledger, run_ledgers, trust};
use crate::node::Node;
use crate::restart::{AdoptionRequest, DiscardedHistory, StoredHead, adopt_notice, discard_history, read_restart};

/// Returns only with a fatal error.
pub async fn supervise_ledger(node: &Arc<Node>) -> Result<Infallible> {
    let mut requests = node.adoption_requests.1.lock().await;
    loop {
        let mut ledgers = Box::pin(run_ledgers(node));
        let request = tokio::select! {
            Err(error) = &mut ledgers => error.downcast::<DiscardedHistory>().map(|_| None)?,
            request = requests.recv() => request,
        };
        // Taken before the task is dropped, which may drop the ledger too.
        let ledger = node.opened_ledger.try_lock().ok().and_then(|ledger| ledger.upgrade());
        drop(ledgers);
        let (head, shared_node) = (stop_ledger(node, ledger).await?, Arc::clone(node));
        spawn_blocking(move || handle_interruption(&shared_node, head.as_deref(), request)).await??;
    }
}

/// Returns the last head of `ledger`, or of one that was still opening.
async fn stop_ledger(node: &Arc<Node>, ledger: Option<Arc<Ledger>>) -> Result<Option<Arc<Head>>> {
    let ledger = node.opened_ledger.lock().await.upgrade().or(ledger);
    close_ledger(node).await?;
    *node.sync_progress.lock() = None;
    // The next history may have fewer epochs.
    *node.mesh_epoch.lock() = None;
    let stop = move |ledger: Arc<Ledger>| {
        ledger.flush_and_stop();
        ledger.get_head()
    };
    Ok(spawn_blocking(move || ledger.map(stop)).await?)
}

/// Without a `request`, the ledger has ended with [`DiscardedHistory`].
fn handle_interruption(node: &Node, head: Option<&Head>, request: Option<AdoptionRequest>) -> Result<()> {
    let Some(AdoptionRequest { notice, reply }) = request else {
        trust::discard_confirmed_header(node)?;
        discard_history(node, head)?;
        return trust::clear_conflicts(node);
    };
    let outcome = adopt_notice(&node.config.data_dir, &node.genesis, head, notice);
    *node.restart.write() = read_restart(&node.config.data_dir)?;
    // Fails only if the requester has left.
    drop(reply.send(outcome));
    Ok(())
}

/// Whether the adopted manifest's first block is not final in `ledger`.
fn is_restart_pending(node: &Node, ledger: Option<&Ledger>) -> bool {
    let finalized = trust::read_tip(node, ledger).registry.membership.get_incarnation();
    node.get_restart().is_some_and(|stored| stored.get_manifest().incarnation > finalized)
}

/// The peers that lead to the adopted manifest's base or first block, or `None` if a replica may run on `ledger`.
/// Fails with [`DiscardedHistory`] if the manifest discards a stored block.
pub fn find_restart_peers(node: &Arc<Node>, ledger: Option<&Ledger>) -> Result<Option<TrustedPeers<Node>>> {
    let Some(stored) = node.get_restart().filter(|_| is_restart_pending(node, ledger)) else { return Ok(None) };
    let (manifest, tip) = (stored.get_manifest(), trust::read_tip(node, ledger));
    let newest = StoredHead::read(&node.config.data_dir, &node.genesis, ledger.map(Ledger::get_head).as_deref())?;
    if manifest.discards_block(newest.id, newest.incarnation)
        || manifest.discards_block((&*tip).into(), tip.registry.membership.get_incarnation())
    {
        return Err(DiscardedHistory.into());
    }
    if newest.incarnation < manifest.incarnation {
        ensure!(!trust::has_mismatch(node)?, DiscardedHistory);
        trust::clear_conflicts(node)?;
    }
    Ok(match &stored.notice.proof {
        _ if BlockId::from(&*tip) == manifest.base => None,
        Some(proof) => Some(TrustedPeers::from_epoch_end(Arc::clone(node), proof.certified.header.clone())),
        None => Some(TrustedPeers::new(Arc::clone(node), manifest.base.into())),
    })
}
