//! Several machines run copies and versions of one batch. None pays a row twice, or misstates its status.

use std::fs;
use std::process::{Child, Stdio};

use crate::fixture::{Workspace, wait_until};
use crate::proxy::{Behavior, Proxy};

/// Exceeds the balance of account 1 until [`fund_sender`].
const LARGE_AMOUNT: u64 = 1_500_000_000;
const LARGE_ROW: &str = "1,7,1500000000,salary";

/// A directory with its own payment file, journal and client state.
struct Machine<'a> {
    workspace: &'a Workspace,
    name: &'static str,
}

fn create_machines(workspace: &Workspace) -> [Machine<'_>; 3] {
    ["a", "b", "c"].map(|name| {
        fs::create_dir(workspace.get_path(name)).unwrap();
        Machine { workspace, name }
    })
}

impl Machine<'_> {
    /// `rows` are separated by spaces.
    fn start_pay(&self, rows: &str, options: &str) -> Child {
        let Self { workspace, name } = self;
        let content = format!("from,to,amount,reference\n{}\n", rows.replace(' ', "\n"));
        workspace.write_file(&format!("{name}/rows.csv"), &content);
        let total: u64 = rows.split(' ').map(|row| row.split(',').nth(2).unwrap().parse::<u64>().unwrap()).sum();
        let batch_option = if options.contains("--batch-id") { "" } else { "--batch-id january" };
        let mut command =
            workspace.build_command(&format!("pay {name}/rows.csv --total {total} {batch_option} {options}"));
        command.env("XDG_STATE_HOME", workspace.get_path(name));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    #[track_caller]
    fn assert_pay(&self, rows: &str, options: &str, expected_code: i32, expected_text: &str) {
        assert_exit(self.start_pay(rows, options), expected_code, expected_text);
    }

    /// Returns `LABEL=STATUS` for each row of the result file.
    fn read_statuses(&self) -> Vec<String> {
        let content = self.workspace.read_file(&format!("{}/rows.csv.result.csv", self.name));
        content.lines().skip(1).map(|line| Vec::from_iter(line.split(','))[4..6].join("=")).collect()
    }

    fn remove_journal(&self) {
        fs::remove_file(self.workspace.get_path(&format!("{}/rows.csv.pay-journal", self.name))).unwrap();
    }
}

#[track_caller]
fn assert_exit(process: Child, expected_code: i32, expected_text: &str) {
    let output = process.wait_with_output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.code() == Some(expected_code) && text.contains(expected_text), "{}: {text}", output.status);
}

fn fund_sender(workspace: &Workspace) {
    workspace.run_command("transfer --from 2 --to 1 --amount 600000000");
}

#[test]
fn test_bug_107_stale_journal_refuses_the_edit_of_an_added_row() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, c]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay("1,7,10,", "", 0, "1 settled;");
    b.assert_pay("1,7,10,", "", 0, "1 settled;");
    a.assert_pay("1,7,10, 2,9,700,", "", 0, "2 settled;");
    for edited_row in ["2,9,750,", "3,9,700,"] {
        b.assert_pay(&format!("1,7,10, {edited_row}"), "", 3, "another copy of the file has added");
    }
    b.assert_pay("1,7,10, 2,9,700, 1,500,5,", "", 1, "2 settled, 1 rejected;");
    a.assert_pay("1,7,10, 2,9,700, 1,8,5,", "", 3, "another copy of the file has added");
    b.assert_pay("1,7,10, 2,9,700, 1,501,5,", "", 1, "2 settled, 1 rejected;");
    // A new journal needs only the first version and the latest one.
    c.assert_pay("1,7,10,", "", 0, "1 settled;");
    c.assert_pay("1,7,10, 2,9,700, 1,501,5,", "", 1, "2 settled, 1 rejected;");
    c.assert_pay("1,7,10, 2,9,700, 1,8,5,", "", 0, "3 settled;");
    workspace.assert_received(9, 700);
    workspace.assert_received(8, 5);
}

#[test]
fn test_bug_107_one_of_two_concurrent_versions_is_paid() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay("1,7,10,", "", 0, "1 settled;");
    b.assert_pay("1,7,10,", "", 0, "1 settled;");
    let processes = [a.start_pay("1,7,10, 2,9,700,", ""), b.start_pay("1,7,10, 3,9,700,", "")];
    let mut codes = processes.map(|process| process.wait_with_output().unwrap().status.code());
    codes.sort_unstable();
    assert_eq!(codes, [Some(0), Some(3)]);
    workspace.assert_received(9, 700);
}

#[test]
fn test_bug_108_every_sender_has_a_marker() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    let rows = Vec::from_iter((11..=27).map(|from| format!("{from},7,700,"))).join(" ");
    a.assert_pay(&rows, "", 0, "17 settled;");
    b.assert_pay("27,7,750,", "", 3, "already used");
    a.assert_pay(&format!("{rows} 3,7,700,"), "", 0, "18 settled;");
    b.assert_pay("3,7,750,", "", 3, "already used");
    workspace.assert_received(7, 18 * 700);
}

