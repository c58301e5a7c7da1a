//! The genesis document, memberships and rules.

use super::{ApprovedRestart, BlockId, ExecutionResult, Value, read_flagged_epoch, write_flagged_epoch};
use crate::codec::{Codec, Reader, write_flagged_list, write_if_present};
use crate::crypto::{Hash, Key, hash_value, tag};
use crate::error::Result;

pub const NO_ACCOUNT: u32 = u32::MAX;

define_structs! {
    #[derive(Copy)]
    struct Parameters {
        block_interval_ms: u32,
        min_implementations: u8,
        quorum_numerator: u32,
        quorum_denominator: u32,
    }

    struct ValidatorEntry {
        name: String,
        operator: String,
        operator_key: Key,
        key: Key,
        address: String,
        stake: u64,
        implementation: u8,
    }

    struct Validator {
        entry: ValidatorEntry,
        declaration_sequence: u64,
        former_keys: Vec<Key>,
        rotation_count: u64,
        has_double_proposal: bool,
        has_double_vote: bool,
        pardoned_height: u64,
    }

    #[derive(Copy)]
    struct RuleSettings { version: u16, max_lifetime_ms: u32, window_limit: u64, hold_quota: u32 }

    struct Member { name: String, account: Option<u32>, account_quota: u32 }

    struct Asset { code: String, scale: u8, issuer: Option<u32> }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rules {
    pub settings: RuleSettings,
    pub issuer: Option<u32>,
    pub members: Vec<Member>,
    pub assets: Vec<Asset>,
    pub is_perimeter_closed: bool,
}

impl Rules {
    /// Lists the issuer of each asset (V56). Asset 0 exists also without an entry.
    pub fn list_issuers(&self) -> impl Iterator<Item = Option<u32>> {
        std::iter::once(self.issuer).chain(self.assets.iter().skip(1).map(|asset| asset.issuer))
    }

    pub fn has_banking_fields(&self) -> bool {
        !self.assets.is_empty() || self.is_perimeter_closed
    }
}

impl Codec for Rules {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let (settings, issuer) = reader.read()?;
        let (members, is_flagged) = reader.read_flagged_list()?;
        let (assets, is_perimeter_closed) = reader.read_if(is_flagged)?.unwrap_or_default();
        let rules = Rules { settings, issuer, members, assets, is_perimeter_closed };
        ensure!(rules.has_banking_fields() == is_flagged, "the rules flag assets or a perimeter, but have neither");
        Ok(rules)
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        (self.settings, self.issuer).write_to(output);
        write_flagged_list(&self.members, self.has_banking_fields(), output);
        if self.has_banking_fields() {
            self.assets.write_to(output);
            self.is_perimeter_closed.write_to(output);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    pub version: u16,
    pub network_name: String,
    pub time_ms: u64,
    pub state_root: Hash,
    pub account_count: u64,
    pub parameters: Parameters,
    pub implementations: Vec<String>,
    pub validators: Vec<ValidatorEntry>,
    pub rules: Option<Rules>,
}

impl Genesis {
    /// Returns height 0, whose block hash is the chain id.
    pub fn compute_block_id(&self) -> BlockId {
        let result = ExecutionResult { state_root: self.state_root, ..ExecutionResult::default() };
        BlockId { height: 0, value: Value { block_hash: hash_value(tag::GENESIS, self), result } }
    }
}

impl Codec for Genesis {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let version = reader.read()?;
        ensure!((1..=3).contains(&version), "the genesis has version {version}, expected 1 to 3");
        Ok(Genesis {
            version,
            network_name: reader.read()?,
            time_ms: reader.read()?,
            state_root: reader.read()?,
            account_count: reader.read()?,
            parameters: reader.read()?,
            implementations: reader.read()?,
            validators: reader.read()?,
            rules: reader.read_if(version >= 2)?,
        })
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        self.version.write_to(output);
        self.network_name.write_to(output);
        self.time_ms.write_to(output);
        self.state_root.write_to(output);
        self.account_count.write_to(output);
        self.parameters.write_to(output);
        self.implementations.write_to(output);
        self.validators.write_to(output);
        write_if_present(&self.rules, output);
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Membership {
    pub epoch: u64,
    pub change_count: u64,
    pub parameters: Parameters,
    pub implementations: Vec<String>,
    pub validators: Vec<Validator>,
    pub rules: Option<Rules>,
    pub restart: Option<ApprovedRestart>,
}

impl Codec for Membership {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let (epoch, has_rules, has_restart) = read_flagged_epoch(reader)?;
        Ok(Membership {
            epoch,
            change_count: reader.read()?,
            parameters: reader.read()?,
            implementations: reader.read()?,
            validators: reader.read()?,
            rules: reader.read_if(has_rules)?,
            restart: reader.read_if(has_restart)?,
        })
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        write_flagged_epoch(self.epoch, self.rules.is_some(), self.restart.is_some(), output);
        self.change_count.write_to(output);
        self.parameters.write_to(output);
        self.implementations.write_to(output);
        self.validators.write_to(output);
        write_if_present(&self.rules, output);
        write_if_present(&self.restart, output);
    }
}
