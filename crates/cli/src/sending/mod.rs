//! What the commands that send a transaction have in common.

mod keys;
mod options;
mod report;

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result};
use qledger_client::{CheckOptions, Client, Payment, TransactionOutcome};
use qledger_schema::{TransactionRequest, is_named_by_hold};
use qledger_types::{AccountId, Action, SigningKey, Transaction, TransactionBody};
use tokio::sync::OnceCell;

pub use self::keys::*;
pub use self::options::*;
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
    let report = Report::prepare_output(&options.result)?;
    run_async(async {
        let client = mark_unsent(options.result.build_client(), &options.payment)?;
        let (outcome, advice) = decide_action(&client, from, action, options).await?;
        let exit_code = report.write_outcome(&client, &outcome, &advice).await?;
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

/// For an error before sending. With a reference, the command may be a retry.
pub fn mark_unsent<T>(result: Result<T>, options: &PaymentOptions) -> Result<T> {
    if options.reference.is_some() {
        mark_unknown(result)
    } else {
        result.with_exit_status(NOT_PAID_STATUS, "nothing was sent")
    }
}

/// Also returns the advice for an unknown outcome.
pub async fn decide_action(
    client: &Client,
    from: AccountId,
    action: Action,
    options: &SendOptions,
) -> Result<(TransactionOutcome, String)> {
    client.limit_call(sign_and_submit(client, from, action, options)).await
}

async fn sign_and_submit(
    client: &Client,
    from: AccountId,
    action: Action,
    options: &SendOptions,
) -> Result<(TransactionOutcome, String)> {
    let transaction = match mark_unsent(sign_action(client, from, action, &options.payment).await, &options.payment)? {
        ControlFlow::Break(outcome) => return Ok((outcome, String::new())),
        ControlFlow::Continue(transaction) => transaction,
    };
    let path = mark_unsent(store_transaction(client, &transaction), &options.payment)?;
    let outcome = wait_for_outcome(client.submit_transaction(&transaction)).await;
    if !matches!(outcome, TransactionOutcome::Unknown { .. } | TransactionOutcome::Refused(_)) {
        // A leftover file is harmless, and must not hide the result.
        let _ = std::fs::remove_file(&path);
    }
    Ok((outcome, describe_next_step(&transaction.body, &path)))
}

/// Breaks with the outcome of a reference that already has a result. That needs no key.
async fn sign_action(
    client: &Client,
    from: AccountId,
    action: Action,
    options: &PaymentOptions,
) -> Result<ControlFlow<TransactionOutcome, Transaction>> {
    let PaymentOptions { unused_through, created_at_ms, .. } = *options;
    let (body, key) = if let Some(reference) = options.reference {
        let mut payment = Payment { unused_through, created_at_ms, ..Payment::new(from, reference, action) };
        match load_key_unless_decided(client, &mut payment, options.key.as_slice()).await? {
            ControlFlow::Break(outcome) => return Ok(ControlFlow::Break(outcome)),
            ControlFlow::Continue(key) => (client.build_body(&payment, key.get_public_key())?, key),
        }
    } else {
        let key = SenderKeys::load_keys(client, options.key.as_slice(), [from].into()).await?.get_key(from);
        (client.build_new_body(from, key.get_public_key(), action).await?, key)
    };
    let body = TransactionBody { deadline_ms: options.deadline_ms.unwrap_or(0).into(), ..body };
    Ok(ControlFlow::Continue(body.try_sign(&client.get_chain_id(), &*key)?))
}

/// Breaks with the result that `payment` already has, which needs no key. Otherwise it sets its `unused_through`.
pub async fn load_key_unless_decided(
    client: &Client,
    payment: &mut Payment,
    key_paths: &[PathBuf],
) -> Result<ControlFlow<TransactionOutcome, Arc<dyn SigningKey>>> {
    let (from, payments) = (payment.id.from, std::slice::from_mut(payment));
    if let Some(outcome) = client.check_payments(payments, CheckOptions::default()).await?.remove(0) {
        return Ok(ControlFlow::Break(outcome));
    }
    match SenderKeys::load_keys(client, key_paths, [from].into()).await {
        Ok(keys) => Ok(ControlFlow::Continue(keys.get_key(from))),
        // An order that the window covers has not been looked up yet.
        Err(error) => {
            let outcomes = client.check_payments(payments, CheckOptions::ALWAYS_LOOK_UP).await;
            outcomes.ok().and_then(|mut outcomes| outcomes.remove(0)).map(ControlFlow::Break).ok_or(error)
        }
    }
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

pub fn describe_next_step(body: &TransactionBody, path: &Path) -> String {
    let resend_advice =
        format!("It may still settle. Do not sign a new one; use `qledger transfer --resend {}`", path.display());
    let Some(Payment { id, action, unused_through, .. }) = Payment::from_body(body) else { return resend_advice };
    let (from, reference, height) = (id.from, id.reference, unused_through.unwrap_or(0));
    match action {
        // The stored bytes may have executed without effect, and then only a new signing can release the hold.
        Action::Post { hold_reference, .. } | Action::Void { hold_reference } if is_named_by_hold(&reference) => {
            format!(
                "A hold is released only once, so it is safe to repeat the post or void. See the hold with \
                 `qledger payment --from {from} --reference {hold_reference}`"
            )
        }
        _ => format!(
            "{resend_advice}, or decide it with `qledger cancel --from {from} --reference {reference} --unused-through {height}`"
        ),
    }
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
