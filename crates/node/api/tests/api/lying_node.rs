//! Proxies that alter the responses of an honest node.

use axum::Router;
use axum::extract::Request;
use axum::routing::get;
use qledger_client::RawClient;
use qledger_schema::BinaryHeader;
use serde_json::Value;

use crate::fixture::build_http_client;

/// Forwards to `upstream`, and passes each response body through `edit`.
pub async fn start_lying_node(upstream: &RawClient, edit: fn(&str, &mut Vec<u8>)) -> RawClient {
    serve_router(build_proxy(upstream, edit)).await
}

/// Forwards to `upstream`, except that every stream consists of `events`.
pub async fn start_lying_stream(upstream: &RawClient, events: String) -> RawClient {
    serve_router(build_proxy(upstream, |_, _| {}).route("/v1/stream", get(events))).await
}

pub fn build_proxy(upstream: &RawClient, edit: fn(&str, &mut Vec<u8>)) -> Router {
    let (upstream_url, http) = (upstream.get_url().to_owned(), build_http_client());
    Router::new().fallback(move |request: Request| async move {
        let (parts, body) = request.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        let mut request = http.request(parts.method, format!("{upstream_url}{}", parts.uri)).body(body);
        if let Some(value) = parts.headers.get("authorization") {
            request = request.header("authorization", value);
        }
        let response = request.send().await.unwrap();
        let (status, mut body) = (response.status(), response.bytes().await.unwrap().to_vec());
        edit(parts.uri.path(), &mut body);
        (status, body)
    })
}

pub async fn serve_router(router: Router) -> RawClient {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    RawClient::new(&url, &Default::default()).unwrap()
}

pub fn replace_field(body: &mut Vec<u8>, pointer: &str, value: Value) {
    let Ok(mut document) = serde_json::from_slice::<Value>(body) else { return };
    if let Some(field) = document.pointer_mut(pointer) {
        *field = value;
        *body = document.to_string().into();
    }
}

/// Overwrites the first result of a binary submission.
pub fn replace_result(path: &str, body: &mut [u8], result: &[u8]) {
    if path.ends_with("/batch") {
        body[size_of::<BinaryHeader>()..][..result.len()].copy_from_slice(result);
    }
}
