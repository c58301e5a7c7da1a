//! Replays `spec/vectors` against the binary, and checks the parallel paths that small vectors do not reach.

use std::io::{Read, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use bitcoin_hashes::sha256;
use serde_json::Value;

struct Executor(Child);

impl Executor {
    fn start_process(version: u32, thread_count: u32, chain_id: &[u8]) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_qledger-executor-paged"));
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut executor = Self(child);
        let hello = [&version.to_le_bytes(), &thread_count.to_le_bytes(), chain_id].concat();
        assert_eq!(executor.send_request(1, &hello).unwrap(), [&version.to_le_bytes()[..], b"paged"].concat());
        executor
    }

    /// Returns the reply's payload, or the message of a failure.
    fn send_request(&mut self, request_type: u8, payload: &[u8]) -> Result<Vec<u8>, String> {
        let frame = [&[request_type][..], &(payload.len() as u64).to_le_bytes(), payload].concat();
        // The executor may exit after the header (X2), so only its reply is checked.
        let _ = self.0.stdin.as_mut().unwrap().write_all(&frame);
        let stdout = self.0.stdout.as_mut().unwrap();
        let mut header = [0; 9];
        stdout.read_exact(&mut header).unwrap();
        let mut reply = vec![0; u64::from_le_bytes(header[1..].try_into().unwrap()) as usize];
        stdout.read_exact(&mut reply).unwrap();
        if header[0] == 255 {
            assert!((1..=4096).contains(&reply.len()));
            return Err(String::from_utf8(reply).unwrap());
        }
        assert_eq!(header[0], request_type);
        Ok(reply)
    }

    fn import_checkpoint(&mut self, checkpoint: &[u8]) -> Result<Vec<u8>, String> {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(checkpoint).unwrap();
        self.send_request(2, file.path().to_str().unwrap().as_bytes())
    }

    fn assert_exit(self, expected_success: bool) {
        let output = self.0.wait_with_output().unwrap();
        assert_eq!((output.status.success(), output.stdout.len()), (expected_success, 0));
    }
}

fn decode_hex(value: &Value) -> Option<Vec<u8>> {
    value.as_str().map(|text| hex::decode(text).unwrap())
}

#[test]
fn replays_conformance_vectors() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../spec/vectors");
    let paths = ["version-4-partial", "version-4", "version-3", "version-2", ""]
        .map(|name| directory.join(name))
        .into_iter()
        .flat_map(|path| path.read_dir().unwrap())
        .map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|extension| extension == "json")).collect();
    assert!(!paths.is_empty(), "no vectors in {directory:?}");
    for path in paths {
        let vector: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        let mut executor = Executor::start_process(
            vector["version"].as_u64().unwrap() as u32,
            4,
            &decode_hex(&vector["chain_id"]).unwrap(),
        );
        let mut reply = executor.import_checkpoint(&decode_hex(&vector["checkpoint"]).unwrap());
        assert_eq!(reply.clone().ok(), decode_hex(&vector["state_root"]), "{path:?}: import");
        for step in vector["steps"].as_array().unwrap() {
            reply = executor.send_request(step["type"].as_u64().unwrap() as u8, &decode_hex(&step["request"]).unwrap());
            assert_eq!(reply.clone().ok(), decode_hex(&step["reply"]), "{path:?}: {}", step["note"]);
        }
        executor.assert_exit(reply.is_ok());
    }
}

/// Encodes a checkpoint in which every hash has the expiry 1,000.
fn encode_checkpoint(height: u64, accounts: &[[u8; 48]], hashes: &[u8]) -> Vec<u8> {
    let bucket_count = u32::from(!hashes.is_empty());
    let mut bytes = [&b"QLEDGERC\x01\0\0\0"[..], &bucket_count.to_le_bytes()].concat();
    bytes.extend([height, accounts.len() as u64].map(u64::to_le_bytes).as_flattened());
    bytes.resize(4096, 0);
    bytes.extend(accounts.as_flattened());
    if !hashes.is_empty() {
        bytes.extend([1000, hashes.len() as u64 / 24].map(u64::to_le_bytes).as_flattened());
        bytes.extend(hashes);
    }
    bytes
}

