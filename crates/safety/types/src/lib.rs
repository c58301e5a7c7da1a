//! Formats, hashes and signatures shared by the node and its clients (`spec/formats.md`).
//!
//! Fixed-size records use the layouts of `spec/execution.md`. Everything else is Borsh.

mod absence_proof;
mod account;
mod action;
mod ancestry;
mod auxiliary;
mod banking;
mod batch;
mod block;
mod burst_pool;
mod collector_message;
mod crypto;
mod difference;
mod extended_list;
mod fork;
mod genesis;
mod group;
mod lane_message;
mod membership;
pub mod merkle;
mod message;
mod node_state;
mod operation;
mod outputs;
mod read_certificate;
mod read_message;
mod read_proof;
mod receipt;
mod receipt_multiproof;
mod receipt_opening;
mod receipt_tree;
mod records;
mod restart;
mod round_certificate;
mod rules;
mod signer_record;
mod signing_key;
mod signing_record;
mod staging;
pub mod testing;
mod transaction;
pub mod transaction_list;
mod trusted_header;
mod unit;
mod verifier;
mod vote;
mod window;
mod write_set;

pub use absence_proof::*;
pub use account::*;
pub use action::*;
pub use ancestry::*;
pub use auxiliary::*;
pub use banking::*;
pub use batch::*;
pub use block::*;
pub use collector_message::*;
pub use crypto::*;
pub use difference::{Diagnosis, FirstDifference};
pub use fork::*;
pub use genesis::*;
pub use group::*;
pub use lane_message::*;
pub use membership::*;
pub use message::*;
pub use node_state::*;
pub use operation::*;
pub use outputs::*;
pub use read_certificate::*;
pub use read_message::*;
pub use read_proof::*;
pub use receipt::*;
pub use receipt_multiproof::*;
pub use receipt_opening::*;
pub use receipt_tree::*;
pub use records::*;
pub use restart::*;
pub use round_certificate::*;
pub use rules::*;
pub use signer_record::*;
pub use signing_key::*;
pub use signing_record::*;
pub use staging::*;
pub use transaction::*;
pub use trusted_header::*;
pub use unit::*;
pub use verifier::*;
pub use vote::*;
pub use window::*;
pub use write_set::*;

/// Version of the consensus rules and of the formats in this crate.
pub const PROTOCOL_VERSION: u16 = 1;

pub type Height = u64;
pub type Round = u32;
pub type AccountId = u32;
/// Index into [`Membership::validators`]. Never reused.
pub type ValidatorId = u16;
/// Index into [`Membership::implementations`].
pub type ImplementationId = u8;

/// Encodes `value` as Borsh.
pub fn encode<T: borsh::BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("every list is shorter than 2^32 items")
}

/// Refuses a long list before it decodes any item. An item can take ten times its encoded size in memory, so the
/// limit on a message's bytes is not enough.
fn decode_bounded_list<R: std::io::Read, T: borsh::BorshDeserialize, const MAX_LENGTH: usize>(
    reader: &mut R,
) -> std::io::Result<Vec<T>> {
    let length = <u32 as borsh::BorshDeserialize>::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        return Err(std::io::Error::other(format!("list length is {length}, expected at most {MAX_LENGTH}")));
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}
