//! Conversations with a block guard: each block of a random chain, and faulty variants of it and of its votes.

use qledger_execution::guard::{CHECK_BLOCK, CHECK_VOTE, START_BLOCKS, encode_block_start, encode_blocks_start};
use qledger_execution::{GuardStep, VECTOR_THREAD_COUNT, encode_verdict};
use qledger_registry::{build_header, check_block};
use qledger_signer::{Attestation, Check, Verdict};
use qledger_types::*;
use rand::RngExt;
use sha2::{Digest, Sha256};
use zerocopy::{FromZeros, IntoBytes};

use crate::chain::{Candidate, Chain};

fn build_step(note: String, frame_type: u8, request: Vec<u8>, is_approved: bool) -> GuardStep {
    let refusal = Verdict::Refused { check: Check::Header, reason: String::new() };
    let verdict = if is_approved { Verdict::Approved { message: Vec::new() } } else { refusal };
    GuardStep { note, frame_type, request, reply: encode_verdict(&verdict) }
}

fn encode_block(chain: &Chain, block: &Block, batches: &[Batch]) -> Vec<u8> {
    let link = chain.get_link();
    let parent = link.certified.as_ref().map(|certified| &certified.header);
    let mut payload = encode_block_start(parent, &link.tip.registry, block, batches.len());
    for batch in batches {
        payload.extend([&encode(&batch.get_header().content), batch.get_transactions().as_bytes()].concat());
    }
    payload
}

/// `None` if the changed encoding does not decode.
fn flip_bit<T: borsh::BorshSerialize + borsh::BorshDeserialize>(chain: &mut Chain, value: &T) -> Option<T> {
    let mut bytes = encode(value);
    let index = chain.random.random_range(0..bytes.len());
    bytes[index] ^= 1 << chain.random.random_range(0..8);
    borsh::from_slice(&bytes).ok()
}

fn list_block_variants(chain: &mut Chain, candidate: &Candidate, invalid: Vec<Operation>) -> Vec<(String, Block)> {
    let Block { header, body } = &*candidate.block;
    let replace_body = |body: Body| Block { header: Header { body_hash: body.compute_hash(), ..header.clone() }, body };
    let mut variants = Vec::from_iter(
        flip_bit(chain, header)
            .map(|header| ("one bit of the header differs".to_string(), Block { header, body: body.clone() })),
    );
    variants.extend(flip_bit(chain, &body.operations).map(|operations| {
        ("one bit of the operations differs".into(), replace_body(Body { operations, ..body.clone() }))
    }));
    variants.extend(invalid.into_iter().map(|operation| {
        let operations = [&body.operations[..], &[operation]].concat();
        ("an invalid operation is appended".into(), replace_body(Body { operations, ..body.clone() }))
    }));
    variants
}

fn list_input_steps(chain: &mut Chain, candidate: &Candidate) -> Vec<GuardStep> {
    let mut batches = candidate.batches.clone();
    if batches.len() < 2 {
        return Vec::new();
    }
    let mut altered = encode_block(chain, &candidate.block, &batches);
    let index = altered.len() - chain.random.random_range(1..=size_of::<Transaction>());
    altered[index] ^= 1;
    let index = chain.random.random_range(1..batches.len());
    match chain.random.random_range(0..3) {
        0 => drop(batches.remove(index)),
        1 => batches.swap(index - 1, index),
        _ => batches.insert(index, batches[index].clone()),
    }
    let reordered = encode_block(chain, &candidate.block, &batches);
    [("one bit of a row differs", altered), ("a batch is missing, moved or repeated", reordered)]
        .map(|(note, payload)| build_step(note.into(), CHECK_BLOCK, payload, false))
        .into()
}

/// U14, step 4. Each batch is a list of rows, each with the byte of its key and whether its bulk continues.
fn build_bulk_step(chain: &Chain, note: &str, rows_by_batch: &[&[(u8, bool)]], is_approved: bool) -> GuardStep {
    let (parent, mut batches) = (&chain.get_link().tip, Vec::new());
    let (lane, member) = parent.registry.membership.list_active().next().expect("a validator is active");
    let mut tip = parent.registry.progress.lane_tips[usize::from(lane)];
    for rows in rows_by_batch {
        let rows = Vec::from_iter(rows.iter().map(|&(key_byte, is_continued)| Transaction {
            body: TransactionBody { key: PublicKey([key_byte; 32]), ..TransactionBody::new_zeroed() },
            signature: if is_continued { Signature::CONTINUED } else { Signature::ZERO },
        }));
        let batch = Batch::seal(&chain.chain_id, &chain.get_key(&member.key), lane, tip, rows.as_slice().into());
        tip = LaneTip { sequence: tip.sequence + 1, hash: batch.compute_hash() };
        batches.push(batch);
    }
    let body = Body { cut: vec![LaneCut { lane, tip }], operations: Vec::new(), transaction_count: None };
    // The registry derives no header for a cut that F13 excludes.
    let empty = Body { cut: Vec::new(), ..body.clone() };
    let (header, mut registry) =
        build_header(parent, &*chain.verifier, 0, parent.time_ms + 1, &empty).expect("an empty body is valid");
    registry.progress.lane_tips[usize::from(lane)] = tip;
    let header =
        Header { body_hash: body.compute_hash(), next_progress_hash: registry.progress.compute_hash(), ..header };
    let is_approved = is_approved && !qledger_registry::excludes_batches(&parent.registry.membership);
    build_step(note.into(), CHECK_BLOCK, encode_block(chain, &Block { header, body }, &batches), is_approved)
}

