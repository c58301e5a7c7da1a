//! Admission of transactions that store a key.

use std::time::Duration;

use qledger_schema::{Outcome, Refusal, TransactionRequest};
use qledger_types::{Action, PublicKey};

use crate::fixture::*;

#[tokio::test]
async fn unusable_new_key_is_refused_unless_already_executed() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let mut non_point = PublicKey::ZERO;
    non_point.0[0] = 2;
    for (key, cause) in [(PublicKey::ZERO, "small order"), (non_point, "not an Ed25519 public key")] {
        for action in [Action::OpenAccount { key, amount: 1 }, Action::RotateKey { key }] {
            let transaction = node.sign_action(1, &derive_key(1), action, 9);
            let outcomes = node.submit_batch(&api, &[transaction], Duration::ZERO).await;
            assert_eq!(outcomes, [Outcome::Refused(Refusal::Malformed)]);
            let request = TransactionRequest::from_transaction(node.chain_id, &transaction).unwrap();
            let error = api.submit_transaction(&request, false, Duration::ZERO).await.unwrap_err();
            assert!(error.to_string().contains(cause), "{error}");
        }
    }
    let executed = node.sign_action(1, &derive_key(1), Action::RotateKey { key: non_point }, 9);
    node.finalize_block(&[executed], Vec::new()).await;
    let outcomes = node.submit_batch(&api, &[executed], Duration::ZERO).await;
    assert_eq!(outcomes, [Outcome::Executed { height: 1, index: 0, status: 0 }]);
}
