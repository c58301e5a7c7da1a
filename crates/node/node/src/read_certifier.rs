//! Collects validators' signatures on members' reads, and signs those of other nodes (PR5 to PR8).
//!
//! One low-priority thread does all of it. It needs no state and no replica, and uses the validator key once.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use qledger_network::{Channel, Role};
use qledger_types::{
    CertificationMessage, ChainVerifier, ClaimTree, Delegation, Hash, MAX_QUERY_PROOFS, MAX_READ_PROOF_BYTES,
    Membership, Message, PublicKey, ReadCertificate, ReadProof, ReadSignature, SecretKey, Signable, SignatureVerifier,
    Signed, ValidatorId, encode, includes_honest_validator,
};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::node::Node;

const NICE_VALUE: i32 = 5;
/// From a request's arrival to its refusal.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// After this time, a round also asks every other validator.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);
/// Rounds are spaced so that queries take at most 32 MB/s, and checking their answers a tenth of a core.
const PACE_PER_BYTE: Duration = Duration::from_nanos(31);
const PACE_PER_VALIDATOR: Duration = Duration::from_micros(500);
const VALIDATORS_PER_SPARE: usize = 24;
const DELEGATION_RETRY_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

type Reply = oneshot::Sender<Result<ReadCertificate, String>>;

/// The API's budgets bound the reads in the queue, and each peer's permits its messages.
enum Input {
    Read(Box<ReadProof>, Reply),
    Message(PublicKey, Box<CertificationMessage>, OwnedSemaphorePermit),
}

pub struct ReadCertifier(Sender<Input>);

pub struct CertifierInbox(Receiver<Input>);

impl ReadCertifier {
    pub fn new() -> (Self, CertifierInbox) {
        let (sender, receiver) = crossbeam_channel::unbounded();
        (Self(sender), CertifierInbox(receiver))
    }

    pub fn certify_read(&self, proof: ReadProof) -> impl Future<Output = Result<ReadCertificate, String>> + use<> {
        let (reply, receiver) = oneshot::channel();
        _ = self.0.send(Input::Read(proof.into(), reply));
        async { receiver.await.unwrap_or_else(|_| Err("the node is stopping".into())) }
    }

    pub fn receive_message(&self, peer: PublicKey, message: Box<CertificationMessage>, permit: OwnedSemaphorePermit) {
        _ = self.0.send(Input::Message(peer, message, permit));
    }
}

impl CertifierInbox {
    pub fn start_thread(self, node: Weak<Node>) -> std::io::Result<()> {
        std::thread::Builder::new().name("read-certifier".into()).spawn(move || self.run_worker(&node)).map(drop)
    }

    fn run_worker(&self, node: &Weak<Node>) {
        qledger_files::lower_thread_priority(NICE_VALUE);
        let mut worker = Worker::new();
        loop {
            let input = match self.0.recv_deadline(worker.get_wake_time()) {
                Err(RecvTimeoutError::Disconnected) => return,
                result => result.ok(),
            };
            let Some(node) = node.upgrade() else { return };
            let membership = match node.get_ledger() {
                Some(ledger) => Arc::clone(&ledger.get_head().tip.registry.membership),
                None => node.genesis.build_membership().into(),
            };
            input.into_iter().for_each(|input| worker.handle_input(&node, &membership, input));
            worker.advance_rounds(&node, &membership);
        }
    }
}

enum Requester {
    Api(Reply),
    Observer { peer: PublicKey, id: u64, _permit: OwnedSemaphorePermit },
}

struct Request {
    requester: Requester,
    deadline: Instant,
}

impl Request {
    fn send_result(self, node: &Node, result: Result<ReadCertificate, String>) {
        match (self.requester, result) {
            (Requester::Api(reply), result) => _ = reply.send(result),
            (Requester::Observer { peer, id, .. }, Ok(certificate)) => {
                send_message(node, &peer, CertificationMessage::Certificate { id, certificate });
            }
            (Requester::Observer { .. }, Err(_)) => {}
        }
    }
}

