//! TLS, tokens, rate limits, resource limits and shutdown.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use qledger_api::{ApiConfig, ApiServer, Limits};
use qledger_client::{ConnectionOptions, RawClient};
use qledger_schema::{ErrorCode, MAX_SUBMISSION_TRANSACTIONS, Outcome, Refusal, StreamCursor};
use qledger_types::TransactionId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::clock::{set_frozen, wait_while_frozen};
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
        tokens_file: write_file("tokens", format!("first {TOKEN} operator\r\nsecond {TOKEN}2 operator\n")),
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
    let mut idle_socket = connect_socket(&api, "").await;
    let mut socket = connect_socket(&api, "GET /v1/stream HTTP/1.1\r\nhost: a\r\n\r\n").await;
    socket.read_u8().await.unwrap();
    assert!(idle_socket.read_u8().await.is_err());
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
    let socket = connect_socket(&api, &(head.to_owned() + &"0".repeat(2_883_639))).await;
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
async fn test_bug_984_waiting_lookup_counts_against_max_request_bytes() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { min_height_timeout_ms: 50_000, ..Limits::default() }).await;
    let body = format!(r#"[{{"from":1,"reference":"{}"}}]"#, "ab".repeat(16));
    let head = "POST /v1/payments/lookup?min_height=1 HTTP/1.1\r\nhost: a";
    let mut socket = connect_socket(&api, &format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())).await;
    wait_for_usage(&api, "max_request_bytes", size_of::<qledger_schema::PaymentKey>()).await;
    node.finalize_empty_blocks(1).await;
    socket.read_u8().await.unwrap();
    wait_for_usage(&api, "max_request_bytes", 0).await;
}

#[tokio::test]
async fn test_bug_984_results_wait_for_proofs_only_within_max_request_bytes() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { max_request_bytes: 2_883_640, ..Limits::default() }).await;
    for (amount, is_budget_full) in [(1, false), (2, true)] {
        let url = format!("{}/v1/transactions/batch?proof=true&wait_ms=50000", api.get_url());
        let body = qledger_schema::encode_records(&node.chain_id, 0, &[node.sign_transfer(1, 2, amount)]);
        let finalize_transfer = async {
            wait_for_usage(&api, "max_waiting_transactions", 1).await;
            wait_for_usage(&api, "max_request_bytes", 0).await;
            let length = if is_budget_full { 2_883_640 } else { 100 };
            let head = format!("POST /v1/transactions/batch HTTP/1.1\r\nhost: a\r\ncontent-length: {length}\r\n\r\n");
            let socket = connect_socket(&api, &(head + &"0".repeat(length - 1))).await;
            wait_for_usage(&api, "max_request_bytes", length).await;
            node.finalize_intake(1).await;
            socket
        };
        let (response, socket) = tokio::join!(build_http_client().post(url).body(body).send(), finalize_transfer);
        let body = response.unwrap().error_for_status().unwrap().bytes().await.unwrap();
        let results_length = size_of::<qledger_schema::BinaryHeader>() + size_of::<qledger_schema::SubmissionResult>();
        assert_eq!(body.len() == results_length, is_budget_full, "the response has {} bytes", body.len());
        drop(socket);
        wait_for_usage(&api, "max_request_bytes", 0).await;
    }
}

#[tokio::test]
async fn test_bug_1006_waiting_lookup_holds_only_its_keys() {
    let api = TestNode::new().serve_with_limits(Limits { min_height_timeout_ms: 50_000, ..Limits::default() }).await;
    let key = format!(r#"{{"from":1,"reference":"{}"}}"#, "ab".repeat(16));
    let body = format!("[{key},{key},{key}]{}", " ".repeat(500_000));
    let head = "POST /v1/payments/lookup?min_height=1 HTTP/1.1\r\nhost: a";
    let _socket = connect_socket(&api, &format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())).await;
    wait_for_usage(&api, "max_request_bytes", 3 * size_of::<qledger_schema::PaymentKey>()).await;
}

#[tokio::test]
async fn unread_large_responses_are_bounded() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { max_response_bytes: 1 << 20, ..Limits::default() }).await;
    // The 17.6 MB of transactions exceed the socket buffers.
    node.finalize_block(&node.build_unsigned_transfers(100_000), Vec::new()).await;
    let mut socket = connect_socket(&api, "GET /v1/blocks/1/transactions HTTP/1.1\r\nhost: a\r\n\r\n").await;
    socket.read_u8().await.unwrap();
    wait_for_usage(&api, "max_response_bytes", 1 << 20).await;
    let error = api.get_block_receipts(&node.chain_id, 1).await.map(drop).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Overloaded));
    assert!(error.to_string().contains("max_response_bytes is 1048576"), "{error}");
    assert_eq!(api.get_block(1).await.unwrap().receipt_count, Some(100_000));

    drop(socket);
    wait_for_usage(&api, "max_response_bytes", 0).await;
    assert_eq!(api.get_block_receipts(&node.chain_id, 1).await.unwrap().len(), 100_000);
}

