//! Several machines run copies and versions of one batch. None pays a row twice, or misstates its status.

use std::fs;
use std::process::{Child, Stdio};
use std::sync::Arc;

use qledger_client::{MARKER_FLAG, Payment};
use qledger_devnet::Devnet;
use qledger_load::keys::TestKey;
use qledger_schema::ReceiptView;
use qledger_types::{Action, Hash, HashTag, Reference, TransactionKind, encode};

use crate::fixture::{Workspace, wait_until};
use crate::proxy::{Behavior, Proxy};
use crate::references::build_client;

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

fn derive_row_reference(to: u32, amount: u64, generation: u32) -> Reference {
    Hash::from_value(HashTag::RowReference, &("january", 1u32, to, amount, 0u32, generation)).into()
}

/// Sends `payment` as `pay` of an earlier release did.
fn send_payment(devnet: &Devnet, payment: Payment) -> ReceiptView {
    let (client, key) = (build_client(devnet), Arc::new(TestKey::new(payment.id.from)));
    let outcome = tokio::runtime::Runtime::new().unwrap().block_on(client.send_payment(&payment, key));
    outcome.get_receipt().unwrap_or_else(|| panic!("{outcome:?}")).clone()
}

fn send_transfer(devnet: &Devnet, reference: Reference, to: u32, amount: u64) {
    send_payment(devnet, Payment::new(1, reference, Action::Transfer { to, amount }));
}

fn send_marker(devnet: &Devnet, reference: Reference, digest: u64) {
    send_payment(devnet, Payment { deadline_ms: MARKER_FLAG | digest, ..Payment::new(1, reference, Action::Cancel) });
}

fn derive_marker_reference() -> Reference {
    Hash::from_value(HashTag::BatchReference, &"january").into()
}

/// `row_ids` must be sorted.
fn compute_file_digest(row_ids: &[(u32, u32, u64, u32)]) -> u64 {
    u64::from_le_bytes(*Hash::from_value(HashTag::BatchContent, &(row_ids, false)).0.first_chunk().unwrap())
}

/// Sends the marker of d329190 for `row_count` equal rows to account 7.
fn send_transfer_marker(devnet: &Devnet, amount: u64, row_count: u32) {
    let row_ids = Vec::from_iter((0..row_count).map(|occurrence| (1, 7, amount, occurrence)));
    send_transfer(devnet, derive_marker_reference(), 1, compute_file_digest(&row_ids));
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
    let reference = derive_row_reference(7, 10, 0).to_string();
    let node =
        Proxy::start(&devnet, Behavior::HoldNumber(u64::from_le_bytes(*reference.as_bytes().first_chunk().unwrap())));
    let process = b.start_pay("1,7,10,", &format!("--node {}", node.url));
    wait_until(|| node.has_held_request());
    a.assert_pay("1,7,10,", &format!("--node {}", devnet.get_layout().get_api_url(0).unwrap()), 0, "1 settled;");
    node.release_requests();
    assert_exit(process, 0, "1 settled;");
    workspace.assert_received(7, 10);
}

#[test]
fn test_bug_107_edit_of_a_row_that_an_earlier_release_added_is_refused() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay("1,7,10,", "", 0, "1 settled;");
    send_transfer(&devnet, derive_row_reference(9, 700, 0), 9, 700);
    wait_until(|| workspace.run_for_json("balance 9")["entry_count"] == 1);
    a.assert_pay("1,7,10, 1,9,750,", "", 3, "from 1, to 9, amount 700");
    a.assert_pay("1,7,10, 1,9,700, 1,8,5,", "", 0, "3 settled;");
    workspace.assert_received(9, 700);
}

#[test]
fn test_bug_111_row_that_d329190_corrected_is_not_retried() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    send_transfer_marker(&devnet, LARGE_AMOUNT, 1);
    for amount in [LARGE_AMOUNT, 950] {
        send_transfer(&devnet, derive_row_reference(7, amount, 0), 7, amount);
    }
    fund_sender(&workspace);
    a.assert_pay(LARGE_ROW, "--retry-rejected", 3, "from 1, to 7, amount 950");
    workspace.assert_received(7, 950);
}

