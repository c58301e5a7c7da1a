//! The server and both clients over loopback, on a real ledger whose blocks the tests finalize.

mod client;
mod client_creation_time;
mod client_failover;
mod client_former_keys;
mod client_lookup_limit;
mod client_state;
mod client_timeouts;
mod fairness;
mod fixture;
mod halt;
mod http2;
mod limits;
mod lookups;
mod lying_node;
mod reads;
mod slow_archive;
mod snapshots;
mod stream;
mod submission;
mod units;
mod unusable_keys;
