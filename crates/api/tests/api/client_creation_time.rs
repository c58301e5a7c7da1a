//! The height that a client derives from an order's creation time (K16).

use std::sync::Arc;
use std::time::Duration;

use qledger_client::{Payment, TransactionOutcome};
use qledger_types::{Action, Reference, Rules};

use crate::fixture::{LONG_WAIT, TestNode, derive_key};
use crate::lying_node::{replace_field, start_lying_node};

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
