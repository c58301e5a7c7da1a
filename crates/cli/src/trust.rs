//! Ties a proof or an archive to a recent trusted header. Certificates alone do not suffice, because former validator
//! keys can certify another history from the same genesis.

use std::sync::Once;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use qledger_client::{ChainState, Client, ClientError, ClientOptions, ProofError, StateLocation, VerifiedHeader};
use qledger_types::{CertifiedHeader, Genesis, Hash, TrustedHeader};

use crate::connection::{NetworkArguments, run_async};
use crate::output::print_progress;

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const NODE_TIMEOUT: Duration = Duration::from_secs(10);
/// A key rotation after the stored header is unknown offline, so this bounds the age of an undetected one.
const MAX_STORED_HEADER_AGE: Duration = Duration::from_hours(24);

pub struct Confirmation {
    /// The trusted header, with its source.
    pub text: String,
    pub is_from_nodes: bool,
}

/// `contains_header` tells whether the caller has verified a header in the same history as `certified`.
pub fn confirm_header(
    network: &NetworkArguments,
    genesis: &Genesis,
    certified: &CertifiedHeader,
    contains_header: impl Fn(TrustedHeader) -> bool,
) -> Result<Confirmation> {
    // Nodes come first, because a trusted header confirms no later block.
    let mut node_failure = String::from("no node is listed");
    let mut has_nodes = false;
    if network.devnet.is_some() || !network.urls.is_empty() {
        match run_async(async { Ok(confirm_with_nodes(&network.build_client(NODE_TIMEOUT)?, certified).await) }) {
            Ok(Ok(header)) => {
                let text = format!("{}, from the listed nodes", convert_header(&header));
                return Ok(Confirmation { text, is_from_nodes: true });
            }
            Ok(Err(error)) if error.is_fatal() || matches!(error, ClientError::Proof(_)) => return Err(error.into()),
            Ok(Err(error)) => (node_failure, has_nodes) = (error.to_string(), true),
            Err(error) if error.downcast_ref().is_some_and(ClientError::is_fatal) => return Err(error),
            Err(error) => node_failure = format!("{error:#}"),
        }
    }
    let genesis_header = TrustedHeader { height: 0, block_hash: genesis.compute_chain_id() };
    if let Some(trusted) =
        network.trusted_header.filter(|trusted| *trusted == genesis_header || contains_header(*trusted))
    {
        if has_nodes
            && trusted.height < certified.header.height
            && let Some(header) = confirm_later_header(network, genesis, certified)?
        {
            let text =
                format!("{trusted}, from --trusted-header, and {}, from the listed nodes", convert_header(&header));
            return Ok(Confirmation { text, is_from_nodes: true });
        }
        if has_nodes && trusted.height >= certified.header.height {
            check_node_agreement(network, genesis, trusted)?;
        }
        return Ok(Confirmation {
            text: format!("{trusted}, from --trusted-header ({node_failure})"),
            is_from_nodes: false,
        });
    }
    if let Some(trusted) = network.trusted_header {
        anyhow::bail!("it does not contain the trusted header {trusted}, and no node links the two: {node_failure}");
    }
    let header = confirm_with_stored_header(genesis, certified).with_context(|| {
        format!(
            "a recent trusted header must confirm it ({node_failure}); give --node URL or --trusted-header HEIGHT:HASH"
        )
    })?;
    Ok(Confirmation { text: format!("{}, from the client state", convert_header(&header)), is_from_nodes: false })
}

/// Fails if the nodes prove another block at the height of `trusted`, as after a restore that abandoned it.
fn check_node_agreement(network: &NetworkArguments, genesis: &Genesis, trusted: TrustedHeader) -> Result<()> {
    let client = build_stateless_client(network, genesis)?;
    let read_header = read_with_halt_fallback(&client, async || client.get_header(trusted.height).await);
    match run_async(async { Ok(read_header.await) })? {
        Ok(header) => check_trusted_hash(trusted, header.block_hash),
        Err(error) if error.is_fatal() => Err(error.into()),
        Err(_) => Ok(()),
    }
}

