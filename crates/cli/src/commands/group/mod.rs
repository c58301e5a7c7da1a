//! `qledger group`.

mod file;

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use qledger_client::{Client, ClientError, Group, Leg, MAX_LIMITED_PAYMENTS, Payment, TransactionOutcome};
use qledger_types::{AccountId, Hash, PublicKey, Reference, Signature, SignatureLibrary, Transaction};

use self::file::{list_missing_signers, print_legs, read_legs, write_legs};
use super::pay::read_payments;
use crate::connection::{NetworkArguments, run_async};
use crate::output::{convert_to_exit_code, print_json, print_line};
use crate::sending::{
    Report, ResultOptions, SenderKeys, describe_position, fetch_public_keys, mark_unknown, open_keys, parse_time_ms,
    require_creation_time, require_receipt, run_until_interrupt, select_advice,
};

const UNKNOWN_OUTCOME_ADVICE: &str =
    "It may still settle. Run the same command again, or have any sender decide it with `qledger cancel`.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Settle the rows of a CSV file together, with the keys of all senders
    Send(SendArguments),
    /// Write the unsigned group of a CSV file, for several senders to sign
    Prepare(PrepareArguments),
    /// Check a prepared group against your own CSV file, and sign your legs. It needs no node
    Sign(SignArguments),
    /// Merge signed copies of a group, and settle it
    Submit(SubmitArguments),
}

#[derive(clap::Args)]
struct GroupArguments {
    /// A CSV file with the columns from, to and amount, and at most 4,096 rows, which execute in order
    file: PathBuf,
    /// Your own id for this group. A repeat returns the first receipts
    #[arg(long, value_name = "HEX|UUID", value_parser = Reference::parse_text)]
    reference: Reference,
    /// The sum of the amounts, from the system that produced the file
    #[arg(long, value_name = "AMOUNT")]
    total: u128,
    /// The sender of every row, for a file without a from column
    #[arg(long, value_name = "ACCOUNT")]
    from: Option<AccountId>,
    /// The latest block time at which it can settle, such as 2027-01-31T16:00:00Z
    #[arg(long = "deadline", value_name = "TIME", value_parser = parse_time_ms)]
    deadline_ms: Option<u64>,
    /// When the group starts, such as 2027-01-31T09:00:00Z. It can settle for one lifetime from then. Give the same time
    /// in every retry [default: the time in a UUIDv7 reference]
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_time_ms)]
    created_at_ms: Option<u64>,
    /// Settle on net positions: all credits precede all debits, so a sender needs funds only for its net debit
    #[arg(long = "net")]
    is_net: bool,
}

#[derive(clap::Args)]
pub struct SendArguments {
    #[command(flatten)]
    group: GroupArguments,
    /// A sender's key file; repeatable. A devnet's accounts need none
    #[arg(long = "key", value_name = "FILE")]
    key_paths: Vec<PathBuf>,
    #[command(flatten)]
    result: ResultOptions,
}

#[derive(clap::Args)]
pub struct PrepareArguments {
    #[command(flatten)]
    group: GroupArguments,
    /// A sender's public key, which is then not read from a node; repeatable. A member's token needs it for each sender
    /// of another member
    #[arg(long = "public-key", value_name = "ACCOUNT=HEX", value_parser = parse_account_key)]
    public_keys: Vec<(AccountId, PublicKey)>,
    /// Where the unsigned group is written
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// How long to try, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct SignArguments {
    /// A prepared group, to which the signatures are added
    file: PathBuf,
    /// Your own copy of the agreed CSV file. Nothing is signed unless the group has exactly its rows, in order
    #[arg(long, value_name = "FILE")]
    legs: PathBuf,
    /// The sender of every row, for a file without a from column
    #[arg(long, value_name = "ACCOUNT")]
    from: Option<AccountId>,
    /// The agreed reference
    #[arg(long, value_name = "HEX|UUID", value_parser = Reference::parse_text)]
    reference: Reference,
    /// The agreed creation time, such as 2027-01-31T09:00:00Z [default: the time in a UUIDv7 reference]
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_time_ms)]
    created_at_ms: Option<u64>,
    /// The group is agreed to settle on net positions
    #[arg(long = "net")]
    is_net: bool,
    /// Has no effect, because signing needs no node
    #[arg(long, value_name = "SECONDS", hide = true)]
    timeout: Option<u32>,
    /// A sender's key file; repeatable
    #[arg(long = "key", value_name = "FILE", required = true)]
    key_paths: Vec<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// Copies of one group that together have every signature
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    result: ResultOptions,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Send(arguments) => run_async(send_group(arguments)),
        Command::Prepare(arguments) => run_async(prepare_group(arguments)).map(|()| ExitCode::SUCCESS),
        Command::Sign(arguments) => sign_group(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Submit(arguments) => run_async(submit_group(arguments)),
    }
}

