//! The differences between SQLite and PostgreSQL. Every statement elsewhere runs unchanged on both.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use postgres::config::{Host, SslMode};
use postgres::types::{ToSql, Type};
use rusqlite::types::Value as SqliteValue;
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::config::{PostgresConfig, read_text};
use crate::tls::build_client_config;

const TIMEOUT: Duration = Duration::from_secs(20);
/// For PostgreSQL, a list is split into parts whose lengths are powers of two, so that few statements need to be prepared.
const MAX_LIST_ROWS: usize = 512;

/// A paused instance must release the write lock. A commit that is not durable could forget a payment.
const POSTGRES_SETTINGS: &str = "SET statement_timeout = '20s'; SET idle_in_transaction_session_timeout = '10s';
    SET default_transaction_isolation = 'read committed';
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'";
const SQLITE_SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -262144;
    PRAGMA wal_autocheckpoint = 65536; PRAGMA temp_store = MEMORY";
/// The key of the advisory lock is arbitrary.
const POSTGRES_BEGIN: &str = "BEGIN; SELECT pg_advisory_xact_lock(31925999468438898)";

/// A column or parameter. A null has a type, because PostgreSQL checks it.
#[derive(Debug, Clone)]
pub enum Value {
    Integer(i64),
    Text(Option<String>),
    Bytes(Option<Vec<u8>>),
}

impl Value {
    pub fn from_unsigned(number: impl Into<u64>) -> Self {
        Self::Integer(i64::try_from(number.into()).unwrap_or(i64::MAX))
    }

    pub fn from_text(text: impl Into<String>) -> Self {
        Self::Text(Some(text.into()))
    }

    pub fn from_json(value: &impl serde::Serialize) -> Self {
        Self::from_text(serde_json::to_string(value).expect("journal values have string keys"))
    }

    pub fn to_unsigned(&self) -> Result<u64> {
        let Self::Integer(number) = self else { bail!("a column is {self:?}, expected an integer") };
        Ok(u64::try_from(*number)?)
    }

    pub fn to_bytes(&self) -> Result<&[u8]> {
        let Self::Bytes(Some(bytes)) = self else { bail!("a column is {self:?}, expected bytes") };
        Ok(bytes)
    }

    pub fn parse_json<T: serde::de::DeserializeOwned>(&self) -> Result<T> {
        let Self::Text(Some(text)) = self else { bail!("a column is {self:?}, expected text") };
        serde_json::from_str(text).context("a row of the journal is damaged")
    }
}

impl rusqlite::ToSql for Value {
    fn to_sql(&self, assign: rusqlite::types::Assign) -> rusqlite::Result<()> {
        match self {
            Self::Integer(number) => rusqlite::ToSql::to_sql(number, assign),
            Self::Text(text) => rusqlite::ToSql::to_sql(text, assign),
            Self::Bytes(bytes) => rusqlite::ToSql::to_sql(bytes, assign),
        }
    }
}

#[derive(Clone)]
pub enum Location {
    Sqlite(PathBuf),
    Postgres(Box<postgres::Config>, MakeRustlsConnect),
}

impl Location {
    pub fn from_postgres_config(PostgresConfig { url_file, ca_certificate }: &PostgresConfig) -> Result<Self> {
        let mut config: postgres::Config =
            read_text(url_file)?.parse().with_context(|| format!("{} has no PostgreSQL URL", url_file.display()))?;
        let is_local = |host: &Host| match host {
            Host::Tcp(name) => name == "localhost" || name.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback()),
            Host::Unix(_) => true,
        };
        // The default, `prefer`, would fall back to plain text.
        if config.get_ssl_mode() == SslMode::Prefer {
            let is_local = config.get_hosts().iter().all(is_local) && config.get_hostaddrs().is_empty();
            config.ssl_mode(if is_local { SslMode::Disable } else { SslMode::Require });
        }
        config
            .connect_timeout(Duration::from_secs(5))
            .tcp_user_timeout(TIMEOUT)
            .keepalives_idle(Duration::from_secs(5));
        config.keepalives_interval(Duration::from_secs(5));
        Ok(Self::Postgres(Box::new(config), MakeRustlsConnect::new(build_client_config(ca_certificate.as_deref())?)))
    }
}

pub enum Database {
    Sqlite(rusqlite::Connection),
    Postgres(Box<postgres::Client>, HashMap<String, postgres::Statement>),
}

