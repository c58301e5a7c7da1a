//! The shared state of one gateway process, its start, and the path of the bank's own payments.

use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use qledger_client::{Client, ClientOptions, ConnectionOptions, StateLocation};
use qledger_types::{AccountId, Genesis, Reference, SigningKey};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::batching::Batcher;
use crate::commitment::{SaltSecret, check_adopted_debit};
use crate::config::{AccountConfig, Config, read_text};
use crate::directory::{Bank, Directory};
use crate::error::{ErrorCode, GatewayError};
use crate::fence::{Fence, select_result};
use crate::indexer::AccountProgress;
use crate::instruction::{Instruction, get_clock_ms};
use crate::journal::{Admission, Candidate, HistoryRequirement, Journal, Location, build_reuse_error};
use crate::money::{format_amount, parse_amount};
use crate::peers::Peers;
use crate::record::{Decision, PaymentStatus, Record, Stage, derive_reference};
use crate::server::{bind_listener, serve_connections};
use crate::settlement::{MAX_ACTIVE_PAYMENTS, Settlement};
use crate::tokens::Tokens;
use crate::webhooks::Webhooks;
use crate::{api, indexer, offsetting, peers, predecessor, release, settlement, tls, webhooks};

/// Half of what the ledger allows (V40), which leaves the rest for this machine's clock.
pub const MAX_CLOCK_SKEW_MS: u64 = qledger_types::MAX_CLOCK_SKEW_MS / 2;

pub type KeyOpener = fn(&Path) -> Result<Arc<dyn SigningKey>>;

/// One of the bank's settlement accounts.
pub struct Account {
    pub id: AccountId,
    pub currency: String,
    pub decimal_count: u8,
    pub key: Arc<dyn SigningKey>,
    pub salt_secret: SaltSecret,
    pub approval_threshold: Option<u64>,
    pub low_balance: Option<u64>,
    pub start_after_entry: u64,
    pub progress: watch::Sender<AccountProgress>,
    /// A proved lower bound of the ledger's floor (V41). No order with an earlier time can still execute.
    pub floor_ms: AtomicU64,
}

impl Account {
    fn open(config: &AccountConfig, bank: &Bank, directory: &Directory, open_key: KeyOpener) -> Result<Self> {
        let currency = &config.currency;
        let id = *bank
            .accounts
            .get(currency)
            .with_context(|| format!("the directory gives {} no account in {currency:?}", bank.bic))?;
        let decimal_count = directory.currencies[currency];
        let parse_setting = |name: &str, text: &Option<String>| {
            let amount = text.as_ref().map(|text| parse_amount(text, currency, decimal_count)).transpose();
            amount.map_err(|reason| anyhow::anyhow!("{name}: {}", reason.message))
        };
        let key = open_key(&config.key)?;
        let salt_secret =
            SaltSecret::derive_from_key(&*key).with_context(|| format!("the key of account {id} cannot sign"))?;
        Ok(Self {
            id,
            currency: currency.clone(),
            decimal_count,
            key,
            salt_secret,
            approval_threshold: parse_setting("approval_threshold", &config.approval_threshold)?,
            low_balance: parse_setting("low_balance", &config.low_balance)?,
            start_after_entry: config.start_after_entry,
            progress: watch::Sender::default(),
            floor_ms: AtomicU64::new(0),
        })
    }

    pub fn format_amount(&self, units: u64) -> String {
        format_amount(units, self.decimal_count)
    }
}

pub fn list_history_requirements(accounts: &[Account]) -> Vec<HistoryRequirement> {
    let build_requirement = |account: &Account| HistoryRequirement {
        account: account.id,
        entry_number: account.progress.borrow().get_required_entry(),
        is_partial: account.start_after_entry > 0,
    };
    accounts.iter().map(build_requirement).collect()
}