struct Round {
    tree: ClaimTree,
    /// One for each claim. The first has the earliest deadline.
    requests: Vec<Request>,
    query: bytes::Bytes,
    signatures: BTreeMap<ValidatorId, ReadSignature>,
    /// Only their answers are verified, each once.
    awaited: HashSet<PublicKey>,
    /// When to ask the remaining validators.
    fallback: Option<(Instant, Vec<PublicKey>)>,
}

impl Round {
    /// Returns the time by which this delays the next round.
    fn send_query(&mut self, node: &Node, peers: &[PublicKey]) -> Duration {
        peers.iter().for_each(|peer| _ = node.network.send_message(peer, Channel::Bulk, self.query.clone()));
        self.awaited.extend(peers);
        (PACE_PER_BYTE * self.query.len() as u32).max(PACE_PER_VALIDATOR) * peers.len() as u32
    }
}

struct Worker {
    /// It exists only in this process.
    key: SecretKey,
    /// With the validator key that signed it.
    delegation: Option<(PublicKey, Signed<Delegation>)>,
    next_delegation_time: Instant,
    /// The latest valid delegation of each validator key.
    peer_delegations: HashMap<PublicKey, Signed<Delegation>>,
    queue: VecDeque<(ReadProof, Request)>,
    rounds: HashMap<Hash, Round>,
    relayed: HashMap<(PublicKey, u64), Request>,
    /// Those whose answers completed the last round, which are the fastest.
    last_signers: HashSet<ValidatorId>,
    next_round_time: Instant,
}

fn send_message(node: &Node, peer: &PublicKey, message: CertificationMessage) {
    node.network.send_message(peer, Channel::Bulk, encode(&Message::Certification(message.into())).into());
}

fn build_tree(proofs: &[([u8; 16], ReadProof)]) -> Option<ClaimTree> {
    proofs.iter().map(|(nonce, proof)| proof.derive_claim(*nonce)).collect::<Option<_>>().map(ClaimTree::new)
}

fn describe_timeout() -> String {
    format!("validators with over a third of the stake did not certify the read within {REQUEST_TIMEOUT:?}")
}

impl Worker {
    fn new() -> Self {
        Self {
            key: SecretKey::generate(),
            delegation: None,
            next_delegation_time: Instant::now(),
            peer_delegations: HashMap::new(),
            queue: VecDeque::new(),
            rounds: HashMap::new(),
            relayed: HashMap::new(),
            last_signers: HashSet::new(),
            next_round_time: Instant::now(),
        }
    }

    /// Deadlines are checked every [`POLL_INTERVAL`].
    fn get_wake_time(&self) -> Instant {
        let fallback_times = self.rounds.values().filter_map(|round| Some(round.fallback.as_ref()?.0));
        let round_time = self.queue.front().map(|_| self.next_round_time);
        let is_idle = self.queue.is_empty() && self.rounds.is_empty() && self.relayed.is_empty();
        let poll_interval = if is_idle { Duration::from_secs(3600) } else { POLL_INTERVAL };
        fallback_times.chain(round_time).fold(Instant::now() + poll_interval, Instant::min)
    }

