//! The built-in guard against the node's signer and registry. `qledger-guard-tests` runs more seeds.

use std::convert::Infallible;
use std::sync::Arc;

use qledger_execution::{GuardProcess, Program, check_guard_conformance, replay_guard_steps};
use qledger_guard_tests::{blocks, signing};
use qledger_signer::{Check, Gate, GateError, Refusal, Request, SigningGuard};
use qledger_types::testing::{build_genesis, derive_validator_key};
use qledger_types::{ChainVerifier, Hash, RoundCertificate, RoundExit, Signable, SignerRecord, Timeout};

/// Every combination of stakes and rule version.
const SEEDS: std::ops::Range<u64> = 0..15;

fn build_program() -> Program {
    Program::from_guard_binary(env!("CARGO_BIN_EXE_qledger-guard-tests").into())
}

#[test]
fn guard_and_registry_give_the_same_verdict_on_every_block_and_vote() {
    for seed in SEEDS {
        replay_guard_steps(&build_program(), &blocks::build_steps(seed, 80, 1)).unwrap();
    }
}

#[test]
fn guard_and_signer_agree_and_converge_after_power_losses_and_lost_records() {
    let faults = [signing::RECORDABLE_FAULTS, signing::GUARD_FAULTS].concat();
    let outcomes = SEEDS.map(|seed| signing::compare_with_signer(&build_program(), seed, 250, &faults).unwrap());
    let (signature_count, fault_count) =
        outcomes.fold((0, 0), |sums, outcome| (sums.0 + outcome.signature_count, sums.1 + outcome.fault_count));
    assert!(signature_count > 100 && fault_count > 100, "{signature_count} votes and {fault_count} faults");
}

#[test]
fn disagreement_is_reported_although_its_merge_restarts_the_node() {
    let genesis = build_genesis(&[(0, 1), (1, 1), (2, 1), (3, 1)], Hash::ZERO, 1);
    let (chain_id, key) = (genesis.compute_chain_id(), Arc::new(derive_validator_key(0)));
    let record = tempfile::tempfile().unwrap();
    let mut guard = GuardProcess::start_signing(&build_program(), 1, &genesis, &key.get_public_key(), record).unwrap();
    let mut gate = Gate::new(&genesis, key, Arc::new(ChainVerifier(chain_id)), SignerRecord::default(), Hash([1; 32]));
    let mut send_request = |guard: &mut GuardProcess, request| {
        gate.handle_request(guard, request, |_| Ok::<_, Infallible>(())).map(|response| response.result)
    };
    send_request(&mut guard, Request::Start).unwrap().unwrap();

    // Only the guard enters round 1, as if a faulty signer had dropped its round certificate.
    let sign_timeout =
        |validator| Timeout { height: 1, round: 0, validator }.sign(&chain_id, &derive_validator_key(validator));
    let exits = (1..4).map(sign_timeout).map(RoundExit::Timeout).collect();
    guard.send_request(&Request::EnterRound(Arc::new(RoundCertificate { height: 1, round: 0, exits }))).unwrap();
    assert_eq!(guard.read_reply().unwrap().0.round, 1);
    let query = Request::AnswerRecovery { nonce: Hash::ZERO };
    let outcome = send_request(&mut guard, query.clone());
    assert!(matches!(outcome, Err(GateError::RecordChanged)), "{outcome:?}");

    send_request(&mut guard, Request::Start).unwrap().unwrap();
    let result = send_request(&mut guard, query.clone()).unwrap();
    assert!(matches!(result, Err(Refusal::Guard { check: Check::Request, .. })), "{result:?}");
    send_request(&mut guard, query).unwrap().unwrap();
}

#[test]
fn guard_passes_the_conformance_vectors() {
    let outcomes = check_guard_conformance(&build_program());
    assert_eq!(outcomes.len(), 6);
    outcomes.into_iter().for_each(|(name, outcome)| outcome.expect(name));
}
