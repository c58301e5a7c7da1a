//! Funding, members' accounts, holds and groups. Each command runs twice with one reference, and takes effect once.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::LazyLock;

use qledger_devnet::Devnet;
use qledger_types::{Member, Rules};
use serde_json::Value;

use crate::fixture::Workspace;
use crate::references::{UUID, get_clock_ms};

/// Account 0 is the issuer, and account 1 acts for member 1.
fn start_devnet(workspace: &Workspace) -> Devnet {
    let members = vec![Member { name: "bank".into(), account: Some(1), account_quota: 1 }];
    for name in ["a", "b"] {
        workspace.run_command(&format!("key generate {name}.key"));
    }
    workspace.start_devnet_with_rules(Some(Rules { issuer: Some(0), members, ..Rules::default() }))
}

/// A UUIDv7.
fn derive_reference(command: &str) -> String {
    static CREATED_MS: LazyLock<u64> = LazyLock::new(get_clock_ms);
    let (mut hasher, mut suffix) = (DefaultHasher::new(), [0; 10]);
    command.hash(&mut hasher);
    suffix[2..].copy_from_slice(&hasher.finish().to_le_bytes());
    qledger_client::build_reference(*CREATED_MS, suffix).to_string()
}

#[track_caller]
fn run_twice(workspace: &Workspace, command: &str) -> Value {
    let command = format!("{command} --reference {}", derive_reference(command));
    let receipt = workspace.run_for_json(&command);
    assert_eq!(workspace.run_for_json(&command), receipt);
    receipt
}

#[track_caller]
fn assert_mismatch(workspace: &Workspace, command: &str, field: &str, replacement: &str) {
    let retry = format!("{} --reference {}", command.replace(field, replacement), derive_reference(command));
    workspace.assert_failure(&retry, 5, "used with other fields");
}

#[test]
fn member_opens_freezes_and_recovers_an_account_that_the_issuer_funds() {
    let workspace = Workspace::create();
    let _devnet = start_devnet(&workspace);
    let open = "account open --from 1 --member 1 --new-key a.key";
    assert_eq!(run_twice(&workspace, open)["to"], 100);
    assert_mismatch(&workspace, open, "a.key", "b.key");
    workspace.assert_failure(open, 1, "account_quota");
    run_twice(&workspace, "fund 100 --from 0 --amount 70");
    run_twice(&workspace, "defund 100 --from 0 --amount 20");
    workspace.assert_failure("fund 100 --from 1 --amount 70", 1, "not_authorized");

    run_twice(&workspace, "account freeze 100 --from 1 --only debits");
    workspace.run_command("transfer --from 3 --to 100 --amount 4");
    run_twice(&workspace, "account freeze 100 --from 1");
    workspace.assert_failure("transfer --from 100 --to 2 --amount 1 --key a.key", 1, "debits_frozen");
    workspace.assert_failure("transfer --from 3 --to 100 --amount 4", 1, "credits_frozen");
    run_twice(&workspace, "account replace-key 100 --from 1 --new-key b.key");
    run_twice(&workspace, "account unfreeze 100 --from 1");
    assert_eq!(workspace.run_for_json("transfer --from 100 --to 2 --amount 1 --key b.key")["from_balance"], "53");

    workspace.assert_failure("fund 5 --from 0 --amount 9", 1, "no_member");
    run_twice(&workspace, "account join 5 --member 1");
    run_twice(&workspace, "fund 5 --from 0 --amount 9");
    workspace.assert_received(5, 9);
}

