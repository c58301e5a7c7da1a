//! No retry pays twice after the payment window, with lying or dead nodes, stale journals or an upgrade (K16 to K23).

use std::fs;
use std::sync::Arc;

use qledger_client::{Payment, TransactionOutcome};
use qledger_devnet::Devnet;
use qledger_load::keys::TestKey;
use qledger_types::{
    Action, Hash, HashTag, Height, Reference, Rules, SigningKey, Transaction, TransactionBody, encode,
};
use tokio::runtime::Runtime;

use crate::fixture::Workspace;
use crate::pay_batches::move_to_new_machine;
use crate::proxy::{Behavior, Proxy};
use crate::references::{UUID, build_client};

const WINDOW_BLOCKS: u64 = 100;
const SUBMISSION_PATH: &str = "/v1/transactions/batch";
/// The second row is rejected until account 100 is opened.
const ROWS: &str = "from,to,amount\n1,2,10\n1,100,20\n";

fn start_short_window() -> (Workspace, Devnet) {
    let workspace = Workspace::create();
    let rules = Rules { max_lifetime_ms: WINDOW_BLOCKS as u32 * 100, ..Rules::default() };
    let devnet = workspace.start_devnet_with_rules(Some(rules));
    (workspace, devnet)
}

/// Returns a node with `behavior`, a dead one, and the options that list both.
fn start_faulty_nodes(devnet: &Devnet, behavior: Behavior) -> (Proxy, Proxy, String) {
    let (node, dead_node) = (Proxy::start(devnet, behavior), Proxy::start(devnet, Behavior::Down));
    let options = format!("--node {} --node {}", node.url, dead_node.url);
    (node, dead_node, options)
}

fn format_creation_time() -> String {
    format!("--created-at {}", jiff::Timestamp::now())
}

fn open_account_100(workspace: &Workspace) {
    workspace.run_command("key generate new.key");
    workspace.run_command("account open --from 0 --amount 1000000000 --new-key new.key");
}

fn sign_version_1(devnet: &Devnet, reference: Reference, amount: u64, expiry_height: Height) -> Transaction {
    let (key, action) = (TestKey::new(1), Action::Transfer { to: 2, amount });
    let body = TransactionBody::new(1, key.get_public_key(), action, reference, expiry_height);
    body.try_sign(&devnet.get_genesis().compute_chain_id(), &key).unwrap()
}

fn settle_transaction(devnet: &Devnet, transaction: &Transaction) {
    assert!(Runtime::new().unwrap().block_on(build_client(devnet).submit_transaction(transaction)).is_settled());
}

#[test]
fn retry_through_a_lying_node_returns_the_first_receipt_or_signs_nothing() {
    let (workspace, devnet) = start_short_window();
    let (transfer, created_at) =
        (format!("transfer --from 1 --to 2 --amount 5 --reference {UUID}"), format_creation_time());
    let first = workspace.run_for_json(&transfer);
    workspace.wait_for_blocks(WINDOW_BLOCKS);

    let (lying_node, _dead_node, nodes) = start_faulty_nodes(&devnet, Behavior::DenyReceipts);
    for option in ["", "--unused-through 1", &created_at] {
        assert_eq!(workspace.run_for_json(&format!("{transfer} {nodes} {option}")), first);
        assert_eq!(
            workspace.run_for_json(&format!("payment --from 1 --reference {UUID} {nodes} {option}"))["id"],
            first["id"]
        );
        workspace.assert_failure(&format!("cancel --from 1 --reference {UUID} {nodes} {option}"), 1, "has settled");
    }
    assert_eq!(lying_node.count_requests(SUBMISSION_PATH), 0);

    let (lying_node, dead_node, nodes) = start_faulty_nodes(&devnet, Behavior::DenyReceiptsAndStatements);
    let message = workspace.assert_failure(&format!("{transfer} {nodes} --timeout 3"), 3, "--created-at");
    assert!(message.contains(&dead_node.url), "{message}");
    assert_eq!(lying_node.count_requests(SUBMISSION_PATH), 0);
    workspace.assert_received(2, 5);
}

#[test]
fn test_bug_114_orders_without_a_creation_time_need_every_listed_node() {
    let (workspace, devnet) = start_short_window();
    let (node, dead_node, nodes) = start_faulty_nodes(&devnet, Behavior::Honest);
    workspace.write_file("rows.csv", "from,to,amount\n1,2,10\n3,2,20\n");
    let commands = [
        format!("transfer --from 1 --to 2 --amount 5 --reference {UUID}"),
        "pay rows.csv --batch-id b --total 30".into(),
        format!("group send rows.csv --reference {:032} --total 30", 7),
    ];
    for command in &commands {
        workspace.assert_failure(&format!("{command} {nodes} --timeout 3"), 3, &dead_node.url);
    }
    assert_eq!(node.count_requests(SUBMISSION_PATH), 0);
    // More nodes than one survey asks.
    let proxies = Vec::from_iter((0..17).map(|_| Proxy::start(&devnet, Behavior::Honest)));
    let urls = Vec::from_iter(proxies.iter().map(|proxy| proxy.url.as_str())).join(",");
    for command in &commands {
        workspace.run_command(&format!("{command} --node {urls}"));
    }
    workspace.assert_received(2, 65);
}