fn parse_account_key(text: &str) -> Result<(AccountId, PublicKey)> {
    let (account, key) = text.split_once('=').context("expected ACCOUNT=HEX")?;
    Ok((account.parse()?, key.parse()?))
}

/// Makes `steps` share one timeout, unless the keys of `sender_count` senders might not be read within it (K28).
async fn limit_steps<T>(client: &Client, sender_count: usize, steps: impl Future<Output = T>) -> T {
    if sender_count <= MAX_LIMITED_PAYMENTS { client.limit_call(steps).await } else { Box::pin(steps).await }
}

fn read_csv_legs(path: &std::path::Path, from: Option<AccountId>, total: Option<u128>) -> Result<Vec<Leg>> {
    let rows = read_payments(path, from, total).with_context(|| format!("cannot use {}", path.display()))?;
    Ok(rows.iter().map(|row| Leg { from: row.from, to: row.to, amount: row.amount }).collect())
}

impl GroupArguments {
    fn read_group(&self) -> Result<Group> {
        let created_at_ms = Some(require_creation_time(self.reference, self.created_at_ms)?);
        let legs = read_csv_legs(&self.file, self.from, Some(self.total)).context("nothing was sent")?;
        let group = Group {
            deadline_ms: self.deadline_ms.unwrap_or(0),
            is_net: self.is_net,
            ..Group::new(self.reference, legs, created_at_ms)
        };
        group.list_payments().context("nothing was sent")?;
        Ok(group)
    }
}

async fn send_group(arguments: SendArguments) -> Result<ExitCode> {
    let (report, group) = (Report::prepare_output(&arguments.result)?, arguments.group.read_group()?);
    let client = mark_unknown(arguments.result.build_client())?;
    let senders = BTreeSet::from_iter(group.legs.iter().map(|leg| leg.from));
    let sender_count = senders.len();
    let send_legs = async {
        let keys = SenderKeys::load_keys(&client, &arguments.key_paths, senders).await?;
        match run_until_interrupt(client.send_group(&group, &|from| keys.get_key(from))).await {
            Ok(outcomes) => anyhow::Ok(outcomes?),
            Err(error) => Ok(vec![TransactionOutcome::from_error(error)]),
        }
    };
    let decide_legs = async {
        match send_legs.await {
            // A group that already has a result needs no key.
            Err(error) => client.find_group(&group).await.ok().flatten().ok_or(error),
            result => result,
        }
    };
    let outcomes = mark_unknown(limit_steps(&client, sender_count, decide_legs).await)?;
    report_outcomes(&client, &report, arguments.result.json, &group.list_payments()?, &outcomes).await
}

async fn prepare_group(arguments: PrepareArguments) -> Result<()> {
    let group = arguments.group.read_group()?;
    let client = arguments.network.build_client(std::time::Duration::from_secs(arguments.timeout.into()))?;
    let (mut senders, mut keys) = (BTreeSet::from_iter(group.legs.iter().map(|leg| leg.from)), HashMap::new());
    for (account, key) in arguments.public_keys {
        ensure!(senders.remove(&account), "--public-key names account {account} twice, or that account sends no leg");
        keys.insert(account, key);
    }
    let sender_count = senders.len();
    let prepare_bodies = async {
        keys.extend(fetch_public_keys(&client, senders).await.map_err(|error| {
            match error.downcast_ref().is_some_and(ClientError::is_forbidden) {
                true => error.context("give --public-key ACCOUNT=HEX for each sender of another member"),
                false => error,
            }
        })?);
        anyhow::Ok(client.prepare_group(&group, |from| keys[&from]).await?)
    };
    let bodies = limit_steps(&client, sender_count, prepare_bodies).await?;
    let legs = Vec::from_iter(bodies.into_iter().map(|body| Transaction { body, signature: Signature::ZERO }));
    write_legs(&arguments.output, client.get_chain_id(), &legs)?;
    print_legs(&legs)
}

