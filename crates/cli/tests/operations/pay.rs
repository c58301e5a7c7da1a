use std::process::Stdio;

use crate::fixture::{Workspace, wait_until};

/// More than two chunks.
const ROW_COUNT: u64 = 17_000;

#[test]
fn killed_runs_and_a_resaved_file_pay_each_row_once() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    // Every row has 1,700 equal ones.
    let amounts = (0..ROW_COUNT).map(|index| 1 + index % 10);
    let rows: String = amounts.clone().map(|amount| format!("1,2,{amount}\n")).collect();
    workspace.write_file("batch.csv", &format!("from,to,amount\n{rows}"));

    let get_journal_length = || workspace.get_path("batch.csv.pay-journal").metadata().map_or(0, |file| file.len());
    let get_entry_count = || workspace.run_for_json("balance 2")["entry_count"].as_u64().unwrap();
    let crash_points: [&dyn Fn() -> bool; 3] =
        [&|| get_journal_length() > 0, &|| get_journal_length() > 1000, &|| get_entry_count() > 0];
    for is_reached in crash_points {
        let mut process =
            workspace.build_command("pay batch.csv --batch-id b --total 93500").stdout(Stdio::null()).spawn().unwrap();
        wait_until(is_reached);
        process.kill().unwrap();
        process.wait().unwrap();
    }

    let rows: String = amounts.clone().rev().map(|amount| format!("\"{amount}\";2;1\r\n")).collect();
    workspace.write_file("batch.csv", &format!("\u{feff}Amount;To;From\r\n{rows};;\r\n77;3;1\r\n"));
    for _ in 0..2 {
        assert!(workspace.run_command("pay batch.csv --batch-id b --total 93577").contains("17001 settled;"));
        workspace.assert_received(2, amounts.clone().sum());
        workspace.assert_received(3, 77);
    }
    assert_eq!(workspace.run_command("statement 2").lines().count() as u64, 1 + ROW_COUNT);
}

#[test]
fn unknown_outcomes_block_edits_and_settle_once_after_a_halt() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let original = "from,to,amount,reference\n1,2,10,=A1\n1,500,20,\n";
    workspace.write_file("batch.csv", original);
    devnet.kill_nodes(&[2, 3]).unwrap();
    let read_height = || workspace.run_for_json("balance 2")["height"].as_u64().unwrap();
    // Votes that were sent before the kill can still finalize one block.
    workspace.assert_failure("transfer --from 8 --to 9 --amount 1 --timeout 1", 3, "outcome unknown");
    let options = format!("--batch-id b --total 30 --timeout 2 --created-at {}", jiff::Timestamp::now());
    workspace.assert_failure(&format!("pay batch.csv {options}"), 3, "2 unknown;");
    let halted_height = read_height();

    workspace.write_file("batch.csv", &original.replace(",10,", ",11,"));
    workspace.assert_failure("pay batch.csv --batch-id b --total 31", 3, "The first is: from 1, to 2, amount 10");
    workspace.write_file("copy.csv", original);
    workspace.assert_failure(&format!("pay copy.csv {options}"), 3, "2 unknown;");
    workspace.assert_failure("pay batch.csv.result.csv --batch-id b --total 30", 3, "already sent");

    devnet.start_all().unwrap();
    wait_until(|| read_height() > halted_height);
    workspace.write_file("batch.csv", original);
    workspace.assert_failure("pay batch.csv --batch-id b --total 30", 1, "1 settled, 1 rejected;");
    let results = workspace.read_file("batch.csv.result.csv");
    assert!(results.contains("2,1,2,10,'=A1,settled,") && results.contains("rejected,unknown_recipient"), "{results}");
    workspace.write_file("batch.csv", &original.replace("500", "3"));
    workspace.run_command("pay batch.csv --batch-id b --total 30");

    let expected = "already used for other rows";
    workspace.write_file("batch.csv.pay-journal", "");
    workspace.assert_failure("pay batch.csv --batch-id b --total 30", 3, expected);
    std::fs::remove_file(workspace.get_path("batch.csv.pay-journal")).unwrap();
    workspace.assert_failure("pay batch.csv --batch-id b --total 30", 3, expected);
    workspace.assert_received(2, 10);
    workspace.assert_received(3, 20);
}

/// The row `7,{amount},{suffix}` is refused, and is read as `amount` once `suffix` is quoted.
fn assert_refused_unless_quoted(amount: u64, suffix: &str, expected_error: &str, expected_total: &str) {
    let workspace = Workspace::create();
    workspace.write_file("batch.csv", &format!("to,amount,reference\n8,5,rent\n7,{amount},{suffix}\n"));
    workspace.assert_failure("pay batch.csv --from 1 --dry-run", 1, expected_error);
    workspace.write_file("batch.csv", &format!("to,amount,reference\n8,5,rent\n7,{amount},\"{suffix}\"\n"));
    assert!(workspace.run_command("pay batch.csv --from 1 --dry-run").contains(expected_total));
}

#[test]
fn amount_that_may_continue_in_the_next_field_is_refused() {
    assert_refused_unless_quoted(1, "000", "line 3: reference 000 is ambiguous", "total amount 6,");
}

#[test]
fn decimals_with_a_currency_are_refused_unless_quoted() {
    assert_refused_unless_quoted(12, "50 EUR", "line 3: reference 50 EUR is ambiguous", "total amount 17,");
}

#[test]
fn malformed_and_ambiguous_rows_are_refused() {
    let workspace = Workspace::create();
    for (content, expected) in [
        ("to,amount\n8,\"20", "line 2: malformed quoting in field 2: the quote is not closed"),
        ("to,amount\n7,\"12\"50\n", "line 2: malformed quoting in field 2: text follows the closing quote"),
        ("to,amount,reference\n1,234,5000\n", "line 2: reference 5000 is ambiguous"),
        ("to,amount,reference\n7,12,50 sek\n", "line 2: reference 50 sek is ambiguous"),
        ("amount,to\n980000,1", "line 2: the file ends in to 1 without a line break"),
    ] {
        workspace.write_file("batch.csv", content);
        workspace.assert_failure("pay batch.csv --from 9 --dry-run", 1, expected);
    }
}

#[test]
fn truncated_file_pays_nothing() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    let command = "pay batch.csv --from 9 --batch-id b --total 980020";
    workspace.write_file("batch.csv", "to,amount\n8,20\n11,98");
    workspace.assert_failure("pay batch.csv --from 9", 2, "--total");
    workspace.assert_failure(command, 3, "sum to 118, but --total is 980020. The file may be truncated");
    for content in ["to,amount\n8,20\n11,980000", "amount,to\n20,8\n980000,11"] {
        for length in 0..content.len() {
            workspace.write_file("batch.csv", &content[..length]);
            workspace.assert_failure(command, 3, "nothing was sent");
        }
    }
    assert!(!workspace.get_path("batch.csv.pay-journal").exists());
    workspace.write_file("batch.csv", "to,amount\n8,20\n11,980000");
    workspace.run_command(command);
    workspace.assert_received(11, 980_000);
}
