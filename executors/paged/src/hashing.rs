//! The hash constructions of E5, E14 to E16, V21 and V22.

use bitcoin_hashes::{HashEngine as _, sha256};
use bytemuck::{Pod, Zeroable};

use crate::records::{AccountEntry, Digest, Receipt};
use crate::sha256::{
    BLOCK_BYTES, INITIAL_STATE, LANE_COUNT, LENGTH_BYTES, compress_lanes, get_padded_length, write_padding,
};
use crate::workers::Workers;

/// Records per leaf in every commitment except `bucket_root`.
pub const GROUP_SIZE: usize = 8;
/// Records per task of `commit_records`. A power of two, so that each task is one subtree.
const SUBTREE_RECORDS: usize = 1024;

/// The first byte of a hash input.
#[derive(Clone, Copy)]
pub enum Tag {
    Leaf = 0,
    Node = 1,
    Accounts = 2,
    Bucket = 3,
    Window = 4,
    State = 5,
    Receipts = 6,
    WriteSet = 7,
    Transaction = 8,
    Salt = 9,
    Auxiliary = 0x0A,
    Payment = 0x0B,
    Holds = 0x0C,
    Balances = 0x0D,
    SaltedReceipts = 0x0E,
    SummarizedWriteSet = 0x0F,
    Group = 0x20,
}

/// An incremental SHA-256 computation whose input starts with a `Tag`.
#[derive(Clone)]
pub struct TaggedHasher(sha256::HashEngine);

impl TaggedHasher {
    #[inline]
    pub fn new(tag: Tag) -> Self {
        let mut hasher = Self(sha256::HashEngine::new());
        hasher.append_bytes(&[tag as u8]);
        hasher
    }

    #[inline]
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.0.input(bytes);
    }

    #[inline]
    pub fn into_digest(self) -> Digest {
        self.0.finalize().to_byte_array()
    }
}

#[inline]
pub fn hash_parts(tag: Tag, parts: &[&[u8]]) -> Digest {
    let mut hasher = TaggedHasher::new(tag);
    parts.iter().for_each(|part| hasher.append_bytes(part));
    hasher.into_digest()
}

pub fn truncate_digest<const LENGTH: usize>(digest: Digest) -> [u8; LENGTH] {
    bytemuck::pod_read_unaligned(&digest[..LENGTH])
}

/// Hashes inputs of one type in batches of `LANE_COUNT`.
pub struct HashQueue<T> {
    inputs: [TaggedInput<T>; LANE_COUNT],
    output_indexes: [usize; LANE_COUNT],
    length: usize,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct TaggedInput<T> {
    tag: u8,
    value: T,
    /// Starts with the padding of FIPS 180-4 section 5.1.1, which is constant for each `T`.
    padding: [u8; BLOCK_BYTES + LENGTH_BYTES],
}

impl<T: Pod> TaggedInput<T> {
    const MESSAGE_BYTES: usize = 1 + size_of::<T>();
    const PADDED_BYTES: usize = get_padded_length(Self::MESSAGE_BYTES);

    fn new(tag: Tag) -> Self {
        let mut input = Self { tag: tag as u8, ..Self::zeroed() };
        write_padding(&mut input.padding[..Self::PADDED_BYTES - Self::MESSAGE_BYTES], Self::MESSAGE_BYTES);
        input
    }
}

impl<T: Pod> HashQueue<T> {
    pub fn new(tag: Tag) -> Self {
        let inputs = [TaggedInput::new(tag); LANE_COUNT];
        Self { inputs, output_indexes: [0; LANE_COUNT], length: 0 }
    }

    /// Queues `H(tag ‖ value)`, and calls `flush_digests` if the batch is full.
    #[inline(always)]
    pub fn push_input(&mut self, output_index: usize, value: T, store_digest: impl FnMut(usize, Digest)) {
        self.push_input_with(output_index, |bytes| bytes.copy_from_slice(bytemuck::bytes_of(&value)), store_digest);
    }

    /// Like `push_input`, but `write_value` writes the value's bytes in place, which saves copies of a large value.
    #[inline(always)]
    pub fn push_input_with(
        &mut self,
        output_index: usize,
        write_value: impl FnOnce(&mut [u8]),
        store_digest: impl FnMut(usize, Digest),
    ) {
        write_value(&mut bytemuck::bytes_of_mut(&mut self.inputs[self.length])[1..TaggedInput::<T>::MESSAGE_BYTES]);
        self.output_indexes[self.length] = output_index;
        self.length += 1;
        if self.length == LANE_COUNT {
            self.flush_digests(store_digest);
        }
    }

    /// Calls `store_digest(output_index, digest)` for each queued input.
    #[inline(never)]
    pub fn flush_digests(&mut self, mut store_digest: impl FnMut(usize, Digest)) {
        let mut states = [INITIAL_STATE; LANE_COUNT];
        let messages = self
            .inputs
            .each_ref()
            .map(|input| bytemuck::bytes_of(input)[..TaggedInput::<T>::PADDED_BYTES].as_chunks().0);
        compress_lanes(&mut states, &messages[..self.length]);
        for (&digest, &output_index) in states.iter().zip(&self.output_indexes[..self.length]) {
            store_digest(output_index, digest);
        }
        self.length = 0;
    }
}

/// Calls `store_digest(index, H(tag ‖ value))` for each of `values`.
pub fn hash_values<T: Pod>(tag: Tag, values: impl Iterator<Item = T>, mut store_digest: impl FnMut(usize, Digest)) {
    let mut queue = HashQueue::new(tag);
    values.enumerate().for_each(|(index, value)| queue.push_input(index, value, &mut store_digest));
    queue.flush_digests(store_digest);
}

pub fn hash_leaf<T: Pod>(records: &[T]) -> Digest {
    hash_parts(Tag::Leaf, &[bytemuck::cast_slice(records)])
}

/// Writes one digest to `leaves` for each group of `GROUP_SIZE` records (E15).
pub fn hash_groups<T: Pod>(records: &[T], leaves: &mut [Digest]) {
    let (groups, remainder) = records.as_chunks::<GROUP_SIZE>();
    let mut queue = HashQueue::<[T; GROUP_SIZE]>::new(Tag::Leaf);
    let mut store_digest = |index, digest| leaves[index] = digest;
    for (index, group) in groups.iter().enumerate() {
        queue.push_input_with(index, |bytes| bytes.copy_from_slice(bytemuck::bytes_of(group)), &mut store_digest);
    }
    queue.flush_digests(store_digest);
    if !remainder.is_empty() {
        leaves[groups.len()] = hash_leaf(remainder);
    }
}

pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(Tag::Node, &[left, right])
}

