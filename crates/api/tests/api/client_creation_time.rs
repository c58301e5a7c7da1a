//! The height that a client derives from an order's creation time (K16).

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use qledger_client::{Payment, TransactionOutcome};
use qledger_types::{Action, Reference, Rules};

use crate::fixture::{LONG_WAIT, TestNode, derive_key};
use crate::lying_node::{build_proxy, replace_field, serve_router, start_lying_node};

#[tokio::test]
async fn bound_is_a_verified_header_from_60_seconds_before_the_creation_time() {
    let node = TestNode::with_rules(Rules::default());
    let api = node.serve_api().await;
    // Block `height` has the time `height * 1000`.
    node.finalize_empty_blocks(70).await;
    let overstate_height = |path: &str, body: &mut Vec<u8>| {
        if path == "/v1/height" {
            replace_field(body, "/height", 69.into());
        }
    };
    let client = node.build_client(&[&start_lying_node(&api, overstate_height).await, &api], LONG_WAIT);
    for (time_ms, unused_through, expected) in [
        (59_000, None, Some(0)),
        (125_999, None, Some(65)),
        (125_999, Some(3), Some(3)),
        (125_999, Some(68), Some(65)),
        (900_000, None, Some(70)),
        (u64::MAX, None, None),
    ] {
        let payment = Payment::new(1, Reference::ZERO, Action::Cancel);
        let mut payments = [Payment { created_at_ms: Some(time_ms), unused_through, ..payment }];
        let result = client.resolve_creation_times(&mut payments).await;
        assert_eq!((result.is_ok(), payments[0].unused_through), (expected.is_some(), expected), "time_ms {time_ms}");
    }
}

#[tokio::test]
async fn bug_834_future_creation_time_fails_only_its_own_payment() {
    let node = TestNode::with_rules(Rules::default());
    let client = node.build_client(&[&node.serve_api().await], Duration::from_secs(3));
    let payments = [(1, 0), (2, u64::MAX)].map(|(number, time_ms)| Payment {
        created_at_ms: Some(time_ms),
        ..Payment::new(1, Reference([number; 16]), Action::Transfer { to: 2, amount: 5 })
    });
    // No block is finalized, so the valid payment is submitted and times out.
    let outcomes = client.send_payments(&payments, &|id| Arc::new(derive_key(id))).await;
    let has_reason = |index: usize, text| matches!(&outcomes[index], TransactionOutcome::Unknown { reason } if reason.contains(text));
    assert!(has_reason(0, "no node gave a valid answer") && has_reason(1, "in the future"), "{outcomes:?}");
}

#[tokio::test]
async fn test_bug_907_bound_before_the_history_fails_only_its_own_payment() {
    let archive = TestNode::with_rules(Rules { max_lifetime_ms: 16_000, ..Rules::default() });
    archive.finalize_empty_blocks(100).await;
    let raise_known_from = |path: &str, body: &mut Vec<u8>| {
        if path == "/v1/payments/lookup" {
            *body = String::from_utf8_lossy(body).replace("\"known_from\":1,", "\"known_from\":6,").into();
        }
    };
    let archive_api = archive.serve_api().await;
    let pruned_api = start_lying_node(&archive_api, raise_known_from).await;
    // The window covers neither bound.
    let payments = [1, 10].map(|height| Payment {
        unused_through: Some(height.into()),
        ..Payment::new(1, Reference([height; 16]), Action::Transfer { to: 2, amount: 5 })
    });
    for apis in [&[&pruned_api][..], &[&archive_api, &pruned_api]] {
        let client = archive.build_client(apis, Duration::from_secs(5));
        // No block is finalized, so the payment that may be signed is submitted and times out.
        let outcomes = client.send_payments(&payments, &|id| Arc::new(derive_key(id))).await;
        let is_unverified = |outcome| matches!(outcome, TransactionOutcome::Unknown { reason } if reason.contains("archive node and try"));
        assert_eq!(Vec::from_iter(outcomes.iter().cloned().map(is_unverified)), [true, false], "{outcomes:?}");
    }
}

#[tokio::test]
async fn test_bug_953_pruned_creation_time_fails_no_other_payment_while_a_node_is_down() {
    check_pruned_creation_time(false).await.unwrap();
}

#[tokio::test]
async fn test_bug_953_pruned_creation_time_fails_no_other_payment_while_a_node_stalls_the_search() {
    // One call can succeed by chance, if a pause of this process makes a probe exceed `stall_timeout`.
    for _ in 0..10 {
        check_pruned_creation_time(true).await.unwrap();
    }
}

/// One node has pruned all creation times but the last. The other is down, unless it only `stalls_search`.
async fn check_pruned_creation_time(stalls_search: bool) -> Result<(), qledger_client::ClientError> {
    let node = TestNode::with_rules(Rules { max_lifetime_ms: 16_000, ..Rules::default() });
    node.finalize_empty_blocks(100).await;
    let refuse_early_times = |request: Request, next: Next| async move {
        if request.uri().query().is_some_and(|query| query.starts_with("time_ms=3")) {
            let error = r#"{"error": {"code": "history_unavailable", "message": "pruned"}}"#;
            return (StatusCode::GONE, error).into_response();
        }
        next.run(request).await
    };
    let pruned_api =
        serve_router(build_proxy(&node.serve_api().await, |_, _| {}).layer(from_fn(refuse_early_times))).await;
    let stall_search = |request: Request, next: Next| async move {
        if request.uri().query().is_some_and(|query| query.starts_with("time_ms=3")) {
            std::future::pending::<()>().await;
        }
        next.run(request).await
    };
    let failed_api = serve_router(match stalls_search {
        true => build_proxy(&node.serve_api().await, |_, _| {}).layer(from_fn(stall_search)),
        false => Router::new().fallback(async || StatusCode::BAD_GATEWAY),
    })
    .await;
    let client = node.build_client(&[&pruned_api, &failed_api], Duration::from_secs(10));
    let mut payments = [63_500, 90_000, 92_000, 94_000, 96_000, 98_000, 155_999]
        .map(|time_ms| Payment { created_at_ms: Some(time_ms), ..Payment::new(1, Reference::ZERO, Action::Cancel) });
    client.resolve_creation_times(&mut payments).await?;
    assert_eq!(payments.map(|payment| payment.unused_through), [0, 0, 0, 0, 0, 0, 95].map(Some));
    Ok(())
}
