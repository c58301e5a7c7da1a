//! A block's inputs to the transaction rules.

use std::sync::OnceLock;

use zerocopy::little_endian::U32;

use crate::hash_index::LookupKey;
use crate::records::{Body, FloorSettings, Member, RuleVersion, WindowKey};

pub struct BlockHeader {
    pub version: RuleVersion,
    pub height: u64,
    pub time_ms: u64,
    /// Unused under version 1.
    pub settings: Settings,
}

/// V10, V38 and V56.
#[derive(Default)]
pub struct Settings {
    /// 0 under version 4.
    pub max_lifetime: u64,
    /// Zero before version 4.
    pub floor: FloorSettings,
    pub hold_quota: u32,
    pub is_perimeter_closed: bool,
    /// By asset. There is one issuer before version 4.
    pub issuers: Vec<U32>,
    pub members: Vec<Member>,
    /// Filled by the first call of `is_authority`.
    pub sorted_authorities: OnceLock<Vec<u32>>,
}

impl Settings {
    #[inline]
    pub fn get_member(&self, member_id: u16) -> Option<&Member> {
        self.members.get(usize::from(member_id).checked_sub(1)?)
    }

    pub fn is_authority(&self, account_id: u32) -> bool {
        let authorities = self.sorted_authorities.get_or_init(|| {
            let mut ids: Vec<u32> =
                self.members.iter().map(|member| &member.account).chain(&self.issuers).map(|id| id.get()).collect();
            ids.sort_unstable();
            ids
        });
        authorities.binary_search(&account_id).is_ok()
    }
}

/// The kind of a well-formed body (V7, V36, V57).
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
    RecordBatch,
    SetCredit,
}

/// Where the window of version 4 holds a body's id hash (V40). Of two results, the greater one applies.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    #[default]
    Absent,
    OtherBucket,
    OwnBucket,
}

/// What the stages before settlement computed for one body.
#[derive(Clone, Copy, Default)]
pub struct Annotation {
    pub transaction: LookupKey,
    /// Unspecified unless the body is unique. Under version 4, the fingerprint covers only the id hash.
    pub payment: LookupKey,
    /// Whether an earlier block consumed `payment`. Unspecified unless the body is unique.
    pub is_payment_in_window: bool,
    /// Replaces `is_payment_in_window` under version 4.
    pub presence: Presence,
    /// Unspecified if the body is malformed.
    pub kind: Kind,
    /// The length of the unit, a single body or a group, that starts here. 0 for a skipped body or a later leg.
    pub unit_length: u16,
}

impl Annotation {
    /// Returns the key of `body`, which has version 4, in its own bucket (V32).
    #[inline]
    pub fn get_window_key(&self, body: &Body) -> WindowKey {
        let hash = *self.payment.hash.first_chunk().expect("an id hash is a prefix of a payment hash");
        WindowKey { second: (body.get_created_ms() / 1000).into(), hash }
    }
}
