//! Everything that clients sent and received. Contradictions between two answers are found as they are recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use qledger_client::{BatchOutcomes, RawClient};
use qledger_replica::NodeState;
use qledger_schema::{AccountView, Outcome, Refusal, Status};
use qledger_types::{Hash, Height, Reference, Transaction};
use serde::Serialize;

const MAX_VIOLATIONS_PER_PROMISE: usize = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Agreement,
    Validity,
    Finality,
    Receipts,
    ExactlyOnce,
    Reads,
    NoFalseAccusation,
}

impl Promise {
    pub const ALL: [Self; 7] = [
        Self::Agreement,
        Self::Validity,
        Self::Finality,
        Self::Receipts,
        Self::ExactlyOnce,
        Self::Reads,
        Self::NoFalseAccusation,
    ];

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Agreement => "one block and one root per height, over all nodes",
            Self::Validity => "every finalized result equals a replay with an unpatched executor",
            Self::Finality => "every block is still stored, extends its parent and has a verified certificate",
            Self::Receipts => "every receipt is unchanged and in a finalized block",
            Self::ExactlyOnce => "every transaction has exactly one result",
            Self::Reads => "reads show finalized state, and heights never decrease",
            Self::NoFalseAccusation => "no honest validator is accused",
        }
    }
}

#[derive(Debug, Clone, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub struct NodeRecord {
    pub client: RawClient,
    /// A Byzantine node gets no requests, and its answers are not checked.
    pub is_byzantine: bool,
    /// The latest answer, or `None` after a failed request.
    pub status: Option<Status>,
    /// Only such a node may answer `unknown` or `history_unavailable`.
    pub may_lack_history: bool,
    highest_height: Height,
}

impl NodeRecord {
    pub fn new(client: RawClient) -> Self {
        Self { client, is_byzantine: false, status: None, may_lack_history: false, highest_height: 0 }
    }

    /// The status of an honest node that answers clients.
    pub fn get_serving_status(&self) -> Option<&Status> {
        self.status.as_ref().filter(|status| !self.is_byzantine && status.state != NodeState::Syncing)
    }
}

/// The first answer that named a height as finalized.
#[derive(Debug, Clone, Copy)]
pub struct BlockClaim {
    pub node_index: usize,
    pub block_hash: Hash,
    pub state_root: Hash,
    pub observed_at: Instant,
}

/// Transactions that are always sent together, as one request.
pub struct Submission {
    pub transactions: Arc<[Transaction]>,
    pub created_at: Instant,
    /// The first terminal outcome of each transaction, or else [`Outcome::Pending`].
    pub outcomes: Vec<Outcome>,
    /// When a node first answered without refusing any of the transactions.
    pub acknowledged_at: Option<Instant>,
    pub resolved_at: Option<Instant>,
}

/// Makes each transaction unique, and lets the checker find it without an index.
pub fn encode_reference(submission_index: usize, offset: usize) -> Reference {
    Reference(((submission_index as u128) << 64 | offset as u128).to_be_bytes())
}

pub fn decode_reference(reference: &Reference) -> (usize, usize) {
    let bits = u128::from_be_bytes(reference.0);
    ((bits >> 64) as usize, bits as u64 as usize)
}

#[derive(Default)]
pub struct History {
    pub nodes: Vec<NodeRecord>,
    pub blocks: BTreeMap<Height, BlockClaim>,
    pub submissions: Vec<Submission>,
    /// With the index of the node that answered.
    pub account_reads: Vec<(usize, AccountView)>,
    pub violations: Vec<Violation>,
    /// The nodes that were Byzantine at any time, which evidence may name.
    pub former_byzantine_nodes: BTreeSet<usize>,
    /// The nodes that answered `unknown` for a transaction.
    pub nodes_with_unknown_outcome: BTreeSet<usize>,
    /// Those that bypassed admission, and have no receipt yet in the checker's replay.
    pub injected_transactions: Vec<Transaction>,
    /// A validator puts bodies of [`super::build_rejected_body`] into its lane.
    pub has_byzantine_transactions: bool,
    pub sent_count: u64,
    pub unresolved_count: u64,
    /// Counts each refusal of a transaction, also if it was admitted later.
    pub refused_count: u64,
}