#[test]
fn test_bug_111_node_refuses_an_earlier_client_the_lookup_of_a_replaced_row() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(LARGE_ROW, "--cancel", 1, "1 rejected;");
    a.assert_pay("1,7,950,", "", 0, "1 settled;");
    let (runtime, url) = (tokio::runtime::Runtime::new().unwrap(), devnet.get_layout().get_api_url(0).unwrap());
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let get_status = |reference: Reference, accept: &str| {
        let request = http.post(format!("{url}/v1/payments/lookup")).header("Accept", accept);
        let request = request.json(&serde_json::json!([{"from": 1, "reference": reference}]));
        runtime.block_on(async { request.send().await }).unwrap().status().as_u16()
    };
    let [cancel, row_marker] = [0, 1].map(|generation| derive_row_reference(7, LARGE_AMOUNT, generation));
    let batch_marker = derive_marker_reference();
    assert_eq!([batch_marker, cancel, row_marker].map(|reference| get_status(reference, "*/*")), [200, 200, 403]);
    assert_eq!(get_status(row_marker, "application/json"), 200);
}

/// Account 1 can pay one of these rows until [`fund_sender`].
fn format_equal_rows(labels: &str) -> String {
    Vec::from_iter(labels.chars().map(|label| format!("1,7,600000000,{label}"))).join(" ")
}

#[test]
fn test_bug_209_equal_rows_keep_their_statuses_in_any_order() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(&format_equal_rows("BA"), "", 1, "1 settled, 1 rejected;");
    let expected = Vec::from_iter(a.read_statuses().into_iter().rev());
    a.assert_pay(&format_equal_rows("AB"), "", 1, "1 settled, 1 rejected;");
    assert_eq!(a.read_statuses(), expected);
    assert_eq!(expected, ["A=rejected", "B=settled"]);
    b.assert_pay(&format_equal_rows("AB"), "", 1, "1 settled, 1 rejected;");
    assert_eq!(b.read_statuses(), expected);
    for machine in [&a, &b] {
        machine.assert_pay("1,8,5,B 1,7,600000000,A", "", 3, "no longer has 1 of");
    }
    a.assert_pay("1,8,5,A 1,7,600000000,B", "", 0, "2 settled;");
    b.assert_pay(&format_equal_rows("AB"), "", 3, "replaced by a corrected file");
    b.assert_pay("1,8,5,A 1,7,600000000,B", "", 0, "2 settled;");
    workspace.assert_received(7, 600_000_000);
}

#[test]
fn test_bug_209_relabelled_equal_rows_are_unknown_and_not_retried() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(&format_equal_rows("AB"), "", 1, "1 settled, 1 rejected;");
    fund_sender(&workspace);
    for (machine, option) in [(&b, ""), (&b, "--retry-rejected"), (&a, "--retry-rejected"), (&b, "--cancel")] {
        machine.assert_pay(&format_equal_rows("YX"), option, 3, "1 of the batch's equal rows settled");
        assert_eq!(machine.read_statuses(), ["Y=unknown", "X=unknown"]);
    }
    workspace.assert_received(7, 600_000_000);
    a.assert_pay(&format_equal_rows("AB"), "--retry-rejected", 0, "2 settled;");
    b.assert_pay(&format_equal_rows("YX"), "", 0, "2 settled;");
}

#[test]
fn test_bug_209_concurrent_copies_in_different_orders_report_the_same_statuses() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    let node = Proxy::start(&devnet, Behavior::HoldNumber(600_000_000));
    let process = a.start_pay(&format_equal_rows("AB"), &format!("--node {}", node.url));
    wait_until(|| node.has_held_request());
    b.assert_pay(&format_equal_rows("BA"), "", 1, "1 settled, 1 rejected;");
    node.release_requests();
    assert_exit(process, 1, "1 settled, 1 rejected;");
    assert_eq!(a.read_statuses(), Vec::from_iter(b.read_statuses().into_iter().rev()));
    workspace.assert_received(7, 600_000_000);
}

