//! A chain whose keys the test holds. Validator `i` has stake 1 and implementation `i % 4`.

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use qledger_guard::blocks::Parent;
use qledger_guard::codec::Codec;
use qledger_guard::crypto::*;
use qledger_guard::error::Result;
use qledger_guard::formats::*;
use qledger_guard::membership::HashedMembership;
use qledger_guard::signing::ValidBlock;

pub const RESULT: ExecutionResult =
    ExecutionResult { state_root: [7; 32], receipts_root: [8; 32], write_set_digest: [9; 32] };
pub const IMPLEMENTATIONS: [&str; 4] = ["a", "b", "c", "d"];

pub struct KeyPair(SigningKey);

impl KeyPair {
    pub fn for_validator(id: u16) -> Self {
        KeyPair(hash_value(0, &id).into())
    }

    pub fn for_operator(id: u16) -> Self {
        KeyPair(hash_value(1, &id).into())
    }

    pub fn get_key(&self) -> Key {
        VerificationKeyBytes::from(&self.0).into()
    }

    pub fn sign_message(&self, message: &[u8]) -> Signature {
        self.0.sign(message).to_bytes()
    }
}

pub fn build_entry(id: u16) -> ValidatorEntry {
    ValidatorEntry {
        name: format!("validator-{id}"),
        operator: format!("operator-{id}"),
        operator_key: KeyPair::for_operator(id).get_key(),
        key: KeyPair::for_validator(id).get_key(),
        address: format!("host-{id}:7000"),
        stake: 1,
        implementation: (id % 4) as u8,
    }
}

pub fn build_genesis(validator_count: u16) -> Genesis {
    let settings = RuleSettings { version: 4, max_lifetime_ms: 60_000, window_limit: 1 << 26, hold_quota: 100 };
    Genesis {
        version: 3,
        network_name: "test".into(),
        time_ms: 1000,
        state_root: [1; 32],
        account_count: 10,
        parameters: Parameters {
            block_interval_ms: 200,
            min_implementations: 3,
            quorum_numerator: 2,
            quorum_denominator: 3,
        },
        implementations: IMPLEMENTATIONS.map(String::from).into(),
        validators: (0..validator_count).map(build_entry).collect(),
        rules: Some(Rules { settings, issuer: Some(0), members: vec![], assets: vec![], is_perimeter_closed: false }),
    }
}

pub type Batch = (BatchHeader, Vec<u8>);

#[derive(Clone)]
pub struct Chain {
    pub genesis: Genesis,
    pub domain: Domain,
    pub head: BlockId,
    pub head_header: Option<Header>,
    pub membership: HashedMembership,
    pub progress: Progress,
}

impl Chain {
    pub fn new(validator_count: u16) -> Self {
        Self::from_genesis(build_genesis(validator_count))
    }

    pub fn from_genesis(genesis: Genesis) -> Self {
        let head = genesis.compute_block_id();
        Chain {
            domain: Domain { chain_id: head.value.block_hash, incarnation: 0 },
            head,
            head_header: None,
            membership: Membership::from_genesis(&genesis).into(),
            progress: Progress::from_genesis(&genesis),
            genesis,
        }
    }

    /// Returns the next block, and the chain after it.
    pub fn derive_block(&self, body: Body, round: u32) -> Result<(Block, Chain)> {
        let time_ms = self.head_header.as_ref().map_or(self.genesis.time_ms, |header| header.time_ms);
        let parent = Parent { id: self.head, time_ms, membership: &self.membership, progress: &self.progress };
        let derived = parent.derive_header(self.domain.chain_id, 1, &body, round, time_ms + 200)?;
        let block = Block { header: derived.header, body };
        let next = Chain {
            genesis: self.genesis.clone(),
            domain: Domain { incarnation: block.header.incarnation, ..self.domain },
            head: BlockId { height: block.header.height, value: compute_value(&block) },
            head_header: Some(block.header.clone()),
            membership: derived.next_membership.into_owned().into(),
            progress: derived.next_progress,
        };
        Ok((block, next))
    }

    pub fn build_empty_block(&self, round: u32) -> Block {
        self.derive_block(Body::default(), round).unwrap().0
    }

    pub fn build_vote(&self, validator: u16, round: u32, phase: Phase, choice: Choice) -> Vote {
        Vote {
            height: self.head.height + 1,
            round,
            phase,
            choice,
            validator,
            attested: 1 << (validator % 4),
            declaration: None,
        }
    }

    pub fn sign_as_validator<T: Codec>(&self, id: u16, label: &str, payload: T) -> Signed<T> {
        let signature =
            KeyPair::for_validator(id).sign_message(&self.domain.build_incarnation_message(label, &payload));
        Signed { payload, signature }
    }

