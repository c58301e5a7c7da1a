use qledger_guard::blocks::{Attestation, BlockGuard};
use qledger_guard::codec::Codec;
use qledger_guard::crypto::*;
use qledger_guard::formats::*;
use qledger_guard::verdict::{Check, Denial, Verdict};

use crate::fixture::*;
use crate::signing::assert_refused;

fn check_block(chain: &Chain, block: &Block, batches: &[Batch]) -> Verdict {
    BlockGuard::new(&chain.genesis, 3).check_block(&chain.encode_block_check(block, batches)).unwrap()
}

fn build_body(operation: Operation) -> Body {
    Body { operations: vec![operation], ..Body::default() }
}

#[test]
fn every_derived_field_of_the_header_is_compared() {
    let (_, chain) = Chain::new(4).derive_block(Body::default(), 0).unwrap();
    let block = chain.build_empty_block(0);
    check_block(&chain, &block, &[]).unwrap();
    let mutations: [fn(&mut Header); 12] = [
        |header| header.version = 2,
        |header| header.height += 1,
        |header| header.round = 1,
        |header| header.time_ms -= 200,
        |header| header.parent_hash[0] ^= 1,
        |header| header.parent_result.state_root[0] ^= 1,
        |header| header.body_hash[0] ^= 1,
        |header| header.membership_epoch = 1,
        |header| header.next_membership_hash[0] ^= 1,
        |header| header.next_progress_hash[0] ^= 1,
        |header| header.incarnation = 1,
        |header| header.ancestors = None,
    ];
    for mutate in mutations {
        let mut mutated = block.clone();
        mutate(&mut mutated.header);
        assert_refused(check_block(&chain, &mutated, &[]), Check::Header);
    }

    let mut other_chain = chain.clone();
    other_chain.membership.membership.validators[0].entry.name = "other".into();
    assert_refused(check_block(&other_chain, &block, &[]), Check::Header);
}

#[test]
fn batches_must_be_exactly_those_of_the_cut() {
    let chain = Chain::new(4);
    let (body, batches) = chain.build_batches(4, 1000);
    let (block, _) = chain.derive_block(body, 0).unwrap();
    check_block(&chain, &block, &batches).unwrap();
    let mutations: [fn(&mut Vec<Batch>); 5] = [
        |batches| batches[3].1[175_999] ^= 1,
        |batches| batches[0].0.signer[0] ^= 1,
        |batches| batches.swap(0, 1),
        |batches| batches.truncate(3),
        |batches| batches.push((BatchHeader { transaction_count: 0, ..batches[3].0.clone() }, vec![])),
    ];
    for mutate in mutations {
        let mut mutated = batches.clone();
        mutate(&mut mutated);
        assert_refused(check_block(&chain, &block, &mutated), Check::Input);
    }
}

fn check_rows(chain: &Chain, lane_rows: Vec<Vec<u8>>) -> Verdict {
    let (body, batches) = chain.build_batches_from_rows(lane_rows);
    check_block(chain, &chain.derive_block(body, 0).unwrap().0, &batches)
}

#[test]
fn rows_of_a_bulk_must_have_one_key() {
    let chain = Chain::new(4);
    let rows = [build_bulk(1, 3), build_bulk(2, 1), build_bulk(3, 2)].concat();
    check_rows(&chain, vec![rows.clone()]).unwrap();
    for row_index in 0..6 {
        for offset in 0..112 {
            let mut mutated = rows.clone();
            mutated[176 * row_index + offset] ^= 1;
            let verdict = check_rows(&chain, vec![mutated]);
            if row_index != 3 && (48..80).contains(&offset) {
                assert_refused(verdict, Check::Input);
            } else {
                verdict.unwrap();
            }
        }
    }
}

#[test]
fn bulk_must_end_in_its_batch() {
    let chain = Chain::new(4);
    let mut first_rows = build_bulk(1, 3);
    let last_row = first_rows.split_off(2 * 176);
    assert_refused(check_rows(&chain, vec![first_rows, last_row]), Check::Input);
}

#[test]
fn only_64_bytes_of_0xff_continue_a_bulk() {
    let chain = Chain::new(4);
    let rows = [&build_bulk(1, 2)[..176], &build_bulk(2, 1)].concat();
    assert_refused(check_rows(&chain, vec![rows.clone()]), Check::Input);
    for offset in 112..176 {
        let mut mutated = rows.clone();
        mutated[offset] = 0xFE;
        check_rows(&chain, vec![mutated]).unwrap();
    }
}

#[test]
fn bulk_keys_are_checked_in_every_batch_of_a_multithreaded_check() {
    let chain = Chain::new(4);
    let lane_rows = vec![build_bulk(1, 1024); 4];
    check_rows(&chain, lane_rows.clone()).unwrap();
    for lane in 0..4 {
        let mut mutated = lane_rows.clone();
        mutated[lane][176 * 1023 + 48] = 2;
        assert_refused(check_rows(&chain, mutated), Check::Input);
    }
}

