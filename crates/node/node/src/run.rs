//! Starts every part of the node, and stops them on a signal or a fatal error.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use parking_lot::{Mutex, RwLock};
use qledger_api::ApiServer;
use qledger_network::Network;
use qledger_storage::DataDirectory;
use qledger_types::SecretKey;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};

use crate::access::{restrict_data_dir, restrict_umask, watch_observers};
use crate::admin::AdminServer;
use crate::config::ThreadConfig;
use crate::driver::run_driver;
use crate::handover::{begin_handover, finish_handover};
use crate::inbox::Inbox;
use crate::ingress::Ingress;
use crate::interceptor::Identity;
use crate::key_file::open_tested_key;
use crate::logging::{PeerLog, install_subscriber};
use crate::memory_check::check_memory;
use crate::metrics::Metrics;
use crate::node::Node;
use crate::programs::{Programs, reload_on_signal};
use crate::signer::RemoteSigner;
use crate::state_sync::{close_ledger, supervise_ledger};
use crate::sync_server::SyncServer;
use crate::thread_limit::check_thread_limit;
use crate::verification::{Checker, VerificationPool};
use crate::{Config, Interceptor};

const API_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Everything confirmed is already durable, so abandoning a slow shutdown loses nothing. It exceeds the timeout of a
/// request to a remote signer, which the close waits for.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(20);

/// Runs a node until SIGINT, SIGTERM or a fatal error. It builds its own runtime, and the process should exit after it.
pub fn run(config: Config) -> Result<()> {
    run_with(config, Arc::new(Identity))
}

pub fn run_with(config: Config, interceptor: Arc<dyn Interceptor>) -> Result<()> {
    config.validate_settings()?;
    config.check_sandbox()?;
    check_thread_limit(&config)?;
    restrict_umask();
    let _log_guard = install_subscriber(&config.log);
    config.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    if let Err(error) = qledger_execution::enable_control_groups() {
        tracing::info!("executors get no control group of their own (docs/internals/executors.md): {error:#}");
    }
    // Each validator takes two sockets, and the usual soft limit is 1,024.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the open-file limit");
    }
    // The default of one thread per core would mostly spin. An embedding program may have built the pool already.
    let receipt_pool = rayon::ThreadPoolBuilder::new().num_threads(config.storage.state_thread_count);
    _ = receipt_pool.thread_name(|_| "receipt-hash".into()).build_global();
    // In one runtime, a vote would wait behind the tasks of every client, and a refusal behind those of every peer.
    let (runtime, api_runtime) = (build_runtime("io", &config.threads)?, build_runtime("api", &config.threads)?);
    let outcome = runtime.block_on(serve_node(config, interceptor, api_runtime.handle()));
    api_runtime.shutdown_background();
    runtime.shutdown_background();
    outcome
}

fn build_runtime(thread_name: &str, threads: &ThreadConfig) -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.io)
        .max_blocking_threads(threads.blocking)
        .thread_name(thread_name)
        .enable_all()
        .build()
}

async fn serve_node(config: Config, interceptor: Arc<dyn Interceptor>, api_runtime: &Handle) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // Precedes the start, during which the default action would kill the node. The API has its own listener.
    let hangup = signal(SignalKind::hangup())?;
    let node = start_node(config, interceptor)?;
    tokio::spawn(reload_on_signal(Arc::downgrade(&node), hangup));
    let admin_server = AdminServer::bind(node.clone())?;
    // A socket belongs to the runtime that opens it.
    let api_node = node.clone();
    let bind_api =
        async move { ApiServer::bind(&api_node.config.api, api_node.genesis.clone(), api_node.clone()).await };
    let api_server = api_runtime.spawn(bind_api).await??;
    tracing::info!(
        commit = qledger_api::get_build_commit(),
        chain_id = %node.chain_id,
        key = %node.get_public_key(),
        mesh = %node.network.get_local_address(),
        api = %api_server.get_local_address(),
        "node started"
    );
    let (stop_api, api_stop_request) = oneshot::channel::<()>();
    let api_task = api_runtime.spawn(api_server.serve_requests(async { drop(api_stop_request.await) }));
    let mut failure = node.failure.subscribe();
    let outcome = tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        message = failure.wait_for(Option::is_some) => Err(anyhow!(message?.clone().unwrap_or_default())),
        Err(error) = supervise_ledger(&node) => Err(error),
        Err(error) = admin_server.serve_connections() => Err(error),
    };

    drop((stop_api, admin_server));
    match &outcome {
        // The replica keeps running meanwhile, so that clients who wait for a receipt still get it.
        Ok(()) => {
            begin_handover(&node);
            drop(tokio::time::timeout(API_DRAIN_TIMEOUT, api_task).await);
            finish_handover(&node).await;
        }
        Err(error) => tracing::error!(reason = format!("{error:#}"), "stopping after a fatal error"),
    }
    node.network.shut_down();
    let closed = tokio::time::timeout(CLOSE_TIMEOUT, close_ledger(&node)).await;
    tracing::info!("node stopped");
    outcome.and(closed.with_context(|| format!("the ledger did not close within {CLOSE_TIMEOUT:?}")).flatten())
}

