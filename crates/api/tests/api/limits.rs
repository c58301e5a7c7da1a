//! TLS, tokens, rate limits, resource limits and shutdown.

use std::sync::Arc;
use std::time::Duration;

use qledger_api::{ApiConfig, ApiServer, Limits};
use qledger_client::{ConnectionOptions, RawClient};
use qledger_schema::{ErrorCode, MAX_SUBMISSION_TRANSACTIONS, Outcome};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::*;

const TOKEN: &str = "0123456789abcdef0123456789abcdef";

async fn connect_socket(api: &RawClient, request: &str) -> TcpStream {
    let mut socket = TcpStream::connect(api.get_url().trim_start_matches("http://")).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

async fn wait_for_usage(api: &RawClient, limit: &str, usage: usize) {
    let line = format!("qledger_api_limit_usage{{limit=\"{limit}\"}} {usage}\n");
    wait_until(async || api.get_metrics().await.unwrap().contains(&line)).await;
}

#[test]
fn unsafe_or_invalid_configuration_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let tokens_file = directory.path().join("tokens");
    std::fs::write(&tokens_file, "# members\nbank too-short\n").unwrap();
    let cases = [
        (ApiConfig { listen_address: ([0, 0, 0, 0], 8600).into(), ..ApiConfig::default() }, "not a loopback address"),
        (ApiConfig { tls_key: Some(tokens_file.clone()), ..ApiConfig::default() }, "set together"),
        (ApiConfig { tokens_file: Some(tokens_file), ..ApiConfig::default() }, "line 2"),
        (ApiConfig { limits: Limits { worker_count: 0, ..Limits::default() }, ..ApiConfig::default() }, "worker_count"),
    ];
    for (config, cause) in cases {
        let message = config.validate_settings().unwrap_err().to_string();
        assert!(message.contains(cause) && !message.contains("too-short"), "{message}");
    }
    assert!(ApiConfig::default().listen_address.ip().is_loopback());
}

#[tokio::test]
async fn tls_tokens_and_rate_limits_apply() {
    let node = TestNode::new();
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let write_file = |name: &str, text: String| {
        let path = node.directory.path().join(name);
        std::fs::write(&path, text).unwrap();
        Some(path)
    };
    let rate = 5.try_into().unwrap();
    let config = ApiConfig {
        tls_certificate: write_file("certificate.pem", certified.cert.pem()),
        tls_key: write_file("key.pem", certified.signing_key.serialize_pem()),
        tokens_file: write_file("tokens", format!("first {TOKEN}\r\nsecond {TOKEN}2\n")),
        limits: Limits { requests_per_second: rate, transactions_per_second: rate, ..Limits::default() },
        ..ApiConfig::default()
    };
    let url = format!("https://{}", node.start_server(config).await);
    let connect = |token: Option<String>| {
        let root_certificates_pem = Some(certified.cert.pem().into());
        RawClient::new(&url, &ConnectionOptions { token, root_certificates_pem, ..Default::default() }).unwrap()
    };
    for api in [connect(None), connect(Some("wrong".into()))] {
        for path in ["/v1/status", "/metrics", "/v1/openapi.json"] {
            assert_eq!(get_code(api.get_bytes(path).await), ErrorCode::Unauthorized);
        }
        api.get_bytes("/health/ready").await.unwrap();
    }
    let (first, second) = (connect(Some(TOKEN.into())), connect(Some(format!("{TOKEN}2"))));
    first.get_status().await.unwrap();
    wait_until(async || first.get_status().await.is_err_and(|error| error.get_code() == Some(ErrorCode::RateLimited)))
        .await;
    let mut transactions = vec![node.sign_transfer(1, 2, 3); 10_000];
    transactions.iter_mut().for_each(|transaction| transaction.body.version = 0);
    node.submit_batch(&second, &transactions, Duration::ZERO).await;
    let error = second.submit_batch(&node.chain_id, &transactions, Duration::ZERO).await.unwrap_err();
    assert!(error.to_string().contains("member second exceeds transactions_per_second"), "{error}");
}