#[test]
fn bulk_keys_are_checked_before_rule_version_4() {
    let mut genesis = build_genesis(4);
    genesis.rules.as_mut().unwrap().settings.version = 3;
    let chain = Chain::from_genesis(genesis);
    let mut rows = build_bulk(1, 2);
    check_rows(&chain, vec![rows.clone()]).unwrap();
    rows[48] = 2;
    assert_refused(check_rows(&chain, vec![rows]), Check::Input);
}

#[test]
fn vote_needs_an_attestation_of_the_derived_input_from_each_implementation() {
    let chain = Chain::new(4);
    let (body, batches) = chain.build_batches(2, 70);
    let (block, _) = chain.derive_block(body, 0).unwrap();
    let mut input = [1u64.to_bytes(), 1200u64.to_bytes()].concat();
    input.extend([140, 60_000, 250, 1 << 26, 0, 100, 0, 1, 0, 0].map(u32::to_le_bytes).as_flattened());
    input.extend(batches.iter().flat_map(|(_, rows)| rows.chunks(176)).flat_map(|row| &row[..112]));
    let (root, digest) = (chain.genesis.state_root, hash_parts(&[b"qledger-input", &input]));
    let build_attestation = |implementation, name: &str, parent_root: Hash, input_digest: Hash| {
        let tag =
            hash_parts(&[b"qledger-attestation", &parent_root, &input_digest, &RESULT.to_bytes(), name.as_bytes()]);
        Attestation { implementation, name: name.into(), parent_root, input_digest, tag }
    };
    let vote = Vote { attested: 0b11, ..chain.build_vote(0, 0, Phase::Prevote, Choice::Value(compute_value(&block))) };
    let primary = build_attestation(0, "a", root, digest);

    let mut guard = BlockGuard::new(&chain.genesis, 1);
    assert_eq!(guard.check_vote(&vote, &[]), Err(Denial::UnknownBlock));
    guard.check_block(&chain.encode_block_check(&block, &batches)).unwrap().unwrap();
    let check_with = |cross_check| guard.check_vote(&vote, &[primary.clone(), cross_check]);
    check_with(build_attestation(1, "b", root, digest)).unwrap();
    assert_refused(check_with(build_attestation(1, "b", [0; 32], digest)), Check::ParentRoot);
    assert_refused(check_with(build_attestation(1, "b", root, [0; 32])), Check::Input);
    assert_refused(check_with(build_attestation(2, "c", root, digest)), Check::Attested);
    assert_refused(check_with(build_attestation(1, "c", root, digest)), Check::Attested);
    assert_refused(check_with(Attestation { implementation: 1, name: "b".into(), ..primary.clone() }), Check::Attested);
}

#[test]
fn new_validator_needs_approvals_and_then_a_ready_quorum() {
    let chain = Chain::new(4);
    let change = Change { sequence: 1, action: Action::Add(build_entry(4)) };
    let build_change = |operators: &[u16]| {
        build_body(Operation::Change(change.clone(), chain.build_approvals(operators.to_vec(), label::CHANGE, &change)))
    };
    assert!(chain.derive_block(build_change(&[0, 1]), 0).is_err());
    assert!(chain.derive_block(build_change(&[0, 1, 1]), 0).is_err());
    let (_, staged) = chain.derive_block(build_change(&[0, 1, 2]), 0).unwrap();
    assert_eq!((staged.membership.membership.validators.len(), staged.progress.staged_actions.len()), (4, 1));

    let action_hash = hash_value(tag::STAGED_ACTION, &StagedAction::Change(change.clone()));
    let build_activation = |signers: &[u16]| {
        let sign_readiness = |&id: &u16| {
            let key = KeyPair::for_validator(id).get_key();
            let readiness = Readiness { key, action_hash, height: 1, declaration: None, attested: 1 << (id % 4) };
            chain.sign_as_validator(id, label::READINESS, readiness)
        };
        build_body(Operation::Activation(Activation {
            action_hash,
            signatures: signers.iter().map(sign_readiness).collect(),
        }))
    };
    assert!(staged.derive_block(build_activation(&[1, 2, 3, 3]), 0).is_err());
    let (block, activated) = staged.derive_block(build_activation(&[1, 2, 3, 4]), 0).unwrap();
    check_block(&staged, &block, &[]).unwrap();
    assert_eq!((activated.membership.membership.epoch, activated.progress.lane_tips.len()), (2, 5));
    assert!(activated.progress.staged_actions.is_empty());
}

#[test]
fn accumulator_has_the_merkle_root_of_all_earlier_blocks() {
    let mut chain = Chain::new(4);
    let mut leaves = Vec::new();
    for _ in 0..20 {
        leaves.push(hash_value(0x50, &chain.head));
        let mut level = leaves.clone();
        while level.len() > 1 {
            let hash_pair =
                |pair: &[Hash]| if let [only] = pair { *only } else { hash_parts(&[&[1], &pair[0], &pair[1]]) };
            level = level.chunks(2).map(hash_pair).collect();
        }
        let (block, next) = chain.derive_block(Body::default(), 0).unwrap();
        assert_eq!(block.header.ancestors, Some(Ancestors { first_height: 0, root: level[0] }));
        chain = next;
    }
}
