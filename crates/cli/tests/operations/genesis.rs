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
    workspace
        .write_file("accounts.csv", &format!("key,balance\n{0},5\n{0},7\n", derive_validator_key(9).get_public_key()));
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
    workspace.write_file("devnet/genesis.json", &genesis.replace("host1", "host9"));
    workspace.assert_failure("genesis verify 1.json", 1, "lacks or changes the entry");
}

/// Each key with the cause that its error names.
fn list_unusable_keys() -> [(String, &'static str); 3] {
    [
        ("00".repeat(32), "has small order"),
        (format!("02{}", "00".repeat(31)), "is not an Ed25519 public key"),
        (format!("f0{}7f", "ff".repeat(30)), "is not the canonical encoding"),
    ]
}

#[test]
fn unusable_account_key_and_truncated_or_ambiguous_balance_are_refused() {
    let workspace = Workspace::create();
    let assemble = assemble_genesis(&workspace) + " 0.json 1.json 2.json 3.json";
    let usable_row = format!("{},50\n", derive_validator_key(9).get_public_key());
    for ((key, cause), (rows_before, rows_after)) in list_unusable_keys().iter().zip([(0, 0), (1, 40_000), (20_000, 1)])
    {
        let (prefix, suffix) = (usable_row.repeat(rows_before), usable_row.repeat(rows_after));
        workspace.write_file("accounts.csv", &format!("key,balance\n{prefix}{key},0\n{suffix}"));
        workspace.assert_failure(&assemble, 1, &format!("line {}: key {key} {cause}", rows_before + 2));
    }
    workspace.write_file("accounts.csv", &format!("key,balance\n{}", usable_row.trim_end_matches("0\n")));
    workspace.assert_failure(&assemble, 1, "may be truncated");
    workspace.write_file("accounts.csv", &format!("key,balance,name\n{},000\n", usable_row.trim_end()));
    workspace.assert_failure(&assemble, 1, "line 2: name 000 is ambiguous");
    assert_eq!(workspace.get_path("other").read_dir().unwrap().count(), 0);
}

#[test]
fn unusable_operator_key_is_refused() {
    let workspace = Workspace::create();
    let assemble = assemble_genesis(&workspace) + " 0.json 1.json 2.json 3.json";
    let mut file: serde_json::Value = serde_json::from_str(&workspace.read_file("0.json")).unwrap();
    // The all-zero signature is valid for the all-zero key.
    file["entry"]["signature"] = "00".repeat(64).into();
    let (operator_key, zero_key) = (workspace.run_command("key show 0.key"), "00".repeat(32));
    workspace.write_file("0.json", &file.to_string().replace(operator_key.trim(), &zero_key));
    workspace.assert_failure(&assemble, 1, "has small order");
    let genesis = workspace.read_file("devnet/genesis.json");
    workspace.write_file("devnet/genesis.json", &genesis.replace(operator_key.trim(), &zero_key));
    workspace.assert_failure("genesis verify", 1, "validator \"v0\": key 0000");
}

#[test]
fn existing_checkpoint_is_preserved() {
    let workspace = Workspace::create();
    let assemble = assemble_genesis(&workspace) + " 0.json 1.json 2.json 3.json";
    std::fs::create_dir(workspace.get_path("other")).unwrap();
    workspace.write_file("other/genesis.checkpoint", "another network");
    workspace.assert_failure(&assemble, 2, "cannot reproduce");
    assert_eq!(workspace.read_file("other/genesis.checkpoint"), "another network");
}