#[test]
fn test_bug_827_remaining_equal_row_is_not_paid_again() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    let added_row = "1,7,1500000000,bonus";
    a.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    fund_sender(&workspace);
    a.assert_pay(&format!("{added_row} {LARGE_ROW}"), "", 1, "1 settled, 1 rejected;");
    assert_eq!(a.read_statuses(), ["bonus=settled", "salary=rejected"]);
    for from in [3, 4] {
        workspace.run_command(&format!("transfer --from {from} --to 1 --amount 900000000"));
    }
    for option in ["--retry-rejected", ""] {
        b.assert_pay(added_row, option, 0, "1 settled;");
    }
    a.assert_pay(added_row, "--retry-rejected", 0, "1 settled;");
    workspace.assert_received(7, 1_500_000_000);
}

#[test]
fn test_bug_828_rebuilt_journal_does_not_guess_the_labels_of_equal_rows() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    let format_rows = |labels| format!("1,8,10,first {}", format_equal_rows(labels));
    a.assert_pay("1,8,10,first", "", 0, "1 settled;");
    a.assert_pay(&format_rows("B"), "", 0, "2 settled;");
    a.assert_pay(&format_rows("BA"), "", 1, "2 settled, 1 rejected;");
    b.assert_pay("1,8,10,first", "", 0, "1 settled;");
    b.assert_pay(&format_rows("BA"), "", 1, "2 settled, 1 rejected;");
    assert_eq!(b.read_statuses(), ["first=settled", "B=settled", "A=rejected"]);
    b.assert_pay(&format!("{} 1,7,5,B", format_rows("A")), "", 3, "no longer has 1 of");
    workspace.assert_received(7, 600_000_000);
}

#[test]
fn test_bug_830_replaced_row_is_unknown() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    a.assert_pay("1,7,950,salary", "", 0, "1 settled;");
    fund_sender(&workspace);
    for option in ["", "--cancel", "--retry-rejected"] {
        b.assert_pay(LARGE_ROW, option, 3, "Run the latest version");
        assert!(workspace.read_file("b/rows.csv.result.csv").contains("salary,unknown,replaced,"));
    }
    workspace.assert_received(7, 950);
}

#[test]
fn file_of_another_sender_does_not_close_the_rows_of_a_linked_journal() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    workspace.write_file("first.csv", &format!("from,to,amount\n1,7,{LARGE_AMOUNT}\n"));
    workspace.write_file("second.csv", "from,to,amount\n3,8,5\n");
    let first_command = format!("pay first.csv --batch-id january --total {LARGE_AMOUNT}");
    workspace.assert_failure(&first_command, 1, "1 rejected;");
    workspace.assert_failure("pay second.csv --batch-id january --total 5", 3, "name a new --journal");
    workspace.run_command("pay second.csv --batch-id january --total 5 --journal second");
    fund_sender(&workspace);
    workspace.run_command(&format!("{first_command} --retry-rejected"));
    workspace.assert_received(7, LARGE_AMOUNT);
}

#[test]
fn test_bug_209_remaining_equal_row_is_retried_once_under_any_label() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    for machine in [&a, &b] {
        machine.assert_pay("1,100,5,A 1,100,5,B", "", 1, "2 rejected;");
    }
    workspace.run_command("key generate new.key");
    workspace.run_command("account open --from 0 --amount 1000000000 --new-key new.key");
    a.assert_pay("1,100,5,B", "--retry-rejected", 0, "1 settled;");
    let output = b.start_pay("1,100,5,renamed", "--retry-rejected").wait_with_output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
    workspace.assert_received(100, 5);
}

#[test]
fn test_bug_209_equal_rows_of_a_version_1_journal_keep_their_statuses() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    let rows = ["A", "B"].map(|label| (1u32, 500u32, 5u64, label, [0u8; 176], None::<u64>));
    let (rejected, settled) = ((0u64, 1u8, 1u64, 0u32, "insufficient_funds"), (1u64, 0u8, 1u64, 1u32));
    let entries = [encode(&(0u8, &rows[..])), encode(&(1u8, 2u32, rejected, settled))];
    fs::write(workspace.get_path("journal"), encode_journal(&devnet, 1, &entries)).unwrap();
    for option in ["", "--retry-rejected"] {
        a.assert_pay("1,500,5,A 1,500,5,B", &format!("--journal journal {option}"), 1, "1 settled, 1 rejected;");
        assert_eq!(a.read_statuses(), ["A=rejected", "B=settled"]);
    }
}

