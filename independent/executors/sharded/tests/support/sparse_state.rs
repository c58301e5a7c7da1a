//! The node's side of a partial state (X13 to X15), for any number of accounts: only changed accounts take memory.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;

use sha2::{Digest, Sha256};

pub const INITIAL_BALANCE: u64 = 1 << 30;
pub const COMMIT: u8 = 5;
pub const EXECUTE_FULL: u8 = 11;
pub const EXECUTE_PARTIAL: u8 = 13;
const LEAF_BYTES: usize = 8 * 48;

/// A body of version 4 with a zero key.
pub fn encode_body(kind: u8, from: u32, amount: u64, created_ms: u64, reference: u128, target: [u8; 32]) -> Vec<u8> {
    let integers = [amount, created_ms, 0].map(u64::to_le_bytes);
    [&[4, kind, 0, 0], &from.to_le_bytes(), integers.as_flattened(), &reference.to_le_bytes(), &[0; 32], &target]
        .concat()
}

pub fn encode_recipient(to: u32) -> [u8; 32] {
    let mut target = [0; 32];
    target[..4].copy_from_slice(&to.to_le_bytes());
    target
}

/// Returns the payload of type 11, with outputs, no member and no limit on the window or the floor's step.
pub fn encode_block(height: u64, time_ms: u64, lifetime_ms: u32, bodies: &[Vec<u8>]) -> Vec<u8> {
    let fields = [bodies.len() as u32, lifetime_ms, !0, !0, !0, !0, 0, 1, 0, !0].map(u32::to_le_bytes);
    [&height.to_le_bytes(), &time_ms.to_le_bytes(), &[1][..], fields.as_flattened(), &bodies.concat()].concat()
}

/// Returns `merkle_root` of the `leaf_count` leaves, a power of two, that start with `accounts`.
fn hash_subtree(accounts: &[u8], leaf_count: usize) -> [u8; 32] {
    match accounts.split_at_checked(leaf_count / 2 * LEAF_BYTES) {
        _ if leaf_count == 1 => Sha256::new_with_prefix([0]).chain_update(accounts).finalize().into(),
        Some((left, right)) if !right.is_empty() => {
            let children = [left, right].map(|accounts| hash_subtree(accounts, leaf_count / 2));
            Sha256::new_with_prefix([1]).chain_update(children.as_flattened()).finalize().into()
        }
        _ => hash_subtree(accounts, leaf_count / 2),
    }
}

/// `encode` of X15.
fn encode_proof(proof: &mut Vec<u8>, accounts: &[u8], leaf_count: usize, leaf_mask: u32) {
    if accounts.is_empty() {
    } else if leaf_mask.trailing_zeros() as usize >= leaf_count {
        proof.extend(hash_subtree(accounts, leaf_count));
    } else if leaf_count == 1 {
        proof.extend(accounts);
    } else {
        let (left, right) = accounts.split_at(accounts.len().min(leaf_count / 2 * LEAF_BYTES));
        encode_proof(proof, left, leaf_count / 2, leaf_mask);
        encode_proof(proof, right, leaf_count / 2, leaf_mask >> (leaf_count / 2));
    }
}

fn encode_initial_accounts(account_count: u32) -> Vec<u8> {
    [&[0; 32][..], &INITIAL_BALANCE.to_le_bytes(), &[0; 8]].concat().repeat(account_count as usize)
}

#[derive(Clone, Default)]
pub struct SparseState {
    pub account_count: u32,
    /// By branch index, then by index in the branch.
    changed_accounts: HashMap<u32, BTreeMap<usize, [u8; 48]>>,
}

impl SparseState {
    /// Every account has a zero key and `INITIAL_BALANCE`.
    pub fn new(account_count: u32) -> Self {
        Self { account_count, ..Self::default() }
    }

    /// Writes the initial state at height 0. Its window has one bucket for each second below `bucket_count`.
    pub fn write_checkpoint(&self, output: &mut impl Write, is_partial: bool, bucket_count: u64, bucket_length: u64) {
        let account_count = u64::from(self.account_count);
        let fields =
            [4 | bucket_count << 32, 0, account_count, 0, account_count * INITIAL_BALANCE].map(u64::to_le_bytes);
        let mut header = [if is_partial { b"QLEDGERP" } else { b"QLEDGERC" }, fields.as_flattened()].concat();
        header.resize(if is_partial { 4096 + 16_384 } else { 4096 }, 0);
        output.write_all(&header).unwrap();
        for (length, branch_count) in [(64, self.account_count / 64), (self.account_count % 64, 1)] {
            let accounts = encode_initial_accounts(length);
            let bytes = if is_partial && length > 0 { hash_subtree(&accounts, 8).to_vec() } else { accounts };
            (0..branch_count).for_each(|_| output.write_all(&bytes).unwrap());
        }
        for second in 0..bucket_count {
            output.write_all([second, bucket_length].map(u64::to_le_bytes).as_flattened()).unwrap();
            for index in second * bucket_length..(second + 1) * bucket_length {
                output.write_all(&Sha256::digest(index.to_le_bytes())[..16]).unwrap();
            }
        }
    }

    /// Returns the witness of the last account, and of each body's `from` and `to` that exists.
    pub fn encode_witness(&self, bodies: &[Vec<u8>]) -> Vec<u8> {
        let ids = bodies.iter().flat_map(|body| [4, 80].map(|offset| read_integer(body, offset)));
        let mut leaf_masks: BTreeMap<u32, u8> = BTreeMap::new();
        for id in ids.filter(|&id| id < self.account_count).chain([self.account_count - 1]) {
            *leaf_masks.entry(id / 64).or_default() |= 1 << (id / 8 % 8);
        }
        let (mut entries, mut proofs) = ((leaf_masks.len() as u32).to_le_bytes().to_vec(), Vec::new());
        for (branch_index, leaf_mask) in leaf_masks {
            entries.extend(branch_index.to_le_bytes().into_iter().chain([leaf_mask]));
            let mut accounts = encode_initial_accounts(64.min(self.account_count - 64 * branch_index));
            for (&index, account) in self.changed_accounts.get(&branch_index).into_iter().flatten() {
                accounts.as_chunks_mut().0[index] = *account;
            }
            encode_proof(&mut proofs, &accounts, 8, leaf_mask.into());
        }
        [entries, proofs].concat()
    }

    /// Applies the changes in the `reply` to an execute request.
    pub fn apply_reply(&mut self, reply: &[u8]) {
        let [receipt_count, change_count] = [176, 180].map(|offset| read_integer(reply, offset) as usize);
        for change in reply[192 + 104 * receipt_count..].chunks(52).take(change_count) {
            let id = read_integer(change, 0);
            self.changed_accounts.entry(id / 64).or_default().insert(id as usize % 64, change[4..].try_into().unwrap());
            self.account_count = self.account_count.max(id + 1);
        }
    }
}

fn read_integer(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().unwrap())
}
