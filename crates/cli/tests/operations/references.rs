//! A sender and a reference have one result, in the commands and in the Rust client.

use std::sync::Arc;

use qledger_client::{Client, ClientOptions, Payment, StateLocation, TransactionOutcome};
use qledger_devnet::Devnet;
use qledger_load::keys::TestKey;
use qledger_schema::TransactionRequest;
use qledger_types::{Action, Rules, SigningKey, TransactionBody};

use crate::exactly_once::{start_short_window, wait_for_expiry};
use crate::fixture::{TIMEOUT, Workspace};

pub const UUID: &str = "123e4567-e89b-12d3-a456-426614174000";

pub fn build_client(devnet: &Devnet) -> Client {
    let (layout, state) = (devnet.get_layout(), StateLocation::Memory);
    let options = ClientOptions { state, timeout: TIMEOUT, ..Default::default() };
    Client::new(layout.load_genesis().unwrap(), &layout.list_api_urls().unwrap(), options).unwrap()
}

pub fn get_clock_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond() as u64
}

/// The options that name an order.
pub fn format_order(reference: u128, created_ms: u64) -> String {
    format!(
        "--reference {reference:032x} --created-at {}",
        jiff::Timestamp::from_millisecond(created_ms as i64).unwrap()
    )
}

fn generate_payment(amount: u64) -> Payment {
    Payment::generate(1, Action::Transfer { to: 2, amount }, get_clock_ms())
}

#[test]
fn retry_returns_the_first_receipt_also_after_the_window_and_a_key_rotation() {
    let (workspace, devnet) = start_short_window();
    let order = format!("--reference {UUID} --created-at {}", jiff::Timestamp::now());
    let transfer = format!("transfer --from 1 --to 2 --amount 5 {order}");
    let first = workspace.run_for_json(&transfer);
    let assert_one_result = || {
        assert_eq!(workspace.run_for_json(&transfer), first);
        assert_eq!(workspace.run_for_json(&format!("payment --from 1 --reference {}", UUID.replace('-', ""))), first);
        workspace.assert_failure(&transfer.replace("--amount 5", "--amount 6"), 5, first["id"].as_str().unwrap());
        workspace.assert_failure(&format!("cancel --from 1 {order}"), 1, "has settled");
    };
    assert_one_result();
    workspace.run_command("key generate new.key");
    workspace.run_command("account rotate-key 1 --new-key new.key");
    assert_eq!(workspace.run_for_json(&format!("{transfer} --key new.key")), first);
    wait_for_expiry(&devnet);
    assert_one_result();
    workspace.assert_received(2, 5);
}

#[test]
fn cancel_exits_with_0_exactly_if_the_payment_cannot_settle() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    let order = format_order(1, get_clock_ms());
    let build_command = |name: &str, from: u32| format!("{name} --from {from} {order}");
    workspace.assert_failure(&build_command("payment", 1), 3, "no node has a result");
    let cancel = workspace.run_for_json(&build_command("cancel --receipt cancel.json", 1));
    workspace.run_command("verify cancel.json");
    assert_eq!(workspace.run_for_json(&build_command("cancel", 1)), cancel);
    workspace.assert_failure(&build_command("transfer --to 2 --amount 5", 1), 1, "cancelled");
    workspace.assert_failure(&build_command("payment", 1), 1, "cancelled");
    workspace.assert_failure(&build_command("transfer --to 500 --amount 5", 3), 1, "unknown_recipient");
    workspace.run_command(&build_command("cancel", 3));

    devnet.kill_nodes(&[2, 3]).unwrap();
    workspace.assert_unknown_outcome(&build_command("transfer --to 2 --amount 5", 4), "qledger cancel");
    workspace.assert_failure(&build_command("cancel --timeout 1", 4), 3, "unknown");
    devnet.start_all().unwrap();
    match workspace.build_command(&build_command("cancel", 4)).output().unwrap().status.code() {
        Some(0) => workspace.assert_received(2, 0),
        Some(1) => workspace.assert_received(2, 5),
        code => panic!("cancel exited with {code:?}"),
    }
}

#[test]
fn nothing_is_signed_before_rule_version_4() {
    for rules in [None, Some(Rules { version: 3, ..Rules::default() })] {
        check_upgrade(rules);
    }
}

fn check_upgrade(rules: Option<Rules>) {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet_with_rules(rules);
    let order = format_order(1, get_clock_ms());
    let assert_unknown = |expected_text| {
        for command in ["transfer --to 2 --amount 5", "cancel"] {
            workspace.assert_failure(&format!("{command} --from 1 {order}"), 3, expected_text);
        }
    };
    assert_unknown("qledger upgrade");
    workspace.assert_failure("transfer --from 1 --to 2 --amount 5", 1, "qledger upgrade");
    workspace.run_command("upgrade");
    // A submission reads the rule version without the read barrier. This read passes it, and stores its header.
    workspace.run_command("balance 2");
    workspace.assert_failure("transfer --from 1 --to 2 --amount 5 --deadline 2001-01-01T00:00:00Z", 1, "deadline");
    assert_unknown("from before rule version 4");
    workspace.assert_received(2, 0);
}

