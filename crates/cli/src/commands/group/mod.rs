//! `qledger group`.

mod file;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use qledger_client::{Client, Group, Leg, PreparedGroup, TransactionOutcome, extend_group};
use qledger_types::{AccountId, Hash, Height, Reference, Signature, SignatureLibrary, Transaction};

use self::file::{list_missing_signers, print_legs, read_variants, write_variants};
use super::pay::read_payments;
use crate::connection::{NetworkArguments, run_async};
use crate::output::{convert_to_exit_code, print_json, print_line};
use crate::sending::{
    Report, ResultOptions, SenderKeys, describe_position, fetch_public_keys, mark_unknown, open_keys,
    parse_creation_time, parse_time_ms, require_receipt, run_until_interrupt,
};

const UNKNOWN_OUTCOME_ADVICE: &str =
    "It may still settle. Run the same command again, or have any sender decide it with `qledger cancel`.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Settle the rows of a CSV file together, with the keys of all senders
    Send(SendArguments),
    /// Write the unsigned group of a CSV file, for several senders to sign
    Prepare(PrepareArguments),
    /// Check a prepared group against your own CSV file, and sign your legs. With --unused-through and
    /// without --created-at it needs no node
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
    /// When the group was created, such as 2027-01-31T09:00:00Z. Give the same time in every retry
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_creation_time)]
    created_at_ms: Option<u64>,
    /// A height before --reference was first sent, for nodes without the whole history. A later one can pay twice
    #[arg(long, value_name = "HEIGHT")]
    unused_through: Option<Height>,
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
    /// When the group was created, such as 2027-01-31T09:00:00Z. Give the same time in every retry
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_creation_time)]
    created_at_ms: Option<u64>,
    /// To sign offline: a height through which `qledger payment` found no result, for every account that you sign for
    #[arg(long, value_name = "HEIGHT")]
    unused_through: Option<Height>,
    /// How long to try, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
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

fn read_csv_legs(path: &std::path::Path, from: Option<AccountId>, total: Option<u128>) -> Result<Vec<Leg>> {
    let rows = read_payments(path, from, total).with_context(|| format!("cannot use {}", path.display()))?;
    Ok(rows.iter().map(|row| Leg { from: row.payment.from, to: row.payment.to, amount: row.payment.amount }).collect())
}

impl GroupArguments {
    fn read_group(&self) -> Result<Group> {
        let legs = read_csv_legs(&self.file, self.from, Some(self.total)).context("nothing was sent")?;
        let Self { reference, unused_through, created_at_ms, .. } = *self;
        let group =
            Group { reference, legs, deadline_ms: self.deadline_ms.unwrap_or(0), unused_through, created_at_ms };
        group.list_payments().context("nothing was sent")?;
        Ok(group)
    }
}

async fn send_group(arguments: SendArguments) -> Result<ExitCode> {
    let (report, group) = (Report::prepare_output(&arguments.result)?, arguments.group.read_group()?);
    let client = mark_unknown(arguments.result.build_client())?;
    let senders = group.legs.iter().map(|leg| leg.from).collect();
    let outcomes = match SenderKeys::load_keys(&client, &arguments.key_paths, senders).await {
        Ok(keys) => run_until_interrupt(client.send_group(&group, &|from| keys.get_key(from)))
            .await
            .and_then(|outcomes| Ok(outcomes?)),
        // A group that already has a result needs no key.
        Err(error) => Ok(mark_unknown(client.find_group(&group).await.ok().flatten().ok_or(error))?),
    };
    report_outcomes(&client, &report, arguments.result.json, outcomes).await
}

async fn prepare_group(arguments: PrepareArguments) -> Result<()> {
    let group = arguments.group.read_group()?;
    let client = arguments.network.build_client(std::time::Duration::from_secs(arguments.timeout.into()))?;
    let keys = fetch_public_keys(&client, group.legs.iter().map(|leg| leg.from).collect()).await?;
    let PreparedGroup::Unsigned(bodies) = client.prepare_group(&group, |from| keys[&from]).await? else {
        anyhow::bail!("a sender has already used reference {}; `qledger payment` shows its result", group.reference);
    };
    let build_legs = |bodies: Vec<_>| {
        Vec::from_iter(bodies.into_iter().map(|body| Transaction { body, signature: Signature::ZERO }))
    };
    let variants = Vec::from_iter(std::iter::successors(Some(bodies), |bodies| extend_group(bodies)).map(build_legs));
    write_variants(&arguments.output, client.get_chain_id(), &variants)?;
    print_legs(&variants)
}

