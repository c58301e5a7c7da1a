//! One honest node gives an order of any age its receipt or a proof of absence, and no retry pays twice (O1 to O8).

use std::sync::Arc;
use std::time::Duration;

use qledger_client::{Payment, TransactionOutcome};
use qledger_devnet::Devnet;
use qledger_load::keys::TestKey;
use qledger_types::{Action, Reference, Rules};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::fixture::{Workspace, wait_until};
use crate::proxy::{Behavior, Proxy};
use crate::references::{UUID, build_client, format_order, get_clock_ms};

const SUBMISSION_PATH: &str = "/v1/transactions/batch";
const TRANSFER: &str = "transfer --from 1 --to 2 --amount 5";

pub fn start_short_window() -> (Workspace, Devnet) {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(Some(Rules { max_lifetime_ms: 10_000, ..Rules::default() }));
    (workspace, devnet)
}

/// Waits until an order that was created now has expired, and with it every earlier one.
pub fn wait_for_expiry(devnet: &Devnet) {
    let (client, runtime) = (build_client(devnet), Runtime::new().unwrap());
    let payment = Payment::generate(1, Action::Cancel, get_clock_ms());
    wait_until(|| runtime.block_on(client.find_outcome(&payment)).unwrap() == Some(TransactionOutcome::Expired));
}

/// Returns the nodes, and the options that list them in order.
fn start_proxies<const N: usize>(devnet: &Devnet, behaviors: [Behavior; N]) -> ([Proxy; N], String) {
    let proxies = behaviors.map(|behavior| Proxy::start(devnet, behavior));
    let options = format!("--node {}", proxies.each_ref().map(|proxy| proxy.url.as_str()).join(","));
    (proxies, options)
}

#[test]
fn test_bug_1202_one_honest_node_decides_an_order_of_any_age() {
    let (workspace, devnet) = start_short_window();
    let (paid, unsent) = (format_order(1, get_clock_ms()), format_order(2, get_clock_ms()));
    let older_than_the_chain = format_order(3, get_clock_ms() - 20 * 60_000);
    let first = workspace.run_for_json(&format!("{TRANSFER} {paid}"));
    workspace.write_file("legs.csv", "from,to,amount\n1,2,10\n3,2,20\n");
    wait_for_expiry(&devnet);

    let faults =
        [Behavior::Down, Behavior::ReplaceResults(0), Behavior::ReplaceResults(3), Behavior::ReplaceResults(4)];
    for (number, fault) in (10..).zip(faults) {
        let (_proxies, nodes) = start_proxies(&devnet, [fault, Behavior::Down, Behavior::Honest]);
        assert_eq!(workspace.run_for_json(&format!("{TRANSFER} {paid} {nodes}")), first);
        assert_eq!(workspace.run_for_json(&format!("payment --from 1 {paid} {nodes}")), first);
        workspace.assert_failure(&format!("cancel --from 1 {paid} {nodes}"), 1, "has settled");
        for order in [&unsent, &older_than_the_chain] {
            for command in [TRANSFER, "payment --from 1", "group send legs.csv --total 30"] {
                workspace.assert_failure(&format!("{command} {order} {nodes} --json"), 1, r#"{"expired":true}"#);
            }
            workspace.run_command(&format!("cancel --from 1 {order} {nodes}"));
        }
        workspace.run_command(&format!("{TRANSFER} {} {nodes}", format_order(number, get_clock_ms())));
    }
    workspace.assert_received(2, 25);
}

#[test]
fn lying_node_alone_gives_no_outcome_and_causes_no_second_payment() {
    let (workspace, devnet) = start_short_window();
    let order = format_order(1, get_clock_ms());
    workspace.run_command(&format!("{TRANSFER} {order}"));
    wait_for_expiry(&devnet);
    for code in [0, 3] {
        let (_proxies, nodes) = start_proxies(&devnet, [Behavior::ReplaceResults(code), Behavior::Down]);
        for command in [TRANSFER, "payment --from 1", "cancel --from 1"] {
            workspace.assert_unknown_outcome(&format!("{command} {order} {nodes}"), "outcome unknown");
        }
    }
    workspace.assert_received(2, 5);
}

#[test]
fn test_bug_1204_used_reference_has_its_own_exit_status() {
    let (workspace, devnet) = start_short_window();
    let created_ms = get_clock_ms();
    let first = workspace.run_for_json(&format!("{TRANSFER} {}", format_order(1, created_ms)));
    let other_fields = format!("transfer --from 1 --to 2 --amount 6 {}", format_order(1, created_ms));
    // The ledger rejects the later order as a duplicate. The earlier one is below the floor, and has a proof of absence.
    let [later, earlier] = [created_ms + 2000, created_ms - 600_000].map(|time_ms| format_order(1, time_ms));
    let assert_reference_used = || {
        let commands = [&later, &earlier]
            .map(|order| [TRANSFER, "payment --from 1", "cancel --from 1"].map(|command| format!("{command} {order}")));
        for command in commands.as_flattened().iter().chain([&other_fields]) {
            workspace.assert_failure(command, 5, first["id"].as_str().unwrap());
        }
    };
    assert_reference_used();
    let output = workspace.build_command(&format!("{other_fields} --json")).output().unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["mismatch"]["id"], first["id"]);
    wait_for_expiry(&devnet);
    assert_reference_used();
    workspace.assert_received(2, 5);
}

