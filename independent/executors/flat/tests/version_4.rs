//! Compares rule version 4 with a model of the window that uses ordered maps and recomputes every root.

mod common;
#[expect(dead_code, reason = "only the earlier windows have 24-byte hashes")]
#[path = "common/reference.rs"]
mod reference;

use std::collections::{BTreeMap, BTreeSet};

use common::{Executor, FAILURE, IMPORT};
use reference::{compute_commitment, hash_parts};

const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const EXECUTE_3: u8 = 9;
const APPLY_4: u8 = 10;
const EXECUTE_4: u8 = 11;
const ATTEST: u8 = 14;
const CANCEL: u8 = 4;
const LEG: u8 = 14;
const RECORD_BATCH: u8 = 16;
const MAX_SEALED_KEYS: usize = 262_144;
const RECORD_RETENTION_MS: u64 = 34_560_000_000;
const START_MS: u64 = 1_000_000;

type Body = [u8; 112];
type IdHash = [u8; 16];
type Key = (u64, IdHash);

fn encode_key((second, hash): Key) -> Vec<u8> {
    [&second.to_be_bytes()[..], &hash].concat()
}

fn compute_id_hash(reference: u64) -> IdHash {
    hash_parts(&[&[0x0B, 0, 0, 0, 0], &u128::from(reference).to_le_bytes()])[..16].try_into().unwrap()
}

/// Encodes a body from account 0.
fn encode_body(kind: u8, created_ms: u64, reference: u64, value: u8, target: &[u8]) -> Body {
    let mut body = [0; 112];
    (body[0], body[1], body[8]) = (4, kind, value);
    body[16..24].copy_from_slice(&created_ms.to_le_bytes());
    body[32..40].copy_from_slice(&reference.to_le_bytes());
    body[80..][..target.len()].copy_from_slice(target);
    body
}

/// A cancel, or with several references a group whose legs are rejected for their zero amount.
struct Order {
    created_ms: u64,
    references: Vec<u64>,
    has_wrong_key: bool,
}

impl Order {
    fn new(created_ms: u64, reference: u64) -> Self {
        Self { created_ms, references: vec![reference], has_wrong_key: false }
    }

    fn encode_bodies(&self) -> Vec<Body> {
        let leg_count = self.references.len() as u8;
        let encode_leg = |(&reference, index)| match leg_count {
            1 => encode_body(CANCEL, self.created_ms, reference, 0, &[]),
            _ => encode_body(LEG, self.created_ms, reference, 0, &[1, 0, 0, 0, index, 0, leg_count]),
        };
        let mut bodies: Vec<_> = self.references.iter().zip(0..).map(encode_leg).collect();
        bodies.last_mut().unwrap()[48] = self.has_wrong_key.into();
        if leg_count > 1 {
            let group_hash =
                hash_parts(&[&[0x20], &bodies.iter().map(|body| &body[..88]).collect::<Vec<_>>().concat()]);
            bodies.iter_mut().for_each(|body| body[88..].copy_from_slice(&group_hash[..24]));
        }
        bodies
    }
}

#[derive(Clone, Copy)]
struct Settings {
    time_ms: u64,
    lifetime_ms: u32,
    max_floor_step_ms: u32,
    window_limit: u64,
}

const SETTINGS: Settings = Settings { time_ms: START_MS, lifetime_ms: 0, max_floor_step_ms: 0, window_limit: u64::MAX };

/// V64.
fn compute_receipts_root(receipts: &[u8], salt: &[u8]) -> Vec<u8> {
    let encode_leaf = |(receipt, index): (&[u8], u32)| {
        let blinders = hash_parts(&[&[0x43], salt, &index.to_le_bytes()]);
        let sender = hash_parts(&[&[0x44], &blinders[..16], &receipt[72..88]]);
        let recipient = hash_parts(&[&[0x44], &blinders[16..], &receipt[88..]]);
        [&receipt[..72], &sender[..20], &recipient[..20]].concat()
    };
    compute_commitment(0x0E, &receipts.chunks(104).zip(0..).flat_map(encode_leaf).collect::<Vec<_>>(), 112, 1)
}

