//! A plain HTTP client that signs an order again after the window gets the first result.

use qledger_client::{Payment, RawClient};
use qledger_load::keys::TestKey;
use qledger_schema::{Outcome, TransactionRequest};
use qledger_types::{Action, SigningKey, TransactionBody, build_group};

use crate::exactly_once::{start_short_window, wait_for_expiry};
use crate::fixture::TIMEOUT;
use crate::references::get_clock_ms;

#[test]
fn order_signed_again_after_the_window_gets_its_first_result() {
    let ((workspace, devnet), runtime) = (start_short_window(), tokio::runtime::Runtime::new().unwrap());
    let (chain_id, key, created_ms) = (devnet.get_genesis().compute_chain_id(), TestKey::new(1), get_clock_ms());
    let node = RawClient::new(&devnet.get_layout().get_api_url(0).unwrap(), &Default::default()).unwrap();
    let build_body = |payment: Payment| payment.build_body(key.get_public_key()).unwrap();
    let sign_body = |body: TransactionBody| body.try_sign(&chain_id, &key).unwrap();
    let submit_payment = |payment| {
        let request = TransactionRequest::from_transaction(chain_id, &sign_body(build_body(payment))).unwrap();
        runtime.block_on(node.submit_transaction(&request, true, TIMEOUT))
    };
    let build_transfer = |amount| Action::Transfer { to: 2, amount };
    let build_opening = |id| Action::OpenAccount { key: TestKey::new(id).get_public_key(), amount: 3 };
    let orders = [(build_transfer(5), build_transfer(6)), (build_opening(7), build_opening(8))]
        .map(|(action, other_action)| (Payment::generate(1, action, created_ms), other_action));
    let first_results = orders.map(|(payment, _)| submit_payment(payment).unwrap());
    wait_for_expiry(&devnet);

    for ((payment, other_action), first) in orders.into_iter().zip(&first_results) {
        let second = submit_payment(Payment { deadline_ms: u64::MAX, ..payment }).unwrap();
        assert_eq!((second.status, &second.receipt, &second.proof), (first.status, &first.receipt, &first.proof));
        let error = submit_payment(Payment { action: other_action, ..payment }).unwrap_err().to_string();
        assert!(error.contains("a different order") && error.contains(&first.id.to_string()), "{error}");
    }
    let legs = build_group(&[Payment::generate(1, build_transfer(100), created_ms), orders[0].0].map(build_body));
    let (legs, first) =
        (Vec::from_iter(legs.unwrap().into_iter().map(sign_body)), first_results[0].receipt.as_ref().unwrap());
    assert_eq!(
        runtime.block_on(node.submit_batch(&chain_id, &legs, TIMEOUT)).unwrap().outcomes,
        [Outcome::Expired, Outcome::Duplicate { height: first.height, index: first.index, status: 0 }]
    );
    workspace.assert_received(2, 5);
}