    fn handle_input(&mut self, node: &Node, membership: &Membership, input: Input) {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let (peer, message, _permit) = match input {
            Input::Read(proof, reply) => {
                return self.queue.push_back((*proof, Request { requester: Requester::Api(reply), deadline }));
            }
            Input::Message(peer, message, permit) => (peer, message, permit),
        };
        match *message {
            CertificationMessage::Query(proofs) => {
                let Some(tree) = build_tree(&proofs) else {
                    return node.peer_log.record_invalid_input(&peer, "a read's proof is invalid");
                };
                if let Some(signature) = self.sign_claims(node, membership, &tree) {
                    send_message(node, &peer, CertificationMessage::Answer { claims_root: tree.get_root(), signature });
                }
            }
            CertificationMessage::Answer { claims_root, signature } => {
                self.receive_answer(node, membership, peer, claims_root, signature)
            }
            CertificationMessage::Relay { id, proof } => {
                // An invalid proof would fail the other reads of its round.
                let is_valid = encode(&proof).len() <= MAX_READ_PROOF_BYTES && proof.derive_claim([0; 16]).is_some();
                if is_valid && node.network.get_role(&peer) == Role::Observer {
                    self.queue.push_back((
                        *proof,
                        Request { requester: Requester::Observer { peer, id, _permit }, deadline },
                    ));
                }
            }
            // The client verifies it.
            CertificationMessage::Certificate { id, certificate } => {
                self.relayed
                    .remove(&(peer, id))
                    .into_iter()
                    .for_each(|request| request.send_result(node, Ok(certificate.clone())));
            }
        }
    }

    /// `None` unless this node is a validator that can use its key.
    fn sign_claims(&mut self, node: &Node, membership: &Membership, tree: &ClaimTree) -> Option<ReadSignature> {
        let validator_key = Arc::clone(&node.key.borrow());
        let (public_key, chain_id) = (validator_key.get_public_key(), &node.chain_id);
        let validator = membership.find_by_key(&public_key)?;
        let is_delegated =
            |delegation: &Option<(PublicKey, _)>| delegation.as_ref().is_some_and(|(key, _)| *key == public_key);
        if !is_delegated(&self.delegation) && Instant::now() >= self.next_delegation_time {
            let result = Delegation { key: self.key.get_public_key() }.try_sign(chain_id, &*validator_key);
            let result = result.inspect_err(|error| tracing::warn!(%error, "cannot delegate the signing of reads"));
            self.delegation = result.ok().map(|delegation| (public_key, delegation));
            self.next_delegation_time = Instant::now() + DELEGATION_RETRY_DELAY;
        }
        let (_, delegation) = self.delegation.clone().filter(|_| is_delegated(&self.delegation))?;
        Some(ReadSignature { validator, delegation, signature: tree.sign_root(chain_id, &self.key) })
    }

    fn receive_answer(
        &mut self,
        node: &Node,
        membership: &Membership,
        peer: PublicKey,
        root: Hash,
        signed: ReadSignature,
    ) {
        let Some(round) = self.rounds.get_mut(&root) else { return };
        if !round.awaited.remove(&peer) || membership.find_by_key(&peer) != Some(signed.validator) {
            return;
        }
        let is_new = self.peer_delegations.get(&peer) != Some(&signed.delegation);
        let payloads = [signed.build_payload(&root), signed.delegation.build_payload(peer)];
        let verifier = ChainVerifier(node.chain_id);
        let is_valid = |item: &qledger_types::SignedPayload| {
            verifier.verify(&item.key, item.domain, &item.payload, &item.signature)
        };
        if !payloads[..1 + usize::from(is_new)].iter().all(is_valid) {
            return node.peer_log.record_invalid_input(&peer, "a read's signature is invalid");
        }
        self.peer_delegations.insert(peer, signed.delegation.clone());
        round.signatures.insert(signed.validator, signed);
    }

