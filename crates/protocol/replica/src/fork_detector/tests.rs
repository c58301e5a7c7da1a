use qledger_types::testing::{DEFAULT_STAKES, build_certificate, derive_validator_key};
use qledger_types::{Hash, ValidatorId, Value};

use super::*;
use crate::budgets::Budgets;
use crate::test_context::{CHAIN_ID, build_context, collect_effects};

const FORK_HEIGHT: Height = 37;

/// Validator `id` on a chain that has its own values from `fork_height` on.
struct Node {
    context: Context,
    detector: ForkDetector,
    fork_height: Height,
    /// Above `fork_height`, no other node can verify this chain's certificates.
    has_own_membership: bool,
    stored_fork: Option<Arc<Fork>>,
    budgets: Budgets,
}

impl Node {
    fn new(id: ValidatorId, height: Height, fork_height: Height) -> Self {
        let context = build_context(&DEFAULT_STAKES, id);
        let detector = ForkDetector::new(&context, None);
        let (budgets, _) = Budgets::new(context.verifier.clone());
        let mut node = Self { context, detector, fork_height, has_own_membership: false, stored_fork: None, budgets };
        let block_hash = node.build_value(height).block_hash;
        let tip = Arc::make_mut(&mut node.context.tip);
        (tip.height, tip.block_hash) = (height, block_hash);
        node
    }

    fn build_value(&self, height: Height) -> Value {
        let mut block_hash = if height < self.fork_height { Hash::ZERO } else { Hash(self.context.public_key.0) };
        block_hash.0[..8].copy_from_slice(&height.to_le_bytes());
        Value { block_hash, result: self.context.tip.result }
    }

    fn load_certificate(&self, height: Height) -> StoredCertificate {
        let membership = Arc::clone(build_context(&DEFAULT_STAKES, 0).get_membership());
        let chain_id = if self.has_own_membership && height > self.fork_height { Hash::ZERO } else { CHAIN_ID };
        StoredCertificate {
            certificate: build_certificate(&chain_id, &membership, height, self.build_value(height)),
            membership,
        }
    }
}

/// `first` sends its chain to `second`. Returns the number of messages between them until both are idle.
fn connect_nodes(first: &mut Node, second: &mut Node) -> usize {
    let send = |outbox: &mut _| first.detector.send_chain(&first.context, outbox, second.context.public_key);
    let effects = collect_effects(&first.context, send);
    run_effects(first, second, effects)
}

fn run_effects(node: &mut Node, other: &mut Node, effects: Vec<Effect>) -> usize {
    let mut message_count = 0;
    for effect in effects {
        match effect {
            Effect::Send { peer, message: Message::Chain(message) } if peer == other.context.public_key => {
                let sender = node.context.public_key;
                let effects = collect_effects(&other.context, |outbox| {
                    other.detector.receive_message(&other.context, outbox, sender, message)
                });
                message_count += 1 + run_effects(other, node, effects);
            }
            Effect::LoadCertificate { height, search } => {
                let peer = search.peer;
                let stored = node.budgets.begin_checks(peer, 0).then(|| node.load_certificate(height));
                let is_suspect = node.budgets.is_near_invalid_limit(peer, 0);
                let effects = collect_effects(&node.context, |outbox| {
                    if node.detector.continue_search(&node.context, outbox, search, stored, is_suspect).is_err() {
                        node.budgets.record_invalid(peer, 0);
                    }
                });
                message_count += run_effects(node, other, effects);
            }
            Effect::StoreFork(fork) => node.stored_fork = Some(fork),
            _ => {}
        }
    }
    message_count
}

#[test]
fn nodes_on_one_chain_exchange_one_message() {
    for height in [50, 100, 200] {
        assert_eq!(connect_nodes(&mut Node::new(0, height, Height::MAX), &mut Node::new(1, 100, Height::MAX)), 1);
    }
}

#[test]
fn both_sides_of_a_fork_store_both_certificates() {
    let (mut first, mut second) = (Node::new(0, 50, FORK_HEIGHT), Node::new(1, 100, FORK_HEIGHT));
    connect_nodes(&mut first, &mut second);
    let [own, other] = [&first, &second].map(|node| node.load_certificate(50).certificate);
    assert_eq!(first.stored_fork.as_deref(), Some(&Fork { own: own.clone(), other: other.clone() }));
    assert_eq!(second.stored_fork.as_deref(), Some(&Fork { own: other, other: own }));
}

