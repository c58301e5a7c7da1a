//! The certified state follows the conformance vectors of versions 2 to 4, whose outputs and roots the Python model computed.

use std::fs;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use qledger_state::{BlockInput, CertifiedState, Pacing, PartialCheckpoint};
use qledger_types::{
    BlockSettings, ExecutionResult, OutputExtension, OutputSummary, Outputs, ReceiptTree, Record, Records, Seal,
    Signature, Transaction, TransactionBody, WriteSet,
};
use serde_json::Value;

const COMMIT: u64 = 5;
const DISCARD: u64 = 6;
const EXECUTE: u64 = 8;
const EXECUTE_VERSION_3: u64 = 9;
const EXECUTE_VERSION_4: u64 = 11;

fn take_records<T: Record>(bytes: &mut &[u8], count: u32) -> Records<T> {
    Records::from_bytes(bytes.split_off(..count as usize * size_of::<T>()).unwrap().to_vec()).unwrap()
}

fn decode_reply(mut bytes: &[u8], has_seal: bool) -> (ExecutionResult, Outputs) {
    let (result, summary): (ExecutionResult, OutputSummary) = BorshDeserialize::deserialize(&mut bytes).unwrap();
    let range = has_seal.then(|| BorshDeserialize::deserialize(&mut bytes).unwrap());
    let counts: [u32; 3] = BorshDeserialize::deserialize(&mut bytes).unwrap();
    let sealed_count = if has_seal { u32::deserialize(&mut bytes).unwrap() } else { 0 };
    let (receipts, changes) = (take_records(&mut bytes, counts[0]), take_records(&mut bytes, counts[1]));
    let extension = OutputExtension { summary, hold_changes: take_records(&mut bytes, counts[2]) };
    let seal = range.map(|(start, end)| Seal { start, end, keys: take_records(&mut bytes, sealed_count) });
    (result, Outputs::from_parts(receipts, changes, Some(extension), seal))
}

fn check_slot_lookups(state: &CertifiedState) {
    let table = state.get_holds().1;
    for (index, slot) in (0..).zip(table.list_slots()) {
        let Some(id) = slot.get_slot_id() else { continue };
        let unknown_id = qledger_types::PaymentId { from: u32::MAX - 1, ..id };
        assert_eq!(state.find_slots(&[id, unknown_id]).2, [Some(index), None]);
    }
}

fn check_invariants(state: &CertifiedState, vector: &Value, step: &Value, result: &ExecutionResult, outputs: &Outputs) {
    let request = hex::decode(step["request"].as_str().unwrap()).unwrap();
    let mut bytes = request.as_slice();
    let (height, time_ms, _, body_count): (u64, u64, bool, u32) = BorshDeserialize::deserialize(&mut bytes).unwrap();
    let settings =
        BlockSettings::read_request(if step["type"] == EXECUTE_VERSION_4 { 4 } else { 2 }, &mut bytes).unwrap();
    let bodies: Records<TransactionBody> = take_records(&mut bytes, body_count);
    let transactions: Vec<_> = bodies.iter().map(|&body| Transaction { body, signature: Signature::ZERO }).collect();
    let chain_id = vector["chain_id"].as_str().unwrap().parse().unwrap();
    let block = BlockInput { chain_id, height, time_ms, settings: Some(&settings), batches: &[&transactions] };
    state.check_outputs(&block, outputs, &result.state_root).unwrap();
}

fn check_receipt_proofs(result: &ExecutionResult, outputs: &Outputs) {
    let receipts = outputs.get_receipts();
    let tree = ReceiptTree::new(outputs.get_receipt_scheme(), receipts);
    for (index, receipt) in receipts.iter().enumerate() {
        let path = tree.build_proof(receipts, index).unwrap();
        assert_eq!(path.open(index as u32), Some((*receipt, result.receipts_root)));
    }
}

/// Writes a checkpoint, checks a copy that was assembled from its chunks, and opens the checkpoint again.
fn reopen_state(state: &CertifiedState, path: PathBuf) -> CertifiedState {
    let checkpoint = state
        .begin_checkpoint()
        .unwrap()
        .write_checkpoint(&path.with_extension("manifest"), &Pacing::default())
        .unwrap();
    let (copy_path, root) = (path.with_extension("copy"), state.get_summary().state_root);
    let partial = PartialCheckpoint::open(&copy_path, checkpoint.get_manifest(), &root).unwrap();
    for index in 0..partial.count_chunks() {
        partial.write_chunk(index, &checkpoint.read_chunk(index).unwrap().unwrap()).unwrap();
    }
    CertifiedState::open(&copy_path, &root, 1).unwrap();
    CertifiedState::open(checkpoint.get_path(), &root, 1).unwrap()
}

