//! The node's copy of the accounts, which builds checkpoints of version 1 and witnesses (X13, X15).
//! It stores only the leaves that a block changed.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufWriter, Write};

use ring::digest::{SHA256, digest};
use tempfile::NamedTempFile;

pub const BALANCE: u64 = 1 << 32;

fn hash_parts(parts: &[&[u8]]) -> Vec<u8> {
    digest(&SHA256, &parts.concat()).as_ref().to_vec()
}

#[derive(Clone)]
pub struct Accounts {
    pub count: usize,
    initial_leaf: Vec<u8>,
    /// The root of a complete subtree of initial leaves, by its height.
    initial_roots: Vec<Vec<u8>>,
    leaves: BTreeMap<usize, Vec<u8>>,
}

impl Accounts {
    /// Every account has a zero key and `BALANCE`.
    pub fn new(count: usize) -> Self {
        let initial_leaf = [&[0; 32][..], &BALANCE.to_le_bytes(), &[0; 8]].concat().repeat(8);
        let first_root = hash_parts(&[&[0], &initial_leaf]);
        let roots = std::iter::successors(Some(first_root), |root| Some(hash_parts(&[&[1], root, root])));
        Self { count, initial_roots: roots.take(4).collect(), initial_leaf, leaves: BTreeMap::new() }
    }

    fn get_leaf(&self, leaf: usize) -> &[u8] {
        &self.leaves.get(&leaf).unwrap_or(&self.initial_leaf)[..48 * (self.count - 8 * leaf).min(8)]
    }

    fn compute_root(&self, leaf: usize, leaf_count: usize) -> Vec<u8> {
        let (end, half) = (leaf + leaf_count, leaf_count / 2);
        if 8 * end <= self.count && self.leaves.range(leaf..end).next().is_none() {
            self.initial_roots[leaf_count.ilog2() as usize].clone()
        } else if leaf_count == 1 {
            hash_parts(&[&[0], self.get_leaf(leaf)])
        } else if 8 * (leaf + half) >= self.count {
            self.compute_root(leaf, half)
        } else {
            hash_parts(&[&[1], &self.compute_root(leaf, half), &self.compute_root(leaf + half, half)])
        }
    }

    pub fn write_checkpoint(&self, is_partial: bool) -> NamedTempFile {
        let mut writer = BufWriter::new(NamedTempFile::new().unwrap());
        let (magic, supply) = if is_partial { (b"QLEDGERP", self.count as u64 * BALANCE) } else { (b"QLEDGERC", 0) };
        let mut header = [magic, [1, 0, self.count as u64, 0, supply].map(u64::to_le_bytes).as_flattened()].concat();
        header.resize(if is_partial { 4096 + 16_384 } else { 4096 }, 0);
        writer.write_all(&header).unwrap();
        for leaf in 0..self.count.div_ceil(8) {
            match (is_partial, leaf % 8) {
                (false, _) => writer.write_all(self.get_leaf(leaf)).unwrap(),
                (true, 0) => writer.write_all(&self.compute_root(leaf, 8)).unwrap(),
                (true, _) => {}
            }
        }
        writer.into_inner().unwrap()
    }

    /// Returns the witness for `bodies`, whose recipients, if any, are at offset 80, and for `other_ids`.
    pub fn encode_witness(&self, bodies: &[[u8; 112]], other_ids: impl IntoIterator<Item = usize>) -> Vec<u8> {
        let read_id = |body: &[u8; 112], offset: usize| u32::from_le_bytes(body[offset..][..4].try_into().unwrap());
        let ids = bodies.iter().flat_map(|body| [4, 80].map(|offset| read_id(body, offset) as usize));
        let mut masks = HashMap::<usize, u8>::new();
        for id in ids.chain(other_ids).chain([self.count - 1]).filter(|&id| id < self.count) {
            *masks.entry(id / 64).or_default() |= 1 << (id / 8 % 8);
        }
        let masks = BTreeMap::from_iter(masks);
        let mut witness = (masks.len() as u32).to_le_bytes().to_vec();
        for (&branch, &mask) in &masks {
            witness.extend((branch as u32).to_le_bytes().into_iter().chain([mask]));
        }
        masks.into_iter().for_each(|(branch, mask)| self.encode_proof(mask, 8 * branch, 8, &mut witness));
        witness
    }

    fn encode_proof(&self, mask: u8, leaf: usize, leaf_count: usize, witness: &mut Vec<u8>) {
        if 8 * leaf >= self.count {
            return;
        }
        if (leaf..leaf + leaf_count).all(|leaf| mask >> (leaf % 8) & 1 == 0) {
            witness.extend(self.compute_root(leaf, leaf_count));
        } else if leaf_count == 1 {
            witness.extend(self.get_leaf(leaf));
        } else {
            self.encode_proof(mask, leaf, leaf_count / 2, witness);
            self.encode_proof(mask, leaf + leaf_count / 2, leaf_count / 2, witness);
        }
    }

    /// Takes the changes from a reply of type 11 or 13.
    pub fn apply_reply(&mut self, reply: &[u8]) {
        let read_u32 = |bytes: &[u8]| u32::from_le_bytes(bytes[..4].try_into().unwrap()) as usize;
        for change in reply[192 + 104 * read_u32(&reply[176..])..].chunks(52).take(read_u32(&reply[180..])) {
            let id = read_u32(change);
            let leaf = self.leaves.entry(id / 8).or_insert_with(|| self.initial_leaf.clone());
            leaf[id % 8 * 48..][..48].copy_from_slice(&change[4..]);
            self.count = self.count.max(id + 1);
        }
    }
}
