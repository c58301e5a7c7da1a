//! Ties a proof or an archive to a recent trusted header. Certificates alone do not suffice, because former validator
//! keys can certify another history from the same genesis.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use qledger_client::{ChainState, Client, ClientError, ClientOptions, ProofError, StateLocation, VerifiedHeader};
use qledger_schema::ErrorCode;
use qledger_types::{CertifiedHeader, Genesis, TrustedHeader};

use crate::connection::{NetworkArguments, run_async};
use crate::staleness::report_stale_height;

const NODE_TIMEOUT: Duration = Duration::from_secs(10);
/// A key rotation after the stored header is unknown offline, so this bounds the age of an undetected one.
const MAX_STORED_HEADER_AGE: Duration = Duration::from_hours(24);

pub struct Confirmation {
    /// The trusted header, with its source.
    pub text: String,
    /// Whether a listed node has answered.
    pub is_online: bool,
    /// Whether a proof links the header to the head of the listed nodes.
    pub is_linked: bool,
}

/// The context of a refusal by nodes whose head is below the trusted header. They may be behind, or on another branch.
#[derive(Debug)]
pub struct NodesBehind {
    pub head: TrustedHeader,
}

impl std::fmt::Display for NodesBehind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the listed nodes' head {} is below the trusted header", self.head)
    }
}

/// `contains_header` tells whether the caller has verified a header in the same history as `certified`.
/// The trusted or the stored header suffices only if no listed node answers, because a restore may have abandoned it.
pub fn confirm_header(
    network: &NetworkArguments,
    genesis: &Genesis,
    certified: &CertifiedHeader,
    contains_header: impl Fn(TrustedHeader) -> bool,
) -> Result<Confirmation> {
    // Nodes come first, because a trusted header confirms no later block.
    let mut node_failure = String::from("no node is listed");
    let (mut node_error, mut has_early_answer) = (None, false);
    if network.devnet.is_some() || !network.urls.is_empty() {
        let first_attempt = async {
            // A node may contradict the header and then stop. A timeout hides that answer.
            let client = network.build_client(NODE_TIMEOUT)?;
            let result = confirm_with_nodes(&client, certified).await;
            has_early_answer = client.has_node_answer();
            Ok(result)
        };
        match run_async(first_attempt) {
            Ok(Ok(header)) => {
                let text = format!("{}, from the listed nodes", convert_header(&header));
                return Ok(Confirmation { text, is_online: true, is_linked: certified.header.ancestors.is_some() });
            }
            Ok(Err(error)) if is_conclusive(&error) => return Err(error.into()),
            Ok(Err(error)) => (node_failure, node_error) = (error.to_string(), Some(error)),
            Err(error) if error.downcast_ref().is_some_and(ClientError::is_fatal) => return Err(error),
            Err(error) => node_failure = format!("{error:#}"),
        }
    }
    let genesis_header = TrustedHeader { height: 0, block_hash: genesis.compute_chain_id() };
    if let Some(trusted) =
        network.trusted_header.filter(|trusted| *trusted == genesis_header || contains_header(*trusted))
    {
        if let Some(error) = &node_error {
            if let Some(text) = run_async(compare_with_nodes(network, genesis, certified, trusted))? {
                let is_linked = certified.header.ancestors.is_some() && certified.header.height > trusted.height;
                return Ok(Confirmation { text, is_online: true, is_linked });
            }
            ensure!(!has_early_answer, describe_refusal(error));
        }
        let text = format!("{trusted}, from --trusted-header ({node_failure})");
        return Ok(Confirmation { text, is_online: false, is_linked: false });
    }
    if let Some(trusted) = network.trusted_header {
        anyhow::bail!("it does not contain the trusted header {trusted}, and no node links the two: {node_failure}");
    }
    let header = confirm_with_stored_header(genesis, certified).with_context(|| {
        format!(
            "a recent trusted header must confirm it ({node_failure}); give --node URL or --trusted-header HEIGHT:HASH"
        )
    })?;
    if let Some(error) = node_error {
        ensure!(!has_early_answer, describe_refusal(&error));
    }
    Ok(Confirmation {
        text: format!("{}, from the client state", convert_header(&header)),
        is_online: false,
        is_linked: false,
    })
}