#[test]
fn test_bug_220_refused_sender_does_not_block_the_rest_of_its_bulk() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let build_payment = |from| Payment::new(from, Reference(rand::random()), Action::Transfer { to: 2, amount: 5 });
    let mut payments = [1, 3, 1, 1_000_000, 1].map(build_payment);
    payments[4].action = Action::RotateKey { key: qledger_types::PublicKey([0; 32]) };
    let client = build_client(&devnet);
    let outcomes = Runtime::new().unwrap().block_on(client.send_payments(&payments, &|_| Arc::new(TestKey::new(1))));
    let settled_flags = Vec::from_iter(outcomes.iter().map(TransactionOutcome::is_settled));
    assert_eq!(settled_flags, [true, false, true, false, false], "{outcomes:?}");
    workspace.assert_received(2, 10);
}

#[test]
fn payment_with_a_creation_time_is_sent_without_a_lookup() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let node = Proxy::start(&devnet, Behavior::Honest);
    let transfer = format!("transfer --from 1 --to 2 --amount 5 --reference {UUID} --node {}", node.url);
    workspace.assert_failure(&format!("{transfer} --created-at 2999-01-01T00:00:00Z"), 2, "in the future");
    let transfer = format!("{transfer} {}", format_creation_time());
    let first = workspace.run_for_json(&transfer);
    let counts = [SUBMISSION_PATH, "payments", "statement"].map(|path| node.count_requests(path));
    assert_eq!(counts, [1, 0, 0]);
    assert_eq!(workspace.run_for_json(&transfer), first);
    workspace.assert_received(2, 5);
}

#[test]
fn group_sign_checks_every_sender() {
    let (workspace, _devnet) = start_short_window();
    workspace.run_command("key generate new.key");
    workspace.run_command("account open --from 0 --amount 100 --new-key new.key");
    workspace.write_file("legs.csv", "from,to,amount\n1,2,7\n100,2,7\n");
    workspace.run_command(&format!("group prepare legs.csv --reference {UUID} --total 14 --output group.json"));
    workspace.run_command(&format!("cancel --from 100 --key new.key --reference {UUID}"));
    let (sign, unsigned) = (
        format!("group sign group.json --legs legs.csv --reference {UUID} --key new.key"),
        workspace.read_file("group.json"),
    );
    for option in [String::new(), format_creation_time()] {
        workspace.assert_failure(&format!("{sign} {option}"), 3, "for account 100");
    }
    assert_eq!(workspace.read_file("group.json"), unsigned);
}

#[test]
fn reference_of_rule_version_1_is_not_signed_after_the_upgrade() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(None);
    settle_transaction(&devnet, &sign_version_1(&devnet, Reference::parse_text(UUID).unwrap(), 5, 1000));
    workspace.run_command("upgrade");
    let node = Proxy::start(&devnet, Behavior::Honest);
    for option in ["--unused-through 0", &format_creation_time(), ""] {
        workspace.run_command(&format!(
            "transfer --from 1 --to 2 --amount 5 --reference {UUID} --node {} {option}",
            node.url
        ));
        workspace.assert_received(2, 5);
    }
    assert_eq!(node.count_requests(SUBMISSION_PATH), 0);
}

#[test]
fn copy_of_a_batch_of_rule_version_1_is_refused_after_the_upgrade() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(None);
    // An earlier release gave each row a random reference.
    settle_transaction(&devnet, &sign_version_1(&devnet, Reference(rand::random()), 10, 1000));
    workspace.run_command("upgrade");
    workspace.assert_failure(&move_to_new_machine(&workspace, ROWS, 30), 3, "paid under rule version 1");
    workspace.run_command(&move_to_new_machine(&workspace, "from,to,amount\n1,2,11\n", 11));
    workspace.assert_received(2, 21);
}

