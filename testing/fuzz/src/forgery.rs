//! Makes a mutated message authentic again, as far as the Byzantine validator's keys allow.

use std::sync::Arc;

use arbitrary::Arbitrary;
use qledger_types::testing::{build_entry, derive_operator_key};
use qledger_types::*;
use zerocopy::FromZeros;

use crate::network::{BYZANTINE_ID, CHAIN_ID, CachingVerifier, KEYS, VALIDATOR_COUNT};

/// A message to mutate. Only `Recent` exists in a fault-free run.
#[derive(Debug, Arbitrary)]
pub enum Template {
    /// The message of the history with this distance from its end.
    Recent(u8),
    Proposal {
        round: u8,
        time_step_ms: u8,
        operation: Option<OperationTemplate>,
    },
    Operation(OperationTemplate),
    LateProposal {
        age: u8,
    },
    BatchRequest {
        lane: u8,
        batch_count: u32,
    },
    Forward {
        transaction_count: u8,
    },
}

#[derive(Debug, Arbitrary)]
pub enum OperationTemplate {
    Declaration { implementation: u8, sequence: u64 },
    Rotation,
    DoubleProposal,
    AddValidator,
    RemoveValidator,
    Unjail,
    AddImplementation,
}

fn sign_as_validator<T: Signable + Clone>(content: &T) -> Signed<T> {
    content.clone().sign(&CHAIN_ID, &KEYS[usize::from(BYZANTINE_ID)])
}

fn sign_as_operator<T: Signable + Clone>(content: &T) -> Signed<T> {
    content.clone().sign(&CHAIN_ID, &derive_operator_key(BYZANTINE_ID))
}

fn build_proposal(height: Height, round: Round, block_hash: Hash) -> Signed<Proposal> {
    sign_as_validator(&Proposal { height, round, proposer: BYZANTINE_ID, block_hash })
}

pub fn build_transactions(transaction_count: u8) -> Records<Transaction> {
    (0..=transaction_count % 4).map(|_| Transaction::new_zeroed()).collect()
}

/// Every operator approves the changes here, none of which exceeds the fault budget. Mutated ones lose the approvals.
fn build_operation(template: &OperationTemplate, tip: &ChainTip) -> Operation {
    let (validator, new_entry) = (BYZANTINE_ID, build_entry(VALIDATOR_COUNT as u16, 0, 1));
    let action = match *template {
        OperationTemplate::Declaration { implementation, sequence } => {
            return Operation::Declaration(sign_as_operator(&Declaration { validator, implementation, sequence }));
        }
        OperationTemplate::Rotation => {
            let rotation = Rotation { validator, sequence: 1, key: new_entry.key, address: new_entry.address };
            return Operation::Rotation(sign_as_operator(&rotation));
        }
        OperationTemplate::DoubleProposal => {
            let [first, second] = [1, 2].map(|byte| Box::new(build_proposal(tip.height, 0, Hash([byte; 32]))));
            return Operation::Evidence(Evidence::DoubleProposal { first, second });
        }
        OperationTemplate::AddValidator => ChangeAction::AddValidator(new_entry),
        OperationTemplate::RemoveValidator => ChangeAction::RemoveValidator(validator),
        OperationTemplate::Unjail => ChangeAction::Unjail(validator),
        OperationTemplate::AddImplementation => ChangeAction::AddImplementation("fifth".into()),
    };
    let change = Change { sequence: tip.registry.membership.change_count + 1, action };
    let approve_change = |key: SecretKey| Approval {
        operator_key: key.get_public_key(),
        signature: change.clone().sign(&CHAIN_ID, &key).signature,
    };
    let approvals = (0..VALIDATOR_COUNT as u16).map(derive_operator_key).map(approve_change).collect();
    Operation::Change(ApprovedChange { change, approvals })
}