/// Asserts that a copy of a batch of d329190 submits nothing, because an entry node's own lookup would mask a mistake.
fn assert_hidden_batch_is_not_signed(first_amount: u64, copied_row: &str) {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    send_transfer_marker(&devnet, first_amount, 1);
    send_transfer(&devnet, derive_row_reference(7, first_amount, 0), 7, first_amount);
    let [lying_node, dead_node] =
        [Behavior::DenyReceipts, Behavior::Down].map(|behavior| Proxy::start(&devnet, behavior));
    let options = format!("--node {} --node {} --timeout 4", lying_node.url, dead_node.url);
    a.assert_pay(copied_row, &options, 3, "unknown");
    assert_eq!(lying_node.count_requests("/v1/transactions/batch"), 0);
}

#[test]
fn test_bug_110_edited_row_is_not_signed_while_a_marker_may_be_hidden() {
    assert_hidden_batch_is_not_signed(1250, "1,7,1350,");
}

#[test]
fn test_bug_112_rejected_generation_is_not_signed_while_it_may_be_hidden() {
    assert_hidden_batch_is_not_signed(LARGE_AMOUNT, LARGE_ROW);
}

#[test]
fn test_bug_815_retry_waits_for_the_denial_of_a_slow_node() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    // Neither this marker nor the command line gives the row a bound, so every listed node must deny a result.
    send_transfer_marker(&devnet, LARGE_AMOUNT, 1);
    a.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    fund_sender(&workspace);
    let slow_node = Proxy::start(&devnet, Behavior::DelayMs(600));
    let urls = (0..3).map(|index| devnet.get_layout().get_api_url(index).unwrap()).chain([slow_node.url.clone()]);
    let nodes: String = urls.map(|url| format!(" --node {url}")).collect();
    a.assert_pay(LARGE_ROW, &format!("--retry-rejected{nodes}"), 0, "1 settled;");
}

#[test]
fn test_bug_833_rerun_of_a_settled_batch_sends_the_missing_markers() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    // Account 2 has no marker, like the 17th sender of 04284e4.
    let row_ids = [(1, 8, 10, 0), (2, 7, 700, 0)];
    pay_as_earlier_release(&workspace, &devnet, &row_ids, &[]);
    a.assert_pay("1,8,10, 2,7,700,", "", 0, "2 settled;");
    b.assert_pay("2,7,750,", "", 3, "already used");
    workspace.assert_received(7, 700);
}

#[test]
fn test_bug_841_retry_of_a_row_without_a_recorded_version_is_refused_after_its_correction() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    pay_as_earlier_release(&workspace, &devnet, &[(1, 8, 10, 0)], &[(1, 7, LARGE_AMOUNT, 0)]);
    b.assert_pay("1,8,10,", "", 0, "1 settled;");
    b.assert_pay("1,8,10, 1,7,950,salary", "", 0, "2 settled;");
    fund_sender(&workspace);
    for option in ["", "--retry-rejected", "--cancel"] {
        workspace.write_file(
            "a/rows.csv.result.csv",
            "line,from,to,amount,reference,status,reason,height,index,transaction_id,payment_reference\n",
        );
        a.assert_pay(&format!("1,8,10, {LARGE_ROW}"), option, 3, "has added or corrected rows");
        assert_eq!(a.read_statuses()[1], "salary=unknown");
    }
    workspace.assert_received(7, 950);
}

/// Pays `first_rows`, has `added_rows` rejected, and writes the journal that 04284e4 leaves on machine a.
fn pay_as_earlier_release(
    workspace: &Workspace,
    devnet: &Devnet,
    first_rows: &[(u32, u32, u64, u32)],
    added_rows: &[(u32, u32, u64, u32)],
) {
    let (digest, mut entries) = (compute_file_digest(first_rows), vec![encode(&(2u8, "january"))]);
    send_marker(devnet, derive_marker_reference(), digest);
    for (index, row_id @ (from, to, amount, _)) in first_rows.iter().chain(added_rows).copied().enumerate() {
        let reference = Hash::from_value(HashTag::RowReference, &("january", row_id, 0u32)).into();
        let height = send_payment(devnet, Payment::new(from, reference, Action::Transfer { to, amount })).height;
        let resolution = if index < first_rows.len() {
            encode(&(0u8, height, 0u32))
        } else {
            encode(&(1u8, height, 0u32, "insufficient_funds"))
        };
        entries.push(encode(&(3u8, 1u32, row_id, 0u32, None::<u64>, None::<u64>)));
        entries.push([encode(&(4u8, 1u32, index)), resolution, encode(&None::<u8>)].concat());
        if index + 1 == first_rows.len() {
            entries.extend([encode(&(5u8, digest, vec![1u32])), encode(&6u8)]);
        }
    }
    fs::write(workspace.get_path("a/rows.csv.pay-journal"), encode_journal(devnet, 2, &entries)).unwrap();
}

