//! The certified state follows the version-2 conformance vectors, whose outputs and roots the Python model computed.

use std::fs;
use std::path::{Path, PathBuf};

use qledger_state::{BlockInput, CertifiedState, Pacing, PartialCheckpoint};
use qledger_types::{
    BlockSettings, ExecutionResult, OutputExtension, OutputSummary, Outputs, ReceiptTree, Record, Records, Signature,
    Transaction, TransactionBody, WriteSet,
};
use serde_json::Value;

const COMMIT: u64 = 5;
const DISCARD: u64 = 6;
const EXECUTE: u64 = 8;
const EXECUTE_VERSION_3: u64 = 9;

fn take_records<T: Record>(bytes: &mut &[u8], count: u32) -> Records<T> {
    Records::from_bytes(bytes.split_off(..count as usize * size_of::<T>()).unwrap().to_vec()).unwrap()
}

fn decode_reply(mut bytes: &[u8]) -> (ExecutionResult, Outputs) {
    let (result, summary, counts): (ExecutionResult, OutputSummary, [u32; 3]) =
        borsh::BorshDeserialize::deserialize(&mut bytes).unwrap();
    let (receipts, changes) = (take_records(&mut bytes, counts[0]), take_records(&mut bytes, counts[1]));
    let extension = OutputExtension { summary, hold_changes: take_records(&mut bytes, counts[2]) };
    (result, Outputs::with_extension(receipts, changes, Some(extension)))
}

fn check_invariants(state: &CertifiedState, vector: &Value, step: &Value, result: &ExecutionResult, outputs: &Outputs) {
    let request = hex::decode(step["request"].as_str().unwrap()).unwrap();
    let mut bytes = request.as_slice();
    let (height, time_ms, _, body_count, settings): (u64, u64, bool, u32, BlockSettings) =
        borsh::BorshDeserialize::deserialize(&mut bytes).unwrap();
    let bodies: Records<TransactionBody> = take_records(&mut bytes, body_count);
    let transactions: Vec<_> = bodies.iter().map(|&body| Transaction { body, signature: Signature::ZERO }).collect();
    let chain_id = vector["chain_id"].as_str().unwrap().parse().unwrap();
    let block = BlockInput { chain_id, height, time_ms, settings: Some(&settings), batches: &[&transactions] };
    state.check_outputs(&block, outputs, &result.state_root).unwrap();
}

fn check_receipt_proofs(result: &ExecutionResult, outputs: &Outputs) {
    let receipts = outputs.get_receipts();
    let tree = ReceiptTree::new(outputs.get_salt(), receipts);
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
            (EXECUTE | EXECUTE_VERSION_3, Some(reply)) if reply.len() > 2 * size_of::<ExecutionResult>() => {
                let (result, outputs) = decode_reply(&hex::decode(reply).unwrap());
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
                    assert_eq!(state.export_write_set().write_set.payments, expected.payments);
                } else {
                    state = reopen_state(&state, directory.path().join(height.to_string()));
                }
                applied.push(outputs);
            }
            _ => break,
        }
    }
    applied
}

#[test]
fn roots_proofs_and_checkpoints_match_the_model() {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../spec/vectors/version-2")).unwrap();
    let vectors = entries.map(|entry| serde_json::from_slice(&fs::read(entry.unwrap().path()).unwrap()).unwrap());
    let blocks: Vec<_> = vectors.flat_map(|vector| follow_vector(&vector)).collect();
    assert!(blocks.iter().filter(|outputs| !outputs.get_hold_changes().is_empty()).count() > 5);
    assert!(blocks.iter().any(|outputs| outputs.get_summary().unwrap().payments_after > 0));
}

#[test]
fn files_that_omit_the_rule_version_have_version_2() {
    assert_eq!(serde_json::from_str::<qledger_types::Rules>("{}").unwrap().version, 2);
    let export = r#"{"max_lifetime": 1024, "hold_quota": 1, "issuer": 0, "members": []}"#;
    assert_eq!(serde_json::from_str::<BlockSettings>(export).unwrap().rule_version, 2);
}

#[test]
fn masked_freezes_pass_the_check() {
    let vector = serde_json::from_str(include_str!("../../../spec/vectors/version-3/freeze-values.json")).unwrap();
    let blocks = follow_vector(&vector);
    let details = blocks.iter().flat_map(|outputs| outputs.get_receipts()).map(|receipt| receipt.detail.get());
    assert_eq!(Vec::from_iter(details), [4, 4, 9, 6]);
}
