//! A volume's index: a B-tree of hashes over pages of sorted postings, written in one pass.

use std::ops::Range;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_storage::Posting;
use qledger_types::Hash;

use crate::format::{PART_BYTES, compute_hash};

const MAX_CHILD_COUNT: usize = 192;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeReference {
    pub last_posting: Posting,
    /// 0 for a page. Any other node is a list of references.
    pub level: u8,
    pub part_index: u32,
    offset: u32,
    length: u32,
    pub hash: Hash,
}

impl NodeReference {
    pub fn get_byte_range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.length)
    }
}

/// Each of `children` that can hold one of the first `limit` postings of a range, with those ranges. `ranges` are sorted
/// and disjoint.
pub fn select_children<'a>(
    children: &[NodeReference],
    mut ranges: &'a [Range<Posting>],
    limit: usize,
) -> Vec<(NodeReference, &'a [Range<Posting>])> {
    // `child_count` counts the children whose last posting is in the first of `ranges`.
    let (mut selected, mut child_count) = (Vec::new(), 0);
    for child in children {
        let matching = &ranges[..ranges.partition_point(|range| range.start <= child.last_posting)];
        selected.extend((!matching.is_empty()).then_some((*child, matching)));
        let ended_count = ranges.partition_point(|range| range.end <= child.last_posting);
        child_count = if ended_count == 0 { child_count } else { 0 } + matching.len() - ended_count;
        ranges = &ranges[ended_count..];
        if child_count >= limit.max(1) {
            (ranges, child_count) = (&ranges[1..], 0);
        }
    }
    selected
}

pub struct TreeWriter<F> {
    write_part: F,
    part_index: u32,
    part: Vec<u8>,
    /// By level, the nodes that have no parent yet.
    levels: Vec<Vec<NodeReference>>,
}

impl<F: FnMut(u32, Vec<u8>) -> Result<()>> TreeWriter<F> {
    pub fn new(write_part: F) -> Self {
        Self { write_part, part_index: 0, part: Vec::new(), levels: Vec::new() }
    }

    pub fn append_page(&mut self, last_posting: Posting, bytes: &[u8]) -> Result<()> {
        self.append_node(0, last_posting, bytes)
    }

    fn append_node(&mut self, level: usize, last_posting: Posting, bytes: &[u8]) -> Result<()> {
        if self.part.len() >= PART_BYTES {
            (self.write_part)(self.part_index, std::mem::take(&mut self.part))?;
            self.part_index += 1;
        }
        let (part_index, offset, length) = (self.part_index, self.part.len() as u32, bytes.len() as u32);
        self.part.extend_from_slice(bytes);
        self.levels.resize(self.levels.len().max(level + 1), Vec::new());
        let hash = compute_hash(bytes);
        self.levels[level].push(NodeReference { last_posting, level: level as u8, part_index, offset, length, hash });
        if self.levels[level].len() == MAX_CHILD_COUNT { self.append_parent(level) } else { Ok(()) }
    }

    fn append_parent(&mut self, level: usize) -> Result<()> {
        let children = std::mem::take(&mut self.levels[level]);
        let Some(last) = children.last() else { return Ok(()) };
        self.append_node(level + 1, last.last_posting, &qledger_types::encode(&children))
    }

    /// Returns the root, or `None` without a page.
    pub fn finish_tree(mut self) -> Result<Option<NodeReference>> {
        let mut level = 0;
        while level + 1 < self.levels.len() || self.levels.get(level).is_some_and(|nodes| nodes.len() > 1) {
            self.append_parent(level)?;
            level += 1;
        }
        if !self.part.is_empty() {
            (self.write_part)(self.part_index, self.part)?;
        }
        Ok(self.levels.last().map(|nodes| nodes[0]))
    }
}
