//! The dispatcher on a simulated clock. No test yields to the runtime, so no request is sent.

use qledger_client::ClientOptions;
use qledger_schema::{ErrorCode, ErrorDetail, Outcome};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis};
use qledger_types::{Hash, Rules, Transaction};
use zerocopy::FromZeros;

use super::*;
use crate::bench::transfer::UNKNOWN_ID;
use crate::bench::{BenchOptions, Target, Transfer, TransferResult, build_client};

const BLOCK_INTERVAL_US: u64 = 100_000;

/// Has sent row 0 to node 0.
fn start_dispatcher() -> Dispatcher {
    let mut genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 2);
    genesis.parameters.block_interval_ms = (BLOCK_INTERVAL_US / 1000) as u32;
    (genesis.version, genesis.rules) = (2, Some(Rules::default()));
    let target = Target::new(genesis, Vec::from_iter((1..=4).map(|port| format!("http://127.0.0.1:{port}"))));
    let options = BenchOptions::default();
    let client = build_client(&target, &options, &target.urls, ClientOptions::default().timeout).unwrap();
    let run = Run {
        chain_id: target.genesis.compute_chain_id(),
        membership: Arc::new(target.genesis.build_membership()),
        id: [0; 5],
        min_created_ms: 0,
        start: std::time::Instant::now(),
        start_unix_ms: 0,
        keys: target.get_keys(),
        payment_client: client.clone(),
        client,
        node_heights: Vec::new(),
        network_height: 0.into(),
        is_stopped: false.into(),
        is_aborted: false.into(),
        progress: Default::default(),
        violations: Default::default(),
        target,
        options,
    };
    let mut dispatcher = Dispatcher::new(Arc::new(run), 0, mpsc::channel(1).0, std::sync::mpsc::channel().0);
    let mut transaction = Transaction::new_zeroed();
    transaction.signature = zerocopy::transmute!([1u8; 64]);
    dispatcher.transfers.push_transfer(Transfer {
        transaction,
        id: UNKNOWN_ID,
        scheduled_us: 0,
        resolved_us: 0,
        original_row: 0,
        entry_node: 0,
        answering_node: None,
        submission_count: 0,
        limited_count: 0,
        result: TransferResult::Unresolved,
        certified: None,
        is_awaited: false,
    });
    dispatcher.nodes[0].queue.push(0);
    dispatcher.flush_queues();
    dispatcher
}

fn get_tracked_submission(dispatcher: &Dispatcher) -> Arc<Submission> {
    assert_eq!(dispatcher.submissions.len(), 1);
    dispatcher.submissions.values().next().unwrap().clone()
}

/// Runs one tick after a block that has the size of the block limit and lacks row 0.
fn finalize_full_block(dispatcher: &mut Dispatcher) {
    dispatcher.now_us += BLOCK_INTERVAL_US;
    dispatcher.handle_block_end(BlockRecord {
        height: dispatcher.counters.followed_height + 1,
        block_hash: Hash::ZERO,
        state_root: Hash::ZERO,
        time_ms: 0,
        receipt_count: dispatcher.run.membership.get_block_limit() as usize,
    });
    dispatcher.retry_due_rows();
    dispatcher.hedge_late_submissions();
    dispatcher.flush_queues();
}

/// The simulated milliseconds of full blocks until row 0 is sent again, or `None` after 10 minutes.
fn measure_resend_delay_ms(dispatcher: &mut Dispatcher) -> Option<u64> {
    let (start_us, submission_count) = (dispatcher.now_us, dispatcher.transfers[0].submission_count);
    (0..6000).find_map(|_| {
        finalize_full_block(dispatcher);
        (dispatcher.transfers[0].submission_count > submission_count).then_some((dispatcher.now_us - start_us) / 1000)
    })
}

#[tokio::test]
async fn row_is_resent_when_its_original_and_its_copy_are_rate_limited() {
    let mut dispatcher = start_dispatcher();
    let original = get_tracked_submission(&dispatcher);
    // As an early hedge at a slow node does.
    dispatcher.submissions.remove(&original.id);
    dispatcher.send_copy(1, &original.rows, original.sent_us);
    for submission in [original, get_tracked_submission(&dispatcher)] {
        let detail = ErrorDetail { code: ErrorCode::RateLimited, message: String::new(), retry_after_ms: Some(250) };
        dispatcher.handle_answer(submission, Err(ClientError::Api { url: String::new(), detail }));
    }
    let delay_ms = measure_resend_delay_ms(&mut dispatcher);
    assert!(delay_ms.is_some_and(|delay_ms| delay_ms <= 1000), "delay_ms is {delay_ms:?}, expected at most 1000");
}

#[tokio::test]
async fn full_blocks_delay_the_resend_of_a_pending_row_by_five_seconds() {
    let mut dispatcher = start_dispatcher();
    let answer = BatchOutcomes { height: 0, outcomes: vec![Outcome::Pending] };
    dispatcher.handle_answer(get_tracked_submission(&dispatcher), Ok(answer));
    assert_eq!(measure_resend_delay_ms(&mut dispatcher), Some(5200));
    assert_eq!(get_tracked_submission(&dispatcher).original_sent_us, None);
}