/// Runs `sql` once for each of `parameter_lists`.
fn query_sqlite<'a>(
    connection: &rusqlite::Connection,
    sql: &str,
    parameter_lists: impl IntoIterator<Item = &'a [Value]>,
) -> Result<Vec<Vec<Value>>> {
    let (mut statement, mut output) = (connection.prepare_cached(sql)?, Vec::new());
    let column_count = statement.column_count();
    let read_column = |row: &rusqlite::Row, index| {
        Ok(match row.get(index)? {
            SqliteValue::Integer(number) => Value::Integer(number),
            SqliteValue::Text(text) => Value::Text(Some(text)),
            SqliteValue::Blob(bytes) => Value::Bytes(Some(bytes)),
            _ => Value::Text(None),
        })
    };
    let read_row = |row: &rusqlite::Row| (0..column_count).map(|index| read_column(row, index)).collect();
    for parameters in parameter_lists {
        for row in statement.query_map(rusqlite::params_from_iter(parameters), read_row)? {
            output.push(row?);
        }
    }
    Ok(output)
}

impl Database {
    pub fn connect(location: &Location) -> Result<Self> {
        Ok(match location {
            Location::Sqlite(path) => {
                let connection = rusqlite::Connection::open(path)?;
                connection.busy_timeout(TIMEOUT)?;
                connection.set_prepared_statement_cache_capacity(256);
                connection.execute_batch(SQLITE_SETTINGS)?;
                Self::Sqlite(connection)
            }
            Location::Postgres(config, tls) => {
                let mut client = config.connect(tls.clone())?;
                client.batch_execute(POSTGRES_SETTINGS)?;
                Self::Postgres(Box::new(client), HashMap::new())
            }
        })
    }

    pub fn execute_script(&mut self, script: &str) -> Result<()> {
        match self {
            Self::Sqlite(connection) => Ok(connection.execute_batch(script)?),
            Self::Postgres(client, _) => Ok(client.batch_execute(script)?),
        }
    }

    /// Runs `work` while no other instance writes. After an error, drop the connection to roll back.
    pub fn run_exclusively<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.execute_script(if matches!(self, Self::Sqlite(_)) { "BEGIN IMMEDIATE" } else { POSTGRES_BEGIN })?;
        let output = work(self)?;
        self.execute_script("COMMIT").map(|()| output)
    }

    /// Each `?` in `sql` takes the next of `parameters`.
    pub fn query_rows(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Vec<Value>>> {
        match self {
            Self::Sqlite(connection) => query_sqlite(connection, sql, [parameters]),
            Self::Postgres(client, statements) => {
                if !statements.contains_key(sql) {
                    let number_part =
                        |(index, part)| if index == 0 { String::from(part) } else { format!("${index}{part}") };
                    let numbered_sql: String = sql.split('?').enumerate().map(number_part).collect();
                    statements.insert(sql.into(), client.prepare(&numbered_sql)?);
                }
                let parameters = Vec::from_iter(parameters.iter().map(|value| match value {
                    Value::Integer(number) => number as &(dyn ToSql + Sync),
                    Value::Text(text) => text,
                    Value::Bytes(bytes) => bytes,
                }));
                let read_column = |row: &postgres::Row, index: usize| {
                    Ok(match *row.columns()[index].type_() {
                        Type::INT8 => Value::Integer(row.try_get(index)?),
                        Type::BYTEA => Value::Bytes(row.try_get(index)?),
                        _ => Value::Text(row.try_get(index)?),
                    })
                };
                let rows = client.query(&statements[sql], &parameters)?;
                rows.iter().map(|row| (0..row.len()).map(|index| read_column(row, index)).collect()).collect()
            }
        }
    }

    /// Replaces `{list}` in `sql` by one tuple of parameters for each of `rows`, and runs it for all of them.
    /// The keys of a query must be distinct, or its result may repeat a row.
    pub fn query_list<const N: usize>(&mut self, sql: &str, mut rows: &[[Value; N]]) -> Result<Vec<Vec<Value>>> {
        let (tuple, mut output) = (format!("({})", ["?"; N].join(",")), Vec::new());
        // SQLite has no round trips to save, and a statement with several rows copies each page that it changes.
        if let Self::Sqlite(connection) = self {
            // Outside a transaction, each row would take the read lock anew.
            let snapshot = connection.is_autocommit().then(|| connection.unchecked_transaction()).transpose()?;
            let output = query_sqlite(connection, &sql.replace("{list}", &tuple), rows.iter().map(|row| &row[..]))?;
            return Ok(snapshot.map_or(Ok(()), rusqlite::Transaction::commit).map(|()| output)?);
        }
        while !rows.is_empty() {
            let part;
            (part, rows) = rows.split_at(1 << rows.len().min(MAX_LIST_ROWS).ilog2());
            let list = vec![tuple.as_str(); part.len()].join(",");
            output.extend(self.query_rows(&sql.replace("{list}", &list), part.as_flattened())?);
        }
        Ok(output)
    }
}
