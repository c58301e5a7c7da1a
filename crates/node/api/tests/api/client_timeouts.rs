//! Every call ends near its timeout, with a documented outcome, whatever its only node does.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{FutureExt, TryStreamExt};
use qledger_client::{Client, ClientError, Group, Leg, Payment, RawClient, TransactionOutcome};
use qledger_schema::{SnapshotBuilder, StreamCursor};
use qledger_types::{Action, Rules, SigningKey};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

const TIMEOUT: Duration = Duration::from_secs(1);
/// Below the timeout of one request, which must not be what ends a call.
const MAX_DURATION: Duration = Duration::from_secs(9);

/// Sends `prefix` on each connection, and then `part` every 100 ms.
async fn serve_bytes(prefix: &'static [u8], part: &'static [u8]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                for bytes in [prefix].into_iter().chain(std::iter::repeat_n(part, 100)) {
                    sleep(Duration::from_millis(100)).await;
                    stream.write_all(bytes).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    url
}

async fn check_every_call(node: &TestNode, client: &Client) {
    let get_key = |id| Arc::new(derive_key(id)) as Arc<dyn SigningKey>;
    let (action, transaction) = (Action::Transfer { to: 2, amount: 5 }, node.sign_transfer(1, 2, 5));
    let (payment, id) = (Payment::generate(1, action, *START_MS), transaction.body.compute_id(&node.chain_id));
    let (reference, legs) = (payment.id.reference, vec![Leg { from: 1, to: 2, amount: 5 }]);
    let group = Group::new(reference, legs, None);
    let (key, ids, mut stream) = (derive_key(1), [payment.id], client.open_stream(&[], StreamCursor::FIRST));
    let mut entries = client.stream_member_entries((&SnapshotBuilder::new(1, 0).build_snapshot()).into(), 9);
    let outcomes = join_all([
        client.send_payment(&payment, get_key(1)).boxed_local(),
        client.cancel_payment(&payment, get_key(1)).boxed_local(),
        client.submit_transaction(&transaction).boxed_local(),
    ]);
    let errors = join_all([
        client.get_latest_header().map(Result::err).boxed_local(),
        client.get_header(1).map(Result::err).boxed_local(),
        client.get_membership().map(Result::err).boxed_local(),
        client.get_recent_membership().map(Result::err).boxed_local(),
        client.get_signing_height().map(Result::err).boxed_local(),
        client.list_evidence().map(Result::err).boxed_local(),
        client.get_halt_report().map(Result::err).boxed_local(),
        client.get_account(1).map(Result::err).boxed_local(),
        client.get_statement(1, 0, 10).map(Result::err).boxed_local(),
        client.get_block_receipts(1).map(Result::err).boxed_local(),
        client.get_transaction(&id).map(Result::err).boxed_local(),
        client.get_receipt_proof(&id).map(Result::err).boxed_local(),
        client.find_outcome(&payment).map(Result::err).boxed_local(),
        client.get_absence_proof(&payment).map(Result::err).boxed_local(),
        client.find_references(&ids).map(Result::err).boxed_local(),
        client.find_batch_records(&ids).map(Result::err).boxed_local(),
        client.sign_transaction(1, &key, action).map(Result::err).boxed_local(),
        client.find_group(&group).map(Result::err).boxed_local(),
        client.send_group(&group, &get_key).map(Result::err).boxed_local(),
        client.find_height(1).map(Result::err).boxed_local(),
        client.get_balance_at(1, 1).map(Result::err).boxed_local(),
        client.get_supply(1).map(Result::err).boxed_local(),
        client.get_member_snapshot(1, 1, None).map(Result::err).boxed_local(),
        stream.read_event().map(Result::err).boxed_local(),
        entries.try_next().map(Result::err).boxed_local(),
    ]);
    let (outcomes, errors) = timeout(MAX_DURATION, async { tokio::join!(outcomes, errors) }).await.unwrap();
    assert!(outcomes.iter().all(|outcome| matches!(outcome, TransactionOutcome::Unknown { .. })), "{outcomes:?}");
    assert!(errors.iter().all(|error| matches!(error, Some(ClientError::Timeout { .. }))), "{errors:?}");
}

#[tokio::test]
async fn every_call_ends_near_its_timeout() {
    let node = TestNode::with_rules(Rules::default());
    for url in [
        serve_bytes(b"", b"").await,
        serve_bytes(b"HTTP/1.1 200 OK\r\nX-Padding: ", b"a").await,
        serve_bytes(b"HTTP/1.1 200 OK\r\nContent-Length: 100000\r\n\r\n", b" ").await,
        serve_bytes(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-ffffffffffffffffff\r\n", b"").await,
        serve_bytes(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}", b"").await,
        // A label of over 63 bytes fails in the resolver library, without a query.
        format!("http://{}.invalid", "a".repeat(64)),
    ] {
        let api = RawClient::new(&url, &Default::default()).unwrap();
        check_every_call(&node, &node.build_client(&[&api], TIMEOUT)).await;
    }
}
