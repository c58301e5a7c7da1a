//! The catalog of seeded bugs. Bug `NAME` is `patches/NAME.patch`, and builds as the binary `qledger-bug-NAME`.
//!
//! Every bug is dormant under small transfers between distinct accounts, until its [`Trigger`].

mod bodies;
pub mod version_2;
pub mod version_4;

use qledger_types::{AccountId, Action, Height, PublicKey, Reference, TransactionBody};

/// Triggers need this many accounts at the end of the list that nothing else uses.
pub const RESERVED_ACCOUNT_COUNT: u32 = 32;
/// Accounts per Merkle leaf (E16).
const LEAF_SIZE: u32 = 8;
/// September 2001: passed as milliseconds, and far ahead of the block time in seconds.
const PAST_DEADLINE_MS: u64 = 1_000_000_000_000;

/// What the faulty executor does with the triggering block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Symptom {
    WrongStateRoot,
    /// The state root is correct, and the receipts root or the write-set digest is not.
    WrongOutputs,
    /// It crashes, hangs, reports a failure, or returns outputs that contradict its own digests.
    NoResult,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trigger {
    /// Any import of a checkpoint.
    Import,
    Height(Height),
    SelfTransfer,
    Amount(u64),
    /// A transfer of up to 16 balances. As many other accounts as necessary first send their balances to its sender.
    SettledAmount(u64),
    WholeBalance,
    /// Two transfers of the whole balance in one block.
    WholeBalanceTwice,
    /// 64 of them in one block, so that a random choice of two reasons is right with probability 2^-64.
    ZeroSelfTransfers,
    PastDeadline,
    /// This many accounts are opened in one block, with the sender's key.
    OpenAccounts(usize),
    /// A key rotation, and in a later block a transfer from the account 8 ids later.
    RotationThenTransfer,
}

/// The accounts that a trigger uses.
#[derive(Debug, Clone, Copy)]
pub struct TriggerContext {
    pub account_count: u32,
    /// The balance of each reserved account.
    pub balance: u64,
    pub get_key: fn(AccountId) -> PublicKey,
}