#[test]
fn unresolved_rows_of_a_version_1_journal_are_paid_once_after_the_upgrade() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(None);
    let [settled, expired] = [(10, 1000), (20, 1)]
        .map(|(amount, expiry_height)| sign_version_1(&devnet, Reference(rand::random()), amount, expiry_height));
    settle_transaction(&devnet, &settled);
    let rows = [settled, expired].map(|transaction| {
        let bytes: [u8; 176] = zerocopy::transmute!(transaction);
        (1u32, 2u32, transaction.body.amount.get(), "", bytes, None::<u64>)
    });
    let entry = encode(&(0u8, &rows[..]));
    let (chain_id, length) = (devnet.get_genesis().compute_chain_id(), 68 + entry.len() as u64);
    let prefix = encode(&(*b"QLEDGERP", 1u32, chain_id, length, !length, entry.len() as u32, crc32fast::hash(&entry)));
    fs::write(workspace.get_path("journal"), [prefix, entry].concat()).unwrap();
    workspace.write_file("batch.csv", "from,to,amount\n1,2,10\n1,2,20\n");
    let command = "pay batch.csv --batch-id b --total 30 --journal journal";
    workspace.assert_failure(command, 3, "qledger upgrade");
    workspace.run_command("upgrade");
    assert!(workspace.run_command(command).contains("2 settled;"));
    workspace.assert_received(2, 30);
}

/// Pays `ROWS` from `batch.csv`, and returns the command that pays a correction of the rejected row.
fn pay_and_correct_rejected_row(workspace: &Workspace) -> &'static str {
    workspace.write_file("batch.csv", ROWS);
    workspace.assert_failure("pay batch.csv --batch-id january --total 30", 1, "1 settled, 1 rejected;");
    workspace.write_file("batch.csv", &ROWS.replace(",20", ",19"));
    "pay batch.csv --batch-id january --total 29"
}

#[test]
fn stale_journal_does_not_pay_a_correction_of_a_row_that_another_copy_retried() {
    let (workspace, devnet) = start_short_window();
    let correction = pay_and_correct_rejected_row(&workspace);
    let retry = format!("{} --retry-rejected", move_to_new_machine(&workspace, ROWS, 30));
    workspace.assert_failure(&retry, 1, "1 settled, 1 rejected;");
    open_account_100(&workspace);
    workspace.run_command(&retry);
    workspace.wait_for_blocks(WINDOW_BLOCKS);

    let (lying_node, dead_node, with_dead_node) = start_faulty_nodes(&devnet, Behavior::DenyReceipts);
    let honest_node = Proxy::start(&devnet, Behavior::Honest);
    for (nodes, message) in [
        (String::new(), "from 1, to 100, amount 20"),
        (format!("--node {} --node {}", lying_node.url, honest_node.url), "from 1, to 100, amount 20"),
        (format!("{with_dead_node} --timeout 3"), &dead_node.url),
    ] {
        fs::copy(workspace.get_path("batch.csv.pay-journal"), workspace.get_path("stale")).unwrap();
        workspace.assert_failure(&format!("{correction} --journal stale {nodes}"), 3, message);
    }
    assert_eq!(lying_node.count_requests(SUBMISSION_PATH), 0);
    workspace.assert_received(100, 20);
}

#[test]
fn corrected_row_is_neither_retried_nor_corrected_by_another_copy() {
    let (workspace, _devnet) = start_short_window();
    let correction = pay_and_correct_rejected_row(&workspace);
    open_account_100(&workspace);
    workspace.run_command(correction);
    let copy = move_to_new_machine(&workspace, ROWS, 30);
    workspace.assert_failure(&format!("{copy} --retry-rejected"), 3, "replaced by a corrected file");
    workspace.write_file("copy/renamed.csv", &ROWS.replace(",20", ",18"));
    workspace.assert_failure(&copy.replace("30", "28"), 3, "has added or corrected rows");
    workspace.assert_received(100, 19);
}

#[test]
fn copy_of_a_batch_pays_nothing_through_a_lying_node() {
    let (workspace, devnet) = start_short_window();
    let command = format!("{} --retry-rejected", move_to_new_machine(&workspace, ROWS, 30));
    workspace.assert_failure(&command, 1, "1 settled, 1 rejected;");
    open_account_100(&workspace);
    workspace.run_command(&command);
    workspace.wait_for_blocks(WINDOW_BLOCKS);

    let (lying_node, _dead_node, nodes) = start_faulty_nodes(&devnet, Behavior::DenyReceipts);
    workspace.run_command(&format!("{} {nodes}", move_to_new_machine(&workspace, ROWS, 30)));
    workspace.assert_received(2, 10);
    workspace.assert_received(100, 20);
    let changed = move_to_new_machine(&workspace, "from,to,amount\n1,2,11\n", 11);
    workspace.assert_failure(&format!("{changed} {nodes}"), 3, "already used");
    assert_eq!(lying_node.count_requests(SUBMISSION_PATH), 0);
}