#[tokio::test]
async fn other_bytes_of_one_payment_never_read_as_unpaid() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    let (client, key) = (build_client(&devnet), TestKey::new(1));
    let payment = generate_payment(5);
    let first = client.send_payment(&payment, Arc::new(key)).await;
    let TransactionOutcome::Executed(receipt) = first.clone() else { panic!("{first:?}") };
    let (created_ms, mismatch) = (payment.created_at_ms.unwrap(), TransactionOutcome::Mismatch(receipt));
    let mut id = None;
    for (amount, created_ms, expected) in
        [(5, created_ms, &first), (6, created_ms, &mismatch), (5, created_ms + 1000, &mismatch)]
    {
        let (action, created_at_ms) = (Action::Transfer { to: 2, amount }, Some(created_ms));
        let retry = Payment { action, created_at_ms, deadline_ms: u64::MAX, ..payment };
        let transaction = client.sign_payment(&retry, &key).await.unwrap();
        assert_eq!(client.submit_transaction(&transaction).await, *expected);
        assert_eq!(client.find_outcome(&retry).await.unwrap().as_ref(), Some(expected));
        id = Some(transaction.body.compute_id(&client.get_chain_id()));
    }
    // Only the order of another second has a receipt of its own.
    assert_eq!(client.get_transaction(&id.unwrap()).await.unwrap(), mismatch);
    workspace.assert_failure(&format!("receipt {}", id.unwrap()), 5, "transfer settled");
    let sign_transfer = || client.sign_transaction(1, &key, Action::Transfer { to: 2, amount: 5 });
    let transactions: [_; 2] = tokio::try_join!(sign_transfer(), sign_transfer()).unwrap().into();
    assert!(transactions.iter().all(|transaction| transaction.body.is_unique()));
    assert!(client.submit_transactions(&transactions).await.iter().all(TransactionOutcome::is_settled));
    assert_eq!(client.get_account(2).await.unwrap().balance.0, 1_000_000_015);
}

#[tokio::test]
async fn test_bug_1062_id_of_a_cancel_has_the_outcome_cancelled() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let client = build_client(&devnet);
    let outcome = client.cancel_payment(&generate_payment(5), Arc::new(TestKey::new(1))).await;
    let TransactionOutcome::Cancelled(receipt) = &outcome else { panic!("{outcome:?}") };
    assert_eq!(client.get_transaction(&receipt.id).await.unwrap(), outcome);
}

#[tokio::test]
async fn test_bug_1062_signed_cancel_has_the_outcome_cancelled() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let client = build_client(&devnet);
    let cancel = client.sign_transaction(1, &TestKey::new(1), Action::Cancel).await.unwrap();
    let outcome = client.submit_transaction(&cancel).await;
    assert!(matches!(outcome, TransactionOutcome::Cancelled(_)), "{outcome:?}");
    assert_eq!(client.submit_transactions(&[cancel]).await, [outcome]);
}

#[test]
fn stored_bytes_settle_once_or_are_proved_to_have_expired() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let (chain_id, key, payment) = (devnet.get_genesis().compute_chain_id(), TestKey::new(1), generate_payment(5));
    let write_body = |body: TransactionBody| {
        let request = TransactionRequest::from_transaction(chain_id, &body.try_sign(&chain_id, &key).unwrap()).unwrap();
        workspace.write_file("transfer.json", &serde_json::to_string(&request).unwrap());
    };
    let resend = "transfer --resend transfer.json";
    write_body(Payment::generate(1, payment.action, 1000).build_body(key.get_public_key()).unwrap());
    workspace.assert_failure(resend, 1, "has expired");
    // A damaged file names another order, which has a proof of absence too.
    workspace.write_file("transfer.json", &workspace.read_file("transfer.json").replace(":1000,", ":2000,"));
    workspace.assert_failure(resend, 3, "invalid transaction");
    write_body(TransactionBody::new_unique(payment.id, key.get_public_key(), payment.action, 0, 1000));
    workspace.assert_failure(resend, 3, "from before rule version 4");
    write_body(payment.build_body(key.get_public_key()).unwrap());
    assert_eq!(workspace.run_for_json(resend), workspace.run_for_json(resend));
    workspace.assert_received(2, 5);
}

#[tokio::test]
async fn two_clients_that_share_only_their_orders_pay_each_once() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    // The first order is listed twice, and the list exceeds one chunk.
    let mut payments = Vec::from_iter((0..5000).map(|_| generate_payment(1)));
    payments.insert(1, payments[0]);
    let (clients, get_key) = ([(); 2].map(|()| build_client(&devnet)), |from| Arc::new(TestKey::new(from)) as _);
    let other_bytes = Vec::from_iter(payments.iter().map(|&payment| Payment { deadline_ms: u64::MAX, ..payment }));
    let outcomes =
        tokio::join!(clients[0].send_payments(&payments, &get_key), clients[1].send_payments(&other_bytes, &get_key));
    assert_eq!(outcomes.0.iter().find(|outcome| !outcome.is_settled()), None);
    assert!(outcomes.0 == outcomes.1 && outcomes.0 == clients[0].cancel_payments(&payments, &get_key).await);
    assert_eq!(clients[0].get_account(2).await.unwrap().balance.0, 1_000_005_000);
}
