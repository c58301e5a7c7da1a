//! `qledger signer`, and keys in a SoftHSM token.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use qledger_devnet::PortReservation;
use qledger_node::key_file::read_key;
use qledger_node::signer::RemoteSignerConfig;

use crate::fixture::{TIMEOUT, Workspace, wait_until};

const MODULE_PATH: &str = "/usr/lib/softhsm/libsofthsm2.so";

fn run_shell(workspace: &Workspace, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(workspace.get_path(""));
    let output = command.env("SOFTHSM2_CONF", workspace.get_path("softhsm.conf")).output().unwrap();
    assert!(output.status.success(), "{script} needs the Debian package softhsm2: {output:?}");
}

fn create_token(workspace: &Workspace) {
    workspace
        .write_file("softhsm.conf", &format!("directories.tokendir = {}\n", workspace.get_path("tokens").display()));
    workspace.write_file("pin", "1234\r\n");
    run_shell(workspace, "mkdir tokens; softhsm2-util --init-token --free --label 'My Bank' --pin 1234 --so-pin 5678");
}

fn build_uri(object: &str) -> String {
    format!("pkcs11:token=My%20Bank;object={object}?module-path={MODULE_PATH}&pin-source=pin")
}

/// Deletes the key file, and returns the key's URI.
fn move_key_to_token(workspace: &Workspace, path: &Path, object: &str) -> String {
    let prefix = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    std::fs::write(workspace.get_path("key.der"), [&prefix[..], &read_key(path).unwrap().to_seed()].concat()).unwrap();
    run_shell(
        workspace,
        &format!(
            "{{ echo -----BEGIN PRIVATE KEY-----; base64 key.der; echo -----END PRIVATE KEY-----; }} >key.pem
             softhsm2-util --import key.pem --token 'My Bank' --label {object} --id 01 --pin 1234"
        ),
    );
    std::fs::remove_file(path).unwrap();
    build_uri(object)
}

struct SignerProcess(Child);

impl SignerProcess {
    fn start(workspace: &Workspace, arguments: &str) -> Self {
        let mut process = Self(workspace.build_command(arguments).stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(process.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("Signing with key"), "{line}");
        process
    }
}

impl Drop for SignerProcess {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

#[test]
fn token_errors_name_their_cause() {
    let (workspace, uri) = (Workspace::create(), build_uri("operator"));
    create_token(&workspace);
    let public_key = workspace.run_command(&format!("key generate {uri}"));
    let without_pin = uri.replace("&pin-source=pin", "");
    assert_eq!(workspace.run_command(&format!("key show {without_pin}")), public_key);
    workspace.assert_failure(&format!("key generate {uri}"), 1, "already has a key");
    workspace.assert_failure(&format!("key show {}", build_uri("other")), 1, "0 Ed25519 objects");
    workspace.assert_failure(&format!("key show {}", uri.replace("Bank", "Shop")), 1, "0 tokens match");
    workspace.assert_failure(&format!("key show {}", uri.replace(".so", ".none")), 1, "cannot load PKCS#11 module");

    workspace.run_command("key generate validator.key");
    let sign_entry = "genesis entry --network-name test --name v --operator o --validator-key validator.key \
                      --address host:7300 --stake 1 --implementation flat --output entry.json --operator-key";
    workspace.assert_failure(&format!("{sign_entry} {without_pin}"), 1, "need the PIN in `pin-source`");
    assert!(workspace.run_command(&format!("{sign_entry} {uri}")).contains(public_key.trim()));
    workspace.write_file("pin", "4321");
    workspace.assert_failure(&format!("{sign_entry} {uri}"), 1, "refused the PIN");
}

#[test]
fn account_and_operator_keys_sign_in_a_token() {
    let (workspace, account_uri) = (Workspace::create(), build_uri("account"));
    let devnet = workspace.start_devnet();
    create_token(&workspace);
    workspace.run_command(&format!("key generate {account_uri}"));
    workspace.run_command(&format!("account rotate-key 5 --new-key {account_uri}"));
    workspace.run_command(&format!("transfer --from 5 --to 6 --amount 7 --key {account_uri}"));
    workspace.write_file("batch.csv", "id,from,to,amount\na,5,6,20\n");
    workspace.run_command(&format!(
        "pay batch.csv --total 20 --key {account_uri} {}",
        crate::fixture::format_batch_options()
    ));
    assert_eq!(workspace.run_for_json("balance 6")["balance"], "1000000027");

    let operator_uri = move_key_to_token(&workspace, &devnet.get_layout().get_operator_key_path(3), "operator");
    workspace.run_command(&format!("swap --config devnet/nodes/3/node.toml --to paged --operator-key {operator_uri}"));
    assert_eq!(workspace.wait_for_status(3)["nodes"][3]["status"]["implementation"], "paged");
}

/// No quorum exists without validator 0, and the transfers enter through its lane.
#[test]
fn node_without_a_key_votes_through_a_signer_and_survives_its_restart() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let (layout, reservation) = (devnet.get_layout().clone(), PortReservation::reserve_free(1).unwrap());
    let address = format!("127.0.0.1:{}", reservation.get_ports()[0]);
    let transfer = format!("transfer --from 1 --to 2 --amount 1 --node {}", layout.get_api_url(0).unwrap());
    devnet.kill_node(0).unwrap();
    create_token(&workspace);
    let uri = move_key_to_token(&workspace, &layout.get_validator_key_path(0), "validator");
    let client_key = workspace.run_command("key generate client.key");
    let arguments =
        format!("signer --key {uri} --data-dir signer --listen-address {address} --client-key {client_key}");
    let (validator_key, client_key_path) = (devnet.get_genesis().validators[0].key, workspace.get_path("client.key"));
    let signer_config = Some(RemoteSignerConfig { address, validator_key, client_key_path });
    layout.edit_config(0, |config| (config.key_path, config.signer) = (None, signer_config)).unwrap();
    workspace.assert_failure("node check --config devnet/nodes/0/node.toml", 1, "cannot use the signer");

    devnet.start_node(0).unwrap();
    let signer = SignerProcess::start(&workspace, &arguments);
    devnet.wait_until_ready(TIMEOUT).unwrap();
    assert!(workspace.run_command("node check --config devnet/nodes/0/node.toml").contains("validator 0"));
    workspace.run_command(&transfer);

    drop(signer);
    let mut pending_transfer = workspace.build_command(&transfer).spawn().unwrap();
    wait_until(|| std::fs::read_to_string(layout.get_log_path(0)).unwrap().contains("a request to the signer failed"));
    let _signer = SignerProcess::start(&workspace, &arguments);
    assert!(pending_transfer.wait().unwrap().success());

    // The signer's record is complete, so the node needs no answer from validator 3.
    devnet.kill_nodes(&[0, 3]).unwrap();
    std::fs::remove_dir_all(layout.get_data_dir(0)).unwrap();
    devnet.start_node(0).unwrap();
    workspace.run_command(&transfer);
    assert_eq!(workspace.run_for_json("balance 2")["balance"], "1000000003");
}
