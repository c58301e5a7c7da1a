//! What the commands that send a transaction have in common.

mod keys;
mod options;
mod proof_file;
mod report;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use qledger_client::{Client, Payment, TransactionOutcome};
use qledger_schema::{TransactionRequest, is_named_by_hold};
use qledger_types::{AccountId, Action, Transaction, UPGRADE_PAUSE_MS};
use tokio::sync::OnceCell;

pub use self::keys::*;
pub use self::options::*;
pub use self::proof_file::*;
pub use self::report::*;
use crate::connection::run_async;
use crate::output::{ExitStatusContext, NOT_PAID_STATUS, UNKNOWN_OUTCOME_STATUS, print_line};
use crate::signals::Interrupts;

/// For an error before sending, in a command that may be a retry.
pub fn mark_unknown<T>(result: Result<T>) -> Result<T> {
    result
        .with_exit_status(UNKNOWN_OUTCOME_STATUS, "nothing was sent, and the outcome of any earlier attempt is unknown")
}

pub fn send_action(from: AccountId, action: Action, options: &SendOptions) -> Result<ExitCode> {
    let PaymentOptions { reference, created_at_ms, .. } = options.payment;
    let created_at_ms = reference.map(|reference| require_creation_time(reference, created_at_ms)).transpose()?;
    let report = Report::prepare_output(&options.result)?;
    // A post or void is named by its hold (W9).
    let may_be_retry = reference.is_some() || matches!(action, Action::Post { .. } | Action::Void { .. });
    let mark_unsent = |error| match may_be_retry {
        true => mark_unknown(Err(error)),
        false => Err(error).with_exit_status(NOT_PAID_STATUS, "nothing was sent"),
    };
    run_async(async {
        let client = match options.result.build_client() {
            Ok(client) => client,
            Err(error) => return mark_unsent(error),
        };
        let steps = async {
            let payment = match reference {
                Some(reference) => Payment { created_at_ms, ..Payment::new(from, reference, action) },
                None => Payment::generate(from, action, client.select_creation_time().await?),
            };
            let payment = Payment { deadline_ms: options.payment.deadline_ms.unwrap_or(0), ..payment };
            match sign_and_submit(&client, &payment, options.payment.key.as_slice()).await {
                Err(error) if may_be_retry => {
                    Ok((payment, find_outcome(&client, &payment, error).await?, String::new()))
                }
                result => result.map(|(outcome, advice)| (payment, outcome, advice)),
            }
        };
        let (payment, outcome, advice) = match client.limit_call(steps).await {
            Ok(decision) => decision,
            Err(error) => return mark_unsent(error),
        };
        let exit_code = report.write_outcome(&client, &payment, &outcome, &advice).await?;
        if let (TransactionOutcome::Executed(receipt), Some(key)) = (&outcome, action.get_new_key())
            && outcome.is_settled()
            && !options.result.json
        {
            // A repeat shows the first receipt, and the key may have changed since.
            let id = receipt.to.unwrap_or(from);
            match run_until_interrupt(client.get_account(id)).await {
                Ok(Ok(account)) if account.key == key => print_line!("Account {id} now has key {key}"),
                _ => print_line!("Account {id} got key {key} in block {}", receipt.height),
            }
        }
        Ok(exit_code)
    })
}

/// Fails only before it sends. Also returns the advice for an unknown outcome.
async fn sign_and_submit(
    client: &Client,
    payment: &Payment,
    key_paths: &[PathBuf],
) -> Result<(TransactionOutcome, String)> {
    let key = match (SenderKeys::load_keys(client, key_paths, [payment.id.from].into()).await, key_paths) {
        // A member's token cannot read the key of an account that has yet to join it.
        (Err(error), [path])
            if matches!(payment.action, qledger_types::Action::JoinMember { .. })
                && error.downcast_ref().is_some_and(qledger_client::ClientError::is_forbidden) =>
        {
            qledger_node::key_file::open_key(path)?
        }
        (keys, _) => keys?.get_key(payment.id.from),
    };
    let transaction = client.sign_payment(payment, &*key).await?;
    let path = store_transaction(client, &transaction)?;
    let outcome = wait_for_outcome(client.submit_with_key(&transaction, key)).await;
    if !matches!(outcome, TransactionOutcome::Unknown { .. } | TransactionOutcome::Refused(_)) {
        // A leftover file is harmless, and must not hide the result.
        let _ = std::fs::remove_file(&path);
    }
    Ok((outcome, describe_next_step(payment, &path)))
}

