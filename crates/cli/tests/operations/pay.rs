//! Reading payment files and old journals. `testing/system/payments` covers the runs of a batch.

use crate::fixture::{Workspace, format_batch_options};

/// The row `7,{amount},{suffix}` is refused, and is read as `amount` once `suffix` is quoted.
fn assert_refused_unless_quoted(amount: u64, suffix: &str, expected_error: &str, expected_total: &str) {
    let workspace = Workspace::create();
    workspace.write_file("batch.csv", &format!("id,to,amount,reference\na,8,5,rent\nb,7,{amount},{suffix}\n"));
    workspace.assert_failure("pay batch.csv --from 1 --dry-run", 1, expected_error);
    workspace.write_file("batch.csv", &format!("id,to,amount,reference\na,8,5,rent\nb,7,{amount},\"{suffix}\"\n"));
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
        ("id,to,amount\na,8,\"20", "line 2: malformed quoting in field 3: the quote is not closed"),
        ("id,to,amount\na,7,\"12\"50\n", "line 2: malformed quoting in field 3: text follows the closing quote"),
        ("id,to,amount,reference\na,1,234,5000\n", "line 2: reference 5000 is ambiguous"),
        ("id,to,amount,reference\na,7,12,50 sek\n", "line 2: reference 50 sek is ambiguous"),
        ("id,amount,to\na,980000,1", "line 2: the file ends in to 1 without a line break"),
        ("to,amount\n7,1\n", "it has no id column"),
        ("id,to,amount\n,7,1\n", "line 2: the id is invalid"),
        ("id,to,amount\na\u{2013}1,7,1\n", "not printable ASCII"),
        ("id,to,amount\ninv-1,7,1\nINV-1,8,1\n", "line 3: id \"INV-1\" is also on line 2"),
        ("id,to,amount,transaction_id\na,7,1,\n", "already sent"),
    ] {
        workspace.write_file("batch.csv", content);
        workspace.assert_failure("pay batch.csv --from 9 --dry-run", 1, expected);
    }
}

#[test]
fn truncated_file_pays_nothing() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    let command = &format!("pay batch.csv --from 9 --total 980020 {}", format_batch_options());
    workspace.write_file("batch.csv", "id,to,amount\na,8,20\nb,11,98");
    workspace.assert_failure("pay batch.csv --from 9", 2, "--total");
    workspace.assert_failure(command, 3, "sum to 118, but --total is 980020. The file may be truncated");
    for content in ["id,to,amount\na,8,20\nb,11,980000", "id,amount,to\na,20,8\nb,980000,11"] {
        for length in 0..content.len() {
            workspace.write_file("batch.csv", &content[..length]);
            workspace.assert_failure(command, 3, "nothing was sent");
        }
    }
    assert!(!workspace.get_path("batch.csv.result.csv").exists());
    workspace.write_file("batch.csv", "id,to,amount\na,8,20\nb,11,980000");
    workspace.run_command(command);
    workspace.assert_received(11, 980_000);
}

#[test]
fn journal_of_each_earlier_release_gives_the_results_that_it_reported() {
    for version in [1, 3] {
        let path = format!("{}/tests/fixtures/pay-version-{version}/batch.csv", env!("CARGO_MANIFEST_DIR"));
        let report = Workspace::create().run_command(&format!("pay {path}.pay-journal --print-journal"));
        for line in std::fs::read_to_string(format!("{path}.result.csv")).unwrap().lines().skip(1) {
            // Without the line number and the label.
            let fields: Vec<_> = line.split(',').collect();
            let expected = [&fields[1..4], &fields[5..]].concat().join(",");
            assert!(report.lines().any(|actual| actual.starts_with(&expected)), "{expected} is not in {report}");
        }
    }
}
