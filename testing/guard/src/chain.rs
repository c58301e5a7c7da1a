//! A random chain whose keys are all known, so that any certificate can be built.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_registry::{build_header, build_tip, excludes_batches};
use qledger_types::testing::build_genesis;
use qledger_types::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const STAKES: [&[(ImplementationId, u64)]; 3] = [
    &[(0, 62), (1, 20), (2, 11), (3, 7)],
    &[(0, 25), (1, 25), (2, 25), (3, 25)],
    &[(3, 7), (0, 31), (0, 31), (1, 14), (1, 6), (2, 11)],
];

/// A finalized block. Only the genesis has no certificate.
#[derive(Clone)]
pub struct Link {
    pub tip: ChainTip,
    pub certified: Option<Arc<CertifiedHeader>>,
}

#[derive(Clone)]
pub struct Candidate {
    pub block: Arc<Block>,
    pub batches: Vec<Batch>,
    pub value: Value,
    pub registry: Registry,
}

pub struct Chain {
    pub random: StdRng,
    pub genesis: Genesis,
    pub chain_id: Hash,
    pub verifier: Arc<ChainVerifier>,
    /// By height.
    pub links: Vec<Link>,
    /// The manifest that the next block must record.
    pub restart: Option<Arc<ApprovedRestart>>,
    keys: BTreeMap<PublicKey, Arc<SecretKey>>,
}

impl Chain {
    /// `seed` selects the rule version and the stakes too.
    pub fn new(seed: u64) -> Self {
        let mut genesis = build_genesis(STAKES[(seed % 3) as usize], Hash([7; 32]), 100);
        let rule_version = [4, 1, 3, 4, 2][(seed % 5) as usize];
        if rule_version > 1 {
            let rules =
                Rules { version: rule_version, max_lifetime_ms: 300_000, window_limit: 1 << 26, ..Rules::default() };
            (genesis.version, genesis.rules) = (2 + (seed % 2) as u16, Some(rules));
        }
        let ids = 0..genesis.validators.len() as ValidatorId;
        let keys = ids.flat_map(|id| [testing::derive_validator_key(id), testing::derive_operator_key(id)]);
        let chain_id = genesis.compute_chain_id();
        Self {
            random: StdRng::seed_from_u64(seed),
            verifier: Arc::new(ChainVerifier(chain_id)),
            links: vec![Link { tip: genesis.build_tip(), certified: None }],
            restart: None,
            keys: keys.map(|key| (key.get_public_key(), Arc::new(key))).collect(),
            chain_id,
            genesis,
        }
    }

    pub fn get_link(&self) -> &Link {
        self.links.last().expect("the genesis is never removed")
    }

    pub fn get_height(&self) -> Height {
        self.links.len() as Height
    }

    /// The one that votes on the next block.
    pub fn build_membership(&self) -> Membership {
        let membership = &self.get_link().tip.registry.membership;
        self.restart.as_ref().map_or_else(|| (**membership).clone(), |restart| membership.with_restart(restart))
    }

    pub fn get_key(&self, key: &PublicKey) -> Arc<SecretKey> {
        self.keys[key].clone()
    }

    pub fn create_key(&mut self) -> PublicKey {
        let key = SecretKey::from_seed(&self.random.random());
        let public_key = key.get_public_key();
        self.keys.insert(public_key, Arc::new(key));
        public_key
    }

