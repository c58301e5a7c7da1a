//! One call of the Rust client for each payment.

use std::sync::Arc;
use std::time::Duration;

use qledger_client::{Client, ClientOptions, Payment, StateLocation, TransactionOutcome};
use qledger_load::bench::{Bench, BenchOptions, Target};
use qledger_load::keys::TestKey;
use qledger_load::trace::TraceRow;
use qledger_types::Action;

use crate::fixture::Workspace;
use crate::proxy::{Behavior, Proxy};
use crate::references::get_clock_ms;

#[test]
fn concurrent_payments_share_requests_and_need_no_request_for_proofs() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let proxy = Proxy::start(&devnet, Behavior::Honest);
    let target = Target::new(devnet.get_genesis().clone(), vec![proxy.url.clone()]);
    let options = BenchOptions { is_single: true, has_retries: true, thread_count: 2, ..Default::default() };
    let rows = (0..2000).map(|row| {
        let retry_of = (row % 100 == 99).then(|| row - 50);
        TraceRow { offset_us: row * 250, node: 0, from: 1, to: 2, amount: 1, retry_of }
    });
    let report = Bench::start(target, options, rows).unwrap().wait_for_output().unwrap().report;
    assert!(report.check.passed && report.settled == 2000 && report.check.receipts_checked == 2000, "{report:?}");
    workspace.assert_received(2, 1980);
    let submission_count = proxy.count_requests("/transactions/batch");
    assert!(submission_count <= 500, "{submission_count} submissions");
    assert_eq!(proxy.count_requests("/transactions/"), submission_count);
}

#[test]
fn receipt_is_proved_by_the_answer_to_its_submission() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let [changing, honest] =
        [Behavior::ChangeNumber(54_321), Behavior::Honest].map(|behavior| Proxy::start(&devnet, behavior));
    // The client rejects the changed proof, and asks the next node.
    for urls in [vec![honest.url.clone()], vec![changing.url.clone(), honest.url.clone()]] {
        let options =
            ClientOptions { state: StateLocation::Memory, timeout: Duration::from_secs(60), ..Default::default() };
        let client = Client::new(devnet.get_genesis().clone(), &urls, options).unwrap();
        let payment = Payment::generate(1, Action::Transfer { to: 2, amount: 54_321 }, get_clock_ms());
        let call = client.send_payment(&payment, Arc::new(TestKey::new(1)));
        let outcome = tokio::runtime::Runtime::new().unwrap().block_on(call);
        let is_correct = matches!(&outcome, TransactionOutcome::Executed(receipt) if receipt.amount.0 == 54_321);
        assert!(is_correct, "{outcome:?}");
    }
    assert_eq!(honest.count_requests("/transactions/"), honest.count_requests("/transactions/batch"));
    assert_eq!(honest.count_requests("lookup"), 0);
}
