//! The durable journal. Write transactions exclude each other, also across instances, so each one is a plain
//! read, decide and store.

mod admission;
mod database;
mod entries;
mod payments;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

pub use self::admission::{Admission, Candidate, HistoryRequirement, build_reuse_error};
use self::database::Value;
pub use self::database::{Database, Location};
pub use self::entries::{Cursor, Debit, EncodedPage};
pub use self::payments::{PaymentRow, encode_record};
use crate::gateway::MAX_CLOCK_SKEW_MS;
use crate::instruction::get_clock_ms;

const MAX_QUEUED_JOBS: usize = 16_384;
const FORMAT_VERSION: u32 = 4;
/// An order's time is at most [`MAX_CLOCK_SKEW_MS`] after its admission. A fence of this time leaves 15 s for another
/// instance's clock, and 15 s to the ledger's limit (V40).
const EARLIER_ORDERS_LEAD_MS: u64 = MAX_CLOCK_SKEW_MS + 15_000;

/// `payments.record` has every field. The other columns only serve queries: `stage` is null once a payment is final,
/// and `amount` is 0 and `original` null once it cannot settle. `offset_recipient` is -1 unless it was released for a net group.
/// `order_ms` is -1 until the payment has an order. `entries.debit_reference` is null for the entry of such an
/// order, which spares nearly every payment a write to a second random index. `created_ms` is 2^63 - 1 until a marker gives it.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS journal (
        owner TEXT NOT NULL, created_ms BIGINT NOT NULL, earlier_orders_end_ms BIGINT NOT NULL);
    CREATE TABLE IF NOT EXISTS cursors (
        account BIGINT NOT NULL, name TEXT NOT NULL, position BIGINT NOT NULL, PRIMARY KEY (account, name));
    CREATE TABLE IF NOT EXISTS payments (
        reference BYTEA PRIMARY KEY, stage TEXT, stage_time_ms BIGINT NOT NULL, expiry_ms BIGINT NOT NULL,
        priority BIGINT NOT NULL, sender BIGINT NOT NULL, amount BIGINT NOT NULL, original BYTEA,
        offset_recipient BIGINT NOT NULL, order_ms BIGINT NOT NULL, created_ms BIGINT NOT NULL, record TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS open_payments ON payments (stage, stage_time_ms) WHERE stage IS NOT NULL;
    CREATE INDEX IF NOT EXISTS payment_returns ON payments (original) WHERE original IS NOT NULL;
    CREATE TABLE IF NOT EXISTS entries (
        account BIGINT NOT NULL, number BIGINT NOT NULL, debit_reference BYTEA, entry TEXT NOT NULL,
        PRIMARY KEY (account, number));
    CREATE INDEX IF NOT EXISTS debits ON entries (debit_reference) WHERE debit_reference IS NOT NULL;
    CREATE INDEX IF NOT EXISTS return_debits ON entries (account)
        WHERE debit_reference IS NOT NULL AND entry LIKE '%\"operation\":\"return\"%';";

/// A journal serves one bank on one chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    format_version: u32,
    chain_id: String,
    bic: String,
}

type Job = Box<dyn FnOnce(&mut Worker) + Send>;

/// One connection, on a thread of its own.
struct Worker {
    location: Location,
    owner: Owner,
    database: Option<Database>,
}

impl Worker {
    fn run_work<T>(&mut self, work: impl FnOnce(&mut Database) -> Result<T>) -> Result<T> {
        // A database that was restarted while this connection was idle must not fail the next request.
        let is_open = |database: &mut Database| match database {
            Database::Postgres(client, _) => client.check_connection().is_ok(),
            Database::Sqlite(_) => true,
        };
        let mut database = match self.database.take_if(is_open) {
            Some(database) => database,
            None => self.open_database()?,
        };
        let output = work(&mut database)?;
        self.database = Some(database);
        Ok(output)
    }

    fn open_database(&self) -> Result<Database> {
        let mut database = Database::connect(&self.location)?;
        database.run_exclusively(|database| {
            database.execute_script(SCHEMA)?;
            // Any connection may be the first to a restored journal, which lacks the orders that were signed until now.
            let end_ms = Value::from_unsigned(get_clock_ms() + EARLIER_ORDERS_LEAD_MS);
            let Some(row) = database.query_rows("SELECT owner FROM journal", &[])?.pop() else {
                let row = [Value::from_json(&self.owner), Value::from_unsigned(get_clock_ms()), end_ms];
                return database.query_rows("INSERT INTO journal VALUES (?, ?, ?)", &row).map(drop);
            };
            let owner: Owner = row[0].parse_json()?;
            ensure!(owner == self.owner, "it has {owner:?}, expected {:?}", self.owner);
            let sql = "UPDATE journal SET earlier_orders_end_ms =
                CASE WHEN earlier_orders_end_ms < ? THEN ? ELSE earlier_orders_end_ms + 1 END";
            database.query_rows(sql, &[end_ms.clone(), end_ms]).map(drop)
        })?;
        Ok(database)
    }
}

#[derive(Clone)]
pub struct Journal {
    writer: mpsc::Sender<Job>,
    reader: mpsc::Sender<Job>,
}

impl Journal {
    pub async fn open(location: Location, chain_id: String, bic: String) -> Result<Self> {
        let owner = Owner { format_version: FORMAT_VERSION, chain_id, bic };
        let start_worker = |name: &str| {
            let (sender, mut receiver) = mpsc::channel::<Job>(MAX_QUEUED_JOBS);
            let mut worker = Worker { location: location.clone(), owner: owner.clone(), database: None };
            let run_jobs = move || std::iter::from_fn(|| receiver.blocking_recv()).for_each(|job| job(&mut worker));
            std::thread::Builder::new().name(name.into()).spawn(run_jobs).map(|_| sender)
        };
        let journal = Self { writer: start_worker("journal-writer")?, reader: start_worker("journal-reader")? };
        journal.run_write(|_| Ok(())).await?;
        journal.run_read(|_| Ok(())).await.map(|()| journal)
    }

    /// One durable transaction. After an error it may have been committed or not.
    pub async fn run_write<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Database) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        run_job(&self.writer, |database| database.run_exclusively(work)).await
    }

    pub async fn run_read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Database) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        run_job(&self.reader, work).await
    }
}

async fn run_job<T: Send + 'static>(
    queue: &mpsc::Sender<Job>,
    work: impl FnOnce(&mut Database) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (reply, receiver) = oneshot::channel();
    let job: Job = Box::new(move |worker| {
        if !reply.is_closed() {
            let _ = reply.send(worker.run_work(work));
        }
    });
    queue.try_send(job).ok().with_context(|| format!("{MAX_QUEUED_JOBS} jobs wait for the journal"))?;
    receiver.await?.context("cannot use the journal")
}
