//! The nodes of a client, and failover between them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use qledger_types::Height;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{ClientError, ConnectionOptions, RawClient};

/// The pause after every node has been tried once.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct ClientOptions {
    pub connection: ConnectionOptions,
    /// For one call, over all nodes and retries. In a proof of expiry it applies to each block.
    pub timeout: Duration,
    /// An earlier process's [`crate::Client::get_verified_height`], so that a restart does not move backward either.
    pub min_height: Height,
    /// With `None`, the default, the client proves `expired` from the receipts of up to 1,024 blocks. With a count of
    /// at least 2, that many nodes' reports replace the proof, so that many lying nodes can cause a second payment.
    pub expiry_confirmation_count: Option<usize>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        let (connection, timeout) = (ConnectionOptions::default(), Duration::from_secs(30));
        Self { connection, timeout, min_height: 0, expiry_confirmation_count: None }
    }
}

pub(crate) struct NodeSet {
    pub nodes: Vec<RawClient>,
    /// The node that is tried first.
    pub preferred_index: AtomicUsize,
    pub verified_height: AtomicU64,
    pub options: ClientOptions,
}

impl NodeSet {
    pub fn new(urls: &[String], options: ClientOptions) -> Result<Self, ClientError> {
        if let Some(count @ ..2) = options.expiry_confirmation_count {
            return Err(ClientError::Config(format!("expiry_confirmation_count is {count}, expected at least 2")));
        }
        let mut nodes: Vec<_> =
            urls.iter().map(|url| RawClient::new(url, &options.connection)).collect::<Result<_, _>>()?;
        // A repeated URL, in any spelling of its scheme, host or default port, must not count as a second confirmation.
        let mut distinct_urls = BTreeSet::new();
        nodes.retain(|node| distinct_urls.insert(reqwest::Url::parse(node.get_url()).ok()));
        if nodes.is_empty() {
            return Err(ClientError::Config("at least one node URL is required".into()));
        }
        Ok(Self { nodes, preferred_index: 0.into(), verified_height: options.min_height.into(), options })
    }

    /// The node at `index`, asked for at least the verified height.
    pub fn get_node(&self, index: usize) -> RawClient {
        self.nodes[index].with_min_height(self.verified_height.load(Ordering::Acquire))
    }

    /// Tries one node after another until the timeout. An error that is not retryable, such as `not_found`, has no
    /// proof, so it is returned only after the other nodes had their turn.
    pub async fn run_with_failover<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<T, ClientError> {
        let timeout = self.options.timeout;
        let deadline = Instant::now() + timeout;
        let mut last_error = String::from("no answer");
        while Instant::now() < deadline {
            let first_index = self.preferred_index.load(Ordering::Relaxed);
            let (mut final_error, mut wrong_chain_count) = (None, 0);
            for index in (first_index..).take(self.nodes.len()).map(|index| index % self.nodes.len()) {
                match timeout_at(deadline, attempt(self.get_node(index))).await {
                    Ok(Ok(value)) => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return Ok(value);
                    }
                    Ok(Err(error @ ClientError::WrongChain { .. })) => {
                        wrong_chain_count += 1;
                        if wrong_chain_count == self.nodes.len() {
                            return Err(error);
                        }
                        last_error = error.to_string();
                    }
                    Ok(Err(error)) if error.is_retryable() => last_error = error.to_string(),
                    Ok(Err(error)) => final_error = Some(error),
                    Err(_) => {
                        self.preferred_index.store((index + 1) % self.nodes.len(), Ordering::Relaxed);
                        break;
                    }
                }
            }
            if let Some(error) = final_error {
                return Err(error);
            }
            sleep(RETRY_DELAY).await;
        }
        Err(ClientError::Timeout { timeout, last_error })
    }
}
