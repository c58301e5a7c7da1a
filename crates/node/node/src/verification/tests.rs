use std::sync::mpsc;

use qledger_types::testing::derive_validator_key;
use qledger_types::{Action, Batch, LaneTip, Reference, TransactionBody, encode};

use super::load::{Load, MAX_LOAD_DELAY};
use super::queue::MAX_BATCH_DELAY;
use super::*;

const CHAIN_ID: Hash = Hash([7; 32]);

pub(super) fn build_checker(chain_id: Hash) -> Checker {
    Checker::new(chain_id, VerifierSetting::Assigned, Arc::new(crate::interceptor::Identity), &Metrics::new())
}

fn build_transaction(amount: u64) -> Transaction {
    let (key, action) = (derive_validator_key(0), Action::Transfer { to: 1, amount });
    TransactionBody::new(0, key.get_public_key(), action, Reference::ZERO, 10).sign(&CHAIN_ID, &key)
}

fn build_forgery() -> Transaction {
    Transaction { signature: build_transaction(2).signature, ..build_transaction(1) }
}

fn build_batch(sequence: u64, transactions: &[Transaction]) -> Message {
    let parent = LaneTip { sequence: sequence - 1, hash: Hash::ZERO };
    Message::Batch(Batch::seal(&CHAIN_ID, &derive_validator_key(0), 0, parent, transactions.into()).into())
}

/// A queue without threads, which records each delivery as `(peer, label, is_valid)`.
struct Fixture {
    queue: Queue,
    sender: mpsc::Sender<(u8, u64, bool)>,
    receiver: mpsc::Receiver<(u8, u64, bool)>,
}

impl Fixture {
    fn new() -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { queue: Queue::default(), sender, receiver }
    }

    fn push_message(&mut self, peer: u8, label: u64, message: Message) {
        let sender = self.sender.clone();
        let callback = Box::new(move |result: Result<_, _>| sender.send((peer, label, result.is_ok())).unwrap());
        self.queue.push_work(Some(PublicKey([peer; 32])), Work::Message { message, callback });
    }

    fn run_group(&mut self) {
        let group = self.queue.take_group().unwrap();
        let results = build_checker(CHAIN_ID).check_group(&group.jobs.iter().map(|job| &job.work).collect::<Vec<_>>());
        self.queue.finish_group(group, results);
    }

    fn take_deliveries(&self) -> Vec<(u8, u64, bool)> {
        self.receiver.try_iter().collect()
    }
}

#[tokio::test]
async fn intake_reports_exactly_the_invalid_indexes() {
    let pool = VerificationPool::start(build_checker(CHAIN_ID), 2, Metrics::new().into()).unwrap();
    let mut transactions: Vec<_> = (1..=300).map(build_transaction).collect();
    for index in [0, 7, 128, 299] {
        transactions[index] = build_forgery();
    }
    assert!(!pool.verify_intake(Arc::new(transactions[..].into())).await);
    assert!(pool.verify_intake(Arc::new(transactions[1..7].into())).await);
    assert_eq!(pool.find_invalid_intake(Arc::new(transactions[..].into())).await, [0, 7, 128, 299]);
    assert_eq!(pool.find_invalid_intake(Arc::new(transactions[1..7].into())).await, [0; 0]);
}

#[test]
fn invalid_batch_penalizes_only_its_sender() {
    let mut fixture = Fixture::new();
    fixture.push_message(1, 1, build_batch(1, &[build_transaction(1), build_forgery()]));
    fixture.push_message(2, 2, build_batch(2, &[build_transaction(1)]));
    fixture.run_group();
    fixture.push_message(1, 3, build_batch(3, &[build_transaction(1)]));
    fixture.push_message(2, 4, Message::Forward([build_transaction(1)][..].into()));
    fixture.run_group();
    assert_eq!(fixture.take_deliveries(), [(1, 1, false), (2, 2, true), (2, 4, true)]);
}

#[test]
fn malformed_transaction_is_refused_despite_a_valid_signature() {
    let body = TransactionBody { kind: 9, ..build_transaction(1).body };
    let mut fixture = Fixture::new();
    fixture.push_message(1, 1, build_batch(1, &[body.sign(&CHAIN_ID, &derive_validator_key(0))]));
    fixture.run_group();
    assert_eq!(fixture.take_deliveries(), [(1, 1, false)]);
}

