//! Who may use each route, and which accounts a token may read (PR1 to PR3 of `spec/confidentiality.md`).

use std::sync::Arc;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use qledger_schema::ErrorCode;
use qledger_storage::Ledger;
use qledger_types::{Account, AccountId, MemberId, Receipt, Records, Sides, Transaction, check_unit, split_units};

use crate::NodeHandle;
use crate::error::{ApiError, ApiResult};
use crate::lookup::Lookup;
use crate::member::Caller;
use crate::tokens::Scope;

/// Every route has one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AccessRule {
    /// The answer holds no account, order or receipt.
    Public,
    /// The handler restricts its answer by [`Caller::get_owner`].
    Owned,
    /// Like [`Self::Owned`], and it changes something.
    Submission,
    /// The answer holds the data of every member.
    WholeLedger,
}

impl AccessRule {
    /// Its value of `x-access` in the OpenAPI document.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Public => "public",
            Self::Owned => "owned",
            Self::Submission => "submission",
            Self::WholeLedger => "whole_ledger",
        }
    }

    pub async fn check_request(self, request: Request, next: Next) -> ApiResult<Response> {
        match (self, request.extensions().get::<Caller>().map(|caller| caller.scope)) {
            (Self::WholeLedger, Some(Scope::Member(_))) => Err(build_ledger_error()),
            (Self::Submission, Some(Scope::Auditor)) => {
                Err(ApiError::new(ErrorCode::Forbidden, "an auditor token submits nothing"))
            }
            _ => Ok(next.run(request).await),
        }
    }
}

pub fn build_ledger_error() -> ApiError {
    ApiError::new(
        ErrorCode::Forbidden,
        "this answer holds other members' data, so it needs an auditor or operator token",
    )
}

/// The accounts of a member's token. An account never leaves its member, so any height from the answer's on will do.
#[derive(Clone)]
pub struct Owner {
    name: Arc<str>,
    /// `None` if the chain has no such member.
    pub member: Option<MemberId>,
    /// The account that acts for the member, which need not have joined it.
    authority: Option<AccountId>,
}

impl Caller {
    pub fn may_read_ledger(&self) -> bool {
        matches!(self.scope, Scope::Auditor | Scope::Operator)
    }

    /// `None` if the caller may read everything.
    pub fn get_owner(&self, ledger: &Ledger) -> Option<Owner> {
        let name = (!self.may_read_ledger()).then(|| Arc::clone(&self.member.name))?;
        let head = ledger.get_head();
        let members = head.tip.registry.membership.rules.iter().flat_map(|rules| (1..).zip(&rules.members));
        let member = members.into_iter().find(|(id, member)| match self.scope {
            Scope::Member(Some(expected_id)) => *id == expected_id,
            scope => scope == Scope::Member(None) && *member.name == *name,
        });
        Some(Owner { member: member.map(|(id, _)| id), authority: member.and_then(|(_, member)| member.account), name })
    }

    /// Fails unless the caller may read each of `ids`.
    pub fn require_accounts(&self, ledger: &Ledger, ids: &[AccountId]) -> ApiResult<Option<Owner>> {
        let owner = self.get_owner(ledger);
        owner.iter().try_for_each(|owner| owner.require_accounts(ledger, ids))?;
        Ok(owner)
    }
}

impl Owner {
    fn owns_account(&self, id: AccountId, account: Option<&Account>) -> bool {
        account.is_some_and(|account| {
            account.get_member().map_or(self.authority == Some(id), |member| self.member == Some(member))
        })
    }

    /// Whether it owns each of `ids`.
    pub fn check_accounts(&self, ledger: &Ledger, ids: &[AccountId]) -> ApiResult<Vec<bool>> {
        let (_, accounts) = ledger.read_accounts(ids)?;
        Ok(ids.iter().zip(&accounts).map(|(id, account)| self.owns_account(*id, account.as_ref())).collect())
    }

    pub fn require_accounts(&self, ledger: &Ledger, ids: &[AccountId]) -> ApiResult<()> {
        match self.check_accounts(ledger, ids)?.iter().position(|is_owned| !is_owned) {
            None => Ok(()),
            Some(index) => Err(self.build_error(format_args!("account {}", ids[index]))),
        }
    }