/// Encodes 6,000 bodies with the given `indexes`. Every tenth opens an account, and some name unknown accounts.
fn encode_block(height: u64, indexes: impl Iterator<Item = u32>) -> Vec<u8> {
    let mut payload = [&height.to_le_bytes()[..], &[0; 8], &[1], &6000u32.to_le_bytes()].concat();
    for index in indexes.take(6000) {
        let mut body = [0; 112];
        body[..2].copy_from_slice(&[1, if index % 10 == 0 { 2 } else { 1 }]);
        body[4..8].copy_from_slice(&(index * 7919 % 33_000).to_le_bytes());
        body[8] = 1;
        body[16..24].copy_from_slice(&1000u64.to_le_bytes());
        body[80..84].copy_from_slice(&(index * 104_729 % 34_000).to_le_bytes());
        payload.extend(body);
    }
    payload
}

#[test]
fn execute_apply_and_import_agree_on_large_blocks() {
    // The first block takes the account count past 32,768, which adds a tree level and moves the split level.
    let mut accounts = vec![[0; 48]; 32_700];
    accounts.iter_mut().for_each(|account| account[32] = 100);
    let mut hashes = Vec::new();
    let [mut parallel, mut sequential, mut follower] = [4, 1, 4].map(|thread_count| {
        let mut executor = Executor::start_process(1, thread_count, &[9; 32]);
        executor.import_checkpoint(&encode_checkpoint(0, &accounts, &[])).unwrap();
        executor
    });
    for height in 1..=4 {
        parallel.send_request(4, &encode_block(height, 30_000..)).unwrap();
        parallel.send_request(6, &[]).unwrap();

        // Each block repeats 1,000 bodies of the previous block.
        let block = encode_block(height, height as u32 * 5000..);
        let reply = parallel.send_request(4, &block).unwrap();
        assert!(reply == sequential.send_request(4, &block).unwrap(), "replies differ at height {height}");
        parallel.send_request(5, &[]).unwrap();
        sequential.send_request(5, &[]).unwrap();

        let receipt_count: u32 = if height == 1 { 6000 } else { 5000 };
        assert_eq!(reply[96..100], receipt_count.to_le_bytes());
        let (receipts, changes) = reply[104..].split_at(receipt_count as usize * 104);
        let mut write_set = [&height.to_le_bytes(), &reply[100..104], &reply[96..100], changes].concat();
        for receipt in receipts.chunks(104) {
            write_set.extend(&receipt[..32]);
            hashes.extend(&receipt[8..32]);
        }
        assert_eq!(follower.send_request(3, &write_set).unwrap(), reply[..32]);

        for change in changes.chunks(52) {
            let id = u32::from_le_bytes(change[..4].try_into().unwrap()) as usize;
            accounts.resize(accounts.len().max(id + 1), [0; 48]);
            accounts[id].copy_from_slice(&change[4..]);
        }
        let mut importer = Executor::start_process(1, 4, &[9; 32]);
        assert_eq!(importer.import_checkpoint(&encode_checkpoint(height, &accounts, &hashes)).unwrap(), reply[..32]);
        importer.assert_exit(true);
    }
    assert!(accounts.len() > 32_768);
    [parallel, sequential, follower].into_iter().for_each(|executor| executor.assert_exit(true));
}

fn hash_parts(parts: &[&[u8]]) -> [u8; 32] {
    sha256::hash(&parts.concat()).to_byte_array()
}

/// E15, one hash at a time.
fn commit_records(tag: u8, records: &[u8], record_bytes: usize, group_size: usize) -> [u8; 32] {
    hash_parts(&[
        &[tag],
        &(records.len() / record_bytes).to_le_bytes(),
        &compute_merkle_root(records, record_bytes, group_size),
    ])
}