#[test]
fn test_bug_3330_bulk_pays_every_row_but_the_one_that_repeats_a_forgotten_reference() {
    let (workspace, devnet) = start_short_window();
    let (client, runtime) = (build_client(&devnet), Runtime::new().unwrap());
    let send_rows = |references: &[u8], created_ms| {
        let build_payment = |reference: &u8| Payment {
            created_at_ms: Some(created_ms),
            ..Payment::new(1, Reference([*reference; 16]), Action::Transfer { to: 2, amount: 5 })
        };
        let payments = Vec::from_iter(references.iter().map(build_payment));
        runtime.block_on(client.send_payments(&payments, &|from| Arc::new(TestKey::new(from))))
    };
    // On a loaded machine, an order can expire within the short lifetime.
    let (reference, first) = (3..)
        .map(|reference| (reference, send_rows(&[reference], get_clock_ms()).remove(0)))
        .find(|(_, outcome)| *outcome != TransactionOutcome::Expired)
        .unwrap();
    wait_for_expiry(&devnet);
    let outcomes = send_rows(&[1, reference, 2], get_clock_ms() + 50_000);
    assert!(outcomes[0].is_settled() && outcomes[2].is_settled(), "{outcomes:?}");
    assert_eq!(outcomes[1], TransactionOutcome::Mismatch(first.get_receipt().unwrap().clone()));
    workspace.assert_received(2, 15);
}

#[test]
fn saved_proof_of_absence_verifies_offline_for_its_own_order_only() {
    let (workspace, mut devnet) = start_short_window();
    let created_ms = get_clock_ms();
    workspace.run_command(&format!("{TRANSFER} {}", format_order(1, created_ms)));
    wait_for_expiry(&devnet);
    workspace.assert_failure(&format!("{TRANSFER} {} --receipt proof.json", format_order(2, created_ms)), 1, "expired");
    let document: Value = serde_json::from_str(&workspace.read_file("proof.json")).unwrap();
    let header = workspace.run_command(&format!("header {}", document["certified"]["header"]["height"]));
    devnet.stop_all().unwrap();

    let verify = format!("verify proof.json --trusted-header {}", header.trim());
    assert!(workspace.run_command(&verify).contains("was never paid"));
    for (pointer, value) in [
        ("/reference", json!(format!("{:032x}", 1))),
        ("/created_ms", json!(created_ms + 3_600_000)),
        ("/absence/sealed_count", json!(0)),
    ] {
        let mut edited = document.clone();
        *edited.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("proof.json", &edited.to_string());
        workspace.assert_failure(&verify, 1, "do not show that the order is absent");
    }
}

#[test]
fn test_bug_114_order_without_a_creation_time_is_not_signed() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let ([node], nodes) = start_proxies(&devnet, [Behavior::Honest]);
    workspace.write_file("legs.csv", "from,to,amount\n1,2,10\n3,2,20\n");
    for command in [TRANSFER, "cancel --from 1", "group send legs.csv --total 30"] {
        workspace.assert_failure(&format!("{command} --reference {UUID} {nodes}"), 2, "--created-at");
    }
    let future_order = format_order(1, get_clock_ms() + 3_600_000);
    workspace.assert_failure(&format!("{TRANSFER} {future_order} {nodes}"), 2, "in the future");
    assert_eq!(node.count_requests(SUBMISSION_PATH), 0);
}

