//! The opening balances.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use qledger_state::{Checkpoint, GenesisWriter, StateSummary};
use qledger_types::{Account, Genesis};
use rayon::prelude::*;

use crate::table::Table;

const ACCOUNTS_PER_WRITE: usize = 16_384;

/// Streams the CSV into a checkpoint, which appears at `checkpoint_path` only if every row is valid.
pub fn convert_accounts(csv_path: &Path, checkpoint_path: &Path) -> Result<StateSummary> {
    let convert = || {
        let table = Table::open(csv_path, &["key", "balance"], &["id", "balance"])?;
        let (mut writer, has_ids) = (GenesisWriter::create(checkpoint_path)?, table.has_column("id"));
        let (mut accounts, mut row_count, mut supply) = (Vec::new(), 0_u64, 0_u64);
        let (mut line_numbers, mut key_error) = (Vec::new(), None);
        table.visit_rows(|row| {
            let expected_id = row_count;
            row_count += 1;
            let id = if has_ids { row.parse_integer("id")? } else { expected_id };
            // One missing row is one error.
            row_count = u64::saturating_add(id, 1);
            ensure!(id == expected_id, "id is {id}, expected {expected_id}: ids count the rows from 0");
            row.check_complete("balance")?;
            let balance: u64 = row.parse_integer("balance")?;
            supply = supply.checked_add(balance).context("the sum of the balances exceeds 2^64 - 1")?;
            let key = row.parse_value("key")?;
            line_numbers.push(row.line);
            accounts.push(Account::new(key, balance));
            if accounts.len() >= ACCOUNTS_PER_WRITE {
                let chunk_error = check_keys(&accounts, &std::mem::take(&mut line_numbers)).err();
                key_error = key_error.take().or(chunk_error);
                writer.append_accounts(&std::mem::take(&mut accounts))?;
            }
            Ok(())
        })?;
        ensure!(row_count > 0, "it has no accounts");
        key_error.map_or_else(|| check_keys(&accounts, &line_numbers), Err)?;
        writer.append_accounts(&accounts)?;
        anyhow::Ok(writer.finish_file()?)
    };
    convert().with_context(|| format!("cannot use accounts {}", csv_path.display()))
}

/// Parallel, because decompressing a key costs more than parsing its row.
fn check_keys(accounts: &[Account], line_numbers: &[u64]) -> Result<()> {
    match accounts.par_iter().position_first(|account| account.key.check_usable().is_err()) {
        Some(index) => accounts[index].key.check_usable().with_context(|| format!("line {}", line_numbers[index])),
        None => Ok(()),
    }
}

/// Fails unless the checkpoint is the state of `genesis`.
pub fn open_genesis_checkpoint(genesis: &Genesis, checkpoint_path: &Path) -> Result<Checkpoint> {
    let checkpoint = Checkpoint::open(checkpoint_path, &genesis.state_root, rayon::current_num_threads())?;
    let StateSummary { height, account_count, .. } = checkpoint.get_summary();
    ensure!(
        (height, account_count) == (0, genesis.account_count),
        "the checkpoint has height {height} and {account_count} accounts, expected 0 and {}",
        genesis.account_count
    );
    Ok(checkpoint)
}

/// Returns the balances by account id.
pub fn read_opening_balances(genesis: &Genesis, checkpoint_path: &Path) -> Result<Vec<u64>> {
    let checkpoint = open_genesis_checkpoint(genesis, checkpoint_path)?;
    let mut balances = Vec::new();
    for accounts in checkpoint.read_shards() {
        balances.extend(accounts?.iter().map(|account| account.balance.get()));
    }
    Ok(balances)
}

pub fn sum_balances(balances: &[u64]) -> u128 {
    balances.iter().copied().map(u128::from).sum()
}