pub struct Gateway {
    pub bic: String,
    pub start_time_ms: u64,
    pub directory: Directory,
    pub accounts: Arc<[Account]>,
    pub client: Client,
    pub journal: Journal,
    pub admissions: Batcher<Candidate, Admission>,
    pub settlement: Settlement,
    pub peers: Peers,
    pub webhooks: Webhooks,
    pub tokens: Tokens,
}

/// Serves until SIGINT or SIGTERM. Nothing needs saving then, because the journal has every payment.
pub async fn run_gateway(config: Config, genesis: Genesis, open_key: KeyOpener) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let api_tls = match (&config.api.tls_certificate, &config.api.tls_key) {
        (Some(certificate), Some(key)) => Some(tls::build_server_config(certificate, key, None)?),
        (None, None) if config.api.listen_address.ip().is_loopback() => None,
        _ => anyhow::bail!(
            "api.tls_certificate and api.tls_key are both required, unless both are absent and api.listen_address is loopback"
        ),
    };
    let gateway = Gateway::open(&config, genesis, open_key).await?;
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit of open files")?;
    if let Some(peer_config) = &config.peers {
        let fingerprints = gateway.directory.banks.iter().flat_map(|bank| bank.certificates.clone()).collect();
        let peer_tls =
            tls::build_server_config(&peer_config.tls_certificate, &peer_config.tls_key, Some(fingerprints))?;
        let listener = bind_listener(peer_config.listen_address)?;
        tokio::spawn(serve_connections(listener, Some(peer_tls), peers::build_router(Arc::clone(&gateway))));
    }
    tokio::spawn(serve_connections(
        bind_listener(config.api.listen_address)?,
        api_tls,
        api::build_router(Arc::clone(&gateway)),
    ));
    tokio::spawn(settlement::resume_payments(Arc::clone(&gateway)));
    for account_index in 0..gateway.accounts.len() {
        tokio::spawn(indexer::follow_statement(Arc::clone(&gateway), account_index));
        tokio::spawn(predecessor::exclude_earlier_orders(Arc::clone(&gateway), account_index));
        tokio::spawn(release::serve_queue(Arc::clone(&gateway), account_index));
        tokio::spawn(release::follow_floor(Arc::clone(&gateway), account_index));
        tokio::spawn(offsetting::offset_queue(Arc::clone(&gateway), account_index));
        tokio::spawn(webhooks::deliver_credits(Arc::clone(&gateway), account_index));
        tokio::spawn(webhooks::report_low_balance(Arc::clone(&gateway), account_index));
    }
    tracing::info!(bic = gateway.bic, address = %config.api.listen_address, "the gateway is listening");
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

fn build_client(config: &Config, genesis: Genesis) -> Result<Client> {
    let connection = ConnectionOptions {
        token: config.network.token_file.as_deref().map(read_text).transpose()?,
        root_certificates_pem: config
            .network
            .ca_certificate
            .as_deref()
            .map(read_text)
            .transpose()?
            .map(String::into_bytes),
        ..ConnectionOptions::default()
    };
    // The layout of `$XDG_STATE_HOME`, so that `qledger restart accept` can reach it.
    let state = StateLocation::Directory(config.data_directory.join("qledger"));
    Ok(Client::new(genesis, &config.network.nodes, ClientOptions { connection, state, ..ClientOptions::default() })?)
}