/// Returns the reply, after checking its `receipts_root` and its attestation. The hold quota is 1.
fn execute_block(executor: &mut Executor, height: u64, settings: Settings, bodies: &[Body], outcome: u8) -> Vec<u8> {
    let header = [height, settings.time_ms].map(u64::to_le_bytes);
    let counts = [bodies.len() as u32, settings.lifetime_ms, settings.max_floor_step_ms].map(u32::to_le_bytes);
    let (limit, rest) = (settings.window_limit.to_le_bytes(), [1, 0, 1, 0, u32::MAX].map(u32::to_le_bytes));
    let request =
        [header.as_flattened(), &[1], counts.as_flattened(), &limit, rest.as_flattened(), bodies.as_flattened()]
            .concat();
    let (reply_type, reply) = executor.send_request(EXECUTE_4, &request);
    assert_eq!(reply_type, EXECUTE_4, "{}", String::from_utf8_lossy(&reply));
    assert_eq!(reply[32..64], compute_receipts_root(split_outputs(&reply)[0], &reply[96..112]));
    let (reply_type, attestation) = executor.send_request(ATTEST, &[]);
    let input_digest = hash_parts(&[b"qledger-input", &request[..16], &request[17..]]);
    let tag = hash_parts(&[b"qledger-attestation", &attestation[..32], &input_digest, &reply[..96], b"flat"]);
    assert_eq!((reply_type, &attestation[32..]), (ATTEST, &[input_digest, tag].concat()[..]));
    assert_eq!(executor.send_request(outcome, &[]), (outcome, vec![]));
    reply
}

/// Returns the receipts, changes, hold changes and sealed keys of a reply.
fn split_outputs(reply: &[u8]) -> [&[u8]; 4] {
    let mut remainder = &reply[192..];
    [(176, 104), (180, 52), (184, 52), (188, 24)].map(|(offset, size)| {
        let count = u32::from_le_bytes(reply[offset..][..4].try_into().unwrap());
        remainder.split_off(..count as usize * size).unwrap()
    })
}

fn get_statuses(reply: &[u8]) -> Vec<u8> {
    split_outputs(reply)[0].chunks(104).map(|receipt| receipt[49]).collect()
}

/// A state of version 4 with two accounts and no slots.
#[derive(Clone, Default)]
struct Model {
    height: u64,
    entry_count: u64,
    floor_ms: u64,
    seal_cursor: Key,
    buckets: BTreeMap<u64, Vec<IdHash>>,
    additions: Vec<Key>,
}

impl Model {
    fn encode_accounts(&self) -> Vec<u8> {
        [&[0; 32][..], &100u64.to_le_bytes(), &self.entry_count.to_le_bytes(), &[0; 48]].concat()
    }

    fn compute_root(&self) -> Vec<u8> {
        let encode_record = |(second, hashes): (&u64, &Vec<IdHash>)| {
            [second.to_le_bytes().to_vec(), compute_commitment(3, hashes.as_flattened(), 16, 256)].concat()
        };
        let window_root =
            compute_commitment(4, &self.buckets.iter().flat_map(encode_record).collect::<Vec<_>>(), 40, 8);
        let (holds_root, totals) = (compute_commitment(12, &[], 48, 8), [100, self.floor_ms].map(u64::to_le_bytes));
        let root =
            hash_parts(&[&[0x40], &window_root, &holds_root, totals.as_flattened(), &encode_key(self.seal_cursor)]);
        hash_parts(&[&[5], &self.height.to_le_bytes(), &compute_commitment(2, &self.encode_accounts(), 48, 8), &root])
    }

