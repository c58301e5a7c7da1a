//! Measures the bytes that a validator of 320 writes and keeps per empty block: `measure_idle VOTER_COUNT`.
//!
//! A real signer and ledger run in `$TMPDIR`, which must be on a disk. `VOTER_COUNT` votes arrive before each quorum forms.

#[path = "../tests/support/mod.rs"]
mod support;

use std::fs;
use std::sync::Arc;

use qledger_quorum::{Voter, trim_quorum};
use qledger_signer::{RecoveryProof, Request, Signer};
use qledger_storage::{Ledger, SignerFile, StorageEvent};
use qledger_types::testing::{build_genesis, derive_validator_key};
use qledger_types::*;
use support::*;

const IMPLEMENTATION_SIZES: [usize; 4] = [198, 64, 35, 23];
/// Includes one checkpoint.
const BLOCK_COUNT: u64 = 1100;

fn read_written_bytes(process: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/{process}/io")).unwrap();
    text.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok()).unwrap()
}

fn build_vote(height: Height, phase: Phase, value: Value, validator: ValidatorId) -> Vote {
    let (choice, attested) = (Choice::Value(value), ImplementationSet(0b1111));
    Vote { height, round: 0, phase, choice, validator, attested, declaration: None }
}

/// The voters are spread evenly over the implementations. Validator 0, the signer, is not among them.
fn certify_value(chain: &Chain, voter_count: usize, phase: Phase, value: Value) -> Certificate {
    let (chain_id, height) = (chain.genesis.compute_chain_id(), chain.tip.height + 1);
    let ids = (1..320).filter(|id| id * voter_count / 319 != (id - 1) * voter_count / 319);
    let voters = ids.map(|id| Voter::from(&build_vote(height, phase, value, id as ValidatorId))).collect();
    let sign_vote = |Voter { validator, .. }| {
        Endorsement::from(
            &build_vote(height, phase, value, validator).sign(&chain_id, &derive_validator_key(validator)),
        )
    };
    let endorsements = trim_quorum(&chain.tip.registry.membership, voters, height).into_iter().map(sign_vote).collect();
    Certificate { height, round: 0, phase, value, endorsements }
}

fn main() {
    let Some(voter_count @ 220..320) = std::env::args().nth(1).and_then(|argument| argument.parse().ok()) else {
        eprintln!("usage: measure_idle VOTER_COUNT, with 220 to 319 voters");
        std::process::exit(2);
    };
    let (mut chain, node) = (Chain::new(0), Node::new());
    let stakes = Vec::from_iter((0..).zip(IMPLEMENTATION_SIZES).flat_map(|(id, count)| vec![(id, 1); count]));
    chain.genesis = Arc::new(build_genesis(&stakes, chain.state.compute_root(), ACCOUNT_COUNT.into()));
    chain.tip = Arc::new(chain.genesis.build_tip());
    let (chain_id, options) = (chain.genesis.compute_chain_id(), node.build_options(&chain));
    let (mut file, key) = (SignerFile::open(&options.directory).unwrap().0, Arc::new(derive_validator_key(0)));
    let (ledger, verifier) = (Ledger::open(options).unwrap().unwrap(), Arc::new(ChainVerifier(chain_id)));
    let record = SignerRecord { is_complete: true, ..SignerRecord::default() };
    let mut signer = Signer::new(&chain.genesis, key.clone(), verifier.clone(), record, Hash::ZERO);
    let nonce = signer.get_status().nonce;
    let mut call_signer = |request| signer.handle_request(request, |record| file.write_record(record)).unwrap().result;
    let sign_statement = |key: SecretKey| {
        let responder = key.get_public_key();
        RecoveryStatement { nonce, responder, height: 1, round: 0, lock_round: None, is_abstaining: false }
            .sign(&chain_id, &key)
    };
    let statements = (1..320).map(derive_validator_key).map(sign_statement).collect();
    call_signer(Request::Recover(Box::new(RecoveryProof { statements, ..RecoveryProof::default() }))).unwrap();
    let start_bytes = ["self", "thread-self"].map(read_written_bytes);
    for height in 1..=BLOCK_COUNT {
        let (body, outputs) = (Body::default(), Arc::new(Outputs::new(Records::default(), Records::default())));
        let (header, registry) = qledger_registry::build_header(&chain.tip, &*verifier, 0, height, &body).unwrap();
        let value = Value {
            block_hash: header.compute_hash(),
            result: outputs.build_result(chain.state.apply_outputs(&outputs)),
        };
        let block = Arc::new(Block { header: header.clone(), body });
        let [prevotes, certificate] =
            [Phase::Prevote, Phase::Precommit].map(|phase| certify_value(&chain, voter_count, phase, value));
        // The recovery closed the first rounds of height 1.
        if height > 1 {
            call_signer(Request::SignPrevote {
                vote: build_vote(height, Phase::Prevote, value, 0),
                justification: None,
            })
            .unwrap();
            let valid = Some(ValidBlock { block: Arc::clone(&block), certificate: prevotes });
            call_signer(Request::SignPrecommit { vote: build_vote(height, Phase::Precommit, value, 0), valid })
                .unwrap();
        }
        let proposal =
            Some(Proposal { height, round: 0, proposer: 0, block_hash: value.block_hash }.sign(&chain_id, &key));
        chain.tip = Arc::new(qledger_registry::build_tip(&header, value.result, registry));
        let finalized = FinalizedBlock { block, certificate: certificate.clone(), proposal, outputs };
        ledger.queue_commit(Arc::new(finalized), Arc::clone(&chain.tip)).unwrap();
        node.wait_for_event(StorageEvent::Committed { height });
        call_signer(Request::EnterHeight {
            parent: Arc::new(CertifiedHeader { header, certificate }),
            membership: None,
        })
        .unwrap();
    }
    let [total_bytes, signer_bytes] =
        [read_written_bytes("self") - start_bytes[0], read_written_bytes("thread-self") - start_bytes[1]];
    println!(
        "written per block: signer {}, ledger {}",
        signer_bytes / BLOCK_COUNT,
        (total_bytes - signer_bytes) / BLOCK_COUNT
    );
    for name in ["blocks", "index"] {
        let byte_count: u64 = node.list_files(name).iter().map(|path| path.metadata().unwrap().len()).sum();
        println!("kept per block in {name}: {}", byte_count / BLOCK_COUNT);
    }
}
