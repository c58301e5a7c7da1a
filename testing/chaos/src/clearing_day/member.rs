//! One member's transactions. Each expected status is that of V17, V58 or V60.

use anyhow::Result;
use qledger_client::build_return;
use qledger_types::Action::{self, *};
use qledger_types::{MemberId, MessageHash, Reference};
use tokio::try_join;

use super::ledger::{Account, Ledger, SETTLED};

pub const ACCOUNT_QUOTA: u32 = 3;
pub const HOLD_QUOTA: u32 = 4;
const FUNDING_AMOUNT: u64 = 1_000_000;

pub struct Member {
    pub id: MemberId,
    pub authority: Account,
    /// It existed before, and joins by its own key's consent.
    pub customer: Account,
}

fn build_transfer(recipient: &Account, amount: u64) -> Action {
    Transfer { to: recipient.id, amount }
}

impl Member {
    /// The accounts are new, so the recorder's load never touches them.
    pub async fn create(ledger: &Ledger, sponsor: &Account, id: MemberId) -> Result<Self> {
        let open_account = || ledger.assign_key(sponsor, |key| OpenAccount { key, amount: 5000 + u64::from(id) });
        let (authority, customer) = try_join!(open_account(), open_account())?;
        ledger.execute_action(&customer, JoinMember { member: id }, "unknown_member").await?;
        Ok(Self { id, authority, customer })
    }

    pub async fn join_accounts(&self, ledger: &Ledger, issuer: &Account) -> Result<()> {
        let join = JoinMember { member: self.id };
        ledger.execute_action(issuer, Fund { to: self.authority.id, amount: 1 }, "no_member").await?;
        try_join!(ledger.settle_action(&self.authority, join), ledger.settle_action(&self.customer, join))?;
        ledger.execute_action(&self.customer, join, "has_member").await.map(drop)
    }

    /// Returns the opened accounts. The second stays empty, and the third holds asset 1.
    pub async fn fund_and_open_accounts(&self, ledger: &Ledger, issuer: &Account) -> Result<[Account; 3]> {
        let Self { id: member, authority, customer } = self;
        let fund = Fund { to: authority.id, amount: FUNDING_AMOUNT * u64::from(*member) };
        let build_opening = |key| OpenMemberAccount { member: *member, asset: 0, key };
        let (active, empty, foreign, ..) = try_join!(
            ledger.assign_key(authority, build_opening),
            ledger.assign_key(authority, build_opening),
            ledger.assign_key(authority, |key| OpenMemberAccount { member: *member, asset: 1, key }),
            ledger.settle_action(issuer, fund),
            ledger.execute_action(authority, fund, "not_authorized"),
        )?;
        let opening = build_opening(customer.key.get_public_key());
        try_join!(
            ledger.execute_action(authority, opening, "account_quota"),
            ledger.execute_action(customer, opening, "not_authorized"),
            ledger.execute_action(&empty, build_transfer(authority, 1), "insufficient_funds"),
            ledger.settle_action(authority, build_transfer(&active, 70_000)),
        )?;
        Ok([active, empty, foreign])
    }

    /// Freezes an account whose key is lost, replaces the key, and uses the account again.
    pub async fn recover_account(&self, ledger: &Ledger, account: &Account, other: &Member) -> Result<()> {
        let (authority, to) = (&self.authority, account.id);
        let unfreeze = Freeze { to, debits: false, credits: false };
        ledger.settle_action(authority, Freeze { to, debits: true, credits: true }).await?;
        try_join!(
            ledger.execute_action(account, build_transfer(authority, 1), "debits_frozen"),
            ledger.execute_action(authority, build_transfer(account, 1), "credits_frozen"),
            ledger.execute_action(&other.authority, unfreeze, "not_authorized"),
            ledger.execute_action(
                &other.authority,
                ReplaceKey { to, key: authority.key.get_public_key() },
                "not_authorized"
            ),
        )?;
        let (account, _) = try_join!(
            ledger.assign_key(authority, |key| ReplaceKey { to, key }),
            ledger.settle_action(authority, unfreeze)
        )?;
        ledger.settle_action(&account, build_transfer(&other.customer, 1234)).await.map(drop)
    }

