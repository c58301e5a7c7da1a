//! The open connections. At the limit an idle one is closed for each new one, so idle connections exclude nobody.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::budget::Budget;
use crate::signature_check::SignatureCheck;

/// Up to the limit divided by this, unauthenticated connections are not evicted first, so that new ones have the time
/// to authenticate.
const UNAUTHENTICATED_SHARE_DIVISOR: usize = 8;

/// The member of the connection's latest authenticated request.
type Owner = Option<Arc<str>>;

#[derive(Default)]
struct Table {
    open_count: usize,
    next_sequence: u64,
    /// The eviction signals of the connections without an authenticated request in progress, longest idle first.
    idle: HashMap<Owner, BTreeMap<u64, CancellationToken>>,
}

impl Table {
    fn evict_connection(&mut self, limit: usize) -> Option<()> {
        let is_excess = |owner: &Owner, count: usize| owner.is_none() && count > limit / UNAUTHENTICATED_SHARE_DIVISOR;
        let (_, idle) = self.idle.iter_mut().max_by_key(|(owner, idle)| (is_excess(owner, idle.len()), idle.len()))?;
        idle.pop_first().map(|(_, eviction)| eviction.cancel())
    }
}

pub struct Connections {
    limit: usize,
    table: Arc<Mutex<Table>>,
}

impl Connections {
    pub fn new(limit: u32) -> Self {
        Self { limit: limit as usize, table: Arc::default() }
    }

    pub fn count_open(&self) -> usize {
        self.table.lock().open_count
    }

    /// Returns `None` if the limit is reached and every connection has a request in progress.
    pub fn admit_connection(&self) -> Option<Arc<Connection>> {
        let mut table = self.table.lock();
        if table.open_count >= self.limit {
            table.evict_connection(self.limit)?;
        }
        table.open_count += 1;
        drop(table);
        let (eviction, signature_check, peak_requests, idle_key, request_count) = Default::default();
        let connection = Connection {
            eviction,
            signature_check,
            peak_requests,
            idle_key,
            request_count,
            table: Arc::clone(&self.table),
        };
        connection.mark_idle(None);
        Some(Arc::new(connection))
    }
}

/// An extension of every request.
pub struct Connection {
    pub eviction: CancellationToken,
    pub signature_check: Arc<SignatureCheck>,
    /// That of the member of the latest authenticated request.
    pub peak_requests: Mutex<Option<Budget>>,
    table: Arc<Mutex<Table>>,
    idle_key: Mutex<Option<(Owner, u64)>>,
    /// Authenticated requests in progress. Locked during each change between idle and busy.
    request_count: Mutex<usize>,
}

impl Connection {
    pub fn begin_request(self: Arc<Self>, member_name: Arc<str>) -> BusyConnection {
        let mut request_count = self.request_count.lock();
        *request_count += 1;
        self.clear_idle();
        drop(request_count);
        BusyConnection { connection: self, member_name }
    }

    fn mark_idle(&self, owner: Owner) {
        self.clear_idle();
        let mut table = self.table.lock();
        let sequence = table.next_sequence;
        table.next_sequence += 1;
        table.idle.entry(owner.clone()).or_default().insert(sequence, self.eviction.clone());
        *self.idle_key.lock() = Some((owner, sequence));
    }

    fn clear_idle(&self) {
        let Some((owner, sequence)) = self.idle_key.lock().take() else { return };
        self.table.lock().idle.entry(owner).or_default().remove(&sequence);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.clear_idle();
        self.table.lock().open_count -= 1;
    }
}

/// Protects a connection from eviction until it is dropped.
pub struct BusyConnection {
    connection: Arc<Connection>,
    member_name: Arc<str>,
}

impl Drop for BusyConnection {
    fn drop(&mut self) {
        let mut request_count = self.connection.request_count.lock();
        *request_count -= 1;
        if *request_count == 0 {
            self.connection.mark_idle(Some(Arc::clone(&self.member_name)));
        }
    }
}
