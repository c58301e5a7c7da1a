//! Open-loop account reads beside the transfers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use qledger_client::RequestKind;
use qledger_types::AccountId;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use super::{LatencySummary, ReadReport, Run};
use crate::traffic::ScatteredZipf;

/// Without HTTP/2, each takes a connection.
/// A further read starts late, which its latency includes.
const MAX_OPEN_READS_PER_NODE: usize = 768;
/// A read fails after this many stall timeouts.
const READ_TIMEOUT_FACTOR: u32 = 3;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Reads until the last row has been sent.
pub async fn run_reads(run: Arc<Run>) -> Result<Option<ReadReport>> {
    if run.options.read_rate == 0 {
        return Ok(None);
    }
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(rand::random());
    let accounts = ScatteredZipf::for_accounts(run.target.genesis.account_count.try_into()?, &mut rng)?;
    let (read_rate, node_count) = (run.options.read_rate, run.get_nodes().count_nodes());
    let (mut reads, mut latencies, mut started_count) = (JoinSet::new(), Vec::new(), 0);
    while !run.is_stopped.load(Ordering::Relaxed) {
        while let Some(latency) = reads.try_join_next() {
            latencies.push(latency?);
        }
        let scheduled = run.start + Duration::from_micros(started_count * 1_000_000 / read_rate);
        if Instant::now() < scheduled {
            sleep_until(scheduled.min(Instant::now() + STOP_POLL_INTERVAL).into()).await;
        } else if reads.len() >= MAX_OPEN_READS_PER_NODE * node_count {
            latencies.extend(reads.join_next().await.transpose()?);
        } else {
            let (run, account, first_index) =
                (run.clone(), accounts.sample_index(0, &mut rng), rng.random_range(0..node_count));
            reads.spawn(async move {
                let is_answered = read_account(&run, account, first_index).await;
                if is_answered { scheduled.elapsed().as_secs_f32() * 1000.0 } else { f32::INFINITY }
            });
            started_count += 1;
        }
    }
    // Reads that were due for over a second, but never started, count as failed.
    let backlog_count = (run.get_elapsed_us() * read_rate / 1_000_000).saturating_sub(started_count + read_rate);
    latencies.extend((0..backlog_count).map(|_| f32::INFINITY).chain(reads.join_all().await));
    let failed = latencies.iter().filter(|latency| latency.is_infinite()).count() as u64;
    Ok(Some(ReadReport { sent: latencies.len() as u64, failed, latency: LatencySummary::new(&mut latencies) }))
}

async fn read_account(run: &Run, account: AccountId, first_index: usize) -> bool {
    let attempt = |node_index: usize| async move {
        let known_height = run.node_heights[node_index].load(Ordering::Relaxed);
        let node = run.get_nodes().get_node(node_index);
        let view = if run.options.has_linearizable_reads {
            node.get_account(account, false).await?
        } else {
            // Like the verifying clients, it sends the highest height that it has seen.
            let min_height = known_height.max(run.network_height.load(Ordering::Relaxed));
            node.with_min_height(min_height).get_account(account, false).await?
        };
        if view.id != account || view.height < known_height {
            run.record_violation(|| {
                format!("node {node_index}, at height {known_height}, answered {view:?} for account {account}")
            });
        }
        Ok(())
    };
    let read = run.get_nodes().run_hedged_from(first_index, RequestKind::Read, attempt);
    matches!(timeout(run.options.stall_timeout * READ_TIMEOUT_FACTOR, read).await, Ok(Ok(())))
}