impl Gateway {
    async fn open(config: &Config, genesis: Genesis, open_key: KeyOpener) -> Result<Arc<Self>> {
        let directory = Directory::load(&config.directory_file)?;
        let bank = directory
            .find_bank(&config.bic)
            .with_context(|| format!("bic {:?} is not in the directory", config.bic))?;
        let open_account = |account| Account::open(account, bank, &directory, open_key);
        let accounts: Arc<[Account]> = config.accounts.iter().map(open_account).collect::<Result<_>>()?;
        for currency in bank.accounts.keys() {
            let table_count = accounts.iter().filter(|account| account.currency == *currency).count();
            ensure!(table_count == 1, "currency {currency} has {table_count} [[accounts]] tables, expected 1");
        }
        let (peers, webhooks) =
            (Peers::new(config.peers.as_ref(), &directory, bank)?, Webhooks::new(&config.webhooks)?);
        let tokens = Tokens::load(&config.api.tokens_file)?;
        (std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&config.data_directory))
            .with_context(|| format!("cannot create {}", config.data_directory.display()))?;
        let location = match &config.postgres {
            Some(postgres) => Location::from_postgres_config(postgres)?,
            None => Location::Sqlite(config.data_directory.join("journal.sqlite")),
        };
        let (client, bic) = (build_client(config, genesis)?, bank.bic.clone());
        let journal = Journal::open(location, client.get_chain_id().to_string(), bic.clone()).await?;
        let shared = (journal.clone(), Arc::clone(&accounts), bic.clone());
        let admissions = Batcher::start(move |candidates| {
            let (journal, accounts, bic) = shared.clone();
            let history = list_history_requirements(&accounts);
            async move { Ok(journal.run_write(move |database| database.admit_records(&bic, &history, candidates)).await?) }
        });
        let (settlement, receiver) = Settlement::new(journal.clone());
        let gateway = Arc::new(Self {
            bic,
            start_time_ms: get_clock_ms(),
            directory,
            accounts,
            client,
            journal,
            admissions,
            settlement,
            peers,
            webhooks,
            tokens,
        });
        tokio::spawn(settlement::dispatch_batches(Arc::clone(&gateway), receiver));
        Ok(gateway)
    }

    pub fn find_account(&self, id: AccountId) -> Option<&Account> {
        self.accounts.iter().find(|account| account.id == id)
    }

    pub fn get_sender(&self, record: &Record) -> Result<&Account> {
        let id = record.transfer.context("the payment has no transfer")?.from;
        self.find_account(id).with_context(|| format!("account {id} is no longer configured"))
    }

    /// The record of a new payment from `payer`, which is rejected if the directory refuses it.
    pub fn build_record(&self, payer: &Bank, instruction: Instruction, stage: Stage) -> Result<Record, GatewayError> {
        let times = instruction.check_format().and_then(|()| instruction.parse_times());
        let (created_ms, deadline_ms) = times.map_err(|error| ErrorCode::InvalidRequest.build_error(error))?;
        let now_ms = get_clock_ms();
        if created_ms > now_ms + MAX_CLOCK_SKEW_MS {
            let message =
                format!("created_at is {} ms ahead of the gateway's clock; check its UTC offset", created_ms - now_ms);
            return Err(ErrorCode::InvalidRequest.build_error(message));
        }
        let resolution = self.directory.resolve_transfer(payer, &instruction);
        let mut record = Record {
            reference: derive_reference(&payer.bic, &instruction.id),
            instruction,
            payer_bic: payer.bic.clone(),
            payee_bic: resolution.as_ref().ok().map(|(_, payee)| payee.bic.clone()),
            transfer: resolution.as_ref().ok().map(|(transfer, _)| *transfer),
            created_ms,
            needs_marker: false,
            fence: Fence::None,
            offset: None,
            salt: None,
            returns: None,
            offered_transaction_ids: None,
            unchecked_debit: None,
            deadline_ms,
            stage,
            stage_time_ms: now_ms,
            cancel_reason: None,
            approver: None,
            decision: None,
        };
        if let Err(reason) = resolution {
            record.reject_without_order(reason);
        }
        Ok(record)
    }

    fn build_own_record(&self, instruction: Instruction) -> Result<Record, GatewayError> {
        let bank = self.directory.find_bank(&self.bic).expect("the start has checked the directory");
        let mut record = self.build_record(bank, instruction, Stage::Submitted)?;
        if let Some(transfer) = record.transfer {
            let account = self.find_account(transfer.from).expect("the start has opened each of the bank's accounts");
            record.salt = Some(account.salt_secret.derive_salt(record.reference));
            if account.approval_threshold.is_some_and(|threshold| transfer.amount > threshold) {
                record.stage = Stage::AwaitingApproval;
            } else if record.deadline_ms.is_some() {
                record.stage = Stage::Queued;
            }
        }
        Ok(record)
    }

    /// Journals `instructions`, and waits up to `wait` for their decisions. If one is malformed, none is journaled.
    pub async fn submit_payments(
        &self,
        instructions: Vec<Instruction>,
        wait: Duration,
    ) -> Result<Vec<Result<PaymentStatus, GatewayError>>, GatewayError> {
        let deadline = Instant::now() + wait;
        let candidates = instructions
            .into_iter()
            .map(|instruction| self.build_own_record(instruction).map(Candidate::new))
            .collect::<Result<_, _>>()?;
        if self.settlement.is_full() {
            return Err(
                ErrorCode::Unavailable.build_error(format!("{MAX_ACTIVE_PAYMENTS} payments wait for the ledger"))
            );
        }
        let admissions = self.admissions.process_inputs(candidates).await?;
        let wait_for_result = |admission: Admission| async move {
            let mut record = admission?;
            if record.unchecked_debit.is_some() {
                record = Box::pin(self.admit_recovered_payment(record)).await?;
            }
            Ok(self.wait_for_status(record, deadline).await)
        };
        Ok(join_all(admissions.into_iter().map(wait_for_result)).await)
    }

    /// Journals `record` only if its `unchecked_debit` has its message, so that the id stays free for the original.
    async fn admit_recovered_payment(&self, mut record: Record) -> Admission {
        check_adopted_debit(self, &mut record).await?;
        if !record.is_settled() {
            return Err(build_reuse_error(&record.instruction.id, "message, which is settled".into()));
        }
        self.admissions.process_inputs(vec![Candidate::new(record)]).await?.remove(0)
    }

    pub async fn wait_for_status(&self, record: Record, deadline: Instant) -> PaymentStatus {
        let status = record.build_status();
        if record.stage != Stage::Submitted {
            return status;
        }
        match timeout_at(deadline, self.settlement.start_attempt(record)).await {
            Ok(Ok(decision)) => PaymentStatus::new(&status.id, status.reference, Stage::Final, Some(decision)),
            _ => status,
        }
    }

    pub async fn load_record(&self, reference: Reference) -> Result<Option<Record>> {
        self.journal.run_read(move |database| database.load_record(reference)).await
    }

    /// The status of the payment that this bank sent under `id`.
    pub async fn find_status(&self, id: &str, deadline: Instant) -> Result<Option<PaymentStatus>> {
        let reference = derive_reference(&self.bic, id);
        if let Some(record) = self.load_record(reference).await? {
            return Ok(Some(self.wait_for_status(record, deadline).await));
        }
        let debits = self.journal.run_read(move |database| database.list_debits([reference])).await?;
        let result = debits.get(&reference).and_then(|debits| select_result(debits));
        let decision = result.map(|(_, entry)| Decision::from_entry(entry));
        Ok(decision.map(|decision| PaymentStatus::new(id, reference, Stage::Final, Some(decision))))
    }
}

/// Calls `run_step` forever: at once after it has returned true, and otherwise after a pause.
pub async fn repeat_step<F: Future<Output = Result<bool>>>(
    task: &str,
    idle_interval: Duration,
    mut run_step: impl FnMut() -> F,
) {
    const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
    let mut retry_delay = idle_interval;
    loop {
        match run_step().await {
            Ok(has_more_work) => {
                retry_delay = idle_interval;
                if !has_more_work {
                    tokio::time::sleep(idle_interval).await;
                }
            }
            Err(error) => {
                tracing::warn!("cannot {task}: {error:#}");
                tokio::time::sleep(retry_delay).await;
                retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
            }
        }
    }
}