/// Returns the outputs of the blocks that it applied.
fn follow_vector(vector: &Value) -> Vec<Outputs> {
    let Some(root) = vector["state_root"].as_str() else { return Vec::new() };
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("initial");
    fs::write(&path, hex::decode(vector["checkpoint"].as_str().unwrap()).unwrap()).unwrap();
    let mut state = CertifiedState::open(&path, &root.parse().unwrap(), 1).unwrap();
    let (mut pending, mut applied) = (None, Vec::new());
    for step in vector["steps"].as_array().unwrap() {
        match (step["type"].as_u64().unwrap(), step["reply"].as_str()) {
            (frame_type @ (EXECUTE | EXECUTE_VERSION_3 | EXECUTE_VERSION_4), Some(reply))
                if reply.len() > 2 * size_of::<ExecutionResult>() =>
            {
                let (result, outputs) = decode_reply(&hex::decode(reply).unwrap(), frame_type == EXECUTE_VERSION_4);
                check_invariants(&state, vector, step, &result, &outputs);
                pending = Some((result, outputs));
            }
            (DISCARD, Some(_)) => {}
            (COMMIT, Some(_)) => {
                let ((result, outputs), height) = (pending.take().unwrap(), state.get_summary().height + 1);
                assert!(outputs.matches_result(&result), "{}", vector["description"]);
                check_receipt_proofs(&result, &outputs);
                state.apply_outputs(height, &outputs, &result.state_root).unwrap();
                if state.get_checkpoint().get_height() + 1 == height {
                    let expected = WriteSet::merge_outputs(height, [&outputs].into_iter());
                    let exported = state.export_write_set().write_set;
                    assert_eq!(exported.payments, expected.payments);
                    if state.get_checkpoint().get_manifest().layout.get_seal_cursor().is_some() {
                        let [exported, mut expected] = [exported, expected].map(|write_set| write_set.window.unwrap());
                        let first_second = (expected.floor_ms / 1000).min(expected.seal_cursor.get_second());
                        expected.additions.retain(|key| key.get_second() >= first_second);
                        expected.additions.sort_by_key(|key| key.get_second());
                        assert_eq!(exported, qledger_types::WindowChanges { carry_second: 0, ..expected });
                    }
                } else {
                    state = reopen_state(&state, directory.path().join(height.to_string()));
                }
                check_slot_lookups(&state);
                applied.push(outputs);
            }
            _ => break,
        }
    }
    applied
}

fn follow_vectors(name: &str) -> Vec<Outputs> {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../spec/vectors").join(name)).unwrap();
    let vectors = entries.map(|entry| serde_json::from_slice(&fs::read(entry.unwrap().path()).unwrap()).unwrap());
    vectors.flat_map(|vector| follow_vector(&vector)).collect()
}

#[test]
fn roots_proofs_and_checkpoints_match_the_model() {
    let blocks = follow_vectors("version-2");
    assert!(blocks.iter().filter(|outputs| !outputs.get_hold_changes().is_empty()).count() > 5);
    assert!(blocks.iter().any(|outputs| outputs.get_payments_after() > Some(0)));
}

#[test]
fn floors_seals_records_and_upgrades_match_the_model() {
    let blocks = follow_vectors("version-4");
    assert!(blocks.iter().filter_map(Outputs::get_seal).filter(|seal| !seal.keys.is_empty()).count() > 5);
    assert!(blocks.iter().flat_map(Outputs::get_hold_changes).any(|change| change.hold.get_record().is_some()));
    assert!(blocks.iter().flat_map(Outputs::get_hold_changes).any(|change| change.hold.get_credit().is_some()));
}

#[test]
fn files_that_omit_the_rule_version_have_version_2() {
    assert_eq!(serde_json::from_str::<qledger_types::Rules>("{}").unwrap().version, 2);
    let export = r#"{"max_lifetime": 1024, "hold_quota": 1, "issuer": 0, "members": []}"#;
    assert_eq!(serde_json::from_str::<BlockSettings>(export).unwrap().rule_version, 2);
}

#[test]
fn masked_freezes_pass_the_check() {
    let vector = serde_json::from_str(include_str!("../../../../spec/vectors/version-3/freeze-values.json")).unwrap();
    let blocks = follow_vector(&vector);
    let details = blocks.iter().flat_map(|outputs| outputs.get_receipts()).map(|receipt| receipt.detail.get());
    assert_eq!(Vec::from_iter(details), [4, 4, 9, 6]);
}