#[tokio::test]
async fn excess_connections_are_refused() {
    let api = TestNode::new().serve_with_limits(Limits { max_connections: 1, ..Limits::default() }).await;
    let socket = connect_socket(&api, "").await;
    assert_eq!(get_code(api.get_status().await), ErrorCode::Overloaded);
    drop(socket);
    wait_until(async || api.get_status().await.is_ok()).await;
}

#[tokio::test]
async fn in_flight_bytes_and_waiters_are_bounded() {
    let node = TestNode::new();
    let max_waiting_transactions = MAX_SUBMISSION_TRANSACTIONS as u32;
    let limits = Limits { max_request_bytes: 2_883_640, max_waiting_transactions, ..Limits::default() };
    let api = node.serve_with_limits(limits).await;
    let transfers = vec![node.sign_transfer(1, 2, 3); MAX_SUBMISSION_TRANSACTIONS];
    let head = "POST /v1/transactions/batch HTTP/1.1\r\nhost: a\r\ncontent-length: 2883640\r\n\r\n";
    let socket = connect_socket(&api, head).await;
    wait_for_usage(&api, "max_request_bytes", 2_883_640).await;
    assert_eq!(
        get_code(api.submit_batch(&node.chain_id, &transfers[..1], Duration::ZERO).await),
        ErrorCode::Overloaded
    );
    drop(socket);
    wait_for_usage(&api, "max_request_bytes", 0).await;

    node.submit_batch(&api, &transfers[..1], Duration::ZERO).await;
    let exceed_limit = async {
        wait_for_usage(&api, "max_waiting_transactions", MAX_SUBMISSION_TRANSACTIONS).await;
        wait_for_usage(&api, "max_request_bytes", 0).await;
        let error = api.submit_batch(&node.chain_id, &transfers[..1], LONG_WAIT).await.unwrap_err();
        assert!(error.to_string().contains("max_waiting_transactions"), "{error}");
        node.finalize_intake(1).await;
    };
    let (outcomes, ()) = tokio::join!(node.submit_batch(&api, &transfers, LONG_WAIT), exceed_limit);
    assert!(outcomes.iter().all(|outcome| *outcome == Outcome::Executed { height: 1, index: 0, status: 0 }));
    wait_for_usage(&api, "max_waiting_transactions", 0).await;
}

#[tokio::test]
async fn stalled_senders_and_readers_are_disconnected() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { io_timeout_ms: 300, ..Limits::default() }).await;
    let head = "POST /v1/transactions HTTP/1.1\r\nhost: a\r\ncontent-length: 9\r\n\r\n";
    for (request, expected) in [("GET /v1/sta", ""), (head, "request_timeout")] {
        let mut response = String::new();
        connect_socket(&api, request).await.read_to_string(&mut response).await.unwrap();
        assert!(response.contains(expected), "{response}");
    }

    // The events exceed the socket buffers.
    node.finalize_block(&node.build_unsigned_transfers(40_000), Vec::new()).await;
    let mut socket = connect_socket(&api, "GET /v1/stream?cursor=1-0 HTTP/1.1\r\nhost: a\r\n\r\n").await;
    socket.read_u8().await.unwrap();
    let is_released = async || api.get_metrics().await.is_ok_and(|text| text.contains("\"max_streams\"} 0"));
    wait_until(is_released).await;
}

#[tokio::test]
async fn shutdown_answers_waiting_requests() {
    let node = TestNode::new();
    let config = ApiConfig { listen_address: ([127, 0, 0, 1], 0).into(), ..ApiConfig::default() };
    let server = ApiServer::bind(&config, Arc::clone(&node.genesis), node.clone()).await.unwrap();
    let api = RawClient::new(&format!("http://{}", server.get_local_address()), &Default::default()).unwrap();
    let observed_node = Arc::clone(&node);
    let shutdown = async move {
        while observed_node.intake.lock().is_empty() {
            tokio::task::yield_now().await;
        }
    };
    let transfers = [node.sign_transfer(1, 2, 3)];
    let requests =
        async { tokio::join!(node.submit_batch(&api, &transfers, 2 * LONG_WAIT), server.serve_requests(shutdown)) };
    assert_eq!(tokio::time::timeout(LONG_WAIT, requests).await.unwrap().0, [Outcome::Pending]);
}