    fn spawn_executor(&self, format_version: u32) -> Executor {
        let mut bytes =
            [&b"QLEDGERC"[..], &format_version.to_le_bytes(), &(self.buckets.len() as u32).to_le_bytes()].concat();
        bytes.extend([self.height, 2, 0, 100, self.floor_ms].map(u64::to_le_bytes).as_flattened());
        bytes.extend(encode_key(self.seal_cursor));
        bytes.resize(4096, 0);
        bytes.extend(self.encode_accounts());
        for (second, hashes) in &self.buckets {
            bytes.extend([*second, hashes.len() as u64].map(u64::to_le_bytes).as_flattened());
            bytes.extend(hashes.as_flattened());
        }
        let (file, mut executor) = (tempfile::NamedTempFile::new().unwrap(), Executor::spawn_process(4, 4, &[0; 32]));
        std::fs::write(&file, bytes).unwrap();
        let (reply_type, root) = executor.send_request(IMPORT, file.path().to_str().unwrap().as_bytes());
        assert_eq!(reply_type, IMPORT, "{}", String::from_utf8_lossy(&root));
        assert!(format_version != 4 || root == self.compute_root(), "wrong root after import");
        executor
    }

    /// V40 and V44. Returns the statuses.
    fn process_orders(&mut self, time_ms: u64, orders: &[Order]) -> Vec<u8> {
        let keys = self.buckets.iter().flat_map(|(&second, hashes)| hashes.iter().map(move |&hash| (hash, second)));
        let (mut keys, mut statuses): (BTreeSet<_>, _) = (keys.collect(), Vec::new());
        for order in orders {
            let hashes: Vec<_> = order.references.iter().map(|&reference| compute_id_hash(reference)).collect();
            let second = order.created_ms / 1000;
            if order.has_wrong_key
                || !(self.floor_ms..=time_ms + 60_000).contains(&order.created_ms)
                || hashes.iter().any(|&hash| keys.contains(&(hash, second)))
                || BTreeSet::from_iter(&hashes).len() < hashes.len()
            {
                continue;
            }
            let is_duplicate = |&hash: &IdHash| keys.range((hash, 0)..=(hash, u64::MAX)).next().is_some();
            let mut results: Vec<_> = hashes.iter().map(|hash| if is_duplicate(hash) { 10 } else { 25 }).collect();
            if !results.contains(&10) {
                results[0] = if hashes.len() == 1 { 0 } else { 6 };
                self.entry_count += u64::from(hashes.len() == 1);
            }
            statuses.extend(results);
            keys.extend(hashes.iter().map(|&hash| (hash, second)));
            self.additions.extend(hashes.iter().map(|&hash| (second, hash)));
            self.buckets.entry(second).or_default().extend(hashes);
        }
        statuses
    }

    /// V41 and V42. Returns the sealed keys.
    fn finish_block(&mut self, settings: Settings) -> Vec<Key> {
        let target_ms = settings.time_ms.saturating_sub(settings.lifetime_ms.into());
        self.floor_ms = self.floor_ms.max(target_ms.min(self.floor_ms + u64::from(settings.max_floor_step_ms)));
        while let open_buckets = self.buckets.range(self.floor_ms / 1000..)
            && (open_buckets.clone().map(|(_, hashes)| hashes.len() as u64).sum::<u64>() > settings.window_limit
                || open_buckets.clone().count() > 65_536)
        {
            self.floor_ms = (open_buckets.clone().next().unwrap().0 + 1) * 1000;
        }
        let limit = (self.floor_ms / 1000, [0; 16]);
        let keys = self.buckets.iter().flat_map(|(&second, hashes)| hashes.iter().map(move |&hash| (second, hash)));
        let mut candidates: Vec<_> = keys.filter(|key| (self.seal_cursor..limit).contains(key)).collect();
        candidates.sort_unstable();
        self.seal_cursor = candidates.get(MAX_SEALED_KEYS).copied().unwrap_or(self.seal_cursor.max(limit));
        candidates.truncate(MAX_SEALED_KEYS);
        self.buckets = self.buckets.split_off(&limit.0.min(self.seal_cursor.0));
        self.height += 1;
        candidates
    }