    pub fn build_approvals(
        &self,
        operators: impl IntoIterator<Item = u16>,
        label: &str,
        payload: &impl Codec,
    ) -> Vec<Approval> {
        let message = self.domain.build_message(label, payload);
        operators
            .into_iter()
            .map(KeyPair::for_operator)
            .map(|pair| (pair.get_key(), pair.sign_message(&message)))
            .collect()
    }

    pub fn build_certificate(
        &self,
        block: &Block,
        round: u32,
        phase: Phase,
        voters: impl IntoIterator<Item = u16>,
    ) -> Certificate {
        let value = compute_value(block);
        let build_endorsement = |validator| {
            let vote = self.build_vote(validator, round, phase, Choice::Value(value));
            let Signed { payload, signature } = self.sign_as_validator(validator, label::VOTE, vote);
            Endorsement { validator, attested: payload.attested, declaration: None, signature }
        };
        let endorsements = voters.into_iter().map(build_endorsement).collect();
        Certificate { height: block.header.height, round, phase, value, endorsements }
    }

    pub fn build_valid_block(&self, block: &Block, round: u32, voters: impl IntoIterator<Item = u16>) -> ValidBlock {
        ValidBlock { block: block.clone(), certificate: self.build_certificate(block, round, Phase::Prevote, voters) }
    }

    /// Builds one batch of `row_count` rows for each of the first `lane_count` lanes, and the body that cuts them.
    pub fn build_batches(&self, lane_count: u16, row_count: u32) -> (Body, Vec<Batch>) {
        let build_rows = |lane: u16| (0..row_count * 176).map(|index| (index % 251) as u8 ^ lane as u8).collect();
        self.build_batches_from_rows((0..lane_count).map(build_rows).collect())
    }

    /// Builds one batch per lane from `lane_rows[lane]`, and the body that cuts them.
    pub fn build_batches_from_rows(&self, lane_rows: Vec<Vec<u8>>) -> (Body, Vec<Batch>) {
        let build_batch = |(lane, rows): (u16, Vec<u8>)| {
            let tip = self.progress.lane_tips[usize::from(lane)];
            let header = BatchHeader {
                lane,
                sequence: tip.sequence + 1,
                parent: tip.hash,
                signer: [0; 32],
                transaction_count: (rows.len() / 176) as u32,
                payload_hash: hash_parts(&[&[0x16], &rows]),
            };
            (header, rows)
        };
        let batches: Vec<Batch> = (0..).zip(lane_rows).map(build_batch).collect();
        let build_tip =
            |(header, _): &Batch| (header.lane, LaneTip { sequence: header.sequence, hash: hash_value(0x15, header) });
        let cut = batches.iter().map(build_tip).collect();
        let transaction_count = Some(batches.iter().map(|(header, _)| header.transaction_count).sum());
        (Body { cut, transaction_count, operations: vec![] }, batches)
    }

    pub fn encode_block_check(&self, block: &Block, batches: &[Batch]) -> Vec<u8> {
        let mut payload = self.head_header.to_bytes();
        self.membership.membership.write_to(&mut payload);
        self.progress.write_to(&mut payload);
        block.write_to(&mut payload);
        (batches.len() as u32).write_to(&mut payload);
        for (header, rows) in batches {
            header.write_to(&mut payload);
            payload.extend_from_slice(rows);
        }
        payload
    }

    /// Builds the statements of `responders` in round 0 of the next height, without a lock.
    pub fn build_statements(
        &self,
        nonce: Hash,
        responders: impl IntoIterator<Item = u16>,
    ) -> Vec<Signed<RecoveryStatement>> {
        let build_statement = |id| {
            let (responder, height) = (KeyPair::for_validator(id).get_key(), self.head.height + 1);
            let statement =
                RecoveryStatement { nonce, responder, height, round: 0, lock_round: None, is_abstaining: false };
            self.sign_as_validator(id, label::RECOVERY, statement)
        };
        responders.into_iter().map(build_statement).collect()
    }
}

/// Builds the rows of a bulk. Each byte of their key is `key_byte`, and a `row_count` of 1 gives a single transaction.
pub fn build_bulk(key_byte: u8, row_count: usize) -> Vec<u8> {
    let build_row = |index: usize| {
        let mut row = [index as u8; 176];
        row[48..80].fill(key_byte);
        row[112..].fill(if index + 1 < row_count { 0xFF } else { 1 });
        row
    };
    (0..row_count).flat_map(build_row).collect()
}

pub fn compute_value(block: &Block) -> Value {
    Value { block_hash: hash_value(tag::HEADER, &block.header), result: RESULT }
}

pub fn encode_frame(frame_type: u8, payload: &[u8]) -> Vec<u8> {
    [&(frame_type, payload.len() as u64).to_bytes(), payload].concat()
}

/// Encodes the payload of frame 1 for validator 0.
pub fn encode_signing_start(genesis: &Genesis, thread_count: u32) -> Vec<u8> {
    ((1u32, thread_count), (KeyPair::for_validator(0).get_key(), genesis.clone())).to_bytes()
}
