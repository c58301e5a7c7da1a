//! Open-loop account reads beside the transfers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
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

/// Enough readers for each read to take 20 ms. A read that finds none free is late, which its latency includes.
const READS_PER_SECOND_PER_READER: u64 = 50;
const MAX_READER_COUNT: u64 = 512;
/// A linearizable read waits for up to two round trips between regions, so it needs this many times the readers.
const LINEARIZABLE_READER_FACTOR: u64 = 12;
/// A read fails after this many stall timeouts.
const READ_TIMEOUT_FACTOR: u32 = 3;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Reads until the last row has been sent.
pub async fn run_reads(run: Arc<Run>) -> Result<Option<ReadReport>> {
    if run.options.read_rate == 0 {
        return Ok(None);
    }
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(u64::from_le_bytes(run.id));
    let accounts = ScatteredZipf::for_accounts(run.target.genesis.account_count.try_into()?, &mut rng)?;
    let next_index = Arc::new(AtomicU64::new(0));
    let mut readers = JoinSet::new();
    let reader_count = run.options.read_rate.div_ceil(READS_PER_SECOND_PER_READER).min(MAX_READER_COUNT);
    let reader_factor = if run.options.has_linearizable_reads { LINEARIZABLE_READER_FACTOR } else { 1 };
    for _ in 0..reader_count * reader_factor {
        let reader_rng = Xoshiro256PlusPlus::from_rng(&mut rng);
        readers.spawn(run_reader(run.clone(), accounts.clone(), next_index.clone(), reader_rng));
    }
    let (latencies, stop_times): (Vec<_>, Vec<_>) = readers.join_all().await.into_iter().unzip();
    let mut latencies = latencies.concat();
    // Reads that were due, but that no reader got to, count as failed.
    let due_count = stop_times.into_iter().min().unwrap_or(0) * run.options.read_rate / 1_000_000;
    let backlog_count = due_count.saturating_sub(latencies.len() as u64 + run.options.read_rate);
    latencies.extend((0..backlog_count).map(|_| f32::INFINITY));
    let failed = latencies.iter().filter(|latency| latency.is_infinite()).count() as u64;
    Ok(Some(ReadReport { sent: latencies.len() as u64, failed, latency: LatencySummary::new(&mut latencies) }))
}

/// Returns the latencies in milliseconds, and the time at which the reader saw the end of the run.
async fn run_reader(
    run: Arc<Run>,
    accounts: ScatteredZipf,
    next_index: Arc<AtomicU64>,
    mut rng: Xoshiro256PlusPlus,
) -> (Vec<f32>, u64) {
    let mut latencies = Vec::new();
    loop {
        let offset_us = next_index.fetch_add(1, Ordering::Relaxed) * 1_000_000 / run.options.read_rate;
        let scheduled = run.start + Duration::from_micros(offset_us);
        while !run.is_stopped.load(Ordering::Relaxed) && Instant::now() < scheduled {
            sleep_until(scheduled.min(Instant::now() + STOP_POLL_INTERVAL).into()).await;
        }
        if run.is_stopped.load(Ordering::Relaxed) {
            return (latencies, run.get_elapsed_us());
        }
        let first_index = rng.random_range(0..run.get_nodes().count_nodes());
        let is_answered = read_account(&run, accounts.sample_index(0, &mut rng), first_index).await;
        latencies.push(if is_answered { scheduled.elapsed().as_secs_f32() * 1000.0 } else { f32::INFINITY });
    }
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
