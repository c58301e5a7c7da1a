//! The options that name a network and its nodes, shared by every client command.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qledger_client::{Client, ClientOptions, ConnectionOptions, RawClient};
use qledger_devnet::Layout;
use qledger_types::{Genesis, TrustedHeader};

use crate::files::read_genesis;

#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkArguments {
    /// The directory of a devnet, which supplies the genesis and the node URLs. As an option, it disables the
    /// QLEDGER_* variables
    #[arg(long, value_name = "DIR", env = "QLEDGER_DEVNET")]
    pub devnet: Option<PathBuf>,
    /// A node's base URL; repeat it or separate with commas for failover
    #[arg(long = "node", value_name = "URL", env = "QLEDGER_NODES", hide_env_values = true, value_delimiter = ',')]
    pub urls: Vec<String>,
    /// The genesis document, against which every answer is verified
    #[arg(long, value_name = "FILE", env = "QLEDGER_GENESIS")]
    pub genesis: Option<PathBuf>,
    /// A recent block that the history must contain, as `qledger header` prints it on a machine that you trust
    #[arg(long, value_name = "HEIGHT:HASH", env = "QLEDGER_TRUSTED_HEADER")]
    pub trusted_header: Option<TrustedHeader>,
    /// The member token; the environment variable keeps it out of the process list
    #[arg(long, env = "QLEDGER_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// PEM certificates to trust instead of the system's
    #[arg(long, value_name = "FILE", env = "QLEDGER_CA_CERTIFICATE")]
    pub ca_certificate: Option<PathBuf>,
}

impl NetworkArguments {
    pub fn get_layout(&self) -> Result<Option<Layout>> {
        self.devnet.as_deref().map(Layout::open).transpose()
    }

    pub fn list_urls(&self) -> Result<Vec<String>> {
        // A comma in a password splits the URL, and only its last part has the `@`.
        self.urls.iter().try_for_each(|url| RawClient::check_url_secrets(url))?;
        match self.get_layout()? {
            _ if !self.urls.is_empty() => Ok(self.urls.clone()),
            Some(layout) => layout.list_api_urls(),
            None => bail!("name the network with --devnet DIR or --node URL"),
        }
    }

    pub fn build_raw_clients(&self) -> Result<Vec<RawClient>> {
        let options = self.build_connection_options()?;
        self.list_urls()?.iter().map(|url| Ok(RawClient::new(url, &options)?)).collect()
    }

    pub fn load_genesis(&self) -> Result<Genesis> {
        if let Some(path) = &self.genesis {
            return read_genesis(path);
        }
        match self.get_layout()? {
            Some(layout) => layout.load_genesis(),
            None => bail!("name the network with --devnet DIR, or with --genesis FILE and --node URL"),
        }
    }

    pub fn build_connection_options(&self) -> Result<ConnectionOptions> {
        let read_file = |path: &PathBuf| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
        let mut root_certificates_pem = self.ca_certificate.as_ref().map(read_file).transpose()?;
        let mut token = self.token.clone();
        if let Some(layout) = self.get_layout()? {
            root_certificates_pem = root_certificates_pem.or(layout.read_api_certificate()?.map(String::into_bytes));
            token = token.or(layout.read_api_token()?);
        }
        Ok(ConnectionOptions { token, root_certificates_pem, ..ConnectionOptions::default() })
    }

    /// `timeout` applies to each call, over all nodes and retries.
    pub fn build_client(&self, timeout: Duration) -> Result<Client> {
        let (connection, trusted_header) = (self.build_connection_options()?, self.trusted_header);
        let options = ClientOptions { connection, timeout, trusted_header, ..Default::default() };
        Ok(Client::new(self.load_genesis()?, &self.list_urls()?, options)?)
    }
}

/// Makes each command with `--devnet` ignore the `QLEDGER_*` variables, which may describe a production network.
pub fn remove_network_variables(command: clap::Command) -> clap::Command {
    let has_devnet = command.get_arguments().any(|argument| argument.get_id() == "devnet");
    let command = if has_devnet { command.mut_args(|argument| argument.env(None)) } else { command };
    command.mut_subcommands(remove_network_variables)
}

/// Runs the asynchronous part of a command on the current thread.
pub fn run_async<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    // Dropping it would wait for the blocking tasks of abandoned calls, such as a write to a stalled disk.
    runtime.shutdown_background();
    result
}
