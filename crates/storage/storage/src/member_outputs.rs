//! The part of a block's outputs that concerns one member.

use hashbrown::HashSet;
use qledger_types::{AccountId, MemberId, Outputs, Receipt};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemberOutputs {
    /// The accounts that the block changed, and that belong to the member after it.
    pub accounts: Vec<AccountId>,
    /// The receipts with an entry of one of `accounts`, each with its index.
    pub receipts: Vec<(u32, Receipt)>,
}

pub fn build_receipt_filter(accounts: &[AccountId]) -> impl Fn(&Receipt) -> bool + use<> {
    let accounts: HashSet<AccountId> = accounts.iter().copied().collect();
    // The first test is cheaper, and excludes most receipts.
    move |receipt| {
        (accounts.contains(&receipt.from.get()) || accounts.contains(&receipt.to.get()))
            && receipt.list_entries().any(|entry| accounts.contains(&entry.account))
    }
}

impl MemberOutputs {
    pub fn from_outputs(outputs: &Outputs, member: MemberId) -> Self {
        let changes = outputs.get_changes().iter().filter(|change| change.account.get_member() == Some(member));
        let accounts: Vec<_> = changes.map(|change| change.id.get()).collect();
        let (is_selected, receipts) =
            (build_receipt_filter(&accounts), (0..).zip(outputs.get_receipts().iter().copied()));
        Self { accounts, receipts: receipts.filter(|(_, receipt)| is_selected(receipt)).collect() }
    }
}