#[test]
fn bisection_finds_the_first_conflict_after_the_memberships_diverged() {
    for fork_height in [1, 2, FORK_HEIGHT, 999_999, 1_000_000] {
        let [mut first, mut second] =
            [0, 1].map(|id| Node { has_own_membership: true, ..Node::new(id, 1_000_000, fork_height) });
        assert!(connect_nodes(&mut first, &mut second) <= 28);
        assert_eq!([first, second].map(|node| node.detector.get_fork_height()), [Some(fork_height); 2]);
    }
}

#[test]
fn former_keys_cannot_stop_a_node() {
    let (mut former, mut current) = (Node::new(0, 50, FORK_HEIGHT), Node::new(1, 50, FORK_HEIGHT));
    let membership = Arc::make_mut(&mut Arc::make_mut(&mut current.context.tip).registry.membership);
    for id in [0, 2] {
        membership.validators[usize::from(id)].entry.key = derive_validator_key(100 + id).get_public_key();
    }
    connect_nodes(&mut former, &mut current);
    assert_eq!((former.detector.get_fork_height(), current.detector.get_fork_height()), (Some(50), None));
}

#[test]
fn test_bug_985_node_of_former_keys_finds_the_fork_whichever_side_ends_the_bisection() {
    for (fork_height, have_both_rotated) in (1..50).flat_map(|height| [(height, false), (height, true)]) {
        let mut nodes = [1, 3].map(|id| Node { has_own_membership: true, ..Node::new(id, 50, fork_height) });
        for node in &mut nodes[usize::from(!have_both_rotated)..] {
            let membership = Arc::make_mut(&mut Arc::make_mut(&mut node.context.tip).registry.membership);
            for id in [0, 2] {
                membership.validators[usize::from(id)].entry.key = derive_validator_key(100 + id).get_public_key();
            }
        }
        let [former, current] = &mut nodes;
        // The head, seven steps, the reply, and two certificates of the fork with a reply each.
        assert!(connect_nodes(former, current) <= 13);
        let expected = [(!have_both_rotated).then_some(fork_height), None];
        assert_eq!(nodes.map(|node| node.detector.get_fork_height()), expected);
    }
}

#[test]
fn only_a_valid_precommit_certificate_proves_a_fork() {
    let node = Node::new(0, 50, FORK_HEIGHT);
    let StoredCertificate { certificate, membership } = node.load_certificate(50);
    assert!(proves_fork(&node.context, &membership, &certificate).unwrap());
    let mut prevotes = Certificate { phase: Phase::Prevote, ..certificate.clone() };
    prevotes.endorsements = Vec::from_iter(prevotes.list_votes().map(|vote| {
        let key = derive_validator_key(vote.validator);
        (&qledger_types::Signable::sign(vote.content, &CHAIN_ID, &key)).into()
    }));
    let minority = Certificate { endorsements: certificate.endorsements[..2].into(), ..certificate };
    assert!(!proves_fork(&node.context, &membership, &prevotes).unwrap());
    assert!(proves_fork(&node.context, &membership, &minority).is_err());
}

#[test]
fn fork_stops_a_restarted_node_until_it_is_resolved() {
    let (mut first, mut second) = (Node::new(0, 50, FORK_HEIGHT), Node::new(1, 100, FORK_HEIGHT));
    connect_nodes(&mut first, &mut second);
    for (base_height, expected) in [(48, Some(50)), (49, None)] {
        let base = qledger_types::BlockId { height: base_height, ..(&*second.context.tip).into() };
        let manifest = qledger_types::testing::build_manifest(1, base, second.context.get_membership());
        let restart = qledger_types::testing::approve_manifest(&CHAIN_ID, manifest, 0..4);
        Arc::make_mut(&mut Arc::make_mut(&mut second.context.tip).registry.membership).restart = Some(restart.into());
        second.detector = ForkDetector::new(&second.context, second.stored_fork.clone());
        assert_eq!(second.detector.get_fork_height(), expected);
        connect_nodes(&mut first, &mut second);
        assert_eq!(second.detector.get_fork_height(), expected);
    }
}
