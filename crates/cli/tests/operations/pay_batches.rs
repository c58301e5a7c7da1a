//! A batch id is paid once, wherever its file is.

use std::fs;

use qledger_types::Rules;

use crate::fixture::{Workspace, wait_until};

const ROWS: &str = "reference,from,to,amount\n0004711,1,2,10\n0004712,1,2,10\nrent,3,100,20\n";

/// Writes `content` where no journal or client state describes it, and returns the command that pays it.
pub fn move_to_new_machine(workspace: &Workspace, content: &str, total: u64) -> String {
    for directory in ["state", "copy"] {
        let _ = fs::remove_dir_all(workspace.get_path(directory));
    }
    fs::create_dir(workspace.get_path("copy")).unwrap();
    workspace.write_file("copy/renamed.csv", content);
    format!("pay copy/renamed.csv --batch-id january --total {total}")
}

#[test]
fn copy_pays_nothing_twice_and_a_changed_file_is_refused() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet_with_rules(Some(Rules { max_lifetime_ms: 10_000, ..Rules::default() }));
    let original = "pay batch.csv --batch-id january --total 40";
    workspace.write_file("batch.csv", ROWS);
    workspace.assert_failure("pay batch.csv --total 40", 2, "--batch-id");
    workspace.assert_failure(&format!("{original} --key missing.key"), 3, "missing.key");
    workspace.assert_failure(&move_to_new_machine(&workspace, ROWS, 40), 1, "2 settled, 1 rejected;");
    workspace.assert_failure(&move_to_new_machine(&workspace, ROWS, 40), 1, "2 settled, 1 rejected;");
    workspace.run_command("key generate new.key");
    workspace.run_command("account open --from 0 --amount 1000000000 --new-key new.key");
    move_to_new_machine(&workspace, "", 0);
    assert!(workspace.run_command(&format!("{original} --retry-rejected")).contains("3 settled;"));

    // The payment window no longer holds the references.
    workspace.wait_for_blocks(100);
    let resaved = "From;To;Amount;Reference\r\n3;100;20;Rent\r\n1;2;10;4712\r\n1;2;10;4711\r\n";
    for option in ["", "--retry-rejected"] {
        let output = workspace.run_command(&format!("{} {option}", move_to_new_machine(&workspace, resaved, 40)));
        assert!(
            output.contains("3 of them were signed in an earlier run") && output.contains("3 settled;"),
            "{output}"
        );
    }
    workspace.assert_failure(&move_to_new_machine(&workspace, &ROWS.replace(",10\n", ",11\n"), 42), 3, "already used");
    workspace.assert_received(2, 20);
    workspace.assert_received(100, 20);
    assert_eq!(workspace.run_for_json("balance 1")["entry_count"], 5, "two rows, their label markers, and the marker");
}

#[test]
fn next_batch_under_the_same_name_is_paid() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    for (batch_id, expected_amount) in [("january", 20), ("february", 40), ("january", 40), ("february", 40)] {
        workspace.write_file("batch.csv", ROWS);
        workspace.assert_failure(&format!("pay batch.csv --batch-id {batch_id} --total 40"), 1, "2 settled,");
        workspace.assert_received(2, expected_amount);
    }
}

#[test]
fn cancelled_batch_is_paid_by_no_copy() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    workspace.assert_failure(&format!("{} --cancel", move_to_new_machine(&workspace, ROWS, 40)), 1, "3 rejected;");
    workspace.assert_failure(&move_to_new_machine(&workspace, ROWS, 40), 1, "3 rejected;");
    assert_eq!(workspace.read_file("copy/renamed.csv.result.csv").matches("rejected,cancelled").count(), 3);
    workspace.assert_received(2, 0);
}

/// Release 63c837c wrote the fixture, with two settled rows and a rejected one.
#[test]
fn journal_of_version_1_is_honoured_and_not_taken_for_the_next_batch() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    let (content, results) = (
        include_str!("../fixtures/pay-version-1/batch.csv"),
        include_str!("../fixtures/pay-version-1/batch.csv.result.csv"),
    );
    let command = "pay batch.csv --batch-id january --total 40";
    workspace.write_file("batch.csv", content);
    workspace.write_file("batch.csv.result.csv", results);
    workspace.assert_failure(command, 3, "Restore the journal");

    let (mut journal, path) = (
        include_bytes!("../fixtures/pay-version-1/batch.csv.pay-journal").to_vec(),
        workspace.get_path("batch.csv.pay-journal"),
    );
    // Each devnet has its own chain id, which follows the header's magic and version.
    journal[12..44].copy_from_slice(&devnet.get_layout().load_genesis().unwrap().compute_chain_id().0);
    fs::write(&path, &journal).unwrap();
    fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    workspace.assert_failure(command, 3, "the payment file was written after it");

    fs::write(&path, &journal).unwrap();
    workspace.assert_failure(command, 1, "2 settled, 1 rejected;");
    workspace.assert_failure(&move_to_new_machine(&workspace, content, 40), 3, "already used");
    workspace.write_file("batch.csv", &content.replace("500", "3").replace("0004711", "4711"));
    assert!(workspace.run_command(command).contains("3 settled;"));
    workspace.assert_received(2, 0);
    workspace.assert_received(3, 20);
    workspace.run_command(&command.replace("january", "february"));
    workspace.assert_received(2, 20);
}

#[test]
fn batch_with_unused_through_is_paid_once_through_a_pruned_node() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet_with_rules(Some(Rules::default()));
    let layout = devnet.get_layout().clone();
    layout
        .edit_config(3, |config| (config.storage.retain_heights, config.storage.checkpoint_interval) = (Some(1), 2))
        .unwrap();
    devnet.restart_node(3).unwrap();
    let node_option = format!("--node {}", layout.get_api_url(3).unwrap());
    let lookup = format!("payment --from 1 --reference {} {node_option}", "0".repeat(32));
    wait_until(|| {
        String::from_utf8_lossy(&workspace.build_command(&lookup).output().unwrap().stderr).contains("archive node")
    });
    let height = &workspace.run_for_json("balance 1")["height"];
    for _ in 0..2 {
        let command = format!("{} {node_option} --unused-through {height}", move_to_new_machine(&workspace, ROWS, 40));
        workspace.assert_failure(&command, 1, "2 settled, 1 rejected;");
    }
    workspace.assert_received(2, 20);
}
