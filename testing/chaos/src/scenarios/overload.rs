//! Ten times the sustainable rate, readers that never read, and a validator that floods its peers, all at once.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::join_all;
use qledger_bugs::RESERVED_ACCOUNT_COUNT;
use qledger_client::RawClient;
use qledger_load::keys::sign_bodies;
use qledger_schema::{ErrorCode, Outcome, Refusal};
use qledger_types::{Action, Hash, OrderId, PublicKey, Transaction, TransactionBody};

use super::outage::{compute_percentile, convert_to_ms, find_longest_block_interval, read_metric};
use super::{Scenario, build_cases};
use crate::byzantine::Behavior;
use crate::harness::{
    Harness, MAX_MEMORY_BYTES, NetworkPlan, encode_reference, get_unix_time_ms, read_anonymous_bytes,
};

pub const SCENARIO: Scenario = Scenario {
    name: "overload",
    description: "ten times the sustainable rate, slow readers and a flooding validator; finality continues",
    list_cases: || build_cases(&["everything"]),
    plan_network: |_, _| Ok(NetworkPlan { default_rate: 100, default_cpu_count: Some(1), ..NetworkPlan::default() }),
    run,
};

const OVERLOAD_FACTOR: f64 = 10.0;
const CALIBRATION_TRANSFER_COUNT: usize = 60_000;
const TRANSFERS_PER_REQUEST: usize = 2000;
const SIGNING_THREAD_COUNT: usize = 4;
/// Keeps the backlog, which must settle before the run ends, to a few seconds.
const BACKLOG_LIMIT: u64 = 100_000;
const SLOW_READERS_PER_NODE: usize = 64;
const MAX_REFUSAL_P99: Duration = Duration::from_secs(3);

/// A submission in the history that the load does not send, so that a refused one is never retried.
type Request = (usize, Arc<[Transaction]>);

#[derive(PartialEq)]
enum Answer {
    Admitted,
    /// Wholly or in part.
    Refused,
}

fn sign_requests(harness: &Harness, transfer_count: usize) -> Result<Vec<Request>> {
    harness.load.set_rate(0);
    let created_ms = get_unix_time_ms();
    let first_index = harness.history.lock().submissions.len();
    let (chain_id, account_count) =
        (harness.devnet.get_genesis().compute_chain_id(), harness.options.accounts - RESERVED_ACCOUNT_COUNT);
    let sign_request = |index: &usize| {
        let build_body = |offset| {
            let from = ((index * TRANSFERS_PER_REQUEST + offset) % account_count as usize) as u32;
            let action = Action::Transfer { to: (from + 1) % account_count, amount: 1 };
            let order = OrderId { from, reference: encode_reference(*index, offset), created_ms };
            TransactionBody::from_order(order, PublicKey::ZERO, action)
        };
        sign_bodies(&chain_id, &Vec::from_iter((0..TRANSFERS_PER_REQUEST).map(build_body)))
    };
    let indexes = Vec::from_iter((first_index..).take(transfer_count.div_ceil(TRANSFERS_PER_REQUEST)));
    let signed = std::thread::scope(|scope| {
        let chunks = indexes.chunks(indexes.len().div_ceil(SIGNING_THREAD_COUNT));
        let threads =
            Vec::from_iter(chunks.map(|chunk| scope.spawn(|| Vec::from_iter(chunk.iter().map(sign_request)))));
        threads
            .into_iter()
            .map(|thread| thread.join().map_err(|_| anyhow!("signing panicked")))
            .collect::<Result<Vec<_>>>()
    })?;
    let mut history = harness.history.lock();
    signed.into_iter().flatten().for_each(|transactions| history.add_submission(transactions));
    history.unresolved_count -= (indexes.len() * TRANSFERS_PER_REQUEST) as u64;
    let requests =
        indexes.iter().map(|index| (*index, Arc::clone(&history.submissions[*index].transactions))).collect();
    drop(history);
    harness.load.set_rate(harness.rate);
    Ok(requests)
}