pub fn check_trusted_hash(trusted: TrustedHeader, network_hash: Hash) -> Result<()> {
    ensure!(
        network_hash == trusted.block_hash,
        "the listed nodes' history has block hash {network_hash}, expected the trusted header {trusted}; \
         one of them is of an abandoned or forged branch"
    );
    Ok(())
}

/// Asks the nodes about a block whose own history contains the trusted header, which they may have pruned. Returns
/// `None` only if no node gives any verified header: nodes below the trusted header may be on another branch.
fn confirm_later_header(
    network: &NetworkArguments,
    genesis: &Genesis,
    certified: &CertifiedHeader,
) -> Result<Option<VerifiedHeader>> {
    // The trusted header does not vouch for these answers, so they must not enter the stored state.
    let client = build_stateless_client(network, genesis)?;
    match run_async(async { Ok(confirm_with_nodes(&client, certified).await) })? {
        Err(error) if !error.is_fatal() && client.get_verified_height() == 0 => Ok(None),
        result => Ok(Some(result?)),
    }
}

async fn confirm_with_nodes(client: &Client, certified: &CertifiedHeader) -> Result<VerifiedHeader, ClientError> {
    read_with_halt_fallback(client, async || client.confirm_header(certified).await).await
}

/// Runs `read`, and repeats it with a warning if the read barrier blocked it.
pub async fn read_with_halt_fallback(
    client: &Client,
    read: impl AsyncFn() -> Result<VerifiedHeader, ClientError>,
) -> Result<VerifiedHeader, ClientError> {
    static WARNING: Once = Once::new();
    match read().await {
        Err(error) if is_read_barrier_blocked(client, &error).await => {
            // It verifies a header without the barrier. Later reads have that height as `min_height`, and need none.
            client.get_recent_membership().await?;
            let header = match read().await {
                // The nodes may be behind, so their head does not refute a later block.
                Err(ClientError::Proof(ProofError::AboveTrustedHeader { .. })) => return Err(error),
                result => result?,
            };
            WARNING.call_once(|| {
                print_progress!(
                    "warning: no supermajority confirms that the listed nodes are current, so a later block may exist"
                );
            });
            Ok(header)
        }
        result => result,
    }
}

/// Whether a node answers, but the first read of a client without a stored header fails, as in a halt.
async fn is_read_barrier_blocked(client: &Client, error: &ClientError) -> bool {
    error.is_retryable()
        && client.get_verified_height() == 0
        && matches!(tokio::time::timeout(REPORT_TIMEOUT, client.get_halt_report()).await, Ok(Ok(_)))
}

/// A client of the listed nodes that neither reads nor writes the stored state.
pub fn build_stateless_client(network: &NetworkArguments, genesis: &Genesis) -> Result<Client> {
    let (connection, state) = (network.build_connection_options()?, StateLocation::Memory);
    let options = ClientOptions { connection, timeout: NODE_TIMEOUT, state, ..Default::default() };
    Ok(Client::new(genesis.clone(), &network.list_urls()?, options)?)
}

fn confirm_with_stored_header(genesis: &Genesis, certified: &CertifiedHeader) -> Result<VerifiedHeader> {
    let state = ChainState::open(genesis, &StateLocation::User)?;
    let head = state.get_head();
    ensure!(head.height > 0, "the client state holds no header of this chain");
    let age = SystemTime::now().duration_since(UNIX_EPOCH)?.saturating_sub(Duration::from_millis(head.time_ms));
    let [age_hours, max_hours] = [age, MAX_STORED_HEADER_AGE].map(|duration| duration.as_secs() / 3600);
    ensure!(age < MAX_STORED_HEADER_AGE, "the stored header is {age_hours} hours old, expected under {max_hours}");
    state.confirm_header(certified)?;
    Ok(head)
}

pub fn convert_header(header: &VerifiedHeader) -> TrustedHeader {
    TrustedHeader { height: header.height, block_hash: header.block_hash }
}
