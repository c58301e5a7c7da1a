//! `qledger-chaos record`, for a network that runs elsewhere and whose faults something else causes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qledger_client::ConnectionOptions;
use qledger_devnet::Layout;
use qledger_types::Genesis;

use super::{Recorder, RecorderOptions};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct RecordOptions {
    /// The directory to write the history to; it must be empty or absent
    #[arg(long, value_name = "DIR")]
    history: PathBuf,
    /// The directory of a devnet, which supplies the genesis, node URLs, token and CA certificate
    #[arg(long, value_name = "DIR")]
    devnet: Option<PathBuf>,
    /// A node's base URL; repeat it or separate with commas
    #[arg(long = "node", value_name = "URL", value_delimiter = ',')]
    urls: Vec<String>,
    /// The genesis document of a network whose accounts have the test keys
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The member token
    #[arg(long, env = "QLEDGER_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// PEM certificates to trust instead of the system's
    #[arg(long, value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// Transactions per second
    #[arg(long, default_value_t = 1000)]
    rate: u64,
    /// How long the load lasts; SIGINT ends it early. Every fault must be healed by then
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Seeds the load [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,
}

pub fn record_history(options: RecordOptions) -> Result<()> {
    let layout = options.devnet.as_deref().map(Layout::open).transpose()?;
    let read_file = |path: &PathBuf| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    let genesis: Genesis = match (&options.genesis, &layout) {
        (Some(path), _) if layout.is_some() || !options.urls.is_empty() => {
            serde_json::from_slice(&read_file(path)?).with_context(|| format!("cannot parse {}", path.display()))?
        }
        (None, Some(layout)) => layout.load_genesis()?,
        _ => bail!("name the network with --devnet DIR, or with --genesis FILE and --node URL"),
    };
    let (mut urls, mut token) = (options.urls, options.token);
    let mut root_certificates_pem = options.ca_certificate.as_ref().map(read_file).transpose()?;
    if let Some(layout) = &layout {
        urls = if urls.is_empty() { layout.list_api_urls()? } else { urls };
        token = token.or(layout.read_api_token()?);
        root_certificates_pem = root_certificates_pem.or(layout.read_api_certificate()?.map(String::into_bytes));
    }
    tokio::runtime::Runtime::new()?.block_on(async {
        let recorder = Recorder::start(RecorderOptions {
            genesis: &genesis,
            urls,
            connection: ConnectionOptions { token, root_certificates_pem, ..ConnectionOptions::default() },
            history_directory: &options.history,
            rate: options.rate,
            seed: options.seed,
            has_fault_log: false,
        })
        .await?;
        println!("recording with seed {}", options.seed);
        let print_progress = async {
            while !recorder.is_stopping() {
                tokio::time::sleep(PROGRESS_INTERVAL).await;
                println!("{}", recorder.describe_progress());
            }
        };
        tokio::select! {
            () = print_progress => {}
            () = tokio::time::sleep(Duration::from_secs(options.seconds)) => {}
            result = tokio::signal::ctrl_c() => result?,
        }
        println!("load stopped; waiting for results and reading back");
        recorder.finish_recording().await?;
        println!("{}; the history is in {}", recorder.describe_progress(), options.history.display());
        Ok(())
    })
}