fn encode_journal(devnet: &Devnet, version: u32, entries: &[Vec<u8>]) -> Vec<u8> {
    let encode_frame =
        |entry: &Vec<u8>| [encode(&(entry.len() as u32, crc32fast::hash(entry))), entry.clone()].concat();
    let frames = Vec::from_iter(entries.iter().flat_map(encode_frame));
    let (chain_id, length) = (devnet.get_genesis().compute_chain_id(), 60 + frames.len() as u64);
    [encode(&(*b"QLEDGERP", version, chain_id, length, !length)), frames].concat()
}

#[test]
fn row_that_an_earlier_release_replaced_is_not_corrected_again() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    // 04284e4 closes the row, but records no version.
    send_marker(&devnet, derive_row_reference(7, LARGE_AMOUNT, 1), compute_file_digest(&[(1, 7, 950, 0)]));
    a.assert_pay("1,7,960,salary", "", 3, "has already replaced");
    workspace.assert_received(7, 0);
}

#[test]
fn row_that_another_copy_closed_is_not_corrected_before_that_copy_records_its_version() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    for machine in [&a, &b] {
        machine.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    }
    // Only the version's marker has this deadline, so the row's marker settles.
    let node = Proxy::start(&devnet, Behavior::HoldNumber(MARKER_FLAG | compute_file_digest(&[(1, 7, 950, 0)])));
    let process = a.start_pay("1,7,950,salary", &format!("--node {}", node.url));
    wait_until(|| node.has_held_request());
    b.assert_pay("1,7,960,salary", "", 3, "has already replaced this row");
    node.release_requests();
    assert_exit(process, 0, "1 settled;");
    workspace.assert_received(7, 950);
}

#[test]
fn marker_between_a_rejection_and_the_fence_stops_the_next_generation() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    // A copy that runs 04284e4 sends this marker if a node hides the rejection, and then signs generation 0 again.
    send_transfer(&devnet, derive_row_reference(7, LARGE_AMOUNT, 0), 7, LARGE_AMOUNT);
    send_marker(&devnet, derive_marker_reference(), compute_file_digest(&[(1, 7, LARGE_AMOUNT, 0)]));
    fund_sender(&workspace);
    a.assert_pay(LARGE_ROW, "--retry-rejected", 3, "did not see a rejection");
    let fence = Reference::from(Hash::from_value(HashTag::BatchReference, &("january", 1u8)));
    let receipt = send_payment(&devnet, Payment::new(1, fence, Action::Transfer { to: 7, amount: 1 }));
    assert_eq!(receipt.kind, TransactionKind::Cancel);
    b.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    b.assert_pay("1,7,950,salary", "", 3, "did not see a rejection");
    workspace.assert_received(7, 0);
}

#[test]
fn test_bug_854_first_run_after_the_upgrade_records_an_added_row() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    pay_as_earlier_release(&workspace, &devnet, &[(1, 8, 10, 0)], &[(2, 7, LARGE_AMOUNT, 0)]);
    b.assert_pay("1,8,10,", "", 0, "1 settled;");
    a.assert_pay("1,8,10, 2,7,1500000000,", "", 1, "1 settled, 1 rejected;");
    b.assert_pay("1,8,10, 3,7,700,", "", 3, "another copy of the file has added");
    workspace.assert_received(7, 0);
}

