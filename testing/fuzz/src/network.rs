//! Four production replicas with instant disks and executors. The fuzzer also sends as one of the validators.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, LazyLock, Mutex};

use qledger_replica::{Boot, Effect, Event, Now, Replica, Report, Settings};
use qledger_signer::Signer;
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::*;

use crate::mutation::{Mutation, mutate_value};

pub const VALIDATOR_COUNT: usize = DEFAULT_STAKES.len();
pub const BYZANTINE_ID: ValidatorId = 1;
const BYZANTINE_INDEX: usize = BYZANTINE_ID as usize;
/// More events than this without the clock advancing are a message loop.
const MAX_EVENT_COUNT: usize = 20_000;
const MAX_CACHED_SIGNATURES: usize = 100_000;

static GENESIS: LazyLock<Genesis> = LazyLock::new(|| build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1));
pub static CHAIN_ID: LazyLock<Hash> = LazyLock::new(|| GENESIS.compute_chain_id());
pub static KEYS: LazyLock<Vec<SecretKey>> =
    LazyLock::new(|| (0..VALIDATOR_COUNT as u16).map(derive_validator_key).collect());

/// Real verification, cached across inputs, which mostly repeat the same honest signatures.
pub struct CachingVerifier;

impl SignatureVerifier for CachingVerifier {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool {
        static CACHE: Mutex<BTreeMap<Vec<u8>, bool>> = Mutex::new(BTreeMap::new());
        let mut cache = CACHE.lock().unwrap();
        if cache.len() >= MAX_CACHED_SIGNATURES {
            cache.clear();
        }
        let cache_key = [&signature.0[..], &key.0, &[domain as u8], payload].concat();
        *cache.entry(cache_key).or_insert_with(|| ChainVerifier(*CHAIN_ID).verify(key, domain, payload, signature))
    }
}

pub struct Network {
    replicas: Vec<Replica>,
    signers: Vec<Signer>,
    now_ms: u64,
    events: VecDeque<(usize, Event)>,
    batches: BTreeMap<Hash, Arc<Batch>>,
    blocks: BTreeMap<Height, Arc<FinalizedBlock>>,
    /// The highest tip that any replica has committed.
    pub tip: Arc<ChainTip>,
    /// Every message that a replica has sent, oldest first.
    pub history: Vec<Message>,
    /// Bit `4 * sender + recipient` drops the messages of that link.
    pub dropped_links: u16,
    /// Applied to the blocks that the Byzantine validator serves.
    pub response_mutations: Vec<Mutation>,
}

impl Network {
    /// The replicas have greeted each other, but no message has been delivered.
    pub fn start() -> Self {
        let mut network = Self {
            replicas: Vec::new(),
            signers: Vec::new(),
            now_ms: 0,
            events: VecDeque::new(),
            batches: BTreeMap::new(),
            blocks: BTreeMap::new(),
            tip: Arc::new(GENESIS.build_tip()),
            history: Vec::new(),
            dropped_links: 0,
            response_mutations: Vec::new(),
        };
        for index in 0..VALIDATOR_COUNT {
            let peers = (0..VALIDATOR_COUNT).filter(|peer| *peer != index);
            network.events.extend(peers.map(|peer| (index, Event::PeerConnected(KEYS[peer].get_public_key()))));
        }
        for index in 0..VALIDATOR_COUNT {
            let boot = Boot {
                chain_id: *CHAIN_ID,
                key: Arc::new(KEYS[index].clone()),
                settings: Settings::default(),
                verifier: Arc::new(CachingVerifier),
                tip: GENESIS.build_tip(),
                tip_header: None,
                disputed: None,
                batches: Vec::new(),
                operations: Vec::new(),
                proposals: Vec::new(),
                fork: None,
                restart: None,
                nonce: 0,
                secret: Hash::ZERO,
            };
            let record = SignerRecord { is_complete: true, ..SignerRecord::default() };
            let key = Arc::new(KEYS[index].clone());
            network.signers.push(Signer::new(&GENESIS, key, Arc::new(CachingVerifier), record, Hash::ZERO));
            let (replica, effects) = Replica::new(boot, network.get_now());
            network.replicas.push(replica);
            effects.into_iter().for_each(|effect| network.run_effect(index, effect));
        }
        network.deliver_events(VALIDATOR_COUNT * (VALIDATOR_COUNT - 1));
        network
    }

    fn get_now(&self) -> Now {
        Now { monotonic_ms: self.now_ms, unix_ms: self.now_ms }
    }

    pub fn step_replica(&mut self, index: usize, event: Event) {
        let now = self.get_now();
        let effects = self.replicas[index].step(now, event);
        let deadline_ms = self.replicas[index].get_deadline_ms();
        assert!(deadline_ms > self.now_ms, "replica {index} busy-waits with deadline_ms {deadline_ms}");
        effects.into_iter().for_each(|effect| self.run_effect(index, effect));
    }