pub fn build_message(template: &Template, history: &[Message], tip: &ChainTip) -> Option<Message> {
    Some(match template {
        Template::Recent(distance) => history.iter().rev().nth(usize::from(*distance))?.clone(),
        Template::Proposal { round, time_step_ms, operation } => {
            let operations = operation.iter().map(|template| build_operation(template, tip)).collect();
            let (body, round) = (Body { cut: Vec::new(), operations, transaction_count: None }, Round::from(round % 4));
            let time_ms = tip.time_ms.saturating_add(u64::from(*time_step_ms) + 1);
            let (header, _) = qledger_registry::build_header(tip, &CachingVerifier, round, time_ms, &body).ok()?;
            let proposal = build_proposal(header.height, round, header.compute_hash());
            Message::Proposal { proposal, block: Arc::new(Block { header, body }), justification: None }
        }
        Template::Operation(template) => Message::Operation(build_operation(template, tip)),
        Template::LateProposal { age } => {
            Message::LateProposal(build_proposal(tip.height.saturating_sub((age % 4).into()), 0, Hash::ZERO))
        }
        Template::BatchRequest { lane, batch_count } => {
            let lane = usize::from(*lane) % VALIDATOR_COUNT;
            let tip = tip.registry.progress.lane_tips[lane];
            let (lane, header_count) = (lane as u16, *batch_count);
            if header_count as usize > qledger_types::MAX_REQUESTED_BATCHES {
                Message::Lane(qledger_types::LaneMessage::HeaderRequest { lane, tip, header_count })
            } else {
                Message::BatchRequest(BatchRequest { lane, batches: vec![tip; header_count as usize] })
            }
        }
        Template::Forward { transaction_count } => Message::Forward(build_transactions(*transaction_count)),
    })
}

fn sign_vote(vote: &mut Signed<Vote>) {
    let declaration = vote.declaration.as_deref().map(sign_as_operator);
    *vote = sign_as_validator(&Vote { validator: BYZANTINE_ID, declaration, ..vote.content.clone() });
}

fn sign_proposal(proposal: &mut Signed<Proposal>) {
    *proposal = build_proposal(proposal.height, proposal.round, proposal.block_hash);
}

fn sign_operation(operation: &mut Operation) {
    match operation {
        Operation::Evidence(Evidence::DoubleProposal { first, second }) => {
            [first, second].into_iter().for_each(|proposal| sign_proposal(proposal));
        }
        Operation::Evidence(Evidence::DoubleVote { first, second }) => {
            [first, second].into_iter().for_each(|vote| sign_vote(vote));
        }
        Operation::Declaration(declaration) => *declaration = sign_as_operator(&declaration.content),
        Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. } => {
            *rotation = sign_as_operator(&rotation.content)
        }
        Operation::Rejoin(rejoin) => *rejoin = sign_as_operator(&rejoin.content),
        Operation::Change(_) | Operation::Restart(_) | Operation::Activation(_) => {}
    }
}

/// Recomputes the hashes in `message`, and signs it as the Byzantine validator.
pub fn sign_message(message: &mut Message, tip: &ChainTip) {
    match message {
        Message::Proposal { proposal, block, .. } => {
            let Block { header, body } = Arc::make_mut(block);
            body.operations.iter_mut().for_each(sign_operation);
            match qledger_registry::build_header(tip, &CachingVerifier, header.round, header.time_ms, body) {
                Ok((rebuilt, _)) => *header = rebuilt,
                Err(_) => header.body_hash = body.compute_hash(),
            }
            *proposal = build_proposal(proposal.height, proposal.round, header.compute_hash());
        }
        Message::Vote { vote, proposal } => {
            sign_vote(vote);
            proposal.iter_mut().filter(|proposal| proposal.proposer == BYZANTINE_ID).for_each(sign_proposal);
        }
        Message::LateProposal(proposal) => sign_proposal(proposal),
        Message::Operation(operation) => sign_operation(operation),
        Message::Batch(batch) => {
            let signer = KEYS[usize::from(BYZANTINE_ID)].get_public_key();
            let header = sign_as_validator(&BatchHeader { signer, ..batch.get_header().content });
            let (length, rows) = transaction_list::encode_parts(batch.get_transactions());
            let bytes = [&encode(&(header, length)), &*rows].concat();
            *batch = borsh::from_slice(&bytes).expect("the header still describes the transactions");
        }
        _ => {}
    }
}
