//! The hash constructions of E5 and E14 to E16.

use bitcoin_hashes::{HashEngine as _, sha256};
use bytemuck::Pod;

use crate::records::{Body, ChainId, Digest, TransactionId};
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

pub fn compute_transaction_id(chain_id: &ChainId, body: &Body) -> TransactionId {
    let digest = hash_parts(Tag::Transaction, &[chain_id, bytemuck::bytes_of(body)]);
    TransactionId::new(body.expiry_height, bytemuck::pod_read_unaligned(&digest[..24]))
}

pub fn hash_leaf<T: Pod>(records: &[T]) -> Digest {
    hash_parts(Tag::Leaf, &[bytemuck::cast_slice(records)])
}

pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(Tag::Node, &[left, right])
}

/// Returns the parent of one or two `children`. A digest without a partner moves up unchanged (E14).
pub fn compute_parent(children: &[Digest]) -> Digest {
    children.get(1).map_or(children[0], |right| hash_node(&children[0], right))
}

/// E14.
fn compute_merkle_root(mut digests: Vec<Digest>) -> Digest {
    while digests.len() > 1 {
        digests = digests.chunks(2).map(compute_parent).collect();
    }
    digests.first().copied().unwrap_or_default()
}

/// The last step of E15.
pub fn hash_commitment(tag: Tag, record_count: usize, merkle_root: &Digest) -> Digest {
    hash_parts(tag, &[&(record_count as u64).to_le_bytes(), merkle_root])
}

/// E15 with a `group_size` of `GROUP_SIZE`.
pub fn commit_records<T: Pod + Sync>(workers: &Workers, tag: Tag, records: &[T]) -> Digest {
    let mut roots = vec![Digest::default(); records.len().div_ceil(SUBTREE_RECORDS)];
    workers.run_tasks(records.len(), records.chunks(SUBTREE_RECORDS).zip(&mut roots), |(subtree, root)| {
        *root = compute_merkle_root(subtree.chunks(GROUP_SIZE).map(hash_leaf).collect());
    });
    hash_commitment(tag, records.len(), &compute_merkle_root(roots))
}
