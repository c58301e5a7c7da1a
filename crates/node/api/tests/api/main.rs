//! The server and both clients over loopback, on a real ledger whose blocks the tests finalize.

mod ancestry;
mod client;
mod client_bulks;
mod client_failover;
mod client_former_keys;
mod client_lookup_limit;
mod client_orders;
mod client_state;
mod client_timeouts;
mod fairness;
mod fixture;
mod halt;
mod http2;
mod limits;
mod lookups;
mod lying_node;
mod member_token;
mod orders;
mod reads;
mod slow_archive;
mod snapshots;
mod stream;
mod submission;
mod units;
mod unusable_keys;