#[test]
fn marker_of_the_older_form_still_binds_its_batch_id() {
    let (workspace, devnet) = start_short_window();
    let hash = Hash::from_value(HashTag::BatchContent, &(vec![(1u32, 2u32, 10u64, 0u32)], false));
    let action = Action::Transfer { to: 1, amount: u64::from_le_bytes(*hash.0.first_chunk().unwrap()) };
    let marker = Payment::new(1, Hash::from_value(HashTag::BatchReference, &"january").into(), action);
    let outcome =
        Runtime::new().unwrap().block_on(build_client(&devnet).send_payment(&marker, Arc::new(TestKey::new(1))));
    assert!(matches!(outcome, TransactionOutcome::Executed(_)), "{outcome:?}");
    workspace.assert_failure(&move_to_new_machine(&workspace, "from,to,amount\n1,2,11\n", 11), 3, "already used");
    workspace.run_command(&move_to_new_machine(&workspace, "from,to,amount\n1,2,10\n", 10));
    workspace.assert_received(2, 10);
}

#[test]
fn batch_without_its_journal_is_refused_for_another_sender() {
    let (workspace, _devnet) = start_short_window();
    workspace.write_file("batch.csv", "to,amount\n2,10\n");
    workspace.run_command("pay batch.csv --batch-id b --total 10 --from 1");
    fs::remove_file(workspace.get_path("batch.csv.pay-journal")).unwrap();
    workspace.assert_failure("pay batch.csv --batch-id b --total 10 --from 3", 3, "from the accounts [1]");
    workspace.run_command("pay batch.csv --batch-id b --total 10 --from 1");
    workspace.assert_received(2, 10);
}

#[test]
fn old_bound_settles_after_the_block_interval_is_lowered() {
    let (workspace, _devnet) = start_short_window();
    // The window shrinks to 20 blocks, and then grows to 100 without regaining its removed buckets.
    workspace.run_command("membership propose parameters --block-interval-ms 500");
    workspace.wait_for_blocks(20);
    workspace.run_command("membership propose parameters --block-interval-ms 100");
    workspace.run_command(&format!("transfer --from 1 --to 2 --amount 5 --reference {UUID} --unused-through 0"));
    workspace.assert_received(2, 5);
}

#[test]
fn batch_settles_behind_a_proxy_with_a_body_limit() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let node = Proxy::start(&devnet, Behavior::LimitBodyBytes(128 << 10));
    workspace.write_file("batch.csv", &format!("from,to,amount\n{}", "1,2,1\n".repeat(5000)));
    workspace.run_command(&format!("pay batch.csv --batch-id b --total 5000 --node {}", node.url));
    workspace.assert_received(2, 5000);
}

#[test]
fn prepared_group_keeps_its_time_to_settle_after_the_block_interval_is_lowered() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet_with_rules(Some(Rules { max_lifetime_ms: 40_000, ..Rules::default() }));
    open_account_100(&workspace);
    workspace.run_command("membership propose parameters --block-interval-ms 1000");
    workspace.write_file("legs.csv", "from,to,amount\n100,2,7\n100,3,7\n");
    workspace.run_command(&format!("group prepare legs.csv --reference {UUID} --total 14 --output group.json"));
    workspace.run_command(&format!("group sign group.json --legs legs.csv --reference {UUID} --key new.key"));
    workspace.run_command("membership propose parameters --block-interval-ms 100");
    workspace.wait_for_blocks(50);
    let first = workspace.run_for_json("group submit group.json");

    let document: serde_json::Value = serde_json::from_str(&workspace.read_file("group.json")).unwrap();
    workspace.write_file("version-1.json", &serde_json::json!({"version": 1, "legs": document["legs"]}).to_string());
    assert_eq!(workspace.run_for_json("group submit version-1.json"), first);
    workspace.assert_received(2, 7);
}

#[test]
fn bulk_with_a_reference_that_the_entry_node_refuses_pays_its_other_rows() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let first =
        workspace.run_for_json(&format!("transfer --from 1 --to 2 --amount 5 --reference {}", Reference([1; 16])));
    // This bound is wrong for the first row, so only the entry node finds its result.
    let unused_through = first["height"].as_u64().unwrap();
    let build_payment = |byte| Payment {
        unused_through: Some(unused_through),
        ..Payment::new(1, Reference([byte; 16]), Action::Transfer { to: 2, amount: 5 })
    };
    let (client, payments) = (build_client(&devnet), [1, 2, 3].map(build_payment));
    let outcomes =
        Runtime::new().unwrap().block_on(client.send_payments(&payments, &|from| Arc::new(TestKey::new(from))));
    assert!(outcomes.iter().all(TransactionOutcome::is_settled), "{outcomes:?}");
    workspace.assert_received(2, 15);
}