    /// Executes a block on `executor` and on the model, and compares them. Returns the statuses and the sealed count.
    fn check_block(
        &mut self,
        executor: &mut Executor,
        settings: Settings,
        orders: &[Order],
        outcome: u8,
    ) -> (Vec<u8>, usize) {
        let mut next = self.clone();
        let (statuses, sealed_keys) = (next.process_orders(settings.time_ms, orders), next.finish_block(settings));
        let bodies: Vec<_> = orders.iter().flat_map(Order::encode_bodies).collect();
        let reply = execute_block(executor, next.height, settings, &bodies, outcome);
        let [_, changes, _, actual_keys] = split_outputs(&reply);
        assert_eq!(get_statuses(&reply), statuses, "height {}", next.height);
        assert!(
            actual_keys == sealed_keys.iter().copied().flat_map(encode_key).collect::<Vec<_>>(),
            "wrong sealed keys"
        );
        let seal_range = [self.seal_cursor, next.seal_cursor].map(encode_key).concat();
        assert_eq!(reply[120..176], [&next.floor_ms.to_le_bytes()[..], &seal_range].concat());
        assert_eq!(reply[..32], next.compute_root(), "height {}", next.height);
        let change_roots = [changes, &[]].map(|records| compute_commitment(7, records, 52, 8)).concat();
        let changes_digest = hash_parts(&[&[0x0F], &reply[96..128], &change_roots]);
        let sealed_root = compute_commitment(0x41, actual_keys, 24, 16);
        assert_eq!(reply[64..96], hash_parts(&[&[0x42], &seal_range, &sealed_root, &changes_digest]));
        if outcome == COMMIT {
            *self = next;
        }
        (statuses, sealed_keys.len())
    }

    /// Applies the blocks since the last call to `replica`.
    fn check_apply(&mut self, replica: &mut Executor, carry_second: u64) {
        let header = [self.height, self.floor_ms, carry_second].map(u64::to_le_bytes);
        // The last word is the id of the one change.
        let counts = [1, self.additions.len() as u32, 0, 0].map(u32::to_le_bytes);
        let additions: Vec<_> = self.additions.drain(..).flat_map(encode_key).collect();
        let (cursor, accounts) = (encode_key(self.seal_cursor), self.encode_accounts());
        let request = [header.as_flattened(), &cursor, counts.as_flattened(), &accounts[..48], &additions].concat();
        assert_eq!(replica.send_request(APPLY_4, &request), (APPLY_4, self.compute_root()));
    }
}

fn draw_number(state: &mut u64, limit: u64) -> u64 {
    *state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
    (*state >> 32) % limit
}

#[test]
fn matches_model_across_discards_applies_and_imports() {
    for (max_order_count, reference_count, block_count) in [(12, 30, 1500), (3000, 20_000, 80)] {
        let mut model = Model { floor_ms: START_MS, ..Model::default() };
        let (mut executor, mut replica) = (model.spawn_executor(4), model.spawn_executor(4));
        let (state, mut time_ms, mut seen_statuses) = (&mut 1, START_MS, BTreeSet::new());
        for _ in 0..block_count {
            time_ms += draw_number(state, 3000);
            let create_order = |state: &mut u64| Order {
                created_ms: time_ms - 9000
                    + [0, 0, 0, 62_000][draw_number(state, 4) as usize]
                    + 500 * draw_number(state, 20),
                references: (0..[1, 1, 2, 3][draw_number(state, 4) as usize])
                    .map(|_| draw_number(state, reference_count))
                    .collect(),
                has_wrong_key: draw_number(state, 10) == 0,
            };
            let orders: Vec<_> = (0..draw_number(state, max_order_count)).map(|_| create_order(state)).collect();
            let window_limit = if draw_number(state, 40) == 0 { max_order_count * 4 } else { u64::MAX };
            let settings = Settings { time_ms, lifetime_ms: 8000, max_floor_step_ms: 2500, window_limit };
            let outcome = if draw_number(state, 4) == 0 { DISCARD } else { COMMIT };
            seen_statuses.extend(model.check_block(&mut executor, settings, &orders, outcome).0);
            if outcome == COMMIT && draw_number(state, 5) == 0 {
                model.check_apply(&mut replica, 0);
                std::mem::swap(&mut executor, &mut replica);
                if draw_number(state, 8) == 0 {
                    assert!(std::mem::replace(&mut executor, model.spawn_executor(4)).wait_for_exit().success());
                }
            }
        }
        assert_eq!(seen_statuses, BTreeSet::from([0, 6, 10, 25]));
    }
}

