//! A proxy in front of a devnet's node. It records the requests, and can deny receipts or limit the body size.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::StatusCode;
use parking_lot::Mutex;
use qledger_client::{Client, ClientOptions, StateLocation};
use qledger_devnet::Devnet;
use qledger_schema::{BinaryHeader, SubmissionResult};
use serde_json::Value;
use zerocopy::FromBytes;

use crate::fixture::TIMEOUT;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Answers every request with status 502.
    Down,
    DenyReceipts,
    /// Gives every result of a binary answer this code, and omits the proofs.
    ReplaceResults(u8),
    LimitBodyBytes(usize),
    /// Changes every `u64` with this value in the answer to a binary submission.
    ChangeNumber(u64),
}

pub struct Proxy {
    pub url: String,
    paths: Arc<Mutex<Vec<String>>>,
    _runtime: tokio::runtime::Runtime,
}

impl Proxy {
    pub fn start(devnet: &Devnet, behavior: Behavior) -> Self {
        let (runtime, paths) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(Mutex::new(Vec::new())));
        let (upstream_url, recorded_paths) = (devnet.get_layout().get_api_url(0).unwrap(), Arc::clone(&paths));
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let router = axum::Router::new().fallback(move |request: Request| async move {
            let (parts, body) = request.into_parts();
            let (path, body) = (parts.uri.path(), axum::body::to_bytes(body, usize::MAX).await.unwrap());
            recorded_paths.lock().push(path.to_owned());
            match behavior {
                Behavior::Down => return (StatusCode::BAD_GATEWAY, Vec::new()),
                Behavior::LimitBodyBytes(limit) if body.len() > limit => {
                    return (StatusCode::PAYLOAD_TOO_LARGE, b"<html>Request Entity Too Large</html>".to_vec());
                }
                _ => {}
            }
            let request = http.request(parts.method, format!("{upstream_url}{}", parts.uri));
            let response = request.headers(parts.headers).body(body).send().await.unwrap();
            (response.status(), edit_response(behavior, response.bytes().await.unwrap().to_vec()))
        });
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { url, paths, _runtime: runtime }
    }

    pub fn build_client(&self, devnet: &Devnet) -> Client {
        let options = ClientOptions { state: StateLocation::Memory, timeout: TIMEOUT, ..Default::default() };
        Client::new(devnet.get_genesis().clone(), std::slice::from_ref(&self.url), options).unwrap()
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
    if let (Behavior::ReplaceResults(code), true) = (behavior, body.starts_with(b"QLRS")) {
        let result_count = BinaryHeader::ref_from_prefix(&body).unwrap().0.record_count.get() as usize;
        let mut result = [0; size_of::<SubmissionResult>()];
        result[0] = code;
        return [&body[..size_of::<BinaryHeader>()], &result.repeat(result_count)].concat();
    }
    let is_lying = behavior == Behavior::DenyReceipts;
    let Some(mut document) = serde_json::from_slice::<Value>(&body).ok().filter(|_| is_lying) else { return body };
    for payment in document.get_mut("payments").and_then(Value::as_array_mut).into_iter().flatten() {
        (payment["status"], payment["receipt"]) = ("unknown".into(), Value::Null);
    }
    if let Some(Value::Array(slots)) = document.get_mut("slots") {
        slots.fill(Value::Null);
    }
    document.to_string().into()
}
