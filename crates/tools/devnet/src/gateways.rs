//! Test banks, each with a gateway process, on a running devnet.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_gateway::build_iban;
use qledger_node::key_file::generate_key;
use qledger_types::{AccountId, AssetId, Hash, MemberId, PublicKey};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::manifest::write_json;
use crate::process::{ProcessGroup, Spawner};
use crate::{Layout, PortReservation};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// An item of `gateways.json`.
#[derive(Serialize, Deserialize)]
pub struct TestBank {
    pub bic: String,
    /// By currency code.
    pub accounts: BTreeMap<String, AccountId>,
    /// One customer's.
    pub iban: String,
    pub url: String,
    pub token: String,
    pub approver_token: String,
    /// Those of the bank's API and of the peers' API.
    pub ports: [u16; 2],
    pub pid: u32,
}

/// Dropping it kills the gateways, which loses nothing.
pub struct Gateways {
    banks: Vec<TestBank>,
    processes: Vec<ProcessGroup>,
    spawner: Spawner,
    _reservation: PortReservation,
}

impl Gateways {
    /// Resumes the devnet's banks, or else creates them with `open_account`. Returns once each takes payments.
    pub fn start(
        layout: &Layout,
        program: &Path,
        bank_count: usize,
        open_account: impl Fn(MemberId, AssetId, PublicKey) -> Result<AccountId>,
    ) -> Result<Self> {
        let manifest_path = layout.get_directory().join("gateways.json");
        let (banks, reservation) = if manifest_path.exists() {
            let banks: Vec<TestBank> = serde_json::from_slice(&fs::read(&manifest_path)?)?;
            ensure!(
                banks.len() == bank_count,
                "--gateways is {bank_count}, but the existing devnet has {}",
                banks.len()
            );
            let reservation = PortReservation::reserve_exact(banks.iter().flat_map(|bank| bank.ports).collect())?;
            (banks, reservation)
        } else {
            let reservation = PortReservation::reserve_free(2 * bank_count)?;
            (generate_banks(layout, reservation.get_ports(), open_account)?, reservation)
        };
        let mut gateways =
            Self { banks, processes: Vec::new(), spawner: Spawner::start(None)?, _reservation: reservation };
        let get_path = |index: usize, name: &str| layout.get_directory().join(format!("gateways/{index}/{name}"));
        for (index, bank) in gateways.banks.iter_mut().enumerate() {
            let log = File::options().create(true).append(true).open(get_path(index, "gateway.log"))?;
            let mut command = Command::new(program);
            command.args(["gateway", "--config"]).arg(get_path(index, "gateway.toml"));
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            gateways.processes.push(gateways.spawner.spawn_group(command)?);
            bank.pid = gateways.processes[index].get_pid();
        }
        write_json(&manifest_path, &gateways.banks)?;
        let deadline = Instant::now() + START_TIMEOUT;
        for (index, (bank, process)) in gateways.banks.iter().zip(&gateways.processes).enumerate() {
            while !is_ready(bank).unwrap_or(false) {
                let log_path = get_path(index, "gateway.log");
                ensure!(
                    !process.has_exited() && Instant::now() < deadline,
                    "gateway {index} did not start; see {}",
                    log_path.display()
                );
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(gateways)
    }

    pub fn list_banks(&self) -> &[TestBank] {
        &self.banks
    }
}

impl Drop for Gateways {
    fn drop(&mut self) {
        self.processes.drain(..).for_each(|process| drop(process.kill_and_reap()));
    }
}

fn is_ready(bank: &TestBank) -> std::io::Result<bool> {
    let (mut stream, mut status_line) = (TcpStream::connect((Ipv4Addr::LOCALHOST, bank.ports[0]))?, [0; 12]);
    stream.set_read_timeout(Some(Duration::from_secs(5)))?;
    stream.write_all(format!("GET /v1/status HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", bank.token).as_bytes())?;
    stream.read_exact(&mut status_line).map(|()| status_line.ends_with(b"200"))
}

fn generate_banks(
    layout: &Layout,
    ports: &[u16],
    open_account: impl Fn(MemberId, AssetId, PublicKey) -> Result<AccountId>,
) -> Result<Vec<TestBank>> {
    let root = layout.get_directory().join("gateways");
    (fs::DirBuilder::new().mode(0o700).create(&root)).with_context(|| format!("cannot create {}", root.display()))?;
    let (mut banks, mut directory, mut environment) = (Vec::new(), "[currencies]\n".to_owned(), String::new());
    let assets = layout.load_genesis()?.rules.map(|rules| rules.assets).unwrap_or_default();
    directory.extend(assets.iter().map(|asset| format!("{} = {}\n", asset.code, asset.scale)));
    let nodes = layout.list_api_urls()?;
    for (index, &[api_port, peer_port]) in ports.as_chunks().0.iter().enumerate() {
        let (letter, bank_directory) = (char::from(b'A' + index as u8), root.join(index.to_string()));
        let (bic, bank_code) = (format!("BNK{letter}DEFF"), format!("{}0000000", index + 1));
        fs::create_dir(&bank_directory)?;
        let (mut accounts, mut account_tables, mut account_lines) = (BTreeMap::new(), String::new(), String::new());
        for (asset_id, code) in (0..).zip(assets.iter().map(|asset| &asset.code)) {
            let key = generate_key(&bank_directory.join(format!("{code}.key")))?.get_public_key();
            let account = open_account(index as MemberId + 1, asset_id, key)?;
            accounts.insert(code.clone(), account);
            account_tables += &format!(
                "\n[[accounts]]\ncurrency = \"{code}\"\nkey = \"{code}.key\"\napproval_threshold = \"100000\"\n"
            );
            account_lines += &format!("accounts.{code} = {account}\n");
        }
        let identity = rcgen::generate_simple_self_signed([bic.clone()])?;
        let fingerprint = Hash(Sha256::digest(identity.cert.der()).into());
        let [token, approver_token] = [(); 2].map(|()| Hash(rand::random()).to_string());
        let config = format!(
            "bic = \"{bic}\"\ndirectory_file = \"../directory.toml\"\ndata_directory = \"data\"\n\n\
             [api]\nlisten_address = \"127.0.0.1:{api_port}\"\ntokens_file = \"tokens\"\n\n\
             [network]\ngenesis = \"../../genesis.json\"\nnodes = {nodes:?}\n\n\
             [peers]\nlisten_address = \"127.0.0.1:{peer_port}\"\ntls_certificate = \"peer.crt\"\ntls_key = \"peer.key\"\n\
             {account_tables}"
        );
        for (name, content) in [
            ("gateway.toml", config),
            ("tokens", format!("core-banking {token} payer\ntreasurer {approver_token} approver\n")),
            ("peer.crt", identity.cert.pem()),
            ("peer.key", identity.signing_key.serialize_pem()),
        ] {
            fs::write(bank_directory.join(name), content)?;
        }
        directory += &format!(
            "\n[[banks]]\nbic = \"{bic}\"\niban_prefixes = [\"DE{bank_code}\"]\n{account_lines}\
             gateway_url = \"https://127.0.0.1:{peer_port}\"\ncertificates = [\"{fingerprint}\"]\n"
        );
        let (iban, url) = (build_iban("DE", &format!("{bank_code}0000000001")), format!("http://127.0.0.1:{api_port}"));
        environment +=
            &format!("GATEWAY_{letter}={url}\nTOKEN_{letter}={token}\nAPPROVER_TOKEN_{letter}={approver_token}\n");
        banks.push(TestBank { bic, accounts, iban, url, token, approver_token, ports: [api_port, peer_port], pid: 0 });
    }
    fs::write(root.join("directory.toml"), directory)?;
    fs::write(layout.get_directory().join("gateways.env"), environment)?;
    Ok(banks)
}
