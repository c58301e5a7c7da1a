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
use crate::handover::{begin_handover, build_signer_loss_handler, finish_handover};
use crate::inbox::Inbox;
use crate::ingress::Ingress;
use crate::interceptor::Identity;
use crate::key_file::open_tested_key;
use crate::logging::{PeerLog, install_subscriber};
use crate::metrics::Metrics;
use crate::node::Node;
use crate::programs::Programs;
use crate::signer::{RemoteSigner, run_address_exchange};
use crate::state_sync::{close_ledger, has_unconfirmed_header, supervise_ledger};
use crate::sync_server::SyncServer;
use crate::thread_limit::check_thread_limit;
use crate::verification::VerificationPool;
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
    // The API reloads its files on this signal. Until it has started, the default action would kill the node.
    let _hangup = signal(SignalKind::hangup())?;
    let node = start_node(config, interceptor)?;
    let admin_server = AdminServer::bind(node.clone())?;
    // A socket belongs to the runtime that opens it.
    let api_node = node.clone();
    let bind_api =
        async move { ApiServer::bind(&api_node.config.api, api_node.genesis.clone(), api_node.clone()).await };
    let api_server = api_runtime.spawn(bind_api).await??;
    tracing::info!(
        chain_id = %node.chain_id,
        key = %node.key.get_public_key(),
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
    let remote_signer = config.signer.as_ref().map(|signer| RemoteSigner::start(signer, chain_id)).transpose()?;
    let key = match (&config.key_path, &remote_signer) {
        (Some(key_path), _) => open_tested_key(key_path)?,
        (None, Some(remote_signer)) => remote_signer.clone(),
        (None, None) => Arc::new(SecretKey::generate()),
    };
    let directory = DataDirectory::open(&config.data_dir, chain_id)?;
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
    let thread_count = config.threads.verification;
    let node = Arc::new(Node {
        verification: VerificationPool::start(chain_id, config.signature_library, thread_count, metrics.clone())?,
        archive: crate::archive::NodeArchive::open(&config, chain_id)?,
        programs: Programs::load(&config, &directory)?,
        peer_log: PeerLog::new(metrics.invalid_inputs.clone()),
        config,
        genesis,
        chain_id,
        key,
        remote_signer,
        directory,
        network,
        inbox,
        waiting_reads: Default::default(),
        catch_up_budget: Default::default(),
        backfill_budget: Default::default(),
        metrics,
        interceptor,
        runtime: Handle::current(),
        batch_relay: Default::default(),
        mesh_epoch: Mutex::default(),
        ledger: RwLock::default(),
        sync_source: RwLock::default(),
        status: RwLock::default(),
        sync_progress: Mutex::default(),
        later_validators: Mutex::default(),
        is_emptied: Default::default(),
        failure: watch::Sender::new(None),
    });
    if let Some(signer) = &node.remote_signer {
        let weak_node = Arc::downgrade(&node);
        signer.set_lacks_trusted_header(has_unconfirmed_header(&node)?);
        signer.set_isolation_check(move || weak_node.upgrade().is_none_or(|node| node.is_isolated()));
        signer.set_loss_handler(build_signer_loss_handler(Arc::downgrade(&node)));
        let weak_node = Arc::downgrade(&node);
        std::thread::Builder::new().name("signer-address".into()).spawn(move || run_address_exchange(&weak_node))?;
    }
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
    let ingress = Ingress::new(node.clone(), SyncServer::start(&node)?);
    node.network.start_tasks(listener, Arc::new(ingress), &node.runtime);
    Ok(node)
}