#[test]
fn test_bug_109_every_version_is_refused_for_another_sender() {
    let workspace = Workspace::create();
    let (_devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    let versions = [("1,7,20, 1,500,5,", 1), ("1,7,20,", 0), ("1,7,20, 1,9,700,", 0)];
    for (rows, expected_code) in versions {
        a.assert_pay(rows, "", expected_code, "settled");
    }
    a.remove_journal();
    for (rows, _) in versions {
        a.assert_pay(&rows.replace("1,", "2,"), "", 3, "from the accounts [1]");
    }
    workspace.assert_received(7, 20);
}

#[test]
fn test_bug_201_local_error_of_pay_is_an_unknown_outcome() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay("1,7,10,", "", 0, "1 settled;");
    workspace.assert_failure("pay missing.csv --batch-id january --total 10", 3, "missing.csv");
    for option in ["--key missing.key", "--journal missing/journal", "--devnet missing --genesis missing"] {
        b.assert_pay("1,7,10,", option, 3, "missing");
    }
}

#[test]
fn test_bug_205_signal_leaves_no_false_status_in_the_result_file() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    fund_sender(&workspace);
    let signal_run = |options: &str, signal: &str| {
        let node = Proxy::start(&devnet, Behavior::HoldNumber(LARGE_AMOUNT));
        let process = a.start_pay(LARGE_ROW, &format!("{options} --node {}", node.url));
        wait_until(|| node.has_held_request());
        let command = format!("kill -{signal} {}", process.id());
        assert!(std::process::Command::new("sh").args(["-c", &command]).status().unwrap().success());
        let code = process.wait_with_output().unwrap().status.code();
        assert_eq!(a.read_statuses(), ["salary=unknown"]);
        code
    };
    assert_eq!(["KILL", "INT", "TERM"].map(|signal| signal_run("--retry-rejected", signal)), [None, Some(3), Some(3)]);
    a.assert_pay(LARGE_ROW, "", 0, "1 settled;");
    signal_run("--batch-id february", "KILL");
}

#[test]
fn test_bug_206_cancel_stops_the_pending_retry_of_another_copy() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    fund_sender(&workspace);
    // The first retry follows a rejection, and the second one a cancel.
    for _ in 0..2 {
        let node = Proxy::start(&devnet, Behavior::HoldNumber(LARGE_AMOUNT));
        let retry = a.start_pay(LARGE_ROW, &format!("--retry-rejected --node {}", node.url));
        wait_until(|| node.has_held_request());
        b.assert_pay(LARGE_ROW, "--cancel", 1, "1 rejected;");
        node.release_requests();
        assert_exit(retry, 1, "1 rejected;");
    }
    workspace.assert_received(7, 0);
}

#[test]
fn test_bug_207_rejection_needs_a_linearizable_read() {
    let workspace = Workspace::create();
    let (mut devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    let node_option = format!("--node {}", devnet.get_layout().get_api_url(3).unwrap());
    a.assert_pay(LARGE_ROW, &node_option, 1, "1 rejected;");
    // Node 3 cannot distinguish this from a partition, behind which another copy pays the row.
    devnet.kill_nodes(&[0, 1, 2]).unwrap();
    for machine in [a, b] {
        machine.assert_pay(LARGE_ROW, &format!("{node_option} --timeout 4"), 3, "1 unknown;");
        assert_eq!(machine.read_statuses(), ["salary=unknown"]);
    }
}

#[test]
fn test_bug_208_retried_row_is_settled_beside_an_unknown_row() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    let node = Proxy::start(&devnet, Behavior::HoldNumber(LARGE_AMOUNT));
    let rows = format!("{LARGE_ROW} 3,8,100,rent 4,8,100,fee");
    let mut process = a.start_pay(&rows, &format!("--node {}", node.url));
    wait_until(|| node.has_held_request());
    process.kill().unwrap();
    process.wait().unwrap();
    b.assert_pay(&rows, "", 1, "2 settled, 1 rejected;");
    fund_sender(&workspace);
    b.assert_pay(&rows, "--retry-rejected", 0, "3 settled;");
    // Only the highest sender's test key is checked in advance, so nodes refuse the added row of account 3.
    workspace.run_command("key generate new.key");
    workspace.run_command("account rotate-key 3 --new-key new.key");
    a.assert_pay(&format!("{rows} 3,9,5,added"), "--timeout 5", 3, "1 unknown;");
    assert_eq!(a.read_statuses(), ["salary=settled", "rent=settled", "fee=settled", "added=unknown"]);
}

#[test]
fn test_bug_210_copy_accepts_a_batch_that_is_paid_during_its_lookups() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    let row = ("january", 1u32, 7u32, 10u64, 0u32, 0u32);
    let reference = qledger_types::Hash::from_value(qledger_types::HashTag::RowReference, &row).to_string();
    let node =
        Proxy::start(&devnet, Behavior::HoldNumber(u64::from_le_bytes(*reference.as_bytes().first_chunk().unwrap())));
    let process = b.start_pay("1,7,10,", &format!("--node {}", node.url));
    wait_until(|| node.has_held_request());
    a.assert_pay("1,7,10,", &format!("--node {}", devnet.get_layout().get_api_url(0).unwrap()), 0, "1 settled;");
    node.release_requests();
    assert_exit(process, 0, "1 settled;");
    workspace.assert_received(7, 10);
}
