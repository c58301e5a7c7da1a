//! Verifies a volume from the store's catalogs against the node's own chain, one object at a time (AR12).

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::num::Wrapping;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use qledger_storage::{ArchivedBlock, Ledger, Posting, build_postings, decode_index_page, unpack_block};
use qledger_types::{Batch, Body, FinalizedBlock, Height, LaneTip, ValidatorId, Value};
use rangemap::RangeSet;

use crate::format::{ObjectReference, Volume, build_index_part_name, compute_hash};
use crate::index_tree::NodeReference;
use crate::store::{ArchiveError, Store, wait_for_future};

/// A posting holds only this many distinct heights.
const MAX_VOLUME_HEIGHTS: u64 = 1 << 24;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Certification {
    /// The certificate or the signature of a batch is invalid, or the ledger's accumulator has another block.
    Invalid,
    /// A discarded branch, or a history of former keys, can have such a certificate too.
    Ambiguous,
    /// The accumulator lacks that height, but current keys have certified the block since the latest restart.
    Conclusive,
    /// The ledger's accumulator has the block.
    Proved,
}

impl Certification {
    /// Whether the block is in the ledger's chain. A certificate shows that only if the store has no other branch.
    pub fn is_linked(self, has_other_branch: bool) -> bool {
        self == Self::Proved || (self == Self::Conclusive && !has_other_branch)
    }
}

pub type SignatureCheck = Box<dyn Fn(&Ledger, &ArchivedBlock) -> Result<Certification> + Send>;

/// [`unpack_block`] has compared the outputs with the certificate.
pub fn is_block_of_value(finalized: &FinalizedBlock, height: Height, value: Value) -> bool {
    let (header, certificate) = (&finalized.block.header, &finalized.certificate);
    (certificate.height, certificate.value) == (height, value)
        && (header.height, header.compute_hash()) == (height, value.block_hash)
        && header.body_hash == finalized.block.body.compute_hash()
}

#[derive(Clone, Copy)]
enum Task {
    SegmentList(ObjectReference),
    PackList(ObjectReference),
    Pack(ObjectReference),
    IndexList,
    IndexNode(NodeReference),
}

pub struct VolumeCheck {
    /// The blocks that were archived without their batches.
    pub incomplete_heights: RangeSet<Height>,
    volume: Volume,
    /// A stack. It yields the blocks in descending order, and then the index pages in ascending order.
    tasks: Vec<Task>,
    /// The hash and result of the next block.
    expected_value: Value,
    /// The parent of each lane's lowest verified batch.
    lane_tips: BTreeMap<ValidatorId, LaneTip>,
    /// The keyed hashes of the blocks' postings, minus those of the index. The store's writers do not know the key.
    posting_checksum: Wrapping<u64>,
    hasher: RandomState,
    last_posting: Posting,
    index_parts: Vec<ObjectReference>,
    loaded_part: Option<(u32, Bytes)>,
}