fn sign_group(arguments: &SignArguments) -> Result<()> {
    // The preparer's time is not trusted: with another one, a group that has settled could settle again.
    let created_at_ms = Some(require_creation_time(arguments.reference, arguments.created_at_ms)?);
    let chain_id = arguments.network.load_genesis()?.compute_chain_id();
    let (mut legs, keys) = (read_legs(&arguments.file, chain_id)?, open_keys(&arguments.key_paths)?);
    let expected_legs = read_csv_legs(&arguments.legs, arguments.from, None).context("nothing was signed")?;
    let expected = Group { is_net: arguments.is_net, ..Group::new(arguments.reference, expected_legs, created_at_ms) };
    expected.check_bodies(&Vec::from_iter(legs.iter().map(|leg| leg.body))).context("nothing was signed")?;
    for (public_key, key) in &keys {
        ensure!(legs.iter().any(|leg| leg.body.key == *public_key), "nothing was signed: no leg has key {public_key}");
        for leg in legs.iter_mut().filter(|leg| leg.body.key == *public_key) {
            *leg = leg.body.try_sign(&chain_id, key)?;
        }
    }
    write_legs(&arguments.file, chain_id, &legs)?;
    print_legs(&legs)
}

fn merge_signatures(paths: &[PathBuf], chain_id: Hash) -> Result<Vec<Transaction>> {
    let mut merged = read_legs(&paths[0], chain_id)?;
    for path in paths {
        let (legs, name) = (read_legs(path, chain_id)?, path.display());
        // The first body commits to all others.
        ensure!(legs[0].body == merged[0].body, "{name} holds another group than {}", paths[0].display());
        for (index, leg) in legs.into_iter().enumerate().filter(|(_, leg)| leg.signature != Signature::ZERO) {
            let is_valid = SignatureLibrary::Zebra.verify_transactions(&chain_id, [&leg]);
            ensure!(is_valid, "leg {index} in {name} has an invalid signature");
            merged[index] = leg;
        }
    }
    let senders = list_missing_signers(&merged);
    ensure!(senders.is_empty(), "the accounts {senders:?} have not signed");
    Ok(merged)
}

async fn submit_group(arguments: SubmitArguments) -> Result<ExitCode> {
    let report = Report::prepare_output(&arguments.result)?;
    let client = mark_unknown(arguments.result.build_client())?;
    let legs = mark_unknown(merge_signatures(&arguments.files, client.get_chain_id()))?;
    let outcomes = run_until_interrupt(client.submit_transactions(&legs)).await;
    let outcomes = outcomes.unwrap_or_else(|error| vec![TransactionOutcome::from_error(error)]);
    let payments = Vec::from_iter(legs.iter().filter_map(|leg| Payment::from_body(&leg.body)));
    report_outcomes(&client, &report, arguments.result.json, &payments, &outcomes).await
}

/// `--receipt` saves the proof of the first leg that the token may look up.
async fn report_outcomes(
    client: &Client,
    report: &Report,
    is_json: bool,
    payments: &[Payment],
    outcomes: &[TransactionOutcome],
) -> Result<ExitCode> {
    if outcomes[0] == TransactionOutcome::Expired {
        let mut index = 0;
        if report.has_proof_file()
            && let Ok(Ok(found)) = run_until_interrupt(client.find_outcomes(payments)).await
        {
            index = found.iter().position(Option::is_some).unwrap_or(0);
        }
        report.write_expiry(client, &payments[index]).await?;
    }
    let advice = select_advice(client, &payments[0], UNKNOWN_OUTCOME_ADVICE);
    let receipts: Vec<_> = outcomes.iter().map(|outcome| require_receipt(outcome, advice)).collect::<Result<_>>()?;
    let is_settled = outcomes.iter().all(TransactionOutcome::is_settled);
    if is_json {
        print_json(&receipts)?;
    } else {
        for (index, receipt) in receipts.iter().enumerate() {
            print_line!("leg {index}: {}, id {}", describe_position(receipt), receipt.id);
        }
        let status = if is_settled { "settled" } else { "were rejected" };
        print_line!("All {} legs {status}. The receipts are verified.", receipts.len());
    }
    // Only a leg of the token's member has its sender's balance.
    report
        .write_proof(client, receipts.iter().find(|receipt| receipt.from_balance.is_some()).unwrap_or(&receipts[0]))
        .await;
    Ok(convert_to_exit_code(is_settled))
}