/// Any answer but an admission or a refusal that names the overload is an error.
async fn send_request(
    client: RawClient,
    chain_id: Hash,
    transactions: Arc<[Transaction]>,
) -> Result<(Answer, Duration)> {
    let started_at = Instant::now();
    let answer = match client.submit_batch(&chain_id, &transactions, Duration::ZERO).await {
        Ok(answer) if answer.outcomes.contains(&Outcome::Refused(Refusal::BacklogFull)) => Answer::Refused,
        Ok(_) => Answer::Admitted,
        Err(error)
            if matches!(
                error.get_code(),
                Some(ErrorCode::Overloaded | ErrorCode::BacklogFull | ErrorCode::RateLimited)
            ) =>
        {
            ensure!(!error.get_retry_after().is_zero(), "a refusal has no retry hint: {error}");
            Answer::Refused
        }
        Err(error) => return Err(error.into()),
    };
    Ok((answer, started_at.elapsed()))
}

/// Sends each request once, open-loop at `rate`. Also returns the largest memory use of one of `nodes`.
fn offer_requests(
    harness: &mut Harness,
    nodes: &[usize],
    requests: &[Request],
    rate: f64,
) -> Result<(Vec<(Answer, Duration)>, u64)> {
    let (chain_id, started_at) = (harness.devnet.get_genesis().compute_chain_id(), tokio::time::Instant::now());
    let tasks = requests.iter().enumerate().map(|(index, (_, transactions))| {
        let request = send_request(harness.get_client(nodes[index % nodes.len()]), chain_id, Arc::clone(transactions));
        let due_at = started_at + Duration::from_secs_f64((index * TRANSFERS_PER_REQUEST) as f64 / rate);
        harness.runtime.spawn(async move {
            tokio::time::sleep_until(due_at).await;
            request.await
        })
    });
    let (tasks, mut peak_bytes) = (Vec::from_iter(tasks), 0);
    let timeout = harness.scale_timeout(60) + harness.options.get_fault_duration(15, 4);
    harness.wait_until("every request is answered", timeout, |harness| {
        for node_index in nodes {
            peak_bytes = read_anonymous_bytes(&harness.devnet, *node_index)?.max(peak_bytes);
        }
        Ok(tasks.iter().all(|task| task.is_finished()).then_some(()))
    })?;
    let answers = harness.runtime.block_on(join_all(tasks)).into_iter().map(|joined| joined?).collect::<Result<_>>()?;
    Ok((answers, peak_bytes))
}

/// Waits for the receipt of each request's last transaction, without sending anything again.
fn wait_for_receipts(harness: &mut Harness, node_index: usize, requests: &[&Request]) -> Result<()> {
    ensure!(!requests.is_empty(), "no request was admitted");
    let (client, chain_id) = (harness.get_client(node_index), harness.devnet.get_genesis().compute_chain_id());
    for (submission_index, transactions) in requests {
        let id = transactions.last().context("the request is empty")?.body.compute_id(&chain_id);
        harness.wait_until(
            &format!("submission {submission_index} settles"),
            harness.scale_timeout(60),
            |harness| {
                let status = harness.runtime.block_on(client.get_transaction(&id, false, Duration::from_secs(1)));
                Ok(status.ok().and_then(|status| status.receipt).map(drop))
            },
        )?;
    }
    Ok(())
}

/// Fails unless every transaction of `requests` has executed by the time that the backlog is empty.
fn check_all_executed(harness: &mut Harness, nodes: &[usize], requests: &[&Request]) -> Result<()> {
    harness.settle_load()?;
    harness.wait_for_statuses("their backlog is empty", nodes, |status| status.backlog_count == 0)?;
    for (submission_index, transactions) in requests {
        harness.history.lock().unresolved_count += transactions.len() as u64;
        let outcomes = harness.resend_submission(*submission_index, nodes[submission_index % nodes.len()])?;
        let lost_count = outcomes.iter().filter(|outcome| !matches!(outcome, Outcome::Executed { .. })).count();
        ensure!(lost_count == 0, "{lost_count} admitted transfers of submission {submission_index} never executed");
    }
    Ok(())
}