#[test]
fn batch_is_verified_once_and_a_forged_copy_does_not_displace_it() {
    let batch = build_batch(1, &[build_transaction(1)]);
    let Message::Batch(sealed) = &batch else { unreachable!() };
    let mut forged_bytes = encode(&batch);
    forged_bytes[1 + encode(&sealed.get_header().content).len()] ^= 1;
    let mut fixture = Fixture::new();
    fixture.push_message(1, 1, borsh::from_slice(&forged_bytes).unwrap());
    fixture.push_message(2, 2, batch.clone());
    fixture.push_message(3, 3, batch.clone());
    fixture.run_group();
    fixture.push_message(4, 4, batch);
    assert!(fixture.queue.take_group().is_none());
    assert_eq!(fixture.take_deliveries(), [(1, 1, false), (2, 2, true), (3, 3, true), (4, 4, true)]);
}

#[test]
fn sources_alternate_and_each_is_delivered_in_order() {
    let transactions = vec![build_transaction(1); GROUP_TRANSACTIONS];
    let mut fixture = Fixture::new();
    for (peer, sequence) in [(1, 1), (1, 2), (1, 3), (2, 4)] {
        fixture.push_message(peer, sequence, build_batch(sequence, &transactions));
    }
    let groups: Vec<_> = (0..3).map(|_| fixture.queue.take_group().unwrap()).collect();
    groups.into_iter().rev().for_each(|group| fixture.queue.finish_group(group, vec![CheckResult::Valid]));
    assert_eq!(fixture.take_deliveries(), [(2, 4, true), (1, 1, true), (1, 2, true)]);
}

#[test]
fn required_batches_and_their_predecessors_precede_a_full_queue() {
    let transactions = vec![build_transaction(1); GROUP_TRANSACTIONS / 4];
    let mut fixture = Fixture::new();
    for (peer, sequence) in [(1, 10), (1, 11), (2, 12), (2, 1), (2, 13), (3, 2)] {
        fixture.push_message(peer, sequence, build_batch(sequence, &transactions));
    }
    fixture.queue.required_tips =
        vec![qledger_types::LaneCut { lane: 0, tip: LaneTip { sequence: 2, hash: Hash::ZERO } }];
    for expected_labels in [[12, 2, 1], [10, 13, 11]] {
        let group = fixture.queue.take_group().unwrap();
        fixture.queue.finish_group(group, vec![CheckResult::Valid; 3]);
        assert_eq!(Vec::from_iter(fixture.take_deliveries().iter().map(|(_, label, _)| *label)), expected_labels);
    }
}

#[test]
fn source_with_small_batches_gets_several_in_its_turn() {
    let mut fixture = Fixture::new();
    for (peer, sequence, length) in [(1, 1, 10), (1, 2, 10), (2, 3, GROUP_TRANSACTIONS), (2, 4, GROUP_TRANSACTIONS)] {
        fixture.push_message(peer, sequence, build_batch(sequence, &vec![build_transaction(1); length]));
    }
    assert_eq!(fixture.queue.take_group().unwrap().transaction_count, 20 + GROUP_TRANSACTIONS);
}

#[test]
fn small_jobs_accumulate_while_a_small_group_runs() {
    let mut fixture = Fixture::new();
    fixture.push_message(1, 1, build_batch(1, &[build_transaction(1)]));
    let first = fixture.queue.take_group().unwrap();
    fixture.push_message(1, 2, build_batch(2, &[build_transaction(1)]));
    fixture.push_message(2, 3, build_batch(3, &[build_transaction(1)]));
    assert!(fixture.queue.take_group().is_none());
    fixture.queue.finish_group(first, vec![CheckResult::Valid]);
    assert_eq!(fixture.queue.take_group().unwrap().transaction_count, 2);
}