    fn advance_rounds(&mut self, node: &Node, membership: &Membership) {
        let now = Instant::now();
        while let Some((_, request)) = self.queue.pop_front_if(|(_, request)| request.deadline <= now) {
            request.send_result(node, Err(format!("the read waited for {REQUEST_TIMEOUT:?} behind other reads")));
        }
        if !self.queue.is_empty() && now >= self.next_round_time {
            self.start_round(node, membership);
        }
        let is_certified = |round: &Round| includes_honest_validator(membership, round.signatures.keys().copied());
        for (_, round) in self.rounds.extract_if(|_, round| is_certified(round) || round.requests[0].deadline <= now) {
            if !is_certified(&round) {
                round.requests.into_iter().for_each(|request| request.send_result(node, Err(describe_timeout())));
                continue;
            }
            self.last_signers = round.signatures.keys().copied().collect();
            let signatures = Vec::from_iter(round.signatures.into_values());
            let certificates = round.tree.build_certificates(membership.epoch, &signatures);
            round
                .requests
                .into_iter()
                .zip(certificates)
                .for_each(|(request, result)| request.send_result(node, Ok(result)));
        }
        for round in self.rounds.values_mut() {
            if let Some((_, peers)) = round.fallback.take_if(|(time, _)| *time <= now) {
                self.next_round_time = self.next_round_time.max(now) + round.send_query(node, &peers);
            }
        }
        for (_, request) in self.relayed.extract_if(|_, request| request.deadline <= now) {
            request.send_result(node, Err(describe_timeout()));
        }
    }

    fn start_round(&mut self, node: &Node, membership: &Membership) {
        let connected: HashSet<_> = node.network.get_peers().into_iter().map(|peer| peer.key).collect();
        let peers = membership.list_active().map(|(id, validator)| (id, validator.key));
        let mut peers = Vec::from_iter(peers.filter(|(_, key)| connected.contains(key)));
        let own_id = membership.find_by_key(&node.get_public_key());
        if !includes_honest_validator(membership, peers.iter().map(|(id, _)| *id).chain(own_id)) {
            return self.relay_queue(node, if own_id.is_none() { &peers } else { &[] });
        }
        let (mut proofs, mut requests, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while let Some((proof, request)) = self.queue.pop_front_if(|(proof, _)| {
            byte_count += borsh::object_length(proof).unwrap_or(0);
            proofs.is_empty() || (byte_count <= MAX_READ_PROOF_BYTES && proofs.len() < MAX_QUERY_PROOFS)
        }) {
            proofs.push((rand::random(), proof));
            requests.push(request);
        }
        let Some(tree) = build_tree(&proofs) else {
            return requests
                .into_iter()
                .for_each(|request| request.send_result(node, Err("the proof is invalid".into())));
        };
        let signatures =
            BTreeMap::from_iter(self.sign_claims(node, membership, &tree).map(|signed| (signed.validator, signed)));
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|(id, _)| !self.last_signers.contains(id));
        let is_enough = |count: usize| {
            includes_honest_validator(
                membership,
                peers[..count].iter().map(|(id, _)| *id).chain(signatures.keys().copied()),
            )
        };
        let needed_count = Vec::from_iter(0..peers.len()).partition_point(|count| !is_enough(*count));
        let asked_count = peers.len().min(needed_count + needed_count.div_ceil(VALIDATORS_PER_SPARE));
        let mut asked = Vec::from_iter(peers.into_iter().map(|(_, key)| key));
        let fallback = Some((Instant::now() + FALLBACK_DELAY, asked.split_off(asked_count)));
        let query = encode(&Message::Certification(CertificationMessage::Query(proofs).into())).into();
        let mut round = Round { tree, requests, query, signatures, awaited: HashSet::new(), fallback };
        self.next_round_time = Instant::now() + round.send_query(node, &asked);
        self.rounds.insert(round.tree.get_root(), round);
    }

    /// Passes each read to one of `relays`. It is random, so that a client's retry avoids a faulty one.
    fn relay_queue(&mut self, node: &Node, relays: &[(ValidatorId, PublicKey)]) {
        for (proof, request) in self.queue.drain(..) {
            let Some(&(_, peer)) = relays.choose(&mut rand::rng()) else {
                request.send_result(node, Err("the node reaches validators with at most a third of the stake".into()));
                continue;
            };
            let id = rand::random();
            send_message(node, &peer, CertificationMessage::Relay { id, proof: proof.into() });
            self.relayed.insert((peer, id), request);
        }
    }
}