fn compute_merkle_root(records: &[u8], record_bytes: usize, group_size: usize) -> [u8; 32] {
    let mut level: Vec<_> = records.chunks(record_bytes * group_size).map(|group| hash_parts(&[&[0], group])).collect();
    while level.len() > 1 {
        let hash_pair =
            |pair: &[[u8; 32]]| if let [digest] = pair { *digest } else { hash_parts(&[&[1], pair.as_flattened()]) };
        level = level.chunks(2).map(hash_pair).collect();
    }
    level.pop().unwrap_or_default()
}

#[test]
fn import_and_apply_index_large_windows_and_match_a_sequential_root() {
    const HEIGHT: u64 = 100;
    const SAMPLE_INTERVAL: usize = 97;
    let encode_transfer = |expiry: u64, reference: u64| {
        let mut body = [0; 112];
        body[..4].copy_from_slice(&[2, 1, (expiry - HEIGHT) as u8, 0]);
        body[16..24].copy_from_slice(&expiry.to_le_bytes());
        body[32..40].copy_from_slice(&reference.to_le_bytes());
        body
    };
    // For the replay window and the payment window: the encodings in a checkpoint, in a write set and in the root.
    let [mut sections, mut ids, mut records]: [[Vec<u8>; 2]; 3] = Default::default();
    let (mut bodies, mut reference) = (Vec::new(), 0u64);
    for index in 1..=HEIGHT {
        // One bucket spans several batches of `import`, of `apply` and of the index.
        let hash_count = if index == 40 { 530_000 } else { index as usize * 64 % 900 + index as usize % 2 };
        let (expiry, mut buckets) = (HEIGHT + index, [Vec::new(), Vec::new()]);
        for position in (0..hash_count).rev() {
            reference += 2;
            let mut hashes = [bytemuck::cast([reference; 4]); 2];
            if position % SAMPLE_INTERVAL == 0 {
                let [replayed, duplicate] = [reference, reference + 1].map(|value| encode_transfer(expiry, value));
                hashes =
                    [hash_parts(&[&[8], &[9; 32], &replayed]), hash_parts(&[&[0x0B], &[0; 4], &duplicate[32..48]])];
                bodies.extend([replayed, duplicate]);
            }
            buckets.iter_mut().zip(hashes).for_each(|(bucket, hash)| bucket.extend(&hash[..24]));
        }
        for (window, (key, bucket)) in [expiry, index].into_iter().zip(buckets).enumerate() {
            sections[window].extend([&key.to_le_bytes(), &hash_count.to_le_bytes(), &bucket[..]].concat());
            ids[window].extend(bucket.chunks(24).flat_map(|hash| [&key.to_be_bytes(), hash].concat()));
            records[window].extend([&key.to_le_bytes()[..], &commit_records(3, &bucket, 24, 256)].concat());
        }
    }
    let window_roots = records.map(|records| commit_records(4, &records, 40, 8));
    let auxiliary_root =
        hash_parts(&[&[0x0A], window_roots.as_flattened(), &commit_records(0x0C, &[], 48, 8), &[0; 16]]);
    let expected_root =
        hash_parts(&[&[5], &HEIGHT.to_le_bytes(), &commit_records(2, &[0; 48], 48, 8), &auxiliary_root]);

    let [mut importer, mut follower] = [4, 4].map(|thread_count| Executor::start_process(2, thread_count, &[9; 32]));
    let mut checkpoint = [encode_checkpoint(HEIGHT, &[[0; 48]], &[]), sections.concat()].concat();
    (checkpoint[8], checkpoint[12], checkpoint[32]) = (2, HEIGHT as u8, HEIGHT as u8);
    assert_eq!(importer.import_checkpoint(&checkpoint).unwrap(), expected_root);
    follower.import_checkpoint(&encode_checkpoint(0, &[[0; 48]], &[])).unwrap();
    let counts = [0, ids[0].len() as u32 / 32, ids[1].len() as u32 / 32, 0].map(u32::to_le_bytes);
    let write_set = [&HEIGHT.to_le_bytes(), &[0; 8], counts.as_flattened(), &ids[0], &ids[1]].concat();
    assert_eq!(follower.send_request(7, &write_set).unwrap(), expected_root);

    let fields = [bodies.len() as u32, 1000, 0, 0, 0].map(u32::to_le_bytes);
    let block = [&(HEIGHT + 1).to_le_bytes()[..], &[0; 8], &[1], fields.as_flattened(), bodies.as_flattened()].concat();
    for mut executor in [importer, follower] {
        let reply = executor.send_request(8, &block).unwrap();
        let statuses: Vec<_> = reply[140..].chunks(104).map(|receipt| receipt[49]).collect();
        assert_eq!(
            statuses,
            vec![10; bodies.len() / 2],
            "every replay is skipped, and every other body is a duplicate"
        );
        executor.assert_exit(true);
    }
}

