//! The witness of one block (X15). It is verified while it is read, and the block's changes are written into it. That
//! makes it a witness of the next state, so one function computes the branch roots before and after the block.

use crate::branch_proof::{BRANCH_ACCOUNTS, Proof, compute_branch_roots};
use crate::branch_tree::BranchTree;
use crate::hashing::Digest;
use crate::merkle::GROUP_SIZE;
use crate::parallel::process_chunks;
use crate::prefetch::{prefetch_line, prefetch_value};
use crate::records::{Account, Change, U32, count_changes_below, read_record, read_records, reserve_prefix};
use anyhow::{Context, Result, bail, ensure};
use bytemuck::{Pod, Zeroable, bytes_of};
use std::io::{Read, Take};
use std::sync::OnceLock;

/// A segment is one task. With one leaf per proof, it has 120 KiB, and stays in the L2 cache.
const PROOFS_PER_SEGMENT: usize = 256;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    branch_index: U32,
    leaf_mask: u8,
}

/// Consecutive proofs. It is never empty before `write_changes`, which keeps only the changed proofs.
#[derive(Default)]
struct Segment {
    proofs: Vec<Proof>,
    /// Only the first `length` bytes are valid.
    buffer: Vec<u8>,
    length: usize,
    /// The result of `write_changes`.
    changed_roots: Vec<Change<Digest>>,
}

impl Segment {
    fn clear_proofs(&mut self) {
        self.proofs.clear();
        self.length = 0;
    }

    /// Reads the proofs of `entries`, whose indexes must ascend from `min_branch_index`. Advances that.
    fn read_proofs(
        &mut self,
        input: &mut impl Read,
        entries: &[Entry],
        min_branch_index: &mut u32,
        account_count: u32,
    ) -> Result<()> {
        self.clear_proofs();
        for entry in entries {
            let proof = parse_entry(entry, self.length as u32, *min_branch_index, account_count)?;
            (*min_branch_index, self.length) = (proof.branch_index + 1, self.length + proof.count_bytes());
            self.proofs.push(proof);
        }
        if self.buffer.len() < self.length {
            // Some slack avoids most reallocations, where doubling would waste a third of the memory.
            self.buffer = vec![0; self.length + self.length / 8];
        }
        read_records(input, &mut self.buffer[..self.length], "witness proofs")
    }

    fn verify_proofs(&self, tree: &BranchTree) -> Result<()> {
        self.proofs.iter().for_each(|proof| prefetch_line(tree.get_branch_root(proof.branch_index)));
        for (proof, root) in self.proofs.iter().zip(compute_branch_roots(&self.proofs, &self.buffer[..self.length])) {
            let index = proof.branch_index;
            ensure!(
                *tree.get_branch_root(index) == root,
                "the witness's proof of branch {index} does not give its root"
            );
        }
        Ok(())
    }

    /// Returns the proof index and the offset of each of `accounts`, which ascend, and prefetches them.
    fn locate_accounts(&self, accounts: &[Change<Account>]) -> Result<Vec<(usize, usize)>> {
        let (mut locations, mut proof_index) = (Vec::with_capacity(accounts.len()), 0);
        for id in accounts.iter().map(|change| change.id.get()) {
            while proof_index + 1 < self.proofs.len() && self.proofs[proof_index].branch_index < id / BRANCH_ACCOUNTS {
                proof_index += 1;
            }
            let Some(offset) = self.proofs[proof_index].locate_account(id) else {
                bail!("the witness lacks the leaf of account {id}")
            };
            prefetch_value(self.buffer.as_ptr().wrapping_add(offset).cast::<Account>());
            locations.push((proof_index, offset));
        }
        Ok(locations)
    }

    fn load_accounts(&self, accounts: &mut [Change<Account>]) -> Result<()> {
        for ((_, offset), change) in self.locate_accounts(accounts)?.into_iter().zip(accounts) {
            change.record = *bytemuck::from_bytes(&self.buffer[offset..][..size_of::<Account>()]);
        }
        Ok(())
    }