/// The preparer's height is not trusted: after a settlement, a later one would let the group settle again.
fn check_legs(arguments: &SignArguments, legs: &[Transaction]) -> Result<()> {
    let SignArguments { reference, unused_through, created_at_ms, .. } = *arguments;
    let bodies = Vec::from_iter(legs.iter().map(|leg| leg.body));
    let legs = read_csv_legs(&arguments.legs, arguments.from, None)?;
    let expected = Group { reference, legs, deadline_ms: 0, unused_through, created_at_ms };
    if unused_through.is_some() && created_at_ms.is_none() {
        return Ok(expected.check_bodies(&bodies)?);
    }
    let client = arguments.network.build_client(std::time::Duration::from_secs(arguments.timeout.into()))?;
    run_async(async { Ok(client.check_group(&expected, &bodies).await?) })
}

fn sign_group(arguments: &SignArguments) -> Result<()> {
    let chain_id = arguments.network.load_genesis()?.compute_chain_id();
    let (mut variants, keys) = (read_variants(&arguments.file, chain_id)?, open_keys(&arguments.key_paths)?);
    check_legs(arguments, &variants[0]).context("nothing was signed")?;
    for (public_key, key) in &keys {
        ensure!(
            variants[0].iter().any(|leg| leg.body.key == *public_key),
            "nothing was signed: no leg has key {public_key}"
        );
        for leg in variants.iter_mut().flatten().filter(|leg| leg.body.key == *public_key) {
            *leg = leg.body.try_sign(&chain_id, key)?;
        }
    }
    write_variants(&arguments.file, chain_id, &variants)?;
    print_legs(&variants)
}

fn merge_signatures(paths: &[PathBuf], chain_id: Hash) -> Result<Vec<Vec<Transaction>>> {
    let mut merged = read_variants(&paths[0], chain_id)?;
    for path in paths {
        let (variants, name) = (read_variants(path, chain_id)?, path.display());
        // The first body commits to all others.
        ensure!(variants[0][0].body == merged[0][0].body, "{name} holds another group than {}", paths[0].display());
        for (merged_legs, legs) in merged.iter_mut().zip(variants) {
            for (index, leg) in legs.into_iter().enumerate().filter(|(_, leg)| leg.signature != Signature::ZERO) {
                let is_valid = SignatureLibrary::Zebra.verify_transactions(&chain_id, [&leg]);
                ensure!(is_valid, "leg {index} in {name} has an invalid signature");
                merged_legs[index] = leg;
            }
        }
    }
    let senders = list_missing_signers(&merged[0]);
    ensure!(senders.is_empty(), "the accounts {senders:?} have not signed");
    // Another program may have signed only `legs`.
    merged.retain(|legs| list_missing_signers(legs).is_empty());
    Ok(merged)
}

/// Submits the longest variant that is executable, or else the first.
async fn submit_variant(client: &Client, variants: &[Vec<Transaction>]) -> Result<Vec<TransactionOutcome>> {
    let find_executable = || {
        let window = client.get_window().ok()?;
        variants.iter().rfind(|legs| legs.iter().all(|leg| window.is_executable(&leg.body)))
    };
    client.get_signing_height().await?;
    loop {
        let legs = find_executable().unwrap_or(&variants[0]);
        let outcomes = client.submit_transactions(legs).await;
        let has_expired = legs.iter().any(|leg| leg.body.expiry_height.get() <= client.get_verified_height());
        if outcomes[0].get_receipt().is_some() || !has_expired || find_executable().is_none() {
            return Ok(outcomes);
        }
    }
}

async fn submit_group(arguments: SubmitArguments) -> Result<ExitCode> {
    let report = Report::prepare_output(&arguments.result)?;
    let client = mark_unknown(arguments.result.build_client())?;
    let variants = mark_unknown(merge_signatures(&arguments.files, client.get_chain_id()))?;
    let outcomes = run_until_interrupt(submit_variant(&client, &variants)).await.and_then(|outcomes| outcomes);
    report_outcomes(&client, &report, arguments.result.json, outcomes).await
}

/// `--receipt` saves the first leg's proof.
async fn report_outcomes(
    client: &Client,
    report: &Report,
    is_json: bool,
    outcomes: Result<Vec<TransactionOutcome>>,
) -> Result<ExitCode> {
    let outcomes = outcomes.unwrap_or_else(|error| vec![TransactionOutcome::from_error(error)]);
    let receipts: Vec<_> =
        outcomes.iter().map(|outcome| require_receipt(outcome, UNKNOWN_OUTCOME_ADVICE)).collect::<Result<_>>()?;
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
    report.write_proof(client, receipts[0]).await;
    Ok(convert_to_exit_code(is_settled))
}
