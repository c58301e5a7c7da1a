//! The receipt stream.

use std::time::Duration;

use futures_util::future::join_all;
use qledger_api::Limits;
use qledger_client::{Client, ClientOptions, RawStream, StreamEvent};
use qledger_schema::{ErrorCode, ReceiptView, StreamCursor};
use qledger_types::{AccountId, Genesis, Height};

use crate::fixture::*;
use crate::lying_node::{start_lying_node, start_lying_stream};

const START: StreamCursor = StreamCursor::FIRST;

async fn read_through(stream: &mut RawStream, height: Height) -> Vec<ReceiptView> {
    let mut receipts = Vec::new();
    loop {
        match stream.read_event().await.unwrap() {
            StreamEvent::Receipt(receipt) => receipts.push(receipt),
            StreamEvent::Block(progress) if progress.height == height => return receipts,
            StreamEvent::Block(_) => {}
        }
    }
}

fn list_expected(node: &TestNode, accounts: &[AccountId]) -> Vec<ReceiptView> {
    let mut views = Vec::new();
    for height in 1..=node.ledger.get_height() {
        let receipts = node.ledger.read_receipts(height, 0..u32::MAX).unwrap().unwrap();
        views.extend((0..).zip(&receipts).map(|(index, receipt)| ReceiptView::new(height, index, receipt)));
    }
    views.retain(|view| accounts.is_empty() || accounts.iter().any(|id| view.from == *id || view.to == Some(*id)));
    views
}

#[tokio::test]
async fn stream_resumes_anywhere_in_old_and_recent_blocks() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    for count in [9000, 0, 256, 1, 0, 2000] {
        node.finalize_block(&node.build_unsigned_transfers(count), Vec::new()).await;
    }
    for accounts in [&[][..], &[3, 4, 9]] {
        let expected = list_expected(&node, accounts);
        assert_eq!(read_through(&mut api.open_stream(accounts, START).await.unwrap(), 6).await, expected);
        for read_count in [expected.len() / 2, expected.len() - 300, expected.len()] {
            let cursor = StreamEvent::Receipt(expected[read_count - 1].clone()).get_next_cursor();
            let mut stream = api.open_stream(accounts, cursor).await.unwrap();
            assert_eq!(read_through(&mut stream, 6).await, expected[read_count..]);
        }
    }
    let request = build_http_client().get(format!("{}/v1/stream?cursor=1-0", api.get_url()));
    let chunk = request.header("last-event-id", "4-0").send().await.unwrap().chunk().await.unwrap().unwrap();
    assert!(chunk.starts_with(b"id: 4-0\n"));
}

#[tokio::test]
async fn every_subscriber_gets_its_events_and_the_limit_refuses_more() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { max_streams: 100, ..Limits::default() }).await;
    let open_stream = async |index: u32| api.open_stream(&[index % ACCOUNT_COUNT], START).await.unwrap();
    let mut streams = join_all((0..100).map(open_stream)).await;
    assert_eq!(get_code(api.open_stream(&[], START).await.map(drop)), ErrorCode::Overloaded);
    for _ in 0..3 {
        node.finalize_block(&node.build_unsigned_transfers(100), Vec::new()).await;
    }
    for (index, stream) in (0..).zip(&mut streams) {
        assert_eq!(read_through(stream, 3).await, list_expected(&node, &[index % ACCOUNT_COUNT]));
    }
    drop(streams);
    wait_until(async || api.open_stream(&[], START).await.is_ok()).await;
}

#[tokio::test]
async fn verified_stream_resumes_at_another_node() {
    let (first_node, second_node) = (TestNode::new(), TestNode::new());
    let (first_api, second_api) = (first_node.serve_api().await, second_node.serve_api().await);
    let transfers = [(1, 2), (3, 4), (2, 1)].map(|(from, to)| first_node.sign_transfer(from, to, 1));
    for node in [&first_node, &second_node] {
        node.finalize_block(&transfers, Vec::new()).await;
    }
    let mut stream = first_node.build_client(&[&first_api, &second_api], LONG_WAIT).open_stream(&[1], START);
    for expected in list_expected(&first_node, &[1]) {
        assert_eq!(stream.read_event().await.unwrap(), StreamEvent::Receipt(expected));
        first_node.update_status(|status| status.caught_up_height = None);
    }
    assert_eq!(stream.read_event().await.unwrap().get_next_cursor(), StreamCursor { height: 2, index: 0 });
}

#[tokio::test]
async fn verified_stream_refuses_a_receipt_outside_its_block_or_filter() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    for amount in [u64::MAX, 1] {
        node.finalize_block(&[node.sign_transfer(1, 2, amount)], Vec::new()).await;
    }
    // A rejected transfer to account 2, and a receipt that skips the end of block 1.
    for receipt in list_expected(&node, &[]) {
        let events = format!("event: receipt\ndata: {}\n\n", serde_json::json!(receipt));
        let client = node.build_client(&[&start_lying_stream(&api, events).await, &api], LONG_WAIT);
        let event = client.open_stream(&[2], START).read_event().await.unwrap();
        assert_eq!(event.get_next_cursor(), StreamCursor { height: 2, index: 0 }, "{event:?}");
    }
}

#[tokio::test]
async fn verified_stream_leaves_a_node_that_finalizes_nothing() {
    let (stalled_node, node) = (TestNode::new(), TestNode::new());
    node.finalize_empty_blocks(1).await;
    let urls = [stalled_node.serve_api().await, node.serve_api().await].map(|api| api.get_url().to_owned());
    let mut options = ClientOptions { timeout: Duration::from_secs(10), ..crate::client::build_options() };
    options.connection.request_timeout = Duration::from_millis(500);
    let client = Client::new(Genesis::clone(&node.genesis), &urls, options).unwrap();
    let event = client.open_stream(&[], START).read_event().await.unwrap();
    assert_eq!(event.get_next_cursor(), StreamCursor { height: 2, index: 0 });
}

#[tokio::test]
async fn verified_stream_yields_the_receipts_that_a_node_omits() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_block(&[1, u64::MAX].map(|amount| node.sign_transfer(1, 2, amount)), Vec::new()).await;
    let omit_last_receipt = |path: &str, body: &mut Vec<u8>| {
        if path.ends_with("/receipts") {
            body.truncate(body.len() - size_of::<qledger_types::Receipt>());
            body[8] -= 1;
        }
    };
    let without_events = start_lying_stream(&api, "event: block\ndata: {\"height\": 1}\n\n".into()).await;
    for first in [without_events, start_lying_node(&api, omit_last_receipt).await] {
        let mut stream = node.build_client(&[&first, &api], LONG_WAIT).open_stream(&[1], START);
        let expected_receipts = list_expected(&node, &[1]);
        assert_eq!(expected_receipts.len(), 2);
        for expected in expected_receipts {
            assert_eq!(stream.read_event().await.unwrap(), StreamEvent::Receipt(expected));
        }
    }
}