    pub fn deliver_events(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let Some((index, event)) = self.events.pop_front() else { return };
            self.step_replica(index, event);
        }
    }

    /// Delivers every queued event, then advances the clock and queues a tick for each replica.
    pub fn advance_time(&mut self, duration_ms: u64) {
        self.deliver_events(MAX_EVENT_COUNT);
        assert!(self.events.is_empty(), "events remain after {MAX_EVENT_COUNT} deliveries in one millisecond");
        self.now_ms += duration_ms;
        self.events.extend((0..VALIDATOR_COUNT).map(|index| (index, Event::Tick)));
    }

    /// Delivers `message` from the Byzantine validator to each replica whose bit is set in `recipients`.
    pub fn inject_message(&mut self, message: &Message, recipients: u8) {
        // The node's verification pool drops these before the replica sees them.
        let is_refused = match message {
            Message::Batch(batch) | Message::RelayedBatch(qledger_types::RelayedBatch { batch, .. }) => {
                !batch.get_header().is_signed_by(&batch.get_header().signer, &CachingVerifier)
            }
            Message::Forward(transactions) => transactions.len() > MAX_BATCH_TRANSACTIONS,
            _ => false,
        };
        let peer = KEYS[BYZANTINE_INDEX].get_public_key();
        for index in (0..VALIDATOR_COUNT).filter(|index| recipients >> index & 1 == 1 && *index != BYZANTINE_INDEX) {
            if !is_refused {
                self.step_replica(index, Event::from_trusted_message(peer, message.clone()));
            }
        }
    }

    /// Lets the injected messages take effect, and reads every status.
    pub fn finish_run(mut self) -> Height {
        self.dropped_links = 0;
        (0..4).for_each(|_| self.advance_time(600));
        self.replicas.iter().map(|replica| replica.get_status(self.get_now()).finalized_height).min().unwrap()
    }

    fn send_message(&mut self, sender: usize, recipient_key: Option<PublicKey>, message: Message) {
        let peer = KEYS[sender].get_public_key();
        for index in (0..VALIDATOR_COUNT).filter(|index| *index != sender) {
            let is_addressed = recipient_key.is_none_or(|key| key == KEYS[index].get_public_key());
            if is_addressed && self.dropped_links >> (VALIDATOR_COUNT * sender + index) & 1 == 0 {
                self.events.push_back((index, Event::from_trusted_message(peer, message.clone())));
            }
        }
        self.history.push(message);
    }

    fn run_effect(&mut self, index: usize, effect: Effect) {
        let reply = match effect {
            Effect::Send { peer, message } => return self.send_message(index, Some(peer), message),
            Effect::Broadcast(message) => return self.send_message(index, None, message),
            Effect::StoreBatch { batch, .. } => return drop(self.batches.insert(batch.compute_hash(), batch)),
            Effect::SendBatches { peer, batches } => {
                for hash in batches {
                    self.send_message(index, Some(peer), Message::Batch(Arc::clone(&self.batches[&hash])));
                }
                return;
            }
            Effect::Sign(request) => {
                let Ok(response) = self.signers[index].handle_request(*request, |_| Ok::<_, Infallible>(()));
                Event::Signer(Box::new(response))
            }
            Effect::SealBatch(request) => request.seal_batch(&CHAIN_ID, &KEYS[index]),
            Effect::SyncBatches { ordinal } => Event::BatchesSynced { ordinal },
            Effect::StartExecutor { executor, .. } => Event::ExecutorReady(executor),
            Effect::Execute { executor, request, with_outputs } => {
                let outputs = Arc::new(Outputs::new(Records::default(), Records::default()));
                let (block_hash, result) = (request.block_hash, outputs.build_result(request.block_hash));
                Event::Executed { executor, block_hash, result, outputs: with_outputs.then_some(outputs) }
            }
            Effect::Commit { finalized, tip } => self.commit_block(finalized, tip),
            Effect::FetchBlock { peer, height } => {
                let is_byzantine = peer == KEYS[BYZANTINE_INDEX].get_public_key();
                let mutations = if is_byzantine { &self.response_mutations[..] } else { &[] };
                let finalized = self.blocks.get(&height).and_then(|block| mutate_value(&**block, mutations));
                Event::BlockFetched { peer, height, finalized: finalized.map(Box::new) }
            }
            Effect::LoadProposal(received) => {
                let Some(stored) = self.blocks.get(&received.height).and_then(|block| block.proposal.clone()) else {
                    return;
                };
                Event::ProposalLoaded { stored: Some(stored), received }
            }
            Effect::Report(Report::EvidenceFound(evidence)) => {
                return assert_eq!(evidence.get_offender(), BYZANTINE_ID, "{evidence:?} accuses an honest validator");
            }
            _ => return,
        };
        let check = reply.build_passed_check();
        self.events.extend([reply].into_iter().chain(check).map(|event| (index, event)));
    }

    fn commit_block(&mut self, finalized: Arc<FinalizedBlock>, tip: Arc<ChainTip>) -> Event {
        let (height, value) = (tip.height, finalized.certificate.value);
        assert_eq!(value.result.state_root, value.block_hash, "height {height} has a wrong result");
        assert_eq!(self.blocks.entry(height).or_insert(finalized).certificate.value, value, "height {height} forked");
        if height > self.tip.height {
            self.tip = tip;
        }
        Event::Committed { height }
    }
}
