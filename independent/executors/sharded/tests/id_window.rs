//! Compares the window of version 4 with a naive model, at sizes beyond the conformance vectors: V35, V40 to V42, V47 to V49.

#[path = "support/commitments.rs"]
mod commitments;
mod support;

use std::collections::{BTreeMap, HashMap, HashSet};

use commitments::{commit_records, hash_parts};
use support::Executor;

const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const APPLY_V4: u8 = 10;
const EXECUTE_V4: u8 = 11;
const MAX_BLOCK_SEALED_KEYS: usize = 262_144;
const DUPLICATE_STATUS: u8 = 10;

type IdHash = [u8; 16];
type Key = (u64, IdHash);

fn compute_id_hash(reference: u128) -> IdHash {
    hash_parts(&[&[0x0B], &[0; 4], &reference.to_le_bytes()])[..16].try_into().unwrap()
}

fn encode_keys(keys: &[Key]) -> Vec<u8> {
    keys.iter().flat_map(|(second, hash)| second.to_be_bytes().into_iter().chain(*hash)).collect()
}

struct Block {
    time_ms: u64,
    lifetime_ms: u32,
    window_limit: u64,
    /// The `created_ms` and `reference` of each body, which is a cancellation by account 0.
    orders: Vec<(u64, u128)>,
}

/// A state with one account, whose key and balance are zero.
#[derive(Clone, Default)]
struct Model {
    height: u64,
    entry_count: u64,
    floor_ms: u64,
    seal_cursor: Key,
    buckets: BTreeMap<u64, Vec<IdHash>>,
}

impl Model {
    fn list_keys(&self) -> impl Iterator<Item = Key> {
        self.buckets.iter().flat_map(|(&second, hashes)| hashes.iter().map(move |&hash| (second, hash)))
    }

    fn encode_account(&self) -> Vec<u8> {
        [&[0; 40][..], &self.entry_count.to_le_bytes()].concat()
    }

    fn compute_state_root(&self) -> Vec<u8> {
        let encode_record = |(second, hashes): (&u64, &Vec<IdHash>)| {
            [&second.to_le_bytes()[..], &commit_records(3, hashes.as_flattened(), 16, 256)].concat()
        };
        let records: Vec<u8> = self.buckets.iter().flat_map(encode_record).collect();
        let roots = [commit_records(4, &records, 40, 8), commit_records(0x0C, &[], 48, 8)].concat();
        let auxiliary_root =
            hash_parts(&[&[0x40], &roots, &[0; 8], &self.floor_ms.to_le_bytes(), &encode_keys(&[self.seal_cursor])]);
        let accounts_root = commit_records(2, &self.encode_account(), 48, 8);
        hash_parts(&[&[5], &self.height.to_le_bytes(), &accounts_root, &auxiliary_root])
    }

    fn start_executor(&self, thread_count: u32) -> Executor {
        let fields = [4 | (self.buckets.len() as u64) << 32, self.height, 1, 0, 0, self.floor_ms].map(u64::to_le_bytes);
        let mut checkpoint = [b"QLEDGERC", fields.as_flattened(), &encode_keys(&[self.seal_cursor])].concat();
        checkpoint.resize(4096, 0);
        checkpoint.extend(self.encode_account());
        for (&second, hashes) in &self.buckets {
            checkpoint.extend([second, hashes.len() as u64].map(u64::to_le_bytes).as_flattened());
            checkpoint.extend(hashes.as_flattened());
        }
        let (executor, state_root) = Executor::start_with_checkpoint(4, thread_count, &[0; 32], &checkpoint);
        assert_eq!(state_root, Some(self.compute_state_root()));
        executor
    }

