//! The opening balances.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use qledger_state::{Checkpoint, GenesisWriter, StateSummary};
use qledger_types::{Account, Genesis, PublicKey};

use crate::output::print_progress;
use crate::table::Table;

const ACCOUNTS_PER_WRITE: usize = 16_384;

/// Streams the CSV into a checkpoint, which appears at `checkpoint_path` only if every row is valid.
pub fn convert_accounts(csv_path: &Path, checkpoint_path: &Path) -> Result<StateSummary> {
    let convert = || {
        let table = Table::open(csv_path, &["key", "balance"])?;
        let (mut writer, has_ids) = (GenesisWriter::create(checkpoint_path)?, table.has_column("id"));
        let (mut accounts, mut row_count, mut supply) = (Vec::new(), 0_u64, 0_u64);
        let mut first_zero_key_line = None;
        table.visit_rows(|row| {
            let expected_id = row_count;
            row_count += 1;
            let id = if has_ids { row.parse_integer("id")? } else { expected_id };
            ensure!(id == expected_id, "id is {id}, expected {expected_id}: ids count the rows from 0");
            let balance = row.parse_amount("balance", &["id"])?;
            supply = supply.checked_add(balance).context("the sum of the balances exceeds 2^64 - 1")?;
            let key = row.parse_value("key")?;
            // `check_usable` would cost a signature verification per row, so only the likely placeholder is detected.
            if key == PublicKey::ZERO && balance > 0 {
                first_zero_key_line.get_or_insert(row.line);
            }
            accounts.push(Account::new(key, balance));
            if accounts.len() >= ACCOUNTS_PER_WRITE {
                writer.append_accounts(&std::mem::take(&mut accounts))?;
            }
            Ok(())
        })?;
        ensure!(row_count > 0, "it has no accounts");
        if let Some(line) = first_zero_key_line {
            print_progress!("warning: line {line} is the first to fund the all-zero key, for which anyone can sign");
        }
        writer.append_accounts(&accounts)?;
        anyhow::Ok(writer.finish_file()?)
    };
    convert().with_context(|| format!("cannot use accounts {}", csv_path.display()))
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
