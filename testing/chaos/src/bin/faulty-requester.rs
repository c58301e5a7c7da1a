//! A faulty validator that only repeats one well-formed `Batches` request to each peer, four at a time.
//!
//! Usage: `faulty-requester NODE_TOML HEIGHT BATCH_HASH COUNT`. It needs `qledger-network` in testing/chaos/Cargo.toml.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qledger_network::{MAX_RESPONSE_BYTES, Network};
use qledger_node::Config;
use qledger_node::key_file::read_key;
use qledger_sync::protocol::Request;

const REQUESTS_PER_PEER: usize = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config_path, height, hash, count] = &arguments[..] else {
        bail!("expected NODE_TOML HEIGHT BATCH_HASH COUNT")
    };
    let config = Config::load(config_path.as_ref())?;
    let (genesis, key) =
        (config.load_genesis()?, read_key(config.key_path.as_deref().context("key_path is not set")?)?);
    let own_key = key.get_public_key();
    let (network, _listener) = Network::bind(qledger_network::Config {
        chain_id: genesis.compute_chain_id(),
        key: Arc::new(key),
        listen_address: config.network.listen_address,
        seeds: Vec::new(),
        limits: config.network.limits.clone(),
    })?;
    network.set_validators(genesis.validators.iter().map(|validator| (validator.key, validator.address.clone())));
    let hash = serde_json::from_value(hash.as_str().into())?;
    let request =
        bytes::Bytes::from(Request::Batches { height: height.parse()?, hash, count: count.parse()? }.encode_bytes());
    for peer in genesis.validators.iter().map(|validator| validator.key).filter(|peer| *peer != own_key) {
        for _ in 0..REQUESTS_PER_PEER {
            let (network, request) = (network.clone(), request.clone());
            tokio::spawn(async move {
                loop {
                    _ = network.send_request(&peer, request.clone(), MAX_RESPONSE_BYTES, REQUEST_TIMEOUT).await;
                    tokio::time::sleep(REQUEST_INTERVAL).await;
                }
            });
        }
    }
    std::future::pending().await
}
