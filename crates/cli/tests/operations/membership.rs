use qledger_node::key_file::read_key;
use qledger_types::{Evidence, Hash, Operation, Proposal, Signable};

use crate::fixture::{Workspace, wait_until};

const SUBMIT: &str = "membership submit --config devnet/nodes/0/node.toml";

fn apply_change(workspace: &Workspace, proposal: &str) {
    workspace.run_command(&format!("membership propose {proposal} --output first.json"));
    workspace.write_file("second.json", &workspace.read_file("first.json"));
    workspace.run_command("membership approve first.json --operator-key devnet/operators/0.key");
    workspace.run_command("membership approve second.json --operator-key devnet/operators/1.key");
    workspace.assert_failure(&format!("{SUBMIT} first.json"), 1, "expected more than two thirds");
    workspace.run_command(&format!("{SUBMIT} first.json second.json"));
}

#[test]
fn joining_validator_is_needed_for_finality_and_clients_verify_from_genesis() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    workspace.run_command("transfer --from 1 --to 2 --amount 5 --receipt early.json");

    let joiner = devnet.add_node().unwrap();
    let address = devnet.get_layout().load_config(joiner).unwrap().network.listen_address;
    let stake = devnet.get_genesis().validators[3].stake;
    workspace.run_command(&format!(
        "genesis entry --network-name devnet --name joiner --operator new --operator-key devnet/operators/4.key \
         --validator-key devnet/nodes/4/validator.key --address {address} --stake 1 --implementation tree \
         --output entry.json"
    ));
    devnet.start_node(joiner).unwrap();
    let proposals = ["add entry.json", &format!("stake 4 {stake}"), "remove 3", "implementation fifth"];
    proposals.iter().for_each(|proposal| apply_change(&workspace, proposal));
    apply_change(&workspace, "parameters --block-interval-ms 120");

    workspace.run_command("key generate devnet/nodes/4/new.key");
    let rotate = "membership rotate 4 --validator-key devnet/nodes/4/new.key --output rotation.json --operator-key";
    workspace.assert_failure(&format!("{rotate} devnet/operators/0.key"), 1, "not signed by its operator key");
    workspace.run_command(&format!("{rotate} devnet/operators/4.key"));
    workspace.run_command(&format!("{SUBMIT} rotation.json --validator-key devnet/nodes/4/new.key"));
    devnet.get_layout().edit_config(joiner, |config| config.key_path = Some("new.key".into())).unwrap();
    devnet.restart_node(joiner).unwrap();

    // Without validators 2 and 3, only the joiner can be the third implementation.
    let get_status = || devnet.get_layout().build_admin_client(joiner).get_status();
    wait_until(|| get_status().is_ok_and(|status| status.validator == Some(4) && !status.is_abstaining));
    devnet.kill_nodes(&[2, 3]).unwrap();
    workspace.run_command("transfer --from 1 --to 2 --amount 6");
    let joiner_url = devnet.get_layout().get_api_url(joiner).unwrap();
    workspace.run_command(&format!("transfer --from 1 --to 2 --amount 7 --receipt late.json --node {joiner_url}"));
    let membership = workspace.run_for_json("membership list");
    assert_eq!([&membership["epoch"], &membership["parameters"]["block_interval_ms"]], [10, 120]);

    let short_proof: serde_json::Value = serde_json::from_str(&workspace.read_file("late.json")).unwrap();
    assert_eq!((short_proof.get("transitions"), short_proof["receipt"].get("from_balance")), (None, None));
    let id = short_proof["receipt"]["id"].as_str().unwrap();
    workspace.run_command(&format!("receipt {id} --output whole.json --with-transitions"));
    let trusted_header = workspace.run_command("header");
    devnet.stop_all().unwrap();
    workspace.run_command("verify early.json");
    assert!(workspace.run_command("verify late.json").contains("certified by 3 validators"));
    let mut proof: serde_json::Value = serde_json::from_str(&workspace.read_file("whole.json")).unwrap();
    let verify_offline = format!("verify whole.json --trusted-header 0:{}", proof["chain_id"].as_str().unwrap());
    std::fs::rename(workspace.get_path("state"), workspace.get_path("hidden-state")).unwrap();
    workspace.run_command(&verify_offline);
    proof["transitions"].as_array_mut().unwrap().remove(0);
    workspace.write_file("whole.json", &proof.to_string());
    workspace.assert_failure(&verify_offline, 1, "NOT valid");

    for executor in ["flat", "sharded", "paged", "tree"] {
        let report = workspace
            .run_command(&format!("audit devnet/nodes/0/data --executor {executor} --trusted-header {trusted_header}"));
        assert!(report.contains("over 10 membership changes") && report.contains("3 settled"), "{report}");
    }
    workspace.assert_failure("audit devnet/nodes/0/data --to-height 1000000 --wait 0", 1, "the audit FAILED at height");
}

