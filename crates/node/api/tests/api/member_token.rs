//! The verifying client with a member's token, also against nodes that lie.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use qledger_api::ApiConfig;
use qledger_client::{Client, ClientOptions, ConnectionOptions, RawClient, StateLocation, StreamEvent};
use qledger_schema::{
    BinaryHeader, Outcome, PaymentView, Refusal, StreamCursor, SubmissionResult, TransactionRequest,
    decode_own_receipts, decode_proofs, encode_own_receipts, encode_records,
};
use qledger_types::{
    AccountId, Action, Genesis, Member, OrderId, Reference, Rules, Signature, Transaction, TransactionBody, sign_bulk,
};

use crate::fixture::{
    INITIAL_BALANCE, LONG_WAIT, TestNode, build_http_client, build_rules, compute_created_ms, derive_key,
};
use crate::lying_node::{replace_field, start_lying_node};

const TOKEN: &str = "0123456789abcdef0123456789abcdef";
/// The member's only account.
const OWN: AccountId = 3;

/// The node has two blocks. In each, `OWN` pays 5 and receives 7, and another account pays a third.
async fn start_node() -> (Arc<TestNode>, RawClient) {
    let members = vec![Member { name: "bank".into(), account: Some(OWN), account_quota: 0 }];
    let node = TestNode::with_rules(Rules { members, ..build_rules() });
    for _ in 0..2 {
        let transfers =
            [(OWN, 4, 5), (5, 6, 1), (4, OWN, 7)].map(|(from, to, amount)| node.sign_transfer(from, to, amount));
        node.finalize_block(&transfers, Vec::new()).await;
    }
    let api = RawClient::new(&serve_with_token(&node).await, &ConnectionOptions::default()).unwrap();
    (node, api)
}

/// Returns the URL.
async fn serve_with_token(node: &Arc<TestNode>) -> String {
    let path = node.directory.path().join("tokens");
    std::fs::write(&path, format!("bank {TOKEN}\n")).unwrap();
    format!("http://{}", node.start_server(ApiConfig { tokens_file: Some(path), ..ApiConfig::default() }).await)
}

fn build_client(node: &TestNode, nodes: &[&RawClient], timeout: std::time::Duration) -> Client {
    let urls = Vec::from_iter(nodes.iter().map(|node| node.get_url().to_owned()));
    let connection = ConnectionOptions { token: Some(TOKEN.into()), ..ConnectionOptions::default() };
    let options = ClientOptions { timeout, connection, state: StateLocation::Memory, ..ClientOptions::default() };
    Client::new(Genesis::clone(&node.genesis), &urls, options).unwrap()
}

/// A call to a node that only lies fails at this timeout, however slow the machine is.
const LIAR_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

