//! The genesis checkpoint (E18) of a test network, in which every account has its test key and the same balance.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, AccountId, Hash, HashTag, PublicKey};
use rayon::prelude::*;
use zerocopy::{FromBytes, IntoBytes};

use crate::bank_layout::BankLayout;
use crate::keys::{self, KeyAssignment};

pub const INITIAL_BALANCE: u64 = 1_000_000_000;
const HEADER_BYTES: usize = 4096;
/// A power of two, so that each chunk is a subtree of the accounts' Merkle tree.
const CHUNK_ACCOUNT_COUNT: usize = 1 << 15;

/// Generates the checkpoint at `path` unless it exists, and returns its state root.
pub fn prepare_checkpoint(path: &Path, account_count: u32) -> Result<Hash> {
    prepare_assigned_checkpoint(path, account_count, KeyAssignment::default())
}

/// [`prepare_checkpoint`] for any assignment of keys.
pub fn prepare_assigned_checkpoint(path: &Path, account_count: u32, assignment: KeyAssignment) -> Result<Hash> {
    prepare_bank_checkpoint(path, account_count, assignment, &BankLayout::default())
}

/// [`prepare_assigned_checkpoint`] for a network with members. `banks` adds accounts to the `funded_count`.
pub fn prepare_bank_checkpoint(
    path: &Path,
    funded_count: u32,
    assignment: KeyAssignment,
    banks: &BankLayout,
) -> Result<Hash> {
    let min_count = u32::from(banks.member_count).max(2);
    ensure!(funded_count >= min_count, "account_count is {funded_count}, expected at least {min_count}");
    let account_count = funded_count.checked_add(banks.count_added_accounts()).context("account_count is too high")?;
    let build_account = &|id, key| banks.build_account(funded_count, id, key);
    if !path.exists() {
        write_checkpoint(path, account_count, assignment, build_account)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    compute_checkpoint_root(path, account_count, assignment, build_account)
        .with_context(|| format!("cannot use {}", path.display()))
}

type AccountBuilder<'a> = &'a (dyn Fn(AccountId, PublicKey) -> Account + Sync);

fn build_header(account_count: u32) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..8].copy_from_slice(b"QLEDGERC");
    header[8..12].copy_from_slice(&1u32.to_le_bytes());
    header[24..32].copy_from_slice(&u64::from(account_count).to_le_bytes());
    header
}

fn write_checkpoint(
    path: &Path,
    account_count: u32,
    assignment: KeyAssignment,
    build_account: AccountBuilder,
) -> Result<()> {
    let directory = path.parent().context("the path has no parent directory")?;
    fs::create_dir_all(directory)?;
    // The rename keeps a partial file from being reused, also when two processes generate the same path.
    let temporary = tempfile::NamedTempFile::new_in(directory)?;
    let file = temporary.as_file();
    file.write_all_at(&build_header(account_count), 0)?;
    let custody_keys =
        assignment.custody_key_count.map(|count| keys::derive_public_keys(0, count.get().min(account_count) as usize));
    (0..account_count as usize).into_par_iter().step_by(CHUNK_ACCOUNT_COUNT).try_for_each(|first_account| {
        let chunk_length = CHUNK_ACCOUNT_COUNT.min(account_count as usize - first_account);
        let chunk_keys = match &custody_keys {
            Some(keys) => (first_account..first_account + chunk_length).map(|id| keys[id % keys.len()]).collect(),
            None => keys::derive_public_keys(first_account as u32, chunk_length),
        };
        let accounts: Vec<_> =
            (first_account as u32..).zip(chunk_keys).map(|(id, key)| build_account(id, key)).collect();
        file.write_all_at(accounts.as_bytes(), (HEADER_BYTES + first_account * size_of::<Account>()) as u64)
    })?;
    file.sync_all()?;
    temporary.persist(path)?;
    Ok(())
}

fn compute_checkpoint_root(
    path: &Path,
    account_count: u32,
    assignment: KeyAssignment,
    build_account: AccountBuilder,
) -> Result<Hash> {
    // SAFETY: a checkpoint file is never modified after its rename.
    let bytes = unsafe { memmap2::Mmap::map(&File::open(path)?)? };
    let accounts = (bytes.strip_prefix(&build_header(account_count)))
        .and_then(|records| <[Account]>::ref_from_bytes(records).ok())
        .filter(|accounts| accounts.len() == account_count as usize)
        .with_context(|| format!("the file is not a genesis checkpoint with {account_count} accounts"))?;
    let key_count = assignment.custody_key_count.map_or(account_count, |count| count.get().min(account_count));
    for id in [0, key_count - 1, key_count % account_count] {
        let expected = keys::derive_public_key(assignment.get_key_index(id));
        ensure!(accounts[id as usize].key == expected, "account {id} does not have its test key, of {key_count} keys");
    }
    let is_expected = |(id, account): (usize, &Account)| *account == build_account(id as u32, account.key);
    ensure!(accounts.par_iter().enumerate().all(is_expected), "the accounts have other members, assets or balances");
    let subtree_roots: Vec<_> = accounts
        .par_chunks(CHUNK_ACCOUNT_COUNT)
        .map(|chunk| merkle::compute_root(&merkle::hash_leaves(chunk, GROUP_SIZE)))
        .collect();
    let merkle_root = merkle::compute_root(&subtree_roots);
    let accounts_root = merkle::seal_root(HashTag::Accounts, account_count.into(), &merkle_root);
    Ok(merkle::compute_state_root(0, &accounts_root, &merkle::compute_window_root([])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_equals_sequential_commitment_and_reuse_checks_the_account_count() {
        let directory = tempfile::tempdir().unwrap();
        let (path, account_count) = (directory.path().join("genesis.checkpoint"), CHUNK_ACCOUNT_COUNT as u32 + 11);
        let state_root = prepare_checkpoint(&path, account_count).unwrap();

        let bytes = fs::read(&path).unwrap();
        let accounts = <[Account]>::ref_from_bytes(&bytes[HEADER_BYTES..]).unwrap();
        let accounts_root = merkle::commit_records(HashTag::Accounts, accounts, GROUP_SIZE);
        assert_eq!(state_root, merkle::compute_state_root(0, &accounts_root, &merkle::compute_window_root([])));
        assert_eq!(accounts.last().unwrap().key, keys::derive_public_key(account_count - 1));
        assert!(format!("{:#}", prepare_checkpoint(&path, 5).unwrap_err()).contains("with 5 accounts"));
    }
}