/// Each asks for a large response or for the stream, and reads nothing.
fn open_slow_readers(harness: &Harness, nodes: &[usize]) -> Result<Vec<TcpStream>> {
    let (height, mut readers) = (harness.get_height(), Vec::new());
    for node_index in nodes {
        let address = harness.devnet.get_layout().load_config(*node_index)?.api.listen_address;
        for index in 0..SLOW_READERS_PER_NODE as u64 {
            let path = match index % 2 {
                0 => format!("/v1/blocks/{}/transactions", 1 + index / 2 % height),
                _ => "/v1/stream?cursor=1-0".into(),
            };
            let mut reader = TcpStream::connect(address)?;
            reader.write_all(format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").as_bytes())?;
            readers.push(reader);
        }
    }
    Ok(readers)
}

fn has_unread_response(reader: &TcpStream) -> bool {
    let mut prefix = [0; 12];
    reader.set_nonblocking(true).and_then(|()| reader.peek(&mut prefix)).is_ok() && prefix == *b"HTTP/1.1 200"
}

fn run(harness: &mut Harness, _case: &str) -> Result<()> {
    let flooder = harness.devnet.list_nodes_of("tree")[0];
    let signal_path = harness.devnet.get_layout().get_directory().join("flood");
    harness.set_behavior(flooder, Some(&Behavior::Flood { signal_path: signal_path.clone() }))?;
    harness.edit_all_configs(|config| config.replica.backlog_limit = BACKLOG_LIMIT)?;
    harness.start_network()?;
    let nodes = harness.list_running_honest_nodes();

    let requests = sign_requests(harness, CALIBRATION_TRANSFER_COUNT)?;
    let started_at = Instant::now();
    let (answers, _) = offer_requests(harness, &nodes, &requests, f64::INFINITY)?;
    let admitted = select_admitted(&requests, &answers);
    wait_for_receipts(harness, nodes[0], &admitted)?;
    // Half a block interval is spent waiting for the last proposal, on average.
    let busy_seconds = (started_at.elapsed().as_secs_f64() - 0.5).max(0.5);
    let sustainable_rate = (admitted.len() * TRANSFERS_PER_REQUEST) as f64 / busy_seconds;
    let (rate, duration) = (OVERLOAD_FACTOR * sustainable_rate, harness.options.get_fault_duration(15, 4));
    harness.log(format!("a burst settles at {sustainable_rate:.0}/s; offering {rate:.0}/s for {duration:?}"));

    let requests = sign_requests(harness, (rate * duration.as_secs_f64()) as usize)?;
    let (readers, first_height) = (open_slow_readers(harness, &nodes)?, harness.get_height());
    std::fs::write(&signal_path, "")?;
    let (answers, peak_bytes) = offer_requests(harness, &nodes, &requests, rate)?;
    let block_count = harness.get_height() - first_height;
    let admitted = select_admitted(&requests, &answers);
    wait_for_receipts(harness, nodes[0], &admitted)?;
    let interval = find_longest_block_interval(harness, first_height);
    std::fs::remove_file(&signal_path)?;

    let refusals = answers.iter().filter(|(answer, _)| *answer == Answer::Refused).map(|(_, latency)| *latency);
    let refusal_p99 = compute_percentile(refusals.collect(), 99).context("no request was refused")?;
    harness.record_measurement("sustainable_rate", sustainable_rate as u64);
    harness.record_measurement("offered_count", requests.len() * TRANSFERS_PER_REQUEST);
    harness.record_measurement("admitted_count", admitted.len() * TRANSFERS_PER_REQUEST);
    harness.record_measurement("refusal_p99_ms", convert_to_ms(refusal_p99));
    harness.record_measurement("peak_memory_mib", peak_bytes >> 20);
    harness.record_measurement("overloaded_block_count", block_count);
    harness.record_measurement("longest_block_interval_ms", convert_to_ms(interval));
    ensure!(readers.iter().any(has_unread_response), "no slow reader was served");
    let is_flooded = |index: &usize| read_metric(harness, *index, "invalid_peer_inputs_total") > Some(0);
    ensure!(nodes.iter().all(is_flooded), "a node received no invalid message from the flooding validator");
    ensure!(block_count > 0, "no block was finalized during the overload");
    ensure!(peak_bytes <= MAX_MEMORY_BYTES, "a node used {peak_bytes} bytes, expected at most {MAX_MEMORY_BYTES}");
    harness.check_speed_goal("p99 of refusals", refusal_p99, MAX_REFUSAL_P99)?;
    drop(readers);
    check_all_executed(harness, &nodes, &admitted)
}

fn select_admitted<'a>(requests: &'a [Request], answers: &[(Answer, Duration)]) -> Vec<&'a Request> {
    let pairs = requests.iter().zip(answers);
    pairs.filter(|(_, (answer, _))| *answer == Answer::Admitted).map(|(request, _)| request).collect()
}
