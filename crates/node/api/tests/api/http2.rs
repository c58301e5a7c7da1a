//! The limits of the API on multiplexed connections.

use std::sync::Arc;
use std::time::Duration;

use qledger_api::{ApiConfig, Limits};
use qledger_client::{ConnectionOptions, RawClient};
use qledger_schema::{ErrorCode, Outcome, StreamCursor};
use reqwest::{Certificate, ClientBuilder, Version};

use crate::fixture::*;

async fn serve_tls(node: &Arc<TestNode>, limits: Limits) -> (RawClient, impl Fn() -> ClientBuilder + use<>) {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (path, pem) = (node.directory.path().join("tls.pem"), certified.cert.pem());
    std::fs::write(&path, certified.signing_key.serialize_pem() + &pem).unwrap();
    let config = ApiConfig { tls_certificate: Some(path.clone()), tls_key: Some(path), limits, ..ApiConfig::default() };
    let url = format!("https://{}", node.start_server(config).await);
    let certificate = Certificate::from_pem(pem.as_bytes()).unwrap();
    let options = ConnectionOptions { root_certificates_pem: Some(pem.into()), ..Default::default() };
    let create_builder = move || ClientBuilder::new().no_proxy().tls_certs_only([certificate.clone()]);
    (RawClient::new(&url, &options).unwrap(), create_builder)
}

async fn has_usage(api: &RawClient, limit: &str, usage: usize) -> bool {
    api.get_metrics().await.unwrap().contains(&format!("qledger_api_limit_usage{{limit=\"{limit}\"}} {usage}\n"))
}

#[tokio::test]
async fn both_versions_return_the_same_large_response() {
    let node = TestNode::new();
    let (api, create_builder) = serve_tls(&node, Limits::default()).await;
    node.finalize_block(&node.build_unsigned_transfers(20_000), Vec::new()).await;
    let mut bodies = Vec::new();
    for (builder, version) in [(create_builder(), Version::HTTP_2), (create_builder().http1_only(), Version::HTTP_11)] {
        let url = format!("{}/v1/blocks/1/transactions", api.get_url());
        let response = builder.build().unwrap().get(url).send().await.unwrap();
        assert_eq!((response.version(), response.content_length()), (version, Some(56 + 20_000 * 176)));
        bodies.push(response.bytes().await.unwrap());
    }
    assert!(bodies[0] == bodies[1]);
}

#[tokio::test]
async fn waiting_requests_share_one_connection_beyond_the_io_timeout() {
    let node = TestNode::new();
    let (api, _) = serve_tls(&node, Limits { io_timeout_ms: 500, ..Limits::default() }).await;
    api.get_status().await.unwrap();
    let transfers: Vec<_> = (0..300).map(|_| [node.sign_transfer(1, 2, 3)]).collect();
    let requests = transfers.iter().map(|transfer| node.submit_batch(&api, transfer, LONG_WAIT));
    let (outcomes, ()) = tokio::join!(futures_util::future::join_all(requests), async {
        wait_until(async || node.intake.lock().len() == 300).await;
        assert!(has_usage(&api, "max_connections", 1).await);
        tokio::time::sleep(Duration::from_secs(3)).await;
        node.finalize_intake(300).await;
    });
    assert!(outcomes.iter().all(|outcome| matches!(outcome[..], [Outcome::Executed { .. }])));
}

#[tokio::test]
async fn multiplexed_requests_count_against_the_member_and_prevent_eviction() {
    let (api, _) = serve_tls(&TestNode::new(), Limits { max_connections: 4, ..Limits::default() }).await;
    let mut streams = Vec::new();
    for _ in 0..3 {
        streams.push(api.open_stream(&[], StreamCursor::FIRST).await.unwrap());
    }
    assert_eq!(get_code(api.get_status().await), ErrorCode::Overloaded);

    let (api, create_builder) = serve_tls(&TestNode::new(), Limits { max_connections: 1, ..Limits::default() }).await;
    let _stream = api.open_stream(&[], StreamCursor::FIRST).await.unwrap();
    // The end of this request must not mark the connection as idle.
    api.get_metrics().await.unwrap();
    let request = create_builder().build().unwrap().get(format!("{}/health/live", api.get_url()));
    assert_eq!(read_error(request).await.1.code, ErrorCode::Overloaded);
}

#[tokio::test]
async fn idle_connections_and_closed_windows_time_out() {
    let node = TestNode::new();
    let (api, create_builder) = serve_tls(&node, Limits { io_timeout_ms: 500, ..Limits::default() }).await;
    node.finalize_block(&node.build_unsigned_transfers(10_000), Vec::new()).await;
    let cases = [("/v1/status", 65_535), ("/v1/status", 1), ("/v1/stream?cursor=1-0", 0), ("/v1/blocks/1/receipts", 1)];
    for (path, window_bytes) in cases {
        let http = create_builder().http2_initial_stream_window_size(window_bytes).build().unwrap();
        let response = http.get(format!("{}{path}", api.get_url())).send().await.unwrap();
        assert_eq!(response.status(), 200);
        for (limit, usage) in [("max_connections", 1), ("max_streams", 0), ("max_response_bytes", 0)] {
            wait_until(async || has_usage(&api, limit, usage).await).await;
        }
    }
}

#[tokio::test]
async fn test_bug_501_request_with_many_header_fields_is_refused() {
    let (api, create_builder) = serve_tls(&TestNode::new(), Limits::default()).await;
    for (field_count, expected) in [(100, true), (1000, false)] {
        let request = create_builder().build().unwrap().get(format!("{}/v1/status", api.get_url()));
        let response = (0..field_count).fold(request, |request, _| request.header("age", "1")).send().await;
        assert_eq!(response.is_ok_and(|response| response.status() == 200), expected);
    }
}

#[tokio::test]
async fn test_bug_503_unread_response_of_medium_size_is_counted() {
    let node = TestNode::new();
    let (api, create_builder) = serve_tls(&node, Limits { max_response_bytes: 1 << 20, ..Limits::default() }).await;
    node.finalize_block(&node.build_unsigned_transfers(2900), Vec::new()).await;
    let url = format!("{}/v1/blocks/1/transactions", api.get_url());
    let http = create_builder().http2_initial_stream_window_size(1).build().unwrap();
    let unread_responses = [http.get(&url).send().await.unwrap(), http.get(&url).send().await.unwrap()];
    assert!(unread_responses.iter().all(|response| response.status() == 200));
    assert_eq!(http.get(&url).send().await.unwrap().status(), 503);
}
