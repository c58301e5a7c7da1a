//! Freezes the encoding of every mesh message, and ties it to `spec/messages.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use qledger_types::testing::derive_validator_key;
use qledger_types::*;

const SPECIFICATION: &str = include_str!("../../../../spec/messages.md");
const VECTORS: &str = include_str!("../../../../spec/message-vectors.txt");
const CHAIN_ID: Hash = Hash([0xc1; 32]);
const RESULT: ExecutionResult = ExecutionResult {
    state_root: Hash([0xa1; 32]),
    receipts_root: Hash([0xa2; 32]),
    write_set_digest: Hash([0xa3; 32]),
};
const VALUE: Value = Value { block_hash: Hash([0xb1; 32]), result: RESULT };
const LANE_TIP: LaneTip = LaneTip { sequence: 0x21, hash: Hash([0xb2; 32]) };
const HEIGHT: Height = 0x11;
const ROUND: Round = 0x12;
const VALIDATOR: ValidatorId = 0x13;

fn sign_content<T: Signable>(content: T) -> Signed<T> {
    content.sign(&CHAIN_ID, &derive_validator_key(0))
}

fn build_vote(phase: Phase, choice: Choice) -> Signed<Vote> {
    let declaration = Some(sign_content(Declaration { validator: VALIDATOR, implementation: 2, sequence: 0x14 }));
    sign_content(Vote {
        height: HEIGHT,
        round: ROUND,
        phase,
        choice,
        validator: VALIDATOR,
        attested: ImplementationSet(5),
        declaration,
    })
}

fn build_certificate(phase: Phase) -> Certificate {
    let endorsements = vec![Endorsement::from(&build_vote(phase, Choice::Value(VALUE)))];
    Certificate { height: HEIGHT, round: ROUND, phase, value: VALUE, endorsements }
}

fn build_operation() -> Operation {
    Operation::Rotation(sign_content(Rotation {
        validator: VALIDATOR,
        sequence: 0x15,
        key: PublicKey([0xd1; 32]),
        address: "host:1".into(),
    }))
}

fn build_block() -> Arc<Block> {
    let header = Header {
        version: 1,
        height: HEIGHT,
        round: ROUND,
        time_ms: 0x16,
        parent_hash: Hash([0xb3; 32]),
        parent_result: RESULT,
        body_hash: Hash([0xb4; 32]),
        membership_epoch: 0x17,
        next_membership_hash: Hash([0xb5; 32]),
        next_progress_hash: Hash([0xb6; 32]),
        incarnation: 0,
        ancestors: None,
    };
    let body = Body {
        cut: vec![LaneCut { lane: VALIDATOR, tip: LANE_TIP }],
        operations: vec![build_operation()],
        transaction_count: None,
    };
    Arc::new(Block { header, body })
}

fn list_consensus_messages() -> Vec<Message> {
    let proposal =
        sign_content(Proposal { height: HEIGHT, round: ROUND, proposer: VALIDATOR, block_hash: VALUE.block_hash });
    let timeout = sign_content(Timeout { height: HEIGHT, round: ROUND, validator: VALIDATOR });
    let exits =
        vec![RoundExit::Precommit(build_vote(Phase::Precommit, Choice::Nil)), RoundExit::Timeout(timeout.clone())];
    let prevotes = vec![build_vote(Phase::Prevote, Choice::Failed(VALUE.block_hash))];
    let justification = Some(build_certificate(Phase::Prevote));
    vec![
        Message::Proposal { proposal: proposal.clone(), block: build_block(), justification },
        Message::Vote { vote: build_vote(Phase::Prevote, Choice::Value(VALUE)), proposal: Some(proposal.clone()) },
        Message::ProposalAck(proposal.content),
        Message::LateProposal(proposal),
        Message::Valid(ValidBlock { block: build_block(), certificate: build_certificate(Phase::Prevote) }),
        Message::Operation(build_operation()),
        Message::Timeout(timeout),
        Message::Collector(CollectorMessage::Subscribe { height: HEIGHT, rank: 2 }),
        Message::Collector(CollectorMessage::Collected(Arc::new(CollectedVotes {
            certificate: build_certificate(Phase::Precommit),
            prevoters: vec![ImplementationSet(0), ImplementationSet(5)],
        }))),
        Message::CertificateRequest { height: HEIGHT },
        Message::RoundCertificate(Arc::new(RoundCertificate { height: HEIGHT, round: ROUND, exits })),
        Message::Disputed(Arc::new(DisputedBlock { block: build_block(), round: ROUND, prevotes })),
    ]
}

