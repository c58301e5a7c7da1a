//! `qledger cancel` and `qledger payment`, which name a payment by its sender and reference.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use qledger_client::{Payment, TransactionOutcome, check_creation_time};
use qledger_schema::PaymentState;
use qledger_types::{AccountId, Action, Reference, TransactionKind};

use crate::connection::run_async;
use crate::output::{UNKNOWN_OUTCOME_STATUS, convert_to_exit_code, print_progress};
use crate::sending::{
    Report, ResultOptions, SenderKeys, find_outcome, mark_unknown, parse_time_ms, require_creation_time,
    require_receipt, run_until_interrupt, select_advice, wait_for_outcome,
};
use crate::staleness::StalenessArguments;

#[derive(clap::Args)]
pub struct LookupArguments {
    /// The sender's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The payment's reference
    #[arg(long, value_name = "HEX|UUID", value_parser = Reference::parse_text)]
    reference: Reference,
    /// The order's creation time, such as 2027-01-31T09:00:00Z [default: the time in a UUIDv7 reference]
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_time_ms)]
    created_at_ms: Option<u64>,
    #[command(flatten)]
    result: ResultOptions,
}

#[derive(clap::Args)]
pub struct PaymentArguments {
    #[command(flatten)]
    staleness: StalenessArguments,
    #[command(flatten)]
    lookup: LookupArguments,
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
    /// Its action matches any receipt.
    fn build_payment(&self) -> Payment {
        Payment { created_at_ms: self.created_at_ms, ..Payment::new(self.from, self.reference, Action::Cancel) }
    }
}

pub fn run_lookup(PaymentArguments { staleness, lookup: arguments }: PaymentArguments) -> Result<ExitCode> {
    let (report, payment) = (Report::prepare_output(&arguments.result)?, arguments.build_payment());
    let client = staleness.configure_client(arguments.result.build_client()?);
    let find_result = async {
        if let Ok(order) = payment.get_order_id() {
            let outcome = client.find_outcome(&payment).await?;
            // One random reference in 64 has the bits of a UUIDv7, almost always with a time in the future.
            let has_time = payment.created_at_ms.is_some() || check_creation_time(order.created_ms).is_ok();
            if outcome.is_some() || (has_time && !client.precedes_upgrade(order.created_ms)) {
                return outcome
                    .context("no node has a result for this order. It may be pending; `qledger cancel` decides it");
            }
        }
        let message = "no node has a result for this reference. Only an order with a creation time (--created-at) \
                       after the upgrade to rule version 4 has a proof that it was never paid";
        client.find_references(&[payment.id]).await?.remove(0).map(TransactionOutcome::Executed).context(message)
    };
    run_async(async {
        match client.limit_call(find_result).await? {
            TransactionOutcome::Executed(receipt) | TransactionOutcome::Cancelled(receipt) => {
                staleness.report_age(&client, client.get_verified_height()).await?;
                report.write_lookup(&client, &receipt).await
            }
            outcome => report.write_outcome(&client, &payment, &outcome, "Run the same command again.").await,
        }
    })
}

pub fn run_cancel(CancelArguments { key, lookup }: CancelArguments) -> Result<ExitCode> {
    require_creation_time(lookup.reference, lookup.created_at_ms)?;
    let (report, payment) = (Report::prepare_output(&lookup.result)?, lookup.build_payment());
    let client = mark_unknown(lookup.result.build_client())?;
    let load_key = async {
        client.require_order_rules().await?;
        anyhow::Ok(SenderKeys::load_keys(&client, key.as_slice(), [lookup.from].into()).await?.get_key(lookup.from))
    };
    let cancel_payment = async {
        match load_key.await {
            Ok(key) => Ok(wait_for_outcome(client.cancel_payment(&payment, key)).await),
            Err(error) => find_outcome(&client, &payment, error).await,
        }
    };
    run_async(async {
        let outcome = mark_unknown(client.limit_call(cancel_payment).await)?;
        let receipt = match &outcome {
            TransactionOutcome::Cancelled(receipt) => receipt,
            TransactionOutcome::Expired => {
                report.write_expiry(&client, &payment).await?;
                print_progress!("The order has expired. The payment did not settle, and now cannot.");
                return Ok(ExitCode::SUCCESS);
            }
            _ => {
                let advice = "The payment may still settle. Run the same command again.";
                require_receipt(&outcome, select_advice(&client, &payment, advice))?
            }
        };
        let written_state = report.write_receipt(&client, receipt).await?;
        let mut is_settled = outcome.is_settled();
        if receipt.kind == TransactionKind::Hold {
            let state = mark_unknown(match written_state {
                Some(state) => state,
                None => run_until_interrupt(client.get_payment_view(receipt)).await.and_then(|view| Ok(view?.state)),
            })?;
            if state == PaymentState::Held {
                print_progress!("error: the hold is open, and may still be posted; end it with `qledger hold void`");
                return Ok(UNKNOWN_OUTCOME_STATUS.into());
            }
            is_settled = state == PaymentState::Posted;
        }
        if is_settled {
            print_progress!("error: the payment has settled, so it cannot be cancelled");
        } else {
            print_progress!("The payment did not settle, and now cannot.");
        }
        Ok(convert_to_exit_code(!is_settled))
    })
}