/// Encodes an account with an all-zero key.
fn encode_account(balance: u64, attributes: u16) -> [u8; 48] {
    [&[0; 32][..], &balance.to_le_bytes(), &[0; 6], &attributes.to_le_bytes()].concat().try_into().unwrap()
}

/// Sends `hello` with `version`, and imports `accounts` as a state of version 1 at height 0.
fn start_with_accounts(version: u32, accounts: &[[u8; 48]]) -> Executor {
    let mut executor = Executor::start_process(version, 1, &[9; 32]);
    executor.import_checkpoint(&encode_checkpoint(0, accounts, &[])).unwrap();
    executor
}

/// Encodes a body from account 0. Its `target` is account 1 or, as a key, the identity point, which is not usable.
fn encode_body(version: u8, kind: u8, value: u64, reference: u128) -> [u8; 112] {
    let mut body = [0; 112];
    body[..3].copy_from_slice(&[version, kind, if version == 1 { 0 } else { 100 }]);
    body[8..16].copy_from_slice(&value.to_le_bytes());
    body[16] = 100;
    body[32..48].copy_from_slice(&reference.to_le_bytes());
    body[80] = 1;
    body
}

/// Encodes the payload of request type 8 or 9, in which account 0 acts for member 1.
fn encode_block_with_settings(height: u64, bodies: &[[u8; 112]]) -> Vec<u8> {
    let fields = [bodies.len() as u32, 1000, 0, u32::MAX, 1, 0, 0].map(u32::to_le_bytes);
    [&height.to_le_bytes()[..], &[0; 8], &[1], fields.as_flattened(), bodies.as_flattened()].concat()
}

/// Executes `bodies` at height 1, discards the block and returns the reply to `request_type`.
fn execute_and_discard_block(executor: &mut Executor, request_type: u8, bodies: &[[u8; 112]]) -> Vec<u8> {
    let reply = executor.send_request(request_type, &encode_block_with_settings(1, bodies)).unwrap();
    executor.send_request(6, &[]).unwrap();
    reply
}

/// Returns the receipts and the changes of a `reply` to request type 8 or 9 that has no hold changes.
fn split_outputs(reply: &[u8]) -> (&[[u8; 104]], &[[u8; 52]]) {
    let receipt_count = u32::from_le_bytes(reply[128..132].try_into().unwrap()) as usize;
    let (receipts, changes) = reply[140..].split_at(receipt_count * 104);
    (receipts.as_chunks().0, changes.as_chunks().0)
}

fn list_statuses(reply: &[u8]) -> Vec<u8> {
    split_outputs(reply).0.iter().map(|receipt| receipt[49]).collect()
}

#[test]
fn test_bug_105_skips_version_1_bodies_with_a_reference() {
    let mut executor = start_with_accounts(3, &[encode_account(100, 0); 2]);
    let empty_reply = execute_and_discard_block(&mut executor, 9, &[]);
    for byte_index in 0..16 {
        let bodies = [(1, 1), (2, 1), (3, 0)].map(|(kind, value)| encode_body(1, kind, value, 1 << (8 * byte_index)));
        assert_eq!(execute_and_discard_block(&mut executor, 9, &bodies), empty_reply, "byte_index {byte_index}");
        assert_eq!(list_statuses(&execute_and_discard_block(&mut executor, 8, &bodies)), [0, 11, 11]);
    }
    executor.assert_exit(true);
}

