//! The invariants of each asset's supply and of credit (V26, V63), against a mistake that all executors share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qledger_types::{
    Account, AccountId, Action, AssetId, CreditRecord, Hold, MAX_ASSETS, Outputs, PublicKey, TransactionKind,
};

use crate::branches::{OpenedCounts, find_opening_member};
use crate::invariants::{Baseline, BlockInput, Violation};

/// What a block's changes do to the accounts that they replace.
#[derive(Default)]
pub(crate) struct AccountTotals {
    /// By asset, the new balances less the replaced ones.
    balance_changes: [i128; MAX_ASSETS],
    /// The accounts whose `has_credit` changes, ascending.
    toggled_credit_ids: Vec<AccountId>,
    /// The accounts whose asset changes. A new one replaces a zeroed record.
    changed_asset_ids: Vec<AccountId>,
    /// The member of each account that stops and that starts to count against a quota.
    opened_changes: Vec<[Option<usize>; 2]>,
}

impl AccountTotals {
    #[inline]
    pub fn add_change(&mut self, id: AccountId, replaced: &Account, account: &Account) {
        self.balance_changes[usize::from(account.get_asset())] += i128::from(account.balance.get());
        self.balance_changes[usize::from(replaced.get_asset())] -= i128::from(replaced.balance.get());
        self.toggled_credit_ids.extend((replaced.has_credit() != account.has_credit()).then_some(id));
        self.changed_asset_ids.extend((replaced.get_asset() != account.get_asset()).then_some(id));
        let members = [replaced, account].map(find_opening_member);
        self.opened_changes.extend((members[0] != members[1]).then_some(members));
    }

    pub fn sum_balance_changes(&self) -> i128 {
        self.balance_changes.iter().sum()
    }

    /// Copies the counts only if one changes.
    pub fn update_opened_counts(&self, counts: &mut Arc<OpenedCounts>) {
        for [previous, next] in &self.opened_changes {
            let counts = Arc::make_mut(counts);
            previous.iter().for_each(|member| counts[*member] -= 1);
            next.iter().for_each(|member| counts[*member] += 1);
        }
    }

    /// Before rule version 4, the bits of the asset and of `has_credit` are part of the entry count.
    fn merge_assets(&self) -> Self {
        let mut totals = Self::default();
        totals.balance_changes[0] = self.balance_changes.iter().sum();
        totals
    }

    /// `other` covers higher ids.
    pub fn merge_totals(mut self, other: &Self) -> Self {
        self.balance_changes.iter_mut().zip(other.balance_changes).for_each(|(sum, change)| *sum += change);
        self.toggled_credit_ids.extend(&other.toggled_credit_ids);
        self.changed_asset_ids.extend(&other.changed_asset_ids);
        self.opened_changes.extend(&other.opened_changes);
        self
    }
}

/// What the issuers' signed bodies with settled receipts order.
#[derive(Default)]
struct Issuance {
    /// By asset, the funds less the defunds.
    amounts: [i128; MAX_ASSETS],
    /// By account, the last limit with its expiry time, and the highest limit as `granted`.
    credits: BTreeMap<AccountId, CreditRecord>,
}

/// `None` unless the block changes account `id`.
fn find_asset(outputs: &Outputs, id: AccountId) -> Option<AssetId> {
    let changes = outputs.get_changes();
    changes.binary_search_by_key(&id, |change| change.id.get()).ok().map(|index| changes[index].account.get_asset())
}

pub(crate) fn check_supplies(
    block: &BlockInput,
    outputs: &Outputs,
    baseline: &Baseline,
    totals: &AccountTotals,
) -> Result<(), Violation> {
    let totals = if block.has_assets() { totals } else { &totals.merge_assets() };
    if let Some(id) = totals.changed_asset_ids.first().filter(|id| u64::from(**id) < baseline.account_count) {
        return Err(Violation::Asset(*id));
    }
    let issuance = collect_issuance(block, outputs, baseline.issuer_keys.clone())?;
    let mut issued = check_credits(outputs, baseline, totals, &issuance)?;
    issued.iter_mut().zip(issuance.amounts).for_each(|(sum, amount)| *sum += amount);

    let (mut actual, mut recorded) = (totals.balance_changes, [0; MAX_ASSETS]);
    let new_slots = outputs.get_hold_changes().iter().map(|change| (&change.hold, 1));
    for (slot, sign) in new_slots.chain(baseline.replaced_holds.iter().map(|slot| (slot, -1))) {
        if let Some(record) = slot.get_supply() {
            recorded[usize::from(record.asset) % MAX_ASSETS] += sign * i128::from(record.supply);
        }
        actual[usize::from(slot.get_asset()) % MAX_ASSETS] += sign * i128::from(slot.amount.get());
    }
    for (asset, ((actual, issued), recorded)) in (0..).zip(actual.into_iter().zip(issued).zip(recorded)) {
        if actual != issued {
            return Err(Violation::Conservation { asset, actual, issued });
        }
        if recorded != if asset == 0 { 0 } else { issued } {
            return Err(Violation::SupplyRecord { asset, actual: recorded, issued });
        }
    }
    match (outputs.get_summary(), baseline.supply.map(|supply| supply.cast_signed() + issued[0])) {
        (Some(summary), Some(expected)) if i128::from(summary.supply) != expected => {
            Err(Violation::Supply { actual: summary.supply, expected })
        }
        (Some(_), None) | (None, Some(_)) => Err(Violation::RuleVersion),
        _ => Ok(()),
    }
}

