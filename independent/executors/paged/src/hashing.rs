//! The hash constructions of E5, E14 to E16, V21, V22, V47 and V64.

use bitcoin_hashes::{HashEngine as _, sha256};
use bytemuck::{Pod, Zeroable};

use crate::records::{AccountEntry, Digest, Receipt, WindowKey};
use crate::sha256::{
    BATCH_LENGTH, BLOCK_BYTES, LENGTH_BYTES, LaneStates, get_padded_length, hash_batch, write_padding,
};
use crate::workers::Workers;

/// Records per leaf in every commitment except `bucket_root` and `sealed_root`.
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
    OrderAuxiliary = 0x40,
    SealedKeys = 0x41,
    SealedWriteSet = 0x42,
    Blinders = 0x43,
    BlindedEntry = 0x44,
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

pub fn truncate_digest<const LENGTH: usize>(digest: impl AsRef<[u8]>) -> [u8; LENGTH] {
    bytemuck::pod_read_unaligned(&digest.as_ref()[..LENGTH])
}

/// Hashes inputs of one type in batches of `BATCH_LENGTH`.
pub struct HashQueue<T> {
    inputs: [TaggedInput<T>; BATCH_LENGTH],
    output_indexes: [usize; BATCH_LENGTH],
    length: usize,
    digests: [LaneStates; 2],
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
        let inputs = [TaggedInput::new(tag); BATCH_LENGTH];
        Self { inputs, output_indexes: [0; BATCH_LENGTH], length: 0, digests: Default::default() }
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
        if self.length == BATCH_LENGTH {
            self.flush_digests(store_digest);
        }
    }

    /// Calls `store_digest(output_index, digest)` for each queued input.
    #[inline(never)]
    pub fn flush_digests(&mut self, mut store_digest: impl FnMut(usize, Digest)) {
        hash_batch(&self.inputs, TaggedInput::<T>::MESSAGE_BYTES, self.length, &mut self.digests);
        for (&digest, &output_index) in self.digests.as_flattened().iter().zip(&self.output_indexes[..self.length]) {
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

/// Returns `sealed_root` (V47).
pub fn commit_sealed_keys(workers: &Workers, keys: &[WindowKey]) -> Digest {
    commit_subtrees(workers, Tag::SealedKeys, keys, |_, subtree| {
        let (groups, remainder) = subtree.as_chunks::<16>();
        let mut leaves = vec![Digest::default(); groups.len()];
        hash_values(Tag::Leaf, groups.iter().copied(), |index, digest| leaves[index] = digest);
        leaves.extend((!remainder.is_empty()).then(|| hash_leaf(remainder)));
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

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct BlindersInput {
    salt: [u8; 16],
    receipt_index: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct BlindedEntryInput {
    blinder: [u8; 16],
    entry: AccountEntry,
}

type EntryDigest = [u8; 20];

/// V64.
pub fn commit_blinded_receipts(workers: &Workers, salt: [u8; 16], receipts: &[Receipt]) -> Digest {
    commit_subtrees(workers, Tag::SaltedReceipts, receipts, |first_index, subtree| {
        // Each element holds the receipt's blinders until its leaf replaces them.
        let mut digests = vec![Digest::default(); subtree.len()];
        let inputs =
            (first_index as u32..).take(subtree.len()).map(|receipt_index| BlindersInput { salt, receipt_index });
        hash_values(Tag::Blinders, inputs, |index, digest| digests[index] = digest);

        let mut entry_queue = HashQueue::new(Tag::BlindedEntry);
        let mut leaf_queue = HashQueue::<[u8; PUBLIC_RECEIPT_BYTES + 2 * size_of::<EntryDigest>()]>::new(Tag::Leaf);
        let mut entry_digests = [[EntryDigest::default(); 2]; BATCH_LENGTH];
        for (batch, digests) in subtree.chunks(BATCH_LENGTH).zip(digests.chunks_mut(BATCH_LENGTH)) {
            let mut store_entry = |index: usize, digest| entry_digests[index / 2][index % 2] = truncate_digest(digest);
            for (index, (receipt, &blinders)) in batch.iter().zip(&*digests).enumerate() {
                let blinders: [[u8; 16]; 2] = bytemuck::cast(blinders);
                for (side, entry) in [receipt.sender, receipt.recipient].into_iter().enumerate() {
                    let input = BlindedEntryInput { blinder: blinders[side], entry };
                    entry_queue.push_input(2 * index + side, input, &mut store_entry);
                }
            }
            entry_queue.flush_digests(store_entry);

            let mut store_leaf = |index, digest| digests[index] = digest;
            for (index, (receipt, entry_digests)) in batch.iter().zip(&entry_digests).enumerate() {
                let write_leaf = |bytes: &mut [u8]| {
                    bytes[..PUBLIC_RECEIPT_BYTES].copy_from_slice(&bytemuck::bytes_of(receipt)[..PUBLIC_RECEIPT_BYTES]);
                    bytes[PUBLIC_RECEIPT_BYTES..].copy_from_slice(entry_digests.as_flattened());
                };
                leaf_queue.push_input_with(index, write_leaf, &mut store_leaf);
            }
            leaf_queue.flush_digests(store_leaf);
        }
        digests
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_digests_match_library<const LENGTH: usize>() {
        // The counts select each kernel for the last batch.
        for value_count in [3, 12, 20, 30, 2 * BATCH_LENGTH + 3] {
            let values: Vec<[u8; LENGTH]> =
                (0..value_count).map(|seed| std::array::from_fn(|index| (seed * 31 + index) as u8)).collect();
            let mut digests = vec![Digest::default(); values.len()];
            hash_values(Tag::Node, values.iter().copied(), |index, digest| digests[index] = digest);
            for (value, digest) in values.iter().zip(digests) {
                assert_eq!(
                    digest,
                    sha256::hash(&[&[1][..], value].concat()).to_byte_array(),
                    "value length {LENGTH}, value_count {value_count}"
                );
            }
        }
    }

    #[test]
    fn padded_batches_match_the_library_hash() {
        macro_rules! check_lengths {
            ($($length:literal)*) => { $(assert_digests_match_library::<$length>();)* };
        }
        // The padding boundaries, then every length in use.
        check_lengths!(0 54 55 62 63 66 67 68 118 119 127);
        check_lengths!(20 32 52 64 104 112 144 320 384 416 832);
    }
}
