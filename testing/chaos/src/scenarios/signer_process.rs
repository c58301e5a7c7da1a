//! A `qledger signer` process, which is killed when it is dropped.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::Result;
use qledger_node::key_file::{generate_key, read_key};
use qledger_node::signer::RemoteSignerConfig;
use qledger_types::PublicKey;

use crate::harness::{Harness, find_binary};

pub struct SignerProcess {
    command: Command,
    child: Child,
    address: String,
    log_path: PathBuf,
    data_directory: PathBuf,
    pub validator_key: PublicKey,
}

fn get_client_key_path(harness: &Harness, node_index: usize) -> PathBuf {
    harness.devnet.get_layout().get_node_directory(node_index).join("client.key")
}

/// Generates the key at the first call.
pub fn load_client_key(harness: &Harness, node_index: usize) -> Result<PublicKey> {
    let path = get_client_key_path(harness, node_index);
    Ok(if path.exists() { read_key(&path)?.get_public_key() } else { generate_key(&path)?.get_public_key() })
}

impl SignerProcess {
    /// It serves the first of `node_indexes`, and keeps its data and its log beside `key_path`.
    pub fn start(harness: &Harness, key_path: &Path, port: u16, node_indexes: &[usize]) -> Result<Self> {
        Self::start_command(harness, &[find_binary("qledger")?.display().to_string()], key_path, port, node_indexes)
    }

    /// Like [`Self::start`], with `words` in place of `qledger`.
    pub fn start_command(
        harness: &Harness,
        words: &[String],
        key_path: &Path,
        port: u16,
        node_indexes: &[usize],
    ) -> Result<Self> {
        let (log_path, data_directory) = (key_path.with_extension("signer.log"), key_path.with_extension("signer"));
        let address = format!("127.0.0.1:{port}");
        let log = File::options().create(true).append(true).open(&log_path)?;
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).args(["signer", "--listen-address", &address]);
        for node_index in node_indexes {
            command.args(["--client-key", &load_client_key(harness, *node_index)?.to_string()]);
        }
        command.arg("--genesis").arg(harness.devnet.get_layout().get_genesis_path());
        command.arg("--data-dir").arg(&data_directory);
        command.arg("--key").arg(key_path).stdout(log.try_clone()?).stderr(log);
        let validator_key = read_key(key_path)?.get_public_key();
        Ok(Self { child: command.spawn()?, command, address, log_path, data_directory, validator_key })
    }

    pub fn read_log(&self) -> Result<String> {
        Ok(std::fs::read_to_string(&self.log_path)?)
    }

    /// From its next start, the node uses this signer instead of its key file.
    pub fn configure_node(&self, harness: &Harness, node_index: usize) -> Result<()> {
        let (address, client_key_path) = (self.address.clone(), get_client_key_path(harness, node_index));
        harness.devnet.get_layout().edit_config(node_index, |config| {
            config.key_path = None;
            config.signer = Some(RemoteSignerConfig { address, validator_key: self.validator_key, client_key_path });
        })
    }

    fn kill_child(&mut self) -> Result<()> {
        Ok(self.child.kill().and_then(|()| self.child.wait()).map(drop)?)
    }

    pub fn restart_child(&mut self) -> Result<()> {
        self.kill_child()?;
        self.child = self.command.spawn()?;
        Ok(())
    }

    /// Like [`Self::restart_child`], after the loss of the signer's and the guard's record.
    pub fn restart_without_records(&mut self) -> Result<()> {
        self.kill_child()?;
        std::fs::remove_dir_all(&self.data_directory)?;
        self.restart_child()
    }
}

impl Drop for SignerProcess {
    fn drop(&mut self) {
        drop(self.kill_child());
    }
}