#[test]
fn test_bug_105_executes_zero_references_and_unique_bodies_as_version_2_does() {
    let mut executor = start_with_accounts(3, &[encode_account(100, 0); 2]);
    let bodies = [(1, 1, 0), (2, 2, 0), (1, 3, 0), (2, 4, 0), (2, 5, 7), (2, 6, 7)]
        .map(|(version, amount, reference)| encode_body(version, 1, amount, reference));
    let reply = execute_and_discard_block(&mut executor, 9, &bodies);
    assert_eq!(list_statuses(&reply), [0, 0, 0, 10, 0, 10]);
    assert_eq!(reply, execute_and_discard_block(&mut executor, 8, &bodies));
    executor.assert_exit(true);
}

#[test]
fn test_bug_115_keeps_the_masked_freeze_flags() {
    let mut executor = start_with_accounts(3, &[encode_account(0, 0), encode_account(0, 1)]);
    // Each `value`, and the resulting flags for the initial flags 0 to 3.
    let masked_cases = [(4, [0, 1, 0, 1]), (6, [2, 3, 2, 3]), (8, [0, 0, 2, 2]), (9, [1, 1, 3, 3])];
    for (value, results) in (0..4u16).map(|value| (value, [value; 4])).chain(masked_cases) {
        for (initial_flags, expected_flags) in (0..).zip(results) {
            let bodies = [encode_body(2, 7, initial_flags, 1), encode_body(2, 7, value.into(), 2)];
            let reply = execute_and_discard_block(&mut executor, 9, &bodies);
            assert_eq!(list_statuses(&reply), [0, 0]);
            let (receipts, changes) = split_outputs(&reply);
            assert_eq!(receipts[1][52..54], value.to_le_bytes());
            let mut expected_account = encode_account(0, 0x8001 | expected_flags << 12);
            expected_account[40] = 2;
            assert_eq!(changes[1][4..], expected_account, "value {value}, initial_flags {initial_flags}");
        }
    }
    executor.assert_exit(true);
}

#[test]
fn test_bug_115_skips_malformed_freeze_values_and_reports_rejected_masks() {
    // Account 1 has no member, so each well-formed freeze is rejected with status 18.
    let mut executor = start_with_accounts(3, &[encode_account(0, 0); 2]);
    let values = (0..=32).chain([1 << 16 | 4, 1 << 32 | 9, u64::MAX]);
    let bodies: Vec<_> = values.map(|value| encode_body(2, 7, value, value.into())).collect();
    for (request_type, expected_details) in [(8, &[0, 1, 2, 3][..]), (9, &[0, 1, 2, 3, 4, 6, 8, 9])] {
        let reply = execute_and_discard_block(&mut executor, request_type, &bodies);
        let details: Vec<_> = split_outputs(&reply).0.iter().map(|receipt| receipt[52]).collect();
        assert_eq!(details, expected_details, "request_type {request_type}");
        assert_eq!(list_statuses(&reply), vec![18; details.len()]);
    }
    executor.assert_exit(true);
}

#[test]
fn upgrades_to_version_3_from_versions_1_and_2() {
    let execute_blocks = |request_types: [u8; 3]| {
        let mut executor = start_with_accounts(3, &[encode_account(100, 0); 2]);
        let mut replies = Vec::new();
        for (height, request_type) in (1..).zip(request_types) {
            let block = encode_block_with_settings(height, &[encode_body(2, 1, 1, height.into())]);
            let reply = executor.send_request(request_type, &block).unwrap();
            assert_eq!(list_statuses(&reply), [0]);
            executor.send_request(5, &[]).unwrap();
            replies.push(reply);
        }
        assert!(executor.send_request(4, &encode_block(4, 0..)).unwrap_err().contains("the state has version 2"));
        executor.assert_exit(false);
        replies
    };
    let expected_replies = execute_blocks([8, 8, 8]);
    for request_types in [[9, 9, 9], [8, 9, 8], [9, 8, 9]] {
        assert_eq!(execute_blocks(request_types), expected_replies, "request_types {request_types:?}");
    }
}