    /// Returns the statuses, the additions and the sealed keys.
    fn execute_block(&mut self, block: &Block) -> (Vec<u8>, Vec<Key>, Vec<Key>) {
        let mut seconds_by_hash: HashMap<IdHash, HashSet<u64>> = HashMap::new();
        for (second, hash) in self.list_keys() {
            seconds_by_hash.entry(hash).or_default().insert(second);
        }
        let (mut statuses, mut additions) = (Vec::new(), Vec::new());
        for &(created_ms, reference) in &block.orders {
            let (second, hash) = (created_ms / 1000, compute_id_hash(reference));
            let seconds = seconds_by_hash.entry(hash).or_default();
            if (self.floor_ms..=block.time_ms + 60_000).contains(&created_ms) && seconds.insert(second) {
                statuses.push(if seconds.len() > 1 { DUPLICATE_STATUS } else { 0 });
                self.entry_count += u64::from(seconds.len() == 1);
                self.buckets.entry(second).or_default().push(hash);
                additions.push((second, hash));
            }
        }
        self.floor_ms = self.floor_ms.max(block.time_ms.saturating_sub(block.lifetime_ms.into()));
        let mut open_hash_count = 0;
        for (index, (second, hashes)) in self.buckets.range(self.floor_ms / 1000..).rev().enumerate() {
            open_hash_count += hashes.len() as u64;
            if open_hash_count > block.window_limit || index == 65_536 {
                self.floor_ms = (second + 1) * 1000;
                break;
            }
        }
        let limit = (self.floor_ms / 1000, [0; 16]);
        let mut sealed_keys: Vec<Key> =
            self.list_keys().filter(|key| (self.seal_cursor..limit).contains(key)).collect();
        sealed_keys.sort_unstable();
        self.seal_cursor = sealed_keys.get(MAX_BLOCK_SEALED_KEYS).copied().unwrap_or(limit.max(self.seal_cursor));
        sealed_keys.truncate(MAX_BLOCK_SEALED_KEYS);
        self.buckets = self.buckets.split_off(&limit.0.min(self.seal_cursor.0));
        self.height += 1;
        (statuses, additions, sealed_keys)
    }

    /// Executes `block` on the model and on `executor`, which leaves it pending. Returns the additions.
    fn check_block(&mut self, executor: &mut Executor, block: &Block) -> Vec<Key> {
        let (statuses, additions, sealed_keys) = self.execute_block(block);
        let times = [self.height, block.time_ms].map(u64::to_le_bytes);
        let counts = [block.orders.len() as u32, block.lifetime_ms, u32::MAX].map(u32::to_le_bytes);
        let mut request = [
            times.as_flattened(),
            &[1],
            counts.as_flattened(),
            &block.window_limit.to_le_bytes(),
            [0, 0, 1, 0, 0].map(u32::to_le_bytes).as_flattened(),
        ]
        .concat();
        for (created_ms, reference) in &block.orders {
            request.extend(
                [&[4, 4][..], &[0; 14], &created_ms.to_le_bytes(), &[0; 8], &reference.to_le_bytes(), &[0; 64]]
                    .concat(),
            );
        }
        let reply = executor.send_request(EXECUTE_V4, &request).unwrap();
        assert_eq!(reply[176..180], (statuses.len() as u32).to_le_bytes(), "receipt_count at height {}", self.height);
        assert!(reply[192..].chunks(104).zip(statuses).all(|(receipt, status)| receipt[49] == status));
        assert_eq!(reply[188..192], (sealed_keys.len() as u32).to_le_bytes(), "sealed_count at height {}", self.height);
        assert!(reply.ends_with(&encode_keys(&sealed_keys)), "sealed keys at height {}", self.height);
        assert_eq!(reply[..32], self.compute_state_root(), "state_root at height {}", self.height);
        additions
    }

    /// Applies the write set that leads to this state.
    fn check_write_set(&self, executor: &mut Executor, carry_second: u64, additions: &[Key]) {
        let fields = [self.height, self.floor_ms, carry_second].map(u64::to_le_bytes);
        let counts_and_id = [1, additions.len() as u32, 0, 0].map(u32::to_le_bytes);
        let header = [fields.as_flattened(), &encode_keys(&[self.seal_cursor]), counts_and_id.as_flattened()].concat();
        let request = [header, self.encode_account(), encode_keys(additions)].concat();
        assert_eq!(executor.send_request(APPLY_V4, &request), Some(self.compute_state_root()));
    }
}

#[test]
fn random_blocks_discards_and_write_sets_match_the_model() {
    let mut seed = 1_u64;
    let mut generate_below = |bound: u64| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) % bound
    };
    let mut model = Model::default();
    let (mut executor, mut follower, mut additions) = (model.start_executor(4), model.start_executor(1), Vec::new());
    for round in 0..200 {
        let time_ms = 20_000 + 700 * round;
        let order_count = [0, 10, 600, 6000][generate_below(4) as usize];
        let orders =
            (0..order_count).map(|_| (time_ms - generate_below(12_000), generate_below(30_000).into())).collect();
        let window_limit = if generate_below(10) == 0 { generate_below(10_000) } else { u64::MAX };
        let mut next_model = model.clone();
        let block_additions =
            next_model.check_block(&mut executor, &Block { time_ms, lifetime_ms: 10_000, window_limit, orders });
        if generate_below(3) == 0 {
            executor.send_request(DISCARD, &[]).unwrap();
            continue;
        }
        executor.send_request(COMMIT, &[]).unwrap();
        model = next_model;
        additions.extend(block_additions);
        if generate_below(4) == 0 {
            model.check_write_set(&mut follower, 0, &std::mem::take(&mut additions));
            std::mem::swap(&mut executor, &mut follower);
        }
    }
    executor.assert_exit_code(0);
}

