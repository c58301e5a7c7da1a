//! A change that would halt the chain stays staged, and the commands refuse one that names an unusable account, on real processes.

#[expect(dead_code, reason = "other test programs use the rest")]
#[path = "operations/fixture.rs"]
mod fixture;

use qledger_devnet::Devnet;
use qledger_schema::{ExecutorState, NodeState};
use qledger_types::{Approval, ApprovedChange, Change, ChangeAction, Member, Operation, Rules, Signable};

use crate::fixture::{Workspace, wait_until};

const APPROVE: &str = "membership approve change.json --operator-key devnet/operators/0.key";
const SUBMIT: &str = "membership submit change.json --config devnet/nodes/0/node.toml";

/// Writes `change.json` with the approvals of the four founding operators, as if each had signed it offline.
fn write_approved_change(workspace: &Workspace, devnet: &Devnet, change: Change) {
    let chain_id = devnet.get_genesis().compute_chain_id();
    let approvals = Vec::from_iter((0..4).map(|index| {
        let key = devnet.get_layout().load_operator_key(index).unwrap();
        Approval { operator_key: key.get_public_key(), signature: change.clone().sign(&chain_id, &key).signature }
    }));
    let operation = Operation::Change(ApprovedChange { change, approvals });
    let content = serde_json::json!({"version": 1, "chain_id": chain_id, "operation": operation});
    workspace.write_file("change.json", &content.to_string());
}

fn propose_change(workspace: &Workspace, command_line: &str) -> Change {
    workspace.run_command(&format!("{command_line} --output proposed.json"));
    let content: serde_json::Value = serde_json::from_str(&workspace.read_file("proposed.json")).unwrap();
    match serde_json::from_value(content["operation"].clone()).unwrap() {
        Operation::Change(approved) => approved.change,
        operation => panic!("the file holds {operation:?}, expected a change"),
    }
}

/// Asserts the refusal at approval, at submission, and by the devnet's form of `command_line`, which does both.
#[track_caller]
fn assert_refused(workspace: &Workspace, devnet: &Devnet, command_line: &str, change: Change, expected_text: &str) {
    write_approved_change(workspace, devnet, change);
    for command_line in [command_line, APPROVE, SUBMIT] {
        workspace.assert_failure(command_line, 1, expected_text);
    }
}

/// Asserts that the change of `command_line` stays staged, and that finality continues.
#[track_caller]
fn assert_staged(workspace: &Workspace, devnet: &Devnet, command_line: &str, expected_names: &str) {
    write_approved_change(workspace, devnet, propose_change(workspace, command_line));
    let expected_text = format!("Not ready: {expected_names}");
    wait_until(|| {
        let output = workspace.build_command(&format!("{SUBMIT} --timeout 1")).output().unwrap();
        assert_eq!(output.status.code(), Some(3), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains(&expected_text)
    });
    workspace.wait_for_blocks(10);
    assert!(workspace.run_command("membership list").contains("Staged: "));
}

fn kill_smallest_validator(devnet: &mut Devnet) {
    devnet.kill_node(3).unwrap();
    let get_status = |index| devnet.get_layout().build_admin_client(index).get_status().unwrap();
    wait_until(|| (0..3).all(|index| !get_status(index).connected_validators.contains(&3)));
}

#[test]
fn change_stays_staged_while_the_ready_validators_would_form_no_quorum() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    kill_smallest_validator(&mut devnet);
    let joiner = devnet.add_node().unwrap();
    let address = devnet.get_layout().load_config(joiner).unwrap().network.listen_address;
    let total_stake = devnet.get_genesis().build_membership().sum_stake();
    workspace.run_command(&format!(
        "genesis entry --network-name devnet --name joiner --operator new --operator-key devnet/operators/4.key \
         --validator-key devnet/nodes/4/validator.key --address {address} --stake {} --implementation paged \
         --output entry.json",
        total_stake * 6 / 100
    ));
    // Each change supersedes the previous one.
    for (proposal, expected_names) in [
        ("remove 2", r#"["validator-3"]"#),
        (&format!("stake 3 {total_stake}"), r#"["validator-3"]"#),
        ("parameters --min-implementations 4", r#"["validator-3"]"#),
        ("add entry.json", r#"["validator-3", "joiner"]"#),
    ] {
        assert_staged(&workspace, &devnet, &format!("membership propose {proposal}"), expected_names);
    }
    devnet.start_node(joiner).unwrap();
    workspace.run_command(SUBMIT);
    workspace.run_command("transfer --from 1 --to 2 --amount 5");
}

#[test]
fn change_that_names_an_absent_account_is_refused() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let member = Member { name: "bank".into(), account: Some(100), account_quota: 1 };
    for (command_line, action) in [
        ("membership propose issuer 100", ChangeAction::SetIssuer(Some(100))),
        ("membership propose member bank --account 100", ChangeAction::SetMember { id: 1, member }),
    ] {
        let expected_text = "account 100 does not exist";
        workspace.assert_failure(&format!("{command_line} --output proposed.json"), 1, expected_text);
        assert_refused(&workspace, &devnet, command_line, Change { sequence: 1, action }, expected_text);
    }
    workspace.run_command("membership propose issuer 99");
}

#[test]
fn upgrade_stays_staged_while_a_needed_validator_is_down() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet_with_rules(None);
    kill_smallest_validator(&mut devnet);
    assert_staged(&workspace, &devnet, "upgrade", r#"["validator-3"]"#);
    devnet.start_node(3).unwrap();
    workspace.run_command(SUBMIT);
}

/// A node without a state connects to its peers long before its replica starts.
#[test]
fn node_whose_replica_started_late_accepts_an_upgrade() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet_with_rules(None);
    kill_smallest_validator(&mut devnet);
    std::fs::remove_dir_all(devnet.get_layout().get_data_dir(3)).unwrap();
    devnet.get_layout().edit_config(3, |config| config.genesis_checkpoint_path = None).unwrap();
    devnet.start_node(3).unwrap();
    let is_ready = |index| {
        devnet.get_layout().build_admin_client(index).get_status().is_ok_and(|status| {
            status.state == NodeState::Live
                && status.executors.iter().all(|executor| executor.state == ExecutorState::Ready)
                && !status.is_abstaining
        })
    };
    wait_until(|| (0..4).all(is_ready));
    workspace.wait_for_blocks(2);
    let action = ChangeAction::SetRules(Rules::default().get_settings());
    write_approved_change(&workspace, &devnet, Change { sequence: 1, action });
    workspace.run_command("membership submit change.json --config devnet/nodes/3/node.toml");
}