fn list_bulk_steps(chain: &Chain) -> [GuardStep; 5] {
    [
        build_bulk_step(chain, "two bulks", &[&[(1, true), (1, true), (1, false), (2, true), (2, false)]], true),
        build_bulk_step(chain, "a bulk's first row has another key", &[&[(1, true), (2, true), (2, false)]], false),
        build_bulk_step(chain, "a bulk's last row has another key", &[&[(1, true), (1, true), (2, false)]], false),
        build_bulk_step(chain, "a block ends inside a bulk", &[&[(1, false), (1, true)]], false),
        build_bulk_step(chain, "a bulk spans two batches", &[&[(1, true)], &[(1, false)]], false),
    ]
}

/// X18.
fn build_attestation(implementation: u8, name: &str, parent_root: Hash, input: &[u8], value: &Value) -> Attestation {
    let input_digest = Sha256::digest([b"qledger-input", input].concat());
    let tagged: [&[u8]; 5] =
        [b"qledger-attestation", &parent_root.0, &input_digest, &encode(&value.result), name.as_bytes()];
    let reply = [&parent_root.0[..], &input_digest, &Sha256::digest(tagged.concat())].concat();
    Attestation { implementation, name: name.into(), reply: reply.try_into().expect("three hashes") }
}

fn list_vote_steps(chain: &mut Chain, candidate: &Candidate) -> Vec<GuardStep> {
    let (Block { header, body }, tip, value) = (&*candidate.block, &chain.get_link().tip, candidate.value);
    let (height, phase, choice, attested) = (header.height, Phase::Prevote, Choice::Value(value), ImplementationSet(5));
    let vote = Vote { height, round: header.round, phase, choice, validator: 0, attested, declaration: None };
    let settings = tip.build_block_settings(header.time_ms, body.records_restart());
    let Some(settings) = settings.filter(|settings| settings.rule_version >= ORDER_RULE_VERSION) else {
        return vec![build_step("a vote needs no attestation yet".into(), CHECK_VOTE, encode(&(vote, 0_u32)), true)];
    };
    let bodies =
        Vec::from_iter(candidate.batches.iter().flat_map(Batch::get_transactions).map(|row| row.body.as_bytes()));
    let input = [encode(&(height, header.time_ms, bodies.len() as u32, settings)), bodies.concat()].concat();
    let (parent_root, mut other_input) = (tip.result.state_root, input.clone());
    other_input[chain.random.random_range(0..input.len())] ^= 1;
    let other_value = Value { result: ExecutionResult { state_root: Hash::ZERO, ..value.result }, ..value };
    let attest = |implementation, name| build_attestation(implementation, name, parent_root, &input, &value);
    let faults = [
        ("an attestation is missing", attest(1, "sharded")),
        ("one executor has two roles", attest(2, "flat")),
        ("an attestation is renamed", Attestation { implementation: 2, name: "paged".into(), ..attest(0, "flat") }),
        ("an executor has another parent root", build_attestation(2, "paged", Hash::ZERO, &input, &value)),
        ("an executor has another input", build_attestation(2, "paged", parent_root, &other_input, &value)),
        ("an executor has another result", build_attestation(2, "paged", parent_root, &input, &other_value)),
    ];
    let ((note, faulty), name) = (chain.draw_item(&faults), chain.draw_item(&["paged", "unregistered"]));
    let encode_vote = |second| encode(&(&vote, vec![attest(0, "flat"), second]));
    vec![
        build_step("a vote with both attestations".into(), CHECK_VOTE, encode_vote(attest(2, name)), true),
        build_step(note.into(), CHECK_VOTE, encode_vote(faulty), false),
    ]
}

/// Each block has variants with probability 1 in `variant_period`.
pub fn build_steps(seed: u64, block_count: usize, variant_period: u32) -> Vec<GuardStep> {
    let mut chain = Chain::new(seed);
    let request = encode_blocks_start(&chain.genesis, VECTOR_THREAD_COUNT);
    let mut steps = vec![GuardStep { note: "start".into(), frame_type: START_BLOCKS, request, reply: Vec::new() }];
    for _ in 0..block_count {
        if chain.draw_one_in(25) {
            let restart = chain.draw_restart(Vec::new(), 0.0);
            chain.adopt_restart(restart);
        }
        let operation_count = chain.draw_item(&[0, 1, 2, 3, 5]);
        let (candidate, invalid) = chain.draw_candidate(operation_count);
        let mut variants = vec![("valid".to_string(), (*candidate.block).clone())];
        if chain.draw_one_in(variant_period) {
            steps.extend(list_input_steps(&mut chain, &candidate));
            variants.extend(list_block_variants(&mut chain, &candidate, invalid));
        }
        for (note, block) in variants {
            // The signing guard checks the parent's result (U4), which no header commits to before this one.
            let mut parent = chain.get_link().tip.clone();
            parent.result = if parent.height > 0 { block.header.parent_result } else { parent.result };
            let verdict = check_block(&parent, &*chain.verifier, &block).map(drop);
            let note = format!(
                "block {}: {note}: {:?}",
                chain.get_height(),
                verdict.clone().map_err(|error| error.to_string())
            );
            steps.push(build_step(
                note,
                CHECK_BLOCK,
                encode_block(&chain, &block, &candidate.batches),
                verdict.is_ok(),
            ));
        }
        steps.extend(list_vote_steps(&mut chain, &candidate));
        let (height, round, phase, value) = (chain.get_height(), 0, Phase::Precommit, candidate.value);
        chain.append_block(&candidate, Certificate { height, round, phase, value, endorsements: Vec::new() });
    }
    steps.extend(list_bulk_steps(&chain));
    steps
}