/// Returns the change of the granted credit, by asset.
fn check_credits(
    outputs: &Outputs,
    baseline: &Baseline,
    totals: &AccountTotals,
    issuance: &Issuance,
) -> Result<[i128; MAX_ASSETS], Violation> {
    let get_entry = |slot: &Hold| slot.get_credit().map(|record| (record.account, record));
    let earlier = BTreeMap::from_iter(baseline.replaced_holds.iter().filter_map(get_entry));
    let mut later = BTreeMap::new();
    for (id, record) in outputs.get_hold_changes().iter().filter_map(|change| get_entry(&change.hold)) {
        later.insert(id, record).map_or(Ok(()), |_| Err(Violation::Credit(id)))?;
    }
    let ids = earlier.keys().chain(later.keys()).chain(issuance.credits.keys()).chain(&totals.toggled_credit_ids);
    let mut changes = [0; MAX_ASSETS];
    for id in BTreeSet::from_iter(ids) {
        let (order, asset) = issuance.credits.get(id).zip(find_asset(outputs, *id)).ok_or(Violation::Credit(*id))?;
        let [earlier_granted, granted] =
            [&earlier, &later].map(|records| records.get(id).map_or(0, |record| record.granted));
        let follows_order = later.get(id).is_none_or(|record| *record == CreditRecord { granted, ..*order });
        let is_toggled = earlier.contains_key(id) != later.contains_key(id);
        if !follows_order
            || !(order.limit..=order.granted.max(earlier_granted)).contains(&granted)
            || is_toggled != totals.toggled_credit_ids.binary_search(id).is_ok()
        {
            return Err(Violation::Credit(*id));
        }
        changes[usize::from(asset)] += i128::from(granted) - i128::from(earlier_granted);
    }
    Ok(changes)
}

/// Takes every amount from a signed body. Follows each issuer's key through the block.
fn collect_issuance(
    block: &BlockInput,
    outputs: &Outputs,
    mut issuer_keys: BTreeMap<AccountId, Option<PublicKey>>,
) -> Result<Issuance, Violation> {
    use TransactionKind::{Defund, Fund, OpenAccount, OpenMemberAccount, RotateKey, SetCredit};
    let issuers = block.list_issuers();
    let can_open_issuer = issuer_keys.values().any(Option::is_none);
    let select_kind = |code: u8, from: AccountId, opened_id: Option<AccountId>| {
        TransactionKind::from_code(code).filter(|kind| match kind {
            Fund | Defund | SetCredit => true,
            RotateKey => issuers.contains(&from),
            OpenAccount | OpenMemberAccount => opened_id.map_or(can_open_issuer, |id| issuers.contains(&id)),
            _ => false,
        })
    };
    // Most blocks have no such receipt, and so need no pass over their bodies.
    let index_bodies = || {
        let selected = block.list_bodies().filter(|body| select_kind(body.kind, body.from.get(), None).is_some());
        BTreeMap::from_iter(selected.map(|body| (body.compute_id(&block.chain_id), body)))
    };
    let mut bodies = None;
    let mut issuance = Issuance::default();
    for receipt in outputs.get_receipts().iter().filter(|receipt| receipt.is_settled()) {
        let Some(kind) = select_kind(receipt.kind, receipt.from.get(), Some(receipt.to.get())) else { continue };
        let unauthorized = Violation::Unauthorized { id: receipt.id, kind };
        // Removing the body lets it authorize only one receipt.
        let body = bodies.get_or_insert_with(index_bodies).remove(&receipt.id).filter(|body| body.kind == receipt.kind);
        let Some((body, Ok(action))) = body.map(|body| (body, body.parse_action())) else { return Err(unauthorized) };
        let from = body.from.get();
        let is_signed = issuer_keys.get(&from) == Some(&Some(body.key));
        let asset =
            action.get_to().map(|to| usize::from(find_asset(outputs, to).filter(|_| block.has_assets()).unwrap_or(0)));
        match (action, asset.filter(|asset| is_signed && issuers.get(*asset) == Some(&from))) {
            (Action::Fund { amount, .. }, Some(asset)) => issuance.amounts[asset] += i128::from(amount),
            (Action::Defund { amount, .. }, Some(asset)) => issuance.amounts[asset] -= i128::from(amount),
            (Action::SetCredit { to: account, limit, expires_ms }, Some(_)) => {
                let granted = issuance.credits.get(&account).map_or(limit, |order| order.granted.max(limit));
                issuance.credits.insert(account, CreditRecord { account, granted, limit, expires_ms });
            }
            (Action::RotateKey { key }, _) if is_signed => _ = issuer_keys.insert(from, Some(key)),
            (Action::OpenAccount { key, .. } | Action::OpenMemberAccount { key, .. }, _)
                if issuer_keys.get(&receipt.to.get()) == Some(&None) =>
            {
                issuer_keys.insert(receipt.to.get(), Some(key));
            }
            _ => return Err(unauthorized),
        }
    }
    Ok(issuance)
}