/// The outcome of an order that cannot be signed, as after a key rotation. Without one it fails with `signing_error`.
pub async fn find_outcome(
    client: &Client,
    payment: &Payment,
    signing_error: anyhow::Error,
) -> Result<TransactionOutcome> {
    client.find_outcome(payment).await.ok().flatten().ok_or(signing_error)
}

/// Fails on SIGINT or SIGTERM, because a silent exit would invite a second payment. The handlers stay installed, so
/// every later wait of the command must use this function too. One signal ends all of them.
pub async fn run_until_interrupt<T>(submission: impl Future<Output = T>) -> Result<T> {
    static INTERRUPTS: OnceCell<Interrupts> = OnceCell::const_new();
    static FIRST_SIGNAL: OnceCell<()> = OnceCell::const_new();
    let interrupts = INTERRUPTS.get_or_try_init(async || Interrupts::install_handlers()).await?;
    tokio::select! {
        biased;
        output = submission => Ok(output),
        () = FIRST_SIGNAL.get_or_init(|| interrupts.wait_for_signal()) => anyhow::bail!("interrupted by a signal"),
    }
}

pub async fn wait_for_outcome(submission: impl Future<Output = TransactionOutcome>) -> TransactionOutcome {
    run_until_interrupt(submission).await.unwrap_or_else(TransactionOutcome::from_error)
}

pub fn describe_next_step(payment: &Payment, path: &Path) -> String {
    let (from, reference) = (payment.id.from, payment.id.reference);
    match payment.action {
        // The stored bytes may have executed without effect, and then only a new signing can release the hold.
        Action::Post { hold_reference, .. } | Action::Void { hold_reference } if is_named_by_hold(&reference) => {
            format!(
                "A hold is released only once, so it is safe to repeat the post or void. See the hold with \
                 `qledger payment --from {from} --reference {hold_reference}`"
            )
        }
        _ => format!(
            "It may still settle. Do not sign a new order; use `qledger transfer --resend {}`, or decide it with \
             `qledger cancel --from {from} --reference {reference} --created-at {}`",
            path.display(),
            format_time(payment.created_at_ms.unwrap_or(0))
        ),
    }
}

/// Replaces `advice` for an order from before the upgrade, which neither a retry nor a cancel can decide (V35).
pub fn select_advice<'a>(client: &Client, payment: &Payment, advice: &'a str) -> &'a str {
    let floor_ms = client.get_upgrade_time_ms().map_or(0, |time_ms| time_ms + UPGRADE_PAUSE_MS);
    match payment.get_order_id() {
        // Bytes of an earlier version have the time 0.
        Ok(order) if order.created_ms == 0 || order.created_ms < floor_ms => {
            "The order is from before rule version 4, so no proof can show that it was not paid. After the upgrade it \
             cannot settle any more: check `qledger payment` and `qledger statement` before you pay it as a new order."
        }
        _ => advice,
    }
}

pub fn format_time(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    time.map_or_else(|| format!("{time_ms} ms"), |time| time.to_string())
}

/// Keeps the signed bytes until the outcome is known, so that an interrupted transaction can be sent again.
fn store_transaction(client: &Client, transaction: &Transaction) -> Result<PathBuf> {
    let id = transaction.body.compute_id(&client.get_chain_id());
    let directory = client.get_state_directory().context("the client has no state directory")?;
    let path = directory.join(format!("transfer-{id}.json"));
    let bytes = serde_json::to_vec(&TransactionRequest::from_transaction(client.get_chain_id(), transaction)?)?;
    crate::files::replace_shared_file(&path, &bytes).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}
