//! A member's gateway that uses the Rust library concurrently. It prints how many of its calls hung or failed.
//!
//! Usage: `library-gateway beside-stream|concurrent CHAIN_ID SENDER KEY_FILE URL...`

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use qledger_client::{Client, ClientOptions, Payment};
use qledger_node::key_file::read_key;
use qledger_types::{Action, SigningKey};

const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const STREAM_DURATION: Duration = Duration::from_secs(40);
const CALLS_PER_ROUND: usize = 400;

fn create_payment(sender: u32) -> Payment {
    let created_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    Payment::generate(sender, Action::Transfer { to: 2, amount: 1 }, created_ms)
}

/// One task selects between the stream of member 1 and its next order. Returns whether a payment hung.
async fn pay_beside_stream(client: &Client, sender: u32, key: Arc<dyn SigningKey>) -> Result<bool> {
    let snapshot = client.get_member_snapshot(1, client.get_latest_header().await?.height, None).await?;
    let (mut blocks, start) = (client.stream_member_entries((&snapshot).into(), u64::MAX), Instant::now());
    while start.elapsed() < STREAM_DURATION {
        tokio::select! {
            block = blocks.next() => drop(block.context("the stream ended")??),
            () = tokio::time::sleep(Duration::from_millis(rand::random_range(0..=100))) => {
                let payment = create_payment(sender);
                if tokio::time::timeout(2 * CALL_TIMEOUT, client.send_payment(&payment, key.clone())).await.is_err() {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}

/// Returns the number of those that did not settle.
async fn pay_concurrently(client: &Client, sender: u32, key: Arc<dyn SigningKey>) -> Result<usize> {
    let mut outcomes = Vec::new();
    for _ in 0..3 {
        let start_call = |_| {
            let (client, key, payment) = (client.clone(), key.clone(), create_payment(sender));
            tokio::spawn(async move { client.send_payment(&payment, key).await })
        };
        outcomes.extend(try_join_all((0..CALLS_PER_ROUND).map(start_call)).await?);
    }
    outcomes.retain(|outcome| !outcome.is_settled());
    eprintln!("first unsettled outcome: {:?}", outcomes.first());
    Ok(outcomes.len())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [mode, chain_id, sender, key_path, urls @ ..] = &arguments[..] else {
        bail!("expected MODE CHAIN_ID SENDER KEY_FILE URL...")
    };
    let (sender, key) = (sender.parse()?, Arc::new(read_key(key_path.as_ref())?));
    let client =
        Client::connect(chain_id.parse()?, urls, ClientOptions { timeout: CALL_TIMEOUT, ..ClientOptions::default() })
            .await?;
    let failure_count = match mode.as_str() {
        "beside-stream" => pay_beside_stream(&client, sender, key).await?.into(),
        "concurrent" => pay_concurrently(&client, sender, key).await?,
        _ => bail!("MODE is {mode}, expected beside-stream or concurrent"),
    };
    println!("{failure_count}");
    Ok(())
}