#[test]
fn recorded_evidence_verifies_offline_and_its_offender_is_unjailed() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let (layout, chain_id) = (devnet.get_layout(), devnet.get_genesis().compute_chain_id());
    let key = read_key(&layout.get_validator_key_path(2)).unwrap();
    let [first, second] = [1, 2].map(|byte| {
        Box::new(Proposal { height: 1, round: 50, proposer: 2, block_hash: Hash([byte; 32]) }.sign(&chain_id, &key))
    });
    let operation = Operation::Evidence(Evidence::DoubleProposal { first, second });
    layout.build_admin_client(0).submit_operation(operation).unwrap();
    wait_until(|| workspace.run_command("membership list").contains("JAILED"));
    assert!(workspace.run_command("evidence list --output-directory .").contains("recorded in block"));

    let name = "validator-2-proposals-1-50.json";
    assert!(workspace.run_command(&format!("verify {name}")).contains("operated by operator-2) signed two"));
    workspace.write_file(name, &workspace.read_file(name).replace("\"proposer\": 2", "\"proposer\": 3"));
    workspace.assert_failure(&format!("verify {name}"), 1, "not both signed by one key of validator 3");

    apply_change(&workspace, "unjail 2");
    assert!(!workspace.run_command("membership list").contains("JAILED"));
}

#[test]
fn wrong_keys_are_refused_offline_or_ignored_at_submission() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    let foreign_key = workspace.run_command("key generate foreign.key");
    let approve = "membership approve change.json --operator-key";
    workspace.run_command("membership propose implementation fifth --output change.json");
    workspace.assert_failure(&format!("{approve} foreign.key"), 1, "belongs to no operator of this network");
    apply_change(&workspace, "implementation fifth");

    workspace.run_command("membership propose implementation sixth --output change.json");
    workspace.assert_failure(&format!("{approve} devnet/nodes/0/validator.key"), 1, "holds the validator key of");
    workspace.run_command(&format!("{approve} foreign.key"));
    workspace.run_command(&format!("{approve} devnet/operators/0.key"));
    let warning = format!("ignoring the approval by key {}", foreign_key.trim());
    workspace.assert_failure(&format!("{SUBMIT} change.json"), 1, &warning);
    workspace.run_command(&format!("{approve} devnet/operators/1.key"));
    workspace.run_command(&format!("{SUBMIT} change.json"));

    let rotate = "membership rotate 0 --validator-key devnet/operators/0.key --operator-key devnet/operators/0.key";
    workspace.assert_failure(&format!("{rotate} --output rotation.json"), 1, "which the node must not hold");
}

#[test]
fn replaced_operator_key_signs_no_swap() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let (old_path, config_path) =
        (devnet.get_layout().get_operator_key_path(1), devnet.get_layout().get_config_path(1));
    workspace.run_command("key generate new.key");
    let validator_key = devnet.get_genesis().validators[0].key;
    workspace.assert_failure(&format!("membership propose operator-key 1 {validator_key}"), 1, "is a validator key");
    workspace.run_command("membership propose operator-key 1 new.key");
    let swap = format!("swap --config {} --to paged --operator-key", config_path.display());
    wait_until(|| devnet.get_layout().build_admin_client(1).get_status().unwrap().membership.change_count == 1);
    workspace.assert_failure(&format!("{swap} {}", old_path.display()), 1, "operator key");
    workspace.run_command(&format!("{swap} new.key"));
}
