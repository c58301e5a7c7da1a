//! Compares large blocks, which take the parallel and batched code paths, with a naive model of the state.

mod common;

use common::Executor;
use graviola::hashing::{Hash, Sha256};
use std::collections::BTreeMap;

const CHAIN_ID: [u8; 32] = [7; 32];
const APPLY: u8 = 3;
const EXECUTE: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;

fn hash_parts(parts: &[&[u8]]) -> Vec<u8> {
    Sha256::hash(&parts.concat()).as_ref().to_vec()
}

/// E14 and E15, level by level.
fn commit_records(tag: u8, records: &[u8], record_size: usize, group_size: usize) -> Vec<u8> {
    let mut level: Vec<_> = records.chunks(record_size * group_size).map(|group| hash_parts(&[&[0], group])).collect();
    while level.len() > 1 {
        let hash_pair = |pair: &[Vec<u8>]| match pair {
            [left, right] => hash_parts(&[&[1], left, right]),
            _ => pair[0].clone(),
        };
        level = level.chunks(2).map(hash_pair).collect();
    }
    let record_count = (records.len() / record_size) as u64;
    hash_parts(&[&[tag], &record_count.to_le_bytes(), &level.pop().unwrap_or(vec![0; 32])])
}

/// Every key is zero, and every transaction settles with amount 1.
#[derive(Clone)]
struct Model {
    height: u64,
    /// Balance and entry count.
    accounts: Vec<[u64; 2]>,
    buckets: BTreeMap<u64, Vec<u8>>,
}

struct Transaction {
    from: u32,
    /// `None` opens an account.
    to: Option<u32>,
    expiry: u64,
    reference: u64,
}

impl Transaction {
    fn encode_body(&self) -> [u8; 112] {
        let mut body = [0; 112];
        body[..2].copy_from_slice(&[1, if self.to.is_some() { 1 } else { 2 }]);
        body[4..8].copy_from_slice(&self.from.to_le_bytes());
        body[8] = 1;
        body[16..24].copy_from_slice(&self.expiry.to_le_bytes());
        body[32..40].copy_from_slice(&self.reference.to_le_bytes());
        body[80..84].copy_from_slice(&self.to.unwrap_or(0).to_le_bytes());
        body
    }
}

impl Model {
    fn encode_accounts(&self) -> Vec<u8> {
        let words = self.accounts.iter().flat_map(|&[balance, entry_count]| [0, 0, 0, 0, balance, entry_count]);
        words.map(u64::to_le_bytes).collect::<Vec<_>>().into_flattened()
    }

    fn encode_checkpoint(&self) -> Vec<u8> {
        let mut checkpoint = b"QLEDGERC\x01\0\0\0".to_vec();
        checkpoint.extend((self.buckets.len() as u32).to_le_bytes());
        checkpoint.extend([self.height, self.accounts.len() as u64].map(u64::to_le_bytes).as_flattened());
        checkpoint.resize(4096, 0);
        checkpoint.extend(self.encode_accounts());
        for (&expiry, hashes) in &self.buckets {
            checkpoint.extend([expiry, hashes.len() as u64 / 24].map(u64::to_le_bytes).as_flattened());
            checkpoint.extend(hashes);
        }
        checkpoint
    }

    fn compute_state_root(&self) -> Vec<u8> {
        let mut records = Vec::new();
        for (expiry, hashes) in &self.buckets {
            records.extend(expiry.to_le_bytes());
            records.extend(commit_records(3, hashes, 24, 256));
        }
        let accounts_root = commit_records(2, &self.encode_accounts(), 48, 8);
        hash_parts(&[&[5], &self.height.to_le_bytes(), &accounts_root, &commit_records(4, &records, 40, 8)])
    }

    fn settle_block(&mut self, transactions: &[Transaction]) {
        self.height += 1;
        for transaction in transactions {
            let to = transaction.to.unwrap_or_else(|| {
                self.accounts.push([0, 0]);
                self.accounts.len() as u32 - 1
            });
            self.accounts[transaction.from as usize][0] -= 1;
            self.accounts[transaction.from as usize][1] += 1;
            self.accounts[to as usize].iter_mut().for_each(|field| *field += 1);
            let hash = hash_parts(&[&[8], &CHAIN_ID, &transaction.encode_body()]);
            self.buckets.entry(transaction.expiry).or_default().extend(&hash[..24]);
        }
        self.buckets.remove(&self.height);
    }
}

