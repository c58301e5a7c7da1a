//! A block's inputs to the transaction rules.

use std::sync::OnceLock;

use crate::hash_index::LookupKey;
use crate::records::{Member, RuleVersion};

pub struct BlockHeader {
    pub version: RuleVersion,
    pub height: u64,
    pub time_ms: u64,
    /// Unused under version 1.
    pub settings: Settings,
}

/// V10.
#[derive(Default)]
pub struct Settings {
    pub max_lifetime: u64,
    pub hold_quota: u32,
    pub issuer: u32,
    members: Vec<Member>,
    sorted_authorities: OnceLock<Vec<u32>>,
}

impl Settings {
    pub fn new(max_lifetime: u64, hold_quota: u32, issuer: u32, members: Vec<Member>) -> Self {
        Self { max_lifetime, hold_quota, issuer, members, sorted_authorities: OnceLock::new() }
    }

    pub fn get_member(&self, member_id: u16) -> Option<&Member> {
        self.members.get(usize::from(member_id).checked_sub(1)?)
    }

    pub fn is_authority(&self, account_id: u32) -> bool {
        let authorities = self.sorted_authorities.get_or_init(|| {
            let mut ids: Vec<u32> =
                self.members.iter().map(|member| member.account.get()).chain([self.issuer]).collect();
            ids.sort_unstable();
            ids
        });
        authorities.binary_search(&account_id).is_ok()
    }
}

/// The kind of a well-formed body (V7).
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Kind {
    #[default]
    Transfer,
    OpenAccount,
    RotateKey,
    Cancel,
    OpenMemberAccount,
    JoinMember,
    Freeze,
    ReplaceKey,
    Fund,
    Defund,
    Hold,
    Post,
    Void,
    Leg,
}

/// What the stages before settlement computed for one body.
#[derive(Clone, Copy, Default)]
pub struct Annotation {
    pub transaction: LookupKey,
    /// Unspecified unless the body is unique.
    pub payment: LookupKey,
    /// Whether an earlier block consumed `payment`. Unspecified unless the body is unique.
    pub is_payment_in_window: bool,
    /// Unspecified if the body is malformed.
    pub kind: Kind,
    /// The length of the unit, a single body or a group, that starts here. 0 for a skipped body or a later leg.
    pub unit_length: u16,
}