    /// For each receipt, whether it owns the sender and the recipient.
    pub fn check_parties<'a>(
        &self,
        ledger: &Ledger,
        receipts: impl IntoIterator<Item = &'a Receipt>,
    ) -> ApiResult<Vec<Sides>> {
        let ids = Vec::from_iter(receipts.into_iter().flat_map(|receipt| [receipt.from.get(), receipt.to.get()]));
        Ok(self.check_accounts(ledger, &ids)?.as_chunks().0.to_vec())
    }

    /// The same for an object of another member and for one that does not exist.
    pub fn build_error(&self, subject: std::fmt::Arguments) -> ApiError {
        let name = &self.name;
        let message = match self.member {
            Some(id) => format!("{subject} does not exist, or does not belong to this token's member {name} (id {id})"),
            None => format!(
                "the token of {name} cannot read {subject}, because it names no member of the chain; in \
                 api.tokens_file it needs a member's name, or the scope member=ID, auditor or operator"
            ),
        };
        ApiError::new(ErrorCode::Forbidden, message)
    }

    pub fn select_foreign_units(&self, ledger: &Ledger, transactions: &[Transaction]) -> ApiResult<ForeignUnits> {
        let senders = Vec::from_iter(transactions.iter().map(|transaction| transaction.body.from.get()));
        let (accounts, mut units, mut end) = (ledger.read_accounts(&senders)?.1, ForeignUnits::default(), 0);
        for unit in split_units(transactions) {
            let indexes = end..end + unit.len();
            end = indexes.end;
            let is_foreign = |index: &usize| !self.owns_account(senders[*index], accounts[*index].as_ref());
            let has_key =
                |index: usize| accounts[index].is_some_and(|account| account.key == transactions[index].body.key);
            if !indexes.clone().any(|index| is_foreign(&index)) {
                continue;
            }
            units.owned.extend(indexes.clone().filter(|index| !is_foreign(index)));
            if indexes.clone().filter(is_foreign).all(has_key) && check_unit(unit).is_ok() {
                units.unverified.extend(indexes.zip(unit.iter().copied()));
            } else {
                units.forbidden.extend(indexes);
            }
        }
        Ok(units)
    }
}

/// The units of a submission that have another member's sender (PR3). Each list has indexes of the submission.
#[derive(Default)]
pub struct ForeignUnits {
    forbidden: Vec<usize>,
    /// The member's own transactions in these units, ascending.
    owned: Vec<usize>,
    /// They have their senders' keys, so their signatures decide.
    unverified: Vec<(usize, Transaction)>,
}

impl ForeignUnits {
    pub fn is_empty(&self) -> bool {
        self.forbidden.is_empty() && self.unverified.is_empty()
    }

    /// The transactions about which the caller may learn nothing. It can look its own orders up (PR2), so one of them
    /// keeps its result. Its refusal is replaced, because that can depend on a foreign order.
    pub async fn list_forbidden(
        mut self,
        node: &dyn NodeHandle,
        caller: &Caller,
        lookup: &Lookup,
    ) -> ApiResult<Vec<usize>> {
        if !self.unverified.is_empty() {
            let transactions =
                Arc::new(self.unverified.iter().map(|(_, transaction)| *transaction).collect::<Records<_>>());
            if !caller.signature_check.confirm_signatures(node, &transactions).await {
                let positions = caller.signature_check.find_invalid_signatures(node, &transactions).await?;
                self.forbidden.extend(positions.into_iter().map(|position| self.unverified[position].0));
            }
        }
        self.forbidden.retain(|index| {
            self.owned.binary_search(index).is_err() || lookup.verdicts[*index].is_err() || lookup.is_open(*index)
        });
        Ok(self.forbidden)
    }
}

/// PR2. A rejected transfer does not concern its recipient.
pub fn is_party(receipt: &Receipt, [owns_sender, owns_recipient]: Sides) -> bool {
    owns_sender || (owns_recipient && receipt.is_settled())
}
