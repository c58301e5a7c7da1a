//! The member, operator and auditor commands, on real processes.

mod audit;
mod audit_ranges;
mod client_state;
mod end_to_end;
mod entry_lookup;
mod exactly_once;
mod fixture;
mod genesis;
mod member_functions;
mod membership;
mod mistakes;
mod output_files;
mod pay;
mod proxy;
mod references;
mod signer;
mod single_calls;
mod swap;
mod unusable_keys;