#[test]
fn seals_large_buckets_across_blocks() {
    // The hashes of the second bucket share a prefix, and the first two buckets end exactly at a block's limit.
    let random_hashes = (0..MAX_SEALED_KEYS as u64 - 9).map(compute_id_hash).collect();
    let similar_hashes =
        (0..MAX_SEALED_KEYS as u128 + 9).map(|index| (index * 7919 % 1_000_003).to_be_bytes()).collect();
    let buckets =
        [(0, random_hashes), (7, similar_hashes), (8, (0..900).map(|index: u128| (!index).to_be_bytes()).collect())];
    let mut model = Model { buckets: buckets.into(), ..Model::default() };
    let executor = &mut model.spawn_executor(4);
    let settings = Settings { max_floor_step_ms: 9000, ..SETTINGS };
    model.check_block(executor, settings, &[Order::new(7000, u64::MAX)], DISCARD);
    assert_eq!(model.check_block(executor, settings, &[], COMMIT).1, MAX_SEALED_KEYS);
    model.check_block(&mut model.spawn_executor(4), settings, &[], DISCARD);
    assert_eq!(model.check_block(executor, settings, &[Order::new(START_MS, 5)], COMMIT), (vec![0], MAX_SEALED_KEYS));
    assert_eq!(model.check_block(executor, settings, &[], COMMIT).1, 900);
}

#[test]
fn limits_open_buckets_that_all_hold_one_hash() {
    let mut model = Model::default();
    let executor = &mut model.spawn_executor(4);
    let orders: Vec<_> = (0..65_540).map(|index| Order::new(index * 7919 % 65_540 * 1000, 1)).collect();
    for outcome in [DISCARD, COMMIT] {
        assert_eq!(model.check_block(executor, Settings { time_ms: 70_000_000, ..SETTINGS }, &orders, outcome).1, 4);
    }
    assert_eq!(model.floor_ms, 4000);
}

#[test]
fn carries_payment_window_only_on_commit() {
    let execute_version_3 = |executor: &mut Executor, height: u64, references: std::ops::Range<u64>, outcome| {
        let mut request = [&height.to_le_bytes()[..], &[0; 9]].concat();
        request.extend([references.clone().count() as u32, 100, 0, 0, 0].map(u32::to_le_bytes).as_flattened());
        references.for_each(|reference| {
            request.extend([&[2, CANCEL, 50], &encode_body(0, 50, reference, 0, &[])[3..]].concat())
        });
        let reply = executor.send_request(EXECUTE_3, &request);
        assert_eq!((reply.0, executor.send_request(outcome, &[]).0), (EXECUTE_3, outcome));
        reply.1
    };
    let [mut executor, mut replica] = [(); 2].map(|()| {
        let mut executor = Model::default().spawn_executor(2);
        execute_version_3(&mut executor, 1, 0..100_000, COMMIT);
        execute_version_3(&mut executor, 2, 100_000..140_000, COMMIT);
        executor
    });
    let (floor_ms, carry_second) = (START_MS + 5000, START_MS / 1000 + 60);
    let buckets = [(carry_second, (0..140_000).map(compute_id_hash).collect())].into();
    let seal_cursor = (carry_second + 1, [0; 16]);
    let mut model = Model { height: 2, entry_count: 140_000, floor_ms, seal_cursor, buckets, additions: Vec::new() };
    let orders = [(floor_ms - 1, 1 << 20), (floor_ms, 139_999), (carry_second * 1000, 7), (floor_ms, 1 << 20)];
    let orders = orders.map(|(created_ms, reference)| Order::new(created_ms, reference));

    let expected_reply = execute_version_3(&mut executor, 3, 139_990..140_010, DISCARD);
    model.check_block(&mut executor, SETTINGS, &orders, DISCARD);
    assert_eq!(execute_version_3(&mut executor, 3, 139_990..140_010, DISCARD), expected_reply);
    assert_eq!(model.check_block(&mut executor, SETTINGS, &orders, COMMIT).0, [10, 0]);
    model.check_apply(&mut replica, carry_second);
    let settings = Settings { time_ms: 2 * START_MS, max_floor_step_ms: u32::MAX, ..SETTINGS };
    assert_eq!(model.check_block(&mut replica, settings, &[], COMMIT).1, 0);
    assert_eq!(model.check_block(&mut replica, settings, &[Order::new(2 * START_MS, 7)], COMMIT).0, [0]);
}