impl Trigger {
    /// The bodies for consecutive blocks; the symptom appears in the last. Empty if no transaction is needed.
    /// `expiry_height` and `reference` are left for the caller, and must make the bodies distinct.
    pub fn build_blocks(self, context: &TriggerContext) -> Vec<Vec<TransactionBody>> {
        let sender = (context.account_count - RESERVED_ACCOUNT_COUNT).next_multiple_of(LEAF_SIZE);
        let key = (context.get_key)(sender);
        let build_body = |from, action| TransactionBody::new(from, (context.get_key)(from), action, Reference::ZERO, 0);
        let build_transfer = |to, amount| build_body(sender, Action::Transfer { to, amount });
        vec![match self {
            Self::Import | Self::Height(_) => return Vec::new(),
            Self::SelfTransfer => vec![build_transfer(sender, 1000)],
            Self::Amount(amount) => vec![build_transfer(sender + 1, amount)],
            Self::SettledAmount(amount) => {
                let funding = || Action::Transfer { to: sender, amount: context.balance };
                let offsets = (1..16).take_while(|&offset| u64::from(offset) < amount.div_ceil(context.balance));
                offsets
                    .map(|offset| build_body(sender + offset, funding()))
                    .chain([build_transfer(sender + 1, amount)])
                    .collect()
            }
            Self::WholeBalance => vec![build_transfer(sender + 1, context.balance)],
            Self::WholeBalanceTwice => vec![build_transfer(sender + 1, context.balance); 2],
            Self::ZeroSelfTransfers => vec![build_transfer(sender, 0); 64],
            Self::PastDeadline => {
                vec![TransactionBody { deadline_ms: PAST_DEADLINE_MS.into(), ..build_transfer(sender + 1, 1) }]
            }
            Self::OpenAccounts(count) => vec![build_body(sender, Action::OpenAccount { key, amount: 1 }); count],
            Self::RotationThenTransfer => {
                let transfer = build_body(sender + LEAF_SIZE, Action::Transfer { to: sender, amount: 1 });
                return vec![vec![build_body(sender, Action::RotateKey { key })], vec![transfer]];
            }
        }]
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Bug {
    pub name: &'static str,
    /// The executor that the patch applies to.
    pub implementation: &'static str,
    pub trigger: Trigger,
    pub symptom: Symptom,
}

impl Bug {
    const fn new(name: &'static str, implementation: &'static str, trigger: Trigger, symptom: Symptom) -> Self {
        Self { name, implementation, trigger, symptom }
    }

    pub fn get_binary_name(&self) -> String {
        format!("qledger-bug-{}", self.name)
    }
}

/// Makes all four `NAME-shared-mint` executors compute the same wrong root.
pub const SHARED_MINT_TRIGGER: Trigger = Trigger::SettledAmount(7_777_777);

pub const BUGS: [Bug; 23] = [
    Bug::new("self-transfer-mint", "flat", Trigger::SelfTransfer, Symptom::WrongStateRoot),
    Bug::new("signed-overdraft", "flat", Trigger::Amount(1 << 63), Symptom::WrongStateRoot),
    Bug::new("double-spend", "flat", Trigger::WholeBalanceTwice, Symptom::WrongStateRoot),
    Bug::new("incomplete-rollback", "flat", Trigger::Amount(1 << 40), Symptom::WrongStateRoot),
    Bug::new("wrong-root-at-height", "flat", Trigger::Height(16), Symptom::WrongStateRoot),
    Bug::new("truncated-receipt", "flat", Trigger::Amount(1 << 40), Symptom::WrongOutputs),
    Bug::new("incomplete-write-set", "flat", Trigger::WholeBalance, Symptom::WrongOutputs),
    Bug::new("aliased-receipts", "flat", Trigger::OpenAccounts(1), Symptom::NoResult),
    Bug::new("unordered-checks", "flat", Trigger::ZeroSelfTransfers, Symptom::WrongOutputs),
    Bug::new("zero-amount-crash", "flat", Trigger::Amount(0), Symptom::NoResult),
    Bug::new("self-transfer-deadlock", "flat", Trigger::SelfTransfer, Symptom::NoResult),
    Bug::new("idle-corruption", "flat", Trigger::RotationThenTransfer, Symptom::WrongStateRoot),
    Bug::new("deadline-units", "flat", Trigger::PastDeadline, Symptom::WrongStateRoot),
    Bug::new("open-overwrites", "flat", Trigger::OpenAccounts(1), Symptom::WrongStateRoot),
    Bug::new("hidden-limit", "flat", Trigger::OpenAccounts(32), Symptom::NoResult),
    Bug::new("wrong-import", "flat", Trigger::Import, Symptom::WrongStateRoot),
    Bug::new("sharded-self-transfer", "sharded", Trigger::SelfTransfer, Symptom::WrongStateRoot),
    Bug::new("paged-zero-amount", "paged", Trigger::Amount(0), Symptom::WrongStateRoot),
    Bug::new("tree-deadline-units", "tree", Trigger::PastDeadline, Symptom::WrongStateRoot),
    Bug::new("flat-shared-mint", "flat", SHARED_MINT_TRIGGER, Symptom::WrongStateRoot),
    Bug::new("sharded-shared-mint", "sharded", SHARED_MINT_TRIGGER, Symptom::WrongStateRoot),
    Bug::new("paged-shared-mint", "paged", SHARED_MINT_TRIGGER, Symptom::WrongStateRoot),
    Bug::new("tree-shared-mint", "tree", SHARED_MINT_TRIGGER, Symptom::WrongStateRoot),
];

pub fn find_bug(name: &str) -> Option<Bug> {
    BUGS.into_iter().find(|bug| bug.name == name)
}

/// The bugs of `implementation` that let a network start and that no other implementation shares.
pub fn list_execution_bugs(implementation: &str) -> impl Iterator<Item = Bug> {
    BUGS.into_iter().filter(move |bug| {
        bug.implementation == implementation && ![Trigger::Import, SHARED_MINT_TRIGGER].contains(&bug.trigger)
    })
}