#[test]
fn test_bug_863_own_late_marker_does_not_stop_a_retry() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    pay_as_earlier_release(&workspace, &devnet, &[(1, 8, 10, 0)], &[(2, 7, LARGE_AMOUNT, 0)]);
    workspace.run_command("transfer --from 3 --to 2 --amount 600000000");
    a.assert_pay("1,8,10, 2,7,1500000000,", "--retry-rejected", 0, "2 settled;");
    workspace.assert_received(7, LARGE_AMOUNT);
}

#[test]
fn test_bug_868_retry_keeps_the_occurrence_of_a_label() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    b.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    fund_sender(&workspace);
    a.assert_pay(&format!("1,7,1500000000,bonus {LARGE_ROW}"), "--retry-rejected", 1, "1 settled, 1 rejected;");
    b.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    assert_eq!(a.read_statuses(), ["bonus=settled", "salary=rejected"]);
}

#[test]
fn test_bug_882_copy_does_not_retry_the_equal_row_that_another_copy_corrected() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    b.assert_pay(LARGE_ROW, "", 1, "1 rejected;");
    b.assert_pay(&format!("{LARGE_ROW} 1,7,1500000000,bonus"), "", 1, "2 rejected;");
    b.assert_pay("3,8,900,salary 1,7,1500000000,bonus", "", 1, "1 settled, 1 rejected;");
    fund_sender(&workspace);
    a.assert_pay(LARGE_ROW, "--retry-rejected", 3, "replaced by a corrected file");
    workspace.assert_received(7, 0);
    b.assert_pay("3,8,900,salary 1,7,1500000000,bonus", "--retry-rejected", 0, "2 settled;");
}

#[test]
fn test_bug_882_row_does_not_take_the_payment_of_the_equal_row_that_it_replaces() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    for machine in [&a, &b] {
        machine.assert_pay("1,7,5,A", "", 0, "1 settled;");
    }
    a.assert_pay("1,7,5,A 1,7,5,B", "", 0, "2 settled;");
    b.assert_pay("1,7,5,A 1,7,5,C", "", 3, "2 of the batch's equal rows settled");
    b.assert_pay("1,7,5,C 1,7,5,A 1,7,5,B", "", 0, "3 settled;");
    workspace.assert_received(7, 15);
}

#[test]
fn test_bug_882_skipped_version_does_not_lose_the_label_of_its_pending_row() {
    let workspace = Workspace::create();
    let (devnet, [a, b, c]) = (workspace.start_devnet(), create_machines(&workspace));
    let format_rows = |labels| format!("1,8,10,first {}", format_equal_rows(labels));
    for machine in [&a, &b, &c] {
        machine.assert_pay("1,8,10,first", "", 0, "1 settled;");
    }
    let node = Proxy::start(&devnet, Behavior::HoldNumber(600_000_000));
    let process = a.start_pay(&format_rows("A"), &format!("--node {}", node.url));
    wait_until(|| node.has_held_request());
    // The ledger records the next version, but not yet its labels.
    let row_ids = [(1, 7, 600_000_000, 0), (1, 7, 600_000_000, 1), (1, 8, 10, 0)];
    let reference = Hash::from_value(HashTag::BatchReference, &("january", 2u8, 2u32)).into();
    send_marker(&devnet, reference, compute_file_digest(&row_ids));
    b.assert_pay(&format_rows("BA"), "", 3, "another copy of the file has added");
    node.release_requests();
    assert_exit(process, 0, "2 settled;");
    a.assert_pay(&format_rows("BA"), "", 1, "2 settled, 1 rejected;");
    b.assert_pay(&format_rows("BA"), "", 1, "2 settled, 1 rejected;");
    assert_eq!(b.read_statuses(), ["first=settled", "B=rejected", "A=settled"]);
}