    /// Writes `changes`, and computes the roots of their branches and of `extended_branch`.
    fn write_changes(&mut self, changes: &[Change<Account>], extended_branch: Option<u32>) -> Result<()> {
        let mut is_changed = [false; PROOFS_PER_SEGMENT];
        for ((proof_index, offset), change) in self.locate_accounts(changes)?.into_iter().zip(changes) {
            self.buffer[offset..][..size_of::<Account>()].copy_from_slice(bytes_of(&change.record));
            is_changed[proof_index] = true;
        }
        let mut is_changed = is_changed.into_iter();
        self.proofs.retain(|proof| is_changed.next() == Some(true) || Some(proof.branch_index) == extended_branch);
        let roots = self.proofs.iter().zip(compute_branch_roots(&self.proofs, &self.buffer[..self.length]));
        self.changed_roots.clear();
        self.changed_roots.extend(roots.map(|(proof, record)| Change { id: U32::new(proof.branch_index), record }));
        Ok(())
    }
}

/// Buffers that are reused across blocks.
#[derive(Default)]
pub struct Witness {
    entries: Vec<Entry>,
    /// Only the first `segment_count` are valid.
    segments: Vec<Segment>,
    segment_count: usize,
    account_count: u32,
}

impl Witness {
    /// Reads the rest of `input` as a witness of a state with `account_count` accounts, and verifies it against `tree`.
    pub fn read_witness(&mut self, input: &mut Take<impl Read>, account_count: u32, tree: &BranchTree) -> Result<()> {
        let entry_count = read_record::<U32>(input, "witness entry_count")?.get() as usize;
        let length = input.limit();
        ensure!(
            (entry_count * (size_of::<Entry>() + size_of::<Account>())) as u64 <= length,
            "the witness has entry_count {entry_count}, but only {length} further bytes"
        );
        read_records(input, reserve_prefix(&mut self.entries, entry_count), "witness entries")?;
        (self.account_count, self.segment_count) = (account_count, entry_count.div_ceil(PROOFS_PER_SEGMENT));
        self.segments.resize_with(self.segments.len().max(self.segment_count), Segment::default);
        let segments = &mut self.segments[..self.segment_count];

        let (first_error, mut min_branch_index) = (OnceLock::new(), 0);
        let verify_segment =
            |segment: &Segment| segment.verify_proofs(tree).unwrap_or_else(|error| drop(first_error.set(error)));
        rayon::in_place_scope(|scope| {
            for (segment, entries) in segments.iter_mut().zip(self.entries[..entry_count].chunks(PROOFS_PER_SEGMENT)) {
                segment.read_proofs(input, entries, &mut min_branch_index, account_count)?;
                // On one thread, the segment is hashed while it is still in the cache.
                if input.limit() == 0 || rayon::current_num_threads() == 1 {
                    verify_segment(segment);
                } else {
                    scope.spawn(move |_| verify_segment(segment));
                }
            }
            anyhow::Ok(())
        })?;
        ensure!(input.limit() == 0, "{} bytes follow the witness's proofs", input.limit());
        first_error.into_inner().map_or(Ok(()), Err)
    }

    /// Returns, for each segment, how many of the ascending `accounts` can be only in it.
    fn count_segment_accounts(&self, mut accounts: &[Change<Account>]) -> Result<Vec<usize>> {
        if self.segment_count == 0 {
            return accounts
                .first()
                .map_or(Ok(Vec::new()), |change| bail!("the witness lacks the leaf of account {}", change.id.get()));
        }
        let mut counts = Vec::with_capacity(self.segment_count);
        for next_segment in &self.segments[1..self.segment_count] {
            let end_id = next_segment.proofs[0].branch_index * BRANCH_ACCOUNTS;
            let count = count_changes_below(accounts, end_id);
            accounts = &accounts[count..];
            counts.push(count);
        }
        counts.push(accounts.len());
        Ok(counts)
    }

    /// Fills in the `record` of each of `accounts`. The ids must ascend and exist.
    pub fn load_accounts(&self, mut accounts: &mut [Change<Account>]) -> Result<()> {
        let mut tasks = Vec::with_capacity(self.segment_count);
        for (segment, count) in self.segments.iter().zip(self.count_segment_accounts(accounts)?) {
            let segment_accounts;
            (segment_accounts, accounts) = accounts.split_at_mut(count);
            tasks.push((segment, segment_accounts, Ok(())));
        }
        process_chunks(&mut tasks, 16, true, |_, tasks| {
            tasks.iter_mut().for_each(|(segment, accounts, result)| *result = segment.load_accounts(accounts));
        });
        tasks.into_iter().try_for_each(|(_, _, result)| result)
    }

