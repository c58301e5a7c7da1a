//! `qledger cancel` and `qledger payment`, which name a payment by its sender and reference.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use qledger_client::{Client, Payment, PaymentLookup, TransactionOutcome};
use qledger_schema::PaymentState;
use qledger_types::{AccountId, Action, Height, Reference, TransactionKind};

use crate::connection::run_async;
use crate::output::{ExitStatusContext, UNKNOWN_OUTCOME_STATUS, convert_to_exit_code, print_progress};
use crate::sending::{
    Report, ResultOptions, load_key_unless_decided, mark_unknown, parse_creation_time, require_receipt,
    run_until_interrupt, wait_for_outcome,
};

#[derive(clap::Args)]
pub struct LookupArguments {
    /// The sender's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The payment's reference
    #[arg(long, value_name = "HEX|UUID", value_parser = Reference::parse_text)]
    reference: Reference,
    /// When the order was created, such as 2027-01-31T09:00:00Z. Give the same time in every retry
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_creation_time)]
    created_at_ms: Option<u64>,
    /// A height before the payment was first sent, for nodes without the whole history. A later one can miss its result
    #[arg(long, value_name = "HEIGHT")]
    unused_through: Option<Height>,
    #[command(flatten)]
    result: ResultOptions,
}

#[derive(clap::Args)]
pub struct CancelArguments {
    /// The sender's key file. A devnet's accounts need none
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    lookup: LookupArguments,
}

impl LookupArguments {
    fn build_payment(&self) -> Payment {
        let Self { unused_through, created_at_ms, .. } = *self;
        Payment { unused_through, created_at_ms, ..Payment::new(self.from, self.reference, Action::Cancel) }
    }
}

async fn find_payment(client: &Client, mut payment: Payment) -> Result<PaymentLookup> {
    if payment.created_at_ms.is_some() {
        client.resolve_creation_times(std::slice::from_mut(&mut payment)).await?;
    }
    Ok(client.find_payment(payment.id, payment.unused_through).await?)
}

pub fn run_lookup(arguments: LookupArguments) -> Result<ExitCode> {
    let (report, payment) = (Report::prepare_output(&arguments.result)?, arguments.build_payment());
    let client = arguments.result.build_client().with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")?;
    run_async(async {
        let receipt = match find_payment(&client, payment).await {
            Ok(PaymentLookup::Found(receipt)) => Ok(receipt),
            Ok(PaymentLookup::UnusedThrough(height)) => Err(anyhow!(
                "no node has a result for this reference at height {height}. It may be pending; `qledger cancel` decides it"
            )),
            Err(error) => Err(error),
        };
        let receipt = receipt.with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")?;
        report.write_lookup(&client, &receipt).await
    })
}

pub fn run_cancel(CancelArguments { key, lookup }: CancelArguments) -> Result<ExitCode> {
    let report = Report::prepare_output(&lookup.result)?;
    let client = mark_unknown(lookup.result.build_client())?;
    run_async(async {
        let outcome = mark_unknown(cancel_payment(&client, lookup.build_payment(), key.as_slice()).await)?;
        let receipt = match &outcome {
            TransactionOutcome::Cancelled(receipt) => receipt,
            _ => require_receipt(&outcome, "The payment may still settle. Run the same command again.")?,
        };
        report.write_receipt(&client, receipt).await?;
        let mut is_settled = outcome.is_settled();
        if receipt.kind == TransactionKind::Hold {
            let view = run_until_interrupt(client.get_payment_view(receipt)).await;
            let state = mark_unknown(view.and_then(|view| Ok(view?)))?.state;
            if state == PaymentState::Held {
                print_progress!("error: the hold is open, and may still be posted; end it with `qledger hold void`");
                return Ok(UNKNOWN_OUTCOME_STATUS.into());
            }
            is_settled = state == PaymentState::Posted;
        }
        if is_settled {
            print_progress!("error: the payment has settled, so it cannot be cancelled");
        } else if client.get_window().is_ok_and(|window| window.rule_version >= 3) {
            print_progress!("The payment did not settle, and now cannot.");
        } else {
            print_progress!(
                "The payment did not settle, and now cannot, unless a transaction that was signed in version 1 with \
                 this reference is still in flight."
            );
        }
        Ok(convert_to_exit_code(!is_settled))
    })
}

/// A payment that already has a result needs no key.
pub async fn cancel_payment(
    client: &Client,
    mut payment: Payment,
    key_paths: &[PathBuf],
) -> Result<TransactionOutcome> {
    Ok(match load_key_unless_decided(client, &mut payment, key_paths).await? {
        ControlFlow::Break(outcome) => outcome,
        ControlFlow::Continue(key) => wait_for_outcome(client.cancel_payment(&payment, key)).await,
    })
}