#[test]
fn test_bug_883_each_group_of_an_earlier_release_has_its_settled_count_and_can_be_completed() {
    let workspace = Workspace::create();
    let (devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    let row_ids = [(1, 7, 400_000_000, 0), (1, 7, 400_000_000, 1), (1, 8, 150_000_000, 0)];
    pay_as_earlier_release(&workspace, &devnet, &row_ids, &[(1, 7, 400_000_000, 2), (1, 8, 150_000_000, 1)]);
    let rows = format!("{} 1,8,150000000,D 1,8,150000000,E", format_equal_rows("ABC").replace("600", "400"));
    for (count, to) in [(2, 7), (1, 8)] {
        let text = format!(
            "{count} of the batch's equal rows settled, and the ledger does not record their labels: from 1, to {to}"
        );
        a.assert_pay(&rows, "", 3, &text);
    }
    a.assert_pay(&rows.replace("400000000,C", "5,C"), "", 3, "may have removed a paid row");
    fund_sender(&workspace);
    a.assert_pay(&rows, "--retry-rejected", 0, "5 settled;");
    workspace.assert_received(7, 1_200_000_000);
}

#[test]
fn test_bug_881_cancel_and_rebuilt_journal_record_an_added_row() {
    for is_rebuilt in [false, true] {
        let workspace = Workspace::create();
        let (devnet, [a, b, c]) = (workspace.start_devnet(), create_machines(&workspace));
        pay_as_earlier_release(&workspace, &devnet, &[(1, 8, 10, 0)], &[(2, 7, LARGE_AMOUNT, 0)]);
        b.assert_pay("1,8,10,", "", 0, "1 settled;");
        c.assert_pay("1,8,10,", "", 0, "1 settled;");
        let (machine, option) = if is_rebuilt { (c, "") } else { (a, "--cancel") };
        machine.assert_pay("1,8,10, 2,7,1500000000,", option, 1, "1 settled, 1 rejected;");
        b.assert_pay("1,8,10, 3,7,700,", "", 3, "another copy of the file has added");
        workspace.assert_received(7, 0);
    }
}

#[test]
fn test_bug_885_copy_runs_the_latest_file_after_a_rejected_row_is_removed() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay("1,5,10,", "", 0, "1 settled;");
    a.assert_pay(&format!("1,5,10, 1,6,20, {LARGE_ROW}"), "", 1, "2 settled, 1 rejected;");
    a.assert_pay("1,5,10, 1,6,20,", "", 0, "2 settled;");
    b.assert_pay("1,5,10,", "", 0, "1 settled;");
    b.assert_pay("1,5,10, 1,6,20,", "", 0, "2 settled;");
    workspace.assert_received(6, 20);
}

#[test]
fn test_bug_886_run_without_an_added_row_does_not_count_as_its_version() {
    let workspace = Workspace::create();
    let (devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    pay_as_earlier_release(&workspace, &devnet, &[(1, 8, 10, 0)], &[(2, 7, LARGE_AMOUNT, 0)]);
    b.assert_pay("1,8,10,", "", 0, "1 settled;");
    a.assert_pay("1,8,10,", "", 0, "1 settled;");
    a.assert_pay("1,8,10, 2,7,1500000000,", "", 1, "1 settled, 1 rejected;");
    b.assert_pay("1,8,10, 3,7,700,", "", 3, "another copy of the file has added");
    workspace.assert_received(7, 0);
}

#[test]
fn test_bug_906_copy_continues_from_a_file_that_removed_a_rejected_row() {
    let workspace = Workspace::create();
    let (_devnet, [a, b, _]) = (workspace.start_devnet(), create_machines(&workspace));
    let latest_rows = format!("1,5,10, {LARGE_ROW}");
    a.assert_pay("1,5,10,", "", 0, "1 settled;");
    a.assert_pay(&format!("{latest_rows} 1,500,5,"), "", 1, "1 settled, 2 rejected;");
    a.assert_pay(&latest_rows, "", 1, "1 settled, 1 rejected;");
    b.assert_pay("1,5,10,", "", 0, "1 settled;");
    b.assert_pay(&latest_rows, "", 1, "1 settled, 1 rejected;");
    fund_sender(&workspace);
    b.assert_pay(&format!("{latest_rows} 1,6,20,"), "--retry-rejected", 0, "3 settled;");
}

#[test]
fn bound_above_the_head_is_refused_before_it_is_journaled() {
    let workspace = Workspace::create();
    let (_devnet, [a, ..]) = (workspace.start_devnet(), create_machines(&workspace));
    a.assert_pay("1,5,10,", "--unused-through 99999999", 3, "expected at most the finalized height");
    a.assert_pay("1,5,10,", "", 0, "1 settled;");
}