#[test]
fn payment_is_sent_without_a_lookup() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let ([node], nodes) = start_proxies(&devnet, [Behavior::Honest]);
    let first = workspace.run_for_json(&format!("{TRANSFER} {nodes}"));
    let counts = [SUBMISSION_PATH, "lookup", "statement"].map(|path| node.count_requests(path));
    assert_eq!(counts, [1, 0, 0]);
    // The generated reference contains the creation time.
    assert_eq!(
        workspace.run_for_json(&format!("{TRANSFER} --reference {}", first["reference"].as_str().unwrap())),
        first
    );
    workspace.assert_received(2, 5);
}

#[test]
fn test_bug_220_refused_sender_does_not_block_the_rest_of_its_bulk() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let build_payment = |from| Payment::generate(from, Action::Transfer { to: 2, amount: 5 }, get_clock_ms());
    let mut payments = [1, 3, 1, 1_000_000, 1].map(build_payment);
    payments[4].action = Action::RotateKey { key: qledger_types::PublicKey([0; 32]) };
    let client = build_client(&devnet);
    let outcomes = Runtime::new().unwrap().block_on(client.send_payments(&payments, &|_| Arc::new(TestKey::new(1))));
    let settled_flags = Vec::from_iter(outcomes.iter().map(TransactionOutcome::is_settled));
    assert_eq!(settled_flags, [true, false, true, false, false], "{outcomes:?}");
    workspace.assert_received(2, 10);
}

#[test]
fn test_bug_834_each_row_of_a_bulk_has_the_outcome_of_its_own_creation_time() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let (client, runtime, now_ms) = (build_client(&devnet), Runtime::new().unwrap(), get_clock_ms());
    let mut payments = [now_ms, now_ms, 1000, now_ms + 3_600_000, now_ms]
        .map(|created_ms| Payment::generate(1, Action::Transfer { to: 2, amount: 5 }, created_ms));
    payments[4] = Payment::new(1, Reference([1; 16]), payments[4].action);
    let first = runtime.block_on(client.send_payment(&payments[0], Arc::new(TestKey::new(1))));
    let outcomes = runtime.block_on(client.send_payments(&payments, &|_| Arc::new(TestKey::new(1))));
    let has_reason = |index: usize, text| matches!(&outcomes[index], TransactionOutcome::Unknown { reason } if reason.contains(text));
    assert!(first.is_settled() && outcomes[0] == first && outcomes[1].is_settled(), "{outcomes:?}");
    assert_eq!(outcomes[2], TransactionOutcome::Expired);
    assert!(has_reason(3, "in the future") && has_reason(4, "no UUIDv7"), "{outcomes:?}");
    workspace.assert_received(2, 10);
}

#[test]
fn lookup_proves_orders_of_more_blocks_than_one_answer_has() {
    let (workspace, devnet) = start_short_window();
    let (client, runtime) = (build_client(&devnet), Runtime::new().unwrap());
    let (mut payments, mut expected) = (Vec::new(), Vec::new());
    for _ in 0..12 {
        let [sent, unsent] =
            [(); 2].map(|()| Payment::generate(1, Action::Transfer { to: 2, amount: 1 }, get_clock_ms()));
        let outcome = runtime.block_on(client.send_payment(&sent, Arc::new(TestKey::new(1))));
        assert_eq!(runtime.block_on(client.find_outcomes(&[sent, unsent])).unwrap(), [Some(outcome.clone()), None]);
        payments.extend([sent, unsent]);
        expected.extend([outcome, TransactionOutcome::Expired]);
        // Each second is sealed by another block.
        std::thread::sleep(Duration::from_secs(1));
    }
    wait_for_expiry(&devnet);
    assert_eq!(runtime.block_on(client.send_payments(&payments, &|_| Arc::new(TestKey::new(1)))), expected);
    assert_eq!(
        runtime.block_on(client.find_outcomes(&payments)).unwrap(),
        Vec::from_iter(expected.into_iter().map(Some))
    );
    workspace.assert_received(2, 12);
}