#[test]
fn hold_is_posted_in_part_or_voided_by_its_payer_only() {
    let workspace = Workspace::create();
    let _devnet = start_devnet(&workspace);
    let holds = [
        "hold create --from 2 --to 3 --amount 50 --expires 2999-01-01T00:00:00Z",
        "hold create --from 2 --to 3 --amount 7",
    ];
    assert_eq!(holds.map(|hold| run_twice(&workspace, hold))[1]["from_balance"], "999999943");
    assert_mismatch(&workspace, holds[0], "2999", "2998");
    workspace.assert_failure(&holds[0].replace("2999", "2001"), 1, "hold_expired");
    let [first, second] = holds.map(derive_reference);
    workspace.assert_failure(&format!("hold post {first} --from 3 --amount 5"), 3, "unknown_hold");
    let reference = derive_reference("post");
    workspace.assert_failure(
        &format!("hold post {first} --from 3 --amount 5 --reference {reference}"),
        1,
        "unknown_hold",
    );
    workspace.assert_failure(&format!("payment --from 2 --reference {first}"), 3, "50 held");
    let post = format!("hold post {first} --from 2 --amount 5");
    run_twice(&workspace, &post);
    assert_mismatch(&workspace, &post, &first, &second);
    assert_eq!(run_twice(&workspace, &format!("hold void {second} --from 2"))["from_balance"], "999999995");
    workspace.run_command(&format!("payment --from 2 --reference {first}"));
    workspace.assert_failure(&format!("payment --from 2 --reference {second}"), 1, "voided");
    // Without a reference of its own, a repeat has the receipt that released the hold.
    assert_eq!(workspace.run_for_json(&post), run_twice(&workspace, &post));
    workspace.assert_received(3, 5);
}

#[test]
fn group_settles_whole_and_once() {
    let workspace = Workspace::create();
    let _devnet = start_devnet(&workspace);
    let rows = "2,4,1\n2,4,1\n3,4,1\n3,5,1\n".repeat(1024);
    workspace.write_file("legs.csv", &format!("from,to,amount\n{rows}"));
    let send = "group send legs.csv --total 4096";
    assert_eq!(run_twice(&workspace, send).as_array().unwrap().len(), 4096);
    workspace.write_file("legs.csv", "from,to,amount\n2,4,1\n");
    assert_mismatch(&workspace, send, "4096", "1");
    workspace.write_file("legs.csv", &format!("from,to,amount\n{rows}2,4,1\n"));
    let reference = derive_reference("rejected");
    workspace.assert_failure(&format!("group send legs.csv --total 4097 --reference {reference}"), 3, "4097 legs");
    workspace.write_file("legs.csv", "from,to,amount\n2,4,1\n3,500,1\n");
    workspace.assert_failure(
        &format!("group send legs.csv --total 2 --reference {reference}"),
        1,
        "leg 1: rejected (unknown_recipient)",
    );
    workspace.assert_received(4, 3072);
}

#[test]
fn senders_check_and_sign_a_group_offline() {
    let workspace = Workspace::create();
    let mut devnet = start_devnet(&workspace);
    workspace.run_command("account rotate-key 2 --new-key a.key");
    workspace.run_command("account rotate-key 3 --new-key b.key");
    workspace.write_file("legs.csv", "from,to,amount\n2,3,10\n3,2,4\n");
    workspace.write_file("other.csv", "from,to,amount\n2,3,10\n3,2,9\n");
    let sign = format!("group sign --reference {UUID} --created-at {}", jiff::Timestamp::now());
    let order = sign.trim_start_matches("group sign ");
    workspace.run_command(&format!("group prepare legs.csv --total 14 {order} --output a.json"));
    workspace.write_file("b.json", &workspace.read_file("a.json"));
    workspace.write_file("altered.json", &workspace.read_file("a.json").replace("\"4\"", "\"9\""));

    devnet.stop_all().unwrap();
    let without_time = format!("group sign --reference {UUID} a.json --legs legs.csv --key a.key");
    workspace.assert_failure(&without_time, 2, "--created-at");
    workspace.assert_failure(&format!("{without_time} --created-at 2020-01-01T00:00:00Z"), 3, "leg 0 of 2 differs");
    workspace.assert_failure(&format!("{sign} a.json --legs other.csv --key a.key"), 3, "leg 1 of 2 differs");
    workspace.assert_failure(&format!("{sign} altered.json --legs other.csv --key a.key"), 3, "was altered");
    workspace.run_command(&format!("{sign} a.json --legs legs.csv --key a.key"));
    workspace.run_command(&format!("{sign} b.json --legs legs.csv --key b.key"));
    devnet.start_all().unwrap();

    workspace.assert_failure("group submit a.json", 3, "{3} have not signed");
    assert_eq!(
        workspace.run_for_json("group submit a.json b.json"),
        workspace.run_for_json("group submit b.json a.json")
    );
    workspace.assert_received(3, 6);
}