/// Writes the next level above `children` to `parents`. A digest without a partner moves up unchanged (E14).
pub fn hash_level(children: &[Digest], parents: &mut [Digest]) {
    let (pairs, remainder) = children.as_chunks::<2>();
    hash_values(Tag::Node, pairs.iter().copied(), |index, digest| parents[index] = digest);
    parents[pairs.len()..].copy_from_slice(remainder);
}

pub fn hash_parents(children: &[Digest]) -> Vec<Digest> {
    let mut parents = vec![Digest::default(); children.len().div_ceil(2)];
    hash_level(children, &mut parents);
    parents
}

/// E14.
pub fn compute_merkle_root(mut digests: Vec<Digest>) -> Digest {
    while digests.len() > 1 {
        digests = hash_parents(&digests);
    }
    digests.first().copied().unwrap_or_default()
}

/// The last step of E15.
pub fn hash_commitment(tag: Tag, record_count: usize, merkle_root: &Digest) -> Digest {
    hash_parts(tag, &[&(record_count as u64).to_le_bytes(), merkle_root])
}

/// Commits to `records`. `hash_leaves(first_index, subtree)` returns the leaves over the records of one subtree.
fn commit_subtrees<T: Sync>(
    workers: &Workers,
    tag: Tag,
    records: &[T],
    hash_leaves: impl Fn(usize, &[T]) -> Vec<Digest> + Sync,
) -> Digest {
    let mut roots = vec![Digest::default(); records.len().div_ceil(SUBTREE_RECORDS)];
    let tasks = records.chunks(SUBTREE_RECORDS).zip(&mut roots).enumerate();
    workers.run_tasks(records.len(), tasks, |(task_index, (subtree, root))| {
        *root = compute_merkle_root(hash_leaves(task_index * SUBTREE_RECORDS, subtree));
    });
    hash_commitment(tag, records.len(), &compute_merkle_root(roots))
}

/// E15 with a `group_size` of `GROUP_SIZE`.
pub fn commit_records<T: Pod + Sync>(workers: &Workers, tag: Tag, records: &[T]) -> Digest {
    commit_subtrees(workers, tag, records, |_, subtree| {
        let mut leaves = vec![Digest::default(); subtree.len().div_ceil(GROUP_SIZE)];
        hash_groups(subtree, &mut leaves);
        leaves
    })
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct BalancesInput {
    salt: [u8; 16],
    receipt_index: u32,
    entries: [AccountEntry; 2],
}

const PUBLIC_RECEIPT_BYTES: usize = std::mem::offset_of!(Receipt, sender);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct ReceiptLeafInput {
    public_fields: [u8; PUBLIC_RECEIPT_BYTES],
    balances_digest: Digest,
}

/// V22.
pub fn commit_salted_receipts(workers: &Workers, salt: [u8; 16], receipts: &[Receipt]) -> Digest {
    commit_subtrees(workers, Tag::SaltedReceipts, receipts, |first_index, subtree| {
        let mut balances_digests = vec![Digest::default(); subtree.len()];
        let inputs = subtree.iter().zip(first_index as u32..).map(|(receipt, receipt_index)| BalancesInput {
            salt,
            receipt_index,
            entries: [receipt.sender, receipt.recipient],
        });
        hash_values(Tag::Balances, inputs, |index, digest| balances_digests[index] = digest);
        let mut leaves = vec![Digest::default(); subtree.len()];
        let inputs = subtree.iter().zip(balances_digests).map(|(receipt, balances_digest)| ReceiptLeafInput {
            public_fields: bytemuck::pod_read_unaligned(&bytemuck::bytes_of(receipt)[..PUBLIC_RECEIPT_BYTES]),
            balances_digest,
        });
        hash_values(Tag::Leaf, inputs, |index, digest| leaves[index] = digest);
        leaves
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_digests_match_library<const LENGTH: usize>() {
        let values: Vec<[u8; LENGTH]> =
            (0..2 * LANE_COUNT + 3).map(|seed| std::array::from_fn(|index| (seed * 31 + index) as u8)).collect();
        let mut digests = vec![Digest::default(); values.len()];
        hash_values(Tag::Node, values.iter().copied(), |index, digest| digests[index] = digest);
        for (value, digest) in values.iter().zip(digests) {
            assert_eq!(digest, sha256::hash(&[&[1][..], value].concat()).to_byte_array(), "value length {LENGTH}");
        }
    }

    #[test]
    fn padded_batches_match_the_library_hash() {
        macro_rules! check_lengths {
            ($($length:literal)*) => { $(assert_digests_match_library::<$length>();)* };
        }
        // The padding boundaries, then every length in use.
        check_lengths!(0 54 55 62 63 118 119 127);
        check_lengths!(20 52 64 104 144 320 384 416 832);
    }
}
