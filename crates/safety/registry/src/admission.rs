//! Why a node refuses a change that a block could record, and the check of the account that a change names.

use std::time::Duration;

use qledger_types::{AccountId, Asset, ChangeAction, MemberId, ValidatorId};

/// How long a command repeats a failed check of who votes: a validator that has just restarted votes after two blocks.
pub const READINESS_TIMEOUT: Duration = Duration::from_secs(4);
pub const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    #[error("account {0} does not exist, so whoever opens it would get this authority; open the account first")]
    AbsentAccount(AccountId),
    #[error("account {account} belongs to member {member}, so it can act only for that member")]
    ForeignAccount { account: AccountId, member: MemberId },
    #[error(
        "this change alters the quorum, and rule version {rule_version} cannot wait until the new one is ready, so it \
         could halt the chain. Run `qledger upgrade` to rule version 4 first, and then propose it again"
    )]
    UnstagedChange { rule_version: u16 },
    #[error(
        "without validator {validator}, the validators that this node sees voting form no quorum, and rule version \
         {rule_version} cannot wait for one, so the chain could halt. Start the other validators, or run \
         `qledger upgrade` to rule version 4 first"
    )]
    NeededValidator { rule_version: u16, validator: ValidatorId },
}

/// An account that a change lets act for a member or for the issuer.
#[derive(Debug, Clone, Copy)]
pub struct Authority {
    pub account: AccountId,
    /// `None` for the issuer.
    member: Option<MemberId>,
}

impl Authority {
    pub fn from_action(action: &ChangeAction) -> Option<Self> {
        match action {
            ChangeAction::SetIssuer(account) | ChangeAction::SetAsset { asset: Asset { issuer: account, .. }, .. } => {
                Some(Self { account: (*account)?, member: None })
            }
            ChangeAction::SetMember { id, member } => Some(Self { account: member.account?, member: Some(*id) }),
            _ => None,
        }
    }

    /// `owner` is the member to which the existing account belongs.
    pub fn check_owner(self, owner: Option<MemberId>) -> Result<(), AdmissionError> {
        match owner {
            Some(member) if owner != self.member => {
                Err(AdmissionError::ForeignAccount { account: self.account, member })
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::Member;

    use super::*;

    #[test]
    fn authority_belongs_to_no_other_member() {
        let member = Member { name: "bank".into(), account: Some(5), account_quota: 1 };
        for (action, expected) in [
            (ChangeAction::SetIssuer(Some(5)), [true, false, false]),
            (ChangeAction::SetMember { id: 1, member }, [true, true, false]),
        ] {
            let authority = Authority::from_action(&action).unwrap();
            assert_eq!([None, Some(1), Some(2)].map(|owner| authority.check_owner(owner).is_ok()), expected);
        }
    }
}