#[test]
fn discards_the_upgrade_to_version_3() {
    let mut executor = start_with_accounts(3, &[encode_account(100, 0); 2]);
    let expected_reply = executor.send_request(4, &encode_block(1, 0..)).unwrap();
    executor.send_request(6, &[]).unwrap();
    execute_and_discard_block(&mut executor, 9, &[encode_body(2, 1, 1, 1)]);
    assert!(executor.send_request(4, &encode_block(1, 0..)).unwrap() == expected_reply);
    executor.assert_exit(true);
}

#[test]
fn fails_the_upgrade_to_version_3_on_supply_overflow_or_an_older_hello() {
    let cases = [(3, u64::MAX, "cannot upgrade"), (2, 1, "unknown request type 9"), (1, 1, "unknown request type 9")];
    for (version, balance, expected_message) in cases {
        let mut executor = start_with_accounts(version, &[encode_account(balance, 0); 2]);
        let message = executor.send_request(9, &encode_block_with_settings(1, &[])).unwrap_err();
        assert!(message.contains(expected_message), "version {version}: {message}");
        executor.assert_exit(false);
    }
}

#[test]
fn rejects_checkpoint_format_version_3() {
    let mut checkpoint = encode_checkpoint(0, &[[0; 48]], &[]);
    for (format_version, expected_success) in [(2, true), (3, false)] {
        checkpoint[8] = format_version;
        let mut executor = Executor::start_process(3, 1, &[9; 32]);
        assert_eq!(executor.import_checkpoint(&checkpoint).is_ok(), expected_success);
        executor.assert_exit(expected_success);
    }
}

/// Encodes the payload of request type 11: 6,000 transfers, holds and new accounts, all from different senders.
fn encode_order_block(height: u64, seed: u32) -> Vec<u8> {
    let time_ms = height * 1000;
    let mut payload = [&height.to_le_bytes()[..], &time_ms.to_le_bytes(), &[1]].concat();
    payload
        .extend([6000, 1000, u32::MAX, u32::MAX, 0, u32::MAX, 0, 1, 0, u32::MAX].map(u32::to_le_bytes).as_flattened());
    for index in 0..6000 {
        let mut body = [0; 112];
        body[..2].copy_from_slice(&[4, [2, 11, 1, 1, 1, 1, 1, 1][index as usize % 8]]);
        body[4..8].copy_from_slice(&((seed + index) * 7919 % 33_000).to_le_bytes());
        body[8] = 1;
        body[16..24].copy_from_slice(&time_ms.to_le_bytes());
        body[32..36].copy_from_slice(&seed.to_le_bytes());
        body[80..84].copy_from_slice(&(index * 104_729 % 34_000).to_le_bytes());
        match body[1] {
            2 => body[80..].copy_from_slice(curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED.as_bytes()),
            11 => body[84..92].copy_from_slice(&(time_ms + 1500).to_le_bytes()),
            _ => {}
        }
        payload.extend(body);
    }
    payload
}

/// Encodes a witness that selects every leaf.
fn encode_witness(accounts: &[[u8; 48]]) -> Vec<u8> {
    let mut witness = (accounts.len().div_ceil(64) as u32).to_le_bytes().to_vec();
    for (index, branch) in (0u32..).zip(accounts.chunks(64)) {
        witness.extend(index.to_le_bytes());
        witness.push(u8::MAX >> (8 - branch.len().div_ceil(8)));
    }
    witness.extend(accounts.as_flattened());
    witness
}

/// Executes a block on a partial state that has `accounts`, applies the changes to them, and returns the reply.
fn execute_partial_block(executor: &mut Executor, block: &[u8], accounts: &mut Vec<[u8; 48]>) -> Vec<u8> {
    let reply = executor.send_request(13, &[block, &encode_witness(accounts)].concat()).unwrap();
    let [receipt_count, change_count]: [u32; 2] = bytemuck::pod_read_unaligned(&reply[176..184]);
    for change in reply[192 + receipt_count as usize * 104..].chunks(52).take(change_count as usize) {
        let id = u32::from_le_bytes(change[..4].try_into().unwrap()) as usize;
        accounts.resize(accounts.len().max(id + 1), [0; 48]);
        accounts[id].copy_from_slice(&change[4..]);
    }
    reply
}

