//! Freezes or unfreezes one direction of an account, and keeps the other, although a freeze sets both (W10).

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use qledger_client::{Client, ClientError, TransactionOutcome};
use qledger_schema::{Frozen, ReceiptView};
use qledger_types::{AccountId, Action, TransactionKind};

use crate::connection::run_async;
use crate::output::{ExitStatusContext, UNKNOWN_OUTCOME_STATUS, print_progress};
use crate::sending::{Report, SendOptions, decide_action, describe_position, mark_unsent, require_receipt};

const MAX_PAGE_ENTRIES: u64 = 50_000;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Direction {
    Debits,
    Credits,
}

pub struct FreezeChange {
    pub from: AccountId,
    pub account: AccountId,
    pub direction: Direction,
    pub is_frozen: bool,
}

impl FreezeChange {
    pub fn send_change(&self, mut options: SendOptions) -> Result<ExitCode> {
        let report = Report::prepare_output(&options.result)?;
        let client = mark_unsent(options.result.build_client(), &options.payment)?;
        run_async(async {
            let (frozen, entry_count) = match client.get_account(self.account).await {
                Ok(account) => (account.frozen.unwrap_or_default(), account.entry_count),
                Err(ClientError::NoAccount { .. }) => Default::default(),
                Err(error) => return mark_unsent(Err(error.into()), &options.payment),
            };
            let (outcome, advice) = decide_action(&client, self.from, self.build_action(frozen), &options).await?;
            let outcome = match outcome {
                TransactionOutcome::Mismatch(first) if self.is_result(&first) => TransactionOutcome::Executed(first),
                outcome => outcome,
            };
            let exit_code = report.write_outcome(&client, &outcome, &advice).await?;
            if let TransactionOutcome::Executed(receipt) = outcome {
                options.payment.reference = None;
                let message =
                    "it settled, but may have undone a concurrent freeze or unfreeze; check `qledger balance`";
                (self.restore_overwritten_flag(&client, entry_count, receipt, &options).await)
                    .with_exit_status(UNKNOWN_OUTCOME_STATUS, message)?;
            }
            Ok(exit_code)
        })
    }

    fn build_action(&self, Frozen { debits, credits }: Frozen) -> Action {
        match self.direction {
            Direction::Debits => Action::Freeze { to: self.account, debits: self.is_frozen, credits },
            Direction::Credits => Action::Freeze { to: self.account, debits, credits: self.is_frozen },
        }
    }

    fn is_result(&self, receipt: &ReceiptView) -> bool {
        receipt.frozen.is_some_and(|frozen| receipt.extract_action() == Some(self.build_action(frozen)))
    }

    /// Sends the change again while another freeze settled between the read at `entry_count` and `receipt`.
    async fn restore_overwritten_flag(
        &self,
        client: &Client,
        mut entry_count: u64,
        mut receipt: ReceiptView,
        options: &SendOptions,
    ) -> Result<()> {
        while let Some(frozen) = self.find_last_freeze(client, entry_count, receipt.to_entry_count).await?
            && receipt.extract_action() != Some(self.build_action(frozen))
        {
            let (outcome, advice) = decide_action(client, self.from, self.build_action(frozen), options).await?;
            (entry_count, receipt) = (receipt.to_entry_count, require_receipt(&outcome, &advice)?.clone());
            ensure!(outcome.is_settled(), "the correction was {}", describe_position(&receipt));
            print_progress!("A concurrent change of the other direction was restored in block {}.", receipt.height);
        }
        Ok(())
    }

    /// Searches the entries between `after_entry` and `before_entry`, both exclusive.
    async fn find_last_freeze(
        &self,
        client: &Client,
        mut after_entry: u64,
        before_entry: u64,
    ) -> Result<Option<Frozen>> {
        let mut last_freeze = None;
        while after_entry + 1 < before_entry {
            let limit = (before_entry - after_entry - 1).min(MAX_PAGE_ENTRIES) as usize;
            let entries = client.get_statement(self.account, after_entry, limit).await?.entries;
            after_entry = entries.last().context("the statement ends before the freeze")?.entry;
            last_freeze = entries.into_iter().rfind(|entry| entry.kind == TransactionKind::Freeze).or(last_freeze);
        }
        let Some(entry) = last_freeze else { return Ok(None) };
        Ok(client.get_receipt_proof(&entry.id).await?.context("no node serves the earlier freeze")?.receipt.frozen)
    }
}
