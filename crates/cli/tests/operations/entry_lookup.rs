//! A plain HTTP client that signs an order again after the window gets the first result.

use qledger_client::{ClientError, RawClient};
use qledger_load::keys::TestKey;
use qledger_schema::{Outcome, Refusal, TransactionRequest, TransactionStatus};
use qledger_types::{Action, PaymentId, Reference, SigningKey, TransactionBody, build_group};

use crate::fixture::{TIMEOUT, Workspace};

#[tokio::test]
async fn order_signed_again_after_the_window_gets_its_first_result() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(None);
    let (layout, key) = (devnet.get_layout(), TestKey::new(1));
    let chain_id = layout.load_genesis().unwrap().compute_chain_id();
    let node = RawClient::new(&layout.list_api_urls().unwrap()[0], &Default::default()).unwrap();
    let build_body = async |reference: u8, action| {
        let (id, height) =
            (PaymentId { from: 1, reference: Reference([reference; 16]) }, node.get_status().await.unwrap().height);
        TransactionBody::new_unique(id, key.get_public_key(), action, height, 100)
    };
    let submit_body = async |body: TransactionBody| -> Result<TransactionStatus, ClientError> {
        let request = TransactionRequest::from_transaction(chain_id, &body.try_sign(&chain_id, &key).unwrap());
        node.submit_transaction(&request.unwrap(), true, TIMEOUT).await
    };
    let build_transfer = |amount| Action::Transfer { to: 2, amount };
    let build_opening = |id| Action::OpenAccount { key: TestKey::new(id).get_public_key(), amount: 3 };
    let orders = [
        (1, build_transfer(5), build_transfer(6)),
        (2, build_opening(7), build_opening(8)),
        (3, build_transfer(20), build_transfer(21)),
    ];
    let version_1_body = TransactionBody::new(1, key.get_public_key(), orders[2].1, Reference([3; 16]), 1000);
    let mut first_results = vec![submit_body(version_1_body).await.unwrap()];
    workspace.run_command("upgrade --rule-version 2 --max-lifetime-ms 10000");
    workspace.wait_for_blocks(2);
    for (reference, action, _) in [orders[1], orders[0]] {
        first_results.insert(0, submit_body(build_body(reference, action).await).await.unwrap());
    }
    workspace.wait_for_blocks(100);

    for ((reference, action, other_action), first) in orders.into_iter().zip(&first_results) {
        let second = submit_body(build_body(reference, action).await).await.unwrap();
        assert_eq!((second.status, &second.receipt, &second.proof), (first.status, &first.receipt, &first.proof));
        let error = submit_body(build_body(reference, other_action).await).await.unwrap_err().to_string();
        assert!(error.contains("a different order") && error.contains(&first.id.to_string()), "{error}");
    }
    // The window has dropped this retry's `unused_through`.
    let retry = build_body(1, orders[0].1).await;
    let lifetime = retry.expiry_height.get() + 1 - first_results[0].receipt.as_ref().unwrap().height;
    let retry = TransactionBody { lifetime: u16::try_from(lifetime).unwrap().into(), ..retry };
    assert_eq!(submit_body(retry).await.unwrap().receipt, first_results[0].receipt);
    let legs =
        build_group(&[build_body(4, build_transfer(100)).await, build_body(1, build_transfer(5)).await]).unwrap();
    let legs = Vec::from_iter(legs.iter().map(|leg| leg.try_sign(&chain_id, &key).unwrap()));
    let first = first_results[0].receipt.as_ref().unwrap();
    assert_eq!(
        node.submit_batch(&chain_id, &legs, TIMEOUT).await.unwrap().outcomes,
        [
            Outcome::Refused(Refusal::UsedReference),
            Outcome::Duplicate { height: first.height, index: first.index, status: 0 }
        ]
    );

    // A body of version 1 that arrives after the unique retry of its order.
    let height = node.get_status().await.unwrap().height;
    let late_body = TransactionBody::new(1, key.get_public_key(), orders[0].1, Reference([1; 16]), height + 1000);
    assert_eq!(submit_body(late_body).await.unwrap().receipt.as_ref(), Some(first));
    workspace.assert_received(2, 25);
}