/// V64, one hash at a time. `reply` has the outputs of a block of version 4.
fn compute_blinded_receipts_root(reply: &[u8]) -> [u8; 32] {
    let receipt_count: u32 = bytemuck::pod_read_unaligned(&reply[176..180]);
    let mut leaf_inputs = Vec::new();
    for (index, receipt) in (0..receipt_count).zip(reply[192..].chunks(104)) {
        let blinders = hash_parts(&[&[0x43], &reply[96..112], &index.to_le_bytes()]);
        leaf_inputs.extend(&receipt[..72]);
        for (blinder, entry) in blinders.chunks(16).zip(receipt[72..].chunks(16)) {
            leaf_inputs.extend(&hash_parts(&[&[0x44], blinder, entry])[..20]);
        }
    }
    commit_records(0x0E, &leaf_inputs, 112, 1)
}

/// Sends `attest`, and compares its reply with X18 for the previous request's `block` and `reply`.
fn assert_attestation(executor: &mut Executor, parent_root: [u8; 32], block: &[u8], reply: &[u8]) {
    let input_digest = hash_parts(&[b"qledger-input", &block[..16], &block[17..]]);
    let tag = hash_parts(&[b"qledger-attestation", &parent_root, &input_digest, &reply[..96], b"paged"]);
    assert_eq!(executor.send_request(14, &[]).unwrap(), [parent_root, input_digest, tag].as_flattened());
}

#[test]
fn partial_state_matches_a_full_one_on_large_stacked_and_discarded_blocks() {
    // A discarded block appends branch 512, which adds a tree level and moves the split level.
    let mut accounts = vec![encode_account(100, 0); 31_300];
    let [mut full, mut partial] = [1, 4].map(|thread_count| Executor::start_process(4, thread_count, &[9; 32]));
    let checkpoint = encode_checkpoint(0, &accounts, &[]);
    let mut partial_checkpoint = [&checkpoint[..4096], &[0; 16_384]].concat();
    partial_checkpoint[7] = b'P';
    partial_checkpoint[40..48].copy_from_slice(&(100 * accounts.len()).to_le_bytes());
    partial_checkpoint.extend(accounts.chunks(64).flat_map(|branch| compute_merkle_root(branch.as_flattened(), 48, 8)));
    let mut parent_root: [u8; 32] = full.import_checkpoint(&checkpoint).unwrap().try_into().unwrap();
    assert_eq!(partial.import_checkpoint(&partial_checkpoint).unwrap(), parent_root);
    for height in 1..=6 {
        let block = encode_order_block(height, height as u32);
        let reply = execute_partial_block(&mut partial, &block, &mut accounts);
        assert!(reply == full.send_request(11, &block).unwrap(), "replies differ at height {height}");
        assert_eq!(reply[32..64], compute_blinded_receipts_root(&reply), "height {height}");
        // Heights 3 and 4 have no attestation, so height 5 is not hashed in advance in either executor.
        if !matches!(height, 3 | 4) {
            assert_attestation(&mut full, parent_root, &block, &reply);
            assert_attestation(&mut partial, parent_root, &block, &reply);
        }
        parent_root = reply[..32].try_into().unwrap();
        full.send_request(5, &[]).unwrap();
        // The upgrade is committed at once. Later, one block stays pending below the discarded ones.
        if height != 2 {
            partial.send_request(5, &[]).unwrap();
        }
        let mut discarded_accounts = accounts.clone();
        let mut stacked_root = parent_root;
        for depth in 1..=3 {
            let block = encode_order_block(height + depth, 100 * depth as u32);
            let reply = execute_partial_block(&mut partial, &block, &mut discarded_accounts);
            if height == 1 {
                assert_attestation(&mut partial, stacked_root, &block, &reply);
            }
            stacked_root = reply[..32].try_into().unwrap();
        }
        assert!(discarded_accounts.len() > 32_768);
        (0..3).for_each(|_| _ = partial.send_request(6, &[]).unwrap());
    }
    [full, partial].into_iter().for_each(|executor| executor.assert_exit(true));
}
