//! Finds and describes the first transaction and account on which two executors differ.

use std::collections::BTreeMap;

use qledger_types::{Account, Action, Outputs, Receipt};

use super::replay::{Execution, Replayer, SavedBlock, get_result};
use crate::output::print_line;

/// Returns a length in `0..=differing_length` that differs while the length before it does not.
fn bisect_prefixes(differing_length: usize, mut is_different: impl FnMut(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, differing_length);
    while low < high {
        let middle = low.midpoint(high);
        if is_different(middle) { high = middle } else { low = middle + 1 }
    }
    high
}

/// `executions` are those of the whole block, and differ.
pub fn print_first_difference(
    block: &SavedBlock,
    names: [&str; 2],
    mut replayers: [Replayer; 2],
    executions: [&Execution; 2],
) {
    let mut execute_prefix = |length| replayers.each_mut().map(|replayer| replayer.execute_prefix(length));
    let are_different = |[left, right]: &[Execution; 2]| get_result(left) != get_result(right);
    let length = bisect_prefixes(block.transactions.len(), |length| are_different(&execute_prefix(length)));
    let prefix_executions = execute_prefix(length);
    print_line!("\n{} against {}:", names[0], names[1]);
    if !are_different(&prefix_executions) {
        print_line!("  The difference did not repeat, so one of them is nondeterministic. In the first execution:");
        return print_outputs(names, executions);
    }
    match length.checked_sub(1) {
        None => print_line!("  They differ on an empty block at this height, so no transaction is the cause."),
        Some(index) => {
            let body = &block.transactions[index].body;
            let action = match body.parse_action() {
                Ok(Action::Transfer { to, amount }) => format!("transfers {amount} to account {to}"),
                Ok(Action::OpenAccount { amount, .. }) => format!("opens an account with {amount}"),
                Ok(Action::RotateKey { .. }) => "rotates its key".into(),
                Ok(action) => format!("sends {action:?}"),
                Err(error) => format!("sends a malformed body: {error}"),
            };
            print_line!("  first transaction: index {index}, in which account {} {action}", body.from);
            print_line!("    id {}", body.compute_id(&block.export.chain_id));
        }
    }
    print_outputs(names, prefix_executions.each_ref());
}

fn print_outputs(names: [&str; 2], executions: [&Execution; 2]) {
    let [Ok((_, left)), Ok((_, right))] = executions else {
        let failures =
            names.iter().zip(executions).filter_map(|(name, execution)| Some((name, execution.as_ref().err()?)));
        return failures.for_each(|(name, failure)| print_line!("  {name} fails: {failure}"));
    };
    let print_pair = |title: String, descriptions: [Option<String>; 2]| {
        print_line!("  {title}");
        for (name, description) in names.iter().zip(descriptions) {
            print_line!("    {name:<10} {}", description.as_deref().unwrap_or("not in its output"));
        }
    };
    let receipts = [left, right].map(Outputs::get_receipts);
    if let Some(index) = left.find_differing_receipt(right) {
        print_pair(format!("first receipt: index {index}"), receipts.map(|list| list.get(index).map(describe_receipt)));
    }
    if (left.get_floor_ms(), left.get_seal()) != (right.get_floor_ms(), right.get_seal()) {
        print_pair("floor and sealed keys".into(), [(left, right), (right, left)].map(describe_seal));
    }
    let changes: [BTreeMap<_, _>; 2] = [left, right]
        .map(|outputs| outputs.get_changes().iter().map(|change| (change.id.get(), change.account)).collect());
    match &left.find_differing_account(right) {
        Some(id) => {
            print_pair(format!("first account: {id}"), changes.each_ref().map(|map| map.get(id).map(describe_account)))
        }
        None if left == right => print_line!(
            "  Their receipts and changed accounts are equal. Only the state roots differ, so the fault is in the \
             Merkle tree, the window or an account that is not reported as changed."
        ),
        None => print_line!("  Their changed accounts are equal."),
    }
}

fn describe_receipt(receipt: &Receipt) -> String {
    let Receipt { from, to, amount, from_balance, from_entry_count, to_balance, to_entry_count, .. } = receipt;
    format!(
        "{}, amount {amount}; account {from}: balance {from_balance}, entry count {from_entry_count}; account {to}: \
         balance {to_balance}, entry count {to_entry_count}",
        receipt.get_rejection_reason().unwrap_or("settled")
    )
}

fn describe_seal((outputs, other): (&Outputs, &Outputs)) -> Option<String> {
    let (floor_ms, seal) = outputs.get_floor_ms().zip(outputs.get_seal())?;
    let other_keys = other.get_seal().map_or(&[][..], |seal| &seal.keys);
    let differing = seal.keys.iter().enumerate().find(|(index, key)| other_keys.get(*index) != Some(key));
    let detail = differing.map(|(index, key)| format!("; key {index} is {key}")).unwrap_or_default();
    Some(format!("floor_ms {floor_ms}; {} keys from {} to {}{detail}", seal.keys.len(), seal.start, seal.end))
}

fn describe_account(account: &Account) -> String {
    let Account { key, balance, entry_count, attributes } = account;
    format!("balance {balance}, entry count {entry_count:?}, key {key:?}, attributes {attributes:#06x}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bisection_finds_every_boundary() {
        for boundary in 0..=9 {
            assert_eq!(bisect_prefixes(9, |length| length >= boundary), boundary);
        }
    }
}