    /// Extends the last proof, or adds one, by an account with unspecified contents.
    fn append_account(&mut self) {
        let (branch_index, index) = (self.account_count / BRANCH_ACCOUNTS, self.account_count % BRANCH_ACCOUNTS);
        if index == 0 && self.segments[self.segment_count - 1].proofs.len() == PROOFS_PER_SEGMENT {
            self.segment_count += 1;
            self.segments.resize_with(self.segments.len().max(self.segment_count), Segment::default);
            self.segments[self.segment_count - 1].clear_proofs();
        }
        let Segment { proofs, buffer, length, .. } = &mut self.segments[self.segment_count - 1];
        let last_proof = proofs.pop_if(|_| index > 0);
        let proof =
            last_proof.unwrap_or(Proof { branch_index, offset: *length as u32, leaf_mask: 0, account_count: 0 });
        let leaf_mask = proof.leaf_mask | 1 << (index as usize / GROUP_SIZE);
        proofs.push(Proof { leaf_mask, account_count: proof.account_count + 1, ..proof });
        *length += size_of::<Account>();
        reserve_prefix(buffer, *length);
        self.account_count += 1;
    }

    /// Writes the block's `changes` as a pending version of `tree`, and returns the new `account_count`.
    pub fn write_changes(&mut self, mut changes: &[Change<Account>], tree: &mut BranchTree) -> Result<u32> {
        let (last_id, mut extended_branch) = (self.account_count - 1, None);
        if let Some(new_id) = changes.last().map(|change| change.id.get()).filter(|&id| id > last_id) {
            let last_proof = self.segments[..self.segment_count].last().and_then(|segment| segment.proofs.last());
            last_proof
                .and_then(|proof| proof.locate_account(last_id))
                .with_context(|| format!("the witness lacks the leaf of the last account, {last_id}"))?;
            extended_branch = Some(last_id / BRANCH_ACCOUNTS);
            (last_id..new_id).for_each(|_| self.append_account());
        }
        let (counts, mut tasks) = (self.count_segment_accounts(changes)?, Vec::with_capacity(self.segment_count));
        for (segment, count) in self.segments.iter_mut().zip(counts) {
            let segment_changes;
            (segment_changes, changes) = changes.split_at(count);
            tasks.push((segment, segment_changes, Ok(())));
        }
        process_chunks(&mut tasks, 1, true, |_, tasks| {
            for (segment, changes, result) in tasks {
                *result = segment.write_changes(changes, extended_branch);
            }
        });
        tasks.into_iter().try_for_each(|(_, _, result)| result)?;
        tree.push_version(self.segments[..self.segment_count].iter().map(|segment| segment.changed_roots.as_slice()));
        Ok(self.account_count)
    }
}

/// Returns the proof of `entry`, which starts at `offset`, in a state with `account_count` accounts.
#[inline(always)]
fn parse_entry(entry: &Entry, offset: u32, min_branch_index: u32, account_count: u32) -> Result<Proof> {
    let (branch_index, leaf_mask) = (entry.branch_index.get(), entry.leaf_mask);
    let branch_count = account_count.div_ceil(BRANCH_ACCOUNTS);
    ensure!(branch_index >= min_branch_index, "the witness's branch index {branch_index} does not ascend");
    ensure!(branch_index < branch_count, "the witness's branch index {branch_index} is not below {branch_count}");
    let account_count = (account_count - branch_index * BRANCH_ACCOUNTS).min(BRANCH_ACCOUNTS) as u8;
    let proof = Proof { branch_index, offset, leaf_mask, account_count };
    ensure!(
        (1..1 << proof.count_leaves()).contains(&u32::from(leaf_mask)),
        "the witness's leaf mask {leaf_mask:#04x} of branch {branch_index} is 0 or exceeds its {} leaves",
        proof.count_leaves()
    );
    Ok(proof)
}