impl History {
    pub fn add_violation(&mut self, promise: Promise, detail: String) {
        if self.violations.iter().filter(|known| known.promise == promise).count() < MAX_VIOLATIONS_PER_PROMISE {
            self.violations.push(Violation { promise, detail });
        }
    }

    /// The highest height that any honest node has shown as finalized.
    pub fn get_height(&self) -> Height {
        self.blocks.last_key_value().map_or(0, |(height, _)| *height)
    }

    /// When `height` or a later one was first seen.
    pub fn find_observation_time(&self, height: Height) -> Option<Instant> {
        self.blocks.range(height..).map(|(_, claim)| claim.observed_at).min()
    }

    pub fn list_serving_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|index| self.nodes[*index].get_serving_status().is_some()).collect()
    }

    /// Picks the serving node at `cursor`, modulo their count.
    pub fn select_serving_node(&self, cursor: usize) -> Option<(usize, RawClient)> {
        let serving = self.list_serving_nodes();
        let node_index = serving[cursor.checked_rem(serving.len())?];
        Some((node_index, self.nodes[node_index].client.clone()))
    }

    /// The largest backlog that a serving node reports.
    pub fn get_backlog_count(&self) -> u64 {
        self.nodes.iter().filter_map(|node| Some(node.get_serving_status()?.backlog_count)).max().unwrap_or(0)
    }

    /// The highest floor that a serving node reports. `None` before the first block of rule version 4.
    pub fn get_floor_ms(&self) -> Option<u64> {
        self.nodes.iter().filter_map(|node| node.get_serving_status()?.floor_ms).max()
    }

    /// Requests to one node must not overlap, or their order would be unknown.
    pub fn record_status(&mut self, node_index: usize, status: Option<Status>) {
        let node = &mut self.nodes[node_index];
        node.status = status;
        let Some(&Status { height, block_hash, state_root, .. }) = node.get_serving_status() else { return };
        let previous_height = node.highest_height;
        node.highest_height = height.max(previous_height);
        if height < previous_height {
            let detail = format!("node {node_index} answered at height {height} after height {previous_height}");
            self.add_violation(Promise::Reads, detail);
        }
        self.record_block(node_index, height, block_hash, state_root);
    }

    pub fn record_block(&mut self, node_index: usize, height: Height, block_hash: Hash, state_root: Hash) {
        let claim = BlockClaim { node_index, block_hash, state_root, observed_at: Instant::now() };
        let first = *self.blocks.entry(height).or_insert(claim);
        if (first.block_hash, first.state_root) != (block_hash, state_root) {
            let detail = format!(
                "height {height}: node {} has block {:?} with root {:?}, node {node_index} block {block_hash:?} with \
                 root {state_root:?}",
                first.node_index, first.block_hash, first.state_root
            );
            self.add_violation(Promise::Agreement, detail);
        }
    }

    /// Forgets every answer above `height`, after the loss of all copies of those blocks. No node may run. Returns the
    /// submission's index for each transaction that is pending again.
    pub(super) fn discard_above(&mut self, height: Height) -> Vec<usize> {
        self.blocks.split_off(&(height + 1));
        self.account_reads.retain(|(_, view)| view.height <= height);
        self.nodes.iter_mut().for_each(|node| node.highest_height = node.highest_height.min(height));
        let mut submission_indexes = Vec::new();
        for (submission_index, submission) in self.submissions.iter_mut().enumerate() {
            for outcome in &mut submission.outcomes {
                if matches!(*outcome, Outcome::Executed { height: own_height, .. } if own_height > height) {
                    (*outcome, submission.resolved_at) = (Outcome::Pending, None);
                    submission_indexes.push(submission_index);
                }
            }
        }
        self.unresolved_count += submission_indexes.len() as u64;
        submission_indexes
    }

    pub fn add_submission(&mut self, transactions: Vec<Transaction>) {
        self.sent_count += transactions.len() as u64;
        self.unresolved_count += transactions.len() as u64;
        self.submissions.push(Submission {
            outcomes: vec![Outcome::Pending; transactions.len()],
            transactions: transactions.into(),
            created_at: Instant::now(),
            acknowledged_at: None,
            resolved_at: None,
        });
    }

    /// Returns whether the node admitted or resolved every transaction.
    pub fn record_outcomes(&mut self, submission_index: usize, node_index: usize, answer: &BatchOutcomes) -> bool {
        let mut is_acknowledged = true;
        for (offset, &outcome) in answer.outcomes.iter().enumerate() {
            let first = self.submissions[submission_index].outcomes[offset];
            let describe = || {
                format!(
                    "node {node_index} answered {outcome:?} for {submission_index}/{offset} at height {}",
                    answer.height
                )
            };
            if matches!(outcome, Outcome::Executed { height, .. } if height > answer.height) {
                self.add_violation(Promise::Reads, describe());
            }
            let is_executed_at_node = matches!(first, Outcome::Executed { height, .. } if height <= answer.height);
            match outcome {
                // Only a node that lags may not know a result yet.
                Outcome::Pending | Outcome::Refused(_) if is_executed_at_node => {
                    self.add_violation(Promise::Receipts, format!("{}, after {first:?}", describe()));
                }
                Outcome::Pending => {}
                Outcome::Unknown => {
                    self.nodes_with_unknown_outcome.insert(node_index);
                    is_acknowledged = false;
                }
                Outcome::Refused(Refusal::BacklogFull | Refusal::TooEarly) => {
                    self.refused_count += 1;
                    is_acknowledged = false;
                }
                Outcome::Refused(_) => self.add_violation(Promise::ExactlyOnce, describe() + ", which is valid"),
                _ if first == Outcome::Pending => {
                    self.submissions[submission_index].outcomes[offset] = outcome;
                    self.unresolved_count -= 1;
                }
                _ if first != outcome => {
                    self.add_violation(Promise::Receipts, format!("{}, after {first:?}", describe()));
                }
                _ => {}
            }
        }
        let submission = &mut self.submissions[submission_index];
        if is_acknowledged {
            submission.acknowledged_at.get_or_insert_with(Instant::now);
        }
        if !submission.outcomes.contains(&Outcome::Pending) {
            submission.resolved_at.get_or_insert_with(Instant::now);
        }
        is_acknowledged
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::{Action, PublicKey, Signature, TransactionBody};

    use super::*;

    fn list_broken(history: &History) -> Vec<Promise> {
        history.violations.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn second_root_for_a_height_breaks_agreement() {
        let mut history = History::default();
        (0..2).for_each(|node_index| history.record_block(node_index, 5, Hash::ZERO, Hash::ZERO));
        assert_eq!(list_broken(&history), []);
        history.record_block(2, 5, Hash::ZERO, Hash([1; 32]));
        assert_eq!(list_broken(&history), [Promise::Agreement]);
    }

    /// A history of one transaction, and these answers for it, each with the node's height.
    fn record_answers(answers: &[(Height, Outcome)]) -> History {
        let action = Action::Transfer { to: 1, amount: 1 };
        let body = TransactionBody::new(0, PublicKey::ZERO, action, encode_reference(0, 0), 9);
        let mut history = History::default();
        history.add_submission(vec![Transaction { body, signature: Signature::ZERO }]);
        for &(height, outcome) in answers {
            history.record_outcomes(0, 0, &BatchOutcomes { height, outcomes: vec![outcome] });
        }
        history
    }

    const EXECUTED: Outcome = Outcome::Executed { height: 4, index: 0, status: 0 };

    #[test]
    fn reference_names_its_transaction() {
        assert_eq!(decode_reference(&encode_reference(7, 3)), (7, 3));
    }

    #[test]
    fn lagging_node_may_answer_pending() {
        let history = record_answers(&[(3, Outcome::Pending), (4, EXECUTED), (3, Outcome::Pending), (5, EXECUTED)]);
        assert_eq!((list_broken(&history), history.unresolved_count), (vec![], 0));
    }

    #[test]
    fn changed_outcome_breaks_receipts() {
        for outcome in [Outcome::Expired, Outcome::Pending, Outcome::Refused(Refusal::BacklogFull)] {
            let history = record_answers(&[(4, EXECUTED), (4, outcome)]);
            assert_eq!(list_broken(&history), [Promise::Receipts], "{outcome:?}");
        }
    }

    #[test]
    fn receipt_above_the_answers_height_breaks_reads() {
        assert_eq!(list_broken(&record_answers(&[(3, EXECUTED)])), [Promise::Reads]);
    }
}