#[test]
fn accepts_repeated_hash_in_carry_bucket() {
    let buckets = [(5, vec![compute_id_hash(1); 3])].into();
    let mut model = Model { seal_cursor: (6, [0; 16]), buckets, ..Model::default() };
    let (executor, settings) = (&mut model.spawn_executor(4), Settings { max_floor_step_ms: 9000, ..SETTINGS });
    assert_eq!(model.check_block(executor, settings, &[Order::new(5000, 1), Order::new(0, 1)], COMMIT).0, [10]);
    assert_eq!(model.check_block(executor, settings, &[Order::new(9000, 1)], COMMIT).0, [0]);
}

#[test]
fn stores_record_until_its_expiry() {
    let executor = &mut Model::default().spawn_executor(4);
    let target = [&[7][..], &[0; 15], b"0123456789"].concat();
    let bodies = [
        encode_body(RECORD_BATCH, 5, 1, 0, &target),
        encode_body(RECORD_BATCH, 5, 2, 0, &target),
        encode_body(RECORD_BATCH, 5, 3, 0, &[8]),
        encode_body(11, 5, 7, 1, &[1]),
        encode_body(12, 5, 4, 1, &[7]),
        encode_body(13, 5, 5, 0, &[7]),
        encode_body(11, 5, 9, 1, &[1]),
        encode_body(RECORD_BATCH, 5, 6, 0, &[9]),
    ];
    let reply = execute_block(executor, 1, SETTINGS, &bodies, COMMIT);
    assert_eq!(get_statuses(&reply), [0, 26, 23, 26, 26, 26, 0, 22]);
    let expires_ms = 5 + RECORD_RETENTION_MS;
    let slot = [&[0; 8][..], b"0123", &target[..16], &[0; 8], &expires_ms.to_le_bytes(), &[0; 2], b"456789"].concat();
    assert_eq!(split_outputs(&reply)[2][..52], slot);
    for (time_ms, expected_changes) in [(expires_ms, &[][..]), (expires_ms + 1, &[0; 52])] {
        let reply = execute_block(executor, 2, Settings { time_ms, ..SETTINGS }, &[], DISCARD);
        assert_eq!(split_outputs(&reply), [&[], &[], expected_changes, &[]]);
    }
}

#[test]
fn refuses_earlier_rules_and_descending_bounds() {
    let encode_apply = |floor_ms: u64, cursor_second: u64| {
        [[1, floor_ms, 0].map(u64::to_le_bytes).as_flattened(), &encode_key((cursor_second, [0; 16])), &[0; 12]]
            .concat()
    };
    let late_block = [[1, 1 << 63].map(u64::to_le_bytes).as_flattened(), &[0; 33]].concat();
    for (request_type, request, expected_message) in [
        (3, [1, 0].map(u64::to_le_bytes).concat(), "no request of rule version 1"),
        (7, [1, 0, 0, 0].map(u64::to_le_bytes).concat(), "no request of rule version 2"),
        (APPLY_4, encode_apply(4999, 5), "floor_ms 4999 is below"),
        (APPLY_4, encode_apply(5000, 4), "seal_cursor (second 4"),
        (EXECUTE_4, late_block, "is not below 2^63"),
    ] {
        let mut executor = Model { floor_ms: 5000, seal_cursor: (5, [0; 16]), ..Model::default() }.spawn_executor(4);
        let (reply_type, reply) = executor.send_request(request_type, &request);
        let message = String::from_utf8(reply).unwrap();
        assert!(reply_type == FAILURE && message.contains(expected_message), "unexpected message {message:?}");
    }
}