/// Starts the mesh and the threads. The replica starts once [`supervise_ledger`] has a ledger for it.
pub(crate) fn start_node(config: Config, interceptor: Arc<dyn Interceptor>) -> Result<Arc<Node>> {
    let genesis = Arc::new(config.load_genesis()?);
    let chain_id = genesis.compute_chain_id();
    let remote_signer =
        config.signer.as_ref().map(|signer| RemoteSigner::new(signer, chain_id)).transpose()?.map(Arc::new);
    let key = match (&config.key_path, &remote_signer) {
        (Some(key_path), _) => open_tested_key(key_path)?,
        (None, Some(remote_signer)) => remote_signer.clone(),
        (None, None) => Arc::new(SecretKey::generate()),
    };
    let validator_key = config.signer.as_ref().map_or_else(|| key.get_public_key(), |signer| signer.validator_key);
    // Precedes the loading of the state, which may already exhaust the memory.
    check_memory(&config, &genesis, Some(validator_key)).inspect(|warning| tracing::warn!("{warning}"));
    let directory = DataDirectory::open(&config.data_dir, chain_id)?;
    crate::backup::check_no_partial_restore(&config.data_dir)?;
    restrict_data_dir(&config.data_dir)?;
    let (network, listener) = Network::bind(qledger_network::Config {
        chain_id,
        key: key.clone(),
        listen_address: config.network.listen_address,
        seeds: config.network.seeds.clone(),
        limits: config.network.limits.clone(),
    })?;
    let metrics = Arc::new(Metrics::new());
    let (inbox, receivers) = Inbox::new();
    let (read_certifier, certifier_inbox) = crate::read_certifier::ReadCertifier::new();
    let thread_count = config.threads.verification;
    let checker = Checker::new(chain_id, config.signature_verifier, interceptor.clone(), &metrics);
    let restart = crate::restart::read_restart(&config.data_dir)?;
    let (adoption_sender, adoption_receiver) = tokio::sync::mpsc::channel(1);
    let node = Arc::new(Node {
        verification: VerificationPool::start(checker, thread_count, metrics.clone())?,
        archive: crate::archive::NodeArchive::open(&config, &genesis)?,
        programs: Programs::load(&config)?,
        guard_program: crate::guard::select_program(config.guard.as_ref())?,
        attestations: Arc::default(),
        peer_log: PeerLog::new(metrics.invalid_inputs.clone()),
        config,
        genesis,
        chain_id,
        key: watch::Sender::new(key),
        remote_signer,
        failover: Default::default(),
        spare_executor: Mutex::default(),
        directory,
        network,
        inbox,
        waiting_reads: Default::default(),
        read_certifier,
        catch_up_budget: Default::default(),
        backfill_budget: Default::default(),
        backfill_progress: RwLock::default(),
        metrics,
        interceptor,
        runtime: Handle::current(),
        batch_relay: Default::default(),
        mesh_epoch: Mutex::default(),
        ledger: RwLock::default(),
        sync_source: RwLock::default(),
        status: RwLock::default(),
        sync_progress: Mutex::default(),
        restart: RwLock::new(restart),
        adoption_requests: (adoption_sender, adoption_receiver.into()),
        opened_ledger: Arc::default(),
        waiting_ledger: parking_lot::Mutex::default(),
        failure: watch::Sender::new(None),
    });
    crate::failover::start_heartbeats(&node)?;
    certifier_inbox.start_thread(Arc::downgrade(&node))?;
    let driver_node = node.clone();
    std::thread::Builder::new().name("replica".into()).spawn(move || run_driver(driver_node, receivers))?;
    node.connect_validators(&node.genesis.build_membership());
    if let Some(path) = &node.config.network.observers_file {
        node.runtime.spawn(watch_observers(
            node.network.clone(),
            path.clone(),
            node.metrics.observers_reload_failed.clone(),
        ));
    }
    node.runtime.spawn(crate::dispute_file::store_disputes(Arc::downgrade(&node)));
    node.runtime.spawn(crate::admin::saved_dispute::save_disputes(Arc::downgrade(&node)));
    node.runtime.spawn(crate::program_check::watch_programs(Arc::downgrade(&node)));
    node.runtime.spawn(crate::restart::watch_peers(Arc::downgrade(&node)));
    let ingress = Ingress::new(node.clone(), SyncServer::start(&node)?);
    node.network.start_tasks(listener, Arc::new(ingress), &node.runtime);
    Ok(node)
}