#[test]
fn orders_settle_and_are_found_behind_a_proxy_with_a_body_limit() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let node = Proxy::start(&devnet, Behavior::LimitBodyBytes(100 << 10));
    let (client, runtime) = (node.build_client(&devnet), Runtime::new().unwrap());
    let payments =
        Vec::from_iter((0..5000).map(|_| Payment::generate(1, Action::Transfer { to: 2, amount: 1 }, get_clock_ms())));
    let outcomes = runtime.block_on(client.send_payments(&payments, &|_| Arc::new(TestKey::new(1))));
    assert!(runtime.block_on(client.find_outcomes(&payments)).unwrap().into_iter().eq(outcomes.into_iter().map(Some)));
    workspace.assert_received(2, 5000);
}

#[test]
fn batch_record_is_proved_although_a_node_denies_it() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let (client, runtime, record_id) = (build_client(&devnet), Runtime::new().unwrap(), Reference([7; 16]));
    let store_record = |byte| {
        let action = Action::RecordBatch { record_id, digest: qledger_types::RecordDigest([byte; 10]) };
        let payment = Payment::generate(1, action, get_clock_ms());
        (payment, runtime.block_on(client.send_payment(&payment, Arc::new(TestKey::new(1)))))
    };
    let ((first, outcome), (_, second_outcome)) = (store_record(1), store_record(2));
    assert!(outcome.is_settled(), "{outcome:?}");
    assert_eq!(second_outcome.get_receipt().unwrap().reason.as_deref(), Some("record_exists"));

    let ([lying_node, honest_node], _) = start_proxies(&devnet, [Behavior::DenyReceipts, Behavior::Honest]);
    let options = qledger_client::ClientOptions { state: qledger_client::StateLocation::Memory, ..Default::default() };
    let urls = [lying_node.url.clone(), honest_node.url.clone()];
    let client = qledger_client::Client::new(devnet.get_genesis().clone(), &urls, options).unwrap();
    let ids = [1, 2].map(|from| qledger_types::PaymentId { from, reference: record_id });
    runtime.block_on(client.get_header(outcome.get_receipt().unwrap().height)).unwrap();
    let records = runtime.block_on(client.find_batch_records(&ids)).unwrap();
    let fields =
        Vec::from_iter(records.iter().map(|record| record.map(|record| (record.digest.0, Some(record.created_ms)))));
    assert_eq!(fields, [Some(([1; 10], first.created_at_ms)), None]);
    // A record is no hold.
    assert_eq!(workspace.run_for_json("balance 1")["held"].as_str().unwrap_or("0"), "0");
}

#[test]
fn group_names_a_later_start_and_settles_once_from_then_on() {
    let (workspace, devnet) = start_short_window();
    workspace.run_command("key generate new.key");
    workspace.run_command("account open --from 0 --amount 100 --new-key new.key");
    workspace.write_file("legs.csv", "from,to,amount\n100,2,7\n100,3,7\n");
    for (number, lead_ms) in [(1, 5 * 3_600_000), (2, 30_000)] {
        let order = format_order(number, get_clock_ms() + lead_ms);
        workspace.run_command(&format!("group prepare legs.csv {order} --total 14 --output {number}.json"));
        workspace.run_command(&format!("group sign {number}.json --legs legs.csv {order} --key new.key"));
    }
    workspace.assert_unknown_outcome("group submit 1.json", "again later");
    // An order that had named the time of its signing expires meanwhile.
    wait_for_expiry(&devnet);
    assert_eq!(workspace.run_for_json("group submit 2.json"), workspace.run_for_json("group submit 2.json"));
    workspace.assert_received(2, 7);
}

#[test]
fn group_of_which_one_sender_cancelled_never_settles() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    workspace.write_file("legs.csv", "from,to,amount\n1,2,7\n3,2,7\n");
    let order = format_order(1, get_clock_ms());
    workspace.run_command(&format!("cancel --from 3 {order}"));
    workspace.assert_failure(&format!("group send legs.csv --total 14 {order}"), 1, "account 3 cancelled");
    workspace.assert_received(2, 0);
}