    /// Posts one hold in full and one in part, voids one, lets one expire and returns one that stays open.
    pub async fn use_holds(&self, ledger: &Ledger, other: &Member, hold_duration_ms: u64) -> Result<Reference> {
        let authority = &self.authority;
        let build_hold =
            |amount, expires_ms| Hold { to: other.customer.id, amount, expires_ms, message_hash: MessageHash::ZERO };
        let create_hold = async |amount, expires_ms| {
            anyhow::Ok(ledger.settle_action(authority, build_hold(amount, expires_ms)).await?.reference)
        };
        let (full, partial, voided, open) =
            try_join!(create_hold(100, 0), create_hold(200, 0), create_hold(300, 0), create_hold(400, 0))?;
        ledger.execute_action(authority, build_hold(1, 0), "hold_quota").await?;
        try_join!(
            ledger.settle_action(authority, Post { hold_reference: full, amount: 100 }),
            ledger.settle_action(authority, Post { hold_reference: partial, amount: 150 }),
            ledger.settle_action(authority, Void { hold_reference: voided }),
            ledger.execute_action(authority, Post { hold_reference: open, amount: 401 }, "exceeds_hold"),
            ledger.execute_action(authority, build_hold(1, 1), "hold_expired"),
        )?;
        let expires_ms = ledger.wait_for_time(0).await + hold_duration_ms;
        let hold_reference = create_hold(500, expires_ms).await?;
        ledger.wait_for_time(expires_ms).await;
        ledger.execute_action(authority, Post { hold_reference, amount: 500 }, "unknown_hold").await?;
        Ok(open)
    }

    /// The second leg spends what the first credits. In the second group it exceeds that, so neither settles.
    pub async fn exchange_payments(&self, ledger: &Ledger, other: &Member) -> Result<()> {
        let (first, second) = (&self.authority, &other.customer);
        ledger.execute_group(&[(first, second.id, 50_000, SETTLED), (second, first.id, 49_000, SETTLED)]).await?;
        ledger
            .execute_group(&[
                (first, second.id, 50_000, "group_failed"),
                (second, first.id, 99_000, "insufficient_funds"),
            ])
            .await
    }

    /// Pays on credit in asset 1, gets a part returned, and offsets amounts that neither account has.
    pub async fn use_credit(&self, ledger: &Ledger, issuer: &Account, [own, other]: [&Account; 2]) -> Result<()> {
        ledger.settle_action(issuer, SetCredit { to: own.id, limit: 1000, expires_ms: 0 }).await?;
        let message_hash = MessageHash::from_message(&rand::random(), b"invoice");
        let payment = ledger.settle_action(own, Action::build_transfer(other.id, 600, message_hash, None)).await?;
        let offsetting = [(own, other.id, FUNDING_AMOUNT, SETTLED), (other, own.id, FUNDING_AMOUNT, SETTLED)];
        let unbalanced = [(own, other.id, FUNDING_AMOUNT, "insufficient_funds"), (other, own.id, 1, "group_failed")];
        try_join!(
            ledger.settle_action(other, build_return(&payment, 100, MessageHash::ZERO)?),
            ledger.execute_legs(&offsetting, true),
            ledger.execute_legs(&unbalanced, true),
            ledger.execute_action(own, build_transfer(&self.authority, 1), "asset_mismatch"),
        )
        .map(drop)
    }

    /// Changes balances and holds, so that the current state is a wrong answer for the cut-off.
    pub async fn start_next_day(&self, ledger: &Ledger, other: &Member, hold_reference: Reference) -> Result<()> {
        try_join!(
            ledger.settle_action(&self.authority, Post { hold_reference, amount: 10 }),
            ledger.settle_action(
                &self.authority,
                Hold { to: other.authority.id, amount: 77, expires_ms: 0, message_hash: MessageHash::ZERO }
            ),
        )
        .map(drop)
    }

    pub async fn defund_account(&self, ledger: &Ledger, issuer: &Account) -> Result<()> {
        let to = self.authority.id;
        try_join!(
            ledger.settle_action(issuer, Defund { to, amount: FUNDING_AMOUNT / 2 }),
            ledger.execute_action(issuer, Defund { to, amount: u64::MAX }, "insufficient_funds"),
        )
        .map(drop)
    }
}