#[tokio::test]
async fn intake_is_split_only_between_bulks() {
    let pool = VerificationPool::start(build_checker(CHAIN_ID), 2, Metrics::new().into()).unwrap();
    let bodies = [1, 2, 3].map(|amount| build_transaction(amount).body);
    let bulk = qledger_types::sign_bulk(&CHAIN_ID, &derive_validator_key(0), &bodies).unwrap();
    let mut transactions = bulk.repeat(GROUP_TRANSACTIONS / bulk.len() + 1);
    assert!(pool.verify_intake(Arc::new(transactions[..].into())).await);
    transactions[GROUP_TRANSACTIONS].body.amount += 1;
    assert!(!pool.verify_intake(Arc::new(transactions[..].into())).await);
}

#[test]
fn only_a_batch_that_no_proposal_depends_on_is_delayed() {
    let updates: [fn(&mut Fixture); 4] = [
        |fixture| fixture.queue.is_proposing = true,
        |fixture| fixture.queue.is_resolving = true,
        |fixture| fixture.push_message(1, 2, Message::Forward([build_transaction(1)][..].into())),
        |fixture| fixture.push_message(2, 2, build_batch(2, &vec![build_transaction(1); GROUP_TRANSACTIONS - 1])),
    ];
    for update in updates {
        let (mut fixture, start) = (Fixture::new(), Instant::now());
        fixture.push_message(1, 1, build_batch(1, &[build_transaction(1)]));
        assert!(fixture.queue.compute_delay(start) >= Some(MAX_BATCH_DELAY));
        assert_eq!(fixture.queue.compute_delay(Instant::now() + MAX_BATCH_DELAY), Some(Duration::ZERO));
        update(&mut fixture);
        assert_eq!(fixture.queue.compute_delay(start), Some(Duration::ZERO));
    }
}

/// Records `rate` signatures per second for 5 s, and returns the time of the last record.
fn record_rate(load: &mut Load, rate: usize) -> Instant {
    let (start, interval) = (Instant::now(), Duration::from_millis(10));
    (1..=500).for_each(|index| load.record_signatures(rate / 100, start + interval * index));
    start + interval * 500
}

#[test]
fn load_delay_is_zero_at_ordinary_rates_bounded_at_high_ones_and_ends_with_the_load() {
    for (rate, expected_ms) in [(15_000, 0), (59_000, 0), (105_000, 14), (400_000, MAX_LOAD_DELAY.as_millis())] {
        let mut load = Load::default();
        let end = record_rate(&mut load, rate);
        assert_eq!(load.compute_delay(end).as_millis(), expected_ms, "rate is {rate}");
        assert_eq!(load.compute_delay(end + Duration::from_secs(2)), Duration::ZERO);
    }
}

#[test]
fn under_a_high_load_jobs_wait_for_a_full_group_a_proposal_or_the_delay() {
    let updates: [fn(&mut Fixture); 2] = [
        |fixture| fixture.queue.proposal_time = Some(Instant::now()),
        |fixture| fixture.push_message(2, 3, build_batch(2, &vec![build_transaction(1); GROUP_TRANSACTIONS - 2])),
    ];
    for update in updates {
        let (mut fixture, start) = (Fixture::new(), Instant::now());
        record_rate(&mut fixture.queue.load, 400_000);
        fixture.queue.is_proposing = true;
        fixture.push_message(1, 1, build_batch(1, &[build_transaction(1)]));
        fixture.push_message(1, 2, Message::Forward([build_transaction(1)][..].into()));
        assert_eq!(fixture.queue.compute_delay(start), Some(MAX_LOAD_DELAY));
        assert_eq!(fixture.queue.compute_delay(Instant::now() + MAX_LOAD_DELAY), Some(Duration::ZERO));
        update(&mut fixture);
        assert_eq!(fixture.queue.compute_delay(start), Some(Duration::ZERO));
    }
}

#[test]
fn delayed_batch_is_delivered_without_further_input() {
    let pool = VerificationPool::start(build_checker(CHAIN_ID), 2, Metrics::new().into()).unwrap();
    for sequence in 1..=3 {
        let (sender, receiver) = mpsc::channel();
        let message = build_batch(sequence, &[build_transaction(1)]);
        pool.verify_message(PublicKey::ZERO, message, move |result| sender.send(result.is_ok()).unwrap());
        assert_eq!(receiver.recv_timeout(Duration::from_secs(30)), Ok(true));
    }
}