fn list_lane_messages() -> Vec<Message> {
    let transactions = Records::from_bytes(vec![0xe1; size_of::<Transaction>()]).unwrap();
    let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(0), VALIDATOR, LANE_TIP, transactions.clone());
    vec![
        Message::HeldTips(vec![HeldTip { lane: 1, sequence: 2, fingerprint: None }, HeldTip::new(VALIDATOR, LANE_TIP)]),
        Message::BatchRequest(BatchRequest { lane: VALIDATOR, batches: vec![LANE_TIP] }),
        Message::RelayedBatch(RelayedBatch { targets: vec![1, 2], batch: Arc::new(batch.clone()) }),
        Message::Lane(LaneMessage::Head(LANE_TIP)),
        Message::Lane(LaneMessage::HeaderRequest { lane: VALIDATOR, tip: LANE_TIP, header_count: 0x22 }),
        Message::Lane(LaneMessage::Headers(vec![batch.get_header().content])),
        Message::Lane(LaneMessage::ForwardRefusal(transactions[0].body.compute_id(&CHAIN_ID))),
        Message::Lane(LaneMessage::HeldHead(LANE_TIP)),
        Message::Lane(LaneMessage::ForwardAcceptance(transactions[0].body.compute_id(&CHAIN_ID))),
        Message::Lane(LaneMessage::RoutedHeads(vec![qledger_types::LaneCut { lane: VALIDATOR, tip: LANE_TIP }])),
        Message::Probe(Probe::Ping { sent_ms: 0x23 }),
        Message::Probe(Probe::Pong { sent_ms: 0x23 }),
        Message::Batch(Arc::new(batch)),
        Message::Forward(transactions),
    ]
}

fn list_status_messages() -> Vec<Message> {
    let (nonce, responder) = (Hash([0xb7; 32]), PublicKey([0xd2; 32]));
    let statement = sign_content(RecoveryStatement {
        nonce,
        responder,
        height: HEIGHT,
        round: ROUND,
        lock_round: Some(3),
        is_abstaining: true,
    });
    let latest_vote = Some(build_vote(Phase::Prevote, Choice::Nil));
    let certificate = Box::new(build_certificate(Phase::Precommit));
    vec![
        Message::Status(PeerStatus {
            finalized_height: HEIGHT,
            round: ROUND,
            lane_head: LANE_TIP,
            is_diverged: true,
            can_vote: false,
            swap_state: Some(qledger_types::SwapState {
                validator: 1,
                declaration: None,
                contradicted: ImplementationSet(2),
                unhealthy: ImplementationSet(1),
                unusable: ImplementationSet(4),
                needs_only_swap: true,
            }),
        }),
        Message::ResendRequest,
        Message::Rejoin(sign_content(qledger_types::Rejoin { validator: VALIDATOR, height: HEIGHT })),
        Message::RecoveryQuery { nonce },
        Message::RelayedNonces(vec![nonce]),
        Message::Certification(qledger_types::CertificationMessage::Query(Vec::new()).into()),
        Message::Collector(qledger_types::CollectorMessage::VoteRequest(qledger_types::VoteRequest {
            height: HEIGHT,
            round: ROUND,
            signers: vec![1, 2],
        })),
        Message::RecoveryAnswer(Box::new(RecoveryAnswer { statement, latest_vote })),
        Message::Read(ReadMessage::Query { nonce: 0x31, sequence: 0x32 }),
        Message::Read(ReadMessage::Answer { nonce: 0x31, sequence: 0x32, bound: Some(HEIGHT) }),
        Message::Chain(ChainMessage::Head { height: HEIGHT, value: VALUE }),
        Message::Chain(ChainMessage::Search { certificate, common_height: 1, conflict_height: 0x20 }),
        Message::Diagnosis(qledger_types::Diagnosis {
            height: HEIGHT,
            first_difference: Some(qledger_types::FirstDifference {
                primary: 1,
                cross_check: 2,
                transaction_id: Some(qledger_types::TransactionId::ZERO),
                account: Some(0x33),
            }),
            has_failed_check: true,
        }),
    ]
}

fn list_messages() -> Vec<Message> {
    let mut messages = [list_consensus_messages(), list_lane_messages(), list_status_messages()].concat();
    messages.sort_by_key(encode);
    messages
}

fn format_name(message: &Message) -> String {
    format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

#[test]
fn encodings_equal_the_vectors() {
    let format_line = |message: &Message| format!("{} {}\n", format_name(message), hex::encode(encode(message)));
    let lines: String = list_messages().iter().map(format_line).collect();
    assert!(lines == VECTORS, "update spec/messages.md and the wire version. The new vectors are:\n{lines}");
    for message in list_messages() {
        assert_eq!(borsh::from_slice::<Message>(&encode(&message)).unwrap(), message);
    }
}

#[test]
fn every_message_has_a_vector_and_a_row_in_the_specification() {
    let mut indexes = BTreeSet::new();
    for message in list_messages() {
        let index = encode(&message)[0];
        let row = format!("\n| {index} | `{}` |", format_name(&message));
        assert!(SPECIFICATION.contains(&row), "spec/messages.md lacks {row}");
        indexes.insert(index);
    }
    for index in (0..=u8::MAX).filter(|index| !indexes.contains(index)) {
        let error = borsh::from_slice::<Message>(&[index]).unwrap_err().to_string();
        assert!(error.contains("Unexpected variant tag"), "message {index} has no vector: {error}");
    }
}