impl VolumeCheck {
    /// `last_value` is what the node's chain has finalized at the volume's last height.
    pub fn new(volume: Volume, last_value: Value) -> Self {
        let root = volume.index_root.map(Task::IndexNode);
        Self {
            incomplete_heights: RangeSet::new(),
            volume,
            tasks: root.into_iter().chain([Task::IndexList, Task::SegmentList(volume.segments)]).collect(),
            expected_value: last_value,
            lane_tips: BTreeMap::new(),
            posting_checksum: Wrapping(0),
            hasher: RandomState::new(),
            last_posting: 0,
            index_parts: Vec::new(),
            loaded_part: None,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Returns the number of bytes read. It can be repeated after an [`ArchiveError`]. Any other error
    /// proves that the volume is invalid.
    pub fn verify_next_object(&mut self, store: &Store, ledger: &Ledger, check: &SignatureCheck) -> Result<usize> {
        let Some(&task) = self.tasks.last() else { return Ok(0) };
        let bytes = match task {
            Task::SegmentList(list) | Task::PackList(list) => {
                store.verify_object(&list.build_list_name(), &list.hash)?
            }
            Task::Pack(pack) => store.verify_object(&pack.build_pack_name(), &pack.hash)?,
            Task::IndexList => {
                store.verify_object(&self.volume.index_parts.build_list_name(), &self.volume.index_parts.hash)?
            }
            Task::IndexNode(node) => self.read_index_node(store, node)?,
        };
        let blocks = if let Task::Pack(_) = task { decode_signed_blocks(&bytes, ledger, check)? } else { Vec::new() };
        self.tasks.pop();
        match task {
            Task::SegmentList(list) => {
                self.tasks.extend(decode_children(list, &bytes)?.into_iter().map(Task::PackList))
            }
            Task::PackList(list) => self.tasks.extend(decode_children(list, &bytes)?.into_iter().map(Task::Pack)),
            Task::Pack(pack) => {
                ensure!(blocks.len() == pack.get_heights().count(), "pack {pack:?} holds {} blocks", blocks.len());
                for (height, block) in pack.get_heights().rev().zip(blocks.iter().rev()) {
                    self.verify_block(height, block).with_context(|| format!("block {height} is invalid"))?;
                }
            }
            Task::IndexList => self.index_parts = borsh::from_slice(&bytes)?,
            Task::IndexNode(node) => self.verify_index_node(node, &bytes)?,
        }
        if self.is_finished() {
            self.loaded_part = None;
            ensure!(self.posting_checksum.0 == 0, "the index does not hold exactly the postings of the blocks");
        }
        Ok(bytes.len())
    }

    fn sum_hashes(&self, postings: &[Posting]) -> Wrapping<u64> {
        postings.iter().map(|posting| Wrapping(self.hasher.hash_one(posting))).sum()
    }

    fn verify_block(&mut self, height: Height, ArchivedBlock { finalized, batches }: &ArchivedBlock) -> Result<()> {
        let (header, body) = (&finalized.block.header, &finalized.block.body);
        ensure!(is_block_of_value(finalized, height, self.expected_value), "it is not in this node's chain");
        if batches.is_empty() && !body.cut.is_empty() {
            self.incomplete_heights.insert(height..height + 1);
            body.cut.iter().for_each(|cut| _ = self.lane_tips.remove(&cut.lane));
        } else {
            ensure!(self.verify_batches(body, batches), "its batches are not those of its cut");
        }
        self.posting_checksum += self.sum_hashes(&build_postings(height, finalized.outputs.get_receipts()));
        self.expected_value = Value { block_hash: header.parent_hash, result: header.parent_result };
        Ok(())
    }

    fn verify_batches(&mut self, body: &Body, batches: &[Arc<Batch>]) -> bool {
        let transaction_count: usize = batches.iter().map(|batch| batch.get_transactions().len()).sum();
        let lanes = Vec::from_iter(batches.chunk_by(|left, right| left.get_header().lane == right.get_header().lane));
        lanes.len() == body.cut.len()
            && body.transaction_count.is_none_or(|count| count as usize == transaction_count)
            && body.cut.iter().zip(lanes).all(|(cut, lane)| {
                let parent = lane.iter().try_rfold(cut.tip, |tip, batch| {
                    let parent = LaneTip { sequence: tip.sequence.checked_sub(1)?, hash: batch.get_header().parent };
                    (batch.compute_hash() == tip.hash).then_some(parent)
                });
                parent.is_some_and(|parent| {
                    self.lane_tips.insert(cut.lane, parent).is_none_or(|tip| tip.sequence == cut.tip.sequence)
                })
            })
    }

    /// Pages are read through their whole part, which takes one request instead of thousands.
    fn read_index_node(&mut self, store: &Store, node: NodeReference) -> Result<Bytes> {
        let (name, range) = (build_index_part_name(&self.volume.segments, node.part_index), node.get_byte_range());
        if node.level > 0 {
            return Ok(wait_for_future(store.read_object(&name, Some(range), &node.hash))?);
        }
        let part = match self.loaded_part.take().filter(|(index, _)| *index == node.part_index) {
            Some((_, part)) => part,
            None => {
                let reference = self.index_parts.get(node.part_index as usize);
                store.verify_object(&name, &reference.with_context(|| format!("{name} is not listed"))?.hash)?
            }
        };
        let (_, part) = self.loaded_part.insert((node.part_index, part));
        let page = part.get(range.start as usize..range.end as usize).filter(|page| compute_hash(page) == node.hash);
        Ok(part.slice_ref(page.with_context(|| format!("bytes {range:?} of {name} are not the referenced page"))?))
    }

    fn verify_index_node(&mut self, node: NodeReference, bytes: &[u8]) -> Result<()> {
        let is_valid = if node.level == 0 {
            let postings = decode_index_page(bytes).unwrap_or_default();
            self.posting_checksum -= self.sum_hashes(&postings);
            let previous = std::mem::replace(&mut self.last_posting, node.last_posting);
            postings.last() == Some(&node.last_posting) && previous <= postings[0] && postings.is_sorted()
        } else {
            let children: Vec<NodeReference> = borsh::from_slice(bytes)?;
            self.tasks.extend(children.iter().rev().copied().map(Task::IndexNode));
            children.last().is_some_and(|child| child.last_posting == node.last_posting)
                && children.is_sorted_by(|left, right| left.last_posting < right.last_posting)
                && children.iter().all(|child| child.level == node.level - 1)
        };
        ensure!(is_valid, "index node {node:?} is malformed");
        Ok(())
    }
}

/// Fails unless the children partition the heights of `list`.
fn decode_children(list: ObjectReference, bytes: &[u8]) -> Result<Vec<ObjectReference>> {
    ensure!(list.last_height - list.first_height < MAX_VOLUME_HEIGHTS, "{list:?} spans too many heights");
    let children: Vec<ObjectReference> = borsh::from_slice(bytes)?;
    let end = children.iter().try_fold(list.first_height, |start, child| {
        let is_next = child.first_height == start && (start..=list.last_height).contains(&child.last_height);
        is_next.then(|| child.last_height + 1)
    });
    ensure!(end == Some(list.last_height + 1), "{} does not partition its heights", list.build_list_name());
    Ok(children)
}

fn decode_signed_blocks(pack: &[u8], ledger: &Ledger, check: &SignatureCheck) -> Result<Vec<ArchivedBlock>> {
    let decode_block = |bytes: &Vec<u8>| {
        let (finalized, batches) = unpack_block(&ledger.get_chain_id(), bytes).context("a block does not decode")?;
        let block = ArchivedBlock { finalized: Arc::new(finalized), batches };
        // The ledger may lack the block's membership until backfill restores it.
        let certification = check(ledger, &block).map_err(|error| ArchiveError::Unavailable(format!("{error:#}")))?;
        let height = block.finalized.block.header.height;
        ensure!(
            certification != Certification::Invalid,
            "block {height} has an invalid signature, or is not in this node's chain"
        );
        Ok(block)
    };
    borsh::from_slice::<Vec<Vec<u8>>>(pack)?.iter().map(decode_block).collect()
}
