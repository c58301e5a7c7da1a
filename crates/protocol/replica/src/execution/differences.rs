//! Compares the primary's outputs with those of a cross-check that has another result.

use qledger_types::{Diagnosis, FirstDifference, Hash, Height};

use super::Execution;

impl Execution {
    pub fn get_violation(&self) -> Option<&str> {
        self.executors.get_primary_violation()
    }

    /// `None` if this node has found nothing at the current `height`.
    pub fn build_diagnosis(&self, height: Height) -> Option<Diagnosis> {
        let (first_difference, has_failed_check) = (self.first_difference, self.get_violation().is_some());
        (first_difference.is_some() || has_failed_check).then_some(Diagnosis {
            height,
            first_difference,
            has_failed_check,
        })
    }

    /// A cross-check normally returns no outputs, so this makes it execute the block again, until one comparison per
    /// height has succeeded.
    pub fn compare_outputs(&mut self, block_hash: &Hash) {
        if self.first_difference.is_none() {
            self.first_difference = self.poll_first_difference(block_hash);
        }
    }

    fn poll_first_difference(&mut self, block_hash: &Hash) -> Option<FirstDifference> {
        let primary = self.get_primary()?;
        let value = self.executors.find_value(primary, *block_hash)?;
        let (cross_check, right) = self.executors.poll_differing_outputs(&value)?;
        let left = self.executors.find_primary_execution(block_hash)?.outputs.as_ref()?;
        // If one executor has skipped the transaction, only the longer list has its receipt at this index.
        let receipts = std::cmp::max_by_key(left.get_receipts(), right.get_receipts(), |receipts| receipts.len());
        let transaction_id = left.find_differing_receipt(&right).and_then(|index| Some(receipts.get(index)?.id));
        Some(FirstDifference { primary, cross_check, transaction_id, account: left.find_differing_account(&right) })
    }
}
