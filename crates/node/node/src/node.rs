//! What the node's threads and tasks share.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use qledger_network::Network;
use qledger_replica::ReplicaStatus;
use qledger_storage::{DataDirectory, Ledger};
use qledger_types::{Genesis, Hash, Membership, PublicKey, SigningKey};
use tokio::sync::{mpsc, watch};

use crate::inbox::Inbox;
use crate::logging::PeerLog;
use crate::metrics::Metrics;
use crate::programs::Programs;
use crate::restart::{AdoptionRequest, StoredRestart};
use crate::signer::RemoteSigner;
use crate::verification::VerificationPool;
use crate::{Config, Interceptor};

pub struct Node {
    pub config: Config,
    pub genesis: Arc<Genesis>,
    pub chain_id: Hash,
    /// With a remote signer, that signer while it is assigned to this node, and otherwise the client key.
    pub key: watch::Sender<Arc<dyn SigningKey>>,
    pub remote_signer: Option<Arc<RemoteSigner>>,
    pub failover: crate::failover::FailoverState,
    pub spare_executor: Mutex<Option<crate::session::SpareExecutor>>,
    pub directory: Arc<DataDirectory>,
    pub network: Network,
    /// The epoch of the membership that `network` admits.
    pub mesh_epoch: Mutex<Option<u64>>,
    pub batch_relay: crate::batch_relay::BatchRelay,
    pub inbox: Inbox,
    pub waiting_reads: crate::waiting_reads::WaitingReads,
    pub read_certifier: crate::read_certifier::ReadCertifier,
    pub catch_up_budget: qledger_sync::TransferBudget,
    pub backfill_budget: qledger_sync::TransferBudget,
    /// Of the backfill of `ledger`.
    pub backfill_progress: RwLock<Arc<qledger_sync::BackfillProgress>>,
    pub verification: VerificationPool,
    pub programs: Programs,
    pub guard_program: qledger_execution::Program,
    pub attestations: Arc<crate::guard::Attestations>,
    pub metrics: Arc<Metrics>,
    pub peer_log: PeerLog,
    pub interceptor: Arc<dyn Interceptor>,
    pub runtime: tokio::runtime::Handle,
    pub ledger: RwLock<Option<Arc<Ledger>>>,
    /// Set instead of `ledger` while no peer supplies the base of the adopted manifest, for a later manifest (F8).
    pub waiting_ledger: Mutex<std::sync::Weak<Ledger>>,
    pub archive: Option<crate::archive::NodeArchive>,
    /// Serves `ledger` to peers. Before that is set, serves the blocks below a trusted header.
    pub sync_source: RwLock<Option<Arc<qledger_sync::Server>>>,
    /// The replica's latest snapshot and when it was taken. `None` while no replica runs.
    pub status: RwLock<Option<(Arc<ReplicaStatus>, Instant)>>,
    /// `Some` during a state sync.
    pub sync_progress: Mutex<Option<watch::Receiver<qledger_sync::SyncProgress>>>,
    /// The latest adopted manifest. It changes only while no ledger runs.
    pub restart: RwLock<Option<Arc<StoredRestart>>>,
    pub adoption_requests: (mpsc::Sender<AdoptionRequest>, tokio::sync::Mutex<mpsc::Receiver<AdoptionRequest>>),
    /// The ledger that was opened last. It is locked while one opens, which no cancellation interrupts.
    pub opened_ledger: Arc<tokio::sync::Mutex<std::sync::Weak<Ledger>>>,
    /// The first fatal error. It ends the process.
    pub failure: watch::Sender<Option<String>>,
}

impl Node {
    pub fn get_spare_problem(&self) -> Option<String> {
        self.spare_executor.lock().as_ref()?.get_problem()
    }

    pub fn get_status(&self) -> Option<Arc<ReplicaStatus>> {
        self.status.read().as_ref().map(|(status, _)| status.clone())
    }

    pub fn get_ledger(&self) -> Option<Arc<Ledger>> {
        self.ledger.read().clone()
    }

    pub fn require_status(&self) -> Result<Arc<ReplicaStatus>> {
        self.get_status().context("the node is still loading or fetching its state")
    }

    /// The key under which the peers know this node now.
    pub fn get_public_key(&self) -> PublicKey {
        self.key.borrow().get_public_key()
    }

    /// The key with which this node votes, or would vote as the assigned node of its signer.
    pub fn get_validator_key(&self) -> PublicKey {
        self.config.signer.as_ref().map_or_else(|| self.get_public_key(), |signer| signer.validator_key)
    }

    pub fn is_spare(&self) -> bool {
        self.remote_signer.as_ref().is_some_and(|signer| signer.get_spare_state().is_some())
    }

    pub fn is_signer_disconnected(&self) -> bool {
        self.remote_signer.as_ref().is_some_and(|signer| !signer.is_connected())
    }

    pub fn get_restart(&self) -> Option<Arc<StoredRestart>> {
        self.restart.read().clone()
    }

    /// The first height of the latest incarnation that `ledger` or the adopted manifest has, or 0.
    pub fn get_restart_height(&self, ledger: &Ledger) -> qledger_types::Height {
        let membership = Arc::clone(&ledger.get_head().tip.registry.membership);
        let pending =
            self.get_restart().filter(|stored| stored.get_manifest().incarnation > membership.get_incarnation());
        pending.map_or(membership.get_restart_height(), |stored| stored.get_manifest().get_first_height())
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
        self.network.set_rule_version(membership.get_rule_version());
        let overrides = &self.config.network.address_overrides;
        self.network.set_validators(membership.list_active().map(|(_, validator)| {
            let address = overrides.get(&validator.key.to_string()).or_else(|| overrides.get(&validator.name));
            (validator.key, address.unwrap_or(&validator.address).clone())
        }));
    }
}
