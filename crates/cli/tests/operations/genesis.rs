use qledger_types::Hash;
use qledger_types::testing::derive_validator_key;

use crate::fixture::Workspace;

fn assemble_genesis(workspace: &Workspace) -> String {
    let mut entries = String::new();
    for (id, implementation) in (0..).zip(["flat", "sharded", "paged", "tree", "flat"]) {
        let key = derive_validator_key(id).get_public_key();
        workspace.run_command(&format!("key generate {id}.key"));
        workspace.run_command(&format!(
            "genesis entry --network-name test --name v{id} --operator o{id} --operator-key {id}.key --validator-key \
             {key} --address host{id}:7300 --stake 10 --implementation {implementation} --output {id}.json"
        ));
        entries += &format!(" {id}.json");
    }
    workspace.write_file("accounts.csv", &format!("key,balance\n{0},5\n{0},7\n", Hash([1; 32])));
    let command = "genesis assemble --network-name test --accounts accounts.csv --time 2027-01-01T00:00:00Z";
    let output = workspace.run_command(&format!("{command} --output-directory devnet {entries}"));
    assert!(output.contains("supply    12"), "{output}");
    format!("{command} --output-directory other")
}

#[test]
fn assembly_is_reproducible_and_tampering_is_detected() {
    let workspace = Workspace::create();
    let assemble = assemble_genesis(&workspace);
    workspace.assert_failure(&format!("{assemble} 0.json 1.json 4.json"), 1, "no quorum is possible");
    workspace.assert_failure(&format!("{assemble} 0.json 1.json 2.json 2.json"), 1, "two validators are named");
    workspace.write_file("edited.json", &workspace.read_file("3.json").replace("tree", "flat"));
    workspace.assert_failure(&format!("{assemble} edited.json"), 1, "changed after it was signed");
    workspace.run_command(&format!("{assemble} 4.json 3.json 2.json 1.json 0.json"));
    let genesis = workspace.read_file("devnet/genesis.json");
    assert_eq!(workspace.read_file("other/genesis.json"), genesis);

    workspace.run_command("genesis verify 1.json --accounts accounts.csv");
    workspace.write_file("accounts.csv", &workspace.read_file("accounts.csv").replace(",7", ",8"));
    workspace.assert_failure("genesis verify --accounts accounts.csv", 1, "gives state root");
    workspace.write_file("accounts.csv", &format!("key,balance\n{},5\n", Hash::ZERO));
    workspace.assert_failure(
        "genesis verify --accounts accounts.csv",
        1,
        "line 2 is the first to fund the all-zero key",
    );
    workspace.write_file("devnet/genesis.json", &genesis.replace("host1", "host9"));
    workspace.assert_failure("genesis verify 1.json", 1, "lacks or changes the entry");
}
