//! Transfers, the benchmark and a swap on a devnet.

use crate::fixture::{TIMEOUT, Workspace};

#[test]
fn demo_settles_a_transfer_and_a_resumed_devnet_keeps_it() {
    let workspace = Workspace::create();
    for expected in ["account 1, balance 1000000100", "account 1, balance 1000000200"] {
        let output = workspace.run_command("devnet --demo --dir devnet --accounts 100 --block-interval-ms 200");
        assert!(output.contains(expected), "{output}");
    }
    workspace.assert_failure(
        "devnet --demo --dir devnet --accounts 7",
        1,
        "--accounts is 7, but the existing devnet has 100",
    );
}

#[test]
fn commands_work_through_a_swap_and_a_dead_entry_node() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();

    assert_eq!(workspace.run_for_json("transfer --from 2 --to 3 --amount 5")["from_balance"], "999999995");
    assert_eq!(workspace.run_for_json("balance 3")["balance"], "1000000005");

    devnet.kill_node(3).unwrap();
    let trace = "offset_ms,node,from,to,amount,retry_of\n2,0,4,5,1,\n1,3,5,6,2,\n0,1,7,7,1,\n900,2,4,5,1,0\n";
    workspace.write_file("trace.csv", trace);
    let report = workspace.run_for_json("bench --trace trace.csv --receipts receipts.csv");
    assert_eq!([&report["sent"], &report["settled"], &report["rejected"]], [4, 3, 1]);
    let receipts = workspace.read_file("receipts.csv");
    let rows: Vec<Vec<_>> = receipts.lines().skip(1).map(|line| line.split(',').collect()).collect();
    assert_eq!(rows[0][1..4], rows[3][1..4], "a retry has its original's receipt");
    assert_eq!(rows[2][..2], ["2", "rejected"], "rows keep their index in an unsorted trace");

    devnet.start_node(3).unwrap();
    devnet.wait_until_ready(TIMEOUT).unwrap();
    workspace.run_command("swap --devnet devnet --from flat --to sharded");
    assert_eq!(workspace.run_for_json("bench --rate 100 --seconds 1 --bulk 30 --unique")["settled"], 100);
    assert_eq!(workspace.run_for_json("bench --rate 100 --seconds 1 --shape retries --read-rate 20")["settled"], 100);
    assert_eq!(workspace.wait_for_status(0)["nodes"][0]["status"]["implementation"], "sharded");
    assert_eq!(devnet.write_manifest().unwrap().nodes[0].implementation.as_deref(), Some("sharded"));
}