    pub fn draw_one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    pub fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).expect("items is not empty").clone()
    }

    pub fn draw_hash(&mut self) -> Hash {
        Hash(self.random.random())
    }

    pub fn sign_content<T: Signable>(&self, content: T, key: &PublicKey, incarnation: Incarnation) -> Signed<T> {
        content.try_sign_in(incarnation, &self.chain_id, &*self.keys[key]).expect("a key in memory always signs")
    }

    /// Every active validator, each omitted with probability `omission_ratio`.
    pub fn draw_validators(&mut self, membership: &Membership, omission_ratio: f64) -> Vec<(ValidatorId, Validator)> {
        let present = membership.list_active().filter(|_| !self.random.random_bool(omission_ratio));
        present.map(|(id, validator)| (id, validator.clone())).collect()
    }

    /// With `is_faulty`, the vote may carry a declaration or another attested set, and may be invalid.
    pub fn build_vote(&mut self, id: ValidatorId, member: &Validator, template: &Vote, is_faulty: bool) -> Vote {
        let declaration = (is_faulty && self.draw_one_in(4)).then(|| {
            let sequence = self.draw_item(&[0, 0, member.declaration_sequence, member.declaration_sequence + 1]);
            let declaration = Declaration { validator: id, implementation: self.random.random_range(0..4), sequence };
            self.sign_content(declaration, &member.operator_key, 0)
        });
        let own = declaration.as_ref().map_or(member.implementation, |declaration| declaration.implementation);
        let others = if is_faulty { self.draw_item(&[0, 0, 0, 0, 0, 1, 2, 4, 8, 15, 15, 15, 15, 128]) } else { 15 };
        let own_bit = u8::from(!is_faulty || !self.draw_one_in(20)) << own;
        Vote { validator: id, attested: ImplementationSet(own_bit | others), declaration, ..template.clone() }
    }

    /// With `is_faulty`, it may be no quorum, or be invalid.
    pub fn build_certificate(&mut self, round: Round, phase: Phase, value: Value, is_faulty: bool) -> Certificate {
        let (membership, height) = (self.build_membership(), self.get_height());
        let (choice, attested) = (Choice::Value(value), ImplementationSet(0));
        let template = Vote { height, round, phase, choice, validator: 0, attested, declaration: None };
        let mut endorsements = Vec::new();
        for (id, member) in self.draw_validators(&membership, if is_faulty { 0.15 } else { 0.0 }) {
            let vote = self.build_vote(id, &member, &template, is_faulty);
            let incarnation = membership.get_incarnation() + u64::from(is_faulty && self.draw_one_in(30));
            endorsements.push(Endorsement::from(&self.sign_content(vote, &member.key, incarnation)));
        }
        if is_faulty && self.draw_one_in(10) {
            endorsements.extend(endorsements.last().cloned());
        }
        Certificate { height, round, phase, value, endorsements }
    }

    fn draw_batches(&mut self) -> (Vec<LaneCut>, Vec<Batch>) {
        let (registry, mut cut, mut batches) = (self.get_link().tip.registry.clone(), Vec::new(), Vec::new());
        for (lane, member) in self.draw_validators(&registry.membership, 0.75) {
            let mut tip = registry.progress.lane_tips[usize::from(lane)];
            for _ in 0..self.random.random_range(1..3) {
                let byte_count = self.random.random_range(1..3) * size_of::<Transaction>();
                let rows = Vec::from_iter((0..byte_count).map(|_| self.random.random::<u8>()));
                let rows = Records::from_bytes(rows).expect("the length is whole rows");
                let batch = Batch::seal(&self.chain_id, &self.keys[&member.key], lane, tip, rows);
                tip = LaneTip { sequence: tip.sequence + 1, hash: batch.compute_hash() };
                batches.push(batch);
            }
            cut.push(LaneCut { lane, tip });
        }
        (cut, batches)
    }

    /// A valid next block, and the random operations that were invalid in it.
    pub fn draw_candidate(&mut self, operation_count: usize) -> (Candidate, Vec<Operation>) {
        let parent = self.get_link().tip.clone();
        let has_no_batches = self.restart.is_some() || excludes_batches(&parent.registry.membership);
        let (cut, batches) = if has_no_batches { Default::default() } else { self.draw_batches() };
        let count = batches.iter().map(|batch| batch.get_header().transaction_count).sum();
        let transaction_count = (parent.registry.has_consensus_version_2() && !self.draw_one_in(8)).then_some(count);
        let operations =
            Vec::from_iter(self.restart.iter().map(|restart| Operation::Restart((**restart).clone().into())));
        let (mut body, mut invalid) = (Body { cut, operations, transaction_count }, Vec::new());
        let (round, time_ms) = (self.draw_item(&[0, 0, 0, 0, 1, 2, 3, 4, 9]), self.draw_item(&[1, 203, 1000, 77_777]));
        let (time_ms, verifier) = (parent.time_ms + time_ms, self.verifier.clone());
        let derive = |body: &Body| build_header(&parent, &*verifier, round, time_ms, body);
        let (mut header, mut registry) = derive(&body).expect("a block without random operations is valid");
        for _ in 0..operation_count {
            body.operations.push(self.draw_operation(&registry));
            match derive(&body) {
                Ok(derived) => (header, registry) = derived,
                Err(_) => invalid.extend(body.operations.pop()),
            }
        }
        let [state_root, receipts_root, write_set_digest] = [(); 3].map(|()| self.draw_hash());
        let result = ExecutionResult { state_root, receipts_root, write_set_digest };
        let value = Value { block_hash: header.compute_hash(), result };
        (Candidate { block: Arc::new(Block { header, body }), batches, value, registry }, invalid)
    }

    pub fn append_block(&mut self, candidate: &Candidate, certificate: Certificate) {
        let header = candidate.block.header.clone();
        let tip = build_tip(&header, candidate.value.result, candidate.registry.clone());
        self.links.push(Link { tip, certified: Some(Arc::new(CertifiedHeader { header, certificate })) });
        self.restart = None;
    }

    /// A manifest that discards up to two blocks of the latest epoch. Operators are omitted as in [`Self::draw_validators`].
    pub fn draw_restart(&mut self, record_ids: Vec<Hash>, omission_ratio: f64) -> ApprovedRestart {
        let membership = self.build_membership();
        let in_epoch =
            self.links.iter().rev().take_while(|link| link.tip.registry.membership.epoch == membership.epoch);
        let bases = Vec::from_iter(in_epoch.take(3).map(|link| link.tip.clone()));
        let (base, incarnation) =
            (self.draw_item(&bases), membership.get_incarnation() + self.random.random_range(1..9));
        let manifest = testing::build_manifest(incarnation, BlockId::from(&base), &base.registry.membership);
        let manifest = RestartManifest { record_ids, ..manifest };
        ApprovedRestart { approvals: self.draw_approvals(&membership, &manifest, omission_ratio), manifest }
    }

    pub fn adopt_restart(&mut self, restart: ApprovedRestart) {
        self.links.truncate(restart.manifest.base.height as usize + 1);
        self.restart = Some(Arc::new(restart));
    }

    pub fn draw_approvals<T: Signable + Clone>(
        &mut self,
        membership: &Membership,
        content: &T,
        omission_ratio: f64,
    ) -> Vec<Approval> {
        let approvers = self.draw_validators(membership, omission_ratio);
        let keys = std::collections::BTreeSet::from_iter(approvers.iter().map(|(_, member)| member.operator_key));
        let approve =
            |key| Approval { operator_key: key, signature: self.sign_content(content.clone(), &key, 0).signature };
        keys.into_iter().map(approve).collect()
    }

    /// The transition into `epoch`.
    pub fn find_transition(&self, epoch: u64) -> Option<MembershipTransition> {
        let link = self.links.iter().find(|link| link.tip.registry.membership.epoch == epoch)?;
        let membership = (*link.tip.registry.membership).clone();
        Some(MembershipTransition { certified: link.certified.as_deref()?.clone(), membership })
    }
}