#[tokio::test]
async fn resends_past_max_recent_admissions_use_intake_capacity() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { max_recent_admissions: 2, ..Limits::default() }).await;
    node.update_status(|status| status.intake_capacity = 4);
    let transfers = [1, 2, 3].map(|amount| node.sign_transfer(1, 2, amount));
    for third_outcome in [Outcome::Pending, Outcome::Pending, Outcome::Refused(Refusal::BacklogFull)] {
        let outcomes = node.submit_batch(&api, &transfers, Duration::ZERO).await;
        assert_eq!(outcomes, [Outcome::Pending, Outcome::Pending, third_outcome]);
    }
    assert_eq!(*node.intake.lock(), [0, 1, 2, 2].map(|index| transfers[index]));
    node.finalize_intake(4).await;
    let expected = [0, 1, 2].map(|index| Outcome::Executed { height: 1, index, status: 0 });
    assert_eq!(node.submit_batch(&api, &transfers, Duration::ZERO).await, expected);
}

#[tokio::test]
async fn metrics_show_the_usage_of_each_refusing_limit() {
    let metrics = TestNode::new().serve_api().await.get_metrics().await.unwrap();
    let names = "connections streams waiting_transactions admitting_transactions request_bytes response_bytes";
    for name in names.split(' ') {
        assert!(metrics.contains(&format!("qledger_api_limit_usage{{limit=\"max_{name}\"}}")), "{name}");
    }
}

/// Workers serve in arrival order, so a request that shared the statements' worker would finish after all of them.
#[tokio::test]
async fn queued_statements_delay_no_other_request() {
    const STATEMENT_COUNT: usize = 64;
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { worker_count: 1, ..Limits::default() }).await;
    // 20,000 entries for account 1.
    node.finalize_block(&node.build_unsigned_transfers(10_000 * ACCOUNT_COUNT), Vec::new()).await;
    node.finalize_empty_blocks(1).await;
    // No statement may leave the queue by its timeout.
    set_frozen(true);
    let (http, response_count) = (build_http_client(), Arc::new(AtomicUsize::new(0)));
    for _ in 0..STATEMENT_COUNT {
        let request = http.get(format!("{}/v1/accounts/1/statement?limit=50000", api.get_url()));
        let response_count = Arc::clone(&response_count);
        tokio::spawn(async move {
            request.send().await.unwrap().error_for_status().unwrap();
            response_count.fetch_add(1, Ordering::SeqCst);
        });
    }
    wait_while_frozen(|| response_count.load(Ordering::SeqCst) >= 2).await;

    api.get_block(2).await.unwrap();
    api.get_transaction(&TransactionId::ZERO, false, Duration::ZERO).await.unwrap();
    api.open_stream(&[1], StreamCursor { height: 2, index: 0 }).await.unwrap().read_event().await.unwrap();
    assert_eq!(node.submit_batch(&api, &[node.sign_transfer(1, 2, 3)], Duration::ZERO).await, [Outcome::Pending]);
    let response_count = response_count.load(Ordering::SeqCst);
    assert!(response_count < STATEMENT_COUNT - 4, "{response_count} statements were answered first");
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

#[cfg(target_os = "linux")]
#[tokio::test]
async fn test_bug_3120_stream_of_a_client_that_acknowledges_nothing_is_released() {
    const BPF_RETURN: u16 = 0x06;
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { io_timeout_ms: 3000, ..Limits::default() }).await;
    let mut socket = connect_socket(&api, "GET /v1/stream?cursor=1-0 HTTP/1.1\r\nhost: a\r\n\r\n").await;
    socket.read_u8().await.unwrap();
    wait_for_usage(&api, "max_streams", 1).await;
    // The filter discards every incoming packet, like a host without power.
    socket2::SockRef::from(&socket).attach_filter(&[socket2::SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
    node.finalize_block(&[], Vec::new()).await;
    let is_released = async || api.get_metrics().await.is_ok_and(|text| text.contains("\"max_streams\"} 0"));
    wait_until(is_released).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn kernel_buffers_under_512_kib_for_a_stalled_reader() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_block(&node.build_unsigned_transfers(10_000), Vec::new()).await;
    let mut socket = connect_socket(&api, "GET /v1/stream?cursor=1-0 HTTP/1.1\r\nhost: a\r\n\r\n").await;
    socket.read_u8().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let [server_port, client_port] = [socket.peer_addr(), socket.local_addr()].map(|address| address.unwrap().port());
    let prefix = format!(":{server_port:04X} 0100007F:{client_port:04X} 01 ");
    // A listing can skip a socket while others close.
    let mut tables = (0..100).map(|_| std::fs::read_to_string("/proc/net/tcp").unwrap());
    let queued_bytes = tables.find_map(|table| u32::from_str_radix(&table.split_once(&prefix)?.1[..8], 16).ok());
    assert!(queued_bytes.unwrap() < 512 << 10, "{queued_bytes:?}");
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