#[tokio::test(flavor = "multi_thread")]
async fn client_refuses_a_changed_balance_and_a_certificate_below_a_third() {
    let (node, api) = start_node().await;
    let account = build_client(&node, &[&api], LONG_WAIT).get_account(OWN).await.unwrap();
    assert_eq!((account.balance.0, account.proof), (INITIAL_BALANCE + 4, None));

    let liar = start_lying_node(&api, |_, body| replace_field(body, "/balance", "1".into())).await;
    assert!(build_client(&node, &[&liar], LIAR_TIMEOUT).get_account(OWN).await.is_err());
    node.first_read_signer.store(2, Ordering::SeqCst);
    assert!(build_client(&node, &[&api], LIAR_TIMEOUT).get_account(OWN).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_does_not_omit_a_settlement_that_a_node_withholds() {
    let (node, api) = start_node().await;
    let omit_second_block = |path: &str, body: &mut Vec<u8>| {
        if let Some(mut proof) = decode_own_receipts(body).filter(|_| path.contains("/2/")) {
            proof.receipts.clear();
            *body = encode_own_receipts(&proof);
        }
    };
    let liar = start_lying_node(&api, omit_second_block).await;
    let mut stream = build_client(&node, &[&liar, &api], LONG_WAIT).open_own_stream(&[OWN], StreamCursor::FIRST);
    let mut receipts = Vec::new();
    while stream.get_cursor().height < 3 {
        if let StreamEvent::Receipt(receipt) = stream.read_event().await.unwrap() {
            receipts.push((receipt.index, receipt.from_balance.is_some(), receipt.to_balance.is_some()));
        }
    }
    assert_eq!(receipts, [(0, true, false), (2, false, true)].repeat(2));

    let second_block = StreamCursor { height: 2, index: 0 };
    assert!(
        build_client(&node, &[&liar], LIAR_TIMEOUT).open_own_stream(&[OWN], second_block).read_event().await.is_err()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn test_bug_1800_own_stream_needs_only_one_reachable_node() {
    let (node, api) = start_node().await;
    // It never accepts a connection.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let unresponsive = RawClient::new(&url, &ConnectionOptions::default()).unwrap();
    let mut stream =
        build_client(&node, &[&api, &unresponsive], LONG_WAIT).open_own_stream(&[OWN], StreamCursor::FIRST);
    assert!(matches!(stream.read_event().await.unwrap(), StreamEvent::Receipt(receipt) if receipt.from == OWN));
}

#[tokio::test(flavor = "multi_thread")]
async fn test_bug_1802_refusal_of_whole_blocks_does_not_weaken_a_stream() {
    let (node, api) = start_node().await;
    let mut stream = build_client(&node, &[&api], LONG_WAIT).open_stream(&[OWN], StreamCursor::FIRST);
    assert!(stream.read_event().await.unwrap_err().is_forbidden());
}

#[tokio::test(flavor = "multi_thread")]
async fn test_bug_1804_forged_foreign_order_is_searched_once_whether_or_not_it_exists() {
    let (node, api) = start_node().await;
    let (paid, unsent, own) = (node.sign_transfer(5, 6, 2), node.sign_transfer(5, 6, 3), node.sign_transfer(OWN, 4, 1));
    node.finalize_block(&[paid], Vec::new()).await;
    let options = ConnectionOptions { token: Some(TOKEN.into()), ..ConnectionOptions::default() };
    let api = RawClient::new(api.get_url(), &options).unwrap();
    let [paid, unsent] = [paid, unsent].map(|mut forged| {
        forged.signature.0[0] ^= 1;
        forged
    });
    for forged in [paid, unsent] {
        assert_eq!(
            node.submit_batch(&api, &[forged], std::time::Duration::ZERO).await,
            [Outcome::Refused(Refusal::Forbidden)]
        );
        assert_eq!(node.searched_count.swap(0, Ordering::SeqCst), 1);
    }
    node.submit_batch(&api, &[unsent, own, paid], std::time::Duration::ZERO).await;
    assert_eq!(*node.intake.lock(), [own]);
}

#[tokio::test(flavor = "multi_thread")]
async fn test_bug_3321_forbidden_bulk_shows_only_the_results_of_own_orders() {
    let (node, api) = start_node().await;
    let options = ConnectionOptions { token: Some(TOKEN.into()), ..ConnectionOptions::default() };
    let api = RawClient::new(api.get_url(), &options).unwrap();
    let rows =
        [(OWN, 4, 2), (5, 6, 2), (OWN, 4, 3), (5, 6, 3)].map(|(from, to, amount)| node.sign_transfer(from, to, amount));
    node.finalize_block(&rows[..2], Vec::new()).await;
    // The foreign bodies have the member's key instead of their sender's.
    let bodies = rows.map(|row| TransactionBody { key: rows[0].body.key, ..row.body });
    let bulk = sign_bulk(&node.chain_id, &derive_key(OWN), &bodies).unwrap();
    let outcomes = node.submit_batch(&api, &bulk, std::time::Duration::ZERO).await;
    assert!(matches!(outcomes[0], Outcome::Executed { height: 3, .. }), "{outcomes:?}");
    assert_eq!(outcomes[1..], [Outcome::Refused(Refusal::Forbidden); 3]);
    assert!(node.intake.lock().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn test_bug_3450_foreign_order_shows_only_a_readable_payment_of_its_reference() {
    let (node, api) = start_node().await;
    let options = ConnectionOptions { token: Some(TOKEN.into()), ..ConnectionOptions::default() };
    let api = RawClient::new(api.get_url(), &options).unwrap();
    for recipient in [6, OWN] {
        let paid = node.sign_transfer(5, recipient, 2);
        let order = OrderId { created_ms: compute_created_ms(900), ..paid.body.get_order_id().unwrap() };
        let repeat = node.sign_order(order, &derive_key(5), Action::Transfer { to: OWN, amount: 1 });
        node.finalize_block(&[paid], Vec::new()).await;
        node.finalize_block(&[repeat], Vec::new()).await;

        let request = build_http_client().post(format!("{}/v1/transactions/batch?proof=true", api.get_url()));
        let request = request.bearer_auth(TOKEN).body(encode_records(&node.chain_id, 0, &[repeat]));
        let bytes = request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
        let proofs = decode_proofs(&bytes[size_of::<BinaryHeader>() + size_of::<SubmissionResult>()..]).unwrap();
        let request = TransactionRequest::from_transaction(node.chain_id, &repeat).unwrap();
        let evidence = api.submit_transaction(&request, true, LONG_WAIT).await.unwrap().evidence;
        let expected_count = usize::from(recipient == OWN);
        assert_eq!((proofs.other_receipts.len(), proofs.blocks.len()), (expected_count, 1 + expected_count));
        assert_eq!(evidence.other_receipt.is_some(), recipient == OWN);
        let status = api.submit_transaction(&request, false, LONG_WAIT).await.unwrap();
        assert_eq!(status.view, Some(PaymentView::new(&status.receipt.unwrap(), None)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn test_bug_3630_fetching_node_shows_no_outcome_of_a_foreign_order() {
    let (source, _) = start_node().await;
    let sign_foreign = |reference| {
        let order = OrderId { from: 5, reference: Reference([reference; 16]), created_ms: compute_created_ms(900) };
        Transaction {
            signature: Signature([0; 64]),
            ..source.sign_order(order, &derive_key(5), Action::Transfer { to: 6, amount: 1 })
        }
    };
    let executed = sign_foreign(1).body.sign(&source.chain_id, &derive_key(5));
    source.finalize_block(&[executed], Vec::new()).await;
    let node = TestNode::from_snapshot(&source);
    node.ledger.insert_block(&source.ledger.get_block(3).unwrap().unwrap()).unwrap();
    node.is_fetching_history.store(true, Ordering::SeqCst);
    let options = ConnectionOptions { token: Some(TOKEN.into()), ..ConnectionOptions::default() };
    let api = RawClient::new(&serve_with_token(&node).await, &options).unwrap();
    for reference in [1, 2] {
        let result = api.submit_batch(&node.chain_id, &[sign_foreign(reference)], std::time::Duration::ZERO).await;
        assert_eq!(crate::fixture::get_code(result), qledger_schema::ErrorCode::Overloaded);
    }
}
