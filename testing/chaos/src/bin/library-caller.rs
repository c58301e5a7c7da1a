//! Makes one sending call of the Rust library, for `sdk/python/tests/test_order_repeats.py`.
//!
//! Usage: `library-caller CALL CHAIN_ID SENDER REFERENCE CREATED_AT_MS TIMEOUT_S URL`, with `sender.key` in the working
//! directory. The exit status is 0 if the order settled, 1 for a negative outcome, and 3 for an unknown one or an error.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use qledger_client::{Client, ClientOptions, Group, Leg, Payment, TransactionOutcome};
use qledger_node::key_file::read_key;
use qledger_types::{Action, SigningKey, TransactionBody};

async fn run_call(client: &Client, call: &str, payment: Payment) -> Result<Vec<TransactionOutcome>> {
    let key: Arc<dyn SigningKey> = Arc::new(read_key("sender.key".as_ref())?);
    let (from, reference, get_key) = (payment.id.from, payment.id.reference, |_| key.clone());
    let sign_body = |body: TransactionBody| body.try_sign(&client.get_chain_id(), key.as_ref());
    let legs = vec![Leg { from, to: 1, amount: 2 }, Leg { from, to: 2, amount: 3 }];
    let group = Group::new(reference, legs, payment.created_at_ms);
    let release_hold = async |action| {
        let transaction = client.sign_transaction(from, key.as_ref(), action).await?;
        anyhow::Ok(vec![client.submit_transaction(&transaction).await])
    };
    Ok(match call {
        "send_payment" => vec![client.send_payment(&payment, key.clone()).await],
        "send_undated" => vec![client.send_payment(&Payment { created_at_ms: None, ..payment }, key.clone()).await],
        "send_payments" => client.send_payments(&[payment; 2], &get_key).await,
        "cancel_payment" => vec![client.cancel_payment(&payment, key.clone()).await],
        "cancel_payments" => client.cancel_payments(&[payment.to_cancel()], &get_key).await,
        "send_group" => client.send_group(&group, &get_key).await?,
        "prepare_group" => {
            let bodies = client.prepare_group(&group, |_| key.get_public_key()).await?;
            client.submit_transactions(&bodies.into_iter().map(sign_body).collect::<Result<Vec<_>, _>>()?).await
        }
        "submit_transaction" => {
            vec![client.submit_transaction(&client.sign_payment(&payment, key.as_ref()).await?).await]
        }
        "post" => release_hold(Action::Post { hold_reference: reference, amount: 5 }).await?,
        "void" => release_hold(Action::Void { hold_reference: reference }).await?,
        _ => panic!("CALL is {call}, which is not defined"),
    })
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<ExitCode> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [call, chain_id, sender, reference, created_at_ms, timeout_s, urls @ ..] = &arguments[..] else {
        bail!("expected CALL CHAIN_ID SENDER REFERENCE CREATED_AT_MS TIMEOUT_S URL")
    };
    let mut payment = Payment::new(sender.parse()?, reference.parse()?, Action::Transfer { to: 1, amount: 5 });
    payment.created_at_ms = Some(created_at_ms.parse()?);
    let options = ClientOptions { timeout: Duration::from_secs(timeout_s.parse()?), ..ClientOptions::default() };
    let chain_id = chain_id.parse()?;
    let result = async { run_call(&Client::connect(chain_id, urls, options).await?, call, payment).await }.await;
    let outcomes = result.unwrap_or_else(|error| vec![TransactionOutcome::from_error(error)]);
    let unsettled = Vec::from_iter(outcomes.iter().filter(|outcome| !outcome.is_settled()));
    if unsettled.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("{call}: {unsettled:?}");
    let is_unknown = unsettled.iter().all(|outcome| matches!(outcome, TransactionOutcome::Unknown { .. }));
    Ok(ExitCode::from(if is_unknown { 3 } else { 1 }))
}