/// Asks the nodes about the higher one of `certified` and `trusted`, which are in one history. They may have pruned
/// `trusted`. Returns the text of the confirmation, or `None` if no node answers.
async fn compare_with_nodes(
    network: &NetworkArguments,
    genesis: &Genesis,
    certified: &CertifiedHeader,
    trusted: TrustedHeader,
) -> Result<Option<String>> {
    // The trusted header does not vouch for these answers, so they must not enter the stored state.
    let client = build_stateless_client(network, genesis)?;
    let is_later = certified.header.height > trusted.height;
    let result = if is_later {
        confirm_with_nodes(&client, certified).await
    } else {
        read_with_halt_fallback(&client, async |client| client.get_header(trusted.height).await).await
    };
    let error = match result.map(|header| convert_header(&header)) {
        Ok(header) => {
            ensure!(
                is_later || header == trusted,
                "the listed nodes' history has block hash {}, expected the trusted header {trusted}; \
                 one of them is of an abandoned or forged branch",
                header.block_hash
            );
            return Ok(Some(format!("{trusted}, from --trusted-header, and {header}, from the listed nodes")));
        }
        Err(error) if error.is_fatal() => return Err(error.into()),
        Err(error) if !is_later && is_pruned(&error) && client.get_verified_height() >= trusted.height => {
            // The proof needs no block.
            confirm_with_nodes(&client, certified).await?;
            return Ok(Some(format!("{trusted}, from --trusted-header ({error})")));
        }
        Err(error) => error,
    };
    if client.get_verified_height() == 0 {
        ensure!(!client.has_node_answer(), describe_refusal(&error));
        return Ok(None);
    }
    match client.with_stale_reads().get_latest_header().await.map(|head| convert_header(&head)) {
        Ok(head) if head.height < trusted.height => Err(anyhow::Error::new(error).context(NodesBehind { head })),
        _ => Err(anyhow::anyhow!(describe_refusal(&error))),
    }
}

/// A timeout names each node that failed, with its error.
fn describe_refusal(error: &ClientError) -> String {
    let advice = match error {
        ClientError::Timeout { .. } => {
            "; a height counts as pruned only if every listed node reports that, so start or omit a stopped node"
        }
        _ => "",
    };
    format!("the listed nodes do not confirm it: {error}{advice}")
}

/// Whether no other source of confirmation may override `error`.
pub fn is_conclusive(error: &ClientError) -> bool {
    error.is_fatal() || matches!(error, ClientError::Proof(_))
}

pub fn is_pruned(error: &ClientError) -> bool {
    error.get_code() == Some(ErrorCode::HistoryUnavailable)
}

/// The unverified head of each listed node that answers, by descending height. Fails if one answers with an error code.
pub async fn list_node_heads(network: &NetworkArguments) -> Result<Vec<TrustedHeader>> {
    let nodes = network.build_raw_clients()?;
    let mut heads = Vec::new();
    for result in join_all(nodes.iter().map(|node| tokio::time::timeout(NODE_TIMEOUT, node.get_status()))).await {
        match result {
            Ok(Ok(status)) => heads.push(TrustedHeader { height: status.height, block_hash: status.block_hash }),
            Ok(Err(error)) if error.get_code().is_some() => return Err(error.into()),
            _ => {}
        }
    }
    heads.sort_by_key(|head| std::cmp::Reverse(head.height));
    Ok(heads)
}

async fn confirm_with_nodes(client: &Client, certified: &CertifiedHeader) -> Result<VerifiedHeader, ClientError> {
    read_with_halt_fallback(client, async |client| client.confirm_header(certified).await).await
}

/// Runs `read` of a final block, after the read barrier has made the head current. If only the barrier fails, as in a
/// halt, it runs with a warning.
pub async fn read_with_halt_fallback(
    client: &Client,
    read: impl AsyncFn(&Client) -> Result<VerifiedHeader, ClientError>,
) -> Result<VerifiedHeader, ClientError> {
    static HAS_WARNED: AtomicBool = AtomicBool::new(false);
    let stale_client = client.with_stale_reads();
    stale_client.get_latest_header().await?;
    let barrier_error = match client.get_latest_header().await {
        Ok(_) => return read(&stale_client).await,
        Err(error) if error.is_retryable() => error,
        Err(error) => return Err(error),
    };
    let header = match read(&stale_client).await {
        // The nodes may be behind, so their head does not refute a later block.
        Err(ClientError::Proof(ProofError::AboveTrustedHeader { .. })) => return Err(barrier_error),
        result => result?,
    };
    if !HAS_WARNED.swap(true, Ordering::Relaxed) {
        report_stale_height(client, client.get_verified_height()).await?;
    }
    Ok(header)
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
