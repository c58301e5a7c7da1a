//! A sender and a reference have one result, in the commands and in the Rust client.

use std::sync::Arc;

use qledger_client::{Client, ClientOptions, Payment, StateLocation, TransactionOutcome};
use qledger_devnet::Devnet;
use qledger_load::keys::TestKey;
use qledger_schema::TransactionRequest;
use qledger_types::{Action, Reference, Rules, SigningKey, TransactionBody};

use crate::fixture::{TIMEOUT, Workspace};

pub const UUID: &str = "123e4567-e89b-12d3-a456-426614174000";

pub fn build_client(devnet: &Devnet) -> Client {
    let (layout, state) = (devnet.get_layout(), StateLocation::Memory);
    let options = ClientOptions { state, timeout: TIMEOUT, ..Default::default() };
    Client::new(layout.load_genesis().unwrap(), &layout.list_api_urls().unwrap(), options).unwrap()
}

fn build_payment(reference: u128, amount: u64) -> Payment {
    Payment::new(1, Reference(reference.to_be_bytes()), Action::Transfer { to: 2, amount })
}

#[test]
fn retry_returns_the_first_receipt_also_after_the_window_and_a_key_rotation() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet_with_rules(Some(Rules { max_lifetime_ms: 10_000, ..Rules::default() }));
    let transfer = format!("transfer --from 1 --to 2 --amount 5 --reference {UUID}");
    let first = workspace.run_for_json(&transfer);
    let assert_one_result = || {
        assert_eq!(workspace.run_for_json(&transfer), first);
        assert_eq!(workspace.run_for_json(&format!("{transfer} --unused-through 0")), first);
        assert_eq!(workspace.run_for_json(&format!("payment --from 1 --reference {}", UUID.replace('-', ""))), first);
        workspace.assert_failure(&transfer.replace("--amount 5", "--amount 6"), 1, first["id"].as_str().unwrap());
        workspace.assert_failure(&format!("cancel --from 1 --reference {UUID}"), 1, "has settled");
    };
    assert_one_result();
    workspace.run_command("key generate new.key");
    workspace.run_command("account rotate-key 1 --new-key new.key");
    workspace.wait_for_blocks(100);
    assert_one_result();
    workspace.assert_received(2, 5);
}

#[test]
fn cancel_exits_with_0_exactly_if_the_payment_cannot_settle() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    let build_command = |name: &str, from: u32| format!("{name} --from {from} --reference {UUID}");
    workspace.assert_failure(&build_command("payment", 1), 3, "no node has a result");
    let cancel = workspace.run_for_json(&build_command("cancel --receipt cancel.json", 1));
    workspace.run_command("verify cancel.json");
    assert_eq!(workspace.run_for_json(&build_command("cancel", 1)), cancel);
    workspace.assert_failure(&build_command("transfer --to 2 --amount 5", 1), 1, "cancelled");
    workspace.assert_failure(&build_command("payment", 1), 1, "cancelled");
    workspace.assert_failure(&build_command("transfer --to 500 --amount 5", 3), 1, "unknown_recipient");
    workspace.run_command(&build_command("cancel", 3));

    devnet.kill_nodes(&[2, 3]).unwrap();
    workspace.assert_failure(
        &build_command("transfer --to 2 --amount 5 --timeout 3 --unused-through 0", 4),
        3,
        "qledger cancel",
    );
    workspace.assert_failure(&build_command("cancel --timeout 1 --unused-through 0", 4), 3, "unknown");
    devnet.start_all().unwrap();
    match workspace.build_command(&build_command("cancel", 4)).output().unwrap().status.code() {
        Some(0) => workspace.assert_received(2, 0),
        Some(1) => workspace.assert_received(2, 5),
        code => panic!("cancel exited with {code:?}"),
    }
}

#[test]
fn nothing_is_signed_under_rule_version_1() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet_with_rules(None);
    for command in ["transfer --to 2 --amount 5", "cancel"] {
        workspace.assert_failure(&format!("{command} --from 1 --reference {UUID}"), 3, "rule version 1");
    }
    workspace.assert_failure("transfer --from 1 --to 2 --amount 5", 1, "qledger upgrade");
    workspace.run_command("upgrade");
    workspace.assert_failure("transfer --from 1 --to 2 --amount 5 --deadline 2001-01-01T00:00:00Z", 1, "deadline");
    workspace.assert_received(2, 0);
}

