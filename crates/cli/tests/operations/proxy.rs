//! A proxy in front of a devnet's node. It records the requests, and can deny receipts or limit the body size.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::extract::Request;
use axum::http::StatusCode;
use parking_lot::Mutex;
use qledger_devnet::Devnet;
use serde_json::Value;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Answers every request with status 502.
    Down,
    DenyReceipts,
    DenyReceiptsAndStatements,
    LimitBodyBytes(usize),
    /// Changes every `u64` with this value in the answer to a binary submission.
    ChangeNumber(u64),
    /// Delays each request whose body has this `u64` until [`Proxy::release_requests`].
    HoldNumber(u64),
    DelayMs(u64),
}

#[derive(Default)]
struct RequestGate {
    has_request: AtomicBool,
    release: tokio::sync::SetOnce<()>,
}

pub struct Proxy {
    pub url: String,
    paths: Arc<Mutex<Vec<String>>>,
    gate: Arc<RequestGate>,
    _runtime: tokio::runtime::Runtime,
}

impl Proxy {
    pub fn start(devnet: &Devnet, behavior: Behavior) -> Self {
        let (runtime, paths) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(Mutex::new(Vec::new())));
        let (upstream_url, recorded_paths) = (devnet.get_layout().get_api_url(0).unwrap(), Arc::clone(&paths));
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let gate = Arc::new(RequestGate::default());
        let request_gate = Arc::clone(&gate);
        let router = axum::Router::new().fallback(move |request: Request| async move {
            let (parts, body) = request.into_parts();
            let (path, body) = (parts.uri.path(), axum::body::to_bytes(body, usize::MAX).await.unwrap());
            recorded_paths.lock().push(path.to_owned());
            match behavior {
                Behavior::Down => return (StatusCode::BAD_GATEWAY, Vec::new()),
                Behavior::LimitBodyBytes(limit) if body.len() > limit => {
                    return (StatusCode::PAYLOAD_TOO_LARGE, b"<html>Request Entity Too Large</html>".to_vec());
                }
                Behavior::HoldNumber(number) if body.windows(8).any(|bytes| bytes == number.to_le_bytes()) => {
                    request_gate.has_request.store(true, Ordering::Relaxed);
                    request_gate.release.wait().await;
                }
                Behavior::DelayMs(delay_ms) => tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await,
                _ => {}
            }
            let request = http.request(parts.method, format!("{upstream_url}{}", parts.uri));
            let response = request.headers(parts.headers).body(body).send().await.unwrap();
            (response.status(), edit_response(behavior, response.bytes().await.unwrap().to_vec()))
        });
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { url, paths, gate, _runtime: runtime }
    }

    pub fn has_held_request(&self) -> bool {
        self.gate.has_request.load(Ordering::Relaxed)
    }

    pub fn release_requests(&self) {
        self.gate.release.set(()).unwrap();
    }

    pub fn count_requests(&self, path_part: &str) -> usize {
        self.paths.lock().iter().filter(|path| path.contains(path_part)).count()
    }
}

fn edit_response(behavior: Behavior, mut body: Vec<u8>) -> Vec<u8> {
    if let (Behavior::ChangeNumber(number), true) = (behavior, body.starts_with(b"QLRS")) {
        while let Some(offset) = body.windows(8).position(|bytes| bytes == number.to_le_bytes()) {
            body[offset] ^= 1;
        }
    }
    let is_lying = matches!(behavior, Behavior::DenyReceipts | Behavior::DenyReceiptsAndStatements);
    let Some(mut document) = serde_json::from_slice::<Value>(&body).ok().filter(|_| is_lying) else { return body };
    for payment in document.get_mut("payments").and_then(Value::as_array_mut).into_iter().flatten() {
        (payment["status"], payment["receipt"]) = ("unknown".into(), Value::Null);
    }
    if let (Behavior::DenyReceiptsAndStatements, Some(Value::Array(entries))) = (behavior, document.get_mut("entries"))
    {
        entries.clear();
    }
    document.to_string().into()
}
