//! Open-loop load on bank A of `qledger devnet --gateways 2`, with one request per payment. It checks every answer and
//! the payee's balance, and reports both gateways' CPU time.
//!
//! Usage: gateway_load DEVNET_DIRECTORY json|xml PAYMENTS_PER_SECOND SECONDS

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

const CONNECTION_COUNT: usize = 16;

fn get_text<'a>(bank: &'a Value, name: &str) -> &'a str {
    bank[name].as_str().expect("gateways.json has the field")
}

/// User and system time, which Linux counts in ticks of 10 ms.
fn read_cpu_time(bank: &Value) -> Result<Duration> {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", bank["pid"]))?;
    let tick_count: u64 = stat.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
    Ok(Duration::from_millis(10 * tick_count))
}

/// In cents, with the indexed entry count.
async fn fetch_account(client: &reqwest::Client, bank: &Value) -> Result<(u64, u64)> {
    let request = client.get(format!("{}/v1/status", get_text(bank, "url"))).bearer_auth(get_text(bank, "token"));
    let status: Value = request.send().await?.error_for_status()?.json().await?;
    let account = &status["accounts"][0];
    Ok((
        get_text(account, "balance").replace('.', "").parse()?,
        account["indexed_entry"].as_u64().context("no indexed_entry")?,
    ))
}

fn build_body(is_json: bool, id: &str, payer: &Value, payee: &Value) -> String {
    let created_at = jiff::Timestamp::now().to_string();
    if is_json {
        let (debtor, creditor) = (
            json!({"name": "Debtor Ltd", "iban": payer["iban"]}),
            json!({"name": "Creditor Ltd", "iban": payee["iban"]}),
        );
        return json!({"id": id, "created_at": created_at, "amount": "0.01", "currency": "EUR", "debtor": debtor, "creditor": creditor, "remittance": "Invoice 7"}).to_string();
    }
    (include_str!("../tests/pacs.008.xml").replace("2027-01-31T10:00:00+01:00", &created_at))
        .replace("<IntrBkSttlmDt>2027-01-31</IntrBkSttlmDt>", "")
        .replace("<SttlmTmReq><RjctTm>16:00:00+01:00</RjctTm></SttlmTmReq>", "")
        .replace("pay-1", id)
        .replace(">12.50<", ">0.01<")
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let [_, directory, format, rate, seconds] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: gateway_load DEVNET_DIRECTORY json|xml PAYMENTS_PER_SECOND SECONDS");
    };
    let (is_json, rate, run_id) = (format == "json", rate.parse::<u32>()?, rand::random::<u32>());
    let payment_count = rate * seconds.parse::<u32>()?;
    let [payer, payee]: [Value; 2] = serde_json::from_slice(&std::fs::read(format!("{directory}/gateways.json"))?)?;
    let build_client = |_| reqwest::Client::builder().no_proxy().http2_prior_knowledge().build();
    let clients: Vec<_> = (0..CONNECTION_COUNT).map(build_client).collect::<Result<_, _>>()?;
    let (path, settled_text) = if is_json { ("payments", "\"settled\"") } else { ("iso20022", "ACSC") };
    let url = reqwest::Url::parse(&format!("{}/v1/{path}?wait_ms=30000", get_text(&payer, "url")))?;
    let (opening_balance, opening_entry) = fetch_account(&clients[0], &payee).await?;
    let (start_cpu_times, start, mut tasks) =
        ([read_cpu_time(&payer)?, read_cpu_time(&payee)?], Instant::now(), Vec::new());
    for number in 0..payment_count {
        let scheduled_time = start + Duration::from_secs(number.into()) / rate;
        if scheduled_time > Instant::now() {
            sleep_until(scheduled_time).await;
        }
        let request =
            clients[number as usize % CONNECTION_COUNT].post(url.clone()).bearer_auth(get_text(&payer, "token"));
        let request = request.body(build_body(is_json, &format!("load-{run_id}-{number}"), &payer, &payee));
        tasks.push(tokio::spawn(async move {
            let answer = request.send().await?.text().await?;
            ensure!(answer.contains(settled_text), "payment {number} is not settled: {answer}");
            Ok(scheduled_time.elapsed())
        }));
    }
    let mut latencies = Vec::new();
    for task in tasks {
        latencies.push(task.await??);
    }
    let answer_time = start.elapsed();
    let expected_account = (opening_balance + u64::from(payment_count), opening_entry + u64::from(payment_count));
    while fetch_account(&clients[0], &payee).await? != expected_account {
        ensure!(
            start.elapsed() < answer_time + Duration::from_secs(120),
            "the payee's balance and entry count are not {expected_account:?}"
        );
        sleep(Duration::from_millis(100)).await;
    }
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "{payment_count} settled in {answer_time:.1?}, indexed by the payee in {:.1?}; p50 {p50:.2?}, p99 {p99:.2?}",
        start.elapsed()
    );
    for (bank, start_cpu_time) in [payer, payee].iter().zip(start_cpu_times) {
        println!(
            "{}: {:.0?} of CPU per payment",
            get_text(bank, "bic"),
            (read_cpu_time(bank)? - start_cpu_time) / payment_count
        );
    }
    Ok(())
}