#[tokio::test]
async fn other_bytes_of_one_payment_never_read_as_unpaid() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    let (client, key) = (build_client(&devnet), TestKey::new(1));
    let first = client.send_payment(&build_payment(1, 5), Arc::new(key)).await;
    let TransactionOutcome::Executed(receipt) = first.clone() else { panic!("{first:?}") };
    for (amount, expected) in [(5, first), (6, TransactionOutcome::Mismatch(receipt))] {
        let payment = Payment { unused_through: Some(0), deadline_ms: u64::MAX, ..build_payment(1, amount) };
        let mut body = client.build_body(&payment, key.get_public_key()).unwrap();
        assert_eq!(client.submit_transaction(&body.try_sign(&client.get_chain_id(), &key).unwrap()).await, expected);
        let duplicate_id = body.compute_id(&client.get_chain_id());
        assert_eq!(client.get_transaction(&duplicate_id).await.unwrap(), expected);
        let output = workspace.build_command(&format!("receipt {duplicate_id}")).output().unwrap();
        assert!(output.stdout.starts_with(b"transfer settled"), "{output:?}");
        assert_eq!(output.status.code(), Some(if expected.is_settled() { 0 } else { 1 }));
        (body.lifetime, body.expiry_height) = (1.into(), 1.into());
        assert_eq!(client.submit_transaction(&body.try_sign(&client.get_chain_id(), &key).unwrap()).await, expected);
    }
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
    let outcome = client.cancel_payment(&build_payment(1, 5), Arc::new(TestKey::new(1))).await;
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

#[tokio::test]
async fn resend_of_an_expired_payment_cancels_it() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    let (chain_id, key, payment) = (build_client(&devnet).get_chain_id(), TestKey::new(1), build_payment(1, 5));
    let body = TransactionBody::new_unique(payment.id, key.get_public_key(), payment.action, 0, 1);
    let request = TransactionRequest::from_transaction(chain_id, &body.try_sign(&chain_id, &key).unwrap()).unwrap();
    workspace.write_file("transfer.json", &serde_json::to_string(&request).unwrap());
    workspace.wait_for_blocks(0);
    workspace.assert_failure("transfer --resend transfer.json", 1, "cancelled reference");
}

#[tokio::test]
async fn two_clients_that_share_only_their_orders_pay_each_once() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    // The first order is listed twice, and the list exceeds one chunk.
    let payments = Vec::from_iter((0..5001).map(|index| build_payment(index.max(1), 1)));
    let (clients, get_key) = ([(); 2].map(|()| build_client(&devnet)), |from| Arc::new(TestKey::new(from)) as _);
    let other_bytes = Vec::from_iter(payments.iter().map(|&payment| Payment { deadline_ms: u64::MAX, ..payment }));
    let outcomes =
        tokio::join!(clients[0].send_payments(&payments, &get_key), clients[1].send_payments(&other_bytes, &get_key));
    assert_eq!(outcomes.0.iter().find(|outcome| !outcome.is_settled()), None);
    assert!(outcomes.0 == outcomes.1 && outcomes.0 == clients[0].cancel_payments(&payments, &get_key).await);
    assert_eq!(clients[0].get_account(2).await.unwrap().balance.0, 1_000_005_000);
}

#[tokio::test]
async fn cancel_finds_a_settled_body_of_version_1() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(None);
    let (client, key, payment) = (build_client(&devnet), TestKey::new(1), build_payment(1, 5));
    let body = TransactionBody::new(1, key.get_public_key(), payment.action, payment.id.reference, 600);
    let sign_body = |body: TransactionBody| body.try_sign(&client.get_chain_id(), &key).unwrap();
    assert!(client.submit_transaction(&sign_body(body)).await.is_settled());
    workspace.run_command("upgrade");
    for option in ["", "--unused-through 0"] {
        workspace.assert_failure(&format!("cancel --from 1 --reference {} {option}", body.reference), 1, "has settled");
    }
    workspace.run_command(&format!("transfer --from 1 --to 2 --amount 5 --reference {}", body.reference));
    workspace.assert_received(2, 5);
}
