//! Concurrent calls with one key share signatures, and no call fails another (K24).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::map_request;
use futures_util::future::join_all;
use qledger_client::{Client, Payment, TransactionOutcome};
use qledger_types::{AccountId, Action, KeyError, PublicKey, Signature, SigningKey};

use crate::fixture::*;
use crate::lying_node::{build_proxy, serve_router};

const CALL_COUNT: usize = 200;

/// The key of account 1.
#[derive(Debug, Default)]
struct CountingKey {
    may_block: bool,
    is_broken: bool,
    signature_count: AtomicUsize,
    /// A call reads the public key in the poll that queues it for signing.
    read_count: AtomicUsize,
    /// Signing blocks while a test holds it.
    signing_lock: tokio::sync::Mutex<()>,
}

impl CountingKey {
    fn count_signatures(&self) -> usize {
        self.signature_count.load(Ordering::SeqCst)
    }
}

impl SigningKey for CountingKey {
    fn get_public_key(&self) -> PublicKey {
        self.read_count.fetch_add(1, Ordering::SeqCst);
        derive_key(1).get_public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        self.signature_count.fetch_add(1, Ordering::SeqCst);
        if self.may_block {
            drop(self.signing_lock.blocking_lock());
        }
        if self.is_broken {
            return Err(KeyError("the token was removed".into()));
        }
        SigningKey::sign_message(&derive_key(1), message)
    }

    fn may_block(&self) -> bool {
        self.may_block
    }
}

fn build_payments(sender: AccountId, count: usize) -> Vec<Payment> {
    let build_payment =
        |amount| Payment::generate(sender, Action::Transfer { to: 3, amount }, compute_created_ms(1000));
    (1..=count as u64).map(build_payment).collect()
}

/// Runs `calls` while `node` finalizes what it admits.
async fn finalize_during<T>(node: &TestNode, calls: impl Future<Output = T>) -> T {
    let finalize_blocks = async {
        loop {
            node.finalize_intake(1).await;
        }
    };
    tokio::select! {
        result = calls => result,
        () = finalize_blocks => unreachable!(),
    }
}

async fn send_each(client: &Client, payments: &[Payment], key: &Arc<CountingKey>) -> Vec<TransactionOutcome> {
    join_all(payments.iter().map(|payment| client.send_payment(payment, key.clone()))).await
}

#[track_caller]
fn assert_settled(node: &TestNode, payments: &[Payment], outcomes: &[TransactionOutcome]) {
    assert_eq!(payments.len(), outcomes.len());
    for (payment, outcome) in payments.iter().zip(outcomes) {
        let expected_id = payment.build_body(derive_key(1).get_public_key()).unwrap().compute_id(&node.chain_id);
        assert!(outcome.is_settled() && outcome.get_receipt().unwrap().id == expected_id, "{outcome:?}");
    }
}

async fn start_client() -> (Arc<TestNode>, Client) {
    let node = TestNode::new();
    let client = node.build_client(&[&node.serve_api().await], LONG_WAIT);
    node.finalize_empty_blocks(1).await;
    client.require_order_rules().await.unwrap();
    (node, client)
}

#[tokio::test]
async fn concurrent_calls_share_signatures_and_a_repeated_order_settles_once() {
    for may_block in [false, true] {
        let ((node, client), key) = (start_client().await, Arc::new(CountingKey { may_block, ..Default::default() }));
        let mut payments = build_payments(1, CALL_COUNT);
        payments.extend_from_within(CALL_COUNT - 3..);
        let outcomes = finalize_during(&node, send_each(&client, &payments, &key)).await;
        assert_settled(&node, &payments, &outcomes);
        assert_eq!(outcomes[CALL_COUNT - 3..CALL_COUNT], outcomes[CALL_COUNT..]);
        assert_eq!(client.get_account(1).await.unwrap().entry_count, CALL_COUNT as u64);
        assert!(key.count_signatures() < CALL_COUNT / 2, "{key:?}");
    }
}

#[tokio::test]
async fn refused_call_and_broken_key_fail_no_other_call() {
    for may_block in [false, true] {
        let (node, client) = start_client().await;
        let [key, broken_key] =
            [false, true].map(|is_broken| Arc::new(CountingKey { may_block, is_broken, ..Default::default() }));
        let (payments, foreign, unsignable) =
            (build_payments(1, CALL_COUNT), build_payments(2, 2), build_payments(1, 2));
        let calls = async {
            tokio::join!(
                biased;
                send_each(&client, &unsignable, &broken_key),
                send_each(&client, &foreign, &key),
                send_each(&client, &payments, &key),
            )
        };
        let (unsigned, refused, outcomes) = finalize_during(&node, calls).await;
        assert_settled(&node, &payments, &outcomes);
        let has_reason =
            |outcome: &_, text| matches!(outcome, TransactionOutcome::Unknown { reason } if reason.contains(text));
        assert!(refused.iter().all(|outcome| has_reason(outcome, "does not own")), "{refused:?}");
        // Another call's instance of the key may have signed it.
        assert!(unsigned.iter().all(|outcome| outcome.is_settled() || has_reason(outcome, "token")), "{unsigned:?}");
        assert!(key.count_signatures() < CALL_COUNT / 2, "{key:?}");
    }
}

#[tokio::test]
async fn blocked_key_delays_no_other_key_and_its_waiting_calls_share_one_signature() {
    let ((node, client), key) = (start_client().await, Arc::new(CountingKey { may_block: true, ..Default::default() }));
    let (payments, dropped) = (build_payments(1, CALL_COUNT), build_payments(1, 1));
    let guard = key.signing_lock.lock().await;
    let later_calls = async {
        wait_until(async || key.count_signatures() == 1).await;
        key.read_count.store(0, Ordering::SeqCst);
        let release_key = async {
            // `join_all` starts only a few calls per poll, so the release could otherwise precede the last ones.
            wait_until(async || key.read_count.load(Ordering::SeqCst) >= CALL_COUNT - 1).await;
            let dropped_call = tokio::time::timeout(Duration::from_millis(1), send_each(&client, &dropped, &key));
            assert!(dropped_call.await.is_err());
            assert!(client.send_payment(&build_payments(2, 1)[0], Arc::new(derive_key(2))).await.is_settled());
            drop(guard);
        };
        tokio::join!(send_each(&client, &payments[1..], &key), release_key).0
    };
    let calls = async { tokio::join!(send_each(&client, &payments[..1], &key), later_calls) };
    let (first, others) = finalize_during(&node, calls).await;
    assert_settled(&node, &payments, &[first, others].concat());
    assert_eq!(key.count_signatures(), 2);
    assert_eq!(client.get_account(1).await.unwrap().entry_count, CALL_COUNT as u64);
}

#[tokio::test]
async fn shared_bulk_above_the_body_limit_is_signed_again() {
    let (node, key) = (TestNode::new(), Arc::new(CountingKey::default()));
    let limit_body = map_request(async |request: Request| {
        let (parts, body) = request.into_parts();
        let body = to_bytes(body, 1000).await.map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)?;
        Ok::<_, StatusCode>(Request::from_parts(parts, Body::from(body)))
    });
    let proxy = serve_router(build_proxy(&node.serve_api().await, |_, _| {}).layer(limit_body)).await;
    node.finalize_empty_blocks(1).await;
    let (client, payments) = (node.build_client(&[&proxy], LONG_WAIT), build_payments(1, 60));
    client.require_order_rules().await.unwrap();
    let outcomes = finalize_during(&node, send_each(&client, &payments, &key)).await;
    assert_settled(&node, &payments, &outcomes);
}
