//! The members and assets of a test network, and the genesis accounts that they need.

use qledger_types::{Account, AccountId, Asset, AssetId, Genesis, Member, MemberId, PublicKey, Rules};

use crate::genesis_state::INITIAL_BALANCE;

const ACCOUNT_QUOTA: u32 = 2_000_000;

/// The funded accounts come first, hold asset 0, and belong to the members in turn. Account `m − 1` acts for member `m`.
/// Each asset's issuer follows, and then for each asset from 1 on an empty account of each member.
///
/// The default has no member and no asset, and adds no account.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct BankLayout {
    pub member_count: MemberId,
    /// Each asset's code and scale. It has at least one if there are members.
    pub assets: Vec<(String, u8)>,
}

impl BankLayout {
    /// The default, unless `genesis` has exactly the rules of [`Self::extend_rules`].
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let Some(rules) = genesis.rules.as_ref().filter(|rules| !rules.assets.is_empty()) else {
            return Self::default();
        };
        let assets = rules.assets.iter().map(|asset| (asset.code.clone(), asset.scale)).collect();
        let banks = Self { member_count: rules.members.len() as MemberId, assets };
        let funded_count = (genesis.account_count as u32).saturating_sub(banks.count_added_accounts());
        if banks.extend_rules(funded_count, rules.clone()) == *rules { banks } else { Self::default() }
    }

    /// The accounts after the funded ones.
    pub fn count_added_accounts(&self) -> u32 {
        let asset_count = self.assets.len() as u32;
        asset_count + asset_count.saturating_sub(1) * u32::from(self.member_count)
    }

    /// The member's first account of `asset`.
    pub fn get_member_account(&self, funded_count: u32, member: MemberId, asset: AssetId) -> AccountId {
        let first_id = u32::from(asset).checked_sub(1).map_or(0, |asset_index| {
            funded_count + self.assets.len() as u32 + asset_index * u32::from(self.member_count)
        });
        first_id + u32::from(member) - 1
    }

    pub fn build_account(&self, funded_count: u32, id: AccountId, key: PublicKey) -> Account {
        let member_count = u32::from(self.member_count);
        let get_member = |index: u32| (index % member_count + 1) as MemberId;
        match id.checked_sub(funded_count).map(|index| index.checked_sub(self.assets.len() as u32)) {
            None if member_count == 0 => Account::new(key, INITIAL_BALANCE),
            None => Account::new_admitted(key, INITIAL_BALANCE, get_member(id), 0),
            Some(None) => Account::new(key, 0),
            Some(Some(index)) => {
                Account::new_admitted(key, 0, get_member(index), (1 + index / member_count) as AssetId)
            }
        }
    }

    /// With members, it registers them and the assets, and closes the perimeter.
    pub fn extend_rules(&self, funded_count: u32, rules: Rules) -> Rules {
        if self.member_count == 0 {
            return rules;
        }
        let build_member = |id: MemberId| Member {
            name: format!("bank-{id}"),
            account: Some(self.get_member_account(funded_count, id, 0)),
            account_quota: ACCOUNT_QUOTA,
        };
        let build_asset = |(issuer, (code, scale))| Asset { code, scale, issuer: Some(issuer) };
        Rules {
            issuer: Some(funded_count),
            members: (1..=self.member_count).map(build_member).collect(),
            assets: (funded_count..).zip(self.assets.clone()).map(build_asset).collect(),
            is_perimeter_closed: true,
            ..rules
        }
    }
}

/// The genesis accounts that hold [`INITIAL_BALANCE`] and can pay each other. They have the lowest ids.
pub fn count_funded_accounts(genesis: &Genesis) -> u64 {
    genesis.account_count.saturating_sub(BankLayout::from_genesis(genesis).count_added_accounts().into())
}