fn encode_execute(height: u64, transactions: &[Transaction]) -> Vec<u8> {
    let bodies: Vec<_> = transactions.iter().map(Transaction::encode_body).collect();
    [&height.to_le_bytes()[..], &[0; 8], &[1], &(bodies.len() as u32).to_le_bytes(), bodies.as_flattened()].concat()
}

/// Checks an execute reply's roots, and returns the apply request for its write set.
fn check_reply(reply: &[u8], model: &Model, expected_receipt_count: usize) -> Vec<u8> {
    let (receipts, changes) = reply[104..].split_at(expected_receipt_count * 104);
    assert_eq!(reply[96..100], (expected_receipt_count as u32).to_le_bytes());
    assert_eq!(reply[..32], model.compute_state_root());
    assert_eq!(reply[32..64], commit_records(6, receipts, 104, 8));
    assert_eq!(reply[64..96], commit_records(7, changes, 52, 8));
    let ids: Vec<_> = receipts.chunks(104).map(|receipt| &receipt[..32]).collect();
    [&model.height.to_le_bytes(), &reply[100..104], &reply[96..100], changes, &ids.concat()].concat()
}

#[test]
fn large_blocks_match_model_after_discard_commit_and_apply() {
    // Opened accounts take the count across 2^19, the end of the first leaf mapping and of a perfect subtree.
    const ACCOUNT_COUNT: u32 = (1 << 19) - 1000;
    let mut model = Model { height: 0, accounts: vec![[1000, 0]; ACCOUNT_COUNT as usize], buckets: BTreeMap::new() };
    let [mut executor, mut follower] = [4, 2].map(|thread_count| Executor::start_process(1, &CHAIN_ID, thread_count));
    for process in [&mut executor, &mut follower] {
        assert_eq!(process.import_checkpoint(&model.encode_checkpoint()), Some(model.compute_state_root()));
    }
    let generate_block = |references: std::ops::Range<u64>, height: u64| -> Vec<_> {
        let generate_transaction = |reference: u64| {
            let from = (reference * 7919 % u64::from(ACCOUNT_COUNT)) as u32;
            let to = (!reference.is_multiple_of(16)).then_some((from + 100_003) % ACCOUNT_COUNT);
            Transaction { from, to, expiry: [height, 9, 9, 10][reference as usize % 4], reference }
        };
        references.map(generate_transaction).collect()
    };

    for (height, references) in (1..).zip([0..3000, 3000..43_000]) {
        let transactions = generate_block(references.clone(), height);
        // The discarded block overlaps the committed one, so a hash that it leaves behind would cause a skip.
        let discarded = generate_block(references.start + 1000..references.end + 1000, height);
        executor.send_request(EXECUTE, &encode_execute(height, &discarded)).unwrap();
        executor.send_request(DISCARD, &[]).unwrap();

        model.settle_block(&transactions);
        let reply = executor.send_request(EXECUTE, &encode_execute(height, &transactions)).unwrap();
        let apply_request = check_reply(&reply, &model, transactions.len());
        executor.send_request(COMMIT, &[]).unwrap();
        assert_eq!(follower.send_request(APPLY, &apply_request).unwrap(), reply[..32]);
    }

    let mut restarted = Executor::start_process(1, &CHAIN_ID, 3);
    assert_eq!(restarted.import_checkpoint(&model.encode_checkpoint()), Some(model.compute_state_root()));
    model.settle_block(&[]);
    let replay_request = encode_execute(3, &generate_block(0..43_000, 2));
    for mut process in [executor, follower, restarted] {
        check_reply(&process.send_request(EXECUTE, &replay_request).unwrap(), &model, 0);
        process.assert_exit(true);
    }
}

#[test]
fn oversized_block_matches_model_across_segments() {
    let mut model = Model { height: 0, accounts: vec![[1000, 0]; 100], buckets: BTreeMap::new() };
    let mut executor = Executor::start_process(1, &CHAIN_ID, 2);
    executor.import_checkpoint(&model.encode_checkpoint()).unwrap();
    for (height, references) in (1..).zip([0..250_000, 250_000..250_100]) {
        let generate_transaction = |reference| {
            let from = reference as u32 % 100;
            Transaction { from, to: Some((from + 1) % 100), expiry: 9, reference }
        };
        let transactions: Vec<_> = references.map(generate_transaction).collect();
        model.settle_block(&transactions);
        let reply = executor.send_request(EXECUTE, &encode_execute(height, &transactions)).unwrap();
        check_reply(&reply, &model, transactions.len());
        executor.send_request(COMMIT, &[]).unwrap();
    }
    executor.assert_exit(true);
}
