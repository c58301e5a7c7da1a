//! What the node's threads and tasks share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use qledger_network::Network;
use qledger_replica::ReplicaStatus;
use qledger_storage::{DataDirectory, Ledger};
use qledger_types::{Genesis, Hash, Membership, PublicKey, SigningKey};
use tokio::sync::watch;

use crate::inbox::Inbox;
use crate::logging::PeerLog;
use crate::metrics::Metrics;
use crate::programs::Programs;
use crate::signer::RemoteSigner;
use crate::verification::VerificationPool;
use crate::{Config, Interceptor};

pub struct Node {
    pub config: Config,
    pub genesis: Arc<Genesis>,
    pub chain_id: Hash,
    pub key: Arc<dyn SigningKey>,
    /// The same object as `key`, if the key is on another host.
    pub remote_signer: Option<Arc<RemoteSigner>>,
    pub directory: Arc<DataDirectory>,
    pub network: Network,
    /// The epoch of the membership that `network` admits.
    pub mesh_epoch: Mutex<Option<u64>>,
    pub batch_relay: crate::batch_relay::BatchRelay,
    pub inbox: Inbox,
    pub waiting_reads: crate::waiting_reads::WaitingReads,
    pub catch_up_budget: qledger_sync::TransferBudget,
    pub backfill_budget: qledger_sync::TransferBudget,
    pub verification: VerificationPool,
    pub programs: Programs,
    pub metrics: Arc<Metrics>,
    pub peer_log: PeerLog,
    pub interceptor: Arc<dyn Interceptor>,
    pub runtime: tokio::runtime::Handle,
    pub ledger: RwLock<Option<Arc<Ledger>>>,
    pub archive: Option<crate::archive::NodeArchive>,
    /// Serves `ledger` to peers. Before that is set, serves the blocks below a trusted header.
    pub sync_source: RwLock<Option<Arc<qledger_sync::Server>>>,
    /// The replica's latest snapshot and when it was taken. `None` while no replica runs.
    pub status: RwLock<Option<(Arc<ReplicaStatus>, Instant)>>,
    /// `Some` during a state sync.
    pub sync_progress: Mutex<Option<watch::Receiver<qledger_sync::SyncProgress>>>,
    /// The peers that count as validators of the kept branch (F7), while the node is below `resolved_fork_height`.
    pub later_validators: Mutex<BTreeSet<PublicKey>>,
    /// It started without a block after a resolved fork, and has not caught up since (F8).
    pub is_emptied: AtomicBool,
    /// The first fatal error. It ends the process.
    pub failure: watch::Sender<Option<String>>,
}

impl Node {
    pub fn get_status(&self) -> Option<Arc<ReplicaStatus>> {
        self.status.read().as_ref().map(|(status, _)| status.clone())
    }

    pub fn get_ledger(&self) -> Option<Arc<Ledger>> {
        self.ledger.read().clone()
    }

    pub fn require_status(&self) -> Result<Arc<ReplicaStatus>> {
        self.get_status().context("the node is still loading or fetching its state")
    }

    /// Whether it has a session with no validator, and is not the only one.
    pub fn is_isolated(&self) -> bool {
        let validator_count =
            self.get_status().map_or(self.genesis.validators.len(), |status| status.membership.list_active().count());
        validator_count > 1 && !self.network.get_peers().iter().any(|peer| peer.is_validator)
    }

    pub fn is_signer_disconnected(&self) -> bool {
        self.remote_signer.as_ref().is_some_and(|signer| !signer.is_connected())
    }

    pub fn is_emptied(&self) -> bool {
        self.is_emptied.load(Ordering::Relaxed)
    }

    pub fn report_failure(&self, error: &anyhow::Error) {
        self.failure.send_modify(|failure| {
            failure.get_or_insert_with(|| format!("{error:#}"));
        });
    }

    /// Keeps the mesh connected to the validators of `membership`, unless it has a later one. State sync can be
    /// ahead of the replica, whose older membership would admit removed keys again.
    pub fn connect_validators(&self, membership: &Membership) {
        let mut mesh_epoch = self.mesh_epoch.lock();
        if *mesh_epoch >= Some(membership.epoch) {
            return;
        }
        *mesh_epoch = Some(membership.epoch);
        self.batch_relay.set_membership(membership);
        let overrides = &self.config.network.address_overrides;
        let (mut validators, mut pinned_keys) = (Vec::new(), Vec::new());
        for (_, validator) in membership.list_active() {
            let address = overrides.get(&validator.key.to_string()).or_else(|| overrides.get(&validator.name));
            pinned_keys.extend(address.map(|_| validator.key));
            validators.push((validator.key, address.unwrap_or(&validator.address).clone()));
        }
        self.network.set_pinned_validators(pinned_keys);
        self.network.set_validators(validators);
    }
}
