//! The main job through the installed commands, on real processes.

use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use qledger_devnet::{Devnet, LaunchOptions, NetworkOptions};
use qledger_types::Parameters;
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_qledger");

fn run_command(directory: &Path, command_line: &str) -> Output {
    Command::new(PROGRAM).current_dir(directory).args(command_line.split(' ')).output().unwrap()
}

fn run_successfully(directory: &Path, command_line: &str) -> String {
    let output = run_command(directory, command_line);
    assert!(output.status.success(), "{command_line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn run_for_json(directory: &Path, command_line: &str) -> Value {
    serde_json::from_str(&run_successfully(directory, &format!("{command_line} --devnet . --json"))).unwrap()
}

#[test]
fn demo_settles_a_transfer_and_a_resumed_devnet_keeps_it() {
    let directory = tempfile::tempdir().unwrap();
    for expected in ["account 1, balance 1000000100", "account 1, balance 1000000200"] {
        let output = run_successfully(directory.path(), "devnet --demo --dir . --accounts 100 --block-interval-ms 200");
        assert!(output.contains(expected), "{output}");
    }
    let output = run_command(directory.path(), "devnet --demo --dir . --accounts 7");
    assert!(String::from_utf8_lossy(&output.stderr).contains("--accounts is 7, but the existing devnet has 100"));
}

#[test]
fn commands_work_through_a_swap_and_a_dead_entry_node() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let parameters = Parameters { block_interval_ms: 200, ..Parameters::default() };
    let options = NetworkOptions { account_count: 100, parameters, cores_per_node: Some(1), ..Default::default() };
    let mut devnet = Devnet::create(directory, &options, LaunchOptions::new(PROGRAM)).unwrap();
    devnet.start_all().unwrap();
    devnet.wait_until_ready(Duration::from_secs(60)).unwrap();

    assert_eq!(run_for_json(directory, "transfer --from 2 --to 3 --amount 5")["from_balance"], "999999995");
    assert_eq!(run_for_json(directory, "balance 3")["balance"], "1000000005");

    devnet.kill_node(3).unwrap();
    let trace = "offset_ms,node,from,to,amount,retry_of\n2,0,4,5,1,\n1,3,5,6,2,\n0,1,7,7,1,\n900,2,4,5,1,0\n";
    std::fs::write(directory.join("trace.csv"), trace).unwrap();
    let report = run_for_json(directory, "bench --trace trace.csv --receipts receipts.csv");
    assert_eq!([&report["sent"], &report["settled"], &report["rejected"]], [4, 3, 1]);
    let receipts = std::fs::read_to_string(directory.join("receipts.csv")).unwrap();
    let rows: Vec<Vec<_>> = receipts.lines().skip(1).map(|line| line.split(',').collect()).collect();
    assert_eq!(rows[0][1..4], rows[3][1..4], "a retry has its original's receipt");
    assert_eq!(rows[2][..2], ["2", "rejected"], "rows keep their index in an unsorted trace");

    devnet.start_node(3).unwrap();
    devnet.wait_until_ready(Duration::from_secs(60)).unwrap();
    run_successfully(directory, "swap --devnet . --from flat --to sharded");
    assert_eq!(run_for_json(directory, "bench --rate 100 --seconds 1 --shape retries --read-rate 20")["settled"], 100);
    assert_eq!(run_for_json(directory, "status")["nodes"][0]["status"]["implementation"], "sharded");
    assert_eq!(devnet.write_manifest().unwrap().nodes[0].implementation.as_deref(), Some("sharded"));
}