#[test]
fn large_buckets_are_sealed_over_several_blocks_and_their_ids_become_unused() {
    // Second 6 has hashes with a common prefix of 96 bits, which all fall into one partition of the sort.
    let buckets = [
        (5, (0..300_000).map(compute_id_hash).collect()),
        (6, (0..270_000).rev().map(u128::to_be_bytes).collect()),
        (7, (0..1000).rev().map(u128::to_be_bytes).collect()),
    ];
    let mut model = Model { buckets: buckets.into(), ..Model::default() };
    let mut executor = model.start_executor(4);
    for round in 0..4 {
        let orders = (0..75_000).map(|index| (20_000, 4 * index + round)).chain([(5500, 1 << 99)]).collect();
        let block = Block { time_ms: 20_000, lifetime_ms: 1000, window_limit: u64::MAX, orders };
        if round == 0 {
            model.clone().check_block(&mut executor, &Block { orders: Vec::new(), ..block });
            executor.send_request(DISCARD, &[]).unwrap();
        }
        if round == 2 {
            executor = model.start_executor(1);
        }
        model.check_block(&mut executor, &block);
        executor.send_request(COMMIT, &[]).unwrap();
    }
    assert_eq!(model.buckets.keys().collect::<Vec<_>>(), [&20]);
}

#[test]
fn one_reference_in_more_than_max_open_buckets_raises_the_floor() {
    let mut model = Model::default();
    let mut executor = model.start_executor(4);
    for parity in [1, 0, 1] {
        let orders = (0..40_000).map(|index| (1000 * (2 * index + parity), 7)).collect();
        model.check_block(
            &mut executor,
            &Block { time_ms: 80_000_000, lifetime_ms: u32::MAX, window_limit: u64::MAX, orders },
        );
        executor.send_request(COMMIT, &[]).unwrap();
    }
    assert_eq!(model.floor_ms, 1000 * (80_000 - 65_536));
}

#[test]
fn upgrade_carries_the_payment_window_with_its_equal_prefixes() {
    let hashes: Vec<IdHash> = (0..100_000).map(|index: u128| compute_id_hash(index.min(90_000))).collect();
    let mut checkpoint = [&b"QLEDGERC"[..], [2, 9, 1, 1].map(u64::to_le_bytes).as_flattened()].concat();
    checkpoint.resize(4096 + 48, 0);
    checkpoint.extend([9, hashes.len() as u64].map(u64::to_le_bytes).as_flattened());
    checkpoint.extend(hashes.iter().zip(0_u64..).flat_map(|(hash, index)| [&hash[..], &index.to_le_bytes()].concat()));
    let start_executor = || Executor::start_with_checkpoint(4, 4, &[0; 32], &checkpoint).0;
    let upgrade_model = |time_second: u64| Model {
        height: 9,
        entry_count: 0,
        floor_ms: 1000 * time_second + 5000,
        seal_cursor: (time_second + 61, [0; 16]),
        buckets: [(time_second + 60, hashes.clone())].into(),
    };
    let create_block = |time_ms: u64| {
        let orders =
            (89_000..91_000).map(|reference| (time_ms + 30 * (reference - 88_990), reference.into())).collect();
        Block { time_ms, lifetime_ms: 1000, window_limit: u64::MAX, orders }
    };
    let (mut executor, mut follower, mut model) = (start_executor(), start_executor(), upgrade_model(100));
    upgrade_model(50).check_block(&mut executor, &create_block(50_000));
    executor.send_request(DISCARD, &[]).unwrap();
    for time_ms in [100_000, 130_000, 170_000, 171_000] {
        let additions = model.check_block(&mut executor, &create_block(time_ms));
        executor.send_request(COMMIT, &[]).unwrap();
        model.check_write_set(&mut follower, 160, &additions);
    }
}

#[test]
fn bucket_that_several_threads_partition_is_sealed_in_order() {
    let create_hash = |index: u128| index.wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835).to_be_bytes();
    // The sealed keys cross the boundary between the partitions of two threads, at the hash 0x8000...
    let buckets = [(5, (0..1 << 21).map(create_hash).collect())];
    let mut model = Model { floor_ms: 6000, seal_cursor: (5, [0x70; 16]), buckets: buckets.into(), ..Model::default() };
    let mut executor = model.start_executor(2);
    model.check_block(&mut executor, &Block { time_ms: 0, lifetime_ms: 0, window_limit: 0, orders: Vec::new() });
    assert!(model.seal_cursor > (5, [0x88; 16]));
}
