//! `qledger account`.

use std::process::ExitCode;

use anyhow::Result;
use qledger_schema::Amount;
use qledger_types::{AccountId, Action, AssetId, FreezeDirection, MAX_ASSETS, MAX_MEMBERS, MemberId, PublicKey};

use super::key::parse_public_key;
use crate::sending::{SendOptions, send_action};

const MEMBER_IDS: std::ops::RangeInclusive<i64> = 1..=MAX_MEMBERS as i64;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Open an account: funded by an existing one, or empty for a member. `to` in its receipt is the new id
    Open {
        /// The funding account, or the member's account
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The opening balance, at least 1
        #[arg(long, required_unless_present = "member")]
        amount: Option<Amount>,
        /// Open an empty account of this member, within its quota
        #[arg(long, value_name = "ID", conflicts_with = "amount", value_parser = clap::value_parser!(MemberId).range(MEMBER_IDS))]
        member: Option<MemberId>,
        /// The asset of the member's new account, by its id in `qledger membership list` [default: 0]
        #[arg(long, value_name = "ID", conflicts_with = "amount", value_parser = clap::value_parser!(AssetId).range(0..MAX_ASSETS as i64))]
        asset: Option<AssetId>,
        #[command(flatten)]
        change: KeyChange,
    },
    /// Change an account's key with its current one. Pending transactions that the old key signed are then rejected
    RotateKey {
        account: AccountId,
        #[command(flatten)]
        change: KeyChange,
    },
    /// Give an account to a member, permanently. The member can then freeze it and replace its key
    Join {
        account: AccountId,
        /// The member's id
        #[arg(long, value_name = "ID", value_parser = clap::value_parser!(MemberId).range(MEMBER_IDS))]
        member: MemberId,
        #[command(flatten)]
        options: SendOptions,
    },
    /// As its member, stop an account's debits and credits
    Freeze {
        #[command(flatten)]
        target: MemberTarget,
        /// Stop one direction, and leave the other as it is
        #[arg(long, value_name = "DIRECTION")]
        only: Option<Direction>,
        #[command(flatten)]
        options: SendOptions,
    },
    /// As its member, allow an account's debits and credits. This also admits a joined account, to the member's hold quota and to a closed perimeter
    Unfreeze {
        #[command(flatten)]
        target: MemberTarget,
        /// Allow one direction, and leave the other as it is
        #[arg(long, value_name = "DIRECTION")]
        only: Option<Direction>,
        #[command(flatten)]
        options: SendOptions,
    },
    /// As its member, replace an account's lost or stolen key
    ReplaceKey {
        #[command(flatten)]
        target: MemberTarget,
        #[command(flatten)]
        change: KeyChange,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Direction {
    Debits,
    Credits,
}

#[derive(clap::Args)]
pub struct MemberTarget {
    account: AccountId,
    /// The member's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
}

#[derive(clap::Args)]
pub struct KeyChange {
    /// The new key: a key file, or a public key in hexadecimal
    #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
    new_key: PublicKey,
    #[command(flatten)]
    options: SendOptions,
}

fn build_freeze(to: AccountId, only: Option<Direction>, is_frozen: bool) -> Action {
    match only {
        None => Action::Freeze { to, debits: is_frozen, credits: is_frozen },
        Some(Direction::Debits) => Action::MaskedFreeze { to, direction: FreezeDirection::Debits, is_frozen },
        Some(Direction::Credits) => Action::MaskedFreeze { to, direction: FreezeDirection::Credits, is_frozen },
    }
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    let (from, action, options) = match command {
        Command::Open { from, member: Some(member), asset, change, .. } => {
            (from, Action::OpenMemberAccount { member, asset: asset.unwrap_or(0), key: change.new_key }, change.options)
        }
        Command::Open { from, amount, change, .. } => (
            from,
            Action::OpenAccount { key: change.new_key, amount: amount.map_or(0, |amount| amount.0) },
            change.options,
        ),
        Command::RotateKey { account, change } => (account, Action::RotateKey { key: change.new_key }, change.options),
        Command::Join { account, member, options } => (account, Action::JoinMember { member }, options),
        Command::Freeze { target, only, options } => (target.from, build_freeze(target.account, only, true), options),
        Command::Unfreeze { target, only, options } => {
            (target.from, build_freeze(target.account, only, false), options)
        }
        Command::ReplaceKey { target, change } => {
            (target.from, Action::ReplaceKey { to: target.account, key: change.new_key }, change.options)
        }
    };
    send_action(from, action, &options)
}
